"""Correlations, flags and weights reduced to Stokes I, a cache-sized piece at a time."""

from collections.abc import Iterator

import numpy as np
from numpy.typing import DTypeLike, NDArray

from skyfacet.formats.ms.description import Window
from skyfacet.formats.ms.tables import Rows, Table, filled, read_rows, select

_PIECE_SAMPLES = 2**16
_ALL = slice(None)


def read_stokes_i(
    main: Table, column: str, window: Window, rows: Rows, channels: slice = _ALL
) -> tuple[NDArray[np.complex64], NDArray[np.float32]]:
    """Visibilities and weights [row, channel]. Both are 0 wherever a sample is unusable."""
    shape = len(rows), len(window.frequencies[channels])
    visibilities, weights = np.empty(shape, np.complex64), np.empty(shape, np.float32)
    view = select(main, rows)
    excluded = excluded_rows(main, rows)
    has_spectrum = filled(view, "WEIGHT_SPECTRUM")
    cells = _Cells(view, window, channels)
    first, second = window.hands
    for piece in _pieces(has_spectrum, max(1, _PIECE_SAMPLES // shape[1])):
        stokes, weight = visibilities[piece], weights[piece]
        parts = stokes.view(np.float32)
        data = cells.read(column, piece, np.complex64)
        with np.errstate(invalid="ignore", over="ignore"):
            np.add(data[..., first], data[..., second], out=stokes)
            parts *= 0.5
        if has_spectrum[piece.start]:
            given = cells.read("WEIGHT_SPECTRUM", piece, np.float32)
        else:
            given = view.getcol("WEIGHT", piece.start, len(weight))[:, None]
        if not given.max() < np.inf:
            given[~np.isfinite(given)] = 0
        weight[:] = np.minimum(given[..., first], given[..., second])
        flags = cells.read("FLAG", piece, np.bool_)
        unusable = weight <= 0
        unusable[excluded[piece]] = True
        if flags.any():
            unusable |= flags[..., first] | flags[..., second]
        if not np.isfinite(parts).all():
            unusable |= ~np.isfinite(stokes)
        stokes[unusable] = weight[unusable] = 0
    return visibilities, weights


def excluded_rows(main: Table, rows: Rows) -> NDArray[np.bool_]:
    """Flagged rows and autocorrelations."""
    first, second = read_rows(main, "ANTENNA1", rows), read_rows(main, "ANTENNA2", rows)
    return read_rows(main, "FLAG_ROW", rows) | (first == second)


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

    def read(self, column: str, rows: slice, dtype: DTypeLike) -> NDArray:
        channels, count = self._channels, rows.stop - rows.start
        all_channels, correlations = self._window.cell_shape
        cells = np.empty((count, len(channels), correlations), dtype)
        if len(channels) == all_channels:
            self._view.getcolnp(column, cells, rows.start, count)
        else:
            corners = [channels[0], 0], [channels[-1], correlations - 1]
            self._view.getcolslicenp(column, cells, *corners, [], rows.start, count)
        return cells
