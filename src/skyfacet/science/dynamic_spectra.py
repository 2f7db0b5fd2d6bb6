"""The brightness at a few places in each channel, by a direct sum, which needs no image."""

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk
from skyfacet.data.sky import SPEED_OF_LIGHT

_PHASORS_IN_CACHE = 2**14
_PHASE_ERROR = 1e-11  # radians, in double precision after some thousands of turns
_EVEN = 1e-15  # of a frequency, by which rounding may move a channel from an even spacing


def error_of_sums(chunk: Chunk) -> float:
    """Bound what rounding its phases adds to a chunk's `sums_at_places`, in all its channels."""
    sizes = np.where(chunk.weights > 0, np.abs(chunk.visibilities), 0)
    return _PHASE_ERROR * float(np.multiply(sizes, chunk.weights, dtype=float).sum())


def sums_at_places(chunk: Chunk, places: NDArray[np.float64]) -> NDArray[np.float64]:
    """Sum W Re(V exp(-2 pi i (u l + v m + w (n - 1)))) over a chunk's rows, in double precision.

    Args:
        places: [3, place], each as (l, m, n - 1).

    Returns:
        [place, channel].
    """
    waves, uvw = chunk.sampling.frequencies / SPEED_OF_LIGHT, chunk.sampling.uvw
    gap = (waves[-1] - waves[0]) / max(len(waves) - 1, 1)
    unevenness = np.abs(waves - waves[0] - gap * np.arange(len(waves))).max()
    is_even = len(waves) > 2 and unevenness <= _EVEN * waves.max()
    out, step = (
        np.zeros((len(waves), places.shape[1])),
        max(_PHASORS_IN_CACHE // places.shape[1], 8),
    )
    for rows in (slice(first, first + step) for first in range(0, len(uvw), step)):
        weights, rates = chunk.weights[rows].astype(float), -2 * np.pi * uvw[rows] @ places
        values = (np.where(weights > 0, chunk.visibilities[rows], 0) * weights).T.copy()
        phasors, turn = np.exp(1j * waves[0] * rates), np.exp(1j * gap * rates) if is_even else None
        for channel, wave in enumerate(waves):
            if channel and turn is not None:
                phasors *= turn
            elif channel:
                phasors = np.exp(1j * wave * rates)
            out[channel] += (values[channel] @ phasors).real
    return out.T
