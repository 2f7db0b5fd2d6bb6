"""A Measurement Set as numbered chunks, sorted in uvw a block at a time."""

import math
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import xxhash
from numpy.typing import NDArray

from skyfacet.chunks import channel_blocks, rows_per_chunk
from skyfacet.errors import BadInputError, ConflictError
from skyfacet.formats.ms.description import read_pointing
from skyfacet.formats.ms.selection import Selection
from skyfacet.formats.ms.staging import Band, ScratchFile, set_down, sort_rows
from skyfacet.formats.ms.stokes import read_stokes_i
from skyfacet.formats.ms.tables import Rows, Table, file_stamps, open_main, segments, select, split

BLOCK_SAMPLES = 2**28
"""What is in scratch files at once, at 8 bytes each, or 12 if weights vary along a row."""

BAND_SAMPLES = 2**25
"""What one process holds while it sorts, at as many bytes."""

PART_SAMPLES = 2**22
"""What one process reads at a time."""

_BLOCK_ROWS = 2**20
_FEWEST_ROWS = 2**16  # sorting fewer together costs each pass more than it saves the ingest

Spread = Callable[[Callable[[Any], Any], Iterable[Any]], Iterable[Any]]
"""`map`, perhaps over other processes."""

Bands = tuple[slice, ...]
"""Adjacent runs of channels. A chunk has one."""


@dataclass(frozen=True)
class Block:
    """Samples that are read together, and whose rows are sorted together."""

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
            self._stamps = file_stamps(main)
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

    def stage(self, block: Block, spread: Spread = map) -> list[Band]:
        """Read the block into scratch files. Its bands give the same chunks on every call."""
        spans = split(block.span, math.ceil(block.visibilities / PART_SAMPLES))
        parts = [(span, ScratchFile()) for span in spans]
        offsets = spread(partial(self._stage_part, block), parts)
        filled = [(scratch, at) for (_, scratch), at in zip(parts, offsets, strict=True) if at]
        frequencies = self._selection.windows[block.description].frequencies
        indices = split(block.indices, len(block.bands))
        return [
            Band(
                indices[number],
                frequencies[band],
                band.start,
                block.chunk_rows,
                block.sorting,
                [(scratch, at[number]) for scratch, at in filled],
            )
            for number, band in enumerate(block.bands)
        ]

    def _stage_part(self, block: Block, part: tuple[range, ScratchFile]) -> list[int]:
        selection, (span, scratch) = self._selection, part
        window, first = selection.windows[block.description], block.bands[0].start
        with open_main(self.path) as main:
            if file_stamps(main) != self._stamps:
                raise ConflictError(
                    f"{self.path} was written to while it was being read: run the command again, "
                    "which resumes only if what was sent is unchanged."
                )
            rows, uvw = _located(main, selection.rows(main, span, block.description))
            if not len(rows):
                return []
            channels = slice(first, block.bands[-1].stop)
            visibilities, weights = read_stokes_i(main, selection.column, window, rows, channels)
        bands = [slice(band.start - first, band.stop - first) for band in block.bands]
        return set_down(scratch, rows, uvw, [(visibilities[:, b], weights[:, b]) for b in bands])

    def _groups(self, main: Table) -> Iterator[tuple[int, Rows, list[Bands]]]:
        """Rows of one data description that are sorted together, and their blocks' channels."""
        selection = self._selection
        for description, window in selection.windows.items():
            runs = _runs_of_bands(window.frequencies)
            longest = max(run[-1].stop - run[0].start for run in runs)
            limits = _BLOCK_ROWS, BLOCK_SAMPLES // longest, BAND_SAMPLES // _widest_band(runs)
            most_rows = max(1, min(limits))
            for segment in segments(main):
                if len(rows := selection.rows(main, segment, description)):
                    for group in np.array_split(rows, math.ceil(len(rows) / most_rows)):
                        yield description, group, runs

    def _add_blocks(
        self, description: int, rows: Rows, uvw: NDArray[np.float64], runs: list[Bands]
    ) -> None:
        chunk_rows = rows_per_chunk(_widest_band(runs), self._selection.samples)
        groups, sorting = sort_rows(rows, uvw, chunk_rows)
        span = range(rows[0], rows[-1] + 1)
        for run in runs:
            indices = range(self.chunk_count, self.chunk_count + len(groups) * len(run))
            samples = len(rows) * (run[-1].stop - run[0].start)
            self._blocks.append(
                Block(indices, samples, description, span, run, chunk_rows, sorting)
            )


def _runs_of_bands(frequencies: NDArray[np.float64]) -> list[Bands]:
    """Which of a window's bands are read together: all, unless that leaves too few rows to sort."""
    bands = channel_blocks(frequencies)
    runs = min(len(bands), math.ceil(len(frequencies) * _FEWEST_ROWS / BLOCK_SAMPLES))
    return [tuple(bands[i] for i in run) for run in split(range(len(bands)), runs)]


def _widest_band(runs: list[Bands]) -> int:
    return max(band.stop - band.start for run in runs for band in run)


def _located(main: Table, rows: Rows) -> tuple[Rows, NDArray[np.float64]]:
    """The rows that have a finite uvw, and that uvw. The others are on no grid."""
    uvw = select(main, rows).getcol("UVW") if len(rows) else np.empty((0, 3))
    finite = np.isfinite(uvw).all(axis=1)
    return rows[finite], uvw[finite]
