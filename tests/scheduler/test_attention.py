"""The coordinator's checks on nodes cost no more on a large cluster, and favour facets' hosts."""

import pytest

from skyfacet.scheduler.attention import CLOSE_NODES, OTHER_NODES, WITNESSES, Attention
from skyfacet.scheduler.messages import Worker


def attend(nodes: int, hosts: int) -> tuple[Attention, list[Worker]]:
    workers = [Worker(f"w{number:04}", f"n{number}", 1) for number in range(nodes)]
    attention = Attention()
    attention.update(set(workers), set(workers[nodes - hosts :]))
    return attention, workers


@pytest.mark.parametrize("hosts", [0, 1, CLOSE_NODES])
def test_every_node_of_a_small_cluster_is_checked_at_the_full_rate(hosts: int) -> None:
    attention, workers = attend(CLOSE_NODES, hosts)
    assert attention.close == set(workers)
    assert set(map(attention.slowness, workers)) == {1}


@pytest.mark.parametrize("nodes", [64, 500, 5000])
@pytest.mark.parametrize("hosts", [0, 16, 64])
def test_the_checks_are_bounded_and_the_hosts_of_facets_come_first(nodes: int, hosts: int) -> None:
    attention, workers = attend(nodes, hosts)
    assert sum(1 / attention.slowness(each) for each in workers) < CLOSE_NODES + OTHER_NODES + 1e-6
    assert all(attention.slowness(each) <= 2 for each in workers[nodes - hosts :])
    assert len(attention.close) == max(hosts, WITNESSES)
