"""The format of a catalog, by which code that cannot read it is kept from changing it."""

import json
from contextlib import suppress

from skyfacet.catalog import ABSENT, Catalog
from skyfacet.errors import BadInputError

FORMAT_VERSION = 3
"""The format that this code writes. Raise it with any change that the last version would misread.

Formats 1 and 2 had no number in the catalog. Format 2 is read as it is, and format 1 is refused.
"""

_KEY = "format"
_SINCE_FORMAT_2 = {"observations/": "senders", "runs/": "workflow"}  # a field of each record


def require_known_format(catalog: Catalog) -> None:
    """Raise `BadInputError` unless this code can read the catalog. This changes nothing."""
    entry = catalog.get(_KEY)
    if entry is None and _is_format_1(catalog):
        raise BadInputError(
            "These data were stored by an earlier version of Skyfacet, and are unchanged: "
            "read them with that version, and give this one a new home or catalog."
        )
    if entry and entry.value.isdigit() and int(entry.value) > FORMAT_VERSION:
        raise BadInputError(
            "These data were stored by a later version of Skyfacet: upgrade this one."
        )


def record_format(catalog: Catalog) -> None:
    """Give a catalog that this code can read, and that has no format number, the present one."""
    if catalog.get(_KEY) is None:
        catalog.commit({_KEY: ABSENT}, {_KEY: str(FORMAT_VERSION).encode()})


def _is_format_1(catalog: Catalog) -> bool:
    """Return whether there are records of format 1, and none of format 2 to be stranded."""
    found = False
    for prefix, field in _SINCE_FORMAT_2.items():
        for key in catalog.versions(prefix):
            with suppress(ValueError):  # a damaged record says nothing
                entry = catalog.get(key)
                if entry and isinstance(record := json.loads(entry.value), dict):
                    if field in record:
                        return False
                    found |= "owner" in record
    return found
