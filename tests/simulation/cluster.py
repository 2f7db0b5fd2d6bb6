"""Simulated nodes that run the real supervisor, election, coordinator, workers and API logic."""

import logging
import os
import pickle
import random
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from contextlib import ExitStack, contextmanager, nullcontext
from dataclasses import dataclass, field
from pathlib import Path
from types import SimpleNamespace
from typing import TypeVar
from unittest.mock import patch

from skyfacet import runtime
from skyfacet.admission import planning
from skyfacet.coordinator.loop import Coordinator
from skyfacet.errors import SkyfacetError, UnavailableError
from skyfacet.node import crashes, dismissals, engine, membership, processes, supervisor
from skyfacet.node.processes import LaunchSpec
from skyfacet.node.settings import API_TOKEN, ENGINE_TLS, NodeSettings, Ports
from skyfacet.operations.minor_cycle import _BoxCleaner
from skyfacet.scheduler import links
from skyfacet.service.context import Context
from skyfacet.service.limits import Limits
from skyfacet.state.cluster.identity import IdentifiedStore, identity_key
from skyfacet.state.runs import Runs
from skyfacet.state.runs.commits import DeposedError
from skyfacet.store.hedged import HedgedStore
from skyfacet.system import allocator
from skyfacet.system.killable import ForkServer, StoppedError
from skyfacet.workers import gridder, unit_log
from skyfacet.workers.facet_worker import FacetWorker
from tests.faults.inside.hooks import plan_as_if_large
from tests.simulation.runtime.actors import (
    HeadState,
    SimulatedRayHead,
    SimulatedRelay,
    SimulatedRuntime,
)
from tests.simulation.runtime.backends import SimulatedCatalog, SimulatedStore
from tests.simulation.runtime.library import EventLoop, simulated_library
from tests.simulation.runtime.network import Network
from tests.simulation.runtime.world import Machine, Process, World, this_thread

T = TypeVar("T")

MIB = 2**20
STORE_IDENTITY = "simulated"
REQUEST_SECONDS = 30.0
"""How long a user waits for an answer from the API."""


@dataclass
class Node:
    machine: Machine
    settings: NodeSettings
    supervisor: Process | None = None
    processes: dict[str, Process] = field(default_factory=dict)  # the latest, by keeper's name
    api: Context | None = None
    cache: "_CacheDisk" = field(default_factory=lambda: _CacheDisk())
    relay: SimulatedRelay = field(default_factory=SimulatedRelay)
    redis: HeadState = field(default_factory=HeadState)  # what its latest Redis holds
    primary: str | None = None  # the node whose Redis that one replicates
    build: str = "old"
    disk_hangs: bool = False

    def await_disk(self) -> None:
        """Stand for a write to the scratch folder."""
        while self.disk_hangs:
            this_thread().block(1.0)


