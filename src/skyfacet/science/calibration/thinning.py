"""Thinning the data for early cycles of self-calibration, which are not limited by noise.

A chunk is a group of rows in a block of channels. Thinning by k keeps every k-th block of each
group, and begins at another block for the next group. So all of the band is sampled, and every
antenna and dump stays. An array with baselines to spare leaves some groups out, but never all
those of a dump.
See docs/selfcal.md.
"""

import math
from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from skyfacet.science.calibration import Span

MIN_THINNING = 3
"""The least factor of thinning that pays for its own PSF and an extra cycle on all the data."""

MAX_THINNING = 64

MIN_VISIBILITIES_PER_PIXEL = 8
"""The fewest visibilities per pixel to thin to. With fewer, a pass is mostly FFTs, and saves
little."""

EVEN_CHUNKS = 32
"""A sample of fewer chunks has large holes in the uv plane. Its model converges slowly, and is so
wrong there that a wider sample cannot mend it: see journal/fewer-passes.md."""

_WANTED_PASSES = 14  # over a sample: ten for its cycles, and the rest for cleaning it alone
_ENOUGH_BASELINES = 32  # for each antenna in each dump
_FEW_ANTENNAS, _FEW_DUMPS = 64, 12
_ANTENNAS_PER_FACTOR = 128
_GOLDEN = (1 + math.sqrt(5)) / 2


def safe_thinning(antennas: int, dumps: float) -> int:
    """Return the largest factor of thinning that keeps an observation's diffuse flux.

    A small array's few dumps have few short baselines. Gains then absorb the diffuse emission that
    is too faint for a sample, and all the data give only a part of it back.
    """
    return MIN_THINNING if antennas <= _FEW_ANTENNAS and dumps <= _FEW_DUMPS else MAX_THINNING


def even_thinning(chunks: float) -> int:
    """Return the largest factor of thinning that keeps `EVEN_CHUNKS` of so many, if any does."""
    return max(int(chunks / EVEN_CHUNKS), MIN_THINNING)


def noiseless_thinning(antennas: int) -> int:
    """Return the largest factor of thinning whose gains add no noise to the image of all the data.

    Thinning by k adds up to about 4 k / antennas to its variance, so this adds 1.5% to its noise.
    """
    return antennas // _ANTENNAS_PER_FACTOR


def thinning_within(reads: float) -> int:
    """Return the least factor of thinning by which a sample's passes fit into so many reads.

    With fewer passes, gains keep the diffuse flux that they absorbed (journal/diffuse-flux.md).
    """
    return math.ceil(_WANTED_PASSES / reads) if reads > 0 else MAX_THINNING


def least_reads(share: float) -> float:
    """Return the fewest reads that the passes over a sample need, if it has this share of the data.

    That is a pass under `thinning_within`'s aim, since no sample has just the share that is asked.
    """
    return (_WANTED_PASSES - 1) * share


def choose_thinned_chunks(
    blocks: NDArray[np.float64],
    bands: Iterable[Span],
    antennas: int,
    most: int,
    times: NDArray[np.float64] | None = None,
) -> NDArray[np.bool_]:
    """Choose the chunks that thinned data keep, as a mask, given each one's first frequency.

    Every solution band keeps some channels of every group of rows, or of enough of them. Given each
    chunk's first and last `times`, no time is left without data.
    """
    distinct, counts = np.unique(blocks, return_counts=True)
    in_bands = (np.count_nonzero((low <= distinct) & (distinct <= high)) for low, high in bands)
    fewest = int(min(filter(None, in_bands), default=1))
    spare = max(1, antennas // _ENOUGH_BASELINES)
    numbers = distinct.searchsorted(blocks).astype(np.min_scalar_type(len(distinct)))
    by_block = np.split(np.argsort(numbers, kind="stable"), counts.cumsum())  # a radix sort
    kept = _every(factor := max(1, min(most, fewest * spare)), by_block)
    while times is not None and factor > fewest and not _spans_all(times[kept], times):
        kept = _every(factor := max(factor // 2, fewest), by_block)
    return kept


def _every(factor: int, by_block: list[NDArray[np.intp]]) -> NDArray[np.bool_]:
    """Return a mask that keeps one in so many of each block's chunks."""
    # Groups that follow each other lie together in uv, so they are given blocks that lie apart.
    firsts = np.argsort(np.arange(factor) * _GOLDEN % 1)
    kept = np.zeros(sum(map(len, by_block)), bool)
    for block, groups in enumerate(by_block):
        kept[groups[firsts[block % factor] :: factor]] = True
    return kept


def _spans_all(spans: NDArray[np.float64], times: NDArray[np.float64]) -> bool:
    """Tell whether each of some times lies in one of these [span, (first, last)]."""
    differs = (times[1:, 0] != times[:-1, 0]) | (times[1:, 1] != times[:-1, 1])
    (starts, ends), times = np.sort(spans, axis=0).T, np.r_[times[:1], times[1:][differs]]
    return bool((starts.searchsorted(times, "right") > ends.searchsorted(times)).all())
