"""Binary bodies, in and out: checksummed, and held in memory only against a budget."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from typing import Annotated, Any

import numpy as np
from fastapi import Header, Request, Response
from starlette.requests import ClientDisconnect
from starlette.types import Receive, Scope, Send

from skyfacet.chunks import LARGEST_CHUNK
from skyfacet.schemas import CHECKSUM_HEADER, Checksum, GarbledError
from skyfacet.service.limits import MIB, Budget, Limits
from skyfacet.storage.store import Bytes, checksum

CHUNK_COST = 8 * LARGEST_CHUNK
"""What a chunk's download is charged, before its size is known."""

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
    request: Request, budget: Budget, expected: str, keep: Callable[[memoryview], object]
) -> None:
    """Read the body once there is room for it, and hand it to `keep` if its checksum is right."""
    size = int(request.headers.get("content-length", 0))
    async with budget.room(size):
        body, filled = np.empty(size, np.uint8).data, 0
        with suppress(ClientDisconnect):
            async for piece in request.stream():
                body[filled : filled + len(piece)] = piece
                filled += len(piece)

        def check_and_keep() -> None:
            if filled != size or checksum(body) != expected:
                raise GarbledError(f"The body does not match {CHECKSUM_HEADER}: send it again.")
            keep(body)

        await budget.in_thread(check_and_keep)


class Download(Response):
    """A body that is fetched once there is room for it, and holds that room until it is sent."""

    def __init__(
        self, budget: Budget, limits: Limits, cost: int, fetch: Callable[[], list[Bytes]]
    ) -> None:
        super().__init__(media_type=_MEDIA_TYPE)
        self._budget = budget
        self._limits = limits
        self._cost = cost
        self._fetch = fetch

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        async with self._budget.room(self._cost):
            parts = await self._budget.in_thread(self._fetch_and_describe)
            await send({"type": "http.response.start", "status": 200, "headers": self.raw_headers})
            # Leaving a response unfinished closes its connection.
            with suppress(TimeoutError):
                await self._send_body(parts, send)

    def _fetch_and_describe(self) -> list[memoryview]:
        parts = [memoryview(part).cast("B") for part in self._fetch()]
        self.headers["Content-Length"] = str(sum(len(part) for part in parts))
        self.headers[CHECKSUM_HEADER] = checksum(*parts)
        return parts

    async def _send_body(self, parts: list[memoryview], send: Send) -> None:
        """In pieces, because the server would buffer a whole body outside any budget."""
        async with asyncio.timeout(self._limits.seconds_for(sum(map(len, parts)))):
            for part in parts:
                for start in range(0, len(part), MIB):
                    piece = bytes(part[start : start + MIB])
                    async with asyncio.timeout(self._limits.stall_seconds):
                        await send({"type": "http.response.body", "body": piece, "more_body": True})
            await send({"type": "http.response.body"})
