"""Carrying out a whole reduction or a per-facet operation in one process, on samples at hand.

It gives an operation what the workers do, with function calls for their messages.
"""

from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import partial
from itertools import count
from typing import Any, NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk, Tally
from skyfacet.errors import BadInputError
from skyfacet.operations.base import (
    CachedAs,
    Job,
    Operation,
    PassResults,
    Pixels,
    Result,
    Visibilities,
)
from skyfacet.operations.contributions import FacetShare, Gridding
from skyfacet.operations.invert import Invert
from skyfacet.operations.shapes import Accumulator, PerFacet, Reduce
from skyfacet.operations.unit import Unit
from skyfacet.planning.shards import WHOLE_FACET
from skyfacet.state.artifacts import StoredImage
from skyfacet.state.images import Region, padded, read_region
from skyfacet.store import Bytes, Ref, Store, ref_to
from skyfacet.store.memory import MemoryStore
from skyfacet.transform import (
    FacetModel,
    Layout,
    Subgrid,
    Workspace,
    join_contributions,
)
from skyfacet.transform.facets import Spread
from skyfacet.transform.one_grid import OneGrid

T = TypeVar("T")
U = TypeVar("U")


class OverlayStore(MemoryStore):
    """A store that keeps new objects in memory, and reads any others from the one below it."""

    def __init__(self, below: Store) -> None:
        super().__init__()
        self._below, self._numbers = below, count()

    def get(self, key: str, length: int | None = None, start: int = 0) -> memoryview:
        if key in self.objects:
            return super().get(key, length, start)
        return self._below.get(key, length, start)

    def keep(self, *parts: Bytes) -> Ref:
        """Hold a new object. Memory needs no reading back."""
        self.put(key := f"in-memory/{next(self._numbers)}", *parts)
        return ref_to(key, *parts)

    def owns(self, key: str) -> bool:
        """Tell whether an object is one of its own, of which a result must name a copy."""
        return key in self.objects


class UnitInStrip(NamedTuple):
    """A unit's chunks, with a layout that is cut down to a strip of the uv plane around them."""

    chunks: Sequence[Chunk]
    layout: Layout
    slots: int  # the w-planes of that strip that each facet has room for


@dataclass(frozen=True)
class InProcess:
    """The means of doing an operation here: where its results go, and memory to reuse."""

    store: OverlayStore
    workspace: Workspace
    check: Callable[[], None]  # raises once the work is no longer wanted
    remainders: dict[Ref | None, Ref] | None = None  # if given, gets what each tile's rounding lost

    def reduce(self, jobs: Sequence[Job], units: Iterable[UnitInStrip]) -> list[PassResults]:
        """Do some jobs' reductions in one pass over the units. Each is still to be concluded."""
        reductions = [Reduction(self, each) for each in jobs]
        for unit in units:
            for each in reductions:
                each.add(unit)
            del unit
        return [each.finish() for each in reductions]

    def invert_on(self, grid: OneGrid, job: Job, chunks: Sequence[Chunk]) -> Result:
        """Make a job's image, as one facet and one unit, by the transform on one grid."""
        operation, [facet] = job.operation, self.facets(job)
        assert isinstance(operation, Invert) and not operation.band_edges
        gridding = operation.grid(
            _UnitOnOneGrid(
                job=job,
                store=self.store,
                check=self.check,
                cache={},
                chunks=iter(chunks),
                samplings=[each.sampling for each in chunks],
                workspace=self.workspace,
                one_grid=grid,
            )
        )
        part = operation.part_of(facet, gridding.sums[0], gridding.tally)
        return operation.conclude(PassResults(job, self.store, [part], [], (gridding.tally,)))

    def per_facet(self, job: Job) -> Result:
        operation, facets = job.operation, self.facets(job)
        assert isinstance(operation, PerFacet)
        materials = operation.prepare(job, self.store)
        surveys = [operation.survey(facet, materials) for facet in facets]
        reports = [report for _, report in surveys]
        orders = operation.decide(job, materials, reports)
        parts = [operation.finish(facet, surveys.pop(0)[0], orders) for facet in facets]
        return operation.conclude(PassResults(job, self.store, parts, reports, (), materials))

    def facets(self, job: Job) -> list["_Facet"]:
        return [_Facet(job, each, self.store, self) for each in range(job.layout.facet_count)]


