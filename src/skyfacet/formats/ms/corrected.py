"""Corrected or residual visibilities as a new column, with the weights and flags that suit them.

A Measurement Set has one set of weights and flags for all its data columns, and other programs will
use them with the corrected data. So they are replaced too, in the same atomic step:

    corrected = data / (g_p conj(g_q))        in every correlation
    weight    = original weight * |g_p g_q|^2
    flag      = flag, or either antenna has no good gain, or the sample is an outlier

The first export renames the original weights and flags, and never changes them again. Every export
starts from those weights, and takes back the flags that the last one added, so none is cumulative.
"""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.data.sky import Stokes
from skyfacet.errors import BadInputError
from skyfacet.formats.archive import Rows
from skyfacet.formats.correlations import SpectralSetup, empty_samples
from skyfacet.formats.ms.model import Predicted, RowSorter, TargetMeasurementSet
from skyfacet.formats.ms.originals import (
    CORRECTED_FROM,
    GAIN_FLAG,
    ORIGINAL_FLAG,
    ORIGINAL_WEIGHTS,
    is_corrected,
    weight_columns,
)
from skyfacet.formats.ms.stokes import CellReader, read_labels
from skyfacet.formats.ms.swap import (
    Draft,
    check_swap,
    is_temporary,
    open_for_swap,
    replacing_columns,
)
from skyfacet.formats.ms.tables import Table, data_columns, filled, select

_WEIGHTS = "WEIGHT_SPECTRUM"

Corrections = Callable[[Sampling], NDArray[np.complex64]]
"""A function that gives 1 / (g_p conj(g_q)) as [row, channel], or 0 where there is no good gain."""


@dataclass(frozen=True)
class Correction:
    """What is to be written to a Measurement Set.

    Attributes:
        column: The name of the new column.
        ingested: A chunk that was ingested from the set, with some weight. It shows which field
            and which data column the gains belong to.
        stokes: The Stokes parameter of that chunk.
        gains: The corrections, or None if a model is only to be subtracted.
        peeling: Gives the [row, channel] visibilities to add to the parallel hands, which take
            away the errors of sources that have gains of their own.
        scale_weights: Whether the weights follow the gains' amplitudes.
        subtract: Whether predicted visibilities are subtracted, or only mark the outliers.
    """

    column: str
    ingested: Chunk
    stokes: Stokes = "I"
    gains: Corrections | None = None
    peeling: Callable[[Sampling], NDArray[np.complex64]] | None = None
    scale_weights: bool = True
    subtract: bool = True


@dataclass
class CorrectionReport:
    """Which column was corrected, and how many of its samples were newly flagged."""

    source: str
    usable: int = 0  # samples that were not flagged before, counting each correlation
    flagged: int = 0  # of those


def check_correction(path: str | Path, correction: Correction, with_gains: bool) -> None:
    """Raise, before any work is done, if this cannot be written to the Measurement Set."""
    with open_for_swap(Path(path)) as main:
        target = TargetMeasurementSet(main, correction.column)
        _source_column(main, target, correction, with_gains)
        check_swap(main, *_swap(main, target, correction.column, with_gains))


def write_corrected_column(
    path: str | Path, correction: Correction, predicted: Iterable[Predicted] | None = None
) -> CorrectionReport:
    """Write corrected visibilities to a Measurement Set, less the `predicted` ones if given.

    A sample that is predicted as NaN is an outlier, and is flagged like one that has no gain.

    Rows of other fields keep what the column had, or else get a copy of their data. If this fails
    or is interrupted, the data, weights and flags all stay as they were.
    """
    with open_for_swap(Path(path)) as main:
        target = TargetMeasurementSet(main, correction.column)
        source = _source_column(main, target, correction, bool(correction.gains))
        swap = _swap(main, target, correction.column, bool(correction.gains))
        with replacing_columns(main, *swap) as draft:
            slabs = RowSorter(main, draft.scratch, target.most_channels)
            for sampling, visibilities in predicted or ():
                target.check_numbers(sampling.rows)
                slabs.add(sampling, visibilities)
            writer = _Writer(main, target, correction, source, draft)
            for span in slabs.spans:
                writer.fill(span, None if predicted is None else slabs.take(span))
        return writer.report


