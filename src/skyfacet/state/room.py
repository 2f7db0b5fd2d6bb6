"""Keeping room in the store for work that has been accepted, whatever the users' quotas are.

The room that queued runs have yet to fill is given neither to anything new nor to a checkpoint. Of
the rest, a user who is no admin must leave free a share of what they store. So whoever has most is
stopped first.
Like a quota, this is not exact. It needs a store that tells its free space, which S3 does not.
"""

import math
import threading
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress

from skyfacet.errors import StoreFullError, UnavailableError
from skyfacet.state.observations import copy_bytes
from skyfacet.state.records import Run
from skyfacet.state.runs import ACTIVE, Runs, bytes_written

LEFT_FREE = 1 / 16
"""The bytes that a user must leave free for others, for each that they store."""

MEASURE_SECONDS = 10.0
"""How long the spare room is trusted, unless this process has given away its share of it."""

SHARES = 256
"""A process's share is one of so many, since all the others may be giving room away as well."""

_RETRY_SECONDS = 5.0


def unwritten_bytes(run: Run) -> int:
    """Estimate the bytes that a run has yet to store, apart from its checkpoints."""
    if run.kind == "regroup":
        share = 1 if run.provenance.settings.get("shuffle", True) else 1 / 2  # without scratch
        return round(share * copy_bytes(run.observation) * (1 - run.saved_progress))
    return max(run.stored_bytes - bytes_written(run), 0)


def promises(runs: Runs) -> list[tuple[Run, int]]:
    """List each run in the queue, with the room that is kept for it."""
    return [(run, unwritten_bytes(run)) for run in runs.queued() if run.state in ACTIVE]


def spare_bytes(runs: Runs) -> float:
    """Return the room that is free and is promised to no run, which may be without limit."""
    free = runs.store.health().free_bytes
    return math.inf if free is None else free - sum(size for _, size in promises(runs))


class CheckpointRoom:
    """The coordinator's view of the same room. Safe to share between threads."""

    def __init__(self, runs: Runs) -> None:
        self._runs = runs
        self._promised: dict[str, int] = {}
        self._queue: dict[str, int] | None = None  # the tickets' versions, when that was read
        self._expires = 0.0
        self._reading = threading.Lock()

    def allows(self, run: str, size: float) -> bool:
        """Tell whether a run may store `size` more bytes, and leave the others their room."""
        with suppress(UnavailableError):
            if (free := self._runs.store.health().free_bytes) is not None:
                return free >= size + self._kept_for_others(run)
        return True

    def _kept_for_others(self, run: str) -> int:
        with self._reading, suppress(UnavailableError):
            queue = self._runs.catalog.versions("queue/")
            if queue != self._queue or time.monotonic() > self._expires:
                self._promised = {run.id: size for run, size in promises(self._runs)}
                self._queue = queue
                self._expires = time.monotonic() + MEASURE_SECONDS
        return sum(kept for id, kept in self._promised.items() if id != run)


class StoreRoom:
    """One API process's estimate of the store's spare room. Safe to share between threads."""

    def __init__(self, runs: Runs) -> None:
        self._runs = runs
        self._spare, self._used = math.inf, 0  # bytes, when they were measured
        self._is_needed = False  # whether queued runs had anything to store then
        self._awaiting = Counter[str]()  # the part of that for the runs that follow each ingest
        self._given = 0  # since then
        self._expires = 0.0
        self._measuring = threading.Lock()

    def require(self, size: int, held: Callable[[], int] | None, ingest: str = "") -> None:
        """Raise `StoreFullError`, unless a user who stores `held()` bytes may add `size`.

        `held` may be slow, so it is called only when the store is nearly full. It is None for
        an admin, who may try whatever takes nothing from queued runs, since sizes are estimates.
        An upload to an `ingest` may take the room of runs that cannot end until that has.
        """
        if time.monotonic() > self._expires or SHARES * (self._given + size) > self._spare:
            self._measure()
        left = self._spare + self._awaiting[ingest] - self._given - size
        is_plenty = left >= LEFT_FREE * (self._used + self._given + size)
        if held is None:
            is_refused = left < 0 and self._is_needed
        else:
            is_refused = not is_plenty and (left < 0 or left < LEFT_FREE * (held() + size))
        if is_refused:
            self._expires = 0.0  # the next try should see what has been freed
            raise StoreFullError(
                f"The store has no room for {size:,} bytes more of yours, since what is free is "
                "kept for queued runs and other users: use `skyfacet delete`, or add disks.",
                _RETRY_SECONDS,
            )
        self._given += size

    def _measure(self) -> None:
        """Measure the room. No request waits for another's measurement, or fails with its own."""
        if not self._measuring.acquire(blocking=False):
            return
        try:
            with suppress(UnavailableError):
                health, spare, needed = self._runs.store.health(), math.inf, 0
                awaiting = Counter[str]()
                if health.free_bytes is not None:
                    for run, size in promises(self._runs):
                        needed += size
                        followed = (e for e in run.observation.originals if e.state == "open")
                        awaiting.update({each.name: size for each in followed})
                    spare = health.free_bytes - needed
                self._is_needed, self._awaiting = needed > 0, awaiting
                self._spare, self._used, self._given = spare, health.used_bytes or 0, 0
        finally:
            self._expires = time.monotonic() + MEASURE_SECONDS
            self._measuring.release()
