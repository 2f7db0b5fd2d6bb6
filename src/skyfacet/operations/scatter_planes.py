"""ScatterPlanes: correct the data, subtract a model, and sort what is left into a cube's planes.

It is a reduction, so that facets can hold a model of any size, and their ledgers count each unit
once. What each adds up is its share of the list of scratch objects that the gridders have written.
"""

from dataclasses import dataclass, replace
from functools import reduce
from itertools import chain
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Sampling, Tally
from skyfacet.data.directions import PhaseShift
from skyfacet.data.planes import MAX_PLANES, PlaneAxes
from skyfacet.data.sky import SPEED_OF_LIGHT, Direction, ImageGeometry
from skyfacet.operations.base import Dataset, Input, Job, PassResults, Result
from skyfacet.operations.contributions import FacetShare, Gridding
from skyfacet.operations.density import gain_table
from skyfacet.operations.shapes import Accumulator, Facet, Reduce
from skyfacet.operations.unit import Unit
from skyfacet.planning.memory import DOUBLES_BYTES
from skyfacet.planning.request import LargestChunk, OperationMemory
from skyfacet.science.calibration.residuals.subtraction import Subtraction
from skyfacet.state.chunks.views import is_turned
from skyfacet.state.cubes.pieces import PieceWriter, sample_bytes
from skyfacet.state.cubes.scratch import ROW_BYTES, Page, Scratch, ScratchTable
from skyfacet.state.records import PIECES, VISIBILITY_BYTES, decode, encode
from skyfacet.state.runs.keys import pieces_folder, write_document
from skyfacet.store import Bytes, Ref, Store, read
from skyfacet.transform import Layout
from skyfacet.transform.rows import channels_on_grid

_SECONDS_PER_VISIBILITY = 2e-8
_BEYOND_ROUNDING = 1 + 1e-9


