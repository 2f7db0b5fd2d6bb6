"""Channels to steps and back, by themselves, against direct sums at the edge of a ray's band."""

import numpy as np
import pytest

from skyfacet.transform import _native, rays
from skyfacet.transform.towers import Workspace
from tests.support.samples import noise

ROWS = 12
FASTEST = 1 / 3  # turns for each step
EVEN = np.linspace(0, 1, 1500)
CHANNELS = {
    "even": EVEN,
    "few": np.linspace(0, 1, 3),
    "crowded at one end": EVEN**5,
    "with a gap": np.r_[EVEN[:300], EVEN[-41:]],
    "repeated": np.sort(np.random.default_rng(0).choice(EVEN[::5], 1100)),
}


class Rows:
    """Rays that run both ways, with from 0.001 to 3 steps for each channel."""

    def __init__(self, places: np.ndarray, is_single: bool = True) -> None:
        self.waves, self.rays = 4 + places, np.zeros(ROWS, rays.RAY)
        table, self.shape = self.rays, (ROWS, len(places))
        rates = np.geomspace(0.001, 3, ROWS) * len(places) * (-1) ** np.arange(ROWS)
        self.positions = np.outer(rates, self.waves)
        table["first"] = np.floor(self.positions.min(axis=1)) + 1 - rays.END_STEPS
        table["stop"] = np.floor(self.positions.max(axis=1)) + 1 + rays.END_STEPS
        table["steps_per_wave"], table["density"], table["sign"] = rates, 32, 1
        table["row"], table["channels"], sizes = range(ROWS), len(places), rays.stored_sizes(table)
        table["offset"], table["scale_at"] = 16 + sizes.cumsum() - sizes, range(ROWS)
        self.store = Workspace().store(size := 8 * (16 + sizes.sum()))[:size].view(float)
        self.store.view(np.float32)[:] = np.nan
        self.resampler = _native.RowResampler(*rays._row_kernel(), (0, 0, 0), is_single)

    def steps(self, row: int) -> tuple[np.ndarray, np.ndarray]:
        """A view of a ray's steps, and a source's values at them."""
        first, stop, offset = (self.rays[name][row] for name in ("first", "stop", "offset"))
        own = self.store.view(np.complex64)[offset + first % _native.BLOCK :][: stop - first]
        return own, np.exp(2j * np.pi * FASTEST * np.arange(first, stop))

    def invert_error(self, values: np.ndarray, weights: np.ndarray) -> float:
        """The worst of any row, as a share of its sum of sizes in quadrature."""
        values, weights = values.astype(np.complex64), weights.astype(np.float32)
        given = np.where(weights > 0, values, np.nan), weights, None
        self.resampler.to_rays([given], self.waves, self.rays, self.store)
        terms = values * weights.astype(float) * np.exp(2j * np.pi * FASTEST * self.positions)
        found = self.store[:ROWS] * [np.dot(*self.steps(row)) for row in range(ROWS)]
        sizes = np.maximum(np.linalg.norm(terms, axis=1), np.abs(terms.sum(axis=1)))
        return float((np.abs(found - terms.sum(axis=1)) / (sizes + 1e-300)).max())


@pytest.fixture(params=_native.instruction_sets(), autouse=True)
def _each_instruction_set(request):
    _native.use_instruction_set(request.param)
    yield
    _native.use_instruction_set(_native.instruction_sets()[-1])


@pytest.mark.parametrize(("is_single", "rms"), [(True, 9e-8), (False, 5e-8)])
@pytest.mark.parametrize("channels", CHANNELS)
def test_any_channels_at_any_spacing(channels, is_single, rms):
    rows = Rows(CHANNELS[channels], is_single)
    for row in range(ROWS):
        np.copyto(*rows.steps(row), casting="same_kind")
    rows.resampler.from_rays(
        rows.store, rows.rays, rows.waves, 0, out := np.empty(rows.shape, np.complex64)
    )
    errors = np.abs(out.conj() - np.exp(2j * np.pi * FASTEST * rows.positions))
    assert np.sqrt(np.mean(errors**2)) < rms
    assert errors.max() < 4 * rms
    weights = noise(*rows.shape, seed=1).real.clip(0)
    assert rows.invert_error(noise(*rows.shape), weights) < 4 * rms


@pytest.mark.parametrize("value", [1e-36, 0, 1, 1e37])
@pytest.mark.parametrize("weight", [1e-42, 1e-20, 1e37])
def test_products_beyond_single_precision_lose_nothing(value, weight):
    rows = Rows(EVEN)
    assert rows.invert_error(value * noise(*rows.shape), np.full(rows.shape, weight)) < 4e-7


def test_the_rounding_of_many_equal_channels_does_not_add_up():
    rows = Rows(np.zeros(20_000))
    assert rows.invert_error(np.full(rows.shape, 1.1 + 0.7j), np.full((ROWS, 1), 0.3)) < 4e-7
