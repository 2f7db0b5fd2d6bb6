"""Giving one antenna of a chain of gains a phase of 0, which changes no correction.

A refinement keeps the antennas' mean phase at 0, since that mean is far less noisy than any one of
them. So a chain is turned only for whoever reads it.
"""

import numpy as np
from numpy.typing import NDArray

from skyfacet.science.calibration import Flag


def referred(tile: NDArray, reference: int) -> NDArray:
    """Turn one tile of a chain: its [interval, antenna] solutions, or its [antenna, bin] bandpass.

    Where the reference antenna's solution is flagged, the next good one stands in.
    """
    if not tile.dtype.names:
        return tile - np.complex64(1j) * tile[reference].imag
    out, good = tile.copy(), tile["flag"] == Flag.GOOD
    standing = (reference + np.roll(good, -reference, axis=1).argmax(axis=1)) % tile.shape[1]
    own = tile[np.arange(len(tile)), standing].repeat(good.sum(axis=1))
    out["gain"][good] *= np.exp(-1j * np.angle(own["gain"].astype(complex)))
    out["gain"].imag[good & (np.arange(tile.shape[1]) == standing[:, None])] = 0  # but for rounding
    for name in {"slopes", "directions"}.intersection(tile.dtype.names):
        out[name][good] -= 1j * own[name].imag
    return out
