"""Tiles of a stored image at every zoom, for a viewer.

A cell of level k stands for 2^k by 2^k pixels, and holds the greatest of them, so that a point
source is as bright from afar as from near. Maxima combine in any order, so each stored tile is
reduced on its own, whatever its size, and cells that straddle two are completed when read.

Nothing is made until someone looks. Then a stored tile is read once, and two objects are left
beside it: its coarse levels, and an index with the checksum of every band of rows, in those
levels and in the tile itself. The catalog names neither. If one is lost or damaged it is made
again, with the same bytes.
"""

import random
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from functools import lru_cache, partial
from itertools import pairwise, product
from typing import Literal

import numpy as np
from numpy.typing import NDArray

from skyfacet.errors import DamagedError, NotFoundError, UnavailableError
from skyfacet.state.artifacts import StoredImage
from skyfacet.state.images import Tile, packing_suffix, read_tile
from skyfacet.state.records import decode, encode
from skyfacet.store import Ref, Store, checksum, read, read_in_parts

SIDE = 256
"""Cells along the side of a viewer's tile, and rows in a band."""

FIRST_STORED = 2
"""The finest zoom level that is stored. Level 1 would add a quarter to the image, so it is
computed."""

FORMAT_VERSION = 1
BUILDERS = 2
CACHED_BANDS = 6
CACHED_PACKED_TILES = 2
CACHED_INDICES = 256

Keep = Literal["peaks", "troughs"]
Cells = NDArray[np.float32]

_SIGNS = {"peaks": np.float32(1), "troughs": np.float32(-1)}
_CHECKSUM_BYTES = len(checksum())
_ZEROS = Ref("", 0, "")  # stands for a tile that is not stored


class NotReadyError(Exception):
    """The viewer's tile is still being computed, and asking again will continue the work."""

    def __init__(self, share: float) -> None:
        super().__init__(share)
        self.share = share


@dataclass(frozen=True)
class _StoredRowBand:
    ref: Ref  # with the size and checksum of the band alone
    start: int


_Index = dict[int, dict[int, _StoredRowBand]]  # by level, then by the row of viewer's tiles


@dataclass(frozen=True)
class _TilePosition:
    """The position and size of a stored tile within its image. The last ones overhang the image."""

    top: int
    left: int
    side: int
    image_size: int

    def rows(self, level: int) -> range:
        return self._cells(self.top, level)

    def columns(self, level: int) -> range:
        return self._cells(self.left, level)

    def _cells(self, first: int, level: int) -> range:
        last = min(first + self.side, self.image_size) - 1
        return range(first >> level, (last >> level) + 1)


@dataclass(frozen=True)
class _TilePyramid:
    """One stored tile's share of the zoom levels that the image viewer shows."""

    ref: Ref
    place: _TilePosition
    dtype: str
    keep: Keep

    @property
    def key(self) -> str:
        return f"{self.ref.key}.{self.keep}{FORMAT_VERSION}"

    @property
    def index_key(self) -> str:
        return f"{self.key}-index"

    def pixels(self, band: memoryview) -> NDArray[np.floating]:
        """View bytes of a stored tile as rows of pixels, without the padding to their right."""
        values = np.frombuffer(band, np.dtype(self.dtype).newbyteorder("<"))
        return values.reshape(-1, self.place.side)[:, : len(self.place.columns(0))]


