"""The tests that keep self-calibration from harming data. See "Safeguards" in docs/selfcal.md.

Gains can always lower the misfit, by absorbing noise and the sky that the model lacks. These pure
functions decide when the gains are real: which part of a solve to apply, and whether it may have
moved the sky. `judge` has the last word.
"""

import math
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple, Self

import numpy as np
import scipy
from numpy.typing import NDArray

from skyfacet.data.warnings import RunWarning
from skyfacet.science.calibration import GainSummary
from skyfacet.science.calibration.solving.centring import FARTHEST, MAX_SHIFT
from skyfacet.science.deconvolution import SIDELOBE_MARGIN

SIGNIFICANT = 2.0
"""Above this significance, gains remove more error than their own noise adds."""

CLEAR_SIGNIFICANCE = 10.0
CLEAR_PHASE_DEGREES = 10.0
"""A shallow model alone does not produce phases that are both this significant and this large."""

LARGE_PHASE_DEGREES = 5.0
LARGE_AMPLITUDE = 0.05
"""Errors of either size put false components into a model, which must then be made afresh."""

DOMINANT_SHARE = 0.7
"""Amplitudes that explain this share of the remaining misfit outweigh what the model lacks."""

SETTLED_FLUX = 0.02
"""A deep model is complete once a major cycle changes its flux by less than this fraction."""

SHALLOW_ENOUGH = 0.05
"""A model that is cleaned to this share of the dirty image's peak will do for amplitudes,
if they then have this significance. Weaker ones may only be sky that the model still lacks."""
CLEAR_AMPLITUDES = 5.0

MIN_BRIGHTNESS = 0.2
"""If the data have less of the brightness of a user's model, it gives only the first gains.
Cleaning would have more to take out of it than to put into an empty one."""

MAX_THERMAL_RATIO = 1.3
"""A run warns if its residual is more than this many times the thermal noise."""

_MAX_SCREENED_RATIO = 1.2
"""The same with screens, whose errors the model hides around bright sources."""

MAX_PEAKS_LOST = 0.03
"""A run warns if a solve finds that sources lose more of their peaks. A tenth that is lost in a few
bad dumps may show as only a third of that."""

_LEAST_SNR = 3.0  # of a gain: below it, errors that a solve cannot see may dim the sky by 5%
_MAX_SAMPLE_DIMMING = 0.01  # by a sample's phases. Its delays and curves may each add as much

_LEAST_PEAKS_LOST = 0.02  # that shows an ionosphere: a faint sky without one has shown 0.012

PEAKS_ARE_LOW = "The phases differ from source to source, as they do behind an ionosphere."

_SOURCE_SIGMAS, VISIBLE_SIGMAS, _LOSS_SIGMAS = 5.0, 3.0, 2.0
_SHIFT_SIGMAS = 5.0  # errors that never change pass this once in 500 times
_INCOHERENT = 0.25  # of 67 degrees: the random phases of a far shift give this on five antennas
_COHERENT = 0.7  # of 34 degrees, which a far shift passes however high the sidelobes are
_NEAR_SHIFT = 4.0  # under two beams, where `shift` sees it and no sidelobe can be mistaken
AT_THE_NOISE = 1.1  # times the thermal noise
_NO_CHANGE = 0.1  # the significance of a refinement's change, which is about 1 for each real term
STILL_CHANGING = 10.0
MUCH_INTERFERENCE = 0.02
_MODEL_PEAKS = 16
_HIGHEST_GHOST = 0.5  # of the brightest source, whose loss no errors may excuse
_ARTEFACTS = 0.05  # of the brightest source, which fainter peaks of a model or an image may be
_DIMMED = 0.75  # of the brightness that some peaks have without gains, or a pixel away
_TRUE_PROPORTION, _ROUGH_PROPORTION = 0.9, 0.5

Figures = Mapping[str, float]
"""The statistics of a step, by name."""


def model_is_complete(fluxes: Sequence[float]) -> bool:
    """Return whether deep cleaning has stopped finding flux.

    Args:
        fluxes: The model's flux in Jy at the start of each round of deep cleaning so far.
    """
    return len(fluxes) > 1 and abs(fluxes[-1] - fluxes[-2]) < SETTLED_FLUX * abs(fluxes[-1])


