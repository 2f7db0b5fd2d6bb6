"""How much a user may queue and store. Several nodes may check at once, so a quota is not exact."""

import operator
import threading
import time
from collections import defaultdict
from collections.abc import Collection
from dataclasses import astuple, dataclass, field
from functools import partial

from skyfacet.api.schemas import BusyError
from skyfacet.catalog import Catalog
from skyfacet.errors import ForbiddenError
from skyfacet.state.models import Models
from skyfacet.state.observations import Observations
from skyfacet.state.records import QueueEntry, Run, encode
from skyfacet.state.room import StoreRoom
from skyfacet.state.runs import Runs
from skyfacet.state.senders import RECORD_BYTES
from skyfacet.state.users import CLUSTER, User
from skyfacet.store import Store

QUEUE_RETRY_SECONDS = 5.0
RECOUNT_SECONDS = 2.0
RECOUNT_REST = 20.0
"""A count of usage is trusted for this many times as long as it took, or for `RECOUNT_SECONDS`."""

RECORD_OVERHEAD = 500
"""Bytes that a record is charged beyond its value, for its keys and for the catalog's index."""

RECEIPT_BYTES = 1000
"""What a receipt counts for, with that overhead."""

MAX_RECEIPT_SHARES = 20
"""The most shares of the catalog that one run's receipts may take, which is a quarter of etcd.
Regrouping 400 TB needs about eight."""


def require_queue_space(queue: Collection[QueueEntry], most: int, user: User) -> None:
    """Raise `BusyError` if the user has queued too many runs, or the queue is full.

    A user with nothing queued is let into a full queue, or a few could shut out the rest.
    """
    own = sum(ticket.owner == user.name for ticket in queue)
    if user.max_runs is not None and own >= user.max_runs:
        sentence = f"You may queue {user.max_runs} runs at once: submit this one later."
        raise BusyError(sentence, QUEUE_RETRY_SECONDS)
    if len(queue) >= most and (own or user is CLUSTER):
        raise BusyError("The queue is full: submit the run again later.", QUEUE_RETRY_SECONDS)


def record_bytes(record: object) -> int:
    """Return the bytes that a record of the catalog counts for against its owner's quota."""
    return len(encode(record)) + RECORD_OVERHEAD


def steps_bytes(run: Run, count: int) -> int:
    """Return what so many other steps of a run count for, each like its latest."""
    return count * len(encode(run.step))


def receipt_bytes(run: Run) -> int:
    return run.receipts * RECEIPT_BYTES


@dataclass(frozen=True)
class Usage:
    """Bytes in the store and in the catalog, which an owner holds or asks for."""

    store: int = 0
    catalog: int = 0
    receipts: int = 0  # in the catalog too, but they hold back only runs that would add to them

    @property
    def total(self) -> int:
        return self.store + self.catalog + self.receipts

    def __add__(self, other: "Usage") -> "Usage":
        return Usage(*map(operator.add, astuple(self), astuple(other)))


@dataclass
class _CachedUsage:
    """One user's last counted usage of storage, plus what this process has admitted since."""

    usage: Usage = Usage()
    expires: float = 0.0
    lock: threading.Lock = field(default_factory=threading.Lock)


