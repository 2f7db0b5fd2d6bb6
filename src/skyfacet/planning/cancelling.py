"""Finding out, before a predict begins, whether its result will all but cancel.

A predicted sample errs by a share of the model's spectrum in the cells around it, and not of its
own value. The two are alike unless the baselines resolve the model out. So both are summed directly
for a few samples, and the plan takes a finer kernel if they differ too much.
"""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from itertools import pairwise
from typing import Any, Self

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Sampling
from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry
from skyfacet.planning.faceting import accuracy_on_offer

_ERROR_SHARE = 0.2  # of a kernel's accuracy times the nearby spectrum
_LEAKED_SHARE = 2e-3  # of the same times a model's flux: four times what was seen
_TYPICAL_SAMPLES = 48
_INNER_CHUNKS = 32
_RANKED_CHUNKS = _INNER_CHUNKS + _TYPICAL_SAMPLES + 1  # so that one of them goes unread
_INNER_SAMPLES = 16
_FEWEST_PROBES = 8  # in a mean, since one alone may lie in a null
_BLOCKS = 32  # across the image, and so the cells across the neighbourhood of a sample
_KERNEL_REACH = 3  # cells, beyond which only rays and the kernel's tails reach
_LEAST_REACHED = 0.1
_SHIFTS = np.array([(8, 0), (0, 8), (6, 6), (6, -6)])  # cells
_SHIFT_REACHED = 0.5


@dataclass(frozen=True)
class KernelChoice:
    """The accuracy for which to plan a pass, and that which its result will then have."""

    planned: float
    reached: float | None  # if it is known
    floor: float = 0.0  # Jy/beam: an image's error, if the kernel is too coarse for long baselines

    @classmethod
    def of(cls, accuracy: float, excess: float) -> Self:
        """Choose for a result whose errors would be `excess` times the wanted `accuracy`."""
        planned = accuracy_on_offer(accuracy / max(excess, 1))
        is_enough = planned <= accuracy / max(excess, 1)
        return cls(planned, accuracy if is_enough else planned * excess)


