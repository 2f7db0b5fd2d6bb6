"""The chunk table: what an observation holds, and where each chunk is stored.

The table is cut into pages, and no process needs more than one at a time. The catalog names the
list of pages by checksum, and that list names each page. A page has two halves:

    summaries   SUMMARY [row]   read whole and checked as one, to plan a run or to select data
    locations   LOCATION [row]  read a few rows at a time by gridders, so each has its own checksum

A unit takes a few chunks from every dump, and so from hundreds of pages. Reading those pages
whole would cost a good part of what reading the chunks does.

Each page and the list have a spare copy in another folder, which is read only to mend them.
"""

import threading
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from functools import lru_cache
from itertools import groupby
from typing import TypeVar

import numpy as np
import xxhash
from numpy.typing import NDArray

from skyfacet.data.chunks import (
    SUMMARY,
    Chunk,
    as_stored,
    folded_extent,
    has_coordinates,
    spread_over_bands,
)
from skyfacet.data.contents import LOWEST_FREQUENCY, Contents
from skyfacet.data.ordering import MAX_CHUNK_ROWS
from skyfacet.errors import BadInputError, ConflictError, DamagedError
from skyfacet.state import records
from skyfacet.state.chunks.objects import LOCATION, folder, object_keys
from skyfacet.store import (
    Bytes,
    Ref,
    Store,
    checksum,
    read,
    read_shared,
    read_unchecked,
    reading,
    write,
)
from skyfacet.system.threads import overlapping

T = TypeVar("T")

ROW = np.dtype([("summary", SUMMARY), ("location", LOCATION)])

FORMAT_VERSION = 3
"""The version of the chunk table's format. Raise it with any change to a row or a footprint."""

PAGE_ROWS = 4096
_PAGES_AT_ONCE = 16  # that are asked of a remote store, where the true run has 18,000

_CHECKED_LOCATION = np.dtype([("location", LOCATION), ("checksum", "<u8")])
_BLOCK_ROWS = 512  # locations that are read at once
_CACHED_BLOCKS = 64
_EXPECTED_UNITS = 4  # that a gridder may have at once


def check_chunk(chunk: Chunk, contents: Contents | None = None) -> None:
    """Raise `BadInputError` unless a decoded chunk is fit to keep in an observation."""
    chunk.check()
    sampling = chunk.sampling
    if contents:
        sampling.check_within(contents)
    if sampling.frequencies.min() < LOWEST_FREQUENCY:
        raise BadInputError("Some frequencies are absurdly low: give them in hertz.")
    if not has_coordinates(sampling.uvw, sampling.frequencies).all():
        raise BadInputError("Some baselines are absurdly long: give metres and hertz.")
    if sampling.rows.min() < 0:
        raise BadInputError("Give row numbers of 0 or more.")
    if sampling.weighted_rows is not None and chunk.weights[~sampling.weighted_rows].any():
        raise BadInputError("Set the bit `weighted` of every row that has a weight above 0.")


def summarise(chunk: Chunk) -> np.void:
    """Return a chunk's footprint, times and weight, as a `SUMMARY` record."""
    sampling, summary = chunk.sampling, np.zeros(1, SUMMARY)[0]
    if len(sampling.uvw) <= MAX_CHUNK_ROWS and sampling.uvw.dtype == np.float64:
        extent = _extent_of(sampling.uvw.tobytes())
    else:
        extent = folded_extent(sampling.uvw)
    summary["footprint"] = as_stored(spread_over_bands(extent, [sampling.frequencies])[0])[0]
    summary["weight_sum"] = chunk.weight_sum
    summary["window"], summary["first_channel"] = sampling.window, sampling.first_channel
    if sampling.times is not None:
        summary["times"] = sampling.times.min(), sampling.times.max()
    return summary


@lru_cache(maxsize=4)
def _extent_of(uvw: bytes) -> NDArray[np.void]:
    """Find the bounds of some rows once for all their sub-bands, which arrive one after another."""
    return folded_extent(np.frombuffer(uvw).reshape(-1, 3))


def rows_of(encoded: Iterable[bytes]) -> NDArray[np.void]:
    return np.frombuffer(b"".join(encoded), ROW)


