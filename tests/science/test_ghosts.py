"""The allowance for false peaks leaves the judge of a self-calibration able to see a real loss."""

import numpy as np
import pytest

from skyfacet.science.calibration.judge import MAX_FLUX_LOST
from skyfacet.science.calibration.safeguards import (
    ModelPeak,
    SourceSums,
    ghost_share,
    model_vouches,
)

PEAKS = np.array([1.0, 0.25])


def test_phases_of_many_turns_make_the_ghosts_of_random_ones():
    wild, random = (ghost_share({"phase_rms": each, "antennas": 16}) for each in (1e6, 180))
    assert wild == random


@pytest.mark.parametrize(
    ("degrees", "antennas", "kept", "is_seen"),
    [
        (40, 8, [1, 0], False),
        (40, 64, [1, 0], True),
        (10, 8, [1, 0], True),
        (100, 4, [0.9, 1], True),
    ],
    ids=["a ghost", "many antennas", "slight errors", "the brightest"],
)
def test_only_a_peak_that_the_errors_could_make_may_be_lost(degrees, antennas, kept, is_seen):
    ghosts = ghost_share({"phase_rms": degrees, "antennas": antennas})
    lost = SourceSums.shares([SourceSums.of(PEAKS, PEAKS * kept, 1e-3, ghosts)])["flux_lost"]
    assert (lost > MAX_FLUX_LOST) == is_seen


@pytest.mark.parametrize(
    ("given", "kept", "vouches"),
    [(1, 1.1, True), (-1, 0.09, False), (-1, 1.1, False), (0.01, 0, False)],
    ids=["true", "negated and emptied", "negated", "faint and emptied"],
)
def test_a_model_vouches_only_for_an_image_that_has_its_sources(given, kept, vouches):
    sky = np.zeros((9, 9))
    sky[(1, 4, 7), (2, 7, 3)] = 1, 0.3, 0.1
    peaks = ModelPeak.brightest(given * sky + 1e-4 * np.eye(9), kept * sky, sky, np.s_[:, :])
    assert model_vouches(ModelPeak.figures(peaks, 1e-3)) == vouches
