"""The workflow of CLEAN: major cycles of a minor cycle and a residual pass, and then restoring."""

import math
from dataclasses import dataclass, replace
from itertools import pairwise
from typing import Any, Generic, TypeVar

from skyfacet.data.warnings import RunWarning
from skyfacet.operations import (
    Delta,
    Density,
    Invert,
    MeasureOutliers,
    MinorCycle,
    Psf,
    Residual,
    ResidualWithShares,
    Restore,
)
from skyfacet.operations.base import Dataset, Input, Operation
from skyfacet.operations.extend import EXTENDED, Extend
from skyfacet.science.calibration.selfcal import CONTINUUM
from skyfacet.science.deconvolution import MAX_ITERATIONS, Cleaning
from skyfacet.science.deconvolution.finishing import UNKNOWN_FLOOR, NoiseFloor, chance_peak
from skyfacet.science.noise_map import CleaningDepth
from skyfacet.science.weighting import NATURAL, Weighting
from skyfacet.store import Ref
from skyfacet.workflows.base import StepHistory, StepOutcome, Workflow, finer_of
from skyfacet.workflows.candidate import Candidate, cleaning_of, gains_of, is_empty
from skyfacet.workflows.deltas import as_delta
from skyfacet.workflows.exactness import FinalErrors, read_again
from skyfacet.workflows.forecast import CLEANING, Forecaster, label_of
from skyfacet.workflows.image import invert_or_residual

DIVERGED = 2.0
"""A major cycle has diverged if it leaves a peak this many times the one that it began with."""

NOISIER = 1.2
"""A whole clean has diverged if it ends with this many times the rms that an earlier major cycle
left, and with a higher peak."""

NEARLY = 2.0
"""Within this factor, a round has reached its automatic threshold. Among many pixels, the peaks of
the noise keep it from ever doing so exactly."""

OVERSHOT = 1.25
"""A clean goes on if its residual has over this many times the user's threshold, although the minor
cycles had reached that. They only estimate the residual, by a PSF that is cut off or sheared."""

_BEFORE_EXTENDING = "unextended-image"
_CONFUSED = RunWarning(
    "confused",
    "Sources fill the image, so the automatic thresholds took them for noise, and nothing was "
    "cleaned. Narrow the beam with --weight briggs:0, or use a larger --size.",
)

C = TypeVar("C", bound=Candidate)


class _UnfinishedError(Exception):
    """Ends a replay at the first step that has not finished, so that no decision lacks figures."""

    def __init__(self, candidate: Candidate) -> None:
        self.candidate = candidate


