"""What an operation is, in each of its shapes, and what the workers offer to it.

An operation is a frozen value. It holds its settings and names its inputs, and its methods are the
code that runs on gridders, on facet workers and on the coordinator. A fault may cause any of them
to be called again, so they change nothing but memory and newly named objects.
"""

from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Executor
from dataclasses import dataclass, fields, replace
from typing import Any, ClassVar, Literal, NamedTuple, Protocol, TypeVar

import numpy as np
from numpy.typing import NDArray

from skyfacet.catalog import Catalog
from skyfacet.data.chunks import Chunk, Tally
from skyfacet.state.artifacts import ArtifactKind, Manifest, Receipt, StoredImage
from skyfacet.state.images import Region
from skyfacet.state.records import Observation, decode
from skyfacet.state.sources import ChunkSource
from skyfacet.store import Bytes, Ref, Store, read
from skyfacet.transform import Layout, Subgrid
from skyfacet.transform.facets import Spread
from skyfacet.transform.units import DEFAULT_MEMORY

T = TypeVar("T")
U = TypeVar("U")

Pixels = NDArray[np.floating[Any]]
Visibilities = NDArray[np.complex64]
CachedAs = Literal["residual", "model"]
"""The two tiles that a facet may keep in its worker's memory from one step to the next."""

PIXEL_BYTES = 4


@dataclass(frozen=True)
class Input:
    """The result of an earlier step, of another run or of an upload."""

    step: str | None  # its name, if it is a step of the same run
    manifest: Ref

    def read(self, store: Store) -> Manifest:
        return decode(Manifest, read(store, self.manifest))

    def image(self, store: Store) -> StoredImage:
        image = self.read(store).image
        assert image, f"{self.manifest.key} names no image."
        return image


@dataclass(frozen=True)
class Dataset:
    """The visibilities that a step works on, with the plan that cuts them into units and facets."""

    observation: Observation
    plan: Ref
    seconds: float  # the plan's estimate of the core-seconds of one invert
    pixels: int  # in the whole image
    thin: bool = False  # it is a sample of the run's visibilities


@dataclass(frozen=True)
class Job:
    """What workers need to know of a pass. Every call carries it, so none has to come first."""

    id: str  # new each time that the run is admitted, but kept by a coordinator that adopts it
    run: str
    observation: Observation
    layout: Layout
    slots: int
    unit_count: int
    credit_bytes: int
    facet_credit_bytes: int
    operation: "Operation"
    caches_tiles: bool = False  # a later step reads this one's tiles on the facet workers
    owner: str = ""  # of the run
    sample_bytes: int = DEFAULT_MEMORY  # for the lattices and waiting samples of one unit


@dataclass(frozen=True)
class Gathered:
    """All that the workers have returned by the end of a pass."""

    job: Job
    store: Store
    parts: list[Any]  # what each facet's `finish` returned
    reports: list[Any]  # each unit's `Gridding.report`, or each facet's from `survey`
    counted: tuple[Tally, ...] = ()  # by each facet of a reduction, or in all by a map
    materials: Any = None  # what `PerFacet.prepare` returned

    def manifest(self, **artifacts: Any) -> Manifest:
        """Return a manifest of these artifacts, with the counts of this pass."""
        return Manifest(self.job.observation.accepted, self.counted, **artifacts)

    def manifest_like(self, source: Input, **artifacts: Any) -> Manifest:
        """Return a manifest of artifacts that were made from `source`, with its counts."""
        found = source.read(self.store)
        return Manifest(found.accepted, found.counted[:1] * len(self.parts), **artifacts)

    def image(self, *planes: Iterable[Ref | None]) -> StoredImage:
        """Return the image of which each plane is given as one tile from each facet."""
        layout, tiles = self.job.layout, tuple(tile for plane in planes for tile in plane)
        pointing = self.job.observation.pointing
        return StoredImage(layout.image, pointing, layout.facet_size, "float32", tiles)


class Result(NamedTuple):
    """What a step has made, and the figures from which its workflow decides what comes next."""

    manifest: Manifest
    statistics: dict[str, float]


