"""Refining a chain of gains against a known sky, judged by the errors that were put in."""

from dataclasses import replace
from itertools import pairwise

import numpy as np
import pytest

from skyfacet import reference
from skyfacet.data.chunks import Chunk
from skyfacet.data.sky import SPEED_OF_LIGHT
from skyfacet.errors import BadInputError
from skyfacet.operations import Invert, Psf, Residual, ResidualAndSolve, Solve
from skyfacet.operations.refine import facet_sums
from skyfacet.science.calibration import Calibration, Flag, Refinement, SkyCircle, SolutionIntervals
from skyfacet.science.calibration.gains.chain import BandpassBins, flux_of
from skyfacet.science.calibration.gains.corrupting import Corruption
from skyfacet.science.calibration.gains.gain_table import ChainTable, chain_dtype
from skyfacet.science.calibration.solving import antenna_sums
from skyfacet.state.gains import open_gains, read_shown_tile
from skyfacet.state.records import SimulationSpec
from skyfacet.store.memory import MemoryStore
from skyfacet.system.killable import StoppedError
from skyfacet.workers.facet import WorkerFacet
from skyfacet.workflows.calibrate import Calibrate
from tests.support.inline import WHOLE, InlineCluster
from tests.support.processors import on_old_processor
from tests.support.workflows import WHOLE as DATA

SMALL = {"antennas": 24, "dumps": 8, "channels": 48, "size": 128, "extended": 0, "bandwidth": 0.5}
ERRORS = {"gain_phase": 30, "gain_amplitude": 0.1, "delay": 0.3, "ripple": 0.03}
AMPLITUDES = Calibration("amplitude")
ABSOLUTE = Calibration("amplitude", normalise=False)
CHAIN = Refinement()


def cluster_of(facets: int = 1, units: int = 1, **options: float) -> InlineCluster:
    return InlineCluster(SimulationSpec("standin", 3, SMALL | options), facets, units)


def refined(
    cluster,
    *refinements,
    gains=None,
    calibration=AMPLITUDES,
    scale=1.0,
    outliers=0.0,
    restarts=False,
):
    model = cluster.model(scale * cluster.simulation.model(*WHOLE))
    for each in refinements:
        solver = cluster.solver(calibration, refinement=each)
        solve = Solve(model=model, solver=solver, gains=gains, outliers=outliers)
        gains = cluster.run(solve, restarts)
    return gains


def values_of(cluster, gains, direction=None) -> np.ndarray:
    simulation = cluster.simulation
    times = np.array(simulation.contents.dumps)
    return cluster.gains(gains).evaluate(times, simulation.frequencies, direction)


def rms_error(found: np.ndarray, true: np.ndarray) -> float:
    """Of [time, frequency, antenna] gains, without the phase that all antennas share."""
    ratios = found / true
    return float(np.std(ratios / np.exp(1j * np.angle(ratios.sum(axis=-1, keepdims=True)))))


def residual_over_noise(cluster, gains, outliers=0.0) -> float:
    model = cluster.model(cluster.simulation.model(*WHOLE))
    pixels = cluster.pixels(cluster.run(Residual(model=model, gains=gains, outliers=outliers)))
    weights = sum(chunk.weight_sum for chunk in cluster.chunks)
    return float(pixels.std() * np.sqrt(weights) / cluster.simulation.preset.noise)


def pinned(true: np.ndarray, frequencies: np.ndarray) -> np.ndarray:
    """Return the gains without the antennas' common smooth amplitude, which belongs to the sky."""
    common = np.log(np.abs(true)).mean(axis=(0, 2))
    return true / np.exp(np.polynomial.Polynomial.fit(frequencies, common, 4)(frequencies))[:, None]


@pytest.mark.parametrize("layout", [{}, {"windows": 3, "scans": 2}, {"channels": 600}])
def test_a_chain_finds_drifts_delays_and_a_bandpass_from_nothing(layout) -> None:
    cluster = cluster_of(noise=0.01, **ERRORS, **layout)
    true = cluster.simulation.gains()
    assert rms_error(np.ones_like(true), true) > 0.5
    gains = refined(cluster, *[CHAIN] * 5, calibration=ABSOLUTE)
    assert rms_error(values_of(cluster, gains), true) < 1e-3


def test_delays_that_wrap_across_the_band_are_found() -> None:
    cluster = cluster_of(noise=0.1, antennas=40, **ERRORS | {"delay": 2})
    gains = refined(cluster, *[CHAIN] * 9, calibration=ABSOLUTE, outliers=3.6)
    assert rms_error(values_of(cluster, gains), cluster.simulation.gains()) < 0.01


def test_the_sky_keeps_its_flux_scale_and_spectrum() -> None:
    cluster = cluster_of(noise=0.01, **ERRORS)
    frequencies = cluster.simulation.frequencies
    cluster.chunks = [
        replace(c, visibilities=c.visibilities * np.float32(c.sampling.frequencies / 1e9) ** -0.7)
        for c in cluster.chunks
    ]
    found = values_of(cluster, refined(cluster, *[CHAIN] * 5, scale=0.8))
    expected = np.log(np.abs(pinned(cluster.simulation.gains(), frequencies))).mean(axis=(0, 2))
    drift = np.log(np.abs(found)).mean(axis=(0, 2)) - expected
    assert np.abs(np.polynomial.Polynomial.fit(frequencies, drift, 2)(frequencies)).max() < 1e-3


