"""Which of a sample of outliers are spared as sky."""

import numpy as np
import pytest
import scipy

from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry
from skyfacet.science.calibration.gains.chain import towards
from skyfacet.science.calibration.gains.directions import Transient
from skyfacet.science.calibration.residuals.outliers import spared_limits
from skyfacet.science.calibration.samples import SAMPLE
from skyfacet.science.calibration.sources.coarse_images import coarse_image
from skyfacet.science.transients.sky_among_outliers import Circumstances, find_sky, noise_of
from skyfacet.science.transients.transmitters import evidence

IMAGE = ImageGeometry(128, 5e-5)
SHAPE = DUMPS, BASELINES, CHANNELS = 12, 120, 16
PAIRS = np.transpose(np.tril_indices(16, -1))  # of which the first 15 join six antennas
LINE, FLARE = np.s_[:, :, 5], np.s_[7]


class Observed:
    """Residuals of 0.1 Jy of noise, in [dump, baseline, channel] arrays."""

    def __init__(self, seed: int, copies: int = 1) -> None:
        self.dice, self.samples = np.random.default_rng(seed), np.zeros(SHAPE, SAMPLE)
        metres = self.dice.uniform(-800, 800, (DUMPS, BASELINES // copies, 1, 3)) * [1, 1, 0.1]
        frequencies = np.linspace(1.4e9, 1.45e9, CHANNELS)
        self.samples["uvw"] = metres.repeat(copies, 1) * frequencies[:, None] / SPEED_OF_LIGHT
        self.samples["time"], self.samples["frequency"] = np.indices(SHAPE)[0], frequencies
        self.samples["value"] = self.dice.normal(size=(*SHAPE, 2)) @ [0.1, 0.1j]
        self.samples["weight"], self.samples["antennas"] = 1, PAIRS[:, None]

    def add_sky(self, where, flux: float, x: float = 20, y: float = -31) -> None:
        turns = self.samples["uvw"][where] @ towards(x * IMAGE.pixel, y * IMAGE.pixel)
        self.samples["value"][where] += flux * np.exp(2j * np.pi * turns)

    def add_bursts(self, jy: float) -> np.ndarray:
        """Hit some rows, a whole dump and a whole channel, with one phase in each row."""
        hit = (self.dice.random((DUMPS, BASELINES, 1)) < 0.03).repeat(CHANNELS, 2)
        hit[2] = hit[:, :, 11] = True
        phases = self.dice.random((DUMPS, BASELINES, 1))
        self.samples["value"] += jy * hit * np.exp(2j * np.pi * phases)
        return hit

    def add_transmitter(self, where, jy: float, steady: bool = False) -> None:
        """Give each antenna a phase, which is new in each dump unless it is steady."""
        voltages = np.exp(2j * np.pi * self.dice.random((1 if steady else DUMPS, 16, 1)))
        heard = voltages[:, PAIRS[:, 0]] * voltages[:, PAIRS[:, 1]].conj()
        self.samples["value"][where] += jy * np.broadcast_to(heard, SHAPE)[where]

    def spared(self, *surveyed: Transient, **known) -> np.ndarray:
        sizes = np.abs(self.samples["value"])
        self.samples["run"]["value"], self.samples["run"]["weight"] = self.samples["value"], 1
        found = find_sky(
            self.samples[sizes > 0.4], IMAGE, coarse_image, surveyed, Circumstances(**known)
        )
        self.is_in_doubt, self.found = found.is_in_doubt, found
        return sizes < spared_limits(found.spared, self.samples["time"], self.samples["frequency"])


@pytest.mark.parametrize("seed", range(3))
def test_interference_alone_is_not_spared(seed):
    data = Observed(seed)
    data.add_bursts(5)
    assert not data.spared().any()


@pytest.mark.parametrize("flux", [1, -1], ids=["emission", "absorption"])
@pytest.mark.parametrize("where", [LINE, FLARE], ids=["line", "flare"])
def test_sky_is_spared_and_louder_interference_upon_it_is_not(where, flux):
    data, sky = Observed(4), np.zeros(SHAPE, bool)
    data.add_sky(where, flux)
    sky[where], hit = True, data.add_bursts(30)
    np.testing.assert_array_equal(data.spared(), sky & ~hit)


@pytest.mark.parametrize("steady", [False, True], ids=["wandering", "steady"])
@pytest.mark.parametrize(
    "where", [np.s_[:, :, 9], np.s_[2:6, :, 9], np.s_[3], np.s_[1:4, :, 8:]], ids=str
)
def test_a_transmitter_is_not_spared_and_a_line_beside_it_is(where, steady):
    data, hit = Observed(11), np.zeros(SHAPE, bool)
    data.add_transmitter(where, 5, steady)
    hit[where] = True
    assert not data.spared().any()
    data.add_sky(LINE, 1)
    assert data.spared()[LINE][~hit[LINE]].all() and not data.spared()[hit].any()


def test_a_far_source_whose_grating_lobe_crosses_the_image_is_not_spared():
    data = Observed(12)
    places = data.samples["uvw"][:, :16] / 2  # of the antennas, so that the baselines close
    data.samples["uvw"] = places[:, PAIRS[:, 0]] - places[:, PAIRS[:, 1]]
    for dump in range(3, 8):
        data.add_sky(np.s_[dump, :, 9], 5, 20 * dump - 100, 0)
    assert not data.spared().any()


def test_a_source_that_wrong_gains_have_dimmed_is_no_absorption():
    data = Observed(13)
    phases = data.dice.normal(size=(DUMPS, 16, 1))
    errors = np.exp(1j * (phases[:, PAIRS[:, 0]] - phases[:, PAIRS[:, 1]]))
    data.add_sky(np.s_[2:5], 3 * (errors[2:5] - 1))
    assert not data.spared().any()


def test_faint_sky_beneath_equal_bursts_does_not_vouch_for_them():
    """A model that holds a line's mean leaves it negative in the other channels."""
    data = Observed(8)
    data.add_sky(LINE, 2.2)
    data.add_sky(np.s_[:], -0.2)
    hit = data.add_bursts(30)
    assert not data.spared()[hit].any()


def test_a_channel_that_no_one_point_explains_is_spared():
    data = Observed(5)
    for x, y in data.dice.uniform(-50, 50, (12, 2)):
        data.add_sky(LINE, 1, x, y)
    hit, spared = data.add_bursts(100), data.spared()
    assert spared[LINE][~hit[LINE]].mean() > 0.99 and not spared[hit].any()


def test_redundant_baselines_each_vouch_for_a_flare():
    data = Observed(6, copies=30)
    data.add_sky(FLARE, 1)
    assert data.spared()[FLARE].all()


def test_what_the_survey_found_is_spared_though_its_phases_are_lost():
    data = Observed(7)
    data.samples["value"][FLARE] += np.exp(2j * np.pi * data.dice.random((BASELINES, 1)))
    assert not data.spared().any()
    assert data.spared(Transient(0, 0, "time", (6.5, 7.5), (1.0,)))[FLARE].all()


@pytest.mark.parametrize("rate", [1, 0.3])
def test_the_noise_of_bursts_allows_for_their_channels_adding_up(rate):
    data = Observed(10)
    data.samples["value"] = np.exp(2j * np.pi * data.dice.random((DUMPS, BASELINES, 1)))
    drawn = data.samples[data.dice.random(SHAPE) < rate]
    assert noise_of(drawn, rate) == pytest.approx(
        CHANNELS * (DUMPS * BASELINES / 2) ** 0.5, rel=0.05
    )


def test_the_noise_of_a_steady_transmitter_allows_for_its_dumps_adding_up():
    data = Observed(14)
    data.add_transmitter(LINE, 100, steady=True)
    found = noise_of(data.samples[LINE].ravel(), 1)
    assert found == pytest.approx(100 * DUMPS * (BASELINES / 2) ** 0.5, rel=0.05)


def test_the_evidence_is_the_bound_on_the_chance_of_random_phases():
    means, k = np.linspace(0, 0.99, 30), np.linspace(0, 100, 10_001)
    best = (np.outer(means, k) - np.log(scipy.special.i0(k))).max(axis=1)
    assert evidence(10 * means, np.full(30, 10.0)) == pytest.approx(10 * best, rel=0.01, abs=1e-9)


@pytest.mark.parametrize(("degrees", "is_in_doubt"), [(5, False), (45, True)])
def test_a_flare_on_few_baselines_is_in_doubt_without_good_gains(degrees, is_in_doubt):
    """Six antennas have 15, and a transmitter's phases fit some place as well as wrong gains."""
    data, rows = Observed(9), np.s_[7, :15]
    phases, (first, second) = np.radians(degrees) * data.dice.normal(size=6), PAIRS[:15].T
    data.add_sky(rows, 5)
    data.samples["value"][rows] *= np.exp(1j * (phases[first] - phases[second]))[:, None]
    assert data.spared()[rows].all() and data.is_in_doubt == is_in_doubt


def with_flare(
    seed: int, antennas: int, degrees: float, steady: float = 0
) -> tuple[Observed, tuple]:
    """Give dump 7 of some antennas a flare, with phases that any steady source does not share."""
    data, own = Observed(seed), PAIRS.max(axis=1) < antennas
    phases, (first, second) = np.radians(degrees) * data.dice.normal(size=16), PAIRS[own].T
    data.add_sky((7, own), 5)
    data.samples["value"][7, own] *= np.exp(1j * (phases[first] - phases[second]))[:, None]
    data.samples["run"]["model"] = steady
    return data, (7, own)


def test_a_transmitter_at_other_times_is_no_part_of_a_flare():
    data, flare = with_flare(1, 12, 20)
    data.samples["value"][np.arange(DUMPS) != 7] = 0  # so no bin lies between them
    data.add_transmitter(np.s_[:3], 5)
    spared = data.spared(dump_seconds=1)
    assert spared[flare].all() and not spared[:3].any()


def test_a_flare_with_phases_of_its_own_is_kept_in_doubt():
    data, flare = with_flare(2, 12, 30, steady=1)
    assert data.spared()[flare].all() and data.is_in_doubt


def test_a_flare_is_kept_in_doubt_beside_a_model_that_cannot_judge_it():
    data, flare = with_flare(2, 12, 28)
    assert data.spared(model_has_them=True)[flare].all() and data.is_in_doubt


def test_a_flare_that_a_better_model_has_spared_stays_spared():
    (corrected, _), (data, flare) = with_flare(3, 12, 5), with_flare(3, 12, 80)
    corrected.spared()
    assert not data.spared()[flare].any()
    assert data.spared(judged=corrected.found.spared)[flare].all()


def test_a_burst_with_worse_phases_than_the_gains_is_left_out_but_not_in_silence():
    data, flare = with_flare(4, 10, 50)
    assert not data.spared()[flare].any() and data.found.may_lack_flare
    assert data.spared(coherence=0.5)[flare].all() and data.is_in_doubt