def amplitudes_are_supported(summary: GainSummary, model_complete: bool, in_use: bool) -> bool:
    """Return whether a solve's amplitudes should be applied, as well as its phases.

    Amplitudes scale the data down to whatever flux the model has, and later models then never find
    the rest. So they must be significant, and the model must explain the data.

    Args:
        summary: The fit of the whole table.
        model_complete: Whether the model that was solved against is complete.
        in_use: Whether the solve before this one had its amplitudes applied.
    """
    explains_the_data = model_complete or in_use or summary.amplitude_share > DOMINANT_SHARE
    return explains_the_data and summary.amplitude_significance > SIGNIFICANT


def worth_applying(solve: Figures) -> bool:
    """Return whether a solve's gains take away more error than they add."""
    if "change" in solve:  # a refinement has shrunk whatever is not significant
        return True
    return bool(solve["amplitudes_applied"]) or solve["phase_significance"] > SIGNIFICANT


def calibration_may_help(solve: Figures, rms: float, thermal: float | None) -> bool:
    """Return whether a solve against a deep, uncalibrated model gives any reason to go on.

    A first refinement has only chosen its directions. Their gains, or the rejection of outliers,
    may yet help if the residual's `rms` is above the `thermal` noise.
    """
    if "change" not in solve:
        return worth_applying(solve)
    is_noisy = bool(thermal and rms > AT_THE_NOISE * thermal)
    return solve["change_significance"] > _NO_CHANGE or bool(solve["outside_sources"]) or is_noisy


def errors_are_clear(solve: Figures) -> bool:
    """Return whether a solve against a shallow model proves that the data need calibrating."""
    return (
        solve["phase_significance"] > CLEAR_SIGNIFICANCE
        and solve["phase_rms"] > CLEAR_PHASE_DEGREES
    )


def is_at_the_noise(residual: Figures, thermal: float | None) -> bool:
    """Return whether a residual holds little but the `thermal` noise, as far as that is known."""
    return not thermal or residual["rms"] <= MAX_THERMAL_RATIO * thermal


def errors_are_large(solve: Figures) -> bool:
    """Return whether a model that was made without these gains holds false components."""
    phases = _phases_are_real(solve) and solve["phase_rms"] > LARGE_PHASE_DEGREES
    amplitudes = solve["amplitudes_applied"] and solve["amplitude_rms"] > LARGE_AMPLITUDE
    return bool(phases or amplitudes)


def _phases_are_real(solve: Figures) -> bool:
    """A refinement keeps only what is significant, as steady errors may be in no one interval."""
    return "change" in solve or solve.get("phase_significance", 0) > SIGNIFICANT


def without_weak_amplitudes(solve: Figures) -> Figures:
    """Return the figures of these gains, less any amplitudes that may be the model's own errors."""
    are_weak = solve.get("amplitude_significance", 0) < CLEAR_AMPLITUDES
    return {**solve, "amplitudes_applied": 0} if are_weak else solve


def phases_look_random(solve: Figures) -> bool:
    """Return whether these gains may be following a source that is far from the model's.

    Phase errors leave a source exp(-variance) of its peak. If that is no more than the PSF's
    highest `sidelobe`, then the peak may have been one.
    """
    highest = min(max(SIDELOBE_MARGIN * solve.get("sidelobe", 0), _INCOHERENT), _COHERENT)
    return coherence(solve) < highest


def survey_may_be_speckle(solve: Figures, anchored: bool) -> bool:
    """Return whether the phases that fit a survey's sources are so large as to have made them.

    Random phases scatter a source into speckles, and gains can gather it on any one of those. If a
    user's model has `anchored` the sky, the run does not depend on the survey, and takes no risk.
    """
    return coherence(solve) < (_COHERENT if anchored else _INCOHERENT)


def coherence(solve: Figures) -> float:
    """Return the share of its peak that a source keeps under these errors of phase."""
    degrees = min(solve.get("phase_rms", 0), 360)  # beyond a turn, phases are no more random
    return math.exp(-(math.radians(degrees) ** 2))


def dimming_undone(measured: float, solve: Figures) -> float:
    """Return the share of the sky's brightness that some gains have given back.

    Args:
        measured: The share of the sources' brightness with gains that they lack without them.
        solve: The statistics of the gains. Nothing counts unless their phases are significant, as
            those that fit the noise also brighten a model. Nor does more than twice their variance
            would take, which allows for the delays and for what a solve has shrunk.
    """
    predicted = 1 - coherence(solve) ** 2 if _phases_are_real(solve) else 0.0
    return max(min(measured, predicted), 0.0)