def test_a_model_with_a_tenth_of_the_flux_gives_the_same_phases() -> None:
    cluster = cluster_of(noise=1, gain_phase=30)
    gains = refined(cluster, *[CHAIN] * 3, calibration=Calibration(), scale=0.1)
    assert rms_error(values_of(cluster, gains), cluster.simulation.gains()) < 0.04


def test_gains_from_a_sixth_of_the_channels_serve_for_all() -> None:
    cluster = cluster_of(noise=0.01, **ERRORS | {"channels": 96, "antennas": 64})
    for place, chunk in enumerate(cluster.chunks):
        rows, channels = chunk.sampling.shape
        blocks = (chunk.sampling.first_channel + np.arange(channels)) // 8
        kept = (blocks + np.random.default_rng(place).integers(6, size=(rows, 1))) % 6 == 0
        cluster.chunks[place] = replace(chunk, weights=chunk.weights * kept)
    gains = refined(cluster, *[CHAIN] * 7, calibration=ABSOLUTE)
    assert rms_error(values_of(cluster, gains), cluster.simulation.gains()) < 2e-3


@pytest.mark.parametrize("channels", [1, 2, 48])
def test_data_without_errors_get_gains_of_exactly_one(channels) -> None:
    cluster = cluster_of(noise=3, channels=channels)
    gains = refined(cluster, *[Refinement(directions=2, search=True)] * 3, outliers=3.6)
    np.testing.assert_allclose(values_of(cluster, gains), 1, atol=1e-6)
    assert cluster.statistics["outside_sources"] == 0


def test_a_constant_error_is_found_where_no_single_dump_could_see_it() -> None:
    cluster = cluster_of(noise=30, dumps=200, channels=4, gain_phase=20, gain_seconds=1e7)
    found, true = values_of(cluster, refined(cluster, *[CHAIN] * 3)), cluster.simulation.gains()
    assert cluster.statistics["snr"] < 1.5
    assert rms_error(found, true) < 0.4 * rms_error(np.ones_like(true), true)


def test_a_dead_antenna_is_flagged_and_one_that_was_wrongly_flagged_comes_back() -> None:
    cluster = cluster_of(noise=0.1, dead=1, **ERRORS)
    model = cluster.model(cluster.simulation.model(*WHOLE))
    first = cluster.run(Solve(model=model, solver=cluster.solver(Calibration(min_snr=0))))
    least = float(np.quantile(cluster.gains(first).sampled()[1]["snr"], 0.2))
    first = cluster.run(Solve(model=model, solver=cluster.solver(Calibration(min_snr=least))))
    assert cluster.statistics["flagged_fraction"] > 0.15
    for start in (first, None):
        gains = refined(cluster, *[Refinement(directions=2)] * 5, gains=start, outliers=3.6)
        dead = np.isin(np.arange(24), cluster.simulation.dead_antennas)
        assert ((values_of(cluster, gains) == 0) == dead).all()


def test_outliers_are_rejected_and_the_weights_stay() -> None:
    cluster = cluster_of(noise=0.1, interference=0.01)
    model = cluster.model(cluster.simulation.model(*WHOLE))
    assert residual_over_noise(cluster, None) > 2
    assert residual_over_noise(cluster, None, 3.6) == pytest.approx(1, abs=0.08)
    assert 0.008 < cluster.statistics["rejected_fraction"] < 0.012
    plain, rejecting = (cluster.run(Residual(model=model, outliers=each)) for each in (0, 3.6))
    assert plain.read(cluster.store).counted == rejecting.read(cluster.store).counted


@pytest.mark.parametrize("refinement", [None, CHAIN])
def test_a_solves_image_keeps_the_outliers_below_its_min_uv(refinement) -> None:
    """They may be sky that the model lacks. Here they are both samples and whole rows."""
    cluster, random = cluster_of(noise=0.1), np.random.default_rng(1)
    least = 0.05 / cluster.simulation.image.pixel
    for chunk in cluster.chunks:
        metres, (rows, _) = np.hypot(*chunk.sampling.uvw[:, :2].T), chunk.sampling.shape
        is_short = np.outer(metres, chunk.sampling.frequencies / SPEED_OF_LIGHT) < least
        is_hit = (random.random(is_short.shape) < 0.02) | (random.random((rows, 1)) < 0.02)
        chunk.visibilities[is_hit & is_short.all(axis=1, keepdims=True)] += 100
    model = cluster.model(cluster.simulation.model(*WHOLE))
    solver = cluster.solver(Calibration(min_uv=least), refinement=refinement)

    def image(**settings) -> np.ndarray:
        workflow = Calibrate(data=DATA, model=model, solvers=(solver,), residual=True, **settings)
        return cluster.pixels(cluster.run(workflow.replay(()).forecast[0].operation))

    whole = image()
    assert reference.error(image(outliers=6), whole) > 0.5
    assert reference.error(image(outliers=6, min_uv=least), whole) < 1e-6


@pytest.mark.parametrize("refinement", [None, CHAIN])
def test_outliers_stay_out_of_the_gains(refinement) -> None:
    cluster = cluster_of(noise=0.1, interference=0.02, gain_phase=1)
    model, true = cluster.model(cluster.simulation.model(*WHOLE)), cluster.simulation.gains()
    solver = cluster.solver(Calibration(), refinement=refinement and Refinement(bandpass=False))
    kept, rejected = (
        rms_error(
            values_of(cluster, cluster.run(Solve(model=model, solver=solver, outliers=n))), true
        )
        for n in (0, 3.6)
    )
    assert rejected < 0.7 * kept


