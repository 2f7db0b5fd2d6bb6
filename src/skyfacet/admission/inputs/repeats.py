"""Refusing to image data together if they overlap in time, baseline and band.

Most pairs share no dump or no channel, which their contents show. The rest may hold different
baselines, so their rows' labels are compared, and their lengths if the antennas' names differ. No
value is looked at: see `data.coverage`.

One file may hold a window beside a copy of it. So an observation's own windows are compared too,
but only if one lies mostly within the other: correlators often make their edges overlap.
"""

from collections.abc import Iterator, Sequence
from functools import cache, cached_property
from itertools import combinations, combinations_with_replacement, compress, product

import numpy as np
from numpy.typing import NDArray

from skyfacet.admission.context import AdmissionContext
from skyfacet.data import coverage
from skyfacet.data.contents import Window
from skyfacet.data.selection import Selection
from skyfacet.errors import BadInputError
from skyfacet.state.chunks.sources import WholeSource
from skyfacet.state.chunks.table import ChunkTable
from skyfacet.state.observations import copy_id
from skyfacet.state.records import Observation
from skyfacet.store import Ref

_MOST_ROWS = 2**25  # that are compared for one run
_CHUNK_ROWS = 2**10  # reading a chunk costs at least as much as so many
_ROW = np.dtype([("baseline", "i8"), ("time", "f8"), ("length", "f8")])
_ROWS_OF_STRANGERS = 2**18  # of each of two observations whose antennas share no name
_SAME_LENGTH = 1e-6  # of a baseline, which allows for single precision


class _Member:
    """The selected channels and dumps of one observation, and a reader of its rows."""

    def __init__(self, observation: Observation, source: WholeSource, selection: Selection) -> None:
        self.name, self._source, contents = observation.name, source, source.contents
        first, last = selection.times_of(contents)
        self.first, self.last = max(first, contents.times[0]), min(last, contents.times[1])
        self.dumps = [time for time in contents.dumps if self.first <= time <= self.last]
        self.length = coverage.dump_length(contents.interval, contents.dumps)
        self.antennas, self.channels = contents.antennas, dict[int, list[coverage.Channel]]()
        self._windows: dict[int, Window] = {each.number: each for each in contents.windows}
        has_times = self.dumps or (not contents.dumps and self.first <= self.last)
        for number, window in self._windows.items() if has_times else ():
            wanted = selection.wanted(number, 0, window.frequencies)
            if any(wanted):
                self.channels[number] = list(compress(window.channels, wanted))
        self.bands = {number: coverage.band_of(own) for number, own in self.channels.items()}

    @cached_property
    def window_times(self) -> dict[int, tuple[float, float]]:
        """The first and last time of each window. A set of several nights has new ones for each."""
        found = dict.fromkeys(self._windows, (np.inf, -np.inf))
        for page in self._source.summaries():
            for window in np.unique(page["window"]).tolist():
                times, (first, last) = page["times"][page["window"] == window], found[window]
                found[window] = min(first, times.min()), max(last, times.max())
        return found

    def is_simultaneous(self, other: "_Member", seconds: float) -> bool:
        """Return whether any of their dumps may be within so many seconds of each other."""
        if max(self.first, other.first) > min(self.last, other.last) + seconds:
            return False
        are_listed, lengths = self.dumps and other.dumps, (self.length, other.length)
        return not are_listed or coverage.dumps_overlap(self.dumps, other.dumps, lengths)

    def chunks_with(
        self, window: int, frequency: float, first: float, last: float
    ) -> Iterator[int]:
        """Yield the chunks that hold a channel, and may have rows in a range of times."""
        channel, start = self._windows[window].frequencies.index(frequency), 0
        for page in self._source.summaries():
            place, (early, late) = channel - page["first_channel"].astype(int), page["times"].T
            holds = (page["window"] == window) & (early <= last) & (first <= late)
            holds &= (place >= 0) & (place < page["footprint"]["channels"])
            yield from (start + np.flatnonzero(holds)).tolist()
            start += len(page)

    def rows(self, chunk: int, numbers: NDArray[np.integer]) -> NDArray[np.void]:
        """Read the labels of a chunk's selected rows, with these numbers for its antennas."""
        sampling = self._source.sampling(chunk)
        assert sampling.times is not None
        low, high = np.sort(numbers[sampling.antennas], axis=1).T
        rows = np.empty(len(low), _ROW)
        rows["baseline"], rows["time"] = low << 32 | high, sampling.times
        rows["length"] = np.linalg.norm(sampling.uvw, axis=1)
        return rows[(self.first <= sampling.times) & (sampling.times <= self.last) & (low != high)]


def require_distinct_samples(
    observations: Sequence[Observation], sources: Sequence[WholeSource], selection: Selection
) -> None:
    """Raise `BadInputError` unless no two observations of one Stokes parameter overlap.

    Simulations are separate experiments, even of one array at the same times.
    """
    if selection.independent or all(each.recipe and not each.made_by for each in observations):
        return
    rows_left = _MOST_ROWS
    for stokes in {each.pointing.stokes for each in observations}:
        own = [
            (each, source)
            for each, source in zip(observations, sources, strict=True)
            if each.pointing.stokes == stokes and (each.contents or each.streamed)
        ]
        has_pairs = own[1:] or any(source.contents.windows[1:] for _, source in own)
        members = [_Member(*pair, selection) for pair in own if has_pairs]
        for one, other in combinations_with_replacement(members, 2):
            rows_left = _require_apart(one, other, rows_left)


