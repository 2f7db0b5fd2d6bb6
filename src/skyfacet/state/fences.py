"""The expiry of fences, which needs no two clocks to agree. `service.fencing` has the protocol.

A fence is a version of the catalog, and versions only rise. The leader regularly rewrites one key
with the version that the key itself had a while ago. Every fence below that has expired.
"""

from skyfacet.catalog import ABSENT, Catalog, Entry

EXPIRY_KEY = "expired-fences"

FENCE_SECONDS = 60.0
"""A fence is good for at least this long, and while one node leads, for at most twice as long."""


def expire_fences(catalog: Catalog, seen: int) -> int:
    """Expire the fences from before the call that returned `seen`. Return what to pass next.

    The first call passes `ABSENT`. If another process has rewritten the key, nothing expires.
    """
    version = catalog.commit({EXPIRY_KEY: seen}, {EXPIRY_KEY: b"%d" % seen})
    return version or catalog.versions(EXPIRY_KEY).get(EXPIRY_KEY, ABSENT)


def has_expired(fence: int, expiry: Entry | None) -> bool:
    """Tell whether a fence has expired, given the catalog's entry for `EXPIRY_KEY`."""
    # A catalog that has been copied into another keeps its values, but its versions start afresh.
    return fence <= (min(int(expiry.value), expiry.version) if expiry else ABSENT)