def is_too_noisy_for_others(solve: Figures, share: float) -> bool:
    """Return whether the gains of a sample are too uncertain to stand for those of all the data.

    A phase has the variance 1 / snr^2, and dims every source by as much in the data that it was
    not fitted to. No residual of a large array shows that.

    Args:
        solve: The statistics of a solve on that sample.
        share: The sample's share of all the data.
    """
    return 1 - share > _MAX_SAMPLE_DIMMING * solve["snr"] ** 2


def brightest_source(image: Figures) -> float:
    """Return the peak of a restored image, or of a round's model and residual, in Jy/beam."""
    return image.get("dynamic_range", 0) * image.get("noise", 0)


def ghost_share(solve: Figures) -> float:
    """Return the height of a false peak that these errors make, over that of its dimmed source.

    Steady errors average out over the antennas alone. Cleaning takes such peaks for sources, so its
    residual does not show how high they are.
    """
    scattered = math.sqrt((1 - coherence(solve)) / solve.get("antennas", math.inf))
    return min(scattered / coherence(solve), _HIGHEST_GHOST)


def reason_to_doubt_positions(solve: Figures, centred: bool) -> str | None:
    """Return how these gains may have moved the sky, or None if they leave it in its place.

    A shift of the sky is exactly a set of antenna phases, so no residual can show one. A bright
    source on or beyond the image's edge pulls the gains towards it. The phases of a far shift look
    random, but come with large delays, which true errors of phase do not have.

    Args:
        solve: The statistics of the gains, and the PSF's highest `sidelobe`.
        centred: Whether the antennas' delays or turning phases have shown where the sky lies. The
            gains may then undo as much of a shift as errors of their size make by chance.
    """
    variance, shift = math.radians(solve["phase_rms"]) ** 2, solve.get("shift", 0)
    may_be_far = phases_look_random(solve) and _delays_allow_a_far_shift(solve)
    if may_be_far or (coherence(solve) < _COHERENT and solve.get("least_shift", 0) > _NEAR_SHIFT):
        return "its gains may have moved a source from outside the image into it"
    by_chance = _SHIFT_SIGMAS * math.sqrt(
        max(variance - shift**2 / 2, 0) / solve.get("antennas", 1)
    )
    if shift > max(MAX_SHIFT, min(by_chance, FARTHEST) * centred):
        return "its gains would have moved the sky"
    return None


class SourceSums(NamedTuple):
    """Sums over the pixels of the sources in an image without gains, U, and in one with them, C.

    Losses and inventions count only beyond the errors of U, and none makes up for another.
    """

    before: float  # U^2
    lost: float  # U (U - C)
    after: float  # C^2
    invented: float  # C (C - 2 U)
    shared: float  # U C, over the sources of U

    @classmethod
    def of(cls, uncalibrated: NDArray, calibrated: NDArray, rms: float, ghosts: float) -> Self:
        """Sum over some pixels, in Jy/beam.

        `rms` is that of the residual without gains, and `ghosts` the height of its false peaks.
        """

        def sums(own: NDArray, other: NDArray, sources: NDArray) -> tuple[float, float]:
            heights = own[sources].astype(float)
            excess = heights - other[sources] - _LOSS_SIGMAS * rms
            return heights @ heights, heights @ excess.clip(0)

        old = uncalibrated > max(_SOURCE_SIGMAS * rms, ghosts)
        new = calibrated > _SOURCE_SIGMAS * rms
        return cls(
            *sums(uncalibrated, calibrated, old),
            *sums(calibrated, 2 * uncalibrated, new),
            uncalibrated[old].astype(float) @ calibrated[old],
        )

    @classmethod
    def shares(cls, parts: Iterable["SourceSums"]) -> dict[str, float]:
        """Return the shares of the sources' brightness that are lost, invented and regained."""
        before, lost, after, invented, shared = map(math.fsum, zip(*parts, strict=True))
        return {
            "flux_lost": lost / (before or 1),
            "flux_invented": invented / (after or 1),
            "flux_regained": 1 - before / shared if shared > before else 0.0,
        }


