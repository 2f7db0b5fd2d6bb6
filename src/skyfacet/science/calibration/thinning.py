"""Thinning the data for early cycles of self-calibration, which are not limited by noise.

A chunk is a group of rows in a block of channels. Thinning by k keeps every k-th block of each
group, and begins at another block for the next group. So every baseline and dump stays, and
all of the band is sampled. See docs/selfcal.md.
"""

import math
from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from skyfacet.science.calibration import Span
from skyfacet.science.calibration.selfcal import MAX_CENTRED

MIN_THINNING = 3
"""The least factor of thinning that pays for its own PSF and an extra cycle on all the data."""

MAX_THINNING = 64

MIN_VISIBILITIES_PER_PIXEL = 8
"""The fewest visibilities per pixel to thin to. With fewer, a pass is mostly FFTs, and saves
little."""

_GOLDEN = (1 + math.sqrt(5)) / 2


def choose_thinned_chunks(
    blocks: NDArray[np.float64], bands: Iterable[Span], antennas: int, most: int
) -> NDArray[np.bool_]:
    """Choose the chunks that thinned data keep, as a mask, given each one's first frequency.

    Every solution band keeps some channels of every group of rows.
    """
    distinct, counts = np.unique(blocks, return_counts=True)
    in_bands = (np.count_nonzero((low <= distinct) & (distinct <= high)) for low, high in bands)
    for_each_row = 2 if antennas <= MAX_CENTRED else 1  # centring needs a slope on each baseline
    factor = max(1, min(most, min(filter(None, in_bands), default=1) // for_each_row))
    # Groups that follow each other lie together in uv, so they are given blocks that lie apart.
    firsts, kept = np.argsort(np.arange(factor) * _GOLDEN % 1), np.zeros(len(blocks), bool)
    for block, groups in enumerate(np.split(np.argsort(blocks, kind="stable"), counts.cumsum())):
        kept[groups[firsts[block % factor] :: factor]] = True
    return kept


def thermal_noise(thin: float, whole: float, factor: float) -> float:
    """Estimate the thermal noise of all the data, from residuals of thinned and of whole data.

    Thinning multiplies the thermal variance by `factor`, and leaves that of the errors as it is.
    """
    return math.sqrt(max(thin**2 - whole**2, 0) / (factor - 1))
