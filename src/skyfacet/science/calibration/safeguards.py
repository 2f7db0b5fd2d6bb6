"""The tests that keep self-calibration from harming data. See "Safeguards" in docs/selfcal.md.

Gains can always lower the misfit, by absorbing noise and the sky that the model lacks. These pure
functions decide when the gains are real: which part of a solve to apply, when to make an image
without gains for comparison, and which of the two images to keep.
"""

from collections.abc import Mapping, Sequence

from skyfacet.science.calibration import GainSummary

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

MAX_NOISE_KEPT = 0.98
MIN_FLUX_KEPT = 0.97
DECISIVE_NOISE = 0.5
"""The fractions of the uncalibrated image's noise and flux that `reason_to_roll_back` compares
with."""

MAX_THERMAL_RATIO = 1.5
"""A run warns if its residual is more than this many times the thermal noise."""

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
    return bool(solve["amplitudes_applied"]) or solve["phase_significance"] > SIGNIFICANT


def errors_are_clear(solve: Figures) -> bool:
    """Return whether a solve against a shallow model proves that the data need calibrating."""
    return (
        solve["phase_significance"] > CLEAR_SIGNIFICANCE
        and solve["phase_rms"] > CLEAR_PHASE_DEGREES
    )


def errors_are_large(solve: Figures) -> bool:
    """Return whether a model that was made without these gains holds false components."""
    phases = solve["phase_significance"] > SIGNIFICANT and solve["phase_rms"] > LARGE_PHASE_DEGREES
    amplitudes = solve["amplitudes_applied"] and solve["amplitude_rms"] > LARGE_AMPLITUDE
    return bool(phases or amplitudes)


def reason_to_roll_back(uncalibrated: Figures, calibrated: Figures) -> str | None:
    """Return why the calibrated image is not the better one, or None if it is.

    It must have a lower residual and keep the flux. If it halves the residual, then it is the
    uncalibrated flux that was wrong.

    Args:
        uncalibrated: The `rms` in Jy/beam and the `model_flux` in Jy of the image without gains.
        calibrated: The same figures of the image with gains.
    """
    rms, flux = uncalibrated["rms"], uncalibrated["model_flux"]
    if calibrated["rms"] >= MAX_NOISE_KEPT * rms:
        return f"the residual was {calibrated['rms']:.3g} Jy/beam with gains and {rms:.3g} without"
    lost_flux = calibrated["model_flux"] < flux - (1 - MIN_FLUX_KEPT) * abs(flux)
    if lost_flux and calibrated["rms"] > DECISIVE_NOISE * rms:
        return f"the model had {calibrated['model_flux']:.3g} Jy with gains and {flux:.3g} without"
    return None


def thermal_warning(rms: float, thermal: float | None, deepest_negative: float) -> str | None:
    """Return a warning if the residual is far above the thermal noise. All are in Jy/beam."""
    if not thermal or rms <= MAX_THERMAL_RATIO * thermal:
        return None
    return (
        f"The residual is {rms / thermal:.1f} times the thermal noise of {thermal:.3g} Jy/beam, "
        f"and the deepest negative peak is {deepest_negative:.3g} Jy/beam. The image is limited by "
        "something that the model and gains do not describe, such as the sources' spectra, sky "
        "outside the image or gains that vary with direction: try a narrower band or a wider field."
    )
