"""The plan for regrouping an observation whose chunks were cut with no knowledge of the uv plane.

Chunks are put in time order and dealt into *loads*, each as much as a gridder can hold. Then:

- Without a shuffle, each load is sorted by itself. Everything is read once and written once.
- With one, each load is first scattered to *buckets*, which are ranges of sub-band and of place on
  the uv plane. Each bucket is then gathered from all the loads of a *block* of time, and sorted.
  That reads and writes everything twice, but sorts a thousand times as many rows together.
"""

import io
import math
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from itertools import pairwise
from typing import Any, Self

import numpy as np
from numpy.typing import NDArray

from skyfacet.data import ordering
from skyfacet.data.chunks import LARGEST_CHUNK, Sampling
from skyfacet.data.contents import Contents
from skyfacet.data.regrouping import SubBands, bucket_key
from skyfacet.planning.arrays import load_arrays
from skyfacet.planning.memory import IO_BYTES, MIB, PROCESS_BYTES, SLACK
from skyfacet.planning.plan import Plan
from skyfacet.planning.tasks import task_plan

MAX_LOAD_BYTES = 1024 * MIB
MAX_BLOCK_LOADS = 1024
"""The most loads that are shuffled together. With more, each bucket's reads would be too short."""

_MIN_LOAD_BYTES = 16 * MIB
_LOADS_PER_GRIDDER = 4  # at least, unless they would be tiny
_COPIES = 3  # of a load in a gridder: as read, as merged, and slack for the allocator
_ROW_BYTES = 96  # a row's coordinates, and the scratch for sorting it
_BUCKET_FILL = 0.6  # of a load, since a sample of rows only estimates what falls in a bucket
_EDGE_PLAY = 0.2  # of a bucket, by which an edge may move to lie between large cells
_SAMPLED_CHUNKS = 256  # of each block
_SAMPLED_ROWS = 2**23  # or fewer chunks, if they have more rows than this between them
_KEYS_PER_BLOCK = 2**17
_READERS = 8
_UNIT_SECONDS, _VISIBILITY_SECONDS = 0.05, 25e-9  # of one core, in any step

_CHUNK = np.dtype(
    [("time", "<f8"), ("rows_hash", "<u4"), ("place", "<i8"), ("rows", "<u4"), ("channels", "<u4")]
)


