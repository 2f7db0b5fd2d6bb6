"""Which samples some files hold, by window, dump and baseline, so that none is counted twice."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import cache

from skyfacet.data.contents import Contents
from skyfacet.errors import BadInputError

_SAME_TIME = 1e-4  # seconds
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

    @property
    def size(self) -> int:
        return 2 + len(self.windows) + len(self.dumps) + len(self.baselines)


def joined(parts: Iterable[Coverage]) -> tuple[Coverage, ...]:
    """Join the parts that differ only in their windows, as the sub-bands of one recording do."""
    firsts, windows, places = list[Coverage](), list[list[int]](), dict[object, int]()
    for part in parts:
        place = places.get(key := (part.times, len(part.dumps), part.baselines))
        if place is None or firsts[place].dumps != part.dumps:
            place = places[key] = len(firsts)
            firsts.append(part)
            windows.append([])
        windows[place] += part.windows
    pairs = zip(firsts, windows, strict=True)
    return tuple(replace(part, windows=tuple(sorted(set(own)))) for part, own in pairs)


def shared_frequency(
    ours: Sequence[Coverage], our_contents: Contents, theirs: Sequence[Coverage], others: Contents
) -> float | None:
    """Return the frequency in Hz of a sample that both hold, or None if they share none."""
    channels = [
        {each.number: each.frequencies for each in own.windows} for own in (our_contents, others)
    ]
    steps = 0

    def spend(count: int) -> None:
        nonlocal steps
        if (steps := steps + count) > _MAX_STEPS:
            raise BadInputError(
                "These files are divided too finely to check that no sample is in two of them: "
                "ingest them as several observations."
            )

    @cache
    def frequencies(side: int, windows: tuple[int, ...]) -> frozenset[int]:
        own = [channels[side].get(number, ()) for number in windows]
        spend(sum(map(len, own)))
        return frozenset(round(each * 10) for window in own for each in window)

    @cache
    def shared(one: tuple[int, ...], other: tuple[int, ...]) -> int | None:
        here, there = frequencies(0, one), frequencies(1, other)
        spend(min(len(here), len(there)) // 8)
        return min(here & there, default=None)

    for one, other in _simultaneous(ours, theirs):
        spend(1 + (len(one.windows) + len(other.windows)) // 8)
        if (found := shared(one.windows, other.windows)) is None:
            continue
        spend(min(len(one.baselines), len(other.baselines)))
        if _share_a_baseline(one.baselines, other.baselines):
            spend(min(len(one.dumps), len(other.dumps)))
            if _share_a_dump(one.dumps, other.dumps):
                return found / 10
    return None


def _simultaneous(
    ours: Sequence[Coverage], theirs: Sequence[Coverage]
) -> Iterator[tuple[Coverage, Coverage]]:
    """Yield each pair of one of ours and one of theirs whose ranges of time overlap."""
    sided = [(side, part) for side, own in enumerate((ours, theirs)) for part in own]
    begun = [list[Coverage](), list[Coverage]()]
    for side, part in sorted(sided, key=lambda each: each[1].times[0]):
        going = [each for each in begun[1 - side] if each.times[1] + _SAME_TIME >= part.times[0]]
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


def _share_a_dump(one: tuple[float, ...], other: tuple[float, ...]) -> bool:
    few, many = sorted((one, other), key=len)
    return not few or any(
        bisect_left(many, time - _SAME_TIME) < bisect_right(many, time + _SAME_TIME) for time in few
    )
