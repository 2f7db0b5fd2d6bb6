"""A file of visibilities as numbered chunks, sorted in uvw a block of dumps at a time.

`skyfacet.data.ordering` decides the chunks from the rows' times and uvw alone. This module fetches
their samples, in memory and scratch space that do not grow with the size of a dump. It has two
ways of doing so, which give the same chunks:

- **Gathering.** Where the file can be read in any order, each process reads just the rows of the
  chunks that it is about to send.
- **Staging.** Otherwise the rows are read in order and set down in scratch files (see `staging`).
  A block that is too large for that is read in several passes, each for some groups or bands.
"""

import math
from collections.abc import Callable, Iterator, Sequence
from contextlib import nullcontext
from dataclasses import dataclass, replace
from functools import partial
from itertools import pairwise
from typing import Any

import numpy as np
import psutil
import xxhash
from numpy.typing import NDArray

from skyfacet.data.chunks import has_coordinates
from skyfacet.data.merging import FileSetDescription, SourceFile
from skyfacet.data.ordering import channel_blocks, dump_blocks, group_rows
from skyfacet.data.sky import TOPOCENTRIC, Direction, Stokes, stokes_in
from skyfacet.formats.archive import Rows, Spread, VisibilityReader, pieces_of, split
from skyfacet.formats.coverage import coverage_of
from skyfacet.formats.repeats import RepeatedRows, hashed_rows
from skyfacet.formats.staging import (
    HEAD,
    ChunkBundle,
    LoadedRows,
    ScratchFile,
    ScratchRows,
    ScratchSection,
    load_stretches,
    write_to_scratch,
)
from skyfacet.formats.survey import FileSurvey

STAGED_SAMPLES = 2**29
"""The most samples in scratch files at once, at 8 bytes each, or 12 if weights vary along a row."""

PART_SAMPLES = 2**21
"""The samples that one process of an ingest reads at a time, and about what it sends at a time."""

BUNDLE_SAMPLES = 2**23
"""The most samples read as one bundle. A larger group of rows is taken a few sub-bands at a
time."""

MAX_SORTED_ROWS = 2**24
"""The most rows that are sorted together: twice a dump of 4,096 antennas."""

_MAX_DUMPS_IN_SEGMENT = 2**15  # a set in baseline order has a new time in every row
_EFFICIENT_READ_BYTES = 2**18  # reading so many at a random place does not waste a disk
_PART_ROWS = 2**16  # at most, since a row of few channels costs casacore as much as 30 samples
_LABELLED_ROWS = 2**15  # by one process at a time
_COVERAGE_RUNS = 2**18  # of baselines, in the descriptions of all of an observation's files
_MIN_COVERAGE_RUNS = 64  # in that of one file
_CACHE_SHARE = 0.7  # of the available memory

Bundles = dict[Stokes, list[ChunkBundle]]

_Part = tuple[NDArray[np.void], ScratchFile]
"""Some rows that one process reads at a time, and the scratch file that it writes them to."""


@dataclass(frozen=True)
class Block:
    """A block of whole dumps of one spectral setup, whose rows are sorted into chunks together."""

    indices: range  # of its chunks
    visibilities: int
    setup: int
    span: range  # of the file's rows; those of other setups and fields are passed over
    sorting: str  # a checksum of the rows, their uvw and their groups


