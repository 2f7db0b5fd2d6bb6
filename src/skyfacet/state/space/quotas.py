"""How much a user may store. Several processes may check at once, so a quota is not exact."""

import operator
import threading
import time
from contextlib import ExitStack
from dataclasses import astuple, dataclass, field

from skyfacet.catalog import Catalog
from skyfacet.errors import ForbiddenError, UnavailableError
from skyfacet.state.cluster.users import User
from skyfacet.state.index import Index
from skyfacet.state.runs import Runs
from skyfacet.state.space.room import trusted_until
from skyfacet.store import Store

MAX_RECEIPT_SHARES = 20
"""The most shares of the catalog that one run's receipts may take, which is a quarter of etcd.
Regrouping 400 TB needs about eight."""

_HELD = "The rest of your quota is held for your other requests, which are under way."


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
    under_way: dict[object, Usage] = field(default_factory=dict)  # which no count may see yet
    expires: float = 0.0
    lock: threading.Lock = field(default_factory=threading.Lock)


class StorageUsage:
    """The storage that each owner uses, by the index."""

    def __init__(self, catalog: Catalog, store: Store, catalog_share: int) -> None:
        """Take the backends, and the bytes of catalog records that a user who is no
        admin may have.
        """
        self._index = Index(Runs(catalog, store))
        self._catalog_share = catalog_share
        self._accounts: dict[str, _CachedUsage] = {}

    def count(self, only: str | None = None, stored: bool = True) -> dict[str, Usage]:
        """Count the storage used by each owner, or by `only` one.

        Without `stored`, it leaves out the chunks and tiles of what is still being uploaded.
        """
        view = self._index.view()
        owners = (owner for owner in view.totals if only in (None, owner))
        totals = {owner: (view.measured if stored else view.total)(owner) for owner in owners}
        return {
            owner: Usage(each["store"], each["catalog"], each["receipts"])
            for owner, each in totals.items()
        }

    def require_quota(
        self, user: User, wanted: Usage, afresh: bool = True, writing: ExitStack | None = None
    ) -> None:
        """Raise unless the user may store this much more. It is held until `writing` ends.

        A recent count is used for the catalog's share, and unless `afresh` also for the user's
        quota. Nothing is refused without a new count. Data of a user with no quota cost no read.

        Raises:
            ForbiddenError: It does not fit.
            UnavailableError: That depends on the user's requests that are under way.
        """
        has_quota = user.max_bytes is not None
        if not has_quota and (user.admin or not wanted.catalog):
            return
        account = self._accounts.setdefault(user.name, _CachedUsage())
        with account.lock:  # so that a user's many requests cause one count at a time
            stale = time.monotonic() > account.expires or (afresh and has_quota)
            if stale or self._refusal(user, account.usage, wanted):
                counted = self._recount(user, account, has_quota)
                if sentence := self._refusal(user, counted, wanted):
                    raise ForbiddenError(sentence)
            if self._refusal(user, account.usage, wanted):
                raise UnavailableError(_HELD)
            account.usage += wanted
            if writing:
                account.under_way[request := object()] = wanted
                writing.callback(account.under_way.pop, request)

    def _recount(self, user: User, account: _CachedUsage, stored: bool) -> Usage:
        """Bring an account up to date, and return the part of it that is committed."""
        began, under_way = time.monotonic(), account.under_way.copy().values()
        counted = self.count(user.name, stored).get(user.name, Usage())
        account.usage, account.expires = sum(under_way, counted), trusted_until(began)
        return counted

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
