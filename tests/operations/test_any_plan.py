"""Statistics that compare samples must not depend on how a plan cuts and deals out the chunks."""

import tracemalloc
from dataclasses import replace

import numpy as np
import pytest

from skyfacet import reference
from skyfacet.catalog.memory import MemoryCatalog
from skyfacet.data.chunks import Chunk, Sampling, footprints
from skyfacet.data.levels import row_levels
from skyfacet.data.neighbourhoods import neighbourhoods
from skyfacet.data.rejection import OutlierRule, Rejection
from skyfacet.data.sky import ImageGeometry
from skyfacet.operations import ResidualAndSolve, Solve
from skyfacet.planning import PlanOptions, WorkerResources
from skyfacet.planning.parts import SplitChunks, plan_with_parts
from skyfacet.planning.request import ExtraPassWork
from skyfacet.planning.units import WorkUnitCutter
from skyfacet.science.calibration import Calibration, Refinement, SolutionIntervals
from skyfacet.science.calibration.gains.gain_table import SOLUTION, GainTable
from skyfacet.science.calibration.residuals.subtraction import Subtraction
from skyfacet.simulate import Simulation
from skyfacet.state.chunks.views import open_source
from skyfacet.state.records import SimulationSpec
from skyfacet.store.memory import MemoryStore
from tests.support.encoded_chunks import noise_chunk
from tests.support.gains import sweeping_by
from tests.support.inline import WHOLE, InlineCluster, InlineWorkers
from tests.support.plans import observe, simulation_of

BURST = range(10, 16)


class _Cluster(InlineCluster):
    """One whose units may have parts of chunks."""

    _chunks_of = InlineWorkers._chunks_of

    def __init__(self, recipe: SimulationSpec) -> None:
        InlineWorkers.__init__(self, MemoryStore())
        self.simulation = simulation_of(recipe)
        self.observation = observe(MemoryCatalog(), self.store, recipe)


def wide_chunk(size):
    """Return a chunk of noise that spans the uv plane and a wide band, and its image."""
    chunk, random = noise_chunk(0, rows=1500, channels=16), np.random.default_rng(1)
    uvw = random.normal(size=(1500, 3)) * [1500, 1500, 200]
    sampling = replace(chunk.sampling, uvw=uvw, frequencies=np.linspace(1e9, 1.6e9, 16))
    return replace(chunk, sampling=sampling), ImageGeometry(size, 2e-5)


@pytest.mark.parametrize("most_rows", [0, 100, 700])
def test_cutting_a_chunk_for_a_small_gridder_rejects_the_same_samples(most_rows):
    chunk, image = wide_chunk(2048)
    subtraction, sampling = Subtraction(image, rejection=Rejection(2)), chunk.sampling
    whole = subtraction.residuals(chunk, None).outliers
    found = footprints(sampling.uvw, [sampling.frequencies])
    split = SplitChunks.cut(found, lambda _: sampling, lambda at: at["rows"] > most_rows, 0, image)
    assert len(split.parts) > 2
    assert whole.mean() > 0.01
    for part in map(split.__getitem__, range(len(split.parts))):
        own = subtraction.residuals(part.cut(chunk), None).outliers
        np.testing.assert_array_equal(own, whole[part.select(sampling)])


def tracks_with_a_long_burst():
    """Return a wide chunk of 45 baselines, of whose 30 dumps six have interference."""
    random, dumps = np.random.default_rng(1), np.arange(30).repeat(45)
    uvw = np.tile(random.normal(size=(45, 3)) * [1500, 1500, 200], (30, 1)) + 3 * dumps[:, None]
    values = random.normal(size=(1350, 16, 2)) @ [1, 1j] + 50 * np.isin(dumps, BURST)[:, None]
    labels = 10.0 * dumps, np.tile(np.transpose(np.triu_indices(10, 1)), (30, 1))
    sampling = Sampling(uvw, np.linspace(1e9, 1.6e9, 16), np.arange(1350), 0, 0, *labels)
    return Chunk(sampling, values.astype(np.complex64), np.ones((1350, 1), np.float32))


def rejected(chunk, size=2048, pixel=2e-5, outliers=3.6, model=0.0, gains=None, **rule):
    subtraction = Subtraction(ImageGeometry(size, pixel), gains, Rejection(outliers, **rule))
    sky = np.full_like(chunk.visibilities, model)
    return subtraction.residuals(chunk, sky).outliers


def test_the_outliers_of_an_earlier_versions_run_are_found_again_by_its_own_rule():
    """The count and the sum of the places are those that commit 079fca2 gives."""
    chunk = tracks_with_a_long_burst()
    assert rejected(chunk, outliers=2).sum() > 4000
    places = np.flatnonzero(rejected(chunk, outliers=2, rule=OutlierRule.WHOLE_PARTS))
    assert (len(places), places.sum()) == (492, 5413441)