def add_source(cluster, l, m, flux, phases, replacing=False) -> None:
    """Add a point with [dump, antenna] phases that fall with frequency, as the ionosphere's do."""
    dumps, middle = np.array(cluster.simulation.contents.dumps), cluster.simulation.preset.frequency
    for place, chunk in enumerate(cluster.chunks):
        sampling, ratios = chunk.sampling, chunk.sampling.frequencies / middle
        paths = sampling.uvw @ [l, m, np.sqrt(1 - l * l - m * m) - 1]
        sky = flux(ratios) * np.exp(
            2j * np.pi * np.outer(paths, sampling.frequencies) / SPEED_OF_LIGHT
        )
        first, second = phases[dumps.searchsorted(sampling.times), sampling.antennas.T]
        sky *= np.exp(1j * np.outer(first - second, 1 / ratios)) - replacing
        visibilities = (chunk.visibilities + sky).astype(np.complex64)
        cluster.chunks[place] = Chunk(sampling, visibilities, chunk.weights)


def with_own_gains(facets: int = 1, units: int = 1):
    """Return a cluster whose brightest source has phases of its own, and which has two bright
    sources outside its image. With it come their three (l, m), and the first one's phases."""
    cluster, random = cluster_of(facets, units, noise=0.02, antennas=30), np.random.default_rng(1)
    pixels, image = cluster.simulation.model(*WHOLE), cluster.simulation.image
    y, x = np.unravel_index(pixels.argmax(), pixels.shape)
    places = image.pixel * np.array([(64 - x, y - 64), (100.3, -37.6), (-20.2, 121.7)])
    phases = random.normal(0, 0.2, (3, 8, 30))
    phases -= phases.mean(axis=-1, keepdims=True)
    add_source(cluster, *places[0], lambda _: pixels.max(), phases[0], replacing=True)
    add_source(cluster, *places[1], lambda ratios: 3 * ratios**-4, phases[1])
    add_source(cluster, *places[2], lambda ratios: 0.5 + 0 * ratios, 0 * phases[2])
    return cluster, places, phases[0]


def test_directions_are_found_fitted_and_subtracted() -> None:
    cluster, places, phases = with_own_gains()
    assert residual_over_noise(cluster, refined(cluster, *[CHAIN] * 3)) > 20
    gains = refined(cluster, *[Refinement(directions=1, search=True)] * 8)
    assert residual_over_noise(cluster, gains) < 1.2
    table, pixel = cluster.gains(gains), cluster.simulation.image.pixel
    assert [each.name for each in table.directions] == ["source-1", "outside-1", "outside-2"]
    found = [(each.l, each.m) for each in table.directions]
    np.testing.assert_allclose(found, places, atol=0.1 * pixel)
    ratios = cluster.simulation.frequencies / cluster.simulation.preset.frequency
    for direction, true in zip(table.directions[1:], (3 * ratios**-4, 0.5), strict=True):
        fitted = flux_of(direction, table.band, cluster.simulation.frequencies)
        np.testing.assert_allclose(fitted, true, rtol=0.02)
    true = np.exp(1j * phases[:, None] / ratios[:, None])
    assert rms_error(values_of(cluster, gains, 0), true) < 0.15 * phases.std()


def test_a_model_that_is_given_the_gains_has_no_residual() -> None:
    cluster = with_own_gains()[0]
    table = cluster.gains(refined(cluster, *[Refinement(directions=1, search=True)] * 4))
    samplings, sky = [each.sampling for each in cluster.chunks], cluster.simulation.sky
    corrupt = Corruption(table, cluster.simulation.image).for_unit(samplings)
    assert len(table.directions) == 3
    for chunk in cluster.chunks:
        model = sky.visibilities(chunk.sampling.uvw, chunk.sampling.frequencies)
        corrupt(values := model.copy())
        left = table.exact_residuals(Chunk(chunk.sampling, values, chunk.weights), model)
        assert (
            np.abs(left).max() < 5e-7 * np.abs(values).max() < 1e-5 * np.abs(values - model).max()
        )


def test_regions_choose_the_directions() -> None:
    cluster, places, _ = with_own_gains()
    radius = 3 * cluster.simulation.image.pixel
    regions = tuple(
        SkyCircle(n, *(p + radius / 3), radius) for n, p in zip("ab", places, strict=False)
    )
    gains = refined(cluster, *[Refinement(regions=regions)] * 2)
    directions = {each.name: each for each in cluster.gains(gains).directions}
    for name, place in zip("ab", places, strict=False):
        assert np.hypot(*(place - (directions[name].l, directions[name].m))) < radius / 6
    assert directions["a"].inside and not directions["b"].inside


@pytest.mark.parametrize(
    ("middle", "beyond", "expected"),
    [
        (60, 0.5, {"both": True, "outside-1": False}),
        (68, 0.5, {"both": True, "outside-1": False}),
        (60, 9.0, {"both": False}),
    ],
)
def test_a_region_across_the_edge_names_its_brighter_side(middle, beyond, expected) -> None:
    cluster = cluster_of(noise=0.02, channels=8)
    pixels, pixel = cluster.simulation.model(*WHOLE).copy(), cluster.simulation.image.pixel
    pixels[64, 64 - 56] += 3
    for l, flux in (56, 3), (76, beyond):
        add_source(cluster, l * pixel, 0, lambda r, flux=flux: flux + 0 * r, np.zeros((8, 24)))
    regions, gains = (SkyCircle("both", middle * pixel, 0, 18 * pixel),), None
    solver = cluster.solver(AMPLITUDES, refinement=Refinement(regions=regions, search=True))
    for _ in range(3):
        gains = cluster.run(Solve(model=cluster.model(pixels), solver=solver, gains=gains))
    assert [(e.name, e.inside) for e in cluster.gains(gains).directions] == [*expected.items()]
    assert np.abs(values_of(cluster, gains, 0) - 1).max() < 0.1


