"""Which requests are commands, and how a sender fences them. See `service.access.fencing`."""

import re

FENCE_HEADER = "Skyfacet-Fence"
"""The HTTP header in which a command carries its fence, and a refusal gives the current one."""

FORMAT_HEADER = "Skyfacet-Format"
"""The HTTP header in which a client says which format it knows: see `earlier_clients`."""

FENCES_PATH = "/fences"

_CREATION_PATH = re.compile(
    r"/(runs|models|observations)/[^/]+|/observations/[^/]+/streamed|/models/[^/]+/gains"
)
_INGEST_PATH = re.compile(r"/observations/[^/]+/(seal|senders/[^/]+)")
_UPLOAD_PATH = re.compile(r"/observations/[^/]+/chunks(/[^/]+)?|/models/[^/]+/tiles")
_QUESTION_PATH = re.compile(rf"/plans(/[^/]+)?|/runs/[^/]+/verify|{FENCES_PATH}")


def is_upload(method: str, path: str) -> bool:
    """Return whether a request uploads chunks or a tile of a model."""
    return method in ("PUT", "POST") and bool(_UPLOAD_PATH.fullmatch(path))


def is_command(method: str, path: str) -> bool:
    """Return whether a request may change something, other than by an upload.

    A new route that is no GET is a command until it is listed here, so it cannot lack a fence.
    """
    return method != "GET" and not is_upload(method, path) and not _QUESTION_PATH.fullmatch(path)


def needs_fence(method: str, path: str, has_id: bool) -> bool:
    """Return whether a request is a command that could undo or destroy something if it came late.

    Two kinds cannot: creating a run, a model or an observation, and carrying on with the one
    ingest that the query's `id` names.
    """
    creates = method == "PUT" and _CREATION_PATH.fullmatch(path)
    continues = has_id and _INGEST_PATH.fullmatch(path)
    return is_command(method, path) and not (creates or continues)
