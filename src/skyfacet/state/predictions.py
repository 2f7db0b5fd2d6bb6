"""Reading a predict's chunks back, whole or not at all, through the receipts of its units."""

from collections import Counter
from collections.abc import Callable, Iterable

import numpy as np

from skyfacet.data.chunks import Sampling
from skyfacet.data.parts import ChunkPart
from skyfacet.planning import Plan
from skyfacet.state.artifacts import Receipt
from skyfacet.store import Ref, Store, read


class PredictedChunks:
    """Where a plan puts each chunk. One that is cut into parts is absent until all are written."""

    def __init__(self, plan: Plan) -> None:
        self._edges = plan.edges
        self._places = np.empty(int(plan.chunks.max()) + 1, np.uint32)
        self._places[plan.chunks] = np.arange(len(plan.chunks), dtype=np.uint32)
        by_chunk = np.argsort(plan.parts["chunk"], kind="stable")
        self._parts, self._part_places = plan.parts[by_chunk], plan.part_places[by_chunk]
        self._part_counts = Counter(plan.parts["chunk"].tolist())

    def __len__(self) -> int:
        return len(self._places)

    def complete(self, receipts: Iterable[Receipt]) -> list[int]:
        """List, in order, the chunks that these receipts hold all of."""
        written = Counter(chunk for receipt in receipts for chunk in receipt.chunks)
        return sorted(i for i, count in written.items() if count >= self._part_counts[i])

    def units(self, index: int) -> list[int]:
        """List the units whose receipts a chunk needs."""
        return sorted({self._unit_at(place) for place, _ in self._members(index)})

    def read(
        self,
        store: Store,
        index: int,
        receipts: dict[int, Receipt],
        sampling: Callable[[], Sampling],
    ) -> memoryview:
        """Read a chunk's checksummed visibilities, as the bytes of complex64 [row, channel].

        Args:
            receipts: by unit, for all of `units(index)`.
            sampling: gives the chunk's coordinates, which are needed to put parts together.
        """

        def values_at(place: int) -> memoryview:
            unit = self._unit_at(place)
            number, start, size, checksum = receipts[unit].ranges[place - self._edges[unit]]
            return read(store, Ref(receipts[unit].refs[number].key, size, checksum), start)

        members = self._members(index)
        if members[0][1] is None:
            return values_at(members[0][0])
        whole = sampling()
        out = np.empty(whole.shape, "<c8")
        for place, part in members:
            assert part is not None
            rows, channels = part.select(whole)
            out[rows, channels] = np.frombuffer(values_at(place), "<c8").reshape(len(rows), -1)
        return out.data.cast("B")

    def _members(self, index: int) -> list[tuple[int, ChunkPart | None]]:
        """Give each of a chunk's places in the plan, with the part that is there, if it is cut."""
        own = slice(*self._parts["chunk"].searchsorted([index, index + 1]))
        parts = map(ChunkPart.from_row, self._parts[own])
        places = self._part_places[own].tolist()
        return list(zip(places, parts, strict=True)) or [(int(self._places[index]), None)]

    def _unit_at(self, place: int) -> int:
        return int(self._edges.searchsorted(place, side="right")) - 1
