import re
from contextlib import suppress
from dataclasses import replace
from functools import cache

import numpy as np
import pytest
from hypothesis import given, reject
from hypothesis import strategies as st

from skyfacet.data import chunks, ordering
from skyfacet.data.sky import ImageGeometry
from skyfacet.errors import BadInputError, ConflictError
from skyfacet.planning import Plan, PlanOptions, WorkerResources, costs, make_plan, memory, shapes
from skyfacet.planning.boxes import chunk_boxes
from skyfacet.planning.request import ExtraPassWork, TooLittleMemoryError
from skyfacet.planning.units import SHORTEST_UNIT
from skyfacet.simulate import Simulation
from skyfacet.transform.kernel import Kernel
from tests.support.geometries import examples
from tests.support.samples import GIB, Samples, band, geometry

MIB = 2**20
CLUSTER = WorkerResources(16, 4, GIB, 4 * GIB)
PRESETS = ["demo", "standin", "cored", "wide"]


@cache
def _observation(preset):
    simulation = Simulation(preset, 1)
    return simulation.image, simulation.footprints()


@pytest.mark.parametrize("preset", PRESETS)
def test_a_plan_is_the_same_each_time_and_survives_storage(preset):
    plan, again = (make_plan(*_observation(preset), CLUSTER) for _ in range(2))
    for other in (again, Plan.decode(plan.encode())):
        assert other.layout == plan.layout
        assert hash(other.layout) == hash(plan.layout)
        np.testing.assert_equal(vars(other), vars(plan))


def test_a_plan_of_the_last_format_can_be_read_but_not_carried_out():
    """Its run's predictions must stay readable, and the cluster must start with it in the queue."""
    plan = make_plan(*_observation("demo"), CLUSTER)
    layout = vars(plan.layout) | {"format_version": 2}
    del layout["w_support"]
    old = Plan.decode(replace(plan, layout=layout).encode())
    with pytest.raises(ConflictError, match="submit it again"):
        old.layout.check_format_version()


@examples(12)
@given(
    st.sampled_from(PRESETS),
    st.builds(
        WorkerResources,
        st.integers(1, 600),
        st.integers(1, 80),
        st.integers(600 * MIB, 3 * GIB),
        st.integers(600 * MIB, 8 * GIB),
    ),
)
def test_a_plan_fits_and_has_every_chunk_once(preset, resources):
    image, footprints = _observation(preset)
    try:
        plan = make_plan(image, footprints, resources)
    except BadInputError:
        reject()
    units = [plan.unit(index) for index in range(plan.unit_count)]
    assert all(len(unit) for unit in units)
    np.testing.assert_array_equal(np.sort(np.concatenate(units)), np.arange(len(footprints)))
    assert plan.gridder_bytes <= resources.gridder_memory
    assert plan.facet_worker_bytes <= resources.facet_memory
    assert plan.outbox_bytes >= 2 * plan.unit_image_bytes
    assert np.isfinite(list(plan.summary().values())).all()


@pytest.mark.parametrize("cap", ["gridder_memory", "facet_memory"])
@pytest.mark.parametrize("preset", ["demo", "wide"])
def test_advised_memory_works(preset, cap):
    with pytest.raises(BadInputError) as refusal:
        make_plan(*_observation(preset), replace(CLUSTER, **{cap: 200 * MIB}))
    (advised,) = re.findall(r"at least ([\d,]+) MiB", str(refusal.value))
    make_plan(*_observation(preset), replace(CLUSTER, **{cap: int(advised.replace(",", "")) * MIB}))


@pytest.mark.parametrize("preset", ["standin", "cored"])
def test_gridders_finish_together_under_skew(preset):
    """By the estimated costs, with each gridder taking the next unit when it is free."""
    plan = make_plan(*_observation(preset), CLUSTER)
    busy = np.zeros(CLUSTER.gridders)
    for cost in plan.costs:
        busy[busy.argmin()] += cost
    assert busy.mean() >= 0.85 * busy.max()


