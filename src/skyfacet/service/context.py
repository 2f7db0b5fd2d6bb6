"""What the routes of one API process share: the backends, the budgets, and no state."""

import threading
from collections.abc import Callable
from contextlib import ExitStack
from functools import lru_cache, partial
from typing import Annotated, Any, TypeVar

from fastapi import Depends, Request

from skyfacet.catalog import Catalog
from skyfacet.service.allowances import Allowances
from skyfacet.service.children import ChildProcessPool
from skyfacet.service.fencing import FencedCatalog
from skyfacet.service.limits import Budget, Limits
from skyfacet.service.listing import RunListCache, SharedListing, observations_as_json
from skyfacet.state.backends import open_catalog
from skyfacet.state.deletion import Deletion
from skyfacet.state.identity import open_cluster_store
from skyfacet.state.models import Models
from skyfacet.state.observations import Observations
from skyfacet.state.pyramids import Pyramids
from skyfacet.state.quotas import StorageUsage, Usage
from skyfacet.state.records import Observation
from skyfacet.state.room import Room
from skyfacet.state.runs import Runs
from skyfacet.state.senders import DeclaredFiles, UnmergedDeclarations
from skyfacet.state.sources import WholeSource, whole_source
from skyfacet.state.users import User, Users
from skyfacet.state.versions import FormatFencedCatalog
from skyfacet.store import Store

T = TypeVar("T")

KEPT_SOURCES = 4
BYTE_SHARES = 2
"""All users' uploads together may hold this many times one user's; and so may downloads."""

SLOT_SHARES = 4
"""All users together may run this many times one user's plans, verifications and viewer's tiles."""

MAX_OPINIONS = 4
"""How many reads are made at once for other nodes, which have found damage."""

BackendUrls = tuple[str, str]
"""The URLs of the catalog and of the store."""


class Context:
    """The backends, limits and caches that the routes of one API process share."""

    def __init__(
        self, catalog: Catalog, store: Store, limits: Limits, urls: BackendUrls | None = None
    ) -> None:
        """Take the backends and the limits.

        Without the backends' `urls`, no child process can open them, so no work can be killed.
        """
        self._urls = urls
        self._children = ChildProcessPool(limits) if urls else None
        catalog = FormatFencedCatalog(catalog)
        self.catalog = catalog = FencedCatalog(catalog, Allowances(catalog, limits.history_bytes))
        self.store = store
        self.limits = limits
        self.observations = Observations(catalog, store, self._replay)
        self.models = Models(catalog, store)
        self.runs = Runs(catalog, store)
        self.listing = RunListCache(self.runs)
        self.observation_list = SharedListing(partial(observations_as_json, self.observations))
        self.users = Users(catalog)
        self.holdings = StorageUsage(catalog, store, limits.catalog_bytes)
        self.room = Room(self.runs)
        self.deletion = Deletion(catalog, store)
        brief = partial(Budget, wait_seconds=limits.wait_seconds, can_stop=False)
        self.uploads = brief("uploads", limits.upload_bytes, BYTE_SHARES)
        self.downloads = brief("downloads", limits.download_bytes, BYTE_SHARES)
        self.planning = Budget("planning", limits.plans, SLOT_SHARES, limits.wait_seconds)
        self.verifying = Budget("verifying", limits.verifications, SLOT_SHARES, limits.wait_seconds)
        self.viewing = brief("viewing", limits.views, SLOT_SHARES)
        self.confirming = brief("second opinions", MAX_OPINIONS, 2)
        self.writers: set[tuple[str, str]] = set()
        """Pairs of a user and an observation that they were lately found to own."""
        self.submitting: dict[str, threading.Lock] = {}
        """By user. It is held from the check of their quotas until their run is in the queue."""
        self.pyramids = Pyramids(store)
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

    def run_in_child_process(self, work: Callable[[], T], deadline: bool = True) -> T:
        """Do work whose cost the user chooses in a child process, and wait for its result.

        Call it from a budget's thread. The child is killed when the client disconnects, and at
        the `deadline`, so it must be safe to stop anywhere. `work` is pickled, and may refer to
        this context. It must not commit, because the child knows nothing of the request's fences.
        """
        return self._children.call(work, deadline) if self._children else work()

    def _replay(self, backlog: UnmergedDeclarations) -> DeclaredFiles:
        return self.run_in_child_process(partial(_replay_in_child, self, backlog))

    def __reduce__(self) -> tuple[Any, ...]:
        return _context_in_child, (self._urls, self.limits)

    def source(self, observation: Observation) -> WholeSource:
        """Return a reader of a sealed observation's chunks.

        The last few are cached, because a sealed observation never changes and its table is large.
        """
        source = self._sources.get(observation.id)
        if source is None:
            source = whole_source(self.store, observation)
            self._sources = dict([*self._sources.items(), (observation.id, source)][-KEPT_SOURCES:])
        return source


def _replay_in_child(context: Context, backlog: UnmergedDeclarations) -> DeclaredFiles:
    return backlog.replay(context.store)


@lru_cache(maxsize=1)
def _context_in_child(urls: BackendUrls, limits: Limits) -> Context:
    catalog = open_catalog(urls[0])
    return Context(catalog, open_cluster_store(urls[1], catalog), limits)


async def _context(request: Request) -> Context:
    return request.app.state.context


Shared = Annotated[Context, Depends(_context)]
