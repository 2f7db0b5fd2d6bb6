"""Tests of the store as this machine sees it, to be compared with what others see."""

import secrets

from skyfacet.errors import SkyfacetError, UnavailableError
from skyfacet.store import Ref, Store, certain_damage_to, checksum, read, write, write_new

_CONTENTS = bytes(range(256)) * 1024


def probe_store(store: Store, node: str, size: int = 0) -> str:
    """Write an object and read it back. Return what went wrong, or an empty string.

    A node always writes the same bytes under the same key, so nothing needs to be deleted.
    If `size` is larger than that, it also writes and deletes an object as large. That takes
    little memory, since its parts are all the same.
    """
    key, parts = f"probes/{checksum(node.encode())}", -(-size // len(_CONTENTS))
    try:
        read(store, write(store, key, _CONTENTS))
        if parts > 1:
            [ref] = write_new(store, [f"{key}-{secrets.token_hex(8)}"], *[_CONTENTS] * parts)
            store.delete(ref.key)
    except SkyfacetError as error:
        return str(error)
    return ""


def is_damaged(store: Store, ref: Ref) -> bool | None:
    """Return whether an object is lost or damaged, or None if the store does not answer."""
    try:
        return bool(certain_damage_to(store, ref))
    except UnavailableError:
        return None
