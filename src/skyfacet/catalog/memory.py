"""A catalog in this process's memory, for tests and the simulation."""

import threading
from collections.abc import Collection, Iterable, Mapping
from itertools import islice

from skyfacet.catalog import ABSENT, Entry, check_commit, check_keys, prefixes_in


class MemoryCatalog:
    """A catalog that is held in this process's memory, and is lost with it."""

    def __init__(self) -> None:
        self._entries: dict[str, Entry] = {}
        self._version = ABSENT
        self._lock = threading.Lock()

    def get(self, key: str) -> Entry | None:
        return self.get_many([key]).get(key)

    def get_many(self, keys: Collection[str]) -> dict[str, Entry]:
        check_keys(keys)
        with self._lock:
            return {key: self._entries[key] for key in keys if key in self._entries}

    def scan(self, prefix: str) -> dict[str, Entry]:
        with self._lock:
            keys = sorted(key for key in self._entries if key.startswith(prefix))
            return {key: self._entries[key] for key in keys}

    def page(self, prefix: str, after: str, limit: int) -> dict[str, Entry]:
        later = (each for each in self.scan(prefix).items() if each[0] > after)
        return dict(islice(later, limit))

    def versions(self, prefix: str) -> dict[str, int]:
        return {key: entry.version for key, entry in self.scan(prefix).items()}

    def commit(
        self, expect: Mapping[str, int], put: Mapping[str, bytes], delete: Iterable[str] = ()
    ) -> int | None:
        delete = set(delete)
        check_commit(expect, put, delete)
        with self._lock:
            for key, version in expect.items():
                if (self._entries[key].version if key in self._entries else ABSENT) != version:
                    return None
            self._version += 1
            self._entries |= {key: Entry(value, self._version) for key, value in put.items()}
            if prefixes := prefixes_in(delete):
                delete |= {key for key in self._entries if key.startswith(prefixes)}
            for key in delete:
                self._entries.pop(key, None)
            return self._version
