"""The spectra of the sources outside the image."""

import math
from dataclasses import replace

import numpy as np

from skyfacet.data.linear import lstsq
from skyfacet.science.calibration import Span
from skyfacet.science.calibration.gains.chain import (
    SPECTRUM_TERMS,
    BandpassBins,
    Floats,
    band_position,
    fast_basis,
)
from skyfacet.science.calibration.gains.directions import Direction
from skyfacet.science.calibration.gains.extrapolation import with_only_sure_terms
from skyfacet.science.calibration.refinement.bandpass import smooth_part
from skyfacet.science.calibration.residuals.loudness import mean_levels


def following_gains(
    source: Direction, band: Span, fast: Floats, bins: BandpassBins, bandpass: Floats
) -> Direction:
    """Return a source outside the image as it appears once all the antennas' gains have changed.

    Args:
        source: As the old gains corrected it.
        band: The lowest and highest frequency, in Hz.
        fast: [term], the common change in the logarithm of the amplitude of G.
        bins: Those of the bandpass.
        bandpass: [bin], likewise, and 0 where it has no data.
    """
    change, [point] = fast @ fast_basis(band, bins.middles), source.points
    change += smooth_part(bandpass[None], bandpass[None] != 0, bins, band)
    powers = np.vander(band_position(band, bins.middles), len(point.spectrum), True)
    spectrum = np.array(point.spectrum) * math.exp(-2 * change.mean())
    spectrum += lstsq(powers, powers @ spectrum * np.expm1(2 * (change.mean() - change)), 1e-7)
    return replace(source, points=(replace(point, spectrum=tuple(spectrum.tolist())),))


def refine_spectrum(direction: Direction, sums: Floats, levels: Floats) -> Direction:
    """Improve the spectrum of a source outside the image.

    `sums` is its row of `SlowSums.spectra`, and `levels` are `SlowSums.levels`.
    """
    if direction.inside:
        return direction
    powers = np.arange(SPECTRUM_TERMS)
    normal = sums[SPECTRUM_TERMS:][powers[:, None] + powers]
    change = lstsq(normal, sums[:SPECTRUM_TERMS], rcond=1e-7)
    [point] = direction.points
    variance = mean_levels(levels.sum(axis=0))[0] ** 2 / math.log(4)  # from a median size
    spectrum = tuple(with_only_sure_terms(point.spectrum + change, normal, variance).tolist())
    return replace(direction, points=(replace(point, spectrum=spectrum),))