@dataclass(frozen=True, kw_only=True)
class ScatterPlanes(Reduce):
    """The operation that writes the corrected data, less any `model`, as the pieces of planes."""

    KIND = PIECES
    MAKES = ()

    axes: Ref  # the encoded `PlaneAxes`
    object_bytes: int  # of samples, from which a gridder writes an object
    gains: Input | None = None
    centre: Direction | None = None  # of the planes, if the data are read at another: the model's
    pixel: float = 0.0  # of the planes, in radians. Chunks that are off their grid are only counted
    doubles: bool = False  # whether samples that it changes are written in double precision

    def keeps_doubles(self, layout: Layout) -> bool:
        return self.doubles or layout.fine

    def effort(self, data: Dataset) -> float:
        copying = _SECONDS_PER_VISIBILITY * data.observation.accepted.visibilities
        return copying + (data.seconds if self.model else 0.0)

    def result_bytes(self, data: Dataset) -> int:
        return 0  # its workflow reserves the scratch, which does not outlast the run

    def needs_visibilities(self, sampling: Sampling) -> bool:
        return bool(self.centre) or self._reaches_grid(sampling, None)

    def grid(self, unit: Unit) -> Gridding:
        axes = unit.cached(self._axes)
        writer = PieceWriter(unit.store, pieces_folder(unit.job.run), axes, self.object_bytes)
        own, tally = unit.job.observation.pointing.direction, Tally()
        shift = PhaseShift(own, self.centre) if self.centre else None
        wanted = [self._reaches_grid(each, shift) for each in unit.samplings]
        subtraction = unit.cached(self._subtraction).before(unit.samplings)
        kind = np.complex128 if self.doubles and self._changes(unit.job, axes) else np.complex64
        subtracts = self.model and any(wanted)
        chunks = unit.with_model() if subtracts else ((each, None) for each in unit.chunks)
        for (stored, model), is_wanted in zip(chunks, wanted, strict=True):
            # Planes could not count these: they may share samples, and get no rows without weight.
            tally += stored.tally + Tally(off_grid=self._off_grid(stored.sampling, shift))
            if is_wanted:
                chunk = subtraction.residuals(stored, model).chunk.with_gain_factors_applied()
                writer.add((shift.chunk(chunk) if shift else chunk).as_type(kind))
            else:
                writer.count_off_grid(stored)
        # Every attempt at a unit must choose the same facet, whose ledger then takes only one.
        table, keeper = writer.finish(), int(unit.samplings[0].lot * unit.job.layout.facet_count)
        sums = [table if each == keeper else None for each in range(unit.job.layout.facet_count)]
        return Gridding(unit.job.layout, tally, sums=sums)

    def accumulator(self, facet: Facet, sums: NDArray[np.float64] | None) -> Accumulator:
        axes = self._axes(facet.job, facet.store)
        if sums is None:
            return _ScratchList(facet, axes.band_count, ScratchTable.empty(axes.count))
        return _ScratchList(facet, axes.band_count, ScratchTable.from_array(axes.count, sums))

    def result(self, gathered: PassResults) -> Result:
        store, axes = gathered.store, self._axes(gathered.job, gathered.store)
        _, encoded, sums = zip(*gathered.parts, strict=True)
        pages = (decode(list[Page], each) for each in encoded)
        scratch = Scratch.of(axes.band_count, [*chain(*pages)], reduce(np.add, sums))
        if self._changes(gathered.job, axes):
            scratch = replace(scratch, values="doubles" if self.doubles else "rounded")
        stored = write_document(store, gathered.job.run, "scratch", encode(scratch))
        least = VISIBILITY_BYTES * sum(each.samples for each in scratch.sums)
        return Result(gathered.manifest(scattered=(stored,)), {"least_scratch_bytes": least})

    def _changes(self, job: Job, axes: PlaneAxes) -> bool:
        """Tell whether the pieces have other values or weights than the stored ones."""
        return bool(self.model or self.gains or axes.alignment or is_turned(job.observation))

    def _reaches_grid(self, sampling: Sampling, shift: PhaseShift | None) -> bool:
        u, v, _ = np.abs(shift.uvw(sampling.uvw) if shift else sampling.uvw).T
        shortest = np.maximum(u, v).min() * sampling.frequencies.min() / SPEED_OF_LIGHT
        return bool(shortest * self.pixel < 0.5 * _BEYOND_ROUNDING)

    def _off_grid(self, sampling: Sampling, shift: PhaseShift | None) -> int:
        uvw = shift.uvw(sampling.uvw) if shift else sampling.uvw
        waves = np.sort(sampling.frequencies) / SPEED_OF_LIGHT
        return int(np.sum(len(waves) - channels_on_grid(uvw, waves, self.pixel)))

    def _subtraction(self, job: Job, store: Store) -> Subtraction:
        gains = gain_table(self.gains, job, store)
        return Subtraction(job.layout.image, gains, doubles=job.keeps_doubles)

    def _axes(self, job: Job, store: Store) -> PlaneAxes:
        return decode(PlaneAxes, read(store, self.axes))


@dataclass(frozen=True)
class ScatteringMemory(OperationMemory):
    """The memory for one object's samples: as they came, joined, and in the order of planes.

    Facets hold the list of objects, which are no more than the `chunks`.
    """

    SHARE_OF_ROOM = 0.1

    object_bytes: int
    chunks: float
    doubles: bool = False  # as for `ScatterPlanes`

    def gridder_bytes(self, image: ImageGeometry, chunk: LargestChunk) -> int:
        last = sample_bytes(self.doubles) * chunk.samples + 48 * min(chunk.rows, chunk.samples)
        return 3 * (self.object_bytes + last) + self.doubles * DOUBLES_BYTES * chunk.samples

    def shard_bytes(self, facets: int) -> int:
        return ROW_BYTES * (MAX_PLANES + int(self.chunks / facets))


class _ListedScratch(NamedTuple):
    """A finished facet's result. It names only whole objects, as a checkpoint demands."""

    objects: list[Ref]
    pages: bytes  # the encoded list of `Page`, whose references are to parts of those
    sums: NDArray[np.float64]


@dataclass(frozen=True)
class _ScratchList:
    """The scratch of those units so far that have chosen this facet."""

    facet: Facet
    band_count: int
    table: ScratchTable

    def add(self, share: FacetShare) -> None:
        if share.sums:
            self.table.add(share.sums)

    def snapshot(self) -> NDArray[np.float64]:
        return self.table.as_array()

    def finish(self, tally: Tally) -> _ListedScratch:
        def write(*parts: Bytes) -> Ref:
            written.append(self.facet.write("pieces", *parts))
            return written[0]

        written = list[Ref]()
        pages = self.table.write_pages(self.band_count, write)
        return _ListedScratch(written, encode(pages), self.table.sums)
