"""One plane's samples, read from scratch and cut into chunks and units."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from functools import partial, reduce

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk, Sampling, Tally
from skyfacet.data.neighbourhoods import Piece
from skyfacet.imaging import compact_chunks, row_slices
from skyfacet.operations.in_process import Reduction, UnitInStrip
from skyfacet.planning import Plan
from skyfacet.planning.faceting import harmless_alias
from skyfacet.planning.parts import halve_until_small
from skyfacet.planning.strays import trim_outlier_rows
from skyfacet.state.cubes.pieces import PIECE, PieceReader, joined
from skyfacet.state.cubes.scratch import SampleSums
from skyfacet.transform.one_grid import ACCURACY, OneGrid
from skyfacet.workflows.cube.memory import PlaneMemory

Chunks = tuple[list[Chunk], NDArray[np.void]]
"""Some chunks, and their footprints."""

_Load = tuple[list[Chunk], SampleSums]  # its rows that have weight, by their channels; its sums

_PLANNED_CHUNK_BYTES = 64  # for its place in the plans, the units and the strips

# The seconds of a pass by towers, with its share of the planning. See journal/one-grid.md.
_TOWERS, _TOWERS_PIXEL, _TOWERS_ROW, _TOWERS_SAMPLE = 0.05, 200e-9, 500e-9, 10e-9


class PlaneSamples:
    """The samples of one plane and one Stokes parameter, in loads of up to `load_bytes`.

    If they are one such load, it stays in memory. Otherwise every pass reads each of them again.
    `fineness` is as for `PlaneMemory.too_large`.

    Attributes:
        sums: Of all that the pieces hold.
        tally: Of the chunks, which lack the rows that have no weight in this plane.
        grid: If they `may_use_one_grid`, and that is faster than towers and fits in memory.
        density: The one that it was given, if it has added its chunks to that as it counted them.
        kept: The chunks, if they stay in memory.
        footprints: [chunk], from which a pass is planned. There are none with a `grid`.
        list_bytes: What the records of its pieces and chunks take during a pass.
    """

    def __init__(
        self,
        reader: PieceReader,
        plane: int,
        memory: PlaneMemory,
        load_bytes: int,
        fineness: float,
        may_use_one_grid: bool = False,
        density: Reduction | None = None,
    ) -> None:
        self._reader, self._memory, self.list_bytes = reader, memory, 0
        pieces = np.concatenate([np.empty(0, PIECE), *map(self._listed, reader.pieces_of(plane))])
        self._too_large = partial(memory.too_large, fineness=fineness)
        self._loads, self.kept = list(_in_loads(reader, pieces, load_bytes)), list[Chunk]()
        self._stays = reader.bytes_in_memory(pieces).sum() <= load_bytes
        self.grid: OneGrid | None = None
        self.density: Reduction | None = None
        loads: Iterable[_Load] = map(_joined, self._read_loads())
        if self._stays and may_use_one_grid:
            [(wholes, self.sums)] = loads = list(loads)
            self.grid = _faster_grid(memory, [each.sampling for each in wholes])
        if self.grid:
            self.kept = [each for whole in wholes for each in _in_slices(whole)]
            self.tally = sum((each.tally for each in self.kept), Tally())
        else:
            self._survey(loads, density)

    def leave_grid(self) -> None:
        """Cut the samples for towers after all, which have finer kernels."""
        self.grid, self.kept = None, []
        self._survey(map(_joined, self._read_loads()))

    def _survey(self, loads: Iterable[_Load], density: Reduction | None = None) -> None:
        self.density = density
        self.sums, self.tally, self._starts, footprints = SampleSums(), Tally(), [0], []
        for wholes, sums in loads:
            self.kept, own = self._sort(wholes)
            self.sums = self.sums.plus(sums)
            self.tally = sum((each.tally for each in self.kept), self.tally)
            self._starts.append(self._starts[-1] + len(own))
            footprints.append(self._listed(own, _PLANNED_CHUNK_BYTES))
            if density:
                density.add_whole(self.kept)
            if not self._stays:
                self.kept = []
        self.footprints = np.concatenate(footprints)

    def units(self, plan: Plan, memory: PlaneMemory) -> Iterator[UnitInStrip]:
        """Yield each unit of a plan. One that spans loads or strips is a unit in each."""
        strips = memory.strips(plan.layout, self.footprints)
        places = np.argsort(plan.chunks)
        units = plan.edges.searchsorted(places, side="right")
        loads = self._read_loads()
        for start in self._starts[:-1]:
            chunks = self.kept or self._sort(_joined(next(loads))[0])[0]
            order = start + np.argsort(places[start : start + len(chunks)])
            for layout, inside in strips.over(order):
                for own in np.split(inside - start, np.flatnonzero(np.diff(units[inside])) + 1):
                    yield UnitInStrip([chunks[each] for each in own], layout, strips.slots)
            del chunks

    def _listed(self, records: NDArray[np.void], bytes_beside: int = 0) -> NDArray[np.void]:
        self.list_bytes += records.nbytes + bytes_beside * len(records)
        self._memory.require_lists(self.list_bytes)
        return records

    def _read_loads(self) -> Iterator[Iterator[Chunk]]:
        """Yield the pieces of each load, while those of the next are being read."""
        reading = self._reader.read(self._loads[0])
        for load in self._loads[1:]:
            current, reading = reading, self._reader.read(load)
            yield current
        yield reading

    def _sort(self, wholes: list[Chunk]) -> Chunks:
        """Cut a load into chunks. It is taken out of the list as that is done."""
        cut = list[Chunks]()
        while wholes:
            cut += self._cut(wholes.pop(0))
        chunks, footprints = zip(*cut or self._cut(_nothing()), strict=True)
        return [each for own in chunks for each in own], np.concatenate(footprints)

    def _cut(self, whole: Chunk) -> Iterator[Chunks]:
        chunks, footprints = compact_chunks(whole, self._memory.image)
        is_large = self._too_large(footprints)
        for place in np.flatnonzero(is_large)[::-1]:
            yield self._halved(chunks.pop(place))
        yield chunks, footprints[~is_large]

    def _halved(self, chunk: Chunk) -> Chunks:
        found = list(halve_until_small([(0, Piece.whole(chunk.sampling))], self._too_large))
        parts = [chunk.take(e.rows, slice(e.channels.start, e.channels.stop)) for _, e, _ in found]
        footprints = np.array([each for *_, each in found])
        return parts, trim_outlier_rows(self._memory.image, footprints, lambda i: parts[i].sampling)


def _joined(load: Iterator[Chunk]) -> _Load:
    alike, sums, wholes = defaultdict[tuple[bytes, int], list[Chunk]](list), [], list[Chunk]()
    for each in load:
        alike[each.sampling.frequencies.tobytes(), each.weights.shape[1]].append(each)
    while alike:
        whole = joined(alike.popitem()[1])
        sums.append(SampleSums.of(whole.sampling))
        if (weighted := whole.weighted_rows).any():
            wholes.append(whole if weighted.all() else whole.take(np.flatnonzero(weighted)))
    return wholes, reduce(SampleSums.plus, sums, SampleSums())


def _in_slices(whole: Chunk) -> Iterator[Chunk]:
    return map(whole.take, row_slices(*whole.sampling.shape))


def _faster_grid(memory: PlaneMemory, samplings: list[Sampling]) -> OneGrid | None:
    rows = sum(len(each.uvw) for each in samplings)
    samples = sum(math.prod(each.shape) for each in samplings)
    if not (samples and memory.holds_one_grid(samples)):
        return None
    towers = _TOWERS + _TOWERS_PIXEL * memory.image.size**2
    towers += _TOWERS_ROW * rows + _TOWERS_SAMPLE * samples
    grid = OneGrid.fastest(memory.image, samplings, harmless_alias(samples, ACCURACY))
    return grid if grid and grid.seconds < towers else None


def _nothing() -> Chunk:
    """Return a chunk without weight, since a plan needs at least one."""
    where = Sampling(np.zeros((1, 3)), np.ones(1), np.zeros(1, np.int64))
    return Chunk(where, np.zeros((1, 1), np.complex64), np.zeros((1, 1), np.float32))


def _in_loads(
    reader: PieceReader, pieces: NDArray[np.void], most: int
) -> Iterator[NDArray[np.void]]:
    """Deal pieces into loads that lie together on the uv plane, in rows of loads that ascend in v.

    Each load transforms the part of the grid that it reaches, so broad ones would be slow.
    """
    pieces = pieces[np.argsort(pieces["v"], kind="stable")]
    ends = reader.bytes_in_memory(pieces).cumsum()
    total = max(int(ends.max(initial=0)), most)
    rows = (ends - 1) // (most * math.ceil(math.sqrt(total / most)))
    pieces = pieces[np.lexsort((pieces["u"] * (-1) ** rows, rows))]
    start, size = 0, 0
    for place, own in enumerate(reader.bytes_in_memory(pieces).tolist()):
        if size and size + own > most:
            yield pieces[start:place]
            start, size = place, 0
        size += own
    yield pieces[start:]
