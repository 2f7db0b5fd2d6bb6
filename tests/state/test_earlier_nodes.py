"""A node of an earlier version that was left running cannot go on with upgraded data."""

import time
from dataclasses import replace
from types import SimpleNamespace

import pytest

from skyfacet.catalog import MAX_KEYS
from skyfacet.catalog.memory import MemoryCatalog
from skyfacet.errors import BadInputError, UnavailableError
from skyfacet.state.cluster import nodes
from skyfacet.state.cluster.builds import build_to_lead
from skyfacet.state.cluster.identity import open_cluster_store
from skyfacet.state.cluster.users import User, Users
from skyfacet.state.cluster.versions import FORMAT_VERSION
from skyfacet.state.records import Node, encode
from skyfacet.store import exists, write
from skyfacet.upgrades import earlier_nodes
from tests.support.service import SIMULATION, running_service

OF_FORMAT_4 = encode(Node("old", "host", 1, 1, 1, 1, "old/", 0.0, format=4))
REPORTS = {3: OF_FORMAT_4.replace(b',"format":4', b""), 4: OF_FORMAT_4}
PASSED_OVER_BY_FORMAT_4 = f"identity/upgrade-this-node.{2**63}.first"


@pytest.fixture(params=REPORTS)
def earlier(request, tmp_path):
    """A catalog and a store as a cluster of 111f88ec or 61a1122a has them."""
    catalog, report = MemoryCatalog(), REPORTS[request.param]
    (store := open_cluster_store(str(tmp_path), catalog)).mark(lasting=True)
    mark = catalog.get("store/mark").value.split()[-1]
    marks = f"{PASSED_OVER_BY_FORMAT_4} ".encode() * (request.param == 4) + mark
    old = {"format": b"%d" % request.param, "store/mark": marks, "leader": b"{}"}
    catalog.commit({}, old | {"nodes/old": report})
    assert exists(store, mark.decode())
    return catalog, open_cluster_store(str(tmp_path), catalog)


def while_watched(monkeypatch, happen):
    monkeypatch.setattr(earlier_nodes, "time", SimpleNamespace(sleep=lambda _: happen()))


def test_nothing_is_upgraded_while_an_earlier_node_reports(earlier, monkeypatch):
    catalog, store = earlier
    report, before = catalog.get("nodes/old").value, catalog.scan("")
    while_watched(monkeypatch, lambda: catalog.commit({}, {"nodes/old": report}))
    with pytest.raises(UnavailableError, match="earlier version of Skyfacet is running on old"):
        store.check()
    assert catalog.scan("") == before | catalog.scan("nodes/")


def test_a_frozen_earlier_node_wakes_deposed_and_without_a_store(earlier, monkeypatch):
    catalog, store = earlier
    fence, new = catalog.get("leader").version, Node("new", "host", 1, 1, 1, 1, "new/", 0.0)
    while_watched(monkeypatch, lambda: nodes.report(catalog, new))
    for use in (store.check, store.mark, lambda: write(store, "a", b"a")):
        use()
        assert int(catalog.get("format").value) == FORMAT_VERSION
        assert not nodes.write_rosters(catalog, fence, {})
        # Either uses a store only if it has the first of the marks, or one of a higher number.
        first, *others = catalog.get("store/mark").value.decode().split()
        assert not exists(store, first) and int(first.split(".")[1]) > 1e15
        assert first != PASSED_OVER_BY_FORMAT_4 and exists(store, others[0])
    assert [node.url for node in nodes.all_nodes(catalog)] == ["new/", None]


def test_a_frozen_earlier_node_can_carry_out_no_command(earlier, monkeypatch):
    """The two blocks do what 111f88ec and 61a1122a do before a command."""
    catalog, store = earlier
    names = [Users(catalog).add(User(f"user{each}")).name for each in range(MAX_KEYS + 1)]
    while_watched(monkeypatch, lambda: None)
    store.check()
    for name in ("cluster", *names):
        with pytest.raises(OverflowError):
            time.sleep(float(catalog.get(f"fences/{name}").value))
    with pytest.raises(ValueError, match="invalid literal"):
        list(map(int, catalog.get("expired-fences").value.split()))


def test_the_lead_is_not_given_to_an_earlier_format_however_many_cores_it_has():
    new = Node("new", "host", 1, 1, 1, 1, "new/", 0.0, build="new")
    other = replace(new, name="other", cores=8, build="other")
    assert build_to_lead([new, other], (), "new") == "other"
    assert build_to_lead([new, replace(other, format=FORMAT_VERSION - 1)], (), "new") == "new"


def test_this_version_neither_needs_nor_mends_what_shuts_earlier_ones_out(tmp_path):
    with running_service(tmp_path) as service:
        service.add_node()
        service.simulate()
        service.catalog.commit({}, {"fences/cluster": b"inf", "expired-fences": b"upgraded"})
        before = service.catalog.get_many(["fences/cluster", "expired-fences"])
        assert service.client.pause(service.client.invert("obs", SIMULATION.image).id).paused
        assert service.catalog.get_many(list(before)) == before


def test_this_version_commits_nothing_after_an_upgrade_to_a_later_format(tmp_path):
    with running_service(tmp_path) as service:
        service.add_node()
        service.simulate()
        run = service.client.invert("obs", SIMULATION.image).id
        service.catalog.commit({}, {"format": b"%d" % FORMAT_VERSION})  # only a new version of it
        assert service.client.pause(run).paused
        service.catalog.commit({}, {"format": b"%d" % (FORMAT_VERSION + 1)})
        before = service.catalog.scan("")
        for command in (service.client.resume, service.client.cancel):
            with pytest.raises(BadInputError, match="later version"):
                command(run)
        assert service.catalog.scan("") == before
