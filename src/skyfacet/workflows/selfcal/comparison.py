"""Holding the gains against cleaning alone: the steps that give the judge its evidence."""

from collections.abc import Iterable
from dataclasses import replace
from typing import Any

from skyfacet.data.warnings import RunWarning
from skyfacet.operations import Invert, MeasureOutliers, MinorCycle, Residual
from skyfacet.operations.base import Dataset
from skyfacet.science.calibration import judge, safeguards
from skyfacet.science.calibration.safeguards import Figures, is_at_the_noise
from skyfacet.science.calibration.selfcal import (
    ANTENNAS_TO_READ_ONCE,
    FEW_OUTLIERS,
    FINAL,
    FINAL_CLEANING,
    FLAGGED,
    UNCALIBRATED,
)
from skyfacet.workflows.base import StepOutcome
from skyfacet.workflows.calibrate import describe_flagging, has_enough_unflagged_gains
from skyfacet.workflows.candidate import gains_of, is_empty
from skyfacet.workflows.selfcal import solving
from skyfacet.workflows.selfcal.attempt import Attempt, FirstCycle, MajorCycle, Verdict
from skyfacet.workflows.selfcal.cycles import DEEP_GAIN, SHALLOW_GAIN
from skyfacet.workflows.selfcal.imaging import CORRECTED_DIRTY, UNREJECTED, Imager

_FIRST_IMAGE = "first-image"
SKY_AMONG_OUTLIERS = RunWarning(
    "sky_among_outliers",
    "Some outliers are sky, as those of a spectral line, a flare or a spell of bad ionosphere are. "
    "They stay in the image, which has that source's mean, with artefacts around it.",
)
FLARE_IN_DOUBT = RunWarning(
    "burst_kept",
    "The data cannot tell whether a short burst is a flare or interference, so it stays in the "
    "image. If it is interference, flag its times.",
)
BURST_LEFT_OUT = RunWarning(
    "burst_left_out",
    "A short burst may be a flare, but is likelier to be interference, so it is left out of the "
    "image. If it is a flare, give --outliers 0.",
)
_INTERFERENCE = RunWarning(
    "outliers_left_out", "Outliers, such as interference makes, are left out of that image."
)
_NO_RIVAL = RunWarning(
    "out_of_reads",
    "The limit on reads left none to compare this image with cleaning alone, so any gains are "
    "unproven: raise --max-reads.",
)
_NO_STEP = 1e-6
_PASSES_WITHOUT_INTERFERENCE = 3  # one measures it, and then a round needs two residuals


def has_doubted(steps: Iterable[str]) -> bool:
    """Return whether a run's first solves showed no clear errors, by the names of its steps."""
    return f"gains-{UNCALIBRATED}" in steps


def begin_from_cleaning_alone(imager: Imager, attempt: Attempt) -> Attempt:
    """Clean deeply and solve against that model, to see whether the data need gains at all."""
    settings, stage, first = imager.settings, imager.settings.comparison, imager.first_model
    assert stage
    alone = _clean_alone(imager, replace(attempt, first_cycle=FirstCycle.OVER), settings.data)
    attempt, rounds = replace(alone, alone=alone, outliers=attempt.outliers), alone.rounds
    if rounds and attempt.stages and attempt.outliers and _has_bright_outliers(first, rounds[0]):
        # The model is mostly of them, so the cycles make their own. Restoring measures it.
        return imager.restore(attempt, "uncalibrated-image").at_dirty_image()
    if not rounds:
        return attempt.without_gains("cleaning diverged before it had a model to solve against")
    if is_empty(rounds[-1]):
        return attempt.without_gains("no source is bright enough")
    major_cycle, name = MajorCycle(stage, 0), f"gains-{UNCALIBRATED}"
    solver = solving.solver_for(imager, attempt, major_cycle)
    solved = solving.solve(imager, attempt, major_cycle, solver, name)
    attempt = replace(solving.with_longer_intervals(solved, stage), alone=solved)
    found, rms = (
        solving.as_evidence(settings, solved, solved.last.statistics),
        rounds[-1].statistics["rms"],
    )
    if not has_enough_unflagged_gains(found):
        if attempt.pooling == solved.pooling:
            return attempt.without_gains(describe_flagging(found))
        return replace(attempt, stages=attempt.stages[-1:])
    if not safeguards.calibration_may_help(found, rms, imager.thermal_noise(attempt)):
        reason = "the gains that it found are no larger than their own uncertainty"
        return attempt.without_gains(reason)
    if found.get("outside_sources") and solving.doubt_of_positions(settings, attempt, found):
        assert solver.refinement  # the sources are found again, without the gains that follow them
        still = replace(solver, refinement=replace(solver.refinement, step=_NO_STEP))
        attempt = solving.solve(imager, attempt, major_cycle, still, f"{name}-2")
    attempt = solving.with_new_gains(attempt)
    if safeguards.errors_are_large(found):
        return replace(attempt, afresh=True)
    return replace(attempt, stages=attempt.stages[-1:])  # the deep model will do


