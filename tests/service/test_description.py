"""Each kind of run says what it makes, from the moment that it is queued."""

import numpy as np
import pytest

from skyfacet.api.schemas import WholeModel
from skyfacet.client.models import Model
from skyfacet.data.selection import Selection
from skyfacet.science.calibration import Calibration
from skyfacet.science.deconvolution import Cleaning
from skyfacet.science.weighting import Weighting
from tests.support.service import SIMULATION

IMAGE, CENTRE = SIMULATION.image, SIMULATION.pointing.direction
MODEL = Model.from_array(np.eye(IMAGE.size, dtype=np.float32), IMAGE.pixel)
CLEANING = Cleaning(niter=10)


@pytest.fixture
def client(service):
    service.add_node()
    service.simulate()
    return service.client


def test_the_whole_model_is_what_was_given_and_what_is_cleaned(client):
    def parts(run):
        model: WholeModel = run.description.model
        return bool(model.given), model.is_subtracted, model.is_cleaned

    assert parts(client.invert("obs", IMAGE)) == (False, False, False)
    assert parts(client.invert("obs", IMAGE, subtract=MODEL)) == (True, True, False)
    assert parts(client.invert("obs", IMAGE, subtract=MODEL, cleaning=CLEANING)) == (True,) * 3
    continued = client.invert("obs", IMAGE, continue_from=MODEL, cleaning=CLEANING)
    assert parts(continued) == parts(client.selfcal("obs", IMAGE, model=MODEL))
    assert parts(continued) == (False, False, True)
    assert parts(client.solve("obs", MODEL)) == parts(client.predict("obs", MODEL))
    assert parts(client.predict("obs", MODEL)) == (True, False, False)


def test_each_kind_names_its_product(client):
    runs = {
        "image": client.selfcal("obs", IMAGE),
        "planes": client.invert("obs", IMAGE, channels_out=2),
        "spectra": client.dynspec("obs", [CENTRE, CENTRE]),
        "gains": client.solve("obs", MODEL, Calibration(min_uv=30)),
        "visibilities": client.predict("obs", MODEL),
        "observation": client.regroup("obs", "copy"),
    }
    made = {name: client.status(run.id).description for name, run in runs.items()}
    assert [each.product for each in made.values()] == list(runs)
    assert [name for name, each in made.items() if each.is_calibrated] == ["image", "gains"]
    assert (made["spectra"].places, made["gains"].outliers_min_uv) == (2, 30)
    assert {(each.stokes, each.centre) for each in made.values()} == {(("I",), CENTRE)}


def test_a_cube_states_its_frames_weights_and_fit(client):
    centre = CENTRE[0] + 1e-3, CENTRE[1]
    selection, weighting = Selection(channels=(0, 64), centre=centre), Weighting("uniform")
    spectral = {"channels_out": 8, "spectral_frame": "lsrk", "fit_order": 1, "cube": True}
    made = client.invert("obs", IMAGE, selection=selection, weighting=weighting, **spectral)
    made = made.description
    assert (made.image, made.sub_bands, made.intervals, made.is_one_file) == (IMAGE, 8, 1, True)
    assert (made.centre, made.selection, made.weighting) == (centre, selection, weighting)
    assert (made.spectral_frame, made.continuum_order, made.is_turned) == ("LSRK", 1, False)
