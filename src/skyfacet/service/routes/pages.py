"""Lists of runs and observations, a page at a time."""

from typing import Annotated

from fastapi import APIRouter, Query, Response

from skyfacet.api.schemas import LONGEST_PAGE, PAGE_LENGTH, ObservationPage, RunPage, StateFilter
from skyfacet.service.context import Shared

router = APIRouter(prefix="/pages", tags=["runs"])

Owner = Annotated[str, Query(max_length=64, description="Only this user's.")]
Limit = Annotated[int, Query(ge=1, le=LONGEST_PAGE)]
After = Annotated[
    str, Query(max_length=256, pattern=r"^[ -~]*$", description="The last page's `next`.")
]


@router.get("/runs", response_model=RunPage)
def page_of_runs(
    context: Shared,
    state: StateFilter | None = None,
    owner: Owner = "",
    limit: Limit = PAGE_LENGTH,
    after: After = "",
) -> Response:
    """List the unfinished runs, oldest first, and then the ended ones, newest first.

    Paging misses no run, but one that ends meanwhile may come twice.
    """
    page = context.listing.page_of_runs(state, owner, limit, after)
    return Response(page, media_type="application/json")


@router.get("/observations", response_model=ObservationPage)
def page_of_observations(
    context: Shared, owner: Owner = "", limit: Limit = PAGE_LENGTH, after: After = ""
) -> Response:
    """List the observations, newest first."""
    page = context.listing.page_of_observations(owner, limit, after)
    return Response(page, media_type="application/json")
