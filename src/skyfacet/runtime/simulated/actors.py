"""What Ray does, in simulation: a head that lists the nodes, and workers that can be called.

Arguments and results are pickled, so that no two processes share an object.
"""

import pickle
import secrets
import time
from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import dataclass, field
from typing import Any, Literal

from skyfacet.runtime import Method, P, Role, T, TransportError, pool_of
from skyfacet.runtime.simulated.library import ThreadPool
from skyfacet.runtime.simulated.network import Network
from skyfacet.runtime.simulated.world import Process, this_thread
from skyfacet.store import Store

HEALTH_CHECK_SECONDS = 1.0
NODE_TIMEOUT = 8.0
"""Seconds of silence after which the head declares a node dead."""

HEAD_TIMEOUT = 15.0
"""Seconds without its head after which a raylet ends."""

START_SECONDS = 1.5
"""The longest that a worker's process takes to start."""

Loss = Literal["request", "reply", "silence"]
"""What is lost of a call. After `silence`, the caller is not even told that it has failed."""


@dataclass
class _Raylet:
    process: Process
    heard: float


@dataclass
class Head:
    """The head of one epoch, and the raylets that it believes to be alive, by id."""

    process: Process
    raylets: dict[str, _Raylet] = field(default_factory=dict)


@dataclass
class _Actor:
    process: Process
    role: type[Role]
    pools: dict[str, ThreadPool]
    instance: Any = None  # until it has started
    unanswered: dict[Future[Any], Callable[[], None]] = field(default_factory=dict)


class SimulatedRuntime:
    """One `Runtime` for all simulated processes. It sees for itself which of them is calling."""

    def __init__(self, network: Network, open_store: Callable[[], Store]) -> None:
        self.loss_of: Callable[[str], Loss | None] = lambda method: None
        """Asked about each call, by the name of its method."""
        self._network, self._world, self._open_store = network, network.world, open_store
        self._actors: dict[str, _Actor] = {}
        self._heads: dict[Process, Head] = {}  # by coordinator

    def attach(self, head: Head) -> None:
        """Let the calling process start workers on this head's nodes."""
        self._heads[this_thread().process] = head

    def run_raylet(self, head: Head) -> None:
        """Be a raylet, until it loses its head or is declared dead. Workers are its children."""
        process, id = this_thread().process, secrets.token_hex(4)
        joined, silence = False, 0.0
        while silence < HEAD_TIMEOUT:
            silence += HEALTH_CHECK_SECONDS
            if head.process.running and self._reaches(process, head.process):
                if joined and id not in head.raylets:
                    break
                head.raylets[id], joined, silence = _Raylet(process, self._world.now), True, 0.0
            time.sleep(HEALTH_CHECK_SECONDS)
        process.kill()

    def nodes(self) -> dict[str, str]:
        head = self._ask_head()
        for id, raylet in list(head.raylets.items()):
            if self._world.now > raylet.heard + NODE_TIMEOUT:
                del head.raylets[id]
        return {id: raylet.process.machine.name for id, raylet in head.raylets.items()}

    def start(self, role: type[Role], name: str, node_id: str, memory: int) -> None:
        owner, raylet = this_thread().process, self._ask_head().raylets.get(node_id)
        if raylet is None:
            raise TransportError("The node has left.")
        process = self._world.process(raylet.process.machine, name, raylet.process)
        pools = {pool: ThreadPool(size) for pool, size in role.THREAD_POOLS.items()}
        actor = _Actor(process, role, pools)

        def set_up() -> None:
            time.sleep(START_SECONDS * self._world.random.random())
            actor.instance = role(self._open_store(), memory)

        def fail_calls() -> None:
            del self._actors[name]
            actor.instance = None
            for fail in list(actor.unanswered.values()):
                fail()

        if process.alive:
            self._actors[name] = actor
            process.on_exit.append(fail_calls)
            process.spawn(set_up)
            owner.on_exit.append(lambda: self._world.after(START_SECONDS, process.kill))

    def send(self, name: str, method: Method[P, T], *args: P.args, **kwargs: P.kwargs) -> Future[T]:
        caller, outcome = this_thread().process, Future[T]()
        actor, request = self._actors.get(name), pickle.dumps((args, kwargs))
        self._world.record(f"{caller.name} calls {name}.{method.__name__}")
        lost = pickle.dumps((False, TransportError(f"The connection to {name} failed.")))

        def settle(reply: bytes) -> None:
            succeeded, value = pickle.loads(reply)
            if not outcome.done():
                (outcome.set_result if succeeded else outcome.set_exception)(value)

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
                reply = True, getattr(actor.instance, method.__name__)(*args, **kwargs)
            except Exception as error:
                reply = False, error
            if actor.process.alive and loss != "silence":
                answer(lost if loss == "reply" else pickle.dumps(reply))

        def arrive() -> None:
            if not actor.process.alive or loss == "request":
                return answer(lost)
            actor.unanswered[outcome] = lambda: answer(lost)
            return actor.pools[pool_of(getattr(role, method.__name__))].submit(serve, spawn)

        role, spawn = actor.role, actor.process.spawn
        self._network.send(here, there, arrive, fail)
        return outcome

    def kill(self, name: str) -> None:
        caller = this_thread().process
        while (actor := self._actors.get(name)) and not self._reaches(caller, actor.process):
            time.sleep(HEALTH_CHECK_SECONDS)
        if actor:
            time.sleep(self._network.latency(caller.machine, actor.process.machine))
            actor.process.kill()

    def forget_peers(self) -> None:
        pass

    def _ask_head(self) -> Head:
        head = self._heads[this_thread().process]
        while not head.process.running:
            time.sleep(HEALTH_CHECK_SECONDS)
        return head

    def _reaches(self, one: Process, other: Process) -> bool:
        return self._network.connected(one.machine, other.machine)
