"""A model and its data are made to suit each other before a run is accepted."""

import math
from dataclasses import replace
from functools import partial

import numpy as np
import pytest

from skyfacet.client import Weighting
from skyfacet.client.models import Model, SourceList
from skyfacet.client.notebook.runs import Run
from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.data.directions import direction_at
from skyfacet.data.listed import MAX_SUMMED
from skyfacet.data.sky import SPEED_OF_LIGHT
from skyfacet.errors import BadInputError
from skyfacet.formats.source_lists import ListedSource
from skyfacet.science.deconvolution import Cleaning
from skyfacet.state.images.models import Models
from skyfacet.state.runs import Runs
from tests.support.service import NEW, SIMULATION

IMAGE, POINTING = SIMULATION.image, SIMULATION.pointing
HERTZ = np.linspace(1e9, 2e9, 9)


def push(service, name, metres=(100.0, 300.0), weights=(1, 1), time=0.0, hertz=HERTZ, **changes):
    """Send one chunk as an archive may, without contents."""
    uvw, rows = np.outer(metres, [0.6, 0.8, 0]), np.arange(len(metres))
    data = np.ones((len(rows), len(hertz)), np.complex64)
    chunk = Chunk(Sampling(uvw + time, hertz, rows), data, np.float32(weights)[:, None])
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


def test_the_longest_list_that_may_be_summed_is_taken(service):
    push(service, "obs")
    places = POINTING.direction + np.random.default_rng(0).normal(0, 0.01, (MAX_SUMMED, 2))
    sources = [
        ListedSource(f"s0c{n}", (ra, dec), (1 / 3, 0, 0, 0), 1e9 / 3, (-2 / 3, 1 / 7, 1 / 9))
        for n, (ra, dec) in enumerate(places.tolist())
    ]
    service.client.predict("obs", SourceList(sources))
    [(_, model)] = Models(service.catalog, service.store).all().values()
    assert model.listed == tuple(sources)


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
        service.client.invert("obs", IMAGE, cleaning=Cleaning(), continue_from=model)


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


@pytest.mark.parametrize("turns", [0.2, 0.7], ids=["fine pixels", "coarse pixels"])
def test_a_list_is_never_used_beyond_the_baselines_that_it_was_drawn_for(service, turns):
    """`turns` is the longest baseline's fringe for each pixel."""
    metres = turns / IMAGE.pixel * SPEED_OF_LIGHT / HERTZ[-1] / 0.8
    push(service, "obs", (metres / 10, metres))
    client, limit = service.client, Weighting(max_uv=0.1 / IMAGE.pixel)
    between = direction_at(1.3 * IMAGE.pixel, 2.6 * IMAGE.pixel, POINTING.direction)
    listed = SourceList([ListedSource("s", between, (1.0, 0, 0, 0), 1e9, (), True)])
    id = client.invert("obs", IMAGE, weighting=limit, subtract=listed).provenance.settings[
        "subtract"
    ]
    client.invert("obs", IMAGE, weighting=limit, subtract=id)
    if turns < 0.5:
        client.invert("obs", IMAGE, subtract=listed)
        limited, whole = Models(service.catalog, service.store).all().values()
        assert [tile.checksum for tile in limited[1].tiles] == [e.checksum for e in whole[1].tiles]
        client.predict("obs", id)
        return
    for use in (
        partial(client.predict, "obs", id),
        partial(client.invert, "obs", IMAGE, subtract=id),
    ):
        with pytest.raises(BadInputError, match="too coarse for baselines beyond"):
            use()


@pytest.mark.parametrize(
    ("offset", "terms", "refused"),
    [(0.3, (-0.7,), ["higher", "longer"]), (0.3, (), ["longer"]), (0, (-0.7,), ["higher"])],
    ids=["usual", "flat", "on a pixel"],
)
def test_a_drawn_list_serves_other_data_only_where_it_is_right(service, offset, terms, refused):
    metres = np.array([0.02, 0.2]) / IMAGE.pixel * SPEED_OF_LIGHT / HERTZ[-1]
    factors = {"obs": (1, 1), "next": (1.01, 1.0001), "higher": (0.5, 1.5), "longer": (2, 1)}
    for name, (longer, higher) in factors.items():
        push(service, name, metres * longer, hertz=HERTZ * higher)
    place = direction_at(offset * IMAGE.pixel, 0, POINTING.direction)
    listed = SourceList([ListedSource("s", place, (1.0, 0, 0, 0), 1e9, terms)])
    id = service.client.invert("obs", IMAGE, subtract=listed).provenance.settings["subtract"]

    for name in factors:
        if name in refused:
            with pytest.raises(BadInputError, match="give the list again"):
                service.client.invert(name, IMAGE, subtract=id)
        else:
            assert service.client.invert(name, IMAGE, subtract=id).state == "queued"


def test_a_notebook_does_not_write_a_prediction_as_a_residual(service, monkeypatch):
    push(service, "obs")
    done = service.client.predict("obs", Model(IMAGE, SIMULATION.model))
    monkeypatch.setattr(
        service.client, "status", lambda _: done.model_copy(update={"state": "complete"})
    )
    with pytest.raises(BadInputError, match="is a predict"):
        Run(service.client, done.id).to_ms("obs.ms", "RESIDUAL_DATA", residual=True)


def test_a_declination_in_degrees_is_refused(service):
    with pytest.raises(BadInputError, match="in radians"):
        push(service, "obs", declination=-30.0)
