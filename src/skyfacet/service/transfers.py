"""Binary bodies, in and out: checksummed, and held in memory only against a budget."""

from collections.abc import Callable
from contextlib import ExitStack, suppress
from typing import Annotated, Any

import xxhash
from fastapi import Header, Request, Response
from starlette.requests import ClientDisconnect
from starlette.types import Receive, Scope, Send

from skyfacet.api.schemas import CHECKSUM_HEADER, BusyError, Checksum, GarbledError
from skyfacet.data.chunks import LARGEST_CHUNK
from skyfacet.service.access.fencing import current_sender
from skyfacet.service.limits import Budget
from skyfacet.store import Bytes, Checksummed, checksum

CHUNK_COST = 8 * LARGEST_CHUNK
"""The bytes of budget that a chunk's download is charged, before its size is known."""

_MEDIA_TYPE = "application/octet-stream"
_CONTENT = {_MEDIA_TYPE: {"schema": {"type": "string", "format": "binary"}}}
BINARY_REQUEST: dict[str, Any] = {"requestBody": {"required": True, "content": _CONTENT}}
BINARY_RESPONSE: dict[int | str, dict[str, Any]] = {
    200: {"content": _CONTENT, "headers": {CHECKSUM_HEADER: {"schema": {"type": "string"}}}}
}
ChecksumHeader = Annotated[
    Checksum, Header(alias=CHECKSUM_HEADER, description="XXH3-128 of the body, in hex.")
]


async def upload(
    request: Request,
    budget: Budget,
    expected: str,
    authorise: Callable[[int, ExitStack], object],
    keep: Callable[[Checksummed], object],
) -> None:
    """Read a request's body once the budget has room, check its checksum, and pass it to `keep`.

    No memory is reserved until `authorise`, which is given the body's size in bytes, has returned.
    It may block, and may put on the stack what is to be held until the upload has ended.
    """
    size = int(request.headers.get("content-length", 0))
    with ExitStack() as writing:
        await budget.run(lambda: authorise(size, writing))
        await _receive(request, budget, size, expected, keep)


async def _receive(
    request: Request,
    budget: Budget,
    size: int,
    expected: str,
    keep: Callable[[Checksummed], object],
) -> None:
    async with budget.room(size) as holding:
        body, filled, digest = Checksummed.unfilled(size), 0, xxhash.xxh3_128()
        view = memoryview(body)
        if receive_into := request.scope.get("state", {}).get("receive_into"):
            receive_into(view)
        with suppress(ClientDisconnect):
            async with holding.waiting_for_client():
                async for piece in request.stream():
                    place = view[filled : filled + len(piece)]
                    if not isinstance(piece, memoryview):  # which would be there already
                        place[:] = piece
                    digest.update(place)  # while it is in the processor's cache
                    filled += len(piece)

        def check_and_keep() -> None:
            body.checksum = digest.hexdigest()
            if filled != size or body.checksum != expected:
                raise GarbledError(f"The body does not match {CHECKSUM_HEADER}: send it again.")
            sender = current_sender()
            sender.require_waiting()
            sender.uploaded = size
            keep(body)

        await budget.in_thread(check_and_keep)


class Download(Response):
    """A binary response whose body is fetched only once the memory budget has room for it."""

    def __init__(
        self, budget: Budget, cost: int, fetch: Callable[[], list[Bytes]], checked: str = ""
    ) -> None:
        """Give the checksum that `fetch` has `checked`, if any, and it is not taken again."""
        super().__init__(media_type=_MEDIA_TYPE)
        self._budget = budget
        self._cost = cost
        self._fetch = fetch
        self._checked = checked

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        async with self._budget.room(self._cost) as holding:
            parts = await self._budget.in_thread(self._fetch_and_describe)
            await send({"type": "http.response.start", "status": 200, "headers": self.raw_headers})
            with suppress(BusyError):  # leaving an answer unfinished closes its connection
                async with holding.waiting_for_client():
                    for part in parts:  # the gatekeeper cuts them up, and drops a stalled reader
                        await send({"type": "http.response.body", "body": part, "more_body": True})
                    await send({"type": "http.response.body"})

    def _fetch_and_describe(self) -> list[memoryview]:
        parts = [memoryview(part).cast("B") for part in self._fetch()]
        self.headers["Content-Length"] = str(sum(len(part) for part in parts))
        self.headers[CHECKSUM_HEADER] = self._checked or checksum(*parts)
        return parts
