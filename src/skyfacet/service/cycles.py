"""What each cycle of a run that cleans has cost and reached."""

from itertools import groupby, takewhile

from skyfacet.api.schemas import CycleInfo
from skyfacet.state.records import Run, Step


def cycle_infos(run: Run) -> list[CycleInfo]:
    """The dirty image, with all that it needs, comes first."""
    if not any(step.cleaning for step in run.steps):
        return []
    steps = (step for step in run.steps if step.kind != "restored")
    series = groupby(steps, lambda step: step.series)
    return [_info(run, name or "dirty", list(own)) for name, own in series]


def _info(run: Run, name: str, steps: list[Step]) -> CycleInfo:
    done = [step for step in steps if step.manifest]
    kept = [step for step in done if not step.discarded]
    residuals = [step for step in kept if step.kind == "image"]
    solves = [step.statistics for step in kept or done if step.solve]
    began_with = done[0].statistics if done and len(done) == len(steps) else {}
    found = {**(solves[-1] if solves else {}), **(_survey(run, residuals) or began_with)}
    thermal = run.thermal_noise(done[-1]) if done else None
    return CycleInfo.model_validate(
        found
        | {
            "name": name,
            "thermal_noise": thermal,
            "thermal_ratio": found["rms"] / thermal if thermal and "rms" in found else None,
            "steps": [step.name for step in steps],
            "passes": sum(step.reads_data for step in done),
            "data_read": sum(map(run.part_read, done)),
            "ended": len(done) == len(steps),
            "diverged": any(step.discarded for step in done),
            "residual": residuals[-1].name if residuals else None,
        }
    )


def _survey(run: Run, steps: list[Step]) -> dict[str, float]:
    """A residual is measured by the next step that cleans or restores. This is the latest such."""
    for step in reversed(steps):
        later = run.steps[run.steps.index(step) + 1 : run.steps_done]
        before_another = takewhile(lambda each: each.kind != "image", later)
        if surveyor := next((each for each in before_another if each.cleaning), None):
            return surveyor.statistics
    return {}
