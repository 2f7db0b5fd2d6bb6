"""Outliers that only the levels of the pass before can show: long bursts, and lone rows."""

from dataclasses import replace

import numpy as np
import pytest

from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.data.rejection import Rejection
from skyfacet.data.sky import ImageGeometry
from skyfacet.science.calibration import Calibration, GainSolveSetup, SolutionIntervals
from skyfacet.science.calibration.gains.chain import BandpassBins
from skyfacet.science.calibration.gains.gain_table import ChainTable, chain_dtype
from skyfacet.science.calibration.residuals.loudness import mean_levels, median_levels, usual_levels
from skyfacet.science.calibration.residuals.subtraction import Subtraction
from skyfacet.science.calibration.selfcal import Strategy
from skyfacet.science.calibration.solving.antenna_sums import LEVELS, UnitAntennaSums
from skyfacet.state.gains import open_gains
from skyfacet.store import read, write
from tests.operations.test_any_plan import one_dump_beside_sources
from tests.operations.test_refine import ABSOLUTE, CHAIN, cluster_of, refined, residual_over_noise
from tests.support.gains import sweeping_by
from tests.support.random_skies import Case, Source

PAIRS = np.transpose(np.triu_indices(12, 1))
DUMP = np.arange(100).repeat(len(PAIRS))


def second_pass(chunk, sky, image, later_sky=None, **rule):
    """Return the rows that are rejected once a pass with gains of 1 has measured the levels."""
    sampling, bins = chunk.sampling, BandpassBins(())
    times, band = np.unique(sampling.times), tuple(sampling.frequencies[[0, -1]])
    intervals = SolutionIntervals(tuple(zip(times, times, strict=True)), (band,), ("",) * 12)
    rows = np.zeros((len(times), 12), chain_dtype(0))
    rows["gain"] = 1
    table = ChainTable(intervals, rows.__getitem__, bins)
    sums = UnitAntennaSums(GainSolveSetup(Calibration(), intervals), table, bins, 0)
    subtraction = Subtraction(image, table, Rejection(3.6, **rule))
    subtraction.residuals(chunk, np.full_like(chunk.visibilities, sky), sweeping_by(sums.add))
    terms = sums.fast_terms()
    rows.ravel()["levels"][terms.solutions] = mean_levels(terms.in_full()[:, LEVELS])
    levels = usual_levels(sums.slow.levels, median_levels(rows["levels"]), 1)
    solved = ChainTable(intervals, rows.__getitem__, bins, levels=levels)
    model = np.full_like(chunk.visibilities, sky if later_sky is None else later_sky)
    return replace(subtraction, gains=solved).residuals(chunk, model).outliers.all(axis=1)


def rejected_in_track(extra, model=0.0, weights=1.0, noise=1.0, east_west=False):
    """`extra(uv)` is added to the noise of a track of 100 dumps, in sigmas."""
    random = np.random.default_rng(1)
    places = 144.0 * np.arange(12) if east_west else random.normal(0, 500, (12, 2)) @ [1, 1j]
    uv = np.tile(np.diff(places[PAIRS])[:, 0], 100) * np.exp(1j * np.pi * DUMP / 100)
    values = (random.normal(size=(16, len(uv), 2)) @ [1, 1j] * noise + extra(uv) + model).T
    uvw, labels = np.column_stack([uv.real, uv.imag, 0 * DUMP]), np.tile(PAIRS, (100, 1))
    sampling = Sampling(uvw, np.linspace(1e9, 1.1e9, 16), DUMP, 0, 0, 10.0 * DUMP, labels)
    chunk = Chunk(sampling, values.astype("c8", "C"), np.full(len(uv), weights, "f4")[:, None])
    return second_pass(chunk, model, ImageGeometry(64, 1e-5))


@pytest.mark.parametrize(
    ("burst", "model"),
    [(abs(DUMP - 50) < 5, 30), (np.exp(-(((DUMP - 50) / 10) ** 2)), 0), (abs(DUMP - 50) < 25, 30)],
    ids=["no brighter than a wrong gain", "with no sudden edge", "half of the track"],
)
@pytest.mark.parametrize("east_west", [False, True])
def test_any_long_burst_is_rejected(burst, model, east_west):
    rows = rejected_in_track(lambda uv: 50 * burst, model, east_west=east_west)
    assert rows[burst > 0.75].mean() > 0.97
    assert not rows[burst < 0.02].any()


