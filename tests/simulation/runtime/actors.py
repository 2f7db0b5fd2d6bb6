"""What Ray does, in simulation: a head that lists the nodes, and workers that can be called.

Arguments and results are pickled, so that no two processes share an object.
"""

import math
import pickle
import secrets
import time
from collections.abc import Callable, Iterable, Mapping
from concurrent.futures import Future
from dataclasses import dataclass, field
from typing import Any, Literal

from skyfacet.runtime import (
    FencedWorker,
    Method,
    P,
    PendingCalls,
    T,
    TransportError,
    WorkerRole,
    thread_pool_of,
)
from skyfacet.store import Store
from tests.simulation.runtime.library import ThreadPool
from tests.simulation.runtime.network import Network
from tests.simulation.runtime.world import Process, this_thread

HEALTH_CHECK_SECONDS = 0.5
NODE_TIMEOUT = 8.0
"""Seconds of silence after which the head declares a node dead."""

HEAD_TIMEOUT = 120.0
"""Seconds without any head after which a raylet ends."""

START_SECONDS = 1.5
"""The longest that a worker's process takes to start."""

Loss = Literal["request", "reply", "silence"]
"""What is lost of a call. After `silence`, the caller is not even told that it has failed."""


@dataclass
class HeadState:
    """The nodes and workers that a simulated Ray head keeps in Redis.

    A replica's copy may lack the latest changes.
    """

    raylets: dict[str, Process] = field(default_factory=dict)  # believed to be alive, by id
    actors: set[str] = field(default_factory=set)

    def copy(self) -> "HeadState":
        return HeadState(dict(self.raylets), set(self.actors))


@dataclass
class SimulatedRayHead:
    """The simulated Ray head of one epoch."""

    process: Process
    state: HeadState
    heard: dict[str, float] = field(default_factory=dict)  # when each raylet last was


@dataclass
class SimulatedRelay:
    """A stand-in for a node's relay, which tells its raylet which head to talk to."""

    address: str = "relay"
    epoch: int = 0
    heard: float = -math.inf

    def point_at(self, head: str, epoch: int) -> None:
        if epoch != self.epoch:
            self.epoch, self.heard = epoch, -math.inf

    @property
    def silence(self) -> float:
        return this_thread().process.world.now - self.heard


@dataclass
class _Actor:
    process: Process
    role: type[WorkerRole]
    pools: dict[str, ThreadPool]
    instance: Any = None  # until it has started
    unanswered: dict[Future[Any], Callable[[], None]] = field(default_factory=dict)


