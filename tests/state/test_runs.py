"""Runs and the fenced commits on them. Checkpoints are covered by `test_exactly_once`."""

import json
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from skyfacet.data.chunks import Tally
from skyfacet.errors import ConflictError, DamagedError, NotFoundError, UnreadableError
from skyfacet.scheduler.predict import PredictSchedule
from skyfacet.state.artifacts import ChunkIndex, ChunkRange, Manifest, Receipt, StoredImage
from skyfacet.state.backends import open_catalog, open_store
from skyfacet.state.predictions import read_index
from skyfacet.state.records import Agenda, Checkpoint, LivePassProgress, Run, encode
from skyfacet.state.runs import Runs, bytes_written, catalog_changes_for, step_key
from skyfacet.state.runs.commits import DeposedError, FencedRun, RunEndedError, StepEndedError
from skyfacet.store import Ref, write
from skyfacet.workflows import complete_step
from tests.support.plans import new_epoch, observe, one_pass, plan_of

PLAN = plan_of(units=2)
LIVE = LivePassProgress(0.5, 1.0, 1, "the gridders", 0.0)


@pytest.fixture
def runs(tmp_path: Path) -> Runs:
    return Runs(open_catalog(f"sqlite:///{tmp_path}/catalog"), open_store(str(tmp_path / "store")))


def submit(runs: Runs, id: str = "run", kind: str = "predict", owner: str = "tester") -> Run:
    observation = observe(runs.catalog, runs.store)
    model = StoredImage(PLAN.layout.image, observation.pointing, 64, "float32", (None,))
    model = model if kind == "predict" else None
    return runs.submit(one_pass(id, observation, PLAN, model, owner))


def started(runs: Runs, kind: str = "predict") -> FencedRun:
    fenced = FencedRun(runs, submit(runs, kind=kind), new_epoch(runs.catalog))
    fenced.start()
    return fenced


def receipt(runs: Runs, unit: int, content: str, tally: Tally | None = None) -> Receipt:
    chunks = tuple(PLAN.unit(unit).tolist())
    refs = [write(runs.store, f"runs/run/{content}-{i}", f"{content}{i}".encode()) for i in chunks]
    ranges = [ChunkRange(number, 0, ref.size, ref.checksum) for number, ref in enumerate(refs)]
    index = encode(ChunkIndex(tuple(refs), tuple(ranges)))
    return Receipt(tally or Tally(), write(runs.store, f"runs/run/{content}-index{unit}", index))


def test_runs_queue_in_order_and_a_repeat_changes_nothing(runs: Runs) -> None:
    first, _ = submit(runs, "z"), submit(runs, "a")
    assert submit(runs, "z") == first
    assert runs.waiting() == ["z", "a"]
    runs.cancel("z")
    assert submit(runs, "z").state == "cancelled"
    assert runs.waiting() == ["a"]
    with pytest.raises(ConflictError):
        submit(runs, "a", owner="someone-else")
    with pytest.raises(NotFoundError):
        runs.get("other")


@pytest.mark.parametrize("thin", [False, True])
def test_a_sample_that_an_earlier_version_called_dirty_is_not_the_dirty_image(runs: Runs, thin):
    run, name = submit(runs, kind="invert"), "thin-dirty" if thin else "dirty"
    dirty = replace(run.step, name="dirty", thin=thin, manifest=write(runs.store, "any", b""))
    model = replace(run.step, name="model-1", inputs={"residual": "dirty"})
    agenda = Agenda((dirty, model), 1, aliases={"residual": "dirty"})
    runs.catalog.commit({}, {step_key(run.id, 0): encode(dirty)})
    for _ in range(2):  # as that version stored it, and as this one stores it again
        runs.catalog.commit({}, *catalog_changes_for(replace(run, agenda=agenda)))
        agenda = (run := runs.get(run.id)).agenda
        assert run.products == [name]
        assert run.resolve_product("residual") == run.step.inputs["residual"] == name