def require_no_shared_samples(
    context: AdmissionContext, selected: Sequence[tuple[Observation, Selection]]
) -> None:
    """Raise `BadInputError` if any two of these overlap, each with a selection of its own."""
    require_no_copies(context, [each for each, _ in selected])
    members = [
        (_Member(each, context.source(each), own), each.recipe and not each.made_by)
        for each, own in selected
        if (each.contents or each.streamed) and not own.independent
    ]
    rows_left = _MOST_ROWS
    for (one, is_simulated), (other, is_too) in combinations(members, 2):
        if not (is_simulated and is_too):
            rows_left = _require_apart(one, other, rows_left)


def _require_apart(one: _Member, other: _Member, rows_left: int) -> int:
    """Raise unless reading at most so many rows shows no overlap. Return how many are left."""
    seconds = coverage.overlap_seconds(one.length, other.length)
    if not one.is_simultaneous(other, seconds):
        return rows_left
    share_names = not set(one.antennas).isdisjoint(other.antennas)
    by_name = np.unique([*one.antennas, *other.antennas], return_inverse=True)[1]
    numbers = np.split(by_name, [len(one.antennas)])
    for windows, frequencies in _overlapping_windows(one, other, seconds):
        (first, last), (start, end) = one.window_times[windows[0]], other.window_times[windows[1]]
        first = max(first, start, one.first, other.first) - seconds
        last = min(last, end, one.last, other.last) + seconds
        found = [[np.empty(0, _ROW)], [np.empty(0, _ROW)]]
        is_complete, share = True, rows_left // 2 if share_names else _ROWS_OF_STRANGERS
        for side, member in enumerate((one, other)):
            count = 0
            for chunk in member.chunks_with(windows[side], frequencies[side], first, last):
                if count >= share:
                    is_complete = False
                    break
                found[side].append(member.rows(chunk, numbers[side]))
                count += max(_CHUNK_ROWS, len(found[side][-1]))
            rows_left -= count * share_names
        names = f"{one.name} and {other.name}"
        if one is other:
            names = f"Windows {windows[0]} and {windows[1]} of {one.name}"
        ours, theirs = map(np.concatenate, found)
        is_renamed = one.antennas != other.antennas and _share_most_lengths(ours, theirs)
        if is_renamed or _share_a_row(ours, theirs, seconds):
            raise BadInputError(
                f"{names} overlap in time, baseline and band, at {frequencies[0] / 1e6:.6g} MHz, "
                f"so samples may be counted twice: {coverage.ADVICE}."
            )
        if share_names and not is_complete:
            raise BadInputError(
                f"{names} overlap in time and band, and have too many rows to show that no sample "
                f"is counted twice: {coverage.ADVICE}."
            )
    return rows_left


def _overlapping_windows(
    one: _Member, other: _Member, seconds: float
) -> Iterator[tuple[tuple[int, int], tuple[float, float]]]:
    """Yield each pair of windows that may overlap, with the frequencies of two channels that do."""
    pairs = combinations(one.bands, 2) if one is other else product(one.bands, other.bands)
    for ours, theirs in pairs:
        (low, high), (bottom, top) = one.bands[ours], other.bands[theirs]
        least = min(high - low, top - bottom) / 2 if one is other else 0
        if min(high, top) - max(low, bottom) <= least:
            continue
        (first, last), (start, end) = one.window_times[ours], other.window_times[theirs]
        if max(first, start) <= min(last, end) + seconds:
            found = coverage.overlapping_channels(one.channels[ours], other.channels[theirs])
            if found:
                yield (ours, theirs), found


def _share_a_row(one: NDArray[np.void], other: NDArray[np.void], seconds: float) -> bool:
    """Return whether a baseline is in both, at times that are within so many seconds."""
    rows = np.concatenate([one, other])
    order = np.lexsort((rows["time"], rows["baseline"]))
    rows, changes_side = rows[order], np.diff(order >= len(one))
    is_near = (np.diff(rows["baseline"]) == 0) & (np.diff(rows["time"]) <= seconds)
    return bool((changes_side & is_near).any())


def _share_most_lengths(one: NDArray[np.void], other: NDArray[np.void]) -> bool:
    """Return whether most baselines of either have the length of one of the other's.

    That recognises an array whose antennas were renamed, whatever its phase centre. So that chance
    does not count, lengths that are slightly wrong must fail the same test.
    """
    lengths = (
        each["length"][np.unique(each["baseline"], return_index=True)[1]] for each in (one, other)
    )
    few, many = sorted((np.sort(each[each > 0]) for each in lengths), key=len)

    def matches(factor: float) -> int:
        low, high = (many.searchsorted(few * (factor + e)) for e in (-_SAME_LENGTH, _SAME_LENGTH))
        return int(np.count_nonzero(high > low))

    return 2 * (matches(1) - matches(1 + 4 * _SAME_LENGTH)) > len(few)


def require_no_copies(context: AdmissionContext, observations: Sequence[Observation]) -> None:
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
