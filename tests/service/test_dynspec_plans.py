"""Dynamic spectra are accepted with the room and the kernel that their precision needs."""

import numpy as np
import pytest

from skyfacet.admission import submission as admission
from skyfacet.client import Selection
from skyfacet.client.models import Model
from skyfacet.planning.faceting import FINE_KERNELS
from skyfacet.planning.request import TooLittleMemoryError
from skyfacet.service.context import Context
from skyfacet.service.limits import Limits
from skyfacet.state.runs import Runs
from skyfacet.upgrades.stored_requests import request_of
from tests.support.service import SIMULATION

PLACES = [SIMULATION.pointing.direction, (3.5, -0.87)]


def test_spectra_of_changed_samples_are_accepted_with_the_room_for_doubles(service):
    service.add_node()
    service.simulate(streamed=True)
    plain, shifted = (
        Runs(service.catalog, service.store).get(service.client.dynspec("obs", PLACES, **each).id)
        for each in ({}, {"selection": Selection(centre=PLACES[1])})
    )
    assert shifted.stored_bytes - plain.stored_bytes == 8 * SIMULATION.visibilities
    assert shifted.agenda.step_bytes <= shifted.stored_bytes


@pytest.mark.parametrize("finest", [*FINE_KERNELS, 1e-6])
def test_no_room_for_the_finest_kernel_refuses_no_spectra(service, monkeypatch, finest):
    service.add_node()
    service.simulate(streamed=True)
    model = Model.from_array(np.pad([[1.0]], (30, 33)), SIMULATION.image.pixel)
    context, plan = Context(service.catalog, service.store, Limits()), admission.plan_with_parts
    run = context.runs.get(service.client.dynspec("obs", PLACES, subtract=model).id)
    planned = []

    def plan_if_coarse(image, pages, resources, options, *readers):
        if options.kernel_accuracy < finest:
            raise TooLittleMemoryError("No room.")
        planned.append(options.kernel_accuracy)
        return plan(image, pages, resources, options, *readers)

    monkeypatch.setattr(admission, "plan_with_parts", plan_if_coarse)
    warnings = admission.build_submission(context, "again", request_of(run)).run.warnings

    assert planned == [finest]
    assert any("finest kernel" in each for each in warnings) == (finest > min(FINE_KERNELS))