class Cluster:
    """Use it within `running()`."""

    def __init__(self, world: World, nodes: int, cores: int, chunk_seconds: float) -> None:
        """Reading a chunk takes `chunk_seconds`, which stands in for the time of gridding."""
        self.world, self.network = world, Network(world)
        self.catalog = SimulatedCatalog(self.network)
        self.store = SimulatedStore(
            self.network, lambda key: chunk_seconds if "/chunks/" in key else 0.03
        )
        for objects in (self.store.contents, self.store.synced):
            objects.put(identity_key(STORE_IDENTITY), b"")
        self.runtime = SimulatedRuntime(self.network, self._open_store)
        self.nodes = {f"node{index}": _node(f"node{index}", cores) for index in range(nodes)}
        self.fences: dict[Process, int] = {}
        """For each coordinator, the version of `leader` that it was started with."""
        self._heads: dict[int, SimulatedRayHead] = {}  # by epoch
        for node in self.nodes.values():
            node.cache.chunk_seconds = chunk_seconds
        self._redis_server = world.random.choice(["redis"] * 5 + [None])

    @contextmanager
    def running(self) -> Iterator[None]:
        """Replace what would reach outside the simulation, and start every node."""
        memory = SimpleNamespace(total=2**34, available=2**33)
        replacements = [
            patch.dict(os.environ, {API_TOKEN: "simulated", ENGINE_TLS: "off"}),
            patch.object(supervisor, "ManagedProcess", self._keeper_class()),
            patch.object(supervisor.SpareCoordinator, "tend", _nothing),
            patch.object(supervisor, "kill_unmanaged_children", _nothing),
            patch.object(engine, "raylet_command", lambda *_: []),  # slow, and never run
            patch.object(engine, "resubscribe_raylet", lambda *_: True),
            patch.object(supervisor, "RayHeadRelay", lambda _: self._own_node().relay),
            patch.object(supervisor, "RedisServer", lambda *_: _Redis(self, self._own_node())),
            patch.object(supervisor, "redis_server", lambda: self._redis_server),
            patch.object(membership, "own_build", lambda: self._own_node().build),
            patch.object(membership, "redis_server", lambda: self._redis_server),
            patch.multiple(
                dismissals, children_of=_children_of, name_of_process=_name, kill_child_of=_kill
            ),
            patch.multiple(crashes, watch_exit=_watch_exit, kills_for_memory=_nothing),
            patch.object(supervisor.MemoryLimitEnforcer, "enforce", _nothing),
            patch.multiple(ForkServer, start=_nothing, fork=lambda *_: nullcontext(_Child())),
            # Hogbom's boxes take radler's path, which has more faults and takes virtual time.
            patch.object(_BoxCleaner, "_in_thread", _BoxCleaner._in_child),
            patch.object(planning, "_context_of_node", self._open_context),
            patch.object(
                FacetWorker,
                "time_test_calculation",
                runtime.served_by_thread_pool("control")(_named_probe()),
            ),
            patch.multiple(allocator, **dict.fromkeys(_ALLOCATOR, _nothing)),
            patch("psutil.virtual_memory", lambda: memory),
            patch("os.getloadavg", lambda: (0.0, 0.0, 0.0)),
            patch("gc.collect", _nothing),
            patch("psutil.net_io_counters", lambda **_: {}),
            patch.object(gridder, "node_disk", lambda: self._own_node().cache),
            patch.object(unit_log, "FIRST_SECONDS", float("inf")),  # these are real seconds
            patch.multiple(
                unit_log, LogSegment=_Segment, log_folder=lambda: "log", has_room=_has_room
            ),
            patch.multiple(links, PROBE_BYTES=0, PAYLOAD_BYTES=0),  # delays stand for slow links
        ]
        plan_as_if_large()
        runtime.use(self.runtime)
        with simulated_library(self.world), ExitStack() as stack:
            for replacement in replacements:
                stack.enter_context(replacement)
            for node in self.nodes.values():
                self.start(node)
            yield

    def start(self, node: Node) -> None:
        """Start the node's supervisor. If that is killed, it is restarted a little later."""
        node.supervisor = process = self.world.process(node.machine, f"{node.machine.name}")
        delay = self.world.random.choice([0.5, 3, 20]) * self.world.random.random()
        process.on_exit.append(lambda: self.world.after(delay, self.start, node))
        process.spawn(self._supervise, node)

    def processes(self) -> list[Process]:
        """Return every living process of every node."""
        supervisors = (node.supervisor for node in self.nodes.values() if node.supervisor.alive)
        return [process for each in supervisors for process in each.with_descendants()]

    def request(
        self,
        work: Callable[[Context], T],
        node: Node | None = None,
        seconds: float = REQUEST_SECONDS,
    ) -> T:
        """Have the API of this node, or of any, do some work, or raise `UnavailableError`."""
        node, answer = node or self.world.random.choice(list(self.nodes.values())), Future()
        process, context = node.processes.get("api"), node.api

        def serve() -> None:
            try:
                answer.set_result(work(context))
            except SkyfacetError as error:
                answer.set_exception(error)

        def hang_up() -> None:
            if not answer.done():
                answer.set_exception(UnavailableError("The connection was closed."))

        if not (process and process.alive and context):
            raise UnavailableError("The connection was refused.")
        user = this_thread().process
        process.on_exit.append(on_exit := lambda: user.spawn(hang_up))
        process.spawn(serve)
        try:
            return answer.result(seconds)
        except TimeoutError:
            raise UnavailableError("The request timed out.") from None
        finally:
            process.on_exit.remove(on_exit)

    def _own_node(self) -> Node:
        return self.nodes[this_thread().process.machine.name]

    def _open_store(self) -> IdentifiedStore:
        for_worker = "/" in this_thread().process.name
        store, catalog = HedgedStore(self.store, self.store), None if for_worker else self.catalog
        return IdentifiedStore(store, lambda: STORE_IDENTITY, catalog)

    def _open_context(self) -> Context:
        return Context(self.catalog, self._open_store(), Limits())

    def _supervise(self, node: Node) -> None:
        nowhere = Path("/nonexistent")
        real = supervisor.Supervisor(node.settings, engine.RayFolders(nowhere, nowhere, nowhere))
        member = membership.Membership(node.settings, self.catalog, self._open_store()).__enter__()
        while True:
            node.await_disk()
            member.note_condition(real.tend(member.term))
            time.sleep(0.25)

    def _keeper_class(self) -> type:
        cluster = self

        class ManagedProcess(processes.ManagedProcess):
            """The real rules for restarting, over simulated processes."""

            def _start(self, launch: processes.LaunchSpec) -> None:
                process, self._health_check = cluster._launch(self.name, launch)
                self._process = SimpleNamespace(
                    pid=process.pid,
                    kill=process.kill,
                    wait=_nothing,
                    poll=lambda: None if process.alive else -9,
                )
                self._launch = launch
                self._checked, self._age, self._silence = time.monotonic(), 0.0, 0.0

        return ManagedProcess

    def _launch(self, name: str, launch: LaunchSpec) -> tuple[Process, Callable[[], bool]]:
        """Start one of the calling supervisor's children. Return it and its health check."""
        parent, term = this_thread().process, launch.term
        node = self.nodes[parent.machine.name]
        node.processes[name] = process = self.world.process(node.machine, name, parent)
        if name == "api":
            node.api = self._open_context()
        elif name == "head":
            on_redis = any("redis" in flag for flag in launch.command[1:])
            self._heads[term] = SimulatedRayHead(process, node.redis if on_redis else HeadState())
        elif name == "redis":
            node.redis, node.primary = HeadState(), None
        elif name == "raylet":
            process.spawn(self.runtime.run_raylet, node.relay, self._heads)
        else:
            self.fences[process] = term
            beats: list[None] = []
            process.spawn(self._coordinate, node, term, lambda: beats.append(node.await_disk()))
            return process, lambda: bool(beats) and not beats.clear()
        return process, lambda: process.running

    def _coordinate(self, node: Node, fence: int, beat: Callable[[], None]) -> None:
        """Any exception but `DeposedError` is a bug, and ends the simulation."""
        time.sleep(self.world.random.random())
        own = node.processes["head"]
        self.runtime.attach(
            next(head for head in self._heads.values() if head.process is own), fence
        )
        runs, heartbeat = Runs(self.catalog, self._open_store()), SimpleNamespace(touch=beat)

        async def coordinate() -> None:
            try:
                await Coordinator(runs, self.runtime, node.machine.name, fence, heartbeat).run()
            except* DeposedError:
                pass
            except* Exception as errors:
                if process.alive:
                    self.world.after(0, _raise, errors)

        process = this_thread().process
        EventLoop().run_to_the_end(coordinate())