def test_an_image_is_of_the_data_as_the_table_corrects_them() -> None:
    cluster = cluster_of(noise=0.1, dead=1, **ERRORS)
    gains, simulation = refined(cluster, CHAIN, CHAIN, CHAIN), cluster.simulation
    table, blocks = cluster.gains(gains), []
    for chunk in cluster.chunks:
        sampling, rows = chunk.sampling, np.arange(chunk.sampling.shape[0])
        values = table.evaluate(sampling.times, sampling.frequencies).astype(complex)
        first, second = (values[rows, :, antennas] for antennas in sampling.antennas.T)
        products = first * second.conj()
        corrected = chunk.visibilities / np.where(products == 0, 1, products)
        blocks.append(
            (sampling.uvw, sampling.frequencies, corrected, chunk.weights * (products != 0))
        )
    ones = [(uvw, frequencies, np.ones_like(v), w) for uvw, frequencies, v, w in blocks]
    for operation, data in ((Invert, blocks), (Psf, ones)):
        right = reference.invert_blocks(data, simulation.image.size, simulation.image.pixel)
        assert reference.error(cluster.pixels(cluster.run(operation(gains=gains))), right) <= 1e-6


def test_facets_and_checkpoints_change_nothing(monkeypatch) -> None:
    monkeypatch.setattr(antenna_sums, "BLOCK_SOLUTIONS", 90)
    everything, found = Refinement(directions=1, search=True), []
    for facets, restarts in ((1, False), (4, True)):
        cluster = with_own_gains(facets, units=3)[0]
        model = cluster.model(cluster.simulation.model(*WHOLE))
        solver, gains = cluster.solver(AMPLITUDES, refinement=everything), None
        for _ in range(2):
            gains = cluster.run(
                ResidualAndSolve(model=model, solver=solver, gains=gains, outliers=3.6), restarts
            )
        assert len(gains.read(cluster.store).gains.tiles) == 3 + 1
        found.append([values_of(cluster, gains, each) for each in (None, 0, 1)])
    np.testing.assert_allclose(*found, atol=1e-4)


@pytest.mark.parametrize(("seed", "wanted", "radii"), [(0, 3, ()), (1, 4, (30,)), (2, 2, (9, 45))])
def test_the_directions_do_not_depend_on_the_facets(seed, wanted, radii) -> None:
    """The model is crowded, and its brightest sources lie across the borders of facets."""
    random, pixels, found = np.random.default_rng(seed), np.zeros((128, 128), np.float32), []
    for y in range(7, 120, 19):
        for x in range(7, 120, 19):
            shape = 1 + 9 * (64 in (y, x)), (3, 3)
            pixels[y - 1 : y + 2, x - 1 : x + 2] = random.uniform(0, *shape)
    for facets in (1, 4, 9):
        cluster = cluster_of(facets, noise=0.01, antennas=8, dumps=2, channels=4)
        pixel, model, gains = cluster.simulation.image.pixel, cluster.model(pixels), None
        for chunk in cluster.chunks:
            uvw, frequencies = chunk.sampling.uvw, chunk.sampling.frequencies
            chunk.visibilities[:] += reference.predict(uvw, frequencies, pixels, pixel)
        regions = tuple(SkyCircle(f"r{r}", 5 * pixel, -3 * pixel, r * pixel) for r in radii)
        refinement = Refinement(directions=wanted, regions=regions)
        solver = cluster.solver(Calibration(), refinement=refinement)
        found.append([])
        for _ in range(2):
            gains = cluster.run(Solve(model=model, solver=solver, gains=gains))
            found[-1].append({d.name: d.patches for d in cluster.gains(gains).directions})
    assert len(found[0][0]) > 1 and found[0] == found[1] == found[2]


def test_a_table_with_bands_cannot_be_refined() -> None:
    cluster = cluster_of()
    model = cluster.model(cluster.simulation.model(*WHOLE))
    banded = cluster.run(Solve(model=model, solver=cluster.solver(Calibration(bands=2))))
    with pytest.raises(BadInputError, match="one band"):
        refined(cluster, CHAIN, gains=banded)


def test_a_search_that_lacks_memory_uses_a_coarser_image(monkeypatch) -> None:
    whole = facet_sums.coarse_image

    def small_only(uvw, values, weights, image):
        if image.size > 120:
            raise BadInputError("Too large.")
        return whole(uvw, values, weights, image)

    monkeypatch.setattr(facet_sums, "coarse_image", small_only)
    cluster, places, _ = with_own_gains()
    found = cluster.gains(refined(cluster, Refinement(search=True))).directions[0]
    assert np.hypot(*(places[1] - (found.l, found.m))) < 0.1 * cluster.simulation.image.pixel


def test_a_direction_whose_source_is_gone_is_dropped() -> None:
    cluster, _, phases = with_own_gains()
    gains = refined(cluster, Refinement(search=True), Refinement(directions=1), CHAIN)
    true = cluster.simulation.image.pixel * np.array([-20.2, 121.7])
    add_source(cluster, *true, lambda ratios: -0.5 + 0 * ratios, 0 * phases)
    gains = refined(cluster, *[CHAIN] * 7, gains=gains)
    assert [each.name for each in cluster.gains(gains).directions] == ["outside-1", "source-1"]
    assert residual_over_noise(cluster, gains) < 1.2


