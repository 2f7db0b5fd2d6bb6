"""Writing the pixels of a FITS file in any order, and going on with a large one after a cut.

No record is kept of what has been written. A tile counts as done only if the bytes that are now in
the file have its checksum, which is so whatever a crash or a power cut has left there.
"""

import ctypes
import math
from collections import deque
from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import xxhash
from numpy.typing import NDArray

from skyfacet.data.sky import ImageGeometry
from skyfacet.formats.output import Part, Piece, Place, Tiles, atomic_file, checked_pieces, within
from skyfacet.formats.shared_file import SharedFile, write_at

RECORD_BYTES = 2880

RESUMABLE_BYTES = 2**30
"""An export of so many bytes of pixels goes on where it was cut short."""

_BLOCK_BYTES = 2**19  # that are turned into the file's byte order at once, in the processor's cache
_FLUSH_BYTES = 2**23
_START_WRITING = 2  # SYNC_FILE_RANGE_WRITE, which waits for nothing and takes no error away


@dataclass(frozen=True)
class PixelLayout:
    """A file that has a header and then planes of big-endian pixels, each a window of a square."""

    head: bytes
    geometry: ImageGeometry
    dtype: str
    part: Part | None = None  # in place of the geometry's window
    planes: int = 1

    @property
    def window(self) -> Part:
        return self.part or self.geometry.window

    @property
    def sides(self) -> tuple[int, int]:
        rows, columns = self.window
        return rows.stop - rows.start, columns.stop - columns.start

    @property
    def pixel_bytes(self) -> int:
        return self.planes * math.prod(self.sides) * np.dtype(self.dtype).itemsize

    def offset(self, plane: int, y: int, x: int) -> int:
        """Return where a pixel of the window is in the file."""
        height, width = self.sides
        return len(self.head) + ((plane * height + y) * width + x) * np.dtype(self.dtype).itemsize

    def runs(self, block: NDArray, plane: int, y: int, x: int) -> Iterator[tuple[memoryview, int]]:
        """Yield the bytes of [y, x] pixels that are together in the file, and where they start."""
        data = block.reshape(-1).view(np.uint8).data
        start, row_bytes = self.offset(plane, y, x), self.sides[1] * block.itemsize
        size = len(data) if block.shape[1] == self.sides[1] else len(data) // len(block)
        for row, at in enumerate(range(0, len(data), size)):
            yield data[at : at + size], start + row * row_bytes


