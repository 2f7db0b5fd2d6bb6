"""Estimating, before a predict begins, its error in Jy and the size of its result.

A predicted sample errs by a share of the model's spectrum in the cells around it, and not of its
own value. So both are summed directly for a few samples, and the plan takes a finer kernel if they
differ too much. Two sizes of the model itself stand for what those samples cannot show:

- Its rms over the whole uv plane. Neighbouring pixels do not err alike, least of all across a
  facet's edge, so their errors are left where their visibilities cancel.
- The peak of its brightest region, anywhere in that plane. A sample may lie at the foot of that.

The shares are measured in journal/checked-predicts.md.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from itertools import pairwise
from typing import Any, Self

import numpy as np
import scipy
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from skyfacet.data.amplitudes import PredictedSums, PredictionError
from skyfacet.data.chunks import Sampling
from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry
from skyfacet.errors import BadInputError
from skyfacet.planning.faceting import accuracy_on_offer
from skyfacet.transform._native import phasors
from skyfacet.transform.units import MODEL_OVERFLOWS

_PEAK_SHARE, _RMS_SHARE = 0.5, 0.3  # of a kernel's accuracy times the model's size
IMAGED_SHARE = 0.15  # the same in an image, of the model's rms
_NEARBY_IN_RMS = 0.5  # of the highest amplitude that a sample's kernel reaches
_UNPROBED_SHARE = 0.02  # of the samples, which may lie at a peak although no probe does
_HIGHEST_SCATTER = 4.0  # standard deviations, by which the brightest of many samples stands out
_PEAK_MARGIN, _RMS_MARGIN = 1.2, 2.5  # so that a sixth of a predict's samples should prove it
_REGION = 6  # blocks across
_FEW_PIXELS = 8  # whose phases all but agree somewhere
_BRIGHTEST = 1e60  # Jy: beyond single precision, however much of it cancels
_UNKNOWN = 1e6  # the excess that is taken where the probes tell nothing
_SLIGHT = 1e-16  # an accuracy at which no relative error comes to its limit of 1
_TYPICAL_SAMPLES = 48
_INNER_CHUNKS = 32
_RANKED_CHUNKS = _INNER_CHUNKS + _TYPICAL_SAMPLES + 1  # so that one of them goes unread
_INNER_SAMPLES = 16
_FEWEST_PROBES = 8  # in a mean, since one alone may lie in a null
_FEWEST_BASELINES = 6  # likewise, in an image or in a snapshot of it
_BLOCKS = 32  # across the image, and so the cells across the neighbourhood of a sample
_KERNEL_REACH = 3  # cells, beyond which only rays and the kernel's tails reach
_LEAST_REACHED = 0.1
_DIRECTIONS = np.array([(1, 0), (0, 1), (1, 1), (1, -1)])
_HIDDEN_SHARE = 0.5


@dataclass(frozen=True)
class KernelChoice:
    """The accuracy for which to plan a pass, and that which its result will then have."""

    planned: float
    reached: float | None  # if it is known
    floor: float = 0.0  # Jy/beam: an image's error, if the kernel is too coarse for some baselines
    error: PredictionError | None = None  # of a prediction, for a kernel whose accuracy is 1
    brightest_chunk: int | None = None  # if few others can show that a prediction is accurate

    @classmethod
    def of(cls, accuracy: float, excess: float) -> Self:
        """Choose for a result whose errors would be `excess` times the wanted `accuracy`."""
        planned = accuracy_on_offer(accuracy / max(excess, 1))
        is_enough = planned <= accuracy / max(excess, 1)
        return cls(planned, accuracy if is_enough else planned * excess)


@dataclass(frozen=True)
class WeightProfile:
    """A chunk's mean weights in each row and in each channel, over the mean of all the data's."""

    rows: NDArray[np.float64]
    channels: NDArray[np.float64]


@dataclass(frozen=True)
class ModelSums:
    """Sums over the pixels of each block of a model. They add up over its tiles and its terms.

    Attributes:
        blocks: [block along y, block along x, probe], their visibilities.
        peaks: [frequency, block along y, block along x], their highest in the whole uv plane.
        rms: [probe], that of the whole model's amplitudes in that plane.
    """

    blocks: NDArray[np.complex128]
    peaks: NDArray[np.float64]
    rms: NDArray[np.float64]

    def __add__(self, other: Self) -> "ModelSums":
        rms = np.hypot(self.rms, other.rms)
        return ModelSums(self.blocks + other.blocks, self.peaks + other.peaks, rms)

    def as_term(self, factors: NDArray[np.float64], in_band: NDArray[np.float64]) -> "ModelSums":
        """Multiply by a spectrum's [probe] factors, and by those across the whole band."""
        peaks = self.peaks * np.abs(in_band)[:, None, None]
        return ModelSums(self.blocks * factors, peaks, self.rms * np.abs(factors))

    @property
    def brightest_region(self) -> float:
        regions = sliding_window_view(self.peaks, (_REGION, _REGION), (1, 2))
        return float(regions.sum(axis=(3, 4)).max())


