"""Making self-calibration's PSF again, once flagged gains have taken samples out of its images.

The first PSF is of all the unflagged data. It is good enough for the cycles, since each major cycle
corrects what it gets wrong. The final clean and the restoring beam get that of their own samples.
"""

import math
from dataclasses import replace

from skyfacet.science.calibration.selfcal import FINAL
from skyfacet.state.records import Run, Step

_SAME_WEIGHT = 1e-9  # relative: the same weights may be summed in another order


def with_calibrated_psf(run: Run) -> Run:
    """Insert a pass for the PSF, if the next step would use one that is not its residual's."""
    step, residual = run.step, run.latest("image")
    if run.kind != "selfcal" or step.manifest or not residual:
        return run
    done, rest = run.steps[: run.steps_done], run.steps[run.steps_done :]
    if step.kind != "restored":
        final_round = step.kind == "model" and step.series == FINAL
        if not final_round or rest[1].gains != residual.gains:  # the gains are yet to change
            return run
    old = next((each for each in done if each.name == step.psf), None)
    if old is None or _has_samples_of(old, residual):
        return run
    new = Step(
        f"psf-{1 + sum(each.name.startswith('psf') for each in done)}",
        "psf",
        residual.observation,
        residual.plan,
        share=step.share / 2,
        weighting=residual.weighting,
        density=residual.density,
        gains=residual.gains,
        series=done[-1].series,
        thin=residual.thin,
        result_bytes=step.result_bytes,
    )
    rest = (replace(step, share=step.share / 2), *rest[1:])
    rest = tuple(replace(each, psf=new.name) if each.psf == old.name else each for each in rest)
    return replace(run, steps=(*done, new, *rest))


def _has_samples_of(psf: Step, residual: Step) -> bool:
    """Gains only ever remove samples, so the same sum of weights as with none means the same."""
    if psf.gains == residual.gains:
        return True
    weights = (each.statistics.get("gridded_weight", 0.0) for each in (psf, residual))
    return psf.gains is None and math.isclose(*weights, rel_tol=_SAME_WEIGHT)