def write_page(store: Store, observation_id: str, number: int, rows: NDArray[np.void]) -> Ref:
    """Store one page of a chunk table, and return its reference.

    The reference's size and checksum cover only the page's summaries.
    """
    page = page_ref(observation_id, number, data := encode_page(number, rows))
    write(store, spare_key(page.key), data)
    write(store, page.key, data)
    return page


def encode_page(number: int, rows: NDArray[np.void]) -> bytes:
    checked = np.empty(len(rows), _CHECKED_LOCATION)
    checked["location"] = rows["location"]
    located = enumerate(checked["location"], number * PAGE_ROWS)
    checked["checksum"] = [_location_checksum(index, location) for index, location in located]
    return rows["summary"].tobytes() + checked.tobytes()


def rows_in(page: Ref) -> int:
    return page.size // SUMMARY.itemsize


def whole_page(page: Ref) -> Ref:
    """Return a reference that covers both halves of a page."""
    size = page.size + rows_in(page) * _CHECKED_LOCATION.itemsize
    return Ref(page.key, size, page.key.rpartition("-")[2])


def page_ref(observation_id: str, number: int, data: Bytes) -> Ref:
    """Return the reference to an encoded page."""
    return page_ref_under(f"{folder(observation_id)}table/", number, data)


def page_ref_under(prefix: str, number: int, data: Bytes) -> Ref:
    key = f"{prefix}{number}-{checksum(data)}"
    size = len(data) // (SUMMARY.itemsize + _CHECKED_LOCATION.itemsize) * SUMMARY.itemsize
    return Ref(key, size, checksum(data[:size]))


def write_table(store: Store, observation_id: str, pages: list[Ref]) -> Ref:
    """Store the list of a chunk table's pages, and return its reference.

    Every page but the last has `PAGE_ROWS` rows.
    """
    data = encode_table(pages)
    key = f"{folder(observation_id)}table/{checksum(data)}"
    write(store, spare_key(key), data)
    return write(store, key, data)


def spare_key(key: str) -> str:
    """Return the key of the spare copy of a page, or of the list of pages."""
    observation, _, name = key.rpartition("/table/")
    return f"{observation}/spare/{name}"


def encode_table(pages: list[Ref]) -> bytes:
    return records.encode((FORMAT_VERSION, pages))


def read_location(store: Store, page: Ref, index: int) -> np.void:
    """Read where chunk `index` is stored, from the page of the chunk table that lists it."""
    with reading((whole_page(page), 0)):
        return _checked_location(_read_locations(store, page, index % PAGE_ROWS, 1)[0], page, index)


def locations_in_page(store: Store, page: Ref, number: int) -> NDArray[np.void]:
    """Read and check where every chunk in page `number` of a chunk table is stored."""
    with reading((whole_page(page), 0)):
        rows = enumerate(_read_locations(store, page, 0, PAGE_ROWS), number * PAGE_ROWS)
        return np.array([_checked_location(row, page, index) for index, row in rows])


def all_locations(store: Store, page: Ref) -> NDArray[np.void]:
    """Like `locations_in_page`, but read the whole page, so that one checksum covers them all."""
    return np.frombuffer(read(store, whole_page(page))[page.size :], _CHECKED_LOCATION)["location"]


def read_page(store: Store, page: Ref, number: int) -> NDArray[np.void]:
    """Read and check both halves of page `number`, as records of type `ROW`."""
    rows = np.empty(rows_in(page), ROW)
    rows["summary"] = np.frombuffer(read(store, page), SUMMARY)
    rows["location"] = locations_in_page(store, page, number)
    return rows


def keys_in_page(store: Store, observation_id: str, page: Ref, number: int) -> list[str]:
    """Return the keys of the objects that a page of a chunk table lists, and lastly its own two.

    If the page is damaged, only those two are returned.
    """
    keys = []
    with suppress(DamagedError):
        keys = object_keys(observation_id, locations_in_page(store, page, number))
    return [*keys, spare_key(page.key), page.key]


@dataclass
class _Span:
    """The locations of some consecutive chunks of one page, which are read when first wanted."""

    chunks: range
    rows: NDArray[np.void] | None = None
    lock: threading.Lock = field(default_factory=lambda: threading.Lock())  # simulations swap it


