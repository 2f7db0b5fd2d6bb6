"""Runs that make planes: their progress when scratch is lost, and what they keep if cancelled."""

import time

import pytest

from skyfacet.api.schemas import NewRun
from skyfacet.state.cluster.users import CLUSTER
from skyfacet.state.records import Run
from skyfacet.state.runs.commits import FencedRun
from skyfacet.state.space.quotas import StorageUsage
from skyfacet.workflows.cube.tasks import FromPieces
from tests.simulation.scenarios import Desk, play
from tests.simulation.test_sick_nodes import before

PLANES = 8


def ask_for(desk: Desk, kind: str, **changes) -> NewRun:
    request = desk._request(kind).model_copy(update=changes)
    desk._request = lambda _: request
    return request


def stored(desk: Desk, prefix: str) -> dict[str, int]:
    objects = desk.cluster.store.contents.objects
    return {key: len(data) for key, data in objects.items() if key.startswith(prefix)}


def scratch_is_lost(desk: Desk, made_before: int) -> None:
    store, runs, commit = desk.cluster.store, desk.judge.runs, FencedRun._commit
    begun, first, seen = list[int](), dict[str, int](), list[tuple[Run, int, int]]()

    def lose_it_all(unit) -> None:
        begun.append(unit.index)
        time.sleep(3 * len(begun))
        if len(runs.finished_planes(runs.get("run"))) >= made_before and not first:
            first.update(stored(desk, "runs/run/pieces/"))
            for key in first:
                del store.contents.objects[key], store.synced.objects[key]
            spare = next(iter(first)) + "-sound"  # stands for those that were not lost
            store.contents.objects[spare] = store.synced.objects[spare] = b"piece"

    def watched(fenced: FencedRun, *arguments, **keywords) -> None:
        commit(fenced, *arguments, **keywords)
        sound = sum(key.endswith("-sound") for key in stored(desk, "runs/run/pieces/"))
        seen.append((fenced.run, len(runs.finished_planes(fenced.run)), sound))

    before(FromPieces, "rewrite", lose_it_all)
    FencedRun._commit = watched
    ask_for(desk, "invert", channels_out=PLANES)
    status = desk.completed(desk.submit("cube", "run"))
    scatter = seen[0][0].step.share
    found = [each for each in seen if each[0].lacks_scratch]
    assert found and {each.name for each in status.steps} > {"pieces-2", "planes-2"}
    for run, planes, sound in found:
        assert (run.reported_progress or 0) <= (1 - scatter) * planes / PLANES + 0.02
        assert not (sound and run.step.name == "pieces-2")
    for run, planes, _ in seen[:-1]:
        assert (run.reported_progress or 0) <= scatter + (1 - scatter) * planes / PLANES + 0.02
    assert status.stored_bytes == desk.completed(desk.submit("cube", "calm")).stored_bytes


@pytest.mark.parametrize("made_before", [0, 3])
def test_lost_scratch_is_not_progress_and_is_freed_before_it_is_made_again(made_before) -> None:
    play(scratch_is_lost, 2, made_before)


def a_run_is_cancelled_half_way(desk: Desk, kind: str, changes: dict) -> None:
    runs = desk.judge.runs
    before(FromPieces, "rewrite", lambda unit: time.sleep(5 * unit.index))
    ask_for(desk, kind, **changes)
    desk.submit(kind, "run")
    desk.wait(lambda: len(list(runs.receipts(runs.get("run")))) >= PLANES // 2)
    cancelled = desk._ask(lambda api: api.runs.cancel("run"))
    desk.wait(lambda: not runs.unswept() and runs.catalog.get("kept/run"))
    time.sleep(120)
    kept = sum(stored(desk, "runs/run/").values())
    assert cancelled.stored_bytes > kept / 2
    usage = StorageUsage(runs.catalog, runs.store, 0)
    with_it = usage.count()["ann"].store
    desk._ask(lambda api: api.deletion.delete_run("run", CLUSTER))
    assert with_it - usage.count()["ann"].store >= kept and not runs.catalog.scan("kept/")


@pytest.mark.parametrize("changes", [{}, {"common_beam": True}, {"fit_order": 1}], ids=str)
def test_all_that_a_cancelled_cube_keeps_is_charged(changes) -> None:
    play(a_run_is_cancelled_half_way, 2, "invert", changes | {"channels_out": PLANES})
