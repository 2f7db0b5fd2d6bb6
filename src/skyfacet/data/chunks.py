"""Chunks: the pieces of an observation that are stored, counted and gridded whole."""

import math
from collections.abc import Iterator
from dataclasses import dataclass
from fractions import Fraction
from functools import cached_property
from itertools import pairwise
from operator import mul
from typing import Self

import numpy as np
from numpy.typing import ArrayLike, NDArray

from skyfacet.data.contents import MAX_ANTENNAS, Contents
from skyfacet.data.sky import SPEED_OF_LIGHT
from skyfacet.errors import BadInputError

MAX_CHANNELS = 256
"""Channels in a chunk that we cut ourselves. Longer rows condense no better."""

LARGEST_CHUNK = 2**22
"""Visibilities in any chunk."""

_ALL = slice(None)
_FARTHEST = 1e30  # metres: off any grid, but finite as a float32


@dataclass(frozen=True)
class Sampling:
    """Where a chunk's samples lie, and where in the source they came from."""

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
        """That the times and antennas, if there are any, can be stored."""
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
        """Chunks are chosen by what their observation is said to hold, so that must be true."""
        window = contents.window(self.window)
        channels = slice(self.first_channel, self.first_channel + len(self.frequencies))
        if window is None or not np.array_equal(window.frequencies[channels], self.frequencies):
            raise BadInputError("Give each chunk a run of channels of a window that was declared.")
        if self.times is None or self.antennas is None:
            raise BadInputError("Give each row its time and antennas, or declare no contents.")
        first, last = contents.times
        if not first <= self.times.min() <= self.times.max() <= last:
            raise BadInputError("Some rows' times are outside the range that was declared.")
        if self.antennas.max() >= len(contents.antennas):
            raise BadInputError("Some rows have antennas that are not named: name them all.")


@dataclass(frozen=True)
class Chunk:
    """One Stokes parameter in some rows and channels. Flagged samples have weight 0."""

    sampling: Sampling
    visibilities: NDArray[np.complex64]  # [row, channel], Jy
    weights: NDArray[np.float32]  # [row, channel], or [row, 1] where a row has one weight
    whole: "Tally | None" = None  # the `tally` of the chunk that it was cut from, if it was

    @property
    def tally(self) -> "Tally":
        """What ingest accepted of it, and so what it counts as in the proof of exactly-once."""
        return self.whole or Tally(1, self.visibilities.size, Fraction(self.weight_sum))

    @property
    def weighted_rows(self) -> NDArray[np.bool_]:
        """[row]: whether it has any weight above 0."""
        return self.weights.max(axis=1, initial=0) > 0

    @cached_property
    def weight_sum(self) -> float:
        repeats = self.sampling.shape[1] // self.weights.shape[1]
        return float(self.weights.sum(dtype=np.float64)) * repeats

    def check(self) -> None:
        self.sampling.check()
        self.sampling.check_labels()
        shape = self.sampling.shape
        if self.visibilities.shape != shape or self.weights.shape not in (shape, (shape[0], 1)):
            raise BadInputError(
                "Give visibilities as [row, channel] and weights as [row, channel] or [row, 1]."
            )
        if not (np.isfinite(self.weights).all() and self.weights.min() >= 0):
            raise BadInputError("Every weight must be finite and not negative: flag with weight 0.")
        finite = np.isfinite(self.visibilities)
        if not finite.all() and not (finite | (self.weights == 0)).all():
            raise BadInputError("Some visibilities are not finite: give those samples weight 0.")


@dataclass(frozen=True)
class Tally:
    """What has been counted. Weights are exact, so the order of adding cannot change them."""

    chunks: int = 0
    visibilities: int = 0  # rows x channels, flagged and off-grid samples included
    weight_sum: Fraction = Fraction(0)  # the sum of each chunk's `weight_sum`
    off_grid: int = 0
    gridded_weight: Fraction = Fraction(0)  # of on-grid samples: what an image is divided by

    def __add__(self, other: Self) -> "Tally":
        return Tally(
            self.chunks + other.chunks,
            self.visibilities + other.visibilities,
            self.weight_sum + other.weight_sum,
            self.off_grid + other.off_grid,
            self.gridded_weight + other.gridded_weight,
        )


FOOTPRINT = np.dtype(
    [
        ("low", "<f4", 3),  # a box around the folded (u, v, w), in wavelengths
        ("high", "<f4", 3),
        ("track", "<f4"),  # a row's mean |du| + |dv| from first to last channel, in wavelengths
        ("span", "<f4"),  # of the frequencies, as a share of the highest
        ("rows", "<u4"),
        ("channels", "<u4"),
    ]
)
"""All that the planner knows of a chunk."""

PLACE = np.dtype([("window", "<u4"), ("first_channel", "<u4"), ("times", "<f8", 2)])
"""Where a chunk lies in its observation. Its times are the earliest and the latest."""

SUMMARY = np.dtype([("footprint", FOOTPRINT), ("weight_sum", "<f8"), *PLACE.descr])
"""Enough to choose a chunk and to count it, without reading it."""


def tally_of(summaries: NDArray[np.void]) -> Tally:
    shapes = summaries["footprint"]
    weights, counts = np.unique(summaries["weight_sum"], return_counts=True)
    products = map(mul, map(Fraction, weights.tolist()), counts.tolist())
    return Tally(
        chunks=len(summaries),
        visibilities=int(shapes["rows"].astype(np.int64) @ shapes["channels"]),
        weight_sum=sum(products, Fraction(0)),
    )


