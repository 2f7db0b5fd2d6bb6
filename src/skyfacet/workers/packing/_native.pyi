"""Rounding doubles to few bits, in C++ (see native/). It releases the GIL if they are many."""

import numpy as np
from numpy.typing import NDArray

def pack(values: NDArray[np.float64], fineness: float) -> NDArray[np.uint8]:
    """Round values to multiples of a step, which is `fineness` times their rms.

    Each 32 in a row take as many bits as their largest needs. If that is over 56, their step is
    coarser, but under 2^-54 of that largest. If any value is not finite, or its square is not, all
    become NaN.
    """

def unpack(packed: NDArray[np.uint8], values: NDArray[np.float64]) -> None:
    """Fill `values`, which must be as many as were packed."""