@pytest.mark.parametrize(
    ("size", "degrees", "facets"),
    [
        (100, 1, -1),
        (100, 1, 0),
        (100, 1, 10),
        (100, 1, 64),
        (32, 1, 1600),
        (32, 1, 50),
        (100, 60, 1),
    ],
)
def test_suggested_counts_of_facets_work(size, degrees, facets):
    samples = Samples.scattered(geometry(size, degrees), 10, band(1))
    with pytest.raises(BadInputError) as refusal:
        samples.plan(PlanOptions(facets=facets))
    suggested = re.findall(r"\d+", str(refusal.value).partition("use ")[2])
    assert suggested
    for count in suggested:
        samples.plan(PlanOptions(facets=int(count)))


def test_suggested_counts_of_subgrids_work():
    samples = Samples.scattered(geometry(256, 1), 10, band(1))
    with pytest.raises(BadInputError, match="use 9 or 16"):
        samples.plan(PlanOptions(subgrids=10))
    for count in (9, 16):
        samples.plan(PlanOptions(subgrids=count))


@pytest.mark.parametrize("accuracy", [0, -1, 1e-9, 0.5])
def test_suggested_accuracies_work(accuracy):
    samples = Samples.scattered(geometry(64, 1), 10, band(1))
    with pytest.raises(BadInputError) as refusal:
        samples.plan(PlanOptions(accuracy))
    for limit in re.findall(r"ask for (\S+) to (\S+)\.$", str(refusal.value))[0]:
        samples.plan(PlanOptions(float(limit)))


@pytest.mark.parametrize("size", [32, 34, 100, 1000])
@pytest.mark.parametrize("field", [80.5, 120])
def test_the_suggested_field_works(size, field):
    with pytest.raises(BadInputError, match="horizon") as refusal:
        Samples.scattered(geometry(size, field), 10, band(1)).plan()
    (degrees,) = re.findall(r"below (\d+) degrees", str(refusal.value))
    Samples.scattered(geometry(size, int(degrees)), 10, band(1)).plan()


def test_a_small_wide_image_gets_no_more_facets_than_the_horizon_requires():
    samples = Samples.scattered(geometry(64, 71.1), 100, band(1))
    assert samples.plan().layout.facet_count == 64
    assert max(samples.errors().values()) < 5e-7


def test_a_pass_that_would_keep_folding_its_planes_is_refused_with_the_memory_that_it_needs():
    simulation = Simulation("karoo", 1, antennas=400, dumps=6)
    image, footprints = simulation.image, simulation.footprints()
    cramped = WorkerResources(1024, 32, 6 * GIB, 5632 * MIB)
    with pytest.raises(BadInputError, match="again and again") as refusal:
        make_plan(image, footprints, cramped)
    (advised,) = re.findall(r"at least ([\d,]+) MiB", str(refusal.value))
    roomy = replace(cramped, facet_memory=int(advised.replace(",", "")) * MIB)
    plan = make_plan(image, footprints, roomy)
    assert plan.fold_seconds < 2 * plan.costs.sum()


@pytest.mark.parametrize("gibibytes", [5.5, 6.5, 8, 12])
def test_no_plan_is_accepted_that_mostly_folds_its_planes_again(gibibytes):
    """A facet's spectra are replayed, with each unit starting when a gridder is free."""
    simulation = Simulation("karoo", 2, antennas=100, dumps=4)
    footprints, cluster = simulation.footprints(), WorkerResources(128, 32, 8 * GIB, 0)
    cluster = replace(cluster, facet_memory=int(gibibytes * GIB))
    try:
        plan = make_plan(simulation.image, footprints, cluster)
    except TooLittleMemoryError as refusal:
        assert "again and again" in str(refusal)
        plan = make_plan(simulation.image, footprints, refusal.enough)
    units = chunk_boxes(plan.layout, footprints).merged(plan.chunks, plan.edges[:-1])
    (first, last), free, ends = shapes.plane_range(plan.layout, units), np.zeros(128), []
    for cost in plan.costs:
        free[gridder := free.argmin()] += cost
        ends.append(free[gridder])
    held, folds = list[int](), 0
    for unit in np.argsort(ends):
        for plane in sorted(range(first[unit], last[unit] + 1), key=lambda e: e not in held):
            folds += plane not in held
            held = [*(each for each in held if each != plane), plane][-plan.slots :]
    once, each = plan.layout.plane_count, costs.fold_seconds(plan.layout)
    assert (folds - once) * each < plan.costs.sum() + once * each


