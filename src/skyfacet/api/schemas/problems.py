"""The API's errors: their classes, their names on the wire and their HTTP statuses."""

from collections.abc import Mapping, Sequence
from typing import Any

from pydantic import Field

from skyfacet import errors
from skyfacet.api.schemas.bodies import ResponseBody


class BusyError(errors.UnavailableError):
    """The service is already doing as many requests of this kind as it can."""


class GarbledError(errors.UnavailableError):
    """The body of a request or response was cut short or corrupted in transit."""


class FencedError(errors.UnavailableError):
    """The command's fence has been overtaken or has expired. It may be sent with `fence`."""

    def __init__(self, message: str, retry_after: float = 0.0, fence: int | None = None) -> None:
        super().__init__(message, retry_after)
        self.fence = fence


class UnfencedError(errors.SkyfacetError):
    """A command that needs a fence came without one, and nothing was changed."""


class AbsentError(errors.NotFoundError):
    """The predicted chunk that was asked for has not been written yet, though its run exists."""


ERRORS: dict[str, tuple[type[errors.SkyfacetError], int]] = {
    "bad_input": (errors.BadInputError, 400),
    "garbled": (GarbledError, 400),
    "unauthorised": (errors.UnauthorisedError, 401),
    "forbidden": (errors.ForbiddenError, 403),
    "not_found": (errors.NotFoundError, 404),
    "absent": (AbsentError, 404),
    "conflict": (errors.ConflictError, 409),
    "fenced": (FencedError, 412),
    "unfenced": (UnfencedError, 428),
    "busy": (BusyError, 429),
    "damaged": (errors.DamagedError, 500),
    "unavailable": (errors.UnavailableError, 503),
}
"""Each error's name on the wire, its class and its HTTP status."""


def explain(faults: Sequence[Mapping[str, Any]]) -> errors.BadInputError:
    """Turn the first of pydantic's validation errors into a one-sentence `BadInputError`."""
    fault = faults[0]
    cause = fault.get("ctx", {}).get("error")
    if isinstance(cause, errors.BadInputError):
        return cause
    field = next((part for part in reversed(fault["loc"]) if isinstance(part, str)), "the request")[
        :100
    ]
    return errors.BadInputError(f"Correct {field}: {fault['msg'][0].lower()}{fault['msg'][1:]}.")


class Problem(ResponseBody):
    error: str = Field(examples=list(ERRORS))
    message: str = Field(description="One sentence that says what to do.")