@dataclass(frozen=True)
class Probes:
    """A few on-grid samples that stand for all: some at random, and some of the shortest.

    Attributes:
        points: [probe, 3], their (u, v, w) in wavelengths.
        frequencies: [probe], in Hz.
        chunks: [probe], the index of each one's chunk.
        counts: [probe], how many samples each stands for. The last few may stand for none.
            They lie as near the origin as a sample may, in a chunk that was not read.
        are_scarce: Whether they have found weight on too few baselines to stand for an image's.
    """

    image: ImageGeometry
    points: NDArray[np.float64]
    frequencies: NDArray[np.float64]
    counts: NDArray[np.float64]
    chunks: NDArray[np.int64]
    are_scarce: bool

    @classmethod
    def choose(
        cls,
        image: ImageGeometry,
        pages: Iterable[NDArray[np.void]],
        total: int,
        samplings: Callable[[list[int]], Iterable[Sampling | None]],
        weights: Callable[[list[int]], Iterable[WeightProfile | None]] | None = None,
    ) -> Self:
        """Choose the same probes every time.

        Args:
            image: The model's.
            pages: Every chunk's `FOOTPRINT`, in order.
            total: The visibilities of all the chunks.
            samplings: Reads the coordinates of some chunks, or gives None for a damaged one.
            weights: Likewise, if the samples count by their weights.
        """
        typical, nearest = _chunks_to_probe(pages, total)
        wanted, found, shortest = sorted({*typical, *list(nearest)[:_INNER_CHUNKS]}), [], []
        unread = next((radius for chunk, radius in nearest.items() if chunk not in wanted), np.inf)
        baselines, chosen = defaultdict[object, float](float), sorted(typical)
        profiles = dict(zip(chosen, weights(chosen), strict=True)) if weights else {}
        for index, where in zip(wanted, samplings(wanted), strict=True):
            if where is None:
                continue
            for place in typical.get(index, ()):
                row, channel, weight = _sample_at(place, where.shape, profiles.get(index))
                count = weight * total / _TYPICAL_SAMPLES
                found.append([*where.uvw[row], where.frequencies[channel], count, index])
                pair = (index, row) if where.antennas is None else tuple(where.antennas[row])
                baselines[pair] += weight
            rows = np.abs(where.uvw[:, :2]).max(axis=1).argsort()[: _INNER_SAMPLES**2]
            lowest = where.frequencies.min()
            shortest += [[*uvw, lowest, index] for uvw in where.uvw[rows].tolist()]
        shortest.sort(key=lambda each: max(abs(each[0]), abs(each[1])) * each[3])
        ranks = np.unique(np.geomspace(1, len(shortest) or 1, _INNER_SAMPLES).astype(int))
        ranks = ranks[: len(shortest)]
        for rank, count in zip(ranks, np.diff(ranks, prepend=0), strict=True):
            found.append([*shortest[rank - 1][:4], count, shortest[rank - 1][4]])
        table = np.reshape(found, (-1, 6))
        points = table[:, :3] * table[:, 3:4] / SPEED_OF_LIGHT
        on_grid = np.abs(points[:, :2]).max(axis=1) * image.pixel < 0.5
        table = np.c_[points, table[:, 3:]][on_grid]
        if len(table) and unread < (radii := np.abs(table[:, :2]).max(axis=1)).min():
            hidden = np.zeros((len(_DIRECTIONS), 6))
            hidden[:, :2], hidden[:, 3] = unread * _DIRECTIONS, table[radii.argmin(), 3]
            table = np.r_[table, hidden]
        columns = table[:, :3], table[:, 3], table[:, 4], table[:, 5].astype(np.int64)
        return cls(image, *columns, _are_scarce(list(baselines.values())))

    def sums(self, pixels: NDArray[np.floating[Any]], y: int, x: int) -> ModelSums:
        """Sum a part of the model.

        Args:
            pixels: [y, x], which may overhang the image.
            y, x: The place of its first pixel.
        """
        size, count = self.image.size, len(self.points)
        blocks, peaks = np.zeros((_BLOCKS, _BLOCKS, count), complex), np.zeros((_BLOCKS, _BLOCKS))
        pixels = pixels[: size - y, : size - x]
        scale = max(float(pixels.max(initial=0)), -float(pixels.min(initial=0)))
        if not scale:
            return ModelSums(blocks, peaks[None], np.zeros(count))
        if scale > _BRIGHTEST:
            raise BadInputError(MODEL_OVERFLOWS)
        is_single = pixels.dtype == np.float32 and 1e-12 < scale < 1e12
        real: Any = np.float32 if is_single else np.float64
        up = self._fringes(1, y + np.arange(pixels.shape[0]) - size / 2)
        across = self._fringes(0, size / 2 - x - np.arange(pixels.shape[1]))
        across = across.view(np.float64).astype(real)
        edges, power = np.arange(_BLOCKS + 1) * size // _BLOCKS, 0.0
        rows, columns = _blocks_of(edges - y, len(up)), _blocks_of(edges - x, len(across))
        # A row of blocks takes only a few calls, since threads queue for the GIL after each.
        for numbers, places in _by_length(columns):
            fringes, flat = across[places], places.ravel()
            run = slice(flat[0], flat[-1] + 1) if np.ptp(flat) < len(flat) else flat
            for i, own_rows in rows:
                strip = pixels[own_rows, run].reshape(-1, *places.shape).astype(real, copy=False)
                peaks[i, numbers] = _peaks_of(strip)
                if len(used := np.flatnonzero(peaks[i, numbers])):
                    own = slice(used[0], used[-1] + 1)
                    some = strip[:, own].swapaxes(0, 1)
                    sums = (some @ fringes[own]).astype(float).view(complex)
                    blocks[i, numbers[own]] = np.einsum("byp,yp->bp", sums, up[own_rows])
                    power += float(np.vecdot(some, some).sum(dtype=float))
        return ModelSums(blocks, peaks[None], np.full(count, math.sqrt(power)))

    def kernel_for(self, sums: ModelSums, accuracy: float, is_imaged: bool = False) -> KernelChoice:
        """Choose the kernel that should predict a model to an accuracy.

        Args:
            sums: Those of the whole model.
            accuracy: The relative error that is wanted.
            is_imaged: Whether the prediction goes into an image, which may leave samples out.
        """
        peak, real = sums.brightest_region, self.counts > 0
        unknown = _UNKNOWN if is_imaged and peak and self.are_scarce else 0.0
        if not real.any():
            return KernelChoice(
                KernelChoice.of(accuracy, unknown).planned, accuracy, error=_error_of(peak, peak)
            )
        own, nearby = _own_and_nearby(sums.blocks)
        sizes = np.max([own, _NEARBY_IN_RMS * nearby, sums.rms], axis=0)
        total = float(self.counts.sum())
        rms = max(math.sqrt(self.counts @ sizes**2 / total), math.sqrt(_UNPROBED_SHARE) * peak)
        peak = max(peak, rms, nearby[real].max(), _HIDDEN_SHARE * own.max())
        error = _error_of(peak, rms)
        usual, brightest = self._usual_peak(own), int(np.argmax(own * real))
        expected = PredictedSums(max(own[brightest], usual), float(self.counts @ own**2))
        excess = _excess(error, expected, total)
        ample = PredictionError(_PEAK_MARGIN * error.peak, _RMS_MARGIN * error.rms)
        at_worst = max(_RMS_SHARE * self._worst_ratio(sizes, own), unknown) if is_imaged else 0.0
        planned = KernelChoice.of(accuracy, max(_excess(ample, expected, total), at_worst)).planned
        floor = (
            planned * IMAGED_SHARE * float(sums.rms.max()) if planned * at_worst > accuracy else 0.0
        )
        chunk = int(self.chunks[brightest]) if planned * ample.peak > accuracy * usual else None
        return KernelChoice(planned, KernelChoice.of(accuracy, excess).reached, floor, error, chunk)

    def _usual_peak(self, own: NDArray[np.float64]) -> float:
        """Return an amplitude that many samples should reach, by the spread of the probes' own."""
        mean = np.average(own, weights=self.counts)
        spread = math.sqrt(np.average((own - mean) ** 2, weights=self.counts))
        rarity = math.sqrt(2 * math.log(max(self.counts.sum() / len(own), 1)))
        return float(mean + min(rarity, _HIGHEST_SCATTER) * min(spread, mean))

    def _worst_ratio(self, sizes: NDArray[np.float64], own: NDArray[np.float64]) -> float:
        """Return the greatest ratio of two norms, over all samples within a radius or beyond it.

        Flags, gains, weights, uv limits and sub-bands can each take away those that see the model.
        Where short baselines see little of it, their image cancels by that factor once more.

        One probe may stand for nearly all the samples within a radius, and lie in a null. So a
        ratio over a part of the probes is believed only if it holds without any such leader too.
        """
        outwards = np.argsort(np.hypot(*self.points[:, :2].T))
        outwards = outwards[self.counts[outwards] > 0]
        worst = 0.0
        for order, power in ((outwards, 1.0), (outwards[::-1], 0.5)):
            parts = np.tri(len(order))[min(_FEWEST_PROBES, len(order) - 1) :] * self.counts[order]
            weights = np.array([parts, [*map(_without_leaders, parts[:-1]), parts[-1]]])
            above, below = (weights @ each[order] ** 2 for each in (sizes, own))
            ratios = np.divide(above, below, out=np.zeros_like(above), where=below > 0)
            worst = max(worst, float(ratios.min(axis=0).max()) ** power)
        return worst

    def _fringes(self, axis: int, offsets: NDArray[np.floating[Any]]) -> NDArray[np.complex128]:
        """Return [pixel, probe] phasors along one axis.

        What their products leave out of the w term is smooth, and hardly changes an amplitude.
        """
        cosines = offsets * self.image.pixel
        turns = np.outer(cosines, self.points[:, axis])
        turns += np.outer(np.sqrt(1 - cosines**2) - 1, self.points[:, 2])
        return phasors(turns)


