import threading
import tracemalloc
from concurrent.futures import ThreadPoolExecutor, wait
from itertools import chain, count
from types import SimpleNamespace

import numpy as np
import pytest

from skyfacet.errors import UnavailableError
from skyfacet.store import Ref, read
from skyfacet.store.directory import DirectoryStore
from skyfacet.workers import write_behind
from skyfacet.workers.write_behind import OBJECT_BYTES, BackgroundWriter, UnitWriter


class GatedStore(DirectoryStore):
    """Each put waits for a permit before it looks at its data."""

    def __init__(self, root) -> None:
        super().__init__(root, cache_puts=False)
        self.permits = threading.Semaphore(0)

    def put(self, key, *parts) -> None:
        self.permits.acquire()
        super().put(key, *parts)


def writer_for(store, writers, objects: int) -> UnitWriter:
    keys = map("chunks/{}".format, count())
    return UnitWriter(BackgroundWriter(store, writers, objects * OBJECT_BYTES), keys.__next__)


def test_no_chunk_is_overwritten_while_it_waits(tmp_path):
    store, rng = GatedStore(tmp_path), np.random.default_rng(1)
    shapes = [(rows, 101) for rows in rng.integers(1, 6000, 60).tolist()]
    shapes[20] = (OBJECT_BYTES // 800, 101)  # larger than an object
    with ThreadPoolExecutor(5) as writers, ThreadPoolExecutor(1) as core:
        writer = writer_for(store, writers, 3)

        def predict(index):
            writer.next_chunk_array(shapes[index])[:] = index + 1j

        for each in [core.submit(predict, index) for index in range(len(shapes))]:
            while not wait([each], 0.05).done:  # only once the memory is full
                store.permits.release()
            each.result()
        writer.flush()
        store.permits.release(len(shapes))
    refs, ranges = zip(*(each.result() for each in writer.objects), strict=True)
    assert len(refs) < len(shapes) / 4 and all(read(store, ref) for ref in refs)
    for index, (number, start, size, checksum, _) in enumerate(chain(*ranges)):
        values = np.frombuffer(read(store, Ref(refs[number].key, size, checksum), start), "<c8")
        assert values.size == np.prod(shapes[index]) and (values == index + 1j).all()
    assert index == len(shapes) - 1


def test_the_store_is_behind_while_writes_pile_up_and_for_a_while_afterwards(tmp_path, monkeypatch):
    store, now = GatedStore(tmp_path), 0.0
    monkeypatch.setattr(write_behind, "time", SimpleNamespace(monotonic=lambda: now))
    with ThreadPoolExecutor(4) as writers:
        behind = BackgroundWriter(store, writers, 4 * OBJECT_BYTES)
        writer, found = UnitWriter(behind, map("chunks/{}".format, count()).__next__), []
        for _ in range(2):
            writer.next_chunk_array((10, 10))[:] = 1
            writer.flush()
            found.append(behind.store_is_behind())
        store.permits.release(2)
    assert found == [False, True] and behind.store_is_behind()
    now += write_behind.BACKLOG_SECONDS
    assert not behind.store_is_behind()


def test_a_failed_write_gives_its_room_and_its_memory_back(tmp_path):
    tracemalloc.start()
    with ThreadPoolExecutor(1) as writers:
        writer = writer_for(DirectoryStore(tmp_path, create=False), writers, 1)
        for _ in range(5):
            writer.next_chunk_array((OBJECT_BYTES // 8000, 1000))
        writer.flush()
    peak = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert len(writer.objects) == 5 and peak < 1.5 * OBJECT_BYTES
    for each in writer.objects:
        with pytest.raises(UnavailableError):
            each.result()


def test_a_unit_that_cannot_be_written_whole_leaves_nothing_in_the_store(tmp_path, monkeypatch):
    store, keys = DirectoryStore(tmp_path), map("chunks/{}".format, count())
    put = store.put

    def put_unless_second(key, *parts) -> None:
        if key == "chunks/1":
            raise UnavailableError("The store is full.")
        put(key, *parts)

    monkeypatch.setattr(store, "put", put_unless_second)
    with ThreadPoolExecutor(2) as writers:
        behind = BackgroundWriter(store, writers, 4 * OBJECT_BYTES)
        failing, whole = UnitWriter(behind, keys.__next__), UnitWriter(behind, keys.__next__)
        for writer in (failing, failing, failing, whole):
            writer.next_chunk_array((10, 10))[:] = 1
            writer.flush()
        with pytest.raises(UnavailableError):
            behind.all_or_none(failing.objects)
        assert len(behind.all_or_none(whole.objects)) == 1
    assert list(store.keys("chunks/")) == ["chunks/3"]


@pytest.mark.parametrize(
    ("cores", "samples", "packs"), [(32, 2**27, True), (8, 2**33, False), (32, 2**26, False)]
)
def test_only_a_large_pass_on_many_cores_packs_for_an_idle_disk(
    tmp_path, monkeypatch, cores, samples, packs
):
    monkeypatch.setattr(write_behind, "usable_cores", lambda: cores)
    with ThreadPoolExecutor(1) as writers:
        behind = BackgroundWriter(DirectoryStore(tmp_path), writers, 2**20)
        assert behind.should_pack(samples) == packs
