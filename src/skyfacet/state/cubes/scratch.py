"""The list of a cube's scratch objects, with the sums of what each plane has been sent.

The true run has millions of objects, so no process holds their list. Each facet of the scatter
keeps a share of it, and stores that in pages for ranges of planes. A plane reads only its pages.
"""

import secrets
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, replace
from fractions import Fraction
from typing import Any, Literal, NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Sampling, Tally
from skyfacet.errors import DamagedError
from skyfacet.store import Ref, Store, read, ref_to

_COLUMNS = 6
ROW_BYTES = 8 * _COLUMNS
"""What one object, or one plane's sums, take in a `ScratchTable`."""

_PAGE_RANGES = 16  # of planes. A page lists the objects that begin in one and end in another.
_NAME_BITS, _DIGEST_BITS = 48, 22  # in one column. Sums of 2^31 digests are then exact.
_MODULUS = 2**64
_ODD = np.array([0x9E3779B97F4A7C15, 0xC2B2AE3D27D4EB4F, 0x165667B19E3779F9], np.uint64)


class LostPieceError(DamagedError):
    """The store has lost or damaged some scratch, which can be made again."""

    @classmethod
    def of(cls, key: str) -> Self:
        return cls(f"The store has lost or damaged {key}: check its disks.")

    @classmethod
    @contextmanager
    def for_damage_to(cls, key: str) -> Iterator[None]:
        try:
            yield
        except DamagedError as error:
            raise cls.of(key) from error


class SampleSums(NamedTuple):
    """How many samples there are, and the sum of a hash of each one's baseline and frequency."""

    samples: int = 0
    digest: int = 0

    @classmethod
    def of(cls, sampling: Sampling) -> Self:
        digest = sum_of_hashes(sampling.uvw) * sum_of_hashes(sampling.frequencies[:, None])
        return cls(len(sampling.uvw) * len(sampling.frequencies), digest % _MODULUS)

    def plus(self, other: "SampleSums") -> "SampleSums":
        return SampleSums(self.samples + other.samples, (self.digest + other.digest) % _MODULUS)


class ScratchObject(NamedTuple):
    """An object's random name, in two halves, and the planes that it may have pieces of."""

    name_start: int
    name_end: int
    first_interval: int
    last_interval: int
    first_band: int
    last_band: int

    @classmethod
    def new(cls, intervals: tuple[int, int], bands: tuple[int, int]) -> Self:
        start, end = divmod(int(secrets.token_hex(12), 16), 2**_NAME_BITS)
        return cls(start, end, *intervals, *bands)

    @property
    def name(self) -> str:
        return f"{self.name_start:012x}{self.name_end:012x}"

    @property
    def entry_count(self) -> int:
        return self.entry_of(self.last_interval, self.last_band) + 1

    def entry_of(self, interval: int, band: int) -> int:
        bands = self.last_band - self.first_band + 1
        return (interval - self.first_interval) * bands + band - self.first_band


class Page(NamedTuple):
    """Where some rows of a `ScratchTable` are, and the first and last plane of their objects."""

    rows: Ref
    start: int
    first: int
    last: int


