"""Sums over a chunk's weights and values, in C++ (see native/)."""

import numpy as np
from numpy.typing import NDArray

def instruction_sets() -> list[str]:
    """Those that this processor can run. The last is used unless another is chosen."""

def use_instruction_set(name: str) -> None: ...
def sum_of_squares(values: NDArray[np.float32]) -> float: ...
def sum_by_channel(
    weights: NDArray[np.float32], counts: NDArray[np.int64] | None = None
) -> tuple[NDArray[np.float64], float]:
    """Sum [row, channel] weights over the rows, taking only each row's first `counts` channels.

    Also returns the least of those weights that is above 0, or 0 if none is.
    """

def add_present(
    present: NDArray[np.uint8],
    values: NDArray[np.float64],
    sums: NDArray[np.float64],
    rows: NDArray[np.int64],
) -> None:
    """Add the values in turn to those of `sums[rows]` whose bits are set in `present`."""
