"""Rows whose channels are gridded one by one, each with a kernel in three dimensions.

This suits rows of few channels, and rows whose channels lie many cells apart.
"""

import math
from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from skyfacet.transform import _native
from skyfacet.transform._native import MAX_NODES
from skyfacet.transform.rows import RowSet, SubBand

SWAPPED_AXES = [1, 0, 2]
"""(v, u, w): the order of the axes in towers whose rays run along v."""

_TRACK_DOUBLES = 6  # the native record of one row


class PointRows:
    """Rows whose channels are gridded one by one, rather than along their rays.

    Args:
        rows: The geometry of the whole set.
        chosen: [row], which of its rows these are.
        swapped: Whether they go to towers in which u and v are exchanged.

    Attributes:
        size: Doubles that their values take in the unit's store.
        extra_size: The most doubles that sorting them takes, outside the store.
        offset: Where their values are in the store. The unit sets it.
    """

    def __init__(self, rows: RowSet, chosen: NDArray[np.bool_], swapped: bool) -> None:
        self._rows, self.swapped = np.flatnonzero(chosen), swapped
        self._waves, self._bands = rows.waves, rows.sub_bands
        which = slice(None) if len(self._rows) == len(chosen) else self._rows
        self._signs, self._counts = rows.signs[which], rows.counts[which]
        rates = rows.rates[which]
        self._rates = rates.take(SWAPPED_AXES, axis=1) if swapped else rates
        blocks = sum(math.ceil(len(band.waves) / MAX_NODES) for band in self._bands)
        self.track_count = len(self._rows) * blocks
        self.size = 2 * len(self._rows) * len(self._waves)
        self.extra_size = self.size // 2 + _TRACK_DOUBLES * self.track_count
        self.offset = 0

    def survey(self, survey: _native.Survey) -> None:
        survey.add_tracks(self._rates, self._counts, self._waves)

    def join(self, tracks: _native.Tracks, store: NDArray[np.float64]) -> None:
        """Add these rows' samples to the native list of uv tracks that is to be gridded."""
        for band in self._bands:
            for channels, values in self._blocks(band, store):
                counts = np.clip(self._counts - band.channels[channels.start], 0, values.shape[2])
                tracks.add(self._rates, self._signs, counts, band.waves[channels], values)

    def load(
        self,
        band: SubBand,
        visibilities: NDArray[Any],
        weights: NDArray[np.float32],
        store: NDArray[np.float64],
    ) -> None:
        """Copy these rows' weighted visibilities from a whole chunk's arrays into the unit's
        buffer.
        """
        for channels, values in self._blocks(band, store):
            own = weights[:, channels] if weights.shape[1] > 1 else weights
            if visibilities.dtype == np.complex64:
                _native.widen(visibilities[:, channels], own, self._rows, values)
            else:
                own = own[self._rows]
                products = np.where(own > 0, visibilities[self._rows, channels], 0)
                products *= own
                values[:, 0], values[:, 1] = products.real, products.imag

    def copy_degridded_to_chunk(
        self,
        band: SubBand,
        stores: NDArray[np.float64],
        out: NDArray[Any],
        reference: float,
    ) -> None:
        """Copy these rows' degridded values into a chunk's [row, channel]: the adjoint of `load`.

        `stores` has a row for each term k of the model, whose factor is (waves / reference - 1)^k.
        """
        for blocks in zip(*(self._blocks(band, store) for store in stores), strict=True):
            channels, values = blocks[-1]
            for _, term in blocks[-2::-1]:
                values = values * (band.waves[channels] / reference - 1)
                values += term
            if out.dtype == np.complex64:
                _native.narrow(values, self._rows, out[:, channels])
            else:
                out[self._rows, channels] = values[:, 0] + 1j * values[:, 1]

    def _blocks(
        self, band: SubBand, store: NDArray[np.float64]
    ) -> Iterator[tuple[slice, NDArray[np.float64]]]:
        """Yield runs of a sub-band's channels, each with its values as [row, 2, channel]."""
        each = 2 * len(self._rows)
        own = store[self.offset + each * band.channels.start :]
        for first in range(0, len(band.waves), MAX_NODES):
            stop = min(first + MAX_NODES, len(band.waves))
            yield slice(first, stop), own[each * first : each * stop].reshape(each // 2, 2, -1)
