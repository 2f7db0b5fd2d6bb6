"""ScatterPlanes: correct the data, subtract a model, and sort what is left into a cube's planes.

It is a reduction, so that facets can hold a model of any size, and their ledgers count each unit
once. What they add up is the list of the scratch objects that the gridders have written.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk, Tally
from skyfacet.data.directions import PhaseShift
from skyfacet.data.planes import PlaneAxes
from skyfacet.data.sky import Direction, ImageGeometry
from skyfacet.operations.base import (
    Accumulator,
    Dataset,
    Facet,
    Gridding,
    Input,
    Job,
    PassResults,
    Reduce,
    Result,
    Unit,
)
from skyfacet.operations.density import gain_table
from skyfacet.planning.request import LargestChunk, OperationMemory
from skyfacet.science.calibration.subtraction import Subtraction
from skyfacet.state.pieces import OBJECT_BYTES, PieceWriter, Scratch
from skyfacet.state.records import decode, encode
from skyfacet.state.runs import folder
from skyfacet.store import Ref, Store, read
from skyfacet.transform import Subgrid

_SECONDS_PER_VISIBILITY = 2e-8
_OBJECT_RECORD_BYTES, _PLANE_SUMS_BYTES = 250, 100


@dataclass(frozen=True, kw_only=True)
class ScatterPlanes(Reduce):
    """The operation that writes the corrected data, less any `model`, as the pieces of planes."""

    KIND = "pieces"
    MAKES = ()

    axes: Ref  # the encoded `PlaneAxes`
    gains: Input | None = None
    centre: Direction | None = None  # of the planes, if the data are read at another: the model's

    def effort(self, data: Dataset) -> float:
        copying = _SECONDS_PER_VISIBILITY * data.observation.accepted.visibilities
        return copying + (data.seconds if self.model else 0.0)

    def result_bytes(self, data: Dataset) -> int:
        return 0  # its workflow reserves the scratch, which does not outlast the run

    def grid(self, unit: Unit) -> Gridding:
        store, axes = unit.cached(self._store_and_axes)
        writer, tally = PieceWriter(store, f"{folder(unit.job.run)}pieces/", axes), Tally()
        for stored, residuals in self._residuals(unit):
            tally += stored
            writer.add(residuals)
        scratch = writer.finish()
        size = _OBJECT_RECORD_BYTES * len(scratch.objects) + _PLANE_SUMS_BYTES * len(scratch.sums)
        return Gridding.empty(tally).with_terms(
            lambda facet: None if facet else scratch, size, size
        )

    def accumulator(self, facet: Facet, sums: NDArray[np.float64] | None) -> Accumulator:
        if sums is None:
            return _ScratchList(facet, Scratch([], {}))
        return _ScratchList(facet, decode(Scratch, sums.astype("<u4").tobytes()))

    def result(self, gathered: PassResults) -> Result:
        return Result(gathered.manifest(scattered=(gathered.parts[0],)), {})

    def _residuals(self, unit: Unit) -> Iterator[tuple[Tally, Chunk]]:
        subtraction, own = unit.cached(self._subtraction), unit.job.observation.pointing.direction
        shift = PhaseShift(own, self.centre) if self.centre else None
        for stored, model in unit.with_model() if self.model else ((c, None) for c in unit.chunks):
            chunk = subtraction.residuals(stored, model).chunk.with_gain_factors_applied()
            yield stored.tally, shift.chunk(chunk) if shift else chunk

    def _subtraction(self, job: Job, store: Store) -> Subtraction:
        return Subtraction(job.layout.image, gain_table(self.gains, job, store))

    def _store_and_axes(self, job: Job, store: Store) -> tuple[Store, PlaneAxes]:
        return store, decode(PlaneAxes, read(store, self.axes))


class ScatteringMemory(OperationMemory):
    """The memory for one object's samples: as they came, joined, and in the order of planes."""

    SHARE_OF_ROOM = 0.1

    def gridder_bytes(self, image: ImageGeometry, chunk: LargestChunk) -> int:
        return 3 * (OBJECT_BYTES + 12 * chunk.samples + 48 * min(chunk.rows, chunk.samples))


@dataclass(frozen=True)
class _ScratchList:
    """The scratch of the units so far. Only the first facet is sent any."""

    facet: Facet
    scratch: Scratch

    def add(self, subgrids: Sequence[Subgrid], contributions: Sequence[Any]) -> None:
        for each in filter(None, contributions):
            self.scratch.add(each)

    def snapshot(self) -> NDArray[np.float64]:
        """Return the list's JSON, with four bytes in each number."""
        text = encode(self.scratch)
        return np.frombuffer(text + b" " * (-len(text) % 4), "<u4").astype(np.float64)[None]

    def finish(self, tally: Tally) -> Ref | None:
        return None if self.facet.index else self.facet.write("scratch", encode(self.scratch))
