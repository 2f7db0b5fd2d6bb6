"""However an owner's runs are driven, their records cannot fill the catalog."""

import time
from contextlib import suppress
from typing import Any

import pytest

from skyfacet.errors import ConflictError
from skyfacet.scheduler import commit_budget
from skyfacet.workers.gridder import Gridder
from tests.simulation.runtime.world import this_thread
from tests.simulation.scenarios import Desk, play
from tests.simulation.test_sick_nodes import before

RATE, BURST = 1000, 10_000  # for the records of these runs are small


def records_are_rewritten(desk: Desk, kind: str, interval: float, pauses: bool) -> None:
    def commit(expect: Any, put: Any, delete: Any = ()) -> Any:
        if this_thread().process.name == "coordinator":
            sizes.extend(len(value) for key, value in put.items() if key.startswith("runs/"))
        return real(expect, put, delete)

    def amend(paused: bool) -> None:
        for id in ids:
            with suppress(ConflictError):
                desk._ask(lambda api, id=id: api.runs.amend(id, paused=paused))
        time.sleep(1)

    commit_budget.RECORD_RATE, commit_budget.RECORD_BURST = RATE, BURST
    catalog, world, sizes = desk.cluster.catalog, desk.cluster.world, list[int]()
    real, catalog.commit, began = catalog.commit, commit, world.now
    before(Gridder, "grid", lambda *_: time.sleep(1))
    ids = [desk.submit(kind, id, facets=9, checkpoint_seconds=interval) for id in "ab"]
    while not all(desk.judge.latest[id].finished for id in ids):
        amend(pauses)
        desk.wait(lambda: not (pauses and holds_workers(desk, ids)))
        amend(False)
        starts = len(ids) * max(sizes, default=0)  # which are charged, but do not wait
        assert sum(sizes) <= BURST + RATE * (world.now - began) + 2 * starts
    for id in ids:
        desk.completed(id)
    assert sum(sizes) > 2 * BURST


def holds_workers(desk: Desk, ids: list[str]) -> bool:
    return any(live and live.placement for live in map(desk.judge.runs.live, ids))


@pytest.mark.parametrize(
    ("kind", "interval", "pauses"),
    [
        ("invert", 300, True),
        ("invert", 1e-3, False),
        ("predict", 300, False),
        ("clean", 300, False),
    ],
)
def test_an_owners_runs_rewrite_their_records_within_one_budget(
    kind: str, interval: float, pauses: bool
) -> None:
    play(records_are_rewritten, 3, kind, interval, pauses)


def a_prediction_is_kept(desk: Desk) -> None:
    desk.completed(id := desk.submit("predict", "run"))
    run = desk.judge.runs.get(id)
    assert run.receipts == len(list(desk.judge.runs.receipts(run))) > 0


def test_a_predict_counts_for_the_receipts_that_it_leaves() -> None:
    play(a_prediction_is_kept, 1)


def a_large_record_is_paused(desk: Desk) -> None:
    """A worker holds five facets, and each commit waits a minute for the owner's budget."""
    before(Gridder, "grid", lambda *_: time.sleep(5))
    id = desk.submit("invert", "run", facets=9, checkpoint_seconds=300)
    desk.wait(lambda: (live := desk.judge.runs.live(id)) and live.streamed, 100)
    commit_budget.CommitBudget.reserve = lambda *_: 60.0
    desk._ask(lambda api: api.runs.amend(id, paused=True))
    desk.wait(lambda: not holds_workers(desk, [id]), 2.5 * 60)
    assert len(desk.judge.latest[id].checkpoints) == 9


def test_a_run_that_must_stop_does_not_wait_for_the_budget_once_for_each_facet() -> None:
    play(a_large_record_is_paused, 2)
