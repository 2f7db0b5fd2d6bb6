"""The loops of `packing`, in C++ (see native/)."""

import numpy as np
from numpy.typing import NDArray

BITS_BLOCK: int  # packed numbers that share a width
MAX_WINDOW: int  # channels that are packed together; more would save little, and cost arithmetic

def instruction_sets() -> list[str]:
    """Those that this processor can run. The last is used unless another is chosen."""

def use_instruction_set(name: str) -> None: ...
def pack(
    values: NDArray[np.complex64],
    basis: NDArray[np.float32],
    step: float,
    out: NDArray[np.complex64],
) -> tuple[float, float, float, float]:
    """Project [row, channel] values on a [channel, term] basis, into [window, term, row].

    The coefficients are rounded to multiples of `step`, which is a power of two.

    Returns the sum and the greatest of the values' squared moduli, and then the same two of the
    differences between the values and what `unpack` would give.
    """

def encode_bits(
    values: NDArray[np.float32], step: float, widths: NDArray[np.uint8], words: NDArray[np.uint64]
) -> int:
    """Write the nearest multiples of `step`, as `packing` describes.

    Returns how many words that took, or -1 if they are too few or a value is too large.
    """

def decode_bits(
    widths: NDArray[np.uint8], words: NDArray[np.uint64], step: float, out: NDArray[np.float32]
) -> None: ...
def unpack(
    coefficients: NDArray[np.complex64], basis: NDArray[np.float32], out: NDArray[np.complex64]
) -> None: ...
