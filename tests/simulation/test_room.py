"""Every accepted run ends on a store that has room for results, but not for checkpoints."""

import subprocess
import sys
import time
from contextlib import ExitStack
from functools import wraps
from pathlib import Path
from types import SimpleNamespace

import pytest

from skyfacet.admission.following import cubes as following_cubes
from skyfacet.admission.following.room import STILL_SECONDS, _free_room
from skyfacet.errors import StoreFullError
from skyfacet.operations import MinorCycle
from skyfacet.operations.base import Result
from skyfacet.scheduler.messages import WorkAbandonedError
from skyfacet.service.context import Context
from skyfacet.service.routes.observations import _upload_check
from skyfacet.state.cluster.users import CLUSTER, User
from skyfacet.state.cubes.pieces import PieceWriter
from skyfacet.state.runs import Runs
from skyfacet.state.runs.commits import FencedRun
from skyfacet.state.space.grants import granted_bytes, kept_bytes
from skyfacet.state.space.quotas import StorageUsage
from skyfacet.state.space.room import Room, read_account
from skyfacet.store import Health
from skyfacet.workers.facet_worker import FacetWorker
from skyfacet.workers.gridder import Gridder
from skyfacet.workers.resident import FacetSnapshot
from skyfacet.workflows.cube.tasks import AveragePlanes
from tests.simulation.crashes import CRASHES_IN_A_RUN, every_kind_runs_in_its_room
from tests.simulation.data import SHAPE
from tests.simulation.following import Follower
from tests.simulation.runtime.backends import Write
from tests.simulation.runtime.world import this_thread
from tests.simulation.scenarios import Desk, play
from tests.simulation.test_following import Ingest
from tests.simulation.test_scratch import ask_for, stored
from tests.simulation.test_sick_nodes import before
from tests.simulation.test_store_faults import Scene

RESULT = 4 * SHAPE.pixels**2
TILE = RESULT // 4  # of a model of four facets, which a clean needs room for


def simulate(*flags: object) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-m", "tests.simulation.room", "--by-kind=nothing", *map(str, flags)]
    return subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)


@pytest.mark.parametrize("flags", [["--seed=1"], ["--seed=2", "--shards"]], ids=" ".join)
def test_every_kind_of_run_ends_after_faults_in_a_store_that_is_barely_large_enough(flags) -> None:
    outcome = simulate("--faults=3000", "--jobs=2", *flags)
    assert outcome.returncode == 0, outcome.stdout + outcome.stderr


def test_a_campaign_that_has_not_met_every_kind_of_run_fails() -> None:
    outcome = simulate("--faults=5")
    assert outcome.returncode == 1 and "has not met" in outcome.stdout, outcome.stderr


@pytest.mark.parametrize("crashes", [0, CRASHES_IN_A_RUN])
def test_no_run_stores_more_than_was_kept_for_it(crashes: int) -> None:
    play(every_kind_runs_in_its_room, 2, 0, crashes)


def pause(desk: Desk, run: str) -> None:
    desk._ask(lambda api: api.runs.amend(run, paused=True))


def a_checkpoint_would_take_a_paused_runs_room(desk: Desk) -> None:
    for number in range(24):
        pause(desk, desk.submit("invert", f"kept{number}"))
    kept = sum(map(kept_bytes, desk.judge.runs.queued()))
    desk.cluster.store.leave_room(kept + 3 * RESULT)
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


def room_is_freed_for_a_pause(desk: Desk) -> None:
    before(Gridder, "grid", lambda *_: time.sleep(15))
    desk.cluster.store.leave_room(3 * RESULT)
    run = desk.submit("invert", "run", checkpoint_seconds=3000)
    desk.wait(lambda: (live := desk.status(run).live) and live.streamed)
    pause(desk, run)
    desk.wait(lambda: desk.status(run).warnings)
    time.sleep(5)
    desk.cluster.store.leave_room(None)
    desk.wait(lambda: (now := desk.status(run)).ended or "resume" in now.live.waiting_for)
    assert 0 < desk.status(run).progress < 1


def test_a_pause_that_found_no_room_takes_effect_once_there_is_some() -> None:
    play(room_is_freed_for_a_pause, 2)


