"""The true run's self-calibration on nodes with default limits, judged on a few of its dumps."""

from dataclasses import replace
from functools import cache

import numpy as np
import pytest

from skyfacet.data.parts import ChunkPart, chunk_index
from skyfacet.data.spectra import even_band_edges
from skyfacet.errors import BadInputError
from skyfacet.operations.density import WeighingMemory
from skyfacet.operations.invert import CorrectingMemory
from skyfacet.operations.refine.memory import ChainSize, RefiningMemory
from skyfacet.planning import (
    ExtraPassWork,
    PlanOptions,
    WorkerResources,
    costs,
    groups,
    parts,
    planner,
)
from skyfacet.planning.sub_bands import between_blocks
from skyfacet.science.calibration import Calibration, GainSolveSetup, Refinement
from skyfacet.science.calibration.selfcal import Strategy
from skyfacet.simulate import Simulation
from skyfacet.simulate.presets import TRUE_DUMPS
from skyfacet.system.machine import memory_caps

CLUSTER = WorkerResources(4000, 500, *memory_caps(64 * 2**30, 8))
DUMP, REPEATS = 200, 4


@pytest.fixture(scope="module")
def karoo():
    simulation = Simulation("karoo", 1, dumps=TRUE_DUMPS)
    intervals = GainSolveSetup.of(Calibration(), [simulation.contents]).intervals
    chain = ChainSize.of(
        intervals, [Refinement(True, Strategy().directions, (), True, screens=True)]
    )
    needs = WeighingMemory(), CorrectingMemory(), chain, RefiningMemory(chain)
    return simulation, ExtraPassWork(needs, subtracting=True, keeping=True, refining=True)


def plan_for(simulation, duties, monkeypatch, read=None, **options):
    """Plan one dump a few times over, with the limits on a whole table scaled to that."""
    monkeypatch.setattr(parts, "MAX_PARTS", parts.MAX_PARTS * REPEATS // TRUE_DUMPS)
    monkeypatch.setattr(parts, "_MANY_TO_CUT", parts._MANY_TO_CUT // 10)
    monkeypatch.setattr(groups, "MIN_GROUPS", 4000)
    page, read = simulation.block_footprints(DUMP), read or cache(simulation.block_sampling)

    def sampling(member):
        whole = read(DUMP, chunk_index(member) % len(page))
        return member.sampling(whole) if isinstance(member, ChunkPart) else whole

    pages, options = [page] * REPEATS, PlanOptions(duties=duties, **options)
    return parts.plan_with_parts(
        simulation.image, pages, CLUSTER, options, sampling, None, lambda: pages
    )


def test_its_passes_fit_500_nodes_of_8_cores_and_64_gib(karoo, monkeypatch):
    plan = plan_for(*karoo, monkeypatch)
    assert plan.gridder_bytes < CLUSTER.gridder_memory
    assert plan.facet_worker_bytes < CLUSTER.facet_memory


def test_with_a_spectrum_each_unit_has_one_sub_band_and_no_chunk_is_cut(karoo, monkeypatch):
    simulation, duties = karoo
    channels, windows = simulation.frequencies, simulation.contents.windows
    edges = between_blocks(even_band_edges(channels, 6), windows, channels)
    plan = plan_for(simulation, duties.with_spectrum(3, edges, by_sub_band=True), monkeypatch)
    assert plan.gridder_bytes < CLUSTER.gridder_memory
    assert plan.facet_worker_bytes < CLUSTER.facet_memory
    assert len(plan.parts) == 0
    assert {plan.unit_sub_bands(unit) for unit in range(plan.unit_count)} == {
        range(band, band + 1) for band in range(6)
    }


def test_no_dense_unit_of_a_pass_with_gains_outlasts_the_pass(karoo, monkeypatch):
    """Gains cost the same for every visibility, where the transform costs dense data far less."""
    plan = plan_for(*karoo, monkeypatch)
    seconds = 2 * plan.transform_costs + costs.CHAIN_VISIBILITY * plan.sizes
    assert seconds.max() < 1.3 * seconds.sum() / CLUSTER.gridders
    gains = plan.likely_pass_seconds - 2 * plan.transform_costs.sum() - plan.fold_seconds
    assert 3e-8 < gains / plan.visibilities < costs.CHAIN_VISIBILITY / 2  # as its chunks are large


def test_chunks_that_ingest_has_cut_are_refused_without_advice_to_regroup(karoo, monkeypatch):
    simulation, duties = karoo
    spectral = duties.with_spectrum(3, np.linspace(*simulation.frequencies[[0, -1]], 7))
    read = cache(simulation.block_sampling)
    with pytest.raises(BadInputError, match="give the gridders more memory") as refusal:
        plan_for(simulation, spectral, monkeypatch, read=read)
    assert "regroup" not in str(refusal.value)
    assert read.cache_info().currsize < 100


def test_a_spare_plan_that_gridders_cannot_hold_is_cut_only_once(karoo, monkeypatch):
    real, overruns = planner._plan_on, [1.65, 1.47, 1.35, 1.35]

    def too_large(*arguments):
        needed = int(overruns.pop(0) * CLUSTER.gridder_memory)
        return replace(real(*arguments), gridder_bytes=needed)

    monkeypatch.setattr(planner, "MIN_GROUPS", 1000)
    monkeypatch.setattr(planner, "_plan_on", too_large)
    with pytest.raises(BadInputError, match="lacks the memory"):
        plan_for(*karoo, monkeypatch, is_spare=True)
    assert len(overruns) == 3
