"""The queue: plan, submit, watch, cancel."""

from functools import partial
from typing import Annotated

from fastapi import APIRouter, Body

from skyfacet.schemas import Identifier, NewInvert, NewPredict, PlanRequest, RunStatus
from skyfacet.service import admission
from skyfacet.service.context import Shared
from skyfacet.service.views import run_status
from skyfacet.storage.runs import ACTIVE

router = APIRouter(tags=["runs"])


@router.post("/plans")
async def plan_run(context: Shared, request: PlanRequest) -> dict[str, float]:
    """What a run would need, with nothing stored. Refused as the run itself would be."""
    return await context.planning.run(partial(admission.forecast, context, request))


@router.put("/runs/{id}")
async def submit_run(
    context: Shared,
    id: Identifier,
    new: Annotated[NewInvert | NewPredict, Body(discriminator="kind")],
) -> RunStatus:
    """The client chooses the id, so that repeating a request whose answer was lost is harmless."""
    return run_status(await context.planning.run(partial(admission.submit, context, id, new)))


@router.get("/runs")
def list_runs(context: Shared) -> list[RunStatus]:
    return [run_status(run) for run in context.runs.all()]


@router.get("/runs/{id}")
def get_run(context: Shared, id: Identifier) -> RunStatus:
    """Answered from the catalog alone, whatever ails the store."""
    run = context.runs.get(id)
    return run_status(run, context.runs.live(id) if run.state in ACTIVE else None)


@router.post("/runs/{id}/cancel")
def cancel_run(context: Shared, id: Identifier) -> RunStatus:
    return run_status(context.runs.cancel(id))
