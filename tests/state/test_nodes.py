import time

from skyfacet.state.backends import open_catalog
from skyfacet.state.cluster.nodes import LEASE, LIVE_BEATS, all_nodes, live_nodes, report, withdraw
from skyfacet.state.records import Lease, Node, encode


def test_liveness_follows_the_lease_and_not_the_clocks(tmp_path):
    catalog = open_catalog(f"sqlite://{tmp_path}/catalog")
    catalog.commit({}, {LEASE: encode(Lease(beat=100))})
    for name, skew, age in [("behind", -1e6, LIVE_BEATS), ("dead", 1e6, 16), ("left", 0, 0)]:
        report(catalog, Node(name, "host", 1, 1, 1, 1, None, time.time() + skew, beat=100 - age))
    withdraw(catalog, "left")

    assert [node.name for node in all_nodes(catalog)] == ["behind", "dead"]
    assert [node.name for node in live_nodes(catalog)] == ["behind"]