@dataclass(frozen=True, kw_only=True)
class Clean(Workflow):
    """Deconvolve one image. One plan serves every pass, so all residuals have the same tiles."""

    data: Dataset
    cleaning_plan: Ref  # for the steps that clean and restore
    cleaning: Cleaning
    weighting: Weighting = NATURAL
    mask: Input | None = None
    model: Input | None = None  # to begin with
    gains: Input | None = None
    band_edges: tuple[float, ...] = ()  # Hz, of the sub-bands that minor cycles join
    inherits_finer: bool = False  # its dirty image is a copy of one that needed a finer kernel
    span_with_lines: tuple[float, float] | None = None  # Hz, if they lie beyond the other channels
    given_spectra: Input | None = None  # the part of the starting model that holds in those lines
    earlier_terms: int = 1  # that other runs have fitted to the rest of it
    given_terms: int = 1  # of the whole starting model
    outliers: float = 0.0  # their threshold in every pass, as for `Invert`
    tests_outliers: bool = False  # first, against the starting model, and keeps any that are sky
    starts_deltas: bool = False  # the starting model has the form of those that rounds write
    may_steer: bool = False  # by coarse kernels on a sample, and by deltas in place of reads

    def needs_finer(self, history: StepHistory) -> bool:
        """Return whether the dirty image needed a finer kernel, as every later image then does."""
        return self.inherits_finer or any(each.is_coarse for each in history.outcomes)

    def steps(self, history: StepHistory) -> None:
        try:
            candidate = _with_any_shortfall(self.recipe(history))
            candidate = Cleaner[Candidate](self, history).with_extended_model(candidate)
        except _UnfinishedError as stop:
            candidate = stop.candidate
            ahead = Forecaster(history, self.band_edges, candidate.gains, self.may_steer)
            self.forecast(ahead, candidate)
            if extend := self.extending(ahead.under_way, ahead.under_way, 0.0):
                ahead.expect(EXTENDED, extend, self.data)
                ahead.image(self.cleaning, self.data, _BEFORE_EXTENDING)
        history.warnings += candidate.warnings
        planes = self.given_terms + (self.given_terms > 1)
        for each in history.outcomes:
            if isinstance(each.operation, MinorCycle):  # which keeps the terms that it does not fit
                planes = max(planes, each.operation.planes)
                each.inherited_planes = planes - each.operation.planes
            each.discarded = each.finished and each not in candidate.steps + candidate.beside

    def recipe(self, history: StepHistory) -> Candidate:
        """Take the run's steps in turn, and return the candidate whose image it gives."""
        cleaner = self.cleaner(history)
        candidate = Candidate(model=self.model, gains=self.gains, outliers=self.outliers)
        if self.tests_outliers:
            test = MeasureOutliers.beside(self.model, self.gains, self.outliers)
            candidate = cleaner.run(candidate, "outliers", test, self.data)
            candidate = replace(candidate, spared=candidate.last.result)
        candidate = cleaner.dirty_image(candidate)
        candidate = cleaner.major_cycles(candidate, CLEANING, self.data)
        return cleaner.with_a_model(cleaner.no_worse_than_before(cleaner.restore(candidate)))

    def cleaner(self, history: StepHistory) -> "Cleaner[Candidate]":
        return Cleaner[Candidate](self, history)

    def forecast(self, ahead: Forecaster, candidate: Candidate) -> None:
        """Add the steps that are likely to follow the one under way."""
        ahead.expect("psf", Psf(band_edges=self.band_edges), self.data)
        ahead.expect("dirty", Invert(band_edges=self.band_edges), self.data)
        if all(each.kind != "restored" for each in ahead.history.outcomes):
            ahead.major_cycles(CLEANING, self.cleaning, self.data)
        ahead.image(self.cleaning, self.data)

    def extending(self, round: StepOutcome, residual: StepOutcome, noise: float) -> Extend | None:
        """Return the operation that carries a model to the lines. A flat one has no slope."""
        terms = self.cleaning.terms_for(self.band_edges)
        if not (self.span_with_lines and terms > 1):
            return None
        return Extend(
            model=round.result,
            given=self.given_spectra,
            terms=max(terms, self.earlier_terms),
            noise=noise,
            fitted_to=residual.result,
            span=self.span_with_lines,
        )

    def share_done(self, history: StepHistory) -> float:
        done = sum(each.effort for each in history.outcomes if each.finished and not each.is_coarse)
        return done / (done + sum(each.effort * each.chance for each in history.forecast))

    def aliases(self, history: StepHistory) -> dict[str, str]:
        roles = {"model": "model", "image": "residual"}
        aliases = {"alpha": f"image:{len(self.band_edges)}"} if self.band_edges else {}
        return aliases | {
            CONTINUUM if each.series == CONTINUUM else roles[each.kind]: each.name
            for each in history.kept_finished_steps
            if each.kind in roles
        }


