"""What is left of a run once a step has ended. Pure, so that every coordinator decides alike.

A run is drawn up with as many cycles as it may need, and those that it does not are dropped.
"""

from collections.abc import Callable
from dataclasses import replace
from typing import Any

from skyfacet.science.selfcal import FINAL, pooling_for
from skyfacet.storage.records import Run, Step

DIVERGED = 2.0
"""A major cycle has diverged if it leaves a peak this many times the one that it began with."""

NOISIER = 3.0
"""New gains may rightly raise the peak, so self-calibration is judged by the noise instead: it has
diverged at this many times its lowest. Fused cycles that recovered have swung by up to 2."""

STALLED = 1.1
"""A cycle ends once three residuals running have the same noise to within this factor."""


def revised(run: Run) -> Run:
    """`run` has just had its latest step committed."""
    step = run.steps[run.steps_done - 1]
    if step.inherits:
        return run
    if step.kind == "model":
        return _after_minor_cycles(run, step)
    if step.kind == "restored":
        return _after_restoring(run, step)
    return _after_solve(run, step) if step.solve and run.kind == "selfcal" else run


def _after_minor_cycles(run: Run, step: Step) -> Run:
    found, following = step.statistics, run.steps[run.steps_done]
    rounds = [each for each in run.sound_steps if each.kind == "model" and not each.inherits]
    own = [each for each in rounds if each.series == step.series]
    if following.solve:
        best = min(rounds, key=lambda each: each.statistics["noise"])
        if (rise := found["noise"] / (best.statistics["noise"] or 1)) > NOISIER:
            cause = f"it diverged, and the noise rose {rise:.1f} times"
            return _stopping(run, best, cause, "longer intervals or a lower --mgain")
        if not (found["iterations"] or found["model_flux"]):
            return _stopping(run, step, "no source is bright enough", "a lower auto_mask")
    else:
        before = own[-2:][0]
        if _diverged(before, step):
            return _dropping(_discarding(run, before, _left_out(before)), _series(step))
        residual = run.latest("image")
        if not found["iterations"] and residual and residual.gains == following.gains:
            return _dropping(run, _series(step))  # what it read is still the residual
    if not (found["converged"] or (following.solve and _stalled(own))):
        return run
    return _dropping(run, _series(step), spared=2 if following.kind == "solve" else 1)


def _after_restoring(run: Run, step: Step) -> Run:
    """Only now has the last major cycle been measured. If it diverged, restore the one before."""
    last = next(each for each in reversed(run.steps) if each.kind == "model")
    if last.discarded or not _diverged(last, step):
        return run
    run = _discarding(run, last, _left_out(last))
    *earlier, spoilt = run.steps
    spoilt = replace(spoilt, name="diverged-image", share=step.share / 2)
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


def _after_solve(run: Run, step: Step) -> Run:
    """Good gains are applied from here on. Poor ones get another try, with longer intervals."""
    found = step.statistics
    pooling = min(pooling_for(found["snr"], step.pooling), step.pooling * int(found["times"]))
    if step.pooling:
        run = _changing(run, lambda each: each.pooling > 0, pooling=pooling)
    if step.calibrates:
        return _changing(
            run, lambda each: each.kind == "image", gains=step.name if step.helps else None
        )
    if pooling > step.pooling and any(each.pooling for each in run.steps[run.steps_done :]):
        return run
    cause = f"the solve flagged {found['flagged_fraction']:.0%} of its gains"
    latest = run.latest("model")
    return _stopping(run, latest or step, cause, "longer intervals or fewer bands")


def _stopping(run: Run, first: Step, cause: str, remedy: str) -> Run:
    """Go back to before `first`, and from there straight to the final clean."""
    last = run.steps[run.steps_done - 1]
    earlier = run.steps[: run.steps.index(first)]
    good = next(each for each in reversed(earlier) if each.kind == "image")
    kept = f"the gains of {good.gains}" if good.gains else "no gains"
    warning = (
        f"Self-calibration stopped in cycle {last.series}, because {cause}. The final clean "
        f"goes on from {good.name}, with {kept}: try {remedy}."
    )
    run = _dropping(_discarding(run, first, warning), lambda each: each.series != FINAL)
    return _changing(run, lambda each: each.kind == "image", gains=good.gains)


def _series(step: Step) -> Callable[[Step], bool]:
    return lambda each: each.series == step.series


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
    stored = round(run.stored_bytes * (len(done) + 1 + len(kept)) / len(run.steps))
    return replace(run, steps=(*done, last, *kept), stored_bytes=stored)


def _discarding(run: Run, first: Step, warning: str) -> Run:
    """The finished steps from this one on stay readable by name, but nothing builds on them."""
    places = range(run.steps.index(first), run.steps_done)
    steps = [
        replace(step, discarded=True) if place in places else step
        for place, step in enumerate(run.steps)
    ]
    return replace(run, steps=tuple(steps), warnings=(*run.warnings, warning))