def _sample_at(
    place: int, shape: tuple[int, int], profile: WeightProfile | None
) -> tuple[int, int, float]:
    """Return the row and channel at a place in a chunk, and the chunk's mean weight.

    With a profile, the places are spread by weight.
    """
    row, channel = divmod(place % math.prod(shape), shape[1])
    if profile is None or not profile.rows.any():
        return row, channel, float(profile is None)
    row, channel = (
        int(np.searchsorted(each.cumsum(), (at + 0.5) * each.mean()))
        for at, each in ((row, profile.rows), (channel, profile.channels))
    )
    return row, channel, float(profile.rows.mean())


def _without_leaders(counts: NDArray[np.float64]) -> NDArray[np.float64]:
    """Lower the greatest counts until none is over one part in `_FEWEST_PROBES` of their sum."""
    without_greatest = np.sort(counts).cumsum()[::-1][:_FEWEST_PROBES]
    return np.minimum(counts, (without_greatest / np.arange(_FEWEST_PROBES, 0, -1)).min())


def _are_scarce(weights: list[float]) -> bool:
    """Tell whether the typical probes' weights, by baseline, are too little or on too few."""
    total = sum(weights)
    squares = sum(each**2 for each in weights)
    return total < _TYPICAL_SAMPLES / 4 or total**2 < _FEWEST_BASELINES * squares