def screen_outliers(imager: Imager, attempt: Attempt) -> Attempt:
    """Stop rejecting any outliers that are sky, as those of a spectral line or a flare are.

    Without gains nothing is rejected. The solves leave outliers out in either case.
    """
    if attempt.screened or not attempt.outliers:
        return attempt
    attempt = replace(attempt, screened=True)
    if attempt.gains:
        if _may_hold_more_than_noise(imager, attempt):
            attempt = _sparing_sky(imager, attempt)
        if attempt.outliers and not attempt.spared:
            return attempt
    elif attempt.verdict is Verdict.PENDING:  # so it will end with cleaning alone
        return attempt
    else:
        attempt = replace(attempt, outliers=0.0)
    return imager.make_residual(attempt, UNREJECTED, attempt.residual.data, imager.latest_series)


def without_doubtful_model(imager: Imager, attempt: Attempt) -> Attempt:
    """Have the final clean begin from the dirty image, unless the cycles have plainly worked.

    Their model holds what was fitted to errors, to a sample or to data without their outliers.
    That lies mostly where no baseline does, so no later round can see or remove it. Its many
    rounds would also pass for good gains. Begun again, the clean differs from cleaning alone
    only by the gains. It must have the rounds and the reads for that.
    """
    settings = imager.settings
    alone = sum(each.series == UNCALIBRATED for each in attempt.rounds)
    needed = min(alone + 1, FINAL_CLEANING.nmiter) if alone else FINAL_CLEANING.nmiter
    has_room = needed <= settings.cleaning.nmiter and imager.may_read(needed)
    if not (attempt.gains and attempt.model and has_room):
        return attempt
    solve, is_doubtful = figures_of_gains(imager, attempt), _sky_may_vary(imager, attempt)
    is_chosen = attempt.verdict is not Verdict.PENDING or settings.model or settings.branch
    if is_chosen and not alone:  # by the user
        return attempt
    if alone or not (solve and safeguards.errors_are_clear(solve)):
        is_complete = _reached_the_noise(imager, attempt) or _alone_had_stalled(imager, attempt)
        saw_a_sample = any(each.data.thin for each in attempt.rounds) and not settings.judges_sample
        is_doubtful |= settings.cleaning.multiscale or saw_a_sample or not is_complete
    # The model has also cleaned a part of any change that the first solves did not know of.
    # So it has of the errors that screens took many solves to find, unless the array is large.
    is_doubtful |= bool(solve.get("screens")) and not attempt.is_deepening
    if not (is_doubtful or solve.get("variable_sources") or solve.get("flare_peaks")):
        return attempt
    return imager.make_residual(replace(attempt, model=None), CORRECTED_DIRTY, settings.data, FINAL)


