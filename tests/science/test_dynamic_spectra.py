"""Which dumps of dynamic spectra are made again from samples in double precision."""

import numpy as np
import pytest

from skyfacet.science.dynamic_spectra import is_below_rounding


def needs_doubles(brightness: np.ndarray) -> bool:
    """Judge a [place, channel] dump whose samples would give an rms of 1 with random phases."""
    channels = brightness.shape[1]
    return is_below_rounding(brightness, np.full(channels, 2.0), np.ones(channels))


@pytest.mark.parametrize("channels", [1, 2, 4, 16])
def test_no_dump_of_noise_needs_them(channels):
    assert not any(map(needs_doubles, np.random.default_rng(0).normal(size=(5000, 1, channels))))


UNSEEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md#known-issues")


@pytest.mark.parametrize("channels", [pytest.param(1, marks=UNSEEN), 4, 16])
def test_one_that_cancels_does(channels):
    assert needs_doubles(np.full((1, channels), 1e-3))
