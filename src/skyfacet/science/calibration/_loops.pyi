"""The loops over samples that a chain of gains needs, from transform/native/gain_loops.cpp.

`basis` is always `chain.fast_basis`, as [term, channel]. `logarithms` are the coefficients of
g_p conj(g_q) in it, as [row, term].
"""

import numpy as np
from numpy.typing import NDArray

def divide_by_gains(
    data: NDArray,
    logarithms: NDArray,
    basis: NDArray,
    antennas: NDArray,
    bandpass: NDArray,
    bins: NDArray,
    offsets: NDArray,
    /,
) -> NDArray[np.complex64]:
    """Divide [row, channel] data by the fast gains and the bandpass.

    `antennas` is [row, 2]. `bandpass` is [antenna, bin, (logarithm, slope)], and may have no bins.
    Each channel has one of `bins`, and one of `offsets` by which to multiply the slope.
    """

def predict_direction(
    paths: NDArray,
    waves: NDArray,
    spectra: NDArray,
    logarithms: NDArray,
    basis: NDArray,
    totals: NDArray[np.complex64],
    inside: bool,
) -> NDArray[np.complex64]:
    """Return the [row, channel] visibilities of some points, times their gains.

    `paths` is [row, point] in metres, `waves` [channel] in turns for each metre, and `spectra`
    [point, channel] in Jy. The result is added to `totals[0]`. If the points are `inside` the
    image, their visibilities without the gains are added to `totals[1]`.
    """

def sum_along_rows(
    residuals: NDArray, weights: NDArray, sky: NDArray, basis: NDArray, /
) -> NDArray[np.float32]:
    """Sum [row, channel] samples over the channels, as the first 12 columns of `antenna_sums`."""

def sum_in_bins(
    residuals: NDArray, weights: NDArray, sky: NDArray, starts: NDArray, /
) -> NDArray[np.float32]:
    """Sum W R conj(J) and W |J|^2 over runs of channels that begin at `starts`, which ascend.

    The result is [row, (real, imaginary, power), run].
    """
