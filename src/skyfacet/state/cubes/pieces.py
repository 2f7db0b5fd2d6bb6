"""Pieces: the samples of a cube, laid out in scratch objects so that each plane can read its own.

An object has rows with the same channels. It begins with an entry for each plane in some ranges of
intervals and sub-bands, which says where that plane's piece is. Each interval's baselines follow,
and its pieces. A piece is its frequencies, then its visibilities and weights as [channel, row].
No record leads to these objects, so they go when their run is swept.

As the pieces are cut, each plane's samples are counted and their identities are summed. The plane
must find the same two numbers in what it reads, so a piece can be neither dropped nor doubled.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from concurrent.futures import Executor
from functools import partial
from itertools import pairwise
from typing import Any

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk, Sampling, with_single_weights
from skyfacet.data.doppler import MOST_PLANES_OF_A_SAMPLE, ChannelShares
from skyfacet.data.parts import mirror_to_positive_v
from skyfacet.data.planes import AxisCell, PlaneAxes
from skyfacet.state.cubes.scratch import (
    LostPieceError,
    SampleSums,
    Scratch,
    ScratchObject,
    ScratchTable,
    read_scratch,
    sum_of_hashes,
)
from skyfacet.store import Bytes, Ref, Store, checksum, read_unchecked, write_new

PIECE = np.dtype(
    [
        ("name", "S24"),  # of its object
        ("rows", "<u4"),  # 0 if the object has nothing for this plane
        ("channels", "<u4"),
        ("weight_columns", "<u4"),  # 1 if a row has one weight
        ("baselines_start", "<u8"),
        ("baselines_checksum", "V16"),
        ("start", "<u8"),
        ("checksum", "V16"),
        ("u", "<f4"),  # metres: about the middle of its rows, once those are mirrored to v >= 0
        ("v", "<f4"),
    ]
)
"""The record of where one plane's samples are in one object."""

_ENTRY = np.dtype([("piece", PIECE), ("checksum", "V16")])
_READS_AT_ONCE = 1024
_PYTHON_BYTES = 4096  # of the objects around a piece that is being read
_Channels = tuple[bytes, int, int]  # their frequencies, how many weights a row has, and any shift
_Times = NDArray[np.float64]


def sample_bytes(doubles: bool) -> int:
    """Return the most that a piece takes for each sample: its visibility and its weight."""
    return 20 if doubles else 12