def test_no_fit_is_begun_for_a_run_that_has_ended(monkeypatch):
    monkeypatch.setattr(WorkerFacet, "wanted", lambda _: False)
    monkeypatch.setattr(facet_sums, "refine_fast_terms", None)
    with pytest.raises(StoppedError):
        refined(cluster_of(), CHAIN)


def few_points(**errors: float) -> tuple[InlineCluster, np.ndarray]:
    """Return a cluster that sees three points with these errors, and the model of its sky."""
    cluster, pixels = cluster_of(**errors), np.zeros((128, 128))
    simulation, dice = cluster.simulation, np.random.default_rng(0)
    pixels[[30, 70, 100], [40, 95, 30]] = 2, 1.5, 1
    gains, dumps = simulation.gains(), np.array(simulation.contents.dumps)
    for place, chunk in enumerate(cluster.chunks):
        own = chunk.sampling
        sky = reference.predict(own.uvw, own.frequencies, pixels, simulation.image.pixel)
        rows, channels = dumps.searchsorted(own.times), own.first_channel + np.arange(own.shape[1])
        first, second = (gains[rows[:, None], channels, each[:, None]] for each in own.antennas.T)
        data = sky * first * second.conj() + 0.05 * dice.normal(size=(*own.shape, 2)) @ [1, 1j]
        cluster.chunks[place] = Chunk(own, data.astype(np.complex64), np.ones_like(chunk.weights))
    return cluster, pixels


@pytest.mark.parametrize("calibration", [AMPLITUDES, ABSOLUTE])
@pytest.mark.parametrize("scale", [0.8, 1.05, 1.3])
def test_directions_may_hold_the_whole_model(calibration, scale) -> None:
    cluster, pixels = few_points()
    model, gains = cluster.model(scale * pixels), None
    solver = cluster.solver(calibration, refinement=Refinement(directions=8))
    for _ in range(4):
        gains = cluster.run(Solve(model=model, solver=solver, gains=gains))
    assert cluster.statistics["directions"] == 3
    wanted = 1 if calibration.normalise else scale**-0.5
    np.testing.assert_allclose(values_of(cluster, gains), wanted, atol=0.02)


def test_gains_that_an_earlier_version_let_overflow_are_flagged() -> None:
    cluster = cluster_of(noise=0.1)
    stored = refined(cluster, CHAIN).read(cluster.store).gains
    stored = replace(stored, chain=replace(stored.chain, offsets=((-1970.0, 0.0, 0.0),)))
    solutions = open_gains(cluster.store, stored).sampled()[1]
    assert (solutions["flag"] == Flag.NOT_CONVERGED).all() and (solutions["gain"] == 1).all()


def solved(cluster, pixels, calibration, *refinements, **fields):
    """Run the workflow of a plain solve and some refinements, and return its last result."""
    plain = cluster.solver(calibration)
    solvers = plain, *(replace(plain, refinement=each) for each in refinements)
    workflow = Calibrate(data=DATA, model=cluster.model(pixels), solvers=solvers, **fields)
    return last_result(cluster, workflow)


def last_result(cluster, workflow):
    finished = []
    while ahead := workflow.replay(finished).forecast:
        result, step = cluster.run(ahead[0].operation), workflow.agenda(finished).steps[-1]
        finished.append(replace(step, manifest=result.manifest, statistics=cluster.statistics))
    return result


@pytest.mark.parametrize("calibration", [Calibration(), AMPLITUDES])
@pytest.mark.parametrize("residual", [False, True])
def test_a_solve_gives_the_same_chain_on_any_scale_of_its_model(calibration, residual) -> None:
    cluster, pixels = few_points(**ERRORS)
    passes, found = [Refinement(directions=2)] * 3, []
    for scale in (1, 0.01, 4, 1000):
        gains = solved(cluster, scale * pixels, calibration, *passes, residual=residual)
        table = cluster.gains(gains)
        fluxes = [flux_of(each, table.band, table.frequencies) for each in table.directions]
        found.append((values_of(cluster, gains), fluxes))
        if residual and scale == 1000:  # which is still of the model as it was given
            assert cluster.pixels(gains).min() < -1500
    for values, fluxes in found[1:]:
        np.testing.assert_allclose(values, found[0][0], atol=2e-3)
        np.testing.assert_allclose(fluxes, found[0][1], rtol=2e-3)


@pytest.mark.parametrize(("scale", "error"), [(4, 0.01), (10, 0.05), (1000, 0.2)])
def test_a_bright_model_of_unknown_scale_is_not_taken_for_noise(scale, error) -> None:
    cluster = cluster_of(noise=0.1, gain_phase=10)
    gains = refined(cluster, *[CHAIN] * 4, calibration=Calibration(), scale=scale)
    assert cluster.statistics["flagged_fraction"] == 0
    assert rms_error(values_of(cluster, gains), cluster.simulation.gains()) < error


def refined_again(cluster, pixels, calibration, gains, refinement=CHAIN, **fields):
    """Run the workflow that refines another run's gains once, and return its last result."""
    solvers, model = (cluster.solver(calibration, refinement=refinement),), cluster.model(pixels)
    given = {"model": model, "solvers": solvers, "gains": gains, "measures_scale": True}
    return last_result(cluster, Calibrate(data=DATA, **given, **fields))


@pytest.mark.parametrize("scale", [0.01, 100, 1e4])
@pytest.mark.parametrize("fields", [{}, {"residual": True}, {"outliers": 3.6}])
def test_refining_another_runs_gains_against_a_far_brighter_model_keeps_them(scale, fields) -> None:
    cluster, phases = cluster_of(noise=0.1, gain_phase=10), Calibration()
    sound = refined(cluster, *[CHAIN] * 3, calibration=phases)
    pixels = scale * cluster.simulation.model(*WHOLE)
    gains = refined_again(cluster, pixels, phases, sound, **fields)
    assert rms_error(values_of(cluster, gains), cluster.simulation.gains()) < 0.01


