"""The room in the store without which a run cannot end, however early it stops cleaning."""

from collections.abc import Mapping

from skyfacet.operations import MinorCycle
from skyfacet.operations.extend import EXTENDED
from skyfacet.store import Ref
from skyfacet.transform import Layout
from skyfacet.workflows.base import StepOutcome, Workflow
from skyfacet.workflows.clean import Clean

_MAY_BE_EMPTY = "density", "model", "solve", EXTENDED  # the kinds whose size is only an upper bound


def least_bytes(
    workflow: Workflow, forecast: list[StepOutcome], layouts: Mapping[Ref, Layout]
) -> int:
    """Return the most that any step needs, beside what the earlier ones are sure to have stored.

    A density, and the first model, count for one tile. `layouts` has those of the steps' plans.
    """
    first_model = next((each for each in forecast if isinstance(each.operation, MinorCycle)), None)
    sure = _shortest_clean(forecast) if isinstance(workflow, Clean) else forecast
    least, held = 0, 0
    for step in forecast:
        least = max(least, held + workflow.step_bytes(step))
        if step in sure and step.kind not in _MAY_BE_EMPTY:
            held += step.stored_bytes
        elif step is first_model or (step in sure and step.kind == "density"):
            layout = layouts.get(step.data.plan)
            held += step.stored_bytes // layout.facet_count if layout else 0
    return least


def _shortest_clean(forecast: list[StepOutcome]) -> list[StepOutcome]:
    """Return the steps that a clean or a self-calibration takes if one major cycle ends it.

    Those are all that come before it cleans or solves, one residual of all the data, and the
    restoring. If it begins with a sample, the PSF of all the data comes later.
    """
    sure, has_begun, has_residual = list[StepOutcome](), False, False
    for step in forecast:
        has_begun |= isinstance(step.operation, MinorCycle) or "gains" in step.operation.makes
        is_residual = has_begun and step.kind == "image" and not step.data.thin
        if not has_begun or step.kind in ("psf", "restored") or (is_residual and not has_residual):
            sure.append(step)
        has_residual |= is_residual
    return sure
