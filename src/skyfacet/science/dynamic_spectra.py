"""The brightness at a few places in each channel, by a direct sum, which needs no image."""

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk
from skyfacet.data.sky import SPEED_OF_LIGHT

_PHASORS_IN_CACHE = 2**14
_PHASE_ERROR = 1e-9  # radians, which taking the channels as evenly spaced may cost
_FAINTEST = 0.1  # of the rms that random phases would give, below which rounded samples err by 1e-6
_CHANCE = 1e-8  # that a dump of noise is taken for one that cancels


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
    out, step = (
        np.zeros((len(waves), places.shape[1])),
        max(_PHASORS_IN_CACHE // places.shape[1], 8),
    )
    for rows in (slice(first, first + step) for first in range(0, len(uvw), step)):
        weights, rates = chunk.weights[rows].astype(float), -2 * np.pi * uvw[rows] @ places
        values = (np.where(weights > 0, chunk.visibilities[rows], 0) * weights).T.copy()
        is_even = len(waves) > 2 and unevenness * np.abs(rates).max() <= _PHASE_ERROR
        phasors, turn = np.exp(1j * waves[0] * rates), np.exp(1j * gap * rates) if is_even else None
        for channel, wave in enumerate(waves):
            if channel and turn is not None:
                phasors *= turn
            elif channel:
                phasors = np.exp(1j * wave * rates)
            out[channel] += (values[channel] @ phasors).real
    return out.T


def weighted_powers(chunk: Chunk) -> NDArray[np.float64]:
    """Sum |W V|^2 over a chunk's rows, as [channel]."""
    sizes = np.abs(np.where(chunk.weights > 0, chunk.visibilities, 0)) * chunk.weights.astype(float)
    return np.einsum("rc,rc->c", sizes, sizes)


def is_below_rounding(
    brightness: NDArray[np.float64], powers: NDArray[np.float64], weights: NDArray[np.float64]
) -> bool:
    """Tell whether a dump's [place, channel] brightness cancels too far for rounded samples.

    `powers` and `weights` are the sums of |W V|^2 and of W in each channel. Noise in a few
    channels often cancels by chance, which does no harm, since its other dumps do not.
    """
    used = weights > 0
    by_chance = _CHANCE ** (2 / max(int(used.sum()), 1)) / np.e
    random = np.sum(powers[used] / weights[used] ** 2) / 2
    return bool(
        np.sum(brightness[:, used] ** 2) < min(_FAINTEST**2, by_chance) * len(brightness) * random
    )
