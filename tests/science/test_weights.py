"""Density summed in units and shards, and the weights from it, against one whole grid."""

from dataclasses import replace

import numpy as np
import pytest

from skyfacet import operations, reference
from skyfacet.data.sky import ImageGeometry
from skyfacet.errors import BadInputError
from skyfacet.operations import Invert
from skyfacet.science.weighting import Weighting
from skyfacet.science.weighting.density import DensityShard, DensityUnit
from skyfacet.science.weighting.factors import Density, WeightFactors
from skyfacet.science.weighting.weight_grid import WeightGrid
from skyfacet.simulate import Simulation
from skyfacet.state.records import SimulationSpec
from tests.support import random_skies
from tests.support.inline import InlineCluster
from tests.support.inline_runs import InlineService
from tests.support.random_skies import Case, Source
from tests.support.weighted import blocks_of

SIMULATION = Simulation("cored", 3, antennas=40, dumps=8, channels=64, size=256)
CHUNKS = [SIMULATION.chunk(index) for index in range(SIMULATION.chunk_count)]
PIXEL = SIMULATION.image.pixel


def summed(grid: WeightGrid, weighting: Weighting, chunks: list) -> Density:
    shards = [DensityShard(grid) for _ in range(grid.shards_per_axis**2)]
    for unit in (DensityUnit(grid, weighting, chunks[first::2]) for first in range(2)):
        for index, shard in enumerate(shards):
            shard.add(unit.by_shard[index])
    tiles = np.concatenate([shard.current_sums() for shard in shards])
    return Density((tiles**2).sum() / tiles.sum(), tiles.astype(np.float32).__getitem__)


@pytest.mark.parametrize(
    ("size", "coarser", "shards"), [(32, 1, 2), (250, 3, 3), (1302, 1, 2), (256, 1, 8)]
)
@pytest.mark.parametrize(
    "weighting",
    [
        Weighting("uniform"),
        Weighting("briggs", -0.7, taper=4 * PIXEL, min_uvw_metres=30, max_uvw_metres=900),
        Weighting(min_uv=0.0131 / PIXEL, max_uv=0.101 / PIXEL),
    ],
)
def test_weights_are_those_of_a_whole_grid(size, coarser, shards, weighting) -> None:
    grid = WeightGrid(ImageGeometry(size, coarser * PIXEL), shards)
    density = summed(grid, weighting, CHUNKS) if weighting.needs_density else None
    wanted = reference.weighted(blocks_of(SIMULATION), size, grid.image.pixel, **vars(weighting))
    factors = WeightFactors(weighting, grid, density, cache_bytes=3 * 4 * grid.tile_cells)
    out = np.concatenate([factors.imaging_weights(chunk).ravel() for chunk in CHUNKS])
    assert 0 < np.count_nonzero(out) < len(out)
    true = np.concatenate([block[3].ravel() for block in wanted])
    np.testing.assert_allclose(out, true, rtol=2e-7, atol=1e-37)


def test_a_chunk_wants_only_the_tiles_under_it() -> None:
    grid, uniform = WeightGrid(ImageGeometry(2048, PIXEL), 4), Weighting("uniform")
    density, asked = summed(grid, uniform, CHUNKS), set()
    watched = density._replace(tile=lambda index: asked.add(index) or density.tile(index))
    shortest = min(CHUNKS, key=lambda chunk: np.abs(chunk.sampling.uvw).max())
    WeightFactors(uniform, grid, watched).imaging_weights(shortest)
    assert 0 < len(asked) <= 8 < grid.tile_count / 8


@pytest.mark.parametrize("scale", [1e-25, 1e-40])
def test_uniform_weights_do_not_depend_on_the_scale_of_the_data_s(scale) -> None:
    grid, uniform = WeightGrid(SIMULATION.image, 2), Weighting("uniform")

    def weights_at(scale: float) -> np.ndarray:
        chunks = [replace(x, weights=np.float32(scale) * (x.weights > 0)) for x in CHUNKS]
        factors = WeightFactors(uniform, grid, summed(grid, uniform, chunks))
        return np.concatenate([factors.imaging_weights(each).ravel() for each in chunks])

    np.testing.assert_allclose(weights_at(scale), weights_at(1), rtol=3e-7)


def test_imaging_weights_that_single_precision_cannot_hold_are_refused() -> None:
    cluster = InlineCluster(SimulationSpec("standin", 1, {"antennas": 8, "dumps": 2, "size": 64}))
    cluster.chunks = [replace(x, weights=x.weights * np.float32(1e-36)) for x in cluster.chunks]
    with pytest.raises(BadInputError, match="too small"):
        cluster.run(Invert(weighting=Weighting(taper=20 * cluster.simulation.image.pixel)))


@pytest.mark.parametrize(("scale", "robust"), [(2.0**-50, -10), (2.0**-120, -2), (2.0**-140, -10)])
def test_briggs_weights_are_right_however_small_they_come_out(scale, robust) -> None:
    cluster = InlineCluster(SimulationSpec("standin", 1, {"antennas": 8, "dumps": 2, "size": 64}))
    chunks, briggs, found = cluster.chunks, Weighting("briggs", robust), []
    for factor in (1, scale):
        cluster.chunks = [replace(x, weights=np.float32(factor) * (x.weights > 0)) for x in chunks]
        density = cluster.run(operations.Density(weighting=briggs))
        image = cluster.run(Invert(weighting=briggs, density=density))
        weight = float(image.read(cluster.store).counted[0].gridded_weight)
        found.append((cluster.pixels(image), weight / factor))
    images, weights = zip(*found, strict=True)
    assert reference.error(*images) < 1e-6
    assert weights[1] == pytest.approx(weights[0], rel=1e-6, abs=0)


@pytest.mark.parametrize("octaves", [-140, 120])
def test_self_calibration_does_not_depend_on_the_scale_of_the_weights(monkeypatch, octaves):
    def scaled(pointing, contents, chunks):
        chunks = (replace(each, weights=np.ldexp(each.weights, octaves)) for each in chunks)
        return InlineService(pointing, contents, chunks)

    sources = Source(10, 5, 200), Source(-20, 30, 1)
    case = Case(3, sources, antennas=12, dumps=8, degrees=20, amplitude=0.1)
    usual = case.service.selfcal(**case.request)
    monkeypatch.setattr(random_skies, "InlineService", scaled)
    found = replace(case).service.selfcal(**case.request)
    assert usual.has_gains and reference.error(found.image, usual.image) < 1e-6
