"""What `skyfacet delete --older-than` may take."""

from pydantic import Field

from skyfacet.api.schemas.bodies import ResponseBody


class OldWork(ResponseBody):
    runs: list[str] = Field(description="Ids, each before those of the runs that it used.")
    models: list[str]
    observations: dict[str, str] = Field(description="Each one's id, by its name.")
