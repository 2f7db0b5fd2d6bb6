"""The native sweep, against its formulas in double precision."""

from dataclasses import replace
from itertools import pairwise

import numpy as np
import pytest

from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.data.rejection import Rejection
from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry
from skyfacet.science.calibration import SolutionIntervals, _native
from skyfacet.science.calibration.gains.chain import BandpassBins
from skyfacet.science.calibration.gains.directions import Direction, PointSource
from skyfacet.science.calibration.gains.gain_table import ChainTable, GainTable, chain_dtype
from skyfacet.science.calibration.residuals.subtraction import Subtraction
from skyfacet.science.calibration.residuals.sweep import BinnedRows, Limits, Rows, Summing, edges_of
from skyfacet.science.calibration.solving.antenna_sums import SlowSums

ROWS, ANTENNAS, BAND = 23, 7, (1e9, 1.4e9)
RANDOM = np.random.default_rng(0)
CHANNELS = {
    "one": np.array([1.1e9]),
    "few": np.linspace(*BAND, 21),
    "even": np.linspace(*BAND, 1100),
    "narrow": np.linspace(1.39e9, 1.4e9, 2000),
    "two windows": np.r_[1e9 + 1e5 * np.arange(320), 1.04e9 + 1e5 * np.arange(301)],
    "descending": np.linspace(*BAND, 200)[::-1],
    "all but even": np.linspace(1.1e9, 1.3e9, 300) + RANDOM.normal(size=300),
    "in no order": RANDOM.uniform(*BAND, 150),
}


@pytest.fixture(autouse=True, params=_native.instruction_sets())
def _instruction_set(request):
    _native.use_instruction_set(request.param)
    yield
    _native.use_instruction_set(_native.instruction_sets()[-1])


class Case:
    """Random rows, and directions with these numbers of points. The last is outside the image."""

    def __init__(self, frequencies, points=(3, 1, 2), apart=None):
        self.random = random = np.random.default_rng(1)
        self._apart = apart
        self.frequencies, self.shape = frequencies, (ROWS, len(frequencies))
        self.pairs = random.integers(ANTENNAS, size=(ROWS, 2))
        uvw, labels = random.normal(0, 5000, (ROWS, 3)), (np.zeros(ROWS), self.pairs)
        self.sampling = Sampling(uvw, frequencies, np.arange(ROWS), 0, 0, *labels)
        self.directions = [self._direction(count, ((0, 0),)) for count in points[:-1]]
        self.directions += [self._direction(count, ()) for count in points[-1:]]
        solutions = np.zeros(ANTENNAS, chain_dtype(len(points)))
        solutions["gain"] = np.exp(0.3 * self.noise(ANTENNAS))
        for name in {"slopes", "directions"} & set(solutions.dtype.names):
            solutions[name] = 0.1 * self.noise(*solutions[name].shape)
        ends = np.linspace(*BAND, 10)
        self.bins = BandpassBins((tuple(pairwise(ends)),))
        intervals = SolutionIntervals(((-1, 1),), (BAND,), ("",) * ANTENNAS)
        bandpass = self.bins, 0.1 * self.noise(ANTENNAS, 9)
        self.table = ChainTable(intervals, lambda _: solutions, *bandpass, self.directions)
        weights = random.uniform(-0.2, 2, self.shape).clip(0).astype(np.float32)
        data, model = self.noise(*self.shape), self.noise(*self.shape)
        self.rows = Rows(data, weights, model, self.table.of_rows(self.sampling))

    def noise(self, *shape):
        return (self.random.normal(size=(*shape, 2)) @ [1, 1j]).astype(np.complex64)

    def _direction(self, count, patches):
        places = self.random.uniform(-0.1, 0.1, (count, 2))
        places = places[0] + 10 * self._apart * places if self._apart else places
        return Direction("", 0, 0, tuple(PointSource(*e, (1, -0.3, 0.1)) for e in places), patches)

    def gains(self, direction=None):
        each = self.table.evaluate(np.zeros(1), self.frequencies, direction)[0].T.astype(complex)
        return each[self.pairs[:, 0]] * each[self.pairs[:, 1]].conj()

    def skies(self):
        """Return each direction's visibilities, without and with its gains."""
        x, found = (self.frequencies - 1.2e9) / 2e8, []
        for number, direction in enumerate(self.directions):
            places = [(e.l, e.m, np.sqrt(1 - e.l**2 - e.m**2) - 1) for e in direction.points]
            paths = self.sampling.uvw @ np.transpose(places)
            turns = paths[..., None] * self.frequencies / SPEED_OF_LIGHT
            plain = np.exp(2j * np.pi * turns).sum(axis=1) * (1 - 0.3 * x + 0.1 * x**2)
            found.append((plain, plain * self.gains(number) / self.gains()))
        return found

    def residuals(self):
        pairs = zip(self.skies(), self.directions, strict=True)
        added = sum(seen - plain * each.inside for (plain, seen), each in pairs)
        return self.rows.visibilities / self.gains() - self.rows.model - added

    def limits(self):
        caps, factors, images = np.ones((3, ROWS), np.float32)
        caps[2], factors[3], images[4] = 0.5, 0.25, 0
        scales = self.random.uniform(0.1, 0.4, ROWS).astype(np.float32)
        return Limits((0.8, 1.2), scales, caps, factors, images)

    def shares(self, limits):
        excess = np.abs(self.residuals()) * np.sqrt(self.rows.weights) * limits.scales[:, None]
        ramp = np.interp(excess, [0.8, 1.2], [1, 0])
        return np.minimum(ramp, limits.caps[:, None]) * limits.factors[:, None]


