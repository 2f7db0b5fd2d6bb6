"""Refinements that solve for screens, on any plan and after any restart."""

from dataclasses import replace
from functools import cache

import numpy as np
import pytest

from skyfacet.data.sky import SPEED_OF_LIGHT
from skyfacet.operations import Copy, MinorCycle, Psf, Residual, Solve
from skyfacet.science.calibration import Calibration, Refinement
from skyfacet.science.calibration.screens import sky, table, taps
from skyfacet.science.calibration.screens.lookahead import Lookahead
from skyfacet.science.deconvolution import Cleaning
from skyfacet.state.records import SimulationSpec
from tests.support.inline import InlineCluster

SIZES = {"antennas": 40, "channels": 8, "dumps": 3, "size": 128, "extended": 1, "sources": 12}
RECIPE = SimulationSpec("standin", 2, SIZES | {"noise": 0.02})


def behind_screens(facets: int, units: int, slope: float) -> InlineCluster:
    """Each antenna's phase has an rms `slope`, in radians across the field."""
    cluster = InlineCluster(RECIPE, facets, units)
    simulation, image = cluster.simulation, cluster.simulation.image
    slopes = np.random.default_rng(0).normal(0, slope, (SIZES["antennas"], 2))
    slopes /= 2 * np.pi * image.size * image.pixel / 299792458.0  # in metres times Hz
    for index, chunk in enumerate(cluster.chunks):
        at, values = chunk.sampling, chunk.visibilities.copy()
        values -= simulation.sky.visibilities(at.uvw, at.frequencies)
        shifts = np.pad(slopes[at.antennas[:, 0]] - slopes[at.antennas[:, 1]], [(0, 0), (0, 1)])
        for channel, hertz in enumerate(at.frequencies):
            uvw = at.uvw + shifts * simulation.preset.frequency / hertz**2
            values[:, channel] += simulation.sky.visibilities(uvw, np.array([hertz]))[:, 0]
        cluster.chunks[index] = replace(chunk, visibilities=values)
    return cluster


def solved(facets: int = 1, units: int = 1, restarts: bool = False, slope: float = 0.5):
    cluster, gains = behind_screens(facets, units, slope), None
    model = cluster.model(cluster.simulation.model(slice(None), slice(None)))
    solver = cluster.solver(Calibration(), refinement=Refinement(screens=True, step=0.7))
    for _ in range(4):
        gains = cluster.run(Solve(model=model, solver=solver, gains=gains), restarts)
    return cluster, gains


@cache
def usual():
    return solved()


def effect_of(cluster, gains, ahead=None):
    screens, places = cluster.gains(gains).screens, [each.sampling for each in cluster.chunks]
    effects = (screens.with_effect(np.zeros(each.shape, "c8"), each, ahead) for each in places)
    return np.concatenate([each.ravel() for each in effects])


@pytest.mark.parametrize(("batch", "rows"), [(2**30, 2**13), (2**19, 2**13), (2**30, 100)])
@pytest.mark.parametrize("expected", [np.s_[:], np.s_[::2], np.s_[::-1]])
def test_looking_ahead_changes_no_value(batch, rows, expected, monkeypatch):
    cluster, gains = usual()
    wanted = effect_of(cluster, gains)
    monkeypatch.setattr(taps, "_BATCH_BYTES", (batch, batch))
    monkeypatch.setattr(table, "ROWS_AT_ONCE", rows)
    ahead = Lookahead([each.sampling for each in cluster.chunks][expected])
    assert len(cluster.chunks) > 2 and np.array_equal(effect_of(cluster, gains, ahead), wanted)


def test_new_screens_have_their_squares_made_together():
    cluster, gains = usual()
    assert cluster.gains(gains).screens.screen.squares_together


def test_the_screens_are_found_and_their_size_is_reported():
    found = solved()[0].statistics
    assert found["screens"] and 8 < found["screen_phase_rms"] < 20


