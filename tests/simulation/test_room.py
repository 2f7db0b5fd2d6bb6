"""Every accepted run ends on a store that has room for results, but not for checkpoints."""

from tests.simulation.data import SHAPE
from tests.simulation.scenarios import Desk, play

RESULT = 4 * SHAPE.pixels**2


def pause(desk: Desk, run: str) -> None:
    desk._ask(lambda api: api.runs.amend(run, paused=True))


def a_checkpoint_would_take_a_paused_runs_room(desk: Desk) -> None:
    for number in range(24):
        pause(desk, desk.submit("invert", f"kept{number}"))
    kept = sum(run.stored_bytes for run in desk.judge.runs.queued())
    desk.cluster.store.leave_room(kept + 2 * RESULT)
    status = desk.completed(desk.submit("invert", "run", checkpoint_seconds=1))
    assert "checkpoints were skipped" in "".join(status.warnings)
    assert not status.statistics.get("checkpoints")


def test_checkpoints_leave_the_room_that_is_kept_for_other_runs() -> None:
    play(a_checkpoint_would_take_a_paused_runs_room, 2)


def a_run_that_cannot_save_is_asked_to_stop(desk: Desk) -> None:
    desk.cluster.store.leave_room(3 * RESULT)
    run = desk.submit("invert", "run", checkpoint_seconds=1)
    desk.wait(lambda: desk.status(run).warnings)
    pause(desk, run)
    assert desk.completed(run).products == ["image"]


def test_a_run_that_has_no_room_to_save_goes_on_until_it_can_free_its_memory() -> None:
    play(a_run_that_cannot_save_is_asked_to_stop, 2)