class StorageUsage:
    """The storage that each owner uses, counted from the records so that no total can drift."""

    def __init__(self, catalog: Catalog, store: Store, catalog_share: int) -> None:
        """Take the backends, and the bytes of catalog records that a user who is no
        admin may have.
        """
        self._observations = Observations(catalog, store)
        self._models = Models(catalog, store)
        self._runs = Runs(catalog, store)
        self._catalog_share = catalog_share
        self._accounts: dict[str, _CachedUsage] = {}
        self._in_store: dict[str, _CachedUsage] = {}  # counted only while it is nearly full
        self._room = StoreRoom(self._runs)

    def count(self, only: str | None = None, stored: bool = True) -> dict[str, Usage]:
        """Count the storage used by each owner, or by `only` one.

        Without `stored`, just records are counted.
        """
        usage = defaultdict[str, Usage](Usage)
        for each in self._observations.all():
            if only in (None, each.owner):
                size = self._observations.stored_bytes(each) if stored else 0
                usage[each.owner] += Usage(size, record_bytes(each) + each.senders * RECORD_BYTES)
        models, uploads = self._models.all(), self._models.uploads()
        for model, claim in self._models.claims().items():
            if only in (None, claim.owner):
                _, image = models.get(model, (claim, None))
                size = sum(tile.size for tile in set(image.tiles) if tile) if image else 0
                if stored and model in uploads:
                    size = max(size, self._models.uploaded_bytes(model))
                usage[claim.owner] += Usage(size, record_bytes(image))
        kept = self._runs.kept_bytes() if stored else {}
        for run in self._runs.without_earlier_steps():
            if only in (None, run.owner):
                earlier = run.agenda.step_number - bool(run.step.manifest)
                records = record_bytes(run) + steps_bytes(run, earlier)
                size = max(run.stored_bytes, kept.get(run.id, 0))
                usage[run.owner] += Usage(size, records, receipt_bytes(run))
        return dict(usage)

    def require_room(
        self,
        user: User,
        wanted: Usage,
        afresh: bool = True,
        to_write: int | None = None,
        ingest: str = "",
    ) -> None:
        """Raise `ForbiddenError` or `StoreFullError`, unless the user may store this much more.

        A recent count is used for the catalog's share, and unless `afresh` also for the user's
        quota. Give `to_write` if the store needs other room than a quota is charged for, and
        the name of the `ingest` for an upload.
        """
        self._require_quota(user, wanted, afresh)
        if size := wanted.store if to_write is None else to_write:
            held = None if user.admin else partial(self._stored_bytes, user, size)
            self._room.require(size, held, ingest)

    def _require_quota(self, user: User, wanted: Usage, afresh: bool) -> None:
        """Nothing is refused without a new count. Data of a user with no quota cost no read."""
        has_quota = user.max_bytes is not None
        if not has_quota and (user.admin or not wanted.catalog):
            return
        account = self._accounts.setdefault(user.name, _CachedUsage())
        with account.lock:  # so that a user's many requests cause one count at a time
            stale = time.monotonic() > account.expires or (afresh and has_quota)
            if stale or self._refusal(user, account.usage, wanted):
                self._recount(user, account, has_quota)
            if sentence := self._refusal(user, account.usage, wanted):
                raise ForbiddenError(sentence)
            account.usage += wanted

    def _stored_bytes(self, user: User, size: int) -> int:
        """Return what a user stores, and count `size` more until the next count."""
        account = self._in_store.setdefault(user.name, _CachedUsage())
        with account.lock:
            if time.monotonic() > account.expires:
                self._recount(user, account, stored=True)
            account.usage += Usage(size)
            return account.usage.store - size

    def _recount(self, user: User, account: _CachedUsage, stored: bool) -> None:
        began = time.monotonic()
        account.usage = self.count(user.name, stored).get(user.name, Usage())
        now = time.monotonic()
        account.expires = now + max(RECOUNT_SECONDS, RECOUNT_REST * (now - began))

    def _refusal(self, user: User, held: Usage, wanted: Usage) -> str | None:
        if user.max_bytes is not None and held.total + wanted.total > user.max_bytes:
            return (
                f"You store {held.total:,} bytes of the {user.max_bytes:,} that you may, which "
                "leaves no room for this: use `skyfacet delete`, or ask an admin for more."
            )
        if user.admin:
            return None
        if wanted.receipts > MAX_RECEIPT_SHARES * self._catalog_share:
            return (
                f"This run's receipts would take {wanted.receipts:,} bytes of the catalog: "
                "give it less data, or ask an admin to submit it."
            )
        # One run's receipts may pass the share, or the largest observations could not be used.
        taken = held.catalog + (held.receipts if wanted.receipts else 0)
        if wanted.catalog and taken + wanted.catalog > self._catalog_share:
            old = "an old predict or regrouping" if taken > 2 * held.catalog else "old ones"
            return (
                f"The records of your runs, observations and models take {taken:,} bytes, "
                f"which is your share of the catalog: remove {old} with `skyfacet delete`."
            )
        return None
