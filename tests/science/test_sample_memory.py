"""Drawing a sample takes memory for what it keeps, and little for the rest of a chunk."""

import tracemalloc

import numpy as np

from skyfacet.data.chunks import Sampling
from skyfacet.data.sky import ImageGeometry
from skyfacet.science.calibration import samples

ROWS, CHANNELS = 1024, 2048
DICE = np.random.default_rng(5)
SAMPLING = Sampling(
    DICE.normal(0, 100, (ROWS, 3)), np.linspace(1e9, 1.2e9, CHANNELS), np.arange(ROWS)
)
VALUES = np.ones((ROWS, CHANNELS), np.complex64)
OUTLIERS = (DICE.random((ROWS, CHANNELS)) < 0.005).astype(np.float32)


def every_outlier() -> samples.Samples:
    def look_up(*places):
        return VALUES[places], OUTLIERS[places]

    return samples.draw_sample(SAMPLING, look_up, ImageGeometry(256, 8e-5), 1000, VALUES)


def test_a_dense_draw_of_few_outliers_holds_no_record_for_each_sample():
    tracemalloc.start()
    try:
        found, peak = every_outlier(), tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert len(found) == OUTLIERS.sum() and peak < 32 * VALUES.size


def test_the_sample_does_not_depend_on_how_many_are_drawn_at_once(monkeypatch):
    usual = every_outlier()
    monkeypatch.setattr(samples, "_DRAWN_AT_ONCE", VALUES.size)
    assert every_outlier().tobytes() == usual.tobytes()
