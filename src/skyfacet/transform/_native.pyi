"""The hot loops, in C++ (see native/). Every call releases the GIL."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

GROUP: int  # layers that are finished together, and the kernel's taps along w
WIDEST: int  # the most taps along u and v
TERMS: int
TILE: int
BLOCK_BYTES: int  # the most that `Tracks` sets aside at a time for values

def instruction_sets() -> list[str]:
    """Those that this processor can run. The last is used unless another is chosen."""

def use_instruction_set(name: str) -> None: ...
def phasors(turns: NDArray[np.floating], scale: float = 1.0) -> NDArray[np.complex128]:
    """exp(2 pi i scale turns)."""

def widen(
    visibilities: NDArray[np.complex64],
    weights: NDArray[np.float32],
    rows: NDArray[np.int64],
    out: NDArray[np.float64],
) -> None:
    """out[row, (real, imaginary), channel] = (visibilities * weights)[rows]."""

def narrow(
    values: NDArray[np.float64], rows: NDArray[np.int64], out: NDArray[np.complex64]
) -> None:
    """out[rows] = values[row, (real, imaginary), channel]."""

def add_bins(
    spectrum: NDArray[np.complex128],
    period: int,
    contributions: list[NDArray[np.complex128]],
    firsts: list[tuple[int, int]],
) -> None:
    """spectrum[(first + bin) % period] += contribution[bin] along y and x, if it exists."""

def copy_bins(
    spectrum: NDArray[np.complex128],
    period: int,
    contributions: list[NDArray[np.complex128]],
    firsts: list[tuple[int, int]],
) -> None:
    """The adjoint of `add_bins`: sets the contributions."""

def scratch_bytes(
    along_u: tuple[int, int, int],
    along_v: tuple[int, int, int],
    width: int,
    height: int,
    slabs: int,
) -> int:
    """What `Tracks.grid` and `Tracks.degrid` need, for an image of this width and height."""

class PagedGrid:
    """A grid over v >= 0 whose cell [y, x] has the number by_y[y] + by_x[x], in pages of numbers.

    A sample is mirrored into v >= 0, and lies at x = u per_metre + len(by_x) / 2, y = v per_metre.
    Those outside, or of no weight, are passed over. Weights are [row, channel] or [row, 1].
    Page p is pool[slots[p] - 1], or is absent if slots[p] is 0. For one thread at a time.
    """

    def __init__(self, by_y: NDArray[np.intp], by_x: NDArray[np.intp], page_cells: int) -> None: ...
    def pages(
        self, uvw: NDArray[np.float64], per_metre: NDArray[np.float64], weights: NDArray[np.float32]
    ) -> NDArray[np.int64]:
        """Those that hold samples, each once."""

    def add(
        self,
        uvw: NDArray[np.float64],
        per_metre: NDArray[np.float64],
        weights: NDArray[np.float32],
        slots: NDArray[np.int32],
        pool: NDArray[np.float64],
    ) -> None:
        """Add each sample's weight to its cell, which must be present."""

    def scale(
        self,
        uvw: NDArray[np.float64],
        per_metre: NDArray[np.float64],
        weights: NDArray[np.float32],
        slots: NDArray[np.int32],
        pool: NDArray[np.float32],
        out: NDArray[np.float32],
    ) -> None:
        """out[row, channel] = its weight times its cell, where that is present."""

class Screen:
    """z[y, x] = scale (1 - n) - offset, where n = sqrt(1 - y_squared[y] - x_squared[x])."""

    def __init__(
        self,
        y_squared: NDArray[np.number],
        x_squared: NDArray[np.number],
        scale: float,
        offset: float,
    ) -> None: ...
    def evaluate(self, terms: Sequence[float]) -> NDArray[np.float64]:
        """[y, x]: a polynomial in z, whose highest power comes first."""

class PrunedTransform:
    """One axis of an FFT of which only some inputs are set and only some outputs wanted.

    Either side may be any view, such as a transposed one, and line i of both may share memory.
    """

    def __init__(self, size: int, first: int, factors: NDArray[np.complex128]) -> None: ...
    def to_image(
        self, grid: NDArray[np.complex128], image: NDArray[np.complex128], add: bool = False
    ) -> None:
        """image[line, s] = factors[s] sum_j grid[line, j] exp(2 pi i j (first + s) / size)."""

    def to_grid(self, image: NDArray[np.complex128], grid: NDArray[np.complex128]) -> None:
        """The adjoint of `to_image`."""

    def fold(
        self, grid: NDArray[np.complex128], screen: Screen, pixels: NDArray[np.float64]
    ) -> None:
        """pixels[x, y] += Re(exp(2 pi i z[y, x]) * (the image of grid[x, :])[y])."""

    def unfold(
        self, pixels: NDArray[np.float64], screen: Screen, grid: NDArray[np.complex128]
    ) -> None:
        """The adjoint of `fold`."""

class Tracks:
    """Rows of samples along straight lines through the origin of (u, v, w)."""

    low: list[int]  # the least and greatest (tile of u, tile of v, slab) of any sample
    high: list[int]
    samples: int
    key_shift: int  # a run is one word, with its key in the bits from here up
    def __init__(
        self,
        across: NDArray[np.float64],
        up: NDArray[np.float64],
        scale: tuple[float, ...],
        turns: tuple[float, float, float],
    ) -> None:
        """Take the kernels along u and v and along w, cells per wavelength, and turns per cell."""

    def add(
        self,
        uvw: NDArray[np.float64],
        signs: NDArray[np.float64],
        counts: NDArray[np.int64],
        nodes: NDArray[np.float64],
    ) -> NDArray[np.float64]:
        """Add rows whose sample k < counts[row] lies at signs[row] * uvw[row] * nodes[k].

        Returns their values[row, (real, imaginary), node], to be set before `grid` or by `degrid`.
        Those from counts[row] on are 0.
        """

    def cut(
        self, by_u: NDArray[np.uint64], by_v: NDArray[np.uint64], by_slab: NDArray[np.uint64]
    ) -> NDArray[np.uint64]:
        """Cut the tracks into runs that stay in one tile and slab.

        A run's shifted key is the sum of one entry of each table, indexed from `low`.
        """

    def grid(
        self,
        runs: NDArray[np.uint64],
        keys_per_slab: int,
        edges: NDArray[np.int64],
        along_u: tuple[int, int, int],
        along_v: tuple[int, int, int],
        z: NDArray[np.float64],
        height: float,
        image: NDArray[np.complex128],
        scratch: NDArray[np.uint8],
    ) -> None:
        """image = sum over layers k of exp(2 pi i (height + k) z) * (the transform of layer k).

        runs[edges[strip, slab] : edges[strip, slab + 1]] lie in one strip of tiles and one slab,
        and those with equal keys in one tile. Each axis is (first tile, tiles, period of its
        transform), and the image is centred on the transform's point 0.
        """

    def degrid(
        self,
        runs: NDArray[np.uint64],
        keys_per_slab: int,
        edges: NDArray[np.int64],
        along_u: tuple[int, int, int],
        along_v: tuple[int, int, int],
        z: NDArray[np.float64],
        height: float,
        image: NDArray[np.complex128],
        scratch: NDArray[np.uint8],
    ) -> None:
        """The adjoint of `grid`: sets the values of those runs from the image."""
