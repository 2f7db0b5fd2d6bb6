"""Giving the model the sky that its pixels cannot hold, before any gains can absorb it.

Sources outside the image join the chain of gains, and stay subtracted. Lines and flares stay
subtracted too, but join neither the gains nor the model image. Restoring draws them.
"""

from dataclasses import replace

from skyfacet.operations import AddSources, SkySurvey, Solve
from skyfacet.science.calibration.safeguards import (
    CLEAR_SIGNIFICANCE,
    Figures,
    survey_may_be_speckle,
)
from skyfacet.science.calibration.selfcal import FINAL, FINAL_CLEANING
from skyfacet.workflows.calibrate import has_enough_unflagged_gains
from skyfacet.workflows.selfcal.attempt import SURVEY, Attempt, FirstCycle, Verdict
from skyfacet.workflows.selfcal.comparison import sparing_transients
from skyfacet.workflows.selfcal.imaging import CORRECTED_DIRTY, UNREJECTED, Imager
from skyfacet.workflows.selfcal.settings import FULL_READS, SURVEYED_SOURCES, SelfcalStage

HAS_TRANSIENTS = (
    "The sky seems to have a spectral line or a flare. The image and the catalogue have that "
    "source's mean flux, but the model and the residual leave it out."
)
HAS_STRIP = (
    "The sky seems to have a flare that the baselines can place only on a strip. The image and its "
    "model have that strip, with artefacts around it."
)


def with_surveyed_sky(imager: Imager, dirty: Attempt) -> Attempt:
    """Use what the dirty image's survey found: solve against it, and survey the corrected data."""
    if copy := imager.settings.copies.get(SURVEYED_SOURCES):  # a branch has its parent's findings
        attempt = imager.run(dirty, SURVEYED_SOURCES, *copy)
        return replace(attempt, gains=attempt.last.result, outside=attempt.last.result)
    if not imager.settings.surveys:
        return dirty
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
    again = SkySurvey(solver=stage.solver, gains=gains)
    attempt = imager.run(replace(attempt, gains=gains), SURVEY, again, data, stage.series)
    if not attempt.last.statistics["outside_sources"]:  # so those were artefacts of the errors
        attempt = replace(attempt, outside=None)
    attempt = _with_findings(imager, attempt, stage.series)
    return attempt if attempt.has_surveyed_sky else dirty


def with_transients_measured(imager: Imager, attempt: Attempt) -> Attempt:
    """Measure any lines and flares again before a cycle, as better gains now show them."""
    stage = attempt.stages[0]
    if not (attempt.survey and attempt.rounds and _has_reads(imager, attempt, stage, 1)):
        return attempt
    return _measured_again(imager, attempt, stage, stage.series)


def has_unplaced_transients(imager: Imager, attempt: Attempt) -> bool:
    return bool(_figures_of_survey(imager, attempt).get("unplaced_transients"))


def with_unplaced_put_back(imager: Imager, attempt: Attempt) -> Attempt:
    """Leave to the final clean any flare that could be drawn only at a guessed place.

    That clean begins again, if it has the rounds.
    """
    found, settings = _figures_of_survey(imager, attempt), imager.settings
    if not found.get("unplaced_transients"):
        return attempt
    series, first = attempt.stages[0].series if attempt.stages else FINAL, settings.stages[0]
    attempt = replace(sparing_transients(imager, attempt), verdict=Verdict.SETTLED).warn(HAS_STRIP)
    if found["transients"] > found["unplaced_transients"] and _has_reads(imager, attempt, first, 2):
        attempt = _measured_again(imager, attempt, first, series, only_placed=True)
    else:
        attempt = replace(attempt, survey=None)
    if attempt.stages:
        name = imager.history.unused(UNREJECTED)
        return imager.make_residual(attempt, name, attempt.residual.data, series)
    rounds = FINAL_CLEANING.nmiter
    if settings.model or settings.cleaning.nmiter < rounds or not imager.may_read(rounds):
        return imager.make_residual(
            attempt, imager.history.unused(UNREJECTED), settings.data, FINAL
        )
    return imager.make_residual(replace(attempt, model=None), CORRECTED_DIRTY, settings.data, FINAL)


def with_transients_told(restored: Attempt) -> Attempt:
    """Tell the user if the image has lines or flares that its model lacks."""
    return restored.warn(HAS_TRANSIENTS) if restored.survey else restored


def _figures_of_survey(imager: Imager, attempt: Attempt) -> Figures:
    steps = (each for each in imager.history.outcomes if each.finished)
    return next((each.statistics for each in steps if each.result == attempt.survey), {})


def _measured_again(
    imager: Imager, attempt: Attempt, stage: SelfcalStage, series: str, only_placed: bool = False
) -> Attempt:
    again = SkySurvey(
        solver=stage.solver,
        model=attempt.model,
        gains=attempt.gains,
        survey=attempt.survey,
        only_placed=only_placed,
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
