"""The sums over the data from which gains are solved: two for each interval and baseline.

    X_pq = sum W V conj(M)        Y_pq = sum W |M|^2

over the samples of antennas p < q, for data V, weights W and the model M. A gridder reduces each
row to a term for each band, and the shard that owns the interval adds the terms up. A solve that
centres the sky has a `MOMENTS` beside them.
"""

import math
from collections.abc import Iterator
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.data.sky import HALF_POWER, SAME_TIME, SPEED_OF_LIGHT
from skyfacet.science.calibration import GainSolveSetup, SolutionIntervals

TERM = np.dtype([("cross", "<c16"), ("power", "<f8"), ("interval", "<u4"), ("baseline", "<u4")])
MOMENTS = np.dtype([("tilt", "<c16"), ("breadth", "<f8"), ("place", "<f8", 2)])
"""X times d, Y times d^2, and Y times (u, v) in the band's middle, for d = f / f_middle - 1."""

BLOCK_SAMPLES = 2**15

_MAX_OCTAVES = 50  # between 1 and the mean weight in a solve

_TAPER_FOR_PHASES, _TAPER_FOR_AMPLITUDES = 0.5, 0.7
"""The shares of the width of the image's taper that a solve uses. The whole would tie each antenna
only to its neighbours, and a model's slight errors would add up across the array. Amplitudes need
more of it, since they take up the flux that the model cannot know on long baselines."""

Terms = NDArray[np.void]


class BaselineSums(NamedTuple):
    """The sums for each baseline in one solution interval, from which gains are solved.

    They are packed as BLAS packs an upper triangle: p <= q is at p + q (q + 1) / 2.
    """

    cross: NDArray[np.complex128]  # X
    power: NDArray[np.float64]  # Y
    moments: NDArray[np.void] | None = None

    def weighted(self, factors: NDArray[np.float64]) -> "BaselineSums":
        """Return these sums with each baseline multiplied by its factor."""
        moments = self.moments
        if moments is not None:
            moments = (_as_floats(moments) * factors[:, None]).view(MOMENTS)[:, 0]
        return BaselineSums(self.cross * factors, self.power * factors, moments)


def _as_floats(moments: NDArray[np.void]) -> NDArray[np.float64]:
    """View an array of `MOMENTS` records as floats, [baseline, number], without copying."""
    return moments[:, None].view(np.float64)


def term_dtype(centred: bool) -> np.dtype[np.void]:
    return np.dtype([*TERM.descr, ("moments", MOMENTS)]) if centred else TERM


def packed_triangle_size(antennas: int) -> int:
    return antennas * (antennas + 1) // 2


def interval_bytes(antennas: int, centred: bool) -> int:
    return (24 + centred * MOMENTS.itemsize) * packed_triangle_size(antennas)


class IntervalLocator:
    """A lookup of the solution interval that each sample falls in.

    It gives -1 for those that are in none.
    """

    def __init__(self, intervals: SolutionIntervals) -> None:
        self._times, self._bands = np.transpose(intervals.times), np.transpose(intervals.bands)

    def times(self, sampling: Sampling) -> NDArray[np.intp]:
        assert sampling.times is not None, "admission refuses data that have no times"
        return find_times(self._times, sampling.times)

    def bands(self, sampling: Sampling) -> Iterator[tuple[int, slice]]:
        """Yield each solution band that a chunk has channels in, with the slice of
        those channels.
        """
        bands = find_spans(self._bands, sampling.frequencies)
        for start, stop in pairwise([0, *np.flatnonzero(np.diff(bands)) + 1, len(bands)]):
            yield int(bands[start]), slice(start, stop)


def find_spans(spans: NDArray[np.float64], values: NDArray[np.float64]) -> NDArray[np.intp]:
    """Return which of the [(first, last), span] holds each value, or -1 if none does."""
    found = spans[0].searchsorted(values, side="right") - 1
    return np.where(values <= spans[1].take(found), found, -1)


def find_times(spans: NDArray[np.float64], times: NDArray[np.float64]) -> NDArray[np.intp]:
    """Like `find_spans`, but allow for times that another program has rounded in copying."""
    found = find_spans(spans, times)
    if len(outside := np.flatnonzero(found < 0)):
        found[outside] = find_spans(np.add(spans, [[-SAME_TIME], [SAME_TIME]]), times[outside])
    return found