@dataclass(frozen=True)
class Probes:
    """A few on-grid samples that stand for all: some at random, and some of the shortest.

    Attributes:
        points: [probe, 3], their (u, v, w) in wavelengths.
        frequencies: [probe], in Hz.
        counts: [probe], how many samples each stands for. The last few probes stand for none.
            They lie beside the shortest sample, to show a model that cancels within one block,
            or as near the origin as a shorter one may lie in a chunk that was not read.
    """

    image: ImageGeometry
    points: NDArray[np.float64]
    frequencies: NDArray[np.float64]
    counts: NDArray[np.float64]

    @classmethod
    def choose(
        cls,
        image: ImageGeometry,
        pages: Iterable[NDArray[np.void]],
        total: int,
        samplings: Callable[[list[int]], Iterable[Sampling | None]],
    ) -> Self:
        """Choose the same probes every time.

        Args:
            image: The model's.
            pages: Every chunk's `FOOTPRINT`, in order.
            total: The visibilities of all the chunks.
            samplings: Reads the coordinates of some chunks, or gives None for a damaged one.
        """
        typical, nearest = _chunks_to_probe(pages, total)
        wanted, found, shortest = sorted({*typical, *list(nearest)[:_INNER_CHUNKS]}), [], []
        unread = next((radius for chunk, radius in nearest.items() if chunk not in wanted), np.inf)
        for index, where in zip(wanted, samplings(wanted), strict=True):
            if where is None:
                continue
            for place in typical.get(index, ()):
                row, channel = divmod(place % np.prod(where.shape), where.shape[1])
                found.append(
                    [*where.uvw[row], where.frequencies[channel], total / _TYPICAL_SAMPLES]
                )
            rows = np.abs(where.uvw[:, :2]).max(axis=1).argsort()[: _INNER_SAMPLES**2]
            shortest += [[*uvw, where.frequencies.min(), 1] for uvw in where.uvw[rows].tolist()]
        shortest.sort(key=lambda each: max(abs(each[0]), abs(each[1])) * each[3])
        ranks = np.unique(np.geomspace(1, len(shortest) or 1, _INNER_SAMPLES).astype(int))
        ranks = ranks[: len(shortest)]
        for rank, count in zip(ranks, np.diff(ranks, prepend=0), strict=True):
            found.append([*shortest[rank - 1][:4], count])
        table = np.reshape(found, (-1, 5))
        points = table[:, :3] * table[:, 3:4] / SPEED_OF_LIGHT
        on_grid = np.abs(points[:, :2]).max(axis=1) * image.pixel < 0.5
        table = np.c_[points, table[:, 3:]][on_grid]
        if len(table):
            beside = np.tile(table[np.abs(table[:, :2]).max(axis=1).argmin()], (len(_SHIFTS), 1))
            outwards = np.where(np.sum(beside[:, :2] * _SHIFTS, axis=1) < 0, -1, 1)[:, None]
            beside[:, :2] += outwards * _SHIFTS / (image.size * image.pixel)
            if unread < np.abs(table[:, :2]).max(axis=1).min():
                hidden = beside.copy()
                hidden[:, :3] = np.c_[unread * np.sign(_SHIFTS), np.zeros(len(_SHIFTS))]
                beside = np.r_[beside, hidden]
            beside[:, 4] = 0
            table = np.r_[table, beside]
        return cls(image, table[:, :3], table[:, 3], table[:, 4])

    def block_sums(self, pixels: NDArray[np.floating[Any]], y: int, x: int) -> NDArray[Any]:
        """Return the visibilities of a part of the model, apart for each block of the image.

        Args:
            pixels: [y, x], which may overhang the image.
            y, x: The place of its first pixel.

        Returns:
            [block along y, block along x, probe].
        """
        size = self.image.size
        out = np.zeros((_BLOCKS, _BLOCKS, len(self.points)), complex)
        pixels = pixels[: size - y, : size - x]
        scale = max(float(pixels.max(initial=0)), -float(pixels.min(initial=0)))
        if not (scale and out.size):
            return out
        real = np.float32 if pixels.dtype == np.float32 and 1e-20 < scale < 1e20 else np.float64
        up = self._fringes(1, y + np.arange(pixels.shape[0]) - size / 2)
        across = self._fringes(0, size / 2 - x - np.arange(pixels.shape[1]))
        across = across.view(np.float64).astype(real)
        edges = np.arange(_BLOCKS + 1) * size // _BLOCKS
        rows = (edges - y).clip(0, len(up))
        used = np.flatnonzero(np.diff(rows))
        for block, (start, stop) in enumerate(pairwise((edges - x).clip(0, len(across)))):
            if start < stop:
                sums = (pixels[:, start:stop] @ across[start:stop]).astype(float).view(complex)
                out[used, block] = np.add.reduceat(sums * up, rows[used])
        return out

    def excess(self, block_sums: NDArray[Any]) -> float:
        """Estimate by how many times a predict would miss the accuracy of its kernel.

        It is the larger ratio, in the two norms by which errors are measured. `block_sums` are
        those of the whole model.
        """
        if not block_sums.any():
            return 0.0
        own, nearby = _own_and_nearby(block_sums)
        in_norm = np.sqrt(self.counts @ nearby**2 / (self.counts @ own**2))
        real = self.counts > 0
        highest = max(nearby[real].max(), _SHIFT_REACHED * own[~real].max())
        return _ERROR_SHARE * float(max(in_norm, highest / own[real].max()))

    def excess_without_the_shortest(self, block_sums: NDArray[Any]) -> float:
        """Estimate the most by which an image could miss, if it lacks all samples within a radius.

        Flags, gains, weights, uv limits and sub-bands can each take away those that see the model.
        """
        if not block_sums.any():
            return 0.0
        inwards = np.argsort(-np.hypot(*self.points[:, :2].T))
        inwards = inwards[self.counts[inwards] > 0]
        own, nearby = (
            np.cumsum((self.counts * each**2)[inwards]) for each in _own_and_nearby(block_sums)
        )
        return _ERROR_SHARE * float(np.sqrt(nearby / own)[_FEWEST_PROBES:].max(initial=0))

    def _fringes(self, axis: int, offsets: NDArray[np.floating[Any]]) -> NDArray[np.complex128]:
        """Return [pixel, probe] phasors along one axis.

        What their products leave out of the w term is smooth, and hardly changes an amplitude.
        """
        cosines = offsets * self.image.pixel
        turns = np.outer(cosines, self.points[:, axis])
        turns += np.outer(np.sqrt(1 - cosines**2) - 1, self.points[:, 2])
        return np.exp(2j * np.pi * turns)


def leaked_flux(block_sums: NDArray[Any], kernel_accuracy: float) -> float:
    """Return a model's error in an image of the baselines that do not see it, in Jy/beam."""
    return _LEAKED_SHARE * kernel_accuracy * float(np.abs(block_sums).sum(axis=(0, 1)).max())


def _own_and_nearby(block_sums: NDArray[Any]) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """Return each probe's amplitude, and the highest that its kernel reaches, on one scale."""
    spectra = np.abs(np.fft.fft2(block_sums, axes=(0, 1)))
    cells = np.abs(np.fft.fftfreq(_BLOCKS, 1 / _BLOCKS))
    reached = (_KERNEL_REACH / np.maximum.outer(cells, cells).clip(_KERNEL_REACH)) ** 2
    spectra /= spectra.max()
    nearby = (spectra * reached.clip(_LEAST_REACHED)[..., None]).max(axis=(0, 1))
    return spectra[0, 0] + np.finfo(float).eps, nearby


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
