"""What `--subtract` and an exported residual leave in lines that lie far beyond the continuum."""

import numpy as np
import pytest

from skyfacet.client import Client
from skyfacet.client.ingest import open_files
from skyfacet.data.selection import Selection
from skyfacet.data.sky import SPEED_OF_LIGHT
from skyfacet.formats.ms import write_simulation
from skyfacet.science.calibration.gains.chain import towards
from skyfacet.science.calibration.selfcal import Strategy
from skyfacet.science.deconvolution import Cleaning
from skyfacet.simulate import Simulation
from tests.support.clusters import local_cluster
from tests.support.measurement_sets import edit

SKY = Simulation("demo", 1, antennas=16, dumps=6, channels=20, size=128, reach=0.5, flagged=0)
BAND = SKY.frequencies[-1] / 1.42 * np.r_[1 + 0.01 * np.arange(16), 1.42 + 1e-4 * np.arange(4)]
SOURCES = {(0.4, -20.3): (1.0, -0.7), (-30.5, 12.2): (0.3, -1.5)}  # pixels: Jy in the lines, index


@pytest.fixture(scope="module")
def path(tmp_path_factory):
    write_simulation(SKY, path := tmp_path_factory.mktemp("far") / "far.ms")
    with edit(path / "SPECTRAL_WINDOW") as window:
        window.putcol("CHAN_FREQ", BAND[None])
    with edit(path) as main:
        sky, pixel = 0, SKY.image.pixel
        for (x, y), (flux, index) in SOURCES.items():
            paths = main.getcol("UVW") @ towards(-x * pixel, y * pixel)
            fringe = np.exp(2j * np.pi * np.outer(paths, BAND / SPEED_OF_LIGHT))
            sky = sky + flux * (BAND / BAND[-1]) ** index * fringe
        noise = np.random.default_rng(1).normal(size=(*sky.shape, 4, 2)) @ [0.02, 0.02j]
        main.putcol("DATA", sky[..., None] * [1, 0, 0, 1] + noise)
        flags = main.getcol("FLAG")
        flags[:, :2] = flags[:, 14:16] = True  # so the weights are not even across the channels
        main.putcol("FLAG", flags)
    return path


@pytest.fixture(scope="module")
def client(path):
    with local_cluster(path.parent / "home", nodes=1) as up, Client(home=up.home) as client:
        client.ingest(path, "far")
        yield client


@pytest.mark.parametrize(
    ("job", "how"),
    [
        ("invert", {"cleaning": Cleaning(niter=10_000, auto_mask=5, auto_threshold=1)}),
        ("selfcal", {"strategy": Strategy(outliers=0)}),
    ],
)
def test_power_laws_are_taken_from_the_lines_and_the_residual_stays_the_runs(
    client, path, job, how
):
    lines = Selection(line_channels="0:16~19")
    run = client.wait(getattr(client, job)("far", SKY.image, selection=lines, **how).id)
    assert "extended" in run.products and client.verify(run.id) == []
    assert [each.name for each in run.cycles].count("dirty") == 1
    client.export_corrected(run.id, path, "LEFT", residual=True)
    client.ingest(open_files([path], "LEFT"), job)

    def image(name, selection, **choices):
        made = client.wait(client.invert(name, SKY.image, selection=selection, **choices).id)
        return np.asarray(client.image(made.id))

    window = Selection(channels=(16, 20))
    left = image("far", window, subtract=run.id, gains=run.description.gains)
    for (x, y), (flux, _) in SOURCES.items():
        assert abs(left[64 + round(y), 64 + round(x)]) < 0.02 * flux
    np.testing.assert_allclose(image(job, window), left, atol=5e-6)
    residual = client.image(run.id, "residual")
    np.testing.assert_allclose(image(job, lines), residual, atol=5e-6)
    fitted = image("far", lines, subtract=run.id, gains=run.description.gains)
    assert abs(fitted - residual).max() < 3 * residual.std()
