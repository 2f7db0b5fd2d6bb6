"""What a self-calibration is given: its cycles, its limits, and what a branch inherits."""

from dataclasses import dataclass, field, replace
from typing import Any

from skyfacet.operations import Copy
from skyfacet.operations.base import Dataset, Input
from skyfacet.operations.solve import Solver
from skyfacet.science.calibration import Span
from skyfacet.science.calibration.selfcal import Cycle
from skyfacet.science.calibration.thinning import EVEN_CHUNKS, least_reads
from skyfacet.workflows.clean import Clean

SURVEYED_SOURCES = "survey-sources"
"""The step whose gains of 1 subtract the sources that the survey found outside the image."""

SURVEYED_TRANSIENTS = "survey-transients"
"""The step of a branch that copies the lines and flares which its parent was subtracting."""

FULL_READS = 3
"""The reads of all the data that thinned cycles leave room for: two solve, and one applies."""

_LONG_DENSITY = 2000  # visibilities a pixel, which take twice as long as a density's fixed costs

LIKELY_DELTAS = 2
"""That follow a run's one read."""

LIKELY_WIDER_PASSES = 2
"""Over the wider sample, before that read."""


@dataclass(frozen=True)
class SelfcalStage:
    """One cycle of a self-calibration run, with its name and its solver's settings."""

    series: str
    cycle: Cycle
    solver: Solver
    starter: Solver | None = None  # which finds the gains that `solver` refines, if there are none

    def with_cleaning(self, **changes: Any) -> "SelfcalStage":
        cleaning = replace(self.cycle.cleaning, **changes)
        return replace(self, cycle=replace(self.cycle, cleaning=cleaning))


@dataclass(frozen=True, kw_only=True)
class SelfcalSettings(Clean):
    """The stored fields of `SelfCalibrate`. A branch reads its parent's, of any version."""

    stages: tuple[SelfcalStage, ...]
    thinned: Dataset | None = None  # a sample of the data, for the cycles that may use one
    first_image: str = "dirty"  # the name of the dirty image from which the cycles begin
    whole_dirty: bool = False  # that is of the sample, so all the data are imaged before it
    wider: Dataset | None = None
    """The sample on which a large array solves last, before it reads all the data once."""
    max_reads: float | None = None  # of all the visibilities, by all the passes together
    judges_sample: bool = False
    """Whether the gains are judged on the thinned data, since all cannot be read so often."""
    comparison: SelfcalStage | None = None
    """The solve that follows a clean without gains. Without one, no comparison is made."""
    surveys: bool = False  # it first looks for sky that the model's pixels cannot hold
    inherits_survey: bool = False  # it would, but is a branch, and goes on from what was found
    anchored: bool = False  # a model that the user gave, and not the data, says where the sky is
    checks_misleading_model: bool = False  # by one more solve, which earlier releases did not make
    screened: bool = False  # the outliers of its parent's last model are known to hold no source
    branch: str | None = None  # the series of another run that this one goes on from
    copies: dict[str, tuple[Copy, Dataset]] = field(default_factory=dict)
    """The steps of a branched run that only copy its parent's results, by name."""
    inherited_figures: dict[str, float] = field(default_factory=dict)
    """The statistics of the solve whose gains a branch has copied."""
    inherited_solves: tuple[dict[str, float], ...] = ()
    """Those of the last two solves that led to them, which show whether the gains had settled."""
    inherits_doubt: bool = False  # its parent's first solves showed no clear errors
    inherited_noise: float = 0.0  # Jy/beam, that the round whose model a branch copies had found
    inherited_sources: int = 0  # outside the image, that its parent's first survey had found
    inherited_lines: tuple[Span, ...] = ()  # Hz, the faint ones that its parent's solves had found
    unjudged: bool = False
    """Whether a branch must hold those gains against cleaning alone, as its parent had yet to."""
    given_model: Input | None = None  # the user's, with which such a parent began
    given_model_id: str | None = None  # by which a branch of this branch finds it

    @property
    def first_model(self) -> Input | None:
        return self.model or self.given_model

    @property
    def reads_once(self) -> bool:
        """Whether it does so after the thinned cycles, unless the data ask for more."""
        return bool(self.wider)

    @property
    def samples_evenly(self) -> bool:
        """Whether the first sample has so many chunks that it is likely to leave no holes."""
        return bool(self.thinned and self.thinned.observation.accepted.chunks >= EVEN_CHUNKS)

    @property
    def weighs_samples(self) -> bool:
        """Whether each sample has its own density, so that all the data's can wait for the gains.

        That saves a pass over all the weights if the gains flag any, and adds two short ones.
        """
        is_long = self.data.observation.accepted.visibilities > _LONG_DENSITY * self.data.pixels
        return self.reads_once and is_long and not (self.whole_dirty or "density" in self.copies)

    @property
    def compares(self) -> bool:
        """Whether the gains must prove themselves better than cleaning alone."""
        return bool(self.comparison) or self.unjudged

    @property
    def follows_flares(self) -> bool:
        """Whether it seeks the faint flares that its solves hint at, and subtracts them."""
        return self.surveys or self.inherits_survey

    @property
    def dirty_images(self) -> dict[str, Dataset]:
        """The data of each dirty image, by its name. The cycles begin from the last."""
        whole = {"dirty": self.data} if self.whole_dirty else {}
        return whole | {self.first_image: self.thinned or self.data}

    @property
    def likely_reads(self) -> float | None:
        """Of all the visibilities, or None if every pass reads them all."""
        if not self.thinned:
            return None
        whole = 1 + LIKELY_WIDER_PASSES * self.share(self.wider) if self.wider else FULL_READS
        usual = self.whole_dirty + least_reads(self.share(self.thinned)) + whole
        return min(usual, self.max_reads or usual)

    def share(self, data: Dataset) -> float:
        """Return the share of all the visibilities that a pass over these data reads."""
        some, everything = (each.observation.accepted for each in (data, self.data))
        return some.visibilities / everything.visibilities
