"""A Measurement Set as numbered chunks, sorted in uvw a block at a time."""

import math
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from itertools import pairwise
from pathlib import Path
from typing import Any

import numpy as np
import xxhash
from numpy.typing import NDArray

from skyfacet.chunks import channel_blocks, partition_rows, rows_per_chunk
from skyfacet.errors import BadInputError, ConflictError, SkyfacetError
from skyfacet.formats.ms.description import Window, read_pointing
from skyfacet.formats.ms.selection import Selection
from skyfacet.formats.ms.staging import HEAD, Bundle, ScratchFile, Stretch, set_down
from skyfacet.formats.ms.stokes import read_stokes_i
from skyfacet.formats.ms.tables import (
    Rows,
    Table,
    file_stamps,
    open_main,
    read_rows,
    segments,
    split,
)

BLOCK_SAMPLES = 2**28
"""What is in scratch files at once, at 8 bytes each, or 12 if weights vary along a row."""

PART_SAMPLES = 2**21
"""What one process reads at a time, and about what it sends at a time."""

_BLOCK_ROWS = 2**20
_FEWEST_ROWS = 2**16  # sorting fewer together costs each pass more than it saves the ingest

Spread = Callable[[Callable[[Any], Any], Iterable[Any]], Iterable[Any]]
"""`map`, perhaps over other processes."""

Bands = tuple[slice, ...]
"""Adjacent runs of channels. A chunk has one."""

_Part = tuple[NDArray[np.void], ScratchFile]
"""The heads of rows that one process reads at a time, and where it sets them down."""


@dataclass(frozen=True)
class Block:
    """Samples that are read together, and whose rows are sorted together."""

    indices: range  # of its chunks
    visibilities: int
    description: int  # DATA_DESC_ID
    span: range  # of the table's rows; those of other windows and fields are passed over
    bands: Bands
    chunk_rows: int
    sorting: str  # a checksum of the rows, their uvw and their groups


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
                chunk_rows = rows_per_chunk(_widest_band(runs), selection.samples)
                heads, lost = _grouped(main, group, chunk_rows)
                selection.check(main, description, group, lost)
                usable = usable or selection.any_weight(main, description, group)
                start = min(start, main.getcell("TIME", group[0]))
                for values in selection.probe(main, description, group):
                    digest.update(values.data)
                if len(heads):
                    self._add_blocks(description, heads, runs, chunk_rows)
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

    def stage(self, block: Block, spread: Spread = map) -> list[Bundle]:
        """Read the block into scratch files. Its bundles give the same chunks on every call."""
        selection, heads = self._selection, self._heads(block)
        window = selection.windows[block.description]
        count = min(len(heads), math.ceil(block.visibilities / PART_SAMPLES))
        parts = [(part, ScratchFile()) for part in np.array_split(heads, count)]
        channels = slice(block.bands[0].start, block.bands[-1].stop)
        read = partial(_stage_part, self.path, self._stamps, selection.column, window, channels)
        return _bundles(block, window, parts, list(spread(read, parts)))

    def _heads(self, block: Block) -> NDArray[np.void]:
        if block.sorting == self._blocks[0].sorting:
            return self._first_heads
        with _unchanged(self.path, self._stamps) as main:
            rows = self._selection.rows(main, block.span, block.description)
            heads, _ = _grouped(main, rows, block.chunk_rows)
        if _checksum(heads) != block.sorting:
            raise SkyfacetError("The Measurement Set changed while it was being read: start again.")
        return heads

    def _groups(self, main: Table) -> Iterator[tuple[int, Rows, list[Bands]]]:
        """Rows of one data description that are sorted together, and their blocks' channels."""
        selection = self._selection
        for description, window in selection.windows.items():
            runs = _runs_of_bands(window.frequencies)
            longest = max(run[-1].stop - run[0].start for run in runs)
            most_rows = max(1, min(_BLOCK_ROWS, BLOCK_SAMPLES // longest))
            for segment in segments(main):
                if len(rows := selection.rows(main, segment, description)):
                    for group in np.array_split(rows, math.ceil(len(rows) / most_rows)):
                        yield description, group, runs

    def _add_blocks(
        self, description: int, heads: NDArray[np.void], runs: list[Bands], chunk_rows: int
    ) -> None:
        if not self._blocks:
            self._first_heads = heads  # nothing can be sent while they are being found again
        groups, sorting = int(heads["group"].max()) + 1, _checksum(heads)
        span = range(heads["row"][0], heads["row"][-1] + 1)
        for run in runs:
            indices = range(self.chunk_count, self.chunk_count + groups * len(run))
            samples = len(heads) * (run[-1].stop - run[0].start)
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


def _grouped(main: Table, rows: Rows, chunk_rows: int) -> tuple[NDArray[np.void], Rows]:
    """The heads of the rows that have a finite uvw; and the other rows, which are on no grid."""
    uvw, lost = read_rows(main, "UVW", rows), rows[:0]
    if not np.isfinite(uvw).all():
        finite = np.isfinite(uvw).all(axis=1)
        rows, uvw, lost = rows[finite], uvw[finite], rows[~finite]
    heads = np.empty(len(rows), HEAD)
    heads["row"], heads["uvw"] = rows, uvw
    for group, members in enumerate(partition_rows(uvw, chunk_rows) if len(rows) else ()):
        heads["group"][members] = group
    return heads, lost


def _checksum(heads: NDArray[np.void]) -> str:
    return xxhash.xxh3_64_hexdigest(heads.data)


@contextmanager
def _unchanged(path: Path, stamps: list[tuple[int, int]]) -> Iterator[Table]:
    with open_main(path) as main:
        if file_stamps(main) != stamps:
            raise ConflictError(
                f"{path} was written to while it was being read: run the command again, "
                "which resumes only if what was sent is unchanged."
            )
        yield main


def _stage_part(
    path: Path,
    stamps: list[tuple[int, int]],
    column: str,
    window: Window,
    channels: slice,
    part: _Part,
) -> int:
    heads, scratch = part
    with _unchanged(path, stamps) as main:
        samples = read_stokes_i(main, column, window, heads["row"].copy(), channels)
    return set_down(scratch, heads, *samples)


def _bundles(
    block: Block, window: Window, parts: list[_Part], weight_columns: list[int]
) -> list[Bundle]:
    """Share out the block's groups in runs of about a part's size."""
    bands = len(block.bands)
    groups = len(block.indices) // bands
    counts = [np.bincount(heads["group"] + 1, minlength=groups + 1) for heads, _ in parts]
    starts = np.cumsum(counts, axis=1)  # [part, group]: how many rows come before the group
    before = starts.sum(axis=0)
    _, firsts = np.unique(before[:-1] * len(parts) // before[-1], return_index=True)
    bundles = []
    for first, stop in pairwise([*firsts.tolist(), groups]):
        spans = zip(parts, weight_columns, starts[:, [first, stop]].tolist(), strict=True)
        stretches = [
            Stretch(scratch, len(heads), columns, start, end - start)
            for (heads, scratch), columns, (start, end) in spans
            if end > start
        ]
        indices = block.indices[first * bands : stop * bands]
        bundles.append(
            Bundle(indices, range(first, stop), block.bands, window.frequencies, stretches)
        )
    return bundles
