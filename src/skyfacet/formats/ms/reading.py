"""A Measurement Set as numbered chunks, sorted in uvw a block at a time."""

import math
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import xxhash
from numpy.typing import NDArray

from skyfacet.chunks import Chunk, Sampling, channel_blocks, partition_rows, rows_per_chunk
from skyfacet.errors import BadInputError
from skyfacet.formats.ms.description import choose_field, read_pointing, read_window
from skyfacet.formats.ms.stokes import excluded_rows, read_stokes_i
from skyfacet.formats.ms.tables import (
    Rows,
    Table,
    filled,
    open_main,
    read_column,
    segments,
    select,
)

BLOCK_SAMPLES = 2**25
"""What one reader holds while it sorts, at 12 bytes each."""

_BLOCK_ROWS = 2**21
_PROBE_SAMPLES = 2**22
_PROBE_RUNS = 64
_REQUIRED_COLUMNS = [
    *("ANTENNA1", "ANTENNA2", "DATA_DESC_ID", "FIELD_ID"),
    *("FLAG", "FLAG_ROW", "TIME", "UVW", "WEIGHT"),
]


@dataclass(frozen=True)
class Block:
    """Samples that are read and sorted together, by one process."""

    indices: range  # of its chunks
    visibilities: int
    description: int  # DATA_DESC_ID
    span: range  # of the table's rows; those of other windows and fields are passed over
    bands: tuple[slice, ...]  # adjacent runs of channels; a chunk has one
    chunk_rows: int