def shrink_as_cleaning_begins(desk: Desk) -> None:
    """Take away the room that a clean's packed models would leave it for its later steps."""
    store, taken = desk.cluster.store, list[None]()

    def take(*_: object) -> None:
        if not taken:
            taken.append(store.leave_room(store.health().free_bytes - 3 * RESULT))

    before(MinorCycle, "prepare", take)


def an_admins_clean_outgrows_the_store(desk: Desk, is_freed: bool) -> None:
    shrink_as_cleaning_begins(desk)
    desk._ask(lambda api: api.users.add(User("ann")))  # for whom the admin submits it
    desk.cluster.store.leave_room(9 * RESULT + TILE)
    run = desk.submit("clean", "run")
    desk.wait(lambda: (live := desk.status(run).live) and "no room" in live.waiting_for)
    if is_freed:
        desk.cluster.store.leave_room(20 * RESULT)
        desk._check_image(desk.completed(run), "clean")
    else:
        status = desk.ended(run)
        assert "The store has no room" in status.error and "psf" in status.products


@pytest.mark.parametrize("is_freed", [False, True])
def test_a_run_that_outgrows_its_room_goes_on_if_some_is_freed_or_else_ends(is_freed) -> None:
    play(an_admins_clean_outgrows_the_store, 1, is_freed)


def a_flat_clean_inherits_a_spectrum(desk: Desk) -> None:
    """The store grows only while an admin's self-calibration says that it lacks room."""
    store = desk.cluster.store
    store.leave_room(40 * RESULT)
    desk.submit("selfcal", "run", facets=1, checkpoint_seconds=3000)
    while not (status := desk.status("run")).ended:
        waiting_for = status.live.waiting_for if status.live else ""
        if "no room" in waiting_for:
            store.leave_room(store.health().free_bytes + RESULT // 2)
        assert waiting_for != "the store", "Its grant is too small."
        time.sleep(7)


def test_a_round_is_granted_room_for_the_terms_that_its_model_inherits() -> None:
    play(a_flat_clean_inherits_a_spectrum, 1)


def a_cube_outgrows_its_owners_quota(desk: Desk, is_raised: bool) -> None:
    """Its planes cancel, so they must be made again with a finer kernel."""
    runs, latest, mean = desk.judge.runs, desk.judge.latest, AveragePlanes.result

    def cancelling(operation: AveragePlanes, gathered):
        manifest, statistics = mean(operation, gathered)
        return Result(manifest, statistics | {"missed_accuracy": 1e-3})

    def used() -> int:
        return StorageUsage(runs.catalog, runs.store, 0).count()["ann"].total

    AveragePlanes.result = cancelling
    ask_for(desk, "invert", channels_out=8)
    pause(desk, run := desk.submit("cube", "run"))
    quota = used() + RESULT
    desk._ask(lambda api: api.users.add(User("ann", max_bytes=quota)))
    desk._ask(lambda api: api.runs.amend(run, paused=False))
    desk.wait(lambda: (now := desk.status(run)).ended or "that you may" in str(now.live))
    if is_raised:
        desk._ask(lambda api: api.users.change("ann", lambda _: User("ann", max_bytes=2 * quota)))
        assert desk.completed(run).steps[-1].name == "finer-means"
    else:
        assert "that you may" in str(desk.ended(run).error) and used() <= quota
        assert latest[run].step.name == "finer-planes"


@pytest.mark.parametrize("is_raised", [False, True])
def test_a_run_that_outgrows_its_owners_quota_goes_on_only_if_that_is_raised(is_raised) -> None:
    play(a_cube_outgrows_its_owners_quota, 1, is_raised)


def a_cube_follows_an_ingest(desk: Desk, lacking: str) -> None:
    """Others take all the spare room before the seal, unless the ingest itself lacks something."""
    store, runs, latest = desk.cluster.store, desk.judge.runs, desk.judge.latest
    request = desk._request
    desk._request = lambda kind: request(kind).model_copy(update={"channels_out": 8})
    ingest = Ingest(desk)
    images = latest["run"].stored_bytes
    ingest.send(*range(12 if "another" in lacking else 15 if lacking else 16))
    time.sleep(10)
    assert latest["run"].stored_bytes > images
    if "quota" in lacking:
        used = StorageUsage(runs.catalog, runs.store, 0).count()["ann"].total
        sender = User("ann", max_bytes=used)
    else:
        store.leave_room(kept_bytes(latest["run"]))
        sender = CLUSTER
    if lacking:
        name = "another" if "another" in lacking else "live"
        Follower.begin_ingest(desk, name)
        desk._observation = "live"

        def upload(api: Context) -> None:
            _upload_check(api, sender, name, [15])(RESULT, ExitStack())

        for index in (12, 13, 14, 14) * (name == "another"):  # until the followed one stands still
            with pytest.raises(StoreFullError):
                desk.cluster.request(upload)
            assert granted_bytes(latest["run"]) > images
            ingest.send(index)
            store.leave_room(None if "quota" in lacking else kept_bytes(latest["run"]))
            time.sleep(STILL_SECONDS)
        granted, kept = granted_bytes(latest["run"]), kept_bytes(latest["run"])
        desk.cluster.request(upload)
        time.sleep(10)
        run = latest["run"]
        if "quota" in lacking:
            assert run.stored_bytes == granted_bytes(run) == images
        else:  # but for the rounding of its padding
            assert run.stored_bytes == granted and kept - kept_bytes(run) - RESULT in (0, 1)
        store.leave_room(None)
        ingest.send(15)
    ingest.seal()
    assert desk.completed("run").planes


@pytest.mark.parametrize("lacking", ["", "room", "room for another", "quota", "quota for another"])
def test_a_following_cube_has_room_for_its_scratch_unless_its_ingest_needs_it(lacking) -> None:
    play(a_cube_follows_an_ingest, 2, lacking)


def a_cubes_ingest_rests(desk: Desk) -> None:
    latest = desk.judge.latest
    ask_for(desk, "invert", channels_out=8, observation="live")
    Ingest(desk).send(*range(16))
    time.sleep(10)
    Follower.begin_ingest(desk, "another")
    desk.cluster.store.leave_room(kept := kept_bytes(latest["run"]))
    for _ in range(2):
        desk._ask(lambda api: _free_room(api, "another", RESULT, CLUSTER))
        time.sleep(60)
    assert kept_bytes(latest["run"]) == kept, "It has lost room."


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesExc(AssertionError, match="AssertionError: It has lost room"),
    reason="journal/bugs/follower-stops-an-ingest-in-step.md",
)
def test_an_ingest_that_merely_rests_leaves_its_cube_the_room_for_scratch() -> None:
    play(a_cubes_ingest_rests, 2)


