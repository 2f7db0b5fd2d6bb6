import pytest
from astropy import units

from skyfacet.cli import parsing
from skyfacet.errors import BadInputError


@pytest.mark.parametrize(
    ("text", "meaning"),
    [
        ("2.5asec", 2.5 * units.arcsec),
        ("2.5 arcsec", 2.5 * units.arcsec),
        (".5amin", 0.5 * units.arcmin),
        ("3arcmin", 3 * units.arcmin),
        ("1e-2deg", 0.01 * units.deg),
        ("40mas", 40 * units.mas),
        ("40masec", 40 * units.mas),
        ("1e-5rad", 1e-5 * units.rad),
        ("2degree", 2 * units.deg),
        ("7urad", 7 * units.urad),
    ],
)
def test_angles(text, meaning):
    radians = meaning.to_value(units.rad)
    assert parsing.angle(text) == pytest.approx(radians, rel=1e-14, abs=0)
    assert parsing.angle(parsing.angle_text(radians)) == pytest.approx(radians, rel=1e-14, abs=0)


@pytest.mark.parametrize("text", ["", "2.5", "asec", "3m", "1,5asec", "[1, 2] deg"])
def test_what_is_not_an_angle(text):
    with pytest.raises(BadInputError):
        parsing.angle(text)
