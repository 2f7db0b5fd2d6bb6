"""What each unit is left for its samples, against what it really holds besides."""

import math
import tracemalloc
from dataclasses import dataclass

import numpy as np
import pytest

from skyfacet.data.spectra import TaylorTerms, even_band_edges
from skyfacet.planning import ExtraPassWork, PlanOptions, WorkerResources, make_plan, memory
from skyfacet.planning.request import LargestChunk, OperationMemory
from skyfacet.planning.sub_bands import between_blocks
from skyfacet.simulate import Simulation
from skyfacet.state.chunks.sources import _GeneratedChunkSource
from skyfacet.transform.sub_bands import SubBandUnit

CAP = 1200 * memory.MIB
ROW_TERMS = 30_000


@dataclass(frozen=True)
class SumsForEachRow(OperationMemory):
    def term_bytes(self, chunk: LargestChunk) -> int:
        return ROW_TERMS

    def term_bytes_for_one_facet(self, facets: int) -> float:
        return 2**30 / facets**2


@pytest.fixture(scope="module")
def planned():
    simulation = Simulation("karoo", 2, antennas=100, channels=4000, dumps=12, size=4096, hours=0.5)
    channels, windows = simulation.frequencies, simulation.contents.windows
    edges = between_blocks(even_band_edges(channels, 4), windows, channels)
    duties = ExtraPassWork((SumsForEachRow(),), subtracting=True).with_spectrum(3, edges, True)
    resources, options = WorkerResources(2, 2, CAP, 2**34), PlanOptions(duties=duties, facets=16)
    return simulation, make_plan(simulation.image, simulation.footprints(), resources, options)


@pytest.mark.parametrize("solving", [False, True])
def test_a_unit_with_its_own_room_for_samples_fits_beside_a_waiting_result(planned, solving):
    simulation, plan = planned
    layout, terms = plan.layout, TaylorTerms(float(simulation.frequencies.mean()), 3)
    others = memory.PROCESS_BYTES + memory.IO_BYTES + memory.tower_bytes(layout)
    others += memory.overhead_bytes(plan.credit_bytes) + plan.outbox_bytes - plan.unit_image_bytes
    totals = []
    for number in range(0, plan.unit_count, plan.unit_count // 25 + 1):
        samplings = list(map(simulation.sampling, plan.unit(number)))
        room = plan.unit_sample_bytes(number, solving)
        means = {"memory": room, "terms": terms, "model_memory": plan.unit_model_bytes(number)}
        unit = SubBandUnit(layout, samplings, plan.band_edges, True, **means)
        images = sum(16 * math.prod(layout.image_shape(each)) for each in unit.subgrids)
        result = images + solving * ROW_TERMS * sum(len(each.uvw) for each in samplings)
        assert result <= plan.unit_image_bytes
        held = 3 * images * unit.model.keeps_model + max(room, unit.model.store_bytes)
        assert held <= room + plan.unit_model_bytes(number)
        totals.append(others + result + held)
    assert 0.7 * CAP < max(totals) <= plan.gridder_bytes <= memory.SLACK * CAP


def test_sums_for_gains_take_their_room_from_samples_and_only_in_a_pass_that_solves(planned):
    _, plan = planned
    units = range(plan.unit_count)
    imaging, solving = (np.array([plan.unit_sample_bytes(e, s) for e in units]) for s in (0, 1))
    assert (solving <= imaging).all() and (solving < 0.7 * imaging).any()
    assert plan.unit_image_bytes > plan.outbox_bytes / 2


def test_reading_ahead_counts_what_it_takes_to_generate_a_chunk():
    simulation = Simulation("karoo", 2, antennas=30, channels=2048, dumps=4, sources=200)
    chunk = _GeneratedChunkSource(simulation).open(0)
    chunk.read()
    tracemalloc.start()
    chunk.read()
    peak = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert peak <= chunk.max_bytes()
