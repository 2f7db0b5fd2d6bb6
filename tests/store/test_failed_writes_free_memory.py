"""A write that fails holds on to nothing, or a full store would soon fill a gridder's memory."""

import errno
import gc
import tracemalloc
import weakref
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from skyfacet.errors import UnavailableError
from skyfacet.state.backends import open_store
from skyfacet.store.ceph import _map_concurrently
from skyfacet.store.rados import Pool
from skyfacet.workers.write_behind import OBJECT_BYTES, BackgroundWriter, UnitWriter


def test_stripes_that_fail_are_freed_without_the_cycle_collector() -> None:
    def put() -> weakref.ref:
        data = np.zeros(100)

        def write(stripe: np.ndarray) -> None:
            raise OSError(errno.ENOSPC, f"No room for {len(stripe)}")

        try:
            _map_concurrently(write, [data[:50], data[50:]], 2)
        except OSError as error:
            assert error.errno == errno.ENOSPC
            return weakref.ref(data)
        raise AssertionError("The failure was not passed on.")

    gc.disable()
    try:
        assert put()() is None
    finally:
        gc.enable()


@pytest.mark.parametrize("as_gridder", [False, True])
def test_a_writer_holds_no_more_than_its_room_while_ceph_is_full(ceph, monkeypatch, as_gridder):
    """A gridder's store makes no copy for a second attempt. Any other makes one, and frees it."""

    def refuse(*_) -> None:
        raise OSError(errno.ENOSPC, "No room")

    store = open_store(ceph.url_of("full"), cache_puts=not as_gridder)
    store.put("connected", b"")
    monkeypatch.setattr(Pool, "write", refuse)
    gc.disable()
    tracemalloc.start()
    try:
        with ThreadPoolExecutor(1) as writers:
            writer = UnitWriter(BackgroundWriter(store, writers, OBJECT_BYTES), lambda: "object")
            for _ in range(8):
                writer.next_chunk_array((OBJECT_BYTES // 8000, 1000))
            writer.flush()
        left, peak = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
        gc.enable()
    assert left < 0.1 * OBJECT_BYTES and peak < (1.5 if as_gridder else 2.5) * OBJECT_BYTES
    for each in writer.objects:
        with pytest.raises(UnavailableError, match="full"):
            each.result()
