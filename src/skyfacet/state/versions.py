"""The format of a catalog, by which code that cannot read it is kept from changing it."""

import json
from collections.abc import Callable, Iterator
from contextlib import suppress

from skyfacet.catalog import ABSENT, Catalog, Change
from skyfacet.errors import BadInputError

FORMAT_VERSION = 4
"""The format that this code writes. Raise it with any change that the last version would misread,
and with any change to the steps of a run that cleans or solves, or to the classes of their results.

Formats 1 (748e812) and 2 (30df955) had no number in the catalog. Formats 2 and 3 (111f88ec) are
opened in place: see `migration`. Format 1 is refused, and can be copied: see `conversion`.
"""

_KEY = "format"
_CONVERTING = b"being converted from "
_SINCE_FORMAT_2 = {"observations/": "senders", "runs/": "workflow"}  # a field of each record


def require_known_format(catalog: Catalog) -> None:
    """Raise `BadInputError` unless this code can read the catalog. This changes nothing."""
    entry = catalog.get(_KEY)
    if entry is None and _is_format_1(catalog):
        raise BadInputError(
            "These data were stored by an earlier version of Skyfacet, and are unchanged: "
            "copy them to a new home or catalog with `skyfacet site convert`."
        )
    if entry and entry.value.startswith(_CONVERTING):
        raise BadInputError(
            "These data are partly converted: let `skyfacet site convert` finish, or repeat it."
        )
    if entry and entry.value.isdigit() and int(entry.value) > FORMAT_VERSION:
        raise BadInputError(
            "These data were stored by a later version of Skyfacet: upgrade this one."
        )


def record_format(catalog: Catalog, also: Callable[[], Change]) -> None:
    """Give a catalog of an earlier format the present number, so that earlier code refuses it.

    `also` is called before each try, and gives a change that belongs in the same commit.
    """
    while (entry := catalog.get(_KEY)) is None or (
        entry.value.isdigit() and int(entry.value) < FORMAT_VERSION
    ):
        expect, put, delete = also()
        expect[_KEY], put[_KEY] = entry.version if entry else ABSENT, b"%d" % FORMAT_VERSION
        catalog.commit(expect, put, delete)


def begin_conversion(catalog: Catalog, source: str) -> None:
    catalog.commit({}, {_KEY: _CONVERTING + source.encode()})


def is_being_converted(catalog: Catalog, source: str) -> bool:
    entry = catalog.get(_KEY)
    return entry is not None and entry.value == _CONVERTING + source.encode()


def end_conversion(catalog: Catalog) -> None:
    catalog.commit({}, {_KEY: str(FORMAT_VERSION).encode()})


def keys_of_format_1(catalog: Catalog) -> Iterator[str]:
    """Yield the keys of the observations, and then of the runs, whose records have format 1."""
    return (key for key, is_later in _formats(catalog) if not is_later)


def _is_format_1(catalog: Catalog) -> bool:
    """Return whether there are records of format 1, and none of format 2 to be stranded."""
    found = False
    for _, is_later in _formats(catalog):
        if is_later:
            return False
        found = True
    return found


def _formats(catalog: Catalog) -> Iterator[tuple[str, bool]]:
    """Yield the key of each observation and run, and whether its format is later than 1."""
    for prefix, field in _SINCE_FORMAT_2.items():
        for key in catalog.versions(prefix):
            with suppress(ValueError):  # a damaged record says nothing
                record = json.loads(entry.value) if (entry := catalog.get(key)) else None
                if isinstance(record, dict) and record.keys() & {field, "owner"}:
                    yield key, field in record
