"""Runs that follow an ingest, under the simulation's faults and in scripted stories."""

import re
import subprocess
import sys
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from skyfacet.admission import submission as admission
from skyfacet.errors import NotFoundError
from skyfacet.operations.batches import JoinBatches
from skyfacet.state.cluster.users import CLUSTER, User
from skyfacet.workflows import following
from tests.simulation.following import Follower
from tests.simulation.scenarios import Desk, play
from tests.simulation.test_planning import count_calls


def simulate(*flags: str) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-m", "tests.simulation.following", "--seed", "1", *flags]
    return subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)


def test_faults_spoil_no_run_that_follows() -> None:
    outcome = simulate("--faults", "300")
    assert outcome.returncode == 0, outcome.stdout + outcome.stderr
    for count in ("batches checked", "interim means checked"):
        assert re.search(rf"[1-9]\d* {count}", outcome.stdout), outcome.stdout


@pytest.mark.parametrize(
    ("bug", "evidence"),
    [("chunk-in-two-batches", "but ingest accepted 16 chunks"), ("batch-twice", "is wrong by")],
)
def test_counting_twice_is_caught(bug: str, evidence: str) -> None:
    outcome = simulate("--faults", "300", "--bug", bug)
    assert outcome.returncode == 1 and evidence in outcome.stdout, outcome.stdout + outcome.stderr


class Ingest:
    """An open observation of the desk's chunks, which the run `run` follows."""

    def __init__(self, desk: Desk, kind: str = "invert") -> None:
        self.desk, self.id = desk, Follower.begin_ingest(desk, "live")
        request = desk._request(kind).model_copy(update={"follow": True})
        desk._ask(lambda api: admission.submit(api, "run", request, CLUSTER))

    def send(self, *indices: int) -> None:
        Follower.send(self.desk, self.id, list(indices))

    def send_a_batch(self, *indices: int) -> None:
        latest = self.desk.judge.latest
        before = latest["run"].steps_done
        self.send(*indices)
        self.desk.wait(lambda: latest["run"].steps_done > before and latest["run"].awaits_ingest)

    def seal(self) -> None:
        self.desk._ask(lambda api: api.observations.seal("live", 16, self.id))

    def require_right(self, kind: str = "invert") -> list[str]:
        """Check the run's result, and return the names of its steps."""
        status, runs = self.desk.completed("run"), self.desk.judge.runs
        self.desk._check_image(status, kind)
        assert status.chunks == 16 and runs.verify(runs.get("run")) == []
        return [step.name for step in status.steps]


def batches_have_nothing_to_grid(desk: Desk) -> None:
    following.JOINED_AT_ONCE = 2
    flagged, far = desk._chunks[:2]
    desk._chunks[0] = replace(flagged, weights=np.zeros_like(flagged.weights))
    desk._chunks[1] = replace(far, sampling=replace(far.sampling, uvw=far.sampling.uvw + 1e4))
    ingest = Ingest(desk)
    ingest.send_a_batch(0)
    ingest.send_a_batch(1)
    ingest.send_a_batch(*range(2, 16))
    assert not desk.status("run").ended and not desk.status("run").products
    for name in ("batch-3", "batches-2"):
        with pytest.raises(NotFoundError, match=r"choose from image\."):
            desk.judge.runs.manifest(desk.judge.latest["run"], name)
    ingest.seal()
    assert ingest.require_right()[:3] == ["batch-1", "batch-2", "batches-2"]
    desk.completed(desk.submit("invert", "plain"))
    ours, plain = (desk.judge.runs.manifest(desk.judge.latest[id]) for id in ("run", "plain"))
    assert ours.counted[0].off_grid == plain.counted[0].off_grid > 0
    [band], [same] = ours.image.band_weights, plain.image.band_weights
    assert (band.weight, *band.moments) == pytest.approx((same.weight, *same.moments))
    assert desk.status("run").products == ["image"]
    assert desk.status("run").stored_bytes == desk.status("plain").stored_bytes


def test_flagged_and_off_grid_batches_count_as_in_a_plain_invert() -> None:
    play(batches_have_nothing_to_grid, 2)


def the_mean_misses(desk: Desk) -> None:
    def missing(result, _: int):
        return result._replace(statistics=result.statistics | {"accuracy": 1e-4})

    count_calls(JoinBatches, "conclude", missing)
    ingest = Ingest(desk)
    ingest.send_a_batch(*range(8))
    ingest.send(*range(8, 16))
    ingest.seal()
    assert ingest.require_right() == ["batch-1", "batch-2", "coarse-image", "image"]


def test_a_mean_that_misses_its_accuracy_is_made_again_in_one_pass() -> None:
    play(the_mean_misses, 2)


def the_ingest_is_abandoned(desk: Desk, moment: str) -> None:
    ingest = Ingest(desk)
    if moment == "empty":
        desk._ask(lambda api: api.observations.abandon_if_empty("live", ingest.id))
    else:
        ingest.send_a_batch(0, 1)
        ingest.send(*range(2, 16))
        desk.wait(lambda: not desk.judge.latest["run"].awaits_ingest)
        desk._ask(lambda api: api.runs.amend("run", paused=moment == "paused"))
        desk._ask(lambda api: api.observations.abandon("live", ingest.id))
    ingest.id = Follower.begin_ingest(desk, "live")  # which is not the one that it follows
    ingest.send(*range(16))
    ingest.seal()
    status = desk.ended("run")
    assert status.state == "failed" and status.error.startswith("The ingest of live was abandoned")
    assert not (status.products or status.stored_bytes or status.warnings)
    desk.wait(lambda: not any("/tiles/" in key for key in desk.judge.runs.store.keys("runs/run/")))


@pytest.mark.parametrize("moment", ["empty", "gridding", "paused"])
def test_an_abandoned_ingest_fails_its_run_and_leaves_no_image(moment: str) -> None:
    play(the_ingest_is_abandoned, 2, moment)


def a_clean_comes_early(desk: Desk) -> None:
    ingest = Ingest(desk, "clean")
    ingest.send(*range(16))
    desk._observation = "obs"
    desk.completed(desk.submit("invert", "later"))
    status = desk.status("run")
    assert (status.state, status.live.waiting_for) == ("queued", "the seal of live")
    desk._ask(lambda api: api.users.add(User("ann", max_bytes=1)))
    ingest.seal()
    desk.wait(lambda: "leaves no room" in desk.status("run").live.waiting_for)
    desk._ask(lambda api: api.users.change("ann", lambda user: replace(user, max_bytes=None)))
    ingest.require_right("clean")
    assert not any("seal" in each for each in desk.status("run").warnings)


def test_a_run_that_waits_for_the_seal_holds_up_no_other_and_is_held_to_its_quota() -> None:
    play(a_clean_comes_early, 2)
