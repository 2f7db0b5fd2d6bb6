"""Sorting chunks back into slabs of whole rows, in memory that does not grow with the set.

Chunks gather until they are a slab's worth. Threads sort those by row, and add each slab's share to
a scratch file. A slab is later put together from its shares. So the work of Python grows with the
number of shares, and not with how many slabs each chunk's rows are scattered over.
"""

import tempfile
import threading
import weakref
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Sampling
from skyfacet.formats import _native
from skyfacet.formats.ms.background import Backlog, map_ahead
from skyfacet.formats.ms.tables import Table, segments
from skyfacet.formats.shared_file import SharedFile

SLAB_SAMPLES = 2**22
"""The most samples in a slab, at 9 bytes each, and about as many as are sorted at once, at 16."""

STRETCH = np.dtype(
    [("row", "i8"), ("uvw", "f8", 3), ("time", "f8"), ("antennas", "u2", 2), ("band", "i4")]
)
"""The record of one row of one chunk. Its band is a place in a list of `Band`, and its time is NaN
if the chunk has no times or antennas."""

_STRETCH_SAMPLES = STRETCH.itemsize // 8  # which take as many bytes
_SLAB_ROWS = 2**20
_SCRATCH_FILES = 64
_SLABS_AT_ONCE = 4


class Band(NamedTuple):
    """The channels of a chunk."""

    first_channel: int
    frequencies: NDArray[np.float64]  # Hz


class Slab(NamedTuple):
    """A range of rows with the samples that were given for them. All others are 0."""

    span: range
    values: NDArray[np.complex64]  # [row, channel]
    covered: NDArray[np.intp]  # [row], how many of its first channels were all given
    stretches: NDArray[np.void]
    bands: list[Band]


class _Share(NamedTuple):
    """Some stretches, and their samples end to end."""

    stretches: NDArray[np.void]
    values: NDArray[np.complex64]


class _StoredShare(NamedTuple):
    offset: int
    stretches: int
    values: int


_Chunk = tuple[NDArray[np.void], NDArray[np.complex64]]


