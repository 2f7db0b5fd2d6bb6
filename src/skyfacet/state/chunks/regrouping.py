"""Regrouping in the store: the work of each unit, and the proof that the result lacks nothing.

The observation that was accepted is only ever read. Its regrouped copy is another observation,
which is sealed only once every unit has a receipt, and the receipts show that the samples written
are exactly the samples accepted. Every key holds a digest of its object's bytes, so a unit may be
repeated, or done by two gridders at once. See `planning.regrouping` for the terms.
"""

from bisect import bisect_left, bisect_right
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Executor, Future
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import lru_cache, partial
from itertools import accumulate
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import LARGEST_CHUNK, Chunk, Tally, tally_of
from skyfacet.data.regrouping import (
    DIGEST_MODULUS,
    cut_into_buckets,
    cut_into_groups,
    merge_chunks,
    sample_digest,
)
from skyfacet.errors import DamagedError
from skyfacet.planning.regrouping import RegroupPlan
from skyfacet.state.artifacts import Receipt
from skyfacet.state.chunks import table as chunk_table
from skyfacet.state.chunks.format import decode_chunk, encode_chunk, split_chunks
from skyfacet.state.chunks.objects import StoredChunk, locate
from skyfacet.state.chunks.sources import ChunkSource
from skyfacet.state.chunks.table import ROW
from skyfacet.state.records import decode
from skyfacet.store import Bytes, Ref, Store, checksum, read, read_unchecked, write

T = TypeVar("T")

OBJECT_BYTES = 32 * 2**20
"""The most bytes in one stored object, unless a single chunk or one load's bucket has more."""

_WRITES_IN_FLIGHT = 2

_RANGE = np.dtype([("object", "V16"), ("offset", "<u8"), ("size", "<u8"), ("checksum", "V16")])
"""Where a scattered load has its chunks for one bucket, which lie end to end.

One of these is read by itself, with no checksum. If it is damaged, its chunks fail theirs.
"""


class ScatteredLoadError(DamagedError):
    """The scratch data that regrouping wrote for one load are lost or damaged, and can be made
    again.
    """

    def __init__(self, load: int, reason: str) -> None:
        super().__init__(reason)
        self.load, self.reason = load, reason


@contextmanager
def _from_load(load: int) -> Iterator[None]:
    try:
        yield
    except DamagedError as error:
        raise ScatteredLoadError(load, str(error)) from None


@dataclass(frozen=True)
class SampleChecksum:
    """The tally and checksum of a set of samples, used to prove that regrouping lost none."""

    tally: Tally = field(default_factory=Tally)
    digest: int = 0

    def __add__(self, other: "SampleChecksum") -> "SampleChecksum":
        return SampleChecksum(
            self.tally + other.tally, (self.digest + other.digest) % DIGEST_MODULUS
        )


@dataclass(frozen=True)
class RegroupReceipt:
    """The receipt of one unit of regrouping: what it read and wrote.

    All of that is durable.
    """

    index: Ref  # a `_RANGE` for each bucket after scattering; otherwise rows of the chunk table
    read: SampleChecksum  # of the accepted chunks; nothing for a bucket
    written: SampleChecksum  # of the regrouped chunks; nothing after scattering


