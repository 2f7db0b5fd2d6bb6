"""The inputs of planning: the workers, the accuracy, and the extra work that a pass does."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from typing import ClassVar, NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import LARGEST_CHUNK
from skyfacet.data.parts import HeldBytes
from skyfacet.data.sky import ImageGeometry
from skyfacet.data.spectra import band_of
from skyfacet.errors import BadInputError
from skyfacet.transform.layout import Places
from skyfacet.transform.sub_bands import SUB_BAND_STORES

_SMALL_FACETS = 1.3


@dataclass(frozen=True)
class WorkerResources:
    """The workers that will share a pass. Memory is the cap on one process, in bytes."""

    gridders: int
    facet_workers: int
    gridder_memory: int
    facet_memory: int


class LargestChunk(NamedTuple):
    """Upper bounds on the size of any one of a pass's chunks."""

    rows: int = 0
    channels: int = 0
    samples: int = 0
    span: float = 0.0  # of its frequencies, as a share of the highest

    def including(self, footprints: NDArray[np.void]) -> "LargestChunk":
        """Return the bounds that hold for the chunks with these footprints too."""
        rows, channels, spans = (footprints[name] for name in ("rows", "channels", "span"))
        samples = np.multiply(rows, channels, dtype=np.int64).clip(max=LARGEST_CHUNK)
        pairs = zip((rows, channels, samples, spans), self, strict=True)
        return LargestChunk(*(sizes.max(initial=known).item() for sizes, known in pairs))


@dataclass(frozen=True)
class OperationMemory:
    """Upper bounds, in bytes, on what an operation needs besides the transform.

    An operation that needs any has a dataclass in its own module. A plan serves several operations,
    so it has room for the sum of their needs on a gridder, and for the greatest of each other need.
    """

    SHARE_OF_ROOM: ClassVar[float] = 0.0
    """About how much of a gridder it takes, for choosing which chunks to cut into parts."""

    def gridder_bytes(self, image: ImageGeometry, chunk: LargestChunk) -> int:
        """Return what a gridder holds: its caches, and its scratch for one chunk."""
        return 0

    def term_bytes(self, chunk: LargestChunk) -> int:
        """Return what each row of each chunk adds to a unit's result."""
        return 0

    def term_bytes_for_one_facet(self, facets: int) -> float:
        """Return the most of a unit's terms that go to any one facet, however large the unit is."""
        return math.inf

    def shard_bytes(self, facets: int) -> int:
        """Return the size of one facet's sums, if there are so many facets."""
        return 0

    def finishing_bytes(self) -> int:
        """Return the scratch with which a facet worker turns sums into the result."""
        return 0

    def part_in_refusal(self) -> tuple[str, str] | None:
        """Return words for what takes its memory and for how to ask for less, if a user can."""
        return None


@dataclass(frozen=True)
class ExtraPassWork:
    """The work that a pass does beyond a plain invert or predict, for which it needs
    more memory.
    """

    needs: tuple[OperationMemory, ...] = ()  # of weighting, and of applying and solving for gains
    subtracting: bool = False  # a model, from the data that it inverts
    imaging: bool = True  # False if it only solves
    keeping: bool = False  # each facet's tile of the model, for the minor cycles that follow
    refining: bool = False  # a chain of gains, for which no unit may part a bundle
    terms: int = 1  # of the model's spectrum
    summed: int = 0  # the model's listed points, or as many as its listed sources cost to sum
    band_edges: tuple[float, ...] = ()  # Hz, of the sub-bands that it images apart
    by_sub_band: bool = False  # no unit mixes chunks of different sub-bands: see `sub_bands`
    by_plane: bool = False  # each sub-band and term is a shard of its own, as the planner decides
    # It took the error from a faint source outside from 4.1e-6 to 1.4e-7. It is off because it
    # makes a pass 3 to 20% longer, by the planner's estimates, and only an image of the data needs
    # it. Plans for those turn it on. See journal/bugs/source-outside-the-image.md.
    antialiasing: bool = False  # outside sources that are too faint for it to notice
    finer_accuracy: float = 1.0  # for which to choose its kernel, if its result all but cancels
    directions: Places = ()  # whose regions have gains of their own: see `transform.regions`

    @property
    def planes(self) -> int:
        """How many sub-bands and terms a facet holds."""
        return self.imaging * self.sub_bands + self.subtracting * self.terms

    @property
    def regions(self) -> int:
        return max(len(self.directions), 1)

    @property
    def shards_per_facet(self) -> int:
        return 1 + self.by_plane * self.planes

    def needing(self, *needs: OperationMemory | None) -> Self:
        """Return the same with these needs too, each in place of any other of its class."""
        by_class = {type(each): each for each in (*self.needs, *needs) if each}
        return replace(self, needs=tuple(by_class.values()))

    def with_spectrum(self, terms: int, edges: Sequence[float], by_sub_band: bool = False) -> Self:
        """Return the same with a model of so many terms, and sub-bands with these edges in Hz."""
        by_sub_band &= len(edges) > 2
        return replace(
            self, terms=terms, band_edges=tuple(map(float, edges)), by_sub_band=by_sub_band
        )

    @property
    def sub_bands(self) -> int:
        return max(len(self.band_edges) - 1, 1)

    def sub_bands_of(self, footprints: NDArray[np.void]) -> NDArray[np.intp]:
        """Return the first and the last sub-band that each chunk can reach, as [chunk, 2]."""
        return band_of(self.band_edges, footprints["hertz"])

    def kinds_of(self, footprints: NDArray[np.void]) -> NDArray[np.intp]:
        """Number each chunk, such that those with the same sub-bands have the same number."""
        first, last = self.sub_bands_of(footprints).T
        return first * self.sub_bands + last

    def unit_planes(self, footprints: NDArray[np.void]) -> "UnitPlanes":
        """Return what a unit of some of these chunks may have to hold."""
        of_chunk = 1
        if self.sub_bands > 1:
            of_chunk += int(np.diff(self.sub_bands_of(footprints)).max(initial=0))
        of_unit = of_chunk if self.by_sub_band else self.sub_bands
        return UnitPlanes(self.subtracting, self.terms, of_chunk, of_unit, self.regions)


