"""What an operation is, in each of its shapes, and what the workers offer to it.

An operation is a frozen value. It holds its settings and names its inputs, and its methods are the
code that runs on gridders, on facet workers and on the coordinator. A fault may cause any of them
to be called again, so they change nothing but memory and newly named objects.
"""

from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import Executor
from dataclasses import dataclass, fields, replace
from typing import Any, ClassVar, Literal, NamedTuple, Protocol, Self, TypeVar

import numpy as np
from numpy.typing import NDArray

from skyfacet.catalog import Catalog
from skyfacet.data.amplitudes import PredictedSums
from skyfacet.data.chunks import Chunk, Sampling, Tally
from skyfacet.data.listed import ListedSource
from skyfacet.data.spectra import TaylorTerms
from skyfacet.planning.faceting import FINEST_ACCURACY
from skyfacet.planning.shards import Holding, Shards
from skyfacet.state.artifacts import ArtifactKind, Manifest, Receipt, StoredImage
from skyfacet.state.chunks.sources import ChunkSource
from skyfacet.state.images import Region
from skyfacet.state.records import Observation, decode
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
    """A reference to an operation's input: the result of an earlier step or run, or an upload."""

    step: str | None  # its name, if it is a step of the same run
    manifest: Ref

    def read(self, store: Store) -> Manifest:
        return decode(Manifest, read(store, self.manifest))

    def image(self, store: Store) -> StoredImage:
        image = self.read(store).image
        assert image, f"{self.manifest.key} names no image."
        return image


@dataclass(frozen=True)
class Precision:
    """The relative error that is wanted of an image, and that for which its pass was planned."""

    wanted: float
    kernel: float
    spare: Ref | None = None  # the order for the plan of a repeat, or that plan once it is made
    of_model: float = 0.0  # the error of the prediction that is subtracted, if it misses
    model_floor: float = 0.0  # Jy/beam: the same, if the baselines that see the model are left out
    keeps_remainder: bool = False  # what rounding takes from a plane is kept too, for their mean
    of_rounded: bool = False  # its samples were changed, and then stored in single precision


@dataclass(frozen=True)
class Dataset:
    """The visibilities that a step works on, with the plan that cuts them into units and facets."""

    observation: Observation
    plan: Ref
    seconds: float  # the plan's estimate of the core-seconds of one invert
    pixels: int  # in the whole image
    thin: bool = False  # it is a sample of the run's visibilities
    precision: Precision | None = None  # if its images are to bound their errors
    finer: "Dataset | None" = None  # the same with a finer kernel, for an image that misses

    @property
    def unjudged(self) -> "Dataset":
        """The same for steps that are never repeated, which keeps a stored workflow small."""
        return replace(self, precision=None, finer=None)


@dataclass(frozen=True)
class Job:
    """The description of a pass that goes with every call to a worker, so none has to
    come first.
    """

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
    sample_bytes: int = DEFAULT_MEMORY  # for the waiting samples of one unit, and their cells
    terms: TaylorTerms | None = None  # of the operation's model, if that has a spectrum
    listed: tuple[ListedSource, ...] = ()  # the sources that that model has besides its pixels
    by_plane: bool = False  # the plan makes a shard of each sub-band and each term
    term_copies: int = 1

    @property
    def keeps_doubles(self) -> bool:
        return isinstance(self.operation, Reduce) and self.operation.keeps_doubles(self.layout)

    def new_model_array(self, shape: tuple[int, int]) -> NDArray[Any]:
        """Make room for a chunk's model. Only a fine kernel gives one in double precision."""
        return np.empty(shape, complex if self.keeps_doubles and self.layout.fine else np.complex64)

    @property
    def shards(self) -> Shards:
        if not self.by_plane:
            return Shards(self.layout.facet_count)
        return self.operation.shards(self.layout.facet_count, self.terms, self.term_copies)