def weight_scale_for(mean_weight: float) -> float:
    """Return a power of two that keeps weights times squared fluxes within single precision.

    It is 1 for any usual data. No gain depends on it, since a solve's weights are only relative.
    """
    octaves = math.frexp(mean_weight)[1]
    return 1.0 if abs(octaves) <= _MAX_OCTAVES else 4.0 ** -(octaves // 2)


def scaled_weights(solving: GainSolveSetup, weights: NDArray[np.float32]) -> NDArray[np.float32]:
    """Multiply weights by a solve's scale, which may itself be beyond single precision."""
    scale = np.float64(solving.weight_scale)
    return weights if scale == 1 else (weights * scale).astype(np.float32)


def weights_for_solving(
    solving: GainSolveSetup, weights: NDArray[np.float32], sampling: Sampling
) -> NDArray[np.float32]:
    """Apply a solve's scale, uv limits and taper to weights of [row, channel] or [row, 1]."""
    return tapered_weights(solving, scaled_weights(solving, weights), sampling)


def tapered_weights(
    solving: GainSolveSetup, weights: NDArray[np.float32], sampling: Sampling
) -> NDArray[np.float32]:
    """Apply a solve's uv limits and its milder taper alone."""
    imaging, (least, most) = solving.imaging, solving.imaging.uvw_range
    if (least, most) != (0, math.inf):
        metres = np.linalg.norm(sampling.uvw, axis=1, keepdims=True)
        weights = weights * ((least <= metres) & (metres <= most))
    least, most = max(imaging.uv_range[0], solving.calibration.min_uv), imaging.uv_range[1]
    if (least, most) == (0, math.inf) and not imaging.taper:
        return weights
    lengths = np.outer(np.hypot(*sampling.uvw[:, :2].T), sampling.frequencies / SPEED_OF_LIGHT)
    share = _TAPER_FOR_PHASES if solving.calibration.mode == "phase" else _TAPER_FOR_AMPLITUDES
    width = share * (imaging.taper or 0)
    taper = np.exp(-((math.pi * width * lengths) ** 2) / HALF_POWER)
    return weights * np.where((least <= lengths) & (lengths <= most), taper, 0).astype(np.float32)


class UnitGainSums:
    """One work unit's contributions to the sums of a gain solve, sorted by receiving shard."""

    def __init__(self, solving: GainSolveSetup, shards: int) -> None:
        self._solving, self._locator = solving, IntervalLocator(solving.intervals)
        self._each = len(solving.intervals.ranges_for_shards(shards)[0])
        self._type = term_dtype(solving.centred)
        self._terms: list[list[Terms]] = [[] for _ in range(shards)]

    def by_shard(self) -> list[Terms]:
        """Return each shard's terms. Their pieces are freed as they are joined."""
        for parts in self._terms:
            parts[:] = [np.concatenate([np.empty(0, self._type), *parts])]
        return [parts[0] for parts in self._terms]

    def add(self, chunk: Chunk, model: NDArray[np.complex64]) -> None:
        sampling = chunk.sampling
        assert sampling.antennas is not None
        times = self._locator.times(sampling)
        first, second = sampling.antennas.T.astype(np.int64)
        high = np.maximum(first, second)
        baselines = np.minimum(first, second) + high * (high + 1) // 2
        wanted = (times >= 0) & (first != second)
        by_band: dict[int, Terms] = {}
        for band, channels in self._locator.bands(sampling):
            if band >= 0:
                terms = by_band.setdefault(band, np.zeros(len(times), self._type))
                self._sum_rows(terms, chunk, model, channels, band)
        for band, terms in by_band.items():
            np.conjugate(terms["cross"], out=terms["cross"], where=first > second)
            if self._solving.centred:
                moments, middle = terms["moments"], self._band_centre(band)
                np.conjugate(moments["tilt"], out=moments["tilt"], where=first > second)
                factors = np.where(first > second, -middle, middle) * terms["power"]
                moments["place"] = sampling.uvw[:, :2] * factors[:, None]
            terms["interval"] = band * len(self._solving.intervals.times) + times
            terms["baseline"] = baselines
            self._sort_terms_by_shard(terms[wanted & (terms["power"] > 0)])

    def _band_centre(self, band: int) -> float:
        """Return the central frequency of a solution band, in wavelengths per metre."""
        return sum(self._solving.intervals.bands[band]) / 2 / SPEED_OF_LIGHT

    def _sum_rows(
        self, terms: Terms, chunk: Chunk, model: NDArray[np.complex64], channels: slice, band: int
    ) -> None:
        """Sum the data times the model over some channels of each row, into `terms`.

        It takes a few rows at a time, so that the temporary arrays stay in the cache.
        """
        sampling = chunk.sampling
        all_weights = chunk.weights[:, channels] if chunk.weights.shape[1] > 1 else chunk.weights
        waves = sampling.frequencies[channels] / SPEED_OF_LIGHT
        offsets = (waves / self._band_centre(band) - 1).astype(np.float32)
        step = max(1, BLOCK_SAMPLES // len(waves))
        for rows in (slice(start, start + step) for start in range(0, len(terms), step)):
            own, data = sampling.take(rows, channels), chunk.visibilities[rows, channels]
            weights = weights_for_solving(self._solving, all_weights[rows], own)
            cross, power = _sum_over_channels(data, model[rows, channels], weights)
            terms["cross"][rows] += cross
            terms["power"][rows] += power
            if self._solving.centred:
                tilt, breadth = _sum_over_channels(data, model[rows, channels] * offsets, weights)
                terms["moments"]["tilt"][rows] += tilt
                terms["moments"]["breadth"][rows] += breadth

    def _sort_terms_by_shard(self, terms: Terms) -> None:
        shards = terms["interval"] // self._each
        terms["interval"] %= self._each
        terms = terms.take(np.argsort(shards, kind="stable"))
        ends = np.bincount(shards).cumsum()
        for parts, part in zip(self._terms, np.split(terms, ends[:-1]), strict=False):
            if len(part):
                parts.append(part)


def _sum_over_channels(data: NDArray, model: NDArray, weights: NDArray) -> tuple[NDArray, NDArray]:
    """Sum W V conj(M) and W |M|^2 over the channels of each row.

    Single precision is enough, unless it overflows or a flagged sample is NaN.
    """
    with np.errstate(all="ignore"):
        cross, power = _weighted_products(data, model, weights)
    if np.isfinite(cross).all() and np.isfinite(power).all():
        return cross, power
    return _weighted_products(np.where(weights > 0, data, 0), model.astype(np.complex128), weights)


def _weighted_products(data: NDArray, model: NDArray, weights: NDArray) -> tuple[NDArray, NDArray]:
    if weights.shape[1] == 1:
        return np.vecdot(model, data) * weights[:, 0], np.vecdot(model, model).real * weights[:, 0]
    weighted = model * weights
    return np.vecdot(weighted, data), np.vecdot(weighted, model).real


class GainShard:
    """One worker's share of the sums of a gain solve: a range of solution intervals.

    `sums` is the result of an earlier `current_sums`, in any shape.
    """

    def __init__(
        self, solving: GainSolveSetup, intervals: int, sums: NDArray[np.float64] | None = None
    ) -> None:
        antennas = len(solving.intervals.antennas)
        self.intervals, self._baselines = intervals, packed_triangle_size(antennas)
        count, size = intervals * self._baselines, interval_bytes(antennas, solving.centred)
        self._sums = np.zeros(intervals * size // 8) if sums is None else sums.flatten()
        cross, self._power, moments = np.split(self._sums, [2 * count, 3 * count])
        self._cross = cross.view(complex)
        self._moments = moments.view(MOMENTS) if solving.centred else None

    def add(self, terms: Terms) -> None:
        for start in range(0, len(terms), BLOCK_SAMPLES):
            block = terms[start : start + BLOCK_SAMPLES]
            places = block["interval"] * np.intp(self._baselines) + block["baseline"]
            np.add.at(self._cross, places, block["cross"])
            np.add.at(self._power, places, block["power"])
            if self._moments is not None:
                columns = zip(
                    _as_floats(self._moments).T, _as_floats(block["moments"]).T, strict=True
                )
                for totals, values in columns:
                    np.add.at(totals, places, values)

    def current_sums(self) -> NDArray[np.float64]:
        """Return the sums of all that has been added, as one flat array.

        Later calls change the same array.
        """
        return self._sums

    def interval(self, index: int) -> BaselineSums:
        own = slice(index * self._baselines, (index + 1) * self._baselines)
        moments = None if self._moments is None else self._moments[own]
        return BaselineSums(self._cross[own], self._power[own], moments)
