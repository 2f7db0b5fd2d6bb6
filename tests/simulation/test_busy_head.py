"""Ray's head answers nobody while a large cluster connects to it, and is not killed for that."""

import pytest

from tests.simulation.cluster import Cluster
from tests.simulation.runtime.world import World


@pytest.mark.parametrize("has_coordinator", [False, True])
def test_a_head_may_stall_for_long_only_until_a_coordinator_attaches(has_coordinator: bool) -> None:
    world = World("busy head")
    cluster = Cluster(world, nodes=1, cores=1, chunk_seconds=0.1)
    processes = cluster.nodes["node0"].processes
    with cluster.running():
        while "coordinator" not in processes:
            world.run(0.01)
        if not has_coordinator:
            processes["coordinator"].pause(35)
        world.run(5)
        (head := processes["head"]).pause(30)
        world.run(30)
        assert head.alive != has_coordinator
