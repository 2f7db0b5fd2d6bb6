"""The expiry of fences, which needs no two clocks to agree. See `service.access.fencing`.

A fence is a version of the catalog, and versions only rise. One key is regularly rewritten with a
list of its own last few versions, and every fence below the first of those has expired. Any node
takes that step, so the count goes on whoever leads, and a node that dies takes little of it along.
A clock that runs fast can only have commands refused, and those are sent again.
"""

import time

from skyfacet.catalog import ABSENT, Catalog, Entry

EXPIRY_KEY = "fence-ages"

STEPS, STEP_SECONDS = 6, 10.0
"""A fence is good for this many whole steps, and expires with the next."""

WATCH_SECONDS = 2.0


class FenceWatch:
    """One node's part in ageing the fences. Call `look` every `WATCH_SECONDS`."""

    def __init__(self, catalog: Catalog) -> None:
        self._catalog = catalog
        self._seen: tuple[Entry | None, float] | None = None  # and when it was first seen

    def look(self) -> None:
        """Take the next step, if this node has seen nobody take one for long enough."""
        entry = self._catalog.get(EXPIRY_KEY)
        if self._seen is None or self._seen[0] != entry:
            self._seen = entry, time.monotonic()
        elif time.monotonic() - self._seen[1] >= STEP_SECONDS:
            age_fences(self._catalog, entry)


def age_fences(catalog: Catalog, expiry: Entry | None) -> None:
    """Make every fence a step older, unless `EXPIRY_KEY` has changed since it was `expiry`."""
    version = expiry.version if expiry else ABSENT
    latest = [*_versions_in(expiry), version][-STEPS:]
    catalog.commit({EXPIRY_KEY: version}, {EXPIRY_KEY: " ".join(map(str, latest)).encode()})


def has_expired(fence: int, expiry: Entry | None) -> bool:
    """Tell whether a fence has expired, given the catalog's entry for `EXPIRY_KEY`."""
    return fence <= _versions_in(expiry)[0]


def _versions_in(expiry: Entry | None) -> list[int]:
    # A catalog that has been copied into another keeps its values, but its versions start afresh.
    return [min(int(each), expiry.version) for each in expiry.value.split()] if expiry else [ABSENT]
