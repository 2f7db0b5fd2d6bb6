"""The grids on which a screen's sky is sampled, and how they are cut into squares.

The upright frame has cells along u and v, and serves any point. A slanted one serves the long rays
that have about its slope. Its cells lie on lines of that slope, as closely as those rays need their
steps, so a ray needs no interpolation along its length, and its taps are a filter on its steps:

    (u, v) = (along, slope along) / density + (0, across)        or the same with u and v exchanged

Frames and squares are fixed by the field alone, since they define what a stored screen takes.
"""

import math
from functools import cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.science.calibration.screens import kernels
from skyfacet.science.calibration.screens._native import (
    BEFORE,
    BLOCK,
    LANES,
    NODES,
    SLOPES,
    STEEPEST,
    TAPS,
)

_NARROW, _WIDE = 128, 256  # cells across an upright square, with its margins
_MANY_POINTS = 2**15  # that take longer to spread than a narrow square does to transform
SLANTED_CELLS = 672, 160
_SLANTED_PERIODS = 1008, 240
_TAPS_PER_DENSITY = 11


class Frame(NamedTuple):
    """One grid. Its pairs are (along, across)."""

    axis: int  # along which it runs: 0 is u
    slope: float
    density: float  # of its cells along, over that of the upright frame's
    cells: tuple[int, int]  # of a square, with its margins
    sides: tuple[int, int]  # without them
    margins: tuple[int, int]  # before those
    periods: tuple[int, int]  # of the FFTs that make a square
    factors: tuple[NDArray[np.float32], ...]  # [cell], which correct those for the spreading
    nodes: NDArray[np.float32]  # where a screen is evaluated along it, from -1/2 to 1/2
    fit: NDArray[np.complex64]  # [tap, node]

    def middle_of(self, along: int, across: int) -> list[int]:
        """Return the middle cell of the square that has these numbers."""
        axes = zip((along, across), self.sides, self.margins, self.cells, strict=True)
        return [place * side - margin + cells // 2 for place, side, margin, cells in axes]


def frames_for(points: int) -> tuple[Frame, ...]:
    """Return the upright frame for a sky of so many points, and then the slanted ones."""
    return _upright(_WIDE if points > _MANY_POINTS else _NARROW), *_slanted()


@cache
def _upright(cells: int) -> Frame:
    period = round(kernels.OVERSAMPLING * cells)
    sizes = (cells,) * 2, (cells - LANES,) * 2, (BEFORE,) * 2, (period,) * 2
    return Frame(0, 0.0, 1.0, *sizes, (_factors(cells, period),) * 2, *kernels.tap_fit(TAPS, NODES))


@cache
def _slanted() -> list[Frame]:
    factors, frames = tuple(map(_factors, SLANTED_CELLS, _SLANTED_PERIODS)), []
    for axis, number in np.ndindex(2, SLOPES):
        slope = (2 * number + 1) / SLOPES - 1
        density = 1 + abs(slope) + 1 / SLOPES + 2 * STEEPEST
        reach = math.ceil(_TAPS_PER_DENSITY * density / 2)
        # Within the reach of a block's taps, a ray drifts by less than a cell.
        length = (SLANTED_CELLS[0] - 2 * reach) // BLOCK * BLOCK
        sizes = SLANTED_CELLS, (length, SLANTED_CELLS[1] - LANES - 1), (reach, BEFORE + 1)
        fit = kernels.tap_fit(2 * reach + 1, 2 * reach + 4)
        frames.append(Frame(axis, slope, density, *sizes, _SLANTED_PERIODS, factors, *fit))
    return frames


def _factors(cells: int, period: int) -> NDArray[np.float32]:
    return kernels.correction((np.arange(cells) - cells // 2) / period).astype(np.float32)
