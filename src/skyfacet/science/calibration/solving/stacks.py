"""The linear algebra of stacks of tiny matrices, one for each solution of the gains.

LAPACK takes some fifteen times as long for each, and has a lock at which threads take turns.
"""

import numpy as np
from numpy.typing import NDArray

from skyfacet.science.calibration.solving._native import solve_each

Floats = NDArray[np.float64]


def solved(matrices: Floats, values: Floats) -> Floats:
    """Return `np.linalg.solve` of real [..., n, n] matrices and [..., n, column] values, n to 3."""
    found = np.array(
        np.broadcast_to(values, matrices.shape[:-1] + values.shape[-1:]), float, order="C"
    )
    if not solve_each(*(each.reshape(-1, *each.shape[-2:]) for each in (matrices, found))):
        raise np.linalg.LinAlgError("Singular matrix")
    return found


def inverted(matrices: Floats) -> Floats:
    return solved(matrices, np.eye(matrices.shape[-1]))
