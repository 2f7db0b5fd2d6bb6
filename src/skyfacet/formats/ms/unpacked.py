"""A scratch copy of a data column that can be decompressed only from its first row, as Sisco's.

An ingest reads rows out of order, a window at a time, and in several processes. Each such read
would begin the column again, so it is decompressed once, and read from the copy.
"""

import os
import shutil
import tempfile
from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from skyfacet.formats.archive import Rows
from skyfacet.formats.ms.tables import Table, read_column, segments
from skyfacet.formats.staging import ScratchFile

_VALUE = np.dtype(np.complex64)
_DISK_SHARE = 0.5  # of the free scratch space, since staging needs some too


@dataclass(frozen=True)
class UnpackedCells:
    """The cells of one shape in a scratch file, where each row of the set has `stride` values."""

    scratch: ScratchFile
    stride: int
    cell_shape: tuple[int, int]  # channels, correlations

    def read(self, rows: Rows, channels: range) -> NDArray[np.complex64]:
        """Read some channels of any rows, as [row, channel, correlation]."""
        correlations = self.cell_shape[1]
        values = slice(channels.start * correlations, channels.stop * correlations)
        with self.scratch.open() as file:
            stored = np.asarray(np.memmap(file, _VALUE, "r")).reshape(-1, self.stride)
        return stored[rows, values].reshape(len(rows), len(channels), correlations)


def has_room_for(values: int) -> bool:
    return values * _VALUE.itemsize < _DISK_SHARE * shutil.disk_usage(tempfile.gettempdir()).free


def unpack(
    main: Table, column: str, field: int, shapes: Mapping[int, tuple[int, int]]
) -> dict[int, UnpackedCells] | None:
    """Decompress one field's rows of a column. Other rows leave holes, which take no room.

    Args:
        main: The set.
        column: Its visibilities.
        field: The FIELD_ID of the rows that are wanted.
        shapes: Each DATA_DESC_ID that is wanted, with its (channels, correlations).

    Returns:
        A reader for each of those DATA_DESC_IDs, or None if a cell is empty or has another shape.
    """
    scratch, stride = ScratchFile(), max(a * b for a, b in shapes.values())
    with scratch.open() as file:
        os.ftruncate(file.fileno(), main.nrows() * stride * _VALUE.itemsize)
        for span in segments(main):
            keys = read_column(main, "DATA_DESC_ID", span)
            wanted = (read_column(main, "FIELD_ID", span) == field) & np.isin(keys, [*shapes])
            for place in np.flatnonzero(wanted).tolist():
                if not main.iscelldefined(column, span[place]):
                    return None
                if (cell := main.getcell(column, span[place])).shape != shapes[keys[place]]:
                    return None
                file.seek(span[place] * stride * _VALUE.itemsize)
                file.write(cell.astype(_VALUE, copy=False).data)
    return {key: UnpackedCells(scratch, stride, shape) for key, shape in shapes.items()}
