"""Reading a predict's chunks back, whole or not at all, through the receipts of its units."""

from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from itertools import islice
from typing import TypeVar

import numpy as np

from skyfacet.data.chunks import Sampling
from skyfacet.data.parts import ChunkPart
from skyfacet.errors import ConflictError, DamagedError
from skyfacet.planning import Plan
from skyfacet.state.artifacts import ChunkIndex, ChunkRange, Receipt
from skyfacet.state.predictions.packing import unpack
from skyfacet.state.records import decode
from skyfacet.store import Ref, Store, read, read_ranges

T = TypeVar("T")
U = TypeVar("U")

_READERS, _READS_OF_A_REQUEST = 16, 4


def read_index(store: Store, ref: Ref) -> ChunkIndex:
    return decode(ChunkIndex, read(store, ref))


def predicted_objects(receipt: Receipt, store: Store) -> list[Ref]:
    """List a unit's index, and the objects that hold its chunks."""
    index = receipt.index
    return [index, *read_index(store, index).refs] if index else []


def _chunk_objects(store: Store, index: Ref) -> tuple[Ref, ...]:
    return read_index(store, index).refs


def indexed_objects(
    store: Store,
    indices: Iterable[Ref],
    skip_damaged: bool,
    named_by: Callable[[Store, Ref], tuple[Ref, ...]] = _chunk_objects,
) -> Iterator[Ref]:
    """Yield the objects that these indices name. Several indices are read at once."""

    def objects(index: Ref) -> tuple[Ref, ...]:
        try:
            return named_by(store, index)
        except DamagedError:
            if skip_damaged:
                return ()
            raise

    unread = iter(indices)
    with ThreadPoolExecutor(_READERS, "index") as threads:
        while batch := list(islice(unread, 8 * _READERS)):
            for refs in threads.map(objects, batch):
                yield from refs


class PredictedChunks:
    """An index of which work units hold each predicted chunk.

    A chunk that is cut into parts is absent until all are written.
    """

    def __init__(self, plan: Plan) -> None:
        self._edges = plan.edges
        self._places = np.empty(int(plan.chunks.max()) + 1, np.uint32)
        self._places[plan.chunks] = np.arange(len(plan.chunks), dtype=np.uint32)
        by_chunk = np.argsort(plan.parts["chunk"], kind="stable")
        self._parts, self._part_places = plan.parts[by_chunk], plan.part_places[by_chunk]

    def __len__(self) -> int:
        return len(self._places)

    def complete(self, units: list[int]) -> list[int]:
        """List, in order, the chunks that are whole once these units have been written."""
        written = np.zeros(len(self._edges) - 1, bool)
        written[units] = True
        by_place = written.repeat(np.diff(self._edges))
        whole = by_place[self._places]
        whole[self._parts["chunk"][~by_place[self._part_places]]] = False
        return np.flatnonzero(whole).tolist()

    def units(self, index: int) -> list[int]:
        """List the work units that write some part of one predicted chunk."""
        return sorted({self._unit_at(place) for place, _ in self._places_in_plan(index)})

    def read(
        self,
        store: Store,
        index: int,
        indices: dict[int, ChunkIndex],
        sampling: Callable[[], Sampling],
    ) -> memoryview:
        """Read a chunk's checksummed visibilities, as the bytes of complex64 [row, channel].

        Args:
            indices: by unit, for all of `units(index)`.
            sampling: gives the chunk's coordinates, which are needed to put parts together.

        Raises:
            ConflictError: unless the parts that were written hold each sample exactly once.
        """

        def values_at(place: int) -> memoryview:
            key, found = self._range_at(place, indices)
            data = read(store, Ref(key, found.size, found.checksum), found.start)
            return unpack(data).data.cast("B") if found.packed else data

        members = self._places_in_plan(index)
        if members[0][1] is None:
            return values_at(members[0][0])
        whole = sampling()
        out, filled = np.empty(whole.shape, "<c8"), np.zeros(whole.shape, bool)
        for place, part in members:
            assert part is not None
            region, values = part.select(whole), np.frombuffer(values_at(place), "<c8")
            if (taken := filled[region]).any() or taken.size != values.size:
                raise _ill_fitting(index)
            out[region], filled[region] = values.reshape(taken.shape), True
        if not filled.all():
            raise _ill_fitting(index)
        return out.data.cast("B")

    def stored_range(
        self, index: int, indices: dict[int, ChunkIndex]
    ) -> tuple[str, ChunkRange] | None:
        """Return the key and the range that hold a chunk, or None if it is cut into parts."""
        place, part = self._places_in_plan(index)[0]
        return self._range_at(place, indices) if part is None else None

    def _range_at(self, place: int, indices: dict[int, ChunkIndex]) -> tuple[str, ChunkRange]:
        unit = self._unit_at(place)
        found = indices[unit].ranges[place - self._edges[unit]]
        return indices[unit].refs[found.object].key, found

    def _places_in_plan(self, index: int) -> list[tuple[int, ChunkPart | None]]:
        """List a chunk's places in the plan, each with the part that is there, or None if it is
        whole.
        """
        own = slice(*self._parts["chunk"].searchsorted([index, index + 1]))
        parts = map(ChunkPart.from_row, self._parts[own])
        places = self._part_places[own].tolist()
        return list(zip(places, parts, strict=True)) or [(int(self._places[index]), None)]

    def _unit_at(self, place: int) -> int:
        return int(self._edges.searchsorted(place, side="right")) - 1


