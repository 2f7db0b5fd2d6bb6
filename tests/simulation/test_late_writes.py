"""What a node's workers store after it wakes does not stay in the store."""

import time

import pytest

from skyfacet.state.cluster.users import CLUSTER
from tests.simulation.scenarios import Desk, play


def a_node_wakes_and_writes(desk: Desk, victim: str, is_deleted: bool) -> None:
    catalog, store = desk.cluster.catalog.contents, desk.cluster.store.contents
    node = desk.cluster.nodes[desk.leader if victim == "leader" else desk.followers[0]]
    waking = desk.cluster.world.now + 200
    for process in node.supervisor.with_descendants():
        process.pause(200)
    desk.completed(desk.submit("invert", "run"))
    if is_deleted:
        desk._ask(lambda api: api.deletion.delete_run("run", CLUSTER))
    desk.wait(lambda: not catalog.scan("sweep/") and not catalog.scan("trash/"))
    kept = set(store.keys("runs/run/"))
    assert bool(kept) != is_deleted
    time.sleep(waking - desk.cluster.world.now)
    store.put("runs/run/tiles/late", b"late")
    desk.wait(lambda: set(store.keys("runs/run/")) == kept, 60)


@pytest.mark.parametrize(("victim", "is_deleted"), [("leader", False), ("follower", True)])
def test_a_tile_that_lands_after_the_sweep_is_deleted(victim: str, is_deleted: bool) -> None:
    play(a_node_wakes_and_writes, 3, victim, is_deleted)
