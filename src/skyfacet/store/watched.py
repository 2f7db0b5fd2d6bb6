"""Telling whether a process is held up by its store, since a folder's calls have no deadline."""

import math
import time
from collections.abc import Collection
from typing import Any

from skyfacet.store import Store
from skyfacet.store.hints import avoid_machines


class WatchedStore:
    """A stand-in for a store, with all its methods, that knows which calls are under way."""

    def __init__(self, store: Store) -> None:
        self._store, self._begun = store, dict[object, float]()
        self._answered = -math.inf

    def seconds_since_answer(self) -> float:
        return time.monotonic() - self._answered

    def longest_wait(self) -> float:
        """Return the seconds for which the oldest call that is under way has lasted."""
        now = time.monotonic()
        return now - min(self._begun.copy().values(), default=now)

    def avoid_machines(self, slow: Collection[str]) -> None:
        avoid_machines(self._store, slow)  # which is no answer from the store

    def __getattr__(self, name: str) -> Any:
        if not callable(found := getattr(self._store, name)):
            return found

        def call(*args: Any, **kwargs: Any) -> Any:
            self._begun[token := object()] = time.monotonic()
            try:
                result, self._answered = found(*args, **kwargs), time.monotonic()
                return result
            finally:
                del self._begun[token]

        return call
