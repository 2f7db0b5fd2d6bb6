"""A log of each unit's subgrid images, so that a replay can read them instead of gridding again.

Nothing names an entry, and nothing depends on one: a unit whose entry is absent or damaged is
gridded. The run's sweep deletes them.
"""

import struct
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from skyfacet.chunks import Tally
from skyfacet.errors import DamagedError
from skyfacet.storage.records import decode, encode
from skyfacet.storage.runs import folder
from skyfacet.storage.store import Ref, Store, checksum, read
from skyfacet.transform import Subgrid

_LENGTH = struct.Struct("<Q")


@dataclass(frozen=True)
class Gridding:
    subgrids: list[Subgrid]
    images: list[NDArray[np.complex128]]
    tally: Tally


def record(store: Store, run: str, first_chunk: int, gridding: Gridding) -> None:
    shapes = [image.shape for image in gridding.images]
    header = encode((gridding.subgrids, shapes, gridding.tally))
    header += b" " * (-(_LENGTH.size + len(header)) % 64)
    parts = [_LENGTH.pack(len(header)), header, *(each.data.cast("B") for each in gridding.images)]
    size = sum(map(len, parts))
    store.put(f"{folder(run)}log/{first_chunk}/{size}-{checksum(*parts)}", *parts)


def recall(store: Store, run: str, first_chunk: int) -> Gridding | None:
    for key in store.keys(f"{folder(run)}log/{first_chunk}/"):
        size, digest = key.rpartition("/")[2].split("-")
        try:
            data = read(store, Ref(key, int(size), digest))
        except DamagedError:
            continue
        start = _LENGTH.size + _LENGTH.unpack_from(data)[0]
        subgrids, shapes, tally = decode(
            tuple[list[Subgrid], list[tuple[int, int]], Tally], data[_LENGTH.size : start]
        )
        images = []
        for rows, columns in shapes:
            images.append(np.frombuffer(data, "<c16", rows * columns, start).reshape(rows, columns))
            start += images[-1].nbytes
        return Gridding(subgrids, images, tally)
    return None
