"""Telling by their data which of the antennas that an H5parm gives small gains are dead."""

from collections import defaultdict
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from skyfacet.formats.archive import ALL_CHANNELS, Rows, VisibilityReader
from skyfacet.formats.h5parm import H5parm
from skyfacet.science.calibration.gains.dead import is_noise

_ROWS = 64  # that are read for each antenna with small gains, in each spectral window

Values = NDArray[np.complex128]


def find_dead(file: VisibilityReader, gains: H5parm) -> tuple[int, ...]:
    """List the antennas whose samples are amplified noise where their gains are small."""
    dead = set[int]()
    for setup in file.setups if gains.has_small_gains else ():
        probes = _probes(file, setup, gains)
        if not probes.keys() - {-1}:
            continue
        rows = np.unique(np.concatenate([*probes.values()]))
        labels = file.labels(setup, rows)
        for values, small in _corrected(file, setup, rows, labels, gains):
            usual = np.where(small.any(axis=0), np.nan, values)
            for antenna in probes.keys() - {-1}:
                is_own = (labels["antennas"] == antenna).T[..., None]
                alone, mine = (small == is_own).all(axis=0), is_own.any(axis=(0, 2))
                if is_noise(np.where(alone[mine], values[mine], np.nan), usual):
                    dead.add(antenna)
    return tuple(sorted(dead))


def _probes(file: VisibilityReader, setup: int, gains: H5parm) -> dict[int, Rows]:
    """Spread some rows over those in which each antenna has small gains. -1 has those with none.

    Those whose other antenna has none come first, since it cannot then be blamed for the noise.
    """
    found = defaultdict[tuple[int, bool], list[Rows]](list)
    for segment in file.segments(setup):
        if not len(rows := file.rows(setup, segment)):
            continue
        labels = file.labels(setup, rows)
        rows, labels = rows[~labels["excluded"]], labels[~labels["excluded"]]
        small = gains.have_small_gains(labels["time"] + file.clock_offset, labels["antennas"])
        found[-1, False].append(_spread(rows[~small.any(axis=1)]))
        for antenna in np.unique(labels["antennas"][small]).tolist():
            own = (small & (labels["antennas"] == antenna)).any(axis=1)
            for both in False, True:
                found[antenna, both].append(_spread(rows[own & (small.all(axis=1) == both)]))
    probes = dict[int, Rows]()
    for (antenna, _), parts in sorted(found.items()):
        if len(rows := np.concatenate(parts)):
            probes.setdefault(antenna, _spread(rows))
    return probes


def _spread(rows: Rows) -> Rows:
    return rows[np.linspace(0, len(rows) - 1, min(len(rows), _ROWS)).astype(int)]


def _corrected(
    file: VisibilityReader, setup: int, rows: Rows, labels: NDArray[np.void], gains: H5parm
) -> Iterator[tuple[Values, NDArray[np.bool_]]]:
    """Yield each feed's corrected [row, channel] samples, or NaN, and which ends are small."""
    own, times = file.setups[setup], labels["time"] + file.clock_offset
    parallel = {"XX", "YY", "RR", "LL", *"I" * gains.is_scalar}
    hands, hertz = [e for e in own.correlations if e in parallel], np.array(own.window.frequencies)
    read = file.samples(setup, rows, labels["excluded"], hands, ALL_CHANNELS) if hands else []
    for hand, (raw, weights) in zip(hands, read, strict=True):
        with np.errstate(all="ignore"):
            values = raw * gains.corrections(times, hertz, labels["antennas"], hand)
        small = [gains.are_small(times, hertz, end, hand[0]) for end in labels["antennas"].T]
        yield np.where((weights > 0) & (values != 0), values, np.nan), np.array(small)
