"""What gridders and facet workers have in common: they serve several jobs, and outlive them."""

import gc
import logging
import os
import threading
from abc import ABC, abstractmethod
from collections import deque
from typing import ClassVar, Generic, TypeVar

import ray
from threadpoolctl import threadpool_limits

from skyfacet import allocator
from skyfacet.cluster.messages import GoneError, Job
from skyfacet.cluster.peers import forget_peers
from skyfacet.logs import log_to_stderr
from skyfacet.storage.backends import open_store
from skyfacet.storage.identity import IdentifiedStore

log = logging.getLogger(__name__)

State = TypeVar("State")

TIDY_AFTER = 1.0
"""Seconds after a job's end, by when the calls that it left running have given up."""


class Actor(ABC, Generic[State]):
    """Calls in the `control` group have threads of their own, so work never delays them."""

    ROLE: ClassVar[str]  # in logs
    THREADS: ClassVar[int]  # for calls in no group
    GROUPS: ClassVar[tuple[tuple[str, int], ...]]

    def __init__(self, store_url: str, store_identity: str, cache_puts: bool = True) -> None:
        log_to_stderr("INFO", self.ROLE)
        allocator.reuse_buffers()
        threadpool_limits(1)
        store = open_store(store_url, create=False, cache_puts=cache_puts)
        self._store = IdentifiedStore(store, lambda: store_identity)
        self._jobs: dict[str, State] = {}
        self._ended: deque[str] = deque(maxlen=1000)  # calls can overtake each other
        self._jobs_lock = threading.Lock()
        gc.freeze()  # or tidying would walk all the libraries, and hold up a run's next step

    @ray.method(concurrency_group="control")
    def ping(self) -> int:
        """Shows that the process runs, and can be reached. Returns its id."""
        return os.getpid()

    @ray.method(concurrency_group="control")
    def end(self, job: str) -> int:
        """Free all that the job has here. Returns the process's peak memory while it ran."""
        with self._jobs_lock:
            self._ended.append(job)
            if self._jobs.pop(job, None) is None:
                return 0
        self._tidy_soon()
        return allocator.peak_memory()

    @abstractmethod
    def _new_state(self, job: Job) -> State: ...

    def _open(self, job: Job) -> State:
        with self._jobs_lock:
            if job.id in self._ended:
                raise GoneError
            if job.id not in self._jobs:
                self._jobs[job.id] = self._new_state(job)
                if len(self._jobs) == 1:
                    allocator.reset_peak_memory()
                log.info("Starting on run %s", job.run, extra={"run": job.run})
            return self._jobs[job.id]

    def _state(self, job: str) -> State:
        if (state := self._jobs.get(job)) is None:
            raise GoneError
        return state

    def _tidy_soon(self) -> None:
        threading.Timer(TIDY_AFTER, self._tidy).start()

    def _tidy(self) -> None:
        if not self._jobs:
            forget_peers()
        gc.collect()
        self._return_memory()

    def _return_memory(self) -> None:
        allocator.return_memory()
