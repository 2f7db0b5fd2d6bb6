"""How rows that arrive in time order are sorted and cut into chunks.

Ingest, the simulator and the service all use these three steps:

1. `dump_blocks` says which dumps are sorted together: one of a large array, or many of a small one.
2. `channel_blocks` cuts a spectral window into sub-bands.
3. `group_rows` deals one block's rows into groups that are compact in (u, v, w), from uvw alone.

A chunk is one group in one sub-band. Chunks are numbered by block, then group, then sub-band.

A row's channels lie on a ray through the origin, so groups are cells of a polar grid in radius,
direction and slope (see `polar_coordinates`). A cell is halved until it is small enough, always at
the same fixed places. Chunks of different dumps and sub-bands therefore share their edges, and the
planner can put them together into units that hardly overlap.
"""

import math
from bisect import bisect_left
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import pairwise

import numpy as np
from numpy.typing import ArrayLike, NDArray

from skyfacet.data.chunks import LARGEST_CHUNK, polar_coordinates

MAX_BLOCK_ROWS = 2**21
MAX_BLOCK_SAMPLES = 2**29
"""The most rows and samples in a block of dumps that is sorted together, unless it is one dump."""

MAX_CHUNK_CHANNELS = 2048
MAX_CHUNK_ROWS = 2**15

# A group is halved while a chunk's size, times its width as a share of the longest baseline,
# exceeds this. Every chunk has a fixed cost, and wide ones make units overlap.
_MAX_SIZE_TIMES_WIDTH = 2**14
# Many channels imply a large image, in which the same share is many more cells. So beyond this
# width, the size is reduced in proportion once more, or a chunk could outgrow a gridder's memory.
_WIDE_SHARE_TIMES_CHANNELS = 50
_MIN_RING_ROWS = 16  # any more are always cut into eighths of a turn
_ROW_SIZE = 16  # what a row's coordinates cost a pass, in visibilities

# A key is the octave of the radius, followed by these bits of the radius within its octave (r), the
# direction (d) and the slope (s). Each bit halves a cell.
_KEY_BITS = "ddrdrdssrsdsdsdsdsrdsdsrds"
_OCTAVE_SHIFT = len(_KEY_BITS)
_OCTAVES = 2 ** (32 - _OCTAVE_SHIFT)
_SHORTEST_OCTAVE = -20  # of metres
_DIRECTIONS = 4.0  # in a half plane
_SLOPES = 8.0
_LEAST_SLOPE = -_SLOPES / 3  # so that a slope of 0 is well inside a cell of every size
_ROWS_IN_CACHE = 2**14


