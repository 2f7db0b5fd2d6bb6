"""Shorten a vast table of chunks, by merging neighbours into groups that are planned as one.

In time order, the same cell of the uv plane has a chunk in every dump, so a few dozen of those make
a group that is hardly larger than one of them. The table is taken some pages at a time, and only
four bytes are kept for each chunk.
"""

from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from typing import Self

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import FOOTPRINT
from skyfacet.data.sky import ImageGeometry
from skyfacet.planning.estimates import estimated_bytes
from skyfacet.planning.memory import IO_BYTES, PROCESS_BYTES
from skyfacet.planning.request import ExtraPassWork, LargestChunk, WorkerResources
from skyfacet.system.threads import on_several_cores

MIN_GROUPS = 100_000
"""The number of chunks up to which the planner takes them singly, and not in groups."""

MAX_GROUP_CHUNKS = 48

CHUNKS_AT_ONCE = 2**21
_BATCHES_AT_ONCE = 3  # of about 300 MB each, while the next is being read

# The curve's unit is 2 cells of a grid that is not oversampled, or a sixteenth of a turn of the w
# term at the image's corner. The middles of a group's chunks lie within 2^7 of those.
_CELLS_PER_UNIT = 2
_TURNS_PER_UNIT = 1 / 16
_GROUP_BITS = 7
_CURVE_BITS = 21

# A group's chunks stay alone if its images, with the model's, would take more than this share of a
# gridder. Without a model they count three times, to leave room for samples.
_IMAGE_SHARE, _FEWEST_SETS = 0.3, 3
_OTHER_BYTES = PROCESS_BYTES + IO_BYTES

_CHUNKS_IN_CACHE = 2**15

TooBroad = Callable[[NDArray[np.void], NDArray[np.int64]], NDArray[np.bool_]]
"""A function that says which groups must be halved, from their footprints and their sizes."""


