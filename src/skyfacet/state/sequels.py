"""What is left of a run once a step has ended. Pure, so that every coordinator decides alike.

A run is drawn up with as many cycles as it may need, and those that it does not are dropped.
"""

from collections.abc import Callable
from dataclasses import replace
from itertools import pairwise, takewhile
from typing import Any

from skyfacet.science.calibration import Calibration, GainSummary, safeguards
from skyfacet.science.calibration.selfcal import FINAL, UNCALIBRATED, WANTED_SNR, pooling_for
from skyfacet.state.calibrated_psf import with_calibrated_psf
from skyfacet.state.records import Run, Step
from skyfacet.state.retention import pruned
from skyfacet.state.thinning import aligned, unthinned

DIVERGED = 2.0
"""A major cycle has diverged if it leaves a peak this many times the one that it began with."""

NOISIER = 3.0
"""New gains may rightly raise the peak, so self-calibration is judged by the noise instead: it has
diverged at this many times its lowest. Fused cycles that recovered have swung by up to 2."""

STALLED = 1.1
"""A cycle ends once three residuals running have the same noise to within this factor."""


def revised(run: Run) -> Run:
    """`run` has just had its latest step committed."""
    run = pruned(with_calibrated_psf(aligned(_after(run, run.steps[run.steps_done - 1]))))
    left = sum(step.result_bytes for step in run.steps)
    return replace(run, stored_bytes=min(run.stored_bytes, left)) if left else run


def applies_amplitudes(run: Run, calibration: Calibration, summary: GainSummary) -> bool:
    """Return whether the amplitudes that the step under way has found are to be applied."""
    if calibration.mode == "phase" or not calibration.cautious:
        return calibration.mode == "amplitude"
    deep = takewhile(lambda each: each.cleaning and each.cleaning.negative, reversed(run.rounds))
    fluxes = [each.statistics["model_flux"] for each in deep][::-1]
    complete = run.step.series == UNCALIBRATED or safeguards.model_is_complete(fluxes)
    solves = [each for each in run.sound_steps if each.solve]
    in_use = bool(solves and solves[-1].statistics["amplitudes_applied"])
    return safeguards.amplitudes_are_supported(summary, complete, in_use)


def _after(run: Run, step: Step) -> Run:
    if step.inherits:
        return run
    if step.kind == "model":
        return _after_minor_cycles(run, step)
    if step.kind == "restored":
        return _after_restoring(run, step)
    if step.solve and run.kind == "selfcal":
        if step.series == UNCALIBRATED:
            return _after_uncalibrated_solve(run, step)
        if _may_clean_without_gains(run):
            return _after_first_solve(run, step)
        return _after_solve(run, step)
    if step.solve and not step.calibrates:
        return _warning(run, f"Try longer intervals or a better model: {_flagging(step)}.")
    return run


def _after_minor_cycles(run: Run, step: Step) -> Run:
    found, following = step.statistics, run.steps[run.steps_done]
    own = [each for each in run.rounds if (each.series, each.thin) == (step.series, step.thin)]
    if found.get("nothing_to_gain"):
        return _dropping(run, _series(step))
    empty = not (found["iterations"] or found["model_flux"])
    if empty and step.series == UNCALIBRATED:
        return _ending_without_gains(run, "no source is bright enough")
    if empty and _may_clean_without_gains(run):  # deeper cleaning may yet find a source
        return _cleaning_without_gains(run)
    if following.solve:
        best = run.quietest
        if (rise := found["noise"] / (best.statistics["noise"] or 1)) > NOISIER:
            cause = f"it diverged, and the noise rose {rise:.1f} times"
            return _stopping(run, best, cause, "longer intervals or a lower --mgain")
        if empty:
            return _stopping(run, step, "no source is bright enough", "a lower auto_mask")
    elif not step.thin:
        before = own[-2:][0]
        if _diverged(before, step):
            return _dropping(_discarding(run, before, _left_out(before)), _series(step))
        residual = run.latest("image")
        if not found["iterations"] and residual and residual.gains == following.gains:
            return _dropping(run, _series(step))  # what it read is still the residual
    if step.thin and not following.thin:  # the cycle has yet to see its own data
        return run
    if step is _first_after_uncalibrated(run):  # it has yet to see a residual with gains
        return run
    if not (found["converged"] or (following.solve and _stalled(own))):
        return run
    return _dropping(run, _series(step), spared=2 if following.kind == "solve" else 1)