class ModelPeak(NamedTuple):
    """One peak of the user's model as the beam restores it, and the same pixel of two images."""

    given: float  # Jy/beam
    calibrated: float
    uncalibrated: float
    beside: float = 0.0  # the highest of the calibrated image within one pixel

    @classmethod
    def brightest(
        cls, given: NDArray, calibrated: NDArray, uncalibrated: NDArray, inner: tuple[slice, slice]
    ) -> list[Self]:
        """Return the largest peaks of either sign in the `inner` part of three images of a box."""
        sizes = np.abs(given)
        peaks = ((sizes > 0) & (sizes == scipy.ndimage.maximum_filter(sizes, 3)))[inner]
        images = given, calibrated, uncalibrated, scipy.ndimage.maximum_filter(calibrated, 3)
        rows = np.transpose([each[inner][peaks] for each in images])
        return [*map(cls._make, rows[np.argsort(-np.abs(rows[:, 0]))[:_MODEL_PEAKS]].tolist())]

    @classmethod
    def figures(
        cls, peaks: Iterable["ModelPeak"], rms: float, rival_rms: float = 0.0
    ) -> dict[str, float]:
        """Return how far each image is from the model, and how well the first has its proportions.

        Gains can put any one bright source on a model's peak, but cannot give it the model's other
        sources too. `model_proportion` is 1 if those are on the same scale as the brightest, and 0
        if they are absent. It is left out if they are too faint to tell beside the image's `rms`.
        `model_support` is positive if the gains have put light on the model's peaks.
        `model_dimmed` is 1 if the gains have dimmed those other sources which the image without
        them has, beside its `rival_rms`. It takes only their places from the model, and so does
        `model_missed`, which is 1 if those lie on the slopes of sources and not on their peaks.
        """
        largest = sorted(peaks, key=lambda each: (abs(each.given), each), reverse=True)
        rows = np.array(largest[:_MODEL_PEAKS] or [ModelPeak(0, 0, 0)], float)
        given, calibrated, uncalibrated, beside = rows.T
        chief = np.arange(len(rows)) == calibrated.argmax()
        expected = given[~chief] * (calibrated.max() / (given[chief].sum() or 1))
        found = {
            "model_misfit": math.dist(calibrated, given),
            "rival_misfit": math.dist(uncalibrated, given),
            "model_support": float(given @ calibrated - max(given @ uncalibrated, 0)),
        }
        if math.hypot(*expected) > max(_SOURCE_SIGMAS * rms, _ARTEFACTS * calibrated.max()):
            ratio = max(float(calibrated[~chief] @ expected / (expected @ expected)), 0.0)
            ratio *= bool(given[chief].sum() > 0)
            found["model_proportion"] = ratio if ratio < 1 else 1 / ratio
        for name, other, least in (
            ("model_dimmed", uncalibrated, VISIBLE_SIGMAS * max(rms, rival_rms)),
            ("model_missed", beside, _SOURCE_SIGMAS * rms),
        ):
            theirs = other.clip(0) * (~chief & (given > 0))
            if theirs.max() > least:
                found[name] = float(calibrated @ theirs < _DIMMED * (theirs @ theirs))
        return found


def model_confirms(image: Figures) -> bool:
    """Return whether an image has the sources of the model that the user gave, in proportion."""
    return image.get("model_proportion", 0) > _TRUE_PROPORTION and not image.get("model_missed")


def model_vouches(image: Figures) -> bool:
    """Return whether the user's model speaks for gains that move the sky, or that may.

    The image must have the model's sources in rough proportion, on any scale. Failing that, it must
    be brighter on them than the image without gains is, and nearer to the model: twice as near if
    it is seen to lack those sources. See `ModelPeak`.

    True gains dim none of the model's other sources. Those that do have moved the sky onto a source
    that the data lack, unless they only changed its scale.
    """
    if image.get("model_dimmed"):
        return model_confirms(image)
    if image.get("model_proportion", 0) > _ROUGH_PROPORTION:
        return True
    if not image.get("model_support", 0) > 0:
        return False
    return image["model_misfit"] * (1 + ("model_proportion" in image)) < image["rival_misfit"]


def could_catch_a_far_source(solve: Figures) -> bool:
    """Return whether a source is known outside the image, and the phases could be a shift to it."""
    could_be_far = coherence(solve) < _COHERENT and _delays_allow_a_far_shift(solve)
    return could_be_far and bool(solve.get("outside_sources"))


def _delays_allow_a_far_shift(solve: Figures) -> bool:
    return solve.get("possible_shift", math.inf) > _NEAR_SHIFT


def outliers_hold_sky(outliers: Figures, noise: float) -> bool:
    """Return whether the sky among the outliers is bright enough to matter beside this `noise`."""
    return outliers.get("outliers_sky", 0) > VISIBLE_SIGMAS * noise


