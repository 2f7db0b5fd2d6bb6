"""A new coordinator waits for inherited workers while they keep answering, and no longer."""

import asyncio
from concurrent.futures import Future
from types import SimpleNamespace
from typing import Any

from skyfacet.coordinator.fleet import WorkerFleet
from skyfacet.coordinator.staffing import ADOPTION_LULL_SECONDS, ADOPTION_SECONDS, Staffing
from skyfacet.scheduler.messages import WorkerHoldings
from skyfacet.state.nodes import worker_name
from skyfacet.state.records import Roster

NODES = [f"n{number:02}" for number in range(12)]


class Takeover:
    """A fleet that has inherited a facet worker on each node, and a clock that the test sets."""

    def __init__(self) -> None:
        self.now = 0.0
        self._greetings: dict[str, Future[Any]] = {}
        runtime = SimpleNamespace(adopt=lambda _: None, start=lambda *_: None, send=self._send)
        clock = SimpleNamespace(now=lambda: self.now)
        self._tasks: list[asyncio.Task[None]] = []
        self.fleet = WorkerFleet(runtime, 2, clock, self._spawn, print)
        self._spawn(self.fleet.pacer.run())
        self.staffing = Staffing(runtime, self.fleet, clock, self._spawn, print)

    def _spawn(self, work: Any) -> None:
        self._tasks.append(asyncio.create_task(work))

    def _send(self, name: str, method: Any, *_: object) -> Future[Any]:
        reply = Future[Any]()
        if method.__name__ == "introduce" and "FacetWorker" in name:
            self._greetings[name.partition("/")[0]] = reply
        return reply

    async def greet(self) -> None:
        def roster(node: str) -> Roster:
            return Roster(1, 1, 1, {worker_name(node, "FacetWorker", 1, 1): node})

        self.staffing.adopt_earlier_workers({node: roster(node) for node in NODES}, None)
        fields = {"cores": 1, "facet_memory": 1, "gridder_memory": 1, "overflowed": 0}
        fields |= {"reaches_store": True, "failed_starts": 0, "rack": None}
        nodes = [SimpleNamespace(name=n, host=n, **fields) for n in NODES]
        self.staffing.sync_with_live_nodes({node: node for node in NODES}, nodes)
        while len(self._greetings) < len(NODES):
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
