"""A run that an earlier version planned begins again. `test_earlier_homes.py` has real ones."""

from dataclasses import replace
from functools import partial

import pytest

from skyfacet.data.selection import Selection
from skyfacet.science.deconvolution import Cleaning
from skyfacet.science.weighting import Weighting
from skyfacet.service.context import Context
from skyfacet.service.limits import Limits
from skyfacet.state.artifacts import Manifest, StoredImage
from skyfacet.state.cluster.users import User
from skyfacet.state.records import Run, Turning
from skyfacet.state.runs import Runs, catalog_changes_for
from skyfacet.state.runs.commits import DeposedError, FencedRun
from skyfacet.state.upkeep.deletion import Deletion
from skyfacet.store import write
from skyfacet.upgrades.migration import upgraded
from skyfacet.workflows import complete_step
from tests.support.planning import plan_once
from tests.support.plans import new_epoch
from tests.support.selfcal import STEP_FIGURES
from tests.support.service import SIMULATION, Service, running_service
from tests.workflows.test_refining import REFINED

NO_ERRORS = STEP_FIGURES | REFINED | {"phase_rms": 1, "phase_significance": 1, "threshold": 1}
NO_ERRORS |= {"outliers_noise": 0}


class Driven:
    """A clean, or a self-calibration that needs no gains, whose steps each store one tile."""

    def __init__(self, service: Service, kind: str) -> None:
        self.service, self.runs = service, Runs(service.catalog, service.store)
        cleaning = Cleaning(niter=10**6, nmiter=4)
        self.id = getattr(service.client, kind)("obs", SIMULATION.image, cleaning=cleaning).id
        self.tiles = []

    @property
    def run(self) -> Run:
        return self.runs.get(self.id)

    def fenced(self) -> FencedRun:
        return FencedRun(self.runs, self.run, self.runs.catalog.get("leader").version)

    def end_step(self) -> None:
        fenced, sky = self.fenced(), self.run.observation
        fenced.start()
        self.tiles.append(write(fenced.store, f"runs/{self.id}/tiles/{len(self.tiles)}", b"tile"))
        image = StoredImage(SIMULATION.image, sky.pointing, 128, "float32", (self.tiles[-1],))
        manifest = fenced.write_manifest(Manifest(sky.accepted, (sky.accepted,), image))
        fenced.delete(complete_step(fenced, manifest, NO_ERRORS))

    def rewrite(self, **changes) -> None:
        self.runs.catalog.commit({}, *catalog_changes_for(replace(self.run, **changes)))

    def begin_again(self, fenced: FencedRun | None = None) -> bool:
        """Have the coordinator's planner try once, and return False if the run must wait."""
        context, fenced = (
            Context(self.runs.catalog, self.runs.store, Limits()),
            fenced or self.fenced(),
        )
        plan_once(context, fenced)
        return not self.run.must_begin_again


@pytest.fixture
def old(request, tmp_path):
    """A run that has finished three steps, under other rules than these."""
    with running_service(tmp_path) as service:
        service.add_node()
        service.simulate()
        new_epoch(service.catalog)
        driven = Driven(service, getattr(request, "param", "invert"))
        for _ in range(3):
            driven.end_step()
        assert not driven.run.must_begin_again
        driven.rewrite(rules="other")
        yield driven


@pytest.mark.parametrize("old", ["invert", "selfcal"], indirect=True)
def test_it_ends_with_the_steps_of_a_new_run_and_never_overstates_its_progress(old):
    new, before = Driven(old.service, old.run.kind), old.run
    records, queue = old.runs.catalog.scan("steps/"), old.runs.waiting()
    assert before.progress > 0 and before.reported_progress is None
    assert old.begin_again() and old.runs.waiting() == queue
    while new.run.state != "complete":
        ours, theirs = old.run, new.run
        assert [(s.name, s.share) for s in ours.steps] == [(s.name, s.share) for s in theirs.steps]
        regained = theirs.progress >= before.progress
        assert ours.reported_progress == (theirs.progress if regained else None)
        assert ours.agenda.held_bytes == theirs.agenda.held_bytes + before.agenda.held_bytes
        old.end_step(), new.end_step()
    first, *rest = old.run.warnings
    assert "has begun again" in first and tuple(rest) == new.run.warnings
    earlier = [f"earlier-{name}" for name in before.products]
    assert (old.run.state, old.run.products) == ("complete", earlier + new.run.products)
    assert records.items() < old.runs.catalog.scan("steps/").items()
    assert old.runs.all() == [old.run, new.run]


def test_a_late_commit_of_the_earlier_version_changes_nothing(old):
    late = old.fenced()
    new_epoch(old.runs.catalog)
    with pytest.raises(DeposedError):
        old.begin_again(late)
    old.begin_again()
    with pytest.raises(DeposedError):
        late.warn("It is late.")