@dataclass(frozen=True)
class PlaneOfFile:
    """One plane of an open file."""

    file: SharedFile
    layout: PixelLayout
    plane: int

    def write(self, piece: Piece) -> None:
        """Write what the window has of a piece of the image's square."""
        deque(self.write_by_rows(*within(self.layout.window, piece)), maxlen=0)

    def write_by_rows(self, y: int, x: int, pixels: NDArray) -> Iterator[int]:
        """Write pixels at a place in the window, and yield the row that follows each few."""
        stored = np.dtype(self.layout.dtype).newbyteorder(">")
        step = max(1, _BLOCK_BYTES // max(pixels.shape[1] * stored.itemsize, 1))
        for top in range(0, len(pixels) if pixels.size else 0, step):
            block = pixels[top : top + step].astype(stored, order="C")
            with self.file.descriptor() as descriptor:
                for run, start in self.layout.runs(block, self.plane, y + top, x):
                    write_at(descriptor, run, start)
            yield y + top + len(block)


class PixelFile:
    """An open file of a `PixelLayout`. Threads may share it, if each has its own planes."""

    def __init__(self, file: SharedFile, layout: PixelLayout) -> None:
        self._file, self._layout = file, layout
        self._stored = np.dtype(layout.dtype).newbyteorder(">")
        self.has_head = file.read(len(layout.head), 0) == layout.head
        """Whether it was opened with this header in it, and so may hold some of the pixels."""

    def fill(self, plane: int, pieces: Iterable[Piece]) -> None:
        """Write a plane from pieces that cover it once. Of `Tiles`, only those that it lacks."""
        layout, kept, flushed = self._layout, 0, 0
        target = PlaneOfFile(self._file, layout, plane)
        if isinstance(pieces, Tiles):
            done = {
                each
                for each in pieces.checksums
                if self.has_head and self.holds(plane, pieces, each)
            }
            done |= self._written_by_others(pieces, done, target)
            kept = sum(math.prod(map(len, self._span(place, pieces.side))) for place in done)
            pieces = pieces.fetch([place for place in pieces.checksums if place not in done])
        for y, x, pixels in checked_pieces(layout.geometry, pieces, layout.part, kept):
            for stop in target.write_by_rows(y, x, pixels):
                if x + pixels.shape[1] == layout.sides[1]:
                    flushed = self._start_flushing(plane, flushed, stop)

    def _written_by_others(self, tiles: Tiles, done: set[Place], target: PlaneOfFile) -> set[Place]:
        """Have any other processes write the tiles that are not done, and return those they did."""
        written, flushed, (rows, columns) = set[Place](), 0, self._layout.window
        if tiles.write:
            with closing(
                tiles.write([e for e in tiles.checksums if e not in done], target)
            ) as places:
                for y, x in places:
                    written.add((y, x))
                    if x < columns.stop <= x + tiles.side and y + tiles.side > rows.start:
                        stop = min(y + tiles.side, rows.stop) - rows.start
                        flushed = self._start_flushing(target.plane, flushed, stop)
        return written

    def holds(self, plane: int, tiles: Tiles, place: Place) -> bool:
        """Tell whether the file has a tile's very pixels. Any outside the window must be zeros."""
        (rows, columns), window = self._span(place, tiles.side), self._layout.window
        digest, is_zero = xxhash.xxh3_128(), True
        step = max(1, _BLOCK_BYTES // (tiles.side * self._stored.itemsize))
        for top in range(place[0], place[0] + tiles.side, step):
            own = range(top, min(top + step, place[0] + tiles.side))
            block = np.zeros((len(own), tiles.side), self._stored.newbyteorder("<"))
            if columns and (held := range(max(top, rows.start), min(own.stop, rows.stop))):
                found = np.empty((len(held), len(columns)), self._stored)
                y, x = held.start - window[0].start, columns.start - window[1].start
                for run, start in self._layout.runs(found, plane, y, x):
                    if not self._file.read_into([run], start):
                        return False
                block[held.start - top :, columns.start - place[1] :][
                    : len(held), : len(columns)
                ] = found
            digest.update(block.data)
            is_zero = is_zero and not block.view(np.uint8).any()
        expected = tiles.checksums[place]
        return digest.hexdigest() == expected if expected else is_zero

    def end_with(self, tail: bytes) -> None:
        """Write all that follows the last pixel."""
        end = self._layout.offset(self._layout.planes, 0, 0)
        self._file.write(memoryview(tail), end)
        self._file.truncate(end + len(tail))

    def _span(self, place: Place, side: int) -> tuple[range, ...]:
        """Return the rows and the columns of the square that a tile has within the window."""
        return tuple(
            range(max(start, own.start), min(start + side, own.stop))
            for start, own in zip(place, self._layout.window, strict=True)
        )

    def _start_flushing(self, plane: int, first: int, stop: int) -> int:
        """Have the disk begin on these rows if they are many, and return the first that is left.

        Otherwise it would stand idle until the file is synced. Rows that are not whole only cost
        time.
        """
        start, end = (self._layout.offset(plane, row, 0) for row in (first, stop))
        if end - start < _FLUSH_BYTES and stop < self._layout.sides[0]:
            return first
        span = ctypes.c_int64(start), ctypes.c_int64(max(end - start, 1))
        with suppress(AttributeError), self._file.descriptor() as descriptor:  # only on Linux
            ctypes.CDLL(None).sync_file_range(descriptor, *span, _START_WRITING)
        return stop


@contextmanager
def writing_pixels(path: str | Path, layout: PixelLayout, of_tiles: bool) -> Iterator[PixelFile]:
    """Yield a file with its header, which appears at `path` once the block has ended.

    A large one that is made `of_tiles` goes on from what an earlier attempt has left.
    """
    resumable = of_tiles and layout.pixel_bytes >= RESUMABLE_BYTES
    with atomic_file(path, resumable) as opened:
        file = PixelFile(opened, layout)
        if not file.has_head:
            opened.truncate(0)
            opened.write(memoryview(layout.head), 0)
        yield file


def is_written(path: str | Path, layout: PixelLayout, tiles: Tiles, tail: bytes) -> bool:
    """Tell whether a file of one plane of a large export is there already, byte for byte."""
    if layout.pixel_bytes * tiles.files < RESUMABLE_BYTES:
        return False
    path, end = Path(path), layout.offset(1, 0, 0)
    with suppress(OSError):
        if path.is_file() and not path.is_symlink():
            with SharedFile(path.open("rb", buffering=0)) as opened:
                file = PixelFile(opened, layout)
                if file.has_head and opened.read(len(tail) + 1, end) == tail:
                    return all(file.holds(0, tiles, place) for place in tiles.checksums)
    return False
