"""The H5parm and the regions of any directions, as WSClean and Skyfacet read them."""

import math
import subprocess
from dataclasses import replace
from types import SimpleNamespace

import h5py
import numpy as np
import pytest
from astropy.io import fits
from matplotlib.path import Path as Outline
from regions import Regions

from skyfacet.data.contents import Contents, Window
from skyfacet.data.directions import direction_cosines
from skyfacet.data.selection import Selection
from skyfacet.formats.h5parm import Facets, H5parm, write_h5parm, writing
from skyfacet.formats.h5parm.sampling import SampledH5parm
from skyfacet.formats.ms import write_simulation
from skyfacet.formats.regions import write_regions
from skyfacet.science.calibration import Calibration, GainSolveSetup
from skyfacet.science.calibration.gains.chain import BandpassBins
from skyfacet.science.calibration.gains.directions import Direction, PointSource
from skyfacet.science.calibration.gains.gain_table import ChainTable, chain_dtype
from skyfacet.science.calibration.screens.table import ScreenTable
from skyfacet.simulate import Simulation
from tests.support.measurement_sets import edit
from tests.support.wsclean import wsclean

SIZE = 128
SIMULATION = Simulation("demo", 5, antennas=8, dumps=2, channels=2, size=SIZE, noise=1.0)
IMAGE, PIXEL = SIMULATION.image, SIMULATION.image.pixel
NAMES = tuple(f"a-rather-long-name-{n}" for n in range(8))
CONTENTS = replace(SIMULATION.contents, antennas=NAMES)
CHANNELS = [np.array(each.frequencies) for each in CONTENTS.windows]
STEP = 0.02


def phases(numbers):
    """Return [antenna, number] phases, which dim the first antenna's data by exp(-STEP number)."""
    return np.outer(np.arange(len(NAMES)) == 0, np.arccos(np.exp(-STEP * numbers)))


class Screens:
    """Stands for screens whose number counts on from that of the last source."""

    places = ScreenTable.places

    def __init__(self, first):
        self.screen, self._first = SimpleNamespace(field=IMAGE), first

    def evaluate(self, time, frequencies, places):
        gains = np.exp(1j * phases(self._first + np.arange(len(places))))
        return np.broadcast_to(gains, (len(frequencies), *gains.shape))


def chain(pixels, names=None, has_screens=False, contents=CONTENTS, delay=0.0):
    """A table in which each direction's phases tell its number."""
    directions = []
    for number, (l, m) in enumerate(np.reshape(pixels, (-1, 2)) * PIXEL):
        patches = ((0, 0),) * (max(abs(l), abs(m)) < SIZE / 2 * PIXEL).item()
        name = names[number] if names else f"s{number}"
        directions.append(Direction(name, l, m, (PointSource(l, m, (1.0,)),), patches))
    solutions = np.zeros(len(contents.antennas), chain_dtype(len(directions)))
    solutions["gain"], solutions["slopes"][1] = 1, 1j * delay
    solutions["directions"][..., 0] = 1j * phases(1 + np.arange(len(directions)))
    solving = GainSolveSetup.of(Calibration(seconds=0), [contents])
    screens = Screens(1 + len(directions)) if has_screens else None
    parts = BandpassBins(solving.bins), None, directions
    return ChainTable(solving.intervals, lambda _: solutions, *parts, screens=screens)


def write(folder, table, centre, image=IMAGE):
    facets = write_h5parm(folder / "g.h5", table, centre, CHANNELS, "run", image=image)
    write_regions(folder / "g.reg", facets, "run")