class MeasurementSet:
    """One field and data column, checked and cut into blocks.

    It holds no open table, so it can be sent to other processes, each to read its own blocks.
    Casacore is not safe to use from several threads.
    """

    def __init__(
        self, path: str | Path, column: str = "DATA", field: int | str | None = None
    ) -> None:
        self.path, self.column = Path(path).absolute(), column
        with open_main(self.path) as main:
            self._check_columns(main)
            counts = _count_rows(main)
            self.field = choose_field(main, {field for field, _ in counts}, field)
            rows = {key[1]: count for key, count in sorted(counts.items()) if key[0] == self.field}
            self._windows = {description: read_window(main, description) for description in rows}
            self._samples = sum(rows[key] * self._windows[key].cell_shape[0] for key in rows)
            self._blocks: list[Block] = []
            digest, start, usable = xxhash.xxh3_128(), math.inf, False
            for description, group in self._groups(main):
                self._check_cells(main, description, group)
                usable = usable or self._any_weight(main, description, group)
                self._probe(main, description, group, digest)
                start = min(start, main.getcell("TIME", group[0]))
                self._cut(main, description, group, digest)
            if not usable:
                raise BadInputError(
                    f"Every sample of {column} in {self.path} is flagged, not finite, without "
                    "weight or an autocorrelation: check its flags and weights."
                )
            self.pointing = read_pointing(main, self.field, self._windows.values(), start)
        digest.update(repr((self.pointing, self._blocks)).encode())
        self.fingerprint = f"ms-{digest.hexdigest()}"

    @property
    def chunk_count(self) -> int:
        return self._blocks[-1].indices.stop if self._blocks else 0

    @property
    def visibilities(self) -> int:
        return sum(block.visibilities for block in self._blocks)

    def blocks(self) -> list[Block]:
        return list(self._blocks)

    def read(self, block: Block) -> Iterator[tuple[int, Chunk]]:
        """The block's chunks with their indices, the same in every process and on every call."""
        window = self._windows[block.description]
        first = block.bands[0].start
        with open_main(self.path) as main:
            rows = self._rows_by_window(main, block.span).get(block.description, np.arange(0))
            rows, uvw = _located(main, rows) if len(rows) else (rows, np.empty((0, 3)))
            groups = list(partition_rows(uvw, block.chunk_rows)) if len(rows) else []
            if len(groups) * len(block.bands) != len(block.indices):
                raise BadInputError(f"{self.path} changed while it was being read: start again.")
            channels = slice(first, block.bands[-1].stop)
            visibilities, weights = read_stokes_i(main, self.column, window, rows, channels)
        indices = iter(block.indices)
        for band in block.bands:
            held = slice(band.start - first, band.stop - first)
            for group in groups:
                sampling = Sampling(uvw[group], window.frequencies[band], rows[group], band.start)
                chunk = Chunk(sampling, visibilities[group, held], _narrow(weights[group, held]))
                yield next(indices), chunk

    def _rows_by_window(self, main: Table, span: range) -> dict[int, Rows]:
        descriptions = read_column(main, "DATA_DESC_ID", span)
        descriptions[read_column(main, "FIELD_ID", span) != self.field] = -1
        found = {key: np.flatnonzero(descriptions == key) + span.start for key in self._windows}
        return {key: rows for key, rows in found.items() if len(rows)}

    def _groups(self, main: Table) -> Iterator[tuple[int, Rows]]:
        """The field's rows, by data description, in groups that are sorted together."""
        for segment in segments(main):
            for description, rows in self._rows_by_window(main, segment).items():
                widest = max(run[-1].stop - run[0].start for run in self._runs(main, description))
                most_rows = min(_BLOCK_ROWS, max(1, BLOCK_SAMPLES // widest))
                for group in np.array_split(rows, math.ceil(len(rows) / most_rows)):
                    yield description, group

    def _runs(self, main: Table, description: int) -> list[tuple[slice, ...]]:
        """The window's bands, in the runs that are read together."""
        bands = channel_blocks(self._windows[description].frequencies)
        return [tuple(bands[i : i + RUN]) for i in range(0, len(bands), RUN)]

    def _cut(self, main: Table, description: int, group: Rows, digest: xxhash.xxh3_128) -> None:
        """Add the blocks of a group of rows."""
        rows, uvw = _located(main, group)
        lost = np.setdiff1d(group, rows, assume_unique=True) if len(rows) < len(group) else rows[:0]
        if self._any_weight(main, description, lost):
            raise BadInputError(
                f"{self.path} has unflagged rows whose UVW is not finite, at or after row "
                f"{lost[0]}: flag them or recompute their coordinates."
            )
        if not len(rows):
            return
        digest.update(rows.data)
        digest.update(uvw.data)
        runs = self._runs(main, description)
        widest = max(band.stop - band.start for run in runs for band in run)
        chunk_rows = rows_per_chunk(widest, self._samples)
        per_band = sum(1 for _ in partition_rows(uvw, chunk_rows))
        span = range(rows[0], rows[-1] + 1)
        for run in runs:
            indices = range(self.chunk_count, self.chunk_count + per_band * len(run))
            samples = len(rows) * (run[-1].stop - run[0].start)
            self._blocks.append(Block(indices, samples, description, span, run, chunk_rows))

    def _check_columns(self, main: Table) -> None:
        present = main.colnames()
        data = [name for name in present if main.coldatatype(name).endswith("complex")]
        if self.column not in data:
            remedy = f"choose one of {', '.join(data)} with --column" if data else "add one"
            raise BadInputError(f"{self.path} has no data column {self.column}: {remedy}.")
        if missing := [name for name in _REQUIRED_COLUMNS if name not in present]:
            raise BadInputError(
                f"{self.path} lacks the columns {', '.join(missing)}: give a whole Measurement Set."
            )

    def _check_cells(self, main: Table, description: int, group: Rows) -> None:
        shape = self._windows[description].cell_shape
        ends = select(main, group[[0, -1]])
        spectra = ["WEIGHT_SPECTRUM"] if filled(ends, "WEIGHT_SPECTRUM").all() else []
        for name in (self.column, "FLAG", *spectra):
            if not filled(ends, name).all() or ends.getcol(name).shape[1:] != shape:
                raise BadInputError(
                    f"{name} in {self.path} is empty, or does not have its window's "
                    f"{shape[0]} channels and {shape[1]} correlations: fill or repair it."
                )

    def _any_weight(self, main: Table, description: int, rows: Rows) -> bool:
        """Whether any of these rows has a usable sample; it stops at the first that it finds."""
        if not len(rows):
            return False
        rows = rows[~excluded_rows(select(main, rows))]
        window = self._windows[description]
        step = max(1, _PROBE_SAMPLES // 4 // len(window.frequencies))
        return any(
            read_stokes_i(main, self.column, window, rows[i : i + step], slice(None))[1].any()
            for i in range(0, len(rows), step)
        )

    def _probe(self, main: Table, description: int, group: Rows, digest: xxhash.xxh3_128) -> None:
        """Fingerprint all of a small set's samples, or evenly spread runs of a large one's.

        The last row is always read, so that a truncated file is noticed before any chunk is sent.
        """
        window = self._windows[description]
        digest.update(excluded_rows(select(main, group)).data)
        share = min(1.0, _PROBE_SAMPLES / self._samples)
        runs = max(2, round(_PROBE_RUNS * len(group) * len(window.frequencies) / self._samples))
        length = math.ceil(share * len(group) / runs)
        starts = np.linspace(0, len(group) - length, runs).astype(int)
        probed = group[np.unique(starts[:, None] + np.arange(length))]
        digest.update(window.frequencies.data)
        for values in read_stokes_i(main, self.column, window, probed, slice(None)):
            digest.update(values.data)


RUN = 1


def _count_rows(main: Table) -> Counter[tuple[int, int]]:
    """How many rows each (field, data description) has."""
    counts: Counter[tuple[int, int]] = Counter()
    for segment in segments(main):
        fields, descriptions = (
            read_column(main, name, segment) for name in ("FIELD_ID", "DATA_DESC_ID")
        )
        for field in np.unique(fields).tolist():
            keys, rows = np.unique(descriptions[fields == field], return_counts=True)
            counts.update({(field, int(key)): int(n) for key, n in zip(keys, rows, strict=True)})
    return counts


def _located(main: Table, rows: Rows) -> tuple[Rows, NDArray[np.float64]]:
    """The rows that have a finite uvw, and that uvw. The others are on no grid."""
    uvw = select(main, rows).getcol("UVW")
    if np.isfinite(uvw).all():
        return rows, uvw
    finite = np.isfinite(uvw).all(axis=1)
    return rows[finite], uvw[finite]


def _narrow(weights: NDArray[np.float32]) -> NDArray[np.float32]:
    """[row, 1] if that loses nothing."""
    first = weights[:, :1]
    return first.copy() if (weights == first).all() else weights
