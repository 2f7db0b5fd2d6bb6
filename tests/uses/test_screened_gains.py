"""Gains that have screens, given to every user of gains. None may ignore the screens."""

import shutil
from dataclasses import dataclass, replace
from functools import cached_property

import h5py
import numpy as np
import pytest

from skyfacet.client import Calibration, Refinement, Selection
from skyfacet.client.models import Model
from skyfacet.data.chunks import Sampling
from skyfacet.data.directions import direction_cosines
from skyfacet.errors import BadInputError
from skyfacet.formats.ms import write_simulation
from skyfacet.state.backends import open_store
from tests.support.jobs import cluster_for_commands
from tests.support.measurement_sets import edit
from tests.support.wsclean import column
from tests.uses.test_every_use import BANDS, NORTH, TIMES, check_deletion, outcome_of
from tests.uses.truth import CENTRE, HERTZ, IMAGE, SIMULATION, SIZES, SKY, Case, Kind, command
from tests.uses.users import USERS, invert

PIXELS = np.argwhere(SKY)
PLACES = (PIXELS[:, ::-1] - IMAGE.size / 2) * [-IMAGE.pixel, IMAGE.pixel]
MODEL = Model.from_array(SKY, IMAGE.pixel)


@dataclass
class Screened(Case):
    def seen_through(self, screens):
        """Return the sky's visibilities, given [row, channel, antenna, source] gains."""
        rows, (y, x) = np.arange(len(screens)), PIXELS.T
        first, second = (screens[rows, :, column(self.path, f"ANTENNA{end}")] for end in (1, 2))
        return (self.fringes()[..., y, x] * first * second.conj()) @ SKY[y, x]

    @cached_property
    def table(self):
        return self.client.gain_table(self.run)

    @cached_property
    def effect(self):
        """What the run's screens take from its corrected data."""
        uvw, times = column(self.path, "UVW"), column(self.path, "TIME")
        pairs = np.transpose([column(self.path, f"ANTENNA{end}") for end in (1, 2)])
        sampling = Sampling(uvw, HERTZ, np.arange(len(uvw)), 0, 0, times, pairs)
        return self.table.screens.with_effect(np.zeros(sampling.shape, "c8"), sampling)

    @cached_property
    def corrected(self):
        return self.corrected_by(self.gains_of(self.run)) - self.effect


def solved(client, passes, **asked):
    steps = [Refinement(bandpass=False, screens=True, step=0.7)] * passes
    return client.wait(client.solve("obs", MODEL, Calibration(), refinements=steps, **asked).id).id


@pytest.fixture(scope="module")
def place(tmp_path_factory):
    """A set in which each antenna's phase has a slope across the field, anew in each dump."""
    path = (folder := tmp_path_factory.mktemp("screens")) / "obs.ms"
    write_simulation(SIMULATION, path)
    dumps = np.unique(column(path, "TIME"), return_inverse=True)[1]
    slopes = np.random.default_rng(0).normal(0, 0.4, (SIZES["dumps"], SIZES["antennas"], 2))
    phases = (slopes - slopes.mean(axis=1, keepdims=True)) @ PLACES.T / (IMAGE.size * IMAGE.pixel)
    screens = np.exp(1j * phases[dumps, None] * (HERTZ.mean() / HERTZ)[:, None, None])
    seen = Screened(None, path, None, "").seen_through(screens)
    with edit(path) as main:
        main.putcol("DATA", (seen[..., None] * [1, 0, 0, 1]).astype(np.complex64))
    with cluster_for_commands(folder) as (cluster, client):
        command("ingest", path, "--name", "obs", "--stokes", "IQ")
        yield cluster, client, path, solved(client, 10)


@pytest.fixture
def case(place, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    _, client, original, run = place
    return Screened(
        client, shutil.copytree(original, tmp_path / "obs.ms"), Kind(None, "", SKY), run
    )


def size_of(visibilities):
    return np.linalg.norm(visibilities)


def test_they_take_away_a_direct_sum_through_them_and_so_most_of_the_error(case):
    times = column(case.path, "TIME")
    screens = np.array([case.table.screens.evaluate(each, HERTZ, PLACES) for each in times])
    wanted = case.seen_through(screens) - case.of_pixels(SKY)
    assert size_of(case.effect - wanted) < 0.02 * size_of(wanted)
    assert size_of(case.residual) < 0.25 * size_of(case.residual + case.effect)


@pytest.mark.parametrize(
    "user",
    [
        "gains:invert",
        "gains:dynspec",
        "gains:predict",
        "column:plain",
        "residual:column",
        "residual:copy",
    ],
)
def test_each_user_applies_them(case, user):
    assert outcome_of(USERS[user], case) == "right"


@pytest.mark.parametrize(
    ("asked", "planes", "north"),
    [
        ({"channels_out": 2, "cube": True, "subtract": MODEL}, BANDS, 0),
        ({"intervals_out": 2}, TIMES, 0),
        ({"selection": Selection(centre=(CENTRE[0], CENTRE[1] + NORTH))}, ("",), NORTH),
    ],
    ids=["cube", "snapshots", "another centre"],
)
def test_so_does_every_kind_of_image(case, asked, planes, north):
    run = case.result(invert(case.client, gains=case.run, **asked))
    for plane in planes:
        wanted = case.image_of(
            case.residual if "subtract" in asked else case.corrected, plane, north
        )
        assert np.abs(case.image(run, f"{plane}image") - wanted).max() < 1e-5 * SKY.max()


def test_they_take_nothing_from_another_stokes_parameter(case):
    run = case.result(invert(case.client, gains=case.run, stokes="Q"))
    assert not case.client.image(run).any()


def test_an_h5parm_has_them_in_many_directions_of_which_one_must_be_named(case):
    path = case.exported("g.h5", "--gains")
    with h5py.File(path) as file:
        directions, phases = file["sol000/source"]["dir"].astype(float), file["sol000/phase000"]
        time, frequencies, found = phases["time"][0], phases["freq"][()], phases["val"][0]
    places = np.array([direction_cosines(*each, CENTRE)[:2] for each in directions[1:]])
    wanted = np.angle(case.table.screens.evaluate(time, frequencies, places))
    assert len(places) > 40 and wanted.std() > 0.05
    assert np.abs(np.exp(1j * (found[..., 1:] - found[..., :1] - wanted)) - 1).max() < 1e-3
    assert path.with_suffix(".reg").read_text().count("polygon") == len(directions)
    with pytest.raises(BadInputError, match="name the one to apply"):
        command("ingest", case.path, "--name", "other", "--gains", path)


def test_a_solve_that_goes_on_from_them_has_its_own(place, case):
    parent = solved(case.client, 4)
    steps = [Refinement(bandpass=False, step=0.7)] * 2
    case = replace(case, run=parent)
    run = case.result(case.client.solve("obs", MODEL, gains=parent, refinements=steps))
    before = size_of(case.residual)
    check_deletion(open_store(str(place[0].home / "store")), case)
    assert size_of(replace(case, run=run).residual) < before