class Reduction:
    """A job's reduction that is under way.

    Facets hold the spectra of one strip at a time. To go on to another, they take a snapshot and
    start again from it, as after a fault.
    """

    def __init__(self, means: InProcess, job: Job) -> None:
        assert isinstance(job.operation, Reduce) and not job.operation.band_edges
        self._means, self._job, self._operation = means, job, job.operation
        self._sums, self._model = list[Accumulator](), list[FacetModel]()
        self._tally, self._cache = Tally(), dict[str, Any]()

    def add(self, unit: UnitInStrip) -> None:
        means, layout = self._means, self._operation.layout(unit.layout)
        means.check()
        if not self._sums or layout != self._job.layout:
            self._move_to(layout, unit.slots)
        gridding = self._operation.grid(
            Unit(
                job=self._job,
                store=means.store,
                check=means.check,
                cache=self._cache,
                chunks=iter(unit.chunks),
                samplings=[each.sampling for each in unit.chunks],
                workspace=means.workspace,
                model_images=partial(images_of_model, layout, [self._model])
                if self._model
                else None,
            )
        )
        self._tally, start, is_last = self._tally + gridding.tally, 0, False
        while not is_last:
            message = gridding.cut(range(len(self._sums)), start, WHOLE_FACET, message_bytes=1)
            for place, each in enumerate(self._sums):
                each.add(FacetShare.of([message], place))
            start, is_last = start + len(message.subgrids), message.last

    def add_whole(self, chunks: Sequence[Chunk]) -> None:
        """Add chunks from anywhere on the grid, for an operation that needs no transform."""
        self.add(UnitInStrip(chunks, self._job.layout, 1))

    def finish(self) -> PassResults:
        self._model.clear()
        parts = [self._sums.pop(0).finish(self._tally) for _ in range(len(self._sums))]
        return PassResults(self._job, self._means.store, parts, [], (self._tally,) * len(parts))

    def _move_to(self, layout: Layout, slots: int) -> None:
        self._model.clear()
        self._job, earlier = replace(self._job, layout=layout, slots=slots), self._sums
        self._sums = [
            self._operation.accumulator(facet, earlier.pop(0).snapshot() if earlier else None)
            for facet in self._means.facets(self._job)
        ]
        if self._operation.model:
            store = self._means.store
            image = _flat_model(self._operation, store)
            for facet in range(layout.facet_count):
                pixels = read_region(store, image, *layout.facet_region(facet))
                self._model.append(FacetModel(layout, facet, pixels, slots))


def images_of_model(
    layout: Layout, terms: Sequence[Sequence[FacetModel]], subgrids: list[Subgrid]
) -> Iterator[NDArray[np.complex128]]:
    """Yield the `ModelImages` of a model whose facets are all at hand, as [term][facet]."""
    for each in subgrids:
        facets = terms[each.image_plane]
        yield join_contributions(layout, each, [facet.extract([each])[0] for facet in facets])


def _flat_model(operation: Operation, store: Store) -> StoredImage:
    assert isinstance(operation, Reduce) and operation.model
    image = operation.model.image(store)
    assert not (image.terms or image.listed), "only a plane's own flat model comes here"
    return image


@dataclass(frozen=True, kw_only=True)
class _UnitOnOneGrid(Unit):
    """A unit that has all the samples. Its result's only sums are the image's own."""

    one_grid: OneGrid

    def with_model(self) -> Iterator[tuple[Chunk, Visibilities]]:
        self.check()
        model = _flat_model(self.job.operation, self.store)
        pixels = read_region(self.store, model, slice(None), slice(None))
        predicted = self.one_grid.predict(pixels, self.samplings, self.workspace)
        return zip(self.chunks, predicted, strict=True)

    def invert(self, chunks: Iterable[Chunk]) -> Gridding:
        chunks = list(chunks)
        self.check()
        pixels, tally = self.one_grid.invert(chunks, self.workspace)
        return Gridding(self.job.layout, tally, sums=[pixels])


@dataclass
class _Facet:
    job: Job
    index: int
    store: Store
    means: InProcess
    tiles_read: int = 0
    awaited: Mapping[int, Any] = field(default_factory=dict)

    @property
    def spread(self) -> Spread:
        return map

    def read(
        self,
        image: StoredImage,
        region: Region,
        cache_as: CachedAs,
        plane: int = 0,
        out: Pixels | None = None,
    ) -> Pixels:
        return read_region(self.store, image.plane(plane), *region, out=out)

    def remembered(self, name: Hashable, size: int, make: Callable[[], T]) -> T:
        return make()

    def each_plane(self, work: Callable[[T], U], planes: Iterable[T]) -> Iterable[U]:
        return map(work, planes)

    def write_tile(self, pixels: Pixels, plane: int = 0, blanks: bool = False) -> Ref:
        largest = np.finfo(np.float32).max
        if not (blanks or -largest <= pixels.min() <= pixels.max() <= largest):
            raise BadInputError("The image overflows: flag or rescale the largest visibilities.")
        tile = self._keep(pixels)
        if self.means.remainders is not None:
            self.means.remainders[tile] = self._keep(pixels - pixels.astype(np.float32))
        return tile

    def _keep(self, pixels: Pixels) -> Ref:
        tile = padded(pixels, self.job.layout.facet_size, "float32")
        return self.write("tiles", tile.data.cast("B"))

    def write(self, name: str, *parts: Bytes, suffix: str = "") -> Ref:
        return self.means.store.keep(*parts)

    def map(self, work: Callable[[T], U], items: Iterable[T]) -> Iterator[U]:
        return (work(item) for item in items if self.wanted())

    def saved(self, name: str, work: Callable[[], T]) -> T:
        return work()

    def wanted(self) -> bool:
        self.means.check()
        return True
