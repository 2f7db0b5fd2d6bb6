"""What the routes of one API process share: the backends, the budgets, and no state."""

from typing import Annotated

from fastapi import Depends, Request

from skyfacet.service.limits import Budget, Limits
from skyfacet.service.listing import Listing
from skyfacet.service.quotas import Holdings
from skyfacet.storage.catalog import Catalog
from skyfacet.storage.deletion import Deletion
from skyfacet.storage.models import Models
from skyfacet.storage.observations import Observations
from skyfacet.storage.pyramids import Pyramids
from skyfacet.storage.records import Observation
from skyfacet.storage.runs import Runs
from skyfacet.storage.sources import WholeSource, whole_source
from skyfacet.storage.store import Store
from skyfacet.storage.users import Users

KEPT_SOURCES = 4


class Context:
    def __init__(self, catalog: Catalog, store: Store, limits: Limits) -> None:
        self.catalog = catalog
        self.store = store
        self.limits = limits
        self.observations = Observations(catalog, store)
        self.models = Models(catalog, store)
        self.runs = Runs(catalog, store)
        self.listing = Listing(self.runs)
        self.users = Users(catalog)
        self.holdings = Holdings(catalog, store)
        self.deletion = Deletion(catalog, store)
        self.uploads = Budget("uploads", limits.upload_bytes, limits.wait_seconds)
        self.downloads = Budget("downloads", limits.download_bytes, limits.wait_seconds)
        self.planning = Budget("planning", limits.plans, limits.wait_seconds)
        self.verifying = Budget("verifying", limits.verifications, limits.wait_seconds)
        self.viewing = Budget("viewing", limits.views, limits.wait_seconds)
        self.pyramids = Pyramids(store)
        self._sources: dict[str, WholeSource] = {}

    def source(self, observation: Observation) -> WholeSource:
        """The last few are kept: a sealed observation never changes, and its table is large."""
        source = self._sources.get(observation.id)
        if source is None:
            source = whole_source(self.store, observation)
            self._sources = dict([*self._sources.items(), (observation.id, source)][-KEPT_SOURCES:])
        return source


async def _context(request: Request) -> Context:
    return request.app.state.context


Shared = Annotated[Context, Depends(_context)]
