"""Several API processes together keep the store's room, although none sees what the others give."""

import math
from contextlib import suppress
from itertools import cycle

import pytest

from skyfacet.catalog.memory import MemoryCatalog
from skyfacet.errors import StoreFullError
from skyfacet.state.backends import open_store
from skyfacet.state.cluster.users import User
from skyfacet.state.index import View
from skyfacet.state.runs import Runs
from skyfacet.state.space import room as account
from skyfacet.state.space.room import Room
from skyfacet.store import Health
from skyfacet.store.memory import MemoryStore

SIZE, UPLOAD = 17 * 10**8, 10**6


def test_s3_has_the_capacity_that_its_url_states(monkeypatch):
    monkeypatch.setattr("skyfacet.store.s3._connect", lambda *_: object())
    url = "s3://bucket/prefix?endpoint=http://gateway.invalid"
    for more, free in ("&capacity=2GB", 2 * 10**9), ("", math.inf):
        assert account.read_account(Runs(MemoryCatalog(), open_store(url + more))).free == free


@pytest.mark.parametrize("processes", [1, 2, 64])
def test_one_user_gets_sixteen_seventeenths_through_any_number_of_processes(processes, monkeypatch):
    store, held = MemoryStore(), 0
    store.health = lambda: Health(held, SIZE - held)
    monkeypatch.setattr(View, "measured", lambda *_: {"store": held})
    monkeypatch.setattr(account, "trusted_until", lambda _: 0.0)
    with suppress(StoreFullError):
        for room in cycle([Room(Runs(MemoryCatalog(), store)) for _ in range(processes)]):
            with room.taking(UPLOAD, User("ann")):
                held += UPLOAD
    assert held == pytest.approx(16 * 10**8, abs=UPLOAD)
