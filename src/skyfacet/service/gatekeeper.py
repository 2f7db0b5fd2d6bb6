"""What every request must pass before a byte of its body is read."""

import asyncio
import re

from starlette.datastructures import Headers
from starlette.exceptions import HTTPException
from starlette.responses import Response
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from skyfacet.errors import BadInputError, SkyfacetError
from skyfacet.service.callers import Callers
from skyfacet.service.limits import MIB, Limits
from skyfacet.service.page import is_public
from skyfacet.service.problems import problem
from skyfacet.storage.chunk_format import LARGEST_ENCODED

LARGEST_JSON = MIB // 4
LARGEST_OPENING = 8 * MIB  # it lists an observation's channels and times

_UPLOAD_PATH = re.compile(r"/observations/[^/]+/chunks(/[^/]+)?|/models/[^/]+/tiles")
_OPENING_PATH = re.compile(r"/observations/[^/]+")


class Gatekeeper:
    """Middleware, so that no route can forget it: the token, the body's size, the sender's pace."""

    def __init__(self, app: ASGIApp, callers: Callers, limits: Limits) -> None:
        self._app = app
        self._callers = callers
        self._limits = limits

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        answer = self._app if is_public(scope) else await self._refusal(scope) or self._app
        await answer(scope, self._paced(receive), send)

    async def _refusal(self, scope: Scope) -> Response | None:
        headers = Headers(scope=scope)
        afresh = scope["method"] != "GET" and not _UPLOAD_PATH.fullmatch(scope["path"])
        try:
            scope["user"] = await self._callers.identify(headers.get("authorization", ""), afresh)
        except SkyfacetError as error:
            return problem(error)
        if "transfer-encoding" in headers:
            return problem(BadInputError("Give the body's size in Content-Length."), 411)
        most = _largest_body(scope["path"])
        if int(headers.get("content-length", 0)) > most:
            return problem(BadInputError(f"The body is too large: send at most {most} bytes."), 413)
        return None

    def _paced(self, receive: Receive) -> Receive:
        """Give up on a sender that stops, and on one that only trickles."""
        clock = asyncio.get_running_loop().time
        waited, received = 0.0, 0

        async def paced() -> Message:
            nonlocal waited, received
            began = clock()
            allowed = min(self._limits.stall_seconds, self._limits.seconds_for(received) - waited)
            try:
                async with asyncio.timeout(allowed):
                    message = await receive()
            except TimeoutError:
                detail = "The body came too slowly, and must be sent again"
                raise HTTPException(408, detail, {"Connection": "close"}) from None
            waited += clock() - began
            received += len(message.get("body", b""))
            return message

        return paced


def _largest_body(path: str) -> int:
    if _UPLOAD_PATH.fullmatch(path):
        return LARGEST_ENCODED
    return LARGEST_OPENING if _OPENING_PATH.fullmatch(path) else LARGEST_JSON
