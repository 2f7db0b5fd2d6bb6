import numpy as np
import pytest
from scipy import signal

from skyfacet.science.minor_cycles import Box, Scene
from skyfacet.science.restoring import beam_pixels, restore
from skyfacet.sky import Beam

SIDE = 200
BEAM = Beam(3.0, 2.0, 0.4)


@pytest.mark.parametrize("components", [0, 1, 12, 3000])
def test_restoring_only_near_components_is_the_whole_convolution(components):
    random = np.random.default_rng(components)
    residual = random.normal(size=(SIDE, SIDE)).astype(np.float32)
    model = np.zeros_like(residual)
    model[*random.integers(SIDE, size=(2, components))] = random.normal(0, 100, components)
    model[0, -1] = components
    box = Box.around((slice(0, SIDE), slice(0, SIDE)), SIDE)
    expected = residual + signal.convolve2d(model, beam_pixels(BEAM, 1.0), "same")
    restored = restore(Scene(box, residual, model, None, beam=2.5), BEAM, 1.0)
    assert np.abs(restored - expected).max() < 1e-6 * np.abs(expected).max()
