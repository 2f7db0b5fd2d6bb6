"""Finding which baselines a file has in each dump, to compare it with the files beside it.

A row is a key, its dump's number times 2^32 plus its baseline's. A set of keys is held as the
starts and stops of its runs, as [run, 2], of which a whole dump needs one.
"""

from collections import defaultdict
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.contents import Contents
from skyfacet.data.coverage import Coverage, joined
from skyfacet.formats.archive import VisibilityReader

Runs = NDArray[np.int64]

_DUMP = 2**32
_MAX_RUNS_HELD = 2**22
_MIN_RUNS = 12
_MAX_PARTS = 256  # for one window
_SHORT = 0.95  # of the usual length of a dump


def coverage_of(archive: VisibilityReader, contents: Contents, runs: int) -> tuple[Coverage, ...]:
    """Describe a file's rows, other than autocorrelations, by about so many runs of baselines.

    The description is exact if it can be. Otherwise it claims more, and so misses no overlap.
    """
    each = max(_MIN_RUNS, runs // len(archive.setups))
    return joined(
        part for setup in archive.setups for part in _parts(archive, setup, contents, each)
    )


def _parts(
    archive: VisibilityReader, setup: int, contents: Contents, most: int
) -> Iterator[Coverage]:
    runs, lengths = _keys_and_lengths(archive, setup, contents)
    numbers, starts = np.unique(runs[:, 0] // _DUMP, return_index=True)
    by_dump = np.split(runs % _DUMP, starts[1:]) if len(runs) else []
    alike = defaultdict[tuple[bytes, float], list[int]](list)
    for place, own in enumerate(by_dump):
        alike[own.tobytes(), lengths[numbers[place]]].append(place)
    groups = [(places, by_dump[places[0]]) for places in alike.values()]
    if len(groups) > _MAX_PARTS or sum(len(own) for _, own in groups) > most:
        # The first and last dumps stay apart, since a recording may be cut in the middle of one.
        every = list(range(len(by_dump)))
        groups = [
            (places, _union(np.concatenate([by_dump[each] for each in places]), most // 3))
            for places in (every[:1], every[1:-1], every[1:][-1:])
            if places
        ]
    window = archive.setups[setup].window.number
    for places, own in groups:
        dumps = tuple(contents.dumps[each] for each in numbers[places] if contents.dumps)
        times = (dumps[0], dumps[-1]) if dumps else contents.times
        length = float(lengths[numbers[places]].max())
        yield Coverage((window,), times, dumps, tuple(own.ravel().tolist()), length)


def _keys_and_lengths(
    archive: VisibilityReader, setup: int, contents: Contents
) -> tuple[Runs, NDArray[np.float64]]:
    """Return the rows' keys, and each dump's seconds. Averaging leaves a scan's last one short."""
    runs, count = np.empty((0, 2), np.int64), len(contents.antennas)
    dumps, usual = np.array(contents.dumps), contents.interval
    lengths = np.zeros(len(dumps) + 1)
    for segment in archive.segments(setup):
        if not len(rows := archive.rows(setup, segment)):
            continue
        labels = archive.labels(setup, rows)
        low, high = np.sort(labels["antennas"].astype(np.int64), axis=1).T
        baselines = low * count - low * (low + 1) // 2 + high - low - 1
        places, stated = dumps.searchsorted(labels["time"]), archive.lengths(setup, rows)
        is_short = (stated > 0) & (stated < _SHORT * usual)
        np.maximum.at(lengths, places, np.where(is_short, stated, usual))
        keys = (places * _DUMP + baselines)[low != high]
        runs = _union(np.concatenate([runs, np.column_stack([keys, keys + 1])]), _MAX_RUNS_HELD)
    return runs, lengths


def _union(runs: Runs, most: int) -> Runs:
    """Join runs that touch, and then fill the smallest gaps until at most `most` are left."""
    if not len(runs):
        return runs
    starts, stops = np.sort(runs, axis=0, kind="stable").T
    widths = starts[1:] - stops[:-1]
    gaps = np.flatnonzero(widths > 0)
    if len(gaps) >= most:
        gaps = np.sort(gaps[np.argsort(-widths[gaps])[: most - 1]])
    return np.column_stack([starts[np.r_[0, gaps + 1]], stops[np.r_[gaps, -1]]])
