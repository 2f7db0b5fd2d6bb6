"""The base class of gridders and facet workers."""

import gc
import logging
import math
import os
import threading
import time
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Mapping
from concurrent.futures import as_completed
from contextlib import suppress
from typing import ClassVar, Generic, TypeVar

import psutil

from skyfacet import runtime
from skyfacet.operations.base import Job
from skyfacet.runtime import served_by_thread_pool
from skyfacet.scheduler.messages import WorkAbandonedError, WorkerHoldings
from skyfacet.state.upkeep.probes import is_damaged, probe_store
from skyfacet.store import Ref, Store
from skyfacet.store.watched import WatchedStore
from skyfacet.system import allocator
from skyfacet.system.logs import identify

log = logging.getLogger(__name__)

State = TypeVar("State")

TRAFFIC_SECONDS = 0.4
"""The seconds over which a link's traffic is measured."""

TIDY_AFTER = 1.0
"""The seconds between a job's end and freeing its memory, by when its remaining calls have
stopped."""

_MOST_UNTIDY = 4.0  # seconds
_HARMLESS_SHARE = 0.08  # of a worker's cap, which plans leave free, and which garbage may take


class WorkerActor(ABC, Generic[State]):
    """The base of both kinds of worker process, which serve several jobs and outlive them.

    Its `control` pool answers promptly however busy the rest are.
    """

    ROLE: ClassVar[str]
    THREAD_POOLS: ClassVar[Mapping[str, int]]
    CACHE_PUTS: ClassVar[bool] = True

    def __init__(self, store: Store, memory: int) -> None:
        self._store = self._watched = WatchedStore(store)
        self._jobs: dict[str, State] = {}
        self._ended: deque[str] = deque(maxlen=1000)  # calls can overtake each other
        self._jobs_lock = threading.Lock()
        self._last_end, self._tidied, self._cap = object(), -math.inf, memory
        self._coordinators = 0  # that have introduced themselves

    @served_by_thread_pool("control")
    def ping(self) -> int:
        """Return this process's id, to show that it is running and can be reached.

        Returns its id.
        """
        return os.getpid()

    @served_by_thread_pool("control")
    def wait_for_store(self) -> tuple[float, float]:
        """Return the seconds of the oldest call to the store, and those since it last answered."""
        return self._watched.longest_wait(), self._watched.seconds_since_answer()

    @served_by_thread_pool("control")
    def introduce(self, epoch: int, lost: list[str]) -> tuple[int, list[WorkerHoldings]]:
        """Answer a coordinator's first call.

        Args:
            epoch: The coordinator's, for the log.
            lost: The workers that it has not adopted, for which nothing should wait.

        Returns:
            The process's id, and what it holds of each job.
        """
        identify(epoch=epoch)
        runtime.current().give_up(lost, only=True)  # it may adopt one that the last had retired
        with self._jobs_lock:
            self._coordinators += 1
            self._ended.clear()  # a job that was ended only here may yet be adopted
            return os.getpid(), [self._holding(*each) for each in self._jobs.items()]

    @served_by_thread_pool("control")
    def give_up_on(self, peers: list[str]) -> None:
        """Stop waiting for these workers, which the coordinator has retired."""
        runtime.current().give_up(peers)

    @served_by_thread_pool("link")
    def time_exchanges(self, peers: list[str], size: int, longest: float) -> list[float]:
        """Send `size` bytes to each named worker and back, all at once, and return their seconds.

        An exchange that fails, or takes over `longest`, is given as `longest`.
        """
        replies = [runtime.current().send(peer, WorkerActor.echo, bytes(size)) for peer in peers]
        start, seconds = time.monotonic(), dict.fromkeys(replies, longest)
        with suppress(TimeoutError):
            for reply in as_completed(replies, longest):
                if not reply.exception():
                    seconds[reply] = min(time.monotonic() - start, longest)
        return list(seconds.values())

    @served_by_thread_pool("link")
    def measure_traffic(self) -> float:
        """Return the bytes a second, in and out, that this machine's busiest interface carries."""
        start, before = time.monotonic(), _bytes_by_interface()
        time.sleep(TRAFFIC_SECONDS)
        carried = (count - before.get(name, count) for name, count in _bytes_by_interface().items())
        return max(carried, default=0) / (time.monotonic() - start)

    @served_by_thread_pool("link")
    def echo(self, payload: bytes) -> bytes:
        return payload

    @served_by_thread_pool("probe")
    def probe_store(self, node: str, size: int) -> str:
        """Write to the store and read it back. Return what went wrong, or an empty string."""
        return probe_store(self._store, node, size)

    def is_damaged(self, ref: Ref) -> bool | None:
        """Return whether an object is lost or damaged, or None if the store does not answer."""
        return is_damaged(self._store, ref)

    @served_by_thread_pool("control")
    def end(self, job: str) -> int:
        """Free all that a job holds on this worker.

        Returns the process's peak memory while it ran.
        """
        with self._jobs_lock:
            self._ended.append(job)
            if self._jobs.pop(job, None) is None:
                return 0
        self._tidy_soon()
        return allocator.peak_memory()

    @abstractmethod
    def _new_state(self, job: Job) -> State: ...

    @abstractmethod
    def _holding(self, job: str, state: State) -> WorkerHoldings: ...

    def _open(self, job: Job) -> State:
        with self._jobs_lock:
            if job.id in self._ended:
                raise WorkAbandonedError
            if job.id not in self._jobs:
                self._jobs[job.id] = self._new_state(job)
                self._watched.avoid_machines(job.slow_machines)
                if len(self._jobs) == 1:
                    allocator.reset_peak_memory()
                log.info("Starting on run %s", job.run, extra={"run": job.run})
            return self._jobs[job.id]

    def _state(self, job: str) -> State:
        if (state := self._jobs.get(job)) is None:
            raise WorkAbandonedError
        return state

    def _tidy_soon(self) -> None:
        self._last_end = end = object()
        threading.Timer(TIDY_AFTER, self._tidy, [end]).start()

    def _tidy(self, end: object) -> None:
        """It holds up every thread, so among short steps it mostly waits for the last to end."""
        if end is not self._last_end and time.monotonic() < self._tidied + _MOST_UNTIDY:
            return
        self._tidied = time.monotonic()
        if not self._jobs or allocator.peak_memory() > _HARMLESS_SHARE * self._cap:
            gc.collect()  # or else the end of the job in hand leads to one
        self._return_memory()

    def _return_memory(self) -> None:
        allocator.return_memory()


def _bytes_by_interface() -> dict[str, int]:
    interfaces = psutil.net_io_counters(pernic=True, nowrap=False).items()
    return {name: each.bytes_sent + each.bytes_recv for name, each in interfaces if name != "lo"}
