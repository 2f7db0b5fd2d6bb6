"""What only wants a little of a vast plan, table or run reads only that little."""

import threading
from dataclasses import replace

import numpy as np
import pytest

from skyfacet.catalog.memory import MemoryCatalog
from skyfacet.errors import DamagedError
from skyfacet.planning.plan import HEADER_BYTES
from skyfacet.state.chunks import table as chunk_table
from skyfacet.state.chunks.table import PAGE_ROWS, ROW, ChunkTable
from skyfacet.state.runs import Runs, catalog_changes_for
from skyfacet.state.space.quotas import StorageUsage
from skyfacet.store.memory import MemoryStore
from tests.support.plans import observe, one_pass, plan_of


class CountingStore(MemoryStore):
    reads = read_bytes = 0

    def get(self, key: str, length: int | None = None, start: int = 0) -> memoryview:
        found = super().get(key, length, start)
        self.reads, self.read_bytes = self.reads + 1, self.read_bytes + len(found)
        return found


@pytest.fixture
def runs() -> Runs:
    """With one run, whose plan takes 4 MB."""
    runs = Runs(MemoryCatalog(), CountingStore())
    plan = replace(plan_of(), chunks=np.zeros(10**6, np.uint32))
    runs.submit(one_pass("run", observe(runs.catalog, runs.store), plan))
    runs.store.read_bytes = 0
    return runs


def test_a_waiting_runs_memory_is_known_without_its_units(runs):
    header = runs.plan_header(run := runs.get("run"))
    assert runs.store.read_bytes <= HEADER_BYTES
    for name, value in vars(runs.plan(run)).items():
        assert isinstance(value, np.ndarray) or getattr(header, name) == value


def test_a_damaged_figure_of_memory_is_not_believed(runs):
    run, objects = runs.get("run"), runs.store.objects
    size = b"%d" % runs.plan(run).gridder_bytes
    objects[run.step.plan.key] = objects[run.step.plan.key].replace(size, b"1" * len(size), 1)
    with pytest.raises(DamagedError):
        runs.plan_header(run)


def test_a_quota_charges_for_earlier_steps_without_reading_them(runs):
    usage, run = StorageUsage(runs.catalog, runs.store, 2**30), runs.get("run")
    before = usage.count()["tester"].catalog
    later = replace(run, agenda=replace(run.agenda, done=100))  # whose records are not there
    runs.catalog.commit({}, *catalog_changes_for(later))
    assert usage.count()["tester"].catalog > 10 * before


def test_a_unit_reads_only_its_own_locations_of_a_long_table():
    store, random = CountingStore(), np.random.default_rng(1)
    rows = np.frombuffer(random.bytes(10 * PAGE_ROWS * ROW.itemsize), ROW)
    pages = [chunk_table.write_page(store, "id", *each) for each in enumerate(np.split(rows, 10))]
    table = ChunkTable(store, chunk_table.write_table(store, "id", pages))
    units = [[*range(first, first + 4)] for first in range(510, len(rows), PAGE_ROWS)]
    units = [np.ravel(units[:5]).tolist(), np.ravel(units[5:]).tolist()]
    store.reads = store.read_bytes = 0
    for unit in units:
        table.expect(unit)
    for index in random.permutation(np.ravel(units)).tolist():
        assert table.with_location(index, bytes) == bytes(rows["location"][index])
    assert (store.reads, store.read_bytes) == (20, 40 * (ROW["location"].itemsize + 8))
    assert table.with_location(7, bytes) == bytes(rows["location"][7])


def test_a_remote_store_is_asked_for_many_pages_of_a_table_at_once(monkeypatch):
    monkeypatch.setattr(chunk_table, "PAGE_ROWS", 2)
    store, together = CountingStore(), threading.Barrier(16, timeout=60)
    rows = np.frombuffer(np.random.default_rng(2).bytes(64 * ROW.itemsize), ROW)
    pages = [chunk_table.write_page(store, "id", *each) for each in enumerate(np.split(rows, 32))]
    table, get = ChunkTable(store, chunk_table.write_table(store, "id", pages)), store.get
    monkeypatch.setattr(CountingStore, "remote", True)
    monkeypatch.setattr(store, "get", lambda *arguments: (together.wait(), get(*arguments))[1])
    assert b"".join(map(bytes, table.summaries())) == rows["summary"].tobytes()
