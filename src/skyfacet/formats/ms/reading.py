"""A Measurement Set as numbered chunks, sorted in uvw a block at a time."""

import math
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import product
from pathlib import Path

import numpy as np
import xxhash
from numpy.typing import NDArray

from skyfacet.chunks import Chunk, Sampling, channel_blocks, partition_rows, rows_per_chunk
from skyfacet.errors import BadInputError
from skyfacet.formats.ms.description import read_pointing
from skyfacet.formats.ms.selection import Selection
from skyfacet.formats.ms.stokes import read_stokes_i
from skyfacet.formats.ms.tables import Rows, Table, open_main, segments, select, tile_channels

BLOCK_SAMPLES = 2**25
"""What one reader holds while it sorts, at 12 bytes each."""

_BLOCK_ROWS = 2**20
_FEWEST_ROWS = 2**16  # sorting fewer together costs each pass more than it saves the ingest

Bands = tuple[slice, ...]
"""Adjacent runs of channels. A chunk has one."""


@dataclass(frozen=True)
class Block:
    """Samples that are read and sorted together, by one process."""

    indices: range  # of its chunks
    visibilities: int
    description: int  # DATA_DESC_ID
    span: range  # of the table's rows; those of other windows and fields are passed over
    bands: Bands
    chunk_rows: int
    sorting: str  # a checksum of each chunk's rows and uvw


class MeasurementSet:
    """One field and data column, checked and cut into blocks.

    It holds no open table, so it can be sent to other processes, each to read its own blocks.
    Casacore is not safe to use from several threads.
    """

    def __init__(
        self, path: str | Path, column: str = "DATA", field: int | str | None = None
    ) -> None:
        self.path = Path(path).absolute()
        self._blocks: list[Block] = []
        digest, start, usable = xxhash.xxh3_128(), math.inf, False
        with open_main(self.path) as main:
            self._selection = selection = Selection.make(main, column, field)
            for description, group, runs in self._groups(main):
                selection.check(main, description, group)
                usable = usable or selection.any_weight(main, description, group)
                start = min(start, main.getcell("TIME", group[0]))
                for values in selection.probe(main, description, group):
                    digest.update(values.data)
                rows, uvw = _located(main, group)
                if len(rows):
                    self._add_blocks(description, rows, uvw, runs)
            if not usable:
                raise BadInputError(
                    f"Every sample of {column} in {self.path} is flagged, not finite, without "
                    "weight or an autocorrelation: check its flags and weights."
                )
            self.pointing = read_pointing(main, selection.field, selection.windows.values(), start)
        # The blocks count too: an ingest can be resumed only if its chunks are cut the same way.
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
        selection = self._selection
        window, first = selection.windows[block.description], block.bands[0].start
        channels = slice(first, block.bands[-1].stop)
        with open_main(self.path) as main:
            rows, uvw = _located(main, selection.rows(main, block.span, block.description))
            groups, sorting = _sort(rows, uvw, block.chunk_rows)
            if sorting != block.sorting:
                raise BadInputError(f"{self.path} changed while it was being read: start again.")
            visibilities, weights = read_stokes_i(main, selection.column, window, rows, channels)
        for index, (band, group) in zip(block.indices, product(block.bands, groups), strict=True):
            held = group, slice(band.start - first, band.stop - first)
            sampling = Sampling(uvw[group], window.frequencies[band], rows[group], band.start)
            yield index, Chunk(sampling, visibilities[held], _narrow(weights[held]))

    def _groups(self, main: Table) -> Iterator[tuple[int, Rows, list[Bands]]]:
        """Rows of one data description that are sorted together, and their blocks' channels."""
        selection = self._selection
        tile = tile_channels(main, selection.column)
        for description, window in selection.windows.items():
            runs = _runs_of_bands(window.frequencies, selection.row_counts[description], tile)
            widest = max(run[-1].stop - run[0].start for run in runs)
            most_rows = min(_BLOCK_ROWS, max(1, BLOCK_SAMPLES // widest))
            for segment in segments(main):
                if len(rows := selection.rows(main, segment, description)):
                    for group in np.array_split(rows, math.ceil(len(rows) / most_rows)):
                        yield description, group, runs

    def _add_blocks(
        self, description: int, rows: Rows, uvw: NDArray[np.float64], runs: list[Bands]
    ) -> None:
        widest = max(band.stop - band.start for run in runs for band in run)
        chunk_rows = rows_per_chunk(widest, self._selection.samples)
        groups, sorting = _sort(rows, uvw, chunk_rows)
        span = range(rows[0], rows[-1] + 1)
        for run in runs:
            indices = range(self.chunk_count, self.chunk_count + len(groups) * len(run))
            samples = len(rows) * (run[-1].stop - run[0].start)
            self._blocks.append(
                Block(indices, samples, description, span, run, chunk_rows, sorting)
            )


def _runs_of_bands(frequencies: NDArray[np.float64], rows: int, tile: float) -> list[Bands]:
    """Which of a window's bands are read together.

    One at a time lets the most rows be sorted together, which makes the most compact chunks.
    But if the column's tiles are wider than a band, each run costs a read of them all.
    """
    bands = channel_blocks(frequencies)
    width = max(band.stop - band.start for band in bands)
    most = 1 if tile <= width else max(1, BLOCK_SAMPLES // min(rows, _FEWEST_ROWS) // width)
    step = math.ceil(len(bands) / math.ceil(len(bands) / most))
    return [tuple(bands[i : i + step]) for i in range(0, len(bands), step)]


def _located(main: Table, rows: Rows) -> tuple[Rows, NDArray[np.float64]]:
    """The rows that have a finite uvw, and that uvw. The others are on no grid."""
    uvw = select(main, rows).getcol("UVW")
    finite = np.isfinite(uvw).all(axis=1)
    return rows[finite], uvw[finite]


def _sort(rows: Rows, uvw: NDArray[np.float64], chunk_rows: int) -> tuple[list[Rows], str]:
    """Each chunk's places among the rows, and a checksum: processors may break ties differently."""
    groups = list(partition_rows(uvw, chunk_rows))
    digest = xxhash.xxh3_64()
    for values in (rows, uvw, *groups):
        digest.update(values.data)
    return groups, digest.hexdigest()


def _narrow(weights: NDArray[np.float32]) -> NDArray[np.float32]:
    """[row, 1] if that loses nothing."""
    first = weights[:, :1]
    return first.copy() if (weights == first).all() else weights