def slab_spans(main: Table, channels: int) -> list[range]:
    """Cut a table's rows, which have at most so many channels, into the ranges of its slabs."""
    return segments(main, min(_SLAB_ROWS, max(1, SLAB_SAMPLES // channels)))


def scratch_bytes(rows: int, samples: int) -> int:
    """Return about how much disk it takes to sort so many rows, with so many samples in all."""
    size = samples + _STRETCH_SAMPLES * rows
    return 8 * size * (size > SLAB_SAMPLES)


class RowSorter:
    """Scratch files through which chunks are sorted back into ranges of whole rows.

    The files have no names, since others may be able to write to their folder. Each serves some
    neighbouring slabs, and its room is freed once the last of them has been taken.
    """

    def __init__(self, main: Table, folder: Path, channels: int) -> None:
        """Prepare for the rows of `main`, which have at most so many channels."""
        self._spans = slab_spans(main, channels)
        self._edges = np.array([*(span.start for span in self._spans), main.nrows()])
        self._folder, self._channels = folder, channels
        self._bands, self._band_numbers = list[Band](), dict[tuple[int, bytes], int]()
        self._waiting, self._samples = list[_Chunk](), 0
        self._backlog, self._lock = Backlog[None](_SLABS_AT_ONCE), threading.Lock()
        self._files: dict[int, SharedFile] = {}
        self._ends = defaultdict[int, int](int)  # of the files
        self._shares = defaultdict[int, list[_Share | _StoredShare]](list)  # by slab
        weakref.finalize(self, _close_all, self._files)

    def add(self, sampling: Sampling, visibilities: NDArray[np.complex64]) -> None:
        """Take a chunk's [row, channel] values, which must not be changed afterwards.

        Its rows and channels must be ones that the set has.
        """
        key = sampling.first_channel, sampling.frequencies.tobytes()
        if (band := self._band_numbers.setdefault(key, len(self._bands))) == len(self._bands):
            self._bands.append(Band(sampling.first_channel, sampling.frequencies.copy()))
        stretches = np.empty(len(sampling.rows), STRETCH)
        stretches["row"], stretches["uvw"], stretches["band"] = sampling.rows, sampling.uvw, band
        stretches["time"] = np.nan if sampling.times is None else sampling.times
        stretches["antennas"] = 0 if sampling.antennas is None else sampling.antennas
        values = np.ascontiguousarray(visibilities, np.complex64).reshape(sampling.shape)
        self._waiting.append((stretches, values))
        self._samples += values.size + _STRETCH_SAMPLES * len(stretches)
        if self._samples > SLAB_SAMPLES:
            self._backlog.add(self._set_down, self._waiting)
            self._waiting, self._samples = [], 0

    def slabs(self) -> Iterator[Slab]:
        """Return all of the set's rows in order, once every chunk has been added."""
        last = list(self._sorted(self._waiting))
        self._backlog.finish()
        for number, share in last:
            self._shares[number].append(share)
        return self._each_slab()

    def close(self) -> None:
        """Stop taking chunks. Slabs that have been asked for can still be read."""
        self._backlog.close()

    def _each_slab(self) -> Iterator[Slab]:
        slabs = map_ahead(self._assembled, range(len(self._spans)), _SLABS_AT_ONCE)
        for number, slab in enumerate(slabs):
            if (own := self._file_of(number)) != self._file_of(number + 1) and own in self._files:
                self._files.pop(own).close()
            yield slab

    def _file_of(self, slab: int) -> int:
        return slab * _SCRATCH_FILES // len(self._spans)

    def _sorted(self, chunks: list[_Chunk]) -> Iterator[tuple[int, _Share]]:
        """Empty a list of chunks, and yield the share of them that each slab has."""
        if not chunks:
            return
        stretches = np.concatenate([own for own, _ in chunks])
        widths = np.concatenate([np.full(len(own), values.shape[1]) for own, values in chunks])
        order = stretches["row"].argsort(kind="stable")
        starts, places = np.r_[0, widths[order].cumsum()], np.empty_like(order)
        places[order] = starts[:-1]
        values, stop = np.empty(starts[-1], np.complex64), len(order)
        while chunks:
            _, given = chunks.pop()
            own = slice(stop - len(given), stop)
            _copy(given, np.arange(len(given)) * given.shape[1], widths[own], values, places[own])
            stop = own.start
        stretches = stretches[order]
        edges = stretches["row"].searchsorted(self._edges)
        for number in np.flatnonzero(np.diff(edges)).tolist():
            first, end = edges[number : number + 2]
            yield number, _Share(stretches[first:end], values[starts[first] : starts[end]])

    def _set_down(self, chunks: list[_Chunk]) -> None:
        for slab, share in self._sorted(chunks):
            number = self._file_of(slab)
            with self._lock:
                if number not in self._files:
                    made = tempfile.TemporaryFile(buffering=0, dir=self._folder)  # noqa: SIM115
                    self._files[number] = SharedFile(made)
                offset = self._ends[number]
                self._ends[number] += sum(each.nbytes for each in share)
                self._shares[slab].append(_StoredShare(offset, *map(len, share)))
            for array in share:
                self._files[number].write(array.view(np.uint8).data, offset)
                offset += array.nbytes

    def _assembled(self, number: int) -> Slab:
        span, stretches = self._spans[number], [np.empty(0, STRETCH)]
        values = np.zeros((len(span), self._channels), np.complex64)
        is_given, ones = np.zeros(values.shape, bool), np.ones(self._channels, bool)
        firsts = np.array([band.first_channel for band in self._bands])
        widths = np.array([len(band.frequencies) for band in self._bands])
        for share in self._shares.pop(number, ()):
            own, given = share if isinstance(share, _Share) else self._load(number, share)
            places = (own["row"] - span.start) * self._channels + firsts[own["band"]]
            sizes = widths[own["band"]]
            _copy(given, sizes.cumsum() - sizes, sizes, values, places)
            _copy(ones, np.zeros_like(sizes), sizes, is_given, places)
            stretches.append(own.copy())
        covered = np.where(is_given.all(axis=1), self._channels, is_given.argmin(axis=1))
        return Slab(span, values, covered, np.concatenate(stretches), self._bands)

    def _load(self, slab: int, stored: _StoredShare) -> _Share:
        share = _Share(np.empty(stored.stretches, STRETCH), np.empty(stored.values, np.complex64))
        file, parts = self._files[self._file_of(slab)], [each.view(np.uint8).data for each in share]
        if not file.read_into(parts, stored.offset):
            raise OSError("a scratch file is cut short")
        return share


def _copy(source: NDArray, starts: NDArray, sizes: NDArray, to: NDArray, places: NDArray) -> None:
    """Copy stretches between two contiguous arrays of one type, counting in their elements."""
    flat = [each.reshape(-1).view(np.uint8) for each in (source, to)]
    size = to.itemsize
    _native.copy_stretches(flat[0], size * starts, size * sizes, flat[1], size * places)


def _close_all(files: dict[int, SharedFile]) -> None:
    for file in files.values():
        with suppress(OSError):  # what a full disk did not take is no longer wanted
            file.close()
