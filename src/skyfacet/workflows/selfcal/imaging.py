"""Cleaning while the gains change: the PSFs and densities that they need, and the reads left."""

import math
import sys
from dataclasses import dataclass, replace
from itertools import pairwise

from skyfacet.operations import (
    Density,
    InvertAndSurvey,
    MinorCycle,
    Residual,
    ResidualWithShares,
    Solve,
)
from skyfacet.operations.base import Dataset, Input, Operation
from skyfacet.science.calibration.safeguards import (
    AT_THE_NOISE,
    MAX_THERMAL_RATIO,
    STILL_CHANGING,
    is_too_noisy_for_others,
)
from skyfacet.science.calibration.selfcal import FINAL, FLAGGED, LARGE_ARRAY, UNCALIBRATED
from skyfacet.science.deconvolution import Cleaning
from skyfacet.science.deconvolution.finishing import UNKNOWN_FLOOR, NoiseFloor
from skyfacet.workflows.base import StepOutcome
from skyfacet.workflows.candidate import are_alike, cleaning_of, gains_of
from skyfacet.workflows.clean import DIVERGED, NEARLY, Cleaner
from skyfacet.workflows.deltas import shares_of
from skyfacet.workflows.selfcal import screening
from skyfacet.workflows.selfcal.attempt import Attempt, MajorCycle, Verdict
from skyfacet.workflows.selfcal.settings import (
    FULL_READS,
    SelfcalSettings,
    SelfcalStage,
)
from skyfacet.workflows.selfcal.storage import expire_old_images

UNREJECTED = "residual-unrejected"
CORRECTED_DIRTY = f"residual-{FINAL}-0"

SHALLOW_GAIN, DEEP_GAIN = 0.8, 0.95  # of the rms: a major cycle that leaves more has stalled

NOISIER = 3.0
"""New gains may rightly raise the peak, so a cycle is judged by the noise instead: it has diverged
at this many times its lowest. Fused cycles that recovered have swung by up to 2."""

_ERROR_OF_NOISE, _ERROR_OF_THRESHOLD = 2.5, 0.05
"""What a thinned pass may err by, at its worst pixel, if the brightest source is in a corner. It
usually errs by a fifth of that, and later rounds on all the data take that out of the model."""

_NEARLY_AS_DEEP = 1.25  # times the threshold: at 2, faint sources are up to 2.6% too bright
_SAME_WEIGHT = 1e-9  # relative: the same weights may be summed in another order
_NEARLY_SAME_WEIGHT = 0.01  # a major cycle corrects what a PSF as near as this gets wrong


