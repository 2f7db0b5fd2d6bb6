"""Peaks in an image of outliers whose noise rises towards the phase centre."""

import numpy as np
import pytest

from skyfacet.science.calibration.outlier_image import highest_clear_peak

WHOLE, QUARTER = np.s_[0:256, 0:256], np.s_[128:256, 0:128]


def interference() -> np.ndarray:
    radii = np.hypot(*np.indices((256, 256)) - 128)
    noise = np.random.default_rng(1).normal(size=radii.shape)
    return (noise * (1 + 3 * np.exp(-((radii / 40) ** 2)))).astype(np.float32)


@pytest.mark.parametrize("region", [WHOLE, QUARTER])
def test_the_loud_middle_has_no_clear_peak(region):
    pixels = interference()[region]
    assert np.abs(pixels).max() > 8 and highest_clear_peak(pixels, region, 256) == 0


@pytest.mark.parametrize("region", [WHOLE, QUARTER])
@pytest.mark.parametrize(("place", "height"), [((220, 30), 7), ((220, 30), -7), ((130, 126), 30)])
def test_a_source_is_judged_by_the_noise_at_its_own_radius(region, place, height):
    pixels = interference()
    pixels[place] = height
    assert highest_clear_peak(pixels[region], region, 256) == abs(height)
