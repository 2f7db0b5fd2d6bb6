"""Chunks: the pieces of an observation that are stored, counted and gridded whole."""

import zlib
from bisect import bisect_left
from copy import copy
from dataclasses import dataclass, replace
from fractions import Fraction
from functools import cached_property
from itertools import zip_longest
from typing import Any, Self

import numpy as np
from numpy.typing import ArrayLike, NDArray

from skyfacet.data._native import sum_by_channel, sum_of_squares
from skyfacet.data.amplitudes import Amplitudes
from skyfacet.data.contents import MAX_ANTENNAS, Contents
from skyfacet.data.levels import row_levels
from skyfacet.data.noise import NoiseSums
from skyfacet.data.sky import SPEED_OF_LIGHT
from skyfacet.errors import BadInputError

LARGEST_CHUNK = 2**22
"""The most visibilities that one chunk may have."""

LONGEST_BASELINE = 1e12
"""The longest baseline accepted, in metres and wavelengths: beyond any telescope, short of
overflow."""

_ALL = slice(None)
_EXACT_SUM = 2.0**28  # times the least weight. Up to that no float64 sum is rounded, in any order
_FARTHEST = 1e30  # metres: off any grid, but finite as a float32


@dataclass(frozen=True)
class Sampling:
    """The coordinates of a chunk's samples (uvw in metres, frequencies in Hz), and their origin."""

    uvw: NDArray[np.float64]  # [row, 3], metres
    frequencies: NDArray[np.float64]  # [channel], Hz, in any order
    rows: NDArray[np.int64]  # [row], row numbers in the source
    first_channel: int = 0  # within the rows' spectral window
    window: int = 0  # its number
    times: NDArray[np.float64] | None = None  # [row], seconds since MJD 0
    antennas: NDArray[np.integer] | None = None  # [row, 2]; given if and only if times are
    weighted_rows: NDArray[np.bool_] | None = None  # [row], False only if all its weights are 0

    @property
    def shape(self) -> tuple[int, int]:
        return len(self.uvw), len(self.frequencies)

    @property
    def seed(self) -> int:
        """A number that seems random, and that the same samples always have."""
        return zlib.crc32(
            b"".join(a[-1:].tobytes() for a in (self.uvw, self.frequencies, self.rows))
        )

    @property
    def lot(self) -> float:
        """Such a number from 0 up to 1, by which some of a pass's chunks are drawn."""
        return self.seed * 0x9E3779B1 % 2**32 / 2**32

    def take(self, rows: NDArray[np.integer] | slice, channels: slice = _ALL) -> "Sampling":
        """Return the coordinates of some rows, in a range of consecutive channels."""
        times, antennas, weighted = self.times, self.antennas, self.weighted_rows
        return Sampling(
            self.uvw[rows],
            self.frequencies[channels],
            self.rows[rows],
            self.first_channel + (channels.start or 0),
            self.window,
            None if times is None else times[rows],
            None if antennas is None else antennas[rows],
            None if weighted is None else weighted[rows],
        )

    def check(self) -> None:
        if self.uvw.ndim != 2 or self.uvw.shape[1] != 3 or self.frequencies.ndim != 1:
            raise BadInputError("Give uvw as [row, 3] and frequencies as [channel].")
        if 0 in self.shape or self.rows.shape != self.shape[:1]:
            raise BadInputError("Give at least one row and one channel, and a number for each row.")
        if not np.isfinite(self.uvw).all():
            raise BadInputError("Some uvw coordinates are not finite: repair or remove those rows.")
        if not (np.isfinite(self.frequencies).all() and self.frequencies.min() > 0):
            raise BadInputError("Every frequency must be a finite, positive number of hertz.")

    def check_labels(self) -> None:
        """Raise `BadInputError` unless the rows' times and antennas, if given, can be stored."""
        if self.times is None and self.antennas is None:
            return
        rows, times, antennas = len(self.uvw), np.asarray(self.times), np.asarray(self.antennas)
        if times.shape != (rows,) or antennas.shape != (rows, 2):
            raise BadInputError("Give times as [row] and antennas as [row, 2], or give neither.")
        if not np.isfinite(times).all():
            raise BadInputError("Some times are not finite: repair or remove those rows.")
        if not 0 <= antennas.min(initial=0) <= antennas.max(initial=0) < MAX_ANTENNAS:
            raise BadInputError(f"Number the antennas from 0 to at most {MAX_ANTENNAS - 1}.")

    def check_within(self, contents: Contents) -> None:
        """Raise `BadInputError` unless these samples lie within their observation's `contents`.

        Runs select chunks by the declared windows, times and antennas, so those must be true.
        """
        window = contents.window(self.window)
        channels = slice(self.first_channel, self.first_channel + len(self.frequencies))
        if window is None or not np.array_equal(window.frequencies[channels], self.frequencies):
            raise BadInputError("Give each chunk a run of channels of a window that was declared.")
        if self.times is None or self.antennas is None:
            raise BadInputError("Give each row its time and antennas, or declare no contents.")
        first, last = contents.times
        if not first <= self.times.min() <= self.times.max() <= last:
            raise BadInputError("Some rows' times are outside the range that was declared.")
        own = np.unique(self.times).tolist() if (dumps := contents.dumps) else []
        if any(dumps[bisect_left(dumps, each)] != each for each in own):
            raise BadInputError("Some rows' times are not among the dumps: declare each, or none.")
        if self.antennas.max() >= len(contents.antennas):
            raise BadInputError("Some rows have antennas that are not named: name them all.")


