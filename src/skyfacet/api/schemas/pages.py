"""Lists of runs and observations, a page at a time."""

from typing import Literal

from pydantic import Field

from skyfacet.api.schemas.bodies import ResponseBody
from skyfacet.api.schemas.observations import ObservationInfo
from skyfacet.api.schemas.status import RunStatus

PAGE_LENGTH, LONGEST_PAGE = 50, 200

RECENT_RUNS = 100
"""The number of ended runs in a quick listing."""

StateFilter = Literal[
    "active", "ended", "running", "queued", "paused", "complete", "failed", "cancelled"
]

_NEXT = "Give it as `after` for the next page. It is null on the last."


class RunPage(ResponseBody):
    runs: list[RunStatus]
    next: str | None = Field(description=_NEXT)
    totals: dict[str, int] = Field(description="How many of the owner's runs are in each state.")


class ObservationPage(ResponseBody):
    observations: list[ObservationInfo]
    next: str | None = Field(description=_NEXT)
    total: int