def test_nothing_is_committed_after_a_cancellation(runs: Runs) -> None:
    fenced = started(runs)
    fenced.publish(LIVE)
    assert runs.live("run") == LIVE
    run = runs.cancel("run")
    with pytest.raises(RunEndedError):
        fenced.name_receipts({0: receipt(runs, 0, "late")}, 0.5)
    fenced.publish(LIVE)
    assert (runs.cancel("run"), runs.live("run"), runs.predicted(run)) == (run, None, [])


def test_a_run_is_said_to_wait_for_its_owner_only_while_it_is_paused_and_at_rest(runs):
    fenced = FencedRun(runs, submit(runs), new_epoch(runs.catalog))
    fenced.publish(replace(LIVE, waiting_for="memory"))
    for paused in (False, True, False, True):
        run = runs.amend("run", paused=paused)
        assert runs.live("run").of(run).waiting_for.startswith("its owner" if paused else "memory")
    assert not fenced.start() and fenced.run.state == "queued" and runs.live("run")
    runs.amend("run", paused=False)
    assert fenced.start() and runs.live("run") is None
    fenced.publish(working := replace(LIVE, is_under_way=True))
    assert fenced.start()
    assert runs.live("run").of(runs.amend("run", paused=True)) == working


def test_a_report_outlasts_a_change_of_priority_at_the_same_moment(runs, monkeypatch):
    fenced = started(runs)

    def overtaken(*change):
        monkeypatch.undo()
        runs.amend("run", priority="high")
        return runs.catalog.commit(*change)

    monkeypatch.setattr(runs.catalog, "commit", overtaken)
    fenced.publish(LIVE)
    assert runs.live("run") == LIVE


def test_a_deposed_coordinator_commits_nothing(runs: Runs) -> None:
    fenced = started(runs)
    new_epoch(runs.catalog)
    with pytest.raises(DeposedError):
        fenced.fail("It says so.")
    fenced.publish(LIVE)
    assert (runs.get("run"), runs.live("run")) == (fenced.run, None)


def test_a_chunk_is_absent_until_named_and_then_never_changes(runs: Runs) -> None:
    fenced = started(runs)
    first = receipt(runs, 0, "first")
    chunk = int(PLAN.unit(0)[-1])
    assert runs.predicted_chunk(fenced.run, chunk) is None
    fenced.name_receipts({0: first}, 0.5)
    assert runs.predicted(fenced.run) == sorted(PLAN.unit(0))
    fenced.name_receipts({0: receipt(runs, 0, "second"), 1: receipt(runs, 1, "second")}, 1.0)
    assert runs.predicted_chunk(fenced.run, chunk) == f"first{chunk}".encode()
    assert runs.predicted(fenced.run) == list(range(len(PLAN.chunks)))
    assert runs.get("run").progress < 1


def test_a_predict_has_filled_its_room_by_its_units_sizes_and_not_by_their_costs(runs) -> None:
    plan = replace(PLAN, costs=np.array([9.0, 1.0]), sizes=np.array([1, 3]))
    fenced, schedule = started(runs), PredictSchedule(plan, (), 0.0)
    shares = schedule.durable_fraction_with([0]), schedule.filled_fraction_with([0])
    fenced.name_receipts({0: receipt(runs, 0, "first")}, *shares)
    assert (
        fenced.run.progress == 0.9 and 4 * bytes_written(fenced.run) == fenced.run.stored_bytes > 0
    )


def checkpoint(units: int) -> Checkpoint:
    return Checkpoint(tuple(Ref(f"{units}{copy}", 1, "") for copy in "ab"), units, units / 4)


