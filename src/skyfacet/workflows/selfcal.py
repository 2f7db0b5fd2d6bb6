"""The workflow of self-calibration: cycles that clean and solve in turn. See docs/selfcal.md."""

import math
from dataclasses import dataclass, field, replace
from itertools import pairwise, takewhile

from skyfacet.operations import Copy, ResidualAndSolve, Solve
from skyfacet.operations.base import Dataset, Operation
from skyfacet.operations.solve import Solver
from skyfacet.science.calibration import safeguards
from skyfacet.science.calibration.selfcal import (
    FINAL,
    HURRIED,
    UNCALIBRATED,
    WANTED_SNR,
    Cycle,
    intervals_to_join,
    with_deeper_cleaning,
)
from skyfacet.science.calibration.thinning import thermal_noise
from skyfacet.science.deconvolution import Cleaning
from skyfacet.science.deconvolution.finishing import NoiseFloor
from skyfacet.workflows.base import StepHistory, StepOutcome
from skyfacet.workflows.calibrate import describe_flagging, has_enough_unflagged_gains
from skyfacet.workflows.clean import (
    CHANCE_OF_ANOTHER,
    Clean,
    Cleaner,
    gains_of,
    minor_cycle_settings_of,
)

NOISIER = 3.0
"""New gains may rightly raise the peak, so a cycle is judged by the noise instead: it has diverged
at this many times its lowest. Fused cycles that recovered have swung by up to 2."""

STALLED = 1.1
"""A cycle ends once three residuals in a row have the same noise to within this factor."""

SELDOM = 0.1
"""The chance of the steps that most runs never come to. It serves only to estimate progress."""

SPARE_MAJOR_CYCLES = 2
"""The number of major cycles whose images are kept, besides the last of each series."""

_STEADY = 1.2  # the noise of one round over that of the next, once the model has settled
_SAME_WEIGHT = 1e-9  # relative: the same weights may be summed in another order


@dataclass(frozen=True)
class SelfcalStage:
    """One cycle of a self-calibration run, with its name and its solver's settings."""

    series: str
    cycle: Cycle
    solver: Solver
    closing: bool = False  # it repeats a thinned last cycle on all the data, and so can hurry


@dataclass(frozen=True, kw_only=True)
class SelfCalibrate(Clean):
    """Calibrate the data against their own image, and then clean them with the last gains."""

    stages: tuple[SelfcalStage, ...]
    thinned: Dataset | None = None  # a sample of the data, for the cycles that may use one
    comparison: SelfcalStage | None = None
    """The solve that follows a clean without gains. Both are left out if errors are clear."""
    branch: str | None = None  # the series of another run that this one goes on from
    copies: dict[str, tuple[Copy, Dataset]] = field(default_factory=dict)
    """The steps of a branched run that only copy its parent's results, by name."""

    def steps(self, history: StepHistory) -> None:
        calibrator = SelfCalibrator(self, history)
        calibrator.begin()
        while calibrator.stages:
            calibrator.cycle(calibrator.stages.pop(0))
            if calibrator.comparison:
                calibrator.clean_without_gains(calibrator.comparison)
        if not calibrator.without_gains:
            calibrator.major_cycles(FINAL, SELDOM)
        calibrator.restore_the_better_image()

    def aliases(self, history: StepHistory) -> dict[str, str]:
        residuals = [each for each in history.kept_finished_steps if each.kind == "image"]
        gains = gains_of(residuals[-1]) if residuals else None
        return super().aliases(history) | ({"gains": gains.step} if gains and gains.step else {})

    def max_bytes(self, forecast: list[StepOutcome]) -> int:
        """Return the quota that the run reserves, allowing for old images that will be deleted.

        See `expire_old_images`. One more is being written.
        """
        models = [each for each in forecast if each.kind == "model"]
        expiring = models[len({each.series for each in models}) + SPARE_MAJOR_CYCLES + 1 :]
        return super().max_bytes(forecast) - 2 * sum(each.stored_bytes for each in expiring)


