"""The rows of one field in one data column. Casacore is not safe to use from several threads."""

import math
import zlib
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from functools import cached_property, partial
from pathlib import Path
from typing import Any, TypeVar
from weakref import WeakKeyDictionary

import numpy as np
from numpy.typing import NDArray

from skyfacet.errors import BadInputError
from skyfacet.formats import frames
from skyfacet.formats.archive import (
    ROWS_AT_ONCE,
    Field,
    Rows,
    ScatteredReads,
    Spread,
    VisibilityReader,
    choose_field,
    split,
)
from skyfacet.formats.correlations import Samples
from skyfacet.formats.ms.description import field_names, identity, read_field, read_setup, uvw_frame
from skyfacet.formats.ms.feeds import (
    Baselines,
    antennas_share_sky,
    feed_angle,
    geometry_gives_uvw,
    usable_rows,
    used_baselines,
)
from skyfacet.formats.ms.restoring import require_restored
from skyfacet.formats.ms.stokes import CellReader, read_labels, read_stokes
from skyfacet.formats.ms.tables import (
    Table,
    column_stamps,
    data_columns,
    file_stamps,
    filled,
    is_sequential,
    open_main,
    read_array,
    read_column,
    read_rows,
    segments,
    select,
)
from skyfacet.formats.ms.tiles import TiledColumn, find_tiled_columns, is_empty
from skyfacet.formats.ms.turned import turned_fields
from skyfacet.formats.ms.unpacked import UnpackedCells, has_room_for, unpack
from skyfacet.formats.sorting import ChunkedFile
from skyfacet.formats.time_scales import seconds_ahead

T = TypeVar("T")

_SEARCH_ROWS = 2**14
_REQUIRED_COLUMNS = [
    *("ANTENNA1", "ANTENNA2", "DATA_DESC_ID", "FIELD_ID"),
    *("FLAG", "FLAG_ROW", "TIME", "UVW"),
]

_KEPT = WeakKeyDictionary["MainTable", dict[int, UnpackedCells]]()
"""The decompressed column of the set that was checked last, so that it need not be read again."""


class MeasurementSet(ChunkedFile):
    """A Measurement Set, checked and ready to be read as chunks."""

    def __init__(
        self,
        path: str | Path,
        column: str = "DATA",
        field: int | str | None = None,
        stokes: str = "I",
    ) -> None:
        super().__init__(MainTable(Path(path).absolute(), column, field), stokes)


