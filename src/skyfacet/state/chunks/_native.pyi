"""The loops of rounding.py, in C++ (see native/). That module describes each array."""

import numpy as np
from numpy.typing import NDArray

FLAGGED: int  # the code of a weight of 0
MOST_BITS: int

def round_weights(
    weights: NDArray[np.float32], largest: NDArray[np.float32], codes: NDArray[np.uint8]
) -> None:
    """Fill in the codes of [row, column] weights, given the largest of each row."""

def widen_weights(
    largest: NDArray[np.float32], codes: NDArray[np.uint8], out: NDArray[np.float32]
) -> None:
    """Fill in the [row, column] weights for which these codes stand."""

def raise_bits(
    values: NDArray[np.complex64],
    codes: NDArray[np.uint8],
    coarsest: NDArray[np.float64],
    bits: NDArray[np.uint8],
) -> None:
    """Raise each row's bits until its step is below its quietest samples, or else set them to 0.

    Up to `MOST_BITS`, they are also raised until it is at most that row's `coarsest`.
    """

def round_values(
    values: NDArray[np.complex64],
    codes: NDArray[np.uint8],
    bits: NDArray[np.uint8],
    steps: NDArray[np.float32],
    numbers: NDArray[np.uint8],
) -> None:
    """Fill in the steps and numbers of [row, channel] values, which are finite unless flagged."""

def widen_values(
    steps: NDArray[np.float32],
    numbers: NDArray[np.uint8],
    codes: NDArray[np.uint8],
    bits: NDArray[np.uint8],
    out: NDArray[np.complex64],
) -> None:
    """Fill in the [row, channel] values for which these steps and numbers stand."""
