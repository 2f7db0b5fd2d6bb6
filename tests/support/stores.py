"""Stores that misbehave in ways that real ones do."""

from collections.abc import Iterator

from skyfacet.store import Store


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