@dataclass(frozen=True)
class Chunk:
    """The visibilities, weights and coordinates of some rows and channels of one Stokes parameter.

    Flagged samples have weight 0. Visibilities are stored in single precision. A pass whose image
    may cancel below that rounding widens them before it changes them, and they then stay wide.
    """

    sampling: Sampling
    visibilities: NDArray[np.complexfloating[Any, Any]]  # [row, channel], Jy
    weights: NDArray[np.float32]  # [row, channel], or [row, 1] where a row has one weight
    whole: "Tally | None" = None  # the `tally` of the chunk that it was cut from, if it was
    factors: NDArray[np.complexfloating[Any, Any]] | None = None
    """Gain corrections, as [row], that are yet to be applied. Gridding applies them as it goes."""
    levels_in_whole: NDArray[np.float32] | None = None  # its rows' `levels` there, if it was cut

    def with_gain_factors_applied(self) -> "Chunk":
        """Return the chunk with its pending gain corrections (`factors`) applied to its
        visibilities.
        """
        if self.factors is None:
            return self
        products = np.empty(self.visibilities.shape, self.visibilities.dtype)
        times_row_factors(self.visibilities, self.factors, products)
        return replace(self, visibilities=products, factors=None)

    def as_type(self, kind: type[np.complexfloating[Any, Any]]) -> "Chunk":
        """Return the chunk with its visibilities in single or in double precision."""
        if self.visibilities.dtype == kind:
            return self
        with np.errstate(invalid="ignore", over="ignore"):  # a flagged sample need not be finite
            return replace(self, visibilities=self.visibilities.astype(kind))

    @property
    def tally(self) -> "Tally":
        """The counts that ingest accepted for this chunk, used to prove that it is added once."""
        return self.whole or Tally(1, self.visibilities.size, Fraction(self.weight_sum))

    @property
    def weighted_rows(self) -> NDArray[np.bool_]:
        """A mask, as [row], of the rows that have any weight above 0."""
        return self.weights.max(axis=1, initial=0) > 0

    def counted_as(self, tally: "Tally") -> "Chunk":
        """Return the chunk with another `tally`, and with the sums that it has made already."""
        chunk = copy(self)
        object.__setattr__(chunk, "whole", tally)
        return chunk

    @cached_property
    def weight_sum(self) -> float:
        """The sum of the weights, to the very bits that ingest found."""
        if self.weights.shape[1] > 1 and self.weights.dtype == np.float32:
            sums, least = self._weights_by_channel
            if (total := float(sums.sum())) <= _EXACT_SUM * least:
                return total
        repeats = self.sampling.shape[1] // self.weights.shape[1]
        return float(self.weights.sum(dtype=np.float64)) * repeats

    def channel_weights(self, counts: NDArray[np.int64] | None = None) -> NDArray[np.float64]:
        """Sum the weights over the rows, as [channel].

        With `counts`, as [row], each row has only so many of its channels, from the lowest up.
        """
        frequencies = self.sampling.frequencies
        if counts is None or counts.min(initial=len(frequencies)) == len(frequencies):
            return np.broadcast_to(self._weights_by_channel[0], len(frequencies))
        order, sums = frequencies.argsort(kind="stable"), np.empty(len(frequencies))
        if self.weights.shape[1] == 1:
            ending = np.bincount(counts, self.weights[:, 0], len(frequencies) + 1)
            sums[order] = ending[:0:-1].cumsum()[::-1]
        else:
            is_ascending = (order[1:] > order[:-1]).all()
            weights = self.weights if is_ascending else self.weights[:, order]
            sums[order] = sum_by_channel(_as_rows(weights), counts)[0]
        return sums

    @cached_property
    def _weights_by_channel(self) -> tuple[NDArray[np.float64], float]:
        if self.weights.shape[1] == 1:
            return self.weights.sum(axis=0, dtype=np.float64), 0.0
        return sum_by_channel(_as_rows(self.weights))

    @cached_property
    def levels(self) -> NDArray[np.float32]:
        """The `row_levels` that its rows have in the whole chunk, which no cut changes."""
        if self.levels_in_whole is not None:
            return self.levels_in_whole
        return row_levels(self.sampling.uvw, self.visibilities, self.weights)

    def take(self, rows: NDArray[np.integer] | slice, channels: slice = _ALL) -> "Chunk":
        """Return some rows, in a range of consecutive channels, as a chunk of their own."""
        columns = channels if self.weights.shape[1] > 1 else _ALL
        return Chunk(
            self.sampling.take(rows, channels),
            self.visibilities[rows, channels],
            self.weights[rows, columns],
        )

    def check(self) -> None:
        self.sampling.check()
        self.sampling.check_labels()
        shape = self.sampling.shape
        if self.visibilities.shape != shape or self.weights.shape not in (shape, (shape[0], 1)):
            raise BadInputError(
                "Give visibilities as [row, channel] and weights as [row, channel] or [row, 1]."
            )
        if not 0 <= self.weights.min() <= self.weights.max() < np.inf:  # which NaN fails too
            raise BadInputError("Every weight must be finite and not negative: flag with weight 0.")
        parts = np.ascontiguousarray(self.visibilities).view(self.visibilities.real.dtype)
        all_finite = parts.dtype == np.float32 and np.isfinite(sum_of_squares(parts))  # in one read
        if not (all_finite or (np.isfinite(self.visibilities) | (self.weights == 0)).all()):
            raise BadInputError("Some visibilities are not finite: give those samples weight 0.")