def _error_of(peak: float, rms: float) -> PredictionError:
    return PredictionError(_PEAK_SHARE * float(peak), _RMS_SHARE * float(rms))


def _excess(error: PredictionError, expected: PredictedSums, samples: float) -> float:
    """Return by how many times a predict would miss the accuracy of its kernel."""
    return float(error.times(_SLIGHT).relative_to(expected, samples)) / _SLIGHT


def _blocks_of(edges: NDArray[np.int64], length: int) -> list[tuple[int, slice]]:
    """List the blocks that reach some pixels along one axis, each with those pixels."""
    ends = enumerate(pairwise(edges.clip(0, length).tolist()))
    return [(block, slice(start, stop)) for block, (start, stop) in ends if start < stop]


def _by_length(blocks: list[tuple[int, slice]]) -> list[tuple[list[int], NDArray[np.intp]]]:
    """Put together the blocks of each length, as their numbers and their [block, pixel] places."""
    alike = defaultdict[int, dict[int, range]](dict)
    for number, own in blocks:
        alike[own.stop - own.start][number] = range(own.start, own.stop)
    return [(list(each), np.array([*each.values()])) for each in alike.values()]


def _peaks_of(strip: NDArray[np.floating[Any]]) -> NDArray[np.float64]:
    """Return about the highest amplitude in the spectrum of each block of [y, block, x] pixels."""
    lows, highs = strip.min(axis=0).clip(max=0), strip.max(axis=0).clip(min=0)
    can_cancel, peaks = lows.any(axis=1) & highs.any(axis=1), np.zeros(len(lows))
    columns = np.count_nonzero(highs - lows, axis=1)
    for block in np.flatnonzero((columns > 0) & ~(can_cancel & (columns > _FEW_PIXELS))):
        can_cancel[block] &= np.count_nonzero(strip[:, block]) > _FEW_PIXELS
        peaks[block] = np.abs(strip[:, block]).sum()
    if can_cancel.any():  # SciPy's FFT of many lines is five times as fast as NumPy's
        spectra = scipy.fft.rfft2(strip if can_cancel.all() else strip[:, can_cancel], axes=(0, 2))
        peaks[can_cancel] = np.abs(spectra).max(axis=(0, 2))
    return peaks


