"""Lists of runs and observations, a page at a time."""

from typing import Annotated

from fastapi import APIRouter, Query

from skyfacet.api.schemas import LONGEST_PAGE, PAGE_LENGTH, ObservationPage, RunPage, StateFilter
from skyfacet.service.context import Shared

router = APIRouter(prefix="/pages", tags=["runs"])

Owner = Annotated[str, Query(max_length=64, description="Only this user's.")]
Limit = Annotated[int, Query(ge=1, le=LONGEST_PAGE)]
After = Annotated[str, Query(max_length=256, description="The `next` of the last page.")]


@router.get("/runs")
def page_of_runs(
    context: Shared,
    state: StateFilter | None = None,
    owner: Owner = "",
    limit: Limit = PAGE_LENGTH,
    after: After = "",
) -> RunPage:
    """List the unfinished runs, oldest first, and then the ended ones, newest first.

    Paging misses no run, but one that ends meanwhile may come twice.
    """
    return context.listing.page_of_runs(state, owner, limit, after)


@router.get("/observations")
def page_of_observations(
    context: Shared, owner: Owner = "", limit: Limit = PAGE_LENGTH, after: After = ""
) -> ObservationPage:
    """List the observations, newest first."""
    return context.listing.page_of_observations(owner, limit, after)
