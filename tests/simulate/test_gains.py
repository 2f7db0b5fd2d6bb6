import numpy as np
import pytest

from skyfacet.simulate import Simulation
from tests.support.gains import ERRORS

SMALL = {"antennas": 20, "channels": 100, "dumps": 5, "size": 128, "extended": 0}
RIPPLES = {"bandpass_phase": 10, "bandpass_amplitude": 0.05}


def test_gains_multiply_the_sky_and_leave_the_noise_alone():
    spoilt = Simulation("cored", 1, **SMALL, **ERRORS, **RIPPLES)
    plain, gains = Simulation("cored", 1, **SMALL), spoilt.gains()
    assert np.array_equal(plain.gains(), np.ones_like(gains))
    for own, dump, clean in zip(gains, spoilt.dumps(), plain.dumps(), strict=True):
        sky = plain.sky.visibilities(dump.uvw, plain.frequencies)
        factors = (own[:, dump.antenna1] * own[:, dump.antenna2].conj()).T
        expected = factors * sky + (clean.visibilities - sky)
        np.testing.assert_allclose(dump.visibilities, expected, rtol=1e-6, atol=1e-5)


def test_gains_have_the_stated_spread_and_time_scale():
    options = {"antennas": 500, "channels": 1, "dumps": 240, "size": 128, "gain_seconds": 600}
    logarithms = np.log(Simulation("standin", 2, **options, **ERRORS).gains()[:, 0])
    assert np.degrees(logarithms.imag.std()) == pytest.approx(30, rel=0.03)
    assert logarithms.real.std() == pytest.approx(0.1, rel=0.03)

    def correlation(minutes):
        return np.corrcoef(logarithms[minutes:].imag.ravel(), logarithms[:-minutes].imag.ravel())

    assert correlation(1)[0, 1] > 0.98
    assert abs(correlation(60)[0, 1]) < 0.4
