"""Refusing to image observations together if a sample would be counted twice.

Most pairs share no dump or no channel, which their contents show. The rest may hold different
baselines, so their rows are compared: all that could repeat, or a spread of dumps if very many.

An averaged or shifted copy has other rows. It is known by what it measured: the same baselines, of
the same lengths, over the same times and channels, with the antennas pointing at the same place.
"""

import zlib
from collections import defaultdict
from collections.abc import Sequence
from functools import cache, cached_property
from itertools import combinations, combinations_with_replacement

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.coverage import Cadence, Channels, Nearness, gap_between
from skyfacet.data.directions import PhaseShift
from skyfacet.data.selection import Selection
from skyfacet.data.sky import SAME_POINTING, Direction, separation
from skyfacet.errors import BadInputError
from skyfacet.service.context import Context
from skyfacet.service.interpolated import Band, baseline_numbers, interpolated_pair
from skyfacet.state.chunk_table import ChunkTable
from skyfacet.state.observations import copy_id
from skyfacet.state.records import Observation
from skyfacet.state.sources import WholeSource
from skyfacet.store import Ref

_ROWS = 2**24  # compared at one frequency, of all the observations together
_FREQUENCIES = 16  # for one pair of observations
_COPY_ROWS = 2**18  # of one observation that may be a copy of another, at one frequency
_PROVED_SAMPLES = 2**20  # of an observation whose values are all compared with a copy's
_ROUNDING = 1e-6
_SAME_LENGTH = 1e-2  # of a baseline
_EARTH_TURNS = 7.3e-5  # radians a second
_MIXER = np.uint64(0x9E3779B97F4A7C15)
_ROW = np.dtype([("baseline", "u8"), ("time", "f8"), ("length", "f4"), ("hash", "u8")])
_SAMPLE = np.dtype(
    [
        *[("baseline", "u8"), ("time", "f8"), ("frequency", "f8"), ("weight", "f4")],
        *[("uvw", "f8", 3), ("value", "c8")],
    ]
)
_PLACE = ["baseline", "time", "frequency", "weight"]  # what a shift leaves exactly as it was