def assert_close(found, wanted, share):
    assert np.linalg.norm(found - wanted) <= share * np.linalg.norm(wanted)


@pytest.mark.parametrize("channels", CHANNELS)
@pytest.mark.parametrize("points", [(), (3, 1, 2)])
def test_residuals(channels, points):
    case = Case(CHANNELS[channels], points)
    assert_close(case.rows.residuals, case.residuals(), 4e-7)
    step = -(-case.shape[1] // 128)
    assert_close(case.rows.glimpse.residuals, case.residuals()[:, ::step], 4e-7)


@pytest.mark.parametrize("channels", CHANNELS)
@pytest.mark.parametrize("points", [(), (3, 1, 2)])
def test_a_corrected_sample_is_rounded_only_once(channels, points):
    case = Case(CHANNELS[channels], points)
    chunk = Chunk(case.sampling, case.rows.visibilities, np.ones(case.shape, np.float32))
    exact = case.table.exact_residuals(chunk, np.zeros(case.shape))
    misses = np.abs(case.table.correct(chunk).visibilities - exact)
    assert (misses <= np.abs(exact.astype(np.complex64) - exact) + 1e-8).all()


@pytest.mark.parametrize("channels", [256, 1001, 4000, 16000])
@pytest.mark.parametrize("apart", [1e-6, 1e-5, 1e-4, 1e-3])
def test_so_is_one_beside_close_points_whether_or_not_their_envelope_is_smooth(channels, apart):
    case = Case(np.linspace(1e9, 1.1e9, channels)[::-1], (9, 1, 2), apart)
    chunk = Chunk(case.sampling, case.rows.visibilities, np.ones(case.shape, np.float32))
    exact = case.table.exact_residuals(chunk, np.zeros(case.shape))
    misses = np.abs(case.table.correct(chunk).visibilities - exact)
    assert (misses <= np.abs(exact.astype(np.complex64) - exact) + 12 * 5e-9).all()  # of the flux


@pytest.mark.parametrize("bands", [(BAND,), ((1e9, 1.2e9), (1.2001e9, 1.4e9))])
def test_so_is_one_that_plain_gains_correct(bands):
    case = Case(CHANNELS["few"], ())
    table = GainTable(replace(case.table.intervals, bands=bands), case.table.row)
    first, second = table.row(0)["gain"][case.pairs.T].astype(complex)
    exact = case.rows.visibilities / (first * second.conj())[:, None]
    found = table.correct(Chunk(case.sampling, case.rows.visibilities, case.rows.weights))
    assert_close(found.with_gain_factors_applied().visibilities, exact.astype(np.complex64), 1e-8)


@pytest.mark.parametrize("octaves", [0, 120, -120])
def test_shares_whatever_the_scale_of_the_weights(octaves):
    case = Case(CHANNELS["descending"])
    limits, weighted = case.limits(), case.rows.weights > 0
    rows = replace(case.rows, weights=case.rows.weights * 2.0**octaves)
    swept = rows.sweep(limits._replace(scales=limits.scales * 2.0 ** (-octaves / 2)))
    found = swept.shares_at(np.arange(weighted.size)).reshape(case.shape)
    np.testing.assert_allclose(found[weighted], case.shares(limits)[weighted], atol=1e-5)
    assert 0.05 < np.mean(found < 1) < 0.9
    assert np.count_nonzero(swept.places // case.shape[1] == 4) == weighted[4].sum()


@pytest.mark.parametrize("channels", CHANNELS)
@pytest.mark.parametrize(
    ("points", "scale", "with_added"), [((), 1, True), ((3, 1, 2), 1, True), ((1, 1), 1.3, False)]
)
def test_sums(channels, points, scale, with_added):
    case = Case(CHANNELS[channels], points)
    limits, used, model = case.limits(), np.arange(ROWS) % 5 > 0, case.rows.model.astype(complex)
    offered = case.rows.weights * case.random.uniform(size=case.shape).astype(np.float32)
    edges = edges_of(case.bins.of(case.frequencies)), edges_of(np.arange(case.shape[1]) // 70)
    found = case.rows.sweep(limits, Summing(offered, used, *edges, scale, with_added)).sums

    weights, left = offered * case.shares(limits), case.residuals() + (1 - scale) * model
    seen, patches = [each for _, each in case.skies()], sum(each for each, _ in case.skies()[:-1])
    whole = scale * model + with_added * (sum(seen) - patches)
    skies = [scale * model - patches, *seen, whole] if points else [whole]
    x = (case.frequencies - 1.2e9) / 2e8
    y = x * x * 1.2e9 / case.frequencies
    basis = np.transpose([x**0, x, y, x * x, x * y, y * y])
    for own, sky in zip(found.parts, skies, strict=True):
        cross, power = weights * left * sky.conj(), weights * np.abs(sky) ** 2
        assert_close(own[:, :3] + 1j * own[:, 3:6], cross @ basis[:, :3], 1e-5)
        assert_close(own[:, 6:], power @ basis, 1e-5)
    assert_close(found.weights.T, [weights.sum(axis=1), offered.sum(axis=1)], 1e-5)
    products = np.stack([cross.real, cross.imag, power], axis=-1)
    for own, runs in zip((found.by_bin, found.by_delay), edges, strict=True):
        assert_close(own, np.add.reduceat(products, runs[:-1], axis=1), 1e-5)
    if points:
        outside = (weights * left * seen[-1].conj()).real, weights * np.abs(seen[-1]) ** 2
        assert_close(found.by_channel[-1], used @ np.array(outside), 1e-5)
        assert not found.by_channel[:-1].any()


@pytest.mark.parametrize("value", [np.nan, np.inf, 3e38])
def test_a_flagged_sample_may_hold_anything(value):
    case = Case(CHANNELS["few"])
    rows, limits, edges = case.rows, case.limits(), np.array([0, 9, 21])
    summing = Summing(rows.weights, np.ones(ROWS, bool), edges, edges)
    spoilt = replace(rows, visibilities=np.where(rows.weights > 0, rows.visibilities, value))
    found, wanted = spoilt.sweep(limits, summing), rows.sweep(limits, summing)
    assert np.isfinite(found.residuals).all()
    np.testing.assert_equal(found[1:], wanted[1:])


def test_rows_may_have_any_strides_and_one_weight():
    rows = Case(CHANNELS["few"]).rows
    weights = np.broadcast_to(rows.weights[:, :1], rows.weights.shape)
    odd = Rows(np.asfortranarray(rows.visibilities), weights, rows.model[::-1, ::-1], rows.gains)
    plain = Rows(rows.visibilities, weights.copy(), odd.model.copy(), rows.gains)
    np.testing.assert_array_equal(odd.residuals, plain.residuals)
    for each in (weights, rows.weights, rows.weights[:, ::2]):
        totals = each.sum(axis=1, dtype=float), np.count_nonzero(each, axis=1)
        np.testing.assert_allclose(_native.total_weights(each), totals)


def test_the_sums_for_a_bandpass():
    case, slow, bins = Case(CHANNELS["few"]), SlowSums(ANTENNAS, 9, 0), np.array([4, 0, 4, 8])
    cross, power = case.noise(ROWS, 4).astype(complex), case.rows.weights[:, :4].astype(float)
    cross, factors = cross * (power > 0), case.random.uniform(-0.2, 1, ROWS).clip(0)
    rows = BinnedRows(np.stack([cross.real, cross.imag, power], axis=-1), factors, case.pairs, bins)
    scatter = _native.add_to_bandpass(rows, slow.cross.view(float), slow.power, slow.misfits)
    (first, second), in_bin = np.eye(ANTENNAS)[:, case.pairs.T].swapaxes(0, 1), np.eye(9)[bins]
    wanted = (first * factors) @ cross + (second * factors) @ cross.conj()
    assert_close(slow.cross, wanted @ in_bin, 1e-12)
    assert_close(slow.power, (first + second) * factors @ power @ in_bin, 1e-12)
    misfits = np.array([power > 0, np.abs(cross) ** 2 / power.clip(1e-300)])
    assert_close(slow.misfits, factors @ misfits @ in_bin, 1e-12)
    assert_close(
        np.array(scatter), [sum(factors**2 @ abs(cross) ** 2), sum(factors @ power)], 1e-12
    )


def test_arrays_that_do_not_fit_never_reach_the_loops():
    rows = Case(CHANNELS["few"]).rows
    for name, change in [
        ("antennas", lambda each: each + ANTENNAS),
        ("channel_bins", lambda each: each + 9),
        ("point_edges", lambda each: each[::-1]),
        ("paths", lambda each: each[1:]),
        ("spectra", lambda each: each[:, 1:]),
    ]:
        gains = rows.gains._replace(**{name: change(getattr(rows.gains, name))})
        with pytest.raises(ValueError, match=r"shape|range|ascend"):
            replace(rows, gains=gains).sweep()


@pytest.mark.parametrize("outliers", [0, 3.6])
def test_residuals_in_double_precision_are_those_of_the_sweep(outliers):
    case = Case(CHANNELS["descending"])
    values, weights, model = case.rows.visibilities, case.rows.weights, case.rows.model
    values[::5, ::30] *= 100
    values[weights == 0], case.table.row(0)["flag"][2] = np.nan, 1
    case.table._last_rows = None  # which were looked up before that flag
    chunk = Chunk(case.sampling, values, weights)
    usual = Subtraction(
        ImageGeometry(64, 1e-6), case.table, Rejection(outliers) if outliers else None
    )

    single, double = (e.residuals(chunk, model) for e in (usual, replace(usual, doubles=True)))

    used, found = single.chunk.weights > 0, double.chunk.visibilities
    assert found.dtype == complex and np.array_equal(double.chunk.weights, single.chunk.weights)
    assert np.abs(found - single.chunk.visibilities)[used].max() < 1e-3
    assert double.rejected == single.rejected and bool(single.rejected) == bool(outliers)


@pytest.mark.parametrize("octaves", [0, 120, -120])
@pytest.mark.parametrize("channels", ["one", "few", "even"])
def test_rows_that_were_swept_before_they_had_limits_have_the_same_outliers(channels, octaves):
    case = Case(CHANNELS[channels])
    rows, limits = replace(case.rows, weights=case.rows.weights * 2.0**octaves), case.limits()
    limits.scales[10:] /= 4  # so that some have none
    limits = limits._replace(scales=limits.scales * 2.0 ** (-octaves / 2))
    digested, step = rows.digested(), -(-case.shape[1] // 128)

    np.testing.assert_equal(digested.sweep(limits), rows.sweep(limits))
    np.testing.assert_equal(digested.weight_totals, rows.weight_totals)
    wanted = np.where(rows.weights > 0, rows.residuals, 0)[:, ::step]
    np.testing.assert_equal(digested.glimpse.residuals, wanted)
