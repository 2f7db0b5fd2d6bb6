"""The linear algebra that is built on the SVD, which LAPACK never ends if it meets an infinity.

No thread can be stopped inside LAPACK, so these raise `LinAlgError` instead, as it does for a NaN.
"""

from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray


def pinv(matrix: ArrayLike, **options: Any) -> NDArray[Any]:
    """Return `np.linalg.pinv` of a matrix, or of a stack of them."""
    return np.linalg.pinv(_bounded(matrix), **options)


def lstsq(matrix: ArrayLike, values: Any, rcond: float | None = None) -> NDArray[Any]:
    """Return the x that minimises |matrix x - values|, and is the shortest if there are many."""
    return np.linalg.lstsq(_bounded(matrix), values, rcond)[0]


def _bounded(matrix: ArrayLike) -> NDArray[Any]:
    if np.isinf(array := np.asarray(matrix)).any():
        raise np.linalg.LinAlgError("a fit overflows")
    return array