def coarsest_level(size: int) -> int:
    """Return the first zoom level at which an image of `size` pixels fits in one viewer tile."""
    return ((size - 1) // SIDE).bit_length()


def digest_of(checksums: Iterable[str | None]) -> str:
    """Name an image's pixels by the checksums of its stored tiles, which are None for zeros."""
    return checksum(repr(list(checksums)).encode())


class Pyramids:
    """A source of the viewer's tiles at every zoom level, which builds them on demand.

    It is safe to share between threads. Its memory depends on the width of a stored tile alone,
    except that a packed one is read whole.
    """

    def __init__(self, store: Store) -> None:
        self._store = store
        self._builders = threading.BoundedSemaphore(BUILDERS)
        self._index = lru_cache(CACHED_INDICES)(self._read_index)
        self._band = lru_cache(CACHED_BANDS)(lambda band: read(store, band.ref, band.start))
        self._packed = lru_cache(CACHED_PACKED_TILES)(partial(_read_packed, store))

    def tile(
        self, image: StoredImage, level: int, row: int, column: int, keep: Keep, seconds: float
    ) -> Cells:
        """Return one tile of the viewer, as [y, x] of `SIDE` cells, with NaN beyond the image.

        Raises `NotReadyError` rather than begin to reduce another stored tile after `seconds`.
        """
        size = image.geometry.size
        if level > coarsest_level(size) or (max(row, column) * SIDE) << level >= size:
            raise NotFoundError(f"The image has no tile {level}/{row}/{column}: see its pyramid.")
        source = level if level >= FIRST_STORED else 0
        side = SIDE << (level - source)
        rows, columns = (range(at * side, (at + 1) * side) for at in (row, column))
        cells = np.full((side, side), np.nan, np.float32)

        def add(part: _TilePyramid) -> bool:
            """Merge one stored tile's cells into the result.

            Return False if they are missing or damaged.
            """
            y, x = (
                _intersection(rows, part.place.rows(source)),
                _intersection(columns, part.place.columns(source)),
            )
            try:
                found = self._cells(part, source, y, x)
            except (DamagedError, NotFoundError):
                return False
            target = cells[_relative_slice(y, rows), _relative_slice(x, columns)]
            np.fmax(target, found, out=target)
            return True

        parts = _stored_tiles_under(image, source, rows, columns, keep)
        if left := self._make([part for part in parts if not add(part)], add, seconds):
            raise NotReadyError(1 - left / len(parts))
        for _ in range(level - source):
            cells = _downsample_by_two(cells, 0, 0)
        return cells * _SIGNS[keep]

    def _make(
        self, missing: list[_TilePyramid], add: Callable[[_TilePyramid], bool], seconds: float
    ) -> int:
        """Build the missing zoom levels of stored tiles until time runs out.

        Returns how many are left.
        """
        deadline = time.monotonic() + seconds
        random.shuffle(missing)  # so that processes which build at once seldom do the same work
        while missing and (wait := deadline - time.monotonic()) > 0:
            if not self._builders.acquire(timeout=wait):
                break
            try:
                part = missing.pop()
                if not add(part):  # another may have been first
                    _build_zoom_levels(self._store, part)
                    if not add(part):
                        raise UnavailableError("The store spoils what is written: repair it.")
            finally:
                self._builders.release()
        return len(missing)

    def _cells(self, part: _TilePyramid, level: int, y: range, x: range) -> Cells:
        if part.ref == _ZEROS:
            return np.zeros((len(y), len(x)), np.float32)
        if not level and packing_suffix(part.ref):
            rows, own = part.place.rows(0), part.place.columns(0)
            cut = self._packed(part.ref, part.place.side).stored[
                _relative_slice(y, rows), _relative_slice(x, own)
            ]
            return np.asarray(cut, np.float32) * _SIGNS[part.keep]
        bands, columns, pieces = self._index(part)[level], part.place.columns(level), []
        for rows in _row_bands(y):
            data = self._band(bands[rows.start // SIDE])
            if level:
                piece = np.frombuffer(data, "<f4").reshape(-1, len(columns))[
                    :, _relative_slice(x, columns)
                ]
            else:
                piece = (
                    part.pixels(data)[: len(rows), _relative_slice(x, columns)] * _SIGNS[part.keep]
                )
            pieces.append(piece)
        return np.concatenate(pieces, dtype=np.float32)

    def _read_index(self, part: _TilePyramid) -> _Index:
        data = self._store.get(part.index_key)
        if bytes(data[:_CHECKSUM_BYTES]) != checksum(data[_CHECKSUM_BYTES:]).encode():
            raise DamagedError(f"The store has damaged {part.index_key}: it will be made again.")
        return decode(_Index, data[_CHECKSUM_BYTES:])


def _stored_tiles_under(
    image: StoredImage, level: int, rows: range, columns: range, keep: Keep
) -> list[_TilePyramid]:
    """List the stored tiles that lie under these cells of a zoom level."""
    size, tile = image.geometry.size, image.tile
    down, across = (
        range((cells.start << level) // tile, (min(cells.stop << level, size) - 1) // tile + 1)
        for cells in (rows, columns)
    )
    per_axis = -(-size // tile)
    return [
        _TilePyramid(
            image.tiles[y * per_axis + x] or _ZEROS,
            _TilePosition(y * tile, x * tile, tile, size),
            image.dtype,
            keep,
        )
        for y, x in product(down, across)
    ]


def _build_zoom_levels(store: Store, part: _TilePyramid) -> None:
    place = part.place
    index: _Index = {0: {}}
    cells = _first_stored_level(store, part, index[0])
    body: list[memoryview] = []
    start = 0
    for level in range(FIRST_STORED, coarsest_level(place.image_size) + 1):
        rows, index[level] = place.rows(level), {}
        for band in _row_bands(rows):
            data = np.ascontiguousarray(cells[_relative_slice(band, rows)], "<f4").data.cast("B")
            ref = Ref(part.key, len(data), checksum(data))
            index[level][band.start // SIDE] = _StoredRowBand(ref, start)
            body.append(data)
            start += len(data)
        cells = _downsample_by_two(cells, rows.start, place.columns(level).start)
    store.put(part.key, *body)
    listing = encode(index)
    store.put(part.index_key, checksum(listing).encode(), listing)


def _first_stored_level(
    store: Store, part: _TilePyramid, listed: dict[int, _StoredRowBand]
) -> Cells:
    """Reduce a stored tile to the finest zoom level that is kept, in one checked read.

    The checksums of its bands of rows are added to `listed` on the way.
    """
    place = part.place
    row_bytes = place.side * np.dtype(part.dtype).itemsize
    bands = list(_row_bands(range(place.top, place.top + place.side)))
    rows = place.rows(FIRST_STORED)
    reduced = np.empty((len(rows), len(place.columns(FIRST_STORED))), np.float32)
    parts: Iterator[memoryview]
    if packing_suffix(part.ref):
        packed, all_rows = _read_packed(store, part.ref, place.side).stored, place.rows(0)
        strips = (np.asarray(packed[_relative_slice(band, all_rows), :]) for band in bands)
        parts = (each.data.cast("B") for each in strips)
    else:
        parts = read_in_parts(store, part.ref, [len(band) * row_bytes for band in bands])
    for data, band in zip(parts, bands, strict=True):
        if band.start >= place.image_size:
            continue
        ref = Ref(part.ref.key, len(data), checksum(data))
        listed[band.start // SIDE] = _StoredRowBand(ref, (band.start - place.top) * row_bytes)
        cells = part.pixels(data)[: place.image_size - band.start]
        cells = cells if part.keep == "peaks" else -cells
        for level in range(FIRST_STORED):
            cells = _downsample_by_two(cells, band.start >> level, place.left >> level)
        first = (band.start >> FIRST_STORED) - rows.start
        reduced[first : first + len(cells)] = cells
    return reduced


def _read_packed(store: Store, ref: Ref, side: int) -> Tile:
    return read_tile(store, ref, side, "float32")


def _downsample_by_two(cells: NDArray[np.floating], top: int, left: int) -> Cells:
    """Compute the next zoom level, as the maximum of each 2 by 2 cells.

    The cells begin at [top, left] of their level, and one with no partner stands alone.
    """
    height, width = cells.shape
    margins = (top % 2, (top + height) % 2), (left % 2, (left + width) % 2)
    if np.any(margins):
        cells = np.pad(cells, margins, "edge")
    cells = np.fmax(cells[::2], cells[1::2])
    return np.fmax(cells[:, ::2], cells[:, 1::2], dtype=np.float32)


def _row_bands(rows: range) -> Iterator[range]:
    """Cut a range of rows wherever the viewer's tiles meet."""
    cuts = range((rows.start // SIDE + 1) * SIDE, rows.stop, SIDE)
    return (range(*ends) for ends in pairwise([rows.start, *cuts, rows.stop]))


def _intersection(one: range, other: range) -> range:
    return range(max(one.start, other.start), min(one.stop, other.stop))


def _relative_slice(inner: range, outer: range) -> slice:
    return slice(inner.start - outer.start, inner.stop - outer.start)
