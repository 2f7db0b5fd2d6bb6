from dataclasses import replace

import numpy as np
import pytest

from skyfacet.data.selection import Selection
from skyfacet.errors import BadInputError
from skyfacet.science.calibration import Calibration, Flag, GainSolveSetup
from skyfacet.science.calibration.gains.gain_table import GainTable
from skyfacet.science.calibration.selfcal import default_cycles
from skyfacet.science.calibration.solving import stefcal
from skyfacet.science.calibration.solving.stefcal import SolveStatistics, solve
from skyfacet.simulate import Simulation
from tests.support.gains import ERRORS, chunks_and_models, deviations, referred, sums_of

SMALL = {"antennas": 30, "channels": 64, "dumps": 8, "size": 128, "extended": 0}
AMPLITUDE = Calibration("amplitude")


def solved(simulation, calibration, change=lambda chunk, model: (chunk, model)):
    """Solutions as [interval, antenna], and their summary."""
    solving = GainSolveSetup.of(calibration, [simulation.contents])
    pairs = (change(*pair) for pair in chunks_and_models(simulation))
    found = [solve(sums, calibration, solving.reference) for sums in sums_of(pairs, solving)]
    solutions, fits = zip(*found, strict=True)
    return np.array(solutions), SolveStatistics.total(fits).summary()


def with_antenna(antenna, change):
    """Changes the rows of one antenna, given their visibilities, weights and other antennas."""

    def changed(chunk, model):
        pairs, data = chunk.sampling.antennas, chunk.visibilities.copy()
        weights = np.broadcast_to(chunk.weights, data.shape).copy()
        rows = (pairs == antenna).any(axis=1)
        others = pairs[rows].sum(axis=1, keepdims=True) - antenna
        data[rows], weights[rows] = change(data[rows], weights[rows], others)
        return replace(chunk, visibilities=data, weights=weights), model

    return changed


@pytest.mark.parametrize("degrees", [30, 180])
def test_without_noise_the_gains_are_exact(degrees):
    simulation = Simulation("cored", 1, **SMALL, noise=0, gain_phase=degrees, gain_amplitude=0.1)
    solutions, summary = solved(simulation, replace(AMPLITUDE, reference="A0007"))
    assert not solutions["flag"].any()
    np.testing.assert_allclose(solutions["gain"], referred(simulation.gains()[:, 0], 7), atol=1e-6)
    assert summary.misfit_after < 1e-12 < 0.3 < summary.misfit_before
    assert summary.amplitude_rms == pytest.approx(0.1, rel=0.2)


@pytest.mark.parametrize("mode", ["phase", "amplitude"])
def test_the_stated_signal_to_noise_is_the_true_one(mode):
    errors = ERRORS if mode == "amplitude" else {"gain_phase": 30}
    simulation = Simulation("cored", 2, **SMALL, **errors, noise=3)
    solutions, summary = solved(simulation, Calibration(mode))
    found = deviations(solutions["gain"], simulation.gains()[:, 0], solutions["snr"])
    assert found.imag.std() == pytest.approx(1, rel=0.15)
    assert summary.phase_rms == pytest.approx(30, rel=0.15)
    assert mode == "amplitude" or np.allclose(abs(solutions["gain"]), 1)


@pytest.mark.parametrize("mode", ["phase", "amplitude"])
@pytest.mark.parametrize("scale", [1e-6, 1 / 0.06, 1e6])
def test_the_scale_of_the_model_does_not_matter(mode, scale):
    def scaled(chunk, model):
        return chunk, model * np.float32(scale)

    simulation = Simulation("standin", 2, **SMALL, gain_phase=30, noise=1)
    right, expected = solved(simulation, Calibration(mode))
    found, summary = solved(simulation, Calibration(mode), scaled)
    assert not found["flag"].any()
    np.testing.assert_allclose(found["snr"], right["snr"], rtol=1e-3)
    np.testing.assert_allclose(np.angle(found["gain"] / right["gain"]), 0, atol=1e-5)
    for name in ("misfit_before", "misfit_after", "phase_significance"):
        assert getattr(summary, name) == pytest.approx(getattr(expected, name), rel=1e-3)


