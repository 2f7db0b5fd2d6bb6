"""A run that is planned after it was accepted is admitted as one that is planned at once."""

import asyncio
import time
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest

from skyfacet.admission import submission as admission
from skyfacet.api.schemas import NewInvert, NewObservation, PlanRequest
from skyfacet.client.models import Model
from skyfacet.coordinator import planning
from skyfacet.data.sky import ImageGeometry
from skyfacet.errors import BadInputError, UnavailableError
from skyfacet.planning import planner
from skyfacet.planning.faceting import FINE_KERNELS
from skyfacet.science.deconvolution import Cleaning
from skyfacet.service.context import Context
from skyfacet.service.limits import Limits
from skyfacet.state import runs
from skyfacet.state.cluster.nodes import LEASE, LIVE_BEATS, RESTART_BEATS, leave, report
from skyfacet.state.records import HeldResult, Lease, Node, Run, encode
from skyfacet.state.runs.commits import FencedRun
from skyfacet.system.killable import ChildCrashedError, ChildKilledError
from skyfacet.workflows import workflow_of
from tests.support.planning import plan_once
from tests.support.plans import new_epoch
from tests.support.service import SIMULATION

MIB = 2**20
CLEANING = Cleaning(niter=10)


class Night:
    """An observation whose chunks have all arrived, on a cluster of a large node and a small."""

    def __init__(self, service) -> None:
        self.service, self.client = service, service.client
        self.context = Context(service.catalog, service.store, Limits())
        service.add_node("small", memory=700 * MIB)
        self.add_large_node()
        new_epoch(service.catalog)
        pointing, contents = SIMULATION.pointing, SIMULATION.contents
        new = NewObservation(owner="tester", pointing=pointing, fingerprint="a", contents=contents)
        self._opened = self.client.open("obs", new)
        for index in range(SIMULATION.chunk_count):
            self.client.put_chunk(self._opened, index, SIMULATION.chunk(index))

    def add_large_node(self, beat: int = 0) -> None:
        for name in "large", "larger":
            node = Node(name, "127.0.0.1", 1, 8, 4096 * MIB, 4096 * MIB, None, 0.0, beat=beat)
            report(self.service.catalog, node)

    def stop_large_nodes(self) -> None:
        for name in "large", "larger":
            leave(self.service.catalog, name)

    def request(self, size: int, **settings) -> NewInvert:
        image = ImageGeometry(size, SIMULATION.image.pixel * SIMULATION.image.size / size)
        return NewInvert(owner="tester", observation="obs", image=image, follow=True, **settings)

    def seal(self) -> None:
        self.client.seal(self._opened, SIMULATION.chunk_count)

    def fenced(self) -> FencedRun:
        fence = self.context.catalog.get("leader").version
        return FencedRun(self.context.runs, self.context.runs.get("run"), fence)

    def planned(self) -> Run:
        plan_once(self.context, self.fenced())
        return self.context.runs.get("run")


@pytest.fixture
def night(service) -> Night:
    return Night(service)


@pytest.mark.parametrize(
    ("size", "settings"),
    [(1536, {"cleaning": CLEANING}), (3072, {"channels_out": 2, "common_beam": True})],
    ids=["clean", "cube"],
)
def test_nodes_that_are_away_at_the_seal_change_nothing(night, size, settings):
    night.client.submit("run", new := night.request(size, **settings))
    night.seal()
    direct = admission.build_submission(night.context, "run", new).run
    night.stop_large_nodes()

    run = night.planned()

    assert (run.state, run.workflow, run.warnings) == ("queued", direct.workflow, direct.warnings)
    assert "cleaning" not in settings or workflow_of(night.context.store, run).band_edges


def test_nor_do_nodes_that_were_restarting_when_it_was_accepted(night):
    night.stop_large_nodes()
    night.client.submit("run", night.request(1024, cleaning=CLEANING))
    night.seal()
    flat = admission.build_submission(night.context, "run", night.request(1024, cleaning=CLEANING))
    night.add_large_node()

    run = night.planned()

    assert flat.run.warnings and not run.warnings
    assert workflow_of(night.context.store, run).band_edges


@pytest.mark.parametrize("progress", [0.0, 0.1])
def test_a_predict_of_format_4_is_planned_again_unless_it_has_chunks(night, progress):
    night.seal()
    model = Model.from_array(np.ones((64, 64)), SIMULATION.image.pixel)
    run = night.context.runs.get(night.client.predict("obs", model).id)
    old = replace(run, format=4, rules="", accepted_by=(), progress=progress)
    night.context.catalog.commit({}, *runs.catalog_changes_for(old))
    assert old.lacks_plan == (not progress)
    if old.lacks_plan:
        fence = night.context.catalog.get("leader").version
        plan_once(night.context, FencedRun(night.context.runs, old, fence))
        new = night.context.runs.get(old.id)
        assert (new.lacks_plan, new.format, new.workflow) == (False, run.format, run.workflow)


