"""The queue: plan, submit, watch, pause, cancel."""

from functools import partial
from typing import Annotated

from fastapi import APIRouter, Body, Response
from fastapi.concurrency import run_in_threadpool

from skyfacet.api.schemas import Identifier, NewRun, PlanRequest, Priority, RunStatus
from skyfacet.service import admission
from skyfacet.service.callers import Caller
from skyfacet.service.context import Context, Shared
from skyfacet.service.views import place_of, run_status
from skyfacet.state.users import User

router = APIRouter(tags=["runs"])


@router.post("/plans")
async def plan_run(context: Shared, request: PlanRequest) -> dict[str, float]:
    """What a run would need, with nothing stored. Refused as the run itself would be."""
    forecast = partial(admission.forecast, context, request)
    return await context.planning.run(partial(context.killable, forecast))


@router.put("/runs/{id}")
async def submit_run(
    context: Shared,
    caller: Caller,
    id: Identifier,
    new: Annotated[NewRun, Body(discriminator="kind")],
) -> RunStatus:
    """The client chooses the id, so that repeating a request whose answer was lost is harmless."""
    submit = partial(admission.submit, context, id, new, caller)
    return run_status(await context.planning.run(submit))


@router.get("/runs", response_model=list[RunStatus])
def list_runs(context: Shared, recent: bool = False) -> Response:
    """Oldest first. With `recent`, only the queue and the last 100 to end, which stays quick."""
    text = context.listing.recent() if recent else context.listing.all()
    return Response(text, media_type="application/json")


@router.get("/runs/{id}")
async def get_run(context: Shared, id: Identifier) -> RunStatus:
    """Answered from the catalog alone, whatever ails the store."""
    run, live, standing = await run_in_threadpool(context.runs.glance, id)
    has_workers = live and live.placement
    return run_status(run, live, None if has_workers else place_of(run, standing))


@router.post("/runs/{id}/cancel")
def cancel_run(context: Shared, caller: Caller, id: Identifier) -> RunStatus:
    _require_owner(context, caller, id)
    return run_status(context.runs.cancel(id))


@router.post("/runs/{id}/pause")
def pause_run(context: Shared, caller: Caller, id: Identifier) -> RunStatus:
    """The run ends the units that it has begun, saves all its work, and frees its workers."""
    _require_owner(context, caller, id)
    return run_status(context.runs.amend(id, paused=True))


@router.post("/runs/{id}/resume")
def resume_run(context: Shared, caller: Caller, id: Identifier) -> RunStatus:
    _require_owner(context, caller, id)
    return run_status(context.runs.amend(id, paused=False))


@router.post("/runs/{id}/prioritise")
def prioritise_run(
    context: Shared, caller: Caller, id: Identifier, priority: Priority
) -> RunStatus:
    _require_owner(context, caller, id)
    admission.require_entitled(caller, priority)
    return run_status(context.runs.amend(id, priority=priority))


def _require_owner(context: Context, caller: User, id: str) -> None:
    """An id never passes to another owner, so this needs no place in the commit that follows."""
    caller.require(context.runs.versioned_or_placeholder(id)[0].owner, f"Run {id}")
