"""A node's probe of the store fails if its writes of that size are spoilt."""

import pytest

from skyfacet.state import probes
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