@dataclass(frozen=True, kw_only=True)
class Operation(ABC):
    """Derive from `Reduce`, `Map`, `Rewrite` or `PerFacet`, and not from this."""

    KIND: ClassVar[str]
    """What users see the step called, and how workflows find its result."""
    MAKES: ClassVar[tuple[ArtifactKind, ...]] = ("image",)
    CACHED_AS: ClassVar[CachedAs | None] = None
    """The cached tile, if any, that this operation's image replaces."""

    @property
    def kind(self) -> str:
        return self.KIND

    @property
    def makes(self) -> tuple[ArtifactKind, ...]:
        return self.MAKES

    @property
    def inputs(self) -> dict[str, str]:
        """The names of the earlier steps that it reads, by the field that refers to each."""
        values = ((each.name, getattr(self, each.name)) for each in fields(self))
        return {role: each.step for role, each in values if isinstance(each, Input) and each.step}

    def effort(self, data: Dataset) -> float:
        """Estimate its core-seconds. This sets its share of the run's progress."""
        return data.seconds

    def result_bytes(self, data: Dataset) -> int:
        """Return what its artifacts count for against their owner's quota."""
        return PIXEL_BYTES * data.pixels

    @abstractmethod
    def result(self, gathered: Gathered) -> Result:
        """On the coordinator: describe the artifacts that the workers have written."""


class Facet(Protocol):
    """What an operation can use on a facet worker, for one facet."""

    job: Job
    index: int
    store: Store
    tiles_read: int
    """How many tiles `read` has had to fetch from the store."""

    @property
    def spread(self) -> Spread:
        """Shares out the blocks of an FFT among the worker's threads."""

    def read(self, image: StoredImage, region: Region, cache_as: CachedAs) -> Pixels:
        """Return [y, x] pixels, from the workers' memory where possible and else from the store."""

    def write_tile(self, pixels: Pixels) -> Ref:
        """Store the facet's [y, x] pixels, and return once they have been read back intact."""

    def write(self, name: str, *parts: Bytes) -> Ref:
        """Store an object in the run's folder `name`, and return once it has been read back."""

    def map(self, work: Callable[[T], U], items: Iterable[T]) -> Iterator[U]:
        """Apply `work` on as many threads as the plan has slots. It stops if `wanted` is False."""

    def wanted(self) -> bool:
        """Return whether the coordinator still waits for this facet."""


# Reductions: every unit of visibilities is added to every facet.


@dataclass(frozen=True)
class Piece:
    """Some consecutive subgrids of a gridding, cut for some facets."""

    subgrids: list[Subgrid]
    contributions: list[Any]  # each is indexed by the facet's place among those that were asked for
    tally: Tally  # of the whole unit
    last: bool


@dataclass(frozen=True)
class SubgridImages:
    """What the transform makes of a unit."""

    layout: Layout
    subgrids: list[Subgrid]
    images: list[NDArray[np.complex128]]  # [y, x], for each subgrid
    tally: Tally


@dataclass(frozen=True)
class Gridding:
    """What a gridder has made of a unit. It waits in the outbox until every facet has its part."""

    cut: Callable[[Sequence[int], int], Piece]
    """Given some facets and a first subgrid, returns about one message of their contributions."""
    tally: Tally
    size: int  # bytes that it holds
    facet_bytes: int  # the most that one facet pulls
    subgrids: int = 0
    report: Any = None  # a small value that `Operation.result` gets, unless a fault loses it
    images: SubgridImages | None = None  # if all of it is cut from these, which can then be logged

    def with_terms(self, terms: Callable[[int], Any], size: int, facet_bytes: int) -> "Gridding":
        """Add a last contribution, `terms(facet)`, of `size` bytes in all."""

        def cut(facets: Sequence[int], start: int) -> Piece:
            piece = self.cut(facets, start)
            if piece.last:
                piece.contributions.append(list(map(terms, facets)))
            return piece

        size, facet_bytes = self.size + size, self.facet_bytes + facet_bytes
        return replace(self, cut=cut, size=size, facet_bytes=facet_bytes, images=None)

    @classmethod
    def empty(cls, tally: Tally) -> "Gridding":
        """Return a gridding with no subgrids, to which terms can be added."""
        return cls(lambda *_: Piece([], [], tally, last=True), tally, 0, 0)


class Unit(Protocol):
    """What an operation can use on a gridder, for one unit. Chunks always come in one order."""

    job: Job
    chunks: Iterator[Chunk]
    """As they are stored. Each can be taken only once."""

    def invert(self, chunks: Iterable[Chunk]) -> Gridding:
        """Grid the unit's chunks, which may have been given other values and weights."""

    def with_model(self) -> Iterator[tuple[Chunk, Visibilities]]:
        """Take `chunks`, each with the [row, channel] visibilities of the operation's `model`."""

    def cached(self, make: Callable[[Job, Store], T]) -> T:
        """Return `make(job, store)`, which is kept until the gridder works for another job."""


