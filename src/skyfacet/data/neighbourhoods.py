"""Neighbourhoods: the pieces of a chunk within which samples are compared with each other.

Outliers, the thermal noise and the robust weights of a solve all judge a sample by its neighbours,
and a gridder has the model only for its own part of a chunk. So a chunk is halved, again and again,
until each piece would suit the smallest gridder. That depends on the chunk and the image alone. A
plan cuts a chunk by the same halves, and stops at a neighbourhood if not before. Halving any of its
parts further therefore gives the same neighbourhoods as halving the whole chunk.
"""

from collections.abc import Iterator
from dataclasses import dataclass, replace
from typing import Self

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import FOOTPRINT, LARGEST_CHUNK, Sampling, footprints
from skyfacet.data.parts import mirror_to_positive_v
from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry

WILD = 100.0
"""How many times the grid's largest u a row's w must be, to be wild."""

VAST_IMAGE = 16384
"""The size in pixels from which facets cannot hold many w-planes, and chunks must be shallow."""

# The limits of a neighbourhood. They are near those at which a plan cuts for the smallest gridder,
# but are fixed here because a change to them changes which samples are rejected.
_MAX_CELLS, _MARGIN_CELLS = 480**2, 192  # of the uv grid, over all its w-planes
_PLANE_SLABS, _MAX_VAST_SLABS = 64, 128  # a slab is half a turn of the w term at the corner
_MAX_STEPS, _ROW_STEPS = 2**19, 10  # a row takes a step for each channel, or for each half cell

# Beyond a vast image's size, a neighbourhood's width grows with the image's, and so do its steps.
# An array that needs such an image spreads each chunk over as many more cells.
_MAX_GROWTH = 4

_W_COST = 0.25  # depth in w costs less than breadth in u and v

Region = tuple[NDArray[np.int64] | slice, slice]
"""Some rows of a chunk, and a range of its channels."""


def neighbourhoods(
    sampling: Sampling, image: ImageGeometry, grown: bool = True
) -> Iterator[Region]:
    """Yield the neighbourhoods of a chunk, or of a part of one. Most chunks are a single one.

    Earlier versions had not `grown` them with the image.
    """
    pieces = [whole := Piece.whole(sampling)]
    while pieces:
        piece = pieces.pop()
        if not piece.is_neighbourhood(image, grown) and (halves := piece.halves()):
            pieces += halves
        else:
            channels = slice(piece.channels.start, piece.channels.stop)
            yield slice(None) if piece.rows is whole.rows else piece.rows, channels


def are_small(
    boxes: NDArray[np.void],
    image: ImageGeometry,
    copies: NDArray[np.float64] | float = 1.0,
    grown: bool = True,
) -> NDArray[np.bool_]:
    """Return which of these `FOOTPRINT` records are within the limits of a neighbourhood.

    Each one's region of the grid counts `copies` times.
    """
    low, high = (boxes[name].astype(float) for name in ("low", "high"))
    edge, cells = 0.5 / image.pixel, image.size * image.pixel
    off_grid = ((low[:, :2] >= edge) | (high[:, :2] <= -edge)).any(axis=1)
    u, v, _ = cells * (high.clip(-edge, edge) - low.clip(-edge, edge)).T + _MARGIN_CELLS
    slabs = 2 * image.max_abs_n_minus_one * (high[:, 2] - low[:, 2])
    shallow = (image.size < VAST_IMAGE) | (slabs <= _MAX_VAST_SLABS)
    growth, steps = _growth(image) if grown else 1, _steps_of_row(boxes, image)
    area = copies * u * v * np.maximum(slabs / _PLANE_SLABS, 1)
    narrow = shallow & (area <= growth**2 * _MAX_CELLS)
    return (boxes["rows"] * (_ROW_STEPS + steps) <= growth * _MAX_STEPS) & (off_grid | narrow)