class UnitPlanes(NamedTuple):
    """The terms and the most sub-bands of a pass's units, by which their memory is multiplied.

    A unit of one sub-band shares its geometry and its stores with the model: see `SubBandUnit`.
    """

    subtracting: bool
    terms: int
    of_chunk: int  # sub-bands
    of_unit: int
    regions: int = 1  # for each of which a unit is transformed

    @property
    def sets(self) -> int:
        """How many sets of subgrids each sample is in: the model's, and its sub-band's."""
        return (1 + self.subtracting * self.terms) * self.regions

    @property
    def geometries(self) -> int:
        """How many a row may be in."""
        return self.of_chunk + (self.of_unit > 1 and self.subtracting)

    @property
    def image_sets(self) -> float:
        """How many times a plain residual's subgrid images a chunk needs.

        That has three sets of them: two units' and the model's. Sub-bands also bring smaller
        facets, which widen every subgrid.
        """
        sets = 2 * self.of_chunk * self.regions + self.terms
        return sets / 3 * (_SMALL_FACETS if self.of_unit * self.regions > 1 else 1)

    @property
    def stores(self) -> int:
        """How many times the memory of a plain unit's samples its own take."""
        if self.of_unit == 1:
            return self.terms
        return self.subtracting * self.terms + SUB_BAND_STORES


@dataclass(frozen=True)
class PlanOptions:
    """The accuracy that a plan must reach, and any choices that the user has fixed."""

    accuracy: float = 1e-6
    facets: int | None = None  # in all, so a square number; None lets the planner choose
    subgrids: int | None = None  # likewise, over the whole grid, empty ones included
    duties: ExtraPassWork = field(default_factory=ExtraPassWork)
    supports: tuple[int, int] | None = None  # one of `faceting.SUPPORTS`; None, likewise
    source_bytes: int = 0  # of each gridder's memory, for making chunks that are not stored
    held_bytes: HeldBytes = field(default_factory=HeldBytes)
    is_spare: bool = False  # the run can do without it, so a refusal need not say what would fit
    stands_for: float = 1.0  # so many chunks each, if they are a sample that only shows what fits
    few_planes: float = math.inf  # a layout with more w-planes is taken only if no other fits
    may_refold: bool = False  # facets may spend most of the pass on folding planes again
    is_accepted: bool = False  # so the run is planned, however many parts that takes

    @property
    def kernel_accuracy(self) -> float:
        """The accuracy that the kernel should give to a result that does not cancel."""
        return min(self.accuracy, self.duties.finer_accuracy)


class TooLittleMemoryError(BadInputError):
    """A plan needs larger workers than the cluster has, and would fit in those of `enough`."""

    def __init__(self, sentence: str, enough: WorkerResources | None = None) -> None:
        super().__init__(sentence)
        self.enough = enough
