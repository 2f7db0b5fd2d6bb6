"""Several API processes together keep the store's room, although none sees what the others give."""

from contextlib import suppress
from itertools import cycle

import pytest

from skyfacet.catalog.memory import MemoryCatalog
from skyfacet.errors import StoreFullError
from skyfacet.state.room import StoreRoom
from skyfacet.state.runs import Runs
from skyfacet.store import Health
from skyfacet.store.memory import MemoryStore

SIZE, UPLOAD = 17 * 10**8, 10**6


@pytest.mark.parametrize("processes", [1, 2, 64])
def test_one_user_gets_sixteen_seventeenths_through_any_number_of_processes(processes):
    store, held = MemoryStore(), 0
    store.health = lambda: Health(held, SIZE - held)
    with suppress(StoreFullError):
        for room in cycle([StoreRoom(Runs(MemoryCatalog(), store)) for _ in range(processes)]):
            room.require(UPLOAD, lambda: store.health().used_bytes)
            held += UPLOAD
    assert held == pytest.approx(16 * 10**8, abs=UPLOAD)