def times_row_factors(visibilities: NDArray[Any], factors: NDArray[Any], out: NDArray[Any]) -> None:
    """Multiply [row, channel] visibilities by [row] factors, and round only the products.

    A rounded factor would err alike all along its row, and so would not average down in an image.
    """
    with np.errstate(invalid="ignore", over="ignore"):  # a flagged sample need not be finite
        np.multiply(visibilities, factors[:, None], out=out, dtype=complex, casting="same_kind")


def with_single_weights(
    visibilities: NDArray[Any], weights: NDArray[Any]
) -> tuple[NDArray[Any], NDArray[np.float32]]:
    """Return visibilities and weights in single precision that have the same products as these.

    Weights in double precision are overwritten, and the visibilities make up for their rounding.
    """
    if weights.dtype == np.float32:
        return visibilities, weights
    singles = weights.astype(np.float32)
    np.divide(weights, singles, out=weights, where=singles > 0)
    with np.errstate(invalid="ignore"):  # a flagged sample need not be finite
        return visibilities * weights, singles


def _as_rows(weights: NDArray[np.float32]) -> NDArray[np.float32]:
    """Return [row, channel] weights in single precision, with their channels adjacent."""
    is_fit = weights.dtype == np.float32 and weights.strides[1] == weights.itemsize
    return weights if is_fit else np.ascontiguousarray(weights, np.float32)