def judged(imager: Imager, attempt: Attempt, name: str) -> Attempt:
    """Restore an image of this name, and keep it only if its gains improve on cleaning alone."""
    attempt = _with_fair_rival(imager, attempt)
    attempt = imager.restore(attempt, name, **_rival(imager, attempt))
    evidence = _evidence(imager, attempt)
    if not attempt.alone and not judge.needs_no_comparison(evidence):
        if not imager.may_read(imager.settings.share(attempt.residual.data)):
            return replace(attempt, verdict=Verdict.SETTLED).warn(_NO_RIVAL)
        imager.history.rename(attempt.last, _FIRST_IMAGE)
        alone = _clean_alone(imager, replace(attempt, warnings=()), attempt.residual.data)
        alone = imager.restore(alone, "uncalibrated-image")  # which measures its residual
        return judged(imager, replace(attempt, alone=replace(alone, steps=alone.steps[:-1])), name)
    objection = attempt.alone and judge.objection(evidence)
    if not objection or _is_for_more_data_to_decide(imager, attempt, evidence):
        return replace(attempt, verdict=Verdict.SETTLED)
    imager.history.rename(attempt.last, "calibrated-image")
    fair = _with_flagged_rival(imager, attempt)
    if fair.alone and attempt.alone and fair.alone.residual is not attempt.alone.residual:
        return judged(imager, fair, name)  # interference may have made false sources
    if evidence.anchored and not judge.does_no_harm(evidence):
        fair = _with_errors_measured(imager, fair)
    return fair.without_gains(objection)


def _with_errors_measured(imager: Imager, misled: Attempt) -> Attempt:
    """Solve against the model of cleaning alone, only to learn what errors its image keeps.

    Harmful gains against the user's model may have measured that model's errors, or the data's.
    """
    settings, alone, stage = imager.settings, misled.alone, imager.settings.comparison
    assert alone
    may_solve = settings.checks_misleading_model and imager.may_compare(alone.residual.data, 1)
    if not (may_solve and stage and alone.rounds) or is_empty(alone.rounds[-1]):
        return replace(misled, was_misled=True)
    major_cycle = MajorCycle(replace(stage, cycle=replace(stage.cycle, thin=True)), 0)
    alone = replace(alone, sample=alone.residual.data)
    solver = solving.solver_for(imager, alone, major_cycle)
    solved = solving.solve(imager, alone, major_cycle, solver, "gains-check")
    return replace(misled, was_misled=not has_enough_unflagged_gains(solved.last.statistics))


def without_interference(imager: Imager, alone: Attempt) -> Attempt:
    """Clean again without the outliers that are no sky, if they have spoilt cleaning alone."""
    settings, thermal, rounds = imager.settings, imager.thermal_noise(alone), alone.rounds
    if not (settings.outliers and rounds) or any(e.series == FLAGGED for e in alone.steps):
        return alone
    found = _figures_of_alone(imager, alone) or rounds[-1].statistics
    if thermal and found["rms"] <= safeguards.AT_THE_NOISE * thermal:
        return alone
    attempt, data = replace(alone, outliers=settings.outliers), alone.residual.data
    if not imager.may_compare(data, _PASSES_WITHOUT_INTERFERENCE):
        return alone
    attempt = _measured(imager, attempt, data, FLAGGED)
    if not safeguards.outliers_matter(attempt.last.statistics, found["noise"]):
        return replace(attempt, outliers=0.0)
    attempt = replace(attempt, spared=attempt.last.result)
    attempt = attempt if is_empty(rounds[-1]) else replace(attempt, model=None)
    attempt = imager.make_residual(attempt, f"residual-{FLAGGED}-0", data, FLAGGED)
    return imager.major_cycles(attempt, FLAGGED, data).warn(_INTERFERENCE)


def with_doubts_told(imager: Imager, restored: Attempt) -> Attempt:
    """Tell the user what this image has of any bursts that the data could not decide."""
    made, found = restored.residual.operation, set[str]()
    for step in restored.steps:
        if isinstance(step.operation, MeasureOutliers):
            passes = step.result, step.operation.judged
            found.update(*(e.statistics for e in imager.history.outcomes if e.result in passes))
    rejects, spares = (made.outliers, made.spared) if isinstance(made, Invert) else (0, None)
    if "outliers_in_doubt" in found and (spares or not rejects):
        restored = restored.warn(FLARE_IN_DOUBT)
    return restored.warn(BURST_LEFT_OUT) if "outliers_may_flare" in found and rejects else restored


