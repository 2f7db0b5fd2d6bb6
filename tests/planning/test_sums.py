"""The plan's room for the sums of a solve."""

import numpy as np
import pytest

from skyfacet.errors import BadInputError
from skyfacet.operations.solve import SolvingMemory
from skyfacet.planning import ExtraPassWork, PlanOptions, WorkerResources, make_plan
from skyfacet.planning.request import LargestChunk
from skyfacet.science.calibration import Calibration, GainSolveSetup
from skyfacet.science.calibration.solving.gain_sums import UnitGainSums
from skyfacet.simulate import Simulation

GIB = 2**30


@pytest.mark.parametrize("bands", [1, 7, 100, 300])
def test_a_rows_terms_stay_within_their_figure(bands):
    simulation = Simulation("standin", 1, antennas=12, channels=300, dumps=2, size=64)
    solving = GainSolveSetup.of(Calibration(bands=bands), [simulation.contents])
    largest = LargestChunk().including(simulation.footprints())
    figure = SolvingMemory(solving.intervals).term_bytes(largest)
    found = []
    for chunk in map(simulation.chunk, range(simulation.chunk_count)):
        sums = UnitGainSums(solving, 4)
        sums.add(chunk, np.ones_like(chunk.visibilities))
        found.append(sum(each.nbytes for each in sums.by_shard()) / chunk.sampling.shape[0])
    assert figure / 2 <= max(found) <= figure


def test_sums_that_the_cluster_cannot_hold_are_refused_plainly():
    simulation = Simulation("karoo", 1, channels=512, dumps=2, size=2048)
    solving = GainSolveSetup.of(Calibration(bands=512), [simulation.contents])
    needs = (SolvingMemory(solving.intervals),)
    options = PlanOptions(duties=ExtraPassWork(needs, subtracting=True))
    arguments = simulation.image, simulation.footprints()
    with pytest.raises(
        BadInputError, match=r"49\.2 GB of sums for 1,024 intervals.*fewer intervals"
    ):
        make_plan(*arguments, WorkerResources(16, 4, 4 * GIB, 8 * GIB), options)
    plan = make_plan(*arguments, WorkerResources(72, 36, 4 * GIB, 8 * GIB), options)
    assert 2 * 49.1e9 / 36 < plan.facet_worker_bytes < 8 * GIB