def test_a_crowd_of_gridders_finishes_together_although_units_go_plane_by_plane():
    simulation = Simulation("karoo", 1, antennas=1000, dumps=6, w_depth=600)
    plan = make_plan(
        simulation.image, simulation.footprints(), WorkerResources(500, 64, 4 * GIB, 8 * GIB)
    )
    busy = np.zeros(500)
    for cost in plan.costs:
        busy[busy.argmin()] += cost
    assert plan.slots < plan.layout.plane_count
    assert busy.mean() >= 0.9 * busy.max()


def test_bad_footprints_are_refused():
    image, footprints = _observation("demo")
    with pytest.raises(BadInputError, match="at least one chunk"):
        make_plan(image, np.empty(0, chunks.FOOTPRINT), CLUSTER)
    footprints = footprints.copy()
    footprints["high"][-1, 2] = np.nan
    with pytest.raises(BadInputError, match="not finite"):
        make_plan(image, footprints, CLUSTER)


def test_a_facet_worker_with_little_room_gets_fewer_planes_instead_of_a_refusal():
    samples = Samples.scattered(geometry(512, 12), 3000, band(16), w_depth=60)
    groups = ordering.group_rows(samples.uvw, band(2000)[:256])
    boxes = np.concatenate(
        [chunks.footprints(samples.uvw[g], [samples.frequencies]) for g in groups]
    )
    ample = make_plan(samples.image, boxes, WorkerResources(2, 1, GIB, GIB), PlanOptions(facets=4))
    cap = ample.facet_worker_bytes - 4 * memory.spectrum_bytes(ample.layout)
    tight = WorkerResources(2, 1, GIB, round(cap / memory.SLACK))
    assert make_plan(samples.image, boxes, tight, PlanOptions(facets=4)).slots < ample.slots


def test_a_long_list_of_sources_is_summed_by_many_gridders():
    dice, channels = np.random.default_rng(0), [np.linspace(1e9, 1.1e9, 64)]
    rows = (dice.normal(0, 100, (2000, 3)) for _ in range(50))
    found = np.concatenate([chunks.footprints(each, channels) for each in rows])
    blank, workers = ImageGeometry(32, 1e-5), WorkerResources(32, 1, 2 * GIB, 2 * GIB)
    duties = (ExtraPassWork(subtracting=True, imaging=False, summed=e) for e in (0, 2000))
    few, many = (make_plan(blank, found, workers, PlanOptions(duties=e)) for e in duties)
    assert few.unit_count == 2 and many.costs.max() < 4 * SHORTEST_UNIT < many.costs.sum() / 10


@pytest.mark.parametrize(("facets", "support"), [(9, 10), (16, 12)])
def test_sparse_data_keep_aliases_out_with_a_wider_kernel_if_facets_are_many(facets, support):
    simulation = Simulation("standin", 1, size=2048, dumps=4, channels=400)
    options = PlanOptions(facets=facets, duties=ExtraPassWork(antialiasing=True))
    resources = WorkerResources(16, 2, 4 * GIB, 8 * GIB)
    kernel = make_plan(simulation.image, simulation.footprints(), resources, options).layout.kernel
    assert kernel.support == support
    assert kernel.worst_relative_error <= Kernel(10, 2).worst_relative_error


def test_short_memory_makes_facets_smaller_before_it_lets_aliases_in():
    simulation = Simulation("standin", 1, size=4096, dumps=2, channels=200)
    options, errors = PlanOptions(duties=ExtraPassWork(antialiasing=True)), []
    for mebibytes in range(720, 640, -10):
        resources = WorkerResources(4, 2, mebibytes * GIB // 1024, 8 * GIB)
        with suppress(BadInputError):
            plan = make_plan(simulation.image, simulation.footprints(), resources, options)
            errors.append(plan.layout.kernel.worst_relative_error)
    keeps = [each <= Kernel(10, 2).worst_relative_error for each in errors]
    assert sum(keeps) > 4 and keeps == sorted(keeps, reverse=True)
