"""Turning chunks that were cut with no knowledge of the uv plane into compact ones, in memory.

`merge_chunks` undoes the sender's cuts. `cut_into_groups` then makes the cuts that ingest would
have made, or `cut_into_buckets` deals the rows out for other processes to finish.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from itertools import pairwise
from typing import Any

import numpy as np
import xxhash
from numpy.typing import NDArray

from skyfacet.data import ordering
from skyfacet.data.chunks import Chunk, Sampling

DIGEST_MODULUS = 2**64

_WINDOW_SHIFT = 32
_MIXER = np.uint64(0x9E3779B97F4A7C15)  # 2^64 divided by the golden ratio, and odd


@dataclass(frozen=True)
class SubBands:
    """The channels at which each spectral window is cut into sub-bands.

    Sub-bands are numbered through all.
    """

    starts: NDArray[np.int64]  # [sub-band], ascending: `place` of its first channel
    final: bool  # if not, the frequencies were unknown, and a sub-band may have to be cut again

    @classmethod
    def starting_at(cls, starts: Mapping[int, Iterable[int]], final: bool) -> "SubBands":
        """Build the sub-bands from the first channel of each, given by spectral window.

        Each window's first must be 0.
        """
        places = [cls.place(window, start) for window in starts for start in starts[window]]
        return cls(np.sort(places), final)

    @staticmethod
    def place(window: Any, channel: Any) -> Any:
        """Pack a window and a channel into one integer that sorts by window, then by channel."""
        return (window << _WINDOW_SHIFT) + channel

    def joined(self) -> "SubBands":
        """Join neighbouring sub-bands of few channels, so that they go to the same buckets.

        A gridder treats a row's neighbouring sub-bands as one ray, if they have the same groups.
        """
        starts = [int(self.starts[0])]
        for start in self.starts.tolist():
            if start - starts[-1] >= ordering.MAX_CHUNK_CHANNELS:
                starts.append(start)
        return SubBands(np.array(starts), self.final)

    def of(self, sampling: Sampling) -> Iterator[tuple[int, slice]]:
        """Give each sub-band that a chunk has channels in, with a slice of those channels."""
        start, count = self.place(sampling.window, sampling.first_channel), sampling.shape[1]
        first, last = self.starts.searchsorted([start, start + count - 1], side="right") - 1
        edges = [0, *(self.starts[first + 1 : last + 1] - start).tolist(), count]
        return enumerate((slice(*pair) for pair in pairwise(edges)), int(first))


def merge_chunks(chunks: list[Chunk]) -> Iterator[Chunk]:
    """Merge chunks into as few as possible, of any size. This empties the list, to free them.

    Chunks with exactly the same rows and neighbouring channels are joined side by side. All that
    then have the same channels are stacked, in the order in which they came.
    """
    stacks = defaultdict[tuple[object, ...], list[list[Chunk]]](list)
    for run in _adjacent_in_frequency(chunks):
        first = run[0].sampling
        frequencies = b"".join(chunk.sampling.frequencies.tobytes() for chunk in run)
        stacks[first.window, first.first_channel, first.times is None, frequencies].append(run)
    chunks.clear()
    for key in list(stacks):
        yield _stack_chunks(stacks.pop(key))


def cut_into_groups(
    merged: Chunk, bands: SubBands, longest_baseline: float, max_visibilities: int
) -> Iterator[Chunk]:
    """Cut a merged chunk into groups of rows that are compact in (u, v, w), each by sub-band.

    Args:
        longest_baseline: of the whole observation, in metres, to judge a group's width by.
        max_visibilities: in any chunk that results.
    """
    blocks = [block for _, block in bands.of(merged.sampling)]
    if not bands.final:
        blocks = [
            slice(block.start + inner.start, block.start + inner.stop)
            for block in blocks
            for inner in ordering.channel_blocks(merged.sampling.frequencies[block])
        ]
    channels = max(block.stop - block.start for block in blocks)
    max_rows = min(max(1, max_visibilities // channels), ordering.MAX_CHUNK_ROWS)
    limit = ordering.RowLimit(max_rows, channels, longest_baseline)
    for rows in ordering.group_rows(merged.sampling.uvw, merged.sampling.frequencies, limit):
        yield from (merged.take(rows, block) for block in blocks)


def bucket_key(band: Any, sort_key: Any) -> Any:
    """Pack a sub-band and a row's `ordering.sort_keys` into one 64-bit key.

    A bucket is a range of these.
    """
    return (band << 32) + sort_key


def cut_into_buckets(
    merged: Chunk, bands: SubBands, bucket_starts: NDArray[np.int64]
) -> Iterator[tuple[int, NDArray[np.int64], slice]]:
    """Distribute a merged chunk's samples among buckets, which are regions of the uv plane.

    Args:
        bucket_starts: [bucket], ascending from 0: the least `bucket_key` of each.

    Yields:
        A bucket, some of the rows in ascending order, and their channels in one sub-band.
    """
    keys = ordering.sort_keys(merged.sampling.uvw).astype(np.int64)
    order = np.argsort(keys, kind="stable")
    keys = keys[order]
    for band, channels in bands.of(merged.sampling):
        edges = [*keys.searchsorted(bucket_starts - bucket_key(band, 0)).tolist(), len(keys)]
        for bucket in np.flatnonzero(np.diff(edges)).tolist():
            yield bucket, np.sort(order[edges[bucket] : edges[bucket + 1]]), channels


def sample_digest(chunk: Chunk) -> int:
    """Sum a hash of every sample's value, weight and coordinates, modulo `DIGEST_MODULUS`.

    The digests of any chunks that hold the same samples have the same sum, however they are cut.
    So it shows a sample that regrouping has lost, repeated, changed or given to another row.
    """
    sampling = chunk.sampling
    numbers = sampling.first_channel + np.arange(sampling.shape[1], dtype=np.uint64)
    of_channel = _hash_columns([_float_bits(sampling.frequencies), numbers], sampling.window)
    for_weights = _hash_columns([of_channel], 0)
    columns = [*_float_bits(sampling.uvw).T, sampling.rows.astype(np.uint64)]
    if sampling.times is not None and sampling.antennas is not None:
        columns += [_float_bits(sampling.times), *sampling.antennas.astype(np.uint64).T]
    if chunk.weights.shape[1] == 1:
        for_weights = for_weights.sum(keepdims=True)
    weights = np.ascontiguousarray(chunk.weights, np.float32).view(np.uint32)
    values = np.ascontiguousarray(chunk.visibilities, np.complex64).view(np.uint64)
    sums = np.einsum("rc,c->r", values, of_channel) + np.einsum("rc,c->r", weights, for_weights)
    sums += of_channel.sum(keepdims=True) * _MIXER  # so that a sample of zeros counts too
    return int((sums * _hash_columns(columns, 0)).sum())


def _adjacent_in_frequency(chunks: Sequence[Chunk]) -> Iterator[list[Chunk]]:
    """Yield lists of chunks that have the same rows and consecutive ranges of channels."""
    alike = defaultdict[tuple[int, bytes], list[Chunk]](list)
    for chunk in chunks:
        sampling, digest = chunk.sampling, xxhash.xxh3_128()
        for array in (sampling.uvw, sampling.rows, sampling.times, sampling.antennas):
            digest.update(b"" if array is None else np.ascontiguousarray(array).data)
        alike[sampling.window, digest.digest()].append(chunk)
    for same_rows in alike.values():
        run, stop = list[Chunk](), None
        for chunk in sorted(same_rows, key=lambda each: each.sampling.first_channel):
            if run and chunk.sampling.first_channel != stop:
                yield run
                run = []
            run.append(chunk)
            stop = chunk.sampling.first_channel + chunk.sampling.shape[1]
        yield run


def _stack_chunks(runs: list[list[Chunk]]) -> Chunk:
    """Stack the rows of several lists of chunks into one chunk, emptying each list as it goes."""
    sampling = _stacked_sampling(runs)
    row_weights = all(map(_has_one_weight_a_row, runs))
    visibilities = np.empty(sampling.shape, np.complex64)
    weights = np.empty((sampling.shape[0], 1) if row_weights else sampling.shape, np.float32)
    rows = slice(0, 0)
    for run in runs:
        rows, channels = slice(rows.stop, rows.stop + run[0].sampling.shape[0]), slice(0, 0)
        for chunk in run:
            channels = slice(channels.stop, channels.stop + chunk.sampling.shape[1])
            visibilities[rows, channels] = chunk.visibilities
            weights[rows, slice(None) if row_weights else channels] = chunk.weights
        run.clear()
    return Chunk(sampling, visibilities, weights)


def _stacked_sampling(runs: list[list[Chunk]]) -> Sampling:
    def joined(name: str) -> Any:
        arrays = [getattr(run[0].sampling, name) for run in runs]
        return None if arrays[0] is None else np.concatenate(arrays)

    frequencies = np.concatenate([chunk.sampling.frequencies for chunk in runs[0]])
    place = runs[0][0].sampling.first_channel, runs[0][0].sampling.window
    labels = joined("times"), joined("antennas")
    return Sampling(joined("uvw"), frequencies, joined("rows"), *place, *labels)


def _has_one_weight_a_row(run: list[Chunk]) -> bool:
    first = run[0].weights
    return first.shape[1] == 1 and all(each.weights.tobytes() == first.tobytes() for each in run)


def _float_bits(array: NDArray[np.float64]) -> NDArray[np.uint64]:
    return np.ascontiguousarray(array, np.float64).view(np.uint64)


def _hash_columns(columns: Sequence[NDArray[np.uint64]], seed: int) -> NDArray[np.uint64]:
    """Hash columns of equal length into one odd 64-bit number for each row."""
    mixed = np.full(len(columns[0]), seed + 1, np.uint64)
    for column in columns:
        mixed = (mixed + column) * _MIXER
        mixed ^= mixed >> np.uint64(29)
    return (mixed * _MIXER) | np.uint64(1)
