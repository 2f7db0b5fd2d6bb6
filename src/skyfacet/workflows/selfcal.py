"""The workflow of self-calibration: cycles that clean and solve in turn. See docs/selfcal.md."""

import math
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field, replace
from itertools import dropwhile, islice, pairwise, takewhile
from typing import Any, NamedTuple

from skyfacet.operations import (
    Copy,
    Density,
    Invert,
    MeasureOutliers,
    MinorCycle,
    Residual,
    ResidualAndSolve,
    Solve,
)
from skyfacet.operations.base import Dataset, Input, Operation
from skyfacet.operations.solve import Solver
from skyfacet.science.calibration import safeguards
from skyfacet.science.calibration.selfcal import (
    FEW_OUTLIERS,
    FINAL,
    FINAL_CLEANING,
    UNCALIBRATED,
    WANTED_SNR,
    Cycle,
    intervals_to_join,
)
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

FULL_READS = 3
"""The reads of all the data that thinned cycles leave room for: two solve, and one applies."""

LARGE_CHANGE = 0.6
"""The first gains are refined again before any image is made, while a step changes them by more
than this many radians."""

DAMPED_STEP = 0.7
"""The share of a refinement that is made, unless it is the first. A pass gives the same
residual to the gains and to cleaning. An error that both can remove is then removed twice, and
with whole steps it would change its sign for ever."""

MIN_BRIGHTNESS = 0.2
"""If the data have less of the brightness of a user's model, it gives only the first gains.
Cleaning would have more to take out of it than to put into an empty one."""

NOISY = 1.2
"""A small observation is read beyond its limit while its residual is this far above the noise."""

_UNREJECTED = "residual-unrejected"
_CORRECTED_DIRTY = f"residual-{FINAL}-0"
_REWEIGHED = "residual-reweighted"
_SKY_AMONG_OUTLIERS = (
    "No outliers are left out of the image, because they add up to a source, as a spectral line or "
    "a flare does. Flag any interference first."
)

_MAX_FIRST_REFINEMENTS = 4
_NO_STEP = 1e-6
_SHALLOW_GAIN, _DEEP_GAIN = 0.8, 0.95  # of the rms: a major cycle that leaves more ends its cycle
_SHALLOW_END = 10.0  # sigmas: a cycle before the last ends once it has cleaned this deep
_SAME_WEIGHT = 1e-9  # relative: the same weights may be summed in another order
_NEARLY_SAME_WEIGHT = 0.01  # a major cycle corrects what a PSF as near as this gets wrong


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


class MajorCycle(NamedTuple):
    """One turn of the loop: a round of minor cycles, a solve and a residual."""

    stage: SelfcalStage
    place: int  # within its cycle, from 0

    @property
    def label(self) -> str:
        return f"{self.stage.series}-{self.place + 1}"

    @property
    def chance(self) -> float:
        return CHANCE_OF_ANOTHER**self.place


@dataclass(frozen=True, kw_only=True)
class SelfCalibrate(Clean):
    """Calibrate the data against their own image, and then clean them with the last gains."""

    stages: tuple[SelfcalStage, ...]
    outliers: float = 0.0  # their threshold in every pass, as for `Invert`
    thinned: Dataset | None = None  # a sample of the data, for the cycles that may use one
    first_image: str = "dirty"  # the name of the dirty image from which the cycles begin
    whole_dirty: bool = False  # that is of the sample, so all the data are imaged before it
    reweighs_model: bool = False  # see `restore`; false only if an earlier version began the run
    renews_density: bool = False
    """Whether the final weights leave out what the gains flag. It is false if they need no density,
    or if an earlier version began the run."""
    is_strict: bool = False
    """Whether all the safeguards hold. A run that an earlier version began keeps its own steps."""
    max_reads: float | None = None  # of all the visibilities, by all the passes together
    limit_is_firm: bool = True
    """If not, there is no limit. Earlier versions set one, which gives way to a noisy image."""
    comparison: SelfcalStage | None = None
    """The solve that follows a clean without gains. Without one, no comparison is made."""
    anchored: bool = False  # a model that the user gave, and not the data, says where the sky is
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
    unjudged: bool = False
    """Whether a branch must hold those gains against cleaning alone, as its parent had yet to."""
    given_model: Input | None = None  # the user's, with which such a parent began
    given_model_id: str | None = None  # by which a branch of this branch finds it

    @property
    def compares(self) -> bool:
        """Whether the gains must prove themselves better than cleaning alone."""
        return bool(self.comparison) or self.unjudged

    @property
    def may_begin_again(self) -> bool:
        """Only a request can choose a sample and a limit on reads, and earlier ones did harm."""
        return self.is_strict or not self.thinned

    def renewed(self) -> "SelfCalibrate":
        renews = self.weighting.needs_density
        return replace(self, is_strict=True, reweighs_model=True, renews_density=renews)

    def steps(self, history: StepHistory) -> None:
        run = SelfCalibrator(self, history)
        run.begin()
        while run.stages:
            for major_cycle in run.next_cycle():
                round = run.clean(major_cycle)
                if not run.accepts(round):
                    break
                is_last = run.has_converged(round, major_cycle)
                if not run.solve_and_subtract(major_cycle, is_last) or is_last:
                    break
            if run.cleans_alone_first:  # the first solves found no clear errors
                run.clean_without_gains()
            elif run.is_leaving_its_sample:
                run.screen_outliers()
                run.keep_the_better_image(is_last=False)
        run.screen_outliers()
        if not run.without_gains:
            run.drop_doubtful_model()
            run.reweigh_residual(reads=2)  # or else the final clean's one pass does it
            run.major_cycles(FINAL, CHANCE_OF_ANOTHER)
        run.keep_the_better_image(is_last=True)
        run.end_with_a_model()

    def aliases(self, history: StepHistory) -> dict[str, str]:
        residuals = [each for each in history.kept_finished_steps if each.kind == "image"]
        gains = gains_of(residuals[-1]) if residuals else None
        return super().aliases(history) | ({"gains": gains.step} if gains and gains.step else {})

    def max_bytes(self, forecast: list[StepOutcome]) -> int:
        """Return the quota that the run reserves, allowing for old images that will be deleted.

        See `expire_old_images`. One more is being written, and the PSF may be made again.
        A run that is compared with cleaning alone keeps that too, and what it has discarded.
        Flagged gains can add a residual, and densities with their PSFs: see `_require_psf`.
        """
        models = [each for each in forecast if each.kind == "model"]
        expiring = models[len({each.series for each in models}) + SPARE_MAJOR_CYCLES + 1 :]
        image = next(each.stored_bytes for each in forecast if each.kind == "image")
        freed = sum(each.stored_bytes + image for each in expiring)
        usual = super().max_bytes(forecast) - freed + 2 * image
        weights = image + sum(each.stored_bytes for each in forecast if each.kind == "density")
        passes = sum(each.cycle.cleaning.nmiter for each in self.stages) + FULL_READS
        again = image + weights * int(min(passes, self.max_reads or 1))
        return usual * (3 if self.compares else 1) + again * self.renews_density


