"""Whether one loud dump is a flare or a transmitter, by its beats with the steady sky."""

import numpy as np
import pytest

from skyfacet.data.sky import ImageGeometry
from skyfacet.science.calibration.gains.chain import towards
from skyfacet.science.calibration.samples import SAMPLE, phasors
from skyfacet.science.calibration.sources.coarse_images import coarse_image
from skyfacet.science.calibration.sources.pursuit import Pursuit
from skyfacet.science.transients.beats import Origin, origin_of

IMAGE = ImageGeometry(128, 5e-5)


def judged(antennas: int, is_flare: bool, steady: float = 2, spike: float = 0) -> Origin:
    """Judge a resolved burst of 10 Jy, under errors of 40 degrees and 10%, and 0.1 Jy of noise.

    A transmitter's phases are only 45 degrees from a place in the image, as its best peak's may be.
    """
    dice, (first, second) = np.random.default_rng(antennas), np.triu_indices(antennas, 1)
    samples, places = np.zeros((8, len(first)), SAMPLE), dice.uniform(-2e3, 2e3, (antennas, 3))
    samples["frequency"], samples["weight"] = np.linspace(1.4e9, 1.45e9, 8)[:, None], 1
    samples["uvw"] = (places[first] - places[second]) * samples["frequency"][..., None] / 1.45e9
    samples["antennas"] = np.c_[first, second]

    def wave(x: float, y: float) -> np.ndarray:
        return phasors(samples["uvw"] @ towards(x * IMAGE.pixel, y * IMAGE.pixel))

    def errors(degrees: float) -> np.ndarray:
        gains = np.exp(dice.normal(size=(antennas, 2)) @ [0.1, 1j * np.radians(degrees)])
        return gains[first] * gains[second].conj()

    samples["run"]["model"] = sky = steady * (wave(20, -31) + 0.4 * wave(-35, 12))
    burst = 10 * wave(-20, -30) * np.exp(-np.sum((samples["uvw"][..., :2] / 4e3) ** 2, axis=-1))
    data = errors(40) * (sky + burst * (1 if is_flare else errors(45)))
    data[3] += spike * phasors(dice.random(len(first)))
    samples["value"] = data - sky + dice.normal(size=(*data.shape, 2)) @ [0.1, 0.1j]
    part = Pursuit(samples.ravel(), IMAGE, (1.4e9, 1.45e9), coarse_image)
    return origin_of(part, part.samples["run"]["model"], part.peaks(1, 0)[0][:2])[0]


@pytest.mark.parametrize("antennas", [10, 14, 30])
def test_a_flare_shares_the_steady_skys_gains_and_a_transmitter_does_not(antennas):
    assert judged(antennas, True) is Origin.SKY
    assert judged(antennas, False) is Origin.TRANSMITTER


def test_seven_antennas_are_enough_to_vouch_for_a_flare():
    assert judged(7, True) is Origin.SKY


def test_interference_in_one_channel_does_not_hide_a_flare():
    assert judged(12, True, spike=200) is Origin.SKY


@pytest.mark.parametrize("is_flare", [True, False])
def test_nothing_is_decided_without_enough_antennas_and_steady_sky(is_flare):
    assert judged(5, is_flare) is Origin.UNKNOWN
    assert judged(12, is_flare, 0.01) is judged(12, is_flare, 0) is Origin.EITHER
