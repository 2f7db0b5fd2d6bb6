"""Reading an export's cells so that its threads, which must not call casacore, share the work."""

from collections.abc import Callable, Iterable
from functools import partial

import numpy as np
from numpy.typing import NDArray

from skyfacet.formats.archive import Rows
from skyfacet.formats.ms.tables import Table, select
from skyfacet.formats.ms.tiles import find_tiled_columns

LaterCells = Callable[[], NDArray]
"""Gives [row, channel, correlation] cells that are the caller's own. Any one thread may call it."""


class LaterReader:
    """A reader of whole cells of some columns, from their tiles if that is quick."""

    def __init__(self, main: Table, columns: Iterable[str]) -> None:
        self._main, self._tiles = main, find_tiled_columns(main, set(columns))

    def cells(
        self, column: str, rows: Rows, shape: tuple[int, int], read: Callable[[Table], NDArray]
    ) -> LaterCells:
        """Begin to read ascending rows of one shape, or else `read` a view of them at once."""
        tiles = self._tiles.get(column)
        if tiles and tiles.is_quick and tiles.cell_shape == shape:
            tiles.prefetch(range(rows[0], rows[-1] + 1))
            return partial(tiles.read, rows, range(shape[0]))
        return partial(np.asarray, read(select(self._main, rows)))