class SelfCalibrator(Cleaner):
    """The logic and state of self-calibration, during one replay of its workflow."""

    settings: SelfCalibrate

    def __init__(self, settings: SelfCalibrate, history: StepHistory) -> None:
        super().__init__(settings, history)
        self.stages = list(settings.stages)
        """The cycles that have yet to begin."""
        self.thinned = settings.thinned
        """The thinned data for early cycles, or None once every step must read all the data."""
        self.compares = settings.compares
        """Whether the gains have yet to be held against cleaning alone."""
        self.judges_sample = bool(settings.thinned) and settings.limit_is_firm
        """Whether that is done on the thinned data, since all of them cannot be read so often."""
        self.may_start_again = self.compares and not (
            self.judges_sample or settings.branch or settings.model
        )
        """Whether the first cycle is under way, and is left out if its gains are in doubt."""
        self.cleans_alone_first = self.may_start_again
        """Whether cleaning alone follows the first cycle, as it does unless errors are clear."""
        self.alone: list[StepOutcome] = []
        """The steps of cleaning alone, once it has been done."""
        self.warnings_of_alone: list[str] = []
        """Its warnings, if it came after the cycles. They are given only with its image."""
        self.outliers, self.has_screened = settings.outliers, settings.screened
        """The threshold of outliers in images, and whether they have been searched for sky."""
        self.max_reads = settings.max_reads or math.inf
        self.pooling = 1
        """How many solution intervals an adaptive solve joins."""
        self.without_gains = False
        """Whether the run ends with the image of cleaning alone."""
        self.starts_afresh = False
        """Whether the model holds large errors or is out of place, and so is to be made again."""
        self.amplitudes_wait = False
        """Whether amplitudes were tried early, and must now wait for a complete model."""
        self.out_of_reads = False
        """Whether the limit on reads has cut the final clean short."""

    # The steps of the loop

    def begin(self) -> None:
        """Make the weights, the PSF and the dirty image, and the residual of any first model."""
        settings, data = self.settings, self.thinned or self.settings.data
        if settings.weighting.needs_density:
            density = Density(weighting=settings.weighting)
            self.density = self.run("density", density, settings.data).result
        images = {"dirty": settings.data} if settings.whole_dirty else {}
        for place, (name, own) in enumerate((images | {settings.first_image: data}).items()):
            self._require_psf(own, "")
            precision = None if place else own.precision  # the first chooses the kernel for all
            self.run(name, replace(self.imaging(own, subtracts=False), precision=precision), own)
        data = self._data_for(self.stages[0]) if self.stages else settings.data
        if series := settings.branch:
            copies = settings.copies
            self.run(f"model-{series}", *copies[f"model-{series}"], series)
            if f"gains-{series}" in copies:
                self.gains = self.run(f"gains-{series}", *copies[f"gains-{series}"], series).result
            self.make_residual(f"residual-{series}", data, series)
        elif settings.model:
            series = self.stages[0].series if self.stages else FINAL
            if self.stages:
                self._find_first_gains(MajorCycle(self.stages[0], -1), is_last=False)
            if self._scale_of_bright_model:
                self.settings = replace(settings, model=None, given_model=settings.model)
            self.make_residual(f"residual-{series}-0", data, series)

    def next_cycle(self) -> Iterator[MajorCycle]:
        stage = self.stages.pop(0)
        self.may_start_again &= stage is self.settings.stages[0]
        data = self._data_for(stage)
        fits = data.thin or self._may_read(2) or not self.settings.limit_is_firm
        return (MajorCycle(stage, place) for place in range(stage.cycle.cleaning.nmiter * fits))

    def clean(self, major_cycle: MajorCycle) -> StepOutcome:
        """Add a round of minor cycles on the latest residual."""
        stage, cleaning = major_cycle.stage, major_cycle.stage.cycle.cleaning
        if self.starts_afresh and gains_of(self.residual):
            cleaning, self.starts_afresh = replace(cleaning, afresh=True, negative=False), False
        self.update_psf(stage.series)
        lag, chance = 1 + stage.cycle.fused, min(major_cycle.chance, 1)
        return self.minor_cycle(major_cycle.label, cleaning, stage.series, chance, lag)

    def accepts(self, round: StepOutcome) -> bool:
        """Check a round of minor cycles for divergence, and return whether its cycle goes on."""
        if not round.finished:
            return True
        found = round.statistics
        if found.get("nothing_to_gain"):
            return False
        if _is_empty(round) and self.cleans_alone_first:  # deeper cleaning may yet find a source
            return self._leave_out_first_cycle()
        if _is_empty(round) and round.data.thin:  # and so may all the data
            self.stages, self.thinned = self.stages[-1:], None
            return not self.stages
        best = self._lowest_noise_round()
        if (rise := found["noise"] / (best.statistics["noise"] or 1)) > NOISIER:
            cause = f"it diverged, and the noise rose {rise:.1f} times"
            return self._roll_back(best, cause, "longer intervals or a lower --mgain")
        if _is_empty(round):
            return self._roll_back(round, "no source is bright enough", "a lower auto_mask")
        return True

    def has_converged(self, round: StepOutcome, major_cycle: MajorCycle) -> bool:
        """Return whether the major cycle that this round begins is the last of its cycle."""
        stage, data = major_cycle.stage, self._data_for(major_cycle.stage)
        if major_cycle.place == stage.cycle.cleaning.nmiter - 1:
            return True
        if round.finished and _is_empty(round):
            return False
        # After this pass, the next must leave room for those of the later cycles.
        later = sum(self._share(self._data_for(each)) for each in self.stages if each.cycle.thin)
        kept = FULL_READS + later if data.thin else 1
        if not self._may_read(2 * self._share(data) + kept) and not self._needs_more(data):
            return True
        if not round.finished or round.discarded or round.data.thin != data.thin:
            return False  # the cycle has yet to see its own data
        if round is self._round_measuring_uncalibrated():
            return False
        rounds = self.comparable_rounds(round)
        if not stage.solver.refinement:
            return bool(round.statistics["converged"]) or _has_stalled(rounds)
        is_shallow = any(each.cycle.thin == stage.cycle.thin for each in self.stages)
        if self.amplitudes_wait and not (is_shallow or self._amplitudes_in_use):
            return False
        return _has_little_to_gain(rounds, self._finished_solves, is_shallow)

    def solve_and_subtract(self, major_cycle: MajorCycle, is_last: bool) -> bool:
        """Solve against the new model, and image its residual. Return whether the cycle goes on."""
        stage, label, chance = major_cycle.stage, major_cycle.label, major_cycle.chance
        data, fused, rounds = self._data_for(stage), stage.cycle.fused, self.rounds
        if not self.model:  # every round has been discarded
            return True
        solves = not (rounds and rounds[-1] is self.history.outcomes[-1] and _is_empty(rounds[-1]))
        starts = stage.solver.refinement and not self._has_solved
        if solves and starts and (data.thin or self._may_read(FULL_READS)):
            if not self._find_first_gains(major_cycle, is_last):
                return False
            solves = fused
        if solves:
            solver = self._solver_for(major_cycle)
            solve = self._add_solve_step(major_cycle, solver, fused=fused)
            if solve.finished and not self._accept_solve(solve, stage, is_last):
                return False
        if not (solves and fused):
            self.make_residual(f"residual-{label}", data, stage.series, chance)
        return True

    def clean_without_gains(self) -> None:
        """Clean deeply and solve against that model, to see whether the data need gains at all."""
        stage, first = self.settings.comparison, self._first_round
        assert stage
        self.cleans_alone_first = self.may_start_again = False
        self._clean_alone(self.settings.data, SELDOM)
        rounds = [each for each in self.alone if each.kind == "model" and each.finished]
        if rounds and self.stages and self.outliers and _has_bright_outliers(first, rounds[0]):
            self.history.rename(self.restore(), "uncalibrated-image")  # which measures its residual
            self._switch_to([])  # the model is mostly of them, so the cycles must make their own
            return
        if rounds and _is_empty(rounds[-1]):
            self._end_without_gains("no source is bright enough")
            return
        if not self.model:  # every round has been discarded
            self._end_without_gains("cleaning diverged before it had a model to solve against")
            return
        major_cycle = MajorCycle(stage, 0)
        solver = self._solver_for(major_cycle)
        solve = self._add_solve_step(major_cycle, solver, f"gains-{UNCALIBRATED}")
        self.alone.append(solve)
        if not solve.finished:
            return
        found, usable = solve.statistics, has_enough_unflagged_gains(solve.statistics)
        can_lengthen = self._lengthen_intervals(solve, stage)
        rms = self.rounds[-1].statistics["rms"] if self.rounds else 0.0
        if usable and not safeguards.calibration_may_help(found, rms, self._thermal_noise):
            self._end_without_gains(
                "the gains that it found are no larger than their own uncertainty"
            )
        elif not (usable or can_lengthen):
            self._end_without_gains(describe_flagging(found))
        else:
            if usable and found.get("outside_sources") and self._doubt_of_positions(found):
                self._keep_only_sources(major_cycle, solver)
            elif usable:
                self._apply_gains(solve)
            self.starts_afresh = usable and safeguards.errors_are_large(found)
            if not self.starts_afresh:  # so the deep model will do
                self.stages = self.stages[-1:]

    def _keep_only_sources(self, major_cycle: MajorCycle, solver: Solver) -> None:
        """Find the sources outside the image again, without the gains that have followed them."""
        assert solver.refinement
        still = replace(solver, refinement=replace(solver.refinement, step=_NO_STEP))
        self.gains = self._add_solve_step(major_cycle, still, f"gains-{UNCALIBRATED}-2").result

    def screen_outliers(self) -> None:
        """Stop rejecting outliers if a source is among them, as a spectral line or a flare is.

        Without gains nothing is rejected. The solves leave outliers out in either case.
        """
        if self.has_screened or self.without_gains or not self.outliers:
            return
        self.has_screened = True
        if not self.history.outcomes[-1].finished:
            return
        if not self.gains and self.compares:  # so it will end with cleaning alone
            return
        if self.gains and not self._finds_sky_among_outliers():
            return
        self.outliers = 0.0
        self.make_residual(_UNREJECTED, self.residual.data, self._latest_series)

    def drop_doubtful_model(self) -> None:
        """Have the final clean begin from the dirty image, unless the cycles have plainly worked.

        Their model holds what was fitted to errors, to a sample or to data without their outliers.
        That lies mostly where no baseline does, so no later round can see or remove it. Its many
        rounds would also pass for good gains. Begun again, the clean differs from cleaning alone
        only by the gains. It must have the rounds and the reads for that.
        """
        settings, data = self.settings, self.settings.data
        if not (self.history.outcomes[-1].finished and self.gains):
            return
        alone = sum(each.series == UNCALIBRATED for each in self.rounds)
        needed = min(alone + 1, FINAL_CLEANING.nmiter) if alone else FINAL_CLEANING.nmiter
        has_room = needed <= settings.cleaning.nmiter and self._may_read(needed)
        if has_room and self._model_is_doubtful(alone):
            self._require_psf(data, FINAL)
            self.run(_CORRECTED_DIRTY, self.imaging(data, subtracts=False), data, FINAL)

    def reweigh_residual(self, reads: int) -> None:
        """Make the residual again if its density does not suit its gains, and `reads` are left."""
        residual, outcomes = self.residual, self.history.outcomes
        if residual.data.thin or self._suits(self.density_of(residual), gains_of(residual)):
            return
        if self._may_read(reads):
            made = sum(each.name.startswith(_REWEIGHED) for each in outcomes)
            name = f"{_REWEIGHED}-{made + 1}".removesuffix("-1")
            self.make_residual(name, self.settings.data, FINAL)

    def keep_the_better_image(self, is_last: bool) -> None:
        """Restore. If the gains do not improve on cleaning alone, go back to its image.

        Args:
            is_last: Whether this ends the run, or only its cycles on thinned data.
        """
        if not (is_last or self.history.outcomes[-1].finished):
            return
        image = self._restore_beside_rival() if self.compares else self.restore()
        if not is_last:
            self.history.rename(image, "thin-image")
        if not image.finished:
            return
        if self.compares and not self._has_cleaned_alone and not self._is_plainly_better(image):
            self.history.rename(image, "first-image")
            self._clean_alone_afterwards()
            self.keep_the_better_image(is_last)
            return
        if reason := self.compares and self._reason_to_roll_back(image):
            self.history.rename(image, "calibrated-image")
            self._end_without_gains(reason)
            image = self.restore() if is_last else image
        self.compares = False
        if is_last and image.finished:
            self._warn_if_noisy(image)
            self.expire_old_images()

    @property
    def is_leaving_its_sample(self) -> bool:
        """Whether thinned cycles have ended, whose gains are to be judged on the same data."""
        more = any(self._data_for(each).thin for each in self.stages)
        return self.compares and self.judges_sample and self.residual.data.thin and not more

    def _warn_if_noisy(self, image: StepOutcome) -> None:
        figures = self._figures_of_gains | {"rejected_fraction": 0} | self.residual.statistics
        figures |= {"thermal_noise": self._thermal_noise or 0}
        if warning := safeguards.thermal_warning(image.statistics, figures, self.out_of_reads):
            self.history.warnings.append(warning)

    def _finds_sky_among_outliers(self) -> bool:
        """Image the outliers, of the thinned data if there are any, unless they are only noise."""
        sample = self.settings.thinned if True in self.psfs else None
        rejected = self.residual.statistics.get("rejected_fraction", 0)
        noise = (
            self.rounds[-1].statistics["noise"] if self.rounds else self.settings.inherited_noise
        )
        if not (self.rounds or noise) or rejected <= (0 if sample else FEW_OUTLIERS):
            return False
        data = sample or self.residual.data
        measure = MeasureOutliers(**vars(self.imaging(data)))
        step = self.run("outliers", measure, data, self._latest_series)
        if step.finished and safeguards.outliers_hold_sky(step.statistics, noise, data.pixels):
            self.history.warnings.append(_SKY_AMONG_OUTLIERS)
            return True
        return False

    # Holding the gains against cleaning alone

    def _clean_alone_afterwards(self) -> None:
        """Set the cycles aside, clean and restore without gains, and come back to them."""
        data, gains, calibrated = self.residual.data, self.gains, self._switch_to([])
        warnings, self.history.warnings = self.history.warnings, self.warnings_of_alone
        self._clean_alone(data)
        self.history.rename(self.restore(), "uncalibrated-image")
        self.history.warnings, self.gains = warnings, gains
        self.alone = [each for each in self._switch_to(calibrated) if each.series == UNCALIBRATED]

    def _clean_alone(self, data: Dataset, chance: float = 1.0) -> None:
        """Clean as `Clean` does, with no gains, no outliers and no limit on reads."""
        rejecting, limit, begun = self.outliers, self.max_reads, len(self.history.outcomes)
        self.gains, self.outliers, self.max_reads = None, 0.0, math.inf
        if self.settings.outliers or self.residual.data.thin != data.thin or self.model:
            self._require_psf(data, UNCALIBRATED)
            dirty = self.imaging(data, subtracts=False)
            self.run(f"residual-{UNCALIBRATED}-0", dirty, data, UNCALIBRATED, chance)
        self.major_cycles(UNCALIBRATED, chance, data)
        self.alone = [each for each in self.history.outcomes[begun:] if not each.discarded]
        self.outliers = rejecting
        self.max_reads = limit if self.settings.limit_is_firm else math.inf

    def _switch_to(self, steps: list[StepOutcome]) -> list[StepOutcome]:
        """Go on from these steps, and discard all others since the dirty image. Return those."""
        later = list(dropwhile(lambda each: not each.series, self.history.outcomes))
        left = [each for each in later if not each.discarded]
        for each in later:
            each.discarded = each not in steps
        kept = (each for each in self.history.outcomes if each.kind == "psf" and not each.discarded)
        self.psfs = {each.data.thin: each for each in kept}
        return left

    def _restore_beside_rival(self) -> StepOutcome:
        """Restore, and compare the sources with those of cleaning alone, or of its first round.

        They are also compared with those of any model that the user gave.
        """
        models, residuals = ([e for e in self.alone if e.kind == k] for k in ("model", "image"))
        first, measure = self._first_round, self._measure_of_alone
        rival: dict[str, Any] = {}
        if measure and models and residuals:
            rival = {"rival_model": models[-1].result, "rival_residual": residuals[-1].result}
            rival["rival_rms"] = measure.statistics["rms"]
        elif first and not (self._has_cleaned_alone or self.settings.anchored):
            rival = {"rival_model": first.result}
        return self.restore(**rival, given_model=self.settings.model or self.settings.given_model)

    def _is_plainly_better(self, image: StepOutcome) -> bool:
        """Return whether the gains have corrected errors that cleaning alone could not bear."""
        is_in_doubt = not self.settings.anchored and self._stops_above_the_noise(image)
        return not is_in_doubt and self._has_clear_gains(image)

    def _has_clear_gains(self, image: StepOutcome) -> bool:
        solve = self._figures_of_gains
        if not solve or self._sky_may_vary or self._gains_wander:
            return False
        if self.settings.anchored:
            return safeguards.errors_are_clear(solve) and safeguards.model_confirms(
                image.statistics
            )
        # A branch's first model was made with gains, and so cannot show what they have lost.
        if self.settings.unjudged or self._doubt_of_positions(solve):
            return False
        if safeguards.could_catch_a_far_source(solve):
            return False
        keeps_sources = image.statistics.get("flux_lost", 0) < safeguards.MAX_FLUX_LOST
        return keeps_sources and safeguards.errors_are_clear(solve)

    def _stops_above_the_noise(self, image: StepOutcome) -> bool:
        """Return whether the final clean has ended by itself, and left more than the noise.

        Cleaning alone may then leave less, however true the gains are.
        """
        settings, rounds = self.settings, sum(each.series == FINAL for each in self.rounds)
        is_free = not self.judges_sample and rounds < settings.cleaning.nmiter
        return settings.is_strict and is_free and not self._is_at_the_noise(image)

    def _reason_to_roll_back(self, image: StepOutcome) -> str | None:
        solve, measure = self._figures_of_gains, self._measure_of_alone
        if not self._has_cleaned_alone:
            return None
        if not (gains_of(self.residual) and measure):
            return "its last cycle had no gains worth applying"
        if self._gains_wander:
            return "its gains did not settle beside the sources outside the image"
        found, doubt = image.statistics, self._doubt_of_positions(solve)
        if doubt and not self.settings.anchored:
            return doubt
        if doubt and not safeguards.model_vouches(found):
            return f"{doubt}, and the given model does not bear them out"
        if doubt:  # the sources have moved to where the model has them, and are not lost
            found = found | {"flux_lost": 0, "flux_invented": 0}
        varies = _SKY_AMONG_OUTLIERS in self.history.warnings or self._solve_saw_sky_vary
        solve = self._with_sidelobe(solve)
        depth = sum(isinstance(each.operation, Residual) for each in self.alone)
        deeper = (each.statistics for each in self.rounds if each.series == FINAL)
        as_deep = next(islice(deeper, depth, None), None)
        doubted = self.settings.inherits_doubt or has_doubted(e.name for e in self.history.outcomes)
        figures = measure.statistics, found, solve
        noisy = self.settings.is_strict and not self._cycles_reached_the_noise
        came_first = any(each.name == "first-image" for each in self.history.outcomes)
        dimmed = self.settings.is_strict and came_first and self._has_clear_gains(image)
        return safeguards.reason_to_roll_back(*figures, varies, as_deep, doubted, noisy, dimmed)

    def _doubt_of_positions(self, solve: dict[str, float]) -> str | None:
        if not solve:
            return None
        return safeguards.reason_to_doubt_positions(self._with_sidelobe(solve), self._is_centred)

    def _with_sidelobe(self, solve: dict[str, float]) -> dict[str, float]:
        last = self.rounds[-1].statistics if self.rounds else {}
        return solve | {"sidelobe": last.get("sidelobe", 0)}

    # What cleaning asks of self-calibration

    def may_read_again(self) -> bool:
        needed = self.residual.data.thin or self._needs_more(self.settings.data)
        self.out_of_reads = not (self._may_read(1) or needed)
        return not self.out_of_reads

    def is_conclusive(self, round: StepOutcome) -> bool:
        own_data = round.series == UNCALIBRATED or not round.data.thin
        return own_data and round is not self._round_measuring_uncalibrated()

    def restore(self, **rival: Any) -> StepOutcome:
        """Restore, after a round that cleans nothing if the model is still that of thinned data.

        A model's first plane is its mean over the band by the weights of the residual that was
        cleaned. That round takes it again by those of all the data, as the restored image does.
        """
        self.reweigh_residual(reads=1)
        settings, model = self.settings, self.history.latest("model")
        is_stale = model and model.data.thin and not self.residual.data.thin and self.model
        if settings.reweighs_model and settings.band_edges and is_stale:
            self.update_psf(None)
            cleaning, survey = settings.cleaning, self._survey_of_residual()
            idle = MinorCycle(**survey, cleaning=cleaning, iterations_done=cleaning.niter)
            made = sum((e.kind, e.series) == ("model", FINAL) for e in self.history.outcomes)
            self.run(f"model-{FINAL}-{made + 1}", idle, self._cleaning_dataset(), FINAL)
        return super().restore(**rival)

    def has_diverged(self, round: StepOutcome, after: StepOutcome) -> bool:
        """New gains may rightly raise the peak, which is no divergence if the noise has fallen.

        They can only bare what the model had absorbed, so the dirty image's peak is still a limit.
        """
        names = {each.operation.inputs["residual"] for each in (round, after)}
        gains = {gains_of(each) for each in self.history.outcomes if each.name in names}
        is_quieter = len(gains) > 1 and after.statistics["noise"] < round.statistics["noise"]
        highest = max([round, *self.rounds[:1]], key=lambda each: each.statistics["peak"])
        return super().has_diverged(highest if is_quieter else round, after)

    def noise_floor(self, cleaning: Cleaning, series: str, solves: bool) -> NoiseFloor | None:
        """Return the evidence for skipping the next round of cleaning, or None if there is none.

        Only a residual of all the data counts, with its latest gains, and cleaned as deeply.
        """
        residual, rounds = self.residual, self.rounds
        if not (rounds and residual.finished and gains_of(residual)) or residual.data.thin:
            return None
        if residual.name in (_UNREJECTED, _CORRECTED_DIRTY):  # it holds sources anew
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
        # With few channels, the estimate is too high until the model is complete.
        thermal = self._thermal_noise if self.settings.thinned else None
        return NoiseFloor(found["noise"], found["peak"], deep, thermal or 0)

    # Solving

    def _find_first_gains(self, major_cycle: MajorCycle, is_last: bool) -> bool:
        """Solve in passes of their own, until the gains are near enough to make an image with.

        Return whether the cycle goes on.
        """
        stage, solver = major_cycle.stage, self._solver_for(major_cycle)
        solve = self._add_solve_step(major_cycle, stage.starter or solver)
        if solve.finished and not self._accept_solve(solve, stage, is_last):
            return False
        for number in range(2, 2 + _MAX_FIRST_REFINEMENTS * bool(solver.refinement)):
            change = solve.statistics.get("change", math.inf) if solve.finished else math.inf
            affordable = self._may_read(self._share(solve.data) + FULL_READS)
            if number == 2 and self._scale_of_bright_model:  # which the first solve did not know
                change = math.inf
            if change < LARGE_CHANGE or (number > 2 and not solve.finished) or not affordable:
                break
            name = f"gains-{major_cycle.label}-{number}"
            solve = self._add_solve_step(major_cycle, self._solver_for(major_cycle), name)
            if solve.finished and not self._accept_solve(solve, stage, is_last):
                return False
        return True

    def _solver_for(self, major_cycle: MajorCycle) -> Solver:
        """Choose what to solve for, by how good the model has become."""
        stage, rounds, solves = major_cycle.stage, self.rounds, self._finished_solves
        complete = stage.series == UNCALIBRATED or self._model_is_complete
        in_use = self._amplitudes_in_use
        if not (refinement := stage.solver.refinement):
            pooling = self.pooling if stage.cycle.adaptive else 1
            return replace(
                stage.solver, pooling=pooling, model_complete=complete, amplitudes_in_use=in_use
            )
        if rounds and not self.amplitudes_wait:
            depth = rounds[-1].statistics["threshold"] / (rounds[0].statistics["peak"] or 1)
            complete |= depth < safeguards.SHALLOW_ENOUGH
        # Each search sees deeper than the last, as the residual falls.
        searches = major_cycle.place in (0, 2) or _has_found_outside_sources(solves)
        mature = len(rounds) > 2 or stage.series == UNCALIBRATED or bool(self.settings.branch)
        refinement = replace(
            refinement,
            model_moves=stage.series != UNCALIBRATED,
            holds_sky=not (self.settings.anchored or self.settings.branch or self._is_centred),
            directions=refinement.directions * mature,
            regions=refinement.regions if mature else (),
            search=refinement.search and searches and (mature or len(rounds) > 1),
            step=DAMPED_STEP if any("change" in each.statistics for each in solves) else 1,
        )
        in_use |= bool(self.settings.branch)
        solver = replace(stage.solver, refinement=refinement, scale=self._scale_of_bright_model)
        return replace(solver, model_complete=complete, amplitudes_in_use=in_use)

    def _add_solve_step(
        self, major_cycle: MajorCycle, solver: Solver, name: str = "", fused: bool = False
    ) -> StepOutcome:
        series, label = major_cycle.stage.series, major_cycle.label
        data = self._data_for(major_cycle.stage)
        chance = SELDOM if series == UNCALIBRATED else min(major_cycle.chance, 1)
        if fused:
            self._require_psf(data, series)
            both = ResidualAndSolve(**vars(self.imaging(data)), solver=solver)
            return self.run(f"residual-{label}", both, data, series, chance)
        outliers = self.settings.outliers
        alone = Solve(model=self.model, solver=solver, gains=self.gains, outliers=outliers)
        return self.run(name or f"gains-{label}", alone, data, series, chance)

    def _accept_solve(self, solve: StepOutcome, stage: SelfcalStage, last: bool) -> bool:
        """Apply a solve's gains if they are good, or else give the next solve more data.

        Return whether the cycle goes on.
        """
        found, usable = solve.statistics, has_enough_unflagged_gains(solve.statistics)
        # Slight phases can lead no model astray, and thinned cycles cost little. So those make
        # their own model, since that of cleaning alone would keep some of the errors.
        is_slight = solve.data.thin and found["phase_rms"] <= safeguards.CLEAR_PHASE_DEGREES
        goes_on = usable and (is_slight or safeguards.errors_are_clear(found))
        unclear = self.cleans_alone_first and not goes_on
        only_starts = stage.solver.refinement and "change" not in found  # and finds no delays
        doubted = self.may_start_again and not only_starts and self._doubt_of_positions(found)
        if unclear or doubted:
            self._lengthen_intervals(solve, stage)
            return self._leave_out_first_cycle()
        self.cleans_alone_first = False
        if only_starts:
            self.gains = solve.result if usable and safeguards.errors_are_clear(found) else None
            self.starts_afresh = bool(self.gains and self.rounds and found.get("moved_sky"))
            return True
        if self._has_doubtful_amplitudes(solve, stage):
            self.amplitudes_wait = True
        elif usable:
            self._apply_gains(solve)
        is_faint = found["snr"] < WANTED_SNR and not stage.solver.refinement
        if solve.data.thin and (is_faint or not usable):
            self.thinned = None
            return True
        tries_left = not last or any(each.cycle.adaptive for each in self.stages)
        if (self._lengthen_intervals(solve, stage) and tries_left) or usable:
            return True
        model = self.history.latest("model")
        return self._roll_back(
            model or solve, describe_flagging(found), "longer intervals or fewer bands"
        )

    def _has_doubtful_amplitudes(self, solve: StepOutcome, stage: SelfcalStage) -> bool:
        """Return whether a refinement has begun amplitudes that its model does not support."""
        found, cautious = solve.statistics, stage.cycle.calibration.cautious
        if not (stage.solver.refinement and cautious and found["amplitudes_applied"]):
            return False
        supported = self._amplitudes_in_use or self._model_is_complete or self.settings.branch
        return not supported and found["amplitude_significance"] < safeguards.CLEAR_AMPLITUDES

    def _apply_gains(self, solve: StepOutcome) -> None:
        self.gains = solve.result if safeguards.worth_applying(solve.statistics) else None

    def _lengthen_intervals(self, solve: StepOutcome, stage: SelfcalStage) -> bool:
        """Lengthen the solution intervals if a solve's signal to noise is low.

        Return whether they have grown.
        """
        found, before = solve.statistics, self.pooling
        if stage.cycle.adaptive and not stage.solver.refinement:
            self.pooling = min(
                intervals_to_join(found["snr"], before), before * int(found["times"])
            )
        return self.pooling > before

    # Going back. Each of these returns whether the present cycle goes on.

    def _leave_out_first_cycle(self) -> bool:
        self._switch_to([])
        self.thinned, self.cleans_alone_first, self.starts_afresh = None, True, False
        return False

    def _roll_back(self, first: StepOutcome, cause: str, remedy: str) -> bool:
        """Go back to the residual before `first`, and from there straight to the final clean.

        If the data were thinned then that may be the cause, so the cycles go on with all of them.
        """
        last, sound = self.history.outcomes[-1], self.history.kept_finished_steps
        earlier = reversed(sound[: sound.index(first)])
        good = next(each for each in earlier if each.kind == "image" and not each.expired)
        if not gains_of(good) and self._has_cleaned_alone:
            return self._end_without_gains(f"in cycle {last.series} {cause}")
        models = (each for each in sound[sound.index(good) :] if each.kind == "model")
        self.history.discard_from(next(models, first))  # a user's model is no step
        self.gains = gains_of(good)
        kept = f"the gains of {self.gains.step}" if self.gains else "no gains"
        if last.data.thin:
            self.thinned = None
            warning = (
                f"Thinning stopped in cycle {last.series}, because {cause}. "
                f"Self-calibration goes on from {good.name}, with {kept} and all the data."
            )
        else:
            self.stages, self.cleans_alone_first = [], False
            warning = (
                f"Self-calibration stopped in cycle {last.series}, because {cause}. The final "
                f"clean goes on from {good.name}, with {kept}: try {remedy}."
            )
        self.history.warnings.append(warning)
        return last.data.thin

    def _end_without_gains(self, reason: str) -> bool:
        self._switch_to(self.alone)
        self.stages, self.gains, self.outliers, self.compares = [], None, 0.0, False
        self.without_gains = (
            not self.residual.data.thin
        )  # or else all the data are yet to be cleaned
        self.history.warnings.append(
            f"Self-calibration has left the data as they are, because {reason}. "
            "The image is that of cleaning alone."
        )
        self.history.warnings += self.warnings_of_alone
        return False

    # Before each step

    def run(
        self, name: str, operation: Operation, data: Dataset, series: str = "", chance: float = 1.0
    ) -> StepOutcome:
        self.expire_old_images(series)
        operation, data = self.settings.copies.get(name, (operation, data))
        return super().run(name, operation, data, series, chance)

    def imaging(self, data: Dataset, subtracts: bool = True) -> Invert:
        operation = replace(super().imaging(data), outliers=self.outliers)
        return operation if subtracts else Invert(**vars(replace(operation, model=None)))

    def make_residual(self, name: str, data: Dataset, series: str, chance: float = 1.0) -> None:
        self._require_psf(data, series)
        super().make_residual(name, data, series, chance)

    def _require_psf(self, data: Dataset, series: str) -> None:
        """Make the first PSF of these data. That of all of them waits until the gains are known.

        The final clean gets the density of the samples that its gains keep, and a PSF by that. So
        does every pass over all the data under a limit on reads, since the run may end with any.
        """
        settings, outcomes, psf = self.settings, self.history.outcomes, self.psfs.get(data.thin)
        density = self.density_of(psf) if psf and not psf.discarded else self.density
        may_be_last = not data.thin and (series == FINAL or settings.max_reads)
        if renews := may_be_last and not self._suits(density, self.gains):
            density = self.density
            if self._has_flags(self.gains):
                name = f"density-{1 + sum(each.kind == 'density' for each in outcomes)}"
                operation = Density(weighting=settings.weighting, gains=self.gains)
                density = self.run(name, operation, settings.data, series).result
        if renews or not psf or psf.discarded:
            name = "thin-psf" if data.thin else "psf"
            taken = any(e.name == name for e in outcomes) or (renews and name in settings.copies)
            self.make_psf(self._new_psf_name if taken else name, data, self.gains, series, density)

    def _suits(self, density: Input | None, gains: Input | None) -> bool:
        """Return whether a density is known to count just the samples that these gains keep."""
        if not self.settings.renews_density:
            return True
        if not self._has_flags(gains):
            return density == self.density
        made = next(each.operation for each in self.history.outcomes if each.result == density)
        return isinstance(made, Density) and made.gains == gains

    def _has_flags(self, gains: Input | None) -> bool:
        """Return whether gains take samples away, by their solve or by an image made with them.

        A solve counts no flag for an antenna that it had no data for, as below its `min_uv`.
        """
        if not gains:
            return False
        done = [each for each in self.history.outcomes if each.finished and not each.is_coarse]
        own = (e.statistics for e in done if e.reads_visibilities and e.result == gains)
        if next(own, self.settings.inherited_figures).get("flagged_fraction", 1):
            return True
        alike = [e for e in done if e.kind == "image" and self.density_of(e) == self.density]
        full = {each.data.thin: _weight_of(each) for each in alike[::-1] if not gains_of(each)}
        kept = ((_weight_of(e), full.get(e.data.thin, 0)) for e in alike if gains_of(e) == gains)
        return any(some < (1 - _SAME_WEIGHT) * every for some, every in kept)

    def update_psf(self, series: str | None) -> None:
        """Make the PSF again if flagged gains have taken samples out of the residual.

        The final clean and the restoring beam get exactly the PSF of the samples that are kept.
        """
        residual, outcomes = self.residual, self.history.outcomes
        psf, gains = self.psfs.get(residual.data.thin), gains_of(residual)
        if not (psf and outcomes[-1].finished):
            return
        density = self.density_of(residual)
        has_its_density = density == self.density_of(psf)  # unless the run has gone back
        if has_its_density and gains_of(psf) == gains:
            return
        is_final = series is None or (series == FINAL and gains == self.gains)
        weights = _weight_of(psf), _weight_of(residual)
        tolerance = _SAME_WEIGHT if is_final else _NEARLY_SAME_WEIGHT
        if not (has_its_density and math.isclose(*weights, rel_tol=tolerance)):
            self.make_psf(self._new_psf_name, residual.data, gains, self._latest_series, density)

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
        psfs = {each for each in ends if each.kind == "psf"}  # which stay without their major cycle
        needed = {*ends, *models[-2:], *models[: models.index(self._lowest_noise_round())][-1:]}
        needed -= psfs
        needed |= set(models[:1] if self.compares else ())  # the rival of `_restore_beside_rival`
        starts = [*map(sound.index, models), len(sound)]
        held = [sound[start:stop] for start, stop in pairwise(starts) if not sound[start].expired]
        begun = {each.series for each in self.history.outcomes} | {series}
        begun |= set() if self.without_gains else {FINAL}
        kept = len(begun - {""}) + len(self.stages) + SPARE_MAJOR_CYCLES
        spare = [major_cycle for major_cycle in held if needed.isdisjoint(major_cycle)]
        for major_cycle in spare[: max(len(held) - kept, 0)]:
            for each in major_cycle:
                is_needed = each.name == "psf" or each in (*psfs, *self.psfs.values())
                each.expired = "image" in each.operation.makes and not is_needed

    # What has been found so far

    @property
    def model(self) -> Input | None:
        """The present model. Cleaning alone begins with none, as does a clean that begins again."""
        kept = (e for e in self.history.outcomes[::-1] if not e.discarded)
        latest = next((e for e in kept if e.kind == "model" or e.name == _CORRECTED_DIRTY), None)
        if latest is None:
            return None if self._has_cleaned_alone else super().model
        # A run without cycles has a first residual of that name, which is of the user's model.
        begins_again = isinstance(latest.operation, Invert) and latest.operation.model is None
        return None if begins_again else super().model

    @property
    def _scale_of_bright_model(self) -> float | None:
        """The factor that a user's model needs, if the last step has found it far too bright."""
        last, given = self.history.outcomes[-1], self.settings.model
        if not (last.finished and isinstance(last.operation, Solve)):
            return None
        keeps_flux_scale = all(each.cycle.calibration.normalise for each in self.settings.stages)
        scale = last.statistics.get("brightness", 1.0)
        is_bright = last.operation.model == given and scale < MIN_BRIGHTNESS
        return scale if is_bright and keeps_flux_scale else None

    @property
    def _has_cleaned_alone(self) -> bool:
        return any(each.series == UNCALIBRATED for each in self.history.outcomes)

    def _data_for(self, stage: SelfcalStage) -> Dataset:
        return self.thinned if self.thinned and stage.cycle.thin else self.settings.data

    def _share(self, data: Dataset) -> float:
        """Return the share of all the visibilities that a pass over these data reads."""
        some, everything = (each.observation.accepted for each in (data, self.settings.data))
        return some.visibilities / everything.visibilities

    def _may_read(self, more: float) -> bool:
        passes = (each for each in self.history.outcomes if each.reads_visibilities)
        reads = sum(self._share(each.data) for each in passes if not each.is_coarse)
        return reads + more <= self.max_reads

    def _needs_more(self, data: Dataset) -> bool:
        """Return whether a limit on reads should give way, to bring these data to their noise."""
        if self.settings.limit_is_firm or not (self.rounds and self._thermal_noise):
            return False
        last = self.rounds[-1]
        return last.data.thin == data.thin and last.statistics["rms"] > NOISY * self._thermal_noise

    @property
    def _thermal_noise(self) -> float | None:
        """The estimate for the data of the present residual, in Jy/beam."""
        residual, outcomes = self.residual, self.history.outcomes
        earlier = outcomes[: outcomes.index(residual) + 1]
        alike = (
            e.statistics for e in earlier[::-1] if e.finished and e.data.thin == residual.data.thin
        )
        return next((each["thermal_noise"] for each in alike if "thermal_noise" in each), None)

    def _is_at_the_noise(self, step: StepOutcome) -> bool:
        return safeguards.is_at_the_noise(step.statistics, self._thermal_noise)

    @property
    def _cycles_reached_the_noise(self) -> bool:
        """Whether they did so without their outliers. A branch with none is taken to have.

        With few channels, a line raises the estimate of the thermal noise. The true noise is no
        more than what cleaning alone has left, so that is a second limit.
        """
        own = [each for each in self.rounds if each.series not in (FINAL, UNCALIBRATED)]
        alone = self._round_measuring_uncalibrated()
        limits = self._thermal_noise, alone.statistics["rms"] if alone else None
        return not own or all(safeguards.is_at_the_noise(own[-1].statistics, e) for e in limits)

    def _model_is_doubtful(self, alone: int) -> bool:
        """Return whether the cycles' model may be worse than one that is made from nothing.

        Args:
            alone: The number of rounds of cleaning alone from which it has grown.
        """
        settings, solve = self.settings, self._figures_of_gains
        has_gaussians = bool(settings.cleaning.multiscale)
        if not settings.is_strict:
            rejected = self.residual.statistics.get("rejected_fraction", 0)
            is_odd = self.residual.name == _UNREJECTED or rejected > safeguards.MUCH_INTERFERENCE
            has_room = 0 < alone < settings.cleaning.nmiter and self._may_read(alone + 1)
            return has_room and has_gaussians and not is_odd
        varies = self._sky_may_vary
        if not alone:
            if not self.compares or settings.model or settings.branch:  # the user has chosen it
                return False
            if solve and safeguards.errors_are_clear(solve):
                return varies
        return varies or has_gaussians or not self._cycles_reached_the_noise

    @property
    def _model_is_complete(self) -> bool:
        deep = takewhile(lambda each: minor_cycle_settings_of(each).negative, self.rounds[::-1])
        return safeguards.model_is_complete([each.statistics["model_flux"] for each in deep][::-1])

    @property
    def _amplitudes_in_use(self) -> bool:
        applied = (each for each in self._finished_solves if each.result == self.gains)
        return any(each.statistics["amplitudes_applied"] for each in applied)

    @property
    def _sky_may_vary(self) -> bool:
        """Whether there may be a line or a flare, among the outliers or too faint to be one."""
        return self.outliers != self.settings.outliers or self._solve_saw_sky_vary

    @property
    def _solve_saw_sky_vary(self) -> bool:
        """The solves of earlier versions do not say, so their runs keep their steps."""
        return bool(self._figures_of_gains.get("varying_sources"))

    @property
    def _gains_wander(self) -> bool:
        own = (each.statistics for each in self._finished_solves)
        return safeguards.gains_wander([*self.settings.inherited_solves, *own])

    @property
    def _is_centred(self) -> bool:
        """Whether the antennas' delays have shown where the sky lies."""
        solves = self.settings.inherited_figures, *(e.statistics for e in self._finished_solves)
        return any(each.get("moved_sky") for each in solves)

    @property
    def _latest_series(self) -> str:
        return next((each.series for each in self.history.outcomes[::-1] if each.series), "")

    @property
    def _new_psf_name(self) -> str:
        return f"psf-{1 + sum(each.kind == 'psf' for each in self.history.outcomes)}"

    @property
    def _has_solved(self) -> bool:
        kept = (each for each in self.history.outcomes if not each.discarded)
        return any("gains" in each.operation.makes for each in kept)

    @property
    def _finished_solves(self) -> list[StepOutcome]:
        return [
            e
            for e in self.history.kept_finished_steps
            if isinstance(e.operation, Solve | ResidualAndSolve)
        ]

    @property
    def _figures_of_gains(self) -> dict[str, float]:
        """The statistics of the solve whose gains corrected the present residual, if any."""
        gains = gains_of(self.residual)
        solves = (each.statistics for each in self._finished_solves if each.result == gains)
        return next(solves, self.settings.inherited_figures if gains else {})

    @property
    def _first_round(self) -> StepOutcome | None:
        """The run's first model, which was made without gains unless the run was given some."""
        first = next((each for each in self.history.outcomes if each.kind == "model"), None)
        return first if first and first.finished else None

    @property
    def _measure_of_alone(self) -> StepOutcome | None:
        """The step that has measured the last residual of cleaning alone."""
        images = (each.name for each in self.alone[::-1] if each.kind == "image")
        last = next(images, self.settings.first_image)
        readers = (e for e in self.history.outcomes if e.operation.inputs.get("residual") == last)
        first = next((each for each in readers if each.finished), None)
        return self._round_measuring_uncalibrated() or first

    def _lowest_noise_round(self) -> StepOutcome:
        """Return the round that found the least noise, in as much of the data as the last saw."""
        rounds = self.rounds
        alike = (each for each in rounds if each.data.thin == rounds[-1].data.thin)
        return min(alike, key=lambda each: each.statistics["noise"])

    def _round_measuring_uncalibrated(self) -> StepOutcome | None:
        """Return the round that followed the clean without gains, and so measured its residual."""
        for before, after in pairwise(self.history.outcomes):
            is_solve = before.name.startswith(f"gains-{UNCALIBRATED}")
            if is_solve and after.kind == "model" and after.finished:
                return after
        return None