def test_a_restored_run_warns_only_once_of_the_checkpoints_that_it_lacks(runs: Runs) -> None:
    fenced, saved = started(runs, "invert"), checkpoint(2)
    fenced.name_checkpoints({0: saved}, 1)
    runs.warn_of_restore("catalog")
    for copy in saved.copies:
        fenced.discard_copy(0, copy, 1)
    assert not fenced.run.checkpoints
    assert ["since the backup" in each for each in fenced.run.warnings] == [False, True]


def test_a_checkpoint_is_named_until_its_last_copy_is_damaged(runs: Runs) -> None:
    fenced, saved = started(runs, "invert"), checkpoint(2)
    fenced.name_checkpoints({0: saved}, 1)
    for _ in range(2):
        fenced.discard_copy(0, saved.copies[0], 1)
    assert fenced.run.lost_progress == 0
    assert fenced.run.checkpoints == {0: replace(saved, copies=saved.copies[1:])}
    fenced.discard_copy(0, saved.copies[1], 1)
    assert (fenced.run.checkpoints, len(fenced.run.warnings)) == ({}, 2)
    assert (fenced.run.progress, fenced.run.lost_progress) == (0.5, 0.5)
    for units, progress, lost in ((1, 0.5, 0.25), (3, 0.75, 0)):
        fenced.name_checkpoints({0: checkpoint(units)}, 1)
        assert (fenced.run.progress, fenced.run.lost_progress) == (progress, lost)


def test_a_checkpoint_is_replaced_only_by_a_better_one(runs: Runs) -> None:
    fenced = started(runs, "invert")
    poor, fair, good = (checkpoint(n) for n in (1, 2, 3))
    assert fenced.name_checkpoints({0: fair}, 2) == []
    assert fenced.name_checkpoints({0: fair}, 2) == []
    assert fenced.name_checkpoints({0: poor}, 2) == list(poor.copies)
    assert fenced.name_checkpoints({0: good}, 2) == list(fair.copies)
    assert runs.get("run").progress == 3 / 8
    other = checkpoint(7)
    assert fenced.name_checkpoints({0: poor, 1: other}, 2) == list(poor.copies)
    assert fenced.run.checkpoints == {0: good, 1: other}


@pytest.mark.parametrize("count", ["chunks", "visibilities", "weight_sum"])
def test_a_miscount_cannot_be_made_a_manifest(runs: Runs, count: str) -> None:
    fenced = started(runs, "invert")
    accepted = fenced.run.observation.accepted
    wrong = replace(accepted, **{count: getattr(accepted, count) + 1})
    with pytest.raises(ConflictError, match="Facet 1 counted"):
        fenced.write_manifest(Manifest(accepted, (accepted, wrong)))


def test_a_sweep_keeps_results_and_verify_names_damage(runs: Runs, tmp_path: Path) -> None:
    fenced = started(runs)
    accepted = fenced.run.observation.accepted
    named = {0: receipt(runs, 0, "named", accepted), 1: receipt(runs, 1, "named")}
    receipt(runs, 0, "orphan")
    fenced.name_receipts(named, 1.0)
    for refused in (lambda: runs.sweep("run"), lambda: runs.manifest(fenced.run)):
        with pytest.raises(ConflictError):
            refused()
    complete_step(fenced, fenced.write_manifest(Manifest(accepted, (accepted,))), {})
    assert (runs.waiting(), runs.unswept()) == ([], ["run"])
    runs.store.put(zoom_levels := f"{named[0].index.key}.peaks1-index", b"a viewer's")
    runs.sweep("run")
    assert not runs.unswept() and runs.store.get(zoom_levels)
    assert not [key for key in runs.store.keys("runs/") if "orphan" in key]
    assert runs.verify(fenced.run) == []

    key = read_index(runs.store, named[1].index).refs[0].key
    (tmp_path / "store" / key).write_bytes(b"rot")
    assert [key in problem for problem in runs.verify(fenced.run)] == [True]
    with pytest.raises(DamagedError):
        runs.predicted_chunk(fenced.run, int(PLAN.unit(1)[0]))


