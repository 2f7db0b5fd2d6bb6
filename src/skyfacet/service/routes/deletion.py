"""Deleting. A thing vanishes at once and whole, and its space is freed a little later."""

from functools import partial

from fastapi import APIRouter

from skyfacet.api.schemas import Identifier
from skyfacet.service.access.callers import Caller
from skyfacet.service.context import Shared

router = APIRouter(tags=["deletion"])


@router.delete("/runs/{id}", status_code=204)
def delete_run(context: Shared, caller: Caller, id: Identifier) -> None:
    """Delete a run that has ended, with its results. Its id cannot be used again."""
    context.deletion.delete_run(id, caller)


@router.delete("/observations/{name}/sealed", status_code=204)
async def delete_observation(context: Shared, caller: Caller, name: str, id: Identifier) -> None:
    """Delete an observation, unless a queued run needs it or a prediction for it is kept."""
    await context.planning.run(partial(context.deletion.delete_observation, name, id, caller))


@router.delete("/models/{model}", status_code=204)
def delete_model(context: Shared, caller: Caller, model: Identifier) -> None:
    context.deletion.delete_model(model, caller)
