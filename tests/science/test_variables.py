import numpy as np
import pytest

from skyfacet.science.calibration.gains.chain import towards
from skyfacet.science.calibration.samples import SAMPLE, phasors
from skyfacet.science.transients.variables import clear_changes

PLACES = np.array([[0.01, 0], [0.0102, 0], [-0.004, 0.006]])
RAMP = np.linspace(-1, 1, 16)


def changes_of(curve: np.ndarray, has_flare: bool = True) -> np.ndarray:
    """The first place has this flux in each dump, and the second is within its beam."""
    dice, samples = np.random.default_rng(1), np.zeros(500 * len(curve), SAMPLE)
    samples["uvw"], samples["weight"] = 500 * dice.normal(size=(len(samples), 3)), 1
    samples["time"] = np.arange(len(curve)).repeat(500)
    samples["value"] = curve.repeat(500) * phasors(samples["uvw"] @ towards(*PLACES[0]))
    samples["value"] += dice.normal(size=(len(samples), 2)) @ [0.3, 0.3j]
    return clear_changes(samples, PLACES, has_flare)


def test_a_change_is_measured_and_is_not_its_neighbours():
    assert changes_of(RAMP) == pytest.approx([RAMP.std(), 0, 0], rel=0.03)


def test_a_flare_that_its_own_search_has_missed_is_a_change():
    assert changes_of(3.0 * (RAMP == 1), has_flare=False)[0] > 0.7


@pytest.mark.parametrize(
    "curve",
    [np.ones(16), 1j * RAMP, 3.0 * (RAMP == 1), RAMP[::4], RAMP[:0]],
    ids=["steady", "errors of phase", "a flare", "four dumps", "no data"],
)
def test_nothing_else_passes_for_a_change(curve):
    assert not changes_of(curve).any()