def an_estimate_of_scratch_fills_the_quota(desk: Desk) -> None:
    runs, request, following_cubes._PIECES_PER_BYTE = desk.judge.runs, desk._request, 10
    desk._request = lambda kind: request(kind).model_copy(update={"channels_out": 8})
    ingest = Ingest(desk)
    ingest.send(*range(16))
    time.sleep(10)
    used = StorageUsage(runs.catalog, runs.store, 0).count()["ann"].total
    desk._ask(lambda api: api.users.add(User("ann", max_bytes=used)))
    ingest.seal()
    desk.wait(lambda: desk.judge.latest["run"].state == "complete", 100)


def test_a_following_cube_does_not_wait_for_quota_that_only_its_estimate_takes() -> None:
    play(an_estimate_of_scratch_fills_the_quota, 2)


def an_ingest_needs_a_paused_runs_batches(desk: Desk, moment: str) -> None:
    ingest, store, latest = Ingest(desk), desk.cluster.store, desk.judge.latest
    ingest.send_a_batch(0, 1)
    ingest.send_a_batch(2, 3)
    if moment == "in a batch":
        before(Gridder, "grid", lambda *_: time.sleep(3))
        ingest.send(*range(4, 15))
        desk.wait(lambda: not latest["run"].awaits_ingest)
    pause(desk, "run")
    time.sleep(10)
    if moment == "with a batch due":
        ingest.send(4, 5)
    time.sleep(20)
    store.leave_room(kept_bytes(latest["run"]))
    assert desk._ask(lambda api: _free_room(api, "live", RESULT, CLUSTER))
    time.sleep(60)
    assert not list(store.contents.keys("runs/run/tiles/")) and latest["run"].paused
    store.leave_room(None)
    ingest.send(*range(16))
    ingest.seal()
    desk._ask(lambda api: api.runs.amend("run", paused=False))
    assert ingest.require_right() == ["image"]


