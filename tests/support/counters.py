"""A counter in a catalog: the smallest workload that shows a lost or doubled commit."""

from skyfacet.catalog import ABSENT, Catalog, Entry
from skyfacet.state.backends import open_catalog


def increment(catalog: Catalog | str, times: int) -> list[int]:
    """Add one, so many times, and return the values that this caller wrote."""
    catalog = open_catalog(catalog) if isinstance(catalog, str) else catalog
    won: list[int] = []
    while len(won) < times:
        entry = catalog.get("counter") or Entry(b"0", ABSENT)
        value = int(entry.value) + 1
        if catalog.commit({"counter": entry.version}, {"counter": b"%d" % value}) is not None:
            won.append(value)
    return won
