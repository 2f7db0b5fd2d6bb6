"""Rows whose channels are gridded one by one, each with a kernel in three dimensions.

This suits rows of few channels, and rows whose channels lie many cells apart.
"""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from skyfacet.transform import _native
from skyfacet.transform._native import MAX_NODES
from skyfacet.transform.rows import ChunkRows

SWAPPED_AXES = [1, 0, 2]
"""(v, u, w): the order of the axes in towers whose rays run along v."""

_TRACK_DOUBLES = 6  # the native record of one row


class PointRows:
    """Some rows of one chunk.

    Args:
        chunk: The geometry of the whole chunk.
        rows: [row], which of its rows these are, in ascending order.
        swapped: Whether they go to towers in which u and v are exchanged.
    """

    def __init__(self, chunk: ChunkRows, rows: NDArray[np.intp], swapped: bool) -> None:
        self._rows, self.swapped, self._waves = rows, swapped, chunk.waves
        which = slice(None) if len(rows) == chunk.shape[0] else rows
        self._signs, self._counts = chunk.signs[which], chunk.counts[which]
        rates = chunk.rates[which]
        self._rates = rates.take(SWAPPED_AXES, axis=1) if swapped else rates
        self.track_count = len(rows) * -(-len(self._waves) // MAX_NODES)
        self.size = 2 * len(rows) * len(self._waves)
        """Doubles that their values take in the unit's store."""
        self.extra_size = self.size // 2 + _TRACK_DOUBLES * self.track_count
        """The most doubles that sorting them takes, outside the store."""
        self.offset = 0
        """Where their values are in the store."""

    def survey(self, survey: _native.Survey) -> None:
        survey.add_tracks(self._rates, self._counts, self._waves)

    def join(self, tracks: _native.Tracks, store: NDArray[np.float64]) -> None:
        """Add the rows to the tracks that towers grid."""
        for channels, values in self._blocks(store):
            counts = np.clip(self._counts - channels.start, 0, values.shape[2])
            tracks.add(self._rates, self._signs, counts, self._waves[channels], values)

    def load(
        self,
        visibilities: NDArray[np.complex64],
        weights: NDArray[np.float32],
        store: NDArray[np.float64],
    ) -> None:
        """Put their weighted visibilities in the store. Both arrays are of the whole chunk."""
        for channels, values in self._blocks(store):
            own = weights[:, channels] if weights.shape[1] > 1 else weights
            _native.widen(visibilities[:, channels], own, self._rows, values)

    def unload(self, store: NDArray[np.float64], out: NDArray[np.complex64]) -> None:
        """Copy their degridded values into the chunk's [row, channel]: the adjoint of `load`."""
        for channels, values in self._blocks(store):
            _native.narrow(values, self._rows, out[:, channels])

    def _blocks(self, store: NDArray[np.float64]) -> Iterator[tuple[slice, NDArray[np.float64]]]:
        """Yield runs of channels, each with its values as [row, (real, imaginary), channel]."""
        each = 2 * len(self._rows)
        for first in range(0, len(self._waves), MAX_NODES):
            stop = min(first + MAX_NODES, len(self._waves))
            values = store[self.offset + each * first : self.offset + each * stop]
            yield slice(first, stop), values.reshape(len(self._rows), 2, -1)