def _own_and_nearby(block_sums: NDArray[Any]) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """Return each probe's amplitude, and the highest that its kernel reaches."""
    spectra = np.abs(np.fft.fft2(block_sums, axes=(0, 1)))
    cells = np.abs(np.fft.fftfreq(_BLOCKS, 1 / _BLOCKS))
    reached = (_KERNEL_REACH / np.maximum.outer(cells, cells).clip(_KERNEL_REACH)) ** 2
    nearby = (spectra * reached.clip(_LEAST_REACHED)[..., None]).max(axis=(0, 1))
    return spectra[0, 0] + np.finfo(float).eps * spectra.max(), nearby


def _chunks_to_probe(
    pages: Iterable[NDArray[np.void]], total: int
) -> tuple[dict[int, list[int]], dict[int, float]]:
    """Return some random samples' places by their chunks, and the chunks nearest the origin.

    Those come in order, each with the least max(|u|, |v|) that its bounds allow.
    """
    shares = np.arange(_TYPICAL_SAMPLES) + np.random.default_rng(0).random(_TYPICAL_SAMPLES)
    places = (shares * (total / _TYPICAL_SAMPLES)).astype(np.int64)
    typical, nearest, first = dict[int, list[int]](), list[tuple[float, float, int]](), 0
    for page in filter(len, pages):
        edges = np.r_[0, (page["rows"].astype(np.int64) * page["channels"]).cumsum()]
        for place in places[(places >= 0) & (places < edges[-1])].tolist():
            chunk = int(edges.searchsorted(place, side="right")) - 1
            typical.setdefault(first + chunk, []).append(place - int(edges[chunk]))
        low, high = page["low"].T[:2], page["high"].T[:2]
        inner, outer = np.maximum(low, -high).max(0).clip(0), np.maximum(-low, high).max(0)
        close = np.flatnonzero(inner <= np.sort(inner)[:_RANKED_CHUNKS][-1])
        close = close[np.lexsort((outer[close], inner[close]))[:_RANKED_CHUNKS]]
        nearest += zip(
            inner[close].tolist(), outer[close].tolist(), (first + close).tolist(), strict=True
        )
        nearest, places, first = (
            sorted(nearest)[:_RANKED_CHUNKS],
            places - edges[-1],
            first + len(page),
        )
    return typical, {chunk: radius for radius, _, chunk in nearest}
