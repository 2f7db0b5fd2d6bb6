"""The loops of the transform on one grid, in C++ (see native/)."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

MARGIN: int
"""The cells that a kernel may reach to either side."""
FRACTIONS: int
"""The pieces of a cell, each with its own polynomials."""
PADDING: int
"""Each term of those is padded to a multiple of so many floats."""
WIDEST: int
"""Each row of pixels is padded to a multiple of this."""
SAMPLE_BYTES: int

Doubles = NDArray[np.float64]

def instruction_sets() -> list[str]:
    """Those that this processor can run. The last is used unless another is chosen."""

def use_instruction_set(name: str) -> None: ...
def run(
    predicts: bool,
    chunks: Sequence[tuple[Doubles, Doubles, NDArray[np.complex64], NDArray[np.float32] | None]],
    pieces: Sequence[tuple[int, NDArray[np.float32]]],
    piece_width: float,
    middle_drop: float,
    pixel: float,
    cells: int,
    correction: Doubles,
    pixels: Doubles,
    scratch: NDArray[np.uint8],
) -> None:
    """Add the chunks' weighted values to the [y, x] pixels, or predict those that are on the grid.

    A chunk is its uvw in metres, its channels in turns a metre, its values, and in an invert its
    weights. All are contiguous. `ChirpKernels` describes the next six arguments. The w-planes are
    twice as far apart as the pieces reach.
    """