def fold_signs(uvw: NDArray[np.float64]) -> NDArray[np.float64]:
    """+1 or -1 for each row, such that sign * uvw is compact and mostly has v >= 0.

    The sky is real, so (-u, -v, -w, conj V) says the same as (u, v, w, V). Folding about the
    u axis would tear apart a chunk that straddles it; such a chunk is folded about the v axis.
    """
    u, v = np.ascontiguousarray(uvw[:, :2].T)
    by_v, by_u = 1 - 2.0 * (v < 0), 1 - 2.0 * (u < 0)
    if np.ptp(u * by_v) * np.ptp(v * by_v) <= 1.25 * np.ptp(u * by_u) * np.ptp(v * by_u):
        return by_v
    return by_u if (v * by_u).min() + (v * by_u).max() >= 0 else -by_u


def footprints(uvw: NDArray[np.float64], bands: list[NDArray[np.float64]]) -> NDArray[np.void]:
    """The footprint of these rows in each of several blocks of frequencies."""
    return spread_over_bands(*folded_extent(uvw), len(uvw), bands)


def folded_extent(
    uvw: NDArray[np.float64], wanted: NDArray[np.bool_] | slice = _ALL
) -> tuple[NDArray[np.float64], float]:
    """The wanted rows' folded box as [(low, high), 3], and their mean |u| + |v|, in metres."""
    folded = np.multiply(uvw.T, fold_signs(uvw), order="C")[:, wanted]
    box = np.array([folded.min(axis=1), folded.max(axis=1)])
    length = float(np.abs(folded[:2]).sum()) / folded.shape[1]
    return box.clip(-_FARTHEST, _FARTHEST), min(length, _FARTHEST)


def spread_over_bands(
    boxes: NDArray[np.float64],
    lengths: ArrayLike,
    rows: ArrayLike,
    bands: list[NDArray[np.float64]],
) -> NDArray[np.void]:
    """Footprints as [..., band], from the `folded_extent` and row count of any number of groups."""
    out = np.empty((*boxes.shape[:-2], len(bands)), FOOTPRINT)
    low, high = boxes[..., 0, :], boxes[..., 1, :]
    for index, band in enumerate(bands):
        least, most = float(band.min()) / SPEED_OF_LIGHT, float(band.max()) / SPEED_OF_LIGHT
        own = out[..., index]
        own["low"] = np.nextafter(np.minimum(low * least, low * most).astype(np.float32), -np.inf)
        own["high"] = np.nextafter(np.maximum(high * least, high * most).astype(np.float32), np.inf)
        own["track"] = np.multiply(lengths, most - least)
        own["span"] = 1 - least / most
        own["rows"], own["channels"] = rows, len(band)
    return out


def channel_blocks(frequencies: NDArray[np.float64]) -> list[slice]:
    """Cut a spectral window into near-equal blocks, narrow enough to keep a row's track short."""
    count = len(frequencies)
    for_short_tracks = math.ceil(math.log(frequencies.max() / frequencies.min()) / 0.08)
    blocks = max(math.ceil(count / MAX_CHANNELS), min(for_short_tracks, count // 32))
    edges = np.linspace(0, count, blocks + 1).round().astype(int)
    return [slice(int(start), int(stop)) for start, stop in pairwise(edges)]


def rows_per_chunk(channels: int, total_visibilities: int) -> int:
    """Chunks of 8 MB, smaller to share out a small observation and larger in a vast one."""
    size = np.clip(total_visibilities // 256, 2**17, 2**20)
    rows = int(LARGEST_CHUNK if total_visibilities > 1e11 else size) // channels
    return min(max(1, rows), 2**15)  # with few channels, rows weigh more than visibilities


def partition_rows(
    uvw: NDArray[np.float64], most_rows: int, breadth: float = 1 / 16
) -> Iterator[NDArray[np.int64]]:
    """Group row indices, at most `most_rows` to a group, so that each is compact in folded uvw.

    A k-d tree: groups are halved across their longest side. Sparse groups are halved further,
    towards `breadth` times the longest baseline, because broad chunks make units overlap.
    """
    points = (
        (uvw.T * np.where(uvw[:, 1] < 0, -1.0, 1.0)).clip(-_FARTHEST, _FARTHEST).astype(np.float32)
    )
    points[2] *= 0.25  # depth in w costs less than breadth in u and v
    widest = _longest(np.abs(points[:2]).max(axis=0)) * breadth
    stack = [(np.arange(len(uvw)), points)]
    while stack:
        rows, points = stack.pop()
        sides = np.ptp(points, axis=1)
        along = points[np.argmax(sides)]
        if len(rows) > most_rows:
            groups = math.ceil(len(rows) / most_rows)
            cut = len(rows) * (groups // 2) // groups
            # Ties go by row order. argpartition's would depend on the processor.
            pivot = np.partition(along, cut)[cut]
            lower = along < pivot
            lower[np.flatnonzero(along == pivot)[: cut - np.count_nonzero(lower)]] = True
        elif sides.max() > widest > 0 and len(rows) > max(1, most_rows // 8):
            lower = along < (float(along.min()) + float(along.max())) / np.float64(2)
        else:
            yield rows
            continue
        halves = [np.flatnonzero(lower), np.flatnonzero(~lower)]
        stack += [(rows[half], points.take(half, axis=1)) for half in reversed(halves)]


def _longest(lengths: NDArray[np.float32]) -> np.float32:
    """Leaving out the wild ones, such as flagged rows may have."""
    usual = np.quantile(lengths[:: len(lengths) // 10_000 + 1], 0.9, method="higher")
    return lengths.max(initial=0, where=lengths <= 30 * usual)