@pytest.mark.parametrize("moment", ["between batches", "in a batch", "with a batch due"])
def test_a_paused_run_gives_up_its_batches_for_its_ingest(moment: str) -> None:
    play(an_ingest_needs_a_paused_runs_batches, 2, moment)


def an_ingest_needs_the_room_of_batches(desk: Desk, is_gridding: bool) -> None:
    ingest, store, latest = Ingest(desk), desk.cluster.store, desk.judge.latest
    ingest.send_a_batch(0, 1)
    ingest.send_a_batch(2, 3)
    if is_gridding:
        ingest.send(*range(4, 15))
        desk.wait(lambda: not latest["run"].awaits_ingest)
    store.leave_room(kept_bytes(latest["run"]))
    assert desk._ask(lambda api: _free_room(api, "live", RESULT, CLUSTER))
    desk.wait(lambda: latest["run"].beginnings and not list(store.contents.keys("runs/run/tiles/")))
    assert latest["run"].stored_bytes == RESULT
    ingest.send(*range(16))
    ingest.seal()
    assert ingest.require_right() == desk.status("run").products == ["image"]
    assert "upgraded" not in "".join(desk.status("run").warnings)
    desk._scrub()


@pytest.mark.parametrize("is_gridding", [False, True])
def test_a_follower_gives_its_batches_room_to_its_ingest(is_gridding: bool) -> None:
    play(an_ingest_needs_the_room_of_batches, 2, is_gridding)


def batches_are_deleted_in_a_full_store(desk: Desk, crashes: bool) -> None:
    ingest, store, latest = Ingest(desk), desk.cluster.store, desk.judge.latest
    deleting, chunk = list[None](), RESULT // 8

    def interrupt(write: Write) -> None:
        if write.verb == "delete" and "/tiles/" in write.key and not deleting:
            deleting.append(None)
            write.sender.kill() if crashes else write.sender.pause(3)

    def give() -> bool:
        return desk._ask(lambda api: _free_room(api, "live", chunk, CLUSTER))

    for index in range(3):
        ingest.send_a_batch(index)
    time.sleep(10)
    store.on_send.append(interrupt)
    store.leave_room(kept_bytes(latest["run"]))
    assert give()
    desk.wait(lambda: deleting)
    give()
    desk.wait(lambda: latest["run"].beginnings and not stored(desk, "runs/run/tiles/"), 200)
    assert 8.5 * RESULT < granted_bytes(latest["run"]) < 9 * RESULT
    store.leave_room(None)
    ingest.send(*range(16))
    ingest.seal()
    assert ingest.require_right() == ["image"] and latest["run"].room_bytes is None


@pytest.mark.parametrize("crashes", [False, True])
def test_the_room_of_deleted_batches_is_kept_for_their_ingest(crashes: bool) -> None:
    play(batches_are_deleted_in_a_full_store, 2, crashes)


def a_crash_leaves_orphans(desk: Desk, kind: str, victim: str) -> None:
    """The store has just the room that was kept, and each try is lost with its last object."""
    store, crashes = desk.cluster.store, list[None]()
    run = desk.submit(kind, "run", facets=4, checkpoint_seconds=3000)
    store.leave_room(kept_bytes(desk.judge.latest[run]))

    def crash(*_: object) -> None:
        if len(crashes) < 3:
            crashes.append(None)
            for process in desk.cluster.processes():
                if victim in process.name:
                    desk.cluster.world.after(0, process.kill)
            time.sleep(1)

    def finish_and_crash(worker: FacetWorker, *arguments):
        result = finish(worker, *arguments)
        time.sleep(2)
        crash()
        return result

    finish = FacetWorker.finish
    if victim == "coordinator":
        before(FencedRun, "write_manifest", crash)
    else:
        FacetWorker.finish = wraps(finish)(finish_and_crash)
    desk._check_image(desk.completed(run), kind)
    assert desk.judge.latest[run].clearings and not desk.judge.runs.verify(desk.judge.latest[run])


@pytest.mark.parametrize("victim", ["coordinator", "FacetWorker"])
def test_a_runs_orphans_are_freed_when_it_needs_their_room(victim: str) -> None:
    play(a_crash_leaves_orphans, 4, "invert", victim)


