"""A write that fails holds on to nothing, or a full store would soon fill a gridder's memory."""

import errno
import gc
import weakref

import numpy as np

from skyfacet.store.ceph import _map_concurrently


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
