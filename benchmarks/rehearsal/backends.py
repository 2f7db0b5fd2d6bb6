"""A catalog and a store in memory, whose calls take the virtual time that etcd's and Ceph's do."""

from collections.abc import Callable, Collection, Iterable, Mapping

from benchmarks.rehearsal.clock import VirtualClock
from benchmarks.rehearsal.hardware import Hardware
from skyfacet.catalog import Entry
from skyfacet.catalog.memory import MemoryCatalog
from skyfacet.store import Bytes
from skyfacet.store.memory import MemoryStore


class TimedCatalog(MemoryCatalog):
    """The catalog. It tells `on_commit` of the keys and values that each commit has put."""

    def __init__(
        self,
        clock: VirtualClock,
        hardware: Hardware,
        on_commit: Callable[[Mapping[str, bytes]], None],
    ) -> None:
        super().__init__()
        self._clock, self._hardware, self._on_commit = clock, hardware, on_commit

    def get_many(self, keys: Collection[str]) -> dict[str, Entry]:
        self._call()
        return super().get_many(keys)

    def scan(self, prefix: str) -> dict[str, Entry]:
        self._call()
        with self._clock.stopped():  # the search is the server's work
            return super().scan(prefix)

    def commit(
        self, expect: Mapping[str, int], put: Mapping[str, bytes], delete: Iterable[str] = ()
    ) -> int | None:
        self._call()
        with self._clock.stopped():
            if (version := super().commit(expect, put, delete)) is not None:
                self._on_commit(put)
        return version

    def _call(self) -> None:
        self._clock.charge(self._hardware.backend_call_seconds)
        self._clock.blocked += self._hardware.catalog_latency


class TimedStore(MemoryStore):
    """The store, as the coordinator sees it. Deleting takes no time."""

    def __init__(self, clock: VirtualClock, hardware: Hardware) -> None:
        super().__init__()
        self._clock, self._hardware, self.remote = clock, hardware, hardware.is_remote

    def put(self, key: str, *parts: Bytes) -> None:
        super().put(key, *parts)
        self._call(len(self.objects[key]))

    def get(self, key: str, length: int | None = None, start: int = 0) -> memoryview:
        found = super().get(key, length, start)
        self._call(len(found))
        return found

    def _call(self, size: int) -> None:
        self._clock.charge(self._hardware.backend_call_seconds)
        self._clock.blocked += self._hardware.store_latency + size / self._hardware.link
