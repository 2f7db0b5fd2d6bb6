import multiprocessing

import psutil
import pytest

from skyfacet.planning import PlanOptions
from skyfacet.planning.memory import MIB
from skyfacet.transform.towers import scratch_bytes
from skyfacet.workers import reserve
from tests.support.samples import Samples, band, geometry


def residents(cap: int, idle: bool) -> tuple[int, int, int]:
    """The growth of a new process when it rests, when a small job comes, and after a large one."""
    options = PlanOptions(supports=(10, 8))  # the coarsest grid, so that its scratch is small
    layout = Samples.scattered(geometry(64, 5), 50, band(2)).plan(options).layout
    assert scratch_bytes(layout) < 18 * MIB
    process, kept = psutil.Process(), reserve.GridderMemoryReserve(cap)
    start = process.memory_info().rss
    kept.restore(lambda: idle)
    resting = process.memory_info().rss - start
    workspace = kept.workspace(layout, 0)
    working = process.memory_info().rss - start
    workspace.scratch(400 * MIB)[: 400 * MIB] = 1
    kept.restore(lambda: idle)
    return resting, working, process.memory_info().rss - start


@pytest.mark.parametrize(
    ("cap", "idle", "wanted"),
    [
        (2048 * MIB, True, (704, 192, 704)),
        (1500 * MIB, True, (448, 192, 448)),
        (2048 * MIB, False, (0, 0, 256)),
        (900 * MIB, True, (0, 0, 0)),
    ],
    ids=["idle", "middling", "busy", "small"],
)
def test_the_reserve_is_resident_and_a_job_keeps_only_what_its_plan_counts(cap, idle, wanted):
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        found = pool.apply(residents, (cap, idle))
    assert [size / MIB for size in found] == pytest.approx(wanted, abs=24)
