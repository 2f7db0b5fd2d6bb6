"""The one account of the store's room, whatever the users' quotas are. See journal/one-account.md.

Each queued run has been granted room for its results and scratch, and what it has yet to fill is
kept for it. The rest of the free space is spare. Uploads, new runs, checkpoints and runs that
outgrow their grant all take only spare room. A user who is no admin must also leave spare a share
of what they store, so whoever has most is stopped first.
"""

import math
import threading
import time
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field, replace
from functools import cached_property

from skyfacet.catalog import ABSENT, Change
from skyfacet.errors import NotFoundError, StoreFullError, UnavailableError, UnreadableError
from skyfacet.state.cluster.users import CLUSTER, User
from skyfacet.state.index import Index
from skyfacet.state.records import Run
from skyfacet.state.runs import ACTIVE, Runs
from skyfacet.state.space.grants import STEP_OVERHEAD, granted_bytes, kept_bytes, still_to_store

LEFT_FREE = 1 / 16
"""The bytes that a user must leave free for others, for each that they store."""

MEASURE_SECONDS = 10.0
"""How long the account is trusted, unless this process has given away its share of the room."""

RECOUNT_SECONDS = 2.0
RECOUNT_REST = 20.0
"""A count of usage is trusted for this many times as long as it took, or for `RECOUNT_SECONDS`."""

SHARES = 256
"""A process's share is one of so many, since all the others may be giving room away as well."""

GRANTS_KEY = "grants"
"""Rewritten with each grant that passes a process's share, so that of two at once, one loses."""

RETRY_SECONDS = 5.0
_LONGEST_WAIT = 2.0  # seconds, for another thread's measurement


@dataclass(frozen=True)
class Account:
    """The store's room at one moment, in bytes."""

    free: float = math.inf
    used: int = 0
    kept: Mapping[str, int] = field(default_factory=dict)  # by the id of each queued run

    def spare(self, *own: str) -> float:
        """Return the room that is free, and is kept for no run but these."""
        return self.free - self.all_kept + sum(self.kept.get(id, 0) for id in set(own))

    @cached_property
    def all_kept(self) -> int:
        return sum(self.kept.values())


def read_account(runs: Runs, index: Index | None = None) -> Account:
    """Ask the store for its free space, and the catalog for what is kept."""
    # The queue is read first, so what is written meanwhile counts twice, and is not missed.
    index = index or Index(runs)
    queue = index.view(of_queue=True).queue()
    kept = {id: row.kept_bytes for id, row in queue.items()}
    health = runs.store.health()
    if health.free_bytes is not None:
        free, used = health.free_bytes, health.used_bytes or 0
    elif health.capacity_bytes is not None:
        used = index.view().measured()["filled"]
        free = health.capacity_bytes - used
    else:
        return Account()
    for id in (id for id, row in queue.items() if row.has_lent):  # whose step may have ended since
        with suppress(NotFoundError, UnreadableError):
            if (now := runs.get(id)).state in ACTIVE:
                kept[id] = max(kept[id], kept_bytes(now))
    return Account(free, used, kept)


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
        self._runs, self._index = runs, Index(runs)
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
        return self.left(max(still_to_store(run, held), least), CLUSTER, run.id)

    def is_tight(self) -> bool:
        """Tell whether less is spare than is kept, so that the runs' orphans could matter."""
        self.refresh(self._account.all_kept / SHARES)
        return self.was_tight

    @property
    def was_tight(self) -> bool:
        """The same, by the account as it was last read."""
        return self._account.spare() < self._account.all_kept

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
            needed = min(needed, still_to_store(smallest, 0) + STEP_OVERHEAD)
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
                held = self._index.view().measured(user.name)["store"]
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
            account = read_account(self._runs, self._index)
        finally:
            self._expires = time.monotonic() + MEASURE_SECONDS
        with self._giving:
            self._account, self._unseen, self._given = account, under_way, self._given - given


def trusted_until(began: float) -> float:
    """Return until when to trust a count of usage that has just ended."""
    now = time.monotonic()
    return now + max(RECOUNT_SECONDS, RECOUNT_REST * (now - began))
