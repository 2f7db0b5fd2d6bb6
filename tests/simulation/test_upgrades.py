"""Nodes are upgraded one at a time while a run goes on, and two builds never call each other."""

import re
import time

import pytest

from skyfacet.state.cluster.drains import all_drains, end_drain, request_drain
from skyfacet.state.cluster.nodes import leader_of, live_nodes
from skyfacet.workers.gridder import Gridder
from tests.simulation.scenarios import Desk, play
from tests.simulation.test_sick_nodes import before
from tests.simulation.test_simulation import simulate
from tests.simulation.upgrades import forbid_calls_between_builds, give_build


def leading_build(desk: Desk) -> str:
    return leader_of(desk.cluster.catalog.contents).build


def upgrade(desk: Desk, name: str) -> None:
    catalog = desk.cluster.catalog.contents
    request_drain(catalog, name)
    desk.wait(lambda: all_drains(catalog)[name][0].vacated and desk.leader != name)
    give_build(desk.cluster, name, "new")
    desk.wait(lambda: any((e.name, e.build) == (name, "new") for e in live_nodes(catalog)))
    end_drain(catalog, name)


def the_new_build_takes_over_with_most_cores(desk: Desk, leader_first: bool) -> None:
    gridded = list[int]()

    def grid_slowly(*arguments: int) -> None:
        gridded.append(arguments[-1])
        time.sleep(60)

    forbid_calls_between_builds(desk.cluster)
    before(Gridder, "grid", grid_slowly)
    first, second, last = [desk.leader, *desk.followers][:: 1 if leader_first else -1]
    upgrade(desk, first)
    id = desk.submit("invert", "run", checkpoint_seconds=3000)
    desk.wait(lambda: gridded)
    assert leading_build(desk) == "old"
    upgrade(desk, second)
    desk.wait(lambda: leading_build(desk) == "new", seconds=150)
    assert not desk.status(id).ended
    upgrade(desk, last)
    desk._check_image(desk.completed(id), "invert")
    assert len(gridded) == len(set(gridded))


@pytest.mark.parametrize("leader_first", [False, True])
def test_an_upgrade_of_one_node_at_a_time_repeats_no_unit(leader_first: bool) -> None:
    play(the_new_build_takes_over_with_most_cores, 3, leader_first)


def the_leader_comes_back_upgraded(desk: Desk) -> None:
    give_build(desk.cluster, desk.leader, "new")
    for _ in range(240):
        time.sleep(0.25)
        assert leading_build(desk) == "old"
    desk._check_image(desk.completed(desk.submit("invert", "run")), "invert")


def test_a_node_of_the_smaller_build_leaves_the_lead_to_the_others() -> None:
    play(the_leader_comes_back_upgraded, 3)


def test_changes_of_build_among_other_faults_break_no_promise() -> None:
    outcome = simulate("--seed", 52, "--faults", 500, "--upgrades")
    assert outcome.returncode == 0, outcome.stdout + outcome.stderr
    assert "changes of build" in outcome.stdout and "runs complete" in outcome.stdout


def test_ignoring_builds_is_caught() -> None:
    outcome = simulate("--faults", 2000, "--upgrades", "--bug", "ignore-builds")
    assert re.search("is broken.*called by another build", outcome.stdout), outcome.stdout
