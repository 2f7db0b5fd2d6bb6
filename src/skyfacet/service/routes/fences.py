"""Fences, which keep a command from taking effect after its sender has gone on."""

import re
from collections.abc import AsyncIterator
from typing import Annotated

from fastapi import APIRouter, Query, Request
from fastapi.concurrency import run_in_threadpool

from skyfacet.api.commands import FENCE_HEADER, FENCES_PATH, is_command, needs_fence
from skyfacet.errors import BadInputError
from skyfacet.service.context import Shared

_MAX_DIGITS = 18  # a version is a 64-bit integer
_PATH_IN_URL = re.compile(r"(?:https?://[^/?]+)?(/[^?]*)")
_WITHOUT_CATALOG = "/health", "/metrics", "/whoami", "/page-token"  # they answer in an outage

router = APIRouter(tags=["cluster"])


@router.post(FENCES_PATH)
def take_fence(
    context: Shared,
    path: Annotated[str, Query(description="Of the command, such as /runs/ID/pause.")],
    shared: Annotated[
        bool, Query(description="For a command that only adds: void no others that only add.")
    ] = False,
) -> int:
    """Get the number to send in a command's `Skyfacet-Fence` header.

    No command that you sent earlier about the same thing can take effect after this.
    The number is good for at least a minute.
    """
    if not (found := _PATH_IN_URL.match(path)):  # such a fence would void nothing
        raise BadInputError("Give the command's path from its first slash, as in /runs/ID/pause.")
    return context.catalog.take_fence(found[1], shared)


async def begin_request(context: Shared, request: Request) -> AsyncIterator[None]:
    """Fence off what the sender has given up, and fence a command. Every route depends on this."""
    path = request.scope["path"]
    if request.method == "GET" and "user" in request.scope and path not in _WITHOUT_CATALOG:
        await run_in_threadpool(context.catalog.begin_read)
    if not is_command(request.method, path):
        yield
        return
    text = request.headers.get(FENCE_HEADER)
    if text is not None and not (text.isdecimal() and len(text) <= _MAX_DIGITS):
        raise BadInputError(f"Put the number from POST {FENCES_PATH} in {FENCE_HEADER}.")
    is_needed = needs_fence(request.method, path, bool(request.query_params.get("id")))
    fence = int(text) if text else None
    await run_in_threadpool(context.catalog.begin_command, path, fence, is_needed)
    try:
        yield
    finally:
        await run_in_threadpool(context.catalog.end_command)
