"""Single faults of the store, each on a simulated cluster that has no others."""

import os
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable, Mapping
from pathlib import Path

import pytest

from skyfacet.admission import submission as admission
from skyfacet.api.schemas import NewInvert, NewRegroup, RunOptions, RunStatus
from skyfacet.catalog import Entry
from skyfacet.errors import UnavailableError
from skyfacet.reporting.views import run_status
from skyfacet.science.calibration import Calibration
from skyfacet.science.calibration.selfcal import Cycle
from skyfacet.science.deconvolution import Cleaning
from skyfacet.state.chunks.format import encode_chunk
from skyfacet.state.cluster.users import CLUSTER
from skyfacet.state.observations import Observations
from skyfacet.state.records import Run
from skyfacet.state.runs import Runs
from skyfacet.store import Health
from tests.faults.data import POINTING
from tests.simulation.cluster import Cluster
from tests.simulation.data import SHAPE, Observation
from tests.simulation.judge import Judge
from tests.simulation.runtime.world import Machine, World
from tests.simulation.users import User


class Scene(User):
    """A user who has ingested `obs`. Its other methods are scenarios, in virtual time."""

    def play(self, scenario: str) -> None:
        self._observation, self._chunks = "obs", Observation(1).chunks
        self._ingest()
        self._objects = self._cluster.store.contents.objects
        time.sleep(15)
        getattr(self, scenario)()

    def _invert(self) -> None:
        options = RunOptions(facets=4, subgrids=SHAPE.subgrids, checkpoint_seconds=5)
        new = NewInvert(owner="ann", observation="obs", image=SHAPE.image, options=options)
        self._ask(lambda api: admission.submit(api, "run", new, CLUSTER))

    def _await(self, condition: Callable[[Run], object], seconds: int) -> Run:
        for _ in range(seconds):
            if condition(run := self._judge.runs.get("run")):
                return run
            time.sleep(1)
        raise AssertionError(f"The run is {run.state} at {run.progress}: {run.warnings}")

    def _send(self, name: str, index: int) -> None:
        body = b"".join(encode_chunk(self._chunks[index]))
        self._cluster.request(lambda api: api.observations.accept(name, index, body))

    def lose_a_chunk(self) -> None:
        key = min(key for key in self._objects if "/chunks/" in key)
        del self._objects[key]
        self._invert()
        self._await(lambda run: key in "".join(run.warnings), 200)
        for index in range(len(self._chunks)):
            self._send("obs", index)
        self._await(lambda run: run.state == "complete", 200)

    def leave_little_room(self) -> None:
        def free() -> int:
            return capacity - sum(map(len, self._objects.values()))

        def put_if_room(key: str, *parts: bytes) -> None:
            if sum(map(len, parts)) > free():
                raise UnavailableError("The store is full.")
            put(key, *parts)

        store, result = self._cluster.store, 4 * SHAPE.pixels**2
        capacity, put = sum(map(len, self._objects.values())) + 9 * result // 2, store.put
        store.put, store.health = put_if_room, lambda: Health(free_bytes=free())
        self._invert()
        run = self._await(lambda run: run.state == "complete", 300)
        assert "checkpoints were skipped" in "".join(run.warnings)

    def _restore(self, entries: Mapping[str, Entry]) -> None:
        def is_restored(key: str) -> bool:
            return key.split("/")[0] not in ("leader", "lease", "nodes", "rosters")

        runs = self._judge.runs
        backup = {key: entry.value for key, entry in entries.items() if is_restored(key)}
        later = [key for key in runs.catalog.scan("") if is_restored(key) and key not in backup]
        for observers in (self._cluster.catalog.on_effect, self._cluster.store.on_effect):
            observers.clear()  # the judge knows nothing of restores
        runs.catalog.commit({}, backup, later)
        runs.warn_of_restore()

    def _outlive_a_backup(self, kind: str, is_deleted: bool) -> RunStatus:
        """Complete a run, and restore the catalog from when it last named an object that has gone.

        That is one of its own that has expired, unless all of them are deleted.
        """
        runs, backups = self._judge.runs, {}
        self._data, self._model, self._spectral_model = Observation(1), "model", "spectral"
        self._upload_model()
        new = self._request(kind)
        self._ask(lambda api: admission.submit(api, "run", new, CLUSTER))
        while not (run := runs.get("run")).finished:
            if run.started and run.steps_done not in backups:
                backups[run.steps_done] = runs.catalog.scan("")
            time.sleep(0.02)
        self._await(lambda run: run.state == "complete" and not runs.unswept(), 100)
        for key in [key for key in self._objects if is_deleted and key.startswith("runs/run/")]:
            del self._objects[key]
        expired = [n + 1 for n, step in enumerate(run.steps) if run.has_expired(step.name)]
        time.sleep(15)
        for node in self._cluster.nodes.values():
            node.supervisor.kill()
        self._restore(backups[max(backups) if is_deleted else expired[0]])
        runs = self._judge.runs = Runs(runs.catalog, runs.store)
        run = self._await(lambda run: run.finished and not runs.unswept(), 900)
        assert run.state == "complete", run.error
        assert "so it has begun again" in "".join(run.warnings) and not runs.verify(run)
        self._scrub()
        return run_status(run)

    def _cycles(self) -> list[Cycle]:
        """Return so many major cycles that the first ones' images expire."""
        cleaning = Cleaning(niter=1000, nmiter=8, mgain=0.05)
        return [Cycle(cleaning, Calibration("phase", min_snr=0), False, refined=False)]

    def outlive_with_a_selfcal(self) -> None:
        run = self._outlive_a_backup("selfcal", is_deleted=False)
        assert "earlier-psf" in run.products
        self._check_image(run, "selfcal")

    def outlive_with_a_deleted_invert(self) -> None:
        self._check_image(self._outlive_a_backup("briggs", is_deleted=True), "briggs")

    def outlive_with_a_deleted_predict(self) -> None:
        self._outlive_a_backup("predict", is_deleted=True)
        seen = dict[int, bytes]()
        for index in range(len(self._chunks)):
            self._read_predicted("run", index, seen)
        assert len(seen) == len(self._chunks)

    def restore_during_regrouping(self) -> None:
        """Put the catalog back to when a regrouping had all its receipts, and delete its source."""
        runs, backups = self._judge.runs, []
        new = NewRegroup(owner="ann", observation="obs", name="copy")
        catalog, put = runs.catalog, self._cluster.store.put

        def back_up_before_sealing(key: str, *parts: bytes) -> None:
            if "/table/" in key and not backups:
                backups.append(catalog.scan(""))
            put(key, *parts)

        self._cluster.store.put = back_up_before_sealing
        self._ask(lambda api: admission.submit(api, "run", new, CLUSTER))
        self._await(lambda run: run.state == "complete" and not runs.unswept(), 200)
        time.sleep(15)
        observations = Observations(catalog, runs.store)
        made, source = observations.get("copy"), observations.get("obs")
        for key in [key for key in self._objects if source.id in key]:
            del self._objects[key]
        self._restore(backups[0])
        run = self._await(lambda run: run.state == "failed" and not runs.unswept(), 200)
        assert "submit the run again" in run.error
        kept = observations.get("copy")
        assert (kept.state, kept.table, kept.accepted) == ("sealed", made.table, made.accepted)
        assert not list(observations.find_damage("copy", read_all=True))

    def go_back(self) -> None:
        self._ask(lambda api: api.observations.open("later", "ann", POINTING, "later"))
        copy = dict(self._objects)
        time.sleep(12)
        self._cluster.store.contents.objects = copy
        for index in range(4):
            with pytest.raises(UnavailableError, match="old copy"):
                self._send("later", index)