def a_leader_is_lost_with_a_predicts_receipts(desk: Desk) -> None:
    """The paused runs' room is free, so the store itself would refuse no excess."""
    store, latest, peaks, lost = desk.cluster.store, desk.judge.latest, list[int](), list[None]()

    def name_receipts(fenced: FencedRun, *arguments) -> None:
        if not lost:
            time.sleep(10)  # in which the other units are written
            lost.append(store.put("runs/run/predicted/as-of-large-units", bytes(most - held())))
            this_thread().process.kill()
        name(fenced, *arguments)

    def held() -> int:
        return sum(stored(desk, "runs/run/").values())

    name, FencedRun.name_receipts = FencedRun.name_receipts, name_receipts
    for number in range(3):
        pause(desk, desk.submit("clean", f"bystander-{number}"))
    most = kept_bytes(latest[desk.submit("predict", "run")]) + held()
    store.leave_room(sum(map(kept_bytes, desk.judge.runs.queued())))
    store.on_effect.append(lambda _: peaks.append(held()))
    assert not desk.judge.runs.verify(latest[desk.completed("run").id])
    assert lost and max(peaks) <= most


def test_an_adopted_predict_writes_no_lost_unit_again_in_another_runs_room() -> None:
    play(a_leader_is_lost_with_a_predicts_receipts, 2)


def an_orphan_arrives_before_a_round(desk: Desk) -> None:
    store, arrived = desk.cluster.store, list[None]()

    def arrive(*_: object) -> None:
        if not arrived:
            arrived.append(store.put("runs/run/checkpoints/late", bytes(store.health().free_bytes)))

    before(MinorCycle, "prepare", arrive)
    store.leave_room(kept_bytes(desk.judge.latest[desk.submit("clean", "run")]))
    desk.wait(lambda: desk.judge.latest["run"].state == "complete", 200)
    assert arrived


def test_orphans_are_freed_if_one_fills_the_store_as_a_round_begins() -> None:
    play(an_orphan_arrives_before_a_round, 2)


def a_checkpoint_outlasts_its_pass(desk: Desk, loses_leader: bool) -> None:
    """It stands for many, and arrives after a minute, or else just as the next step begins."""
    store, latest, late = desk.cluster.store, desk.judge.latest, list[None]()
    save, put, refused, prepared = FacetSnapshot.save, store.put, list[str](), list[None]()

    def save_slowly(snapshot: FacetSnapshot):
        if latest["run"].step.name != "dirty" or late:
            return save(snapshot)
        late.append(None)
        desk.wait(lambda: latest["run"].step.name != "dirty")
        for process in desk.cluster.processes() if loses_leader else ():
            if "coordinator" in process.name:
                process.kill()
                prepared.clear()
        due = time.monotonic() + 60
        desk.wait(lambda: prepared or time.monotonic() > due)
        store.put("runs/run/checkpoints/as-of-many-hosts", bytes(store.health().free_bytes))
        raise WorkAbandonedError

    def noting_refusals(key: str, *parts: bytes) -> None:
        refused.append(key)
        put(key, *parts)
        refused.remove(key)

    FacetSnapshot.save, store.put = save_slowly, noting_refusals
    before(Gridder, "grid", lambda *_: time.sleep(1))
    before(MinorCycle, "prepare", lambda *_: (prepared.append(None), time.sleep(3)))
    run = desk.submit("clean", "run", checkpoint_seconds=0.2, facets=4)
    store.leave_room(kept_bytes(latest[run]))
    desk.completed(run)
    assert late and not refused, refused


@pytest.mark.parametrize("loses_leader", [False, True])
def test_a_checkpoint_that_outlasts_its_pass_takes_no_room_of_the_next(loses_leader) -> None:
    play(a_checkpoint_outlasts_its_pass, 2, loses_leader)


def a_late_write_is_a_waiting_runs(desk: Desk, is_paused: bool) -> None:
    store, latest, sealed = desk.cluster.store, desk.judge.latest, desk._observation
    if is_paused:
        desk.submit("clean", "run")
        desk.wait(lambda: latest["run"].steps_done)
        pause(desk, "run")
    else:
        (ingest := Ingest(desk)).send_a_batch(0, 1)
    time.sleep(30)
    followed, desk._observation = desk._observation, sealed
    desk.submit("invert", "other")
    store.leave_room(room := sum(map(kept_bytes, latest.values())))
    store.put("runs/run/tiles/late", bytes(room))
    desk.wait(lambda: latest["other"].state == "complete", 200)
    desk._observation = followed
    if is_paused:
        desk._ask(lambda api: api.runs.amend("run", paused=False))
        desk._check_image(desk.completed("run"), "clean")
    else:
        store.leave_room(None)
        ingest.send(*range(16))
        ingest.seal()
        assert ingest.require_right()[0] == "batch-1"


