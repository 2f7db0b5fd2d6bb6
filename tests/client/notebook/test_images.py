from dataclasses import replace

import httpx
import numpy as np
import pytest
from astropy import units
from astropy.coordinates import SkyCoord
from astropy.io import fits
from astropy.nddata import CCDData, Cutout2D
from astropy.wcs import WCS

from skyfacet.client import Client
from skyfacet.client.notebook import Cluster
from skyfacet.data.sky import Beam
from skyfacet.errors import BadInputError
from skyfacet.state.runs import Runs
from tests.support.images import name_as_result, store_image
from tests.support.service import TOKEN, running_service

pytestmark = pytest.mark.filterwarnings("ignore::astropy.wcs.FITSFixedWarning")
SIZE, TILE, PIXEL = 3000, 1700, 1e-4
PIXELS = np.random.default_rng(0).standard_normal((SIZE, SIZE), np.float32)


class Meter(httpx.HTTPTransport):
    received = 0

    def handle_request(self, request):
        response = super().handle_request(request)
        self.received += int(response.headers.get("content-length", 0))
        return response


@pytest.fixture(scope="module")
def service(tmp_path_factory):
    with running_service(tmp_path_factory.mktemp("images")) as running:
        runs = Runs(running.catalog, running.store)
        made = store_image(running.store, "made", SIZE, TILE, lambda y, x: PIXELS[y, x], PIXEL)
        name_as_result(runs, "made", replace(made, beam=Beam(4e-4, 3e-4, 0.5)))
        yield running


@pytest.fixture
def meter():
    return Meter()


@pytest.fixture
def image(service, meter):
    with Cluster(Client(service.url, TOKEN, transport=meter)) as cluster:
        yield cluster.run("made").image()


@pytest.mark.parametrize(("x", "y"), [(1700.2, 1690.7), (3, 2990), (400, 2000)])
def test_a_cutout_is_what_astropy_cuts_from_the_exported_file(image, tmp_path, x, y):
    image.write(tmp_path / "whole.fits")
    pixels, header = fits.getdata(tmp_path / "whole.fits", header=True)
    wcs, width = WCS(header).celestial, 101 * PIXEL * units.rad
    centre = wcs.pixel_to_world(x, y).galactic
    true = Cutout2D(pixels[0, 0], centre, width, wcs)

    image.cutout(centre, width).write(tmp_path / "part.fits")
    found = CCDData.read(tmp_path / "part.fits")
    np.testing.assert_array_equal(found.data, true.data)
    corners = [0, 50], [7, 0]
    apart = found.wcs.pixel_to_world(*corners).separation(true.wcs.pixel_to_world(*corners))
    assert apart.rad.max() < 1e-6 * PIXEL
    assert found.unit == units.Jy / units.beam
    beam = [found.meta[key] for key in ("BMAJ", "BMIN", "BPA")]
    np.testing.assert_allclose(np.radians(beam), [4e-4, 3e-4, 0.5])


def test_a_small_region_fetches_no_whole_tile(image, meter):
    np.testing.assert_array_equal(image[1650:1750, -1350:-1250].data, PIXELS[1650:1750, 1650:1750])
    assert image.open()[10, 2999].item() == PIXELS[10, 2999]
    assert meter.received < 2**20


@pytest.mark.parametrize(
    "where", [np.s_[:, :], np.s_[5::1000, 1699], np.s_[::-7, 2000:1000:-3], np.s_[9:9, [5, -1, 2]]]
)
def test_xarray_gives_what_numpy_would(image, where):
    np.testing.assert_array_equal(image.open()[where].values, PIXELS[where], strict=True)


def test_regions_that_make_no_sense(image):
    for dec in (-30, 50):
        with pytest.raises(BadInputError, match="outside"):
            image.cutout(SkyCoord(0, dec, unit="deg"), "1amin")
    with pytest.raises(BadInputError, match="at least a pixel"):
        image.cutout(image.wcs.pixel_to_world(5, 5), "1mas")
    for where in (np.s_[:5], np.s_[3, 4], np.s_[::2, :], np.s_[5:5, :]):
        with pytest.raises(BadInputError, match="slices"):
            image[where]