class Accumulator(Protocol):
    """One facet's sums. Its worker sees to it that each unit is added exactly once."""

    def add(self, subgrids: Sequence[Subgrid], contributions: Sequence[Any]) -> None: ...

    def snapshot(self) -> NDArray[np.float64]:
        """Return a two-dimensional copy of the sums, from which a new accumulator can go on."""

    def finish(self, tally: Tally) -> Any:
        """Write the facet's part of the result, and describe it for `Operation.result`."""


@dataclass(frozen=True, kw_only=True)
class Reduce(Operation):
    """Gridders turn units into contributions, which facets add up. Sums are checkpointed."""

    READS_VISIBILITIES: ClassVar[bool] = True
    """If not, the chunks have only their coordinates and weights."""

    model: Input | None = None
    """An image that the facets hold as well, so that `Unit.with_model` can be used."""

    @abstractmethod
    def grid(self, unit: Unit) -> Gridding:
        """On a gridder: make one unit's contributions."""

    @abstractmethod
    def accumulator(self, facet: Facet, sums: NDArray[np.float64] | None) -> Accumulator:
        """On a facet worker: make a facet's sums, empty or from a checkpoint's snapshot."""


@dataclass(frozen=True, kw_only=True)
class Map(Operation):
    """Facets serve a model, and gridders write new visibilities for each chunk, unit by unit."""

    MAKES: ClassVar[tuple[ArtifactKind, ...]] = ("visibilities",)

    model: Input

    @abstractmethod
    def produce(self, predicted: Iterator[Visibilities]) -> Iterator[Visibilities]:
        """On a gridder: yield each chunk's [row, channel] array, after changing it in place."""


@dataclass(frozen=True)
class RewriteUnit:
    """What a `Rewrite` can use on a gridder, for one unit."""

    job: Job
    index: int
    store: Store
    source: ChunkSource
    threads: Executor  # for reading and writing
    check: Callable[[], None]  # raises once the unit is no longer wanted
    cache: dict[str, Any]

    def cached(self, make: Callable[[Job, Store], T]) -> T:
        """Return `make(job, store)`, which is kept until the gridder works for another job."""
        if make.__qualname__ not in self.cache:
            self.cache[make.__qualname__] = make(self.job, self.store)
        return self.cache[make.__qualname__]


class Rewritten(NamedTuple):
    """The `materials` that the `result` of a `Rewrite` is given."""

    receipts: Callable[[], list[Receipt]]  # reads every unit's from the catalog, in order
    catalog: Catalog


@dataclass(frozen=True, kw_only=True)
class Rewrite(Operation):
    """A map that needs no image: each unit reads objects, writes others, and gives a receipt.

    What a unit is, is the operation's own affair. Its plan comes from `planning.task_plan`.
    """

    MAKES: ClassVar[tuple[ArtifactKind, ...]] = ()

    @abstractmethod
    def rewrite(self, unit: RewriteUnit) -> Receipt:
        """On a gridder: do one unit, and return once all that it has written is durable."""


@dataclass(frozen=True, kw_only=True)
class PerFacet(Operation):
    """Each facet works on earlier results, and no visibilities are read. Nothing is checkpointed.

    The methods are called in the order below. No facet finishes until all have been surveyed, so
    that one decision, such as a threshold, can hold for the whole image.
    """

    READS_CACHED_TILES: ClassVar[bool] = False
    """If so, the steps before it keep their residual and model in the facet workers."""
    OCCUPIES_CORES: ClassVar[bool] = False
    """If so, it may keep cores busy for minutes, and its owner is charged for them."""

    def effort(self, data: Dataset) -> float:
        return 1e-8 * data.pixels

    def prepare(self, job: Job, store: Store) -> Any:
        """On the coordinator: return the materials that every facet needs."""

    def survey(self, facet: Facet, materials: Any) -> tuple[Any, Any]:
        """On a facet worker: return a state to keep for `finish`, and a small report."""
        return materials, None

    def decide(self, job: Job, materials: Any, reports: list[Any]) -> Any:
        """On the coordinator: return the orders for all facets, given each one's report."""

    @abstractmethod
    def finish(self, facet: Facet, state: Any, orders: Any) -> Any:
        """On a facet worker: write the facet's part of the result, and describe it."""