def _after_restoring(run: Run, step: Step) -> Run:
    """Only now has the last major cycle been measured. If it diverged, restore the one before.

    If the gains have not improved the image, restore the one that was made without them.
    """
    last = next(each for each in reversed(run.steps) if each.kind == "model")
    if not (last.discarded or last.thin) and _diverged(last, step):
        return _restoring_again(_discarding(run, last, _left_out(last)), step, "diverged-image")
    first = _first_after_uncalibrated(run)
    reason = first and safeguards.reason_to_roll_back(first.statistics, step.statistics)
    reason = reason if run.chief_gains else "its last cycle had no gains worth applying"
    if first and reason and not first.discarded:
        run = _restoring_again(_ending_without_gains(run, reason), step, "calibrated-image")
        return _changing(run, lambda each: each.kind == "restored", psf=first.psf)
    residual = run.latest("image")
    if run.kind != "selfcal" or not residual:
        return run
    rms, deepest = step.statistics["rms"], step.statistics["deepest_negative"]
    return _warning(run, safeguards.thermal_warning(rms, run.thermal_noise(residual), deepest))


def _restoring_again(run: Run, step: Step, name: str) -> Run:
    """Keep the image that `step` has just restored under another name, and repeat the step."""
    *earlier, spoilt = run.steps
    spoilt = replace(spoilt, name=name, share=step.share / 2)
    again = replace(step, share=step.share / 2, manifest=None, statistics={})
    return replace(run, steps=(*earlier, spoilt, again))


def _diverged(before: Step, after: Step) -> bool:
    return after.statistics["peak"] > DIVERGED * before.statistics["peak"]


def _stalled(rounds: list[Step]) -> bool:
    """A model that is made afresh may swing, and is still improving while its peak falls."""
    if len(rounds) < 3:
        return False
    first, middle, last = (each.statistics for each in rounds[-3:])
    afresh = rounds[-1].cleaning and rounds[-1].cleaning.afresh
    noises = [each["noise"] for each in ((first, last) if afresh else (first, middle, last))]
    return max(noises) < STALLED * min(noises) and not (afresh and 2 * last["peak"] < first["peak"])


def _left_out(step: Step) -> str:
    return f"Cleaning diverged at {step.name}, which is left out: try a lower --mgain."


def _after_first_solve(run: Run, step: Step) -> Run:
    """Go on with the cycles if the data clearly need them. Otherwise first clean without gains."""
    if step.calibrates and safeguards.errors_are_clear(step.statistics):
        return _after_solve(_dropping(run, lambda each: each.series == UNCALIBRATED), step)
    return _cleaning_without_gains(_lengthening_intervals(run, step))


def _may_clean_without_gains(run: Run) -> bool:
    return any(each.series == UNCALIBRATED for each in run.steps[run.steps_done :])


def _cleaning_without_gains(run: Run) -> Run:
    """Leave out the first cycle, so that the clean without gains begins from the dirty image."""
    first = run.rounds[0]
    return unthinned(_dropping(_discarding(run, first), _series(first)))


def _ending_without_gains(run: Run, reason: str) -> Run:
    """Restore the image of the clean without gains, and leave out any cycle that followed it."""
    if first := _first_after_uncalibrated(run):
        run = _discarding(run, first)
    warning = (
        f"Self-calibration has left the data as they are, because {reason}. "
        "The image is that of cleaning alone."
    )
    return _warning(_dropping(run, lambda each: True), warning)


def _after_uncalibrated_solve(run: Run, step: Step) -> Run:
    """End the run if the deep model shows no gain errors. Small errors leave that model usable."""
    if step.calibrates and not step.helps:
        reason = "the gains that it found are no larger than their own uncertainty"
        return _ending_without_gains(run, reason)
    if not step.calibrates and _next_pooling(step) <= step.pooling:
        return _ending_without_gains(run, _flagging(step))
    if not (step.calibrates and safeguards.errors_are_large(step.statistics)):
        afresh = {each.series for each in run.steps if each.cleaning and each.cleaning.afresh}
        run = _dropping(run, lambda each: each.series in afresh)
    run = _lengthening_intervals(run, step)
    return _applying(run, step) if step.calibrates else run


def _first_after_uncalibrated(run: Run) -> Step | None:
    """Return the round that followed the clean without gains, and so measured its residual."""
    done = run.steps[: run.steps_done]
    return next(
        (
            after
            for before, after in pairwise(done)
            if before.series == UNCALIBRATED and before.solve and after.kind == "model"
        ),
        None,
    )


