"""Tests of the store as this machine sees it, to be compared with what others see."""

from skyfacet.errors import SkyfacetError, UnavailableError
from skyfacet.store import Ref, Store, checksum, find_damage, read, write

_CONTENTS = bytes(range(256)) * 1024


def probe_store(store: Store, node: str) -> str:
    """Write an object and read it back. Return what went wrong, or an empty string.

    A node always writes the same bytes under the same key, so nothing needs to be deleted.
    """
    try:
        read(store, write(store, f"probes/{checksum(node.encode())}", _CONTENTS))
    except SkyfacetError as error:
        return str(error)
    return ""


def is_damaged(store: Store, ref: Ref) -> bool | None:
    """Return whether an object is lost or damaged, or None if the store does not answer."""
    try:
        return any(find_damage(store, [ref]))
    except UnavailableError:
        return None
