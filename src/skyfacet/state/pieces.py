"""Pieces: the samples of a cube, laid out in scratch objects so that each plane can read its own.

An object holds blocks of baselines, the pieces of many planes, and last a directory of them all.
A piece is one plane's samples of one block: its frequencies, then its visibilities and weights,
each as [channel, row]. No record leads to these objects, so they go when their run is swept.

As the pieces are cut, each plane's samples are counted and their identities are summed. The plane
must find the same two numbers in what it reads, so a piece can be neither dropped nor doubled.
"""

import secrets
from collections import defaultdict
from collections.abc import Iterator, Sequence
from concurrent.futures import Executor
from dataclasses import dataclass
from itertools import pairwise
from typing import Any, NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.data.planes import AxisCell, PlaneAxes
from skyfacet.errors import DamagedError
from skyfacet.store import Bytes, Ref, Store, checksum, read, ref_to

OBJECT_BYTES = 32 * 2**20
"""About how many bytes of samples go into one object."""

_ENTRY = np.dtype(
    [
        ("plane", "<u4"),
        ("rows", "<u4"),
        ("channels", "<u4"),
        ("weight_columns", "<u4"),  # 1 if a row has one weight
        ("baselines_start", "<u8"),
        ("baselines_checksum", "S32"),
        ("start", "<u8"),
        ("checksum", "S32"),
    ]
)
_MODULUS = 2**64
_ODD = np.array([0x9E3779B97F4A7C15, 0xC2B2AE3D27D4EB4F, 0x165667B19E3779F9], np.uint64)


class LostPieceError(DamagedError):
    """The store has lost or damaged some scratch, which can be made again."""


class SampleSums(NamedTuple):
    """How many samples there are, and the sum of a hash of each one's baseline and frequency."""

    samples: int = 0
    digest: int = 0

    @classmethod
    def of(cls, sampling: Sampling) -> Self:
        digest = _sum_of_hashes(sampling.uvw) * _sum_of_hashes(sampling.frequencies[:, None])
        return cls(len(sampling.uvw) * len(sampling.frequencies), digest % _MODULUS)

    def plus(self, other: "SampleSums") -> "SampleSums":
        return SampleSums(self.samples + other.samples, (self.digest + other.digest) % _MODULUS)


class ScratchObject(NamedTuple):
    """Where an object's directory is, and the first and last plane that it has pieces of."""

    directory: Ref
    start: int
    first: int
    last: int


@dataclass
class Scratch:
    """Some scratch objects, with the sums of each plane's samples in them."""

    objects: list[ScratchObject]
    sums: dict[int, SampleSums]  # by plane; one that is absent has no samples

    def add(self, other: "Scratch") -> None:
        self.objects += other.objects
        for plane, sums in other.sums.items():
            self.count(plane, sums)

    def count(self, plane: int, sums: SampleSums) -> None:
        self.sums[plane] = self.sums_of(plane).plus(sums)

    def sums_of(self, plane: int) -> SampleSums:
        return self.sums.get(plane, SampleSums())


class PieceWriter:
    """A writer that cuts chunks into the pieces of their planes. Rows without weight are left out.

    Args:
        folder: The prefix of the objects' keys.
    """

    def __init__(self, store: Store, folder: str, axes: PlaneAxes) -> None:
        self._store, self._folder, self._band_count = store, folder, axes.band_count
        self._band_edges, self._time_edges = _inner_edges(axes.bands), _inner_edges(axes.intervals)
        self._waiting = defaultdict[tuple[bytes, int], list[Chunk]](list)
        self._waiting_bytes = 0
        self._written = Scratch([], {})

    def add(self, chunk: Chunk) -> None:
        """Take a chunk, whose arrays must stay as they are until `finish` has returned."""
        if not (weighted := chunk.weighted_rows).any():
            return
        chunk = chunk if weighted.all() else chunk.take(np.flatnonzero(weighted))
        self._waiting[chunk.sampling.frequencies.tobytes(), chunk.weights.shape[1]].append(chunk)
        self._waiting_bytes += 12 * chunk.visibilities.size + 48 * len(chunk.visibilities)
        if self._waiting_bytes >= OBJECT_BYTES:
            self._write_object()

    def finish(self) -> Scratch:
        if self._waiting:
            self._write_object()
        return self._written

    def _write_object(self) -> None:
        parts, entries, size = list[Bytes](), [], 0

        def append(*arrays: NDArray[np.generic]) -> tuple[int, str]:
            nonlocal size
            own, start = [np.ascontiguousarray(each).data.cast("B") for each in arrays], size
            parts.extend(own)
            size += sum(map(len, own))
            return start, checksum(*own)

        while self._waiting:
            for interval, block in self._by_interval(self._waiting.popitem()[1]):
                uvw, bands = block.sampling.uvw, self._by_band(block)
                baselines, row_hashes = append(uvw), _sum_of_hashes(uvw)
                for band, (frequencies, values, weights) in bands:
                    plane, shape = interval * self._band_count + band, values.shape[::-1]
                    place = append(frequencies, values, weights)
                    entries.append((plane, *shape, len(weights), *baselines, *place))
                    digest = row_hashes * _sum_of_hashes(frequencies[:, None])
                    self._written.count(plane, SampleSums(values.size, digest))
        directory, key = np.array(entries, _ENTRY), self._folder + secrets.token_hex(12)
        listing, planes = directory.tobytes(), directory["plane"]
        self._store.put(key, *parts, listing)  # not read back: its reader checks every byte
        ends = int(planes.min()), int(planes.max())
        self._written.objects.append(ScratchObject(ref_to(key, listing), size, *ends))
        self._waiting_bytes = 0

    def _by_interval(self, chunks: list[Chunk]) -> Iterator[tuple[int, Chunk]]:
        whole = joined(chunks)
        if not len(self._time_edges):
            yield 0, whole
            return
        times = np.concatenate([np.asarray(each.sampling.times) for each in chunks])
        chunks.clear()
        for interval, rows in _groups(self._time_edges.searchsorted(times, side="right")):
            yield interval, whole.take(rows)

    def _by_band(self, block: Chunk) -> Iterator[tuple[int, tuple[NDArray[np.generic], ...]]]:
        frequencies, values = block.sampling.frequencies, _transposed(block.visibilities)
        weights = _transposed(block.weights)
        for band, own in _groups(self._band_edges.searchsorted(frequencies, side="right")):
            yield (
                band,
                (frequencies[own], values[own], weights[own] if len(weights) > 1 else weights),
            )


