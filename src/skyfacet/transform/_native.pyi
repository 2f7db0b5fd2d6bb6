"""The transform's hot loops, in C++ (see native/). Every call releases the GIL."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

GROUP: int  # layers that are finished together, and the kernel's taps along w
WIDEST: int  # the most taps along u and v
TERMS: int
STEPS_PER_POWER: float
TILE: int
MAX_NODES: int  # samples of one track
BLOCK: int  # steps of a ray that are stored and spread together
MAX_DENSITY: int  # steps of a ray in one tile
PIECES: int  # of a slab, in each of which a tap of the kernel along w is a cubic
PHASE_TAPS: int  # of the filter along a ray, for its even and its odd inputs each
MOST_TAPS: int  # from a node of a lattice to the cells of one axis
OUTER_LAYERS: int  # beyond those of its rays, that a node of a lattice can reach
INNER_LAYERS: int  # the most that stand in for one of those
ROW_TERMS: int  # of the polynomial that gives a tap of the kernel along a ray

def instruction_sets() -> list[str]:
    """Those that this processor can run. The last is used unless another is chosen."""

def use_instruction_set(name: str) -> None: ...
def phasors(turns: NDArray[np.floating], scale: float = 1.0) -> NDArray[np.complex128]:
    """exp(2 pi i scale turns)."""

def all_finite(values: NDArray[np.float32]) -> bool: ...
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

class Screen:
    """z[y, x] = scale (1 - n) - offset, where n = sqrt(1 - y_squared[y] - x_squared[x])."""

    def __init__(
        self,
        y_squared: NDArray[np.number],
        x_squared: NDArray[np.number],
        scale: float,
        offset: float,
    ) -> None: ...
    def evaluate(
        self,
        terms: Sequence[float],
        by_row: NDArray[np.float64] | None = None,
        by_column: NDArray[np.float64] | None = None,
    ) -> NDArray[np.float64]:
        """[y, x]: a polynomial in z, whose highest power comes first, times any factors."""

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

class RowResampler:
    """Takes rows' channels to the steps of their rays, and back. `rays` are tables of `RAY`."""

    def __init__(
        self,
        terms: NDArray[np.float64],
        filter: NDArray[np.float64],
        turns: tuple[float, float, float],
        is_single: bool,
        is_coarse: bool = False,
    ) -> None: ...
    def to_rays(
        self,
        sub_bands: Sequence[
            tuple[NDArray[np.complex64], NDArray[np.float32], NDArray[np.complex64] | None]
        ],
        waves: NDArray[np.float64],
        rays: NDArray[np.void],
        store: NDArray[np.float64],
    ) -> None:
        """Set each ray's values in the store from its row's weighted visibilities.

        `sub_bands` are (visibilities, weights, a factor for each row or None). Their channels
        together are those of `waves`.
        """

    def from_rays(
        self,
        store: NDArray[np.float64],
        rays: NDArray[np.void],
        waves: NDArray[np.float64],
        first_channel: int,
        out: NDArray[np.complex64],
        terms: int = 1,
        reference: float = 0.0,
        reach: float = 0.0,
    ) -> None:
        """The adjoint of `to_rays` for one sub-band: set the samples that the rays stand for.

        With several `terms`, `store` holds each one's in turn, and term k is multiplied by
        (waves / reference - 1)^k. `reach` is the greatest |waves - reference| in the whole unit.
        """

class LatticeKernel:
    """The taps between rays and a tower's cells, by way of a lattice: see lattices.py."""

    def __init__(
        self,
        terms: NDArray[np.float64],
        axes: Sequence[tuple[NDArray[np.float64], float, float]],
        folds: NDArray[np.float64],
        is_single: bool,
        step_saving: float,
    ) -> None: ...

class Survey:
    """Finds which towers some samples cross. Triples are (tiles of u, tiles of v, slabs).

    Towers are `size` wide from `origin` on, and the outermost of `count` have no end.
    """

    def __init__(
        self, origin: tuple[int, ...], size: tuple[int, ...], count: tuple[int, ...]
    ) -> None: ...
    def add_tracks(
        self, rates: NDArray[np.float64], counts: NDArray[np.int64], nodes: NDArray[np.float64]
    ) -> None:
        """Include sample k < counts[row] of each row, which lies at rates[row] * nodes[k]."""

    def add_rays(self, rays: NDArray[np.void]) -> None: ...
    def boxes(self) -> NDArray[np.int64]:
        """[tower, (its position, the least corner of its samples, the greatest), axis]."""

class Tracks:
    """Rows of samples that are gridded one by one, and the entrance to the towers."""

    key_shift: int  # a run is one word, with its key in the bits from here up
    def __init__(
        self,
        across: NDArray[np.float64],
        up: NDArray[np.float64],
        up_pieces: NDArray[np.float64],
        turns: tuple[float, float, float],
        rows: int,
    ) -> None:
        """Take the kernels along u and v and along w as [power, tap], the latter also as cubics
        [piece, power, tap], the turns per cell, and the number of rows to come.
        """

    def add(
        self,
        rates: NDArray[np.float64],
        signs: NDArray[np.float64],
        counts: NDArray[np.int64],
        nodes: NDArray[np.float64],
        values: NDArray[np.float64],
    ) -> None:
        """Add rows whose sample k < counts[row] lies at rates[row] * nodes[k].

        values[row, (real, imaginary), node] are to be set before `grid`, or by `degrid`. They are
        conjugated where signs[row] is -1.
        """

    def cut(
        self,
        by_u: NDArray[np.uint64],
        by_v: NDArray[np.uint64],
        by_slab: NDArray[np.uint64],
        origin: tuple[int, ...],
    ) -> NDArray[np.uint64]:
        """Cut the tracks into runs that stay in one tile and slab.

        A run's shifted key is the sum of one entry of each table, indexed from `origin`.
        """

    def grid(
        self,
        runs: NDArray[np.uint64],
        keys_per_slab: int,
        edges: NDArray[np.int64],
        rays: NDArray[np.void],
        store: NDArray[np.float64],
        along_u: tuple[int, int, int],
        along_v: tuple[int, int, int],
        first_slab: int,
        z: NDArray[np.float64],
        height: float,
        image: NDArray[np.complex128],
        scratch: NDArray[np.uint8],
        lattice: LatticeKernel,
        volume: NDArray[np.float64],
        reference: float = 0.0,  # which only `degrid` uses
    ) -> int:
        """image = sum over layers k of exp(2 pi i (height + k) z) * (the transform of layer k).

        runs[edges[strip, slab] : edges[strip, slab + 1]] lie in one strip of tiles and one slab,
        and those with equal keys in one tile. Each axis is (first tile, tiles, period of its
        transform), and the image is centred on the transform's point 0. The steps of `rays` that
        lie in the tower are gridded too; rays are best in order of density and then of `across`.
        Dense ones go through lattices, whose cells wait in `volume`. Returns how many steps did.
        """

    def degrid(
        self,
        runs: NDArray[np.uint64],
        keys_per_slab: int,
        edges: NDArray[np.int64],
        rays: NDArray[np.void],
        store: NDArray[np.float64],
        along_u: tuple[int, int, int],
        along_v: tuple[int, int, int],
        first_slab: int,
        z: NDArray[np.float64],
        height: float,
        image: NDArray[np.complex128],
        scratch: NDArray[np.uint8],
        lattice: LatticeKernel,
        volume: NDArray[np.float64],
        reference: float = 0.0,
    ) -> int:
        """The adjoint of `grid`: sets the values of those runs and steps from the image.

        With a `reference`, each step also keeps its old value times (its waves / reference - 1).
        """
