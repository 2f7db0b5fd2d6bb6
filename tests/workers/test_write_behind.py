import threading
from concurrent.futures import ThreadPoolExecutor, wait

import numpy as np
import pytest

from skyfacet.errors import UnavailableError
from skyfacet.store import read
from skyfacet.store.directory import DirectoryStore
from skyfacet.workers.write_behind import WriteBehind

MIB = 2**20


class GatedStore(DirectoryStore):
    """Each put waits for a permit before it looks at its data."""

    def __init__(self, root) -> None:
        super().__init__(root, cache_puts=False)
        self.permits = threading.Semaphore(0)

    def put(self, key, *parts) -> None:
        self.permits.acquire()
        super().put(key, *parts)


def test_no_chunk_is_overwritten_while_it_waits(tmp_path):
    store, rng = GatedStore(tmp_path), np.random.default_rng(1)
    shapes = [(rows, 101) for rows in rng.integers(1, 1200, 60).tolist()]
    with ThreadPoolExecutor(5) as writers, ThreadPoolExecutor(1) as core:
        behind = WriteBehind(store, writers, 3 * MIB)

        def predict(index):
            values = behind.room(shapes[index])
            values[:] = index + 1j
            written = behind.write(f"chunks/{index}", values)
            behind.release()  # which must do nothing to what waits
            return written

        made = [core.submit(predict, index) for index in range(len(shapes))]
        for each in made:
            while not wait([each], 0.005).done:  # only once the memory is full
                store.permits.release()
        store.permits.release(len(shapes))
    for index, each in enumerate(made):
        values = np.frombuffer(read(store, each.result().result()), "<c8")
        assert values.size == np.prod(shapes[index]) and (values == index + 1j).all()


def test_a_failed_write_gives_its_room_back(tmp_path):
    with ThreadPoolExecutor(1) as writers:
        behind = WriteBehind(DirectoryStore(tmp_path, create=False), writers, MIB)
        writes = [behind.write(f"chunks/{index}", behind.room((1000, 100))) for index in range(3)]
    for each in writes:
        with pytest.raises(UnavailableError):
            each.result()