@pytest.mark.parametrize("scale", [0.01, 1.3, 1000])
@pytest.mark.parametrize("calibration", [AMPLITUDES, ABSOLUTE])
def test_another_runs_chain_is_refined_alike_on_any_scale_of_the_model(calibration, scale) -> None:
    (cluster, pixels), two = few_points(**ERRORS), Refinement(directions=2)
    sound = solved(cluster, pixels, calibration, *[two] * 4)
    right, found = (
        values_of(cluster, refined_again(cluster, each * pixels, calibration, sound, two))
        for each in (1, scale)
    )
    np.testing.assert_allclose(
        found * (1 if calibration.normalise else scale**0.5), right, atol=5e-3
    )


def fluxes_of(cluster, gains) -> np.ndarray:
    table = cluster.gains(gains)
    return np.array(
        [flux_of(e, table.band, cluster.simulation.frequencies) for e in table.directions]
    )


@pytest.mark.parametrize("calibration", [ABSOLUTE, AMPLITUDES])
def test_sources_outside_follow_gains_that_take_the_scale_of_another_model(calibration) -> None:
    cluster = with_own_gains()[0]
    sound = refined(cluster, *[Refinement(directions=1, search=True)] * 8)
    pixels = cluster.simulation.model(*WHOLE)
    right = fluxes_of(cluster, refined_again(cluster, pixels, calibration, sound))
    for scale in (0.01, 0.5, 3, 100):
        found = fluxes_of(cluster, refined_again(cluster, scale * pixels, calibration, sound))
        np.testing.assert_allclose(found / (calibration.normalise or scale), right, rtol=0.01)


@pytest.mark.parametrize("calibration", [Calibration(), AMPLITUDES])
def test_directions_return_to_the_datas_scale_when_their_gains_are_normalised(calibration) -> None:
    cluster, everything = with_own_gains()[0], Refinement(directions=1, search=True)
    pixels = 3 * cluster.simulation.model(*WHOLE)
    sound = solved(cluster, pixels, ABSOLUTE, *[everything] * 8)
    gains = refined_again(cluster, pixels, calibration, sound)
    np.testing.assert_allclose(fluxes_of(cluster, gains), fluxes_of(cluster, sound) / 3, rtol=0.02)
    assert cluster.statistics["scale"] == pytest.approx(1 / 3, rel=0.02)


@pytest.mark.parametrize(("old", "new"), [(ABSOLUTE, AMPLITUDES), (AMPLITUDES, ABSOLUTE)])
def test_sources_outside_follow_gains_that_take_or_give_back_a_spectrum(old, new) -> None:
    cluster, passes = with_own_gains()[0], [Refinement(directions=1, search=True)] * 8
    for chunk in cluster.chunks:
        ratios = chunk.sampling.frequencies / cluster.simulation.preset.frequency
        chunk.visibilities[:] *= ratios**-0.7
    pixels = cluster.simulation.model(*WHOLE)
    given, right = (solved(cluster, pixels, each, *passes) for each in (old, new))
    found = fluxes_of(cluster, refined_again(cluster, pixels, new, given))
    np.testing.assert_allclose(found[:2], fluxes_of(cluster, right)[:2], rtol=0.05)
    assert len(found) == 3


def misfit_of(cluster, gains) -> float:
    """Return the power that the true model leaves in the data, by the table's own products."""
    simulation, table, total = cluster.simulation, cluster.gains(gains), 0.0
    for chunk in cluster.chunks:
        own, rows = chunk.sampling, np.arange(chunk.sampling.shape[0])
        pixels, pixel = simulation.model(*WHOLE), simulation.image.pixel
        sky = reference.predict(own.uvw, own.frequencies, pixels, pixel)
        values = table.evaluate(own.times, own.frequencies)
        first, second = (values[rows, :, antennas] for antennas in own.antennas.T)
        total += (chunk.weights * abs(chunk.visibilities - first * second.conj() * sky) ** 2).sum()
    return total


@pytest.mark.parametrize("passes", [0, 3])
@pytest.mark.parametrize(("old", "new"), [(1, 8), (1, 3), (3, 2), (2, 3)])
@pytest.mark.parametrize("residual", [False, True])
def test_gains_are_refined_in_intervals_that_join_several_of_theirs(passes, old, new, residual):
    cluster = cluster_of(noise=0.1, gain_phase=25, gain_seconds=1, channels=8, dead=1)
    pixels, dump = cluster.simulation.model(*WHOLE), np.diff(cluster.simulation.contents.dumps)[0]
    before, after = (Calibration(seconds=float(each * dump)) for each in (old, new))
    best = solved(cluster, pixels, after, *[CHAIN] * 3)
    claimed = best.read(cluster.store).gains.summary.misfit_after
    given = solved(cluster, pixels, before, *[CHAIN] * passes)
    gains = refined_again(cluster, pixels, after, given, residual=residual)
    assert misfit_of(cluster, gains) < 1.05 * misfit_of(cluster, best)
    assert gains.read(cluster.store).gains.summary.misfit_after == pytest.approx(claimed, rel=0.3)
    assert ((values_of(cluster, gains) == 0) == (values_of(cluster, best) == 0)).all()
    if residual:  # which is of the gains as they were given
        right = cluster.pixels(cluster.run(Residual(model=cluster.model(pixels), gains=given)))
        np.testing.assert_allclose(cluster.pixels(gains), right, atol=1e-5)


