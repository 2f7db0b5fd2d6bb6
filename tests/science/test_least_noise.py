"""The noise that an image has at the least, however deeply it was cleaned."""

import numpy as np
import pytest

from skyfacet.data.sky import Beam
from skyfacet.science.common_beam import smoothed, smoothed_noise
from skyfacet.science.noise_map import CleaningDepth, least_noise, least_noise_in

SHALLOW = [CleaningDepth(5.0, 40.0), CleaningDepth(1.5, 8.0), CleaningDepth(1.1, 4.0)]
DEEP = [*SHALLOW, CleaningDepth(1.0, 1.0), CleaningDepth(0.45, 0.45)]


def test_a_shallow_clean_is_believed_whatever_the_thermal_noise_seems_to_be():
    assert least_noise(SHALLOW, 1.0, 3.0) == 0


@pytest.mark.parametrize(("thermal", "least"), [(0.98, 0.98), (3.0, 1.0)])
def test_a_deep_one_has_the_thermal_noise_but_no_more_than_it_had_before(thermal, least):
    assert least_noise(DEEP, 0.2, thermal) == least


def test_with_no_thermal_noise_it_is_the_restored_images_own():
    crowded = [CleaningDepth(50.0, 60.0), CleaningDepth(25.0, 100.0), *DEEP]
    assert least_noise(crowded, 0.95, None) == 0.95


def test_a_model_that_was_given_may_have_been_deep():
    assert least_noise([], 0.2, 1.0, goes_on=True) == 1


def test_a_run_of_format_4_has_only_its_thermal_noise():
    steps = [{"thermal_noise": 3.0}, {"thermal_noise": 2.0}, {"noise": 0.5}]
    assert (least_noise_in(steps), least_noise_in([*steps, {"least_noise": 0.0}])) == (2, 0)


def test_smoothing_changes_it_as_it_does_noise_that_has_the_beams_correlation():
    own, wanted = Beam(6.0, 4.0, 0.3), Beam(9.0, 8.0, 1.0)
    white = np.random.default_rng(0).normal(size=(1024, 1024))
    noise = smoothed(white, Beam(1e-3, 1e-3, 0), Beam(6 / 2**0.5, 4 / 2**0.5, 0.3), 1.0)
    found = smoothed(noise, own, wanted, 1.0).std() / noise.std()
    assert found == pytest.approx(smoothed_noise(own, wanted), rel=0.03)
