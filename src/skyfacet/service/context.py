"""What the routes of one API process share: the backends, the budgets, and no state."""

from collections.abc import Callable
from functools import lru_cache, partial
from typing import Annotated, Any, TypeVar

from fastapi import Depends, Request

from skyfacet.admission.context import AdmissionContext
from skyfacet.catalog import Catalog
from skyfacet.service.access.fencing import FencedCatalog
from skyfacet.service.limits import Budget, Limits
from skyfacet.service.limits.allowances import Allowances
from skyfacet.service.limits.children import ChildProcessPool
from skyfacet.service.listing import Listing
from skyfacet.state.backends import open_catalog
from skyfacet.state.cluster.identity import open_cluster_store
from skyfacet.state.cluster.versions import FormatFencedCatalog
from skyfacet.state.images.pyramids import Pyramids
from skyfacet.state.upkeep.deletion import Deletion
from skyfacet.store import Store

T = TypeVar("T")

BYTE_SHARES = 2
"""All users' uploads together may hold this many times one user's; and so may downloads."""

SLOT_SHARES = 4
"""All users together may run this many times one user's plans, verifications and viewer's tiles."""

MAX_OPINIONS = 4
"""How many reads are made at once for other nodes, which have found damage."""

BackendUrls = tuple[str, str]
"""The URLs of the catalog and of the store."""


class Context(AdmissionContext):
    """The backends, limits and caches that the routes of one API process share."""

    catalog: FencedCatalog
    limits: Limits

    def __init__(
        self,
        catalog: Catalog,
        store: Store,
        limits: Limits,
        urls: BackendUrls | None = None,
        has_engine: Callable[[], bool] = lambda: True,
    ) -> None:
        """Take the backends and the limits.

        Without the backends' `urls`, no child process can open them, so no work can be killed.
        """
        self._urls = urls
        self._children = ChildProcessPool(limits) if urls else None
        catalog = FormatFencedCatalog(catalog)
        catalog = FencedCatalog(catalog, Allowances(catalog, limits.history_bytes))
        super().__init__(catalog, store, limits)
        self.listing = Listing(self.runs, self.index, has_engine)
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
        self.pyramids = Pyramids(store)

    def require_may_commit(self) -> None:
        self.catalog.admit()

    def run_in_child_process(self, work: Callable[[], T], deadline: bool = True) -> T:
        """Do work whose cost the user chooses in a child process, and wait for its result.

        Call it from a budget's thread. The child is killed when the client disconnects, and at
        the `deadline`, so it must be safe to stop anywhere. `work` is pickled, and may refer to
        this context. It must not commit, because the child knows nothing of the request's fences.
        """
        return self._children.call(work, deadline) if self._children else work()

    def __reduce__(self) -> tuple[Any, ...]:
        return _context_in_child, (self._urls, self.limits)


@lru_cache(maxsize=1)
def _context_in_child(urls: BackendUrls, limits: Limits) -> Context:
    catalog = open_catalog(urls[0])
    return Context(catalog, open_cluster_store(urls[1], catalog), limits)


async def _context(request: Request) -> Context:
    return request.app.state.context


Shared = Annotated[Context, Depends(_context)]
