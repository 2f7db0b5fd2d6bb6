"""A new coordinator waits for inherited workers while they keep answering, and no longer."""

import asyncio
import threading
from concurrent.futures import Future, ThreadPoolExecutor
from types import SimpleNamespace
from typing import Any

from skyfacet.coordinator import staffing
from skyfacet.coordinator.fleet import WorkerFleet
from skyfacet.coordinator.staffing import ADOPTION_LULL_SECONDS, ADOPTION_SECONDS, Staffing
from skyfacet.scheduler.messages import WorkerHoldings
from skyfacet.state.cluster.nodes import worker_name
from skyfacet.state.records import Roster

NODES = [f"n{number:02}" for number in range(12)]


class Takeover:
    """A fleet that has inherited a facet worker on each node, and a clock that the test sets."""

    def __init__(self, start: Any = lambda *_: None) -> None:
        self.now = 0.0
        self._greetings: dict[str, Future[Any]] = {}
        runtime = SimpleNamespace(start=start, send=self._send)
        clock = SimpleNamespace(now=lambda: self.now)
        self._tasks: list[asyncio.Task[None]] = []
        self.fleet = WorkerFleet(runtime, 2, clock, self._spawn, print)
        self._spawn(self.fleet.pacer.run())
        runtime.most_processes = float("inf")
        self.staffing = Staffing(runtime, self.fleet, clock, self._spawn, print)

    def _spawn(self, work: Any) -> None:
        self._tasks.append(asyncio.create_task(work))

    def _send(self, name: str, method: Any, *_: object) -> Future[Any]:
        reply = Future[Any]()
        if method.__name__ == "introduce" and "FacetWorker" in name:
            self._greetings[name.partition("/")[0]] = reply
        return reply

    async def greet(self, count: int = len(NODES)) -> None:
        def roster(node: str) -> Roster:
            return Roster(1, 1, 1, {worker_name(node, "FacetWorker", 1, 1): node})

        self.staffing.adopt_earlier_workers({node: roster(node) for node in NODES}, None)
        fields = {"cores": 1, "facet_memory": 1, "gridder_memory": 1, "overflowed": 0}
        fields |= {
            "reaches_store": True,
            "store_is_slow": False,
            "stalled": False,
            "failed_starts": 0,
            "rack": None,
            "router": None,
        }
        nodes = [SimpleNamespace(name=n, host=n, **fields) for n in NODES]
        self.staffing.sync_with_live_nodes({node: node for node in NODES}, nodes)
        while len(self._greetings) < count:
            await asyncio.sleep(0.01)

    async def answer(self, node: str, at: float) -> None:
        self.now = at
        self._greetings[node].set_result((1, [WorkerHoldings(f"{node}/job")]))
        await asyncio.sleep(0.02)


def test_workers_that_answer_one_after_another_are_all_adopted() -> None:
    async def scenario() -> None:
        takeover = Takeover()
        await takeover.greet()
        for second, node in enumerate(NODES):
            assert takeover.staffing.adopting
            await takeover.answer(node, second)
        assert len(takeover.fleet.facet_workers) == len(NODES) > ADOPTION_SECONDS
        assert not takeover.staffing.adopting

    asyncio.run(scenario())


def test_a_lull_ends_the_wait_for_good() -> None:
    async def scenario() -> None:
        takeover = Takeover()
        await takeover.greet()
        await takeover.answer(NODES[0], ADOPTION_SECONDS - 0.1)
        await takeover.answer(NODES[1], ADOPTION_SECONDS + ADOPTION_LULL_SECONDS)
        assert not takeover.staffing.adopting
        assert [each.node for each in takeover.fleet.facet_workers] == NODES[:1]

    asyncio.run(scenario())


def test_only_some_workers_are_greeted_at_a_time(monkeypatch) -> None:
    async def scenario() -> None:
        takeover = Takeover()
        await takeover.greet(3)
        await takeover.answer(NODES[0], 0)
        while len(takeover._greetings) < 4:
            await asyncio.sleep(0.01)
        assert sorted(takeover._greetings) == NODES[:4]

    monkeypatch.setattr(staffing, "GREETINGS_AT_ONCE", 3)
    asyncio.run(scenario())


def test_many_workers_are_adopted_though_none_answers_at_first(monkeypatch) -> None:
    """Each of these stands for 700. Among 8,096 real ones, the first answer took 11 s."""

    async def scenario() -> None:
        takeover = Takeover()
        await takeover.greet()
        takeover.now = 11
        takeover.staffing.liveness.tick()
        await asyncio.sleep(0.02)
        for node in NODES:
            assert takeover.staffing.adopting
            await takeover.answer(node, 11)
        assert len(takeover.fleet.facet_workers) == len(NODES)

    monkeypatch.setattr(staffing, "SLOWEST_GREETING", 700 * staffing.SLOWEST_GREETING)
    asyncio.run(scenario())


def test_a_slow_ray_leaves_threads_for_the_catalog(monkeypatch) -> None:
    async def scenario() -> None:
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(4))
        committed, waits = threading.Event(), []
        takeover = Takeover(lambda *_: waits.append(committed.wait(10)))
        greeting = asyncio.create_task(takeover.greet())
        await asyncio.sleep(0.02)
        await asyncio.to_thread(committed.set)
        await greeting
        while len(waits) < len(NODES):  # each node lacks its gridder
            await asyncio.sleep(0.01)
        assert waits == [True] * len(NODES)

    monkeypatch.setattr(staffing, "RAY_THREADS", 2)
    asyncio.run(scenario())
