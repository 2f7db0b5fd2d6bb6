"""A plan's figures for memory and exchange, against what its units and facets really do."""

import tracemalloc
from collections.abc import Callable

import numpy as np
import pytest

from skyfacet.operations.contributions import Gridding
from skyfacet.planning import ExtraPassWork, PlanOptions, WorkerResources, make_plan, memory
from skyfacet.science.weighting import Weighting
from skyfacet.science.weighting.density import DensityUnit
from skyfacet.science.weighting.weight_grid import WeightGrid
from skyfacet.simulate import Simulation
from skyfacet.transform import (
    FacetAccumulator,
    FacetModel,
    Unit,
    cut_contributions,
    join_contributions,
)
from tests.support.samples import GIB, Samples, band, geometry, inverted

SHRUNKEN = {
    "standin": {"antennas": 60, "channels": 200, "dumps": 16, "size": 1024, "w_depth": 8},
    "cored": {"antennas": 60, "channels": 200, "dumps": 16, "size": 1024},
    "wide": {"antennas": 60, "channels": 64, "dumps": 16, "size": 512},
}


def peak_bytes(work: Callable[[], object]) -> int:
    """Of arrays and Python objects. The native module's own tables are not seen."""
    tracemalloc.start()
    try:
        work()
        return tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()


@pytest.fixture(scope="module", params=SHRUNKEN)
def planned(request):
    simulation = Simulation(request.param, 1, **SHRUNKEN[request.param])
    resources = WorkerResources(4, 2, 650 * 2**20, GIB)
    return simulation, make_plan(simulation.image, simulation.footprints(), resources)


def test_images_and_exchange_are_as_stated(planned):
    simulation, plan = planned
    layout, exchanged = plan.layout, 0
    for index in range(plan.unit_count):
        subgrids = Unit(layout, map(simulation.sampling, plan.unit(index)), "predict").subgrids
        points = sum(layout.covered_quanta**2 * s.y.order * s.x.order for s in subgrids)
        sizes = [layout.contribution_bytes(subgrid) for subgrid in subgrids]
        assert 16 * points <= plan.unit_image_bytes
        assert max(sum(sizes), max(sizes) * layout.facet_count) <= plan.credit_bytes
        exchanged += sum(sizes) * layout.facet_count
    assert 0.8 * exchanged <= plan.exchange_bytes <= 4 * exchanged


def test_a_gridder_stays_within_its_figure(planned):
    simulation, plan = planned
    members = [simulation.chunk(i) for i in plan.unit(int(plan.costs.argmax()))]

    def grid():
        return inverted(plan.layout, members, memory=plan.sample_bytes)

    others = memory.PROCESS_BYTES + memory.IO_BYTES + plan.overhead_bytes + plan.outbox_bytes
    assert peak_bytes(grid) <= plan.gridder_bytes - others + plan.unit_image_bytes


def test_the_density_fits_where_the_images_and_facets_would(planned):
    simulation, plan = planned
    grid = WeightGrid(simulation.image, plan.layout.facets_per_axis)
    assert 2 * 8 * np.prod(grid.shard_shape) <= plan.facet_bytes
    for index in range(plan.unit_count):
        unit = DensityUnit(grid, Weighting("uniform"), map(simulation.chunk, plan.unit(index)))
        gridding = Gridding(plan.layout, unit.tally, sums=unit.by_shard)
        assert 0 < gridding.nbytes <= plan.unit_image_bytes
        assert gridding.facet_bytes <= plan.credit_bytes


def test_a_facet_that_subtracts_stays_within_its_figure():
    samples = Samples.scattered(geometry(4096, 2), 40, band(1), w_depth=40)
    plan = samples.plan(
        PlanOptions(facets=16, subgrids=1024, duties=ExtraPassWork(subtracting=True))
    )
    layout = plan.layout
    subgrids = Unit(layout, [samples.chunk().sampling], "invert").subgrids

    def subtract():
        model = FacetModel(layout, 0, np.ones((layout.facet_size,) * 2), plan.slots)
        facet = FacetAccumulator(layout, 0, plan.slots)
        for subgrid in subgrids:
            facet.add([subgrid], model.extract([subgrid]))
        return facet.current_pixels().copy()

    scratch = memory.overhead_bytes(credit=0)
    assert 0.7 * plan.facet_bytes <= peak_bytes(subtract) <= plan.facet_bytes + scratch


@pytest.fixture(scope="module")
def large():
    """4,096 pixels in 64 facets, with every plane visited."""
    samples = Samples.scattered(geometry(4096, 2), 40, band(1), w_depth=40)
    return samples.chunk(), samples.plan(PlanOptions(facets=64, subgrids=1024))


def test_a_facet_stays_within_its_figure(large):
    chunk, plan = large
    layout = plan.layout
    subgrids = Unit(layout, [chunk.sampling], "invert").subgrids
    contributions = [np.ones((s.y.bins, s.x.bins), np.complex128) for s in subgrids]

    def accumulate():
        facet = FacetAccumulator(layout, 0, plan.slots)
        facet.add(subgrids, contributions)
        return facet.current_pixels().copy(), facet.add(subgrids, contributions)

    def extract():
        facet = FacetModel(layout, 0, np.ones((layout.facet_size,) * 2), plan.slots)
        for subgrid in subgrids:
            facet.extract([subgrid])

    scratch = memory.overhead_bytes(credit=0)
    for work in (accumulate, extract):
        assert plan.facet_bytes / 2 <= peak_bytes(work) <= plan.facet_bytes + scratch


def test_no_step_allocates_as_much_as_the_image(large):
    """Not even in single precision. The grid would be 20 times that."""
    chunk, plan = large
    layout = plan.layout

    def one_subgrid_each_way():
        unit, images = inverted(layout, [chunk])
        subgrid = unit.subgrids[0]
        contributions = cut_contributions(layout, subgrid, images[0], range(64))
        del unit
        facet = FacetAccumulator(layout, 0, 1)
        facet.add([subgrid], contributions[:1])
        FacetModel(layout, 0, facet.finish(1.0), 1).extract([subgrid])
        image = join_contributions(layout, subgrid, contributions)
        next(Unit(layout, [chunk.sampling], "predict").predict([image, *images[1:]]))

    assert peak_bytes(one_subgrid_each_way) < 4 * 4096**2
