"""A beam cube is read as the power in Stokes I that it describes, or is refused."""

import numpy as np
import pytest
from astropy.io import fits

from skyfacet.errors import BadInputError
from skyfacet.formats.beam_cube import read_beam_cube

DEGREES, HERTZ = np.linspace(-1, 1, 81), np.linspace(1e9, 1.6e9, 4)
L, M = np.meshgrid(DEGREES, DEGREES)
SKY, FREQ = [("L", DEGREES), ("M", DEGREES)], ("FREQ", HERTZ)
UNEVEN = 1e9 * np.array([1.0, 1.02, 1.4, 1.6])


def power(l=L, m=M, hertz=HERTZ):
    """A lopsided beam, as [frequency, m, l], whose width is not in proportion to wavelength."""
    return np.exp(-((l - 0.1) ** 2 + 2 * (m + 0.05) ** 2) * (hertz[:, None, None] / 1e9) ** 4)


def read(path, values, axes=(*SKY, FREQ), **keywords):
    header = fits.Header(keywords)
    for n, (name, along) in enumerate(axes, 1):
        header.update({f"CTYPE{n}": name, f"CRPIX{n}": 1, f"CRVAL{n}": along[0]})
        header[f"CDELT{n}"] = along[1] - along[0]
    fits.writeto(path, values, header)
    return read_beam_cube(path)


READ = {
    "plain": {"values": power()},
    "uneven planes": {"values": power(hertz=UNEVEN), "axes": [*SKY, ("FREQ", UNEVEN)]}
    | {f"GFREQ{n}": each for n, each in enumerate(UNEVEN, 1)},
    "descending planes": {"values": power()[::-1], "axes": [*SKY, ("FREQ", HERTZ[::-1])]},
    "an axis that runs west": {"values": power(-L), "axes": [("-L", DEGREES), SKY[1], FREQ]},
    "an axis that runs south": {
        "values": power(m=-M),
        "axes": [("X", DEGREES), ("-Y", DEGREES), FREQ],
    },
    "a negative step": {"values": power(-L), "axes": [("L", -DEGREES), SKY[1], FREQ]},
    "per cent": {"values": 100 * power(), "BUNIT": "%"},
    "decibels": {"values": 10 * np.log10(power()), "BUNIT": "dB"},
    "Q before I": {
        "values": np.stack([power() / 9, power()]),
        "axes": [*SKY, FREQ, ("STOKES", [2, 1])],
    },
}


@pytest.mark.parametrize("form", READ)
def test_a_recognised_cube_gives_its_power(tmp_path, form):
    l, m = np.array([[0.3, -0.4, 0.0], [0.2, 0.1, -0.5]])
    found = read(tmp_path / "beam.fits", **READ[form])(*np.radians([l, m]), 1.4e9)
    assert found == pytest.approx(power(l, m, np.array([1.4e9])).ravel(), rel=2e-3)


JONES = np.sqrt(power())[:, None, None] * np.eye(2)[:, :, None, None]
REFUSED = {
    "Jones matrices": ("no plane of Stokes I", JONES, [*SKY, ("V", [0, 1]), ("H", [0, 1]), FREQ]),
    "XX and YY": (
        "no plane of Stokes I",
        np.stack([power()] * 2),
        [*SKY, FREQ, ("STOKES", [-5, -6])],
    ),
    "azimuth and zenith angle": (
        "regrid",
        power(),
        [("AZIMUTH", DEGREES), ("ZENANGLE", DEGREES), FREQ],
    ),
    "exchanged axes": ("regrid", power(), [*SKY[::-1], FREQ]),
    "half the power": ("scale each plane", power() / 2),
    "a fading band": ("scale each plane", power() * np.linspace(1, 0.8, 4)[:, None, None]),
    "half a picture": (
        "scale each plane",
        power() / 2,
        [("RA---SIN", DEGREES), ("DEC--SIN", DEGREES), FREQ],
    ),
    "unlabelled per cent": ("BUNIT", 100 * power()),
    "unlabelled decibels": ("BUNIT", 10 * np.log10(power())),
}


@pytest.mark.parametrize("form", REFUSED)
def test_any_other_cube_is_refused(tmp_path, form):
    message, *cube = REFUSED[form]
    with pytest.raises(BadInputError, match=message):
        read(tmp_path / "beam.fits", *cube)


@pytest.mark.parametrize(("name", "unit"), [("beam_xx_re.fits", ""), ("beam.fits", "Voltage")])
def test_a_voltage_is_not_taken_for_a_power(tmp_path, name, unit):
    with pytest.raises(BadInputError, match="holds voltages"):
        read(tmp_path / name, np.sqrt(power()), BUNIT=unit)


@pytest.mark.parametrize("blank", [0, np.nan])
def test_a_flagged_channels_plane_is_passed_over(tmp_path, blank):
    values = power()
    values[1] = blank
    beam, peak = read(tmp_path / "beam.fits", values), np.radians([[0.1], [-0.05]])
    for hertz in (1.15e9, 1.2e9):
        assert beam(*peak, hertz) == pytest.approx(1, abs=0.01)