def figures_of_gains(imager: Imager, attempt: Attempt) -> Figures:
    """Return the statistics of the solve whose gains corrected the present residual, if any."""
    gains = gains_of(attempt.residual)
    solves = (each.statistics for each in attempt.solves if each.result == gains)
    is_solved = gains not in (None, attempt.outside)
    return next(solves, imager.settings.inherited_figures if is_solved else {})


def _is_for_more_data_to_decide(imager: Imager, attempt: Attempt, evidence: judge.Evidence) -> bool:
    """Return whether a large array's sample is too noisy to show that harmless gains are needless.

    Errors that it cannot see may still dim the sky, and the later solves keep only what is real.
    """
    is_large = evidence.solve.get("antennas", 0) >= ANTENNAS_TO_READ_ONCE
    may_solve = is_large and bool(attempt.stages) and imager.needs_more_data(attempt)
    return may_solve and judge.does_no_harm(evidence)


def _clean_alone(imager: Imager, attempt: Attempt, data: Dataset) -> Attempt:
    """Clean as `Clean` does, with no gains and no outliers."""
    alone = replace(attempt.at_dirty_image(), outliers=0.0)
    if imager.settings.outliers or alone.has_surveyed_sky or alone.residual.data.thin != data.thin:
        alone = imager.make_residual(alone, f"residual-{UNCALIBRATED}-0", data, UNCALIBRATED)
    return imager.major_cycles(alone, UNCALIBRATED, data)


def _with_fair_rival(imager: Imager, attempt: Attempt) -> Attempt:
    """Leave interference out of cleaning alone, if the gains are slight or the sky may vary.

    Only a lower residual then speaks for them, and rejecting interference gives that to any gains.
    """
    if not (attempt.alone and _needs_fair_rival(imager, attempt)):
        return attempt
    return _with_flagged_rival(imager, attempt)


def _with_flagged_rival(imager: Imager, attempt: Attempt) -> Attempt:
    assert attempt.alone
    alone = without_interference(imager, attempt.alone)
    if alone.residual is not attempt.alone.residual:
        alone = imager.restore(alone, f"{FLAGGED}-image")  # which measures its residual
        alone = replace(alone, steps=alone.steps[:-1])
    return replace(attempt, alone=alone)


def _needs_fair_rival(imager: Imager, attempt: Attempt) -> bool:
    solve = figures_of_gains(imager, attempt)
    if solve and _has_outliers(attempt):  # whose rejection would vouch for weak amplitudes
        solve = safeguards.without_weak_amplitudes(solve)
    is_slight = solve and not safeguards.errors_are_large(solve)
    return not attempt.survey and bool(is_slight or _sky_may_vary(imager, attempt))


def _lacks_fair_rival(imager: Imager, attempt: Attempt) -> bool:
    """Return whether the limit on reads has kept cleaning alone from leaving out interference."""
    if not (alone := attempt.alone) or any(each.series == FLAGGED for each in alone.steps):
        return False
    has_reads = imager.may_compare(alone.residual.data, _PASSES_WITHOUT_INTERFERENCE)
    return _has_outliers(attempt) and not has_reads and _needs_fair_rival(imager, attempt)


def _has_outliers(attempt: Attempt) -> bool:
    return attempt.residual.statistics.get("rejected_fraction", 0) > 2 * FEW_OUTLIERS


def _alone_at_its_end(imager: Imager, attempt: Attempt) -> Figures:
    """Return the figures of cleaning alone, as low as it might have come without a limit on reads.

    Each round that it lacks is taken to gain as much as its last, which none does.
    """
    found, alone = _figures_of_alone(imager, attempt), attempt.alone
    if not (found and alone) or imager.may_go_on(alone, UNCALIBRATED):
        return found
    rounds = [each.statistics for each in alone.rounds if each.series == alone.residual.series]
    if not rounds or rounds[-1]["converged"]:
        return found
    gain = min(found["rms"] / (rounds[-1]["rms"] or 1), 1)
    lowest = found["rms"] * gain ** (imager.settings.cleaning.nmiter - len(rounds))
    return {**found, "rms": min(max(lowest, imager.thermal_noise(alone) or 0), found["rms"])}


