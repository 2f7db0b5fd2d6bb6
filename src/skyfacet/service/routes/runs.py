"""The queue: plan, submit, watch, pause, cancel."""

from functools import partial
from typing import Annotated

from fastapi import APIRouter, Body, Response
from fastapi.concurrency import run_in_threadpool
from fastapi.responses import StreamingResponse

from skyfacet.admission import submission as admission
from skyfacet.admission.unused_options import require_every_option_used
from skyfacet.api.schemas import (
    Identifier,
    NewInvert,
    NewRun,
    PlanRequest,
    Priority,
    RunStatus,
    SelfcalPlanRequest,
)
from skyfacet.reporting.views import run_status
from skyfacet.service.access.callers import Caller
from skyfacet.service.context import Context, Shared
from skyfacet.state.cluster.users import User

router = APIRouter(tags=["runs"])


@router.post("/plans")
async def plan_run(
    context: Shared, request: PlanRequest, check: bool = False, memory: bool = True
) -> dict[str, float]:
    """Work out the memory and time that a run would need, without starting it.

    Refused as the run itself would be. With `check`, no figures are returned, and so even a vast
    observation takes only seconds. Give `memory=false` with it to check all but that.
    """
    asked = partial(admission.check_fit, memory=memory) if check else admission.forecast
    work = partial(asked, context, request)
    return await context.planning.run(partial(context.run_in_child_process, work)) or {}


@router.post("/plans/selfcal")
async def plan_selfcal(context: Shared, request: SelfcalPlanRequest) -> dict[str, float]:
    """Work out the memory, reads and time that a self-calibration would need."""
    require_every_option_used(request.run)
    forecast = partial(admission.forecast_selfcal, context, request)
    return await context.planning.run(partial(context.run_in_child_process, forecast))


@router.post("/plans/cube")
async def plan_cube(context: Shared, new: NewInvert) -> dict[str, float]:
    """Work out the size and time of a run of many planes. Its models must have been uploaded."""
    forecast = partial(admission.forecast_cube, context, new)
    return await context.planning.run(partial(context.run_in_child_process, forecast))


@router.put("/runs/{id}")
async def submit_run(
    context: Shared,
    caller: Caller,
    id: Identifier,
    new: Annotated[NewRun, Body(discriminator="kind")],
) -> RunStatus:
    """Queue a run. The client chooses its id, so that repeating the request is harmless."""
    require_every_option_used(new)
    submit = partial(admission.submit, context, id, new, caller)
    return run_status(await context.planning.run(submit))


@router.get("/runs", response_model=list[RunStatus])
def list_runs(context: Shared, recent: bool = False) -> Response:
    """List the runs, oldest first.

    With `recent`, only the queue and the last 100 to end. A long list is quicker in pages.
    """
    return StreamingResponse(context.listing.runs(recent), media_type="application/json")


@router.get("/runs/{id}")
async def get_run(context: Shared, id: Identifier) -> RunStatus:
    """Get a run's status.

    It is read from the catalog alone, so it works while the store is down.
    """
    run, live, standing = await run_in_threadpool(context.runs.read_run_progress_and_queue, id)
    turn = standing.waiting.index(id) + 1 if id in standing.waiting else None
    return context.listing.status(run, live, turn)


@router.post("/runs/{id}/cancel")
def cancel_run(context: Shared, caller: Caller, id: Identifier) -> RunStatus:
    _require_owner(context, caller, id)
    return run_status(context.runs.cancel(id))


@router.post("/runs/{id}/pause")
def pause_run(context: Shared, caller: Caller, id: Identifier) -> RunStatus:
    """Pause a run: it ends the units that it has begun, saves its work, and frees its workers."""
    _require_owner(context, caller, id)
    return context.listing.status(context.runs.amend(id, paused=True), context.runs.live(id))


@router.post("/runs/{id}/resume")
def resume_run(context: Shared, caller: Caller, id: Identifier) -> RunStatus:
    _require_owner(context, caller, id)
    return context.listing.status(context.runs.amend(id, paused=False), context.runs.live(id))


@router.post("/runs/{id}/prioritise")
def prioritise_run(
    context: Shared, caller: Caller, id: Identifier, priority: Priority
) -> RunStatus:
    _require_owner(context, caller, id)
    admission.require_priority_allowed(caller, priority)
    return context.listing.status(context.runs.amend(id, priority=priority), context.runs.live(id))


def _require_owner(context: Context, caller: User, id: str) -> None:
    """Raise unless the caller owns the run or is an admin.

    A run never changes its owner, so this needs no place in the commit that follows.
    """
    caller.require(context.runs.versioned_or_placeholder(id)[0].owner, f"Run {id}")
