"""Sums that are mostly zero, as they travel from a gridder to the facet that adds them up."""

from typing import NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from skyfacet.data import _native

_ONE_ROW = np.zeros(1, np.int64)


class SparseFloats(NamedTuple):
    """Some numbers, without those that are zero."""

    present: NDArray[np.uint8]  # a bit for each
    values: NDArray[np.float64]

    @classmethod
    def of(cls, numbers: NDArray[np.float64]) -> Self:
        present = numbers != 0
        return cls(np.packbits(present), numbers[present])

    def add_to(self, sums: NDArray[np.float64], rows: NDArray[np.int64] | None = None) -> None:
        """Add them to flat `sums`, or to these `rows` of [row, a multiple of 8] sums."""
        if rows is None:
            sums, rows = sums[None], _ONE_ROW
        _native.add_present(self.present, self.values, sums, rows)