def test_a_mean_of_gains_ignores_common_phases_flagged_gains_and_intervals_that_only_touch():
    def spans(seconds, count):  # as for data with too many dumps to list
        return tuple(pairwise(5e9 + seconds * np.arange(count + 1)))

    rows = np.zeros((4, 3), chain_dtype(0))
    rows["gain"] = np.exp(1j * np.add.outer([0, 3, 1, 2], [0, 2, 4])) * [[1], [4], [9], [9]]
    rows["gain"][0, 2], rows["flag"][0, 2], rows["flag"][2:, 1] = 1, Flag.WEAK, Flag.LOW_SNR
    intervals = SolutionIntervals(spans(0.3, 4), ((1e9, 2e9),), tuple("abc"))
    table = ChainTable(intervals, rows.__getitem__, BandpassBins(()))
    assert table.constant_within(intervals.times) is table.constant_within(spans(0.1, 12)) is table
    first, second = map(table.constant_within(spans(0.6, 2)).row, (0, 1))
    np.testing.assert_allclose(first["gain"], np.exp([0, 2j, 4j]) * [2, 2, 4], rtol=1e-5)
    assert not first["flag"].any() and second["flag"].tolist() == [0, Flag.LOW_SNR, 0]


def flags_before_and_after_refining(alive, calibration) -> list[np.ndarray]:
    cluster = cluster_of(noise=1, gain_phase=20, dead=24 - alive if alive else 0)
    if not alive:
        random = np.random.default_rng(1)
        for chunk in cluster.chunks:
            chunk.visibilities[:] = random.normal(size=(*chunk.sampling.shape, 2)) @ [1, 1j]
    pixels = cluster.simulation.model(*WHOLE)
    return [
        values_of(cluster, solved(cluster, pixels, calibration, *[CHAIN] * passes)) == 0
        for passes in (0, 4)
    ]


@pytest.mark.parametrize("calibration", [Calibration(), AMPLITUDES])
@pytest.mark.parametrize("alive", [0, 9])
def test_refining_keeps_the_flags_if_most_antennas_have_no_signal(alive, calibration) -> None:
    before, after = flags_before_and_after_refining(alive, calibration)
    assert after.mean() > 0.5
    assert after[..., before.all(axis=(0, 1))].all()
    assert (~after).all(axis=(0, 1)).sum() >= alive


def test_a_dead_antenna_that_passes_for_a_signal_once_is_flagged_and_stays_so() -> None:
    before, after = flags_before_and_after_refining(9, AMPLITUDES)
    assert after[before].all()
    assert before.all(axis=(0, 1)).sum() == 15


def with_outage(noise, alive=10, dumps=6, louder=1.0, units=1.0):
    """Return a cluster in which all but some antennas give only noise in the first dumps."""
    cluster, random = cluster_of(noise=noise, gain_phase=20), np.random.default_rng(1)
    for chunk in cluster.chunks:
        is_early = chunk.sampling.times < cluster.simulation.contents.dumps[dumps]
        dead = is_early & (chunk.sampling.antennas >= alive).any(axis=1)
        shape = dead.sum(), chunk.sampling.shape[1], 2
        chunk.visibilities[dead] = louder * noise * random.normal(size=shape) @ [1, 1j]
        chunk.visibilities[:] *= units
    return cluster


@pytest.mark.parametrize(
    ("calibration", "outage"),
    [
        (Calibration(), {"noise": 10}),
        (AMPLITUDES, {"noise": 10}),
        (Calibration(), {"noise": 10, "alive": 21, "dumps": 1}),
        (Calibration(), {"noise": 10, "alive": 0, "dumps": 4}),
        (Calibration(), {"noise": 0.3, "alive": 21, "louder": 10}),
        (ABSOLUTE, {"noise": 0.5, "alive": 20, "units": 1e-2}),
        (ABSOLUTE, {"noise": 0.5, "alive": 20, "units": 1e4}),
    ],
)
def test_refining_keeps_the_flags_of_antennas_that_are_dead_for_a_part_of_the_track(
    calibration, outage
) -> None:
    cluster, dead = with_outage(**outage), np.zeros((8, 24), bool)
    dead[: outage.get("dumps", 6), outage.get("alive", 10) :] = True
    pixels = cluster.simulation.model(*WHOLE)
    before, after = (
        values_of(cluster, solved(cluster, pixels, calibration, *[CHAIN] * passes))[:, 0] == 0
        for passes in (0, 4)
    )
    assert after[dead].mean() > 0.95 * before[dead].mean() > 0.7
    assert after[~dead].mean() <= before[~dead].mean() / 2


@pytest.mark.parametrize(
    ("outage", "refinement"),
    [
        ({"noise": 10, "louder": 3}, CHAIN),
        ({"noise": 1, "louder": 10, "alive": 18}, CHAIN),
        ({"noise": 3, "louder": 5}, CHAIN),
        ({"noise": 10, "louder": 3}, Refinement(model_moves=True)),
    ],
)
def test_refining_keeps_the_flags_of_dead_antennas_that_are_louder_than_their_weights_say(
    outage, refinement
) -> None:
    cluster, alive = with_outage(**outage), outage.get("alive", 10)
    pixels = cluster.simulation.model(*WHOLE)
    before, after = (
        values_of(cluster, solved(cluster, pixels, Calibration(), *[refinement] * passes)) == 0
        for passes in (0, 4)
    )
    assert after[:6, :, alive:].mean() > 0.95 * before[:6, :, alive:].mean()