class ChunkTable:
    """A reader of an observation's stored table of chunks. Safe to share between threads."""

    def __init__(self, store: Store, ref: Ref) -> None:
        version, self._pages = records.decode(tuple[int, list[Ref]], read_shared(store, ref))
        if version != FORMAT_VERSION:
            raise ConflictError(
                "This observation was stored by another version of Skyfacet: use that one."
            )
        self._store = store
        self._length = sum(map(rows_in, self._pages))
        self._block = lru_cache(_CACHED_BLOCKS)(
            lambda first: _Span(range(first, first + _BLOCK_ROWS))
        )
        self._expected = deque[dict[int, _Span]](maxlen=_EXPECTED_UNITS)  # each by block

    def expect(self, indices: Iterable[int]) -> None:
        """Say which chunks a unit is about to open, so that no other locations are read with them.

        A table that fits in the cache is still read in whole blocks, which serve later units too.
        """
        if self._length > _CACHED_BLOCKS * _BLOCK_ROWS:
            blocks = groupby(sorted(indices), _first_of_block)
            owns = ((first, list(own)) for first, own in blocks)
            self._expected.append({n: _Span(range(own[0], own[-1] + 1)) for n, own in owns})

    def location(self, index: int) -> np.void:
        """Read where a chunk is stored, as a `LOCATION` record, without the cache."""
        return read_location(self._store, self._page_listing(index), int(index))

    def with_location(self, index: int, use: Callable[[np.void], T]) -> T:
        """Call `use` with a chunk's location, from a cache of blocks of them.

        A block may have been misread, or mended since. So after any damage, to the location or to
        what `use` reads there, the cache is emptied and both are tried once more.
        """
        page, span = self._page_listing(index), self._span_with(int(index))
        with suppress(DamagedError):
            first = span.chunks.start
            with span.lock:
                if span.rows is None:
                    span.rows = _read_locations(
                        self._store, page, first % PAGE_ROWS, len(span.chunks)
                    )
            return use(_checked_location(span.rows[index - first], page, int(index)))
        self._block.cache_clear()
        self._expected.clear()
        return use(self.location(index))

    def _span_with(self, index: int) -> _Span:
        first = _first_of_block(index)
        spans = (unit[first] for unit in list(self._expected) if first in unit)
        return next((each for each in spans if index in each.chunks), None) or self._block(first)

    def _page_listing(self, index: int) -> Ref:
        if not 0 <= index < self._length:
            raise IndexError(f"There is no chunk {index} among {self._length}.")
        return self._pages[int(index) // PAGE_ROWS]

    def page(self, number: int) -> Ref:
        return self._pages[number]

    def pages(self) -> list[Ref]:
        return list(self._pages)

    def summaries(self) -> Iterator[NDArray[np.void]]:
        """Yield every chunk's footprint, times and weight as `SUMMARY` records, a page
        at a time.
        """
        numbers = range(len(self._pages))
        if self._store.remote and len(numbers) > _PAGES_AT_ONCE:
            return overlapping(self.summaries_in, numbers, _PAGES_AT_ONCE)
        return map(self.summaries_in, numbers)

    def summaries_in(self, page: int) -> NDArray[np.void]:
        return np.frombuffer(read(self._store, self._pages[page]), SUMMARY)

    def digests_of_weighted_chunks(self) -> NDArray[np.uint64]:
        """Return half of the checksum of each chunk that is not all flagged."""
        pages = (read_page(self._store, page, number) for number, page in enumerate(self._pages))
        kept = (rows["location"]["checksum"][rows["summary"]["weight_sum"] > 0] for rows in pages)
        return np.concatenate([np.frombuffer(each.tobytes(), np.uint64)[::2] for each in kept])


def _first_of_block(index: int) -> int:
    return index - index % PAGE_ROWS % _BLOCK_ROWS


def _read_locations(store: Store, page: Ref, first: int, most: int) -> NDArray[np.void]:
    count = min(most, rows_in(page) - first)
    width = _CHECKED_LOCATION.itemsize
    data = read_unchecked(store, page.key, page.size + first * width, count * width)
    return np.frombuffer(data, _CHECKED_LOCATION)


def _checked_location(row: np.void, page: Ref, index: int) -> np.void:
    if int(row["checksum"]) != _location_checksum(index, row["location"]):
        raise DamagedError(f"The store has damaged {page.key}: restore it or make it again.")
    return row["location"]


def _location_checksum(index: int, location: np.void) -> int:
    """Hash a chunk's location with its index, so that a row from the wrong place is noticed."""
    return xxhash.xxh3_64_intdigest(location.tobytes(), seed=index)