@dataclass(frozen=True)
class Tally:
    """An exact count of chunks, visibilities and weights.

    Weights are exact, so the order of adding cannot change them. Every statistic that a pass
    gathers over its samples belongs here, since ledgers and checkpoints count each unit once.
    """

    chunks: int = 0
    visibilities: int = 0  # rows x channels, flagged and off-grid samples included
    weight_sum: Fraction = Fraction(0)  # the sum of each chunk's `weight_sum`
    off_grid: int = 0
    gridded_weight: Fraction = Fraction(0)  # of on-grid samples: what an image is divided by
    band_sums: tuple[float, ...] = ()
    """For each sub-band of an image, or each piece of its only band: sums over on-grid samples of
    W (f / middle - 1)^k, for k below `spectra.MOMENTS`. Like `noise`, they are not exact."""
    noise: NoiseSums | None = None  # if the pass measures it
    amplitudes: Amplitudes | None = None  # if it bounds its own error
    transient_sums: tuple[float, ...] = ()
    """For each line or flare that a pass subtracts, in each band: the sum of W times its flux."""

    def __add__(self, other: Self) -> "Tally":
        both = self.amplitudes + other.amplitudes if self.amplitudes and other.amplitudes else None
        noise = self.noise + other.noise if self.noise and other.noise else None
        return Tally(
            self.chunks + other.chunks,
            self.visibilities + other.visibilities,
            self.weight_sum + other.weight_sum,
            self.off_grid + other.off_grid,
            self.gridded_weight + other.gridded_weight,
            _added(self.band_sums, other.band_sums),
            noise or self.noise or other.noise,
            both or self.amplitudes or other.amplitudes,
            _added(self.transient_sums, other.transient_sums),
        )


def _added(sums: tuple[float, ...], others: tuple[float, ...]) -> tuple[float, ...]:
    return tuple(a + b for a, b in zip_longest(sums, others, fillvalue=0.0))


STORED_FOOTPRINT = np.dtype(
    [
        ("low", "<f4", 3),  # a box around the folded (u, v, w), in wavelengths
        ("high", "<f4", 3),
        ("directions", "<f4", 2),  # the least and the greatest: see `polar_coordinates`
        ("slopes", "<f4", 2),
        ("track", "<f4"),  # a row's mean |du| + |dv| from first to last channel, in wavelengths
        ("span", "<f4"),  # of the frequencies, as a share of the highest
        ("rows", "<u4"),
        ("channels", "<u4"),
    ]
)
"""The record of a chunk's size and its bounds in (u, v, w), as an observation's table has it."""

FOOTPRINT = np.dtype([*STORED_FOOTPRINT.descr, ("hertz", "<f4", 2)])
"""The same with bounds on the chunk's frequencies, which is all that the planner knows."""

EXTENT = np.dtype(
    [
        ("low", "<f8", 3),  # a box around the folded uvw, in metres
        ("high", "<f8", 3),
        ("directions", "<f4", 2),
        ("slopes", "<f4", 2),
        ("length", "<f8"),  # the mean of |u| + |v|, in metres
        ("rows", "<u4"),
    ]
)
"""The record of some rows' bounds in metres: the part of a footprint that is free of frequency."""