def _play(scenario: str) -> None:
    world, ended = World("1"), []
    cluster = Cluster(world, 3, 1, 3.0)
    with cluster.running():
        scene = Scene("ann", cluster, Judge(cluster, Counter()), Counter())
        world.process(Machine("desk"), "user").spawn(lambda: ended.append(scene.play(scenario)))
        while not ended:
            world.run(1.0)


def play(scenario: str) -> None:
    """Play a scenario in a process of its own, since it leaves threads behind."""
    script = (
        f"import os, tests.simulation.test_store_faults as m; m._play({scenario!r}); os._exit(0)"
    )
    root, settings = Path(__file__).parents[2], os.environ | {"PYTHONHASHSEED": "0"}
    command = [sys.executable, "-c", script]
    outcome = subprocess.run(command, cwd=root, env=settings, capture_output=True, text=True)
    assert outcome.returncode == 0, outcome.stderr


def test_a_run_resumes_soon_after_its_lost_chunk_is_sent_again() -> None:
    play("lose_a_chunk")


def test_checkpoints_leave_room_for_the_result() -> None:
    play("leave_little_room")


def test_a_store_that_goes_back_accepts_no_chunk() -> None:
    play("go_back")


def test_a_regrouping_that_a_restore_takes_back_ends_and_keeps_its_copy() -> None:
    play("restore_during_regrouping")


@pytest.mark.parametrize("run", ["selfcal", "deleted_invert", "deleted_predict"])
def test_a_restored_run_that_has_since_deleted_its_objects_begins_again(run: str) -> None:
    play(f"outlive_with_a_{run}")
