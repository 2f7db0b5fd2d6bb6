"""The inputs of planning: the workers, the accuracy, and the extra work that a pass does."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field, replace
from itertools import pairwise
from typing import Self

from skyfacet.data.parts import HeldBytes
from skyfacet.errors import BadInputError
from skyfacet.science.calibration import (
    MAX_BANDPASS_BINS,
    MAX_OUTSIDE,
    Refinement,
    SolutionIntervals,
)
from skyfacet.science.calibration.gain_sums import interval_bytes
from skyfacet.science.calibration.gain_table import chain_dtype
from skyfacet.transform.sub_bands import SUB_BAND_STORES

_SMALL_FACETS = 1.3


@dataclass(frozen=True)
class WorkerResources:
    """The workers that will share a pass. Memory is the cap on one process, in bytes."""

    gridders: int
    facet_workers: int
    gridder_memory: int
    facet_memory: int


@dataclass(frozen=True)
class ChainSize:
    """The dimensions of a chain of gains, which set the memory for applying and refining it."""

    intervals: SolutionIntervals
    directions: int  # the most that it may come to have, inside and outside the image

    @classmethod
    def of(
        cls,
        intervals: SolutionIntervals,
        refinements: Iterable[Refinement],
        start: Self | None = None,
    ) -> Self:
        """Return the size that a chain can reach by these refinements, from one of size `start`."""
        refinements = list(refinements)
        inside = max((each.directions for each in refinements), default=0)
        regions = len({region.name for each in refinements for region in each.regions})
        searches = regions or any(each.search for each in refinements)
        return cls(
            intervals,
            (start.directions if start else 0) + inside + regions + bool(searches) * MAX_OUTSIDE,
        )

    @property
    def table_bytes(self) -> int:
        """The most bytes of the stored table, with its bandpass."""
        bandpass = 8 * MAX_BANDPASS_BINS * len(self.intervals.antennas)
        return self.intervals.solutions * chain_dtype(self.directions).itemsize + bandpass


@dataclass(frozen=True)
class ExtraPassWork:
    """The work that a pass does beyond a plain invert or predict, for which it needs
    more memory.
    """

    weighting: bool = False  # or summing the density for it
    subtracting: bool = False  # a model, from the data that it inverts
    correcting: bool = False  # the data, by a table of gains
    solving: SolutionIntervals | None = None  # for gains, against the model that it subtracts
    imaging: bool = True  # False if it only solves
    keeping: bool = False  # each facet's tile of the model, for the minor cycles that follow
    centring: bool = False  # the sky, as it solves
    chain: ChainSize | None = None  # of the gains that it applies, if they are a whole chain
    refining: bool = False  # that chain
    terms: int = 1  # of the model's spectrum
    sub_bands: int = 1  # that it images apart
    sub_band_span: float = 0.0  # the narrowest's, as a share of the highest frequency, if known
    # It took the error from a faint source outside from 4.1e-6 to 1.4e-7. It is off because it
    # makes a pass 3 to 20% longer, by the planner's estimates, and only an image of the data needs
    # it. Plans for those turn it on. See journal/bugs/source-outside-the-image.md.
    antialiasing: bool = False  # outside sources that are too faint for it to notice
    finer_accuracy: float = 1.0  # for which to choose its kernel, if its result all but cancels

    def with_spectrum(self, terms: int, edges: Sequence[float]) -> Self:
        """Return the same with a model of so many terms, and sub-bands with these edges in Hz."""
        narrowest = min((high - low for low, high in pairwise(edges)), default=0.0)
        span = narrowest and narrowest / edges[-1]
        return replace(self, terms=terms, sub_bands=max(len(edges) - 1, 1), sub_band_span=span)

    def sub_bands_reached(self, span: float) -> int:
        """Return the most sub-bands in a chunk that spans this share of its highest frequency."""
        if span >= self.sub_bands * self.sub_band_span:
            return self.sub_bands
        return min(self.sub_bands, int(span / self.sub_band_span) + 2)

    def image_sets(self, span: float) -> float:
        """Return how many times a plain residual's subgrid images a chunk of this span needs.

        That has three sets of them: two units' and the model's. Sub-bands also bring smaller
        facets, which widen every subgrid.
        """
        sets = (2 * self.sub_bands_reached(span) + self.terms) / 3
        return sets * (_SMALL_FACETS if self.sub_bands > 1 else 1)

    @property
    def stores(self) -> int:
        """How many times the memory of a plain unit's samples its own take: see `SubBandUnit`."""
        if self.sub_bands == 1:
            return self.terms
        return self.subtracting * self.terms + SUB_BAND_STORES

    @property
    def lattice_copies(self) -> int:
        """How many copies of the lattices of rays each of those stores has."""
        return 1 + (self.subtracting and self.sub_bands == 1)

    @property
    def interval_bytes(self) -> int:
        """The bytes of one solution interval's sums in a gain solve, or 0 if the pass does not
        solve.
        """
        return interval_bytes(len(self.solving.antennas), self.centring) if self.solving else 0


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

    @property
    def kernel_accuracy(self) -> float:
        """The accuracy that the kernel should give to a result that does not cancel."""
        return min(self.accuracy, self.duties.finer_accuracy)


class TooLittleMemoryError(BadInputError):
    """A plan needs larger workers than the cluster has, and would fit in those of `enough`."""

    def __init__(self, sentence: str, enough: WorkerResources | None = None) -> None:
        super().__init__(sentence)
        self.enough = enough