@pytest.mark.parametrize("is_paused", [False, True])
def test_a_waiting_runs_orphans_are_freed_when_another_lacks_their_room(is_paused) -> None:
    play(a_late_write_is_a_waiting_runs, 2, is_paused)


def an_orphan_holds_the_room_for_a_grant(desk: Desk) -> None:
    store, latest = desk.cluster.store, desk.judge.latest
    desk.submit("clean", "paused")
    desk.wait(lambda: latest["paused"].steps_done)
    pause(desk, "paused")
    time.sleep(60)
    assert not latest["paused"].finished
    store.put("runs/paused/tiles/late", bytes(20 * RESULT))
    store.leave_room(kept_bytes(latest["paused"]) + 9 * RESULT + 5 * TILE)  # one padded facet
    Room.was_tight = False  # as it is when one step is large beside all that is kept
    shrink_as_cleaning_begins(desk)
    desk.completed(desk.submit("clean", "run"))
    assert latest["paused"].clearings


def test_so_are_they_when_another_is_refused_a_grant() -> None:
    play(an_orphan_holds_the_room_for_a_grant, 1)


def a_step_ends_while_the_account_is_read(desk: Desk) -> None:
    runs, latest = desk.judge.runs, desk.judge.latest

    def health_after_the_step() -> Health:
        desk.wait(lambda: latest["run"].steps_done)
        pause(desk, "run")
        time.sleep(10)
        return Health(free_bytes=kept_bytes(latest["run"]))

    before(Gridder, "grid", lambda *_: time.sleep(100 if latest["run"].steps_done else 1))
    desk.submit("clean", "run", checkpoint_seconds=0.2, facets=1)
    desk.wait(lambda: latest["run"].checkpoints)
    store = SimpleNamespace(health=health_after_the_step)
    assert read_account(Runs(runs.catalog, store)).spare() <= 0


def test_the_room_that_checkpoints_give_back_to_their_run_is_never_taken_for_spare() -> None:
    play(a_step_ends_while_the_account_is_read, 2)


def a_unit_always_fails_after_writing(desk: Desk) -> None:
    def fail(writer: PieceWriter) -> None:
        finish(writer)
        raise ZeroDivisionError

    finish, PieceWriter.finish = PieceWriter.finish, fail
    ask_for(desk, "invert", channels_out=8)
    run = desk.submit("cube", "run")
    desk.cluster.store.leave_room(kept_bytes(desk.judge.latest[run]) * 3 // 4)
    assert "fails every time" in desk.ended(run).error and desk.judge.latest[run].clearings


def test_a_run_that_always_fails_ends_although_its_orphans_keep_ending_its_passes() -> None:
    play(a_unit_always_fails_after_writing, 2)


def puts_arrive_after_their_repeat(desk: Desk) -> None:
    store, late, peaks = desk.cluster.store, set[str](), list[int]()

    def delay(write: Write) -> None:
        if write.verb == "put" and "/tiles/" in write.key and not late:
            late.add(write.key)
            node = desk.cluster.nodes[write.sender.machine.name]
            for process in node.supervisor.with_descendants():
                process.pause(100 if process is write.sender else 105)

    def measure(*_: object) -> None:
        time.sleep(110)
        peaks.append(sum(stored(desk, "runs/run/tiles/").values()))

    def kill_before_it_tidies(write: Write) -> None:
        if write.verb == "put" and write.key in late:
            write.sender.kill()

    store.on_send.append(delay)
    store.on_effect.append(kill_before_it_tidies)
    before(FencedRun, "write_manifest", measure)
    pause(desk, desk.submit("invert", "other"))
    kept = kept_bytes(
        desk.judge.latest[desk.submit("invert", "run", facets=1, checkpoint_seconds=3000)]
    )
    store.leave_room(kept + kept_bytes(desk.judge.latest["other"]))
    desk.completed("run")
    assert max(peaks) <= kept, peaks


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/late-writes-pass-a-runs-room.md"
)
def test_a_late_write_stays_within_its_runs_room() -> None:
    play(puts_arrive_after_their_repeat, 2)


