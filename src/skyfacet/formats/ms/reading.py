"""The rows of one field in one data column. Casacore is not safe to use from several threads."""

from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from skyfacet.errors import BadInputError
from skyfacet.formats import frames
from skyfacet.formats.archive import (
    Field,
    Rows,
    ScatteredReads,
    VisibilityReader,
    choose_field,
)
from skyfacet.formats.correlations import Samples
from skyfacet.formats.ms.description import field_names, identity, read_field, read_setup, uvw_frame
from skyfacet.formats.ms.feeds import (
    Baselines,
    antennas_share_sky,
    feed_angle,
    geometry_gives_uvw,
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
    open_main,
    read_column,
    read_rows,
    segments,
    select,
)
from skyfacet.formats.ms.tiles import TiledColumn, find_tiled_columns, is_empty
from skyfacet.formats.ms.turned import turned_fields
from skyfacet.formats.sorting import ChunkedFile
from skyfacet.formats.time_scales import seconds_ahead

_SEARCH_ROWS = 2**14
_REQUIRED_COLUMNS = [
    *("ANTENNA1", "ANTENNA2", "DATA_DESC_ID", "FIELD_ID"),
    *("FLAG", "FLAG_ROW", "TIME", "UVW"),
]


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
        self, path: Path, column: str, wanted_field: int | str | None, weights: str = "WEIGHT"
    ) -> None:
        self.path, self.column, self._weights_from = path, column, weights
        self.from_sigma = weights == "SIGMA"
        with open_main(path) as main:
            self._stamps, self._segments = file_stamps(main), segments(main)
            require_restored(main)
            _check_columns(main, column, weights)
            self.has_corrected_data = "CORRECTED_DATA" in main.colnames()
            counts = _count_rows(main)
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
        self._uniform = len(counts) == 1
        self._used: Baselines | None = None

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
        with self._open() as main:
            used = self._used = self._used or used_baselines(main, self._field)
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
        with self._open() as main:
            chosen = read_column(main, "DATA_DESC_ID", span) == setup
            chosen &= read_column(main, "FIELD_ID", span) == self._field
        return np.flatnonzero(chosen) + span.start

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
            cells = CellReader(main, rows, self.setups[setup], channels, self._quick_columns(setup))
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
            for name in (self.column, "FLAG", weights):
                wanted = shape[1:] if name == self._weights_from else shape
                if not filled(ends, name).all() or ends.getcol(name).shape[1:] != wanted:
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


def _count_rows(main: Table) -> Counter[tuple[int, int]]:
    """Count the rows of each pair of field and data description."""
    counts: Counter[tuple[int, int]] = Counter()
    for segment in segments(main):
        fields = read_column(main, "FIELD_ID", segment)
        descriptions = read_column(main, "DATA_DESC_ID", segment)
        pairs = np.stack([fields, descriptions], axis=1).astype(np.int32).view(np.int64)
        keys, rows = np.unique(pairs, return_counts=True)
        for (field, key), count in zip(keys[:, None].view(np.int32), rows.tolist(), strict=True):
            counts[int(field), int(key)] += count
    return counts
