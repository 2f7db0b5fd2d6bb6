import math

import numpy as np
import pytest

from skyfacet.data.sky import Beam
from skyfacet.science.deconvolution.beam import fit_beam
from tests.support.weighted import gaussian


@pytest.mark.parametrize("beam", [Beam(5, 3, 0.4), Beam(2.2, 1.1, -1.2), Beam(60, 8, 1.5)])
def test_a_gaussian_gives_its_own_shape(beam: Beam) -> None:
    found = fit_beam(gaussian(beam, 128), 2.0)
    assert (found.major / 2, found.minor / 2) == pytest.approx((beam.major, beam.minor), rel=1e-6)
    assert found.angle == pytest.approx(beam.angle, abs=1e-6)


@pytest.mark.parametrize("psf", [np.ones((32, 32)), np.pad([[1.0]], (16, 15)), np.eye(32)])
def test_a_psf_with_no_proper_lobe_still_gives_a_beam(psf: np.ndarray) -> None:
    beam = fit_beam(psf, 1.0)
    assert 0 < beam.minor <= beam.major <= 32
    assert abs(beam.angle) <= math.pi / 2


@pytest.mark.parametrize("short_weight", [0, 50])
@pytest.mark.parametrize("seed", range(5))
def test_a_few_baselines_give_a_beam_of_their_own_resolution(seed: int, short_weight: int) -> None:
    """As in VLBI, where two dishes on one site may outweigh all the long baselines."""
    random = np.random.default_rng(seed)
    directions = np.arange(4) * np.pi / 4 + random.uniform(0, 0.6, 4)
    turns_per_pixel = random.uniform(0.08, 0.2, 4) * np.exp(1j * directions)
    y, x = np.mgrid[-128:128, -128:128]
    fringes = sum(np.cos(2 * np.pi * (uv.real * x + uv.imag * y)) for uv in turns_per_pixel)
    beam = fit_beam((fringes + short_weight) / (4 + short_weight), 1.0)
    assert 1.5 < beam.minor <= beam.major < 8
