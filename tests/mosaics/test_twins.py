"""The same mosaic, made on unlike processors or about centres that differ by rounding."""

import numpy as np
import pytest
from scipy.ndimage import gaussian_filter

from skyfacet.data.sky import Beam, ImageGeometry
from skyfacet.science.mosaic import MosaicTile, PointingImages, SkyGrid
from skyfacet.science.primary_beam import BeamCorrection
from tests.support.processors import on_old_processor

PIXEL, CENTRE = 1e-5, (1.0, -0.5)


@pytest.fixture(scope="module")
def pixels():
    """A dirty image whose point is thousands of times its noise."""
    sky = np.random.default_rng(0).normal(0, 1e-3, (192, 192))
    sky[70, 110] = 14
    return gaussian_filter(sky, 1.5).astype(np.float32)


def mosaic(pixels, pixel, centre):
    image, beam = ImageGeometry(192, PIXEL), Beam(3.6 * PIXEL, 3.4 * PIXEL, 0.3)

    def power(l, m, _):
        return np.exp(-(l * l + m * m) / (60 * PIXEL) ** 2)

    def read(y, x):
        return pixels[y, x]

    correction = BeamCorrection(power, image, CENTRE, CENTRE, np.array([1e9]), np.ones(1), 1e9)
    field = PointingImages(SkyGrid(image, CENTRE), read, beam, read, beam, None, lambda: correction)
    tile = MosaicTile(SkyGrid(ImageGeometry(256, pixel), centre), (slice(0, 256), slice(0, 256)))
    tile.add(field, Beam(4.1 * PIXEL, 3.9 * PIXEL, 0.5))
    return tile.result()


def assert_alike(found, expected):
    for own, other in zip(found, expected, strict=True):
        np.testing.assert_allclose(own, other, rtol=0, atol=3e-7 * np.nanmax(other))


def test_a_bright_sources_rounding_does_not_reach_the_weights(pixels):
    arguments = pixels, PIXEL, (1.0003, -0.5002)
    assert_alike(on_old_processor(mosaic, *arguments), mosaic(*arguments))


@pytest.mark.parametrize("pixel", [PIXEL, PIXEL / 2])
def test_no_last_digit_moves_the_rim_or_the_cells_of_noise(pixels, pixel):
    above, below = (tuple(np.nextafter(CENTRE, end).tolist()) for end in (9, -9))
    assert_alike(mosaic(pixels, pixel, above), mosaic(pixels, pixel, below))
