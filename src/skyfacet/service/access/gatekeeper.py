"""The checks that every request must pass before its body is read."""

import asyncio
import re
import threading
from collections.abc import Callable
from contextlib import suppress

import anyio
from starlette.datastructures import Headers
from starlette.exceptions import HTTPException
from starlette.responses import Response
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from skyfacet.api.commands import is_upload
from skyfacet.api.schemas import BusyError
from skyfacet.errors import BadInputError, SkyfacetError
from skyfacet.service.access.callers import Authenticator
from skyfacet.service.access.fencing import SENDER, Sender
from skyfacet.service.limits import MIB, REQUESTER, Budget, Limits, Requester
from skyfacet.service.problems import problem
from skyfacet.service.second_opinions import is_question
from skyfacet.service.viewer.page import is_public
from skyfacet.state.chunks.format import LARGEST_ENCODED
from skyfacet.state.cluster.users import CLUSTER

LARGEST_JSON = MIB // 4
LARGEST_OPENING = 8 * MIB  # it lists the channels and times of an observation, or of gains
LARGEST_MODEL = 2 * MIB  # it may list thousands of sources
MAX_JSON_MEMBERS = 2**17  # objects, arrays and fields: enough for 20,000 windows or files

REQUEST_SHARES = 8
"""All users together may have this many times one user's requests under way."""

_SPARE_THREADS = 40  # for the cluster's own token, which takes no share
_MODEL_PATH = re.compile(r"/models/[^/]+")
_OPENING_PATH = re.compile(r"/observations/[^/]+(/senders/[^/]+)?|/models/[^/]+/gains")


class _SlowReaderError(Exception):
    """The client has stopped reading its response."""


class Gatekeeper:
    """Middleware that authenticates and limits every request, so that no route can forget to.

    It checks the token, the body's size, the user's share of requests, and that the client keeps
    sending and reading. It may do so at any pace, since it holds only its own user's share.
    """

    def __init__(self, app: ASGIApp, callers: Authenticator, limits: Limits) -> None:
        self._app = app
        self._callers = callers
        self._limits = limits
        self._requests = Budget(
            "requests", limits.requests, REQUEST_SHARES, limits.wait_seconds, can_stop=False
        )

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        acknowledged = scope.get("state", {}).get("acknowledged", int)
        with suppress(_SlowReaderError):  # leaving an answer unfinished closes its connection
            await self._answer(
                scope,
                self._receive_with_timeout(receive),
                self._send_with_timeout(send, acknowledged),
            )

    async def _answer(self, scope: Scope, receive: Receive, send: Send) -> None:
        needs_token = not (is_public(scope) or is_question(scope))  # a question is signed
        if needs_token and (refusal := await self._refusal(scope)):
            return await refusal(scope, receive, send)
        user = scope.get("user")
        state = scope.get("state", {})
        disconnected = state.get("disconnected") or threading.Event()
        has_left = state.get("has_left", disconnected.is_set)
        report_progress = state.get("report_progress", lambda: None)
        sender = Sender(scope["credential"], has_left) if user else None
        SENDER.set(sender)
        REQUESTER.set(Requester(user.name if user else "", disconnected, report_progress))
        if not _is_upload(scope):
            receive = _receive_few_members(receive)
        # Uploads have a budget of their own, and the page's files need no thread and no memory.
        if user is None or user is CLUSTER or _is_upload(scope):
            return await self._app(scope, receive, send)
        # With a thread for every request that is let in, none waits for another user's.
        threads = self._limits.requests * REQUEST_SHARES + _SPARE_THREADS
        anyio.to_thread.current_default_thread_limiter().total_tokens = threads
        size = int(Headers(scope=scope).get("content-length", 0))
        try:
            async with self._requests.room(1 + size * self._limits.requests // LARGEST_OPENING):
                await self._app(scope, receive, send)
        except BusyError as error:
            await problem(error)(scope, receive, send)

    async def _refusal(self, scope: Scope) -> Response | None:
        headers = Headers(scope=scope)
        afresh = scope["method"] != "GET" and not _is_upload(scope)
        try:
            token, closed = headers.get("authorization", ""), scope.get("state", {}).get("closed")
            credential = await self._callers.identify(token, afresh, closed)
        except SkyfacetError as error:
            return problem(error)
        scope["credential"], scope["user"] = credential, credential.user
        if "transfer-encoding" in headers:
            return problem(BadInputError("Give the body's size in Content-Length."), 411)
        most = _largest_body(scope)
        if int(headers.get("content-length", 0)) > most:
            return problem(BadInputError(f"The body is too large: send at most {most} bytes."), 413)
        return None

    def _receive_with_timeout(self, receive: Receive) -> Receive:
        """Wrap ASGI's `receive`, to time out a client that stops sending its body."""
        is_whole = False

        async def watched() -> Message:
            nonlocal is_whole
            try:
                async with asyncio.timeout(None if is_whole else self._limits.stall_seconds):
                    message = await receive()
            except TimeoutError:
                detail = "The body stopped coming, and must be sent again"
                raise HTTPException(408, detail, {"Connection": "close"}) from None
            is_whole = not message.get("more_body")
            return message

        return watched

    def _send_with_timeout(self, send: Send, acknowledged: Callable[[], int]) -> Send:
        """Wrap ASGI's `send`, to time out a client that stops reading.

        Bodies go in pieces, or the server would buffer them whole.
        """

        async def send_in_time(message: Message) -> None:
            before = None
            while before != (before := acknowledged()):
                with suppress(TimeoutError):
                    async with asyncio.timeout(self._limits.stall_seconds):
                        return await send(message)  # which waits before it writes anything
            raise _SlowReaderError

        async def paced(message: Message) -> None:
            body = message.get("body", b"")
            last = max(len(body) - 1, 0) // MIB * MIB
            for start in range(0, last, MIB):
                piece = body[start : start + MIB]
                await send_in_time({**message, "body": piece, "more_body": True})
            await send_in_time({**message, "body": body[last:]} if body else message)

        return paced


def _receive_few_members(receive: Receive) -> Receive:
    """Wrap ASGI's `receive`, to refuse JSON that would be slow and large once it is parsed."""
    members = 0

    async def counted() -> Message:
        nonlocal members
        message = await receive()
        members += sum(map(message.get("body", b"").count, b"{[:"))
        if members > MAX_JSON_MEMBERS:
            raise HTTPException(413, f"The body has over {MAX_JSON_MEMBERS} objects and fields")
        return message

    return counted


def _is_upload(scope: Scope) -> bool:
    return is_upload(scope["method"], scope["path"])


def _largest_body(scope: Scope) -> int:
    if _is_upload(scope):
        return LARGEST_ENCODED
    if _MODEL_PATH.fullmatch(scope["path"]):
        return LARGEST_MODEL
    return LARGEST_OPENING if _OPENING_PATH.fullmatch(scope["path"]) else LARGEST_JSON
