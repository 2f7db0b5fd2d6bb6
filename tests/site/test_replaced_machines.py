"""A machine that has been replaced, and comes back, leaves its successor alone."""

from dataclasses import replace

from tests.support.servers import EtcdCluster, Server, reserve_port, wait_until


def test_a_launcher_whose_address_is_anothers_leaves_that_member_its_seat(tmp_path):
    """The earlier machine's launcher keeps a witness, but its member's ports are now another's."""
    with EtcdCluster(tmp_path) as cluster:
        successor, *others = cluster.members
        seat = others[0].membership()[successor.peer_url]
        earlier, disk = replace(successor, witness_port=reserve_port()), tmp_path / "earlier"
        keys = f"--keys={cluster.keys.folder}"
        returned = Server(disk, ["skyfacet.site.etcd", disk, 0, earlier, *others, keys])
        seen = {seat}

        def has_acted() -> bool:
            is_waiting = _waits_for_good(earlier)
            seen.add(others[0].membership().get(successor.peer_url))
            return is_waiting or len(seen) > 1

        returned.start()
        try:
            wait_until(has_acted)
        finally:
            returned.kill()
        assert seen == {seat}


def _waits_for_good(member) -> bool:
    """Tell whether its launcher waits for something other than the rest of the cluster."""
    said, passing = member.testimony(), ("disk is", "its turn", "https://", "timed out")
    return bool(said and said.waits and not any(w in said.waits for w in passing))
