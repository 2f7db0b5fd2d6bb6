"""Tests of the store as this machine sees it, to be compared with what others see."""

import secrets

from skyfacet.errors import SkyfacetError, UnavailableError
from skyfacet.store import Ref, Store, certain_damage_to, checksum, delete_many, write_new

_FOLDER = "probes/"
_CONTENTS = bytes(range(256)) * 1024


def probe_store(store: Store, node: str, size: int = 0) -> str:
    """Write an object, read it back and delete it. Return what went wrong, or an empty string.

    Its key is new, since a put of what is there already writes nothing, and so proves nothing.
    It has at least `size` bytes, which takes little memory, since its parts are all the same.
    """
    key = f"{_FOLDER}{checksum(node.encode())}-{secrets.token_hex(8)}"
    try:
        write_new(store, [key], *[_CONTENTS] * max(1, -(-size // len(_CONTENTS))))
        store.delete(key)
    except SkyfacetError as error:
        return str(error)
    return ""


def collect_probes(store: Store, seen: set[str]) -> set[str]:
    """Delete the probes that an earlier call has `seen`, and return the others that are there.

    A process that dies during a probe leaves it behind, and it may be as large as a checkpoint.
    """
    found = set(store.keys(_FOLDER))
    delete_many(store, sorted(found & seen))
    return found - seen


def is_damaged(store: Store, ref: Ref) -> bool | None:
    """Return whether an object is lost or damaged, or None if the store does not answer."""
    try:
        return bool(certain_damage_to(store, ref))
    except UnavailableError:
        return None
