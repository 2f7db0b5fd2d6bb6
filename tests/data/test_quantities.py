import subprocess
import sys

import pytest
from astropy import units

from skyfacet.client.wording import weighting
from skyfacet.data import quantities
from skyfacet.data.quantities import age, angle, duration, flux, frequency, length, wavelengths
from skyfacet.errors import BadInputError
from skyfacet.science.weighting import Weighting

FOREIGN = {"asec": "arcsec", "amin": "arcmin", "masec": "mas", "sec": "s", "w": "week"}


@pytest.mark.parametrize("dimension", [angle, frequency, age, flux, length])
def test_the_listed_spellings_mean_what_astropy_says(dimension):
    for spelling in filter(None, dimension.spellings):
        meaning = 2.5 * units.Unit(FOREIGN.get(spelling, spelling).removesuffix("/beam"))
        true = pytest.approx(meaning.to_value(dimension.unit), rel=1e-14, abs=0)
        assert dimension(f"2.5{spelling}") == dimension(f" .25e1 {spelling}") == true
        assert dimension(meaning) == true
        assert dimension(dimension.text(dimension(meaning), spelling)) == true


def test_other_units_and_bare_numbers():
    assert angle("7urad") == pytest.approx(7e-6)
    assert (duration("250ms"), duration("30"), duration(0.5)) == (0.25, 30, 0.5)
    assert (wavelengths("2klambda"), wavelengths("100")) == (2000, 100)
    assert flux(2 * units.mJy / units.beam) == 0.002
    assert quantities.byte_size("4GiB") == 2**32


@pytest.mark.parametrize(
    ("dimension", "written"),
    [
        *((angle, each) for each in ("", "2.5", 2.5, "asec", "3m", "1,5asec", "[1, 2] deg")),
        (angle, [1, 2] * units.deg),
        (angle, 3 * units.m),
        (frequency, "1400"),
        (age, "30"),
        (duration, "5m"),
        (duration, "nan"),
        (wavelengths, "3km"),
        (quantities.byte_size, "much"),
    ],
)
def test_what_is_refused(dimension, written):
    with pytest.raises(BadInputError, match="write it like"):
        dimension(written)


def test_a_uv_limit_is_in_wavelengths_or_in_metres():
    assert weighting(min_uv=50, max_uv=3 * units.km) == Weighting(min_uv=50, max_uvw_metres=3000)
    assert weighting(min_uv="5m", max_uv="2klambda") == Weighting(min_uvw_metres=5, max_uv=2000)


def test_the_command_reads_the_usual_units_without_astropy_or_numpy():
    program = """if True:
        import sys, skyfacet.cli
        from skyfacet.client import options, wording
        wording.weighting("uniform", "2amin", "50m", "2klambda")
        wording.selection(freq_range=("1.1GHz", "1250MHz"))
        options.Running.__metadata__[0].take({"checkpoint_seconds": "5min"})
        assert not {"astropy", "numpy"} & sys.modules.keys()
    """
    subprocess.run([sys.executable, "-c", program], check=True)
