"""Which residuals are rejected as outliers."""

import numpy as np
import pytest

from skyfacet.science.calibration.residuals import outliers
from skyfacet.science.calibration.residuals.outliers import find_limits
from skyfacet.science.calibration.residuals.sweep import Rows


def shares_of_rows(extra, dumps=100, misplaced=0.0, model=0.0, pauses=()):
    """Return the share that each row of an evenly spaced east-west array keeps, and their dumps.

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
    times = 10.0 * dump + 600 * np.searchsorted(pauses, dump, side="right")
    labels = times, np.tile(np.column_stack([first, second]), (dumps, 1))
    sky = 0 * residuals + model
    limits, _ = find_limits(Rows(residuals + sky, weights, sky), True, uvw, 3.6, *labels)
    return limits.images, dump


def rejected_rows(*arguments, **options):
    shares, dump = shares_of_rows(*arguments, **options)
    return shares < 0.5, dump


@pytest.mark.parametrize("misplaced", [0, 0.03])
@pytest.mark.parametrize("hit", [[0, 55, 80], [40, 41]])
def test_a_burst_that_redundant_baselines_share_is_rejected(hit, misplaced):
    rows, dump = rejected_rows(lambda dump, uv: 50 * np.isin(dump, hit), misplaced=misplaced)
    assert rows[np.isin(dump, hit)].mean() > 0.97
    assert not rows[~np.isin(dump, hit)].any()


@pytest.mark.parametrize("hit", [range(40, 46), range(40, 44), range(8), range(30, 90)])
def test_a_burst_that_lasts_for_many_dumps_is_rejected(hit):
    rows, dump = rejected_rows(lambda dump, uv: 50 * np.isin(dump, hit))
    assert rows[np.isin(dump, hit)].mean() > 0.97
    assert not rows[~np.isin(dump, hit)].any()


def test_a_burst_that_fades_is_rejected():
    rows, dump = rejected_rows(lambda dump, uv: 80 * (dump >= 40) * 0.9 ** (dump - 40))
    assert rows[(dump >= 40) & (dump < 60)].mean() > 0.97


@pytest.mark.parametrize("shape", [np.sinc, lambda x: np.exp(-(x**2))])
@pytest.mark.parametrize("height", [20, 1000])
@pytest.mark.parametrize("width", [10, 30, 100])
def test_a_ridge_of_sky_is_no_long_burst(monkeypatch, shape, height, width):
    def ridge(dump, uv):
        return height * shape((uv * np.exp(-1.3j)).imag / width)

    found, _ = rejected_rows(ridge)
    monkeypatch.setattr(outliers, "_long_bursts", lambda *_: False)
    np.testing.assert_array_equal(found, rejected_rows(ridge)[0])


@pytest.mark.parametrize("excuse", [{"model": 30}, {"pauses": (40, 46)}])
def test_a_run_that_a_wrong_gain_or_a_pause_can_explain_is_kept(excuse):
    rows, _ = rejected_rows(lambda dump, uv: 50 * np.isin(dump, range(40, 46)), **excuse)
    assert not rows.any()


@pytest.mark.parametrize("hit", [[40], range(40, 46)], ids=["one dump", "a long burst"])
def test_no_share_leaps_as_a_burst_grows(hit):
    sizes = np.linspace(2, 8, 31)
    shares = [shares_of_rows(lambda d, uv, size=size: size * np.isin(d, hit))[0] for size in sizes]
    assert np.abs(np.diff(shares, axis=0)).max() < 0.3 < np.ptp(shares, axis=0).max()


@pytest.mark.parametrize("dumps", [1, 3, 8, 100])
def test_sky_that_only_the_shortest_baselines_see_is_kept(dumps):
    rows, _ = rejected_rows(lambda dump, uv: 50 * (abs(uv) < 200), dumps)
    assert not rows.any()