class MainTable(VisibilityReader):
    """The reader of a Measurement Set's main table, whose setups are keyed by DATA_DESC_ID."""

    probe_runs = 64

    def __init__(
        self,
        path: Path,
        column: str,
        wanted_field: int | str | None,
        weights: str = "WEIGHT",
        spread: Spread = map,
    ) -> None:
        """Check a set. `spread` reads its small columns, and is never called while it is open."""
        self.path, self.column, self._weights_from = path, column, weights
        self._spread = spread
        self.from_sigma = weights == "SIGMA"
        with open_main(path) as main:
            self._stamps, self._segments = file_stamps(main), segments(main)
            require_restored(main)
            _check_columns(main, column, weights)
            self.has_corrected_data = "CORRECTED_DATA" in main.colnames()
        pieces = (each for _, own in self._in_pieces(_count_rows) for each in own)
        counts = sum(pieces, Counter[tuple[int, int]]())
        with self._open() as main:
            names = field_names(main, {field for field, _ in counts})
            self._field = field = choose_field(path, names, wanted_field)
            self.row_counts = {key[1]: counts[key] for key in sorted(counts) if key[0] == field}
            self.setups = {key: read_setup(main, key) for key in self.row_counts}
            self._identity, self._frame = identity(main), uvw_frame(main, field)
            scale = main.getcolkeywords("TIME").get("MEASINFO", {}).get("Ref")
            self.clock_offset = seconds_ahead(scale, main.getcell("TIME", 0), path)
            self._needed, spectrum = [column, "FLAG"], f"{weights}_SPECTRUM"
            if spectrum in main.colnames() and not is_empty(main, spectrum):
                self._needed.append(spectrum)
            self._tiles = find_tiled_columns(main, self._needed)
            self._is_sequential = is_sequential(main, column)
        self._uniform = len(counts) == 1
        self._used: Baselines | None = None
        self._unpacked: dict[int, UnpackedCells] = {}
        if self._is_sequential:
            _KEPT.clear()
        if self._is_sequential and not has_room_for(self._values):
            self.remarks += (
                f"{column} of {path} is slow to read unless it is decompressed first: set TMPDIR "
                f"to a folder with {math.ceil(16 * self._values / 1e9)} GB free.",
            )

    def __getstate__(self) -> dict[str, Any]:
        """Pickle without the index of rows, which the processes that read samples do not need."""
        kept = {name: value for name, value in vars(self).items() if name != "_packed_rows"}
        return kept | {"_spread": map}

    def _in_pieces(self, read: Callable[[Table, range], T]) -> Iterator[tuple[range, list[T]]]:
        """Yield each segment, with what is read from each of its pieces."""
        for segment in self._segments:
            pieces = split(segment, math.ceil(len(segment) / ROWS_AT_ONCE))
            yield segment, list(self._spread(partial(self._read_piece, read), pieces))

    def _read_piece(self, read: Callable[[Table, range], T], span: range) -> T:
        with self._open() as main:
            return read(main, span)

    @property
    def _values(self) -> int:
        return sum(
            rows * math.prod(self.setups[k].cell_shape) for k, rows in self.row_counts.items()
        )

    @contextmanager
    def any_order(self, keep: bool = False) -> Iterator[None]:
        if self._is_sequential:
            self._unpacked = _KEPT.pop(self, {})
            _KEPT.clear()
            self._unpacked = self._unpacked or self._unpack()
        try:
            yield
            if keep and self._unpacked:
                _KEPT[self] = self._unpacked
        finally:
            self._unpacked = {}

    def _unpack(self) -> dict[int, UnpackedCells]:
        if not has_room_for(self._values):
            return {}
        shapes = {key: setup.cell_shape for key, setup in self.setups.items()}
        with self._open() as main:
            if unpacked := unpack(main, self.column, self._field, shapes):
                return unpacked
        raise BadInputError(
            f"{self.column} in {self.path} is empty in some rows, or does not have their "
            "windows' channels and correlations: fill or repair it."
        )

    def identity(self) -> str:
        return self._identity

    def stamps(self) -> Sequence[object] | None:
        with self._open() as main:
            return column_stamps(main, [*self._needed, *_REQUIRED_COLUMNS, self._weights_from])

    def scattered_reads(self, setup: int) -> ScatteredReads | None:
        columns = self._quick_columns(setup)
        if not set(self._needed) <= set(columns):
            return None
        row_bytes = sum(each.row_bytes for each in columns.values())
        return ScatteredReads(row_bytes, columns[self.column].contiguous_bytes)

    def prefetch(self, setup: int, span: range) -> None:
        for column in self._quick_columns(setup).values():
            column.prefetch(span)

    def channels_read_together(self, setup: int) -> int:
        tiles = self._tiles.get(self.column)
        return tiles.tile_channels if tiles else super().channels_read_together(setup)

    def _quick_columns(self, setup: int) -> dict[str, TiledColumn]:
        """Return the tiled columns that are quicker to read straight from disk than through
        casacore.
        """
        shape = self.setups[setup].cell_shape
        return {
            name: column
            for name, column in self._tiles.items()
            if column.cell_shape == shape and column.is_quick
        }

    def field(self) -> Field:
        usable = self._in_pieces(partial(usable_rows, self._field))
        used = self._used = self._used or used_baselines(usable)
        with self._open() as main:
            field = read_field(main, self._field, used.antennas)
            windows = [each.window.number for each in self.setups.values()]
            angle = feed_angle(main, field.telescope, windows, used)
            if angle is None or not (field.site and frames.is_supported(field.frame)):
                return field
            centre = frames.to_j2000(field.direction, field.frame).direction
            is_sound = geometry_gives_uvw(main, centre, used)
            is_sound &= antennas_share_sky(main, field.site, used)
            is_sound &= self._field not in turned_fields(main, self.column)
            return field._replace(feed_angle=angle) if is_sound else field

    def segments(self, setup: int) -> list[range]:
        return self._segments

    def rows(self, setup: int, span: range) -> Rows:
        if self._uniform:
            return np.arange(span.start, span.stop)
        found = [np.empty(0, np.int64)]
        for segment, packed in zip(self._segments, self._packed_rows, strict=True):
            if setup in packed and segment.start < span.stop and span.start < segment.stop:
                steps = np.frombuffer(zlib.decompress(packed[setup]), np.int32)
                rows = segment.start + np.cumsum(steps, dtype=np.int64)
                found.append(rows[slice(*rows.searchsorted([span.start, span.stop]))])
        return np.concatenate(found)

    @cached_property
    def _packed_rows(self) -> list[dict[int, bytes]]:
        """For each segment and setup, the steps between the field's rows, which compress well."""
        index = []
        for _, pieces in self._in_pieces(_fields_and_setups):
            fields, keys = np.concatenate(pieces, axis=1)
            keys = keys[rows := np.flatnonzero(fields == self._field)]
            order = np.argsort(keys, kind="stable")
            distinct, starts = np.unique(keys[order], return_index=True)
            steps = (np.diff(each, prepend=0) for each in np.split(rows[order], starts[1:]))
            packed = (zlib.compress(each.astype(np.int32).data, 1) for each in steps)
            index.append(dict(zip(distinct.tolist(), packed, strict=False)))
        return index

    def uvw(self, setup: int, rows: Rows) -> NDArray[np.float64]:
        with self._open() as main:
            return self._frame.uvw(read_rows(main, "UVW", rows))

    def times(self, setup: int, rows: Rows) -> NDArray[np.float64]:
        with self._open() as main:
            return read_rows(main, "TIME", rows) - self.clock_offset

    def lengths(self, setup: int, rows: Rows) -> NDArray[np.float64]:
        with self._open() as main:
            is_given = "INTERVAL" in main.colnames()
            return read_rows(main, "INTERVAL", rows) if is_given else np.zeros(len(rows))

    def labels(self, setup: int, rows: Rows) -> NDArray[np.void]:
        with self._open() as main:
            return read_labels(main, rows, self.clock_offset)

    def samples(
        self,
        setup: int,
        rows: Rows,
        excluded: NDArray[np.bool_],
        stokes: Sequence[str],
        channels: slice,
    ) -> list[Samples]:
        with self._open() as main:
            unpacked = {self.column: self._unpacked[setup]} if self._unpacked else {}
            direct = self._quick_columns(setup) | unpacked
            cells = CellReader(main, rows, self.setups[setup], channels, direct)
            return read_stokes(cells, self.column, stokes, excluded, self._weights_from)

    def usable(self, setup: int, rows: Rows) -> Iterator[Rows]:
        for start in range(0, len(rows), _SEARCH_ROWS):
            near = rows[start : start + _SEARCH_ROWS]
            yield near[~self.labels(setup, near)["excluded"]]

    def check_cells(self, setup: int, rows: Rows) -> None:
        shape = self.setups[setup].cell_shape
        with self._open() as main:
            ends = select(main, rows[[0, -1]])
            spectrum = f"{self._weights_from}_SPECTRUM"
            weights = spectrum if filled(ends, spectrum).all() else self._weights_from
            checked = ["FLAG", weights] if self._unpacked else [self.column, "FLAG", weights]
            for name in checked:
                wanted = shape[1:] if name == self._weights_from else shape
                if not filled(ends, name).all() or read_array(ends, name).shape[1:] != wanted:
                    raise BadInputError(
                        f"{name} in {main.name()} is empty, or does not have its window's "
                        f"{shape[0]} channels and {shape[1]} correlations: fill or repair it."
                    )

    @contextmanager
    def _open(self) -> Iterator[Table]:
        with open_main(self.path) as main:
            if file_stamps(main) != self._stamps:
                raise self.modified_error()
            yield main


def _check_columns(main: Table, column: str, weights: str) -> None:
    present, data = main.colnames(), data_columns(main)
    if column not in data:
        remedy = f"choose one of {', '.join(data)} with --column" if data else "add one"
        raise BadInputError(f"{main.name()} has no data column {column}: {remedy}.")
    if missing := [name for name in (*_REQUIRED_COLUMNS, weights) if name not in present]:
        raise BadInputError(
            f"{main.name()} lacks the columns {', '.join(missing)}: give a whole Measurement Set."
        )


def _count_rows(main: Table, span: range) -> Counter[tuple[int, int]]:
    """Count the rows of each pair of field and data description."""
    pairs = np.stack(_fields_and_setups(main, span), axis=1).astype(np.int32).view(np.int64)
    keys, rows = np.unique(pairs, return_counts=True)
    found = map(tuple, keys[:, None].view(np.int32).tolist())
    return Counter(dict(zip(found, rows.tolist(), strict=True)))


def _fields_and_setups(main: Table, span: range) -> list[NDArray[np.int32]]:
    return [read_column(main, name, span) for name in ("FIELD_ID", "DATA_DESC_ID")]