@dataclass(frozen=True)
class Imager(Cleaner[Attempt]):
    """The steps of cleaning, for a run whose gains may flag samples and whose reads are counted."""

    settings: SelfcalSettings

    def dirty_image(self, candidate: Attempt) -> Attempt:
        candidate = candidate if self.settings.weighs_samples else self.weigh(candidate)
        for place, (name, data) in enumerate(self.settings.dirty_images.items()):
            candidate = self.with_psf(candidate, data, "")
            precision = None if place else data.precision  # the first chooses the kernel for all
            dirty = replace(self.imaging(candidate, data), precision=precision)
            if self.settings.surveys and name == self.settings.first_image:
                solver = self.settings.stages[0].solver
                dirty = InvertAndSurvey(
                    **vars(dirty), solver=solver, judges_edge=True, given_model=self.settings.model
                )
            candidate = self.run(candidate, name, dirty, data)
        return candidate

    def run(
        self, candidate: Attempt, name: str, operation: Operation, data: Dataset, series: str = ""
    ) -> Attempt:
        expire_old_images(candidate, self.series_begun | {series})
        operation, data = self.settings.copies.get(name, (operation, data))
        if isinstance(operation, Residual | Solve) and data.thin:
            operation = replace(operation, tolerance=self._steering_tolerance(candidate))
            if isinstance(operation, Residual) and operation.tolerance:
                operation = replace(operation, brightest=_brightest_of(candidate))
        return super().run(candidate, name, operation, data, series)

    def _steering_tolerance(self, attempt: Attempt) -> float:
        """Return the error, over the brightest source, that a thinned residual would hide."""
        rounds = [each.statistics for each in attempt.rounds]
        if not (self.settings.may_steer and rounds) or self.settings.needs_finer(self.history):
            return 0.0
        of_noise = _ERROR_OF_NOISE * (self.thermal_noise(attempt) or 0)
        allowed = max(of_noise, _ERROR_OF_THRESHOLD * rounds[-1]["threshold"])
        return allowed / (_brightest_of(attempt) or math.inf)

    def make_residual(self, candidate: Attempt, name: str, data: Dataset, series: str) -> Attempt:
        candidate = self.with_psf(candidate, data, series)
        imaging = self.imaging(candidate, data)
        is_deep = series not in (UNCALIBRATED, FLAGGED) and isinstance(imaging, Residual)
        if is_deep and imaging.outliers and not data.thin and self.reads_once(candidate):
            imaging = ResidualWithShares(**vars(imaging))
        return self.run(candidate, name, imaging, data, series)

    def forget_below(self, attempt: Attempt, major_cycle: MajorCycle, least: float) -> Attempt:
        """Add a round that only takes the components of under `least` Jy out of the model."""
        stage, name = major_cycle.stage, f"model-{major_cycle.label}"
        attempt = self.ready_to_clean(attempt, stage.series)
        cleaning = replace(stage.cycle.cleaning, threshold=least)
        round = MinorCycle(**self._images(attempt), cleaning=cleaning, forgets=True)
        round = replace(round, lists_for=screening.lists_for(stage, attempt))
        return self.run(attempt, name, round, self._cleaning_dataset(attempt), stage.series)

    # Reads

    def data_for(self, attempt: Attempt, stage: SelfcalStage) -> Dataset:
        return attempt.sample if attempt.sample and stage.cycle.thin else self.settings.data

    def may_read(self, more: float) -> bool:
        """Return whether the limit leaves room for so many more reads of all the data."""
        passes = (e for e in self.history.outcomes if e.reads_visibilities and not e.is_coarse)
        reads = sum(self.settings.share(each.data) for each in passes)
        return reads + more <= (self.settings.max_reads or math.inf)

    def may_read_again(self, image: str) -> bool:
        # After any earlier image, the reads that are left may be those that the last clean needs.
        return not self.settings.max_reads or (image == "image" and self.may_read(1))

    def may_widen(self, attempt: Attempt) -> bool:
        """Return whether the last solves may be those of the wider sample."""
        began_again = any(each.name == CORRECTED_DIRTY for each in attempt.steps)
        has_sample = self.settings.wider and attempt.sample
        is_usual = has_sample and not (began_again or self.settings.needs_finer(self.history))
        return bool(is_usual) and not (attempt.survey or attempt.spared)

    def needs_more_data(self, attempt: Attempt) -> bool:
        """Return whether the last solve was on a sample that is too small for its noise."""
        solve = attempt.solves[-1]
        return is_too_noisy_for_others(solve.statistics, self.settings.share(solve.data))

    def reads_once(self, attempt: Attempt) -> bool:
        """Return whether the model is good enough for one read to judge the outliers for good."""
        return self.may_widen(attempt) and attempt.is_steady

    def _goes_on_by_delta(self, attempt: Attempt) -> bool:
        residual = attempt.residual
        if not (attempt.rounds and isinstance(residual.operation, Residual)):
            return False
        wanted, data = self.imaging(attempt, residual.data), self.settings.data
        suits = self._suits(attempt, wanted.density, attempt.gains)
        is_sure = suits and shares_of(residual) and isinstance(wanted, Residual)
        return bool(is_sure and self.delta_for(attempt, wanted, data))  # type: ignore[arg-type]

    def may_go_on(self, candidate: Attempt, series: str) -> bool:
        if series in (UNCALIBRATED, FLAGGED):
            return self.may_compare(candidate.residual.data, 1)
        return self.may_read(1) or self._goes_on_by_delta(candidate)

    def may_compare(self, data: Dataset, passes: int) -> bool:
        """Return whether cleaning alone may make so many more passes, and leave two whole reads."""
        return self.may_read(passes * self.settings.share(data) + (FULL_READS - 1) * data.thin)

    # When cleaning ends

    def is_conclusive(self, round: StepOutcome) -> bool:
        own_data = round.series == UNCALIBRATED or not round.data.thin
        return own_data and round is not self.round_after_cleaning_alone

    def is_finishing(self, attempt: Attempt) -> bool:
        """Return whether the last round has left a large array only its model to subtract.

        It has found all the data at the noise, has cleaned every source, and the gains are still.
        With so clean a PSF, further rounds only move the last of the residual into the model.
        """
        if not (self._is_large_array(attempt) and attempt.rounds):
            return False
        round, solve, thermal = attempt.rounds[-1], attempt.solves[-1], self.thermal_noise(attempt)
        is_unsolved = solve.data.thin and not (
            self.reads_once(attempt) and self._has_widened(attempt)
        )
        if round.data.thin or is_unsolved or solve.statistics.get("moved_sky") or not thermal:
            return False
        found, sigmas = round.statistics, cleaning_of(round).auto_mask or 0
        return (
            found["rms"] <= AT_THE_NOISE * thermal
            and found["threshold"] <= sigmas * found["noise"]
            and solve.statistics.get("change_significance", math.inf) <= STILL_CHANGING
        )

    def was_gaining(self, attempt: Attempt, rounds: list[StepOutcome]) -> bool:
        """Return whether these rounds ended with a residual that was falling, but above the noise.

        New gains can undo what one more round gains, so a cycle that solves then needs two stalls.
        Thinned cycles do not, since one on all the data follows and must stall too.
        """
        may_count = not attempt.sample or self._has_widened(attempt)
        return may_count and self._was_falling(attempt, rounds)

    def _was_falling(self, attempt: Attempt, rounds: list[StepOutcome]) -> bool:
        if len(rounds) < 2:
            return False
        before, last = (each.statistics["rms"] for each in rounds[-2:])
        return AT_THE_NOISE * (self.thermal_noise(attempt) or math.inf) < last < DEEP_GAIN * before

    def _has_widened(self, attempt: Attempt) -> bool:
        """Return whether the model was cleaned on the wider sample, whose errors fade slowly."""
        return attempt.is_deepening and attempt.sample == self.settings.wider

    def _has_cleaned_deeply(self, attempt: Attempt) -> bool:
        """Return whether all the data have had two rounds, or one that went down to their noise.

        One is not enough once a second has been skipped, and the run has yet gone on.
        """
        rounds = [each for each in attempt.rounds if not each.data.thin]
        if len(rounds) != 1:
            return sum(not each.statistics.get("nothing_to_gain") for each in rounds) > 1
        least = (cleaning_of(rounds[0]).auto_threshold or 0) * (self.thermal_noise(attempt) or 0)
        return rounds[0].statistics["threshold"] <= _NEARLY_AS_DEEP * least

    def _has_swung_up(self, attempt: Attempt) -> bool:
        """Return whether the last round found the rms risen, and well above either noise."""
        before, last = (each.statistics for each in (attempt.rounds[-2:][0], attempt.rounds[-1]))
        noise = max(last["noise"], self.thermal_noise(attempt) or math.inf)
        return last["rms"] > max(before["rms"], MAX_THERMAL_RATIO * noise)

    def _is_large_array(self, attempt: Attempt) -> bool:
        antennas = max((each.statistics.get("antennas", 0) for each in attempt.solves), default=0)
        return bool(self.settings.thinned) and antennas > LARGE_ARRAY

    def has_diverged(self, candidate: Attempt, round: StepOutcome) -> bool:
        """New gains may rightly raise the peak, which is no divergence if the noise has fallen.

        They can only bare what the model had absorbed, so the dirty image's peak is still a limit.
        """
        names = {each.operation.inputs["residual"] for each in (round, candidate.last)}
        gains = {gains_of(each) for each in self.history.outcomes if each.name in names}
        found, first = candidate.last.statistics, candidate.rounds[0].statistics
        is_quieter = len(gains) > 1 and found["noise"] < round.statistics["noise"]
        is_bared = is_quieter and found["peak"] <= DIVERGED * first["peak"]
        return super().has_diverged(candidate, round) and not is_bared

    def noise_floor(
        self, candidate: Attempt, cleaning: Cleaning, series: str, solves: bool
    ) -> NoiseFloor | None:
        """Return the evidence for skipping the next round of cleaning, or None if there is none.

        Only a residual of all the data counts, with its latest gains, and cleaned as deeply.
        """
        residual, rounds = candidate.residual, candidate.rounds
        if not (rounds and gains_of(residual)):
            return None
        if residual.data.thin:
            return self._floor_of_first_sample(candidate) if solves else None
        if residual.name in (UNREJECTED, CORRECTED_DIRTY):  # it holds sources anew
            return None
        has_read_once = self.reads_once(candidate) and all(e.data.thin for e in candidate.solves)
        if not solves and has_read_once and not self._has_cleaned_deeply(candidate):
            return None  # faint sources would be too bright, by what is left of them
        is_gaining = self.was_gaining(candidate, rounds) or self._has_swung_up(candidate)
        if self._has_widened(candidate) and is_gaining and not has_read_once:
            return None  # one round takes only a part of the diffuse flux that a sample has missed
        has_rival = candidate.alone and candidate.verdict is Verdict.PENDING
        if has_rival and any(each.name == CORRECTED_DIRTY for each in candidate.steps):
            return None  # a clean that has begun again must go as deep as cleaning alone did
        applied = {each.series for each in candidate.solves if each is not residual}
        wanted = [series] if solves else [each.series for each in candidate.solves[-1:]]
        before, earlier = rounds[-1], cleaning_of(rounds[-1])
        as_deep = earlier == replace(
            cleaning, nmiter=earlier.nmiter, mgain=earlier.mgain, exact_cycles=earlier.exact_cycles
        )
        if before.data.thin or not as_deep or not applied.issuperset(wanted):
            return None
        found, sigmas = before.statistics, earlier.auto_threshold
        nearly = sigmas and found["threshold"] <= NEARLY * sigmas * found["noise"]
        deep = bool(found["converged"] or found.get("nothing_to_gain") or nearly)
        was_last = len(candidate.rounds_like(before)) >= earlier.nmiter and found["iterations"]
        if solves and self.was_gaining(candidate, candidate.rounds_like(before)):
            deep = False
        if solves and self._has_swung_up(candidate):
            deep = False
        if was_last or found.get("out_of_iterations"):
            deep = False  # a limit ended that cycle, and not the noise
        # With few channels, the estimate is too high until the model is complete.
        thermal = self.thermal_noise(candidate) if self.settings.thinned else None
        # A peak that is harmless if it will not fall is then harmless in any case.
        peak = 0.0 if not solves and self.is_finishing(candidate) else found["peak"]
        if candidate.is_deepening and not has_read_once and self._was_falling(candidate, rounds):
            peak = sys.float_info.max  # no peak counts as stuck while the rms is falling
        return NoiseFloor(found["noise"], peak, deep, thermal or 0)

    def _floor_of_first_sample(self, attempt: Attempt) -> NoiseFloor | None:
        """Return the level at which the last cycle on it may leave a residual to the wider one.

        That one's cycle begins by cleaning the same residual, which saves a pass.
        """
        thermal = self.thermal_noise(attempt)
        if not (thermal and self.may_leave_first_sample(attempt)):
            return None
        return replace(UNKNOWN_FLOOR, thermal_noise=thermal)

    def may_leave_first_sample(self, attempt: Attempt) -> bool:
        """Return whether the wider sample is next, and the gains have settled on the first."""
        is_last = not (attempt.is_deepening or any(each.cycle.thin for each in attempt.stages))
        if not (is_last and attempt.stages and attempt.solves and self.may_widen(attempt)):
            return False
        found = attempt.solves[-1].statistics
        is_still = found.get("change_significance", math.inf) <= STILL_CHANGING
        is_news = found.get("moved_sky") or attempt.has_found_outside_source
        waits = attempt.amplitudes_wait and not attempt.has_amplitudes
        has_more = is_news or waits or screening.are_unsettled(self.settings, attempt)
        return is_still and not has_more

    # Weights that leave out what the gains flag

    def with_psf(self, attempt: Attempt, data: Dataset, series: str) -> Attempt:
        """Make the first PSF of these data. That of all of them waits until the gains are known.

        The final clean gets the density of the samples that its gains keep, and a PSF by that. So
        does every pass over all the data of a large array, or under a limit on reads, since the run
        may end with any.
        """
        settings, psf = self.settings, attempt.psf(data)
        plain = self._plain_density(attempt, data)
        density = attempt.density_of(psf) if psf else plain
        lacks_one = settings.weighting.needs_density and not density
        is_large = self._is_large_array(attempt) or self.reads_once(attempt)
        may_be_last = series == FINAL or settings.max_reads or is_large
        renews = may_be_last and not data.thin
        renews = renews and (lacks_one or not self._suits(attempt, density, attempt.gains))
        if psf and not renews:
            return attempt
        density, gains = plain, None
        if renews and self._has_flags(attempt, attempt.gains):
            gains = attempt.gains
        if gains or (settings.weighting.needs_density and not plain):
            name = self._numbered("density") if gains else self._name_for("density", data)
            operation = Density(weighting=settings.weighting, gains=gains)
            attempt = self.run(attempt, name, operation, data, series)
            density = attempt.last.result
        name = self._name_for("psf", data)
        if renews and name in settings.copies:
            name = self._numbered("psf")
        return self.make_psf(attempt, name, data, attempt.gains, series, density)

    def _plain_density(self, attempt: Attempt, data: Dataset) -> Input | None:
        """Return the density for these data that takes no account of gains, if it has been made."""
        if not self.settings.weighs_samples:
            return attempt.first_density
        plain = (e for e in attempt.steps if e.kind == "density" and not e.operation.inputs)
        return next((each.result for each in plain if are_alike(each.data, data)), None)

    def reweighed(self, attempt: Attempt, reads: int) -> Attempt:
        """Make the residual again if its density does not suit its gains, and `reads` are left."""
        residual = attempt.residual
        suits = self._suits(attempt, attempt.density_of(residual), gains_of(residual))
        if residual.data.thin or suits or not self.may_read(reads):
            return attempt
        name = self.history.unused("residual-reweighted")
        return self.make_residual(attempt, name, self.settings.data, FINAL)

    def ready_to_clean(self, candidate: Attempt, series: str | None) -> Attempt:
        """Make the PSF fit the residual. Before restoring, make the weights and the model fit too.

        A model's first plane is its mean over the band by the weights of the residual that was
        cleaned. If that was thinned, an idle round takes the mean by those of all the data.
        """
        if series is not None:
            is_final = series == FINAL and gains_of(candidate.residual) == candidate.gains
            return self._with_psf_of_residual(candidate, is_final)
        candidate = self.reweighed(candidate, reads=1)
        candidate = self._with_psf_of_residual(candidate, exactly=not candidate.residual.data.thin)
        models = [each for each in candidate.steps if each.result == candidate.model]
        is_stale = models and models[0].data.thin and not candidate.residual.data.thin
        if not (self.settings.band_edges and is_stale):
            return candidate
        made = sum((e.kind, e.series) == ("model", FINAL) for e in self.history.outcomes)
        return self.idle_round(candidate, f"model-{FINAL}-{made + 1}", FINAL)

    def _with_psf_of_residual(self, attempt: Attempt, exactly: bool) -> Attempt:
        """Make the PSF again if flagged gains have taken samples out of the residual."""
        residual = attempt.residual
        psf, gains = attempt.psf(residual.data), gains_of(residual)
        assert psf
        density, tolerance = attempt.density_of(residual), _NEARLY_SAME_WEIGHT
        if exactly:
            tolerance = _SAME_WEIGHT
        as_heavy = math.isclose(_weight_of(psf), _weight_of(residual), rel_tol=tolerance)
        if density == attempt.density_of(psf) and (gains_of(psf) == gains or as_heavy):
            return attempt
        name, series = self._numbered("psf"), self.latest_series
        return self.make_psf(attempt, name, residual.data, gains, series, density)

    def _suits(self, attempt: Attempt, density: Input | None, gains: Input | None) -> bool:
        """Return whether a density is known to count just the samples that these gains keep."""
        if not (density and self._has_flags(attempt, gains)):
            return density == self._plain_density(attempt, self.settings.data)
        made = next(each.operation for each in self.history.outcomes if each.result == density)
        if not isinstance(made, Density):
            return False
        solves = (each for each in self.history.outcomes if each.result in (made.gains, gains))
        digests = [each.statistics.get("flag_digest") for each in solves]
        return made.gains == gains or (len(digests) == 2 and digests[0] == digests[1] is not None)

    def _has_flags(self, attempt: Attempt, gains: Input | None) -> bool:
        """Return whether gains take samples away, by their solve or by an image made with them.

        A solve counts no flag for an antenna that it had no data for, as below its `min_uv`. An
        image shows whether that had samples, but under a limit on reads it may come too late.
        """
        if not gains:
            return False
        done = [each for each in self.history.outcomes if not each.is_coarse]
        own = (
            e.statistics for e in done if e.result == gains and e.name not in self.settings.copies
        )
        solve = next(own, self.settings.inherited_figures)
        may_have = self.settings.max_reads and solve.get("unsolved_fraction")
        if solve.get("flagged_fraction", 1) or may_have:
            return True
        plain = [self._plain_density(attempt, e) for e in self.settings.dirty_images.values()]
        plain.append(self._plain_density(attempt, self.settings.data))
        alike = [e for e in done if e.kind == "image" and attempt.density_of(e) in plain]
        full = {each.data.thin: _weight_of(each) for each in alike[::-1] if not gains_of(each)}
        kept = ((_weight_of(e), full.get(e.data.thin, 0)) for e in alike if gains_of(e) == gains)
        return any(some < (1 - _SAME_WEIGHT) * every for some, every in kept)

    def _name_for(self, kind: str, data: Dataset) -> str:
        name = f"thin-{kind}" if data.thin else kind
        return self._numbered(kind) if self.history.has(name) else name

    def _numbered(self, kind: str) -> str:
        return f"{kind}-{1 + sum(each.kind == kind for each in self.history.outcomes)}"

    # What the run has measured, in steps that it has kept or not

    def thermal_noise(self, attempt: Attempt) -> float | None:
        """Return the estimate for the data of the present residual, in Jy/beam."""
        residual, outcomes = attempt.residual, self.history.outcomes
        earlier = outcomes[: outcomes.index(residual) + 1]
        alike = (e.statistics for e in earlier[::-1] if are_alike(e.data, residual.data))
        return next((each["thermal_noise"] for each in alike if "thermal_noise" in each), None)

    @property
    def series_begun(self) -> set[str]:
        return {each.series for each in self.history.outcomes}

    @property
    def first_model(self) -> StepOutcome | None:
        """It was made without gains, unless the run was given some."""
        return next((each for each in self.history.outcomes if each.kind == "model"), None)

    @property
    def round_after_cleaning_alone(self) -> StepOutcome | None:
        """The first round of cycles that go on from cleaning alone, whose residual it measured."""
        for before, after in pairwise(e for e in self.history.outcomes if e.kind != "survey"):
            if before.name.startswith(f"gains-{UNCALIBRATED}") and after.kind == "model":
                return after
        return None


def _brightest_of(attempt: Attempt) -> float:
    """Return the highest peak that its rounds of minor cycles have seen, in Jy/beam."""
    rounds = (each.statistics for each in attempt.rounds)
    return max(max(each["peak"], each["dynamic_range"] * each["noise"]) for each in rounds)


def _weight_of(image: StepOutcome) -> float:
    return image.statistics.get("gridded_weight", 0.0)