@dataclass(frozen=True)
class PassResults:
    """The results and reports that the workers have returned by the end of a pass."""

    job: Job
    store: Store
    parts: list[Any]  # what each facet's `finish` returned
    reports: list[Any]  # each facet's, from `survey`; or the `PredictedSums` of a map
    counted: tuple[Tally, ...] = ()  # by each facet of a reduction, or in all by a map
    materials: Any = None  # what `PerFacet.prepare` returned
    sub_band_parts: Sequence[Sequence[Any]] = ()  # [sub-band][facet], of those that were shards

    @classmethod
    def of_shards(cls, job: Job, store: Store, finished: Sequence[tuple[Any, Tally]]) -> Self:
        """Gather a reduction's results, from the result and the tally of each summing shard."""
        facets, parts = job.layout.facet_count, [part for part, _ in finished]
        main, *sub_bands = (parts[first : first + facets] for first in range(0, len(parts), facets))
        tallies = tuple(tally for _, tally in finished[:facets])
        return cls(job, store, main, [], tallies, sub_band_parts=sub_bands)

    def manifest(self, **artifacts: Any) -> Manifest:
        """Return a manifest of these artifacts, with the counts of this pass."""
        counted = tuple(
            replace(each, band_sums=(), noise=None, amplitudes=None, transient_sums=())
            for each in self.counted
        )
        return Manifest(self.job.observation.accepted, counted, **artifacts)

    def manifest_like(self, source: Input, **artifacts: Any) -> Manifest:
        """Return a manifest of artifacts that were made from `source`, with that one's counts."""
        found = source.read(self.store)
        return Manifest(found.accepted, found.counted[:1] * len(self.parts), **artifacts)

    def image(self, *planes: Iterable[Ref | None]) -> StoredImage:
        """Assemble a stored image from its planes, each given as one tile from each facet."""
        layout, tiles = self.job.layout, tuple(tile for plane in planes for tile in plane)
        pointing = self.job.observation.pointing
        return StoredImage(layout.image, pointing, layout.facet_size, "float32", tiles)


class Result(NamedTuple):
    """What a step has made, and the figures from which its workflow decides what comes next."""

    manifest: Manifest
    statistics: dict[str, float]


@dataclass(frozen=True, kw_only=True)
class Operation(ABC):
    """The base of everything that a step of a run can do.

    Derive from `Reduce`, `Map`, `Rewrite` or `PerFacet`, and not directly from this.
    """

    KIND: ClassVar[str]
    """The kind of step that users are shown, by which workflows also find its result."""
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
    def planes(self) -> int:
        """How many planes its image is expected to have, for its owner's quota."""
        return 1

    @property
    def inputs(self) -> dict[str, str]:
        """The names of the earlier steps that this operation reads, by the field that refers to
        each.
        """
        values = ((each.name, getattr(self, each.name)) for each in fields(self))
        return {role: each.step for role, each in values if isinstance(each, Input) and each.step}

    def shards(self, facets: int, terms: TaylorTerms | None, copies: int) -> Shards:
        """Return its shards in a plan that keeps planes apart, given the `terms` of any model."""
        return Shards(facets)

    def effort(self, data: Dataset) -> float:
        """Estimate the operation's cost in core-seconds.

        This sets its share of the run's progress.
        """
        return data.seconds

    def result_bytes(self, data: Dataset) -> int:
        """Return the bytes that the operation's results count for against their owner's quota."""
        return PIXEL_BYTES * data.pixels * self.planes

    @abstractmethod
    def result(self, gathered: PassResults) -> Result:
        """Describe what the workers have written, as the step's result. Runs on the coordinator."""

    def conclude(self, gathered: PassResults) -> Result:
        """Return the `result`, with every statistic by which a workflow may decide."""
        manifest, statistics = self.result(gathered)
        if weight := manifest.counted[0].gridded_weight:
            statistics = statistics | {"gridded_weight": float(weight)}
        return Result(manifest, statistics)


class Facet(Protocol):
    """The services that a facet worker offers to an operation, for one facet."""

    job: Job
    index: int
    store: Store
    tiles_read: int
    """How many tiles `read` has had to fetch from the store."""
    awaited: Mapping[int, Any]
    """While a reduction finishes: the results of the shards that `Reduce.awaited_by` names."""

    @property
    def spread(self) -> Spread:
        """A function that shares out the blocks of an FFT among the worker's threads."""

    def read(
        self, image: StoredImage, region: Region, cache_as: CachedAs, plane: int = 0
    ) -> Pixels:
        """Return [y, x] pixels, from the workers' memory where possible and else from the store."""

    def write_tile(self, pixels: Pixels, plane: int = 0, blanks: bool = False) -> Ref:
        """Store the facet's [y, x] pixels, and return once they have been read back intact.

        They must be finite, unless they may have `blanks`.
        """

    def write(self, name: str, *parts: Bytes) -> Ref:
        """Store an object in the run's folder `name`, and return once it has been read back."""

    def map(self, work: Callable[[T], U], items: Iterable[T]) -> Iterator[U]:
        """Apply `work` to each item, on as many threads as the plan allows.

        It stops if `wanted` is False.
        """

    def saved(self, name: str, work: Callable[[], T]) -> T:
        """Do one part of `PerFacet.finish`, unless a try before some fault has saved its result.

        That must be a plain value. The name may have letters, digits and dashes.
        """

    def wanted(self) -> bool:
        """Return whether the coordinator still waits for this facet."""