class Piece(NamedTuple):
    """The place of one plane's samples of one block of baselines."""

    key: str
    entry: np.void

    @property
    def size(self) -> int:
        """The bytes that it takes once it has been read, with its baselines."""
        rows, channels, columns = (
            int(self.entry[x]) for x in ("rows", "channels", "weight_columns")
        )
        return rows * (32 + 8 * channels + 4 * columns)

    def read(self, store: Store) -> Chunk:
        fields: Any = self.entry.item()
        _, rows, channels, columns, at, uvw_sum, start, own_sum = fields
        uvw = _read(store, Ref(self.key, 24 * rows, uvw_sum.decode()), at)
        first, second = 8 * channels, 8 * channels * (1 + rows)
        data = _read(store, Ref(self.key, second + 4 * rows * columns, own_sum.decode()), start)
        sampling = Sampling(
            np.frombuffer(uvw, "<f8").reshape(rows, 3),
            np.frombuffer(data[:first], "<f8"),
            np.arange(rows),
        )
        values = np.frombuffer(data[first:second], "<c8").reshape(channels, rows)
        return Chunk(sampling, values.T, np.frombuffer(data[second:], "<f4").reshape(-1, rows).T)


class PieceFinder:
    """A reader of the scratch's directories, which keeps those of the last plane for the next."""

    def __init__(self, scratch: Scratch) -> None:
        self.scratch = scratch
        self._directories: dict[ScratchObject, NDArray[np.void]] = {}

    def pieces(self, store: Store, plane: int, threads: Executor) -> list[Piece]:
        """List a plane's pieces, always in the same order."""

        def directory(place: ScratchObject) -> NDArray[np.void]:
            return np.frombuffer(_read(store, place.directory, place.start), _ENTRY)

        wanted = [each for each in self.scratch.objects if each.first <= plane <= each.last]
        unread = [each for each in wanted if each not in self._directories]
        known = self._directories | dict(zip(unread, threads.map(directory, unread), strict=True))
        self._directories = {each: known[each] for each in wanted}
        return [
            Piece(place.directory.key, entry)
            for place, entries in self._directories.items()
            for entry in entries[entries["plane"] == plane]
        ]


def joined(chunks: Sequence[Chunk]) -> Chunk:
    """Return the rows of some chunks that have the same channels, as one chunk without labels."""
    uvw = np.concatenate([each.sampling.uvw for each in chunks])
    return Chunk(
        Sampling(uvw, chunks[0].sampling.frequencies.copy(), np.arange(len(uvw))),
        np.concatenate([each.visibilities for each in chunks]),
        np.concatenate([each.weights for each in chunks]),
    )


def _read(store: Store, ref: Ref, start: int) -> memoryview:
    try:
        return read(store, ref, start)
    except DamagedError as error:
        raise LostPieceError(
            f"The store has lost or damaged {ref.key}: check its disks."
        ) from error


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


def _sum_of_hashes(rows: NDArray[Any]) -> int:
    """Hash the bits of each row of up to three numbers, and add those up, modulo 2^64."""
    bits, mixed = np.ascontiguousarray(rows).view(np.uint64), np.ones(len(rows), np.uint64)
    for column, factor in zip(bits.T, _ODD, strict=False):
        mixed = (mixed ^ column) * factor
        mixed ^= mixed >> np.uint64(32)
    return int(mixed.sum(dtype=np.uint64))
