"""Correlations, flags and weights reduced to Stokes I, a cache-sized piece at a time."""

from collections.abc import Iterator

import numpy as np
from numpy.typing import DTypeLike, NDArray

from skyfacet.formats.ms.description import Window
from skyfacet.formats.ms.tables import Rows, Table, filled, select

_PIECE_SAMPLES = 2**16


def read_stokes_i(
    main: Table, column: str, window: Window, rows: Rows, channels: slice
) -> tuple[NDArray[np.complex64], NDArray[np.float32]]:
    """Visibilities and weights [row, channel]. Both are 0 wherever a sample is unusable."""
    shape = len(rows), len(window.frequencies[channels])
    visibilities, weights = np.empty(shape, np.complex64), np.empty(shape, np.float32)
    view = select(main, rows)
    excluded = excluded_rows(view)
    has_spectrum = filled(view, "WEIGHT_SPECTRUM")
    cells = _Cells(view, window, channels)
    for piece in _pieces(has_spectrum, max(1, _PIECE_SAMPLES // shape[1])):
        stokes, weight = visibilities[piece], weights[piece]
        with np.errstate(invalid="ignore", over="ignore"):
            np.add(*cells.hands(column, piece, np.complex64), out=stokes)
            parts = stokes.view(np.float32)
            parts *= 0.5
        if has_spectrum[piece.start]:
            _lesser_weight(*cells.hands("WEIGHT_SPECTRUM", piece, np.float32), out=weight)
        else:
            of_rows = view.getcol("WEIGHT", piece.start, len(weight))
            weight[:] = _lesser_weight(*(of_rows[:, [hand]] for hand in window.hands))
        unusable = np.logical_or(*cells.hands("FLAG", piece, np.bool_))
        unusable |= weight == 0
        unusable[excluded[piece]] = True
        if not np.isfinite(parts).all():
            unusable |= ~np.isfinite(stokes)
        np.putmask(stokes, unusable, 0)
        np.putmask(weight, unusable, 0)
    return visibilities, weights


def excluded_rows(view: Table) -> NDArray[np.bool_]:
    """Flagged rows and autocorrelations."""
    return view.getcol("FLAG_ROW") | (view.getcol("ANTENNA1") == view.getcol("ANTENNA2"))


def _lesser_weight(first: NDArray, second: NDArray, out: NDArray | None = None) -> NDArray:
    lesser = np.minimum(first, second, out=out)
    np.putmask(lesser, ~((lesser > 0) & (np.maximum(first, second) < np.inf)), 0)
    return lesser


def _pieces(kinds: NDArray[np.bool_], most_rows: int) -> Iterator[slice]:
    """Short runs of rows, each of one kind."""
    start = 0
    for stop in [*(np.flatnonzero(np.diff(kinds)) + 1).tolist(), len(kinds)]:
        for first in range(start, stop, most_rows):
            yield slice(first, min(first + most_rows, stop))
        start = stop


class _Cells:
    """Reads some channels of a view's array columns."""

    def __init__(self, view: Table, window: Window, channels: slice) -> None:
        self._view, self._window = view, window
        self._channels = range(len(window.frequencies))[channels]

    def hands(self, column: str, rows: slice, dtype: DTypeLike) -> tuple[NDArray, NDArray]:
        channels, count = self._channels, rows.stop - rows.start
        all_channels, correlations = self._window.cell_shape
        cells = np.empty((count, len(channels), correlations), dtype)
        if len(channels) == all_channels:
            self._view.getcolnp(column, cells, rows.start, count)
        else:
            corners = [channels[0], 0], [channels[-1], correlations - 1]
            self._view.getcolslicenp(column, cells, *corners, [], rows.start, count)
        first, second = self._window.hands
        return cells[..., first], cells[..., second]