# Reductions: every unit of visibilities is added to every facet.


@dataclass(frozen=True)
class ContributionMessage:
    """One message from a gridder: the contributions of some consecutive subgrids to some facets."""

    subgrids: list[Subgrid]
    contributions: list[Any]  # each is indexed by the facet's place among those that were asked for
    tally: Tally  # of the whole unit
    last: bool


@dataclass(frozen=True)
class SubgridImages:
    """The subgrid images that gridding one work unit produces."""

    layout: Layout
    subgrids: list[Subgrid]
    images: list[NDArray[np.complex128]]  # [y, x], for each subgrid
    tally: Tally


@dataclass(frozen=True)
class Gridding:
    """The result of gridding one work unit, which the gridder keeps until every facet
    has its part.
    """

    cut: Callable[[Sequence[int], int, Holding], ContributionMessage]
    """A function that cuts about one message of contributions, given some facets, how many
    subgrids they have had, and what their shards hold."""
    tally: Tally
    size: int  # bytes that it holds
    facet_bytes: int  # the most that one facet pulls
    subgrids: int = 0
    images: SubgridImages | None = None  # if all of it is cut from these, which can then be logged

    def with_terms(self, terms: Callable[[int], Any], size: int, facet_bytes: int) -> "Gridding":
        """Return this result with one more contribution to each facet, `terms(facet)`, of `size` in
        all.
        """

        def cut(facets: Sequence[int], start: int, holding: Holding) -> ContributionMessage:
            piece = self.cut(facets, start, holding)
            if piece.last and holding.is_main:
                piece.contributions.append(list(map(terms, facets)))
            return piece

        size, facet_bytes = self.size + size, self.facet_bytes + facet_bytes
        return replace(self, cut=cut, size=size, facet_bytes=facet_bytes, images=None)

    @classmethod
    def empty(cls, tally: Tally) -> "Gridding":
        """Return a result of gridding that has no subgrids, to which other terms can be added."""
        return cls(lambda *_: ContributionMessage([], [], tally, last=True), tally, 0, 0)


class Unit(Protocol):
    """The data and services that a gridder offers to an operation, for one work unit.

    Chunks always come in one order.
    """

    job: Job
    chunks: Iterator[Chunk]
    """The unit's chunks as they are stored. Each can be taken only once."""
    samplings: list[Sampling]
    """Their coordinates, which are known before any is read."""
    bundles: Sequence[int]
    """The bundle of each chunk, as in `planning.bundles`. Without any, each chunk is alone."""

    def invert(self, chunks: Iterable[Chunk]) -> Gridding:
        """Grid the unit's chunks, which may have been given other values and weights.

        Each sample goes into its own sub-band, if the operation has `band_edges`.
        """

    def with_model(self) -> Iterator[tuple[Chunk, Visibilities]]:
        """Yield each of the unit's chunks with the model's predicted [row, channel]
        visibilities.
        """

    def cached(self, make: Callable[[Job, Store], T]) -> T:
        """Return `make(job, store)`, which is kept until the gridder works for another job."""


class Accumulator(Protocol):
    """The running sums of one facet. Its worker sees to it that each unit is added exactly once."""

    def add(self, subgrids: Sequence[Subgrid], contributions: Sequence[Any]) -> None: ...

    def snapshot(self) -> NDArray[np.float64]:
        """Return a two-dimensional copy of the sums, from which a new accumulator can go on."""

    def finish(self, tally: Tally) -> Any:
        """Write the facet's part of the result, and describe it for `Operation.result`."""


@dataclass(frozen=True, kw_only=True)
class Reduce(Operation):
    """An operation in which gridders turn work units into contributions, and facets add them up.

    Sums are checkpointed.
    """

    READS_VISIBILITIES: ClassVar[bool] = True
    """Whether the operation needs visibilities. If not, chunks have only coordinates and
    weights."""

    model: Input | None = None
    """An image that the facets hold as well, so that `Unit.with_model` can be used."""
    band_edges: tuple[float, ...] = ()
    """The edges in Hz of the sub-bands that `Unit.invert` keeps apart, ascending, if any."""

    @property
    def rejects_outliers(self) -> bool:
        """Whether it does, for which a part of a chunk needs the `levels` of the whole."""
        return False

    @property
    def sub_band_count(self) -> int:
        """How many planes of pixels it sums."""
        return 0

    def keeps_doubles(self, layout: Layout) -> bool:
        """Tell whether samples are shifted, corrected and weighted in double precision."""
        return False

    def shards(self, facets: int, terms: TaylorTerms | None, copies: int) -> Shards:
        served = _term_count(terms) if self.model else 0
        return Shards(
            facets, self.sub_band_count, served, band_edges=self.band_edges, copies=copies
        )

    def awaited_by(self, job: Job, store: Store) -> dict[int, list[int]]:
        """Return, for each facet, the shards that must finish before it, and give it their results.

        Runs on the coordinator.
        """
        return {facet: list(job.shards.sub_bands_of(facet)) for facet in range(job.shards.facets)}

    @abstractmethod
    def grid(self, unit: Unit) -> Gridding:
        """Turn one work unit into its contributions to the facets. Runs on a gridder."""

    @abstractmethod
    def accumulator(self, facet: Facet, sums: NDArray[np.float64] | None) -> Accumulator:
        """Create a facet's running sums, empty or from a checkpoint. Runs on a facet worker."""

    def sub_band_accumulator(
        self, facet: Facet, band: int, sums: NDArray[np.float64] | None
    ) -> Accumulator:
        """Do the same for a shard that holds one sub-band, if the operation has any."""
        raise NotImplementedError


