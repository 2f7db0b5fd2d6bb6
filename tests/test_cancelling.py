"""Results that are far smaller than their inputs, for which the kernel's error is too large."""

import numpy as np
import pytest

from skyfacet import reference
from skyfacet.data.sky import SPEED_OF_LIGHT
from tests.support.samples import Samples, geometry

IMAGE, BAND = geometry(64, 2), np.array([SPEED_OF_LIGHT])
OPEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="No step bounds its own error.")


def error_beside_a_source(widths: float, **settings: object) -> float:
    """Of the image of an empty field, with filled and tapered coverage, beside a source."""
    steps = np.arange(-60, 61) / 61 * 0.49 / IMAGE.pixel
    uvw = np.stack([*np.meshgrid(steps, steps), np.zeros((121, 121))], -1).reshape(-1, 3)
    weights = np.exp(-((np.hypot(*uvw.T[:2]) * IMAGE.pixel / 0.2) ** 2)).astype("f4")[:, None]
    values = np.exp(2j * np.pi * uvw[:, :1] * widths * IMAGE.size * IMAGE.pixel)
    pixels = tuple(np.indices((64, 64))[:, ::3, ::3].reshape(2, -1))
    return Samples(IMAGE, uvw, BAND).invert_error(values, weights, pixels, **settings)


def error_of_a_smooth_model(shortest: float, **settings: object) -> float:
    """Of a Gaussian's visibilities, on baselines of at least so many turns a pixel."""
    dice, (y, x) = np.random.default_rng(1), np.indices((64, 64)).reshape(2, -1)
    lengths, angles = dice.uniform(shortest, 0.45, 300) / IMAGE.pixel, dice.uniform(0, 7, 300)
    uvw = np.stack([lengths * np.cos(angles), lengths * np.sin(angles), dice.normal(0, 5, 300)], 1)
    model = np.exp(-((y - 30) ** 2 + (x - 35) ** 2) / 50).astype("f4")
    samples = Samples(IMAGE, uvw, BAND)
    found = samples.predict(model.reshape(64, 64), **settings)
    return reference.error(found, samples.visibilities_of((y, x), model))


@pytest.mark.parametrize("widths", [0.3, pytest.param(1.1, marks=OPEN)])
def test_an_image_beside_a_bright_source(widths):
    assert error_beside_a_source(widths) <= 1e-6


@pytest.mark.parametrize("shortest", [0, 0.125])
def test_a_model_that_the_baselines_resolve_out(shortest):
    assert error_of_a_smooth_model(shortest) <= 1e-6
