import numpy as np

from skyfacet.science.calibration.gains.chain import BandpassBins
from skyfacet.science.calibration.refinement.shared_bandpass import shared_bandpass

CHANNELS = np.arange(64)
BINS = BandpassBins((tuple((each, each) for each in (1.4e9 + 1e6 * CHANNELS).tolist()),))


def share_taken(seed: int) -> float:
    """Return how much of a broad line of 24 sigmas goes into the bandpass of 40 antennas."""
    dice = np.random.default_rng(seed)
    line = -0.025 * np.exp(-(((CHANNELS - dice.uniform(12, 52)) / 3) ** 2) / 2)
    sigma, swing = np.linalg.norm(line) / 24, line - line.mean()
    precisions = np.full((40, 64), 1 / sigma**2 / 80)
    true = np.log(1 + 0.02 * np.exp(2j * np.pi * (CHANNELS / 30 + dice.random((40, 1)))))
    own = true - true.mean(axis=0) + dice.normal(size=(40, 64, 2)) @ [1, 1j] / precisions**0.5
    means = true.mean(axis=0).real + sigma * dice.normal(size=64)
    lined, plain = (shared_bandpass(e, own, precisions, BINS) for e in (means + line, means))
    return (lined - plain) @ swing / (swing @ swing)


def test_the_antennas_ripples_do_not_follow_the_wings_of_a_line():
    assert abs(np.mean([share_taken(seed) for seed in range(100, 130)])) < 0.04
