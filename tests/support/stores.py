"""Stores that misbehave in ways that real ones do."""

from collections import Counter
from collections.abc import Iterator

from skyfacet.store import Bytes, Store


class OmittingStore:
    """A store whose listings omit every object, though each can be read and deleted by its key.

    SeaweedFS does this after a power cut that keeps an object and loses its folder's entry.
    """

    def __init__(self, store: Store) -> None:
        self.inner = store

    def keys(self, prefix: str) -> Iterator[str]:
        return iter(())

    def __getattr__(self, name: str) -> object:
        return getattr(self.inner, name)


class SpoilingStore:
    """A store that acknowledges the first `times` puts of each key, but keeps other bytes."""

    def __init__(self, store: Store, times: int = 1) -> None:
        self.inner, self._times, self._puts = store, times, Counter[str]()

    def put(self, key: str, *parts: Bytes) -> None:
        data = bytearray(b"".join(parts))
        self._puts[key] += 1
        if data and self._puts[key] <= self._times:
            data[-1] ^= 0x40
        self.inner.put(key, data)

    def __getattr__(self, name: str) -> object:
        return getattr(self.inner, name)
