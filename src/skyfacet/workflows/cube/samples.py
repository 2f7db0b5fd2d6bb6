"""One plane's samples, read from scratch and cut into chunks and units."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from concurrent.futures import Executor
from functools import partial, reduce

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk, Sampling, Tally
from skyfacet.data.sky import ImageGeometry
from skyfacet.imaging import compact_chunks
from skyfacet.planning import Plan
from skyfacet.state.pieces import Piece, SampleSums, joined
from skyfacet.store import Store


class PlaneSamples:
    """The samples of one plane and one Stokes parameter, in loads of up to `load_bytes`.

    If there is one load, it stays in memory. Otherwise every pass reads each of them again.
    `sorts` is as for `compact_chunks`.

    Attributes:
        sums: Of all that the pieces hold.
        tally: Of the chunks, which lack the rows that have no weight in this plane.
        footprints: [chunk], from which a pass is planned.
    """

    def __init__(
        self,
        store: Store,
        threads: Executor,
        pieces: Sequence[Piece],
        image: ImageGeometry,
        load_bytes: int,
        sorts: bool = False,
    ) -> None:
        self._store, self._threads, self._cut = (
            store,
            threads,
            partial(compact_chunks, image=image, sorts=sorts),
        )
        self._loads, self._kept = list(_in_loads(pieces, load_bytes)), list[Chunk]()
        self.sums, self.tally, self._starts, footprints = SampleSums(), Tally(), [0], []
        for load in self._loads:
            self._kept = []
            self._kept, own, sums = self._read(load)
            self.sums = self.sums.plus(sums)
            self.tally = sum((each.tally for each in self._kept), self.tally)
            self._starts.append(self._starts[-1] + len(own))
            footprints.append(own)
        self.footprints = np.concatenate(footprints)
        if self._loads[1:]:
            self._kept = []

    def units(self, plan: Plan) -> Iterator[list[Chunk]]:
        """Yield the chunks of each unit of a plan. One that spans loads is a unit in each."""
        for load, start in zip(self._loads, self._starts, strict=False):
            chunks = self._kept or self._read(load)[0]
            for unit in map(plan.unit, range(plan.unit_count)):
                if own := [
                    chunks[i - start] for i in unit.tolist() if 0 <= i - start < len(chunks)
                ]:
                    yield own
            del chunks, own

    def _read(self, load: Sequence[Piece]) -> tuple[list[Chunk], NDArray[np.void], SampleSums]:
        alike, sums = defaultdict[tuple[bytes, int], list[Chunk]](list), []
        for each in self._threads.map(lambda piece: piece.read(self._store), load):
            alike[each.sampling.frequencies.tobytes(), each.weights.shape[1]].append(each)
        cut = []
        while alike:
            whole = joined(alike.popitem()[1])
            sums.append(SampleSums.of(whole.sampling))
            if (weighted := whole.weighted_rows).any():
                whole = whole if weighted.all() else whole.take(np.flatnonzero(weighted))
                cut.append(self._cut(whole))
        chunks, footprints = zip(*cut or [self._cut(_nothing())], strict=True)
        total = reduce(SampleSums.plus, sums, SampleSums())
        return [each for own in chunks for each in own], np.concatenate(footprints), total


def _nothing() -> Chunk:
    """Return a chunk without weight, since a plan needs at least one."""
    where = Sampling(np.zeros((1, 3)), np.ones(1), np.zeros(1, np.int64))
    return Chunk(where, np.zeros((1, 1), np.complex64), np.zeros((1, 1), np.float32))


def _in_loads(pieces: Sequence[Piece], most: int) -> Iterator[list[Piece]]:
    load, size = list[Piece](), 0
    for piece in pieces:
        if load and size + piece.size > most:
            yield load
            load, size = [], 0
        load.append(piece)
        size += piece.size
    yield load