@pytest.mark.parametrize("antennas", [6, 30])
@pytest.mark.parametrize("errors", [{}, {"gain_phase": 10}, {"gain_amplitude": 0.2}])
def test_a_significance_is_about_1_where_there_are_no_such_errors(antennas, errors):
    options = SMALL | {"antennas": antennas, "dumps": 1500 // antennas, "channels": 4} | errors
    summary = solved(Simulation("standin", 2, **options, noise=0.1), AMPLITUDE)[1]
    found = {
        "gain_phase": summary.phase_significance,
        "gain_amplitude": summary.amplitude_significance,
    }
    assert all(found[name] > 10 for name in errors)
    assert all(found[name] < 1.3 for name in found.keys() - errors)
    assert errors or min(found.values()) > 0.7


def test_rows_may_name_their_antennas_in_either_order_and_flagged_ones_hold_anything():
    def turned(chunk, model):
        sampling, odd = chunk.sampling, chunk.sampling.rows[:, None] % 2 == 1
        pairs = np.where(odd, sampling.antennas[:, ::-1], sampling.antennas)
        data = np.where(odd, chunk.visibilities.conj(), chunk.visibilities)
        data[chunk.weights == 0] = np.nan
        chunk = replace(chunk, sampling=replace(sampling, antennas=pairs), visibilities=data)
        return chunk, np.where(odd, model.conj(), model)

    simulation = Simulation("cored", 3, **SMALL, **ERRORS)
    one, other = solved(simulation, AMPLITUDE)[0], solved(simulation, AMPLITUDE, turned)[0]
    np.testing.assert_allclose(one["gain"], other["gain"], atol=1e-6)


def test_short_baselines_can_be_left_out():
    simulation = Simulation("standin", 4, **SMALL, **ERRORS, noise=0)
    least = 0.01 / simulation.image.pixel

    def with_a_large_source(chunk, model):
        lengths = np.outer(np.hypot(*chunk.sampling.uvw[:, :2].T), chunk.sampling.frequencies)
        extra = np.float32(20) * (lengths / 299792458 < 0.999 * least)
        return replace(chunk, visibilities=chunk.visibilities + extra), model

    assert solved(simulation, AMPLITUDE, with_a_large_source)[1].misfit_after > 0.01
    assert (
        solved(simulation, replace(AMPLITUDE, min_uv=least), with_a_large_source)[1].misfit_after
        < 1e-12
    )


def test_the_cycles_amplitudes_do_not_take_up_the_extended_flux_that_a_model_lacks():
    simulation = Simulation("demo", 4, antennas=48, channels=4, size=256, noise=0.01)

    def without_the_broadest(chunk, model):
        lengths = np.hypot(*chunk.sampling.uvw[:, :2].T) / simulation.tracks.extent[0]
        return chunk, model * np.where(lengths < 0.03, 0.5, 1).astype(np.float32)[:, None]

    plain, default = (
        solved(simulation, each, without_the_broadest)[1].amplitude_rms
        for each in (AMPLITUDE, default_cycles()[-1].calibration)
    )
    assert default < 0.02 and plain > 0.04


@pytest.mark.parametrize(
    ("flag", "change"),
    [
        (Flag.NO_DATA, lambda data, weights, others: (data, 0)),
        (Flag.FEW_BASELINES, lambda data, weights, others: (data, weights * (others < 4))),
        (Flag.LOW_SNR, lambda data, weights, others: (data, weights * 1e-6)),
        (Flag.WEAK, lambda data, weights, others: (data * 0.2, weights)),
    ],
)
def test_a_failed_reference_is_flagged_and_the_next_antenna_stands_in(flag, change):
    simulation = Simulation("standin", 5, **SMALL, **ERRORS)
    solutions, summary = solved(simulation, AMPLITUDE, with_antenna(0, change))
    assert (solutions["flag"] == [flag, *[Flag.GOOD] * 29]).all()
    assert (summary.solutions, summary.flagged) == ((232, 0) if flag == Flag.NO_DATA else (240, 8))
    true = referred(simulation.gains()[:, 0], 1)
    np.testing.assert_allclose(solutions["gain"][:, 1:], true[:, 1:], atol=0.1)


def test_gains_that_are_still_moving_are_flagged(monkeypatch):
    monkeypatch.setattr(stefcal, "MAX_ITERATIONS", 2)
    solutions, _ = solved(Simulation("standin", 6, **SMALL, **ERRORS), AMPLITUDE)
    assert (solutions["flag"] == Flag.NOT_CONVERGED).all()


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("mode", ["phase", "amplitude"])
@pytest.mark.parametrize("empty", ["data", "model"])
def test_with_nothing_to_fit_everything_is_flagged(mode, empty):
    def emptied(chunk, model):
        if empty == "model":
            return chunk, 0 * model
        return replace(chunk, visibilities=0 * model), model

    solutions, summary = solved(Simulation("standin", 7, **SMALL), Calibration(mode), emptied)
    assert solutions["flag"].all() and (solutions["gain"] == 1).all()
    assert summary.flagged == summary.solutions


def test_correcting_restores_the_sky_in_each_band_and_drops_what_has_no_solution():
    options = SMALL | {"channels": 4, "noise": 0, "bandpass_phase": 20}
    simulation = Simulation("standin", 8, **options, **ERRORS)
    calibration = replace(AMPLITUDE, bands=4)
    solutions = solved(simulation, calibration)[0].reshape(4, 8, 30)[:3, :7].copy()
    solutions["flag"][1, 2, 5] = Flag.LOW_SNR
    selection = Selection(channels=(0, 3), dumps=(0, 7))
    intervals = GainSolveSetup.of(
        replace(calibration, bands=3), [simulation.contents], selection
    ).intervals
    table = GainTable(intervals, solutions.reshape(-1, 30).__getitem__)
    for chunk, model in chunks_and_models(simulation):
        corrected, dumps = (
            table.correct(chunk).with_gain_factors_applied(),
            chunk.sampling.rows // 435,
        )
        kept = np.outer(dumps < 7, [True, True, True, False])
        kept[(dumps == 2) & (chunk.sampling.antennas == 5).any(axis=1), 1] = False
        assert np.array_equal(corrected.weights, kept)
        np.testing.assert_allclose(corrected.visibilities[kept], model[kept], atol=1e-5)
        assert corrected.tally == chunk.tally


def intervals_of(times, seconds=0.0):
    dumps = tuple(np.unique(times).tolist())
    contents = Simulation("standin", 9, **SMALL).contents
    contents = replace(contents, times=(dumps[0], dumps[-1]), dumps=dumps)
    return np.array(GainSolveSetup.of(Calibration(seconds=seconds), [contents]).intervals.times)


@pytest.mark.parametrize(("spacing", "jitter"), [(8, 0.01), (1, 0.01), (0.05, 1e-4), (8, 1e-6)])
@pytest.mark.parametrize(("dumps", "joined"), [(1, 1), (12, 1), (12, 3)])
def test_times_that_jitter_between_baselines_make_one_dump(spacing, jitter, dumps, joined):
    errors = np.random.default_rng(1).normal(0, jitter, (dumps, 435))
    times = 5e9 + spacing * np.arange(dumps)[:, None] + errors
    rows = times.reshape(dumps // joined, -1)
    found = intervals_of(times, spacing * joined if joined > 1 else 0)
    assert np.array_equal(found.T, [rows.min(axis=1), rows.max(axis=1)])


@pytest.mark.parametrize("spacing", [2, 0.05, 0.005])
def test_even_dumps_stay_apart_though_their_scans_lie_much_further_apart(spacing):
    times = (np.array([[0], [36_000]]) + spacing * np.arange(200)).ravel()
    assert np.array_equal(intervals_of(times).T, [times, times])


def test_intervals_begin_at_dumps_and_skip_gaps():
    contents = Simulation("standin", 9, **SMALL).contents
    dumps = (0.0, 8.0, 15.999, 24.0, 32.0, 1000.0, 1008.0)
    contents = replace(contents, times=(0.0, 1008.0), dumps=dumps)
    times = GainSolveSetup.of(Calibration(seconds=16), [contents]).intervals.times
    assert times == ((0, 8), (15.999, 24), (32, 32), (1000, 1008))

    unlisted = replace(contents, dumps=())
    times = GainSolveSetup.of(Calibration(seconds=600), [unlisted]).intervals.times
    assert times == ((0, 600), (600, 1200))
    with pytest.raises(BadInputError, match="make them longer"):
        GainSolveSetup.of(Calibration(), [unlisted])
    with pytest.raises(BadInputError, match="no antenna m000"):
        GainSolveSetup.of(Calibration(reference="m000"), [contents])


def test_data_that_declare_only_times_and_a_length_have_dumps_of_that_length():
    times = np.add.outer(40.0 * np.arange(5), [-6, -2, 0])
    declared = {"times": (-6.0, 160.0), "dumps": tuple(times.ravel()), "interval": 34.0}
    contents = replace(Simulation("standin", 9, **SMALL).contents, **declared)
    found = GainSolveSetup.of(Calibration(), [contents]).intervals.times
    np.testing.assert_array_equal(found, times[:, ::2])
