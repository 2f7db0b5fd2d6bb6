"""Where a self-calibration stands, as one immutable value."""

import math
from dataclasses import dataclass, replace
from enum import Enum, auto
from itertools import takewhile
from typing import NamedTuple, Self

from skyfacet.data.warnings import RunWarning
from skyfacet.operations import MinorCycle, ResidualAndSolve, Solve
from skyfacet.operations.base import Dataset, Input
from skyfacet.science.calibration import Span
from skyfacet.science.calibration.safeguards import brightest_source, dimming_undone
from skyfacet.science.calibration.selfcal import UNCALIBRATED
from skyfacet.workflows.base import StepOutcome
from skyfacet.workflows.candidate import Candidate, are_alike, gains_of
from skyfacet.workflows.forecast import label_of
from skyfacet.workflows.selfcal.settings import SelfcalStage

SURVEY = "survey"
"""What begins the names of the survey's steps."""


class FirstCycle(Enum):
    """Whether the first cycle has shown that the data need gains."""

    UNPROVEN = auto()  # unless a solve finds clear errors, the run cleans without gains next
    PROMISING = auto()  # one has, but the cycle is still left out if a later one moves the sky
    OVER = auto()


class Verdict(Enum):
    """What the judge has said of the gains."""

    PENDING = auto()
    SETTLED = auto()  # the run goes on with whatever gains it has
    CLEANING_ALONE = auto()  # it ends with the image that was made without any


class MajorCycle(NamedTuple):
    """One turn of the loop: a round of minor cycles, a solve and a residual."""

    stage: SelfcalStage
    place: int  # within its cycle, from 0
    is_last: bool = False  # of its cycle
    skipped: int = 0  # the places that only its label counts, since the cycle has begun again

    @property
    def label(self) -> str:
        return label_of(self.stage.series, self.skipped + self.place)


