"""The workflow of self-calibration: cycles that clean and solve in turn. See docs/selfcal.md.

`SelfCalibrate.recipe` is the whole schedule. Every function that it calls takes an immutable
`Attempt` and returns the next, and sees only steps that have finished.

| module       | holds                                                         |
|--------------|---------------------------------------------------------------|
| `attempt`    | where a run stands, and the ways of going back                |
| `surveying`  | sources outside the image, lines and flares                   |
| `cycles`     | one cycle's major cycles, and when they end                   |
| `deepening`  | a large array's last cycle: one read, and then deltas         |
| `solving`    | what each solve solves for, and whether its gains are applied |
| `screening`  | when the solves look for screens, and wait for them           |
| `comparison` | cleaning alone, and the evidence for `calibration.judge`      |
| `continuum`  | a second model, without the channels of faint lines           |
| `imaging`    | PSFs and weights that follow the gains, and the count of reads|
| `storage`    | which images are deleted, and the quota                       |
| `forecast`   | the likely rest of the run, for its progress                  |
"""

from dataclasses import dataclass

from skyfacet.data.warnings import RunWarning
from skyfacet.science.calibration.safeguards import (
    Figures,
    scattering_warning,
    thermal_warning,
    uncorrected_warning,
)
from skyfacet.science.calibration.selfcal import FINAL
from skyfacet.workflows.base import StepHistory, StepOutcome
from skyfacet.workflows.candidate import Candidate, gains_of
from skyfacet.workflows.deltas import OUTLIERS_MODEL, model_of_shares
from skyfacet.workflows.exactness import FinalErrors
from skyfacet.workflows.forecast import Forecaster
from skyfacet.workflows.selfcal import comparison, cycles, deepening, surveying
from skyfacet.workflows.selfcal.attempt import Attempt, FirstCycle, Verdict, is_solve
from skyfacet.workflows.selfcal.continuum import with_continuum, with_suspects_tested
from skyfacet.workflows.selfcal.forecast import forecast_selfcal
from skyfacet.workflows.selfcal.imaging import Imager
from skyfacet.workflows.selfcal.settings import SelfcalSettings, SelfcalStage
from skyfacet.workflows.selfcal.storage import expire_old_images, reserved_bytes

__all__ = ["SelfCalibrate", "SelfcalStage"]

_CUT_SHORT = RunWarning(
    "out_of_reads",
    "The limit on reads ended cleaning before it had converged, so faint diffuse sources may lack "
    "a part of their flux. If those matter, raise --max-reads.",
)
_FILLED = RunWarning(
    "filled",
    "Sources fill the image, so it has no empty sky in which to measure its noise. Errors that the "
    "model and the gains have absorbed between them may be many times the noise that is given. "
    "If the image is only a few beams wide, use a lower robustness, or a larger --size.",
)
_UNMEASURED = RunWarning(
    "errors_uncorrected",
    "The gains against the given model did harm, so any errors of gain are unmeasured, and may "
    "have lowered the fluxes: try a better --model, or none.",
)
_DIMMED_FLARE = RunWarning(
    "flare_dimmed",
    "The sky may have a faint flare, and the limit on reads left too few to keep it out of the "
    "gains. If its flux matters, raise --max-reads.",
)


@dataclass(frozen=True, kw_only=True)
class SelfCalibrate(SelfcalSettings):
    """Calibrate the data against their own image, and then clean them with the last gains."""

    def recipe(self, history: StepHistory) -> Attempt:
        imager = Imager(self, history)
        attempt = surveying.with_surveyed_sky(imager, imager.dirty_image(self._start))
        attempt = cycles.with_starting_model(imager, attempt)
        while attempt.stages:
            attempt = surveying.with_transients_measured(imager, attempt)
            cycle = deepening.deep_cycle if deepening.is_due(imager, attempt) else cycles.next_cycle
            attempt = cycle(imager, attempt)
            if attempt.first_cycle is FirstCycle.UNPROVEN:
                attempt = comparison.begin_from_cleaning_alone(imager, attempt)
            elif _is_time_to_judge_sample(imager, attempt):
                attempt = comparison.screen_outliers(imager, attempt)
                attempt = comparison.judged(imager, attempt, "thin-image")
        if attempt.verdict is not Verdict.CLEANING_ALONE:
            attempt = _final_clean(imager, comparison.screen_outliers(imager, attempt))
            attempt = with_suspects_tested(imager, attempt)
        if attempt.verdict is Verdict.PENDING:
            attempt = comparison.judged(imager, attempt, "image")
        if attempt.verdict is Verdict.CLEANING_ALONE:
            attempt = comparison.without_interference(imager, attempt)
        if attempt.last.name != "image":
            attempt = imager.restore(attempt)
        expire_old_images(attempt, imager.series_begun)
        attempt = surveying.with_transients_told(
            imager, comparison.with_doubts_told(imager, attempt)
        )
        attempt = _with_scattering_told(imager, _with_errors_told(imager, attempt))
        attempt = _with_accuracy_told(imager, attempt)
        return with_continuum(imager, imager.with_a_model(_with_thermal_warning(imager, attempt)))

    def forecast(self, ahead: Forecaster, candidate: Candidate) -> None:
        assert isinstance(candidate, Attempt)
        forecast_selfcal(self, ahead, candidate)

    def aliases(self, history: StepHistory) -> dict[str, str]:
        residuals = [each for each in history.kept_finished_steps if each.kind == "image"]
        gains = gains_of(residuals[-1]) if residuals else None
        names = {"gains": gains, OUTLIERS_MODEL: model_of_shares(residuals)}
        return super().aliases(history) | {
            name: each.step for name, each in names.items() if each and each.step
        }

    def max_bytes(self, forecast: list[StepOutcome]) -> int:
        return reserved_bytes(self, forecast)

    @property
    def _start(self) -> Attempt:
        may_begin_alone = self.compares and not (self.judges_sample or self.branch or self.model)
        return Attempt(
            outliers=self.outliers,
            stages=self.stages,
            sample=self.thinned,
            first_cycle=FirstCycle.UNPROVEN if may_begin_alone else FirstCycle.OVER,
            verdict=Verdict.PENDING if self.compares else Verdict.SETTLED,
            screened=self.screened,
        )


