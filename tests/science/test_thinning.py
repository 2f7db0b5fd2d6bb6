import numpy as np
import pytest

from skyfacet.science.calibration.thinning import choose_thinned_chunks, thermal_noise

GROUPS = 50


@pytest.mark.parametrize(
    ("bands", "antennas", "most", "factor"),
    [
        ([(0, 23)], 2000, 64, 24),
        ([(0, 23)], 27, 64, 12),
        ([(0, 23)], 27, 6, 6),
        ([(0, 23), (0, 11), (12, 23)], 2000, 64, 12),
        ([(0, 3), (4, 23), (90, 99)], 2000, 64, 4),
        ([(0, 0.4), (0.5, 0.9), (1, 23)], 27, 64, 1),
    ],
)
def test_every_group_stays_in_every_band_and_every_block_is_sampled(bands, antennas, most, factor):
    blocks = np.arange(24.0)[::-1]
    kept = choose_thinned_chunks(np.tile(blocks, GROUPS), bands, antennas, most).reshape(GROUPS, -1)
    assert kept.sum() == kept.size / factor
    assert kept.any(axis=0).all()
    for low, high in bands:
        inside = (low <= blocks) & (blocks <= high)
        assert kept[:, inside].any(axis=1).all() == inside.any()


@pytest.mark.parametrize("errors", [0, 0.6, 9])
def test_errors_that_do_not_average_down_are_not_taken_for_thermal_noise(errors):
    assert thermal_noise(np.hypot(4, errors), np.hypot(1, errors), 16) == pytest.approx(1)