@dataclass(frozen=True, eq=False)
class RegroupPlan:
    """How an observation's chunks are divided into loads and uv buckets for regrouping."""

    load_bytes: int  # the most that a gridder holds of its input at once
    bands: SubBands
    longest_baseline: float  # metres, leaving out wild rows
    max_chunk_visibilities: int
    chunks: NDArray[np.uint32]  # load after load
    load_edges: NDArray[np.int64]  # load i is chunks[load_edges[i] : load_edges[i + 1]]
    load_sizes: NDArray[np.int64]  # visibilities
    block_loads: NDArray[np.int64]  # block b has the loads block_loads[b] to block_loads[b + 1]
    block_buckets: NDArray[np.int64]  # and likewise these buckets
    bucket_starts: NDArray[np.int64]  # the least `bucket_key` of each; none without a shuffle

    @property
    def shuffles(self) -> bool:
        return len(self.bucket_starts) > 0

    @property
    def load_count(self) -> int:
        return len(self.load_sizes)

    @property
    def bucket_sizes(self) -> NDArray[np.int64]:
        """The estimated number of visibilities in each bucket of the uv plane."""
        counts = np.diff(self.block_buckets)
        return (np.add.reduceat(self.load_sizes, self.block_loads[:-1]) // counts).repeat(counts)

    def load(self, index: int) -> list[int]:
        """List the chunks of one load, which a gridder reads and sorts together."""
        return self.chunks[self.load_edges[index] : self.load_edges[index + 1]].tolist()

    def buckets_of_load(self, index: int) -> NDArray[np.int64]:
        """Give the starts of the buckets that a load is scattered to."""
        block = self.block_loads.searchsorted(index, side="right") - 1
        return self.bucket_starts[slice(*self.block_buckets[block : block + 2])]

    def block_of_bucket(self, index: int) -> int:
        return int(self.block_buckets.searchsorted(index, side="right")) - 1

    def loads_of_bucket(self, index: int) -> tuple[range, int]:
        """Give the loads that a bucket is gathered from, and its place among their buckets."""
        block = self.block_of_bucket(index)
        return range(*self.block_loads[block : block + 2]), index - int(self.block_buckets[block])

    def task_plan(self, sizes: NDArray[np.int64], source_bytes: int = 0) -> Plan:
        """Return the `Plan` by which loads or buckets of these sizes, in visibilities, are
        scheduled. `source_bytes` are for making chunks that are not stored.
        """
        gridder_bytes = PROCESS_BYTES + IO_BYTES + source_bytes + _COPIES * self.load_bytes
        return task_plan(sizes, _UNIT_SECONDS + _VISIBILITY_SECONDS * sizes, gridder_bytes)

    def encode(self) -> bytes:
        values: dict[str, Any] = vars(self) | {
            "bands": self.bands.starts,
            "final": self.bands.final,
        }
        np.savez(out := io.BytesIO(), **values)
        return out.getvalue()

    @classmethod
    def decode(cls, data: bytes | memoryview) -> Self:
        arrays = load_arrays(data)
        values = {name: each if each.ndim else each.item() for name, each in arrays.items()}
        return cls(bands=SubBands(values.pop("bands"), values.pop("final")), **values)


def load_bytes_for(gridder_memory: int, gridders: int, visibilities: int) -> int:
    """Choose how many bytes a gridder sorts at once: what fits, but few enough to keep all busy."""
    room = (SLACK * gridder_memory - PROCESS_BYTES - IO_BYTES) / _COPIES
    share = 12 * visibilities / (_LOADS_PER_GRIDDER * gridders)
    return int(max(_MIN_LOAD_BYTES, min(room, MAX_LOAD_BYTES, share)))


def plan_regrouping(
    summaries: Iterable[NDArray[np.void]],
    sampling: Callable[[int], Sampling],
    contents: Contents | None,
    load_bytes: int,
    shuffle: bool | None = None,
) -> RegroupPlan:
    """Plan a regrouping from the chunk table, and from the coordinates of a sample of the chunks.

    Args:
        summaries: every chunk's SUMMARY, some at a time.
        sampling: reads a chunk's coordinates. Several threads call it at once.
        contents: the observation's, if it has declared them.
        load_bytes: the most that a gridder may hold of its input at once.
        shuffle: whether to; by default, if there is more than one load.
    """
    table = np.concatenate([_compact_summaries(page) for page in summaries])
    # The same rows come together, channel after channel, so that a load can join them.
    order = np.lexsort((table["place"], table["rows_hash"], table["time"]))
    table = table[order]
    visibilities = table["rows"].astype(np.int64) * table["channels"]
    sizes = 12 * visibilities + _ROW_BYTES * table["rows"].astype(np.int64)
    load_edges = _cut_in_time(sizes, table["time"], load_bytes)
    loads = len(load_edges) - 1
    shuffle = loads > 1 if shuffle is None else shuffle
    load_times = table["time"][load_edges[:-1]]
    block_loads = _cut_in_time(
        np.ones(loads, int), load_times, MAX_BLOCK_LOADS if shuffle else loads
    )

    bands, bucket_starts, longest = _sub_bands(table, contents), [], 0.0
    with ThreadPoolExecutor(_READERS, "coordinates") as readers:
        for start, stop in pairwise(load_edges[block_loads].tolist()):
            block = slice(start, stop)
            chosen = order[block][_sample_places(sizes[block], table["rows"][block])]
            keys = _sampled_keys(readers, sampling, chosen.tolist())
            longest = max(longest, ordering.longest_baseline(keys))
            band_bytes = _bytes_by_band(table[block], bands.joined())
            starts = _bucket_starts(keys, band_bytes, _BUCKET_FILL * load_bytes)
            bucket_starts.append(starts if shuffle else starts[:0])
    return RegroupPlan(
        load_bytes=load_bytes,
        bands=bands,
        longest_baseline=longest,
        max_chunk_visibilities=int(np.clip(visibilities.sum() // 512, 2**17, LARGEST_CHUNK)),
        chunks=order.astype(np.uint32),
        load_edges=load_edges,
        load_sizes=np.add.reduceat(visibilities, load_edges[:-1]),
        block_loads=block_loads,
        block_buckets=np.cumsum([0, *map(len, bucket_starts)]),
        bucket_starts=np.concatenate(bucket_starts),
    )


def _compact_summaries(summaries: NDArray[np.void]) -> NDArray[np.void]:
    out, footprints = np.empty(len(summaries), _CHUNK), summaries["footprint"]
    out["time"] = summaries["times"][:, 0]
    out["rows"], out["channels"] = footprints["rows"], footprints["channels"]
    out["place"] = SubBands.place(summaries["window"].astype(np.int64), summaries["first_channel"])
    # Directions and slopes do not change with frequency, so chunks of the same rows share them.
    bounds = np.hstack([footprints["directions"], footprints["slopes"]]).view(np.uint32)
    out["rows_hash"] = bounds @ np.array([1, 0x9E3779B1, 0x85EBCA77, 0xC2B2AE3D], np.uint32)
    return out


def _cut_in_time(
    sizes: NDArray[np.int64], times: NDArray[np.float64], limit: int
) -> NDArray[np.int64]:
    """Cut chunks in time order into loads of at most `limit` bytes, between dumps where that is
    cheap.
    """
    ends, edges = np.cumsum(sizes), [0]
    times = np.ascontiguousarray(times)
    while (start := edges[-1]) < len(sizes):
        stop = max(start + 1, int(ends.searchsorted(ends[start] - sizes[start] + limit, "right")))
        if (
            stop < len(sizes)
            and (first := int(times.searchsorted(times[stop]))) > (start + stop) / 2
        ):
            stop = first
        edges.append(stop)
    return np.array(edges)


def _sub_bands(table: NDArray[np.void], contents: Contents | None) -> SubBands:
    if contents:
        blocks = {
            w.number: ordering.channel_blocks(np.array(w.frequencies)) for w in contents.windows
        }
        starts = {window: [block.start for block in own] for window, own in blocks.items()}
        return SubBands.starting_at(starts, final=True)
    # Cut each stretch of channels that the chunks cover into equal parts, by count alone.
    firsts, which = np.unique(table["place"], return_inverse=True)
    stops = np.zeros(len(firsts), np.int64)
    np.maximum.at(stops, which, table["place"] + table["channels"])
    stops = np.maximum.accumulate(stops)
    breaks = np.flatnonzero(firsts[1:] > stops[:-1])
    edges = []
    for first, stop in zip(firsts[np.r_[0, breaks + 1]], stops[np.r_[breaks, -1]], strict=True):
        count = math.ceil((stop - first) / ordering.MAX_CHUNK_CHANNELS)
        edges.append(first + np.arange(count) * (stop - first) // count)
    return SubBands(np.concatenate(edges), final=False)


def _sample_places(sizes: NDArray[np.int64], rows: NDArray[np.uint32]) -> NDArray[np.intp]:
    """Sample chunks evenly by their bytes. A large one may be chosen more than once."""
    count = int(np.clip(_SAMPLED_ROWS // rows.mean(), 8, _SAMPLED_CHUNKS))
    # Steps of the golden ratio cannot fall in time with a pattern that repeats in every dump.
    shares = np.arange(1, count + 1) * (math.sqrt(5) - 1) / 2 % 1
    return np.cumsum(sizes).searchsorted(shares * sizes.sum())


def _sampled_keys(
    readers: ThreadPoolExecutor, sampling: Callable[[int], Sampling], chosen: list[int]
) -> NDArray[np.uint32]:
    """Give the sorted `ordering.sort_keys` of equally many rows from each chosen chunk."""

    def keys_of(index: int) -> NDArray[np.uint32]:
        uvw, count = sampling(index).uvw, _KEYS_PER_BLOCK // len(chosen)
        return ordering.sort_keys(uvw[np.arange(count) * len(uvw) // count])

    distinct = sorted(set(chosen))
    keys = dict(zip(distinct, readers.map(keys_of, distinct), strict=True))
    return np.sort(np.concatenate([keys[index] for index in chosen]))


def _bytes_by_band(table: NDArray[np.void], bands: SubBands) -> NDArray[np.float64]:
    """Estimate the bytes that these chunks hold in each sub-band, as [sub-band]."""
    spans, which = np.unique(
        np.column_stack([table["place"], table["channels"]]), axis=0, return_inverse=True
    )
    out, stops = np.zeros(len(bands.starts)), np.r_[bands.starts[1:], np.iinfo(np.int64).max]
    for (first, count), rows in zip(spans, np.bincount(which, table["rows"]), strict=True):
        own = slice(stops.searchsorted(first, "right"), bands.starts.searchsorted(first + count))
        channels = np.minimum(stops[own], first + count) - np.maximum(bands.starts[own], first)
        out[own] += rows * (12 * channels + _ROW_BYTES)
    return out


def _bucket_starts(
    keys: NDArray[np.uint32], band_bytes: NDArray[np.float64], bucket_bytes: float
) -> NDArray[np.int64]:
    """Choose the boundaries of buckets that hold equal bytes, by sub-band and then by
    place in uv.
    """
    ends = np.cumsum(band_bytes)
    count = math.ceil(ends[-1] / bucket_bytes)

    def key_at(buckets: float) -> int:
        position = buckets / count * ends[-1]
        band = int(ends.searchsorted(position, "right"))
        share = 1 - (ends[band] - position) / band_bytes[band]
        return bucket_key(band, int(keys[min(int(share * len(keys)), len(keys) - 1)]))

    starts = [0]
    for edge in range(1, count):
        low, high = key_at(edge - _EDGE_PLAY), key_at(edge + _EDGE_PLAY)
        # The key between them with the most trailing zeros is the edge of the largest cell.
        free_bits = max(0, (low ^ high).bit_length() - 1)
        starts.append(high >> free_bits << free_bits)
    return np.unique(starts)
