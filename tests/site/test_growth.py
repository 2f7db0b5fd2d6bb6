"""Voters that are added to a site join its cluster, and those that are dropped are noticed."""

from contextlib import ExitStack

import msgspec
import pytest

from skyfacet.site.ceph_site import bucket_name
from skyfacet.site.witness import Testimony as Said
from skyfacet.state.backends import open_catalog
from tests.support.ceph import Ceph
from tests.support.servers import EtcdCluster, Server, etcd_url, wait_until


@pytest.mark.parametrize(
    ("said", "rules_out"),
    [
        (Said(None, {}), False),
        (Said(1000, {}, founders=7), False),
        (Said(None, {}, founders=8), True),
        (Said(None, {}, founders=0), True),
        (Said(1000, {}), True),
        (Said(None, {}, position=(2, 9)), True),
    ],
    ids=["empty", "a fellow founder", "grown", "joined", "earlier version", "and not yet proved"],
)
def test_only_empty_disks_and_fellow_founders_let_a_cluster_be_founded(said, rules_out):
    assert said.rules_out(7) == rules_out


@pytest.mark.parametrize("knows_of_them", [True, False])
def test_new_members_join_the_catalog_even_if_told_to_found_one(tmp_path, knows_of_them):
    cluster = EtcdCluster(tmp_path)
    first, member = cluster.servers[0], cluster.members[0]
    alone = Server(first.directory, [*first.arguments[:4], first.arguments[-1]])
    with ExitStack() as stack:
        for server in (alone, *cluster.servers):
            stack.callback(server.kill)
        alone.start("--bootstrap")
        wait_until(member.has_quorum)
        open_catalog(etcd_url([member])).commit({}, {"kept": b""})
        assert not member.counts_on(cluster.members)
        if knows_of_them:
            alone.stop()
            first.start()
        for server in cluster.servers[1:]:
            server.start("--bootstrap")
        cluster.wait_until_whole()
        for each in cluster.members:
            assert open_catalog(etcd_url([each])).get("kept")
            assert each.counts_on(cluster.members) and not each.counts_on([member])


def test_new_monitors_join_on_the_sites_port_and_dropped_ones_are_named(tmp_path):
    ceph = Ceph(tmp_path, monitors=3, port=3400)
    host = ceph.site.monitors[0]
    small = msgspec.structs.replace(ceph.site, monitors=[host])
    launchers = small.launchers(host, tmp_path / host, ceph.keys, [])
    alone = Server(ceph.monitors[0].directory, launchers["monitor"])
    with ExitStack() as stack:
        stack.callback(alone.kill)
        alone.start("--bootstrap")
        wait_until(ceph.has_quorum)
        ceph.admin.monitor_command("config-key set", key="earlier", val="kept")
        alone.stop()
        with ceph:  # which gives --bootstrap to all three
            assert all(each.has_logged("founds none") for each in ceph.monitors[1:])
            assert ceph.through_elections("config-key dump", key="earlier")
            for monitor in ceph.through_elections("mon dump")["mons"]:
                [address] = monitor["public_addrs"]["addrvec"]
                assert address["addr"] in ceph.site.monitor_addresses
            problems = " ".join(small.problems(ceph.keys))
            assert all(bucket_name(each) in problems for each in ceph.site.monitors[1:])


def test_a_monitor_that_was_dropped_joins_again_with_its_folder(tmp_path):
    with Ceph(tmp_path, monitors=3) as ceph:
        dropped, name = ceph.monitors[2], bucket_name(ceph.site.monitors[2])

        def is_removed() -> bool:
            """Ceph may answer, and then lose the change in an election."""
            ceph.through_elections("mon remove", name=name)
            return len(ceph.through_elections("mon dump")["mons"]) == 2

        dropped.stop()
        wait_until(is_removed)
        dropped.start()
        wait_until(lambda: name in ceph.through_elections("quorum_status")["quorum_names"])
        assert dropped.has_logged("This monitor was dropped")
