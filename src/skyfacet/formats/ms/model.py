"""Predicted chunks put back in row order, as the column MODEL_DATA.

Chunks are first checked and spread over scratch files, one for each slab of rows. The slabs then
fill a column of another name, which becomes MODEL_DATA only when it is whole and durable.
"""

import math
from collections.abc import Iterable, Iterator
from pathlib import Path

import numpy as np
from casacore.tables import makearrcoldesc, maketabdesc
from numpy.typing import NDArray

from skyfacet.chunks import Sampling
from skyfacet.errors import BadInputError
from skyfacet.formats.ms.description import Window, read_window
from skyfacet.formats.ms.swap import open_for_swap, swapping
from skyfacet.formats.ms.tables import (
    Rows,
    Table,
    filled,
    read_column,
    segments,
    select,
    tiled_manager,
)

SLAB_SAMPLES = 2**24
"""What is put in row order at once, at 9 bytes each."""

_SLAB_ROWS = 2**20
_PIECE_SAMPLES = 2**17
_COLUMN = "MODEL_DATA"

Predicted = tuple[Sampling, NDArray[np.complex64]]


def check_model_target(path: str | Path, samplings: Iterable[Sampling] = ()) -> None:
    """Refuse, ahead of a run, a set that cannot be written or does not hold these samples."""
    with open_for_swap(Path(path)) as main:
        target = _Target(main)
        for sampling in samplings:
            target.check(sampling)


def write_model_column(path: str | Path, predicted: Iterable[Predicted]) -> None:
    """Write every predicted chunk of an observation, given in any order.

    Both parallel hands get the prediction and cross hands 0. Rows of other fields keep what
    they had. If this fails or is interrupted, an earlier MODEL_DATA stays as it was.
    """
    with open_for_swap(Path(path)) as main, swapping(main, _COLUMN) as (draft, scratch):
        target = _Target(main)
        slabs = _Slabs(main, scratch, target.most_channels)
        for sampling, visibilities in predicted:
            target.check(sampling)
            slabs.add(sampling, visibilities)
        target.add_column(draft)
        for span in slabs.spans:
            target.fill(draft, span, *slabs.take(span))


class _Slabs:
    """A distribution sort through scratch files, from chunks to runs of whole rows."""

    def __init__(self, main: Table, folder: Path, channels: int) -> None:
        self.spans = segments(main, min(_SLAB_ROWS, max(1, SLAB_SAMPLES // channels)))
        self._starts = np.array([span.start for span in self.spans])
        self._folder, self._channels = folder, channels

    def add(self, sampling: Sampling, visibilities: NDArray[np.complex64]) -> None:
        slabs = np.searchsorted(self._starts, sampling.rows, side="right") - 1
        for slab in np.unique(slabs):
            span, inside = self.spans[slab], slabs == slab
            with (self._folder / str(span.start)).open("ab") as file:
                np.save(file, np.append(sampling.rows[inside] - span.start, sampling.first_channel))
                np.save(file, visibilities[inside])

    def take(self, span: range) -> tuple[NDArray[np.complex64], NDArray[np.bool_]]:
        """The slab's values [row, channel], and which of them were given."""
        values = np.zeros((len(span), self._channels), np.complex64)
        given = np.zeros(values.shape, bool)
        path = self._folder / str(span.start)
        path.touch()
        with path.open("rb") as file:
            while file.peek(1):
                places, part = np.load(file), np.load(file)
                where = places[:-1], slice(places[-1], places[-1] + part.shape[1])
                values[where], given[where] = part, True
        path.unlink()
        return values, given


class _Target:
    """The Measurement Set that takes the model. The samples' rows say which field is meant."""

    def __init__(self, main: Table) -> None:
        if main.partnames() != [main.name()]:
            raise BadInputError(
                f"{main.name()} only refers to other Measurement Sets: write to a deep copy of it."
            )
        self._main = main
        used = (np.unique(read_column(main, "DATA_DESC_ID", span)) for span in segments(main))
        self._windows = {key: read_window(main, key) for key in set(np.hstack([*used]).tolist())}
        self._field: int | None = None
        self.most_channels = max(window.cell_shape[0] for window in self._windows.values())

    def check(self, sampling: Sampling) -> None:
        if sampling.rows.min() < 0 or sampling.rows.max() >= self._main.nrows():
            raise self._mismatch("has fewer rows than")
        view = select(self._main, sampling.rows)
        uvw, fields = view.getcol("UVW"), view.getcol("FIELD_ID")
        descriptions = np.unique(view.getcol("DATA_DESC_ID"))
        if self._field is None:
            self._field = int(fields[0])
        if (fields != self._field).any() or not np.array_equal(uvw, sampling.uvw):
            raise self._mismatch("has other rows or uvw coordinates than")
        channels = slice(sampling.first_channel, sampling.first_channel + sampling.shape[1])
        for key in descriptions.tolist():
            if not np.array_equal(self._windows[key].frequencies[channels], sampling.frequencies):
                raise self._mismatch("has other frequencies than")

    def add_column(self, name: str) -> None:
        if self._field is None:
            raise self._mismatch("has more samples than were predicted for")
        shapes = {window.cell_shape for window in self._windows.values()}
        fixed = list(max(shapes)) if len(shapes) == 1 else []
        column = makearrcoldesc(name, 0j, ndim=2, shape=fixed, valuetype="complex")
        self._main.addcols(maketabdesc(column), tiled_manager(name, max(shapes)))

    def fill(
        self, draft: str, span: range, values: NDArray[np.complex64], given: NDArray[np.bool_]
    ) -> None:
        descriptions = read_column(self._main, "DATA_DESC_ID", span)
        ours = read_column(self._main, "FIELD_ID", span) == self._field
        located = np.isfinite(read_column(self._main, "UVW", span)).all(axis=1)
        for window, rows in self._pieces(descriptions):
            channels = window.cell_shape[0]
            if not given[rows[(ours & located)[rows]], :channels].all():
                raise self._mismatch("has more samples than were predicted for")
            cells = np.zeros((len(rows), *window.cell_shape), np.complex64)
            if ours[rows].any():
                first, second = window.hands
                cells[..., first] = cells[..., second] = values[rows, :channels]
            view = select(self._main, rows + span.start)
            kept = np.flatnonzero(~ours[rows])
            if len(kept) and len(kept := kept[filled(view, _COLUMN)[kept]]):
                cells[kept] = select(view, kept).getcol(_COLUMN)
            view.putcol(draft, cells)

    def _pieces(self, descriptions: NDArray[np.int32]) -> Iterator[tuple[Window, Rows]]:
        """Rows of one shape, nearly in order: casacore is slow to shape cells out of order."""
        step = min(4096, math.ceil(_PIECE_SAMPLES / self.most_channels))
        for start in range(0, len(descriptions), step):
            near = descriptions[start : start + step]
            for key in np.unique(near).tolist():
                yield self._windows[key], np.flatnonzero(near == key) + start

    def _mismatch(self, difference: str) -> BadInputError:
        return BadInputError(
            f"{self._main.name()} {difference} the observation: "
            "give the Measurement Set that it was ingested from."
        )