@dataclass
class ScratchTable:
    """Some scratch objects and their samples, all as the doubles that a checkpoint holds.

    Attributes:
        sums: [plane, column]: the samples, three parts of their digest, and the samples and the
            weight that were left out for being off the grid.
        objects: The bytes of a row for each, with the fields of a `ScratchObject`.
    """

    sums: NDArray[np.float64]
    objects: bytearray

    @classmethod
    def empty(cls, planes: int) -> Self:
        return cls(np.zeros((planes, _COLUMNS)), bytearray())

    @classmethod
    def from_array(cls, planes: int, array: NDArray[np.float64]) -> Self:
        return cls(array[:planes].copy(), bytearray(array[planes:].tobytes()))

    @property
    def nbytes(self) -> int:
        return self.sums.nbytes + len(self.objects)

    def as_array(self) -> NDArray[np.float64]:
        return np.concatenate([self.sums, _rows(self.objects)])

    def add(self, other: "ScratchTable") -> None:
        self.sums += other.sums
        self.objects += other.objects

    def list_object(self, place: ScratchObject) -> None:
        self.objects += np.array(place, "<f8").tobytes()

    def count(self, plane: int, sums: SampleSums) -> None:
        parts = ((sums.digest >> _DIGEST_BITS * each) % 2**_DIGEST_BITS for each in range(3))
        self.sums[plane, :4] += sums.samples, *parts

    def count_off_grid(
        self, planes: NDArray[np.intp], rows: int, weights: NDArray[np.float64]
    ) -> None:
        """Count some rows that are left out, given each channel's plane and sum of weights."""
        np.add.at(self.sums[:, 4], planes, rows)
        np.add.at(self.sums[:, 5], planes, weights)

    def write_pages(self, band_count: int, write: Callable[..., Ref]) -> list[Page]:
        """Store the list of objects, by a function that writes its arguments as one object."""
        if not self.objects:
            return []
        rows = _rows(self.objects)
        ends = (rows[:, 2:4] * band_count + rows[:, 4:]).astype(int)
        kinds = ends * _PAGE_RANGES // len(self.sums) @ [_PAGE_RANGES, 1]
        pages, texts, start = [], [], 0
        for own in (kinds == each for each in np.unique(kinds)):
            texts.append(text := rows[own].tobytes())
            pages.append(Page(ref_to("", text), start, int(ends[own].min()), int(ends[own].max())))
            start += len(text)
        key = write(*texts).key
        return [each._replace(rows=replace(each.rows, key=key)) for each in pages]


@dataclass(frozen=True)
class Scratch:
    """The stored result of a scatter: the pages of its list, and what each plane was sent."""

    band_count: int
    pages: list[Page]
    sums: list[SampleSums]  # [plane]
    off_grid: list[tuple[int, float]]  # [plane]: the samples that were left out, and their weight
    values: Literal["as stored", "rounded", "doubles"] = "as stored"
    """A scatter that changes the samples rounds them to single precision, unless it is repeated."""

    @property
    def dtype(self) -> np.dtype[Any]:
        return np.dtype("<c16" if self.values == "doubles" else "<c8")

    @classmethod
    def of(cls, band_count: int, pages: Sequence[Page], sums: NDArray[np.float64]) -> Self:
        """Make it from the pages of some tables, and the total of their `sums`."""
        sent, off_grid = [], []
        for samples, *parts, left_out, weight in sums.tolist():
            digest = sum(int(part) << _DIGEST_BITS * each for each, part in enumerate(parts))
            sent.append(SampleSums(int(samples), digest % _MODULUS))
            off_grid.append((int(left_out), weight))
        return cls(band_count, list(pages), sent, off_grid)

    def left_out_of(self, plane: int) -> Tally:
        samples, weight = self.off_grid[plane]
        return Tally(0, samples, Fraction(weight), off_grid=samples)

    def objects_with(self, store: Store, plane: int) -> Iterator[list[ScratchObject]]:
        """Yield the objects that have an entry for a plane, a page at a time."""
        interval, band = divmod(plane, self.band_count)
        for page in (each for each in self.pages if each.first <= plane <= each.last):
            rows = _rows(read_scratch(store, page.rows, page.start)).astype(int)
            wanted = (rows[:, 2::2] <= (interval, band)) & (rows[:, 3::2] >= (interval, band))
            yield list(map(ScratchObject._make, rows[wanted.all(axis=1)].tolist()))


def names_in(rows: memoryview) -> list[str]:
    """List the names of the objects in some rows of a `ScratchTable`."""
    return [
        ScratchObject(int(start), int(end), 0, 0, 0, 0).name
        for start, end in _rows(rows)[:, :2].tolist()
    ]


def read_scratch(store: Store, ref: Ref, start: int) -> memoryview:
    with LostPieceError.for_damage_to(ref.key):
        return read(store, ref, start)


def sum_of_hashes(rows: NDArray[Any]) -> int:
    """Hash the bits of each row of up to three numbers, and add those up, modulo 2^64."""
    bits, mixed = np.ascontiguousarray(rows).view(np.uint64), np.ones(len(rows), np.uint64)
    for column, factor in zip(bits.T, _ODD, strict=False):
        mixed = (mixed ^ column) * factor
        mixed ^= mixed >> np.uint64(32)
    return int(mixed.sum(dtype=np.uint64))


def _rows(data: bytearray | memoryview) -> NDArray[np.float64]:
    return np.frombuffer(data, "<f8").reshape(-1, _COLUMNS)
