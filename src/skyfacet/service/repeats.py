"""Refusing to image observations together if a sample would be counted twice.

Most pairs share no dump or no channel, which their contents show. The rest may hold different
baselines, so their rows are compared: all that could repeat, or a spread of dumps if very many.
"""

import zlib
from collections import defaultdict
from collections.abc import Sequence
from itertools import combinations

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.selection import Selection
from skyfacet.errors import BadInputError
from skyfacet.state.records import Observation
from skyfacet.state.sources import WholeSource

_ROWS = 2**24  # compared at one frequency, of all the observations together
_FREQUENCIES = 16  # for one pair of observations
_MIXER = np.uint64(0x9E3779B97F4A7C15)


class _Member:
    """The selected channels and dumps of one observation, and a reader of its rows."""

    def __init__(self, observation: Observation, source: WholeSource, selection: Selection) -> None:
        self.observation, self._source, contents = observation, source, source.contents
        self._contents, self._times = contents, selection.times_of(contents)
        self.first = max(self._times[0], contents.times[0])
        self.last = min(self._times[1], contents.times[1])
        self.dumps = {time for time in contents.dumps if self.first <= time <= self.last}
        self.channels = defaultdict[float, list[tuple[int, int]]](list)  # window and channel
        for window in contents.windows:
            for channel in np.flatnonzero(selection.wanted(window.number, 0, window.frequencies)):
                self.channels[window.frequencies[channel]].append((window.number, int(channel)))

    def shared_times(self, other: "_Member") -> list[float]:
        first, last = max(self.first, other.first), min(self.last, other.last)
        if first > last:
            return []
        if self._contents.dumps and other._contents.dumps:
            return sorted(self.dumps & other.dumps)
        return np.linspace(first, last, 1024).tolist()

    def shared_frequencies(self, other: "_Member") -> list[float]:
        """Return a shared channel of each pair of windows, or of a spread of them."""
        shared = sorted(self.channels.keys() & other.channels.keys())
        found = [*{(self.channels[f][0][0], other.channels[f][0][0]): f for f in shared}.values()]
        return found[:: 1 + len(found) // _FREQUENCIES]

    def rows(self, frequency: float, times: Sequence[float], most: int) -> NDArray[np.uint64]:
        """Hash the rows of the chunks that hold a frequency, for each of `times` in turn."""
        places, spans, first = [], [], 0
        for summaries in self._source.summaries():
            starts, holds = summaries["first_channel"], np.zeros(len(summaries), bool)
            for window, channel in self.channels[frequency]:
                within = (starts <= channel) & (
                    channel < starts + summaries["footprint"]["channels"]
                )
                holds |= within & (summaries["window"] == window)
            places.append(first + np.flatnonzero(holds))
            spans.append(summaries["times"][holds])
            first += len(summaries)
        indices, (begins, ends) = np.concatenate(places), np.concatenate(spans).T
        unread, hashes = np.ones(len(indices), bool), [np.empty(0, np.uint64)]
        for time in times:
            wanted = unread & (begins <= time) & (time <= ends)
            unread &= ~wanted
            read = list(map(self._hashes, indices[wanted].tolist()))
            hashes += read
            if (most := most - sum(map(len, read))) <= 0 or not unread.any():
                break
        return np.unique(np.concatenate(hashes))

    def _hashes(self, index: int) -> NDArray[np.uint64]:
        """Hash the time, antennas and uvw of each of a chunk's selected rows that has weight."""
        sampling = self._source.sampling(index)
        times, pairs = sampling.times, sampling.antennas
        assert times is not None
        assert pairs is not None
        used, places = np.unique(pairs, return_inverse=True)
        names = np.array([zlib.crc32(self._contents.antennas[each].encode()) for each in used])
        ends = np.sort(names[places].reshape(-1, 2), axis=1)
        hashes = np.zeros(len(times), np.uint64)
        for column in np.column_stack([times, ends, np.abs(sampling.uvw)]).view(np.uint64).T:
            hashes = (hashes ^ hashes >> np.uint64(29) ^ column) * _MIXER
        counts = (self.first <= times) & (times <= self.last) & (pairs[:, 0] != pairs[:, 1])
        return hashes[counts if sampling.weighted_rows is None else counts & sampling.weighted_rows]


def require_distinct_samples(
    observations: Sequence[Observation], sources: Sequence[WholeSource], selection: Selection
) -> None:
    """Raise `BadInputError` if two observations of one Stokes parameter hold the same sample.

    Simulations are separate experiments, even of one array at the same times.
    """
    if all(each.recipe and not each.made_by for each in observations):
        return
    for stokes in {each.pointing.stokes for each in observations}:
        pairs = [
            (each, source)
            for each, source in zip(observations, sources, strict=True)
            if each.pointing.stokes == stokes and (each.contents or each.streamed)
        ]
        if pairs[1:]:
            _compare([_Member(*pair, selection) for pair in pairs])


def _compare(members: list[_Member]) -> None:
    # By frequency and member, each time with its rank. Every pair's first is read before the rest.
    suspects = defaultdict[float, dict[_Member, dict[float, int]]](lambda: defaultdict(dict))
    for pair in combinations(members, 2):
        times = pair[0].shared_times(pair[1])
        for frequency in pair[0].shared_frequencies(pair[1]) if times else ():
            for ranks in (suspects[frequency][each] for each in pair):
                ranks |= {t: zlib.crc32(t.hex().encode()) for t in times if t not in ranks}
                ranks[times[0]] = -1
    for frequency, own in suspects.items():
        hashes = [
            member.rows(frequency, sorted(ranks, key=ranks.__getitem__), _ROWS // len(own))
            for member, ranks in own.items()
        ]
        ordered = np.sort(np.concatenate(hashes))
        if len(repeated := ordered[1:][ordered[1:] == ordered[:-1]]):
            one, other, *_ = (
                member.observation.name
                for member, rows in zip(own, hashes, strict=True)
                if repeated[0] in rows
            )
            raise BadInputError(
                f"{one} and {other} hold some of the same samples, at {frequency / 1e6:.6g} MHz, "
                "which would be counted twice: name only one of them."
            )
