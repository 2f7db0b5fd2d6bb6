"""Filters over a square about each pixel, which SciPy's take four to ten times as long for."""

from typing import TypeVar

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

Image = TypeVar("Image", bound=np.ndarray)

_ROWS_AT_ONCE = 16


def highest_near(pixels: Image, reach: int) -> Image:
    """Return the greatest of [y, x] values within `reach` pixels along each axis."""
    highest = pixels.copy()
    for lines in highest, highest.T:
        reached = 0
        while step := min(reached + 1, reach - reached):
            before = lines.copy("K")
            np.maximum(lines[step:], before[:-step], out=lines[step:])
            np.maximum(lines[:-step], before[step:], out=lines[:-step])
            reached += step
    return highest


def median_near(pixels: NDArray[np.float32], reach: int) -> NDArray[np.float32]:
    """Return their median there. The image is mirrored at its edges."""
    side, medians = 2 * reach + 1, np.empty_like(pixels)
    squares = sliding_window_view(np.pad(pixels, reach, "symmetric"), (side, side))
    for first in range(0, len(pixels), _ROWS_AT_ONCE):
        rows = slice(first, first + _ROWS_AT_ONCE)
        values = squares[rows].reshape(-1, pixels.shape[1], side**2)
        medians[rows] = np.sort(values)[..., side**2 // 2]
    return medians