def header_bytes(axes: PlaneAxes, channels: int) -> int:
    """Return the bytes of the entries and frequencies in an object with pieces of every plane."""
    return _ENTRY.itemsize * axes.count + 8 * channels * (axes.count // axes.band_count)


class PieceWriter:
    """A writer that cuts chunks into the pieces of their planes. Rows without weight are left out.

    Args:
        folder: The prefix of the objects' keys.
        most_waiting: The bytes of samples from which an object is written.
    """

    def __init__(self, store: Store, folder: str, axes: PlaneAxes, most_waiting: int) -> None:
        self._store, self._folder, self._band_count = store, folder, axes.band_count
        self._band_edges, self._time_edges = _inner_edges(axes.bands), _inner_edges(axes.intervals)
        self._waiting = defaultdict[_Channels, list[Chunk]](list)
        self._sizes, self._most_waiting = Counter[_Channels](), most_waiting
        self._written = ScratchTable.empty(axes.count)
        self._shares = ChannelShares(axes) if axes.alignment else None

    def add(self, chunk: Chunk) -> None:
        """Take a chunk, whose arrays must stay as they are until `finish` has returned."""
        if not (weighted := chunk.weighted_rows).any():
            return
        chunk = chunk if weighted.all() else chunk.take(np.flatnonzero(weighted))
        copies = MOST_PLANES_OF_A_SAMPLE if self._shares else 1
        sample_bytes = copies * (4 + chunk.visibilities.itemsize)
        for shift, own in self._by_shift(chunk):
            channels = own.sampling.frequencies.tobytes(), own.weights.shape[1], shift
            self._waiting[channels].append(own)
            self._sizes[channels] += sample_bytes * own.visibilities.size + 48 * len(own.weights)
        while self._sizes.total() >= self._most_waiting:
            self._write_largest()

    def count_off_grid(self, chunk: Chunk) -> None:
        """Only count a chunk, since all its baselines are too long for the planes' pixels."""
        bands = self._band_edges.searchsorted(chunk.sampling.frequencies, side="right")
        for interval, block, times in self._by_interval([chunk]):
            first, rows = interval * self._band_count, len(block.weights)
            if not self._shares:
                self._written.count_off_grid(first + bands, rows, block.channel_weights())
                continue
            for band, (*_, weights) in self._by_band(block, times):
                sums = np.sum(weights, axis=1, dtype=float)
                self._written.count_off_grid(np.full(len(sums), first + band), rows, sums)

    def finish(self) -> ScratchTable:
        while self._waiting:
            self._write_largest()
        return self._written

    def _write_largest(self) -> None:
        [(channels, _)] = self._sizes.most_common(1)
        del self._sizes[channels]
        blocks = [
            (interval, block.sampling.uvw, cut)
            for interval, block, times in self._by_interval(self._waiting.pop(channels))
            if (cut := dict(self._by_band(block, times)))
        ]
        if not blocks:  # they were shifted beyond every sub-band
            return
        bands = [band for *_, own in blocks for band in own]
        place = ScratchObject.new((blocks[0][0], blocks[-1][0]), (min(bands), max(bands)))
        entries, parts = np.zeros(place.entry_count, _ENTRY), list[Bytes]()
        pieces, size = entries["piece"], entries.nbytes

        def append(*arrays: NDArray[np.generic]) -> tuple[int, bytes]:
            nonlocal size
            own, start = [np.ascontiguousarray(each).data.cast("B") for each in arrays], size
            parts.extend(own)
            size += sum(map(len, own))
            return start, _digest(*own)

        for interval, uvw, own in blocks:
            baselines, row_hashes = append(uvw), sum_of_hashes(uvw)
            middle = np.median(mirror_to_positive_v(uvw[:: len(uvw) // 64 + 1])[:, :2], axis=0)
            for band, (frequencies, values, weights) in own.items():
                shape, samples = (*values.shape[::-1], len(weights)), append(*own[band])
                piece = place.name, *shape, *baselines, *samples, *middle
                pieces[place.entry_of(interval, band)] = piece
                digest = row_hashes * sum_of_hashes(frequencies[:, None])
                plane = interval * self._band_count + band
                self._written.count(plane, SampleSums(values.size, digest))
        entries["checksum"] = [_digest(each.tobytes()) for each in pieces]
        write_new(self._store, [self._folder + place.name], entries.tobytes(), *parts)
        self._written.list_object(place)

    def _by_shift(self, chunk: Chunk) -> list[tuple[int, Chunk]]:
        if not self._shares:
            return [(0, chunk)]
        shifts = self._shares.shifts(np.asarray(chunk.sampling.times))
        return [(shift, chunk.take(rows)) for shift, rows in _groups(shifts)]

    def _by_interval(self, chunks: list[Chunk]) -> Iterator[tuple[int, Chunk, _Times]]:
        """Yield each interval's rows, with their times if anything depends on those."""
        whole = joined(chunks) if chunks[1:] else chunks[0]
        if not (len(self._time_edges) or self._shares):
            yield 0, whole, np.zeros(0)
            return
        times = np.concatenate([np.asarray(each.sampling.times) for each in chunks])
        chunks.clear()
        for interval, rows in _groups(self._time_edges.searchsorted(times, side="right")):
            yield interval, whole.take(rows), times[rows]

    def _by_band(
        self, block: Chunk, times: _Times
    ) -> Iterator[tuple[int, tuple[NDArray[np.generic], ...]]]:
        frequencies, values = block.sampling.frequencies, _transposed(block.visibilities)
        weights = _transposed(block.weights)
        if self._shares:
            weights = np.broadcast_to(weights, values.shape)
            for band, reached, shares in self._shares.by_band(frequencies, times):
                shared = np.multiply(weights[reached], shares, dtype=values.real.dtype)
                yield band, (frequencies[reached], *with_single_weights(values[reached], shared))
            return
        for band, own in _groups(self._band_edges.searchsorted(frequencies, side="right")):
            yield (
                band,
                (frequencies[own], values[own], weights[own] if len(weights) > 1 else weights),
            )


class PieceReader:
    """A reader of one scatter's pieces, which reads nothing of other planes' but a part of a list.

    Args:
        folder: The prefix of the objects' keys.
    """

    def __init__(self, store: Store, folder: str, scratch: Scratch, threads: Executor) -> None:
        self._store, self._folder, self._scratch, self._threads = store, folder, scratch, threads

    def pieces_of(self, plane: int) -> Iterator[NDArray[np.void]]:
        """List a plane's pieces a few at a time, as [piece] of `PIECE`, always in one order."""
        entry = partial(self._entry, *divmod(plane, self._scratch.band_count))
        for objects in self._scratch.objects_with(self._store, plane):
            for first in range(0, len(objects), _READS_AT_ONCE):
                found = b"".join(self._threads.map(entry, objects[first : first + _READS_AT_ONCE]))
                pieces = np.frombuffer(found, PIECE)
                yield pieces[pieces["rows"] > 0]

    def read(self, pieces: NDArray[np.void]) -> Iterator[Chunk]:
        """Begin to read some pieces at once, and return an iterator that waits for each."""
        return self._threads.map(self._piece, pieces.tolist())

    def _entry(self, interval: int, band: int, place: ScratchObject) -> bytes:
        key, size = self._folder + place.name, _ENTRY.itemsize
        with LostPieceError.for_damage_to(key):
            entry = read_unchecked(self._store, key, size * place.entry_of(interval, band), size)
        if _digest(piece := entry[: PIECE.itemsize]) != entry[PIECE.itemsize :]:
            raise LostPieceError.of(key)
        return bytes(piece)

    def _piece(self, fields: tuple[Any, ...]) -> Chunk:
        name, rows, channels, columns, at, uvw_sum, start, own_sum, *_ = fields
        key, first, kind = self._folder + name.decode(), 8 * channels, self._scratch.dtype
        second = first + kind.itemsize * channels * rows
        uvw = read_scratch(self._store, Ref(key, 24 * rows, uvw_sum.hex()), at)
        samples = Ref(key, second + 4 * rows * columns, own_sum.hex())
        data = read_scratch(self._store, samples, start)
        sampling = Sampling(
            np.frombuffer(uvw, "<f8").reshape(rows, 3),
            np.frombuffer(data[:first], "<f8"),
            np.arange(rows),
        )
        values = np.frombuffer(data[first:second], kind).reshape(channels, rows)
        return Chunk(sampling, values.T, np.frombuffer(data[second:], "<f4").reshape(-1, rows).T)

    def bytes_in_memory(self, pieces: NDArray[np.void]) -> NDArray[np.int64]:
        """Return what each of some pieces takes once it has been read, with its baselines."""
        values = self._scratch.dtype.itemsize * pieces["channels"].astype(np.int64)
        return pieces["rows"] * (32 + values + 4 * pieces["weight_columns"]) + _PYTHON_BYTES


def joined(chunks: Sequence[Chunk]) -> Chunk:
    """Return the rows of some chunks that have the same channels, as one chunk without labels."""
    uvw = np.concatenate([each.sampling.uvw for each in chunks])
    return Chunk(
        Sampling(uvw, chunks[0].sampling.frequencies.copy(), np.arange(len(uvw))),
        np.concatenate([each.visibilities for each in chunks]),
        np.concatenate([each.weights for each in chunks]),
    )


def _digest(*parts: Bytes) -> bytes:
    return bytes.fromhex(checksum(*parts))


def _inner_edges(cells: Sequence[AxisCell]) -> NDArray[np.float64]:
    return np.array([each.first for each in cells[1:]], float)


def _groups(numbers: NDArray[np.intp]) -> Iterator[tuple[int, NDArray[np.intp] | slice]]:
    """Yield each distinct number with the places that have it, as a slice if they are adjacent."""
    order = np.argsort(numbers, kind="stable")
    distinct, starts = np.unique(numbers[order], return_index=True)
    for number, ends in zip(distinct.tolist(), pairwise([*starts, len(order)]), strict=True):
        own = order[slice(*ends)]
        yield number, slice(own[0], own[-1] + 1) if own[-1] - own[0] < len(own) else own


def _transposed(array: NDArray[np.generic]) -> NDArray[np.generic]:
    """Return a contiguous [channel, row] copy, made in blocks that stay in the cache."""
    out, step = np.empty(array.shape[::-1], array.dtype), max(64, 2**14 // array.shape[1])
    for first in range(0, len(array), step):
        out[:, first : first + step] = array[first : first + step].T
    return out
