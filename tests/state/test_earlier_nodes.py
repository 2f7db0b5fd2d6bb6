"""A node of an earlier version that was left running cannot go on with upgraded data."""

from types import SimpleNamespace

import pytest

from skyfacet.catalog.memory import MemoryCatalog
from skyfacet.errors import UnavailableError
from skyfacet.state import nodes
from skyfacet.state.identity import open_cluster_store
from skyfacet.state.records import Node, encode
from skyfacet.state.versions import FORMAT_VERSION
from skyfacet.store import exists, write

REPORT = encode(Node("old", "host", 1, 1, 1, 1, "old/", 0.0)).replace(b',"rack":null', b"")


@pytest.fixture
def earlier(tmp_path):
    """A catalog and a store as a cluster of 111f88ec has them."""
    catalog = MemoryCatalog()
    (store := open_cluster_store(str(tmp_path), catalog)).mark(lasting=True)
    mark = catalog.get("store/mark").value.split()[-1]
    catalog.commit({}, {"format": b"3", "store/mark": mark, "leader": b"{}", "nodes/old": REPORT})
    assert exists(store, mark.decode())
    return catalog, open_cluster_store(str(tmp_path), catalog)


def while_watched(monkeypatch, happen):
    monkeypatch.setattr(nodes, "time", SimpleNamespace(sleep=lambda _: happen()))


def test_nothing_is_upgraded_while_an_earlier_node_reports(earlier, monkeypatch):
    catalog, store = earlier
    before = catalog.get_many(["format", "store/mark", "leader"])
    while_watched(monkeypatch, lambda: catalog.commit({}, {"nodes/old": REPORT}))
    with pytest.raises(UnavailableError, match="earlier version of Skyfacet is running on old"):
        store.check()
    assert catalog.get_many(list(before)) == before


def test_a_frozen_earlier_node_wakes_deposed_and_without_a_store(earlier, monkeypatch):
    catalog, store = earlier
    fence, new = catalog.get("leader").version, Node("new", "host", 1, 1, 1, 1, "new/", 0.0)
    while_watched(monkeypatch, lambda: nodes.report(catalog, new))
    for use in (store.check, store.mark, lambda: write(store, "a", b"a")):
        use()
        assert int(catalog.get("format").value) == FORMAT_VERSION
        assert not nodes.write_rosters(catalog, fence, {})
        # 111f88ec uses a store only if it has the first of the marks, or one of a higher number.
        first, *others = catalog.get("store/mark").value.decode().split()
        assert not exists(store, first) and int(first.split(".")[1]) > 1e15
        assert exists(store, others[0])
    assert [node.url for node in nodes.all_nodes(catalog)] == ["new/", None]