def _swap(
    main: Table, target: TargetMeasurementSet, column: str, with_gains: bool
) -> tuple[dict[str, str | None], int]:
    """Return the columns that are replaced, with their kept names, and the room that it takes."""
    columns: dict[str, str | None] = {column: None}
    if not with_gains:
        return columns, target.room()
    first = GAIN_FLAG not in main.colnames()
    originals = {_WEIGHTS: ORIGINAL_WEIGHTS, "FLAG": ORIGINAL_FLAG, GAIN_FLAG: None}
    columns |= {name: kept if first else None for name, kept in originals.items()}
    return columns, target.room(8 + 4 + 2 / 8)


def _source_column(
    main: Table, target: TargetMeasurementSet, correction: Correction, with_gains: bool
) -> str:
    """Find the column that was ingested, by comparing the samples of one chunk with each."""
    chunk, name = correction.ingested, main.name()
    target.check(chunk.sampling)
    columns = sorted(
        data_columns(main), key=lambda each: (each != "DATA", each == correction.column)
    )
    found = (c for c in columns if not is_temporary(c) and _holds(main, target, c, correction))
    if (source := next(found, None)) is None:
        raise BadInputError(
            f"No column of {name} holds the visibilities that were ingested: "
            "ingest it again under a new name, and calibrate that."
        )
    if source == correction.column:
        raise BadInputError(
            f"{source} of {name} is the column that was ingested, and would be lost: "
            "name another with --to-column."
        )
    if with_gains and is_corrected(main, source):
        original = main.getcolkeywords(source)[CORRECTED_FROM]
        raise BadInputError(
            f"{source} of {name} has been corrected already, and its weights would be scaled "
            f"twice: calibrate {original} instead."
        )
    return source


def _holds(main: Table, target: TargetMeasurementSet, column: str, correction: Correction) -> bool:
    """Return whether a column has the visibilities of the chunk, wherever that has any weight."""
    chunk, sampling = correction.ingested, correction.ingested.sampling
    order = np.argsort(sampling.rows)
    rows = sampling.rows[order]
    if not filled(select(main, rows), column).all():
        return False
    setup = target.setup_of(int(rows[0]))
    channels = slice(sampling.first_channel, sampling.first_channel + sampling.shape[1])
    cells = CellReader(main, rows, setup, channels, {})
    data = cells.read(column, slice(0, len(rows)), np.complex64)
    values, weights = empty_samples(*sampling.shape)
    unflagged = (
        np.ones(data.shape, np.float32),
        np.zeros(data.shape, bool),
        np.zeros(len(rows), bool),
    )
    setup.hands(correction.stokes).reduce(data, *unflagged, (values, weights))
    return bool(((values == chunk.visibilities[order]) | (chunk.weights[order] == 0)).all())