def test_verify_names_a_lost_plan(runs: Runs) -> None:
    fenced = started(runs)
    accepted = fenced.run.observation.accepted
    fenced.name_receipts({0: receipt(runs, 0, "a", accepted), 1: receipt(runs, 1, "a")}, 1.0)
    complete_step(fenced, fenced.write_manifest(Manifest(accepted, (accepted,))), {})
    runs.store.delete(key := fenced.run.step.plan.key)
    assert [key in problem for problem in runs.verify(fenced.run)] == [True]


def test_a_damaged_index_is_named_and_its_chunks_are_not_swept(runs: Runs, tmp_path: Path) -> None:
    fenced = started(runs)
    accepted = fenced.run.observation.accepted
    named = {0: receipt(runs, 0, "named", accepted), 1: receipt(runs, 1, "named")}
    fenced.name_receipts(named, 1.0)
    complete_step(fenced, fenced.write_manifest(Manifest(accepted, (accepted,))), {})
    path, chunk = tmp_path / "store" / named[1].index.key, int(PLAN.unit(1)[0])
    intact = path.read_bytes()
    path.write_bytes(b"rot")
    assert [named[1].index.key in problem for problem in runs.verify(fenced.run)] == [True]
    with pytest.raises(DamagedError):
        runs.predicted_chunk(fenced.run, chunk)
    runs.sweep("run")
    path.write_bytes(intact)
    assert runs.predicted_chunk(fenced.run, chunk) == f"named{chunk}".encode()


def test_a_step_ends_in_one_commit_and_its_late_commits_change_nothing(runs: Runs) -> None:
    observation, fence = observe(runs.catalog, runs.store), new_epoch(runs.catalog)
    first = FencedRun(runs, runs.submit(one_pass("run", observation, PLAN, psf=True)), fence)
    first.name_checkpoints({0: checkpoint(2)}, 1)
    assert (first.run.progress, first.run.step_progress) == (0.25, 0.5)
    manifest = first.write_manifest(Manifest(observation.accepted, (observation.accepted,)))
    assert complete_step(first, manifest, {}) == list(checkpoint(2).copies)

    run = runs.get("run")
    assert (run.progress, run.checkpoints, run.products) == (0.5, {}, ["psf"])
    assert runs.waiting() == ["run"]
    with pytest.raises(StepEndedError):
        complete_step(first, manifest, {})
    with pytest.raises(StepEndedError):
        first.name_checkpoints({0: checkpoint(3)}, 1)
    assert runs.get("run") == run

    second = FencedRun(runs, run, fence)
    second.name_checkpoints({0: checkpoint(1)}, 1)
    assert second.run.progress == 0.625
    for copy in checkpoint(1).copies:
        second.discard_copy(0, copy, 1)
    assert (second.run.progress, second.run.lost_progress) == (0.625, 0.125)
    complete_step(second, manifest, {})
    assert (second.run.state, second.run.progress, runs.waiting()) == ("complete", 1, [])


@pytest.mark.parametrize("kind", ["invert", "predict"])
def test_a_record_from_before_runs_had_workflows_is_refused(runs: Runs, kind: str) -> None:
    run = submit(runs, kind=kind)
    old = json.loads(encode(run))
    old["steps"] = old.pop("agenda")["steps"]
    del old["workflow"]
    assert runs.decode(encode(run)) == run
    with pytest.raises(UnreadableError, match="the version of Skyfacet that wrote it"):
        runs.decode(json.dumps(old).encode())


def test_a_second_sweep_does_not_make_a_run_look_newly_swept(runs):
    runs.sweep(runs.cancel(submit(runs).id).id)
    first = runs.catalog.versions("kept/")
    runs.store.put("runs/run/tiles/late", b"from a node that has just woken")
    runs.sweep("run")
    assert first and runs.catalog.versions("kept/") == first
    assert not list(runs.store.keys("runs/run/tiles/"))
