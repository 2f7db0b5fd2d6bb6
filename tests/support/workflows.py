"""Workflows stepped through without a cluster, with whatever their steps might find."""

from dataclasses import dataclass, replace
from fractions import Fraction
from functools import cached_property
from typing import Any

from skyfacet.data.chunks import Tally
from skyfacet.data.sky import Pointing
from skyfacet.operations.base import PIXEL_BYTES, Dataset
from skyfacet.operations.solve import Solver
from skyfacet.science.calibration import Calibration
from skyfacet.science.calibration.selfcal import Cycle
from skyfacet.science.deconvolution import Cleaning
from skyfacet.state.records import Observation, Run, Step
from skyfacet.store import Ref
from skyfacet.workflows.base import StepHistory, StepOutcome, Workflow
from skyfacet.workflows.selfcal import SelfcalStage
from tests.support.selfcal import STEP_FIGURES

REF = Ref("key", 0, "")
_SKY = Observation("sky", "id", "", Pointing(0, 0, 1, 1), "", accepted=Tally(16, 16, Fraction(16)))
WHOLE = Dataset(_SKY, Ref("whole", 0, ""), seconds=16, pixels=1)
THIN = Dataset(replace(_SKY, id="thin", accepted=Tally(1, 1, Fraction(1))), REF, 1, 1, thin=True)
WIDER = replace(THIN, observation=replace(_SKY, id="wider", accepted=Tally(4, 4, Fraction(4))))
IMAGE_BYTES = PIXEL_BYTES


def stage(series: str, cleaning: Cleaning, **settings: bool) -> SelfcalStage:
    """Return a cycle of self-calibration, whose gains take no room."""
    return SelfcalStage(series, Cycle(cleaning, Calibration(), **settings), Solver(REF, 0))


@dataclass(frozen=True)
class Stepped:
    """A workflow, of which some steps have finished."""

    workflow: Workflow
    finished: tuple[Step, ...] = ()

    @cached_property
    def run(self) -> Run:
        """The record that a coordinator would commit."""
        agenda = self.workflow.agenda(self.finished)
        return Run("id", "", "selfcal", _SKY, 1, REF, agenda, warnings=agenda.warnings)

    @cached_property
    def history(self) -> StepHistory:
        return self.workflow.replay(self.finished)

    @property
    def name(self) -> str:
        """Of the step under way, or of the last."""
        return self.run.step.name

    @property
    def over(self) -> bool:
        return not self.history.forecast

    @property
    def operation(self) -> Any:
        """Of the step under way."""
        return self.history.forecast[0].operation

    @property
    def to_come(self) -> list[str]:
        return [each.name for each in self.history.forecast]

    def latest(self, kind: str) -> StepOutcome | None:
        """Return the last sound step of this kind that has finished."""
        return next(
            (each for each in self.history.kept_finished_steps[::-1] if each.kind == kind), None
        )

    def end(self, **found: float) -> "Stepped":
        """Finish the step under way, and check what holds for every workflow."""
        assert not self.over
        manifest = Ref(f"manifest-{len(self.finished)}", 0, "")
        step = replace(self.run.step, manifest=manifest, statistics=STEP_FIGURES | found)
        after = Stepped(self.workflow, (*self.run.steps[:-1], step))
        stored = [each.name for each in self.run.steps[:-1]]  # in records that never change
        assert [each.name for each in after.run.steps[: len(stored)]] == stored
        steps = after.run.all_steps
        assert len({each.name for each in steps}) == len(steps)
        assert after.over or abs(sum(each.share for each in steps) - 1) < 1e-9
        assert after.over or after.run.overall_progress(0) >= self.run.overall_progress(0)
        # A replay must give each finished step the operation that it was run with.
        replayed = after.history.outcomes[: len(after.finished)]
        ran = self.history.outcomes[: len(after.finished)]
        assert [each.operation for each in replayed] == [each.operation for each in ran]
        return after

    def until(self, name: str, **found: float) -> "Stepped":
        """Finish steps, each with these findings, until the one of this name is under way."""
        while self.name != name:
            assert not self.over, f"The run has ended without a step {name}."
            self = self.end(**found)
        return self


def gains_in(operation: Any) -> str | None:
    """Return the name of the step whose gains an operation applies."""
    return operation.inputs.get("gains")