@dataclass(frozen=True)
class Cleaner(Generic[C]):
    """The steps of cleaning. Each method takes a candidate, and returns the one that follows."""

    settings: Clean
    history: StepHistory

    def dirty_image(self, candidate: C) -> C:
        """Make the weights, the PSF and the dirty image."""
        data = self.settings.data
        candidate = self.make_psf(self.weigh(candidate), "psf", data, candidate.gains)
        dirty = replace(self.imaging(candidate, data), precision=data.precision)
        return self.run(candidate, "dirty", dirty, data)

    def major_cycles(
        self,
        candidate: C,
        series: str,
        data: Dataset,
        cleaning: Cleaning | None = None,
        places: range | None = None,
    ) -> C:
        """Clean with fixed gains, until the residual converges or diverges.

        By default it has the final clean's settings, and makes all the series' major cycles.
        Given the `places` of some rounds, it ends with one of those, which has measured the last
        residual. The caller must then image what that round has changed.
        """
        cleaning, allowed = cleaning or self.settings.cleaning, 0.0
        for place in places or range(cleaning.nmiter):
            if not self.may_go_on(candidate, series):
                break
            label = label_of(series, place)
            candidate = self.minor_cycle(candidate, label, cleaning, series, allowed_peak=allowed)
            round, found = candidate.last, candidate.last.statistics
            if found.get("nothing_to_gain"):
                break
            if round.data.thin == data.thin:  # or else this series has yet to see its own data
                before = candidate.rounds_like(round)[-2:][0]
                if self.has_diverged(candidate, before):
                    return _without_diverged(candidate, before)
                changed = found["iterations"] or found.get("converted")
                if not changed and gains_of(candidate.residual) == candidate.gains:
                    break
            if places and place == places[-1]:
                break
            candidate = self.make_residual(candidate, f"residual-{label}", data, series)
            has_converged = found["converged"] and self.is_conclusive(round)
            if has_converged and not (_claims_threshold(round) or places):
                break
            is_claimed = has_converged and _claims_threshold(round)
            allowed = _allowed_peak(round, found["noise"]) if is_claimed else 0.0
        return candidate

    def restore(self, candidate: C, name: str = "image", **rival: Any) -> C:
        """Restore the image, and compare it with any `rival`: see `Restore`.

        That step measures the last major cycle, and if that diverged, the one before is restored.
        """
        candidate = self.ready_to_clean(candidate, None)
        gains, cleaning = gains_of(candidate.residual), self.settings.cleaning
        restore = Restore(**self._images(candidate), cleaning=cleaning, gains=gains, **rival)
        found = [each.statistics for each in candidate.rounds if each.statistics["iterations"]]
        rounds = (CleaningDepth(e["noise"], e.get("threshold", 0.0)) for e in found)
        restore = replace(restore, rounds=tuple(rounds))
        candidate = self.run(candidate, name, restore, self._cleaning_dataset(candidate))
        last = next(each for each in reversed(self.history.outcomes) if each.kind == "model")
        if last in candidate.rounds and not last.data.thin and self.has_diverged(candidate, last):
            self.history.rename(candidate.last, "diverged-image")
            return self.restore(_without_diverged(candidate, last), name, **rival)
        exact = self._with_exact_residual(candidate) if self.may_read_again(name) else None
        return self.restore(exact, name, **rival) if exact else candidate

    def may_read_again(self, image: str) -> bool:
        """Return whether a read may be spent on the accuracy of the restored image of this name."""
        return True

    def _with_exact_residual(self, restored: C) -> C | None:
        """Make a restored image's residual again, if it may have missed its accuracy."""
        errors, residual = FinalErrors.of(restored), restored.residual
        data, wanted = residual.data, residual.data.precision
        if not wanted or errors.worst <= wanted.wanted:
            return None
        if errors.of_model > wanted.wanted or self.settings.needs_finer(self.history):
            data = finer_of(data) or data
        assert data.precision
        if (reached := errors.of_model * data.precision.kernel / wanted.kernel) > wanted.wanted:
            self.history.warn_of_accuracy("The residual", reached)
            if data is residual.data and errors.inherited <= wanted.wanted:
                return None
        self.history.rename(restored.last, "inexact-image")
        name, read = self.history.unused("residual-exact"), read_again(restored, data.precision)
        candidate = replace(restored, steps=restored.steps[:-1])
        return self.run(candidate, name, read, data, residual.series)

    def no_worse_than_before(self, restored: C) -> C:
        """If the residual has grown slowly, restore again from the major cycle that left least."""
        best, found = quietest_of(self.history.outcomes), restored.last.statistics
        if not best or best not in restored.rounds or found["peak"] <= best.statistics["peak"]:
            return restored
        thermal = restored.before(best).residual.statistics.get("thermal_noise", 0)
        if found["rms"] <= NOISIER * max(best.statistics["rms"], thermal):
            return restored
        self.history.rename(restored.last, "noisier-image")
        return self.restore(_without_diverged(restored, best))

    def with_a_model(self, restored: C) -> C:
        """If every round was discarded, add one that cleans nothing, and restore again after it.

        It holds the starting model, or an empty one.
        """
        if restored.rounds:
            return restored
        image = restored.last
        self.history.rename(image, "modelless-image")
        candidate = self.idle_round(restored, "model-0", self.latest_series)
        return self.run(candidate, "image", image.operation, image.data)

    def with_extended_model(self, restored: C) -> C:
        """Add the model that `--subtract` takes, if there are lines beyond the fitted channels."""
        image, model = restored.last, (restored.beside or restored.rounds)[-1]
        extend = self.settings.extending(model, restored.residual, image.statistics["noise"])
        if not extend:
            return restored
        self.history.rename(image, _BEFORE_EXTENDING)  # a run ends with its image
        beside = *restored.beside, self.run(restored, EXTENDED, extend, image.data).last
        restored = replace(restored, steps=restored.steps[:-1], beside=beside)
        return self.run(restored, "image", image.operation, image.data)

    # What self-calibration decides otherwise

    def may_go_on(self, candidate: C, series: str) -> bool:
        """Return whether a series may have another major cycle."""
        return True

    def is_conclusive(self, round: StepOutcome) -> bool:
        """Return whether a round measured the same kind of residual as the rest of its cycle."""
        return True

    def has_diverged(self, candidate: C, round: StepOutcome) -> bool:
        """Return whether the last step has measured a far higher peak than a round began with."""
        if round.statistics.get("converted"):  # the peak is what the model's new form leaves out
            return False
        return candidate.last.statistics["peak"] > DIVERGED * round.statistics["peak"]

    def ready_to_clean(self, candidate: C, series: str | None) -> C:
        """Take any steps that must precede a series' next round, or with None, restoring."""
        return candidate

    def noise_floor(
        self, candidate: C, cleaning: Cleaning, series: str, solves: bool
    ) -> NoiseFloor | None:
        """Return the level at which the next round may be skipped, if any."""
        return None

    # Single steps

    def run(
        self, candidate: C, name: str, operation: Operation, data: Dataset, series: str = ""
    ) -> C:
        """Add a step to a candidate. The replay ends here if the step has yet to finish."""
        if isinstance(operation, Invert) and self.settings.needs_finer(self.history):
            data = finer_of(data) or data
        elif type(operation) in (Residual, ResidualWithShares) and candidate.rounds:
            assert isinstance(operation, Residual)
            operation = self.delta_for(candidate, operation, data) or operation
        step = self.history.run(name, operation, data, series)
        if not step.finished:
            raise _UnfinishedError(candidate)
        return candidate.then(step)

    def delta_for(self, candidate: C, wanted: Residual, data: Dataset) -> Delta | None:
        """Return the delta that can stand in for a read. With a finer kernel, none is as exact."""
        given = self.settings.model if self.settings.starts_deltas else None
        may = self.settings.may_steer and not self.settings.needs_finer(self.history)
        return as_delta(candidate, wanted, data, given) if may else None

    def weigh(self, candidate: C) -> C:
        """Make the first density, if the weights need one."""
        if not self.settings.weighting.needs_density:
            return candidate
        density = Density(weighting=self.settings.weighting, gains=candidate.gains)
        return self.run(candidate, "density", density, self.settings.data)

    def make_psf(
        self,
        candidate: C,
        name: str,
        data: Dataset,
        gains: Input | None,
        series: str = "",
        density: Input | None = None,
    ) -> C:
        """Make a PSF by this density, or the run's first. Later images of these data share it."""
        weighting, edges = self.settings.weighting, self.settings.band_edges
        density = density or candidate.first_density
        psf = Psf(weighting=weighting, density=density, gains=gains, band_edges=edges)
        return self.run(candidate, name, psf, data, series)

    def make_residual(self, candidate: C, name: str, data: Dataset, series: str) -> C:
        return self.run(candidate, name, self.imaging(candidate, data), data, series)

    def imaging(self, candidate: C, data: Dataset) -> Invert:
        """Return the operation that images these data, with a candidate's model and gains."""
        psf = candidate.psf(data)
        assert psf
        invert = Invert(
            weighting=self.settings.weighting,
            density=candidate.density_of(psf),
            gains=candidate.gains,
            outliers=candidate.outliers,
            survey=candidate.survey,
            spared=candidate.spared if candidate.outliers else None,
            psf=psf.result,
            band_edges=self.settings.band_edges,
        )
        operation = invert_or_residual(candidate.model, invert)
        if isinstance(operation, Residual) and candidate.outliers:
            operation = replace(operation, levels_hold=candidate.builds_on_solve)
            if self.settings.starts_deltas:  # which keep the outliers of the last read
                return ResidualWithShares(**vars(operation))
        return operation

    def minor_cycle(
        self,
        candidate: C,
        label: str,
        cleaning: Cleaning,
        series: str,
        lag: int = 0,
        allowed_peak: float = 0.0,
        lists_for: Ref | None = None,
    ) -> C:
        """Clean the latest residual.

        Args:
            lag: After how many major cycles new gains show in the residual; 0 if none are found.
            allowed_peak: In Jy/beam. A residual with a lower peak is only measured.
            lists_for: As for `MinorCycle`.
        """
        candidate = self.ready_to_clean(candidate, series)
        # A model that is made afresh is shallow, so its noise settles at a level of its own.
        alike = [
            e for e in candidate.rounds if bool(cleaning_of(e).afresh) == bool(cleaning.afresh)
        ]
        alike = alike if candidate.model else []  # the noise is then all sidelobes again
        own, back = (each for each in candidate.rounds if each.series == series), max(lag, 1)
        before = alike[-back] if len(alike) >= back else None
        is_far = bool(before and not lag and _began_far_above_noise(before, candidate.residual))
        # A shallow round may only have put the sidelobes of its mistakes in place of the sky's.
        if before and is_far and not _went_deep(before):
            before = None
        # On a sparse array the fit between pixels begins only with fixed gains, and then stays.
        has_begun = any(
            isinstance(e.operation, MinorCycle) and e.operation.even_if_sparse for e in alike
        )
        fixed = [each for each in alike if each.series == series and not lag]
        floor = self.noise_floor(candidate, cleaning, series, solves=bool(lag))
        if allowed_peak:
            floor = replace(floor or UNKNOWN_FLOOR, allowed_peak=allowed_peak)
        operation = MinorCycle(
            **self._images(candidate),
            cleaning=cleaning,
            iterations_done=int(sum(each.statistics["iterations"] for each in own)),
            noise_before=before.statistics["noise"] if before else None,
            even_if_sparse=is_far or has_begun,
            damped=any(_has_overshot(*pair, candidate.residual) for pair in pairwise(fixed)),
            floor=floor,
            lists_for=lists_for,
        )
        data = self._cleaning_dataset(candidate)
        return self.run(candidate, f"model-{label}", operation, data, series)

    def idle_round(self, candidate: C, name: str, series: str) -> C:
        """Add a round that cleans nothing, and only writes the model again."""
        cleaning, images = self.settings.cleaning, self._images(candidate)
        idle = MinorCycle(**images, cleaning=cleaning, iterations_done=MAX_ITERATIONS)
        return self.run(candidate, name, idle, self._cleaning_dataset(candidate), series)

    @property
    def latest_series(self) -> str:
        return next((each.series for each in self.history.outcomes[::-1] if each.series), "")

    def _images(self, candidate: C) -> dict[str, Any]:
        psf = candidate.psf(candidate.residual.data)
        assert psf
        return {
            "residual": candidate.residual.result,
            "psf": psf.result,
            "model": candidate.model,
            "mask": self.settings.mask,
            "band_edges": self.settings.band_edges,
            "goes_on": bool(self.settings.model),
            "thermal_noise": candidate.residual.statistics.get("thermal_noise"),
            "dynamic_range": _dynamic_range(candidate),
        }

    def _cleaning_dataset(self, candidate: C) -> Dataset:
        return replace(candidate.residual.data, plan=self.settings.cleaning_plan)


