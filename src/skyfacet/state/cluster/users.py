"""Users and their tokens. A token is shown once, and only its SHA-256 is kept.

A token begins with its user's name, and lives in that user's record. So one read checks it, and
one commit removes a user with all their tokens.
"""

import hashlib
import hmac
import re
import secrets
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import partial
from typing import NamedTuple

from skyfacet.api import CLUSTER_USER
from skyfacet.catalog import ABSENT, Catalog
from skyfacet.errors import (
    BadInputError,
    ConflictError,
    ForbiddenError,
    NotFoundError,
)
from skyfacet.state.records import decode, decode_readable_entries, encode

MAX_TOKENS = 50

_NAME = re.compile(r"\w[\w.@-]{0,63}", re.ASCII)


@dataclass(frozen=True)
class Token:
    id: str
    digest: str
    label: str
    created: float


@dataclass(frozen=True)
class User:
    name: str
    admin: bool = False
    share: float = 1.0  # of the cluster, against other users'
    max_runs: int | None = 20  # queued, paused or running
    max_bytes: int | None = None
    tokens: tuple[Token, ...] = ()

    def holds(self, token: str) -> bool:
        digest = _digest(token)
        return any(hmac.compare_digest(each.digest, digest) for each in self.tokens)

    def owner(self, named: str) -> str:
        """Return who owns something that this user creates.

        Only the cluster's own token may act under another name.
        """
        return named if self is CLUSTER else self.name

    def require(self, owner: str, what: str) -> None:
        """Raise, unless this user may change what `owner` owns."""
        if not self.admin and owner != self.name:
            raise ForbiddenError(f"{what} belongs to {owner}: ask them, or an admin.")

    def require_admin(self, to: str) -> None:
        if not self.admin:
            raise ForbiddenError(f"Only an admin may {to}: ask one.")


CLUSTER = User(CLUSTER_USER, admin=True, max_runs=None)
"""The built-in admin: whoever holds the token that the nodes were started with."""


class Credential(NamedTuple):
    """A token, and the version of its user's record that was found to hold it."""

    user: User
    token: str
    version: int


def name_in(token: str) -> str | None:
    """Return the name of the user that a token claims to belong to, without verifying it."""
    name = token.rpartition("~")[0]
    return name if _NAME.fullmatch(name) else None


class Users:
    """The users and their tokens in the catalog."""

    def __init__(self, catalog: Catalog) -> None:
        self._catalog = catalog

    def find(self, name: str) -> User | None:
        return self.find_versioned(name)[0]

    def find_versioned(self, name: str) -> tuple[User | None, int]:
        entry = self._catalog.get(user_key(name))
        return (decode(User, entry.value), entry.version) if entry else (None, ABSENT)

    def get(self, name: str) -> User:
        return self._versioned(name)[0]

    def all(self) -> list[User]:
        return list(
            decode_readable_entries(self._catalog.scan("users/"), partial(decode, User)).values()
        )

    def add(self, user: User) -> User:
        """Create a user. Adding the same user again is harmless until they have a token."""
        key = user_key(user.name)
        if user.name != CLUSTER.name:
            self._catalog.commit({key: ABSENT}, {key: encode(user)})
        if self.find(user.name) != user:
            raise ConflictError(f"The name {user.name} is taken: choose another.")
        return user

    def change(self, name: str, change: Callable[[User], User]) -> User:
        while True:
            user, version = self._versioned(name)
            user = change(user)
            if (
                self._catalog.commit({user_key(name): version}, {user_key(name): encode(user)})
                is not None
            ):
                return user

    def remove(self, name: str) -> None:
        """Remove a user and their tokens. What they own stays, for an admin to keep or delete."""
        self._catalog.commit({}, {}, [user_key(name)])

    def issue(self, name: str, label: str) -> tuple[Token, str]:
        """Create a token for a user, and return its record and its secret text.

        With 256 random bits it needs no slow hash.
        """
        text = f"{name}~{secrets.token_urlsafe(32)}"
        token = Token(secrets.token_hex(4), _digest(text), label, time.time())

        def with_token(user: User) -> User:
            if len(user.tokens) >= MAX_TOKENS:
                raise ConflictError(f"{name} has {MAX_TOKENS} tokens: revoke one first.")
            return replace(user, tokens=(*user.tokens, token))

        self.change(name, with_token)
        return token, text

    def revoke(self, name: str, id: str) -> None:
        def without_token(user: User) -> User:
            return replace(user, tokens=tuple(each for each in user.tokens if each.id != id))

        if any(each.id == id for each in self.get(name).tokens):  # so that repeats fill nothing
            self.change(name, without_token)

    def revoke_all(self) -> None:
        """End every user's tokens, since a restored catalog cannot know which were revoked."""
        for user in self.all():
            if user.tokens:
                with suppress(NotFoundError):
                    self.change(user.name, partial(replace, tokens=()))

    def _versioned(self, name: str) -> tuple[User, int]:
        user, version = self.find_versioned(name)
        if user is None:
            raise NotFoundError(f"There is no user {name}: `skyfacet users add` makes one.")
        return user, version


def user_key(name: str) -> str:
    """Return the catalog key of a user's record."""
    if not _NAME.fullmatch(name):
        raise BadInputError(f"{name[:80]!r} cannot name a user: use up to 64 of a-z, 0-9 and _.@-")
    return f"users/{name}"


def _digest(token: str) -> str:
    return hashlib.sha256(token.encode()).hexdigest()