def dump_blocks(rows_per_dump: ArrayLike, channels: int) -> list[range]:
    """Choose the ranges of consecutive dumps (time steps) whose rows are sorted together.

    Args:
        rows_per_dump: [dump], in time order.
        channels: how many each row has.

    Returns:
        Ranges of dumps, of nearly equal numbers of rows, that cover all the dumps in order.
    """
    ends = np.cumsum([0, *np.ravel(rows_per_dump)])
    max_rows = max(1, min(MAX_BLOCK_ROWS, MAX_BLOCK_SAMPLES // channels))

    def filled_to(rows: int) -> list[range]:
        blocks, start = [], 0
        while start < len(ends) - 1:
            stop = max(start + 1, int(ends.searchsorted(ends[start] + rows, side="right")) - 1)
            blocks.append(range(start, stop))
            start = stop
        return blocks

    # Take the least limit that needs no more blocks, so that the last is not a small remainder.
    fewest = len(filled_to(max_rows))
    least = bisect_left(range(max_rows), True, key=lambda rows: len(filled_to(rows)) <= fewest)
    return filled_to(least)


def channel_blocks(frequencies: NDArray[np.float64]) -> list[slice]:
    """Cut a spectral window into sub-bands of nearly equal numbers of channels.

    A narrow sub-band keeps a row's track short, so that units overlap less. But every row has a
    fixed cost in each sub-band, so they span 8% of the frequency unless channels are plentiful.

    Args:
        frequencies: [channel], Hz, in any order.
    """
    count, log_ratio = len(frequencies), math.log(frequencies.max() / frequencies.min())
    blocks = max(
        math.ceil(count / MAX_CHUNK_CHANNELS),
        min(math.ceil(log_ratio / 0.08), count // 32),
        min(math.ceil(log_ratio / 0.0425), count // 256),
    )
    edges = np.linspace(0, count, blocks + 1).round().astype(int)
    return [slice(int(start), int(stop)) for start, stop in pairwise(edges)]


def max_group_rows(block_rows: int, frequencies: NDArray[np.float64]) -> int:
    """Return the most rows that one chunk may have.

    A small observation has smaller chunks, to share them out.
    """
    size = min(max(block_rows * len(frequencies) // 512, 2**17), LARGEST_CHUNK)
    return min(max(1, size // _widest_band(frequencies)), MAX_CHUNK_ROWS)


@dataclass(frozen=True)
class RowGroups:
    """The rows of a block of dumps, divided into groups that are compact in the uv plane.

    Iterating gives each group's rows, in ascending order.
    """

    order: NDArray[np.uint32]  # [row]: indices into the block, group after group
    edges: NDArray[np.int64]  # [group + 1]: group g is order[edges[g] : edges[g + 1]]

    def __len__(self) -> int:
        return len(self.edges) - 1

    def __getitem__(self, group: int) -> NDArray[np.int64]:
        return self.order[self.edges[group] : self.edges[group + 1]].astype(np.int64)

    def __iter__(self) -> Iterator[NDArray[np.int64]]:
        return (self[group] for group in range(len(self)))

    def labels(self) -> NDArray[np.uint32]:
        """Return the number of each row's group, as [row]."""
        labels = np.empty_like(self.order)
        labels[self.order] = np.arange(len(self), dtype=np.uint32).repeat(np.diff(self.edges))
        return labels


def group_rows(
    uvw: NDArray[np.float64], frequencies: NDArray[np.float64], limit: "RowLimit | None" = None
) -> RowGroups:
    """Divide the rows of one block of dumps into groups that are compact in (u, v, w).

    The answer is the same on every machine. Neighbouring groups lie near each other.

    Args:
        uvw: [row, 3], metres, all finite.
        frequencies: [channel], Hz: the whole spectral window, not one sub-band of it.
        limit: on a group's rows. Give it if these are only some of a block's rows or channels.
    """
    indices = np.arange(len(uvw), dtype=np.uint32)
    keys, order = _sort_pairs(sort_keys(uvw), indices)
    edges = group_edges(keys, frequencies, limit)
    _, order = _sort_pairs(indices[: len(edges) - 1].repeat(np.diff(edges)), order)
    return RowGroups(order, edges)


def sort_keys(uvw: NDArray[np.float64]) -> NDArray[np.uint32]:
    """Find each row's cell in the finest polar grid, as [row]. A group is a range of these keys.

    Only correctly rounded arithmetic is used, so that all processors agree.
    """
    keys = np.empty(len(uvw), np.uint32)
    for first in range(0, len(uvw), _ROWS_IN_CACHE):
        u, v, w = uvw[first : first + _ROWS_IN_CACHE].T
        signs = 1 - 2.0 * (v < 0)
        radius, direction, slope = polar_coordinates(u * signs, v * signs, w * signs)
        # The bits of a float are its octave, followed by its place within that octave.
        limits = 2.0**_SHORTEST_OCTAVE, 0.99 * 2.0 ** (_SHORTEST_OCTAVE + _OCTAVES)
        bits = radius.clip(*limits).view(np.int64) >> (52 - _KEY_BITS.count("r"))
        octave, within = np.divmod(bits, len(_SPREAD["r"]))
        keys[first : first + _ROWS_IN_CACHE] = (
            (octave - (1023 + _SHORTEST_OCTAVE)) << _OCTAVE_SHIFT
            | _SPREAD["r"][within]
            | _key_part("d", direction / _DIRECTIONS)
            | _key_part("s", (slope - _LEAST_SLOPE) / _SLOPES)
        )
    return keys


def group_edges(
    keys: NDArray[np.uint32], frequencies: NDArray[np.float64], limit: "RowLimit | None" = None
) -> NDArray[np.int64]:
    """Cut a block's sorted `sort_keys` into groups. Returns where each starts and the last ends."""
    if not len(keys):
        return np.zeros(1, np.int64)
    # Rows that are only some of a block's may lack its centre, and then a disc is a wide ring.
    largest_disc = math.inf if limit is None else limit.longest_baseline / 8
    if limit is None:
        max_rows = max_group_rows(len(keys), frequencies)
        limit = RowLimit(max_rows, _widest_band(frequencies), longest_baseline(keys))
    octaves = np.arange(_OCTAVES + 1, dtype=np.int64)
    rows_within = _rows_before(keys, octaves << _OCTAVE_SHIFT)
    # The innermost octaves make one group, a half disc, for as far out as it is small enough.
    radii = _octave_start_metres(octaves)
    small = (rows_within <= limit.max_rows_at_width(math.sqrt(2) * radii)) & (radii <= largest_disc)
    disc = np.flatnonzero(small).max(initial=0)
    starts = [np.array([0, len(keys)])]
    cells = octaves[disc:-1] << _OCTAVE_SHIFT
    for depth in range(len(_KEY_BITS) + 1):
        span = 1 << (_OCTAVE_SHIFT - depth)
        first, stop = _rows_before(keys, cells), _rows_before(keys, cells + span)
        starts.append(first)
        too_large = stop - first > limit.max_rows_at_width(_cell_widths(cells, depth))
        # A ring of however few rows spans the whole grid, and has rays along both axes.
        too_large |= (depth < 2) & (stop - first > _MIN_RING_ROWS)
        if not too_large.any():
            break
        cells = np.concatenate([cells[too_large], cells[too_large] + span // 2])
    # Any cell that is still too large is of the finest size, and is cut in the order of its rows.
    for start, end in zip(first[too_large].tolist(), stop[too_large].tolist(), strict=True):
        parts = math.ceil((end - start) / limit.max_rows)
        starts.append(start + np.arange(parts) * (end - start) // parts)
    return np.unique(np.concatenate(starts))


def cell_around(first_key: int, last_key: int) -> tuple[tuple[float, float], tuple[float, float]]:
    """Bound the radius, in metres, and the direction of any row whose key lies between these."""
    shared = max(0, _OCTAVE_SHIFT - (first_key ^ last_key).bit_length())
    lows, widths = dict.fromkeys("rds", 0.0), dict.fromkeys("rds", 1.0)
    for depth, name in enumerate(_KEY_BITS[:shared]):
        widths[name] /= 2
        lows[name] += widths[name] * (first_key >> (_OCTAVE_SHIFT - 1 - depth) & 1)
    first, last = first_key >> _OCTAVE_SHIFT, last_key >> _OCTAVE_SHIFT
    inner = float(_octave_start_metres(first)) * (1 + lows["r"]) if first else 0.0
    outer = float(_octave_start_metres(last)) * (1 + lows["r"] + widths["r"])
    return (inner, outer), (_DIRECTIONS * lows["d"], _DIRECTIONS * (lows["d"] + widths["d"]))


@dataclass(frozen=True)
class RowLimit:
    """The limit on the number of rows in one group, which depends on the group's width."""

    max_rows: int
    channels: int  # in the widest sub-band
    longest_baseline: float  # metres

    def max_rows_at_width(self, metres: NDArray[np.float64]) -> NDArray[np.float64]:
        share = np.minimum(metres / self.longest_baseline, 1)
        rows_times_width = _MAX_SIZE_TIMES_WIDTH / (self.channels + _ROW_SIZE)
        narrowing = np.minimum(_WIDE_SHARE_TIMES_CHANNELS / self.channels / share, 1)
        return (narrowing * rows_times_width / share).clip(1, self.max_rows)


def longest_baseline(keys: NDArray[np.uint32]) -> float:
    """Bound the radius, in metres, of the rows that have these sorted `sort_keys`.

    Flagged rows may have wild coordinates, so any that are far longer than the rest are left out.
    """
    usual = int(keys[len(keys) * 9 // 10]) >> _OCTAVE_SHIFT
    stop = _rows_before(keys, np.array([(usual + 6) << _OCTAVE_SHIFT]))[0]
    outer = keys[keys.searchsorted(keys[stop - 1] >> _OCTAVE_SHIFT << _OCTAVE_SHIFT) : stop]
    table = _SPREAD["r"]
    within = table.searchsorted((outer & table[-1]).max()) + 1
    return float(_octave_start_metres(int(outer[0]) >> _OCTAVE_SHIFT) * (1 + within / len(table)))


def _widest_band(frequencies: NDArray[np.float64]) -> int:
    return max(band.stop - band.start for band in channel_blocks(frequencies))


def _octave_start_metres(octaves: ArrayLike) -> NDArray[np.float64]:
    """Return the baseline length in metres at which each octave of radius begins."""
    return np.ldexp(1.0, np.add(octaves, _SHORTEST_OCTAVE))


def _cell_widths(cells: NDArray[np.int64], depth: int) -> NDArray[np.float64]:
    """Return the typical width in metres of a polar uv cell that is halved `depth` times.

    This is the square root of its mean area.
    """
    halvings = depth - _KEY_BITS[:depth].count("s")
    return _octave_start_metres(cells >> _OCTAVE_SHIFT) * math.sqrt(1.5 * _DIRECTIONS / 2**halvings)


def _rows_before(keys: NDArray[np.uint32], bounds: NDArray[np.int64]) -> NDArray[np.int64]:
    """Count the sorted keys that are less than each bound, which may be 0 or 2^32."""
    found = keys.searchsorted((bounds - 1).clip(0, 2**32 - 1).astype(np.uint32), side="right")
    return found * (bounds > 0)


def _sort_pairs(
    major: NDArray[np.uint32], minor: NDArray[np.uint32]
) -> tuple[NDArray[np.uint32], NDArray[np.uint32]]:
    """Sort pairs of 32-bit integers by `major` and then by `minor`.

    Sorting them as single 64-bit words is several times as fast as a stable argsort.
    """
    pairs = np.empty(len(major), "<u8")
    halves = pairs.view("<u4")
    halves[0::2], halves[1::2] = minor, major
    pairs.sort()
    return halves[1::2].copy(), halves[0::2].copy()


def _key_part(name: str, shares: NDArray[np.float64]) -> NDArray[np.int64]:
    """Return the bits that one coordinate adds to a sort key, given it as a fraction of 1."""
    table = _SPREAD[name]
    return table[(shares * len(table)).clip(0, len(table) - 1).astype(np.int64)]


def _spread_bits(name: str) -> NDArray[np.int64]:
    """Build the table that maps each value of one coordinate to its bits in a sort key."""
    places = [place for place, each in enumerate(reversed(_KEY_BITS)) if each == name]
    values = np.arange(2 ** len(places))
    return np.sum([(values >> bit & 1) << place for bit, place in enumerate(places)], axis=0)


_SPREAD = {name: _spread_bits(name) for name in "rds"}
