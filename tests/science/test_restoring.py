import numpy as np
import pytest

from skyfacet.data.sky import Beam
from skyfacet.science.deconvolution.minor_cycles import BoxImages, CleaningBox
from skyfacet.science.deconvolution.restoring import find_sources, restore

SIDE, WIDTH, NOISE = 64, 5.0, 1e-4


def test_noise_that_was_cleaned_beside_a_bright_source_is_no_source():
    model = np.zeros((SIDE, SIDE), np.float32)
    model[30, 30], model[30, 37], model[10, 50] = 1, NOISE, 10 * NOISE
    box = CleaningBox.around((slice(0, SIDE), slice(0, SIDE)), SIDE)
    scene = BoxImages(box, np.zeros_like(model), model, None, WIDTH)
    restored = restore(scene, Beam(WIDTH, WIDTH, 0), 1.0)
    assert restored[30, 37] > 10 * NOISE
    assert sorted(find_sources(scene, restored, NOISE)["flux"]) == pytest.approx([10 * NOISE, 1])