def outliers_matter(outliers: Figures, noise: float) -> bool:
    """Return whether a residual's `noise` would be clearly lower without the other outliers."""
    return outliers["outliers_noise"] > math.sqrt(1 - AT_THE_NOISE**-2) * noise


def thermal_warning(
    image: Figures, residual: Figures, out_of_reads: bool = False
) -> RunWarning | None:
    """Return a warning that says why, if the image is well above the thermal noise.

    Args:
        image: The statistics of the restored image.
        residual: Those of its residual pass, and of the solve that gave its gains.
        out_of_reads: Whether the limit on reads has ended the run.
    """
    thermal, rms, negative = residual.get("thermal_noise"), image["rms"], image["deepest_negative"]
    # In a crowded image, the model can take so much of the errors that the residual hides them.
    is_hidden = is_at_the_noise(image, thermal)
    what, level = ("image's noise", image["noise"]) if is_hidden else ("residual", rms)
    limit = _MAX_SCREENED_RATIO if residual.get("screens") else MAX_THERMAL_RATIO
    if not thermal or level <= limit * thermal:
        return None
    if out_of_reads:
        reason = "The run has used all its reads of the data: raise --max-reads"
    elif (rejected := residual.get("rejected_fraction", 0)) > MUCH_INTERFERENCE:
        reason = f"Of the samples, {rejected:.0%} were outliers, and more may be hidden: flag them"
    elif image["peak"] > max(-3 * negative, 10 * image["noise"]):
        reason = "Sources are left in the residual: raise --niter and --nmiter, or widen any --mask"
    elif residual.get("screens"):
        reason = (
            "The screens have not followed all the gains' changes across the field, which may be "
            "too large or too fine: try more --cycles and --directions, or a smaller field"
        )
    elif residual.get("change_significance", 0) > STILL_CHANGING:
        reason = "The gains were still changing at the end: try more --cycles"
    elif rms > MAX_THERMAL_RATIO * image["noise"]:
        reason = (
            "Most of the excess is around bright sources, whose gains or spectra are not described "
            "well enough: try more --directions or --spectral-terms"
        )
    else:
        reason = (
            "The excess is spread over the image, as it is from sky outside the image, sources too "
            "faint to clean, or errors of single baselines: try a larger --size or a --min-uv"
        )
    return RunWarning(
        "above_noise",
        f"The {what} is {level / thermal:.1f} times the thermal noise of {thermal:.3g} Jy/beam, "
        f"and the deepest negative peak is {negative:.3g} Jy/beam. {reason}.",
    )


def uncorrected_warning(solve: Figures, is_applied: bool) -> RunWarning | None:
    """Return a warning if a run's last solve found large errors, and its image may keep them."""
    if not errors_are_large(without_weak_amplitudes(solve)):
        return None
    lost, amplitudes = 1 - coherence(solve), solve.get("amplitude_rms", 0)
    harm = f"{lost:.0%} too low" if lost > amplitudes else "wrong"
    fate = f"this image keeps. Its fluxes may be {harm}"
    if is_applied:
        if solve["snr"] >= _LEAST_SNR:
            return None
        fate = "the sources are too faint to measure well. What is left may lower the fluxes"
    return RunWarning(
        "errors_uncorrected",
        f"The solves found errors of {solve['phase_rms']:.0f} degrees in phase and "
        f"{amplitudes:.0%} in amplitude, which {fate}: give a --model of the "
        "sky, or check them with --compare-with.",
    )


def scattering_warning(solves: Sequence[Figures], has_gains: bool = True) -> RunWarning | None:
    """Return a warning if the last of these solves to measure it found the sources smeared.

    Args:
        solves: The statistics of a run's refinements, in order.
        has_gains: Whether the image has gains. If not, it loses what those would have saved too.
    """
    solve = next((each for each in solves[::-1] if "peaks_lost" in each), {})
    lost, kept = solve.get("peaks_lost", 0), 1 if has_gains else coherence(solve)
    if lost <= _LEAST_PEAKS_LOST or 1 - (1 - lost) * kept <= MAX_PEAKS_LOST:
        return None
    warning = (
        f"{PEAKS_ARE_LOW} Those without gains of their own are smeared, and have lost about "
        f"{lost:.0%} of their peaks: name those that matter with --regions."
    )
    if not has_gains:
        warning += " The image has no gains, so errors that they all share lower them further."
    return RunWarning("smeared", warning)