@pytest.mark.parametrize("terms", [None, 3])
def test_a_clean_that_needs_a_restarting_node_is_neither_flattened_nor_refused(night, terms):
    night.seal()
    new = night.request(1024, cleaning=replace(CLEANING, spectral_terms=terms))
    whole = admission.quick_submission(night.context, "run", new).run
    night.stop_large_nodes()

    with pytest.raises(UnavailableError, match="while large restarts"):
        admission.quick_submission(night.context, "run", new)

    assert admission.quick_submission(night.context, "small", night.request(64)).run
    night.add_large_node()
    assert admission.quick_submission(night.context, "run", new).run.workflow == whole.workflow


def test_nor_is_a_model_refused_before_its_upload(night):
    night.seal()
    request = PlanRequest(observation="obs", image=night.request(8192).image)
    admission.check_fit(night.context, request)
    night.stop_large_nodes()
    with pytest.raises(UnavailableError, match="while large restarts"):
        admission.check_fit(night.context, request)


def test_a_node_that_stays_away_is_no_longer_waited_for(night):
    night.seal()
    night.stop_large_nodes()
    night.context.catalog.commit({}, {LEASE: encode(Lease(RESTART_BEATS + 1))})
    made = admission.quick_submission(night.context, "run", night.request(1024, cleaning=CLEANING))
    assert "flat" in made.run.warnings[0]


def test_nodes_that_have_crashed_do_not_flatten_a_clean_that_is_submitted_meanwhile(night):
    night.seal()
    night.add_large_node(beat=-2 * LIVE_BEATS)
    night.client.submit("run", night.request(1536, cleaning=CLEANING))
    assert workflow_of(night.context.store, night.context.runs.get("run")).band_edges


@pytest.mark.parametrize("settings", [{}, {"psf": True}, {"channels_out": 8}])
def test_an_image_that_can_never_fit_is_refused_before_the_seal(night, settings):
    with pytest.raises(BadInputError, match="too large"):
        night.client.submit("run", night.request(65536, **settings))
    assert not night.client.runs()


def test_one_that_proves_too_large_at_the_seal_fails_and_says_what_would_do(night):
    night.client.submit("run", night.request(14000, channels_out=2, common_beam=True))
    night.seal()
    run = night.planned()
    assert run.state == "failed" and "--gridder-memory" in run.error


def test_so_does_one_whose_record_could_outgrow_a_commit(night, monkeypatch):
    night.client.submit("run", night.request(256, psf=True))
    night.seal()
    monkeypatch.setattr(runs, "LARGEST_RECORD", 1000)
    run = night.planned()
    assert run.state == "failed" and "too many parts" in run.error


@pytest.mark.parametrize(
    ("error", "state"),
    [
        (KeyError(3), "failed"),
        (OSError("Full"), "queued"),
        (ChildCrashedError(), "failed"),
        (ChildKilledError(), "queued"),
    ],
)
def test_an_error_that_planning_always_raises_ends_the_run_unless_it_is_a_nodes(
    night, monkeypatch, error, state
):
    async def raising(*_: object) -> None:
        raise error

    night.client.submit("run", night.request(256, psf=True))
    night.seal()
    monkeypatch.setattr(planning, "RETRY_SECONDS", 0)
    clock = SimpleNamespace(now=time.time)
    means = SimpleNamespace(errands=SimpleNamespace(run=raising), clock=clock)
    coordinator = planning.RunPlanner(means, lambda _: True)
    for _ in range(planning.SAME_ERRORS):
        assert night.context.runs.get("run").state == "queued"
        asyncio.run(coordinator.advance(night.fenced()))
    assert night.context.runs.get("run").state == state


def test_a_slow_plan_is_taken_before_a_kernel_that_is_too_coarse(night, monkeypatch):
    night.seal()
    night.client.submit("run", night.request(256))
    fenced = night.fenced()
    order = workflow_of(night.context.store, fenced.run).bands[0].images["image"].precision.spare
    fenced.hold(HeldResult(order, {"accuracy": 1e-3}, order))
    monkeypatch.setattr(planner, "_mostly_refolds", lambda plan, _: plan.layout.fine)

    again = workflow_of(night.context.store, night.planned()).bands[0].images["image"].finer

    assert again.precision.kernel == min(FINE_KERNELS)