@dataclass(frozen=True)
class Regrouper:
    """A worker's executor of the units of one regrouping, which does them one at a time."""

    store: Store
    plan: RegroupPlan
    source: ChunkSource
    scratch: str  # a folder in the store, for what is not needed once the result is sealed
    result_id: str  # of the observation that is being made
    threads: Executor  # for reading and writing
    check: Callable[[], None] = lambda: None  # raises if the unit is no longer wanted

    def sort_load(self, load: int) -> RegroupReceipt:
        """Sort one load (as many chunks as fit in memory) straight into the regrouped
        observation.
        """
        chunks, samples = self._read_load(load)
        index, written = self._write_groups(load, [chunks])
        return RegroupReceipt(index, samples, written)

    def scatter_load(self, load: int) -> RegroupReceipt:
        """Read one load of chunks, and store its samples again in order of uv bucket."""
        chunks, samples = self._read_load(load)
        starts, bands = self.plan.buckets_of_load(load), self.plan.bands.joined()
        cuts = defaultdict[int, list[Callable[[], Chunk]]](list)
        for merged in merge_chunks(chunks):
            for bucket, rows, channels in cut_into_buckets(merged, bands, starts):
                step = LARGEST_CHUNK // (channels.stop - channels.start)
                for first in range(0, len(rows), step):
                    cuts[bucket].append(partial(merged.take, rows[first : first + step], channels))

        def encoded(bucket: int) -> list[Bytes]:
            return [part for cut in cuts[bucket] for part in encode_chunk(cut())]

        ranges, bucket = np.zeros(len(starts), _RANGE), 0
        with _BackgroundWrites(self.store, self.threads) as writes:
            for batch in _batches(map(encoded, range(len(starts))), _size_of, OBJECT_BYTES):
                self.check()
                own = ranges[bucket : bucket + len(batch)]
                own["size"] = [_size_of(parts) for parts in batch]
                own["offset"] = own["size"].cumsum() - own["size"]
                own["checksum"] = [bytes.fromhex(checksum(*parts)) for parts in batch]
                own["object"] = bytes.fromhex(checksum(own["checksum"].tobytes()))
                writes.put(self._scattered_key(load, own[0]), [p for parts in batch for p in parts])
                bucket += len(batch)
        return RegroupReceipt(
            self._write_index("scattered", load, ranges), samples, SampleChecksum()
        )

    def gather_bucket(self, bucket: int, indices: Sequence[Ref]) -> RegroupReceipt:
        """Read one uv bucket's samples from every load, and sort them into the final chunks.

        One that is too full is sorted in batches.

        Args:
            indices: from the receipts of the loads that `plan.loads_of_bucket` gives, in order.
        """
        loads, place = self.plan.loads_of_bucket(bucket)

        def range_in(load: int, index: Ref) -> np.void:
            width = _RANGE.itemsize
            with _from_load(load):
                data = read_unchecked(self.store, index.key, place * width, width)
            return np.frombuffer(data, _RANGE)[0]

        def chunks_in(found: tuple[int, np.void]) -> list[Chunk]:
            load, where = found
            size = int(where["size"])
            ref = Ref(self._scattered_key(load, where), size, where["checksum"].tobytes().hex())
            if not size and ref.checksum == checksum():
                return []
            with _from_load(load):
                data = read(self.store, ref, int(where["offset"]))
            return list(map(decode_chunk, split_chunks(data)))

        def batches() -> Iterator[list[Chunk]]:
            ranges = zip(loads, self.threads.map(range_in, loads, indices), strict=True)
            for batch in _batches(ranges, lambda each: int(each[1]["size"]), self.plan.load_bytes):
                yield [chunk for chunks in self.threads.map(chunks_in, batch) for chunk in chunks]

        index, written = self._write_groups(bucket, batches())
        return RegroupReceipt(index, SampleChecksum(), written)

    def _read_load(self, load: int) -> tuple[list[Chunk], SampleChecksum]:
        chunks, samples = [], SampleChecksum()
        for chunk in self.threads.map(self.source.chunk, self.plan.load(load)):
            self.check()
            chunks.append(chunk)
            samples += SampleChecksum(chunk.tally, sample_digest(chunk))
        return chunks, samples

    def _write_groups(
        self, unit: int, batches: Iterable[list[Chunk]]
    ) -> tuple[Ref, SampleChecksum]:
        """Sort batches of chunks into compact groups, and store those with their rows of the chunk
        table.
        """
        plan = self.plan
        limits = plan.bands, plan.longest_baseline, plan.max_chunk_visibilities
        encoded = (
            b"".join(encode_chunk(chunk))
            for batch in batches
            for merged in merge_chunks(batch)
            for chunk in cut_into_groups(merged, *limits)
        )
        tables, digest = [np.empty(0, ROW)], 0
        with _BackgroundWrites(self.store, self.threads) as writes:
            for together in _batches(encoded, len, OBJECT_BYTES):
                self.check()
                rows, chunks = np.empty(len(together), ROW), list(map(decode_chunk, together))
                rows["location"] = locate(dict(enumerate(together, unit)))
                rows["summary"] = [chunk_table.summarise(chunk) for chunk in chunks]
                digest += sum(map(sample_digest, chunks))  # of the very bytes that are read back
                writes.put(StoredChunk.at(self.result_id, rows["location"][0]).key, together)
                tables.append(rows)
        table = np.concatenate(tables)
        written = SampleChecksum(tally_of(table["summary"]), digest % DIGEST_MODULUS)
        return self._write_index("sorted", unit, table), written

    def _write_index(self, kind: str, unit: int, rows: NDArray[np.void]) -> Ref:
        data = rows.tobytes()
        return write(
            self.store, f"{self.scratch}{kind}/{unit // 1000}/{unit}-{checksum(data)}", data
        )

    def _scattered_key(self, load: int, where: np.void) -> str:
        return f"{self.scratch}buckets/{load // 100}/{load}-{where['object'].tobytes().hex()}"