PLACE = np.dtype([("window", "<u4"), ("first_channel", "<u4"), ("times", "<f8", 2)])
"""The record of a chunk's spectral window, first channel, and earliest and latest times."""

SUMMARY = np.dtype([("footprint", STORED_FOOTPRINT), ("weight_sum", "<f8"), *PLACE.descr])
"""The record that is enough to select a chunk and to count it, without reading it."""


def as_stored(found: NDArray[np.void]) -> NDArray[np.void]:
    """View `FOOTPRINT` records without their frequencies, to be assigned to a `SUMMARY`."""
    return found[list(STORED_FOOTPRINT.names or ())]


def rounded_outwards(bounds: ArrayLike) -> NDArray[np.float32]:
    """Round [..., (least, greatest)] to single precision, so that they are still bounds."""
    return np.nextafter(np.asarray(bounds, np.float32), np.array([-np.inf, np.inf], np.float32))


def tally_of(summaries: NDArray[np.void]) -> Tally:
    shapes = summaries["footprint"]
    return Tally(
        chunks=len(summaries),
        visibilities=int(shapes["rows"].astype(np.int64) @ shapes["channels"]),
        weight_sum=exact_sum(summaries["weight_sum"]),
    )


def exact_sum(values: NDArray[np.float64]) -> Fraction:
    """Add finite numbers with no rounding, as whole numbers for each power of two."""
    mantissas, exponents = np.frexp(values)
    halves = np.divmod(np.ldexp(mantissas, 53).astype(np.int64), 2**26)  # whose sums fit 64 bits
    total = Fraction(0)
    for exponent in np.unique(exponents).tolist():
        high, low = (int(each[exponents == exponent].sum()) for each in halves)
        total += (high * 2**26 + low) * Fraction(2) ** (exponent - 53)
    return total


def has_coordinates(uvw: NDArray[np.float64], frequencies: ArrayLike) -> NDArray[np.bool_]:
    """Return a mask of the rows whose uvw, [row, 3] in metres, are finite and not absurd."""
    longest = LONGEST_BASELINE / max(1, float(np.max(frequencies)) / SPEED_OF_LIGHT)
    if max(1, float(np.abs(uvw).max(initial=0))) <= longest and not np.isnan(uvw).any():
        return np.ones(len(uvw), bool)  # NumPy is slow on rows of 3
    return np.maximum(1, np.abs(uvw).max(axis=1, initial=0)) <= longest


