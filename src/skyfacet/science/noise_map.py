"""A map of an image's noise: measured in cells of its residual, and interpolated between them.

A component that is fitted to noise lowers the residual everywhere, through its sidelobes. So after
a deep clean no cell is taken to be quieter than `least_noise`, which does not rest on the residual.
"""

import math
from collections.abc import Iterable, Mapping, Sequence
from itertools import pairwise, product
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.science.deconvolution import DEEP
from skyfacet.science.deconvolution.minor_cycles import robust_deviation

CELL_BEAMS = 20
"""The side of the square in which the local noise is measured, in widths of the beam."""

LEAST_NOISE = "least_noise"
"""The statistic of a restored image that `least_noise` gives."""

_UNTOUCHED = 0.01  # of the noise


class CleaningDepth(NamedTuple):
    """The noise that a round of minor cycles began with, and its threshold, in Jy/beam."""

    noise: float
    threshold: float


def least_noise(
    rounds: Sequence[CleaningDepth], own: float, thermal: float | None, goes_on: bool = False
) -> float:
    """Return the noise that an image has at the least, or 0 if its residual can be believed.

    That is the thermal noise. But sky that the model lacks can raise an estimate of that, so it is
    taken as no more than the noise from before the clean went deep.

    Args:
        rounds: Those of the clean, in order.
        own: The noise that the restored image shows, which serves if there is no `thermal` one.
        thermal: As differences between the visibilities give it.
        goes_on: Whether the clean began with a model, which may have been deep already.
    """
    if thermal and goes_on:
        return thermal
    after = [*(each.noise for each in rounds), own][1:]
    pairs = zip(rounds, after, strict=True)
    deep = next((each for each, left in pairs if each.threshold < DEEP * left), None)
    if not deep:
        return 0.0
    return min(thermal, deep.noise) if thermal else own


def least_noise_in(statistics: Iterable[Mapping[str, float]]) -> float:
    """Find `least_noise` in the statistics of an image's steps. Format 4 has only the thermal."""
    known = {name: value for each in statistics for name, value in each.items()}
    return known.get(LEAST_NOISE, known.get("thermal_noise", 0.0))


def noise_in(statistics: Mapping[str, float]) -> float:
    """Return the noise by which a restored image's sources and spectral indices were chosen."""
    return max(statistics.get("noise", 0.0), statistics.get(LEAST_NOISE, 0.0))


def local_noise(
    residual: NDArray[np.floating], restored: NDArray[np.floating] | None, least: float
) -> float:
    """Measure the noise in a cell of a residual, and return no less than `least`.

    Cleaning takes the most noise from under its model. So given how much was `restored` to each
    pixel, those with the most are left out, up to half of the cell.
    """
    noise = robust_deviation(cell := residual.astype(np.float32))
    if restored is not None and restored.max() > _UNTOUCHED * noise:
        limit = max(float(np.median(restored)), _UNTOUCHED * noise)
        noise = robust_deviation(cell[restored <= limit])
    return max(noise, least)


class NoiseCells:
    """The cells along one axis that the noise in a span of pixels depends on.

    They are laid over the whole image, so a cut-out has the values of the whole map. None crosses
    the edge of a tile, so tiles are measured one at a time.
    """

    def __init__(self, whole: slice, span: slice, tile: int, beam: float) -> None:
        """All are in pixels: the image's extent, the part of it, a tile's side and the beam."""
        seams = [
            whole.start,
            *range((whole.start // tile + 1) * tile, whole.stop, tile),
            whole.stop,
        ]
        cuts = (
            np.linspace(start, stop, max(1, round((stop - start) / (CELL_BEAMS * beam))) + 1)
            for start, stop in pairwise(seams)
        )
        edges = np.unique(np.concatenate([*cuts]).astype(int)).tolist()
        widest = max(np.diff(edges))  # a sliver of a tile has too few pixels to measure
        cells = [slice(a, b) for a, b in pairwise(edges) if 3 * (b - a) >= widest]
        middles = [(each.start + each.stop - 1) / 2 for each in cells]
        places = np.interp(np.arange(span.start, span.stop), middles, np.arange(len(cells)))
        first = math.floor(places[0])
        self.cells = cells[first : math.ceil(places[-1]) + 1]
        self.extent = slice(self.cells[0].start, self.cells[-1].stop)
        self._places, self._start = places - first, span.start

    def within(self, start: int, length: int) -> list[tuple[int, slice]]:
        """List the cells of a piece of a tile: their numbers, and their places in the piece."""
        return [
            (number, slice(each.start - start, each.stop - start))
            for number, each in enumerate(self.cells)
            if start <= each.start < start + length
        ]

    def interpolate(self, values: NDArray[np.float32], pixels: slice) -> NDArray[np.float32]:
        """Turn values [cell, any] into [pixel, any], linearly between the cells' middles."""
        places = self._places[pixels.start - self._start : pixels.stop - self._start]
        below, above = np.floor(places).astype(int), np.ceil(places).astype(int)
        share = (places - below).astype(np.float32)[:, None]
        return values[below] * (1 - share) + values[above] * share


class NoiseMap:
    """The noise in a part of an image, once all the residual in its `extent` has been measured."""

    def __init__(
        self,
        whole: tuple[slice, slice],
        part: tuple[slice, slice],
        tile: int,
        beam: float,
        least: float,
    ) -> None:
        """The arguments are those of `NoiseCells`, along y and x, and the image's `least_noise`."""
        self._least = least
        rows, columns = (NoiseCells(*each, tile, beam) for each in zip(whole, part, strict=True))
        self._rows, self._columns, self.extent = rows, columns, (rows.extent, columns.extent)
        self._noise = np.empty((len(rows.cells), len(columns.cells)), np.float32)

    def measure(
        self,
        top: int,
        left: int,
        pixels: NDArray[np.floating],
        restored: NDArray[np.floating] | None = None,
    ) -> None:
        """Measure the cells in what one tile has of the extent, given its first row and column.

        `restored` is as for `local_noise`.
        """
        height, width = pixels.shape
        cells = product(self._rows.within(top, height), self._columns.within(left, width))
        for (row, y), (column, x) in cells:
            own = None if restored is None else restored[y, x]
            self._noise[row, column] = local_noise(pixels[y, x], own, self._least)

    def of_region(self, y: slice, x: slice) -> NDArray[np.float32]:
        return self._rows.interpolate(self._columns.interpolate(self._noise.T, x).T, y)
