"""Finding the dumps of a file whose rows do not share their dump's time.

The time that most baselines share is the middle of a dump, and claims the times within its length.
Then the commonest of the rest is taken, and so on. So rows that averaging has cut short join the
whole ones, and after baseline-dependent averaging the commonest length is that of the dumps.
"""

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.dumps import REACH, middles_of_times
from skyfacet.formats.archive import VisibilityReader

_MAX_ROWS = 2**20  # of a larger file, only some baselines are looked at
SCRAMBLE = np.uint64(0x9E3779B97F4A7C15)  # 2^64 over the golden ratio
_INSIDE = 0.45  # of a dump's length: how far from its middle a row is certainly its own
_ROW = np.dtype([("track", np.uint64), ("time", np.float64), ("length", np.float64)])

Floats = NDArray[np.float64]


def find_middles(archive: VisibilityReader, known: Floats) -> Floats:
    """Return the middle of each dump, ascending, in seconds since MJD 0.

    There are none if nothing shows them: no row has a length, and no two share a time.

    Args:
        archive: The file.
        known: Times that it has. Each gets a dump, even if its baselines are not looked at.
    """
    rows = _some_tracks(archive)
    if not rows["length"].any() and len(np.unique(rows["time"])) == len(rows):
        return np.empty(0)
    lengths = _credible_lengths(rows)
    order = np.lexsort((lengths, rows["time"]))
    times, lengths = rows["time"][order], lengths[order]
    candidates = np.union1d(times, known)
    starts, stops = (times.searchsorted(candidates, side) for side in ("left", "right"))
    lengths = lengths.take((starts + stops) // 2, mode="clip")  # the median of each one's rows
    middles, is_claimed = [], np.zeros(len(candidates), bool)
    for place in np.lexsort((-lengths, starts - stops)).tolist():
        if not is_claimed[place]:
            own = times[_around(times, candidates[place], _INSIDE * lengths[place])]
            middles.append(own[len(own) // 2] if len(own) else candidates[place])
            is_claimed[_around(candidates, middles[-1], REACH * lengths[place])] = True
    return np.array(middles_of_times(np.unique(middles).tolist()))  # some files understate lengths


def _around(times: Floats, middle: float, reach: float) -> slice:
    return slice(times.searchsorted(middle - reach), times.searchsorted(middle + reach, "right"))


def _some_tracks(archive: VisibilityReader) -> NDArray[np.void]:
    """Read every `_ROW` of as many tracks as fit. A track is one baseline in one spectral setup."""
    kept, highest = np.empty(0, _ROW), np.iinfo(np.uint64).max
    for setup in archive.setups:
        for segment in archive.segments(setup):
            if not len(numbers := archive.rows(setup, segment)):
                continue
            labels, rows = archive.labels(setup, numbers), np.empty(len(numbers), _ROW)
            first, second = labels["antennas"].T.astype(np.uint64)
            rows["track"] = ((setup << 32) + (first << 16) + second) * SCRAMBLE
            rows["time"], rows["length"] = labels["time"], archive.lengths(setup, numbers)
            kept = np.concatenate([kept, rows[rows["track"] <= highest]])
            if len(kept) > _MAX_ROWS:
                highest = np.partition(kept["track"], _MAX_ROWS)[_MAX_ROWS]
                kept = kept[kept["track"] <= highest]
    return kept[np.lexsort((kept["time"], kept["track"]))]


def _credible_lengths(rows: NDArray[np.void]) -> Floats:
    """Limit each row's length to the step to the nearest on its track, or give 0 if it has neither.

    Some files state no lengths, and some overstate them.
    """
    steps = np.diff(rows["time"])
    steps = np.r_[np.inf, np.where((np.diff(rows["track"]) == 0) & (steps > 0), steps, np.inf)]
    stated = np.where(rows["length"] > 0, rows["length"], np.inf)
    return np.nan_to_num(np.min([stated, steps, np.roll(steps, -1)], axis=0), posinf=0)