@pytest.mark.parametrize(
    "ionosphere",
    [
        {"sources": 30, "ionosphere": 35, "ionosphere_scale": 2.0, "field": 3.3, "frequency": 75e6},
        {"sources": 100, "ionosphere": 25, "field": 28.0, "frequency": 10e6},
    ],
    ids=["rough", "wide"],
)
def test_screens_stay_within_two_per_cent_of_what_is_applied(ionosphere):
    sizes = {"size": 256, "channels": 8, "dumps": 2, "antennas": 82, "noise": 0.05}
    cluster, gains = InlineCluster(SimulationSpec("karoo", 7, sizes | ionosphere), 1, 1), None
    model = cluster.model(cluster.simulation.model(slice(None), slice(None)))
    solver = cluster.solver(Calibration("amplitude"), refinement=Refinement(screens=True))
    for _ in range(8):
        gains = cluster.run(Solve(model=model, solver=solver, gains=gains))
    screens, wanted = cluster.gains(gains).screens, []
    places, spectra = screens.points()
    towards = np.c_[places, np.sqrt(1 - (places**2).sum(axis=1)) - 1]
    for at in (each.sampling for each in cluster.chunks):
        times, dumps = np.unique(at.times, return_inverse=True)
        each = np.array([screens.evaluate(time, at.frequencies, places) for time in times])
        first, second = (each[dumps, :, antennas] for antennas in at.antennas.T)
        turns = (at.uvw @ towards.T)[:, None] * at.frequencies[:, None] / SPEED_OF_LIGHT
        wanted += [((first * second.conj() - 1) * np.exp(2j * np.pi * turns)) @ spectra[:, 0]]
    wanted = np.concatenate(wanted, axis=None)
    assert np.linalg.norm(effect_of(cluster, gains) - wanted) < 0.02 * np.linalg.norm(wanted)
    assert cluster.statistics["screen_phase_rms"] > 0.5 * ionosphere["ionosphere"]


def test_data_without_any_get_none():
    cluster, gains = solved(slope=0)
    assert (
        not cluster.statistics["screens"] and not gains.read(cluster.store).gains.chain.has_screens
    )


@pytest.mark.parametrize(("facets", "units", "restarts"), [(4, 3, False), (4, 3, True)])
def test_they_are_the_same_on_any_plan_and_after_restarts(facets, units, restarts):
    wanted = effect_of(*usual())
    found = effect_of(*solved(facets, units, restarts))
    assert np.abs(found - wanted).max() < 1e-4 * np.abs(wanted).max()


def test_the_facets_have_no_say_in_which_pixels_they_act_on(monkeypatch):
    monkeypatch.setattr(sky, "MOST_PIXELS", 30)
    one, four = (each.gains(gains).screens.points() for each, gains in (solved(1), solved(4)))
    assert 12 < len(one.places) <= 30 and np.array_equal(one.places, four.places)


def test_a_copy_has_screens_of_its_own():
    cluster, gains = solved(4)
    wanted = effect_of(cluster, gains)
    copy = cluster.run(Copy(original=gains, artifact="gains", original_kind="solve", size=0))
    for tile in gains.read(cluster.store).gains.screen_tiles:
        cluster.store.delete(tile.key)
    assert np.array_equal(effect_of(cluster, copy), wanted)


def test_or_none_if_a_branch_wants_none():
    cluster, gains = usual()
    copy = Copy(original=gains, artifact="gains", original_kind="solve", size=0)
    assert not cluster.gains(cluster.run(replace(copy, keeps_screens=False))).screens


def after_a_round(facets: int, lists: bool):
    """Return a cluster, gains from three quarters of the sky, and a round that finds the rest."""
    cluster = behind_screens(facets, 1, 0.5)
    model = cluster.model(0.75 * cluster.simulation.model(slice(None), slice(None)))
    solver = cluster.solver(Calibration(), refinement=Refinement())
    gains = cluster.run(Solve(model=model, solver=solver))
    images = {"psf": cluster.run(Psf()), "residual": cluster.run(Residual(model=model))}
    round = MinorCycle(cleaning=Cleaning(niter=300, threshold=0.05), model=model, **images)
    return cluster, gains, cluster.run(replace(round, lists_for=solver.solving if lists else None))


def tried(cluster, gains, model, **settings):
    refinement = Refinement(screens=True, screens_follow_model=True, **settings)
    solver = cluster.solver(Calibration(), refinement=refinement)
    return cluster.run(Solve(model=model, solver=solver, gains=gains))


@pytest.mark.parametrize("facets", [1, 4])
def test_a_round_lists_its_model_as_a_solve_would_and_the_first_to_look_finds_them(facets):
    cluster, gains, model = after_a_round(facets, lists=True)
    found = tried(cluster, gains, model).read(cluster.store).gains
    assert cluster.statistics["screens"]
    listed = [each.checksum for each in model.read(cluster.store).listed_sky.tiles]
    assert listed and listed == [each.checksum for each in found.screen_tiles[: len(listed)]]


def test_without_that_list_the_first_only_makes_one():
    cluster, gains, model = after_a_round(1, lists=False)
    tried(cluster, gains, model)
    assert not cluster.statistics["screens"] and "screen_signal" not in cluster.statistics


def test_clear_ones_are_not_kept_if_they_are_too_slight_to_be_worth_it():
    cluster, gains, model = after_a_round(1, lists=True)
    tried(cluster, gains, model, least_screens=45)
    assert not cluster.statistics["screens"] and cluster.statistics["screen_signal"] > 4