def wscleans_directions(folder, centre, size=SIZE):
    """Return the number of the direction that WSClean gives each pixel, with any fraction.

    It is infinite or a fraction if a pixel is in no facet, or in two.
    """
    write_simulation(SIMULATION, folder / "o.ms")
    with edit(folder / "o.ms/FIELD") as field, edit(folder / "o.ms/ANTENNA") as antennas:
        for name in "PHASE_DIR", "DELAY_DIR", "REFERENCE_DIR":
            field.putcol(name, np.reshape(centre, (1, 1, 2)))
        antennas.putcol("NAME", list(NAMES))
    with edit(folder / "o.ms") as main:  # so short that the image is nearly flat
        is_first = main.getcol("ANTENNA1") == 0
        main.putcol("UVW", main.getcol("UVW") / 1e5)
        main.putcol("DATA", np.ones_like(main.getcol("DATA")) * is_first[:, None, None])
    images = []
    for facets in "", "-facet-regions g.reg -apply-facet-solutions g.h5 amplitude000,phase000":
        wsclean(folder, size, PIXEL, f"-weight natural {facets} o.ms")
        images.append(fits.getdata(folder / "theirs-dirty.fits")[0, 0])
    with np.errstate(divide="ignore"):
        return np.log(images[0] / images[1]) / STEP


SKIES = {
    "central": [(0, 0), (35, 20), (-38, 28)],
    "lone": [(0.3, 0.2)],
    "outside": [(25, -30), (-70, 10), (400, 300), (0, -900)],
    "only outside": [(200, 0)],
    "drawn": np.random.default_rng(1).integers(-90, 90, (12, 2)),
}


@pytest.fixture(autouse=True)
def wsclean_may_hang(monkeypatch):
    """As it does on any shape but a polygon or a point."""
    run = subprocess.run
    monkeypatch.setattr("subprocess.run", lambda *given, **named: run(*given, **named, timeout=300))


@pytest.mark.parametrize(
    ("sky", "ra", "is_known"),
    [(name, 3.5, True) for name in SKIES]
    + [("drawn", 1e-4, True), ("central", math.tau - 1e-4, False), ("outside", 0.0, False)],
)
def test_wsclean_images_each_pixel_once_and_each_source_by_its_own_gains(
    tmp_path, sky, ra, is_known
):
    write(tmp_path, table := chain(SKIES[sky]), (ra, -0.6), IMAGE if is_known else None)
    found = wscleans_directions(tmp_path, (ra, -0.6), size := SIZE + 32)
    np.testing.assert_allclose(found, found.round(), atol=0.05)
    inside = {k: each for k, each in enumerate(table.directions, 1) if each.inside}
    assert set(np.unique(found.round())) == {0, *inside}
    for number, each in inside.items():
        y, x = (round(size / 2 + own / PIXEL) for own in (each.m, -each.l))
        assert (found[y - 1 : y + 2, x - 1 : x + 2].round() == number).all()


@pytest.mark.parametrize("pixels", [[(0, 0), (300, 0)], [(25, -30)]])
def test_wsclean_and_skyfacet_give_a_pixel_the_same_place_of_a_screen(tmp_path, pixels):
    centre = SIMULATION.pointing.direction
    write(tmp_path, chain(pixels, has_screens=True), centre)
    found = wscleans_directions(tmp_path, centre)
    axes = SampledH5parm(tmp_path / "g.h5", SIMULATION.pointing, [CONTENTS], Selection()).axes
    l, m, depth = direction_cosines(*np.transpose(axes.directions), centre) / PIXEL
    y, x = np.indices((SIZE, SIZE))[..., None] - SIZE / 2
    apart = np.where(depth * PIXEL > -1, np.hypot(x + l, y - m), np.inf)
    np.testing.assert_allclose(found, found.round(), atol=0.05)
    theirs = np.take_along_axis(apart, found.round().astype(int)[..., None], -1)[..., 0]
    assert (theirs - apart.min(axis=-1)).max() < 3 and found.min() > 0.5  # it rounds the borders


@pytest.mark.parametrize("seed", range(20))
def test_the_polygons_of_any_sources_cover_the_image_once(seed):
    dice = np.random.default_rng(seed)
    pixels = dice.uniform(-1, 1, (dice.integers(1, 14), 2)) * dice.choice([20, 60, 200])
    centre = dice.choice([0, 3, 6.283]), dice.choice([-0.6, 0, 1.5705])
    facets = Facets(chain(pixels.round(), has_screens=seed % 4 == 0), centre, IMAGE)
    points, polygons = dice.uniform(-0.5, 0.5, (4000, 2)) * SIZE * PIXEL, facets.polygons()
    outlines = (direction_cosines(*np.transpose(each), centre)[:2].T for _, each in polygons)
    assert (sum(Outline(each).contains_points(points) for each in outlines) == 1).all()
    assert len(polygons) == len(facets.targets)


