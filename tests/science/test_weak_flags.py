"""Which antennas a refinement flags as weak, where no one interval can tell."""

import numpy as np
import pytest

from skyfacet.science.calibration import Flag
from skyfacet.science.calibration.refinement.flags import new_flags
from skyfacet.science.calibration.refinement.newton import Step

SHAPE = 400, 8


@pytest.mark.parametrize("noise", [0.05, 1], ids=["mostly misfit", "all noise"])
@pytest.mark.parametrize(("gain", "weight"), [(1, 2), (1, 40), (0, 40)])
def test_an_antenna_of_little_weight_is_weak_only_if_its_signal_is(noise, gain, weight):
    weights = np.broadcast_to(np.where(np.arange(SHAPE[1]), 200.0, weight), SHAPE)
    draws = np.random.default_rng(0).normal(size=(*SHAPE, 3, 2)) @ [1, 1j]
    linear = noise * draws / np.sqrt(weights)[..., None]
    linear[:, 0, 0] += gain - 1
    precisions, signals = weights[..., None, None] * np.eye(3), abs(1 + linear[..., 0]) ** 2
    step = Step(linear, precisions, 1, np.ones(SHAPE[0]), 0, 1, weights, weights * signals)
    flags = new_flags(step, np.zeros(SHAPE), np.zeros(SHAPE, np.uint8), np.ones(SHAPE))
    assert (flags[:, 0] == Flag.WEAK).mean() == pytest.approx(1 - gain, abs=0.02)
    assert not flags[:, 1:].any()
