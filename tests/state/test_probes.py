"""A node's probe of the store fails if its writes of that size are spoilt."""

import pytest

from skyfacet.state.upkeep import probes
from skyfacet.store.directory import DirectoryStore


@pytest.mark.parametrize("mebibytes", [1, 65])
def test_a_probe_finds_a_node_that_spoils_only_objects_of_this_size(
    tmp_path, monkeypatch, mebibytes
):
    def spoil(key, *parts):
        put(key, *([b"spoilt"] if sum(map(len, parts)) >= size else parts))

    store, size = DirectoryStore(tmp_path), mebibytes * 2**20
    put = store.put
    monkeypatch.setattr(store, "put", spoil)
    assert probes.probe_store(store, "node", size)


def test_a_probe_that_has_passed_before_must_write_again(tmp_path, monkeypatch):
    """A put of what is there already writes nothing, so it works on a full or read-only disk."""
    store = DirectoryStore(tmp_path)
    assert not probes.probe_store(store, "node")
    monkeypatch.setattr(store, "_room", lambda: 0)
    assert "full" in probes.probe_store(store, "node")
    assert not list(store.keys("probes/"))


def test_a_probe_that_was_left_behind_is_collected_at_the_second_look(tmp_path, monkeypatch):
    def leave_one_behind():
        with monkeypatch.context() as patch:
            patch.setattr(store, "delete", lambda key: None)
            probes.probe_store(store, "node")

    store = DirectoryStore(tmp_path)
    leave_one_behind()
    old = probes.collect_probes(store, set())
    leave_one_behind()
    new = probes.collect_probes(store, old)
    assert set(store.keys("probes/")) == new != old and len(new) == 1
