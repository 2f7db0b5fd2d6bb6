"""The store's identity, which ties one store to one catalog.

The catalog holds a random identity under `store`, and the store holds an object `identity/ID`.
A store without that object is treated as unavailable. A process that was given the wrong store
therefore neither calls an object lost nor acknowledges a write that nobody else can read.
"""

import time
import uuid
from collections.abc import Callable, Iterator
from functools import cache, partial

from skyfacet.catalog import ABSENT, Catalog
from skyfacet.errors import NotFoundError, UnavailableError
from skyfacet.state.backends import open_store
from skyfacet.store import Bytes, Health, Store, exists, is_in_memory, write

RECHECK_SECONDS = 30.0
"""How long a check of the store's identity is trusted. A missing object always causes a new
check."""


class WrongStoreError(UnavailableError):
    """The store answers, but does not belong to this cluster's catalog."""


def identity_key(identity: str) -> str:
    return f"identity/{identity}"


def establish_store(url: str, catalog: Catalog) -> str:
    """Return the identity of the catalog's store, first creating one at `url` if it has none.

    A store is created only once. From then on an empty folder is a file system that is not
    mounted, and what was accepted there would vanish under the next mount.
    """
    while (entry := catalog.get("store")) is None or not entry.value:
        identity = uuid.uuid4().hex
        write(open_store(url, create=entry is None), identity_key(identity), identity.encode())
        catalog.commit({"store": entry.version if entry else ABSENT}, {"store": identity.encode()})
    return entry.value.decode()


def open_cluster_store(url: str, catalog: Catalog, local_writes: bool = False) -> "IdentifiedStore":
    """Open the object store at `url`, which must be the one that this catalog describes.

    Neither the store nor the catalog is contacted until the first call.
    """
    identity = cache(partial(establish_store, url, catalog))
    return IdentifiedStore(open_store(url, create=False, local_writes=local_writes), identity)


class IdentifiedStore:
    """A store that raises `WrongStoreError` unless it has the identity that `identity` returns."""

    def __init__(self, store: Store, identity: Callable[[], str]) -> None:
        self._store = store
        self._identity = identity
        self._trusted_until = 0.0

    @property
    def remote(self) -> bool:
        return self._store.remote

    def check(self) -> None:
        """Raise, unless the store answers now and is the right one."""
        key = identity_key(self._identity())
        if not exists(self._store, key):
            self._trusted_until = 0.0
            raise WrongStoreError(
                f"This store is not the cluster's, because it lacks the object {key}: give every "
                "node the same --store, or restore that object.",
                5.0,
            )
        self._trusted_until = time.monotonic() + RECHECK_SECONDS

    def put(self, key: str, *parts: Bytes) -> None:
        self._checked().put(key, *parts)

    def get(self, key: str, length: int | None = None, start: int = 0) -> memoryview:
        try:
            return self._store.get(key, length, start)  # what is found has its own checksum
        except NotFoundError:
            self.check()
            raise

    def is_in_memory(self, key: str, offset: int) -> bool:
        return is_in_memory(self._store, key, offset)

    def keys(self, prefix: str) -> Iterator[str]:
        return self._checked().keys(prefix)

    def delete(self, key: str) -> None:
        self._checked().delete(key)

    def health(self) -> Health:
        return self._store.health()

    def _checked(self) -> Store:
        if time.monotonic() >= self._trusted_until:
            self.check()
        return self._store