@dataclass(frozen=True, kw_only=True)
class Attempt(Candidate):
    """A candidate, with what self-calibration has learnt and has still to do."""

    stages: tuple[SelfcalStage, ...]  # the cycles that have yet to begin
    sample: Dataset | None  # the thinned data, until every step must read all of them
    first_cycle: FirstCycle
    verdict: Verdict
    in_cycle: bool = False  # a cycle is under way, and may have another major cycle
    is_deepening: bool = False  # a large array has left its first sample for a wider one
    alone: "Attempt | None" = None  # of cleaning without gains, once that has been done
    outside: Input | None = None  # gains of 1 that subtract the survey's sources outside the image
    screened: bool = False  # the outliers have been searched for sky
    suspected: tuple[StepOutcome, tuple[Span, ...]] | None = None  # a residual, and its lines
    pooling: int = 1  # how many solution intervals an adaptive solve joins
    afresh: bool = False  # the model holds large errors or is out of place, so is to be made again
    amplitudes_wait: bool = False  # they were tried early, and now need a complete model
    was_misled: bool = False  # by the user's model, and no other solve could measure the errors

    @property
    def solves(self) -> list[StepOutcome]:
        return [each for each in self.steps if is_solve(each)]

    @property
    def dirty_image(self) -> StepOutcome:
        """The one from which the cycles began, whose pass made the first survey."""
        return self.at_dirty_image().residual

    @property
    def has_surveyed_sky(self) -> bool:
        """Whether the survey has found anything, so that the dirty image will not do to clean."""
        return bool(self.outside or self.survey)

    @property
    def is_steady(self) -> bool:
        """Whether no line, flare or variable source has been found, or is suspected."""
        found = self.solves[-1].statistics if self.solves else {}
        varies = any(found.get(each) for each in ("varying_sources", "variable_sources"))
        return not (self.survey or self.spared or varies or "may_flare" in found)

    @property
    def has_found_outside_source(self) -> bool:
        """Whether the last solve found a new source outside the image."""
        found = (each.statistics for each in self.steps)
        counts = [0, 0, *(each["outside_sources"] for each in found if "outside_sources" in each)]
        return counts[-1] > counts[-2]

    @property
    def has_amplitudes(self) -> bool:
        """Whether the present gains correct amplitudes, and not only phases."""
        applied = (each for each in self.solves if each.result == self.gains)
        return any(each.statistics["amplitudes_applied"] for each in applied)

    @property
    def steps_since_forgetting(self) -> list[StepOutcome]:
        """Those after any round that took faint sources out of the model, the latest first."""
        return list(takewhile(lambda each: not _forgets(each), self.steps[::-1]))

    @property
    def quietest_round(self) -> StepOutcome:
        """The round that found the least noise, in as much of the data as the last saw.

        Cleaning alone does not count. Its model has absorbed the errors, which true gains lay bare.
        """
        recent = self.steps_since_forgetting
        rounds = [each for each in self.rounds if each in recent] or self.rounds[-1:]
        alike = (each for each in rounds if are_alike(each.data, rounds[-1].data))
        own = (each for each in alike if UNCALIBRATED not in each.operation.inputs["residual"])
        return min(own, key=lambda each: each.statistics["noise"], default=rounds[-1])

    def depth_after(self, rounds: int | None = None) -> float:
        """Return the threshold after so many rounds, or all, over the peak that the first found."""
        found = [each.statistics for each in self.rounds[:rounds]]
        return found[-1]["threshold"] / (found[0]["peak"] or 1) if found else math.inf

    def brightening_since(self, earlier: StepOutcome) -> float:
        """Return the factor by which gains have brightened the sky, from a round to the last."""
        last = self.rounds[-1]
        before, now = (brightest_source(each.statistics) for each in (earlier, last))
        gains = [gains_of(e) for e in self.steps if e.name == last.operation.inputs["residual"]]
        solve = next((each.statistics for each in self.solves if each.result in gains), {})
        return 1 / (1 - dimming_undone(1 - before / now if before and now else 0, solve))

    # Going back

    def at_dirty_image(self) -> Self:
        return replace(super().at_dirty_image(), gains=self.outside)

    def without_first_cycle(self) -> "Attempt":
        """Leave out the first cycle, so that the run cleans all the data without gains next."""
        start = replace(self.at_dirty_image(), first_cycle=FirstCycle.UNPROVEN)
        return replace(start, sample=None, afresh=False, in_cycle=False)

    def rolled_back(self, bad: StepOutcome, cause: str, remedy: str) -> "Attempt":
        """Go back to the residual before a `bad` step, and from there straight to the final clean.

        If the data were thinned then that may be the cause, so the cycles go on with all of them.
        """
        earlier, series = self.steps[: self.steps.index(bad)], self.last.series
        good = next(each for each in earlier[::-1] if each.kind == "image" and not each.expired)
        gains = gains_of(good)
        if self.alone and gains in (None, self.outside):
            return self.without_gains(f"in cycle {series} {cause}")
        later = self.steps[self.steps.index(good) :]
        first = next((each for each in self.rounds if each in later), bad)
        back = replace(self.before(first), gains=gains)
        surveys = (e.result for e in back.steps[::-1] if e.statistics.get("transients"))
        back = replace(back, survey=self.survey and next(surveys, None))
        kept = f"the gains of {gains.step}" if gains else "no gains"
        if self.last.data.thin:
            return replace(back, sample=None).warn(
                RunWarning(
                    "thinning_stopped",
                    f"Thinning stopped in cycle {series}, because {cause}. "
                    f"Self-calibration goes on from {good.name}, with {kept} and all the data.",
                )
            )
        return replace(back, stages=(), first_cycle=FirstCycle.OVER, in_cycle=False).warn(
            RunWarning(
                "cycles_stopped",
                f"Self-calibration stopped in cycle {series}, because {cause}. The final "
                f"clean goes on from {good.name}, with {kept}: try {remedy}.",
            )
        )

    def without_gains(self, reason: str) -> "Attempt":
        """Choose cleaning alone. If that was of a sample, all the data have yet to be cleaned."""
        alone = self.alone
        assert alone
        less = ", less the bright sources outside it" if self.outside else ""
        verdict = RunWarning(
            "no_gains",
            f"Self-calibration has left the data as they are, because {reason}. "
            f"The image is that of cleaning alone{less}.",
        )
        return replace(
            self,
            steps=alone.steps,
            model=alone.model,
            gains=self.outside,
            outliers=alone.outliers if alone.spared else 0.0,
            survey=alone.survey,
            spared=alone.spared,
            warnings=tuple(dict.fromkeys([*self.warnings, verdict, *alone.warnings])),
            stages=(),
            in_cycle=False,
            verdict=Verdict.SETTLED if alone.residual.data.thin else Verdict.CLEANING_ALONE,
        )


def is_solve(step: StepOutcome) -> bool:
    return isinstance(step.operation, Solve | ResidualAndSolve)


def _forgets(step: StepOutcome) -> bool:
    return isinstance(step.operation, MinorCycle) and step.operation.forgets
