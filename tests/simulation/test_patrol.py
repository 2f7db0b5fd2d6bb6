"""Damage to the checkpoints of a run that nobody resumes is found, and is no longer counted."""

import time

import pytest

from skyfacet.coordinator import patrol
from skyfacet.coordinator.patrol import ROUND_SECONDS
from skyfacet.scheduler.failures.nodes import ABSENCE_SECONDS
from skyfacet.state.cluster.drains import request_drain
from skyfacet.workers import errands
from skyfacet.workers.gridder import Gridder
from tests.simulation.scenarios import Desk, play
from tests.simulation.test_sick_nodes import before


def checkpoints_rot_during_a_pause(desk: Desk, copies: int) -> None:
    before(Gridder, "grid", lambda *_: time.sleep(3))
    runs, store = desk.judge.runs, desk.cluster.store
    id = desk.submit("invert", "run", facets=1, checkpoint_seconds=1)
    desk.wait(lambda: desk.status(id).progress)
    desk._ask(lambda api: api.runs.amend(id, paused=True))
    time.sleep(4 * ROUND_SECONDS)
    reported = desk.status(id).progress
    assert 0 < reported < 1 and not desk.status(id).warnings
    if copies == 2:  # the judge takes one copy to be sound
        desk.cluster.catalog.on_effect.clear(), store.on_effect.clear()
    for copy in runs.get(id).checkpoints[0].copies[:copies]:
        for objects in (store.contents.objects, store.synced.objects):
            objects[copy.key] = objects[copy.key][:-8] + b"bit rot!"
    time.sleep(1.5 * ROUND_SECONDS)
    status = desk.status(id)
    assert len(status.warnings) == copies
    assert status.progress == (None if copies == 2 else reported)
    desk._ask(lambda api: api.runs.amend(id, paused=False))
    desk.wait(lambda: desk.status(id).state == "complete")


@pytest.mark.parametrize("copies", [1, 2])
def test_a_paused_run_stops_counting_checkpoints_that_have_rotted(copies: int) -> None:
    play(checkpoints_rot_during_a_pause, 2, copies)


def the_leader_misreads_during_maintenance(desk: Desk, is_drained: bool) -> None:
    before(Gridder, "grid", lambda *_: time.sleep(3))
    id = desk.submit("invert", "run", facets=1, checkpoint_seconds=1)
    desk.wait(lambda: desk.status(id).progress)
    desk._ask(lambda api: api.runs.amend(id, paused=True))
    time.sleep(ROUND_SECONDS)
    if is_drained:
        request_drain(desk.cluster.catalog.contents, desk.followers[0])
        time.sleep(ABSENCE_SECONDS)
    saved = desk.judge.runs.get(id).checkpoints
    patrol.is_damaged = errands.is_damaged = lambda *_: True  # and the worker that reads first
    time.sleep(3 * ROUND_SECONDS)
    assert saved and desk.judge.runs.get(id).checkpoints == saved


@pytest.mark.parametrize("is_drained", [False, True])
def test_no_checkpoint_is_discarded_on_the_leaders_word(is_drained: bool) -> None:
    play(the_leader_misreads_during_maintenance, 2, is_drained)
