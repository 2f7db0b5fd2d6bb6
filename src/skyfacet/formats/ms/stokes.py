"""A Measurement Set's cells reduced to Stokes parameters, a cache-sized piece at a time."""

from collections.abc import Iterator, Mapping, Sequence
from functools import cached_property

import numpy as np
from numpy.typing import DTypeLike, NDArray

from skyfacet.formats.archive import LABEL, Rows
from skyfacet.formats.correlations import Samples, SpectralSetup, empty_samples
from skyfacet.formats.ms.tables import (
    Table,
    filled,
    read_array,
    read_rows,
    select,
    weights_of_sigmas,
)
from skyfacet.formats.ms.tiles import TiledColumn
from skyfacet.formats.ms.unpacked import UnpackedCells

_PIECE_SAMPLES = 2**15


class CellReader:
    """A reader of some channels of some rows, from any of a table's array columns."""

    def __init__(
        self,
        main: Table,
        rows: Rows,
        setup: SpectralSetup,
        channels: slice,
        tiled: Mapping[str, TiledColumn | UnpackedCells],
    ) -> None:
        """Choose the rows and channels. Columns in `tiled` are read from disk without casacore."""
        self.setup = setup
        self.channels = range(setup.cell_shape[0])[channels]
        self._main, self._rows, self._tiled = main, rows, tiled

    @cached_property
    def view(self) -> Table:
        return select(self._main, self._rows)

    def filled(self, column: str) -> NDArray[np.bool_]:
        """Return a mask of the rows that have a value in an optional column."""
        if column in self._tiled:
            return np.ones(len(self._rows), bool)
        return filled(self.view, column)

    def read(self, column: str, piece: slice, dtype: DTypeLike) -> NDArray:
        """Read a slice of the rows of one column, as [row, channel, correlation]."""
        if column in self._tiled:
            return self._tiled[column].read(self._rows[piece], self.channels)
        channels, count = self.channels, piece.stop - piece.start
        all_channels, correlations = self.setup.cell_shape
        cells = np.empty((count, len(channels), correlations), dtype)
        try:
            if len(channels) == all_channels:
                self.view.getcolnp(column, cells, piece.start, count)
            else:
                corners = [channels[0], 0], [channels[-1], correlations - 1]
                self.view.getcolslicenp(column, cells, *corners, [], piece.start, count)
        except RuntimeError:  # the column may give only single cells
            whole = read_array(self.view, column, range(piece.start, piece.stop))
            if whole.shape[1:] != self.setup.cell_shape:
                raise
            cells[:] = whole[:, channels.start : channels.stop]
        return cells


def read_stokes(
    cells: CellReader,
    column: str,
    stokes: Sequence[str],
    excluded: NDArray[np.bool_],
    weights_from: str = "WEIGHT",
) -> list[Samples]:
    """Read a data column, and form the visibilities and weights of each Stokes parameter.

    The `excluded` rows get no weight. If `weights_from` is SIGMA, a weight is 1 / sigma^2.
    """
    all_hands = [cells.setup.hands(each) for each in stokes]
    out = [empty_samples(len(excluded), len(cells.channels)) for _ in stokes]
    spectrum = f"{weights_from}_SPECTRUM"
    has_spectrum = cells.filled(spectrum)
    for piece in _uniform_slices(has_spectrum, max(1, _PIECE_SAMPLES // len(cells.channels))):
        data = cells.read(column, piece, np.complex64)
        if has_spectrum[piece.start]:
            given = cells.read(spectrum, piece, np.float32)
        else:
            given = read_array(cells.view, weights_from, range(piece.start, piece.stop))[:, None]
        if weights_from == "SIGMA":
            given = weights_of_sigmas(given)
        flags = cells.read("FLAG", piece, np.bool_)
        for hands, (visibilities, weights) in zip(all_hands, out, strict=True):
            hands.reduce(data, given, flags, excluded[piece], (visibilities[piece], weights[piece]))
    return out


def read_labels(main: Table, rows: Rows, clock_offset: float = 0.0) -> NDArray[np.void]:
    """Read `LABEL` records, with so many seconds taken from each time."""
    labels = np.empty(len(rows), LABEL)
    labels["time"] = read_rows(main, "TIME", rows) - clock_offset
    for end, name in enumerate(("ANTENNA1", "ANTENNA2")):
        labels["antennas"][:, end] = read_rows(main, name, rows)
    labels["excluded"] = read_rows(main, "FLAG_ROW", rows) | np.equal(*labels["antennas"].T)
    return labels


def _uniform_slices(kinds: NDArray[np.bool_], most_rows: int) -> Iterator[slice]:
    """Yield slices of at most `most_rows` rows, within each of which `kinds` is constant."""
    start = 0
    for stop in [*(np.flatnonzero(np.diff(kinds)) + 1).tolist(), len(kinds)]:
        for first in range(start, stop, most_rows):
            yield slice(first, min(first + most_rows, stop))
        start = stop
