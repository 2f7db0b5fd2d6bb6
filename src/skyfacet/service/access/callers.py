"""Authenticating requests, by a user's token or by the cluster's own."""

import asyncio
import hmac
import math
import time
from collections import defaultdict
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import Annotated

import anyio
from fastapi import Depends, Request

from skyfacet.catalog import ABSENT
from skyfacet.errors import UnauthorisedError
from skyfacet.service.access.fencing import SenderLeftError
from skyfacet.service.access.page_tokens import PageTokens
from skyfacet.state.cluster.identity import IdentifiedStore
from skyfacet.state.cluster.users import CLUSTER, Credential, User, Users, name_in
from skyfacet.store import Store

TRUST_SECONDS = 2.0
"""The seconds for which a cached token lets in reads and uploads, without asking the catalog.
Whatever is let in, a commit expects the user's record: see `fencing`."""

_LOOKUPS = 4  # at once, for each user; all tokens that are not yet known share as many


class Authenticator:
    """A cache that maps a request's token to its user. It is used only from the event loop."""

    def __init__(
        self, users: Users, store: Store, cluster_token: str, start_secret: str | None = None
    ) -> None:
        self.page_tokens = PageTokens(start_secret or cluster_token)
        self._users, self._store = users, store
        self._cluster_token = cluster_token.encode()
        self._known: dict[str, tuple[User, int, float]] = {}  # its version, and when it was read
        self._turns = defaultdict[str, asyncio.Semaphore](lambda: asyncio.Semaphore(_LOOKUPS))
        self._threads = anyio.CapacityLimiter(math.inf)

    async def identify(
        self, authorization: str, afresh: bool, closed: asyncio.Event | None = None
    ) -> Credential:
        """Return who holds a token. A look-up is not waited for once the connection is `closed`."""
        scheme, _, token = authorization.partition(" ")
        if scheme.lower() == "bearer":
            token = self.page_tokens.open(token)
            if hmac.compare_digest(token.encode("latin-1"), self._cluster_token):
                return Credential(CLUSTER, token, ABSENT)
            name, closed = name_in(token), closed or asyncio.Event()
            if name and (found := await self._credential(name, token, afresh, closed)):
                return found
        raise UnauthorisedError("The token is missing, wrong or revoked: set SKYFACET_TOKEN.")

    async def _credential(
        self, name: str, token: str, afresh: bool, closed: asyncio.Event
    ) -> Credential | None:
        now = time.monotonic()
        user, version, asked = self._known.get(name, (None, ABSENT, now))
        known = user is not None and user.holds(token)
        if user and known and not afresh and now - asked < TRUST_SECONDS:
            return Credential(user, token, version)
        async with _turn_unless(closed, self._turns[name if known else ""]):
            user, version = await anyio.to_thread.run_sync(self._find, name, limiter=self._threads)
        if user is None:
            return None
        self._known[name] = user, version, now
        return Credential(user, token, version) if user.holds(token) else None

    def _find(self, name: str) -> tuple[User | None, int]:
        if isinstance(self._store, IdentifiedStore):
            self._store.require_tokens_current()
        return self._users.find_versioned(name)


@asynccontextmanager
async def _turn_unless(closed: asyncio.Event, turns: asyncio.Semaphore) -> AsyncIterator[None]:
    """Wait for a turn, but not beyond the connection's end, so that connections bound the queue."""
    if turns.locked():
        turn, left = asyncio.create_task(turns.acquire()), asyncio.create_task(closed.wait())
        try:
            await asyncio.wait([turn, left], return_when=asyncio.FIRST_COMPLETED)
        finally:
            left.cancel()
            gave_up = turn.cancel()
        if gave_up:
            raise SenderLeftError("The connection was closed: send the request again.")
    else:
        await turns.acquire()
    try:
        yield
    finally:
        turns.release()


async def _caller(request: Request) -> User:
    return request.scope["user"]  # from the gatekeeper


Caller = Annotated[User, Depends(_caller)]
