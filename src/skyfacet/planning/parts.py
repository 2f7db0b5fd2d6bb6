"""Cut chunks that are too large for a gridder into parts, and plan those as if they were chunks.

Any grouping of rows and channels is legal input, so a chunk may span the whole uv plane. Each such
chunk's coordinates are read, and it is halved until every part fits. A pass then reads the chunk
once for each unit with a part of it. That is right, but slow for a large observation, which should
be regrouped instead.
"""

from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from typing import Self

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk, Sampling, footprints
from skyfacet.data.parts import PART, ChunkOrPart, ChunkPart, upper_half
from skyfacet.data.sky import ImageGeometry
from skyfacet.errors import BadInputError
from skyfacet.planning.memory import IO_BYTES, MIB, PROCESS_BYTES
from skyfacet.planning.plan import Plan
from skyfacet.planning.planner import make_plan
from skyfacet.planning.request import Options, Resources
from skyfacet.planning.strays import trim_outlier_rows

MAX_PARTS = 1_000_000
"""In one plan. Finding so many takes minutes, and reading them would take far longer."""

# What `too_large` allows for.
_SHARE = 0.2  # of a gridder's room, for one chunk's subgrid images, and as much for its samples
_LEAST_ROOM = 64 * MIB
_CELL_BYTES, _MARGIN_CELLS, _PLANE_SLABS = 24, 128, 64
_ROW_BYTES, _SAMPLE_BYTES = 200, 18

_JUDGED_AT_ONCE = 2**18
_READERS = 8
_CHUNKS_AT_ONCE = 32
_W_COST = 0.25  # depth in w costs less than breadth in u and v

TooLarge = Callable[[NDArray[np.void]], NDArray[np.bool_]]
"""Says, of each of some footprints, whether it must be cut."""


def plan_with_parts(
    image: ImageGeometry,
    whole: NDArray[np.void],
    resources: Resources,
    options: Options,
    sampling: Callable[[ChunkOrPart], Sampling],
    weights: Callable[[ChunkOrPart], Chunk] | None = None,
) -> Plan:
    """Make the plan for a pass over chunks of any shape.

    Args:
        whole: FOOTPRINT [chunk].
        sampling: reads the coordinates of a chunk or of a part.
        weights: reads its weights too. Give this only if the pass leaves flagged rows out.
    """
    whole = trim_outlier_rows(image, whole, sampling, weights)
    split = SplitChunks.cut(whole, sampling, lambda some: too_large(some, image, resources))
    members = split.footprints
    if len(split.parts):  # their footprints are of all their rows, outliers included
        member_weights = (lambda number: weights(split[number])) if weights else None
        members = trim_outlier_rows(image, members, lambda i: sampling(split[i]), member_weights)
    return split.named_in(make_plan(image, members, resources, options))


def too_large(
    found: NDArray[np.void], image: ImageGeometry, resources: Resources
) -> NDArray[np.bool_]:
    """Say which of these footprints would take too much of a gridder's memory, even alone.

    This comes before the choice of a layout, so it assumes the greatest oversampling.
    """
    room = max(resources.gridder_memory - PROCESS_BYTES - IO_BYTES, _LEAST_ROOM)
    edge, out = 0.5 / image.pixel, np.empty(len(found), bool)
    for first in range(0, len(found), _JUDGED_AT_ONCE):
        some = found[first : first + _JUDGED_AT_ONCE]
        low, high = some["low"].astype(float), some["high"].astype(float)
        sides = high[:, :2].clip(-edge, edge) - low[:, :2].clip(-edge, edge)
        on_grid = ((low[:, :2] < edge) & (high[:, :2] > -edge)).all(axis=1)
        cells = (2 * image.size * image.pixel * sides + _MARGIN_CELLS).prod(axis=1)
        planes = 1 + 2 * image.depth * (high[:, 2] - low[:, 2]) / _PLANE_SLABS
        images = _CELL_BYTES * cells * planes * on_grid
        samples = some["rows"] * (_ROW_BYTES + _SAMPLE_BYTES * some["channels"].astype(float))
        out[first : first + _JUDGED_AT_ONCE] = np.maximum(images, samples) > _SHARE * room
    return out


