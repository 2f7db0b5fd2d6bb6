"""How a run moves from thinned data to all of them, and knows when it has reached their noise."""

from dataclasses import replace
from itertools import pairwise

from skyfacet.science.thinning import only_noise, thermal_noise
from skyfacet.storage.records import Run, Step

_STEADY = 1.2  # the noise of one round over that of the next, at most


def aligned(run: Run) -> Run:
    """A step that cleans takes the PSF and the counts of the residual that it reads."""
    step, residual = run.step, run.latest("image")
    if step.manifest or not (step.cleaning and residual) or step.thin == residual.thin:
        return run
    steps = (_on_data_of(residual, each) if each is step else each for each in run.steps)
    return replace(run, steps=tuple(steps))


def unthinned(run: Run) -> Run:
    """Every step that is yet to come reads all the data, and so is worth more than it was."""
    whole = next(step for step in run.steps if step.kind == "image" and not step.thin)
    done, rest = run.steps[: run.steps_done], run.steps[run.steps_done :]
    efforts = [step.share / (run.part_read(step) or 1) for step in rest]
    scale = sum(step.share for step in rest) / sum(efforts)
    steps = (
        replace(
            _on_data_of(whole, step),
            plan=step.plan if step.cleaning else whole.plan,
            share=scale * effort,
        )
        for step, effort in zip(rest, efforts, strict=True)
    )
    return replace(run, steps=(*done, *steps))


def has_nothing_to_gain(run: Run, noise: float, peak: float, pixels: int) -> bool:
    """Whether the round under way has found the thermal noise of all the data, and nothing else.

    Its settings must have had a round on all the data, since it is they that say how deep to go.
    """
    step, before = run.step, run.rounds[-1:]
    if not before or before[0].thin or step.thin or not _alike(before[0], step):
        return False
    return only_noise(noise, peak, _thermal(run), pixels)


def _thermal(run: Run) -> float:
    """From the last round on thinned data and the next; 0 unless the model had settled by then."""
    rounds = run.rounds
    for (earlier, thin), whole in zip(pairwise(rounds), rounds[2:], strict=False):
        noises = [each.statistics["noise"] for each in (earlier, thin, whole)]
        if earlier.thin and thin.thin and not whole.thin and noises[0] < _STEADY * noises[1]:
            factor = whole.observation.accepted.weight_sum / thin.observation.accepted.weight_sum
            return thermal_noise(noises[1], noises[2], float(factor))
    return 0.0


def _alike(one: Step, other: Step) -> bool:
    """Whether they clean to the same depth, at whatever pace."""
    assert one.cleaning and other.cleaning
    return one.cleaning == replace(other.cleaning, nmiter=one.cleaning.nmiter, mgain=one.cleaning.mgain)


def _on_data_of(other: Step, step: Step) -> Step:
    return replace(step, observation=other.observation, psf=other.psf, thin=other.thin)
