"""A plan that refines gains must give each bundle whole, and in order, to one unit."""

from functools import cache

import numpy as np
import pytest

from skyfacet.operations.density import WeighingMemory
from skyfacet.operations.invert import CorrectingMemory
from skyfacet.operations.refine.memory import ChainSize, RefiningMemory
from skyfacet.operations.solve import SolvingMemory
from skyfacet.planning import Plan, PlanOptions, WorkerResources, bundles, groups
from skyfacet.planning.memory import MIB
from skyfacet.planning.parts import plan_with_parts
from skyfacet.planning.request import ExtraPassWork
from skyfacet.science.calibration import Calibration, GainSolveSetup, Refinement
from skyfacet.simulate import Simulation

SIMULATION = Simulation("standin", 1, antennas=60, dumps=20, channels=512, size=1024)
CHUNKS = SIMULATION.chunk_count


def plan_for(gridders: int, mebibytes: int, sub_bands: int = 1) -> Plan:
    intervals = GainSolveSetup.of(Calibration(), [SIMULATION.contents]).intervals
    chain = ChainSize.of(intervals, [Refinement()], None)
    duties = ExtraPassWork((WeighingMemory(), CorrectingMemory()), subtracting=True, refining=True)
    duties = duties.needing(SolvingMemory(intervals), chain, RefiningMemory(chain))
    if sub_bands > 1:
        duties = duties.with_spectrum(
            3, np.linspace(*SIMULATION.frequencies[[0, -1]], sub_bands + 1)
        )
    whole, resources = (
        cache(SIMULATION.sampling),
        WorkerResources(gridders, 4, mebibytes * MIB, 2**33),
    )

    def sampling(member):
        return whole(member) if isinstance(member, int) else member.sampling(whole(member.chunk))

    options = PlanOptions(duties=duties)
    return plan_with_parts(SIMULATION.image, SIMULATION.footprints(), resources, options, sampling)


def joined(plan: Plan) -> set[tuple[int, int]]:
    """Return the pairs of chunks whose sums a gridder may join."""
    pairs = set()
    for unit in range(plan.unit_count):
        chunks, own = plan.unit(unit).tolist(), plan.unit_bundles(unit)
        pairs |= {(chunks[at], chunks[at + 1]) for at in np.flatnonzero(np.diff(own) == 0)}
    return {(first, second) for first, second in pairs if first != second}


@pytest.mark.parametrize("sub_bands", [1, 8, 32])
def test_every_cluster_joins_the_same_chunks_and_the_usual_small_gridder_is_enough(sub_bands):
    plans = [plan_for(1, 8192, sub_bands), plan_for(64, 1024, sub_bands)]
    assert plans[0].unit_count < plans[1].unit_count
    wanted = {(at, at + 1) for at in np.flatnonzero(np.diff(plans[0].bundles) == 0)}
    assert len(wanted) > CHUNKS / 4
    assert joined(plans[0]) == joined(Plan.decode(plans[1].encode())) == wanted


def test_bundles_stay_whole_although_parts_make_the_table_vast(monkeypatch):
    wanted = joined(plan_for(1, 8192))
    monkeypatch.setattr(groups, "MIN_GROUPS", CHUNKS // 4)
    plan = plan_for(64, 800)
    assert joined(plan) == wanted
    assert set(plan.chunks.tolist()) == set(range(CHUNKS))


def test_a_vast_table_has_no_bundles(monkeypatch):
    for module in (bundles, groups):
        monkeypatch.setattr(module, "MIN_GROUPS", CHUNKS - 1)
    assert not joined(plan_for(1, 8192))
