"""The catalog's contract: a small, linearisable key-value map with compare-and-swap."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import Protocol

ABSENT = 0
"""The version of a key that does not exist."""

MOST_KEYS = 100
"""Keys that one commit may expect, and keys that it may change."""


@dataclass(frozen=True)
class Entry:
    value: bytes
    version: int  # of the commit that last wrote the key; never used again


class Catalog(Protocol):
    """Safe to share between threads. Any call may raise `UnavailableError`; none hangs for ever."""

    def get(self, key: str) -> Entry | None: ...

    def scan(self, prefix: str) -> dict[str, Entry]:
        """Every key that starts with `prefix`, in order, as of one moment."""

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
