"""A file of visibilities as numbered chunks, sorted in uvw a block at a time."""

import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from itertools import pairwise
from typing import Any

import numpy as np
import xxhash
from numpy.typing import NDArray

from skyfacet.data.contents import Window
from skyfacet.data.ordering import channel_blocks, group_rows
from skyfacet.data.sky import Stokes, stokes_in
from skyfacet.formats.archive import Archive, Rows, split
from skyfacet.formats.staging import HEAD, Bundle, ScratchFile, Section, Stretch, set_down
from skyfacet.formats.survey import Survey

BLOCK_SAMPLES = 2**28
"""What is in scratch files at once, at 8 bytes each, or 12 if weights vary along a row."""

PART_SAMPLES = 2**21
"""What one process reads at a time, and about what it sends at a time."""

_BLOCK_ROWS = 2**20
_MIN_ROWS = 2**16  # sorting fewer together costs each pass more than it saves the ingest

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
    setup: int
    span: range  # of the file's rows; those of other setups and fields are passed over
    bands: Bands
    sorting: str  # a checksum of the rows, their uvw and their groups


class Recording:
    """An archive, checked and cut into blocks. Every Stokes parameter is cut in the same way.

    It holds nothing open, so it can be sent to other processes, each to read its own blocks.
    """

    def __init__(self, archive: Archive, stokes: str = "I") -> None:
        self.path, self.stokes = archive.path, stokes_in(stokes)
        self._archive = archive
        self._blocks: list[Block] = []
        survey = Survey(archive, self.stokes)
        for setup, rows, runs in self._groups():
            heads, lost = _grouped(archive, setup, rows)
            survey.add(setup, rows, lost)
            if len(heads):
                self._add_blocks(setup, heads, runs)
        self.pointing, self.contents = survey.conclude()
        # The blocks count too: an ingest can be resumed only if its chunks are cut the same way.
        survey.digest.update(repr((self.pointing, self.contents, self._blocks)).encode())
        self.fingerprint = f"ms-{survey.digest.hexdigest()}"

    @property
    def chunk_count(self) -> int:
        return self._blocks[-1].indices.stop if self._blocks else 0

    @property
    def visibilities(self) -> int:
        """Of each parameter."""
        return sum(block.visibilities for block in self._blocks)

    def stage(self, spread: Spread = map) -> Iterator[dict[Stokes, list[Bundle]]]:
        """Read one block after another into scratch files. Every call gives the same chunks."""
        for block in self._blocks:
            yield self._stage(block, spread)
        self._archive.check_unchanged()

    def _stage(self, block: Block, spread: Spread) -> dict[Stokes, list[Bundle]]:
        archive, heads = self._archive, self._heads(block)
        size = max(PART_SAMPLES, archive.least_read(block.setup))
        count = min(len(heads), math.ceil(block.visibilities / size))
        parts = [(part, ScratchFile()) for part in np.array_split(heads, count)]
        channels = slice(block.bands[0].start, block.bands[-1].stop)
        read = partial(_stage_part, archive, block.setup, self.stokes, channels)
        sections = zip(*spread(read, parts), strict=True)
        bundles = partial(_bundles, block, archive.setups[block.setup].window, parts)
        return dict(zip(self.stokes, map(bundles, sections), strict=True))

    def _heads(self, block: Block) -> NDArray[np.void]:
        if block.sorting == self._blocks[0].sorting:
            return self._first_heads
        rows = self._archive.rows(block.setup, block.span)
        heads, _ = _grouped(self._archive, block.setup, rows)
        if _checksum(heads) != block.sorting:
            raise self._archive.written_to()
        return heads

    def _groups(self) -> Iterator[tuple[int, Rows, list[Bands]]]:
        """Rows of one setup that are sorted together, and their blocks' channels."""
        for key, setup in self._archive.setups.items():
            runs = _runs_of_bands(np.array(setup.window.frequencies))
            longest = max(run[-1].stop - run[0].start for run in runs)
            most_rows = max(1, min(_BLOCK_ROWS, BLOCK_SAMPLES // longest))
            for segment in self._archive.segments(key):
                if len(rows := self._archive.rows(key, segment)):
                    for group in np.array_split(rows, math.ceil(len(rows) / most_rows)):
                        yield key, group, runs

    def _add_blocks(self, setup: int, heads: NDArray[np.void], runs: list[Bands]) -> None:
        if not self._blocks:
            self._first_heads = heads  # nothing can be sent while they are being found again
        groups, sorting = int(heads["group"].max()) + 1, _checksum(heads)
        span = range(heads["row"][0], heads["row"][-1] + 1)
        for run in runs:
            indices = range(self.chunk_count, self.chunk_count + groups * len(run))
            samples = len(heads) * (run[-1].stop - run[0].start)
            self._blocks.append(Block(indices, samples, setup, span, run, sorting))


def _runs_of_bands(frequencies: NDArray[np.float64]) -> list[Bands]:
    """Which of a window's bands are read together: all, unless that leaves too few rows to sort."""
    bands = channel_blocks(frequencies)
    runs = min(len(bands), math.ceil(len(frequencies) * _MIN_ROWS / BLOCK_SAMPLES))
    return [tuple(bands[i] for i in run) for run in split(range(len(bands)), runs)]


def _grouped(archive: Archive, setup: int, rows: Rows) -> tuple[NDArray[np.void], Rows]:
    """The heads of the rows that have a finite uvw; and the other rows, which are on no grid."""
    uvw, lost = archive.uvw(setup, rows), rows[:0]
    if not np.isfinite(uvw).all():
        finite = np.isfinite(uvw).all(axis=1)
        rows, uvw, lost = rows[finite], uvw[finite], rows[~finite]
    heads = np.empty(len(rows), HEAD)
    heads["row"], heads["uvw"] = rows, uvw
    heads["group"] = group_rows(uvw, np.array(archive.setups[setup].window.frequencies)).labels()
    return heads, lost


def _checksum(heads: NDArray[np.void]) -> str:
    return xxhash.xxh3_64_hexdigest(heads.data)


def _stage_part(
    archive: Archive, setup: int, stokes: Sequence[Stokes], channels: slice, part: _Part
) -> list[Section]:
    heads, scratch = part
    return set_down(scratch, heads, *archive.read(setup, heads["row"].copy(), stokes, channels))


def _bundles(
    block: Block, window: Window, parts: list[_Part], sections: Sequence[Section]
) -> list[Bundle]:
    """Share out the block's groups in runs of about a part's size."""
    bands, frequencies = len(block.bands), np.array(window.frequencies)
    groups = len(block.indices) // bands
    counts = [np.bincount(heads["group"] + 1, minlength=groups + 1) for heads, _ in parts]
    starts = np.cumsum(counts, axis=1)  # [part, group]: how many rows come before the group
    before = starts.sum(axis=0)
    _, firsts = np.unique(before[:-1] * len(parts) // before[-1], return_index=True)
    bundles = []
    for first, stop in pairwise([*firsts.tolist(), groups]):
        spans = zip(parts, sections, starts[:, [first, stop]].tolist(), strict=True)
        stretches = [
            Stretch(scratch, section, start, end - start)
            for (_, scratch), section, (start, end) in spans
            if end > start
        ]
        indices = block.indices[first * bands : stop * bands]
        bundles.append(
            Bundle(indices, range(first, stop), block.bands, window.number, frequencies, stretches)
        )
    return bundles
