"""Stacks of tiny linear systems."""

import numpy as np
from numpy.typing import NDArray

def solve_each(matrices: NDArray[np.floating], values: NDArray[np.float64]) -> bool:
    """Replace [system, n, column] values by the solutions of [system, n, n] matrices, for n to 3.

    Returns False as soon as one is singular.
    """
