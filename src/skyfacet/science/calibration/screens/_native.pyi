"""The loops that apply a screen, in C++ (see native/)."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from skyfacet.science.calibration.screens.taps import Rays

LANES: int
SUPPORT: int
TAPS: int
NODES: int
ALONG: int
POWERS: int
BEFORE: int

def instruction_sets() -> list[str]:
    """Those that this processor can run. The last is used unless another is chosen."""

def use_instruction_set(name: str) -> None: ...
def add_effect(rays: Rays, out: NDArray[np.complex64]) -> None:
    """Add what the screens add to the sky's visibilities to `out`, which is [row, channel]."""

def add_gradients(
    rays: Rays,
    residuals: NDArray[np.complex64],
    slots: NDArray[np.int32],
    out: NDArray[np.float32],
) -> None:
    """Add the derivatives of sum Re(conj(residuals) effect) by the screens' values at the nodes.

    Args:
        rays: The rows.
        residuals: [row, channel], times their weights.
        slots: [row, 2], where in `out` the derivatives for each end of a row go.
        out: [slot, (amplitude, phase), node, node].
    """

def spread(
    places: NDArray[np.float64],
    corners: NDArray[np.int32],
    weights: NDArray[np.float32],
    fluxes: NDArray[np.float32],
    cell: tuple[Any, Any, Any],
    side: int,
    /,
) -> NDArray[np.complex64]:
    """Return a [side, side, term] image of some points, each times exp(2 pi i cell . place).

    Args:
        places: [3, point], in turns for each cell.
        corners: [point], the flat index of the first pixel that each reaches.
        weights: [point, 2, SUPPORT], of its pixels along each axis.
        fluxes: [point, 2], for the two terms.
        cell: A place on the grid.
        side: That of the image.
    """
