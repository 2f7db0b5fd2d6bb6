"""What is left of a run once a step has ended. Pure, so that every coordinator decides alike.

A run is drawn up with as many cycles as it may need, and those that it does not are dropped.
"""

from dataclasses import replace

from skyfacet.storage.records import Run, Step

DIVERGED = 2.0
"""A major cycle has diverged if it leaves a peak this many times the one that it began with."""


def revised(run: Run) -> Run:
    """`run` has just had its latest step committed."""
    step = run.steps[run.steps_done - 1]
    if step.kind != "model":
        return run
    earlier = [each for each in run.steps[: run.steps_done - 1] if each.series == step.series]
    before = next((each for each in reversed(earlier) if each.kind == "model"), None)
    if before and step.statistics["peak"] > DIVERGED * before.statistics["peak"]:
        warning = f"Cleaning diverged at {before.name}, which is left out: try a lower --mgain."
        run = discarding(run, run.steps.index(before), warning)
        return dropping(run, step.series, 0)
    if not step.statistics["iterations"] and not run.steps[run.steps_done].solve:
        return dropping(run, step.series, 0)  # the residual that it read is still the residual
    return dropping(run, step.series, 1) if step.statistics["converged"] else run


def dropping(run: Run, series: str, spared: int) -> Run:
    """Without the steps of a series that are yet to come, but for the next few.

    Their shares go to the step that has just ended, since progress is the sum of the shares.
    """
    *done, last = run.steps[: run.steps_done]
    kept: list[Step] = []
    for place, step in enumerate(run.steps[run.steps_done :]):
        if step.series == series and place >= spared:
            last = replace(last, share=last.share + step.share)
        else:
            kept.append(step)
    stored = round(run.stored_bytes * (len(done) + 1 + len(kept)) / len(run.steps))
    return replace(run, steps=(*done, last, *kept), stored_bytes=stored)


def discarding(run: Run, first: int, warning: str) -> Run:
    """The finished steps from this one on stay readable by name, but nothing builds on them."""
    steps = [
        replace(step, discarded=True) if first <= place < run.steps_done else step
        for place, step in enumerate(run.steps)
    ]
    return replace(run, steps=tuple(steps), warnings=(*run.warnings, warning))
