"""Telling by stored data which antennas are dead, of those whose uploaded gains are all small."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from functools import partial

import numpy as np
from numpy.typing import NDArray

from skyfacet.api.schemas import ObservationInfo
from skyfacet.client.api import Api
from skyfacet.data.chunks import Chunk
from skyfacet.data.solutions import SolutionAxes
from skyfacet.science.calibration.gains.dead import WeakGains, is_noise
from skyfacet.science.calibration.gains.regional import places_between

_ROWS, _CHANNELS = 256, 64  # that are enough for one antenna
_FEWEST_CHUNKS, _MOST_CHUNKS, _MOST_SAMPLES = 4, 256, 2**26  # that are downloaded
_GOLDEN = (5**0.5 - 1) / 2

_PROBE = np.dtype([("metres", float), ("views", np.complex64, (2, _CHANNELS))])
"""A row's length, then its samples and their second difference in time. Unused ones are NaN."""

Probes = NDArray[np.void]


def find_noisy(
    api: Api, found: Sequence[ObservationInfo], axes: SolutionAxes, weak: WeakGains
) -> tuple[int, ...]:
    """List the antennas whose samples are amplified noise where their gains are `weak.suspect`.

    Chunks are downloaded only if there are such gains, until each antenna has enough rows.
    """
    suspect = weak.suspect()
    if not (wanted := set(np.flatnonzero(suspect.any(axis=(0, 1))).tolist())):
        return ()
    count = sum(each.accepted.chunks for each in found)
    most = _ROWS // min(max(count, 1), _FEWEST_CHUNKS)
    amplitudes, own, usual = weak.typical(), defaultdict[int, list[Probes]](list), []
    edges = np.array(axes.time_edges), np.array(axes.band_edges)
    for chunk in _spread_chunks(api, found):
        assert chunk.sampling.times is not None and chunk.sampling.antennas is not None
        times, bands = map(
            places_between, edges, (chunk.sampling.times, chunk.sampling.frequencies)
        )
        ends = chunk.sampling.antennas.T
        cells = [(times[:, None], bands, end[:, None]) for end in ends]
        both = amplitudes[cells[0]] * amplitudes[cells[1]]
        used = (chunk.weights > 0) & (both > 0)
        with np.errstate(all="ignore"):
            values = np.where(used, chunk.visibilities / both, np.nan)
        is_suspect = np.array([suspect[each] for each in cells])
        rows_around = _rows_around(chunk.sampling.times, ends)
        probe = partial(_probes, values, chunk.sampling.uvw, rows_around, most)
        usual.append(probe(np.arange(len(used)), used & ~is_suspect.any(axis=0)))
        used &= is_suspect[0] != is_suspect[1]  # so that the other antenna cannot be to blame
        for antenna in sorted(wanted):
            rows = np.flatnonzero((ends == antenna).any(axis=0))
            end = (ends[1, rows] == antenna).astype(int)
            own[antenna].append(probe(rows, used[rows] & is_suspect[end, rows]))
            if sum(map(len, own[antenna])) >= _ROWS:
                wanted.remove(antenna)
        if not wanted:
            break
    sound = np.concatenate([np.empty(0, _PROBE), *usual])
    sound = sound[:: 1 + len(sound) // (2 * _ROWS)]
    return tuple(n for n, parts in sorted(own.items()) if _is_noisy(np.concatenate(parts), sound))


def _is_noisy(own: Probes, usual: Probes) -> bool:
    """Judge an antenna. Its change in time is held only against baselines that are as long."""
    if not len(own):
        return False
    views = [each["views"].swapaxes(0, 1).astype(complex) for each in (own, usual)]
    views[1][1, usual["metres"] < np.quantile(own["metres"], 0.25)] = np.nan
    return is_noise(*views)


def _spread_chunks(api: Api, found: Sequence[ObservationInfo]) -> Iterator[Chunk]:
    """Yield chunks in an order that covers the observations evenly, however soon it is left."""
    starts, samples = np.cumsum([0, *(each.accepted.chunks for each in found)]), 0
    for index in np.argsort(np.arange(1, starts[-1] + 1) * _GOLDEN % 1)[:_MOST_CHUNKS]:
        member = int(starts.searchsorted(index, "right")) - 1
        yield (chunk := api.chunk(found[member].name, int(index - starts[member])))
        samples += chunk.visibilities.size
        if samples >= _MOST_SAMPLES:
            return


def _rows_around(times: NDArray[np.float64], ends: NDArray[np.integer]) -> NDArray[np.intp]:
    """Return as [2, row] the rows of the same baseline just before and after each, or else -1."""
    order, around = np.lexsort((times, *ends)), np.full((2, len(times)), -1)
    is_same = (ends[:, order[1:]] == ends[:, order[:-1]]).all(axis=0)
    earlier, later = order[:-1][is_same], order[1:][is_same]
    around[0, later], around[1, earlier] = earlier, later
    return around


def _probes(
    values: NDArray[np.complex64],
    uvw: NDArray[np.float64],
    rows_around: NDArray[np.intp],
    most: int,
    rows: NDArray[np.intp],
    used: NDArray[np.bool_],
) -> Probes:
    """Take channels from the first that is `used`, of up to so many of some rows of a chunk.

    `used` is [row, channel], for those rows alone.
    """
    chosen = np.flatnonzero(used.any(axis=1))
    chosen = chosen[np.linspace(0, len(chosen) - 1, min(len(chosen), most)).astype(int)]
    rows, used, last = rows[chosen], used[chosen], values.shape[1] - 1
    channels = used.argmax(axis=1)[:, None] + np.arange(_CHANNELS)
    is_used = np.take_along_axis(used, channels.clip(max=last), axis=1) & (channels <= last)
    before, now, after = (
        np.where(is_used & (each >= 0), values[each, channels.clip(max=last)], np.nan)
        for each in (rows_around[0, rows, None], rows[:, None], rows_around[1, rows, None])
    )
    probes = np.empty(len(rows), _PROBE)
    probes["metres"] = np.linalg.norm(uvw[rows], axis=1)
    probes["views"] = np.stack([now, (before - 2 * now + after) / 6**0.5], axis=1)
    return probes
