"""Sources outside the image, lines and flares, in the runs that find them and in their branches."""

import numpy as np
import pytest

from skyfacet.data.sky import ImageGeometry
from skyfacet.science.calibration.outside import on_pixels
from tests.support.random_skies import NOISE, PIXEL, Case, Source

INSIDE = Source(5, 10, 1.0), Source(-12, 7, 0.6), Source(13, -14, 0.4)


@pytest.mark.parametrize(
    ("width", "height", "beside"), [(128, 48, Source(15, 50, 3.0)), (48, 128, Source(-45, 9, 3.0))]
)
def test_a_source_beside_a_rectangle_is_subtracted(width, height, beside):
    case = Case(1, (*INSIDE, beside), degrees=30)
    run = case.service.selfcal(image=(image := ImageGeometry.rectangle(width, height, PIXEL)))
    residual = case.service.pixels(run.history.latest("image").result)
    assert run.has_gains and residual[image.window].std() < 1.2 * NOISE


def test_a_point_on_the_last_pixel_is_listed_whole_and_one_beyond_it_is_not():
    image = ImageGeometry.rectangle(64, 32, 1e-4)
    assert on_pixels(image, 3.3e-4, -7.7e-4) == (3.3e-4, -7.7e-4)
    np.testing.assert_allclose(on_pixels(image, 32.4e-4, 15.3e-4), (32e-4, 15e-4))
    np.testing.assert_allclose(on_pixels(image, -31.4e-4, -16.3e-4), (-31e-4, -16e-4))
    assert on_pixels(image, 0, 15.6e-4) is on_pixels(image, -31.6e-4, 0) is None