def has_doubted(steps: Iterable[str]) -> bool:
    """Return whether a run's first solves showed no clear errors, by the names of its steps."""
    return f"gains-{UNCALIBRATED}" in steps


def _weight_of(image: StepOutcome) -> float:
    return image.statistics.get("gridded_weight", 0.0)


def _is_empty(round: StepOutcome) -> bool:
    return not (round.statistics["iterations"] or round.statistics["model_flux"])


def _has_bright_outliers(rejecting: StepOutcome | None, keeping: StepOutcome) -> bool:
    """Return whether outliers rule the dirty image, by first rounds without them and with them."""
    if not rejecting or _is_empty(rejecting):
        return False
    return rejecting.statistics["noise"] < _SHALLOW_GAIN * keeping.statistics["noise"]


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


def _has_little_to_gain(
    rounds: list[StepOutcome], solves: list[StepOutcome], is_shallow: bool
) -> bool:
    """Return whether a cycle that refines a chain of gains has stopped improving the residual.

    Args:
        rounds: Its rounds of minor cycles, each of which has measured the residual before it.
        solves: All the run's solves.
        is_shallow: Whether a deeper cycle follows on the same data.
    """
    last = rounds[-1].statistics
    if is_shallow and last["threshold"] < _SHALLOW_END * last["noise"] and len(rounds) > 1:
        return True
    if len(rounds) < 2 or _has_found_outside_sources(solves):
        return False
    if solves and solves[-1].statistics.get("change_significance", 0) > safeguards.STILL_CHANGING:
        return False
    before = rounds[-2].statistics
    gaining = last["rms"] < (_SHALLOW_GAIN if is_shallow else _DEEP_GAIN) * before["rms"]
    # New gains may bare what the model had absorbed, which raises the rms until it is cleaned.
    bared = last["peak"] > 2 * before["peak"] and last["noise"] < _SHALLOW_GAIN * before["noise"]
    return not (gaining or bared or 2 * last["peak"] < before["peak"])


def _has_found_outside_sources(solves: list[StepOutcome]) -> bool:
    """Return whether the last solve found a new source outside the image."""
    counts = [0, 0, *(each.statistics.get("outside_sources", 0) for each in solves)]
    return counts[-1] > counts[-2]
