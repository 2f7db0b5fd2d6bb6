"""Authenticating requests, by a user's token or by the cluster's own."""

import hmac
import time
from collections import defaultdict
from typing import Annotated

import anyio
from fastapi import Depends, Request

from skyfacet.errors import UnauthorisedError
from skyfacet.state.users import CLUSTER, User, Users, name_in

TRUST_SECONDS = 2.0
"""The seconds for which a cached token lets in reads and uploads, without asking the catalog. Other
writes skip the cache, or a revoked token could still issue itself a new one."""

_LOOKUPS = 4  # at once, for each user; all tokens that are not yet known share as many


class Authenticator:
    """A cache that maps a request's token to its user. It is used only from the event loop."""

    def __init__(self, users: Users, cluster_token: str) -> None:
        self._users = users
        self._cluster_token = cluster_token.encode()
        self._known: dict[str, tuple[User, float]] = {}  # with when it was asked for
        self._threads = defaultdict[str, anyio.CapacityLimiter](
            lambda: anyio.CapacityLimiter(_LOOKUPS)
        )

    async def identify(self, authorization: str, afresh: bool) -> User:
        scheme, _, token = authorization.partition(" ")
        if scheme.lower() == "bearer":
            if hmac.compare_digest(token.encode("latin-1"), self._cluster_token):
                return CLUSTER
            if (name := name_in(token)) and (
                user := await self._user_for_token(name, token, afresh)
            ):
                return user
        raise UnauthorisedError("The token is missing, wrong or revoked: set SKYFACET_TOKEN.")

    async def _user_for_token(self, name: str, token: str, afresh: bool) -> User | None:
        now = time.monotonic()
        user, asked = self._known.get(name, (None, now))
        known = user is not None and user.holds(token)
        if known and not afresh and now - asked < TRUST_SECONDS:
            return user
        threads = self._threads[name if known else ""]
        user = await anyio.to_thread.run_sync(self._users.find, name, limiter=threads)
        if user is None:
            return None
        self._known[name] = user, now
        return user if user.holds(token) else None


async def _caller(request: Request) -> User:
    return request.scope["user"]  # from the gatekeeper


Caller = Annotated[User, Depends(_caller)]
