import numpy as np
import pytest
import xarray

from skyfacet.data.sky import ImageGeometry, Pointing
from skyfacet.errors import BadInputError
from skyfacet.formats import zarr
from skyfacet.formats.output import ImageMetadata

GEOMETRY = ImageGeometry(40, 1e-3)
POINTING = Pointing(1.0, -0.5, 1.4e9, 2e8)
PIXELS = np.random.default_rng(0).normal(size=(40, 40))


def assert_opens_as(path, pixels):
    image = xarray.open_zarr(path, consolidated=True, chunks=None)["image"]
    np.testing.assert_array_equal(image.values, pixels, strict=True)
    assert image.dims == ("m", "l")
    np.testing.assert_allclose(image.l, (20 - np.arange(40)) * 1e-3)
    np.testing.assert_allclose(image.m, (np.arange(40) - 20) * 1e-3)
    assert (image.attrs["wcs"]["CTYPE1"], image.attrs["wcs"]["CRPIX1"]) == ("RA---SIN", 21)


def test_a_group_is_written_whole_and_once(tmp_path):
    path, pieces = tmp_path / "image.zarr", [(0, 0, PIXELS[:25]), (25, 0, PIXELS[25:])]
    with pytest.raises(ValueError, match="pieces hold"):
        zarr.write_image(path, GEOMETRY, POINTING, pieces[:1], tile=16)
    assert not list(tmp_path.iterdir())
    zarr.write_image(path, GEOMETRY, POINTING, pieces, tile=16)
    with pytest.raises(BadInputError, match="already exists"):
        zarr.write_image(path, GEOMETRY, POINTING, pieces, tile=16)
    assert_opens_as(path, PIXELS.astype(np.float32))


def test_a_model_says_everywhere_that_it_is_one(tmp_path):
    zarr.write_image(
        tmp_path / "a.zarr",
        GEOMETRY,
        POINTING,
        [(0, 0, PIXELS)],
        label=ImageMetadata(unit="Jy/pixel"),
    )
    attributes = xarray.open_zarr(tmp_path / "a.zarr")["image"].attrs
    assert (attributes["units"], attributes["wcs"]["BUNIT"]) == ("Jy/pixel", "JY/PIXEL")
