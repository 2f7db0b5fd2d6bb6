"""The saved parts of a facet's work spare a repeat that work, and are never the wrong ones."""

import numpy as np
import pytest

from skyfacet.state.runs import saved_parts
from skyfacet.state.runs.saved_parts import SavedParts
from skyfacet.store.memory import MemoryStore


@pytest.fixture
def store(monkeypatch: pytest.MonkeyPatch) -> MemoryStore:
    monkeypatch.setattr(saved_parts, "SHORT_SECONDS", -1.0)
    store = MemoryStore()
    SavedParts(store, "run", 1, b"first", False).get("0-0", lambda: np.arange(3))
    return store


def repeat(store: MemoryStore, facet: int = 1, inputs: bytes = b"first", name: str = "0-0") -> list:
    return list(SavedParts(store, "run", facet, inputs, True).get(name, lambda: np.ones(1)))


def test_a_repeat_takes_only_its_own_part(store: MemoryStore) -> None:
    assert repeat(store, facet=10) == repeat(store, name="0-1") == [1]
    assert repeat(store) == [0, 1, 2]


def test_later_work_replaces_the_parts_of_earlier_work(store: MemoryStore) -> None:
    assert repeat(store, inputs=b"second") == [1]
    assert len(store.objects) == 1


def test_a_damaged_part_is_made_again(store: MemoryStore) -> None:
    [(key, data)] = store.objects.items()
    store.objects[key] = bytes(len(data))
    assert repeat(store) == [1]


def test_short_work_does_not_touch_the_store(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(saved_parts, "SHORT_SECONDS", float("inf"))
    assert SavedParts(None, "run", 1, b"", False).get("0-0", lambda: 7) == 7