@dataclass(frozen=True)
class ChunkGroups:
    """An observation's chunks, with neighbours merged into groups so that planning is quicker.

    Attributes:
        footprints: [group] of `FOOTPRINT`, with the rows of all its chunks.
        sizes: [group], the number of its chunks.
        chunks: [chunk], their indices, group after group.
        visibilities: In all the chunks.
        largest: Bounds on any one chunk, which is all that an operation holds at a time.
        sample_bytes: A bound on one chunk's `chunk_sample_bytes`, if the grid has been chosen.
    """

    footprints: NDArray[np.void]
    sizes: NDArray[np.uint8]
    chunks: NDArray[np.uint32]
    visibilities: int
    largest: LargestChunk
    sample_bytes: float = np.inf

    @classmethod
    def merge(
        cls,
        image: ImageGeometry,
        pages: Iterable[NDArray[np.void]],
        resources: WorkerResources,
        duties: ExtraPassWork,
        single: int = 0,
        too_broad: TooBroad | None = None,
    ) -> Self:
        """Merge an observation's neighbouring chunks into groups, from their footprints.

        Args:
            image: What they will be gridded for.
            pages: The chunks' footprints in order, in arrays of any length. None is kept.
            resources: The workers, whose memory limits how broad a group may be.
            duties: What else the pass does. The chunks of a group have the same sub-bands.
            single: So many of the first chunks, within one batch, stay alone and in order.
            too_broad: A further limit on the groups.
        """

        def merge_batch(numbered: tuple[int, NDArray[np.void]]) -> ChunkGroups:
            count, batch = numbered
            visibilities = int(np.multiply(batch["rows"], batch["channels"], dtype=np.int64).sum())
            max_size = min(-(-(count + len(batch)) // MIN_GROUPS), MAX_GROUP_CHUNKS)
            kept = min(0 if count else single, len(batch)) if max_size > 1 else len(batch)
            footprints, sizes = [batch[:kept].copy()], [np.ones(kept, np.uint8)]
            chunks = [np.arange(count, count + kept, dtype=np.uint32)]
            if kept < len(batch):
                order, starts = _neighbours(image, batch[kept:], max_size, duties)
                for own, edges in _in_blocks(order, starts):
                    members = batch[kept:].take(own)
                    halves = _halved(members, edges, too_broad) if too_broad else edges
                    found = _merge_if_narrow(image, members, halves, resources, duties)
                    footprints.append(found[0])
                    sizes.append(found[1])
                chunks.append((count + kept + order).astype(np.uint32))
            joined = _joined(footprints), np.concatenate(sizes), np.concatenate(chunks)
            return cls(*joined, visibilities, LargestChunk().including(batch))

        numbered = _after_counts(batches(pages))
        return cls._end_to_end(list(on_several_cores(merge_batch, numbered, _BATCHES_AT_ONCE)))

    @classmethod
    def _end_to_end(cls, parts: list["ChunkGroups"]) -> Self:
        return cls(
            _joined([np.empty(0, FOOTPRINT), *(each.footprints for each in parts)]),
            np.concatenate([np.empty(0, np.uint8), *(each.sizes for each in parts)]),
            np.concatenate([np.empty(0, np.uint32), *(each.chunks for each in parts)]),
            sum(each.visibilities for each in parts),
            LargestChunk(*map(max, zip(LargestChunk(), *(e.largest for e in parts), strict=True))),
        )

    def chunks_of(self, groups: NDArray[np.integer]) -> NDArray[np.uint32]:
        """List the chunks of all the groups, taken in this order."""
        firsts = self.sizes.cumsum(dtype=np.int64) - self.sizes
        out, done = np.empty_like(self.chunks), 0
        for start in range(0, len(groups), _CHUNKS_IN_CACHE):
            own = groups[start : start + _CHUNKS_IN_CACHE]
            sizes = self.sizes[own].astype(np.int64)
            places = (firsts[own] - sizes.cumsum() + sizes).repeat(sizes) + np.arange(sizes.sum())
            out[done : (done := done + len(places))] = self.chunks[places]
        return out


def curve_keys(image: ImageGeometry, footprints: NDArray[np.void]) -> NDArray[np.int64]:
    """Find how far along a Z-order curve through (u, v, w) the middle of each footprint lies."""
    cells = image.size * image.pixel / _CELLS_PER_UNIT
    scales, half = (
        (cells, cells, image.max_abs_n_minus_one / _TURNS_PER_UNIT),
        2 ** (_CURVE_BITS - 1),
    )
    keys = np.zeros(len(footprints), np.int64)
    for first in range(0, len(footprints), _CHUNKS_IN_CACHE):
        own = slice(first, first + _CHUNKS_IN_CACHE)
        for axis, scale in enumerate(scales):
            middles = footprints["low"][own, axis].astype(float) + footprints["high"][own, axis]
            places = np.nan_to_num(middles * (scale / 2) + half).clip(0, 2 * half - 1).astype(int)
            keys[own] |= (_SPREAD[places >> 11] << 33 | _SPREAD[places & 2047]) << axis
    return keys


def batches(pages: Iterable[NDArray[np.void]]) -> Iterator[NDArray[np.void]]:
    """Join or cut pages into arrays of about `CHUNKS_AT_ONCE`."""
    waiting: list[NDArray[np.void]] = []
    count = 0
    for page in pages:
        for first in range(0, len(page), CHUNKS_AT_ONCE):
            waiting.append(page[first : first + CHUNKS_AT_ONCE])
            count += len(waiting[-1])
            if count >= CHUNKS_AT_ONCE:
                batch, waiting, count = _joined(waiting), [], 0
                yield batch
    if waiting:
        yield _joined(waiting)


def _after_counts(tables: Iterable[NDArray[np.void]]) -> Iterator[tuple[int, NDArray[np.void]]]:
    """Yield each table after the number of rows in those before it."""
    count = 0
    for table in tables:
        yield count, table
        count += len(table)


def _joined(pages: list[NDArray[np.void]]) -> NDArray[np.void]:
    """Concatenate footprints as bytes, since NumPy is slow to copy them field by field."""
    if len(pages) == 1:
        return pages[0]
    return np.concatenate([each.view(f"V{FOOTPRINT.itemsize}") for each in pages]).view(FOOTPRINT)


def _neighbours(
    image: ImageGeometry, footprints: NDArray[np.void], max_size: int, duties: ExtraPassWork
) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Group neighbouring chunks. Return them in Z-order, and where each group starts among them."""
    keys = curve_keys(image, footprints)
    places = keys >> 3 * _GROUP_BITS
    order = np.argsort(keys, kind="stable")
    differs = np.zeros(len(keys), bool)
    if duties.sub_bands > 1:
        kinds = duties.kinds_of(footprints).astype(np.int16)
        order = order[np.argsort(kinds[order], kind="stable")]
        differs = np.diff(kinds[order], prepend=-1) != 0
    firsts = np.flatnonzero(differs | (np.diff(places[order], prepend=-1) != 0))
    ranks = np.arange(len(keys)) - firsts.repeat(np.diff(firsts, append=len(keys)))
    return order, np.flatnonzero(ranks % max_size == 0)


def _in_blocks(
    order: NDArray[np.int64], starts: NDArray[np.int64]
) -> Iterator[tuple[NDArray[np.int64], NDArray[np.int64]]]:
    """Yield the same for as many groups at a time as stay in the processor's cache."""
    for own in np.split(starts, starts.searchsorted(range(0, starts[-1], _CHUNKS_IN_CACHE))[1:]):
        after = starts.searchsorted(own[-1]) + 1
        yield order[own[0] : starts[after] if after < len(starts) else None], own - own[0]


def _halved(
    footprints: NDArray[np.void], starts: NDArray[np.int64], too_broad: TooBroad
) -> NDArray[np.int64]:
    """Halve groups until each is narrow enough or is one chunk, and return where they start."""
    while True:
        sizes = np.diff(starts, append=len(footprints))
        broad = (sizes > 1) & too_broad(merged_footprints(footprints, starts), sizes)
        if not broad.any():
            return starts
        starts = np.union1d(starts, (starts + sizes // 2)[broad])


def _merge_if_narrow(
    image: ImageGeometry,
    footprints: NDArray[np.void],
    starts: NDArray[np.int64],
    resources: WorkerResources,
    duties: ExtraPassWork,
) -> tuple[NDArray[np.void], NDArray[np.uint8]]:
    """Return the groups' footprints and sizes, with each chunk alone where a group is too broad."""
    merged, sizes = merged_footprints(footprints, starts), np.diff(starts, append=len(footprints))
    sets = np.diff(duties.sub_bands_of(merged)).ravel() + 1 + duties.subtracting * duties.terms
    images = sets.clip(_FEWEST_SETS) * estimated_bytes(merged.copy(), image, resources)[0]
    alone = images > _IMAGE_SHARE * (resources.gridder_memory - _OTHER_BYTES)
    counts = np.where(alone, sizes, 1)
    out = merged.repeat(counts)
    out[alone.repeat(counts)] = footprints[alone.repeat(sizes)]
    return out, np.where(alone, 1, sizes).repeat(counts).astype(np.uint8)


def merged_footprints(footprints: NDArray[np.void], starts: NDArray[np.int64]) -> NDArray[np.void]:
    """Merge consecutive footprints into one for each group, given where the groups start."""
    out = np.empty(len(starts), FOOTPRINT)
    for axis in range(3):
        out["low"][:, axis] = np.minimum.reduceat(footprints["low"][:, axis], starts)
        out["high"][:, axis] = np.maximum.reduceat(footprints["high"][:, axis], starts)
    for name in ("directions", "slopes", "hertz"):
        for end, extreme in enumerate((np.minimum, np.maximum)):
            out[name][:, end] = extreme.reduceat(footprints[name][:, end], starts)
    out["span"] = np.maximum.reduceat(footprints["span"], starts)
    rows = footprints["rows"].astype(float)
    out["rows"] = np.add.reduceat(rows, starts)
    out["track"] = np.add.reduceat(rows * footprints["track"], starts) / out["rows"]
    out["channels"] = np.ceil(np.add.reduceat(rows * footprints["channels"], starts) / out["rows"])
    return out


_SPREAD = np.sum([(np.arange(2048) >> bit & 1) << 3 * bit for bit in range(11)], axis=0)
"""A table that spreads eleven bits three places apart, for building keys of a Z-order curve."""