def require_same_samples(accepted: Tally, read: SampleChecksum, written: SampleChecksum) -> None:
    """Raise unless regrouping read every accepted sample once, and wrote exactly those."""
    if read.tally != accepted:
        raise DamagedError(f"Regrouping read {read.tally}, but ingest accepted {accepted}.")
    if (written.tally.visibilities, written.digest) != (accepted.visibilities, read.digest):
        raise DamagedError(
            "Regrouping wrote other samples than it read, so its result was not sealed: "
            "check the nodes' memory, and submit it again."
        )


def sorted_chunks(store: Store, copy_id: str, receipt: Receipt) -> list[StoredChunk]:
    """List the chunks of the copy that one sorting unit has written."""
    index = decode(RegroupReceipt, receipt.report.encode()).index
    rows = np.frombuffer(read(store, index), ROW)
    return [StoredChunk.at(copy_id, location) for location in rows["location"]]


def table_pages(store: Store, indices: Sequence[Ref]) -> list[Callable[[], NDArray[np.void]]]:
    """Join the rows that the sorting units wrote, in order, into pages of a chunk table.

    Returns:
        For each page, a function that reads its rows, and no units' but those.
    """
    starts = list(accumulate((index.size // ROW.itemsize for index in indices), initial=0))
    rows_of = lru_cache(1)(lambda index: np.frombuffer(read(store, index), ROW))

    def page(first: int) -> NDArray[np.void]:
        stop = first + chunk_table.PAGE_ROWS
        units = range(bisect_right(starts, first) - 1, min(bisect_left(starts, stop), len(indices)))
        return np.concatenate(
            [rows_of(indices[i])[max(first - starts[i], 0) : stop - starts[i]] for i in units]
        )

    return [partial(page, first) for first in range(0, starts[-1], chunk_table.PAGE_ROWS)]


class _BackgroundWrites:
    """A context that writes objects in the background.

    On leaving, all are durable and have been read back, or it raises.
    """

    def __init__(self, store: Store, threads: Executor) -> None:
        self._store, self._threads = store, threads
        self._begun: deque[Future[Ref]] = deque()

    def put(self, key: str, parts: Sequence[Bytes]) -> None:
        if len(self._begun) >= _WRITES_IN_FLIGHT:
            self._begun.popleft().result()
        self._begun.append(self._threads.submit(write, self._store, key, *parts))

    def __enter__(self) -> "_BackgroundWrites":
        return self

    def __exit__(self, *_: object) -> None:
        for each in self._begun:
            each.result()


def _size_of(parts: Sequence[Bytes]) -> int:
    return sum(map(len, parts))


def _batches(items: Iterable[T], size: Callable[[T], int], limit: int) -> Iterator[list[T]]:
    """Group consecutive items, within the limit unless one alone exceeds it."""
    batch, total = list[T](), 0
    for item in items:
        if batch and total + size(item) > limit:
            yield batch
            batch, total = [], 0
        batch.append(item)
        total += size(item)
    if batch:
        yield batch
