"""Writing the file of a new tiled column without casacore, from several threads.

With tiles of whole rows that all have one shape, that file is a plain array of [row, channel,
correlation], padded to a whole tile. Casacore would fill it with zeros, copy each value twice, and
leave all the writing to the last sync. Here rows gather in large blocks, and each block goes to the
disk as soon as it is full, past the page cache if the file system allows.
"""

import ctypes
import errno
import fcntl
import mmap
import os
import threading
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import DTypeLike, NDArray

from skyfacet.formats import _native
from skyfacet.formats.archive import Rows
from skyfacet.formats.ms.background import Backlog
from skyfacet.formats.shared_file import SharedFile

_BLOCK_BYTES = 2**23
_WRITES_AT_ONCE = 12


@dataclass
class _Block:
    buffer: NDArray[np.uint8]
    missing: int  # bytes


class ColumnFile:
    """A new column's file, to which one thread gives every row once, in nearly ascending order.

    Attributes:
        examples: Some rows' cells as they were given, by which casacore's reading is checked.
    """

    def __init__(
        self, path: Path, dtype: DTypeLike, shape: tuple[int, int, int], tile_bytes: int
    ) -> None:
        """Make the file for cells of [row, channel, correlation], and reserve its room."""
        self.examples = dict[int, NDArray]()
        self._dtype, self._shape = np.dtype(dtype), shape
        self._row_bytes = self._dtype.itemsize * shape[1] * shape[2]
        self._data_bytes = shape[0] * self._row_bytes
        self._file_bytes = self._data_bytes + -self._data_bytes % tile_bytes
        self._is_given, self._lock = np.zeros(shape[0], bool), threading.Lock()
        self._blocks, self._spare = dict[int, _Block](), list[NDArray[np.uint8]]()
        self._backlog = Backlog[None](_WRITES_AT_ONCE)
        self._file = SharedFile(path.open("xb", buffering=0))
        with self._file.descriptor() as descriptor:
            _reserve(descriptor, self._file_bytes)
        self._set_direct(True)

    def put(self, rows: Rows, cells: NDArray) -> None:
        """Begin to write some ascending rows, whose cells must not be changed afterwards."""
        cells = np.ascontiguousarray(cells, self._dtype)
        assert cells.shape == (len(rows), *self._shape[1:]) and not self._is_given[rows].any()
        self._is_given[rows] = True
        for row in 0, self._shape[0] // 2, self._shape[0] - 1:
            for place in np.flatnonzero(rows == row):
                self.examples[row] = cells[place].copy()
        self._backlog.add(self._gather, rows * self._row_bytes, cells.reshape(-1).view(np.uint8))

    def finish(self) -> None:
        """Wait until every row is in the file, which still has to be synced."""
        self._backlog.finish()
        assert self._is_given.all() and not self._blocks, "a row of the column was left out"
        self._file.truncate(self._file_bytes)
        self.close()

    def close(self) -> None:
        self._backlog.close()
        self._file.close()

    def _gather(self, starts: NDArray[np.int64], data: NDArray[np.uint8]) -> None:
        """Copy rows to these places in the file's blocks, and write any block that is then full."""
        stops, sources = starts + self._row_bytes, np.arange(len(starts)) * self._row_bytes
        for number in range(starts[0] // _BLOCK_BYTES, (stops[-1] - 1) // _BLOCK_BYTES + 1):
            offset = number * _BLOCK_BYTES
            firsts, ends = (each.clip(offset, offset + _BLOCK_BYTES) for each in (starts, stops))
            if not (inside := ends > firsts).any():
                continue
            block, sizes = self._block(number), (ends - firsts)[inside]
            stretches = (sources + firsts - starts)[inside], sizes
            _native.copy_stretches(data, *stretches, block.buffer, firsts[inside] - offset)
            with self._lock:
                block.missing -= int(sizes.sum())
                is_full = not block.missing
            if is_full:
                self._write(number)

    def _block(self, number: int) -> _Block:
        with self._lock:
            if number not in self._blocks:
                buffer = self._spare.pop() if self._spare else _aligned(_BLOCK_BYTES)
                self._blocks[number] = _Block(buffer, self._bytes_in(number))
            return self._blocks[number]

    def _bytes_in(self, block: int) -> int:
        return min(_BLOCK_BYTES, self._data_bytes - block * _BLOCK_BYTES)

    def _write(self, number: int) -> None:
        buffer, size = self._blocks.pop(number).buffer, self._bytes_in(number)
        pages = buffer[: size + -size % mmap.PAGESIZE]
        pages[size:] = 0
        try:
            self._file.write(pages.data, number * _BLOCK_BYTES)
        except OSError as error:
            if error.errno != errno.EINVAL:  # by which a file system refuses such direct writes
                raise
            self._set_direct(False)
            self._file.write(pages.data, number * _BLOCK_BYTES)
        self._spare.append(buffer)

    def _set_direct(self, is_direct: bool) -> None:
        with suppress(OSError), self._file.descriptor() as descriptor:
            fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_DIRECT * is_direct)


def _aligned(size: int) -> NDArray[np.uint8]:
    memory = np.empty(size + mmap.PAGESIZE, np.uint8)
    return memory[-memory.ctypes.data % mmap.PAGESIZE :][:size]


def _reserve(descriptor: int, size: int) -> None:
    """Give a file its room if the file system can, so that its writes need not take turns.

    Where it cannot, `os.posix_fallocate` would write to every page. A full disk shows later.
    """
    ctypes.CDLL(None).fallocate(descriptor, 0, ctypes.c_int64(0), ctypes.c_int64(size))