def a_late_put_takes_anothers_room(desk: Desk, has_ended: bool) -> None:
    """Its writer dies before it can tidy up, and a larger object stands for many such."""
    store, latest, late = desk.cluster.store, desk.judge.latest, set[str]()
    arrived = list[None]()

    def delay(write: Write) -> None:
        if write.verb == "put" and "/tiles/" in write.key and not late:
            late.add(write.key)
            node = desk.cluster.nodes[write.sender.machine.name]
            for process in node.supervisor.with_descendants():
                process.pause(100 if process is write.sender else 105)

    def arrive(write: Write) -> None:
        if write.verb == "put" and write.key in late and not arrived:
            arrived.append(None)
            write.sender.kill()

    store.on_send.append(delay)
    store.on_effect.append(arrive)
    before(FencedRun, "write_manifest", lambda *_: has_ended or desk.wait(lambda: arrived))
    pause(desk, desk.submit("invert", "other"))
    desk.submit("invert", "run", facets=1, checkpoint_seconds=3000)
    desk.wait(lambda: arrived)
    assert bool(latest["run"].finished) == has_ended
    store.leave_room(kept := kept_bytes(latest["other"]))
    store.put("runs/run/tiles/as-of-many", bytes(kept))
    desk._ask(lambda api: api.runs.amend("other", paused=False))
    desk.wait(lambda: latest["other"].finished, 300)
    for each in "other", "run":
        desk._check_image(desk.completed(each), "invert")


@pytest.mark.parametrize("has_ended", [False, True])
def test_a_late_write_only_delays_the_run_whose_room_it_takes(has_ended: bool) -> None:
    play(a_late_put_takes_anothers_room, 2, has_ended)


def scratch_is_written_twice(desk: Desk) -> None:
    store, latest, finish = desk.cluster.store, desk.judge.latest, PieceWriter.finish

    def finish_and_die(writer: PieceWriter):
        """Have one gridder leave as much as many that die one after another would."""
        if latest["run"].checkpoints:
            PieceWriter.finish = finish
            store.put("runs/run/pieces/orphan", bytes(store.health().free_bytes - RESULT))
            this_thread().process.kill()
        time.sleep(5)
        return finish(writer)

    PieceWriter.finish = finish_and_die
    ask_for(desk, "invert", channels_out=8)
    store.leave_room(kept_bytes(latest[desk.submit("cube", "run", checkpoint_seconds=1)]))
    desk.wait(lambda: latest["run"].state == "complete", 400)


def test_scratch_that_is_written_twice_after_a_checkpoint_is_freed() -> None:
    play(scratch_is_written_twice, 2)


def a_follower_outlives_a_backup(desk: Desk, kind: str, is_sealed_first: bool) -> None:
    ingest, runs = Ingest(desk, kind), desk.judge.runs
    for indices in (0, 1), (2, 3):
        (ingest.send_a_batch if kind == "invert" else ingest.send)(*indices)
    backup = runs.catalog.scan("")
    ingest.send(*range(4, 16))
    ingest.seal()
    desk.completed("run")
    desk.wait(lambda: not runs.unswept())
    time.sleep(15)
    for node in desk.cluster.nodes.values():
        node.supervisor.kill()
    Scene._restore(desk, backup)
    runs = desk.judge.runs = Runs(runs.catalog, runs.store)
    if not is_sealed_first:
        desk.wait(lambda: runs.get("run").lacks_objects)
        desk.wait(lambda: (run := runs.get("run")).finished or not run.lacks_objects)
        ingest.send(4, 5)
        time.sleep(60)
    ingest.send(*range(4, 16))
    ingest.seal()
    desk.wait(lambda: runs.get("run").finished)
    names = ingest.require_right(kind)
    assert is_sealed_first or kind == "clean" or names[:2] == ["batch-1", "batch-2"]
    desk._scrub()


@pytest.mark.parametrize(
    ("kind", "is_sealed_first"), [("invert", False), ("invert", True), ("clean", False)]
)
def test_a_restored_follower_that_has_been_swept_begins_again(kind, is_sealed_first) -> None:
    play(a_follower_outlives_a_backup, 2, kind, is_sealed_first)
