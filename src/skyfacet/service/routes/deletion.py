"""Deleting. A thing vanishes at once and whole, and its space is freed a little later."""

from typing import Annotated

from fastapi import APIRouter, Query

from skyfacet.api.schemas import Identifier
from skyfacet.api.schemas.old_work import OldWork
from skyfacet.service.access.callers import Caller
from skyfacet.service.access.earlier_clients import (
    ClientFormat,
    format_to_see_inputs,
    require_format_of_users,
)
from skyfacet.service.context import Shared
from skyfacet.state.chunks import objects as chunk_objects
from skyfacet.state.runs import folder
from skyfacet.state.upkeep.lineage import old_runs

router = APIRouter(tags=["deletion"])

UnlessUsed = Annotated[bool, Query(description="Answer 409 if any remaining run has used it.")]


@router.get("/old-work")
async def list_old_work(
    context: Shared,
    before: Annotated[float, Query(description="A Unix time.")],
    owner: Annotated[list[str], Query(max_length=2)],
) -> OldWork:
    """List these owners' work that is older than a time, unless a remaining run has used it."""

    def listed() -> OldWork:
        runs, used = old_runs(context.deletion.lineage.of_all(), owner, before)

        def is_old(whose: str, when: float | None, place: str) -> bool:
            return whose in owner and when is not None and when < before and place not in used

        claims = ((id, claim) for id, (claim, _) in context.models.all().items())
        sealed = (each for each in context.observations.all() if each.state == "sealed")
        return OldWork(
            runs=runs,
            models=[id for id, e in claims if is_old(e.owner, e.created, f"models/{id}/")],
            observations={
                each.name: each.id
                for each in sealed
                if is_old(each.owner, each.created, chunk_objects.folder(each.id))
            },
        )

    return await context.planning.run(listed)


@router.delete("/runs/{id}", status_code=204)
def delete_run(
    context: Shared,
    caller: Caller,
    known: ClientFormat,
    id: Identifier,
    unless_used: UnlessUsed = False,
) -> None:
    """Delete a run that has ended, with its results. Its id cannot be used again."""
    require_format_of_users(context, known, folder(id), format_to_see_inputs)
    context.deletion.delete_run(id, caller, unless_used)


@router.delete("/observations/{name}/sealed", status_code=204)
async def delete_observation(
    context: Shared,
    caller: Caller,
    known: ClientFormat,
    name: str,
    id: Identifier,
    unless_used: UnlessUsed = False,
) -> None:
    """Delete an observation, unless a queued run needs it or a prediction for it is kept."""

    def delete() -> None:
        require_format_of_users(context, known, chunk_objects.folder(id), format_to_see_inputs)
        context.deletion.delete_observation(name, id, caller, unless_used)

    await context.planning.run(delete)


@router.delete("/models/{model}", status_code=204)
def delete_model(
    context: Shared,
    caller: Caller,
    known: ClientFormat,
    model: Identifier,
    unless_used: UnlessUsed = False,
) -> None:
    require_format_of_users(context, known, f"models/{model}/", format_to_see_inputs)
    context.deletion.delete_model(model, caller, unless_used)