class SimulatedRuntime:
    """One `Runtime` for all simulated processes. It sees for itself which of them is calling."""

    most_processes = float("inf")

    def __init__(self, network: Network, open_store: Callable[[], Store]) -> None:
        self.loss_of: Callable[[str], Loss | None] = lambda method: None
        """A function that decides, from its method's name, whether each simulated call is lost."""
        self.delay_of: Callable[[Process, str], float] = lambda worker, method: 0.0
        """A function that gives the extra seconds for which a worker's reply is held up."""
        self._network, self._world, self._open_store = network, network.world, open_store
        self._actors: dict[str, _Actor] = {}
        self._heads: dict[Process, SimulatedRayHead] = {}  # by coordinator
        self._fences: dict[Process, int] = {}  # by coordinator
        self._calls: dict[Process, PendingCalls] = {}  # by caller

    def attach(self, head: SimulatedRayHead, fence: int) -> None:
        """Let the calling process start workers on this head's nodes, and call with this fence."""
        self._heads[this_thread().process], self._fences[this_thread().process] = head, fence

    def run_raylet(self, relay: SimulatedRelay, heads: Mapping[int, SimulatedRayHead]) -> None:
        """Simulate a raylet, until it loses its head or is declared dead.

        Workers are its children.
        """
        process, id = this_thread().process, secrets.token_hex(4)
        joined, silence = None, 0.0
        while silence < HEAD_TIMEOUT:
            silence += HEALTH_CHECK_SECONDS
            head = heads.get(relay.epoch)
            if head and head.process.running and self._reaches(process, head.process):
                if joined and id not in head.state.raylets:
                    break
                if head is not joined:  # a new head frees the workers that it does not know
                    for child in process.children:
                        if child.name not in head.state.actors:
                            child.kill()
                head.state.raylets[id], joined, silence = process, head, 0.0
                relay.heard = head.heard[id] = self._world.now
            time.sleep(HEALTH_CHECK_SECONDS)
        process.kill()

    def nodes(self) -> dict[str, str]:
        head, now = self._ask_head(), self._world.now
        for id in list(head.state.raylets):
            if now > head.heard.setdefault(id, now) + NODE_TIMEOUT:
                del head.state.raylets[id]
        return {id: raylet.machine.name for id, raylet in head.state.raylets.items()}

    def launch_processes(self, node_id: str, count: int) -> None:
        """Do nothing, since the death of a simulated worker always fails its calls."""

    def start(self, role: type[WorkerRole], name: str, node_id: str, memory: int) -> None:
        state = self._ask_head().state
        raylet = state.raylets.get(node_id)
        if raylet is None:
            raise TransportError("The node has left.")
        state.actors.add(name)
        process = self._world.process(raylet.machine, name, raylet)
        pools = {pool: ThreadPool(size) for pool, size in role.THREAD_POOLS.items()}
        actor = _Actor(process, role, pools)

        def set_up() -> None:
            time.sleep(START_SECONDS * self._world.random.random())
            actor.instance = FencedWorker(role(self._open_store(), memory))

        def fail_calls() -> None:
            del self._actors[name]
            state.actors.discard(name)
            actor.instance = None
            for fail in list(actor.unanswered.values()):
                fail()

        if process.alive:
            self._actors[name] = actor
            process.on_exit.append(fail_calls)
            process.spawn(set_up)

    def send(self, name: str, method: Method[P, T], *args: P.args, **kwargs: P.kwargs) -> Future[T]:
        caller, calls = this_thread().process, self._open_calls()
        outcome, fence = calls.begin(name), self._fences.get(caller)
        if outcome.done():
            return outcome
        actor, request = self._actors.get(name), pickle.dumps((args, kwargs))
        self._world.record(f"{caller.name} calls {name}.{method.__name__}")
        lost = pickle.dumps((False, TransportError(f"The connection to {name} failed.")))

        def settle(reply: bytes) -> None:
            succeeded, value = pickle.loads(reply)
            calls.settle(outcome, value, None if succeeded else value)

        def fail() -> None:
            self._world.after(0.01, caller.spawn, settle, lost)

        if actor is None:
            fail()
            return outcome
        here, there, loss = caller.machine, actor.process.machine, self.loss_of(method.__name__)

        def answer(reply: bytes) -> None:
            actor.unanswered.pop(outcome, None)
            self._network.send(there, here, lambda: caller.spawn(settle, reply), fail)

        def serve() -> None:
            while actor.instance is None:
                time.sleep(0.1)
            args, kwargs = pickle.loads(request)
            try:
                reply = True, actor.instance.call(fence, method.__name__, *args, **kwargs)
            except Exception as error:
                reply = False, error
            if actor.process.alive and loss != "silence":
                message = lost if loss == "reply" else pickle.dumps(reply)
                if delay := self.delay_of(actor.process, method.__name__):
                    self._world.after(delay, answer, message)
                else:
                    answer(message)

        def arrive() -> None:
            if not actor.process.alive or loss == "request":
                return answer(lost)
            actor.unanswered[outcome] = lambda: answer(lost)
            return actor.pools[thread_pool_of(getattr(role, method.__name__))].submit(serve, spawn)

        role, spawn = actor.role, actor.process.spawn
        self._network.send(here, there, arrive, fail)
        return outcome

    def bytes_from(self, name: str) -> int:
        """Simulated messages arrive whole."""
        return 0

    def give_up(self, names: Iterable[str], only: bool = False) -> None:
        self._open_calls().give_up(names, only)

    def _open_calls(self) -> PendingCalls:
        if (process := this_thread().process) not in self._calls:
            self._calls[process] = PendingCalls()
            process.on_exit.append(lambda: self._calls.pop(process))
        return self._calls[process]

    def _ask_head(self) -> SimulatedRayHead:
        head = self._heads[this_thread().process]
        while not head.process.running:
            time.sleep(HEALTH_CHECK_SECONDS)
        return head

    def _reaches(self, one: Process, other: Process) -> bool:
        return self._network.connected(one.machine, other.machine)
