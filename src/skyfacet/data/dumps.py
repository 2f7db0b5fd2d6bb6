"""The dumps of an observation: its times, grouped by the integration that each belongs to.

The rows of one dump need not share a time. Averaging moves that of a row which was partly flagged,
and baseline-dependent averaging gives short baselines times of their own.
"""

import math
from bisect import bisect_left, bisect_right
from collections.abc import Sequence
from itertools import groupby, pairwise
from typing import NamedTuple

from skyfacet.data.contents import Contents

REACH = 0.75
"""In lengths of a dump: two times that are nearer than this are not the middles of two dumps."""

_GAPS = 1e-1, 1e-2, 1e-3, 1e-4  # seconds between times that might part one dump from the next
_WIDEST_CLUSTER = 0.5  # seconds, from its first time to its last
_APART = 4  # clusters lie at least this many of their widths apart


class Dump(NamedTuple):
    """The times of one dump's rows, in seconds since MJD 0. Both ends are included."""

    first: float
    middle: float
    last: float


def dumps_of(
    contents: Sequence[Contents], start: float = -math.inf, end: float = math.inf
) -> list[Dump]:
    """Return the dumps of some observations, or none if one has too many to list.

    Each time from `start` to `end` belongs to the dump whose middle is nearest.
    """
    if not (middles := middles_of(contents)):
        return []
    borders = [(early + late) / 2 for early, late in pairwise(middles)]
    if all(each.dumps for each in contents):
        times = sorted({time for each in contents for time in each.dumps if start <= time <= end})
        groups = ((k, [*own]) for k, own in groupby(times, lambda t: bisect_right(borders, t)))
        return [Dump(own[0], middles[k], own[-1]) for k, own in groups]
    start = max(start, min(each.times[0] for each in contents))
    end = min(end, max(each.times[1] for each in contents))
    firsts = [start, *(max(start, each) for each in borders)]
    lasts = [*(min(end, math.nextafter(each, -math.inf)) for each in borders), end]
    return [each for each in map(Dump, firsts, middles, lasts) if each.first <= each.last]


def middles_of(contents: Sequence[Contents]) -> list[float]:
    """Return the middle of each dump, ascending. One that several observations have counts once."""
    if not all(each.middles or each.dumps for each in contents):
        return []
    length = min(filter(None, (each.interval for each in contents)), default=0.0)
    times = {time for each in contents if not each.middles for time in each.dumps}
    middles = middles_of_times(sorted(times), length)
    for own in dict.fromkeys(each.middles for each in contents):
        steps = (late - early for early, late in pairwise(own))
        near = (length or min(steps, default=_WIDEST_CLUSTER)) / 2
        new = [t for t in own if bisect_left(middles, t - near) == bisect_right(middles, t + near)]
        middles = sorted(middles + new)
    return middles


def middles_of_times(times: Sequence[float], length: float = 0.0) -> list[float]:
    """Find the dumps of data that declare only their distinct times, and perhaps a `length`."""
    spans = list[tuple[float, float]]()
    for first, last in _tight_clusters(times):
        joins = spans and last - spans[-1][0] < REACH * length
        spans.append((spans.pop()[0] if joins else first, last))
    return [(first + last) / 2 for first, last in spans]


def _tight_clusters(times: Sequence[float]) -> list[tuple[float, float]]:
    """Return the first and last time of each cluster. Fast dumps are even, and so make none."""
    for gap in _GAPS:
        spans = list[tuple[float, float]]()
        for time in times:
            spans.append((spans.pop()[0] if spans and time - spans[-1][1] < gap else time, time))
        pauses = (later[0] - earlier[1] for earlier, later in pairwise(spans))
        widest = min(_WIDEST_CLUSTER, min(pauses, default=math.inf) / _APART)
        if all(end - start <= widest for start, end in spans):
            return spans
    return [(time, time) for time in times]
