"""Finding rows that one file holds twice, as after sets that overlap have been concatenated.

A row is known by a hash of its window, time, antennas and uvw. Of a large file only the lowest
hashes are kept, which is a sample that has either both copies of a row or neither.

Equal labels prove nothing, since windows that CASA has combined leave several measurements under
one. So the samples must be equal too.
"""

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.sky import Stokes
from skyfacet.formats.archive import Rows, VisibilityReader
from skyfacet.formats.dumps import SCRAMBLE

_MAX_ROWS = 2**18
_MAX_COMPARED = 128  # pairs of rows
_ROW = np.dtype([("hash", np.uint64), ("setup", np.int64), ("row", np.int64)])


class RepeatedRows:
    """A search for repeated rows, which is shown a file a block at a time."""

    def __init__(self, archive: VisibilityReader) -> None:
        self._archive, self._kept = archive, np.empty(0, _ROW)
        self._highest = np.uint64(2**64 - 1)

    def add(self, setup: int, rows: Rows, uvw: NDArray[np.float64]) -> None:
        if not len(rows):
            return
        labels = self._archive.labels(setup, rows)
        hashes = np.full(len(rows), self._archive.setups[setup].window.number, np.uint64)
        for column in (labels["time"], *labels["antennas"].T, *uvw.T):
            hashes = (hashes * SCRAMBLE ^ column.astype(np.float64).view(np.uint64)) * SCRAMBLE
            hashes ^= hashes >> np.uint64(32)
        chosen = (hashes <= self._highest) & ~labels["excluded"] & uvw.any(axis=1)
        new = np.empty(np.count_nonzero(chosen), _ROW)
        new["hash"], new["setup"], new["row"] = hashes[chosen], setup, rows[chosen]
        self._kept = np.concatenate([self._kept, new])
        if len(self._kept) > _MAX_ROWS:
            self._highest = np.partition(self._kept["hash"], _MAX_ROWS)[_MAX_ROWS]
            self._kept = self._kept[self._kept["hash"] <= self._highest]

    def find(self, stokes: Stokes) -> int | None:
        """Return a row whose unflagged samples and their weights are another's, if there is one."""
        kept = self._kept[np.argsort(self._kept["hash"], kind="stable")]
        places = np.flatnonzero(np.diff(kept["hash"]) == 0)[:_MAX_COMPARED]
        twins = np.column_stack([kept[places], kept[places + 1]])
        for setups in np.unique(twins["setup"], axis=0).tolist():
            rows = twins["row"][(twins["setup"] == setups).all(axis=1)]
            one, other = (self._read(setups[end], rows[:, end], stokes) for end in (0, 1))
            is_copy = (one == other).all(axis=(0, 2)) & np.any(one.all(axis=0), axis=1)
            if is_copy.any():
                return int(rows[is_copy, 1].min())
        return None

    def _read(self, setup: int, rows: Rows, stokes: Stokes) -> NDArray[np.complex64]:
        """Read rows in any order, as [(visibility, weight), row, channel]."""
        ascending, places = np.unique(rows, return_inverse=True)
        _, [samples] = self._archive.read(setup, ascending, [stokes])
        return np.stack(np.broadcast_arrays(*samples))[:, places]