def test_a_refinement_from_no_gains_flags_the_dead_antennas_even_if_they_are_most() -> None:
    cluster = cluster_of(noise=1, gain_phase=20, dead=15)
    dead = np.isin(np.arange(24), cluster.simulation.dead_antennas)
    assert ((values_of(cluster, refined(cluster, *[CHAIN] * 4)) == 0) == dead).all()


def test_refining_takes_back_most_flags_of_gains_that_are_merely_noisy() -> None:
    cluster = cluster_of(noise=25, gain_phase=20)
    pixels = cluster.simulation.model(*WHOLE)
    before, after = (
        values_of(cluster, solved(cluster, pixels, Calibration(), *[CHAIN] * passes)) == 0
        for passes in (0, 4)
    )
    assert before.mean() > 0.25 and after.mean() < 0.05


@pytest.mark.parametrize(
    ("antennas", "delay", "noise", "seed"),
    [
        (7, 2, 0.1, 3),
        (7, 2, 0.1, 4),
        (7, 1, 5, 4),
        (7, 2, 2, 3),
        (12, 2, 5, 4),
    ],
)
@pytest.mark.parametrize("refinement", [CHAIN, Refinement(model_moves=True)])
def test_refining_takes_back_the_flags_of_antennas_whose_delays_wrap(
    antennas, delay, noise, seed, refinement
):
    options = {"antennas": antennas, "delay": delay, "noise": noise, "gain_phase": 20}
    cluster = InlineCluster(SimulationSpec("standin", seed, SMALL | options), 1, 1)
    pixels = cluster.simulation.model(*WHOLE)
    before, after = (
        values_of(cluster, solved(cluster, pixels, Calibration(), *[refinement] * passes)) == 0
        for passes in (0, 12)
    )
    is_hardest = refinement.model_moves and (antennas, noise) == (7, 5)
    assert before.mean() > 0.4 and after.mean() < (0.06 if is_hardest else 0.03)


@pytest.mark.parametrize(("fewest", "flagged"), [(None, []), (3, [23]), (4, [22, 23])])
def test_a_refinement_counts_baselines_and_not_rows(fewest, flagged) -> None:
    """Antenna 23 has two baselines, and 22 has four, of which one is to 23."""
    cluster = cluster_of(facets=4, units=3, noise=0.01, gain_phase=10)
    for place, chunk in enumerate(cluster.chunks):
        low, high = np.sort(chunk.sampling.antennas, axis=1).T
        kept = np.where(high == 23, np.isin(low, (0, 22)), (high < 22) | (low < 3))
        cluster.chunks[place] = replace(chunk, weights=chunk.weights * kept[:, None])
    calibration = Calibration("amplitude", seconds=1e9, min_baselines=fewest)
    gains = refined(cluster, CHAIN, CHAIN, calibration=calibration, restarts=True)
    flags = cluster.gains(gains).row(0)["flag"]
    assert np.flatnonzero(flags).tolist() == flagged
    assert (flags[flagged] == Flag.FEW_BASELINES).all()


def test_a_chain_is_shown_with_its_reference_at_phase_zero_and_corrects_alike() -> None:
    cluster = cluster_of(noise=0.1, **ERRORS)
    calibration = replace(AMPLITUDES, reference=cluster.simulation.contents.antennas[5])
    result = refined(cluster, *[Refinement(directions=2)] * 3, calibration=calibration)
    stored = result.read(cluster.store).gains
    shown = open_gains(cluster.store, stored, read_tile=read_shown_tile)
    axes = np.array(cluster.simulation.contents.dumps), cluster.simulation.frequencies
    for direction in (None, 0, 1):
        ours, solved = shown.evaluate(*axes, direction), values_of(cluster, result, direction)
        assert np.abs(np.angle(ours[..., 5])).max() < 1e-5 < np.angle(solved[..., 5]).std() - 0.1
        np.testing.assert_allclose(
            ours * ours[..., :1].conj(), solved * solved[..., :1].conj(), atol=1e-5
        )


def test_a_refinement_flags_by_a_least_signal_to_noise_only_if_that_is_raised() -> None:
    cluster = cluster_of(noise=0.5, gain_phase=10)
    before = refined(cluster, CHAIN, CHAIN)
    snr = cluster.gains(refined(cluster, CHAIN, gains=before)).sampled()[1]["snr"]
    assert cluster.statistics["flagged_fraction"] == 0 and snr.min() > 3
    calibration = replace(AMPLITUDES, min_snr=float(np.quantile(snr, 0.25)))
    after = refined(cluster, CHAIN, gains=before, calibration=calibration)
    flags = cluster.gains(after).sampled()[1]["flag"]
    assert (flags == Flag.LOW_SNR).mean() == pytest.approx(0.25, abs=0.02)
    assert snr[flags == Flag.LOW_SNR].max() <= snr[flags == Flag.GOOD].min()


def shown_bytes(store, stored) -> bytes:
    return read_shown_tile(store, stored, 0)["gain"].tobytes()


def test_a_table_is_shown_with_the_same_bytes_on_any_processor() -> None:
    cluster = cluster_of(noise=0.1, **ERRORS)
    calibration = replace(AMPLITUDES, reference=cluster.simulation.contents.antennas[5])
    stored = refined(cluster, CHAIN, calibration=calibration).read(cluster.store).gains
    store = MemoryStore()
    for ref in stored.tiles:
        store.put(ref.key, cluster.store.get(ref.key))
    assert on_old_processor(shown_bytes, store, stored) == shown_bytes(store, stored)