def _rival(imager: Imager, attempt: Attempt) -> dict[str, Any]:
    """Choose the image without gains whose sources `Restore` compares: see its fields."""
    settings, alone = imager.settings, attempt.alone
    models = (each for each in imager.history.outcomes if each.kind == "model")
    with_sources = (e for e in models if not (isinstance(e.operation, MinorCycle) and is_empty(e)))
    first = next(with_sources, imager.first_model)  # an empty one could show no loss
    measured = _figures_of_alone(imager, attempt)
    rival: dict[str, Any] = {"given_model": settings.first_model}
    if alone and measured:
        rival |= {"rival_model": alone.model, "rival_residual": alone.residual.result}
        rival["rival_rms"] = measured["rms"]
        peak = max((each.statistics["peak"] for each in alone.rounds), default=0.0)
        rival["rival_ghosts"] = peak * safeguards.ghost_share(figures_of_gains(imager, attempt))
    elif first and not (alone or settings.anchored):
        rival["rival_model"] = first.result
    return rival


def _evidence(imager: Imager, attempt: Attempt) -> judge.Evidence:
    settings, solve = imager.settings, figures_of_gains(imager, attempt)
    image, names = attempt.last.statistics, [each.name for each in imager.history.outcomes]
    final = [each.statistics for each in attempt.rounds if each.series == FINAL]
    steps_alone = attempt.alone.steps if attempt.alone else ()
    residuals = [each.series for each in steps_alone if isinstance(each.operation, Residual)]
    depth = residuals.count(attempt.alone.residual.series) if attempt.alone else 0
    ended_freely = not settings.judges_sample and len(final) < settings.cleaning.nmiter
    thermal = imager.thermal_noise(attempt)
    is_quiet = bool(thermal) and is_at_the_noise(image, thermal)
    return judge.Evidence(
        image=image,
        solve=solve and solving.as_evidence(settings, attempt, solve),
        alone=_alone_at_its_end(imager, attempt),
        as_deep=final[depth] if depth < len(final) else None,
        abreast=_abreast(attempt, thermal),
        solves=(*settings.inherited_solves, *(each.statistics for each in attempt.solves)),
        anchored=settings.anchored,
        centred=solving.is_centred(settings, attempt),
        inherited=settings.unjudged,
        varies=_sky_may_vary(imager, attempt),
        doubted=settings.inherits_doubt or has_doubted(names),
        cycles_were_noisy=not _reached_the_noise(imager, attempt),
        is_noisy=ended_freely and not is_quiet,
        is_quiet=is_quiet,
        lacks_reads=_lacks_fair_rival(imager, attempt),
    )


def _abreast(restored: Attempt, thermal: float | None) -> list[tuple[float, float]]:
    """Pair the residuals of a final clean that began again with its rival's: see `Evidence`."""
    alone = restored.alone
    if not (alone and any(each.name == CORRECTED_DIRTY for each in restored.steps)):
        return []
    theirs = [e.statistics["rms"] for e in alone.rounds if e.series == alone.residual.series]
    ours = [each.statistics["rms"] for each in restored.rounds if each.series == FINAL]
    depth = sum(e.series == FINAL and isinstance(e.operation, Residual) for e in restored.steps)
    quiet = [pair for pair in zip(ours, theirs, strict=False) if pair[0] <= (thermal or 0)]
    return quiet + [(restored.last.statistics["rms"], each) for each in theirs[depth : depth + 1]]


def _figures_of_alone(imager: Imager, attempt: Attempt) -> Figures:
    """Return the statistics of the last residual of cleaning alone, if a step has measured it."""
    name = attempt.alone.residual.name if attempt.alone else ""
    readers = (e for e in imager.history.outcomes if e.operation.inputs.get("residual") == name)
    is_flagged = attempt.alone and attempt.alone.residual.series == FLAGGED
    measure = (not is_flagged and imager.round_after_cleaning_alone) or next(readers, None)
    return measure.statistics if measure else {}


