"""Objects that every worker wants are read from the store once, and come right whatever fails."""

import pickle
import threading
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from types import SimpleNamespace

import numpy as np
import pytest

from skyfacet import runtime
from skyfacet.errors import DamagedError, MissingObjectError
from skyfacet.runtime import TransportError
from skyfacet.store import Store, read_shared, write
from skyfacet.store.memory import MemoryStore
from skyfacet.workers import shared_reads
from skyfacet.workers.shared_reads import PIECE_BYTES, Relay, sharing_store

NODES = tuple(f"node{number}" for number in range(6))
DATA = np.random.default_rng(0).bytes(7 * PIECE_BYTES // 2)
COUNTING = threading.Lock()


class CountingStore(MemoryStore):
    read_bytes = 0

    def get(self, key: str, length: int | None = None, start: int = 0) -> memoryview:
        found = super().get(key, length, start)
        with COUNTING:
            self.read_bytes += len(found)
        return found


class Site:
    """Facet workers that share a store. Each may be given a fault."""

    def __init__(self, threads: ThreadPoolExecutor) -> None:
        self.store, self._threads = CountingStore(), threads
        self.ref = write(self.store, "gains", DATA)
        self.store.read_bytes, self.sent = 0, Counter[tuple[str, str]]()
        self.relays = {name: Relay(self.store, 2**30) for name in NODES}
        self.faults: dict[str, str] = {}

    def send(self, name: str, method, *arguments) -> Future:
        with COUNTING:
            self.sent[name, method.__name__] += 1
        if self.faults.get(name) == "silent":
            return Future()
        return self._threads.submit(self._answer, name, method.__name__, *arguments)

    def _answer(self, name: str, method: str, *arguments):
        relay, fault = self.relays[name], self.faults.get(name)
        if fault == "dead":
            raise TransportError
        found = (relay.piece if method == "shared_piece" else relay.whole)(*arguments)
        return (
            found ^ 1
            if fault == "wrong" and found is not None
            else pickle.loads(pickle.dumps(found))
        )

    def gridder(self, node: str, job: str = "job") -> Store:
        return sharing_store(self.store, SimpleNamespace(id=job, relays=NODES, neighbour=node))


@pytest.fixture
def site(monkeypatch: pytest.MonkeyPatch) -> Iterator[Site]:
    monkeypatch.setattr(shared_reads, "HEDGE_SECONDS", 60.0)
    with ThreadPoolExecutor(200) as threads:
        monkeypatch.setattr(runtime, "_current", made := Site(threads))
        yield made


def test_all_the_gridders_of_a_job_cost_the_store_one_read(site):
    with ThreadPoolExecutor(24) as readers:
        found = readers.map(lambda node: read_shared(site.gridder(node), site.ref), NODES * 4)
        assert all(each == DATA and each.readonly for each in found)
    pieces = [count for (_, method), count in site.sent.items() if method == "shared_piece"]
    assert site.store.read_bytes == len(DATA) and pieces == [len(NODES)] * 4


@pytest.mark.parametrize("fault", ["dead", "silent", "wrong"])
@pytest.mark.parametrize("faulty", [NODES[:1], NODES[1:3], NODES])
def test_faulty_workers_cost_only_time(site, monkeypatch, fault, faulty):
    monkeypatch.setattr(shared_reads, "HEDGE_SECONDS", 0.02)
    monkeypatch.setattr(shared_reads, "PATIENCE_SECONDS", 0.1)
    site.faults = dict.fromkeys(faulty, fault)
    assert read_shared(site.gridder(NODES[0]), site.ref) == DATA


def test_a_lost_home_sends_no_reader_to_the_store(site):
    site.faults = dict.fromkeys(NODES[:3], "dead")
    assert all(read_shared(site.gridder(node), site.ref) == DATA for node in NODES)
    assert site.store.read_bytes == len(DATA)


def test_a_job_stops_asking_once_its_relays_have_failed(site):
    site.faults, store = dict.fromkeys(NODES, "dead"), site.gridder(NODES[0])
    read_shared(store, site.ref)
    site.sent.clear()
    assert read_shared(store, site.ref) == DATA and not site.sent


def test_the_next_job_finds_what_the_store_has_damaged_or_lost(site):
    read_shared(site.gridder(NODES[0]), site.ref)
    site.store.objects["gains"] = DATA[::-1]
    with pytest.raises(DamagedError) as found:
        read_shared(site.gridder(NODES[0], "second"), site.ref)
    assert found.value.ref == site.ref
    site.store.delete("gains")
    with pytest.raises(MissingObjectError):
        read_shared(site.gridder(NODES[0], "third"), site.ref)


@pytest.mark.parametrize("limit", [1.5 * len(DATA), 3 * len(DATA)])
def test_a_relay_keeps_within_its_share_of_memory(site, limit):
    site.relays = {name: Relay(site.store, limit / shared_reads.SHARE_OF_CAP) for name in NODES}
    for job in map(str, range(12)):
        assert read_shared(site.gridder(NODES[0], job), site.ref) == DATA
    assert site.store.read_bytes == 12 * len(DATA)
    for relay in site.relays.values():
        assert sum(outcome.result().nbytes for outcome, _ in relay._kept.values()) <= limit