def quietest_of(steps: list[StepOutcome]) -> StepOutcome | None:
    """Return the round that found the least residual, of a model that it did not convert."""
    rounds = (e for e in steps if e.kind == "model" and not e.statistics.get("converted"))
    return min(rounds, key=lambda each: each.statistics["rms"], default=None)


def _dynamic_range(candidate: Candidate) -> float:
    """Return the brightest source over the least noise that is known, or 0 before any round."""
    rounds = [each.statistics for each in candidate.rounds]
    noises = *(e["noise"] for e in rounds), candidate.residual.statistics.get("thermal_noise")
    peaks = (max(e["peak"], e.get("dynamic_range", 0) * e["noise"]) for e in rounds)
    return max(peaks, default=0.0) / min(filter(None, noises), default=math.inf)


def _began_far_above_noise(round: StepOutcome, residual: StepOutcome) -> bool:
    """Return whether a round found far more than the thermal noise of this residual, if known."""
    thermal = residual.statistics.get("thermal_noise")
    return bool(thermal and round.statistics["noise"] > NEARLY * thermal)


def _has_overshot(round: StepOutcome, after: StepOutcome, residual: StepOutcome) -> bool:
    """Return whether the round `after` this one found a higher peak, which is no noise."""
    noise = residual.statistics.get("thermal_noise") or after.statistics["noise"]
    least = NEARLY * chance_peak(noise, after.data.pixels)
    return after.statistics["peak"] > max(round.statistics["peak"], least)