class _Writer:
    """A writer of the draft columns, a batch of rows at a time."""

    def __init__(
        self,
        main: Table,
        target: TargetMeasurementSet,
        correction: Correction,
        source: str,
        draft: Draft,
    ) -> None:
        self.report = CorrectionReport(source)
        self._main, self._target, self._correction, self._draft = main, target, correction, draft
        self._originals = weight_columns(main, source)
        kinds = {_WEIGHTS: "float", "FLAG": "boolean", GAIN_FLAG: "boolean"}
        for name in draft.names:
            target.add_column(draft, name, kinds.get(name, "complex"))
        keywords = main.getcolkeywords(source)
        if correction.gains:
            keywords[CORRECTED_FROM] = source
        draft.table.putcolkeywords(draft.names[correction.column], keywords)

    def fill(self, span: range, predicted: Iterable[Predicted] | None) -> None:
        for batch in self._target.batches(span, predicted):
            view, setup = select(self._main, batch.rows), batch.setup
            cells = {} if batch.ours.all() else self._present_cells(view, setup)
            if batch.ours.any():
                model = None if batch.model is None else batch.model[batch.ours, :, None]
                outliers = False if model is None else np.isnan(model)
                own = self._corrected(batch.rows[batch.ours], setup, outliers)
                if model is not None and self._correction.subtract:
                    own[self._correction.column][..., _parallel_hands(setup)] -= np.nan_to_num(
                        model
                    )
                for name in cells:
                    cells[name][batch.ours] = own[name]
                cells = cells or own
            for name, values in cells.items():
                self._draft.put(name, batch.rows, values)

    def _present_cells(self, view: Table, setup: SpectralSetup) -> dict[str, NDArray]:
        """Read what the columns hold now, which rows of other fields keep."""
        shape, column = (view.nrows(), *setup.cell_shape), self._correction.column
        cells = {column: _read(view, [column, self.report.source], np.zeros(shape, np.complex64))}
        if self._correction.gains:
            cells[_WEIGHTS] = _read_weights(view, _WEIGHTS, shape)
            for name in ("FLAG", GAIN_FLAG):
                cells[name] = _read(view, [name], np.zeros(shape, bool))
        return cells

    def _corrected(
        self, rows: Rows, setup: SpectralSetup, outliers: NDArray[np.bool_] | bool
    ) -> dict[str, NDArray]:
        """Compute the new cells of some rows of the field, as [row, channel, correlation]."""
        view, correction = select(self._main, rows), self._correction
        data = view.getcol(self.report.source).astype(np.complex64, copy=False)
        if correction.gains is None:
            return {correction.column: data}
        labels, frequencies = read_labels(self._main, rows), np.array(setup.window.frequencies)
        uvw = np.nan_to_num(self._target.frame.uvw(view.getcol("UVW")))
        where = 0, setup.window.number, labels["time"], labels["antennas"]
        sampling = Sampling(uvw, frequencies, rows, *where)
        factors = correction.gains(sampling)[..., None]
        lacking = factors == 0
        factors = np.where(lacking, 1, factors)
        weights = _read_weights(view, self._originals.spectrum, data.shape)
        flags = view.getcol("FLAG") & ~_read(view, [GAIN_FLAG], np.zeros(data.shape, bool))
        added = (lacking | outliers) & ~flags
        with np.errstate(invalid="ignore", over="ignore"):  # a flagged sample need not be finite
            data *= factors
            if correction.scale_weights:
                weights /= factors.real**2 + factors.imag**2
        if correction.peeling:
            data[..., _parallel_hands(setup)] += correction.peeling(sampling)[..., None]
        counted = ~labels["excluded"]
        self.report.usable += int(np.count_nonzero(~flags[counted]))
        self.report.flagged += int(np.count_nonzero(added[counted]))
        return {correction.column: data, _WEIGHTS: weights, "FLAG": flags | added, GAIN_FLAG: added}


def _parallel_hands(setup: SpectralSetup) -> list[int]:
    return sorted(set(setup.hands("I")[:2]))


def _read(view: Table, columns: Iterable[str], out: NDArray) -> NDArray:
    """Fill each row of `out` from the first of these columns that has a value there."""
    missing = np.ones(len(out), bool)
    for column in columns:
        if len(rows := np.flatnonzero(missing & filled(view, column))):
            out[rows] = (view if len(rows) == len(out) else select(view, rows)).getcol(column)
            missing[rows] = False
    return out


def _read_weights(view: Table, spectrum: str, shape: tuple[int, ...]) -> NDArray[np.float32]:
    """Read a weight for each sample: from `spectrum` in the rows that have one, or else WEIGHT."""
    weights = np.zeros(shape, np.float32)
    if len(plain := np.flatnonzero(~filled(view, spectrum) & filled(view, "WEIGHT"))):
        weights[plain] = select(view, plain).getcol("WEIGHT")[:, None]
    return _read(view, [spectrum], weights)
