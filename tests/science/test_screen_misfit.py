"""The misfit of many antennas' screens, which is measured a batch at a time."""

from types import SimpleNamespace

import numpy as np
import pytest

from skyfacet.data.sky import ImageGeometry
from skyfacet.science.calibration.screens import misfit, modes


@pytest.mark.parametrize("antennas", [2, 30, 500])
def test_the_size_of_a_batch_changes_neither_misfit_nor_smoothing(antennas, monkeypatch):
    dice, field = np.random.default_rng(antennas), ImageGeometry(1000, 5e-5)
    sky = SimpleNamespace(places=dice.uniform(-0.025, 0.025, (40, 2)), spectra=dice.random((40, 1)))
    measure = misfit.Misfit(sky, field, (1e9, 1.3e9))
    screens = 0.1 * dice.standard_normal((antennas, len(modes.IS_PHASE)))
    smoothings = np.multiply.outer([0.5, 0], np.eye(screens.shape[1]))

    def measured(at_once: int) -> tuple[float, np.ndarray]:
        monkeypatch.setattr(misfit, "_AT_ONCE", at_once)
        return measure.of_baselines(screens), measure.bounded(screens, smoothings)

    (share, smoothed), (whole_share, whole_smoothed) = measured(7), measured(antennas)
    assert share == pytest.approx(whole_share, rel=1e-4) and share > misfit.MOST_MISFIT
    assert smoothed == pytest.approx(whole_smoothed, abs=1e-4)
