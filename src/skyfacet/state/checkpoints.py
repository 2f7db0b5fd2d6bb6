"""Checkpoints of facets, each stored with the ledger of the work units that it includes."""

import secrets
import struct
from dataclasses import dataclass, field
from typing import Self

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Tally
from skyfacet.state.records import decode, encode
from skyfacet.state.runs import folder
from skyfacet.store import Ref, Store, read, write_new

_LENGTH = struct.Struct("<Q")
_ALIGNMENT = 64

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
class _Header:
    shape: tuple[int, int]
    unit_count: int
    bitmap: bytes
    tally: Tally


def write_checkpoint(
    store: Store, run_id: str, facet: int, ledger: Ledger, pixels: NDArray[np.float64]
) -> tuple[Ref, ...]:
    """Store every copy of a facet's checkpoint or none, and return their references.

    The pixels and the ledger share one object, so that no crash can separate them.

    It holds the length of a JSON header, the header, and little-endian float64 [y, x].
    """
    bitmap = np.packbits(ledger.units).tobytes()
    rows, columns = pixels.shape
    header = encode(_Header((rows, columns), len(ledger.units), bitmap, ledger.tally))
    header += b" " * (-(_LENGTH.size + len(header)) % _ALIGNMENT)
    keys = [f"{folder(run_id)}checkpoints/{facet}-{secrets.token_hex(12)}" for _ in range(COPIES)]
    body = np.ascontiguousarray(pixels, "<f8").ravel().data.cast("B")  # there may be none
    return write_new(store, keys, _LENGTH.pack(len(header)), header, body)


def read_checkpoint(store: Store, ref: Ref) -> tuple[Ledger, NDArray[np.float64]]:
    """Read a checkpoint, and return its ledger and its pixels, which may be read-only.

    Raises `DamagedError`.
    """
    data = read(store, ref)
    start = _LENGTH.size + _LENGTH.unpack_from(data)[0]
    header = decode(_Header, data[_LENGTH.size : start])
    units = np.unpackbits(np.frombuffer(header.bitmap, np.uint8), count=header.unit_count)
    pixels = np.frombuffer(data, "<f8", offset=start).reshape(header.shape)
    return Ledger(units.astype(bool), header.tally), pixels
