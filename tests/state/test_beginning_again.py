"""A self-calibration whose steps on record are another version's begins again."""

from contextlib import contextmanager

import pytest

from skyfacet.errors import ConflictError
from skyfacet.state.artifacts import Manifest, StoredImage
from skyfacet.state.backends import open_catalog, open_store
from skyfacet.state.commits import FencedRun, StepEndedError
from skyfacet.state.deletion import Deletion
from skyfacet.state.records import Run
from skyfacet.state.runs import Runs
from skyfacet.state.users import User
from skyfacet.store import write
from skyfacet.workflows import complete_step, new_submission
from skyfacet.workflows.base import RunDocuments
from skyfacet.workflows.clean import Cleaner
from tests.support.plans import new_epoch, observe, plan_of
from tests.support.selfcal import STEP_FIGURES
from tests.workflows.test_comparison import begun
from tests.workflows.test_refining import REFINED

PLAN = plan_of(units=2)
NO_ERRORS = STEP_FIGURES | REFINED | {"phase_rms": 1, "phase_significance": 1, "threshold": 1}


class Driven:
    """A self-calibration of data that need no gains, whose steps each store one tile."""

    def __init__(self, folder, is_thinned: bool = False, **rules: bool) -> None:
        self.runs = Runs(open_catalog(f"sqlite:///{folder}/catalog"), open_store(f"{folder}/store"))
        observation, documents = observe(self.runs.catalog, self.runs.store), RunDocuments("run")
        data = documents.dataset(observation, PLAN)
        thinned = documents.dataset(observation, PLAN, thin=True) if is_thinned else None
        workflow = begun("whole", data=data, thinned=thinned, **rules).workflow
        fields = {"owner": "tester", "observation": observation, "checkpoint_seconds": 60}
        self.runs.submit(new_submission(workflow, documents, kind="selfcal", **fields))
        self.fence, self.tiles = new_epoch(self.runs.catalog), []

    @property
    def run(self) -> Run:
        return self.runs.get("run")

    def end_step(self) -> None:
        fenced, sky = FencedRun(self.runs, self.run, self.fence), self.run.observation
        self.tiles.append(write(self.runs.store, f"runs/run/tiles/{len(self.tiles)}", b"tile"))
        image = StoredImage(PLAN.layout.image, sky.pointing, 64, "float32", (self.tiles[-1],))
        manifest = fenced.write_manifest(Manifest(sky.accepted, (sky.accepted,), image))
        fenced.delete(complete_step(fenced, manifest, NO_ERRORS))

    def until(self, name: str) -> None:
        while self.run.step.name != name:
            self.end_step()


@contextmanager
def as_30df955():
    """Leave out the step with which cleaning alone now begins."""
    run = Cleaner.run

    def without(cleaner, candidate, name, *rest):
        is_new = name == "residual-uncalibrated-0"
        return candidate if is_new else run(cleaner, candidate, name, *rest)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Cleaner, "run", without)
        yield


@pytest.fixture
def upgraded(tmp_path) -> Driven:
    driven = Driven(tmp_path)
    with as_30df955():
        driven.until("residual-uncalibrated-1")
    return driven


def test_it_ends_with_the_steps_of_a_new_run_and_never_overstates_its_progress(upgraded, tmp_path):
    (tmp_path / "new").mkdir()
    new, before = Driven(tmp_path / "new"), upgraded.run
    records = upgraded.runs.catalog.scan("steps/")
    upgraded.end_step()
    while new.run.state != "complete":
        ours, theirs = upgraded.run, new.run
        assert [(s.name, s.share) for s in ours.steps] == [(s.name, s.share) for s in theirs.steps]
        regained = theirs.progress >= before.progress
        assert ours.reported_progress == (theirs.progress if regained else None)
        assert ours.agenda.held_bytes == theirs.agenda.held_bytes + before.agenda.held_bytes
        upgraded.end_step(), new.end_step()
    first, *rest = upgraded.run.warnings
    assert "has begun again" in first and tuple(rest) == new.run.warnings
    assert (upgraded.run.state, upgraded.run.products) == ("complete", new.run.products)
    assert records.items() < upgraded.runs.catalog.scan("steps/").items()
    assert upgraded.runs.all() == [upgraded.run]


def test_a_late_commit_of_an_abandoned_step_changes_nothing(upgraded):
    late = FencedRun(upgraded.runs, upgraded.run, upgraded.fence)
    upgraded.end_step()
    while upgraded.run.steps_done <= late.run.steps_done:
        with pytest.raises(StepEndedError):
            late.warn("It is late.")
        upgraded.end_step()


def test_the_abandoned_results_last_as_long_as_the_run(upgraded):
    """A branch may be waiting to copy them."""
    upgraded.end_step()
    runs, tiles = upgraded.runs, {each.key for each in upgraded.tiles}
    while upgraded.run.state != "complete":
        upgraded.end_step()
    runs.sweep("run")
    stored = set(runs.store.keys("runs/run/"))
    assert tiles < stored == {each.key for each in runs.referenced_objects(upgraded.run)}
    deletion = Deletion(runs.catalog, runs.store)
    deletion.delete_run("run", User("tester"))
    runs.delete_objects(runs.catalog.get("trash/runs/run/").value)
    assert not list(runs.store.keys("runs/run/"))


def test_it_begins_again_only_once(upgraded):
    upgraded.end_step()
    upgraded.until("residual-uncalibrated-1")
    with as_30df955(), pytest.raises(ConflictError, match="Another version"):
        upgraded.end_step()
