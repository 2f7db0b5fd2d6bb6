"""The keys of a run's records in the catalog, and of its documents in the store."""

from skyfacet.state.chunks import objects as chunk_objects
from skyfacet.state.records import (
    Observation,
)
from skyfacet.store import (
    Ref,
    Store,
    checksum,
    write,
)


def folder(run_id: str) -> str:
    """Return the prefix of the keys of everything that a run writes to the store."""
    return f"runs/{run_id}/"


def pieces_folder(run_id: str) -> str:
    return f"{folder(run_id)}pieces/"


def tiles_folder(run_id: str) -> str:
    return f"{folder(run_id)}tiles/"


def unfinished_folder(run_id: str) -> str:
    return f"{folder(run_id)}unfinished/"


def folders_of(*needs: Observation | Ref) -> set[str]:
    """Return the folders of the observations, uploads and runs that hold these things."""
    folders = set()
    for need in needs:
        if isinstance(need, Ref):
            folders.add("/".join([*need.key.split("/")[:2], ""]))
        else:
            folders |= {chunk_objects.folder(each.id) for each in need.members or [need]}
    return folders


def use_key(place: str) -> str:
    """Return the catalog key that a new run rewrites to show that it needs this folder.

    There are only 16, to fit in any commit.
    """
    return f"used/{checksum(place.encode())[0]}"


def keys_after_end(run_id: str) -> list[str]:
    """Return catalog keys of which one exists from a run's end until it has been cleared up."""
    return [f"sweep/{run_id}", f"deleted/{folder(run_id)}"]


def kept_key(run_id: str) -> str:
    return f"kept/{run_id}"


def receipt_key(run_id: str, step: str, unit: int) -> str:
    return f"predicted/{run_id}/{step}/{unit:09d}"


def step_key(run_id: str, number: int) -> str:
    return f"steps/{run_id}/{number:06d}"


def document_ref(run_id: str, name: str, data: bytes) -> Ref:
    """Return where a run keeps a plan, a manifest or the like. The key depends on the content."""
    digest = checksum(data)
    return Ref(f"{folder(run_id)}{name}-{digest}", len(data), digest)


def write_document(store: Store, run_id: str, name: str, data: bytes) -> Ref:
    return write(store, document_ref(run_id, name, data).key, data)
