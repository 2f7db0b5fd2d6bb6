"""Fences expire on time, however often the leader changes."""

import time

import pytest

from skyfacet.state.cluster.fences import EXPIRY_KEY, has_expired
from tests.simulation.scenarios import Desk, play


def leaders_keep_dying(desk: Desk, whole_node: bool) -> None:
    catalog, world = desk.cluster.catalog.contents, desk.cluster.world
    fence, taken, killed = catalog.commit({}, {"fences/ann/0": b""}), world.now, 0.0
    while not has_expired(fence, catalog.get(EXPIRY_KEY)):
        assert world.now - taken < 120
        if world.now - killed > 25:
            node, killed = desk.cluster.nodes[desk.leader], world.now
            (node.supervisor if whole_node else node.processes["coordinator"]).kill()
        time.sleep(0.25)
    assert world.now - taken >= 60


@pytest.mark.parametrize("whole_node", [False, True])
def test_a_fence_lasts_one_to_two_minutes_while_leaders_keep_dying(whole_node: bool) -> None:
    play(leaders_keep_dying, 3, whole_node)
