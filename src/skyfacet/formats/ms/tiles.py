"""Rows of a tiled column, read straight from its file.

Casacore reads a whole tile, often a megabyte, to give one row of it, and copies every byte twice.
A chunk's rows are scattered over the set, so gathering them through casacore would read the set
dozens of times. The commonest layout needs no library: the file is tile after tile, channels
varying faster than rows, and a tile is a plain array of [row, channel, correlation], with flags
packed into bits. Every other layout is left to casacore.
"""

import math
import os
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from skyfacet.errors import BadInputError
from skyfacet.formats import _native
from skyfacet.formats.archive import Rows
from skyfacet.formats.ms.tables import Table

MIN_CHANNELS = 128
"""The fewest contiguous channels for which reading a file directly is quicker than casacore."""

_TYPES = {"complex": "<c8", "float": "<f4", "boolean": "?"}
_PROBED_BYTES = 2**22  # one byte shows whether so many are likely to be cached
_READ_AHEAD_BYTES = 2**17  # Linux may ignore the rest of a longer request


@dataclass(frozen=True)
class TiledColumn:
    """A tiled column of a Measurement Set that can be read straight from its file.

    Every row has the same shape, and row n is the nth in the file.
    """

    path: Path
    dtype: np.dtype[Any]
    cell_shape: tuple[int, int]  # channels, correlations
    tile_channels: int
    tile_rows: int

    @property
    def is_quick(self) -> bool:
        return min(self.tile_channels, self.cell_shape[0]) >= MIN_CHANNELS

    @property
    def row_bytes(self) -> int:
        return self.cell_shape[0] * self._channel_bits // 8

    @property
    def contiguous_bytes(self) -> int:
        return min(self.tile_channels, self.cell_shape[0]) * self._channel_bits // 8

    @property
    def tile_bytes(self) -> int:
        return math.ceil(self.tile_rows * self.tile_channels * self._channel_bits / 8)

    def bytes_before(self, row: int) -> int:
        """Return the size in bytes of the layers of tiles that lie wholly before a row."""
        tiles_in_layer = math.ceil(self.cell_shape[0] / self.tile_channels)
        return row // self.tile_rows * tiles_in_layer * self.tile_bytes

    def read(self, rows: Rows, channels: range) -> NDArray[Any]:
        """Read some channels of any rows, as [row, channel, correlation]."""
        cells = np.empty((len(rows), len(channels), self.cell_shape[1]), self.dtype)
        step, out = self.cell_shape[1] * cells.itemsize, cells.reshape(len(rows), -1).view(np.uint8)
        part = channels.start * step, self.tile_channels * step
        tiles = self.tile_rows, self.tile_bytes, self.bytes_before(self.tile_rows)
        with self._open() as file:
            if error := _native.read_tiles(file, rows, *part, *tiles, self.dtype == bool, out):
                raise OSError(os.strerror(error) if error > 0 else "a file is cut short")
        return cells

    def prefetch(self, span: range) -> None:
        """Ask the operating system to read these rows ahead, in the order of the disk."""
        stop = self.bytes_before(span.stop + self.tile_rows - 1)
        with self._open() as file:
            for start in range(self.bytes_before(span.start), stop, _PROBED_BYTES):
                end = min(start + _PROBED_BYTES, stop)
                if not _is_cached(file, end - 1):
                    for offset in range(start, end, _READ_AHEAD_BYTES):
                        os.posix_fadvise(file, offset, _READ_AHEAD_BYTES, os.POSIX_FADV_WILLNEED)

    @property
    def _channel_bits(self) -> int:
        return self.cell_shape[1] * (1 if self.dtype == bool else 8 * self.dtype.itemsize)

    @contextmanager
    def _open(self) -> Iterator[int]:
        try:
            file = os.open(self.path, os.O_RDONLY)
            try:
                # Reading ahead would fetch other chunks' rows, long before they are wanted.
                os.posix_fadvise(file, 0, 0, os.POSIX_FADV_RANDOM)
                yield file
            finally:
                os.close(file)
        except OSError as error:
            raise BadInputError(
                f"{self.path.parent} is truncated or damaged ({error.strerror or error}): "
                "check the disk, or copy it again from its source."
            ) from error


def find_tiled_columns(main: Table, names: Iterable[str]) -> dict[str, TiledColumn]:
    """Find which of these columns can be read straight from disk, checking each against
    casacore.
    """
    if main.partnames() != [main.name()] or main.endianformat() != "little":
        return {}
    found = {}
    for manager in main.getdminfo().values():
        name, *sharing = manager["COLUMNS"] or [None]
        if name in names and not sharing and (column := _tiled_layout(main, name, manager)):
            rows = np.unique([0, main.nrows() // 2, main.nrows() - 1])
            theirs = np.stack([main.getcell(name, row) for row in rows.tolist()])
            if column.read(rows, range(column.cell_shape[0])).tobytes() == theirs.tobytes():
                found[name] = column
    return found


def is_empty(main: Table, name: str) -> bool:
    """Return whether a tiled column has no cell with a value. False where that is slow to tell."""
    manager = main.getdminfo(name)
    return manager["TYPE"] == "TiledShapeStMan" and not manager["SPEC"]["HYPERCUBES"]


def _tiled_layout(main: Table, name: str, manager: dict[str, Any]) -> TiledColumn | None:
    # TiledShapeStMan's index has one entry for each run of rows that are in order in the file.
    in_order = manager["TYPE"] == "TiledColumnStMan" or (
        manager["TYPE"] == "TiledShapeStMan" and manager["SPEC"].get("IndexSize") == 1
    )
    kind = main.coldatatype(name)
    files = list(Path(main.name()).glob(f"table.f{manager['SEQNR']}_TSM*"))
    if not (in_order and kind in _TYPES and len(files) == len(manager["SPEC"]["HYPERCUBES"]) == 1):
        return None
    [cube] = manager["SPEC"]["HYPERCUBES"].values()
    shape, tile = cube["CubeShape"].tolist(), cube["TileShape"].tolist()
    if len(shape) != 3 or shape[2] != main.nrows() or tile[0] != shape[0]:
        return None
    column = TiledColumn(files[0], np.dtype(_TYPES[kind]), (shape[1], shape[0]), tile[1], tile[2])
    return column if column.tile_bytes == cube["BucketSize"] else None


def _is_cached(file: int, offset: int) -> bool:
    with suppress(OSError):  # it is not, or the file system cannot say
        return os.preadv(file, (bytearray(1),), offset, os.RWF_NOWAIT) == 1
    return False
