"""The points that a screen acts on: the model's largest pixels, beyond the directions' patches.

Each facet lists its own, and counts them by size. The counts give one limit for the whole image,
so that the facets have no say in which are kept. A listed pixel is (y, x, *spectrum) in float32.
"""

from collections import Counter
from collections.abc import Iterable, Sequence

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.spectra import TaylorTerms
from skyfacet.science.calibration import Span
from skyfacet.science.calibration.gains.chain import Floats, band_position
from skyfacet.science.calibration.gains.directions import Direction, Screen
from skyfacet.science.calibration.screens.cells import Points
from skyfacet.science.calibration.sources.patches import REACH, cosines_of, sharing_gains

MOST_PIXELS = 2**17
"""The time to make a screen's cells goes with their number."""

_RANKS_PER_OCTAVE = 8
_OCTAVES = 22  # below the largest pixel, where single precision has lost the others

Pixels = NDArray[np.float32]


def spectra_from_terms(terms: TaylorTerms | None, band: Span) -> Floats:
    """Return the [term, power] matrix that turns a model's terms into polynomials in a band."""
    if not terms:
        return np.ones((1, 1))
    frequencies = np.linspace(*band, 33)
    powers = np.vander(band_position(band, frequencies), terms.ordinary_count, increasing=True)
    return np.asarray(np.linalg.lstsq(powers, terms.powers(frequencies).T)[0].T, float)


def ranks_of(pixels: Pixels) -> NDArray[np.int64]:
    """Return the size of each listed pixel, on a logarithmic scale of whole numbers."""
    sizes = np.abs(pixels[:, 2:]).sum(axis=1, dtype=float).clip(1e-60)
    return np.floor(_RANKS_PER_OCTAVE * np.log2(sizes)).astype(np.int64)


def largest_pixels(
    parts: Iterable[tuple[NDArray, tuple[int, int]]], conversion: Floats
) -> tuple[Pixels, Counter[int]]:
    """List up to `MOST_PIXELS` of a model's pixels, the largest first, and count all by rank.

    Args:
        parts: Some [term, y, x] pixels in Jy, each with the (y, x) of its first.
        conversion: From `spectra_from_terms`.
    """
    kept, counts = np.empty((0, 2 + conversion.shape[1]), np.float32), Counter[int]()
    for terms, (top, left) in parts:
        y, x = np.nonzero(terms.any(axis=0))
        new = np.column_stack([y + top, x + left, terms[:, y, x].T @ conversion]).astype(np.float32)
        ranks, found = np.unique(ranks_of(new), return_counts=True)
        counts.update(dict(zip(ranks.tolist(), found.tolist(), strict=True)))
        kept = np.vstack([kept, new])
        kept = kept[np.argsort(-ranks_of(kept), kind="stable")[:MOST_PIXELS]]
    return kept, counts


def lowest_rank(counts: Counter[int]) -> int:
    """Return the rank from which pixels are kept, given the counts of the whole image."""
    highest, total = max(counts, default=0), 0
    for rank in range(highest, highest - _OCTAVES * _RANKS_PER_OCTAVE, -1):
        if (total := total + counts[rank]) > MOST_PIXELS:
            break
    return rank + 1


def points_of(screen: Screen, pixels: Pixels, directions: Sequence[Direction]) -> Points:
    """Return the sky that a screen acts on, from the pixels of all its tiles in any order.

    The patches of the directions are left out whole, unless those only have a light curve. What a
    bright source's points leave of it would show a screen that source's own errors, much enlarged.
    """
    pixels = pixels[ranks_of(pixels) >= screen.lowest_rank]
    own = (directions[each] for group in sharing_gains(directions) for each in group)
    for place in (place for each in own for place in each.patches):
        pixels = pixels[np.abs(pixels[:, :2] - place).max(axis=1) > REACH]
    kept: Floats = pixels[np.lexsort(pixels[:, 1::-1].T)].astype(float)
    places = np.transpose(cosines_of(screen.field, kept[:, 0], kept[:, 1]))
    return Points(places, screen.scale * kept[:, 2:])