def _is_time_to_judge_sample(imager: Imager, attempt: Attempt) -> bool:
    """Return whether thinned cycles have ended, whose gains are to be judged on the same data.

    A sample that showed no source to solve against says nothing of the gains of all the data.
    """
    is_due = attempt.verdict is Verdict.PENDING and imager.settings.judges_sample
    more = any(imager.data_for(attempt, each).thin for each in attempt.stages)
    has_solved = any(map(is_solve, imager.history.outcomes))  # even if that was rolled back
    return is_due and attempt.residual.data.thin and has_solved and not more


def _final_clean(imager: Imager, attempt: Attempt) -> Attempt:
    attempt = comparison.without_doubtful_model(imager, attempt)
    attempt = imager.reweighed(attempt, reads=2)  # or else the final clean's one pass does it
    if deepening.has_left_nothing(imager, attempt):
        return attempt
    return imager.major_cycles(attempt, FINAL, imager.settings.data)


def _is_calibrated(restored: Attempt) -> bool:
    """Return whether it has other gains than those of 1, which only subtract sources."""
    return restored.gains not in (None, restored.outside)


def _with_errors_told(imager: Imager, restored: Attempt) -> Attempt:
    """Warn of large errors that the image may keep, by its gains or else by the last rejected."""
    solves = [each.statistics for each in imager.history.outcomes if is_solve(each)]
    last: Figures = solves[-1] if solves else imager.settings.inherited_figures
    if is_applied := _is_calibrated(restored):
        last = comparison.figures_of_gains(imager, restored)
    elif restored.was_misled:
        return restored.warn(_UNMEASURED)
    warning = uncorrected_warning(last, is_applied) if last else None
    return restored.warn(warning) if warning else restored


def _with_scattering_told(imager: Imager, restored: Attempt) -> Attempt:
    """Warn of smeared sources. Gains that were given up show them too, unless they began from 1."""
    refined = (e for e in imager.history.outcomes if "gains" in e.operation.inputs)
    screens = comparison.figures_of_gains(imager, restored).get("screens", 0)
    alike = [each.statistics for each in refined if each.statistics.get("screens", 0) == screens]
    warning = scattering_warning(alike, _is_calibrated(restored))
    return restored.warn(warning) if warning else restored


def _with_accuracy_told(imager: Imager, restored: Attempt) -> Attempt:
    """Warn if the limit on reads has left none to make the last residual exact."""
    error, precision = FinalErrors.of(restored).worst, restored.residual.data.precision
    if imager.may_read_again("image") or not precision or error <= precision.wanted:
        return restored
    sentence = (
        f"The residual's relative error may be {error:.0e}, since the limit on reads left none to "
        "make it again. If that matters, raise --max-reads."
    )
    return restored.warn(RunWarning("accuracy_missed", sentence))


def _with_thermal_warning(imager: Imager, restored: Attempt) -> Attempt:
    figures = {**comparison.figures_of_gains(imager, restored), "rejected_fraction": 0}
    figures |= restored.residual.statistics | {"thermal_noise": imager.thermal_noise(restored) or 0}
    out_of_reads = restored.verdict is Verdict.SETTLED and not imager.may_read(1)
    warning = thermal_warning(restored.last.statistics, figures, out_of_reads)
    if out_of_reads and restored.gains and cycles.may_have_dimmed_a_flare(restored):
        restored = restored.warn(_DIMMED_FLARE)
    rounds = restored.rounds
    if out_of_reads and rounds and not rounds[-1].statistics["converged"]:
        warning = warning or _CUT_SHORT  # diffuse flux hardly shows in the residual's rms
    if _is_calibrated(restored) and restored.last.statistics.get("is_filled"):
        warning = warning or _FILLED
    return restored.warn(warning) if warning else restored