@dataclass(frozen=True)
class SplitChunks:
    """An observation's chunks, some of them in parts.

    A chunk that is cut is replaced by its leading part, and its other parts follow the last chunk.
    """

    footprints: NDArray[np.void]  # [member]
    parts: NDArray[np.void]  # PART [part], in the order of `numbers`
    numbers: NDArray[np.int64]  # [part], ascending: which member each is

    @classmethod
    def cut(
        cls, whole: NDArray[np.void], sampling: Callable[[int], Sampling], too_large: TooLarge
    ) -> Self:
        """Cut the chunks that are too large, and read only their coordinates.

        Args:
            whole: FOOTPRINT [chunk].
            sampling: reads a chunk's coordinates. Several threads call it at once.
            too_large: judges chunks and parts alike.
        """
        wide = np.flatnonzero(too_large(whole)).tolist()
        if not wide:
            return cls(whole, np.empty(0, PART), np.empty(0, np.int64))
        tables, outlines, count = [], [], 0
        with ThreadPoolExecutor(_READERS, "coordinates") as readers:
            for first in range(0, len(wide), _CHUNKS_AT_ONCE):
                indices = wide[first : first + _CHUNKS_AT_ONCE]
                roots = list(map(_Node.whole, indices, readers.map(sampling, indices)))
                nodes, found = zip(*_leaves(roots, too_large), strict=True)
                tables.append(np.array([node.as_row() for node in nodes], PART))
                outlines.append(np.array(found))
                count += len(nodes)
                _require_few_enough(count * len(wide) // (first + len(indices)), len(wide))
        parts, outlined = np.concatenate(tables), np.concatenate(outlines)
        _, leading = np.unique(parts["chunk"], return_index=True)
        parts["leading"][leading] = True
        others = np.flatnonzero(~parts["leading"])
        every = np.concatenate([whole, outlined[others]])
        every[wide] = outlined[leading]
        numbers = np.concatenate([wide, np.arange(len(whole), len(every))])
        return cls(every, parts[np.concatenate([leading, others])], numbers)

    def __getitem__(self, number: int) -> ChunkOrPart:
        place = int(self.numbers.searchsorted(number))
        is_part = place < len(self.numbers) and self.numbers[place] == number
        return ChunkPart.from_row(self.parts[place]) if is_part else number

    def named_in(self, plan: Plan) -> Plan:
        """Turn a plan that was made for `footprints` into one that names chunks and their parts."""
        if not len(self.parts):
            return plan
        chunk_of = np.arange(len(self.footprints), dtype=np.uint32)
        chunk_of[self.numbers] = self.parts["chunk"]
        # A unit's parts of one chunk come together, so that the chunk is read once for them all.
        units = np.arange(plan.unit_count).repeat(np.diff(plan.edges))
        members = plan.chunks[np.lexsort((chunk_of[plan.chunks], units))]
        places = np.flatnonzero(np.isin(members, self.numbers))
        chunks, parts = chunk_of[members], self.parts[self.numbers.searchsorted(members[places])]
        return replace(plan, chunks=chunks, parts=parts, part_places=places)


def _require_few_enough(parts: int, chunks: int) -> None:
    if parts > MAX_PARTS:
        raise BadInputError(
            f"{chunks:,} chunks each span so much of the uv plane that a pass would read them "
            f"{parts // chunks} times: run `skyfacet regroup`, and use its result."
        )


@dataclass(frozen=True)
class _Node:
    """Some rows and channels of a chunk, in the tree of its halves."""

    chunk: int
    sampling: Sampling  # of the whole chunk
    rows: NDArray[np.int64]  # ascending
    channels: range

    @classmethod
    def whole(cls, chunk: int, sampling: Sampling) -> Self:
        rows, channels = sampling.shape
        return cls(chunk, sampling, np.arange(rows), range(channels))

    @property
    def frequencies(self) -> NDArray[np.float64]:
        return self.sampling.frequencies[self.channels.start : self.channels.stop]

    def footprint(self) -> np.void:
        return footprints(self.sampling.uvw[self.rows], [self.frequencies])[0]

    def halves(self) -> list[Self]:
        """Cut the longest side, whether that is between rows or along them. One sample has none."""
        points = upper_half(self.sampling.uvw[self.rows])
        scales = np.array([1, 1, _W_COST])
        low, high = points.min(axis=0), points.max(axis=0)
        sides = (high - low) * scales
        span = 1 - self.frequencies.min() / self.frequencies.max()
        track = span * (np.maximum(-low, high) * scales).max()
        if len(self.channels) > 1 and (track > sides.max() or len(self.rows) == 1):
            middle = len(self.channels) // 2
            halves = self.channels[:middle], self.channels[middle:]
            return [replace(self, channels=half) for half in halves]
        if len(self.rows) == 1:
            return []
        axis = int(sides.argmax())
        lower = points[:, axis] < (low[axis] + high[axis]) / 2
        if not lower.any():  # the rows are all in one place, so only their numbers tell them apart
            lower = np.arange(len(self.rows)) < len(self.rows) // 2
        return [replace(self, rows=self.rows[half]) for half in (lower, ~lower)]

    def as_row(self) -> tuple[object, ...]:
        """The fields of `PART`. These bounds are inside every cut, so they hold no other rows."""
        points = upper_half(self.sampling.uvw[self.rows])
        rows, channels = (
            (self.rows[0], self.rows[-1] + 1),
            (self.channels.start, self.channels.stop),
        )
        return self.chunk, False, rows, channels, points.min(axis=0), points.max(axis=0)


def _leaves(nodes: list[_Node], too_large: TooLarge) -> Iterator[tuple[_Node, np.void]]:
    """Halve a level at a time, so that many footprints are judged at once."""
    while nodes:
        found = np.array([node.footprint() for node in nodes])
        level, nodes = zip(nodes, found, too_large(found), strict=True), []
        for node, footprint, cut in level:
            if cut and (halves := node.halves()):
                nodes += halves
            else:
                yield node, footprint
