"""The finished parts of long work on one facet, such as the boxes of a round of minor cycles.

They are only a cache, which no record names and progress does not count. A part's key holds its
checksum and that of the work's inputs, so one that is damaged, or is of other work, is never used.
"""

import threading
import time
import zlib
from collections.abc import Callable
from contextlib import suppress
from typing import TypeVar

from skyfacet.errors import DamagedError, UnavailableError
from skyfacet.state.runs import folder
from skyfacet.state.runs.checkpoints import pickled_value, value_of
from skyfacet.store import Ref, Store, checksum, delete_many, read, write

T = TypeVar("T")

SHORT_SECONDS = 5.0
"""Parts that are finished this soon are not saved, so that short work never waits for the store."""


class SavedParts:
    """One try at some work on a facet. Safe to share between threads."""

    def __init__(self, store: Store, run: str, facet: int, inputs: bytes, is_repeat: bool) -> None:
        """`inputs` must describe all that the parts depend on. Only a repeat looks for any."""
        self._store, self._folder = store, f"{folder(run)}parts/{facet}/"
        self._own = f"{self._folder}{checksum(inputs)}/"
        self._is_repeat, self._began = is_repeat, time.monotonic()
        self._earlier: dict[str, Ref] | None = None
        self._listing = threading.Lock()

    def get(self, name: str, work: Callable[[], T]) -> T:
        """Return the part of this name from an earlier try, or else do its work."""
        with suppress(UnavailableError, DamagedError):
            if self._is_repeat and (ref := self._earlier_parts().get(name)):
                saved: T = value_of(zlib.decompress(read(self._store, ref)))
                return saved
        value = work()
        if time.monotonic() > self._began + SHORT_SECONDS:
            data = zlib.compress(pickled_value(value), level=1)
            with suppress(UnavailableError):
                self._earlier_parts()
                write(self._store, f"{self._own}{name}={len(data)}={checksum(data)}", data)
        return value

    def _earlier_parts(self) -> dict[str, Ref]:
        """List this work's parts once, and delete those of the facet's earlier work."""
        with self._listing:
            if self._earlier is None:
                self._earlier = {}
                keys = list(self._store.keys(self._folder))
                for key in keys:
                    match key.removeprefix(self._own).split("="):
                        case name, size, digest if key.startswith(self._own):
                            self._earlier[name] = Ref(key, int(size), digest)
                delete_many(self._store, (key for key in keys if not key.startswith(self._own)))
            return self._earlier
