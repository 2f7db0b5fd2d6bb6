"""Intents, by which objects are found whose request never committed the record that names them.

A request cannot delete those itself, since a commit that got no answer may yet happen. So:

    request                                       sweeper, once the intent has long been idle
    1. writes `intents/FOLDER`                    1. writes `deleted/FOLDER`, expecting the intent
    2. stores its objects directly in FOLDER      2. deletes the objects
    3. writes its record and deletes the intent   3. deletes the intent

Both of the request's commits expect that neither the record nor `deleted/FOLDER` exists. So either
the record is committed or the objects are deleted, and never both, however slow anyone is.
A request that froze before step 2 stores its objects after that sweep. It finds `deleted/FOLDER`,
and then has the folder emptied again.
"""

from collections.abc import Iterable, Mapping

from skyfacet.catalog import ABSENT, Catalog
from skyfacet.store import Store, delete_many

_PREFIX = "intents/"


def intent_key(place: str) -> str:
    return _PREFIX + place


def abandon_late_objects(catalog: Catalog, intents: Iterable[str]) -> None:
    """Put in the trash each folder whose deletion has overtaken a request with these intents."""
    for place in (key.removeprefix(_PREFIX) for key in intents):
        if catalog.get(f"deleted/{place}"):
            catalog.commit({f"trash/{place}": ABSENT}, {f"trash/{place}": b""})


def collect_idle_intents(catalog: Catalog, store: Store, seen: Mapping[str, int]) -> dict[str, int]:
    """Sweep after the intents that have not changed since an earlier call returned `seen`.

    Returns what to pass next.
    """
    for key, version in sorted(catalog.versions(_PREFIX).items() & seen.items()):
        place = key.removeprefix(_PREFIX)
        objects = list(store.keys(place))
        # Chunks and results lie deeper. They show that the record was committed, and that the
        # catalog has since gone back to a backup. They may be the only trace of newer data.
        if not any("/" in each.removeprefix(place) for each in objects):
            if catalog.commit({key: version}, {f"deleted/{place}": b""}) is None:
                continue
            delete_many(store, objects)
        catalog.commit({key: version}, {}, [key])
    return catalog.versions(_PREFIX)