def _went_deep(round: StepOutcome) -> bool:
    """Return whether a round cleaned down to its automatic threshold, or nearly."""
    found, sigmas = round.statistics, cleaning_of(round).auto_threshold or 0
    return found["threshold"] <= NEARLY * sigmas * found["noise"]


def _with_any_shortfall(finished: C) -> C:
    """Warn if a limit ended the last clean above its threshold, or the sky passed for noise."""
    last = finished.rounds[-1]
    cleaning, found = cleaning_of(last), last.statistics
    if (cleaning.auto_mask or cleaning.auto_threshold) and _took_sky_for_noise(finished):
        return finished.warn(_CONFUSED)
    if not cleaning.has_threshold or found.get("nothing_to_gain"):
        return finished
    if found.get("out_of_iterations"):
        return finished.warn(
            RunWarning(
                "out_of_iterations", "The iterations ran out above the threshold: raise --niter."
            )
        )
    if found["converged"] and not _claims_threshold(last):
        return finished
    left = finished.last.statistics  # an automatic threshold has fallen since that round began
    is_above = left["peak"] > _allowed_peak(last, left["noise"])
    if is_above and len(finished.rounds_like(last)) >= cleaning.nmiter:
        return finished.warn(
            RunWarning(
                "out_of_major_cycles",
                "The major cycles ran out above the threshold: raise --nmiter.",
            )
        )
    return finished


