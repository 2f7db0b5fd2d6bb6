"""Data whose image all but cancels."""

import numpy as np

from skyfacet.data.sky import SPEED_OF_LIGHT
from tests.support.samples import Samples, geometry

IMAGE, BAND = geometry(64, 2), np.array([SPEED_OF_LIGHT])


def beside_a_source(widths: float) -> tuple[Samples, np.ndarray, np.ndarray]:
    """Filled and tapered coverage, with the values and weights of a source so far off centre."""
    steps = np.arange(-60, 61) / 61 * 0.49 / IMAGE.pixel
    uvw = np.stack([*np.meshgrid(steps, steps), np.zeros((121, 121))], -1).reshape(-1, 3)
    weights = np.exp(-((np.hypot(*uvw.T[:2]) * IMAGE.pixel / 0.2) ** 2)).astype("f4")[:, None]
    values = np.exp(2j * np.pi * uvw[:, :1] * widths * IMAGE.size * IMAGE.pixel)
    return Samples(IMAGE, uvw, BAND), values, weights
