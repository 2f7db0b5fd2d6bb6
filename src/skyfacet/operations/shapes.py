"""The four shapes of operation, which are all that the coordinator and the workers know.

Reduce      every unit of visibilities is added to every facet
Map         every chunk gets new visibilities from a model
Rewrite     stored objects are turned into others, with no image
PerFacet    each facet works on earlier results
"""

from abc import abstractmethod
from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping
from dataclasses import dataclass
from typing import Any, ClassVar, NamedTuple, Protocol, TypeVar, runtime_checkable

import numpy as np
from numpy.typing import NDArray

from skyfacet.catalog import Catalog
from skyfacet.data.amplitudes import PredictedSums
from skyfacet.data.chunks import Sampling, Tally
from skyfacet.data.spectra import TaylorTerms
from skyfacet.operations.base import CachedAs, Dataset, Input, Job, Operation, Pixels, Visibilities
from skyfacet.operations.contributions import FacetShare, Gridding
from skyfacet.operations.unit import RewriteUnit, Unit
from skyfacet.planning.faceting import FINEST_ACCURACY
from skyfacet.planning.shards import Shards
from skyfacet.science.calibration.gains.corrupting import Corruption
from skyfacet.state.artifacts import ArtifactKind, Receipt, StoredImage
from skyfacet.state.images import Region
from skyfacet.store import Bytes, Ref, Store
from skyfacet.transform import Layout
from skyfacet.transform.facets import Spread

T = TypeVar("T")
U = TypeVar("U")

SMALL_FACET = 512  # pixels, so that a plane takes 1 MiB, or 4 with its margin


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
        self,
        image: StoredImage,
        region: Region,
        cache_as: CachedAs,
        plane: int = 0,
        out: Pixels | None = None,
    ) -> Pixels:
        """Return [y, x] pixels, from the workers' memory where possible and else from the store.

        They are put in `out` if that is given, which must hold zeros.
        """

    def remembered(self, name: Hashable, size: int, make: Callable[[], T]) -> T:
        """Return what `make` gives, which the run's facets on a worker share and may not change.

        If its `size` in bytes is small beside the worker's memory, later steps get it too.
        """

    def each_plane(self, work: Callable[[T], U], planes: Iterable[T]) -> Iterable[U]:
        """Read, finish or write some planes, a few at once, and return the results in order.

        It suits any work that mostly waits for the store or a peer. If the facet `is_small`,
        `work` must not call `map`, whose threads it may be using.
        """

    def write_tile(self, pixels: Pixels, plane: int = 0, blanks: bool = False) -> Ref:
        """Store the facet's [y, x] pixels, and return once they have been read back intact.

        They must be finite, unless they may have `blanks`.
        """

    def write(self, name: str, *parts: Bytes, suffix: str = "") -> Ref:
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


def is_small(facet: Facet) -> bool:
    """Return whether all a facet's planes may be in work at once, for the little that they take."""
    return facet.job.layout.facet_size <= SMALL_FACET


class Accumulator(Protocol):
    """The running sums of one facet. Its worker sees to it that each unit is added exactly once."""

    def add(self, share: FacetShare) -> None: ...

    def snapshot(self) -> NDArray[np.float64]:
        """Return a two-dimensional copy of the sums, from which a new accumulator can go on."""

    def finish(self, tally: Tally) -> Any:
        """Write the facet's part of the result, and describe it for `Operation.result`."""


@runtime_checkable
class TwoStageAccumulator(Accumulator, Protocol):
    """Sums that may await other shards' results, and can be finished for the most part without."""

    @property
    def awaits_others(self) -> bool: ...

    def begin_finishing(self, tally: Tally) -> Callable[[], Any]:
        """Do what needs nothing of `Facet.awaited`, and return a function that does the rest."""


@dataclass(frozen=True, kw_only=True)
class _Predicting(Operation):
    """An operation whose gridders may predict a model that the facets hold."""

    def model_pixels(self, facet: Facet, model: StoredImage, term: int) -> Pixels:
        """Return the [y, x] pixels in Jy that a facet is to hold of one term of the `model`."""
        region = facet.job.layout.facet_region(facet.index)
        return facet.read(model, region, "model", model.term_planes[term])


@dataclass(frozen=True, kw_only=True)
class Reduce(_Predicting):
    """An operation in which gridders turn work units into contributions, and facets add them up.

    Sums are checkpointed.
    """

    READS_VISIBILITIES: ClassVar[bool] = True
    """Whether the operation needs visibilities. If not, chunks have only coordinates and
    weights."""

    SIDE_BYTES: ClassVar[float] = 0.0
    """For each visibility, what its units are expected to store, if the data decide that. Its
    result then gives the true total as the statistic `side_bytes`."""

    model: Input | None = None
    """An image that the facets hold as well, so that `Unit.with_model` can be used."""
    band_edges: tuple[float, ...] = ()
    """The edges in Hz of the sub-bands that `Unit.invert` keeps apart, ascending, if any."""
    tolerance: float = 0.0
    """The error that it may have, as a share of the brightest of its data and its model, for the
    sake of a coarser kernel: see `transform.coarse`. With 0 it has the kernel of its plan."""

    def needs_visibilities(self, sampling: Sampling) -> bool:
        """Return whether one chunk's visibilities are to be read, as well as its weights."""
        return self.READS_VISIBILITIES

    def layout(self, planned: Layout) -> Layout:
        return planned.coarsened(self.tolerance)

    @property
    def sub_band_count(self) -> int:
        """How many planes of pixels it sums."""
        return 0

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
class Map(_Predicting):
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

    def corruption(self, job: Job, store: Store) -> Corruption | None:
        """Return the gains that the whole prediction is to be given, with its listed sources."""
        return None

    def may_be_read(self, job: Job, written: Tally, sums: PredictedSums) -> bool:
        """Tell whether the units that are written so far let any chunk of the pass be read.

        Until they do, no receipt is committed. If they never do, the step ends without chunks.
        """
        return True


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
