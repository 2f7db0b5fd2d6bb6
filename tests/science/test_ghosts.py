"""The allowance for false peaks leaves the judge of a self-calibration able to see a real loss."""

import numpy as np
import pytest

from skyfacet.science.calibration.judge import MAX_FLUX_LOST
from skyfacet.science.calibration.safeguards import (
    ModelPeak,
    SourceSums,
    ghost_share,
    model_confirms,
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


@pytest.mark.parametrize(
    ("calibrated", "uncalibrated", "vouches"),
    [
        ((1, 0.2, 0.05), (0.1, 1, 0.3), False),
        ((8, 1, 0.3), (5, 0.8, 0.25), True),
        ((11, 1.4, 0.42), (8, 1, 0.3), True),
        ((0.8, 0.1, 0.03), (0.1, 0.2, -0.1), True),
    ],
    ids=["moved onto a faded source", "true", "a faint model", "a bright model and speckle"],
)
def test_nor_for_gains_that_dim_the_sources_which_the_data_had(calibrated, uncalibrated, vouches):
    peaks = map(ModelPeak, (8, 1, 0.3), calibrated, uncalibrated)
    assert model_vouches(ModelPeak.figures(peaks, 1e-3)) == vouches


@pytest.mark.parametrize(("scale", "coherence"), [(10, 1), (1, 0.6), (0.3, 0.4)])
def test_nor_if_the_model_is_on_another_scale(scale, coherence):
    given, uncalibrated = scale * np.array([8, 1, 0.3]), coherence * np.array([0.1, 1, 0.3])
    peaks = map(ModelPeak, given, (1, 0.2, 0.05), uncalibrated)
    assert not model_vouches(ModelPeak.figures(peaks, 1e-3))


def beside_a_second_source(flux: float, offset: float, variance: float = 3) -> dict[str, float]:
    """Return the figures of an image whose second source is `offset` pixels from the model's."""

    def points(*sources):
        y, x = np.indices((32, 32))
        squares = ((f, (y - row) ** 2 + (x - at) ** 2) for row, at, f in sources)
        return sum(f * np.exp(-each / (2 * variance)) for f, each in squares)

    given, image = points((8, 8, 8), (22, 20, 0.5)), points((8, 8, 8), (22, 20 + offset, flux))
    return ModelPeak.figures(ModelPeak.brightest(given, image, 0 * image, np.s_[:, :]), 1e-3)


@pytest.mark.parametrize(("flux", "offset", "is_borne_out"), [(0.5, 0.4, True), (4, 3.5, False)])
def test_the_slopes_of_displaced_sources_do_not_bear_a_model_out(flux, offset, is_borne_out):
    """Their heights at the model's places are in about its proportions, as chance may have it."""
    found = beside_a_second_source(flux, offset)
    assert found["model_proportion"] > 0.9 and model_confirms(found) == is_borne_out


@pytest.mark.parametrize("offset", [0.4, 1, 1.5])
def test_a_model_whose_fainter_sources_are_a_pixel_out_vouches_for_its_gains(offset):
    assert model_vouches(beside_a_second_source(0.5, offset, variance=1.1))


MOVES_THE_SKY = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/a-faded-source-moves-the-sky.md"
)


@MOVES_THE_SKY
def test_one_whose_sources_are_far_out_does_not_though_no_image_without_gains_shows_them():
    assert not model_vouches(beside_a_second_source(4, 3.5))


@MOVES_THE_SKY
def test_nor_if_the_false_source_is_the_only_peak_of_the_model():
    assert not model_vouches(ModelPeak.figures([ModelPeak(30, 1, 0.02)], 1e-3))
