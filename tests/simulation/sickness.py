"""Nodes that differ, and faults of one node that never heal, though it goes on answering pings.

Fewer than half of the nodes fall sick, or one of two, so the sound ones can finish every run.
A sick node's API is spared, since users would only take their requests to another.
"""

import errno
import signal
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import replace
from functools import wraps
from typing import Any

from skyfacet.coordinator import housing
from skyfacet.coordinator.fleet import WorkerFleet
from skyfacet.coordinator.store_watch import StoreWatch
from skyfacet.errors import UnavailableError
from skyfacet.scheduler.failures.verdict import Quorum
from skyfacet.workers.actor import WorkerActor
from skyfacet.workers.facet_worker import FacetWorker
from skyfacet.workers.gridder import Gridder
from tests.simulation import cluster as simulated
from tests.simulation.cluster import MIB, Cluster
from tests.simulation.runtime.world import this_thread

SICKNESSES = (
    "misreads",
    "cannot write",
    "has a full temporary folder",
    "kills facet workers",
    "kills gridders",
    "has workers that raise",
    "is cut off from the store",
    "is dead",
    "has a disk that hangs",
)
LATEST_ONSET = 120.0


def make_unequal(cluster: Cluster) -> None:
    """Give each node its own cores and memory. Call this before the cluster runs."""
    random = cluster.world.random
    for node in cluster.nodes.values():
        node.settings = replace(
            node.settings,
            cores=random.randint(1, 3),
            gridder_memory=random.choice([800, 1000]) * MIB,
            facet_memory=random.choice([1400, 2000, 5000]) * MIB,
        )


class Sickness:
    """The lasting faults of a cluster's nodes. It patches classes, so use it once in a process."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster, self._sick = cluster, dict[str, str]()
        store = cluster.store
        store.get = self._misreading(store.get)
        store.put = self._preceded(store.put, "cannot write", _refuse_write)
        for owner, name, sickness, symptom in (
            (WorkerActor, "_open", "has a disk that hangs", self._await_disk),
            (simulated._Child, "call", "has a full temporary folder", _refuse_file),
            (FacetWorker, "_open", "kills facet workers", die),
            (Gridder, "_open", "kills gridders", die),
            (FacetWorker, "time_test_calculation", "has workers that raise", _refuse_memory),
            (Gridder, "end", "has workers that raise", _refuse_memory),
        ):
            setattr(owner, name, self._preceded(getattr(owner, name), sickness, symptom))

    def strike_at_random(self, wanted: str, counts: Counter[str]) -> None:
        world, names = self._cluster.world, list(self._cluster.nodes)
        most = max(1, (len(names) - 1) // 2)
        for name in world.random.sample(names, world.random.randint(1, most)):
            sickness = world.random.choice(SICKNESSES) if wanted == "any" else wanted
            counts[f"sick nodes: {sickness}"] += 1
            world.after(LATEST_ONSET * world.random.random() ** 2, self.strike, name, sickness)

    def strike(self, name: str, sickness: str) -> None:
        cluster, node = self._cluster, self._cluster.nodes[name]
        cluster.world.record(f"FAULT for good: {name} {sickness}")
        self._sick[name] = sickness
        if sickness == "is cut off from the store":
            cluster.network.cut([node.machine], [cluster.store.machine], 1e9)
        elif sickness == "has a disk that hangs":
            node.disk_hangs = True
        elif sickness == "is dead":
            start = cluster.start
            cluster.start = lambda other: None if other is node else start(other)
            node.supervisor.on_exit.clear()
            node.supervisor.kill()

    def heal(self, name: str) -> None:
        del self._sick[name]
        self._cluster.nodes[name].disk_hangs = False

    def _await_disk(self) -> None:
        self._cluster.nodes[this_thread().process.machine.name].await_disk()

    def _caller_has(self, sickness: str) -> bool:
        process = this_thread().process
        return self._sick.get(process.machine.name) == sickness and process.name != "api"

    def _preceded(self, real: Any, sickness: str, symptom: Callable[[], None]) -> Any:
        @wraps(real)
        def call(*arguments: Any, **keywords: Any) -> Any:
            if self._caller_has(sickness):
                symptom()
            return real(*arguments, **keywords)

        return call

    def _misreading(self, real: Any) -> Any:
        def get(*arguments: Any, **keywords: Any) -> memoryview:
            data = real(*arguments, **keywords)
            if not self._caller_has("misreads"):
                return data
            return memoryview(bytearray(bytes(data).translate(bytes(b ^ 1 for b in range(256)))))

        return get


def die(how: int = signal.SIGSEGV) -> None:
    process = this_thread().process
    process.signal = how
    process.kill()
    time.sleep(1)


def _refuse_write() -> None:
    time.sleep(0.01)
    raise UnavailableError("The store failed (Read-only file system): check its disk.", 5.0)


def _refuse_file() -> None:
    raise OSError(errno.ENOSPC, "No space left on device")


def _refuse_memory() -> None:
    raise MemoryError


def one_node_convicts() -> None:
    """Failures on one node are enough to fail a run."""
    Quorum.agree = lambda *_: True
    Quorum.wanted = lambda self, _: frozenset()
    housing.avoiding = lambda demand, *_: demand


def one_node_discards() -> None:
    """One node's word is enough to discard a checkpoint."""
    confirm = StoreWatch.confirm_damage

    async def credulous(self: StoreWatch, ref: Any, node: str) -> bool | None:
        return "/checkpoints/" in ref.key or await confirm(self, ref, node)

    StoreWatch.confirm_damage = credulous


def writes_are_not_probed() -> None:
    """Nobody finds out that one node alone cannot write."""
    StoreWatch.suspect = lambda *_: None


def worker_errors_escape() -> None:
    """An error in a routine call is raised in the coordinator."""
    WorkerFleet.command = WorkerFleet.call


BUGS_OF_BLAME = {
    bug.__name__.replace("_", "-"): bug
    for bug in (one_node_convicts, one_node_discards, writes_are_not_probed, worker_errors_escape)
}
