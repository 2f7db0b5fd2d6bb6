import time
from types import SimpleNamespace

import pytest

from skyfacet.catalog.memory import MemoryCatalog
from skyfacet.errors import UnavailableError
from skyfacet.state import nodes, versions
from skyfacet.state.backends import open_catalog
from skyfacet.state.nodes import LEASE, LIVE_BEATS, all_nodes, live_nodes, report, withdraw
from skyfacet.state.records import Lease, Node, encode


def test_liveness_follows_the_lease_and_not_the_clocks(tmp_path):
    catalog = open_catalog(f"sqlite://{tmp_path}/catalog")
    catalog.commit({}, {LEASE: encode(Lease(beat=100))})
    for name, skew, age in [("behind", -1e6, LIVE_BEATS), ("dead", 1e6, 16), ("left", 0, 0)]:
        report(catalog, Node(name, "host", 1, 1, 1, 1, None, time.time() + skew, beat=100 - age))
    withdraw(catalog, "left")

    assert [node.name for node in all_nodes(catalog)] == ["behind", "dead"]
    assert [node.name for node in live_nodes(catalog)] == ["behind"]


def test_a_later_format_is_refused_while_a_node_of_this_one_runs(monkeypatch):
    catalog, node = MemoryCatalog(), Node("old", "host", 1, 1, 1, 1, None, 0.0)
    report(catalog, node)
    monkeypatch.setattr(nodes, "time", SimpleNamespace(sleep=lambda _: report(catalog, node)))
    nodes.require_no_earlier_node(catalog)
    monkeypatch.setattr(versions, "FORMAT_VERSION", node.format + 1)
    with pytest.raises(UnavailableError, match="running on old, so nothing has been upgraded"):
        nodes.require_no_earlier_node(catalog)
