"""Going through all the rows of a Measurement Set, in pieces whose cells have one shape."""

from collections.abc import Iterator

import numpy as np

from skyfacet.formats.archive import Rows
from skyfacet.formats.ms.description import read_setup
from skyfacet.formats.ms.tables import Table, read_column, segments

_PIECE_VALUES = 2**21


def pieces(main: Table) -> Iterator[tuple[int, Rows, tuple[int, int, int]]]:
    """Yield all the rows, in pieces that fit in memory, each with its DATA_DESC_ID and shape."""
    shapes: dict[int, tuple[int, int]] = {}
    for span in segments(main):
        descriptions = read_column(main, "DATA_DESC_ID", span)
        for key in set(descriptions.tolist()) - set(shapes):
            shapes[key] = read_setup(main, key).cell_shape
        step = int(np.clip(_PIECE_VALUES // max(a * b for a, b in shapes.values()), 1, 4096))
        for start in range(0, len(span), step):
            near = descriptions[start : start + step]
            for key in np.unique(near).tolist():
                rows = np.flatnonzero(near == key) + span.start + start
                yield key, rows, (len(rows), *shapes[key])


def cell_shapes(main: Table) -> set[tuple[int, int]]:
    """Return each (channels, correlations) that some row has."""
    return {shape[1:] for _, _, shape in pieces(main)}
