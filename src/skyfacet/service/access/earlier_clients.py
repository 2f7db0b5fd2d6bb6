"""Telling a Skyfacet client to upgrade, if it is too old to do what it asks rightly.

A client skips the fields that it does not know, and so may write wrong data into a user's set, or
delete what a run has used. Each says which format it knows, and is held against the format that
first had what the runs in question use. Programs that speak plain HTTP are refused only
if they cannot be told from such a client.
See journal/bugs/earlier-client-misreads-a-run.md.
"""

from collections.abc import Callable
from contextlib import suppress
from typing import Annotated

from fastapi import Depends, Request

from skyfacet.api.commands import FENCE_HEADER, FORMAT_HEADER
from skyfacet.data.solutions import UPLOADED
from skyfacet.errors import ConflictError, NotFoundError
from skyfacet.service.context import Context
from skyfacet.state.cluster.versions import FORMAT_VERSION
from skyfacet.state.records import Run
from skyfacet.state.runs import Runs

_UNSTATED = 5
"""What a client is taken to know if it does not say. Formats 5 and 6 cannot be told apart."""

_PLAIN_ORDER = "accept", "user-agent", "authorization", FENCE_HEADER.lower()


async def _format_of_client(request: Request) -> int:
    """Clients before format 7 sent httpx's own name, and put their token after any fence.

    So a token before the fence shows another program, unless a proxy has changed the order.
    """
    headers = request.headers
    if (stated := headers.get(FORMAT_HEADER, "")).isdecimal() and len(stated) < 10:
        return int(stated)
    is_plain = tuple(name for name in headers if name in _PLAIN_ORDER) == _PLAIN_ORDER
    is_httpx = headers.get("user-agent", "").startswith("python-httpx/")
    return _UNSTATED if is_httpx and not is_plain else FORMAT_VERSION


ClientFormat = Annotated[int, Depends(_format_of_client)]


def require_format(known: int, needed: int, what: str) -> None:
    """Raise `ConflictError` if a client's format is earlier than the one that it needs."""
    if known < needed:
        raise ConflictError(
            f"This version of Skyfacet could misread {what}: upgrade it. "
            f"A program of your own may send the header {FORMAT_HEADER}: {FORMAT_VERSION}."
        )


def require_format_of_users(
    context: Context, known: int, place: str, needed: Callable[[Runs, Run], int]
) -> None:
    """Do the same for each run that has used the thing in this folder."""
    for id in context.deletion.lineage.users_of(place) if known < FORMAT_VERSION else ():
        with suppress(NotFoundError):
            require_format(known, needed(context.runs, context.runs.get(id)), f"run {id}")


def format_to_see_inputs(runs: Runs, run: Run) -> int:
    """Return the first format whose `delete --older-than` spares all that a run has used."""
    if run.observation.turnings:
        return 7
    return 6 if run.provenance.settings.get("nightly_gains") else 0


def format_to_export(runs: Runs, run: Run) -> int:
    """Return the first format whose client applies a run's gains rightly, or refuses to."""
    asked, solvers = run.provenance.settings, [run]
    if run.kind == "predict":  # whose visibilities are the service's own
        return 0
    with suppress(NotFoundError):
        solvers += [runs.get(asked["gains"])] if asked.get("gains") else []
    has_screens = any(step.statistics.get("screens") for each in solvers for step in each.steps)
    is_uploaded = any(each.startswith(UPLOADED) for each in run.provenance.inputs)
    return 6 if has_screens or is_uploaded or asked.get("nightly_gains") else 0
