"""The one account of the store's room, whatever the users' quotas are. See journal/one-account.md.

Each queued run has been granted room for its results and scratch, and what it has yet to fill is
kept for it. The rest of the free space is spare. Uploads, new runs, checkpoints and runs that
outgrow their grant all take only spare room. A user who is no admin must also leave spare a share
of what they store, so whoever has most is stopped first.
"""

import math
import threading
import time
from bisect import bisect_right
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field, replace

from skyfacet.catalog import ABSENT, Change
from skyfacet.errors import NotFoundError, StoreFullError, UnavailableError, UnreadableError
from skyfacet.state.cluster.users import CLUSTER, User
from skyfacet.state.observations import copy_bytes
from skyfacet.state.records import PIECES, Run
from skyfacet.state.runs import ACTIVE, Runs, bytes_written
from skyfacet.state.space.charges import charges

LEFT_FREE = 1 / 16
"""The bytes that a user must leave free for others, for each that they store."""

MEASURE_SECONDS = 10.0
"""How long the account is trusted, unless this process has given away its share of the room."""

RECOUNT_SECONDS = 2.0
RECOUNT_REST = 20.0
"""A count of usage is trusted for this many times as long as it took, or for `RECOUNT_SECONDS`."""

SHARES = 256
"""A process's share is one of so many, since all the others may be giving room away as well."""

BLOCK = 2**12
"""A disk rounds each object up to a multiple of so many bytes."""

STEP_OVERHEAD = RECEIPT_OVERHEAD = 2 * BLOCK
"""The bytes for a step's manifest, or for a unit's index, and for rounding up its other object."""

CHUNK_OVERHEAD = 128
"""The bytes for a predicted chunk's entry in its unit's index."""

LISTS_SHARE = 1 / 256
"""The lists of a large result's objects and checksums take less than this share of its size."""

GRANTS_KEY = "grants"
"""Rewritten with each grant that passes a process's share, so that of two at once, one loses."""

RETRY_SECONDS = 5.0
_LONGEST_WAIT = 2.0  # seconds, for another thread's measurement


def granted_bytes(run: Run) -> int:
    """Return the room that a run has been given for its results and scratch, written or not."""
    if run.kind == "regroup":
        has_scratch = run.provenance.settings.get("shuffle", True)
        return copy_bytes(run.observation) // (1 if has_scratch else 2)
    return run.stored_bytes if run.room_bytes is None else run.room_bytes


def unwritten_bytes(run: Run) -> int:
    """Estimate the part of its grant that a run has yet to fill."""
    if run.kind == "regroup":
        return round(granted_bytes(run) * (1 - run.saved_progress))
    return max(granted_bytes(run) - bytes_written(run) - _scratch_bytes(run), 0)


def _scratch_bytes(run: Run) -> int:
    """Return the part of its grant that a run's finished scatters have filled."""
    is_to_be_freed = run.lacks_scratch and run.step.kind != PIECES
    return 0 if is_to_be_freed else run.agenda.scattered_bytes


def overhead_bytes(run: Run) -> int:
    """Return what a run stores besides the pixels and the samples that its grant counts.

    The padding is not known for a regrouping, a solve, batches, or a run of format 4.
    """
    granted, chunks = granted_bytes(run), run.observation.accepted.chunks
    late = 2 * bool(run.provenance.settings.get("follow"))  # a plan and a workflow, at the seal
    indices = STEP_OVERHEAD * (len(run.all_steps) + late) + RECEIPT_OVERHEAD * run.receipts
    indices += CHUNK_OVERHEAD * chunks * (run.kind == "predict")
    if run.padding is None:
        return indices + unknown_padding(granted)
    return indices + math.ceil(granted * (run.padding + LISTS_SHARE))


