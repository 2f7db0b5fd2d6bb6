"""Which residuals are rejected as outliers."""

import numpy as np
import pytest

from skyfacet.science.calibration.outliers import find_outliers


def rejected_rows(extra, dumps=100, misplaced=0.0):
    """Return which rows of an evenly spaced east-west array are rejected, and their dumps.

    `extra(dump, uv)` is added to the noise, in sigmas.
    """
    random = np.random.default_rng(1)
    places = 144 * np.arange(12) + misplaced * random.normal(size=12)
    first, second = np.triu_indices(12, 1)
    dump = np.repeat(np.arange(dumps), len(first))
    uv = np.tile(places[second] - places[first], dumps) * np.exp(1j * np.pi * dump / 100)
    noise = random.normal(size=(len(uv), 16, 2)) @ [1, 1j]
    residuals = (noise + extra(dump, uv)[:, None]).astype(np.complex64)
    uvw, weights = np.column_stack([uv.real, uv.imag, 0 * dump]), np.ones(noise.shape, np.float32)
    return find_outliers(residuals, weights, 0 * residuals, uvw, 3.6, 10.0 * dump).rows, dump


@pytest.mark.parametrize("misplaced", [0, 0.03])
@pytest.mark.parametrize("hit", [[0, 55, 80], [40, 41]])
def test_a_burst_that_redundant_baselines_share_is_rejected(hit, misplaced):
    rows, dump = rejected_rows(lambda dump, uv: 50 * np.isin(dump, hit), misplaced=misplaced)
    assert rows[np.isin(dump, hit)].mean() > 0.97
    assert not rows[~np.isin(dump, hit)].any()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/interference-counted-as-thermal.md"
)
def test_a_burst_that_lasts_for_many_dumps_is_rejected():
    hit = range(40, 46)
    rows, dump = rejected_rows(lambda dump, uv: 50 * np.isin(dump, hit))
    assert rows[np.isin(dump, hit)].mean() > 0.97


@pytest.mark.parametrize("dumps", [1, 3, 8, 100])
def test_sky_that_only_the_shortest_baselines_see_is_kept(dumps):
    rows, _ = rejected_rows(lambda dump, uv: 50 * (abs(uv) < 200), dumps)
    assert not rows.any()
