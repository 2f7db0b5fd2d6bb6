"""The likely rest of a self-calibration, for progress and quotas. It decides nothing."""

from dataclasses import replace

from skyfacet.operations import Density, Invert, Psf, ResidualAndSolve, ResidualWithShares, Solve
from skyfacet.operations.base import Dataset, Operation
from skyfacet.science.calibration.selfcal import FINAL, FLAGGED, UNCALIBRATED
from skyfacet.science.deconvolution import Cleaning
from skyfacet.workflows.forecast import Forecaster
from skyfacet.workflows.selfcal.attempt import Attempt, Verdict
from skyfacet.workflows.selfcal.settings import (
    LIKELY_DELTAS,
    LIKELY_WIDER_PASSES,
    SelfcalSettings,
    SelfcalStage,
)

SURE_READS, CHANCE_OF_ANOTHER_READ = 2, 0.5
"""After thinned cycles, runs have read all the data two to four times: see journal/schedule.md."""


def forecast_selfcal(settings: SelfcalSettings, ahead: Forecaster, attempt: Attempt) -> None:
    """Add the steps that follow the one under way if the gains are good and nothing ends early."""
    series = ahead.under_way.series
    begun = {each.series for each in ahead.history.outcomes}
    for name, data in settings.dirty_images.items():
        ahead.expect("thin-psf" if data.thin else "psf", Psf(band_edges=ahead.band_edges), data)
        ahead.expect(name, Invert(band_edges=ahead.band_edges), data)
    for name, (copy, data) in settings.copies.items():
        if copy.kind == "survey":
            ahead.expect(name, copy, data)
    for name, (copy, data) in settings.copies.items():
        if copy.kind in ("model", "solve"):
            ahead.expect(name, copy, data, settings.branch or "")
    if series in (UNCALIBRATED, FLAGGED):
        ahead.major_cycles(series, settings.cleaning, ahead.under_way.data)
    for stage in settings.stages:
        if stage in attempt.stages or (stage.series == series and attempt.in_cycle):
            is_deep = attempt.sample and attempt.is_steady and not stage.cycle.thin
            has_solved = any(not each.data.thin for each in attempt.solves)
            if is_deep and settings.wider and stage in settings.stages[-1:] and not has_solved:
                _deep_cycle(settings, ahead, settings.wider, stage)
            else:
                _cycle(settings, ahead, attempt, stage)
    is_ending = ahead.history.has("image") or ahead.history.has("first-image")
    if series == FINAL or not (
        FINAL in begun or attempt.verdict is Verdict.CLEANING_ALONE or is_ending
    ):
        _major_cycles(settings, ahead, FINAL, settings.cleaning, settings.data)
    ahead.image(settings.cleaning, settings.data)
    if attempt.sample and not attempt.alone:
        _expect_few_reads(ahead)


def _expect_few_reads(ahead: Forecaster) -> None:
    whole = (each for each in ahead.history.outcomes if each.series and not each.data.thin)
    unsure = [each for each in whole if each.reads_visibilities][SURE_READS:]
    later = (each for each in ahead.history.forecast[1:] if each in unsure)
    for count, each in enumerate(later, 1):
        each.chance = CHANCE_OF_ANOTHER_READ**count


def _cycle(
    settings: SelfcalSettings, ahead: Forecaster, attempt: Attempt, stage: SelfcalStage
) -> None:
    data = attempt.sample if attempt.sample and stage.cycle.thin else settings.data
    solve, outcomes = Solve(solver=stage.solver), ahead.history.outcomes
    passes: dict[str, Operation] = {"gains": solve, "residual": ahead.residual}
    if stage.cycle.fused:
        passes = {"residual": ResidualAndSolve(**vars(ahead.residual), solver=stage.solver)}
    starts = stage.solver.refinement and all("gains" not in e.operation.makes for e in outcomes)
    _major_cycles(settings, ahead, stage.series, stage.cycle.cleaning, data, passes)
    if starts:
        for ending in ("1", "1-2"):
            ahead.expect(f"gains-{stage.series}-{ending}", solve, data, stage.series)


def _deep_cycle(
    settings: SelfcalSettings, ahead: Forecaster, sample: Dataset, stage: SelfcalStage
) -> None:
    series, cleaning, data = stage.series, stage.cycle.cleaning, settings.data
    own = [each for each in ahead.history.outcomes if each.series == series]
    if all(each.data.thin for each in own if each.kind == "image"):
        rounds = sum(each.kind == "model" for each in own)
        if all(each.data.thin for each in own):
            both = ResidualAndSolve(**vars(ahead.residual), solver=stage.solver)
            wide = replace(cleaning, nmiter=LIKELY_WIDER_PASSES)
            ahead.major_cycles(series, wide, sample, {"residual": both})
            rounds = max(rounds, LIKELY_WIDER_PASSES + 1)
        read = ResidualWithShares(**vars(ahead.residual)) if settings.outliers else ahead.residual
        has_density = any(e.kind == "density" and not e.data.thin for e in ahead.history.outcomes)
        if settings.weighting.needs_density and not has_density:
            ahead.expect("density", Density(weighting=settings.weighting), data, series)
        ahead.expect("psf", Psf(band_edges=ahead.band_edges), data, series)
        ahead.major_cycles(series, replace(cleaning, nmiter=rounds), data, {"residual": read})
    passes = (e for e in ahead.history.outcomes if (e.kind, e.series) == ("image", series))
    most = sum(each.data.thin for each in passes) + 1 + LIKELY_DELTAS
    ahead.major_cycles(series, replace(cleaning, nmiter=most), data)


def _major_cycles(
    settings: SelfcalSettings,
    ahead: Forecaster,
    series: str,
    cleaning: Cleaning,
    data: Dataset,
    passes: dict[str, Operation] | None = None,
) -> None:
    """Add as many of a series' major cycles as the limit on reads allows, and at least one."""
    if not data.thin:
        ahead.expect("psf", Psf(band_edges=ahead.band_edges), data, series)
    if settings.max_reads and not data.thin:
        others = (e for e in ahead.history.outcomes if e.series != series and not e.data.thin)
        left = int(settings.max_reads) - sum(each.reads_visibilities for each in others)
        cleaning = replace(cleaning, nmiter=min(cleaning.nmiter, max(left, 1)))
    ahead.major_cycles(series, cleaning, data, passes)