def test_a_ridge_of_sky_makes_no_antenna_loud(monkeypatch):
    def ridge(uv):
        return 1000 * np.exp(-((uv.imag / 60) ** 2))

    found = rejected_in_track(ridge)
    monkeypatch.setattr(ChainTable, "expected", lambda *_: None)
    assert (found & ~rejected_in_track(ridge)).mean() < 0.005


def test_nor_is_it_rejected_while_it_fills_the_fan_beam_of_an_east_west_array():
    rows = rejected_in_track(lambda uv: 40 * np.exp(-((uv.real / 120) ** 2)), 30, east_west=True)
    assert rows[abs(DUMP - 50) < 2].mean() < 0.1


@pytest.mark.parametrize(("weights", "noise"), [(1e4, 1), (1e-4, 100)])
def test_a_night_is_kept_if_its_weights_have_another_scale_or_explain_its_noise(weights, noise):
    weights, noise = (np.where(DUMP < 30, each, 1) for each in (weights, noise))
    assert rejected_in_track(lambda uv: 0, 1000, weights, noise)[DUMP < 30].mean() < 0.1


@pytest.mark.parametrize(("sources", "bad", "steady"), [(1, 1, 30), (20, 30, 0)])
def test_a_lone_bad_row_is_rejected_although_only_a_model_could_tell_it_from_the_sky(
    sources, bad, steady
):
    (chunk, sky), image = one_dump_beside_sources(sources, bad, steady), ImageGeometry(16384, 2e-5)
    found = second_pass(chunk, sky, image, levels_hold=True)
    np.testing.assert_array_equal(found, np.arange(45) % 9 == 0)


def test_lone_rows_are_kept_when_a_poorer_model_raises_them_all():
    chunk, sky = one_dump_beside_sources(2, bad=1)
    assert not second_pass(chunk, sky, ImageGeometry(16384, 2e-5), sky / 2).any()


def test_a_refinement_hands_a_smooth_burst_to_the_next_pass():
    cluster, random = (
        cluster_of(noise=0.1, dumps=40, antennas=12, channels=16),
        np.random.default_rng(1),
    )
    for chunk in cluster.chunks:
        dumps = np.searchsorted(cluster.simulation.contents.dumps, chunk.sampling.times)
        burst = random.normal(size=(*chunk.sampling.shape, 2)) @ [1, 1j]
        chunk.visibilities[:] += 3 * np.exp(-(((dumps[:, None] - 20) / 5) ** 2)) * burst
    assert residual_over_noise(cluster, None, 3.6) > 3
    assert residual_over_noise(cluster, refined(cluster, CHAIN, outliers=3.6), 3.6) < 1.7


def test_levels_follow_gains_that_take_the_models_flux_scale():
    cluster = cluster_of(noise=30)
    gains = refined(cluster, CHAIN, calibration=ABSOLUTE, scale=0.25)
    levels = cluster.gains(gains).levels
    assert np.median(levels.by_length[0]) == pytest.approx(levels.overall[0] / 4, rel=0.2)


def test_a_chain_that_was_stored_without_levels_has_the_same_gains():
    cluster = cluster_of(noise=0.1, gain_phase=20, antennas=8)
    store, new = cluster.store, refined(cluster, CHAIN).read(cluster.store).gains
    form = np.dtype([("gain", "<c8"), ("snr", "<f4"), ("flag", "u1"), ("slopes", "<c8", 2)])
    rows = np.frombuffer(read(store, new.tiles[0]), chain_dtype(0))[[*form.names]].astype(form)
    tiles = write(store, "runs/old/gains", rows.tobytes()), new.tiles[1]
    old = open_gains(store, replace(new, tiles=tiles, chain=replace(new.chain, levels=None)))
    np.testing.assert_array_equal(old.sampled()[1], open_gains(store, new).sampled()[1])
    assert old.expected(cluster.chunks[0].sampling) is None


def test_a_self_calibration_relies_on_levels_only_while_it_builds_on_their_model():
    sources = Source(10, -20, 1.0), Source(-30, 5, 0.3, dump=2)  # so the final clean starts over
    case = Case(1, sources, "east-west", antennas=12, degrees=30)
    steps = case.service.selfcal(**case.request, strategy=Strategy(outside=False)).history.outcomes
    by_result, seen = {each.result: each.operation for each in steps}, set()
    for operation in (each.operation for each in steps if each.kind == "image"):
        if operation.model and operation.gains:
            round = by_result[operation.model]
            if round.model == by_result[operation.gains].model:
                assert operation.levels_hold != round.cleaning.afresh
            seen.add(operation.levels_hold)
    assert seen == {False, True}
