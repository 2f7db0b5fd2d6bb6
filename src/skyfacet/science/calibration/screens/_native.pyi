"""The loops that apply a screen, in C++ (see native/)."""

from collections.abc import Callable, Iterable, Sequence

import numpy as np
from numpy.typing import NDArray

from skyfacet.science.calibration.screens.frames import Frame
from skyfacet.science.calibration.screens.taps import NativePiece

LANES: int
SUPPORT: int
TAPS: int
NODES: int
ALONG: int
POWERS: int
BEFORE: int
BLOCK: int
SLOPES: int
STEEPEST: float
TOWER_PLANES: int
SQUARES_TOGETHER: int

_Squares = Callable[[NDArray[np.int32]], Iterable[NDArray[np.complex64]]]

def instruction_sets() -> list[str]:
    """Those that this processor can run. The last is used unless another is chosen."""

def use_instruction_set(name: str) -> None: ...

class Rays:
    """Rows in one piece of the band. `squares` is `Cells.squares` for that piece."""

    def __init__(self, piece: NativePiece) -> None: ...
    @property
    def bytes(self) -> int:
        """About the memory that they take."""

    def add(
        self,
        rates: NDArray[np.float64],
        x: NDArray[np.float64],
        screens: NDArray[np.int32],
        coefficients: NDArray[np.float32],
        /,
    ) -> int:
        """Add some rows that share their channels, and return the number of that part.

        Args:
            rates: [row, 3], cells of the upright frame for each unit of x.
            x: [channel].
            screens: [row, 2], the places of each row's antennas among the `coefficients`.
            coefficients: [screen, mode].
        """

    def predict(self, squares: _Squares, /) -> None:
        """Find what the screens add to the sky's visibilities along every row."""

    def add_effect(self, part: int, out: NDArray[np.complex64]) -> None:
        """Add that to one part's [row, channel] values."""

    def take_residuals(self, part: int, residuals: NDArray[np.complex64], /) -> None:
        """Keep one part's [row, channel] residuals, times their weights."""

    def add_gradients(
        self, squares: _Squares, slots: NDArray[np.int32], out: NDArray[np.float32]
    ) -> None:
        """Add the derivatives of sum Re(conj(residuals) effect) by the antennas' coefficients.

        Args:
            slots: [row, 2], where in `out` the derivatives for each end of a row go.
            out: [slot, mode].
        """

class FrameSky:
    """Some points, in the order in which one frame spreads them.

    Args:
        kernels: The `native_kernels`.
        places: [3, point], in turns for each cell of u, v and w.
        fluxes: [point, 2], for the two terms.
    """

    def __init__(
        self,
        frame: Frame,
        kernels: NDArray[np.float32],
        places: NDArray[np.float64],
        fluxes: NDArray[np.float32],
        /,
    ) -> None: ...
    def make_squares(
        self, wanted: Sequence[tuple[Sequence[int], int]], /
    ) -> list[NDArray[np.complex64]]:
        """Return their visibilities in some squares, each as [along, term, across].

        Args:
            wanted: For each, its middle cell along, across and up, and then a bit for each `LANES`
                cells across that will be read. The other cells may hold anything.
        """

def make_single_square(
    frame: Frame,
    kernels: NDArray[np.float32],
    places: NDArray[np.float64],
    fluxes: NDArray[np.float32],
    middle: Sequence[int],
    pixels: Sequence[int],
    /,
) -> NDArray[np.complex64]:
    """Return one square as `FrameSky` would, but rounded as formats up to 6 had it.

    The points must fill whole vectors. `pixels` are the sides of an image that holds them.
    """
