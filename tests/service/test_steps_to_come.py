"""The name of a step that has not begun must never stand for another step's result."""

from skyfacet.client.models import Model
from skyfacet.science.calibration import Refinement
from skyfacet.state.runs import Runs
from tests.support.service import SIMULATION


def test_a_later_refinement_is_not_taken_for_the_step_under_way(service):
    service.add_node()
    service.simulate()
    model = Model(SIMULATION.image, SIMULATION.model)
    status = service.client.solve("obs", model, refinements=(Refinement(), Refinement()))
    run = Runs(service.catalog, service.store).get(status.id)
    assert run.step.name == "gains-1"
    assert run.resolve_product("gains-2") == "gains-2"
    assert run.resolve_product("psf") == "psf"  # which it lacks, so that it is not found
