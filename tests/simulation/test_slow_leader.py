"""A leader whose processor is mostly taken from it gives way, unless the others' are too."""

import time

import pytest

from tests.simulation.scenarios import Desk, play


def machines_are_throttled(desk: Desk, who: str, seconds: float) -> None:
    """They are stopped for 75 ms of every 100, as by a CPU quota."""
    first, id = desk.leader, desk.submit("clean", "run")
    names = {"leader": [first], "follower": desk.followers[:1], "all": list(desk.cluster.nodes)}
    for _ in range(round(10 * seconds)):
        for name in names[who]:
            for process in desk.cluster.nodes[name].supervisor.with_descendants():
                process.pause(0.075)
        time.sleep(0.1)
    assert (desk.leader != first) == (who == "leader" and seconds > 5)
    desk._check_image(desk.completed(id), "clean")


@pytest.mark.parametrize(
    ("who", "seconds"), [("leader", 8), ("leader", 2), ("follower", 20), ("all", 20)]
)
def test_only_a_leader_that_stays_slower_than_its_standby_gives_way(who, seconds):
    play(machines_are_throttled, 3, who, seconds)