def test_the_rounding_of_the_model_changes_no_outlier():
    chunk = noise_chunk(0, rows=64, channels=16)
    chunk = replace(chunk, weights=np.ones((64, 1), np.float32))
    chunk.visibilities[:], chunk.visibilities[9, 9] = 9, 12  # residuals of 1, and one of 4
    subtraction = Subtraction(ImageGeometry(64, 1e-9), rejection=Rejection(4))
    skies = (np.full_like(chunk.visibilities, each) for each in (8 - 1e-6, 8 + 1e-6))
    low, high = (subtraction.residuals(chunk, each) for each in skies)
    np.testing.assert_allclose(low.chunk.visibilities, high.chunk.visibilities, atol=2e-5)
    np.testing.assert_allclose(low.shares, high.shares, atol=1e-5)
    assert low.rejected == pytest.approx(0.5, abs=1e-5)


def test_a_bad_row_is_rejected_although_its_chunk_is_one_dump_of_a_large_image():
    chunk = tracks_with_a_long_burst().take(slice(45))
    chunk.visibilities[::9] *= 30
    assert rejected(chunk, 16384)[::9].all()


@pytest.mark.parametrize("sky", [0, 100])
@pytest.mark.parametrize("most_rows", [0, 10])
def test_rows_with_few_neighbours_are_judged_alike_however_their_chunk_is_cut(most_rows, sky):
    chunk, image = tracks_with_a_long_burst().take(slice(45)), ImageGeometry(16384, 2e-5)
    chunk.visibilities[::9] *= 30
    chunk.visibilities[:] += sky
    sampling, whole = chunk.sampling, rejected(chunk, 16384, model=sky)
    found = footprints(sampling.uvw, [sampling.frequencies])
    split = SplitChunks.cut(found, lambda _: sampling, lambda at: at["rows"] > most_rows, 0, image)
    assert len(split.parts) > 2
    for part in map(split.__getitem__, range(len(split.parts))):
        own = rejected(part.cut(chunk), 16384, model=sky)
        np.testing.assert_array_equal(own, whole[part.select(sampling)])


def test_a_lone_row_is_kept_if_the_model_or_its_nearest_rows_explain_it():
    chunk = tracks_with_a_long_burst().take(slice(45))
    model = np.zeros_like(chunk.visibilities)
    model[::9] = 100
    chunk.visibilities[:] += model
    chunk.visibilities[np.hypot(*chunk.sampling.uvw[:, :2].T) < 1100] += 50
    assert rejected(chunk, 16384, model=model).mean() < 0.01


def test_a_lone_bad_row_is_rejected_although_the_sky_is_brighter_than_it():
    chunk = tracks_with_a_long_burst().take(slice(45))
    chunk.visibilities[::9] *= 30
    chunk.visibilities[:] += 100
    assert rejected(chunk, 16384, model=100)[::9].all()


def one_dump_beside_sources(count, bad=30, steady=0):
    """Return a dump with sources of 100 sigma all over the image, and their visibilities.

    Every ninth row has `bad` times the noise, and a `steady` offset.
    """
    chunk = tracks_with_a_long_burst().take(slice(45))
    chunk.visibilities[::9] = bad * chunk.visibilities[::9] + steady
    places = np.random.default_rng(2).uniform(-0.15, 0.15, (2, count))
    paths, waves = chunk.sampling.uvw[:, :2] @ places, chunk.sampling.frequencies / 3e8
    sky = 100 * np.exp(2j * np.pi * paths[:, None] * waves[:, None]).sum(axis=-1)
    chunk.visibilities[:] += sky
    return chunk, sky


@pytest.mark.parametrize("sources", [1, 3])
@pytest.mark.parametrize("gain", [1, 0.01, 100])
def test_lone_bad_rows_are_found_beside_bright_sources_whatever_the_gains(sources, gain):
    chunk, sky = one_dump_beside_sources(sources)
    chunk.visibilities[:] *= gain**2
    found = rejected(chunk, 16384, model=sky, gains=gains_of(np.full(10, gain)))
    assert found[::9].all() and np.delete(found, np.s_[::9], 0).mean() < 0.01


@pytest.mark.parametrize("known", [0, 0.5, 1])
@pytest.mark.parametrize("gain", [0.5, 10])
def test_neither_a_lone_rows_gain_nor_sky_that_the_model_lacks_makes_it_an_outlier(known, gain):
    (chunk, sky), gains = one_dump_beside_sources(2, bad=1), np.r_[gain, np.ones(9)]
    chunk.visibilities[:] *= gains[chunk.sampling.antennas].prod(axis=1)[:, None]
    assert rejected(chunk, 16384, model=known * sky, gains=gains_of(gains)).mean() < 0.01


def gains_of(antennas):
    solutions = np.zeros(len(antennas), SOLUTION)
    solutions["gain"], names = antennas, tuple(map(str, range(len(antennas))))
    return GainTable(SolutionIntervals(((-1, 1),), ((1e9, 2e9),), names), lambda _: solutions)


def test_the_export_of_a_run_that_judged_rows_by_their_sizes_does_so_too():
    chunk, sky = one_dump_beside_sources(1)
    assert rejected(chunk, 16384, model=sky, rule=OutlierRule.NEIGHBOURHOODS)[::9].mean() < 0.5