@dataclass(frozen=True)
class WrittenChunks:
    """Some of a predict's chunks, for which the receipts have been looked up together."""

    store: Store
    chunks: PredictedChunks
    indices: dict[int, ChunkIndex]  # of those of their units that have a receipt
    sampling: Callable[[int], Sampling]  # of a chunk, about the centre by which the plan cut it

    def has(self, index: int) -> bool:
        return all(unit in self.indices for unit in self.chunks.units(index))

    def read(self, index: int) -> memoryview:
        """Read a chunk that it has, as `PredictedChunks.read` does."""
        return self.chunks.read(self.store, index, self.indices, lambda: self.sampling(index))

    def place(self, index: int) -> ChunkRange | None:
        """Return the one range that holds a chunk, or None if it is cut into parts."""
        found = self.chunks.stored_range(index, self.indices)
        return found[1] if found else None

    def read_as_stored(self, indices: Iterable[int]) -> dict[int, memoryview]:
        """Read and check the ranges of chunks that have a `place`, with neighbours together."""
        places = {index: self.chunks.stored_range(index, self.indices) for index in indices}
        spans = list[tuple[str, dict[int, ChunkRange]]]()
        end = "", 0
        for key, found, index in sorted((*at, index) for index, at in places.items() if at):
            if (key, found.start) != end:
                spans.append((key, {}))
            spans[-1][1][index], end = found, (key, found.start + found.size)

        def read_span(span: tuple[str, dict[int, ChunkRange]]) -> dict[int, memoryview]:
            key, ranges = span
            start = min(each.start for each in ranges.values())
            checked = [(each.size, each.checksum) for each in ranges.values()]
            return dict(zip(ranges, read_ranges(self.store, key, start, checked), strict=True))

        read_spans = map_reads(self.store, read_span, spans)
        return {index: data for each in read_spans for index, data in each.items()}


def map_reads(store: Store, read_one: Callable[[T], U], items: list[T]) -> list[U]:
    """Call a function that reads on each item, on several at once if each crosses a network."""
    if len(items) < 2 or not store.remote:
        return list(map(read_one, items))
    with ThreadPoolExecutor(_READS_OF_A_REQUEST, "read") as threads:
        return list(threads.map(read_one, items))


def _ill_fitting(index: int) -> ConflictError:
    return ConflictError(
        f"The parts of predicted chunk {index} do not hold each of its samples once: "
        "run the predict again."
    )