class _Member:
    """The selected channels and dumps of one observation, and a reader of its rows."""

    def __init__(self, observation: Observation, source: WholeSource, selection: Selection) -> None:
        self.observation, self._source, contents = observation, source, source.contents
        self._contents, self._times = contents, selection.times_of(contents)
        self.first = max(self._times[0], contents.times[0])
        self.last = min(self._times[1], contents.times[1])
        self.dumps = {time for time in contents.dumps if self.first <= time <= self.last}
        self.channels = defaultdict[float, list[tuple[int, int]]](list)  # window and channel
        self._widths = dict[float, float]()
        self.bands = list[Band]()
        for window in contents.windows:
            wanted = np.flatnonzero(selection.wanted(window.number, 0, window.frequencies))
            if own := [window.frequencies[channel] for channel in wanted]:
                self.bands.append(Band(source, window, min(own), max(own)))
            for channel in wanted:
                self.channels[window.frequencies[channel]].append((window.number, int(channel)))
                self._widths[window.frequencies[channel]] = window.widths[channel]

    @cached_property
    def _band(self) -> Channels:
        return Channels(self._widths)

    @cached_property
    def _cadence(self) -> Cadence:
        return Cadence.of(self._contents.interval, self._contents.dumps)

    def is_whole_copy(self, other: "_Member") -> bool:
        """Return whether every sample of each is shown to be the other's, but for the phase centre.

        Large observations are not read for that, so they never are.
        """
        if max(each.observation.accepted.visibilities for each in (self, other)) > _PROVED_SAMPLES:
            return False
        if (self.dumps, self.channels.keys()) != (other.dumps, other.channels.keys()):
            return False
        ours, theirs = (
            each._samples(self.observation.pointing.direction) for each in (self, other)
        )
        if not np.array_equal(ours[_PLACE], theirs[_PLACE]):
            return False
        roots = np.sqrt(ours["weight"], dtype=float)
        pairs = (ours["uvw"], theirs["uvw"]), (roots * ours["value"], roots * theirs["value"])
        return all(_agree(*pair) for pair in pairs)

    def _samples(self, centre: Direction) -> NDArray[np.void]:
        """Read every sample that has weight, shifted to a phase centre, in a standard order."""
        shift, parts = PhaseShift(self.observation.pointing.direction, centre), []
        for index in range(self.observation.accepted.chunks):
            chunk = shift.chunk(self._source.chunk(index))
            sampling, own = chunk.sampling, np.empty(chunk.sampling.shape, _SAMPLE)
            assert sampling.times is not None
            own["baseline"], own["time"] = (
                baseline_numbers(self._contents, sampling)[:, None],
                sampling.times[:, None],
            )
            own["frequency"], own["uvw"] = sampling.frequencies, sampling.uvw[:, None]
            own["weight"], own["value"] = chunk.weights, chunk.visibilities
            parts.append(own[own["weight"] > 0])
        samples = np.concatenate(parts)
        return samples[np.lexsort([samples[name] for name in _PLACE])]

    def copied_frequency(self, other: "_Member") -> float | None:
        """Return a frequency at which one is an averaged or shifted copy of the other, if any."""
        one, two = self.observation.pointing, other.observation.pointing
        gap = gap_between(self._contents, other._contents)
        nearness = Nearness(self._cadence, other._cadence, gap)
        near = nearness.seconds
        apart = max(self.first, other.first) > min(self.last, other.last) + near
        if apart or separation(one.aim, two.aim) > SAME_POINTING:
            return None
        channels = [*self._band.repeats(other._band)]
        times = self._near_times(other, nearness) if channels else []
        is_alike = one.direction == two.direction and not nearness.is_averaged
        is_alike = is_alike and all(ours == theirs for ours, theirs in times)
        pairs = {
            (self.channels[ours][0][0], other.channels[theirs][0][0]): (ours, theirs)
            for ours, theirs in channels
            if times and not (is_alike and ours == theirs)  # which `_compare` sees to
        }
        for ours, theirs in [*pairs.values()][:: 1 + len(pairs) // _FREQUENCIES]:
            here = self.rows(ours, [time for time, _ in times], _COPY_ROWS)
            there = other.rows(theirs, [time for _, time in times], _COPY_ROWS)
            if _measure_the_same(here, there, near):
                return ours
        return None

    def _near_times(self, other: "_Member", nearness: Nearness) -> list[tuple[float, float]]:
        """Pair our dumps with the other's that they repeat, in an order that is spread."""
        if not (self._contents.dumps and other._contents.dumps):
            return [(time, time) for time in self.shared_times(other)]
        if not (self.dumps and other.dumps):
            return []
        ours, theirs = (np.array(sorted(each.dumps)) for each in (self, other))
        nearest = theirs[np.searchsorted((theirs[1:] + theirs[:-1]) / 2, ours)]
        pairs = np.column_stack([ours, nearest]).tolist()
        pairs = [pair for pair in pairs if nearness.repeats(abs(pair[0] - pair[1]))]
        return sorted(map(tuple, pairs), key=lambda pair: zlib.crc32(pair[0].hex().encode()))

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

    def rows(self, frequency: float, times: Sequence[float], most: int) -> NDArray[np.void]:
        """Read the rows of the chunks that hold a frequency, for each of `times` in turn."""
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
        unread, rows = np.ones(len(indices), bool), [np.empty(0, _ROW)]
        for time in times:
            wanted = unread & (begins <= time) & (time <= ends)
            unread &= ~wanted
            read = list(map(self._rows_of, indices[wanted].tolist()))
            rows += read
            if (most := most - sum(map(len, read))) <= 0 or not unread.any():
                break
        return np.concatenate(rows)

    def _rows_of(self, index: int) -> NDArray[np.void]:
        """Describe a chunk's selected rows that have weight. A hash is of time, ends and uvw."""
        sampling = self._source.sampling(index)
        times, pairs = sampling.times, sampling.antennas
        assert times is not None
        assert pairs is not None
        rows = np.empty(len(times), _ROW)
        rows["baseline"] = baseline_numbers(self._contents, sampling)
        hashes = rows["baseline"] * _MIXER
        for column in np.column_stack([times, np.abs(sampling.uvw)]).view(np.uint64).T:
            hashes = (hashes ^ hashes >> np.uint64(29) ^ column) * _MIXER
        rows["time"], rows["hash"] = times, hashes
        rows["length"] = np.linalg.norm(sampling.uvw, axis=1)
        counts = (self.first <= times) & (times <= self.last) & (pairs[:, 0] != pairs[:, 1])
        return rows[counts if sampling.weighted_rows is None else counts & sampling.weighted_rows]


def _agree(one: NDArray[np.inexact], other: NDArray[np.inexact]) -> bool:
    """Return whether arrays differ by rounding alone, even if their largest values are scaled down.

    A few huge values would otherwise hide any difference in the rest.
    """
    sizes = np.abs(one)
    typical = np.median(sizes[sizes > 0]) if sizes.any() else 1.0
    return all(
        np.linalg.norm((one - other) / scale) <= _ROUNDING * np.linalg.norm(one / scale)
        for scale in (1.0, np.maximum(sizes, typical))
    )


def _measure_the_same(one: NDArray[np.void], other: NDArray[np.void], seconds: float) -> bool:
    """Return whether some rows share a baseline and a time, and mostly its length as well.

    The lengths tell different arrays apart whose antennas have the same names.
    """
    rows = np.concatenate([one, other])
    order = np.lexsort((rows["time"], rows["baseline"]))
    rows, sides = rows[order], order >= len(one)
    early, late = rows[:-1], rows[1:]
    met = (sides[:-1] != sides[1:]) & (early["baseline"] == late["baseline"])
    met &= late["time"] - early["time"] <= seconds
    shrinkage = (_EARTH_TURNS * seconds) ** 2  # of an average along an arc
    alike = np.isclose(early["length"][met], late["length"][met], rtol=_SAME_LENGTH + shrinkage)
    return 2 * int(np.count_nonzero(alike)) > len(alike)


def require_no_copies(context: Context, observations: Sequence[Observation]) -> None:
    """Raise `BadInputError` if two observations are known to overlap without comparing their times.

    They may have none. So this looks for a common origin, and for chunks that were pushed twice.
    """
    if len(observations) < 2:
        return
    everything = context.observations.all() if any(each.made_by for each in observations) else []
    origins = {each.id: _origin(each, everything) for each in observations}

    @cache
    def digests(table: Ref) -> NDArray[np.uint64]:
        return ChunkTable(context.store, table).digests_of_weighted_chunks()

    for one, other in combinations(observations, 2):
        overlap = origins[one.id] == origins[other.id]
        is_bare = not (one.contents and other.contents)
        if is_bare and one.table and other.table and one.pointing.stokes == other.pointing.stokes:
            overlap = overlap or bool(np.isin(digests(one.table), digests(other.table)).any())
        if overlap:
            raise BadInputError(
                f"{one.name} and {other.name} hold the same samples, which would be counted twice: "
                "name only one of them."
            )


def _origin(observation: Observation, everything: Sequence[Observation]) -> str:
    """Return the id of the observation that this one's samples first came in.

    A copy that an earlier version made names no source, but its id is derived from its source's.
    """
    if run := observation.made_by:
        for each in everything:
            is_source = observation.id == copy_id(run, observation.name, each)
            if is_source or each.id == observation.copy_of:
                return _origin(each, everything)
    return observation.copy_of or observation.id


def require_distinct_samples(
    observations: Sequence[Observation], sources: Sequence[WholeSource], selection: Selection
) -> dict[str, str]:
    """Raise `BadInputError` if two observations of one Stokes parameter hold the same sample.

    Simulations are separate experiments, even of one array at the same times.

    Returns:
        Each observation that is proved to be the whole of an earlier one, shifted to another phase
        centre, with the name of that one. Leaving these out counts every sample once.
    """
    copies = dict[str, str]()
    if all(each.recipe and not each.made_by for each in observations):
        return copies
    for stokes in {each.pointing.stokes for each in observations}:
        pairs = [
            (each, source)
            for each, source in zip(observations, sources, strict=True)
            if each.pointing.stokes == stokes and (each.contents or each.streamed)
        ]
        if pairs[1:] or any(source.contents.windows[1:] for _, source in pairs):
            _compare(members := [_Member(*pair, selection) for pair in pairs])
            copies |= _whole_copies(members)
            _require_none_interpolated([m for m in members if m.observation.name not in copies])
    return copies


def _require_none_interpolated(members: list[_Member]) -> None:
    for one, other in combinations_with_replacement(members, 2):
        times = max(one.first, other.first), min(one.last, other.last)
        centres = one.observation.pointing.direction, other.observation.pointing.direction
        if times[0] > times[1] or separation(*centres) > SAME_POINTING:
            continue
        if found := interpolated_pair(one.bands, other.bands, times):
            names = (
                f"{band.window.number} of {(one if band in one.bands else other).observation.name}"
                for band in found
            )
            raise BadInputError(
                f"One of the windows {' and '.join(names)} was made from the other, so its samples "
                "would be counted twice: name only one of them, or choose with --spw."
            )


def _whole_copies(members: list[_Member]) -> dict[str, str]:
    """Find the copies that can be left out, and raise if there is any other."""
    copies = dict[str, str]()
    for one, other in combinations(members, 2):
        names = one.observation.name, other.observation.name
        if copies.keys().isdisjoint(names) and (frequency := one.copied_frequency(other)):
            if not one.is_whole_copy(other):
                raise BadInputError(
                    f"{names[0]} and {names[1]} record the same pointing, baselines and times at "
                    f"{frequency / 1e6:.6g} MHz, so samples would be counted twice: "
                    "name only one of them."
                )
            copies[names[1]] = names[0]
    return copies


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
            np.unique(
                member.rows(frequency, sorted(ranks, key=ranks.__getitem__), _ROWS // len(own))[
                    "hash"
                ]
            )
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
