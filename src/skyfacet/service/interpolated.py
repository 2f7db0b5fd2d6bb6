"""Recognising a spectral window whose channels were interpolated from another's.

Its coordinates are those of a second window that the correlator made, which is ordinary. But its
values are sums of the other's, noise and all, with the same coefficients on every baseline.
"""

import zlib
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import islice

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import LARGEST_CHUNK, Sampling
from skyfacet.data.contents import Contents, Window
from skyfacet.state.sources import WholeSource

_PAIRS = 4  # of windows, that are compared
_NEIGHBOURS = 16  # in order of frequency, with which a window is paired
_CHANNELS = 64  # that are read of each
_MIN_CHANNELS = 4  # with fewer, a smooth sky without noise would pass for a copy
_ROWS = 256  # few, since the coefficients of a Doppler correction change with time
_CHUNKS = 256
_ROUNDING = 1e-7  # of the largest values, below which the data show no noise
_NEW_POWER = 1e-7  # as a share of the noise, below which a channel measures nothing new


@dataclass(frozen=True)
class Band:
    """The selected part of one window of an observation."""

    source: WholeSource
    window: Window
    low: float  # Hz
    high: float

    def read(self, frequency: float, times: tuple[float, float]) -> tuple[NDArray, NDArray]:
        """Read the channels around a frequency, in the first rows of a range of times.

        Returns:
            A key for each row, ascending in time, and [row, channel] values with NaN for flags.
        """
        frequencies = np.array(self.window.frequencies)
        start = max(0, int(np.abs(frequencies - frequency).argmin()) - _CHANNELS // 2)
        stop, room = min(start + _CHANNELS, len(frequencies)), LARGEST_CHUNK
        keys, parts = [np.empty(0, complex)], []
        for index in islice(self._chunks(start, stop, times), _CHUNKS):
            chunk = self.source.chunk(index)
            sampling, first = chunk.sampling, chunk.sampling.first_channel
            assert sampling.times is not None
            rows = (times[0] <= sampling.times) & (sampling.times <= times[1])
            own = slice(max(0, start - first), stop - first)
            weights = np.broadcast_to(chunk.weights, sampling.shape)[rows, own]
            values = np.where(weights > 0, chunk.visibilities[rows, own], np.nan)
            baselines = baseline_numbers(self.source.contents, sampling) % np.uint64(2**53 - 111)
            keys.append((sampling.times + 1j * baselines)[rows])
            parts.append((max(0, first - start), values))
            if (room := room - max(chunk.visibilities.size, _CHANNELS * len(rows))) <= 0:
                break
        distinct = np.unique(np.concatenate(keys))
        found = np.full((len(distinct), stop - start), np.nan, np.complex64)
        for own_keys, (column, values) in zip(keys[1:], parts, strict=True):
            found[distinct.searchsorted(own_keys), column : column + values.shape[1]] = values
        return distinct, found

    def _chunks(self, start: int, stop: int, times: tuple[float, float]) -> Iterator[int]:
        first = 0
        for page in self.source.summaries():
            begins, (early, late) = page["first_channel"], page["times"].T
            wanted = (page["window"] == self.window.number) & (page["weight_sum"] > 0)
            wanted &= (begins < stop) & (begins + page["footprint"]["channels"] > start)
            wanted &= (early <= times[1]) & (late >= times[0])
            yield from (first + np.flatnonzero(wanted)).tolist()
            first += len(page)


def baseline_numbers(contents: Contents, sampling: Sampling) -> NDArray[np.uint64]:
    """Number each row's baseline by its antennas' names, in either order."""
    assert sampling.antennas is not None
    used, places = np.unique(sampling.antennas, return_inverse=True)
    names = [zlib.crc32(contents.antennas[each].encode()) for each in used]
    ends = np.sort(np.array(names, np.uint64)[places].reshape(-1, 2), axis=1)
    return ends[:, 0] << np.uint64(32) | ends[:, 1]


def interpolated_pair(
    ours: Sequence[Band], theirs: Sequence[Band], times: tuple[float, float]
) -> tuple[Band, Band] | None:
    """Find a window of each, of which one was made from the other. The lists may be the same."""
    pairs = [*_overlapping(ours, theirs)]
    for one, other in pairs[:: 1 + len(pairs) // (_PAIRS + 1)]:
        middle = (max(one.low, other.low) + min(one.high, other.high)) / 2
        (our_keys, here), (their_keys, there) = (each.read(middle, times) for each in (one, other))
        _, near, far = np.intersect1d(our_keys, their_keys, True, return_indices=True)
        if _is_made_from(here[near], there[far]) or _is_made_from(there[far], here[near]):
            return one, other
    return None


def _overlapping(ours: Sequence[Band], theirs: Sequence[Band]) -> Iterator[tuple[Band, Band]]:
    """Yield the pairs that have no channel in common, but share most of the narrower one's band."""
    bands = sorted(ours if ours is theirs else [*ours, *theirs], key=lambda each: each.low)
    for place, one in enumerate(bands, 1):
        for other in bands[place : place + _NEIGHBOURS]:
            shared = min(one.high, other.high) - other.low
            if (
                (ours is theirs or one.source is not other.source)
                and 2 * shared >= min(one.high - one.low, other.high - other.low)
                and set(one.window.frequencies).isdisjoint(other.window.frequencies)
            ):
                yield one, other


def _is_made_from(copy: NDArray[np.complex64], original: NDArray[np.complex64]) -> bool:
    """Return whether some channels are sums of the original's. Both are [row, channel], or NaN."""
    used = np.isfinite(copy).any(axis=1) & np.isfinite(original).any(axis=1)
    copy, original = (each[used][:_ROWS] for each in (copy, original))
    # A channel that is often flagged is left out, and then any row that still has a flag.
    copy, original = (
        each[:, np.isnan(each).sum(axis=0) <= len(each) // 4] for each in (copy, original)
    )
    spare = max(0, original.shape[1] - len(original) // 2)
    original = original[:, spare // 2 : original.shape[1] - (spare + 1) // 2]
    whole = np.isfinite(original).all(axis=1)
    if original.shape[1] < _MIN_CHANNELS:
        return False
    sources = set[int]()
    for channel in copy.T:
        rows = whole & np.isfinite(channel)
        if np.count_nonzero(rows) < max(2 * _MIN_CHANNELS, original.shape[1]):
            continue
        terms, values = (
            np.concatenate([each[rows].real, each[rows].imag], dtype=float)
            for each in (original, channel)
        )
        factors, _, _, sizes = np.linalg.lstsq(terms, values)
        if sizes[-1] <= _ROUNDING * sizes[0]:
            return False
        noise = sizes[-1] ** 2 * (factors @ factors)  # that would pass into such a sum, at least
        if np.sum((values - terms @ factors) ** 2) < _NEW_POWER * noise:
            sources.add(int(np.abs(factors).argmax()))
    return len(sources) > 1  # without noise, one may agree because it is so near in frequency
