"""A request gets a result, or one true sentence."""

import math
import re
from itertools import count

import pytest

from skyfacet.data.selection import Selection
from skyfacet.data.sky import ImageGeometry
from skyfacet.errors import BadInputError
from skyfacet.science.deconvolution import Cleaning
from skyfacet.service.limits import MIB
from skyfacet.state.artifacts import Manifest
from skyfacet.state.records import encode
from skyfacet.state.runs import Runs, write_document
from skyfacet.state.runs.commits import FencedRun
from skyfacet.state.upkeep.deletion import Deletion
from skyfacet.workflows import complete_step
from tests.support.selfcal import STEP_FIGURES
from tests.support.service import SIMULATION


def finish(service, id, statistics_of):
    """Complete each step of a run, with no results."""
    runs, fence = Runs(service.catalog, service.store), service.catalog.commit({}, {"leader": b""})
    while (run := runs.get(id)).state != "complete":
        accepted = run.step.observation.accepted
        manifest = encode(Manifest(accepted, (accepted,)))
        ref = write_document(service.store, run.id, "manifest", manifest)
        complete_step(FencedRun(runs, run, fence), ref, statistics_of(run.step))


def test_a_run_that_selects_has_a_coverage(service):
    service.add_node()
    service.simulate()
    run = service.client.invert("obs", SIMULATION.image, selection=Selection(channels=(0, 4)))
    assert sum(service.http.get(f"/runs/{run.id}/coverage").json()["counts"]) > 0


def test_a_run_in_sub_bands_has_a_coverage(service):
    service.add_node()
    service.simulate()
    runs = [service.client.invert("obs", SIMULATION.image, channels_out=n) for n in (1, 3)]
    finish(service, runs[1].id, lambda step: {})
    whole, joined = (service.http.get(f"/runs/{run.id}/coverage").json() for run in runs)
    assert joined == whole


@pytest.mark.parametrize("reuses_name", [False, True])
def test_a_run_can_be_shown_after_its_observation_is_deleted(service, reuses_name):
    service.add_node()
    service.simulate()
    service.client.cancel(run := service.client.invert("obs", SIMULATION.image).id)
    service.client.delete_observation(service.client.observation("obs"))
    deletion = Deletion(service.catalog, service.store)
    deletion.empty(*deletion.list_deleted_folders())
    if reuses_name:
        service.simulate()
    assert service.http.get(f"/runs/{run}/outline").json()["footprints"] == []
    assert not any(service.http.get(f"/runs/{run}/coverage").json()["counts"])


def test_two_simulations_of_one_array_may_be_imaged_together(service):
    service.add_node()
    for name in ("one", "two"):
        service.simulate(name)
    run = service.client.invert(["one", "two"], SIMULATION.image)
    assert service.http.get(f"/runs/{run.id}/coverage").is_success


def diverging_in_cycle_2(step):
    found = STEP_FIGURES | {"threshold": 0.1, "amplitude_significance": 0, "converged": 1}
    found["gridded_weight"] = 0.9 if step.inputs.get("gains") else 1  # some gains are flagged
    if (step.operation.get("solver") or {}).get("refinement"):
        found["change"] = 0.1
    return found | ({"noise": 3.5} if step.name == "model-2-1" else {})


def test_a_branch_from_a_cycle_that_kept_no_model_is_refused(service):
    service.add_node()
    service.simulate()
    parent = service.client.selfcal("obs", SIMULATION.image)
    finish(service, parent.id, diverging_in_cycle_2)
    request = parent.provenance.settings | {"parent": {"run": parent.id, "cycle": 2}}
    assert service.http.put("/runs/branch", json=request).status_code == 409


@pytest.mark.parametrize("wishes", [{"multiscale": True}, {"spectral_terms": 3}])
def test_the_memory_that_a_refusal_asks_for_is_enough(service, wishes):
    image, beats = ImageGeometry(2048, math.radians(2) / 2048), count(1)
    memory, cleaning = {"gridder": 400, "facet worker": 400}, Cleaning(niter=100, **wishes)

    def submit():
        sizes = {"memory": memory["facet worker"] * MIB, "gridder_memory": memory["gridder"] * MIB}
        service.add_node(beat=next(beats), **sizes)
        service.client.invert("obs", image, cleaning=cleaning)

    options = {"antennas": 16, "channels": 32, "dumps": 4, "size": 2048, "field": 2.0}
    service.client.simulate("standin", "obs", seed=1, options=options)
    with pytest.raises(BadInputError) as refusal:
        submit()
    for worker, size in re.findall(r"(gridder|facet worker) at least ([\d,]+)", str(refusal.value)):
        memory[worker] = int(size.replace(",", ""))
    submit()
