"""Tables that are too long to plan chunk by chunk, or to hold."""

import weakref
from functools import partial

import numpy as np
import pytest

from skyfacet.data.parts import ChunkPart
from skyfacet.operations.density import WeighingMemory
from skyfacet.operations.invert import CorrectingMemory
from skyfacet.planning import (
    ExtraPassWork,
    PlanOptions,
    WorkerResources,
    boxes,
    groups,
    make_plan,
    parts,
    units,
)
from skyfacet.planning.planner import GridderMemoryError
from skyfacet.simulate import Simulation
from skyfacet.system import threads
from skyfacet.transform import Unit

RESOURCES = WorkerResources(64, 16, 2**31, 2**32)


@pytest.fixture
def simulation(monkeypatch):
    monkeypatch.setattr(groups, "MIN_GROUPS", 100)
    monkeypatch.setattr(groups, "CHUNKS_AT_ONCE", 1000)
    return Simulation("karoo", 3, antennas=200, dumps=8, size=4096, w_depth=20, hours=0.1)


def pages_of(simulation):
    return map(simulation.block_footprints, range(simulation.block_count))


def merged(simulation, pages):
    return groups.ChunkGroups.merge(simulation.image, pages, RESOURCES, ExtraPassWork())


def sampling_of(simulation, member):
    if isinstance(member, ChunkPart):
        return member.sampling(simulation.sampling(member.chunk))
    return simulation.sampling(member)


def image_bytes(plan, samplings):
    subgrids = Unit(plan.layout, samplings, "predict").subgrids
    return sum(16 * np.prod(plan.layout.image_shape(subgrid)) for subgrid in subgrids)


def test_a_plan_made_from_groups_has_every_chunk_once_and_keeps_its_bounds(simulation):
    count = simulation.chunk_count
    assert len(merged(simulation, pages_of(simulation)).sizes) < count / 3

    plan = make_plan(simulation.image, pages_of(simulation), RESOURCES)
    assert np.array_equal(np.sort(plan.chunks), np.arange(count))
    assert plan.visibilities == simulation.visibilities == pytest.approx(plan.sizes.sum())
    for unit in range(0, plan.unit_count, plan.unit_count // 20):
        assert (
            0
            < image_bytes(plan, map(simulation.sampling, plan.unit(unit)))
            <= plan.unit_image_bytes
        )


@pytest.mark.parametrize(
    "duties",
    [ExtraPassWork(), ExtraPassWork((WeighingMemory(), CorrectingMemory()), subtracting=True)],
)
@pytest.mark.parametrize(("antennas", "dumps"), [(200, 16), (400, 4)])
def test_sparse_data_at_the_users_size_plan_on_their_gridders(antennas, dumps, duties):
    simulation = Simulation("karoo", 1, antennas=antennas, dumps=dumps)
    resources, options = WorkerResources(256, 64, 4 * 2**30, 12 * 2**30), PlanOptions(duties=duties)
    sampling = partial(sampling_of, simulation)
    plan = parts.plan_with_parts(
        simulation.image, pages_of(simulation), resources, options, sampling
    )
    assert 12 * plan.visibilities >= 60e9
    assert len(plan.parts) < len(plan.chunks) / (5 if duties.subtracting else 50)
    for unit in range(0, plan.unit_count, plan.unit_count // 30):
        assert (
            image_bytes(plan, map(sampling, plan.unit_chunks_and_parts(unit)))
            <= plan.unit_image_bytes
        )


@pytest.mark.parametrize(("antennas", "dumps"), [(60, 4), (100, 2)])
def test_chunks_of_dumps_that_are_hours_apart_do_not_make_facets_fold_for_ever(antennas, dumps):
    simulation = Simulation("karoo", 1, antennas=antennas, dumps=dumps)
    resources, sampling = (
        WorkerResources(128, 32, 4 * 2**30, 12 * 2**30),
        partial(sampling_of, simulation),
    )
    pages = pages_of(simulation)
    plan = parts.plan_with_parts(simulation.image, pages, resources, PlanOptions(), sampling)
    assert plan.fold_seconds < 2 * plan.costs.sum()


def test_narrow_chunks_that_cross_are_not_merged_into_a_wide_group(simulation):
    crossing = np.tile(simulation.footprints()[:2], 500)
    wavelengths = np.array([[3000, 100, 0], [100, 3000, 0]]) / simulation.image.size
    crossing["high"] = np.tile(wavelengths / simulation.image.pixel, (500, 1))
    crossing["low"] = -crossing["high"]
    assert merged(simulation, [crossing]).sizes.max() == 1
    assert merged(simulation, [crossing[::2]]).sizes.max() > 1


def test_a_plan_is_the_same_on_any_number_of_cores(simulation, monkeypatch):
    monkeypatch.setattr(boxes, "_BLOCK", 500)
    monkeypatch.setattr(units, "_UNITS_AT_ONCE", 8)
    plans = []
    for cores in (1, 4):
        monkeypatch.setattr(threads, "usable_cores", lambda cores=cores: cores)
        plans.append(make_plan(simulation.image, pages_of(simulation), RESOURCES))
    assert plans[0].unit_count > 16 and plans[0].encode() == plans[1].encode()


def test_the_table_is_never_held_whole(simulation):
    given = []

    def pages():
        for page in pages_of(simulation):
            assert sum(earlier() is not None for earlier in given) <= 2
            given.append(weakref.ref(page := page.copy()))
            yield page

    parts.plan_with_parts(simulation.image, pages(), RESOURCES, PlanOptions(), simulation.sampling)
    assert len(given) == 8


def test_chunks_of_every_batch_can_be_cut_into_parts(simulation, monkeypatch):
    footprints = simulation.footprints()
    limit = np.quantile(footprints["rows"], 0.98)
    monkeypatch.setattr(parts, "too_large", lambda found, *_: found["rows"] > limit)

    sampling = partial(sampling_of, simulation)
    pages = pages_of(simulation)
    plan = parts.plan_with_parts(simulation.image, pages, RESOURCES, PlanOptions(), sampling)
    assert np.ptp(plan.parts["chunk"]) > 3 * groups.CHUNKS_AT_ONCE
    samples = np.zeros(len(footprints), int)
    for unit in range(plan.unit_count):
        samplings = [sampling(member) for member in plan.unit_chunks_and_parts(unit)]
        np.add.at(samples, plan.unit(unit), [np.prod(each.shape) for each in samplings])
        assert sum(np.prod(each.shape) for each in samplings) == pytest.approx(
            plan.sizes[unit], rel=1e-3
        )
    assert np.array_equal(samples, footprints["rows"] * footprints["channels"])


def test_a_samples_refusal_advises_room_for_the_broader_chunks_of_the_whole(simulation):
    small, advised = WorkerResources(64, 16, 2**28, 2**32), []
    for options in (PlanOptions(), PlanOptions(stands_for=2)):
        with pytest.raises(GridderMemoryError) as refusal:
            make_plan(simulation.image, simulation.footprints()[:8], small, options)
        advised.append(refusal.value.enough.gridder_memory)
    assert advised[1] > advised[0]