def _took_sky_for_noise(finished: Candidate) -> bool:
    """Return whether nothing was cleaned, though the "noise" has no pixel a sigma below 0."""
    image, round = finished.last.statistics, finished.rounds[-1]
    return is_empty(round) and image.get("deepest_negative", -math.inf) > -round.statistics["noise"]


def _claims_threshold(round: StepOutcome) -> bool:
    """Return whether a round has reached the user's threshold, by its minor cycles' estimate."""
    found, wanted = round.statistics, cleaning_of(round).threshold
    has_reached = found["converged"] and not found.get("out_of_iterations")
    return bool(wanted and has_reached and found.get("threshold") == wanted)


def _allowed_peak(round: StepOutcome, noise: float) -> float:
    """Return the highest peak with which a clean may end after this round, given the noise."""
    cleaning, slack = cleaning_of(round), OVERSHOT if _claims_threshold(round) else 1
    sigmas = max(cleaning.auto_threshold or 0, cleaning.auto_mask or 0)
    automatic = sigmas and max(NEARLY * sigmas, chance_peak(1, round.data.pixels)) * noise
    return max(slack * cleaning.threshold, automatic)


def _without_diverged(candidate: C, round: StepOutcome) -> C:
    warning = RunWarning(
        "diverged", f"Cleaning diverged at {round.name}, which is left out: try a lower --mgain."
    )
    return candidate.before(round).warn(warning)