def _flagging(solve: Step) -> str:
    return f"the solve flagged {solve.statistics['flagged_fraction']:.0%} of its gains"


def _next_pooling(solve: Step) -> int:
    """Return how many intervals the next solve should join, or 0 if they must stay as they are."""
    found = solve.statistics
    return min(pooling_for(found["snr"], solve.pooling), solve.pooling * int(found["times"]))


def _lengthening_intervals(run: Run, solve: Step) -> Run:
    if not solve.pooling:
        return run
    return _changing(run, lambda each: each.pooling > 0, pooling=_next_pooling(solve))


def _after_solve(run: Run, step: Step) -> Run:
    """Good gains are applied from here on. Poor ones get another try, with more data in each."""
    if step.thin and (step.statistics["snr"] < WANTED_SNR or not step.calibrates):
        return _applying(unthinned(run), step) if step.calibrates else unthinned(run)
    run = _lengthening_intervals(run, step)
    if step.calibrates:
        return _applying(run, step)
    to_come = run.steps[run.steps_done :]
    if _next_pooling(step) > step.pooling and any(each.pooling for each in to_come):
        return run
    latest = run.latest("model")
    return _stopping(run, latest or step, _flagging(step), "longer intervals or fewer bands")


def _applying(run: Run, solve: Step) -> Run:
    gains = solve.name if solve.helps else None
    return _changing(run, lambda each: each.kind == "image", gains=gains)


def _stopping(run: Run, first: Step, cause: str, remedy: str) -> Run:
    """Go back to before `first`, and from there straight to the final clean.

    If the data were thinned then that may be the cause, so the cycles go on with all of them.
    """
    last, sound = run.steps[run.steps_done - 1], run.sound_steps
    earlier = sound[: sound.index(first)]
    good = next(each for each in reversed(earlier) if each.kind == "image" and not each.expired)
    if not good.gains and _first_after_uncalibrated(run):
        return _ending_without_gains(run, f"in cycle {last.series} {cause}")
    first = next(each for each in sound[sound.index(good) :] if each.kind == "model")
    kept = f"the gains of {good.gains}" if good.gains else "no gains"
    if last.thin:
        warning = (
            f"Thinning stopped in cycle {last.series}, because {cause}. "
            f"Self-calibration goes on from {good.name}, with {kept} and all the data."
        )
        run = unthinned(_discarding(run, first, warning))
    else:
        warning = (
            f"Self-calibration stopped in cycle {last.series}, because {cause}. The final clean "
            f"goes on from {good.name}, with {kept}: try {remedy}."
        )
        run = _dropping(_discarding(run, first, warning), lambda each: each.series != FINAL)
    return _changing(run, lambda each: each.kind == "image", gains=good.gains)


def _series(step: Step) -> Callable[[Step], bool]:
    """Choose the major cycles of this step's series. The clean without gains keeps its solve."""
    keeps_solve = step.series == UNCALIBRATED
    return lambda each: each.series == step.series and not (keeps_solve and each.solve)


def _changing(run: Run, chosen: Callable[[Step], bool], **fields: Any) -> Run:
    """Of the steps that are yet to come."""
    steps = [
        replace(step, **fields) if not step.manifest and chosen(step) else step
        for step in run.steps
    ]
    return replace(run, steps=tuple(steps))


def _dropping(run: Run, chosen: Callable[[Step], bool], spared: int = 0) -> Run:
    """Without these of the steps that are yet to come, but for the next few, and for restoring.

    Their shares go to the step that has just ended, since progress is the sum of the shares.
    """
    *done, last = run.steps[: run.steps_done]
    kept: list[Step] = []
    for place, step in enumerate(run.steps[run.steps_done :]):
        if chosen(step) and place >= spared and step.kind != "restored":
            last = replace(last, share=last.share + step.share)
        else:
            kept.append(step)
    return replace(run, steps=(*done, last, *kept))


def _discarding(run: Run, first: Step, warning: str | None = None) -> Run:
    """The finished steps from this one on stay readable by name, but nothing builds on them."""
    places = range(run.steps.index(first), run.steps_done)
    steps = [
        replace(step, discarded=True) if place in places else step
        for place, step in enumerate(run.steps)
    ]
    return _warning(replace(run, steps=tuple(steps)), warning)


def _warning(run: Run, warning: str | None) -> Run:
    return replace(run, warnings=(*run.warnings, warning)) if warning else run
