"""Dynamic spectra are accepted with the room and the kernel that their precision needs."""

import numpy as np
import pytest

from skyfacet.client import Selection
from skyfacet.client.models import Model
from skyfacet.data.sky import ImageGeometry
from skyfacet.state.runs import Runs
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


@pytest.mark.parametrize(("mebibytes", "warns"), [(4096, False), (900, True)])
def test_no_room_for_the_finest_kernel_refuses_no_spectra(service, mebibytes, warns):
    service.add_node(memory=mebibytes * 2**20, gridder_memory=2**32)
    service.simulate(streamed=True)
    image = ImageGeometry(4096, SIMULATION.image.pixel * SIMULATION.image.size / 4096)
    model = Model.from_array(np.eye(image.size, dtype=np.float32), image.pixel)
    run = service.client.dynspec("obs", PLACES, subtract=model)
    assert any("finest kernel" in each for each in run.warnings) == warns