class _Redis:
    """Stands in for a supervisor's client of its Redis. A replica catches up when it is asked."""

    def __init__(self, cluster: Cluster, node: Node) -> None:
        self.command = ["redis"]
        self._cluster, self._node = cluster, node

    def replicate(self, primary: str | None) -> bool:
        self._node.primary = primary and primary.partition(":")[0]
        return self._node.processes["redis"].running

    def is_in_step(self) -> bool | None:
        node, primary = self._node, self._cluster.nodes[self._node.primary]
        servers = (each.processes.get("redis") for each in (node, primary))
        connected = self._cluster.network.connected(node.machine, primary.machine)
        if not (connected and all(each and each.running for each in servers)):
            return None
        node.redis = primary.redis.copy()
        return True


class _CacheDisk:
    """Stands in for the disk of a node's chunk cache. It is often slow, full, emptied or wrong."""

    def __init__(self) -> None:
        self.chunk_seconds = 0.0
        """As with the store, a read takes this long on average, in place of gridding."""
        self._entries: dict[str, bytes] = {}

    def read(self, group: str, name: str, size: int, often: bool) -> memoryview | None:
        self._misbehave()
        if (data := self._entries.get(name)) is None:
            return None
        time.sleep(2 * self.chunk_seconds * random.random())
        chance, damaged = random.random(), bytearray(data)
        damaged[len(data) // 2] ^= 0x40
        if chance < 0.06:
            another = random.choice([data, *self._entries.values()])
            data = self._entries[name] = random.choice([bytes(damaged), data[:-1], another])
        return memoryview(bytearray(data[:size]))

    def write(self, group: str, name: str, data: memoryview) -> bool:
        self._misbehave()
        if has_room := random.random() < 0.95:
            self._entries[name] = bytes(data)
        return has_room

    def _misbehave(self) -> None:
        chance = random.random()
        time.sleep(random.choice([1, 30]) if chance < 0.004 else 0.001)
        if chance > 0.999:
            self._entries.clear()
        if chance > 0.995:
            raise OSError("The disk has failed.")


class _Segment:
    """Stands in for a file of a gridder's log, on a disk that is often slow, full or faulty."""

    def __init__(self, *_: object) -> None:
        self._data = bytearray()

    @property
    def size(self) -> int:
        return len(self._data)

    def append(self, data: bytes) -> int:
        offset, chance = self.size, random.random()
        time.sleep(5 if chance < 0.01 else 0.001)
        if chance > 0.99:
            raise OSError("The disk is full.")
        self._data += data
        return offset

    def flush(self) -> None:
        """Do nothing, since `append` has written everything."""

    def read_into(self, buffer: memoryview, offset: int) -> None:
        chance = random.random()
        time.sleep(5 if chance < 0.01 else 0.001)
        buffer[:] = self._data[offset : offset + len(buffer)]
        if chance > 0.98 and len(buffer):
            buffer[min(len(buffer) // 2 + 7, len(buffer) - 1)] ^= 0x40


def _has_room(*_: object) -> bool:
    return random.random() < 0.95


def _relative(pid: int) -> Process | None:
    """Return the calling process's living descendant with this id."""
    return next(
        (each for each in this_thread().process.with_descendants() if each.pid == pid), None
    )


def _children_of(pid: int) -> list[int]:
    parent = _relative(pid)
    return [child.pid for child in parent.children if child.alive] if parent else []


def _name(pid: int) -> str:
    return _relative(pid).name


def _watch_exit(pid: int) -> SimpleNamespace | None:
    if process := _relative(pid):
        return SimpleNamespace(status=lambda: None if process.alive else process.signal, close=int)
    return None


def _kill(parent: int, pid: int) -> None:
    if process := _relative(pid):
        process.kill()


class _Child:
    """Stands in for a killable child process. Its work takes about a second."""

    def call(self, work: Callable[[], T], seconds: float, wanted: Callable[[], bool]) -> T:
        time.sleep(2 * random.random())
        if not wanted():
            raise StoppedError
        scratch = tempfile.tempdir
        try:
            return pickle.loads(pickle.dumps(work))()
        finally:
            tempfile.tempdir = scratch


_ALLOCATOR = "reuse_buffers", "return_memory", "reset_peak_memory", "peak_memory", "drop_pages"


def _node(name: str, cores: int) -> Node:
    # A gridder with a larger cap would fault in a reserve of real memory.
    caps = {"gridder_memory": 1000 * MIB, "facet_memory": 2000 * MIB}
    settings = NodeSettings(name, "catalog", "store", "", name, 80, Ports(1, 2, 3), cores, **caps)
    return Node(Machine(name), settings)


def _named_probe() -> Callable[[FacetWorker], float]:
    def time_test_calculation(_: FacetWorker) -> float:
        """The real one spends 20 ms of real time."""
        return 0.02

    return time_test_calculation


def _nothing(*_: object) -> int:
    return 0


def _raise(error: BaseException) -> None:
    raise error


class LogToTrace(logging.Handler):
    """Puts the product's log lines in the trace, without making them part of the history."""

    def __init__(self, world: World) -> None:
        super().__init__()
        self._world = world

    def emit(self, record: logging.LogRecord) -> None:
        if self._world.trace:
            self._world.trace(f"{self._world.now:12.6f} LOG {self.format(record)}")
