"""Which samples some files hold, by window, dump and baseline, so that none is counted twice.

An average of samples repeats them, although its time and its frequency are new. Windows and dumps
that merely overlap do not, since a correlator may be set up so.
"""

import math
from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import cache
from itertools import pairwise
from typing import NamedTuple, Self

from skyfacet.data.contents import Contents
from skyfacet.errors import BadInputError

_SAME_TIME = 1e-4  # seconds
_ROUNDED_TIME = 0.01  # seconds, as by the single precision of UVFITS
_SAME_FREQUENCY = 0.05  # Hz
_SAME_EDGE = 1e-3  # of a channel's width
_MAX_STEPS = 2**24  # of one comparison, whose input a user chooses


@dataclass(frozen=True)
class Coverage:
    """Every combination of some windows, dumps and baselines. It may claim more than is there.

    Baselines are numbered in the order 0-1, 0-2, ..., 1-2, 1-3, ...
    """

    windows: tuple[int, ...]
    times: tuple[float, float]  # of the first dump and the last
    dumps: tuple[float, ...]  # ascending; none if there are too many, which stands for any time
    baselines: tuple[int, ...]  # the start and the stop of each run of numbers, ascending
    interval: float = 0.0  # the usual length of a dump in seconds, if it is known

    @property
    def size(self) -> int:
        return 2 + len(self.windows) + len(self.dumps) + len(self.baselines)


def joined(parts: Iterable[Coverage]) -> tuple[Coverage, ...]:
    """Join the parts that differ only in their windows, as the sub-bands of one recording do."""
    firsts, windows, places = list[Coverage](), list[list[int]](), dict[object, int]()
    for part in parts:
        place = places.get(key := (part.times, len(part.dumps), part.baselines, part.interval))
        if place is None or firsts[place].dumps != part.dumps:
            place = places[key] = len(firsts)
            firsts.append(part)
            windows.append([])
        windows[place] += part.windows
    pairs = zip(firsts, windows, strict=True)
    return tuple(replace(part, windows=tuple(sorted(set(own)))) for part, own in pairs)


def gap_between(one: Contents, other: Contents) -> float:
    """Return the seconds from the end of one to the start of the other, or 0 if they overlap."""
    return max(0.0, one.times[0] - other.times[1], other.times[0] - one.times[1])


def is_averaged(one: float, other: float) -> bool:
    """Return whether two known lengths of dumps differ so much that one may be an average."""
    return 0 < 1.4 * min(one, other) <= max(one, other)


def repeat_seconds(one: float, other: float, gap: float) -> float:
    """Return how near in time two dumps of these lengths must be, for one to repeat the other.

    An average of several dumps has one of them within a quarter of its own length, and lies
    among them. So there is none if a `gap` of some seconds parts the two recordings, whatever
    lengths they claim.
    """
    short, long = sorted((one, other))
    may_be_average = is_averaged(one, other) and gap <= short / 2
    return max(_SAME_TIME, 0.35 * long if may_be_average else min(_ROUNDED_TIME, long / 10))


