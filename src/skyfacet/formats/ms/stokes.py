"""A Measurement Set's cells reduced to Stokes parameters, a cache-sized piece at a time."""

from collections.abc import Iterator, Sequence

import numpy as np
from numpy.typing import DTypeLike, NDArray

from skyfacet.data.sky import Stokes
from skyfacet.formats.archive import LABEL, Rows
from skyfacet.formats.correlations import Samples, Setup, empty_samples
from skyfacet.formats.ms.tables import Table, filled, read_rows

_PIECE_SAMPLES = 2**16


def read_stokes(
    view: Table,
    column: str,
    setup: Setup,
    stokes: Sequence[Stokes],
    excluded: NDArray[np.bool_],
    channels: slice,
) -> list[Samples]:
    """Of each parameter, in all the rows of a view."""
    cells, all_hands = _Cells(view, setup, channels), [setup.hands(each) for each in stokes]
    out = [empty_samples(len(excluded), len(cells.channels)) for _ in stokes]
    has_spectrum = filled(view, "WEIGHT_SPECTRUM")
    for piece in _pieces(has_spectrum, max(1, _PIECE_SAMPLES // len(cells.channels))):
        data = cells.read(column, piece, np.complex64)
        if has_spectrum[piece.start]:
            given = cells.read("WEIGHT_SPECTRUM", piece, np.float32)
        else:
            given = view.getcol("WEIGHT", piece.start, len(data))[:, None]
        flags = cells.read("FLAG", piece, np.bool_)
        for hands, (visibilities, weights) in zip(all_hands, out, strict=True):
            hands.reduce(data, given, flags, excluded[piece], (visibilities[piece], weights[piece]))
    return out


def read_labels(main: Table, rows: Rows) -> NDArray[np.void]:
    labels = np.empty(len(rows), LABEL)
    labels["time"] = read_rows(main, "TIME", rows)
    for end, name in enumerate(("ANTENNA1", "ANTENNA2")):
        labels["antennas"][:, end] = read_rows(main, name, rows)
    return labels


def excluded_rows(main: Table, rows: Rows, labels: NDArray[np.void]) -> NDArray[np.bool_]:
    """Flagged rows and autocorrelations."""
    return read_rows(main, "FLAG_ROW", rows) | np.equal(*labels["antennas"].T)


def _pieces(kinds: NDArray[np.bool_], most_rows: int) -> Iterator[slice]:
    """Short runs of rows, each of one kind."""
    start = 0
    for stop in [*(np.flatnonzero(np.diff(kinds)) + 1).tolist(), len(kinds)]:
        for first in range(start, stop, most_rows):
            yield slice(first, min(first + most_rows, stop))
        start = stop


class _Cells:
    """Reads some channels of a view's array columns."""

    def __init__(self, view: Table, setup: Setup, channels: slice) -> None:
        self._view, self._shape = view, setup.cell_shape
        self.channels = range(self._shape[0])[channels]

    def read(self, column: str, rows: slice, dtype: DTypeLike) -> NDArray:
        channels, count = self.channels, rows.stop - rows.start
        all_channels, correlations = self._shape
        cells = np.empty((count, len(channels), correlations), dtype)
        if len(channels) == all_channels:
            self._view.getcolnp(column, cells, rows.start, count)
        else:
            corners = [channels[0], 0], [channels[-1], correlations - 1]
            self._view.getcolslicenp(column, cells, *corners, [], rows.start, count)
        return cells
