"""Units follow their chunks from pass to pass, and never wait long for a node that lags."""

import heapq
from dataclasses import replace

import numpy as np
import pytest

from skyfacet.data.chunks import Tally
from skyfacet.planning import Plan
from skyfacet.scheduler import locality
from skyfacet.scheduler.dispatch import choose_run_and_unit
from skyfacet.scheduler.locality import ChunkHolders
from skyfacet.scheduler.messages import UnitCoreTime, UnitPredictedReport, Worker
from skyfacet.scheduler.predict import PredictSchedule
from skyfacet.state.artifacts import Receipt
from tests.support.plans import GIB, plan_of

CHUNKS = 40_000
NODES = [f"node{index}" for index in range(8)]
GRIDDERS = [Worker(f"{node}-{core}", node, 4 * GIB) for node in NODES for core in range(4)]
ORDER = np.random.default_rng(0).permutation(CHUNKS).astype(np.uint32)


def plan(units: int, by_planes: bool = False) -> Plan:
    """Cut the same order of chunks into uneven units, at places that depend on their number."""
    generator, base = np.random.default_rng(units), plan_of()
    sizes = generator.uniform(0.3, 1, units)
    edges = np.r_[0, sizes.cumsum() / sizes.sum() * CHUNKS].round().astype(np.int64)
    slots = 0 if by_planes else base.layout.plane_count
    return replace(base, chunks=ORDER, edges=edges, costs=sizes, sizes=np.diff(edges), slots=slots)


class Cluster:
    """Runs passes in virtual time, and knows what each node has really read."""

    def __init__(self) -> None:
        self.holders = ChunkHolders(CHUNKS)
        self.cached = {node: np.zeros(CHUNKS, bool) for node in NODES}
        self.order: list[int] = []

    def run(self, plan: Plan, slowness: float = 1, absent: str = "") -> tuple[float, float]:
        """Return the share of hits, and the duration over the ideal. `node0` may be slow."""
        schedule, now, found, self.order = PredictSchedule(plan, (), 0.0), 0.0, 0, []
        schedule.place({GRIDDERS[0]: [0, 1, 2, 3]})
        for incarnation in schedule.facets.current.values():
            schedule.on_facet_loaded(incarnation)
        schedule.set_preferred_nodes(self.holders.homes(plan, NODES))
        pace = {each: slowness if each.node == "node0" else 1 for each in GRIDDERS}
        free_at, ends = {each: 0.0 for each in GRIDDERS if each.node != absent}, []
        while not schedule.all_written:
            for gridder in 2 * list(free_at):
                if choice := choose_run_and_unit(gridder, [schedule], len(free_at), now):
                    attempt = schedule.begin(choice[1], gridder, now)
                    seconds = plan.costs[attempt.unit] * pace[gridder]
                    free_at[gridder] = max(now, free_at[gridder]) + seconds
                    heapq.heappush(ends, (free_at[gridder], attempt.id, attempt))
                    self.order.append(attempt.unit)
            now, _, attempt = heapq.heappop(ends)
            chunks, node = plan.unit(attempt.unit), attempt.gridder.node
            found += self.cached[node][chunks].sum()
            self.cached[node][chunks] = True
            self.holders.record(chunks, node, True)
            schedule.on_unit_predicted(
                attempt, UnitPredictedReport(UnitCoreTime(), 1, {}), Receipt(Tally()), now
            )
        return found / CHUNKS, now * sum(1 / pace[each] for each in free_at) / plan.costs.sum()


@pytest.mark.parametrize("sample", [CHUNKS, 4000])
def test_later_passes_find_their_chunks(monkeypatch: pytest.MonkeyPatch, sample: int) -> None:
    monkeypatch.setattr(locality, "MAX_SAMPLE", sample)
    cluster = Cluster()
    passes = [cluster.run(plan(units)) for units in (400, 400, 530, 400, 530)]
    hits, durations = zip(*passes, strict=True)
    print(np.round(passes, 3))
    assert hits[2] > 0.7  # by chance it would be an eighth
    assert min(hits[1], *hits[3:]) > 0.9
    assert max(durations) < 1.1


@pytest.mark.parametrize("fault", [{"slowness": 3}, {"absent": "node0"}])
def test_others_take_the_units_of_a_node_that_lags(fault: dict) -> None:
    cluster = Cluster()
    cluster.run(plan(400))
    hits, duration = cluster.run(plan(400), **fault)
    print(hits, duration)
    assert hits > 0.75
    assert duration < 1.15


def test_units_that_go_plane_by_plane_stay_nearly_in_order() -> None:
    cluster = Cluster()
    cluster.run(plan(400, by_planes=True))
    hits, _ = cluster.run(plan(400, by_planes=True), slowness=2)
    print(hits)
    assert hits > 0.7
    assert max(unit - place for place, unit in enumerate(cluster.order)) <= len(GRIDDERS)


def test_reading_only_weights_does_not_displace_a_holder() -> None:
    holders, one_unit = ChunkHolders(CHUNKS), plan(1)
    for node, whole, home in ("a", False, "a"), ("b", True, "b"), ("c", False, "b"):
        holders.record(ORDER, node, whole)
        assert holders.homes(one_unit, "abc") == {0: home}
    assert holders.homes(one_unit, "ac") == {0: "a"}


def test_a_unit_is_left_for_its_home_unless_that_has_a_backlog_or_falls_silent() -> None:
    queues = locality.UnitQueuesByNode({0: "a", 1: "a", 2: "a", 3: "b"}, [0, 1, 2, 3], False)
    waiting = {0, 1, 2}
    for unit in waiting:
        queues.add(unit)

    def for_b(now: float) -> int | None:
        return queues.choose(min(waiting), "b", 4, waiting.__contains__, now, patience=10)

    assert for_b(0) == 0  # three wait for two gridders
    waiting.remove(0)
    queues.remove(0)
    assert for_b(1) is None
    queues.begun("a", 5)
    assert [for_b(14), for_b(16)] == [None, 1]