def largest_neighbourhoods(image: ImageGeometry, channels: int, size: float) -> NDArray[np.void]:
    """Return `FOOTPRINT` records at `size` times those limits, with rows at any slope.

    They are the broadest, the longest and the deepest. Each comes with the most rows of one
    channel, of so many `channels` in one cell, and of as many at half a cell apart.
    """
    growth = _growth(image)
    area, steps = size * growth**2 * _MAX_CELLS, size * growth * _MAX_STEPS
    most = area / _MARGIN_CELLS**2 if image.size < VAST_IMAGE else _MAX_VAST_SLABS / _PLANE_SLABS
    broad, deep = np.sqrt([area, area / most]) - _MARGIN_CELLS
    sides = [(broad, broad, 1), (area / _MARGIN_CELLS - _MARGIN_CELLS, 0, 1), (deep, deep, most)]
    cell, plane = 1 / (image.size * image.pixel), _PLANE_SLABS / 2 / image.max_abs_n_minus_one
    boxes = np.zeros((3, 3), FOOTPRINT)
    boxes["high"] = np.multiply(sides, (cell, cell, plane))
    boxes["directions"], boxes["slopes"] = (0, 2), (-WILD, WILD)
    boxes["channels"] = [[1], [channels], [channels]]
    boxes["track"][-1] = channels * cell / 2
    rows = steps / (_ROW_STEPS + _steps_of_row(boxes, image))
    boxes["rows"] = np.minimum(rows, LARGEST_CHUNK / boxes["channels"]).clip(1)
    return boxes.ravel()


def _growth(image: ImageGeometry) -> float:
    return min(max(image.size / VAST_IMAGE, 1), _MAX_GROWTH)


def _steps_of_row(boxes: NDArray[np.void], image: ImageGeometry) -> NDArray[np.float64]:
    cells, track = image.size * image.pixel, boxes["track"].astype(float)
    return np.minimum(boxes["channels"], 2 * cells * track + _ROW_STEPS)


@dataclass(frozen=True)
class Piece:
    """Some rows and channels of a chunk, during its recursive halving."""

    sampling: Sampling  # of the whole chunk
    rows: NDArray[np.int64]  # ascending
    channels: range

    @classmethod
    def whole(cls, sampling: Sampling) -> Self:
        rows, channels = sampling.shape
        return cls(sampling, np.arange(rows), range(channels))

    @property
    def uvw(self) -> NDArray[np.float64]:
        return self.sampling.uvw.take(self.rows, axis=0)

    @property
    def frequencies(self) -> NDArray[np.float64]:
        return self.sampling.frequencies[self.channels.start : self.channels.stop]

    def footprint(self) -> np.void:
        return footprints(self.uvw, [self.frequencies])[0]

    def is_neighbourhood(self, image: ImageGeometry, grown: bool = True) -> bool:
        """Return whether it is small enough to be left whole, however small the gridders are."""
        uvw, frequencies, edge = self.uvw, self.frequencies, 0.5 / image.pixel
        credible = np.abs(uvw[:, 2]) * (frequencies.max() / SPEED_OF_LIGHT) <= WILD * edge
        box = footprints(uvw.compress(credible, 0) if credible.any() else 0 * uvw, [frequencies])
        box["rows"] = len(uvw)
        return bool(are_small(box, image, grown=grown)[0])

    def halves(self) -> list[Self]:
        """Split this piece of a chunk in two along its longest side, by rows or by channels.

        A single sample gives no halves.
        """
        points = mirror_to_positive_v(self.uvw)
        scales = np.array([1, 1, _W_COST])
        low, high = points.min(axis=0), points.max(axis=0)
        sides = (high - low) * scales
        span = 1 - self.frequencies.min() / self.frequencies.max()
        track = span * (np.maximum(-low, high) * scales).max()
        if len(self.channels) > 1 and (track > sides.max() or len(self.rows) == 1):
            middle = len(self.channels) // 2
            halves = self.channels[:middle], self.channels[middle:]
            return [replace(self, channels=half) for half in halves]
        if len(self.rows) == 1:
            return []
        axis = int(sides.argmax())
        lower = points[:, axis] < (low[axis] + high[axis]) / 2
        if not lower.any():  # the rows are all in one place, so only their numbers tell them apart
            lower = np.arange(len(self.rows)) < len(self.rows) // 2
        return [replace(self, rows=self.rows[half]) for half in (lower, ~lower)]