def test_the_levels_of_a_chunk_of_many_rows_take_little_memory_besides_their_own():
    random, count = np.random.default_rng(1), 2**19
    uvw, values = random.normal(size=(count, 3)), random.normal(size=(count, 1)).astype("c8")
    row_levels(uvw[:9], values[:9], np.ones((1, 1), np.float32))  # which imports what it needs
    tracemalloc.start()
    levels = row_levels(uvw, values, np.ones((1, 1), np.float32))
    peak = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert peak - levels.nbytes < 2**23


@pytest.mark.parametrize("size", [64, 2048, 32768])
def test_each_sample_is_in_one_neighbourhood(size):
    chunk, image = wide_chunk(size)
    counts = np.zeros(chunk.sampling.shape, int)
    for region in neighbourhoods(chunk.sampling.take(slice(200)), image):
        counts[:200][region] += 1
    assert (counts[:200] == 1).all()


def test_rows_with_wild_coordinates_are_not_cut_into_single_samples():
    chunk, image = wide_chunk(64)
    chunk.sampling.uvw[:500, 2] *= 1e12
    chunk.sampling.uvw[500:1000, :2] *= 1e12
    assert len(list(neighbourhoods(chunk.sampling, image))) == 1


def solved(cluster, operation):
    """Return the gains of one refinement from nothing, and the step that made them."""
    model = cluster.model(cluster.simulation.model(*WHOLE))
    solver = cluster.solver(Calibration("amplitude"), refinement=Refinement(search=True))
    step = cluster.run(operation(model=model, solver=solver, outliers=3))
    simulation = cluster.simulation
    times = np.array(simulation.contents.dumps)
    return cluster.gains(step).evaluate(times, simulation.frequencies), step


@pytest.mark.parametrize(
    "shape",
    [{"channels": 4100, "size": 64}, {"channels": 600, "size": 1024}, {"windows": 3, "size": 64}],
    ids=["whole rows", "several bundles to a row", "windows"],
)
def test_gains_do_not_depend_on_which_unit_has_a_rows_other_channels(monkeypatch, shape):
    options = {"antennas": 12, "dumps": 6, "gain_phase": 20, "noise": 10}
    cluster, found = _Cluster(SimulationSpec("standin", 3, options | shape)), []
    source = open_source(cluster.store, cluster.observation)
    planning = PlanOptions(duties=ExtraPassWork(subtracting=True, refining=True))
    arguments = source.footprints(), WorkerResources(1, 1, 2**33, 2**32), planning, source.sampling
    monkeypatch.setattr(WorkUnitCutter, "_worth_halving", lambda _, seconds, *rest: seconds < 0)
    for finest in (False, True):
        monkeypatch.setattr(
            WorkUnitCutter, "_too_large", lambda _, units, cut=finest: np.full(len(units), cut)
        )
        cluster.plan = plan_with_parts(cluster.simulation.image, *arguments)
        found.append((cluster.plan.unit_count, solved(cluster, Solve)[0]))
    counts, gains = zip(*found, strict=True)
    np.testing.assert_allclose(*gains, atol=1e-5)
    assert counts[0] < counts[1] < len(arguments[0])


def test_gridders_of_any_memory_give_the_same_image_noise_and_gains():
    options = {"antennas": 16, "dumps": 8, "channels": 16, "size": 2048, "gain_phase": 20}
    cluster, found = _Cluster(SimulationSpec("standin", 3, options | {"noise": 1})), []
    source = open_source(cluster.store, cluster.observation)
    planning = PlanOptions(duties=ExtraPassWork(subtracting=True))
    for memory in (2**33, 620 * 2**20):
        arguments = source.footprints(), WorkerResources(1, 1, memory, 2**32), planning
        cluster.plan = plan_with_parts(cluster.simulation.image, *arguments, source.sampling)
        gains, step = solved(cluster, ResidualAndSolve)
        found.append((len(cluster.plan.parts), cluster.pixels(step), gains, cluster.statistics))
    parts, images, gains, statistics = zip(*found, strict=True)
    assert parts[0] < parts[1]
    assert reference.error(*images) < 1e-6
    np.testing.assert_allclose(*gains, atol=1e-5)
    for name in ("thermal_noise", "rejected_fraction"):
        assert statistics[0][name] == pytest.approx(statistics[1][name], rel=1e-6)


def test_the_true_runs_chunks_are_neighbourhoods_unless_an_earlier_version_judged_them():
    simulation, numbers = Simulation("karoo", 1, dumps=1), []
    chunk = simulation.observe(simulation.sampling(9).take(slice(100)), False)

    def sweep(block):
        numbers.append(block.number)
        return block.sweep()

    Subtraction(simulation.image, rejection=Rejection(3)).residuals(chunk, None, sweeping_by(sweep))
    assert numbers == [0]
    Subtraction(simulation.image, rejection=Rejection(3, rule=OutlierRule.ROUGHNESS)).residuals(
        chunk, None, sweeping_by(sweep)
    )
    assert len(numbers) > 2
