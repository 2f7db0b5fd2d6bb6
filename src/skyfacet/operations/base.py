"""What every operation is, and the description of a pass that carries one out.

An operation is a frozen value. It holds its settings and names its inputs, and its methods are the
code that runs on gridders, on facet workers and on the coordinator. A fault may cause any of them
to be called again, so they change nothing but memory and newly named objects. `shapes` has the four
kinds from which an operation derives.
"""

import pickle
from abc import ABC, abstractmethod
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, fields, replace
from functools import cached_property
from typing import Any, ClassVar, Literal, NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Tally
from skyfacet.data.listed import ListedSource
from skyfacet.data.rejection import Rejection
from skyfacet.data.spectra import TaylorTerms
from skyfacet.planning.shards import Shards
from skyfacet.state.artifacts import ArtifactKind, Manifest, StoredImage
from skyfacet.state.records import Observation, decode
from skyfacet.store import Ref, Store, read_shared
from skyfacet.transform import Layout
from skyfacet.transform.units import DEFAULT_MEMORY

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
        return decode(Manifest, read_shared(store, self.manifest))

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
    layout: Layout  # given that of the plan, it is the `Operation.layout`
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
    only_listed: bool = False  # its pixels are all zero, and need no transform
    by_plane: bool = False  # the plan makes a shard of each sub-band and each term
    term_copies: int = 1
    model_bytes: int = 0  # for the model's images of one unit, whose samples take what is left
    packs: bool = False  # contributions cross a network, so they are sent in few bits
    relays: tuple[str, ...] = ()  # the facet workers that spread what every worker reads
    slow_machines: tuple[str, ...] = ()  # their addresses. Facets are stored elsewhere if possible
    neighbour: str = ""  # for a gridder, the facet worker that gathers that for its node
    side_bytes: int | None = None  # the most that one unit may store: see `Reduce.SIDE_BYTES`

    def __post_init__(self) -> None:
        object.__setattr__(self, "layout", self.operation.layout(self.layout))

    def for_unit(self, **own: int | str | None) -> "Job":
        """Return a copy with one unit's own values. All that the units share is pickled once."""
        job = object.__new__(Job)
        vars(job).update(vars(self), _of_unit=(self._pickled, own), **own)
        return job

    @cached_property
    def _pickled(self) -> bytes:
        return pickle.dumps({each.name: getattr(self, each.name) for each in fields(self)})

    def __reduce__(self) -> tuple[Any, ...]:
        return _unpickled_job, vars(self).get("_of_unit") or (self._pickled, {})

    @property
    def keeps_doubles(self) -> bool:
        return self.operation.keeps_doubles(self.layout)

    def new_model_array(self, shape: tuple[int, int]) -> NDArray[Any]:
        """Make room for a chunk's model. Only a fine kernel gives one in double precision."""
        return np.empty(shape, complex if self.keeps_doubles and self.layout.fine else np.complex64)

    @property
    def shards(self) -> Shards:
        if not self.by_plane:
            return Shards(self.layout.facet_count)
        return self.operation.shards(self.layout.facet_count, self.terms, self.term_copies)


def _unpickled_job(shared: bytes, own: dict[str, int | str]) -> Job:
    job = object.__new__(Job)
    vars(job).update(pickle.loads(shared), **own)
    return job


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
        image = StoredImage(layout.image, pointing, layout.facet_size, "float32", tiles)
        return replace(image, tolerance=layout.tolerance or None)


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
    FILLS_CACHE: ClassVar[bool] = True
    """Whether nodes keep the chunks that it reads, which takes their disks as long as the read."""
    LEAVES_MIDDLE: ClassVar[bool] = False
    """Whether later steps read only the middle of its image: see `state.images.middles`."""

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

    @property
    def rejection(self) -> Rejection | None:
        """How it rejects outliers, if it does. Its step's record states this."""
        return None

    def layout(self, planned: Layout) -> Layout:
        """Return the layout on which it is carried out, given that of its plan."""
        return planned

    @property
    def regional(self) -> Input | None:
        """The gains through which its units are transformed, if its layout has `directions`."""
        return None

    def rounding(self, layout: Layout) -> float:
        """Return the Jy/beam by which its pixels may be rounded, so that they take fewer bytes."""
        return 0.0

    def keeps_doubles(self, layout: Layout) -> bool:
        """Tell whether samples are shifted, corrected and weighted in double precision."""
        return False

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
        if tolerance := gathered.job.layout.tolerance:
            statistics = statistics | {"tolerance": tolerance}
        return Result(manifest, statistics)