class SelfCalibrator(Cleaner):
    """The logic and state of self-calibration, during one replay of its workflow."""

    settings: SelfCalibrate

    def __init__(self, settings: SelfCalibrate, history: StepHistory) -> None:
        super().__init__(settings, history)
        self.stages = list(settings.stages)
        """The cycles that have yet to begin."""
        self.thinned = settings.thinned
        """The thinned data for early cycles, or None once every step must read all the data."""
        self.comparison = settings.comparison
        """The cycle that cleans without gains for comparison, or None once it has begun or is not
        needed."""
        self.pooling = 1
        """How many solution intervals an adaptive solve joins."""
        self.without_gains = False
        """Whether the run ends with the image of cleaning alone."""

    def begin(self) -> None:
        """Add the steps that make the first images.

        A branch copies a model and gains too, and makes a residual.
        """
        super().begin()
        if self.thinned:
            self.make_psf("thin-psf", self.thinned, None)
        if series := self.settings.branch:
            copies = self.settings.copies
            self.run(f"model-{series}", *copies[f"model-{series}"], series)
            if f"gains-{series}" in copies:
                self.gains = self.run(f"gains-{series}", *copies[f"gains-{series}"], series).result
            data = self._data_for(self.stages[0]) if self.stages else self.settings.data
            self.run(f"residual-{series}", self.imaging(data), data, series)

    def cycle(self, stage: SelfcalStage) -> None:
        """Clean, solve and image the residual, again and again until the noise stops falling."""
        series, count = stage.series, stage.cycle.cleaning.nmiter
        for place in range(count):
            label, hurries = f"{series}-{place + 1}", stage.closing and place < HURRIED
            cycle = with_deeper_cleaning(stage.cycle) if hurries else stage.cycle
            chance = CHANCE_OF_ANOTHER**place * (SELDOM if stage.closing and not hurries else 1)
            last = place == count - 1

            round = self.minor_cycle(label, cycle.cleaning, series, chance, 1 + cycle.fused)
            if round.finished and not self._accept_round(round):
                return
            if round.finished and not round.discarded:
                last = last or self._has_converged(round, stage)
            if not self.model:  # every round has been discarded
                continue
            solve = self._add_solve_step(stage, label, cycle.fused, chance)
            if solve.finished and not self._accept_solve(solve, stage, last):
                return
            if not cycle.fused:
                data = self._data_for(stage)
                self.run(f"residual-{label}", self.imaging(data), data, series, chance)
            if last:
                return

    def clean_without_gains(self, stage: SelfcalStage) -> None:
        """Clean deeply and solve against that model, to see whether the data need gains at all."""
        self.comparison = None
        self.major_cycles(UNCALIBRATED, SELDOM)
        if self.without_gains:
            return
        solve = self._add_solve_step(stage, UNCALIBRATED, False, SELDOM)
        if not solve.finished:
            return
        found, usable = solve.statistics, has_enough_unflagged_gains(solve.statistics)
        can_lengthen = self._lengthen_intervals(solve, stage)
        if usable and not safeguards.worth_applying(found):
            self._end_without_gains(
                "the gains that it found are no larger than their own uncertainty"
            )
        elif not (usable or can_lengthen):
            self._end_without_gains(describe_flagging(found))
        else:
            if usable:
                self._apply_gains(solve)
            if not (usable and safeguards.errors_are_large(found)):  # so the deep model will do
                self.stages = [each for each in self.stages if not each.cycle.cleaning.afresh]

    def restore_the_better_image(self) -> None:
        """Restore. If the gains have not improved the image, restore the one without them."""
        image, measure = self.restore(), self._round_measuring_uncalibrated()
        if not image.finished:
            return
        if measure and not measure.discarded:
            reason = safeguards.reason_to_roll_back(measure.statistics, image.statistics)
            if not gains_of(self.residual):
                reason = "its last cycle had no gains worth applying"
            if reason:
                self._end_without_gains(reason)
                image.name = "calibrated-image"
                self.psfs[False] = next(
                    each for each in self.history.kept_finished_steps if each.name == "psf"
                )
                self.restore_the_better_image()
                return
        found, residual = image.statistics, self.residual
        earlier = self.history.outcomes[: self.history.outcomes.index(residual) + 1]
        alike = (each.statistics for each in earlier[::-1] if each.data.thin == residual.data.thin)
        thermal = next((each["thermal_noise"] for each in alike if "thermal_noise" in each), None)
        if warning := safeguards.thermal_warning(found["rms"], thermal, found["deepest_negative"]):
            self.history.warnings.append(warning)
        self.expire_old_images()

    # After a round of minor cycles

    def _accept_round(self, round: StepOutcome) -> bool:
        """Check a round of minor cycles for divergence, and return whether its cycle goes on."""
        found = round.statistics
        if found.get("nothing_to_gain"):
            return False
        if _is_empty(round) and self.comparison:  # deeper cleaning may yet find a source
            return self._leave_out_first_cycle()
        best = self._lowest_noise_round()
        if (rise := found["noise"] / (best.statistics["noise"] or 1)) > NOISIER:
            cause = f"it diverged, and the noise rose {rise:.1f} times"
            return self._roll_back(best, cause, "longer intervals or a lower --mgain")
        if _is_empty(round):
            return self._roll_back(round, "no source is bright enough", "a lower auto_mask")
        return True

    def _has_converged(self, round: StepOutcome, stage: SelfcalStage) -> bool:
        if round.data.thin and not self._data_for(stage).thin:
            return False  # the cycle has yet to see its own data
        ended = round.statistics["converged"] or _has_stalled(self.comparable_rounds(round))
        return bool(ended) and round is not self._round_measuring_uncalibrated()

    def needs_no_residual(self, round: StepOutcome) -> bool:
        if round.series == UNCALIBRATED and _is_empty(round):
            self._end_without_gains("no source is bright enough")
            return True
        return super().needs_no_residual(round)

    def is_conclusive(self, round: StepOutcome) -> bool:
        return not round.data.thin and round is not self._round_measuring_uncalibrated()

    def noise_floor(self, cleaning: Cleaning, series: str, solves: bool) -> NoiseFloor | None:
        """Return the evidence for skipping the next round of cleaning, or None if there is none.

        Only a residual of all the data counts, with its latest gains, and cleaned as deeply.
        """
        residual, rounds = self.residual, self.rounds
        if not (rounds and residual.finished and gains_of(residual)) or residual.data.thin:
            return None
        applied = {each.series for each in self._finished_solves if each is not residual}
        wanted = [series] if solves else [each.series for each in self._finished_solves[-1:]]
        before, earlier = rounds[-1], minor_cycle_settings_of(rounds[-1])
        as_deep = earlier == replace(cleaning, nmiter=earlier.nmiter, mgain=earlier.mgain)
        if before.data.thin or not as_deep or not applied.issuperset(wanted):
            return None
        # Among many pixels, the peaks of the noise keep a round from ever reaching its threshold.
        found, sigmas = before.statistics, earlier.auto_threshold
        nearly = sigmas and found["threshold"] <= 2 * sigmas * found["noise"]
        deep = bool(found["converged"] or found.get("nothing_to_gain") or nearly)
        return NoiseFloor(found["noise"], found["peak"], deep, _thermal_noise_by_thinning(rounds))

    # Solving

    def _add_solve_step(
        self, stage: SelfcalStage, label: str, fused: bool, chance: float
    ) -> StepOutcome:
        deep = takewhile(lambda each: minor_cycle_settings_of(each).negative, reversed(self.rounds))
        fluxes = [each.statistics["model_flux"] for each in deep][::-1]
        solver = replace(
            stage.solver,
            pooling=self.pooling if stage.cycle.adaptive else 1,
            model_complete=stage.series == UNCALIBRATED or safeguards.model_is_complete(fluxes),
            amplitudes_in_use=any(
                s.statistics["amplitudes_applied"] for s in self._finished_solves[-1:]
            ),
        )
        data = self._data_for(stage)
        if fused:
            both = ResidualAndSolve(**vars(self.imaging(data)), solver=solver)
            return self.run(f"residual-{label}", both, data, stage.series, chance)
        alone = Solve(model=self.model, solver=solver)
        return self.run(f"gains-{label}", alone, data, stage.series, chance)

    def _accept_solve(self, solve: StepOutcome, stage: SelfcalStage, last: bool) -> bool:
        """Apply a solve's gains if they are good, or else give the next solve more data.

        Return whether the cycle goes on.
        """
        found, usable = solve.statistics, has_enough_unflagged_gains(solve.statistics)
        if self.comparison and not (usable and safeguards.errors_are_clear(found)):
            self._lengthen_intervals(solve, stage)
            return self._leave_out_first_cycle()
        self.comparison = None
        if usable:
            self._apply_gains(solve)
        if solve.data.thin and (found["snr"] < WANTED_SNR or not usable):
            self.thinned = None
            return True
        tries_left = not last or any(each.cycle.adaptive for each in self.stages)
        if (self._lengthen_intervals(solve, stage) and tries_left) or usable:
            return True
        model = self.history.latest("model")
        return self._roll_back(
            model or solve, describe_flagging(found), "longer intervals or fewer bands"
        )

    def _apply_gains(self, solve: StepOutcome) -> None:
        self.gains = solve.result if safeguards.worth_applying(solve.statistics) else None

    def _lengthen_intervals(self, solve: StepOutcome, stage: SelfcalStage) -> bool:
        """Lengthen the solution intervals if a solve's signal to noise is low.

        Return whether they have grown.
        """
        found, before = solve.statistics, self.pooling
        if stage.cycle.adaptive:
            self.pooling = min(
                intervals_to_join(found["snr"], before), before * int(found["times"])
            )
        return self.pooling > before

    # Going back. Each of these returns whether the present cycle goes on.

    def _leave_out_first_cycle(self) -> bool:
        self.history.discard_from(self.rounds[0])
        self.thinned = None
        return False

    def _roll_back(self, first: StepOutcome, cause: str, remedy: str) -> bool:
        """Go back to the residual before `first`, and from there straight to the final clean.

        If the data were thinned then that may be the cause, so the cycles go on with all of them.
        """
        last, sound = self.history.outcomes[-1], self.history.kept_finished_steps
        earlier = reversed(sound[: sound.index(first)])
        good = next(each for each in earlier if each.kind == "image" and not each.expired)
        if not gains_of(good) and self._round_measuring_uncalibrated():
            return self._end_without_gains(f"in cycle {last.series} {cause}")
        self.history.discard_from(next(e for e in sound[sound.index(good) :] if e.kind == "model"))
        self.gains = gains_of(good)
        kept = f"the gains of {self.gains.step}" if self.gains else "no gains"
        if last.data.thin:
            self.thinned = None
            warning = (
                f"Thinning stopped in cycle {last.series}, because {cause}. "
                f"Self-calibration goes on from {good.name}, with {kept} and all the data."
            )
        else:
            self.stages, self.comparison = [], None
            warning = (
                f"Self-calibration stopped in cycle {last.series}, because {cause}. The final "
                f"clean goes on from {good.name}, with {kept}: try {remedy}."
            )
        self.history.warnings.append(warning)
        return last.data.thin

    def _end_without_gains(self, reason: str) -> bool:
        if measure := self._round_measuring_uncalibrated():
            self.history.discard_from(measure)
        self.stages, self.without_gains = [], True
        self.history.warnings.append(
            f"Self-calibration has left the data as they are, because {reason}. "
            "The image is that of cleaning alone."
        )
        return False

    # Before each step

    def run(
        self, name: str, operation: Operation, data: Dataset, series: str = "", chance: float = 1.0
    ) -> StepOutcome:
        self.expire_old_images(series)
        operation, data = self.settings.copies.get(name, (operation, data))
        return super().run(name, operation, data, series, chance)

    def update_psf(self, series: str | None) -> None:
        """Give the final clean and the restoring beam the PSF of the samples that the gains keep.

        The first PSF does for the cycles, since each major cycle corrects what it gets wrong.
        """
        residual, outcomes = self.residual, self.history.outcomes
        psf, gains = self.psfs[residual.data.thin], gains_of(residual)
        settled = series is None or (series == FINAL and gains == self.gains)
        if not (settled and outcomes[-1].finished) or gains_of(psf) == gains:
            return
        # Gains only ever remove samples, so the same sum of weights as with none means the same.
        weights = (each.statistics.get("gridded_weight", 0.0) for each in (psf, residual))
        if gains_of(psf) or not math.isclose(*weights, rel_tol=_SAME_WEIGHT):
            number = 1 + sum(each.name.startswith("psf") for each in outcomes)
            latest = next((each.series for each in outcomes[::-1] if each.series), "")
            self.make_psf(f"psf-{number}", residual.data, gains, latest)

    def expire_old_images(self, series: str = "") -> None:
        """Mark the oldest images that the run can no longer need for deletion, once it holds too
        many.

        A branch begins from the end of a series. Going back may undo the last round, or all those
        from the quietest on, and then needs the major cycle before. Gains always stay.
        """
        sound = self.history.kept_finished_steps
        if not (self.rounds and self.history.outcomes[-1].finished):
            return
        models = [each for each in sound if each.kind == "model"]
        ends = {(each.series, each.kind): each for each in sound}.values()
        needed = {*ends, *models[-2:], *models[: models.index(self._lowest_noise_round())][-1:]}
        starts = [*map(sound.index, models), len(sound)]
        held = [sound[start:stop] for start, stop in pairwise(starts) if not sound[start].expired]
        begun = {each.series for each in self.history.outcomes} | {series}
        begun |= set() if self.without_gains else {FINAL}
        kept = len(begun - {""}) + len(self.stages) + SPARE_MAJOR_CYCLES
        spare = [major_cycle for major_cycle in held if needed.isdisjoint(major_cycle)]
        for major_cycle in spare[: max(len(held) - kept, 0)]:
            for each in major_cycle:
                each.expired = "image" in each.operation.makes

    # What has been found so far

    def _data_for(self, stage: SelfcalStage) -> Dataset:
        return self.thinned if self.thinned and stage.cycle.thin else self.settings.data

    @property
    def _finished_solves(self) -> list[StepOutcome]:
        return [
            e
            for e in self.history.kept_finished_steps
            if isinstance(e.operation, Solve | ResidualAndSolve)
        ]

    def _lowest_noise_round(self) -> StepOutcome:
        """Return the round that found the least noise, in as much of the data as the last saw."""
        rounds = self.rounds
        alike = (each for each in rounds if each.data.thin == rounds[-1].data.thin)
        return min(alike, key=lambda each: each.statistics["noise"])

    def _round_measuring_uncalibrated(self) -> StepOutcome | None:
        """Return the round that followed the clean without gains, and so measured its residual."""
        for before, after in pairwise(self.history.outcomes):
            if before.name == f"gains-{UNCALIBRATED}" and after.kind == "model" and after.finished:
                return after
        return None


