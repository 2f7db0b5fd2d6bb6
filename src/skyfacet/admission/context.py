"""The backends and accounts against which a request is checked and planned."""

import threading
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial
from typing import TypeVar

from skyfacet.catalog import Catalog
from skyfacet.state.chunks.sources import WholeSource, whole_source
from skyfacet.state.cluster.users import User, Users
from skyfacet.state.images.models import Models
from skyfacet.state.index import Index
from skyfacet.state.observations import Observations
from skyfacet.state.observations.senders import DeclaredFiles, UnmergedDeclarations
from skyfacet.state.records import Observation
from skyfacet.state.runs import Runs
from skyfacet.state.space.quotas import StorageUsage, Usage
from skyfacet.state.space.room import Room
from skyfacet.store import Store

T = TypeVar("T")

KEPT_SOURCES = 4


@dataclass(frozen=True, kw_only=True)
class AdmissionLimits:
    """The limits by which a run or an upload is refused, whichever process is asked."""

    catalog_bytes: int = 100 * 2**20  # of one user's records: 40 users fill half of etcd's 8 GiB
    queued_runs: int = 5000  # in the whole cluster, running ones included


class AdmissionContext:
    """What an API, or a worker that plans a queued run, knows of the catalog and the store."""

    def __init__(self, catalog: Catalog, store: Store, limits: AdmissionLimits) -> None:
        self.catalog = catalog
        self.store = store
        self.limits = limits
        self.observations = Observations(catalog, store, self._replay)
        self.models = Models(catalog, store)
        self.runs = Runs(catalog, store)
        self.index = Index(self.runs)
        self.users = Users(catalog)
        self.holdings = StorageUsage(catalog, store, limits.catalog_bytes)
        self.room = Room(self.runs)
        self.submitting: dict[str, threading.Lock] = {}
        """By user. It is held from the check of their quotas until their run is in the queue."""
        self._sources: dict[str, WholeSource] = {}

    def require_room(
        self, user: User, wanted: Usage, writing: ExitStack, afresh: bool = True
    ) -> None:
        """Raise `ForbiddenError` or `StoreFullError`, unless the user may upload this much more.

        Its room and quota are held until `writing` ends. See `StorageUsage.require_quota`.
        """
        with ExitStack() as both:
            self.holdings.require_quota(user, wanted, afresh, both)
            if wanted.store:
                both.enter_context(self.room.taking(wanted.store, user))
            writing.push(both.pop_all())

    def require_may_commit(self) -> None:
        """Raise if the request's sender has gone, or may no longer write. Only an API has one."""

    def run_in_child_process(self, work: Callable[[], T], deadline: bool = True) -> T:
        """Do work whose cost the user chooses. Only an API has child processes to do it in."""
        return work()

    def _replay(self, backlog: UnmergedDeclarations) -> DeclaredFiles:
        return self.run_in_child_process(partial(_replay_in_child, self, backlog))

    def source(self, observation: Observation) -> WholeSource:
        """Return a reader of a sealed observation's chunks.

        The last few are cached, because a sealed observation never changes and its table is large.
        """
        source = self._sources.get(observation.id)
        if source is None:
            source = whole_source(self.store, observation)
            self._sources = dict([*self._sources.items(), (observation.id, source)][-KEPT_SOURCES:])
        return source


def _replay_in_child(context: AdmissionContext, backlog: UnmergedDeclarations) -> DeclaredFiles:
    return backlog.replay(context.store)