@pytest.mark.xfail(strict=True, reason="journal/bugs/wsclean-and-the-borders-of-facets.md")
def test_wsclean_counts_no_pixel_of_a_nearly_level_border_twice(tmp_path):
    dice = np.random.default_rng(63)
    pixels = dice.uniform(-1, 1, (dice.integers(1, 14), 2)) * dice.choice([20, 60, 90, 200])
    write(tmp_path, chain(pixels.round()), (3.5, -0.6))
    found = wscleans_directions(tmp_path, (3.5, -0.6), SIZE + 32)
    np.testing.assert_allclose(found, found.round(), atol=0.1)


@pytest.mark.xfail(strict=True, reason="journal/bugs/wsclean-and-the-borders-of-facets.md")
def test_the_facets_of_a_solve_suit_an_image_that_is_much_smaller_than_its_model(tmp_path):
    table = chain([(30, 20), (300, 0)])
    table.directions = [replace(each, patches=((0, 0),)) for each in table.directions]
    write(tmp_path, table, (3.5, -0.6), None)
    wscleans_directions(tmp_path, (3.5, -0.6))


def test_a_name_stays_text_and_is_the_same_in_both_files(tmp_path):
    names = ["x}; circle(10,10,1) # text={y", "a\npolygon(1,1,2,2,3,1)", "a{", "a}", 'O\'Neil "B"']
    write(tmp_path, chain([(20 * n - 40, 30) for n in range(5)], names), (1.0, 0.0))
    with h5py.File(tmp_path / "g.h5") as file:
        written = [each.decode() for each in file["sol000/source"]["name"]]
    found = Regions.read(tmp_path / "g.reg")
    assert len(set(written)) == 6 and len(found) == 12
    assert [each.meta["text"] for each in found[::2]][:5] == written[:5]


def test_every_channel_is_written_however_many_gains_there_are(tmp_path, monkeypatch):
    monkeypatch.setattr(writing, "_GAINS_AT_ONCE", 100)
    hertz, dumps = 1e9 + 1e5 * np.arange(512), (5e9, 5e9 + 8)
    contents = Contents((Window(0, tuple(hertz.tolist()), (1e5,) * 512),), dumps, dumps, NAMES)
    table, where = chain([(9, 9)], contents=contents, delay=30), ((1.0, 0.0), [hertz], "run")
    with pytest.raises(writing.TooManyGainsError):
        write_h5parm(tmp_path / "g.h5", table, *where, most_bytes=1e6)
    assert not list(tmp_path.iterdir())
    write_h5parm(tmp_path / "g.h5", table, *where)
    file = H5parm(f"{tmp_path / 'g.h5'}:s0", NAMES, where[0])
    found = file.gains(np.array(dumps), hertz, np.ones(2, int), "X")
    np.testing.assert_allclose(found, table.evaluate(np.array(dumps), hertz, 0)[..., 1], atol=1e-6)


def test_each_of_very_many_dumps_may_have_its_own_gains(tmp_path):
    dumps = tuple((5e9 + np.arange(40_000.0)).tolist())
    contents = replace(CONTENTS, times=(dumps[0], dumps[-1]), dumps=dumps, antennas=("a", "b"))
    with h5py.File(tmp_path / "g.h5", "w") as file:
        table = file.create_group("sol000/phase000")
        table.update(time=dumps, ant=[b"a", b"b"], val=(values := np.ones((len(dumps), 2))))
        table["weight"], table.attrs["TITLE"] = values, np.bytes_("phase")
        table["val"].attrs["AXES"] = np.bytes_("time,ant")
    sampled = SampledH5parm(tmp_path / "g.h5", SIMULATION.pointing, [contents], Selection())
    assert sampled.axes.shape[0] == len(dumps)
