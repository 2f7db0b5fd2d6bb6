"""How a run moves from thinned data to all of them."""

from dataclasses import replace

from skyfacet.state.records import Run, Step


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


def _on_data_of(other: Step, step: Step) -> Step:
    return replace(step, observation=other.observation, psf=other.psf, thin=other.thin)
