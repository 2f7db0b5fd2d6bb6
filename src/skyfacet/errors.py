"""Errors named for the user's problem. Each message is one sentence that says what to do."""

from importlib.util import find_spec
from typing import Any


class SkyfacetError(Exception):
    """Base of every error that is shown to a user without a traceback."""


class BadInputError(SkyfacetError, ValueError):
    """The request cannot be carried out as it stands, and nothing was changed."""


class NotFoundError(SkyfacetError):
    """No such observation, run, model or object."""


class ConflictError(SkyfacetError):
    """The name is taken, or the thing is not in a state that allows the request."""


class AlreadyIngestedError(ConflictError):
    """An ingest has compared every chunk of its files, and found that the observation has it."""


class UnauthorisedError(SkyfacetError):
    """The token is missing or wrong."""


class ForbiddenError(SkyfacetError):
    """The user may not do this: it concerns another user's data, needs an admin, or exceeds a
    quota.
    """


class DamagedError(SkyfacetError):
    """A stored object does not match its checksum. The message names the object."""

    ref: Any = None
    """The object's reference, if it was read whole, so that another node can try it."""
    ranges: tuple[tuple[Any, int], ...] = ()
    """References to what was read, each with its start. One at least is bad if this is true."""
    spare_ranges: tuple[tuple[Any, int], ...] = ()
    """The same for another copy that would have done instead, if one was tried."""


class MissingObjectError(DamagedError):
    """An object that the catalog names is not in the store, though it may yet be restored.

    Any of `keys` would do: its own, or one under which a replacement would be stored.
    """

    def __init__(self, key: str, *replacements: str) -> None:
        super().__init__(key, *replacements)
        self.key, self.keys = key, (key, *replacements)

    def __str__(self) -> str:
        return f"The store has lost {self.key}: restore it or make it again."


class UnreadableError(DamagedError):
    """A stored record does not decode: it is corrupt, or another version of Skyfacet wrote it."""


class UnavailableError(SkyfacetError):
    """The store, the catalog or the service is full or out of reach; trying again is safe.

    A write that ends in this error may or may not have happened.
    """

    unwritten_bytes = 0
    """The size of the object, if this is the failure to write one."""

    def __init__(self, message: str, retry_after: float = 1.0) -> None:
        super().__init__(message)
        self.retry_after = retry_after


class SpoiltWriteError(UnavailableError):
    """The store found that a put had gone wrong, and left its key as it was."""


class StoreFullError(UnavailableError):
    """The store has no room, by whichever route it is asked."""


class SuspectObjectError(UnavailableError):
    """One object keeps failing while the store serves others, and the store cannot say why.

    It may be damaged, or its servers may be away. So it is reported and may be written again, but
    nothing is given up because of it.
    """

    def __init__(self, key: str) -> None:
        super().__init__(key, 5.0)

    def __str__(self) -> str:
        return (
            f"The store cannot read {self.args[0]}, although it serves other objects: check its "
            "servers, and if they are all there, restore that object or make it again."
        )


def require_zarr_extra() -> None:
    """Refuse to go on without the optional packages for Zarr files and xarray datasets."""
    if not (find_spec("xarray") and find_spec("zarr")):
        raise BadInputError("This needs two optional packages: run `pip install xarray zarr`.")
