"""A store that notes what is written through it."""

from collections.abc import Iterator
from typing import Any

from skyfacet.store import Bytes, Health, Store


class OutgrownError(Exception):
    """A write was not made, since so many bytes in all would have passed the limit."""

    def __init__(self, size: int) -> None:
        super().__init__(size)
        self.size = size


class RecordingStore:
    """A wrapper for a store, which lists in `written` the key of each object that it has added."""

    def __init__(self, store: Store, limit: int | None = None) -> None:
        """Take the most bytes that may be put, if there is a `limit`."""
        self.written: list[str] = []
        self.size, self._store, self._limit = 0, store, limit

    def __getattr__(self, name: str) -> Any:
        """Pass on the ways of reading that only some stores have."""
        return getattr(self._store, name)

    @property
    def remote(self) -> bool:
        return self._store.remote

    def put(self, key: str, *parts: Bytes) -> str | None:
        size = self.size + sum(memoryview(each).nbytes for each in parts)
        if self._limit is not None and size > self._limit:
            raise OutgrownError(size)
        found, self.size = self._store.put(key, *parts), size
        self.written.append(key)
        return found

    def get(self, key: str, length: int | None = None, start: int = 0) -> memoryview:
        return self._store.get(key, length, start)

    def keys(self, prefix: str) -> Iterator[str]:
        return self._store.keys(prefix)

    def delete(self, key: str) -> None:
        self._store.delete(key)
        self.written = [each for each in self.written if each != key]

    def health(self) -> Health:
        return self._store.health()