@pytest.mark.parametrize("old", ["invert", "selfcal"], indirect=True)
def test_the_abandoned_results_last_as_long_as_the_run(old):
    old.begin_again()
    runs, tiles, folder = old.runs, {each.key for each in old.tiles}, f"runs/{old.id}/"
    earlier = runs.manifest(old.run, "earlier-dirty")
    while old.run.state != "complete":
        old.end_step()
    assert runs.manifest(old.run, "dirty") != runs.manifest(old.run, "earlier-dirty") == earlier
    runs.sweep(old.id)
    stored = set(runs.store.keys(folder))
    assert tiles < stored == {each.key for each in runs.referenced_objects(old.run)}
    Deletion(runs.catalog, runs.store).delete_run(old.id, User("tester"))
    runs.delete_objects(runs.catalog.get(f"trash/{folder}").value)
    assert not list(runs.store.keys(folder))


def test_it_begins_again_once_for_each_upgrade(old):
    products, repeated = old.run.products, old.fenced()
    old.begin_again()
    once = old.run
    old.begin_again(repeated)
    assert old.run == once and once.beginnings == 1
    manifests = {name: old.runs.manifest(once, name) for name in once.products}
    for _ in range(3):
        old.end_step()
    old.rewrite(rules="other")
    old.begin_again()
    assert {name: old.runs.manifest(old.run, name) for name in manifests} == manifests
    assert old.run.products == [f"earlier-{n}{name}" for n in ("", "2-") for name in products]


@pytest.mark.parametrize("old", ["invert", "selfcal"], indirect=True)
def test_no_route_serves_a_product_by_its_old_name_until_it_is_made_again(old):
    products = old.run.products
    old.begin_again()
    for route in "manifest", "fits-header", "tiles/0", "pyramid":
        for name in products:
            get = partial(old.service.http.get, f"/runs/{old.id}/{route}")
            assert get(params={"product": f"earlier-{name}"}).status_code == 200
            assert get(params={"product": name}).status_code == 409


def test_it_is_planned_for_the_nodes_that_accepted_it_whichever_are_back(old):
    first = old.run.steps[0].plan
    old.service.add_node(memory=2**20)
    assert old.begin_again() and old.run.step.plan == first


def test_it_waits_while_the_nodes_that_are_back_lack_the_memory(old):
    old.rewrite(accepted_by=())  # as in format 4
    old.service.add_node(memory=2**20)
    assert not old.begin_again() and old.run.state == "running"
    assert "memory" in old.runs.live(old.id).waiting_for
    old.service.add_node()
    assert old.begin_again() and old.runs.live(old.id) is None


@pytest.mark.parametrize("change", [{"withdrawn": True}, {"stokes": ["V"]}])
def test_a_request_that_this_version_refuses_fails_and_keeps_its_products(old, change):
    before = old.run
    old.rewrite(provenance=replace(before.provenance, settings=before.provenance.settings | change))
    assert old.begin_again()
    assert (old.run.state, old.run.products) == ("failed", before.products)
    assert "was upgraded" in old.run.error


@pytest.mark.parametrize(
    ("rules", "inputs", "begins_again"),
    [("other", {}, True), ("", {}, False), ("", {"gains": "1"}, True)],
)
def test_a_plain_invert_mixes_no_two_builds_weights_or_gains(old, rules, inputs, begins_again):
    """Only those of format 4 and before name no rules."""
    plain = old.runs.get(old.service.client.invert("obs", SIMULATION.image).id)
    provenance = replace(plain.provenance, inputs=inputs)
    assert not plain.must_begin_again
    assert (
        upgraded(replace(plain, rules=rules, provenance=provenance)).must_begin_again
        == begins_again
    )


def test_an_invert_of_format_4_begins_again_if_it_has_a_model_or_is_turned(old):
    plain = replace(old.runs.get(old.service.client.invert("obs", SIMULATION.image).id), rules="")
    subtracting = replace(plain.provenance, settings=plain.provenance.settings | {"subtract": "a"})
    turned = replace(plain.observation, turnings={"obs": Turning("obs.U", (0.0, 0.0))})
    assert upgraded(replace(plain, provenance=subtracting)).must_begin_again
    assert upgraded(replace(plain, provenance=subtracting, progress=0.5)).must_begin_again
    assert upgraded(replace(plain, observation=turned)).must_begin_again


def test_so_does_one_whose_weights_or_shifts_were_rounded_to_single_precision(old):
    east, north = SIMULATION.pointing.direction
    for asked, begins_again in [
        ({"weighting": Weighting("uniform")}, True),
        ({"weighting": Weighting("briggs"), "channels_out": 2}, True),
        ({"weighting": Weighting(taper=1e-4)}, True),
        ({"selection": Selection(centre=(east, north + 1e-4))}, True),
        ({"weighting": Weighting(min_uv=10)}, False),
    ]:
        run = old.runs.get(old.service.client.invert("obs", SIMULATION.image, **asked).id)
        assert not run.must_begin_again
        assert upgraded(replace(run, rules="")).must_begin_again == begins_again
