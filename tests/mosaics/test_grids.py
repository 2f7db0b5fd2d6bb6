"""The geometry of mosaics, against astropy's."""

import numpy as np
import pytest
from astropy.wcs import WCS

from skyfacet.data.sky import Beam, ImageGeometry, Pointing
from skyfacet.formats.fits import sky_keywords
from skyfacet.science.common_beam import transformed
from skyfacet.science.mosaic import SkyGrid

PAIRS = [((6.27, -0.9), (0.02, -0.88)), ((1.0, 1.56), (3.0, 1.555)), ((2.0, 0.0), (2.01, 0.0))]


def wcs_of(grid):
    return WCS(sky_keywords(grid.geometry, Pointing(*grid.centre, 1e9, 1e6)), fix=False).celestial


@pytest.mark.parametrize(("here", "there"), PAIRS)
def test_places_and_a_beams_angle_are_those_of_astropy(here, there):
    own, other = SkyGrid(ImageGeometry(64, 2e-4), here), SkyGrid(ImageGeometry(500, 1e-4), there)
    y, x = np.indices((64, 64))
    columns, rows = wcs_of(other).world_to_pixel(wcs_of(own).pixel_to_world(x, y))
    np.testing.assert_allclose(own.places_in(other, y, x), [rows, columns], atol=1e-6)

    north, east = rows[33, 31] - rows[32, 32], columns[32, 32] - columns[33, 31]
    beam = transformed(Beam(3e-4, 1e-4, np.pi / 4), own.distortion_in(other))
    assert np.sin(beam.angle - np.arctan2(east, north)) == pytest.approx(0, abs=1e-3)
    assert (beam.major, beam.minor) == pytest.approx((3e-4, 1e-4), rel=1e-3)
