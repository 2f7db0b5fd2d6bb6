"""Which samples some files hold, by window, dump and baseline, so that none is counted twice.

Two samples overlap if they have one baseline, and their dumps and their channels both overlap. That
covers every copy, however it was averaged, shifted or interpolated. It also covers two beams or two
windows of a correlator, which only the user can know to be independent.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import cache
from itertools import pairwise

from skyfacet.data.contents import Contents, band_centre_and_width
from skyfacet.errors import BadInputError

Channel = tuple[float, float]
"""A frequency and a width, in Hz."""

ADVICE = "leave one out, or add --independent if they were measured separately"
"""How a refusal of overlapping data ends."""

_SAME_TIME = 1e-4  # seconds
_ROUNDED_TIME = 0.01  # seconds, as by the single precision of UVFITS
_SAME_FREQUENCY = 0.05  # Hz
_TOUCHING = (
    0.1  # of the shorter of two dumps or channels: a smaller overlap is put down to rounding
)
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


def dump_length(stated: float, dumps: Sequence[float]) -> float:
    """Return the seconds that some ascending dumps last, or at most could. 0 is not known."""
    steps = (late - early for early, late in pairwise(dumps) if late - early > _ROUNDED_TIME)
    return stated or min(steps, default=0.0)


def overlap_seconds(one: float, other: float) -> float:
    """Return how near their middles are if dumps of these lengths overlap."""
    return max(_SAME_TIME, _reach(one or other, other or one))


def _reach(one: float, other: float) -> float:
    """Return the distance between their middles within which spans of these lengths overlap."""
    return (one + other) / 2 - _TOUCHING * min(one, other)


def dumps_overlap(
    one: Sequence[float], other: Sequence[float], lengths: tuple[float, float]
) -> bool:
    """Return whether any dump of one recording overlaps any of another.

    DP3 gives a recording's last average the time and the length of a whole one, however few dumps
    are in it. So it may reach into the first of the next recording, which no copy does alone.

    Args:
        one: The middles of its dumps in seconds, ascending.
        other: Likewise.
        lengths: The seconds that a dump of each lasts, or 0 if that is not known.
    """
    seconds, (few, many) = overlap_seconds(*lengths), sorted((one, other), key=len)
    are_alike = min(lengths) > (1 - _TOUCHING) * max(lengths)
    for i, time in enumerate(few):
        for j in range(bisect_left(many, time - seconds), bisect_right(many, time + seconds)):
            early, late = ((few, i), (many, j)) if time < many[j] else ((many, j), (few, i))
            if not (are_alike and _is_a_seam(*early, *late, max(lengths))):
                return True
    return False


def _is_a_seam(
    early: Sequence[float], last: int, late: Sequence[float], first: int, length: float
) -> bool:
    """Tell whether a run of dumps ends at `early[last]`, and another begins after its start."""

    def leads_on(dumps: Sequence[float], place: int) -> bool:
        return 0 <= place < len(dumps) - 1 and dumps[place + 1] - dumps[place] < 1.5 * length

    ends_a_run = leads_on(early, last - 1) and not leads_on(early, last)
    return (
        ends_a_run and not leads_on(late, first - 1) and late[first] - early[last] > _ROUNDED_TIME
    )


def overlapping_channels(
    ours: Iterable[Channel], theirs: Iterable[Channel]
) -> tuple[float, float] | None:
    """Find one of our channels and one of theirs that overlap, and return their frequencies."""
    sided = ((side, *each) for side, own in enumerate((ours, theirs)) for each in own)
    highest: dict[int, Channel] = {}  # of each side so far, the one whose upper edge is highest
    for side, middle, width in sorted(sided, key=lambda each: each[1] - each[2] / 2):
        if 1 - side in highest:
            other, its_width = highest[1 - side]
            if abs(middle - other) <= max(_SAME_FREQUENCY, _reach(width, its_width)):
                return (other, middle) if side else (middle, other)
        before = highest.get(side, (middle, width))
        highest[side] = max((middle, width), before, key=lambda each: each[0] + each[1] / 2)
    return None


def band_of(channels: Iterable[Channel]) -> tuple[float, float]:
    """Return the frequencies, in Hz, beyond which nothing overlaps these channels."""
    middle, width = band_centre_and_width(channels)
    return middle - width / 2 - _SAME_FREQUENCY, middle + width / 2 + _SAME_FREQUENCY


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
        return band_of(numbered[side][number].channels)

    def channels(side: int, windows: Sequence[int], beside: Sequence[int]) -> list[Channel]:
        """Gather the channels of the windows that reach into the band of the other side's."""
        lows, highs = zip(*(band(1 - side, number) for number in beside), strict=True)
        low, high = min(lows), max(highs)
        own = [
            numbered[side][n] for n in windows if band(side, n)[0] < high and low < band(side, n)[1]
        ]
        spend(sum(len(window.frequencies) for window in own))
        return [each for window in own for each in window.channels]

    @cache
    def shared(one: tuple[int, ...], other: tuple[int, ...]) -> float | None:
        spend(len(one) + len(other))
        here, there = (
            [n for n in own if n in numbered[side]] for side, own in enumerate((one, other))
        )
        if not (here and there):
            return None
        found = overlapping_channels(channels(0, here, there), channels(1, there, here))
        return found[0] if found else None

    for one, other in _simultaneous(_with_lengths(ours), _with_lengths(theirs)):
        spend(1 + (len(one.windows) + len(other.windows)) // 8)
        if (found := shared(one.windows, other.windows)) is None:
            continue
        spend(min(len(one.baselines), len(other.baselines)))
        if _share_a_baseline(one.baselines, other.baselines):
            spend(min(len(one.dumps), len(other.dumps)))
            if _share_a_dump(one, other):
                return found
    return None


def _with_lengths(parts: Sequence[Coverage]) -> list[Coverage]:
    """Give the parts that state no length of a dump the longest that their times allow."""
    times = sorted({time for part in parts if not part.interval for time in part.dumps})
    length = dump_length(0.0, times)
    return [part if part.interval else replace(part, interval=length) for part in parts]


def _simultaneous(
    ours: Sequence[Coverage], theirs: Sequence[Coverage]
) -> Iterator[tuple[Coverage, Coverage]]:
    """Yield each pair of one of ours and one of theirs whose ranges of time overlap."""
    sided = [(side, part) for side, own in enumerate((ours, theirs)) for part in own]
    begun = [list[Coverage](), list[Coverage]()]
    margin = max([_SAME_TIME, *(part.interval for _, part in sided)])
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


def _share_a_dump(one: Coverage, other: Coverage) -> bool:
    seconds = overlap_seconds(one.interval, other.interval)
    if max(one.times[0], other.times[0]) > min(one.times[1], other.times[1]) + seconds:
        return False
    lengths = one.interval, other.interval
    return not (one.dumps and other.dumps) or dumps_overlap(one.dumps, other.dumps, lengths)
