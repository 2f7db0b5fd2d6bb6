"""A model and its data are made to suit each other before a run is accepted."""

import math
from dataclasses import replace

import numpy as np
import pytest

from skyfacet.client.models import Model, SourceList
from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.data.sky import SPEED_OF_LIGHT
from skyfacet.errors import BadInputError
from skyfacet.formats.source_lists import ListedSource
from skyfacet.state.models import Models
from skyfacet.state.runs import Runs
from tests.support.service import NEW, SIMULATION

IMAGE, POINTING = SIMULATION.image, SIMULATION.pointing
HERTZ = np.linspace(1e9, 2e9, 9)


def push(service, name, metres=(100.0, 300.0), weights=(1, 1), time=0.0, **changes):
    """Send one chunk as an archive may, without contents."""
    uvw, rows = np.outer(metres, [0.6, 0.8, 0]), np.arange(len(metres))
    data = np.ones((len(rows), len(HERTZ)), np.complex64)
    chunk = Chunk(Sampling(uvw + time, HERTZ, rows), data, np.float32(weights)[:, None])
    update = {"pointing": replace(POINTING, **changes), "fingerprint": name}
    observation = service.client.open(name, NEW.model_copy(update=update))
    service.client.put_chunk(observation, 0, chunk)
    service.client.seal(observation, 1)
    service.add_node()


def uploaded_for_a_list(service):
    source = ListedSource("s", POINTING.direction, (1.0, 0, 0, 0), 1e9, (-2.0,), True)
    service.client.predict("obs", SourceList([source]))
    [(_, model)] = Models(service.catalog, service.store).all().values()
    return model


def centre_of(service, run):
    return Runs(service.catalog, service.store).get(run.id).observation.selection.centre


def test_a_list_is_predicted_on_pixels_that_suit_flagged_baselines_unless_they_are_wild(service):
    push(service, "obs", (300.0, 30_000.0, 1e9), (1, 0, 0))
    turns = uploaded_for_a_list(service).geometry.pixel * 30_000 * HERTZ[-1] / SPEED_OF_LIGHT
    assert turns == pytest.approx(0.4, rel=0.02)


def test_spectra_are_fitted_over_the_channels_whatever_band_is_declared(service):
    push(service, "obs", frequency=1e9, bandwidth=1e6)
    terms = uploaded_for_a_list(service).terms
    assert terms.reference == 1.5e9 and terms.count > 8


def test_data_are_shifted_to_a_model_that_is_all_but_centred_on_them(service):
    push(service, "obs")
    centre = POINTING.right_ascension, POINTING.declination + 0.009 * IMAGE.pixel
    model = Model.from_array(np.ones((IMAGE.size,) * 2), IMAGE.pixel)
    assert centre_of(service, service.client.predict("obs", model)) is None
    model = replace(model, centre=centre)
    assert centre_of(service, service.client.predict("obs", model)) == centre
    with pytest.raises(BadInputError, match="give --centre"):
        service.client.invert("obs", IMAGE, subtract=model)


@pytest.mark.parametrize("digits", [12, 13, 15])
def test_a_header_that_rounds_the_phase_centre_is_taken_to_mean_it(service, digits):
    ra, dec, image = 3.456789012345678, -0.7654321098765432, replace(IMAGE, pixel=1e-8)
    push(service, "obs", right_ascension=ra, declination=dec)
    written = (float(f"{math.degrees(each):.{digits}g}") for each in (ra - math.tau, dec))
    model = Model.from_array(np.ones((image.size,) * 2), image.pixel)
    model = replace(model, centre=tuple(map(math.radians, written)))
    assert centre_of(service, service.client.predict("obs", model)) is None
    service.client.invert("obs", image, subtract=model)


def test_observations_with_nearly_the_same_centre_are_shifted_to_the_first(service):
    push(service, "one")
    push(service, "other", time=1.0, declination=POINTING.declination + 0.0009 * IMAGE.pixel)
    assert centre_of(service, service.client.invert(["one", "other"], IMAGE)) == POINTING.direction
