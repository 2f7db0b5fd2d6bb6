"""A leader starts no more workers than Ray's head has files for."""

import time
from collections import Counter

from tests.simulation.scenarios import Desk, play
from tests.simulation.test_sick_nodes import kill_workers

NODES, GRIDDERS = 3, 5


def gridders_by_node(desk: Desk) -> Counter[str]:
    names = (each.name for each in desk.cluster.processes() if each.alive)
    return Counter(name.partition("/")[0] for name in names if "/Gridder/" in name)


def the_leader_has_few_files(desk: Desk) -> None:
    type(desk.cluster.runtime).most_processes = 2 * NODES + GRIDDERS
    for node in desk.cluster.nodes.values():
        node.processes["raylet"].kill()
    for run in ("first", "second"):
        desk.completed(desk.submit("invert", run, facets=4))
        time.sleep(60)
        counts = gridders_by_node(desk)
        assert len(counts) == NODES and counts.total() == GRIDDERS
        kill_workers(desk, "/Gridder/")


def test_cores_that_the_leader_has_no_files_for_stay_idle() -> None:
    play(the_leader_has_few_files, [{"cores": 4}] * NODES)
