"""Giving the model the sky that its pixels cannot hold, before any gains can absorb it.

Sources outside the image join the chain of gains, and stay subtracted. Lines and flares stay
subtracted too, but join neither the gains nor the model image. Restoring draws them.
"""

from dataclasses import replace

from skyfacet.data.warnings import RunWarning
from skyfacet.operations import AddSources, Invert, SkySurvey, Solve
from skyfacet.science.calibration.safeguards import (
    CLEAR_SIGNIFICANCE,
    Figures,
    survey_may_be_speckle,
)
from skyfacet.workflows.calibrate import has_enough_unflagged_gains
from skyfacet.workflows.selfcal.attempt import SURVEY, Attempt, FirstCycle
from skyfacet.workflows.selfcal.imaging import Imager
from skyfacet.workflows.selfcal.settings import (
    FULL_READS,
    SURVEYED_SOURCES,
    SURVEYED_TRANSIENTS,
    SelfcalStage,
)

HAS_TRANSIENTS = RunWarning(
    "transient",
    "The sky seems to have a spectral line or a flare. The image and the catalogue have that "
    "source's mean flux, but the model and the residual leave it out.",
)
HAS_STRIP = RunWarning(
    "flare_unplaced",
    "The sky seems to have a flare that the baselines can place only on a strip. The image has "
    "that strip, which may be fainter than the flare. The model, the residual and the catalogue "
    "leave it out.",
)


def with_surveyed_sky(imager: Imager, dirty: Attempt) -> Attempt:
    """Use what the dirty image's survey found: solve against it, and survey the corrected data."""
    if not imager.settings.surveys:
        return _with_parents_findings(imager, dirty)
    stage, sky = dirty.stages[0], dirty.last.result
    data, attempt = imager.data_for(dirty, stage), _with_findings(imager, dirty, "")
    attempt = replace(attempt, outside=attempt.gains)
    if not (stage.starter and attempt.has_surveyed_sky and _has_reads(imager, attempt, stage, 3)):
        return attempt
    solve = Solve(solver=stage.starter, survey=sky, outliers=attempt.outliers)
    attempt = imager.run(attempt, f"{SURVEY}-gains", solve, data, stage.series)
    gains, found = attempt.last.result, attempt.last.statistics
    if survey_may_be_speckle(found, imager.settings.anchored):
        return dirty
    if found["phase_significance"] < CLEAR_SIGNIFICANCE or not has_enough_unflagged_gains(found):
        return attempt
    if attempt.first_cycle is FirstCycle.UNPROVEN:
        attempt = replace(attempt, first_cycle=FirstCycle.PROMISING)
    again = SkySurvey(solver=stage.solver, gains=gains, uncorrected=sky)
    attempt = imager.run(replace(attempt, gains=gains), SURVEY, again, data, stage.series)
    if not attempt.last.statistics["outside_sources"]:  # so those were artefacts of the errors
        attempt = replace(attempt, outside=None)
    attempt = _with_findings(imager, attempt, stage.series)
    return attempt if attempt.has_surveyed_sky else dirty


def with_transients_measured(imager: Imager, attempt: Attempt) -> Attempt:
    """Measure any lines and flares again before a cycle, as better gains now show them."""
    stage, has_cleaned = attempt.stages[0], attempt.rounds or imager.settings.branch
    can_survey = attempt.survey and has_cleaned and stage.solver.refinement  # which has one band
    if not (can_survey and _has_reads(imager, attempt, stage, 1)):
        return attempt
    return _measured_again(imager, attempt, stage, stage.series)


def with_transients_told(imager: Imager, restored: Attempt) -> Attempt:
    """Tell the user if the image has lines or flares that its model lacks."""
    if isinstance(made := restored.residual.operation, Invert):  # its own solve may know better
        restored = replace(restored, survey=made.survey)
    if not restored.survey:
        return restored
    found = _figures_of_survey(imager, restored)
    strips = found.get("unplaced_transients")
    told = restored.warn(HAS_STRIP) if strips else restored
    return told if strips and strips == found["transients"] else told.warn(HAS_TRANSIENTS)


def _with_parents_findings(imager: Imager, attempt: Attempt) -> Attempt:
    copies = imager.settings.copies
    if SURVEYED_SOURCES in copies:
        attempt = imager.run(attempt, SURVEYED_SOURCES, *copies[SURVEYED_SOURCES])
        attempt = replace(attempt, gains=attempt.last.result, outside=attempt.last.result)
    if SURVEYED_TRANSIENTS in copies:
        attempt = imager.run(attempt, SURVEYED_TRANSIENTS, *copies[SURVEYED_TRANSIENTS])
        attempt = replace(attempt, survey=attempt.last.result)
    return attempt


def _figures_of_survey(imager: Imager, attempt: Attempt) -> Figures:
    steps = (each for each in imager.history.outcomes if each.finished)
    return next((each.statistics for each in steps if each.result == attempt.survey), {})


def _measured_again(imager: Imager, attempt: Attempt, stage: SelfcalStage, series: str) -> Attempt:
    again = SkySurvey(
        solver=stage.solver, model=attempt.model, gains=attempt.gains, survey=attempt.survey
    )
    name, data = imager.history.unused(SURVEY), imager.data_for(attempt, stage)
    attempt = imager.run(attempt, name, again, data, series)
    return replace(attempt, survey=attempt.last.result)


def _with_findings(imager: Imager, attempt: Attempt, series: str) -> Attempt:
    """Have later passes subtract what the last step's survey has found."""
    sky, found = attempt.last.result, attempt.last.statistics
    attempt = replace(attempt, survey=sky if found.get("transients") else None)
    if not found.get("outside_sources"):
        return attempt
    chain = AddSources(found=sky, solver=attempt.stages[0].solver, gains=attempt.gains)
    name = imager.history.unused(SURVEYED_SOURCES)
    attempt = imager.run(attempt, name, chain, attempt.last.data, series)
    return replace(attempt, gains=attempt.last.result)


def _has_reads(imager: Imager, attempt: Attempt, stage: SelfcalStage, passes: int) -> bool:
    share = imager.settings.share(imager.data_for(attempt, stage))
    return imager.may_read(passes * share + FULL_READS)
