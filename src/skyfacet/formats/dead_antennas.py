"""Telling by their data which of the antennas that an H5parm gives small gains are dead."""

from collections import defaultdict
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.coherence import Values
from skyfacet.formats.archive import ALL_CHANNELS, Rows, VisibilityReader
from skyfacet.formats.h5parm import H5parm
from skyfacet.science.calibration.gains.dead import is_noise

# So many are read for each antenna with small gains, in each spectral window. Short rows say less.
_ROWS, _SHORT_ROWS, _FEW_CHANNELS = 64, 256, 64
_ANTENNAS_AT_ONCE = 16  # which bounds the memory


def find_dead(file: VisibilityReader, gains: H5parm) -> tuple[int, ...]:
    """List the antennas whose samples are amplified noise where their gains are small."""
    dead = set[int]()
    for setup in file.setups if gains.has_small_gains else ():
        probes = _probes(file, setup, gains)
        if not (suspects := sorted(probes.keys() - {-1})):
            continue
        every = np.concatenate([*probes.values()])  # whose other channels may be sound
        shared = [probes.get(-1, every[:0]), _spread(every, _ROWS)]
        for first in range(0, len(suspects), _ANTENNAS_AT_ONCE):
            some = suspects[first : first + _ANTENNAS_AT_ONCE]
            rows = np.unique(np.concatenate([*shared, *(probes[each] for each in some)]))
            dead.update(_dead_among(some, file, setup, rows, gains))
    return tuple(sorted(dead))


def _dead_among(
    antennas: list[int], file: VisibilityReader, setup: int, rows: Rows, gains: H5parm
) -> Iterator[int]:
    labels = file.labels(setup, rows)
    for values, small in _corrected(file, setup, rows, labels, gains):
        is_sound = ~small.any(axis=0) & ~np.isnan(values[0])
        sound = _spread(np.flatnonzero(is_sound.any(axis=1)), _SHORT_ROWS)
        usual = np.where(is_sound[sound], values[:, sound], np.nan)
        for antenna in antennas:
            is_own = (labels["antennas"] == antenna).T[..., None]
            mine = is_own.any(axis=(0, 2))
            alone = (small[:, mine] == is_own[:, mine]).all(axis=0)
            if is_noise(np.where(alone, values[:, mine], np.nan), usual):
                yield antenna


def _probes(file: VisibilityReader, setup: int, gains: H5parm) -> dict[int, Rows]:
    """Spread some rows over those in which each antenna has small gains. -1 has those with none.

    Those whose other antenna has none come first, since it cannot then be blamed for the noise.
    """
    found = defaultdict[tuple[int, bool], list[Rows]](list)
    most = _SHORT_ROWS if len(file.setups[setup].window.frequencies) < _FEW_CHANNELS else _ROWS
    for segment in file.segments(setup):
        if not len(rows := file.rows(setup, segment)):
            continue
        labels = file.labels(setup, rows)
        rows, labels = rows[~labels["excluded"]], labels[~labels["excluded"]]
        small = gains.have_small_gains(labels["time"] + file.clock_offset, labels["antennas"])
        found[-1, False].append(_spread(rows[~small.any(axis=1)], most))
        for antenna in np.unique(labels["antennas"][small]).tolist():
            own = (small & (labels["antennas"] == antenna)).any(axis=1)
            for both in False, True:
                found[antenna, both].append(_spread(rows[own & (small.all(axis=1) == both)], most))
    probes = dict[int, Rows]()
    for (antenna, _), parts in sorted(found.items()):
        if len(rows := np.concatenate(parts)):
            probes.setdefault(antenna, _spread(rows, most))
    return probes


def _spread(rows: Rows, most: int) -> Rows:
    return rows[np.linspace(0, len(rows) - 1, min(len(rows), most)).astype(int)]


def _corrected(
    file: VisibilityReader, setup: int, rows: Rows, labels: NDArray[np.void], gains: H5parm
) -> Iterator[tuple[Values, NDArray[np.bool_]]]:
    """Yield each feed's corrected samples, and which [end, row, channel] gains are small.

    The samples are [view, row, channel], or NaN: the feed's own, then less the other feed's.
    """
    own, times = file.setups[setup], labels["time"] + file.clock_offset
    parallel = {"XX", "YY", "RR", "LL", *"I" * gains.is_scalar}
    hands, hertz = [e for e in own.correlations if e in parallel], np.array(own.window.frequencies)
    read = file.samples(setup, rows, labels["excluded"], hands, ALL_CHANNELS) if hands else []
    corrected = dict[str, Values]()
    for hand, (raw, weights) in zip(hands, read, strict=True):
        with np.errstate(all="ignore"):
            values = raw * gains.corrections(times, hertz, labels["antennas"], hand)
        corrected[hand] = np.where(
            (weights > 0) & (values != 0) & np.isfinite(values), values, np.nan
        )
    for hand, values in corrected.items():
        others = [(values - each) / 2**0.5 for name, each in corrected.items() if name != hand]
        small = [gains.are_small(times, hertz, end, hand[0]) for end in labels["antennas"].T]
        yield np.array([values, *others]), np.array(small)
