"""Which shared changes of amplitude the common gains take, from what the parts of a sky ask."""

import numpy as np
import pytest

from skyfacet.science.transients.shared_amplitudes import without_changes_of_sky

ANTENNAS = 200
RAMP = np.linspace(-0.1, 0.1, 12)[:, None]
DRIFT = 0.05 * np.cos(np.linspace(0, 4 * np.pi, 12, endpoint=False) + np.pi / 6)[:, None]
SEEN = np.geomspace(1, 30, ANTENNAS)
ERRORS = 0.03 * np.random.default_rng(1).normal(size=(12, ANTENNAS))
ERRORS -= ERRORS.mean(axis=1, keepdims=True)


def taken(best: np.ndarray, *parts: tuple[np.ndarray, float]) -> np.ndarray:
    """Return what G has beyond the antennas' true `ERRORS`, as [interval, antenna].

    Args:
        best: What would fit the whole sky, likewise.
        parts: The change that each asks for, and the noise of its curve. The first is the rest.
    """
    dice, first_term = np.random.default_rng(2), np.eye(3)[0]

    def vote(change: np.ndarray, noise: float) -> tuple[np.ndarray, np.ndarray]:
        values = (ERRORS + change)[..., None] * first_term + noise * dice.normal(size=(12, 1, 3))
        return values, np.tile(np.eye(3) / (2 * ANTENNAS * noise**2), (12, ANTENNAS, 1, 1))

    found = without_changes_of_sky(*vote(best, 1e-4), [vote(*each) for each in parts], SEEN)
    return found[..., 0] - ERRORS


@pytest.mark.parametrize("lent", [-0.2, 0, 0.3, 0.65])
def test_the_gains_take_none_of_a_change_that_the_model_lends_to_other_parts(lent):
    assert taken(0.8 * RAMP, (lent * RAMP, 4e-4), (RAMP, 4e-4)).std() < 2e-3


def test_nor_do_the_antennas_that_see_little_else():
    assert taken(RAMP / SEEN**0.5, (0 * RAMP, 1e-3), (RAMP, 5e-4)).std() < 2e-3


@pytest.mark.parametrize("others", [[], [(0 * RAMP, 0.3)]], ids=["alone", "beside a faint one"])
def test_a_change_that_no_other_part_can_show_is_the_sources(others):
    assert taken(RAMP, (RAMP, 0.1), (RAMP, 5e-4), *others).std() < 2e-3


def test_a_true_drift_is_taken_as_exactly_as_the_brightest_source_shows_it():
    assert (taken(DRIFT, (DRIFT, 0.1), (DRIFT, 2e-4), (DRIFT, 0.01)) - DRIFT).std() < 5e-4


@pytest.mark.parametrize("noises", [(2e-4, 2e-3), (2e-3, 2e-4)], ids=["brighter", "fainter"])
def test_a_true_drift_is_taken_beside_a_variable_source(noises):
    parts = (DRIFT, 3e-3), (DRIFT + RAMP, noises[0]), (DRIFT, noises[1])
    assert (taken(DRIFT + RAMP / 2, *parts) - DRIFT).std() < 4e-3


@pytest.mark.parametrize("intervals", [[3], [3, 4]])
def test_an_antenna_that_is_mostly_flagged_does_not_rule_what_follows_a_step(intervals):
    step, first_term = 0.1 * np.sign(RAMP) + 1e-6 * RAMP, np.eye(3)[0]
    precisions = np.tile(np.eye(3) * 1e4, (12, ANTENNAS, 1, 1))
    precisions[np.delete(np.arange(12), intervals), -1] = 0
    steady, variable = (
        (each[..., None] * first_term, precisions) for each in (ERRORS, ERRORS + step)
    )
    found = without_changes_of_sky(*variable, [steady, variable], SEEN)
    assert (found[..., 0] - ERRORS).std() < 2e-3


def test_a_part_that_holds_only_a_flare_does_not_rule_the_other_intervals():
    dice, first_term = np.random.default_rng(3), np.eye(3)[0]

    def vote(noises: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        values = ERRORS[..., None] * first_term + noises * dice.normal(size=(12, 1, 3))
        return values, np.tile(
            np.eye(3) / (2 * ANTENNAS * noises[..., None] ** 2), (ANTENNAS, 1, 1)
        )

    flare, steady = np.full((12, 1, 1), 0.1), np.full((12, 1, 1), 3e-3)
    flare[4] = 1e-4
    found = without_changes_of_sky(*vote(steady), [vote(flare), vote(steady)], SEEN)
    assert (found[..., 0] - ERRORS).std() < 4e-3
