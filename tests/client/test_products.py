"""Chosen products and cut-outs, from a service that holds a cleaned run."""

from contextlib import nullcontext
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest
from astropy.io import fits
from astropy.table import QTable
from astropy.wcs import WCS

from skyfacet.api.schemas import RunStatus
from skyfacet.cli import app
from skyfacet.client import Client
from skyfacet.client.notebook.runs import Run
from skyfacet.data.sky import Beam, ImageGeometry
from skyfacet.errors import BadInputError, ConflictError
from skyfacet.science.deconvolution.sources import SOURCE
from skyfacet.science.primary_beam import AiryBeam
from skyfacet.state.runs import Runs
from tests.support.images import name_as_result, store_image
from tests.support.service import TOKEN, running_service

pytestmark = pytest.mark.filterwarnings("ignore::astropy.wcs.FITSFixedWarning")
SIZE, HEIGHT, TILE, PIXEL = 600, 404, 100, 2e-5
NOISE = np.linspace(1, 3, SIZE, dtype=np.float32)
PIXELS = np.random.default_rng(0).standard_normal((SIZE, SIZE), np.float32) * NOISE
ALL = "image,noise,beam,pb,catalogue"


class Cleaned(Client):
    """Takes one stored image for every product of a clean, and notes which tiles are fetched."""

    def status(self, run) -> RunStatus:
        status = super().status(run)
        steps = [status.steps[0].model_copy(update={"kind": "restored"})]
        return status.model_copy(update={"steps": steps})

    def manifest(self, run, product="image"):
        return super().manifest(run)

    def tile(self, run, index, product):
        self.fetched.add(index)
        return super().tile(run, index, product)

    def source_rows(self, run, facet, columns):
        rows = np.ones(1, SOURCE)
        rows["y"], rows["x"] = np.multiply(divmod(facet, SIZE // TILE), TILE) + 10
        return rows.tobytes()


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    with running_service(tmp_path_factory.mktemp("products")) as service:
        made = store_image(service.store, "made", SIZE, TILE, lambda y, x: PIXELS[y, x], PIXEL)
        geometry = ImageGeometry.rectangle(SIZE, HEIGHT, PIXEL)
        made = replace(made, geometry=geometry, beam=Beam(3 * PIXEL, 2 * PIXEL, 0.5))
        name_as_result(Runs(service.catalog, service.store), "made", made)
        with Cleaned(service.url, TOKEN) as connected:
            yield connected


@pytest.fixture
def export(client, tmp_path, monkeypatch):
    client.fetched = set()
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(
        "skyfacet.cli.runs.connect_with_workers", lambda: nullcontext((client, None))
    )
    return lambda line: app(f"export made {line}".split(), standalone_mode=False)


def test_a_cutout_of_each_product_is_that_part_of_the_whole(client, export):
    export(f"-o all.fits --products {ALL} --primary-beam airy:13.5m")
    whole = WCS(fits.getheader("all.fits")).celestial
    centre = whole.pixel_to_world(405, 110)
    client.fetched.clear()
    Run(client, "made").export("cut.fits", ALL, centre=centre, size=41, primary_beam="airy:13.5m")
    assert client.fetched == {9, 10, 15, 16}
    maps = {}
    for end in ("", "-noise", "-beam", "-pb"):
        pixels, header = fits.getdata(f"cut{end}.fits", header=True)
        maps[end] = fits.getdata(f"all{end}.fits")[0, 0]
        np.testing.assert_allclose(pixels[0, 0], maps[end][90:131, 385:426], rtol=1e-6)
        assert WCS(header).celestial.pixel_to_world(20, 20).separation(centre).rad < 1e-6 * PIXEL
        beam = np.radians([header[key] for key in ("BMAJ", "BMIN", "BPA")])
        np.testing.assert_allclose(beam, [3 * PIXEL, 2 * PIXEL, 0.5])
        assert header["CTYPE3"] == "FREQ"
        assert header["CRVAL3"] == client.manifest("made").image.pointing.frequency
    np.testing.assert_array_equal(maps[""], PIXELS[98:502])
    np.testing.assert_allclose(maps["-noise"] / NOISE, 1, atol=0.15)
    np.testing.assert_allclose(maps["-pb"] * maps["-beam"], maps[""], rtol=1e-6)
    assert maps["-beam"][202, 300] == pytest.approx(1, abs=1e-4) and maps["-beam"][0, 0] < 0.95
    [source] = QTable.read("cut-catalogue.ecsv")
    place = WCS(header).celestial.world_to_pixel(source["position"])
    np.testing.assert_allclose(place, [source["x"], source["y"]], atol=1e-6)

    export(f"-o line.fits --centre {centre.ra.deg}deg {centre.dec.deg}deg --size {41 * PIXEL}rad")
    assert fits.FITSDiff("line.fits", "cut.fits").identical
    Run(client, "made").image().cutout(centre, "1amin").write("notebook.fits")
    assert fits.getheader("notebook.fits")["FREQ"] == header["CRVAL3"]


@pytest.mark.parametrize(
    ("line", "sentence"),
    [
        ("-o a.fits --products image,nois", "has no nois: choose from"),
        ("-o a.fits --products image,", "Name each product"),
        ("-o a.fits --products image,beam --primary-beam none", "needs a primary beam"),
        ("-o a.fits --products image,alpha-pb --primary-beam airy:9m", "no spectral indices"),
        ("-o a.fits --centre 0deg 80deg", "needs a size"),
        ("-o a.fits --centre 0deg 80deg --size 9", "outside the image"),
        ("-o a.fits --centre 0deg 100deg --size 9", "declination"),
        ("-o a.fits --size 0", "at least a pixel"),
        ("-o a.fits --size wide", "at least a pixel"),
        ("-o a.zarr --size 9", "written as FITS"),
        ("-o a.fits --size 9 --cube", "no --cube"),
    ],
)
def test_bad_choices_write_nothing(export, tmp_path, line, sentence):
    with pytest.raises(BadInputError, match=sentence):
        export(line)
    assert not list(tmp_path.iterdir())


def test_the_gains_of_a_run_under_way_are_plotted_but_not_written(export, monkeypatch, capsys):
    running = SimpleNamespace(state="running", gain_tables=["gains-1"])
    monkeypatch.setattr(Cleaned, "status", lambda *_: running)
    monkeypatch.setattr(Cleaned, "gains_info", lambda *_: SimpleNamespace(product="gains-1"))
    monkeypatch.setattr("skyfacet.cli.gains.write_outputs", lambda *given: print(given[3]))
    export("--plot g.png")
    assert capsys.readouterr().out.endswith("gains-1, which is not final.\ng.png\n")
    with pytest.raises(ConflictError, match="no final gains"):
        export("--plot g.png --gains g.h5")


def test_python_never_writes_over_the_beam_that_it_reads(client, tmp_path, monkeypatch):
    (cube := tmp_path / "a-beam.fits").write_text("measured")
    monkeypatch.setattr("skyfacet.client.primary_beam.beam_named", lambda *_: ("", AiryBeam(9)))
    client.fetched = set()
    with pytest.raises(BadInputError, match="would destroy"):
        client.export("made", tmp_path / "a.fits", "image,beam", primary_beam=str(cube))
    with pytest.raises(BadInputError, match="would destroy"):
        client.export_beam_corrected("made", cube, str(cube))
    assert list(tmp_path.iterdir()) == [cube] and cube.read_text() == "measured"
