"""Source lists are drawn as images that have the sources' own visibilities, by direct sum."""

import math

import numpy as np
import pytest
from astropy import units
from astropy.coordinates import SkyCoord

from skyfacet import reference
from skyfacet.data.sky import SPEED_OF_LIGHT, Pointing
from skyfacet.errors import BadInputError
from skyfacet.formats.rendering import DrawnSources, geometry_for
from skyfacet.formats.source_lists import read_source_list

POINTING = Pointing(0.01, -1.2, 1.2e9, 8e8)
CENTRE = SkyCoord(*POINTING.direction, unit="rad")
FREQUENCIES = np.linspace(8e8, 1.6e9, 5)
UVW = np.random.default_rng(0).uniform(-100, 100, (300, 3))
LONGEST = np.linalg.norm(UVW, axis=1).max() * FREQUENCIES[-1] / SPEED_OF_LIGHT
HEADER = (
    "# (Name, Type, Ra, Dec, I, SpectralIndex, LogarithmicSI, ReferenceFrequency='1e9', MajorAxis, "
    "MinorAxis, Orientation, OrientationIsAbsolute) = format\n"
)


def sources_of(tmp_path, *lines):
    (tmp_path / "list.txt").write_text(HEADER + "\n".join(lines))
    return read_source_list(tmp_path / "list.txt")


def drawn_visibilities(sources):
    """Draw the model in four uneven regions, and predict it with the reference."""
    geometry = geometry_for(sources, POINTING, LONGEST)
    model, size = DrawnSources(sources, geometry, POINTING), geometry.size
    planes = np.zeros((model.terms.count if model.terms else 1, size, size))
    for y, x in np.ndindex(2, 2):
        region = [(slice(0, 37), slice(37, size))[each] for each in (y, x)]
        if (pixels := model.read(*region)) is not None:
            planes[:, *region] = pixels
    powers = model.terms.powers(FREQUENCIES) if model.terms else [1]
    each = (reference.predict(UVW, FREQUENCIES, plane, geometry.pixel) for plane in planes)
    return sum(values * factors for values, factors in zip(each, powers, strict=True))


def visibilities_of(places, fluxes):
    """[row, channel], given a SkyCoord and [point, channel] fluxes."""
    n, l, m = places.transform_to(CENTRE.skyoffset_frame()).cartesian.xyz.value
    turns = (UVW @ [l, m, n - 1])[..., None] * FREQUENCIES / SPEED_OF_LIGHT
    return (np.exp(2j * np.pi * turns) * fluxes).sum(axis=1)


def test_points_between_pixels_keep_their_phases_and_spectra(tmp_path):
    sources = sources_of(
        tmp_path,
        "a,POINT,23:10:05.125,-66.30.15.5,2.5,[-0.7,0.2],true,,,,",
        "b,POINT,-00:20:00,-70.00.01,-1,[0.5,3],false,1.3e9",
        "c, point, 21.5deg, -1.1rad, 0.75",
    )
    ras, decs = ["23h10m05.125s", "23h40m", "21.5d"], ["-66d30m15.5s", "-70d00m01s", "-1.1rad"]
    x, offset = FREQUENCIES / 1e9, FREQUENCIES / 1.3e9 - 1
    fluxes = [2.5 * x ** (-0.7 + 0.2 * np.log10(x)), -1 + 0.5 * offset + 3 * offset**2, 0.75 * x**0]
    exact = visibilities_of(SkyCoord(ras, decs), fluxes)
    assert reference.error(drawn_visibilities(sources), exact) < 3e-7


@pytest.mark.parametrize(("major", "minor"), [(100, 30), (900, 0), (900, 700), (1500, 200)])
def test_a_gaussian_of_any_width_has_the_visibilities_of_its_points(tmp_path, major, minor):
    """Pixels are about 90 arcseconds. The source is so far east that its north is not ours."""
    sources = sources_of(tmp_path, f"g,GAUSSIAN,6deg,-68.7deg,1,,,,{major},{minor},25,true")
    nodes, weights = np.polynomial.hermite_e.hermegauss(120)
    along, across = np.meshgrid(nodes * major, nodes * minor)
    offsets = (along + 1j * across).ravel() / math.sqrt(8 * math.log(2))
    fluxes = np.outer(weights, weights).ravel() / weights.sum() ** 2
    kept = fluxes > 1e-12
    angles, distances = (25 + np.angle(offsets[kept], deg=True)) * units.deg, np.abs(offsets[kept])
    places = SkyCoord(6, -68.7, unit="deg").directional_offset_by(angles, distances * units.arcsec)
    exact = visibilities_of(places, fluxes[kept, None])
    # The image's Gaussian lies on the tangent plane, which is tilted by 2 degrees from the sky's.
    assert reference.error(drawn_visibilities(sources), exact) < 1e-3


@pytest.mark.parametrize(
    ("line", "message"),
    [
        ("a,SHAPELET,0deg,0deg,1", "Line 2 .* neither POINT"),
        ("a,POINT,12.5,30.1,1", "Ra and Dec"),
        ("a,POINT,0deg,-70deg,nan", "the number nan"),
        ("a,POINT,0deg,-70deg,1,[1],,0", "no ReferenceFrequency"),
        ("", "no sources"),
        ("behind,POINT,0deg,70deg,1", "behind is too far"),
    ],
)
def test_a_list_that_cannot_be_drawn_is_refused(tmp_path, line, message):
    with pytest.raises(BadInputError, match=message):
        geometry_for(sources_of(tmp_path, line), POINTING, LONGEST)