def unknown_padding(size: int) -> int:
    """Allow for padding that no plan tells: a quarter up to 256 MiB, or else a sixteenth."""
    return max(min(size // 4, 2**28), size // 16)


def grant_for_plan(run: Run, planned: Run) -> int:
    """Return what is left of a run's grant, once it has paid for a new plan's larger overhead."""
    granted = granted_bytes(run)
    more = overhead_bytes(replace(planned, room_bytes=granted)) - overhead_bytes(run)
    return max(granted - max(more, 0), 0)


def kept_bytes(run: Run) -> int:
    """Return the free room that is kept for a queued run.

    Its checkpoints go when their step ends, so the later steps can have their room.
    """
    return unwritten_bytes(run) - _lent_bytes(run) + overhead_bytes(run)


def grant_after_giving(run: Run, size: float) -> int:
    """Return the largest grant with which `size` bytes less are kept for a run, or else 0."""
    grants, kept = range(1, granted_bytes(run)), kept_bytes(run) - size
    return bisect_right(grants, kept, key=lambda each: kept_bytes(replace(run, room_bytes=each)))


def _still_to_store(run: Run, held: float) -> int:
    """Leave out `held` more bytes of the grant, and the overhead of all that has been written."""
    rest = max(unwritten_bytes(run) - held, 0)
    rest += overhead_bytes(run) * rest / max(granted_bytes(run), 1)
    return round(rest) - _lent_bytes(run)


def _lent_bytes(run: Run) -> int:
    return min(_later_bytes(run), _checkpoint_bytes(run))


def _later_bytes(run: Run) -> int:
    """Return the part of a run's grant that only its later steps will fill."""
    unwritten = unwritten_bytes(run)
    return max(unwritten - (run.agenda.step_bytes or unwritten), 0)


def _checkpoint_bytes(run: Run) -> int:
    return sum(copy.size for each in run.checkpoints.values() for copy in each.copies)


@dataclass(frozen=True)
class Account:
    """The store's room at one moment, in bytes."""

    free: float = math.inf
    used: int = 0
    kept: Mapping[str, int] = field(default_factory=dict)  # by the id of each queued run

    def spare(self, *own: str) -> float:
        """Return the room that is free, and is kept for no run but these."""
        return self.free - sum(size for id, size in self.kept.items() if id not in own)


def read_account(runs: Runs) -> Account:
    """Ask the store for its free space, and the catalog for what is kept."""
    # The queue is read first, so what is written meanwhile counts twice, and is not missed.
    active = [run for run in runs.queued() if run.state in ACTIVE]
    kept = {run.id: kept_bytes(run) for run in active}
    health = runs.store.health()
    if health.free_bytes is not None:
        free, used = health.free_bytes, health.used_bytes or 0
    elif health.capacity_bytes is not None:
        used = sum(_used_by(each.record, each.size) for each in charges(runs))
        used += sum(map(_scratch_bytes, active))
        free = health.capacity_bytes - used
    else:
        return Account()
    for run in filter(_lent_bytes, active):  # whose step may have ended, and freed what was lent
        with suppress(NotFoundError, UnreadableError):
            if (now := runs.get(run.id)).state in ACTIVE:
                kept[run.id] = max(kept[run.id], kept_bytes(now))
    return Account(free, used, kept)


def _used_by(record: object, charged: int) -> int:
    if not (isinstance(record, Run) and record.state in ACTIVE):
        return charged
    if record.kind == "regroup":  # whose copy is charged in full from the start
        return -unwritten_bytes(record)
    return bytes_written(record) + _checkpoint_bytes(record)


def no_room_error(size: int) -> StoreFullError:
    return StoreFullError(
        f"The store has no room for {size:,} bytes more of yours, since it is full or what is free "
        "is kept for queued runs and other users: use `skyfacet delete`, or add disks.",
        RETRY_SECONDS,
    )


class Room:
    """One process's view of the account, with what it has given out since reading that.

    Safe to share between threads.
    """

    def __init__(self, runs: Runs) -> None:
        self._runs = runs
        self._account = Account()
        self._given = 0  # bytes, since the account was read
        self._under_way = 0  # bytes that have been given, and may yet be written
        self._unseen = 0  # those that were under way when it was read
        self._expires = -math.inf
        self._held: dict[str, tuple[int, float]] = {}  # by user: bytes stored, and until when
        self._measuring, self._counting, self._giving = (threading.Lock() for _ in range(3))

    def refresh(self, size: float) -> None:
        """Read the account again, unless it is good enough for giving out `size` bytes."""
        if time.monotonic() >= self._expires or self._is_much(self._given + size):
            self._measure()

    def left(self, size: int, user: User = CLUSTER, *own: str) -> float:
        """Return the room that a user could still take after `size` bytes. It may be negative.

        The room that is kept for the `own` runs counts as spare.
        """
        self.refresh(size)
        return self._left(size, self._margin(size, user), *own)

    def left_at_end(self, run: Run, held: float, least: int) -> float:
        """Return the spare room that a queued run would leave, which is negative if it lacks some.

        Args:
            run: Its record.
            held: The part of its grant that it has filled, beyond what the record shows.
            least: The bytes that it is known to need, whatever its grant.
        """
        return self.left(max(_still_to_store(run, held), least), CLUSTER, run.id)

    def is_tight(self) -> bool:
        """Tell whether less is spare than is kept, so that the runs' orphans could matter."""
        self.refresh(sum(self._account.kept.values()) / SHARES)
        return self.was_tight

    @property
    def was_tight(self) -> bool:
        """The same, by the account as it was last read."""
        return self._account.spare() < sum(self._account.kept.values())

    def is_overdrawn(self) -> bool:
        """Tell whether less is free than is kept at this moment, as when runs have orphans."""
        with self._measuring:
            self._read()
            return self._account.spare() < 0

    @contextmanager
    def taking(self, size: int, user: User, *own: str) -> Iterator[None]:
        """Hold room for what the block writes, or raise `StoreFullError` if none is `left`."""
        self.refresh(size)
        with self.holding(size, self._margin(size, user), *own):
            if held := self._held.get(user.name):
                self._held[user.name] = held[0] + size, held[1]
            yield

    @contextmanager
    def holding(self, size: int, margin: float, *own: str) -> Iterator[None]:
        """Do the same by the account as it was last read, leaving `margin`. This never blocks."""
        with self._giving:
            if self._left(size, margin, *own) < 0:
                self._expires = min(self._expires, time.monotonic())  # to see what is freed
                raise no_room_error(size)
            self._given += size
            self._under_way += size
        try:
            yield
        finally:
            with self._giving:
                self._under_way -= size

    def grant(self, run: Run, user: User, least: int, documents: int = 0) -> tuple[int, Change]:
        """Find room for all that a run may store, or failing that for the least.

        Args:
            run: A new run, or a queued one that wants more than it has been granted.
            user: Who is to leave their share free.
            least: The smallest grant that is of any use.
            documents: The bytes that are stored before the grant is committed.

        Returns:
            The grant, and the change that must be in the commit which records it.

        Raises:
            StoreFullError: There is no room for the least.
        """
        whole = replace(run, room_bytes=max(run.stored_bytes, least))
        size, wanted = documents + kept_bytes(whole), granted_bytes(whole)
        self.refresh(0)
        if not self._is_much(size):
            with suppress(StoreFullError), self.taking(size, user, run.id):
                return wanted, ({}, {}, [])
        last = self._runs.catalog.get(GRANTS_KEY)
        with self._measuring:
            self._read()
        # Only the excess is new to an owner who is charged for the run already.
        margin = self._margin(size, user, run.stored_bytes * (run.id in self._account.kept))
        left = self._left(documents, margin, run.id)
        smallest = replace(run, room_bytes=least)
        needed = kept_bytes(smallest)
        if run.started:  # whose finished steps' padding is in the store already
            needed = min(needed, _still_to_store(smallest, 0) + STEP_OVERHEAD)
        if left < needed:
            raise no_room_error(documents + needed)
        granted = wanted if left >= kept_bytes(whole) else least
        self._expires = time.monotonic()  # so that the next request sees this grant
        return granted, ({GRANTS_KEY: last.version if last else ABSENT}, {GRANTS_KEY: b""}, [])

    def _is_much(self, size: float) -> bool:
        return SHARES * size > self._account.spare()

    def _left(self, size: int, margin: float, *own: str) -> float:
        return self._account.spare(*own) - self._unseen - self._given - size - margin

    def _margin(self, size: int, user: User, charged: int = 0) -> float:
        """Return what a user must leave free. It is counted only if the store is nearly full."""
        most = LEFT_FREE * (self._account.used + self._given + size)
        if user.admin or self._left(size, most) >= 0:
            return 0.0
        with self._counting:
            held, expires = self._held.get(user.name, (0, -math.inf))
            if (began := time.monotonic()) > expires:
                held = sum(each.size for each in charges(self._runs, user.name))
                self._held[user.name] = held, trusted_until(began)
        return LEFT_FREE * max(held + size - charged, 0)

    def _measure(self) -> None:
        """Read the account. If that fails, the last one stands, so an outage refuses nothing.

        A thread waits for another's reading only if the last one is long out of date.
        """
        account, is_old = self._account, time.monotonic() > self._expires + _LONGEST_WAIT
        if (
            self._measuring.acquire(timeout=_LONGEST_WAIT)
            if is_old
            else self._measuring.acquire(blocking=False)
        ):
            try:
                with suppress(UnavailableError):
                    if self._account is account:
                        self._read()
            finally:
                self._measuring.release()

    def _read(self) -> None:
        with self._giving:
            given, under_way = self._given, self._under_way
        try:
            account = read_account(self._runs)
        finally:
            self._expires = time.monotonic() + MEASURE_SECONDS
        with self._giving:
            self._account, self._unseen, self._given = account, under_way, self._given - given


def trusted_until(began: float) -> float:
    """Return until when to trust a count of usage that has just ended."""
    now = time.monotonic()
    return now + max(RECOUNT_SECONDS, RECOUNT_REST * (now - began))