class Cadence(NamedTuple):
    """The length of some dumps, and the step between neighbours, in seconds. 0 is not known."""

    length: float
    step: float

    @classmethod
    def of(cls, length: float, dumps: Sequence[float]) -> Self:
        """Find the step of some ascending dumps, many of which may have gaps between them."""
        least = max(_ROUNDED_TIME, length / 10)  # the rows of one dump may differ a little in time
        steps = sorted(late - early for early, late in pairwise(dumps) if late - early > least)
        return cls(length, steps[len(steps) // 4] if steps else 0.0)


class Nearness:
    """The test of whether a dump of one recording repeats a dump of another, by their times."""

    def __init__(self, one: Cadence, other: Cadence, gap: float) -> None:
        """Take the seconds from the end of one recording to the start of the other."""
        lengths = one.length, other.length
        if not all(lengths):  # earlier versions stored none, so the steps must show an average
            fine, coarse = sorted(
                (one, other), key=lambda each: each.length or each.step or math.inf
            )
            short = fine.length or fine.step
            guessed = short, coarse.length or min(coarse.step or math.inf, 2 * short)
            lengths = guessed if is_averaged(*guessed) else lengths
        else:
            fine = min(one, other)
        self.is_averaged = is_averaged(*lengths)
        self.seconds = repeat_seconds(*lengths, gap)
        self._step = fine.step or fine.length
        self._has_only_steps = not (one.length or other.length)

    def repeats(self, apart: float) -> bool:
        """Return whether dumps that are so many seconds apart do.

        An average has its middle on one of its dumps or between two. One that is a whole number of
        steps from the nearest fills a gap among them, as when a recording has been split.
        Steps alone may be gaps too, so they show an average only at those very places.
        """
        step = self._step
        if self.is_averaged and self._has_only_steps:
            is_a_middle = min(apart, abs(apart - step / 2)) <= max(_ROUNDED_TIME, step / 100)
            return apart <= self.seconds and is_a_middle
        fills_a_gap = 0 < step < 2 * apart and abs(math.remainder(apart, step)) < step / 10
        return apart <= self.seconds and not (self.is_averaged and fills_a_gap)


class Channels:
    """Some channels, arranged for finding those that repeat others."""

    def __init__(self, widths: Mapping[float, float]) -> None:
        """Take each channel's width by its frequency, in Hz."""
        self.middles, self._widths = sorted(widths), widths
        self._lows = sorted((each - widths[each] / 2, each) for each in widths)
        self._highs = sorted((each + widths[each] / 2, each) for each in widths)

    def _near(self, other: "Channels") -> list[float]:
        """Return the frequencies of those that lie within the other's band."""
        if not other.middles:
            return []
        low, high = other._lows[0][0] - _SAME_FREQUENCY, other._highs[-1][0] + _SAME_FREQUENCY
        return self.middles[bisect_left(self.middles, low) : bisect_right(self.middles, high)]

    def repeats(self, other: "Channels") -> Iterator[tuple[float, float]]:
        """Yield pairs of our frequency and the other's, where one is, or averages, the other."""
        for ours in self._near(other):
            if theirs := other._part_of(ours, self._widths[ours]):
                yield ours, theirs
        for theirs in other._near(self):
            if own := self._part_of(theirs, other._widths[theirs]):
                yield own, theirs

    def _part_of(self, middle: float, width: float) -> float | None:
        """Find our channel at this frequency, or the first of a run that has these very edges."""
        place = bisect_left(self.middles, middle - _SAME_FREQUENCY)
        if place < len(self.middles) and self.middles[place] <= middle + _SAME_FREQUENCY:
            return self.middles[place]
        ends = []
        for edges, edge in ((self._lows, middle - width / 2), (self._highs, middle + width / 2)):
            place = bisect_left(edges, (edge,))
            ends += [
                own
                for found, own in edges[max(0, place - 1) : place + 1]
                if abs(found - edge) < _SAME_EDGE * min(width, self._widths[own])
            ][:1]
        return ends[0] if len(ends) == 2 else None


def shared_frequency(
    ours: Sequence[Coverage], our_contents: Contents, theirs: Sequence[Coverage], others: Contents
) -> float | None:
    """Return the frequency in Hz of a sample that both hold, or None if they share none."""
    numbered = [{each.number: each for each in own.windows} for own in (our_contents, others)]
    steps = 0

    def spend(count: int) -> None:
        nonlocal steps
        if (steps := steps + count) > _MAX_STEPS:
            raise BadInputError(
                "These files are divided too finely to check that no sample is in two of them: "
                "ingest them as several observations."
            )

    @cache
    def band(side: int, number: int) -> tuple[float, float]:
        window = numbered[side][number]
        margin = max(window.widths) / 2 + _SAME_FREQUENCY
        return min(window.frequencies) - margin, max(window.frequencies) + margin

    def channels(side: int, windows: Sequence[int], beside: Sequence[int]) -> Channels:
        """Gather the channels of the windows that reach into the band of the other side's."""
        lows, highs = zip(*(band(1 - side, number) for number in beside), strict=True)
        low, high = min(lows), max(highs)
        own = [
            numbered[side][n] for n in windows if band(side, n)[0] < high and low < band(side, n)[1]
        ]
        spend(sum(len(window.frequencies) for window in own))
        return Channels(dict(each for window in own for each in window.channels))

    @cache
    def shared(one: tuple[int, ...], other: tuple[int, ...]) -> float | None:
        spend(len(one) + len(other))
        here, there = (
            [n for n in own if n in numbered[side]] for side, own in enumerate((one, other))
        )
        if not (here and there):
            return None
        repeats = channels(0, here, there).repeats(channels(1, there, here))
        return next((frequency for frequency, _ in repeats), None)

    @cache
    def cadence(side: int, interval: float) -> Cadence:
        spend(len(parts := (ours, theirs)[side]))
        alike = (part.dumps for part in parts if part.interval == interval)
        return Cadence.of(interval, sorted({time for dumps in alike for time in dumps}))

    gap = gap_between(our_contents, others)
    for one, other in _simultaneous(ours, theirs):
        spend(1 + (len(one.windows) + len(other.windows)) // 8)
        if (found := shared(one.windows, other.windows)) is None:
            continue
        spend(min(len(one.baselines), len(other.baselines)))
        if _share_a_baseline(one.baselines, other.baselines):
            spend(min(len(one.dumps), len(other.dumps)))
            nearness = Nearness(cadence(0, one.interval), cadence(1, other.interval), gap)
            if _share_a_dump(one, other, nearness):
                return found
    return None


def _simultaneous(
    ours: Sequence[Coverage], theirs: Sequence[Coverage]
) -> Iterator[tuple[Coverage, Coverage]]:
    """Yield each pair of one of ours and one of theirs whose ranges of time overlap."""
    sided = [(side, part) for side, own in enumerate((ours, theirs)) for part in own]
    begun = [list[Coverage](), list[Coverage]()]
    lengths = [{part.interval for part in own if part.interval} or {0.0} for own in (ours, theirs)]
    widest = (repeat_seconds(max(lengths[side]), min(lengths[1 - side]), 0) for side in (0, 1))
    margin = max(_ROUNDED_TIME, *widest)
    for side, part in sorted(sided, key=lambda each: each[1].times[0]):
        going = [each for each in begun[1 - side] if each.times[1] + margin >= part.times[0]]
        begun[1 - side] = going
        begun[side].append(part)
        yield from ((each, part) if side else (part, each) for each in going)


def _share_a_baseline(one: tuple[int, ...], other: tuple[int, ...]) -> bool:
    few, many = sorted((one, other), key=len)
    for start, stop in zip(few[::2], few[1::2], strict=False):
        edges_passed = bisect_right(many, start)
        if edges_passed % 2 or bisect_left(many, stop) > edges_passed:
            return True
    return False


def _share_a_dump(one: Coverage, other: Coverage, nearness: Nearness) -> bool:
    if max(one.times[0], other.times[0]) > min(one.times[1], other.times[1]) + nearness.seconds:
        return False
    few, many = sorted((one.dumps, other.dumps), key=len)
    places = ((time, bisect_left(many, time)) for time in few)
    return not few or any(
        nearness.repeats(abs(time - each))
        for time, place in places
        for each in many[max(0, place - 1) : place + 1]
    )