def _is_empty(round: StepOutcome) -> bool:
    return not (round.statistics["iterations"] or round.statistics["model_flux"])


def _has_stalled(rounds: list[StepOutcome]) -> bool:
    """Return whether the last three rounds of cleaning have stopped lowering the noise.

    A model that is made afresh may swing, and is still improving while its peak falls.
    """
    if len(rounds) < 3:
        return False
    first, middle, last = (each.statistics for each in rounds[-3:])
    afresh = minor_cycle_settings_of(rounds[-1]).afresh
    noises = [each["noise"] for each in ((first, last) if afresh else (first, middle, last))]
    return max(noises) < STALLED * min(noises) and not (afresh and 2 * last["peak"] < first["peak"])


def _thermal_noise_by_thinning(rounds: list[StepOutcome]) -> float:
    """Estimate the thermal noise from the last round on thinned data and the first on all of them.

    Return 0 unless the model had settled.
    """
    for (earlier, thin), whole in zip(pairwise(rounds), rounds[2:], strict=False):
        noises = [each.statistics["noise"] for each in (earlier, thin, whole)]
        changes = earlier.data.thin and thin.data.thin and not whole.data.thin
        if changes and noises[0] < _STEADY * noises[1]:
            less, more = (each.data.observation.accepted.weight_sum for each in (thin, whole))
            return thermal_noise(noises[1], noises[2], float(more / less))
    return 0.0
