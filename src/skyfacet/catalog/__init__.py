"""The catalog's contract: a small, linearisable key-value map with compare-and-swap."""

from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass
from typing import Protocol

from skyfacet.errors import BadInputError

ABSENT = 0
"""The version of a key that does not exist."""

MAX_KEYS = 100
"""The most keys that one commit may expect, or change, and that one call may get."""

LARGEST_COMMIT = 8 * 2**20
"""The most bytes in all the values of one commit."""


Change = tuple[dict[str, int], dict[str, bytes], list[str]]
"""A commit to the catalog: the versions to expect, the values to put and the keys to delete."""

IS_TENTATIVE = ContextVar("is_tentative", default=False)
"""Whether the commit that is being made is one: see `tentatively`."""


class Prefix(str):
    """Among the keys that a commit deletes, this stands for every key that starts with it."""


@dataclass(frozen=True)
class Entry:
    """A value in the catalog, with its version."""

    value: bytes
    version: int  # of the commit that last wrote the key; never used again


class Catalog(Protocol):
    """A small, linearisable key-value map with compare-and-swap.

    Safe to share between threads. Any call may raise `UnavailableError`; none hangs for ever.
    """

    def get(self, key: str) -> Entry | None: ...

    def get_many(self, keys: Collection[str]) -> dict[str, Entry]:
        """Read those of the keys that exist, in one atomic request."""

    def scan(self, prefix: str) -> dict[str, Entry]:
        """Read every key that starts with `prefix`, in order, as of one moment."""

    def page(self, prefix: str, after: str, limit: int) -> dict[str, Entry]:
        """Read the first `limit` of those keys that sort after the key `after`, in order."""

    def versions(self, prefix: str) -> dict[str, int]:
        """Read the version of every key that starts with `prefix`, without the values."""

    def commit(
        self,
        expect: Mapping[str, int],
        put: Mapping[str, bytes],
        delete: Iterable[str] = (),
    ) -> int | None:
        """Durably make all the changes if each key in `expect` has that version, or else none.

        Returns the new version of the keys put, or None if an expectation failed. After an
        `UnavailableError` the commit may have happened, or may yet happen.
        """


class CommitGuard:
    """The base of a catalog that adds conditions to another's commits, and reads it as it is."""

    def __init__(self, catalog: Catalog) -> None:
        self._catalog = catalog

    def get(self, key: str) -> Entry | None:
        return self._catalog.get(key)

    def get_many(self, keys: Collection[str]) -> dict[str, Entry]:
        return self._catalog.get_many(keys)

    def scan(self, prefix: str) -> dict[str, Entry]:
        return self._catalog.scan(prefix)

    def page(self, prefix: str, after: str, limit: int) -> dict[str, Entry]:
        return self._catalog.page(prefix, after, limit)

    def versions(self, prefix: str) -> dict[str, int]:
        return self._catalog.versions(prefix)


@contextmanager
def tentatively() -> Iterator[None]:
    """Make commits whose caller, if they fail, looks at what happened and tries again by itself.

    A backend then spends no request on making sure that its server is up, and gives up sooner.
    """
    token = IS_TENTATIVE.set(True)
    try:
        yield
    finally:
        IS_TENTATIVE.reset(token)


def prefixes_in(delete: Iterable[str]) -> tuple[str, ...]:
    return tuple(str(each) for each in delete if isinstance(each, Prefix))


def check_keys(keys: Collection[str]) -> None:
    if len(keys) > MAX_KEYS:
        raise ValueError(f"A call may get {MAX_KEYS} keys.")


def check_commit(
    expect: Mapping[str, int], put: Mapping[str, bytes], delete: Collection[str]
) -> None:
    """Raise if a commit exceeds etcd's limits, so that every backend refuses the same commits."""
    if max(len(expect), len(put) + len(delete)) > MAX_KEYS:
        raise ValueError(f"A commit may expect {MAX_KEYS} keys, and change as many.")
    prefixes = prefixes_in(delete)
    if not put.keys().isdisjoint(delete) or any(key.startswith(prefixes) for key in put):
        raise ValueError("A commit may not both put and delete a key.")
    if sum(map(len, put.values())) > LARGEST_COMMIT:
        raise BadInputError("This is too large for the catalog: use fewer tiles or facets.")


def get_all(catalog: Catalog, keys: Sequence[str]) -> dict[str, Entry]:
    """Read any number of keys from the catalog, in several calls and so not atomically."""
    entries: dict[str, Entry] = {}
    for start in range(0, len(keys), MAX_KEYS):
        entries |= catalog.get_many(keys[start : start + MAX_KEYS])
    return entries


def delete_all(catalog: Catalog, keys: Sequence[str]) -> None:
    """Delete any number of keys from the catalog, in order, in as many commits as it takes."""
    for start in range(0, len(keys), MAX_KEYS):
        catalog.commit({}, {}, keys[start : start + MAX_KEYS])


def is_nearly_full(catalog: Catalog, share_of_reserve: float = 1.0) -> bool:
    """Return whether all that is left is this share of the room kept for admins and the cluster.

    Catalogs with a quota have a method of this name, and the rest need none.
    """
    probe = getattr(catalog, "is_nearly_full", None)
    return bool(probe and probe(share_of_reserve))


def key_range(prefix: str, after: str = "") -> tuple[bytes, bytes]:
    """Return the byte range that holds exactly the keys that start with `prefix`.

    With `after`, they must also sort after that key. UTF-8 never has the byte 0xff.
    """
    return max(prefix, after and after + "\0").encode(), prefix.encode() + b"\xff"