class ChunkedFile:
    """A file of visibilities, checked and cut into blocks of dumps, ready to be read as chunks.

    Every Stokes parameter is cut in the same way.

    It holds nothing open, so it can be sent to other processes, each to read its own blocks.
    """

    def __init__(
        self,
        archive: VisibilityReader,
        stokes: str = "I",
        aim: Direction | None = None,
        spread: Spread = map,
    ) -> None:
        """Check a file. `spread` reads its small columns, perhaps in other processes."""
        self.path, self.stokes = archive.path, stokes_in(stokes)
        self.has_corrected_data, self.remarks = archive.has_corrected_data, archive.remarks
        self._archive = archive
        self._blocks: list[Block] = []
        self._first_heads: NDArray[np.void] | None = None
        survey, repeats = FileSurvey(archive, self.stokes), RepeatedRows(archive)
        with archive.any_order(keep=True):
            for setup in archive.setups:
                for span in _block_spans(archive, setup, survey, spread):
                    if len(rows := _rows_within(archive, setup, span)):
                        heads, lost = _group_file_rows(archive, setup, rows, spread, repeats)
                        survey.add(setup, rows, lost)
                        self._add_block(setup, heads)
            self.pointing, self.contents = survey.finish_checks(aim)
            self.weightless, self.repeated_row = survey.weightless, repeats.find(self.stokes[0])
        # The blocks count too: an ingest can be resumed only if its chunks are cut the same way.
        survey.digest.update(repr((self.pointing, self.contents, self._blocks)).encode())
        if peculiarities := self.pointing.peculiarities:
            survey.digest.update(repr(peculiarities).encode())
        self.fingerprint = f"ms-{survey.digest.hexdigest()}"

    def __getstate__(self) -> dict[str, Any]:
        """Pickle without the cached rows, or a sender of many files would hold a block of each."""
        return vars(self) | {"_first_heads": None}

    @property
    def chunk_count(self) -> int:
        return self._blocks[-1].indices.stop if self._blocks else 0

    @property
    def visibilities(self) -> int:
        """The number of visibilities in each Stokes parameter."""
        return sum(block.visibilities for block in self._blocks)

    @property
    def description(self) -> FileSetDescription:
        archive = self._archive
        identity = archive.identity() or self.fingerprint
        file = SourceFile(
            self.path.name,
            identity,
            self.chunk_count,
            column=archive.column,
            from_sigma=archive.from_sigma,
            left_out=archive.left_out,
            gains=archive.gains,
            gains_digest=archive.gains_digest,
            scaled_weights=archive.scaled_weights,
            path=str(self.path),
            dead_antennas=archive.dead_antennas,
        )
        return FileSetDescription(self.pointing, self.contents, (file,))

    def description_among(self, files: int) -> FileSetDescription:
        """Describe the file as one of so many, which takes a list of the samples that it holds."""
        if files == 1:
            return self.description
        runs = max(_MIN_COVERAGE_RUNS, _COVERAGE_RUNS // files)
        return replace(self.description, coverage=coverage_of(self._archive, self.contents, runs))

    def version(self) -> str | None:
        """Return text that changes whenever the data, flags or weights that are read may have.

        The fingerprint alone would not do, since it covers only some of a large file's samples.
        It is None if a change could not be noticed.
        """
        stamps = self._archive.stamps()
        frame = self.pointing.spectral_frame.removeprefix(TOPOCENTRIC)  # as in earlier versions
        weights = "SIGMA" * self._archive.from_sigma  # whose stamps may be those of WEIGHT
        own = repr((self.fingerprint, self._archive.column, stamps)) + frame + weights
        return None if stamps is None else own

    def stage(self, spread: Spread = map, wanted: range | None = None) -> Iterator[Bundles]:
        """Prepare the file's chunks for reading, and yield them a batch at a time.

        Every call gives the same chunks.

        Args:
            spread: does the heavy work, perhaps in other processes.
            wanted: the indices of the chunks that are needed. A few more may be given.
        """
        wanted = range(self.chunk_count) if wanted is None else wanted
        blocks = [
            each
            for each in self._blocks
            if max(wanted.start, each.indices.start) < min(wanted.stop, each.indices.stop)
        ]
        with self._archive.any_order() if blocks else nullcontext():
            for block in blocks:
                first, stop = block.indices.start, block.indices.stop
                own = range(max(wanted.start, first) - first, min(wanted.stop, stop) - first)
                heads = self._heads(block, spread)
                reader = _BlockReader(self._archive, self.stokes, block, heads, spread)
                for lot in reader.bundles(own, blocks_in_cache=min(2, len(self._blocks))):
                    # Once the last chunk is sent, another sender may seal the observation.
                    self._archive.check_unchanged(block.setup)
                    yield lot
        self._archive.check_unchanged()

    def _heads(self, block: Block, spread: Spread) -> NDArray[np.void]:
        if block is self._blocks[0] and self._first_heads is not None:
            return self._first_heads
        rows = _rows_within(self._archive, block.setup, block.span)
        heads, _ = _group_file_rows(self._archive, block.setup, rows, spread)
        if _checksum(heads) != block.sorting:
            raise self._archive.modified_error()
        return heads

    def _add_block(self, setup: int, heads: NDArray[np.void]) -> None:
        if not len(heads):
            return
        if not self._blocks:
            self._first_heads = heads  # nothing can be sent while they are being found again
        frequencies = np.array(self._archive.setups[setup].window.frequencies)
        chunks = (int(heads["group"].max()) + 1) * len(channel_blocks(frequencies))
        indices = range(self.chunk_count, self.chunk_count + chunks)
        span = range(heads["row"][0], heads["row"][-1] + 1)
        samples = len(heads) * len(frequencies)
        self._blocks.append(Block(indices, samples, setup, span, _checksum(heads)))


class _BlockReader:
    """A reader that turns one block of dumps into bundles of chunks.

    Groups and bands are given as ranges of their numbers.
    """

    def __init__(
        self,
        archive: VisibilityReader,
        stokes: Sequence[Stokes],
        block: Block,
        heads: NDArray[np.void],
        spread: Spread,
    ) -> None:
        self._archive, self._stokes, self._block = archive, stokes, block
        self._heads, self._spread = heads, spread
        self._window = archive.setups[block.setup].window
        self._frequencies = np.array(self._window.frequencies)
        self._bands = channel_blocks(self._frequencies)
        self._rows_before = np.cumsum(np.bincount(heads["group"] + 1))  # [group + 1]

    def bundles(self, chunks: range, blocks_in_cache: int) -> Iterator[Bundles]:
        """Yield the bundles that hold these chunks, which are counted from the block's first."""
        count = len(self._bands)
        groups, span = range(chunks[0] // count, chunks[-1] // count + 1), self._block.span
        reads = self._archive.scattered_reads(self._block.setup)
        room = _CACHE_SHARE * psutil.virtual_memory().available / blocks_in_cache
        if reads and reads.row_bytes * len(span) <= room:
            yield self._bundles_read_directly(groups, prefetch=True)
        elif reads and reads.contiguous_bytes >= _EFFICIENT_READ_BYTES:
            yield self._bundles_read_directly(groups, prefetch=False)
        else:
            yield from (
                self._bundles_through_scratch(*each) for each in self._scratch_batches(groups)
            )

    def _bundles_read_directly(self, groups: range, prefetch: bool) -> Bundles:
        """Make bundles that read their scattered rows straight from the file.

        Times and antennas are read here, in order, because their columns are slow to gather from.
        """
        rows, read = (
            self._heads["row"],
            partial(_read_labels, self._archive, self._block.setup, prefetch),
        )
        parts = np.array_split(rows, math.ceil(len(rows) / _LABELLED_ROWS))
        labels = np.concatenate(list(self._spread(read, parts)))
        order = np.argsort(self._heads["group"], kind="stable")
        out: Bundles = {each: [] for each in self._stokes}
        for run in self._runs(groups, PART_SAMPLES // len(self._frequencies)):
            own = np.sort(order[self._rows_before[run.start] : self._rows_before[run.stop]])
            known = self._heads.take(own), labels.take(own)
            for bands in self._band_runs(len(own)):
                for stokes, bundles in out.items():
                    what = self._block.setup, *known, stokes, self._channels(bands)
                    bundles.append(
                        self._bundle(
                            run, bands, partial(_read_scattered_rows, self._archive, *what)
                        )
                    )
        return out

    def _scratch_batches(self, groups: range) -> Iterator[tuple[range, range]]:
        """Cut the groups of rows and the sub-bands into batches that fit in scratch space.

        Whole rows of some groups are best where a row's channels lie together on the disk. Where
        they do not, a tile holds a few channels of very many rows, and a pass over some groups
        would read every tile. A pass then takes fewer bands, of as many groups as it can.
        """
        rows = int(self._rows_before[groups.stop] - self._rows_before[groups.start])
        largest_group = int(np.diff(self._rows_before).max())
        runs = len(self._band_runs(largest_group))
        if self._archive.channels_read_together(self._block.setup) < len(self._frequencies):
            runs = max(runs, math.ceil(rows * len(self._frequencies) / STAGED_SAMPLES))
        band_runs = split(range(len(self._bands)), runs)
        widest = max(len(self._frequencies[self._channels(bands)]) for bands in band_runs)
        for run in self._runs(groups, STAGED_SAMPLES // widest):
            yield from ((run, bands) for bands in band_runs)

    def _bundles_through_scratch(self, groups: range, bands: range) -> Bundles:
        archive, setup, channels = self._archive, self._block.setup, self._channels(bands)
        labels, width = self._heads["group"], channels.stop - channels.start
        heads = self._heads[(groups.start <= labels) & (labels < groups.stop)]
        size = max(min(PART_SAMPLES, _PART_ROWS * width), archive.least_read(setup))
        count = min(len(heads), math.ceil(len(heads) * width / size))
        parts = [(part, ScratchFile()) for part in np.array_split(heads, count)]
        read = partial(_stage_part, archive, setup, self._stokes, channels)
        by_stokes = zip(*self._spread(read, parts), strict=True)
        # [part, group]: how many of the part's rows come before the group.
        counts = [np.bincount(own["group"] + 1, minlength=groups.stop + 1) for own, _ in parts]
        starts = np.cumsum(counts, axis=1)

        def bundle(sections: Sequence[ScratchSection], run: range) -> ChunkBundle:
            spans = zip(parts, sections, starts[:, [run.start, run.stop]].tolist(), strict=True)
            stretches = [
                ScratchRows(scratch, section, start, end - start)
                for (_, scratch), section, (start, end) in spans
                if end > start
            ]
            return self._bundle(run, bands, partial(load_stretches, stretches, width))

        runs = self._runs(groups, size // width)
        return {
            stokes: [bundle(sections, run) for run in runs]
            for stokes, sections in zip(self._stokes, by_stokes, strict=True)
        }

    def _runs(self, groups: range, max_rows: int) -> list[range]:
        """Cut groups into ranges of at most `max_rows` rows, unless one group alone has more."""
        runs, start = [], groups.start
        while start < groups.stop:
            limit = self._rows_before[start] + max_rows
            stop = int(self._rows_before.searchsorted(limit, side="right")) - 1
            runs.append(range(start, start := min(max(stop, start + 1), groups.stop)))
        return runs

    def _band_runs(self, rows: int) -> list[range]:
        count = math.ceil(rows * len(self._frequencies) / BUNDLE_SAMPLES)
        return split(range(len(self._bands)), count)

    def _channels(self, bands: range) -> slice:
        return slice(self._bands[bands[0]].start, self._bands[bands[-1]].stop)

    def _bundle(self, groups: range, bands: range, load: Callable[[], LoadedRows]) -> ChunkBundle:
        count = len(self._bands)
        indices = [self._block.indices[group * count + band] for group in groups for band in bands]
        channels = self._bands[bands.start : bands.stop]
        return ChunkBundle(indices, groups, channels, self._window.number, self._frequencies, load)


def _block_spans(
    archive: VisibilityReader, setup: int, survey: FileSurvey, spread: Spread
) -> Iterator[range]:
    """Yield the ranges of the file's rows that are sorted together, and note their times in
    `survey`.

    A dump is a run of the setup's rows that have the same time.
    """
    first_rows, rows_before, count, last_time, end = [], [], 0, math.nan, 0
    for segment in archive.segments(setup):
        if len(rows := archive.rows(setup, segment)):
            times = np.concatenate(list(spread(partial(archive.times, setup), pieces_of(rows))))
            starts = np.flatnonzero(np.diff(times, prepend=last_time) != 0)
            survey.add_times(times[starts])
            starts = starts[:: math.ceil(len(starts) / _MAX_DUMPS_IN_SEGMENT) or 1]
            first_rows += rows[starts].tolist()
            rows_before += (count + starts).tolist()
            count, last_time, end = count + len(rows), times[-1], int(rows[-1]) + 1
    edges, before = [*first_rows, end], [*rows_before, count]
    for dumps in dump_blocks(np.diff(before), archive.setups[setup].cell_shape[0]):
        pieces = math.ceil((before[dumps.stop] - before[dumps.start]) / MAX_SORTED_ROWS)
        yield from split(range(edges[dumps.start], edges[dumps.stop]), pieces)


def _rows_within(archive: VisibilityReader, setup: int, span: range) -> Rows:
    """Find a setup's rows a segment at a time, since other setups may have many between them."""
    ends = (each.stop for each in archive.segments(setup) if span.start < each.stop < span.stop)
    pieces = pairwise([span.start, *ends, span.stop])
    return np.concatenate([archive.rows(setup, range(*piece)) for piece in pieces])


def _group_file_rows(
    archive: VisibilityReader,
    setup: int,
    rows: Rows,
    spread: Spread,
    repeats: RepeatedRows | None = None,
) -> tuple[NDArray[np.void], Rows]:
    """Read the rows' uvw and assign each to a group. Show them to `repeats`, if that is given.

    Returns `HEAD` records of the rows that have coordinates, and the numbers of the other rows.
    """
    read, pieces = partial(_located_rows, archive, setup, bool(repeats)), list[tuple[Any, Any]]()
    for located, uvw, hashed in spread(read, pieces_of(rows)):
        pieces.append((located, uvw))
        if repeats:
            repeats.add(hashed)
    located, uvw = map(np.concatenate, zip(*pieces, strict=True))
    pieces.clear()
    heads = np.empty(len(uvw), HEAD)
    heads["row"], heads["uvw"] = rows[located], uvw
    heads["group"] = group_rows(uvw, np.array(archive.setups[setup].window.frequencies)).labels()
    return heads, rows[~located]


def _located_rows(
    archive: VisibilityReader, setup: int, hashed: bool, rows: Rows
) -> tuple[NDArray[np.bool_], NDArray[np.float64], NDArray[np.void] | None]:
    """Return which rows have coordinates, the uvw of those, and if asked their `hashed_rows`."""
    uvw = archive.uvw(setup, rows)
    if not (located := has_coordinates(uvw, archive.setups[setup].window.frequencies)).all():
        rows, uvw = rows[located], uvw[located]
    return located, uvw, hashed_rows(archive, setup, rows, uvw) if hashed else None


def _checksum(heads: NDArray[np.void]) -> str:
    return xxhash.xxh3_64_hexdigest(heads.data)


def _read_labels(
    archive: VisibilityReader, setup: int, prefetch: bool, rows: Rows
) -> NDArray[np.void]:
    if prefetch:
        archive.prefetch(setup, range(rows[0], rows[-1] + 1))
    return archive.labels(setup, rows)


def _read_scattered_rows(
    archive: VisibilityReader,
    setup: int,
    heads: NDArray[np.void],
    labels: NDArray[np.void],
    stokes: Stokes,
    channels: slice,
) -> LoadedRows:
    [samples] = archive.samples(setup, heads["row"].copy(), labels["excluded"], [stokes], channels)
    return LoadedRows(heads, labels, *samples)


def _stage_part(
    archive: VisibilityReader, setup: int, stokes: Sequence[Stokes], channels: slice, part: _Part
) -> list[ScratchSection]:
    heads, scratch = part
    return write_to_scratch(
        scratch, heads, *archive.read(setup, heads["row"].copy(), stokes, channels)
    )
