"""Checkpoints of facets, each stored with the ledger of the work units that it includes.

A facet that has finished has no sums any more. Its checkpoint holds what it has written instead.
"""

import io
import pickle
import secrets
import struct
from dataclasses import dataclass, field, is_dataclass
from enum import Enum
from typing import Any, Self

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Tally
from skyfacet.state.artifacts import refs_in
from skyfacet.state.records import decode, encode
from skyfacet.state.runs import folder
from skyfacet.store import Bytes, Ref, Store, read, write_new

_LENGTH = struct.Struct("<Q")
_ALIGNMENT = 64
_BUILDERS = {  # of the values that no operation defines, by module
    "numpy": ("dtype", "ndarray"),
    "numpy._core.multiarray": ("scalar", "_reconstruct"),
    "fractions": ("Fraction",),
    "skyfacet.store": ("Ref",),
}

COPIES = 2
"""The copies of each checkpoint. Reported progress must survive one damaged object."""


@dataclass(eq=False)
class Ledger:
    """The set of work units that have been added to a facet, and the total of their tallies."""

    units: NDArray[np.bool_]  # [unit]
    tally: Tally = field(default_factory=Tally)

    @classmethod
    def empty(cls, unit_count: int) -> Self:
        return cls(np.zeros(unit_count, bool))

    def __contains__(self, unit: int) -> bool:
        return bool(self.units[unit])

    def add(self, unit: int, tally: Tally) -> None:
        self.units[unit] = True
        self.tally += tally

    def copy(self) -> "Ledger":
        return Ledger(self.units.copy(), self.tally)


@dataclass(frozen=True)
class FinishedFacet:
    """What a facet's accumulator returned as it finished, and the bytes of each object in that."""

    result: Any
    objects: dict[Ref, memoryview]


@dataclass(frozen=True)
class _Header:
    shape: tuple[int, int]
    unit_count: int
    bitmap: bytes
    tally: Tally
    result: bytes = b""  # of a finished facet, pickled


class _ValueReader(pickle.Unpickler):
    """Unpickles only plain values. Their classes' names and fields are part of the format."""

    def find_class(self, module: str, name: str) -> Any:
        if name in _BUILDERS.get(module, ()):
            return super().find_class(module, name)
        if module.startswith(("skyfacet.data", "skyfacet.operations", "skyfacet.science")):
            kind = super().find_class(module, name)
            is_own = isinstance(kind, type) and kind.__module__ == module
            if is_own and (is_dataclass(kind) or issubclass(kind, tuple | Enum)):
                return kind
        raise pickle.UnpicklingError(f"A checkpoint cannot hold a {module}.{name}.")


def pickled_value(value: object) -> bytes:
    """Pickle a plain value, or raise if `value_of` could not read it back."""
    value_of(pickled := pickle.dumps(value, protocol=4))
    return pickled


def value_of(pickled: bytes) -> Any:
    return _ValueReader(io.BytesIO(pickled)).load()


def write_checkpoint(
    store: Store, run_id: str, facet: int, ledger: Ledger, pixels: NDArray[np.float64]
) -> tuple[Ref, ...]:
    """Store every copy of a facet's checkpoint or none, and return their references.

    The pixels and the ledger share one object, so that no crash can separate them.

    It holds the length of a JSON header, the header, and little-endian float64 [y, x].
    """
    rows, columns = pixels.shape
    body = np.ascontiguousarray(pixels, "<f8").ravel().data.cast("B")  # there may be none
    return _write(store, run_id, facet, _header(ledger, (rows, columns)), body)


def write_finished_checkpoint(
    store: Store, run_id: str, facet: int, ledger: Ledger, result: object
) -> tuple[Ref, ...]:
    """Store a checkpoint of a facet that has finished with this result, as `write_checkpoint` does.

    In place of pixels it holds the objects that the result names, end to end. So each copy is
    enough by itself, as for any checkpoint, and no tile's damage can undo reported progress.
    """
    pickled = pickled_value(result)
    objects = (read(store, ref) for ref in refs_in(result))
    return _write(store, run_id, facet, _header(ledger, (0, 0), pickled), *objects)


def _header(ledger: Ledger, shape: tuple[int, int], result: bytes = b"") -> bytes:
    bitmap = np.packbits(ledger.units).tobytes()
    header = encode(_Header(shape, len(ledger.units), bitmap, ledger.tally, result))
    return header + b" " * (-(_LENGTH.size + len(header)) % _ALIGNMENT)


def _write(store: Store, run_id: str, facet: int, header: bytes, *body: Bytes) -> tuple[Ref, ...]:
    keys = [f"{folder(run_id)}checkpoints/{facet}-{secrets.token_hex(12)}" for _ in range(COPIES)]
    return write_new(store, keys, _LENGTH.pack(len(header)), header, *body)


def read_checkpoint(store: Store, ref: Ref) -> tuple[Ledger, NDArray[np.float64] | FinishedFacet]:
    """Read a checkpoint. Return its ledger, and its result or its pixels, which may be read-only.

    Raises `DamagedError`.
    """
    data = read(store, ref)
    start = _LENGTH.size + _LENGTH.unpack_from(data)[0]
    header = decode(_Header, data[_LENGTH.size : start])
    units = np.unpackbits(np.frombuffer(header.bitmap, np.uint8), count=header.unit_count)
    ledger = Ledger(units.astype(bool), header.tally)
    if not header.result:
        return ledger, np.frombuffer(data, "<f8", offset=start).reshape(header.shape)
    result, objects = value_of(header.result), {}
    for named in refs_in(result):
        objects[named] = data[start : start + named.size]
        start += named.size
    return ledger, FinishedFacet(result, objects)
