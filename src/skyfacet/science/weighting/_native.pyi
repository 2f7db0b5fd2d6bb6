"""The loops over the cells of the weight grid, in C++ (see native/)."""

import numpy as np
from numpy.typing import NDArray

PATCH: int  # cells across the least part of the weight grid that a gridder sums or sends

def instruction_sets() -> list[str]:
    """Those that this processor can run. The last is used unless another is chosen."""

def use_instruction_set(name: str) -> None: ...
def add_weights(
    uvw: NDArray[np.float64],
    per_metre: NDArray[np.float64],
    weights: NDArray[np.float32],
    cells: int,
    slots: NDArray[np.int32],
    numbers: NDArray[np.int32],
    sums: NDArray[np.float64],
    used: int,
    first: int,
) -> list[int]:
    """Add each weight to its cell of a `PagedGrid` whose pages are patches, from sample `first` on.

    Patch (y, x) has the number 1 + y * (patches along u) + x, and is sums[slots[number]]. One that
    is new takes the slot `used`, and its number goes to `numbers`. Slot 0 is scratch.

    Returns how many slots are now used, and the sample at which it stopped. That is before the
    last only if it wants more slots.
    """

class PagedGrid:
    """A grid over v >= 0, `cells` wide and half as high, in square pages of `side` cells.

    A sample is mirrored into v >= 0, and lies at x = u per_metre + cells / 2, y = v per_metre.
    Its page has the number by_y[y // side] + by_x[x // side], and its cells are in rows.
    Samples outside the grid are passed over. Weights are [row, channel] or [row, 1].
    Page p is pool[slots[p] - 1], or is absent if slots[p] is 0. For one thread at a time.
    """

    def __init__(
        self, by_y: NDArray[np.intp], by_x: NDArray[np.intp], side: int, cells: int
    ) -> None: ...
    def scale(
        self,
        uvw: NDArray[np.float64],
        per_metre: NDArray[np.float64],
        weights: NDArray[np.float32],
        slots: NDArray[np.int32],
        pool: NDArray[np.float32],
        out: NDArray[np.float32],
    ) -> NDArray[np.int64]:
        """Set out[row, channel] to its weight times its cell, where that is present.

        It returns what `pages` would.
        """
