"""A predict gives any model the errors of a chain with directions and screens, and no other sky."""

from dataclasses import replace

import numpy as np
import pytest

from skyfacet.client import Refinement
from skyfacet.client.models import Model, SourceList
from skyfacet.data.directions import direction_at
from skyfacet.data.listed import ListedSource
from skyfacet.data.sky import SPEED_OF_LIGHT
from skyfacet.science.calibration import SkyCircle
from tests.support.jobs import cluster_for_commands
from tests.support.nights import Night
from tests.support.random_skies import NOISE, PIXEL, Source
from tests.test_deep_fields import SMALL, SOURCES, solved, true_sky

FAR, LONE = Source(80, 20, 0.3), Source(-5, -20, 0.01)
NIGHT = replace(Night.of(SMALL, 1)[0], sources=(*SOURCES, FAR), antennas=30, tilt=5e-3)
POINTING, _, WHOLE = NIGHT.observe()
OUTSIDE = (SkyCircle("far", -FAR.x * PIXEL, FAR.y * PIXEL, 5 * PIXEL),)
CHAINS = {
    "directions": [Refinement(directions=2, regions=OUTSIDE)] * 8,
    "screens": [Refinement(regions=OUTSIDE)] * 3 + [Refinement(screens=True)] * 4,
}
SKIES = {
    "a lone point": (LONE,),
    "one of its sources, fainter": (SOURCES[0]._replace(flux=0.01),),
    "the true sky": NIGHT.sources,
}


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    with cluster_for_commands(tmp_path_factory.mktemp("predicted")) as (_, client):
        NIGHT.send(client, "night")
        yield client


@pytest.fixture(scope="module", params=CHAINS)
def gains(client, request):
    run = solved(client, "night", *CHAINS[request.param])
    table = client.gain_table(run)
    assert "far" in [each.name for each in table.directions if not each.inside]
    assert table.screens if request.param == "screens" else any(e.inside for e in table.directions)
    return run


def drawn(sources):
    """Draw them on finer pixels than the solve's, and on a wider field."""
    pixels = np.zeros((512, 512))
    for each in sources:
        pixels[256 + 2 * each.y, 256 + 2 * each.x] = each.flux
    return Model.from_array(pixels, PIXEL / 2)


def listed(sources):
    places = (direction_at(-e.x * PIXEL, e.y * PIXEL, POINTING.direction) for e in sources)
    pairs = zip(places, sources, strict=True)
    return SourceList([ListedSource("s", place, (e.flux, 0, 0, 0)) for place, e in pairs])


def predicted(client, model, gains):
    found = np.zeros_like(WHOLE.visibilities)
    status = client.wait(client.predict("night", model, gains=gains).id)
    for chunk in client.visibilities(status.id):
        found[chunk.sampling.rows] = chunk.visibilities
    return found, status


def direct_sum(table, source):
    """Return a source's visibilities through all its gains, and the most that screens may err."""
    rows, place = WHOLE.sampling, np.array([-source.x, source.y]) * PIXEL
    near = (n for n, e in enumerate(table.directions) if np.hypot(*place - [e.l, e.m]) < 3 * PIXEL)
    own = table.evaluate(rows.times, rows.frequencies, direction := next(near, None))
    screens = np.ones_like(own)
    if table.screens and direction is None:
        times, dumps = np.unique(rows.times, return_inverse=True)
        each = [table.screens.evaluate(time, rows.frequencies, place[None]) for time in times]
        screens = np.array(each)[dumps, ..., 0]
    path = rows.uvw @ [*place, np.sqrt(1 - place @ place) - 1]
    plain = source.flux * np.exp(2j * np.pi * np.outer(path, rows.frequencies) / SPEED_OF_LIGHT)

    def through(gains):
        first, second = (gains[np.arange(len(gains)), :, end] for end in rows.antennas.T)
        return plain * first * second.conj()

    return through(own * screens), 0.02 * np.linalg.norm(through(own * screens) - through(own))


@pytest.mark.parametrize("form", [drawn, listed])
@pytest.mark.parametrize("sky", SKIES)
def test_each_source_of_a_model_has_its_own_gains(client, gains, sky, form):
    table = client.gain_table(gains)
    wanted, slack = map(sum, zip(*(direct_sum(table, each) for each in SKIES[sky]), strict=True))
    found, status = predicted(client, form(SKIES[sky]), gains)
    assert np.linalg.norm(found - wanted) < 1e-5 * np.linalg.norm(wanted) + slack
    assert any("far" in each for each in status.warnings) == (FAR not in SKIES[sky])


def test_the_model_of_the_solve_gives_the_data_back(client, gains):
    found, status = predicted(client, true_sky(), gains)
    assert np.linalg.norm(found - WHOLE.visibilities) < 1.05 * 2**0.5 * NOISE * found.size
    assert "source_subtracted" in status.warning_codes
