"""The format of a catalog, by which code that cannot read it is kept from changing it."""

import json
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import suppress

from skyfacet.catalog import ABSENT, Catalog, Change, CommitGuard, Entry, is_nearly_full
from skyfacet.errors import BadInputError

FORMAT_VERSION = 7
"""The format that this code writes. Raise it with any change to a stored record or to a request,
even a new field, since the last version would drop that. `tests/state/test_format.py` checks this.

Formats 1 (748e812) and 2 (30df955) had no number in the catalog. Formats 2, 3 (111f88ec), 4
(61a1122a), 5 (513317c5) and 6 (6f4d27a4) are opened in place, and format 1 can only be copied: see
`upgrades`.
"""

_KEY = "format"
_CONVERTING = b"being converted from "
_SINCE_FORMAT_2 = {"observations/": "senders", "runs/": "workflow"}  # a field of each record


def require_known_format(catalog: Catalog) -> None:
    """Raise `BadInputError` unless this code can read the catalog. This changes nothing."""
    _require_known(catalog, catalog.get(_KEY))


def _require_known(catalog: Catalog, entry: Entry | None) -> None:
    if entry is None and is_format_1(catalog):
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
    while _is_earlier(entry := catalog.get(_KEY)):
        expect, put, delete = also()
        expect[_KEY], put[_KEY] = entry.version if entry else ABSENT, b"%d" % FORMAT_VERSION
        catalog.commit(expect, put, delete)


def has_earlier_format(catalog: Catalog) -> bool:
    return _is_earlier(catalog.get(_KEY))


def _is_earlier(entry: Entry | None) -> bool:
    return entry is None or (entry.value.isdigit() and int(entry.value) < FORMAT_VERSION)


class FormatFencedCatalog(CommitGuard):
    """A catalog that takes no commit once a later version has upgraded it.

    A process may be frozen through an upgrade, so each commit expects the format that it last saw.
    """

    def __init__(self, catalog: Catalog) -> None:
        super().__init__(catalog)
        self._known: int | None = None  # the version of the format's key

    def is_nearly_full(self, share_of_reserve: float) -> bool:
        return is_nearly_full(self._catalog, share_of_reserve)

    def commit(
        self, expect: Mapping[str, int], put: Mapping[str, bytes], delete: Iterable[str] = ()
    ) -> int | None:
        delete, known = list(delete), self._read_format() if self._known is None else self._known
        while (version := self._catalog.commit({**expect, _KEY: known}, put, delete)) is None:
            tried, known = known, self._read_format()
            if known == tried:
                break
        return version

    def _read_format(self) -> int:
        """Return the version of the format's key, or raise if this code must not write."""
        _require_known(self._catalog, entry := self._catalog.get(_KEY))
        self._known = known = entry.version if entry else ABSENT
        return known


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


def is_format_1(catalog: Catalog) -> bool:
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