def _reached_the_noise(imager: Imager, attempt: Attempt) -> bool:
    """Return whether the cycles did so, without their outliers. A branch with none counts.

    With few channels, a line raises the estimate of the thermal noise. The true noise is no
    more than what cleaning alone has left, so that is a second limit.
    """
    own = [each for each in attempt.rounds if each.series not in (FINAL, UNCALIBRATED)]
    alone = imager.round_after_cleaning_alone
    limits = _least_noise(imager, attempt), alone.statistics["rms"] if alone else None
    return not own or all(is_at_the_noise(own[-1].statistics, each) for each in limits)


def _least_noise(imager: Imager, attempt: Attempt) -> float:
    """Return the noise that gains could reach, or 0 if that is not known.

    Real data scatter by more than the noise of Stokes V, as with errors of single baselines.
    """
    return max(imager.thermal_noise(attempt) or 0, attempt.residual.statistics.get("scatter", 0))


def _alone_had_stalled(imager: Imager, attempt: Attempt) -> bool:
    """Return whether the cycles have lowered a residual that more cleaning alone would not have."""
    alone = [each.statistics["rms"] for each in attempt.rounds if each.series == UNCALIBRATED]
    after = imager.round_after_cleaning_alone
    if not (alone and after):
        return False
    left, now = after.statistics["rms"], attempt.rounds[-1].statistics["rms"]
    return left > DEEP_GAIN * alone[-1] and now < DEEP_GAIN**2 * left


def _may_hold_more_than_noise(imager: Imager, attempt: Attempt) -> bool:
    """Return whether the present residual has rejected more than noise alone would give."""
    rejected = attempt.residual.statistics.get("rejected_fraction", 0)
    return rejected > (0 if imager.settings.thinned else FEW_OUTLIERS)


def _sparing_sky(imager: Imager, attempt: Attempt) -> Attempt:
    """Spare any sky among the outliers. If the others do not matter, none is rejected any more."""
    rounds = attempt.rounds
    noise = rounds[-1].statistics["noise"] if rounds else imager.settings.inherited_noise
    if not (rounds or noise):
        return attempt
    data = imager.settings.thinned or attempt.residual.data
    attempt = _measured(imager, attempt, data, imager.latest_series)
    found, floor = attempt.last.statistics, min(noise, _least_noise(imager, attempt) or noise)
    if not (attempt.survey or safeguards.outliers_hold_sky(found, floor)):
        return attempt
    attempt = attempt if attempt.survey else attempt.warn(SKY_AMONG_OUTLIERS)
    if safeguards.outliers_matter(found, noise):
        return replace(attempt, spared=attempt.last.result)
    return replace(attempt, outliers=0.0)


def _measured(imager: Imager, attempt: Attempt, data: Dataset, series: str) -> Attempt:
    imaging = imager.imaging(replace(attempt, spared=None), data)
    measure = MeasureOutliers(**vars(imaging))
    if series == FLAGGED:
        earlier = (e for e in imager.history.outcomes if e.kind == "outliers")
        better = next((each.result for each in earlier if each.series != FLAGGED), None)
        measure = replace(measure, model_has_them=True, judged=better)
    return imager.run(attempt, imager.history.unused("outliers"), measure, data, series)


def _sky_may_vary(imager: Imager, attempt: Attempt) -> bool:
    """Return whether there may be a line or a flare, among the outliers or too faint to be one."""
    was_seen = figures_of_gains(imager, attempt).get("varying_sources")
    return bool(was_seen) or SKY_AMONG_OUTLIERS in attempt.warnings


def _has_bright_outliers(rejecting: StepOutcome | None, keeping: StepOutcome) -> bool:
    """Return whether outliers rule the dirty image, by first rounds without them and with them."""
    if not rejecting or is_empty(rejecting):
        return False
    return rejecting.statistics["noise"] < SHALLOW_GAIN * keeping.statistics["noise"]
