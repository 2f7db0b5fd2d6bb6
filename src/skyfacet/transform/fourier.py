"""One axis of an FFT of which only some inputs are set and only some outputs wanted."""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

Lines = NDArray[np.complex128]

_POINTS_IN_CACHE = 20_000


def blocks(count: int, length: int) -> Iterator[slice]:
    """Cut `count` lines of `length` points into blocks that stay in cache."""
    step = _block_lines(length)
    return (slice(first, min(first + step, count)) for first in range(0, count, step))


def _block_lines(length: int) -> int:
    return max(8, _POINTS_IN_CACHE // length // 4 * 4)


class PrunedTransform:
    """image[line, s] = sum_j grid[line, j] exp(2 pi i (first + j) points[s] / size).

    Lines are padded, transformed and cropped a block at a time, which is twice as fast as doing
    each to a whole array. Either side may be a transposed view.
    """

    def __init__(self, size: int, points: range) -> None:
        self._size, self._points = size, points
        self._padded, self._result = np.empty((2, _block_lines(size), size), np.complex128)
        # Pairs of (among the points, in the FFT's order): negative points wrap to its end.
        negative = max(0, -points.start)
        self._parts = [(slice(negative, None), slice(points.start + negative, points.stop))]
        if negative:
            self._parts.append((slice(negative), slice(-negative, None)))

    def turns(self, cell: int) -> NDArray[np.float64]:
        """The phase of one cell at each point."""
        return cell * np.arange(self._points.start, self._points.stop) % self._size / self._size

    def to_image(self, grid: Lines, image: Lines) -> None:
        for block, values in self.blocks_to_image(grid):
            for among_points, in_fft in self._parts:
                image[block, among_points] = values[:, in_fft]

    def to_grid(self, image: Lines, grid: Lines, first: int = 0) -> None:
        """The adjoint of `to_image`."""
        self._padded[:] = 0
        for block in blocks(len(image), self._size):
            lines = block.stop - block.start
            for among_points, in_fft in self._parts:
                self._padded[:lines, in_fft] = image[block, among_points]
            values = np.fft.fft(self._padded[:lines], out=self._result[:lines])
            grid[block] = values[:, first : first + grid.shape[1]]

    def blocks_to_image(self, grid: Lines, first: int = 0) -> Iterator[tuple[slice, Lines]]:
        """Each block of lines with its whole FFT, for `add_points`, valid until the next."""
        self._padded[:] = 0
        for block in blocks(len(grid), self._size):
            padded, result = (a[: block.stop - block.start] for a in (self._padded, self._result))
            padded[:, first : first + grid.shape[1]] = grid[block]
            yield block, np.fft.ifft(padded, norm="forward", out=result)

    def add_points(self, values: Lines, image: Lines) -> None:
        for among_points, in_fft in self._parts:
            image[:, among_points] += values[:, in_fft]
