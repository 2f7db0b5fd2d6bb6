"""A shard of sums by itself, and the table that it leaves."""

import tracemalloc
from dataclasses import replace

import numpy as np

from skyfacet.data.chunks import Tally
from skyfacet.operations.base import Job
from skyfacet.operations.contributions import FacetShare
from skyfacet.operations.solve import Solve, Solver
from skyfacet.science.calibration import Calibration, GainSolveSetup, SolutionIntervals
from skyfacet.science.calibration.gains.gain_table import SOLUTION
from skyfacet.science.calibration.solving.gain_sums import UnitGainSums
from skyfacet.science.calibration.solving.stefcal import SolveStatistics
from skyfacet.state import gains
from skyfacet.state.artifacts import StoredGains
from skyfacet.state.backends import open_store
from skyfacet.state.records import SimulationSpec, encode
from skyfacet.store import write
from skyfacet.workers.facet import WorkerFacet
from skyfacet.workers.resident import ResidentFacet
from tests.support.gains import ERRORS, chunks_and_models, referred
from tests.support.plans import plan_of, simulation_of

OPTIONS = {"antennas": 12, "channels": 2, "dumps": 17, "size": 64, "noise": 0, "extended": 0}
RECIPE = SimulationSpec("standin", 1, OPTIONS | ERRORS)


def test_uneven_shards_and_tiles_keep_the_order_and_count_a_unit_once(tmp_path, monkeypatch):
    monkeypatch.setattr(gains, "TILE_BYTES", 2 * 12 * SOLUTION.itemsize)
    store, simulation, layout = open_store(tmp_path), simulation_of(RECIPE), plan_of(RECIPE).layout
    solving = GainSolveSetup.of(Calibration("amplitude", normalise=False), [simulation.contents])
    solve = write(store, "solve", encode(solving))
    job = Job("job", "run", None, layout, 1, 2, 0, 0, Solve(solver=Solver(solve, 0)))
    halves = UnitGainSums(solving, 4), UnitGainSums(solving, 4)
    for chunk, model in chunks_and_models(simulation):
        for half, sign in zip(halves, (1, -1), strict=True):  # errors that cancel only in the sum
            half.add(replace(chunk, visibilities=chunk.visibilities + sign), model)

    tiles = []
    for facet in range(4):
        first = ResidentFacet(WorkerFacet(store, job, facet), None)
        first.apply(0, Tally(), FacetShare(sums=halves[0].by_shard()[facet]))
        second = ResidentFacet(WorkerFacet(store, job, facet), first.snapshot().save()[0][0])
        for unit, half in enumerate(halves):
            second.apply(unit, Tally(), FacetShare(sums=half.by_shard()[facet]))
        tiles += second.finish()[0].tiles
    assert len(tiles) == 3 + 3 + 3 + 1
    table = gains.open_gains(store, StoredGains(solving, SolveStatistics().summary(), tuple(tiles)))
    found = [table.row(interval)["gain"] for interval in range(17)]
    np.testing.assert_allclose(found, referred(simulation.gains()[:, 0]), atol=1e-6)


def test_a_large_table_is_never_held_whole(tmp_path):
    store, antennas = open_store(tmp_path), 2000
    rows = np.zeros((gains.TILE_BYTES // SOLUTION.itemsize // antennas, antennas), SOLUTION)
    tiles = (write(store, "tile", rows.tobytes()),) * 200
    times = tuple((float(time), float(time)) for time in range(200 * len(rows)))
    solving = GainSolveSetup(
        Calibration(), SolutionIntervals(times, ((1.0, 2.0),), ("",) * antennas)
    )
    table = gains.open_gains(store, StoredGains(solving, SolveStatistics().summary(), tiles))
    tracemalloc.start()
    assert all(len(table.row(interval)) == antennas for interval in range(len(times)))
    peak = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert rows.nbytes < peak < gains.GAIN_CACHE_BYTES + 4 * rows.nbytes
