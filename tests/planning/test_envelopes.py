"""A table whose sample is accepted has a plan, whatever chunks the sample has missed."""

from dataclasses import replace

import numpy as np
import pytest

from skyfacet.data.chunks import footprints
from skyfacet.data.parts import ChunkPart
from skyfacet.errors import BadInputError
from skyfacet.planning import (
    ExtraPassWork,
    PlanOptions,
    WorkerResources,
    groups,
    make_plan,
    memory,
    parts,
    planner,
)
from skyfacet.planning.planner import GridderMemoryError
from skyfacet.planning.units import UnitPartition
from skyfacet.simulate import Simulation

SIMULATION = Simulation("karoo", 3, antennas=200, dumps=2, size=4096, w_depth=20, hours=0.1)
RESOURCES = WorkerResources(64, 16, 2**30, 2**32)
RESIDUAL = PlanOptions(duties=ExtraPassWork(subtracting=True))
COUNT = 400


class Table:
    """Narrow chunks, of which the last has had its rows spread over much of the uv plane."""

    def __init__(self) -> None:
        self.samplings = list(map(SIMULATION.sampling, range(COUNT)))
        last = self.samplings[-1]
        reach = 0.45 / SIMULATION.image.pixel * 3e8 / last.frequencies.max()
        uvw = np.random.default_rng(1).uniform(-reach, reach, last.uvw.shape)
        self.samplings[-1] = replace(last, uvw=uvw)
        self.found = np.concatenate([footprints(e.uvw, [e.frequencies]) for e in self.samplings])

    def sampling(self, member):
        if isinstance(member, ChunkPart):
            return member.sampling(self.samplings[member.chunk])
        return self.samplings[member]

    def plan(self, options, count=COUNT, resources=RESOURCES):
        readers = self.sampling, None, lambda: [self.found[:count].copy()]
        return parts.plan_with_parts(SIMULATION.image, readers[2](), resources, options, *readers)


@pytest.fixture
def table(monkeypatch):
    """It counts as long, and the estimates that come before a layout pass everything."""
    monkeypatch.setattr(parts, "_FEW_CHUNKS", 10)
    monkeypatch.setattr(groups, "MIN_GROUPS", 100)
    monkeypatch.setattr(groups, "_IMAGE_SHARE", np.inf)
    monkeypatch.setattr(parts, "too_large", lambda found, *_: np.zeros(len(found), bool))
    return Table()


@pytest.mark.parametrize("options", [PlanOptions(), RESIDUAL], ids=["invert", "residual"])
@pytest.mark.parametrize("search", ["works", "fails"])
def test_a_broad_chunk_that_the_sample_missed_is_cut(table, monkeypatch, options, search):
    table.plan(replace(options, stands_for=10), COUNT // 10)
    with pytest.raises(GridderMemoryError):
        make_plan(SIMULATION.image, table.found[-1:], RESOURCES, options)
    if search == "fails":
        real = planner._LayoutSearch.cut

        def not_cutting(search, layout):
            is_whole = len(search._groups.chunks) >= COUNT
            return UnitPartition.whole(len(search._chunks)) if is_whole else real(search, layout)

        monkeypatch.setattr(planner._LayoutSearch, "cut", not_cutting)

    plan = table.plan(options)

    assert plan.gridder_bytes <= memory.SLACK * RESOURCES.gridder_memory
    assert set(plan.parts["chunk"]) == {COUNT - 1}
    members = (e for unit in range(plan.unit_count) for e in plan.unit_chunks_and_parts(unit))
    samples = sum(np.prod(table.sampling(each).shape) for each in members)
    assert samples == sum(np.prod(each.shape) for each in table.samplings)


def test_a_sample_that_only_just_fits_leaves_the_whole_to_decide(table):
    small = replace(RESOURCES, gridder_memory=560 * memory.MIB)
    table.samplings[:] = [each.take(np.arange(8), slice(0, 8)) for each in table.samplings]
    table.found["rows"] = table.found["channels"] = 8
    table.plan(RESIDUAL, COUNT // 10, small)
    with pytest.raises(BadInputError) as refusal:
        table.plan(replace(RESIDUAL, stands_for=10), COUNT // 10, small)
    assert type(refusal.value) is BadInputError


def test_an_accepted_run_may_have_any_number_of_parts(table, monkeypatch):
    monkeypatch.setattr(parts, "MAX_PARTS", 1)
    with pytest.raises(parts.TooManyPartsError):
        table.plan(PlanOptions())
    assert len(table.plan(PlanOptions(is_accepted=True)).parts) > 1