def fold_signs(uvw: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return +1 or -1 for each row, such that sign * uvw is compact and mostly has v >= 0.

    The sky is real, so (-u, -v, -w, conj V) says the same as (u, v, w, V). Folding about the
    u axis would tear apart a chunk that straddles it; such a chunk is folded about the v axis.
    """
    u, v = np.ascontiguousarray(uvw[:, :2].T)
    by_v, by_u = 1 - 2.0 * (v < 0), 1 - 2.0 * (u < 0)
    if np.ptp(u * by_v) * np.ptp(v * by_v) <= 1.25 * np.ptp(u * by_u) * np.ptp(v * by_u):
        return by_v
    return by_u if (v * by_u).min() + (v * by_u).max() >= 0 else -by_u


def polar_coordinates(
    u: NDArray[np.float64], v: NDArray[np.float64], w: NDArray[np.float64]
) -> tuple[NDArray[np.float64], NDArray[np.float64], NDArray[np.float64]]:
    """Find the radius, direction and slope of rows. The last two do not change with frequency.

    The radius is max(|u|, |v|), and the slope is w / radius. The direction is the distance around
    the square of radius 1: 0 along +u, 2 along +v, 4 along -u and -2 along -v. Within each eighth
    of a turn it is therefore linear in v / u or u / v. The origin has direction 0 and slope 0.
    """
    radius = np.maximum(np.abs(u), np.abs(v))
    divisor = np.where(radius > 0, radius, np.inf)
    across, up = u / divisor, v / divisor
    direction = np.where(radius > 0, 2 - across - np.copysign(1 - np.abs(up), across), 0)
    with np.errstate(over="ignore"):
        slope = (w / divisor).clip(-_FARTHEST, _FARTHEST)
    return radius, np.where(v < 0, -direction, direction), slope


def footprints(uvw: NDArray[np.float64], bands: list[NDArray[np.float64]]) -> NDArray[np.void]:
    """Find the bounds in (u, v, w) of these rows, as a `FOOTPRINT` for each sub-band.

    Args:
        uvw: [row, 3], metres.
        bands: each sub-band's frequencies, in Hz.
    """
    return spread_over_bands(folded_extent(uvw), bands)[0]


def folded_extent(
    uvw: NDArray[np.float64], wanted: NDArray[np.bool_] | slice = _ALL
) -> NDArray[np.void]:
    """Find the bounds in metres of the wanted rows, as one `EXTENT`.

    The rows are first mirrored by `fold_signs`, which is given all the rows of `uvw`.
    """
    folded = np.multiply(uvw.T, fold_signs(uvw), order="C")[:, wanted]
    if folded.size:
        extent = _extents(folded, np.array([0, folded.shape[1]]))
    else:
        extent = np.zeros(1, EXTENT)
    extent["rows"] = len(uvw)
    return extent


def group_extents(uvw: NDArray[np.float64], edges: NDArray[np.int64]) -> NDArray[np.void]:
    """Find the bounds in metres (see `folded_extent`) of many groups of rows at once.

    Group g is uvw[edges[g] : edges[g + 1]].
    """
    extents = _extents(np.multiply(uvw.T, 1 - 2.0 * (uvw[:, 1] < 0), order="C"), edges)
    # Only for a group that reaches the v axis can the two ways of folding differ.
    for group in np.flatnonzero((extents["low"][:, 0] <= 0) & (extents["high"][:, 0] >= 0)):
        extents[group] = folded_extent(uvw[edges[group] : edges[group + 1]])[0]
    return extents


def _extents(folded: NDArray[np.float64], edges: NDArray[np.int64]) -> NDArray[np.void]:
    """Find the bounds of each group of rows, given mirrored coordinates as [(u, v, w), row]."""
    folded, starts = folded.clip(-_FARTHEST, _FARTHEST), edges[:-1]
    _, direction, slope = polar_coordinates(*folded)
    out = np.empty(len(starts), EXTENT)
    for end, (name, extreme) in enumerate((("low", np.minimum), ("high", np.maximum))):
        out[name] = extreme.reduceat(folded, starts, axis=1).T
        out["directions"][:, end] = extreme.reduceat(direction, starts)
        out["slopes"][:, end] = extreme.reduceat(slope, starts)
    out["rows"] = np.diff(edges)
    out["length"] = np.add.reduceat(np.abs(folded[0]) + np.abs(folded[1]), starts) / out["rows"]
    return out


def spread_over_bands(
    extents: NDArray[np.void], bands: list[NDArray[np.float64]]
) -> NDArray[np.void]:
    """Scale each group's bounds from metres to wavelengths, as a `FOOTPRINT` [group, band]."""
    out = np.empty((len(extents), len(bands)), FOOTPRINT)
    hertz = np.array([(band.min(), band.max()) for band in bands])
    out["hertz"], (least, most) = rounded_outwards(hertz), hertz.T / SPEED_OF_LIGHT
    for name, extreme, outwards in (("low", np.minimum, -np.inf), ("high", np.maximum, np.inf)):
        metres = extents[name][:, None]
        waves = extreme(metres * least[:, None], metres * most[:, None])
        out[name] = np.nextafter(waves.astype(np.float32), outwards)
    for name in ("directions", "slopes", "rows"):
        out[name] = extents[name][:, None]
    out["track"] = np.outer(extents["length"], most - least)
    out["span"] = 1 - least / most
    out["channels"] = [len(band) for band in bands]
    return out