@dataclass(frozen=True, kw_only=True)
class Map(Operation):
    """An operation in which gridders write new visibilities for each chunk, from a
    model in facets.
    """

    MAKES: ClassVar[tuple[ArtifactKind, ...]] = ("visibilities",)

    model: Input
    accuracy: float = FINEST_ACCURACY  # which bounds the error of storing them in fewer bytes
    first_chunk: int | None = None  # whose units go first, since `may_be_read` needs them

    def shards(self, facets: int, terms: TaylorTerms | None, copies: int) -> Shards:
        return Shards(facets, terms=_term_count(terms), has_sums=False, copies=copies)

    @abstractmethod
    def produce(self, predicted: Iterator[Visibilities]) -> Iterator[Visibilities]:
        """Yield the [row, channel] visibilities to store for each chunk, given the model's
        prediction.

        This runs on a gridder, and may change the arrays in place.
        """

    def may_be_read(self, job: Job, written: Tally, sums: PredictedSums) -> bool:
        """Tell whether the units that are written so far let any chunk of the pass be read.

        Until they do, no receipt is committed. If they never do, the step ends without chunks.
        """
        return True


@dataclass(frozen=True)
class RewriteUnit:
    """The data and services that a gridder offers to a `Rewrite` operation, for one work unit."""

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


class RewriteResults(NamedTuple):
    """The receipts and the catalog from which a `Rewrite` operation builds its result."""

    receipts: Callable[[], list[Receipt]]  # reads every unit's from the catalog, in order
    catalog: Catalog


@dataclass(frozen=True, kw_only=True)
class Rewrite(Operation):
    """An operation that needs no image: each unit reads objects, writes others, and gives a
    receipt.

    What a unit is, is the operation's own affair. Its plan comes from `planning.task_plan`.
    """

    MAKES: ClassVar[tuple[ArtifactKind, ...]] = ()

    @abstractmethod
    def rewrite(self, unit: RewriteUnit) -> Receipt:
        """Do one work unit on a gridder, and return once all that it has written is durable."""

    @abstractmethod
    def objects_of(self, receipt: Receipt, store: Store) -> list[Ref]:
        """List the objects without which a unit must be done again, each by its first part."""


@dataclass(frozen=True, kw_only=True)
class PerFacet(Operation):
    """An operation that works on earlier images facet by facet, and reads no visibilities.

    After a fault a facet begins again, apart from what it has done through `Facet.saved`.

    The methods are called in the order below. No facet finishes until all have been surveyed, so
    that one decision, such as a threshold, can hold for the whole image.
    """

    READS_CACHED_TILES: ClassVar[bool] = False
    """Whether the steps before this one should keep their residual and model in the facet
    workers."""
    OCCUPIES_CORES: ClassVar[bool] = False
    """Whether the operation may keep cores busy for minutes, for which its owner is charged."""

    def effort(self, data: Dataset) -> float:
        return 1e-8 * data.pixels

    def prepare(self, job: Job, store: Store) -> Any:
        """Return the inputs that every facet needs. Runs once, on the coordinator."""

    def survey(self, facet: Facet, materials: Any) -> tuple[Any, Any]:
        """Measure one facet, and return a state to keep for `finish` and a small report."""
        return materials, None

    def decide(self, job: Job, materials: Any, reports: list[Any]) -> Any:
        """Make the one decision that all facets follow, from their reports.

        Runs on the coordinator.
        """

    @abstractmethod
    def finish(self, facet: Facet, state: Any, orders: Any) -> Any:
        """Write one facet's part of the result, and describe it. Runs on a facet worker."""


def _term_count(terms: TaylorTerms | None) -> int:
    return terms.count if terms else 1
