"""One axis of an FFT of which only some inputs are set and only some outputs wanted."""

from collections.abc import Callable, Iterator

import numpy as np
from numpy.typing import NDArray

Lines = NDArray[np.complex128]

BLOCK_POINTS = 150_000
"""Smaller blocks are no faster, and leave threads that fold facets queueing for the GIL."""


def blocks(count: int, length: int) -> Iterator[slice]:
    """Cut `count` lines of `length` points into blocks, to bound the scratch."""
    step = max(8, BLOCK_POINTS // length // 4 * 4)
    return (slice(first, min(first + step, count)) for first in range(0, count, step))


class PrunedTransform:
    """image[line, s] = sum_j grid[line, j] exp(2 pi i j points[s] / size).

    Lines are padded, transformed and cropped a block at a time.
    Either side may be a transposed view, and the two may share memory.
    """

    def __init__(self, size: int, points: slice) -> None:
        self._size, self._points = size, points

    def to_image(self, grid: Lines, image: Lines) -> None:
        self._transform(np.fft.ifft, "forward", grid, slice(grid.shape[1]), image, self._points)

    def to_grid(self, image: Lines, grid: Lines) -> None:
        """The adjoint of `to_image`."""
        self._transform(np.fft.fft, "backward", image, self._points, grid, slice(grid.shape[1]))

    def _transform(
        self, fft: Callable, unscaled: str, source: Lines, given: slice, target: Lines, kept: slice
    ) -> None:
        for block in blocks(len(source), self._size):
            lines = np.zeros((block.stop - block.start, self._size), np.complex128)
            lines[:, given] = source[block]
            target[block] = fft(lines, norm=unscaled, out=lines)[:, kept]
