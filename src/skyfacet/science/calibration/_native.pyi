"""The loops over samples that a chain of gains needs, in C++ (see native/)."""

import numpy as np
from numpy.typing import NDArray

from skyfacet.science.calibration.residuals.sweep import (
    BinnedRows,
    Digest,
    Limits,
    RowGains,
    Rows,
    Summing,
)

def instruction_sets() -> list[str]:
    """Those that this processor can run. The last is used unless another is chosen."""

def use_instruction_set(name: str) -> None: ...
def sweep(
    rows: Rows, gains: RowGains | None, limits: Limits | None, summing: Summing | None, step: int, /
) -> tuple[
    NDArray[np.complex64],
    NDArray[np.int32],
    NDArray[np.float32],
    list[NDArray[np.float32]],
    list[NDArray],
]:
    """Return the fields of a `Swept`, and with a `step`, of a `Digest`. Sums need gains."""

def find_outliers(
    rows: Rows, limits: Limits, digest: Digest, /
) -> tuple[NDArray[np.int32], NDArray[np.float32]]:
    """Return the places and shares of a `Swept`, for rows whose visibilities are its residuals."""

def total_weights(weights: NDArray, /) -> NDArray[np.float64]:
    """Return the sum of each row's weights, and the number that are not 0, as [2, row]."""

def add_to_bandpass(
    rows: BinnedRows,
    cross: NDArray[np.float64],
    power: NDArray[np.float64],
    misfits: NDArray[np.float64],
) -> tuple[float, float]:
    """Add some rows to those three of the `SlowSums`, and return what they add to its scatter.

    `cross` is given as [antenna, bin x (real, imaginary)].
    """
