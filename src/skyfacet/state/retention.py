"""Which images a long self-calibration keeps. Pure, like `sequels`.

The commit that ends a step marks others as expired, and only then may their tiles be deleted. What
a crash leaves of them is swept when the run ends. Gains, counts and statistics always stay.
"""

from collections.abc import Sequence
from dataclasses import replace
from itertools import pairwise

from skyfacet.state.records import Run, RunKind, Step
from skyfacet.state.steps import Draft


def room_for(kind: RunKind, drafts: Sequence[Draft]) -> int:
    """The most bytes that a run holds, unless it diverges. One major cycle is being written."""
    models = [draft for draft in drafts if draft.kind == "model" and kind == "selfcal"]
    surplus = models[_most_kept(models) + 1 :]
    return sum(each.result_bytes for each in drafts) - 2 * sum(m.result_bytes for m in surplus)


def pruned(run: Run) -> Run:
    """Once it holds too many major cycles, without the images of the oldest that it can spare."""
    if run.kind != "selfcal" or not run.rounds:
        return run
    sound = run.sound_steps
    starts = [place for place, step in enumerate(sound) if step.kind == "model"]
    cycles = [sound[start:stop] for start, stop in pairwise([*starts, len(sound)])]
    held = [cycle for cycle in cycles if not cycle[0].expired]
    needed = _needed(run)
    spare = [cycle for cycle in held if needed.isdisjoint(step.name for step in cycle)]
    surplus = len(held) - _most_kept([step for step in run.steps if step.kind == "model"])
    freed = {
        step.name: cycle[0].result_bytes  # a residual is as large as its model
        for cycle in spare[: max(surplus, 0)]
        for step in cycle
        if step.kind != "solve"
    }
    steps = [
        replace(step, expired=True, result_bytes=step.result_bytes - freed[step.name])
        if step.name in freed
        else step
        for step in run.steps
    ]
    return replace(run, steps=tuple(steps))


def _needed(run: Run) -> set[str]:
    """A branch begins from the end of a cycle. Going back may undo the last round, or all those
    from the quietest on, and then needs the major cycle before."""
    names = [step.name for step in run.sound_steps if step.kind == "model"]
    ends = {(step.series, step.kind): step.name for step in run.sound_steps}.values()
    return {*ends, *names[-2:], *names[: names.index(run.quietest.name)][-1:]}


def _most_kept(models: Sequence[Draft | Step]) -> int:
    return len({each.series for each in models}) + 2
