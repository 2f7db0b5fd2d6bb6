"""Summaries, for users, of the cost and result of each cycle of cleaning or self-calibration."""

from itertools import groupby, takewhile

from skyfacet.api.schemas import CycleInfo
from skyfacet.operations.extend import EXTENDED
from skyfacet.state.records import Forecast, Run, Step
from skyfacet.workflows.base import COARSE


def cycle_infos(run: Run) -> list[CycleInfo]:
    """Describe each cycle of a run that cleans.

    The dirty image, with all that it needs, comes first.
    """
    steps = (
        step for step in run.all_steps if run.cleans and step.kind not in ("restored", EXTENDED)
    )
    series = groupby(steps, lambda step: step.series)
    return [_cycle_info(run, name or "dirty", list(own)) for name, own in series]


def _cycle_info(run: Run, name: str, steps: list[Step | Forecast]) -> CycleInfo:
    done = [step for step in steps if isinstance(step, Step) and step.manifest]
    kept = [step for step in done if step.name not in run.agenda.discarded]
    residuals = [step for step in kept if step.kind == "image"]
    solves = [step.statistics for step in kept or done if "snr" in step.statistics]
    began_with = done[0].statistics if done and len(done) == len(steps) else {}
    found = {
        **(solves[-1] if solves else {}),
        **(_residual_statistics(run, residuals) or began_with),
    }
    own = [step for step in done if step.kind != "outliers"]  # which may read other data
    thermal = _thermal_noise(run, own[-1]) if own else None
    passes, everything = [step for step in done if step.reads_data], run.observation.accepted
    reads = {False: 0.0, True: 0.0}
    for step in passes:
        share = step.observation.accepted.visibilities / everything.visibilities
        reads[step.reads_visibilities] += share
    return CycleInfo.model_validate(
        found
        | {
            "name": name,
            "thermal_noise": thermal,
            "thermal_ratio": found["rms"] / thermal if thermal and "rms" in found else None,
            "steps": [step.name for step in steps],
            "passes": len(passes),
            "data_read": reads[True],
            "weights_read": reads[False],
            "ended": len(done) == len(steps),
            "diverged": len(kept) < sum(not step.name.startswith(COARSE) for step in done),
            "residual": residuals[-1].name if residuals else None,
        }
    )


def _residual_statistics(run: Run, residuals: list[Step]) -> dict[str, float]:
    """Return the figures of the latest of these residuals that a later step has measured."""
    for residual in reversed(residuals):
        later = run.steps[run.steps.index(residual) + 1 : run.steps_done]
        for step in takewhile(lambda each: each.kind != "image", later):
            if "residual" in step.inputs:
                return step.statistics
    return {}


def _thermal_noise(run: Run, last: Step) -> float | None:
    """Return the latest estimate of the thermal noise up to step `last`, in Jy/beam.

    Only steps that read the same data, thinned or whole, are considered.
    """
    earlier = reversed(run.steps[: run.steps.index(last) + 1])
    alike = (each.statistics for each in earlier if each.thin == last.thin)
    return next((each["thermal_noise"] for each in alike if "thermal_noise" in each), None)
