"""Corrected or residual visibilities as a new column, with the weights and flags that suit them.

A Measurement Set has one set of weights and flags for all its data columns, and other programs will
use them with the corrected data. So they are replaced too, in the same atomic step:

    corrected = data / (g_p conj(g_q))        in every correlation
    weight    = original weight * |g_p g_q|^2
    flag      = flag, or either antenna has no good gain, or the sample is an outlier

The first export keeps the original weights and flags. Later ones start from those weights, and take
back the flags that the last one added, so none is cumulative. Weights or flags that another program
has written meanwhile become the new originals. A residual without gains puts the originals back.
"""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from typing import NamedTuple

import numpy as np
import xxhash
from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.data.sky import Stokes
from skyfacet.errors import BadInputError
from skyfacet.formats.archive import Rows
from skyfacet.formats.correlations import CorrelationPair, SpectralSetup, empty_samples
from skyfacet.formats.ms.model import (
    UNKNOWN_ORIGIN,
    Origin,
    Predicted,
    RowSorter,
    TargetMeasurementSet,
)
from skyfacet.formats.ms.originals import (
    GAIN_FLAG,
    ORIGINAL_WEIGHTS,
    PREVIOUS_FLAG,
    ROW_CHECKSUM,
    WEIGHTS,
    DataColumn,
    WeightColumns,
    corrected_columns,
    joint_originals,
    kept_flags,
    kept_name,
    read_cells,
    read_weights,
    record_weights,
    row_checksums,
    weight_columns,
)
from skyfacet.formats.ms.stokes import CellReader, read_labels
from skyfacet.formats.ms.swap import (
    Columns,
    Draft,
    check_swap,
    is_temporary,
    numbered,
    open_for_swap,
    replacing_columns,
    scratch_folder,
)
from skyfacet.formats.ms.tables import Table, data_columns, filled, select
from skyfacet.formats.output import reporting_write_errors

Corrections = Callable[[Sampling], NDArray[np.complex64]]
"""A function that gives 1 / (g_p conj(g_q)) as [row, channel], or 0 where there is no good gain."""


@dataclass(frozen=True)
class Correction:
    """What is to be written to one field of a Measurement Set.

    Attributes:
        column: The name of the new column.
        ingested: A chunk that was ingested from the set, with some weight. It shows which field
            the gains belong to.
        stokes: The Stokes parameter of that chunk.
        gains: The corrections, or None if a model is only to be subtracted.
        peeling: Gives the [row, channel] visibilities to add to that parameter, which take
            away the errors of sources that have gains of their own.
        scale_weights: Whether the weights follow the gains' amplitudes.
        subtract: Whether predicted visibilities are subtracted, or only mark the outliers.
        origin: What the ingest recorded of the set.
        chunks: Gives all the chunks that were ingested from the set, to be compared with it.
        antennas: The names that were ingested, in the order by which `gains` numbers them.
    """

    column: str
    ingested: Chunk
    stokes: Stokes = "I"
    gains: Corrections | None = None
    peeling: Callable[[Sampling], NDArray[np.complex64]] | None = None
    scale_weights: bool = True
    subtract: bool = True
    origin: Origin = UNKNOWN_ORIGIN
    chunks: Callable[[], Iterable[Chunk]] | None = None
    antennas: tuple[str, ...] = ()


@dataclass
class CorrectionReport:
    """Which column was corrected, and how many of its samples were newly flagged."""

    source: str
    usable: int = 0  # samples that were not flagged before, counting each correlation
    flagged: int = 0  # of those
    kept: str | None = None  # the new name of another program's column that was replaced
    outdated: tuple[str, ...] = ()  # corrected columns whose weights or flags were taken back


class _Field(NamedTuple):
    """A field that has passed every check, and where its data, weights and flags are read."""

    number: int
    target: TargetMeasurementSet
    correction: Correction
    source: str
    originals: WeightColumns
    others: list[str]  # the other columns that hold its corrected data


def gains_of_one(sampling: Sampling) -> NDArray[np.complex64]:
    """Return corrections that change no data, and leave the original weights and flags."""
    return np.ones(sampling.shape, np.complex64)


def check_correction(path: str | Path, correction: Correction, with_gains: bool) -> None:
    """Raise, before any work is done, if this cannot be written to the Measurement Set."""
    with open_for_swap(Path(path)) as main:
        target = TargetMeasurementSet(main, correction.column, correction.origin)
        _check_source(main, target, _possible_sources(main, target, correction)[0], with_gains)
        column = {correction.column: kept_name(main, correction.column)}
        check_swap(main, *_swap(main, target, column, WeightColumns() if with_gains else None))


def write_corrected_column(
    path: str | Path,
    corrections: Correction | Sequence[Correction],
    predicted: Iterable[Predicted] | None = None,
) -> CorrectionReport:
    """Write corrected visibilities to a Measurement Set, less the `predicted` ones if given.

    Several corrections are for one field each, and for the same column. `predicted` covers them
    all. A sample that is predicted as NaN is an outlier, and is flagged like one that has no gain.

    Rows of other fields keep what the column had, or else get a copy of their data. If this fails
    or is interrupted, the data, weights and flags of every field stay as they were.
    """
    corrections = [corrections] if isinstance(corrections, Correction) else corrections
    with open_for_swap(Path(path)) as main:
        fields = [_checked_field(main, each) for each in corrections]
        target, old = fields[0].target, DataColumn(main, corrections[0].column)
        sources = {f.number: (f.source, f.originals) for f in fields if f.correction.gains}
        originals = joint_originals(main, sources) if sources else None
        swap = _swap(main, target, {old.name: old.kept_as}, originals)
        with replacing_columns(main, *swap) as draft:
            slabs = _sorted(main, target, draft.scratch, predicted or ())
            writer = _Writer(main, fields, originals, draft)
            for span in slabs.spans:
                writer.fill(span, None if predicted is None else slabs.take(span))
            pairs = zip(fields, corrections, strict=True)
            old.record(draft, {f.number: f.source if given.gains else None for f, given in pairs})
            if sources:
                flagless = sources.keys() - writer.flagging
                raw = {
                    f.number
                    for f, given in zip(fields, corrections, strict=True)
                    if not given.gains
                }
                record_weights(main, draft, sources, old, writer.unflagged, flagless, raw)
        return replace(writer.report, kept=old.kept_as, outdated=tuple(sorted(writer.outdated)))


def _checked_field(main: Table, correction: Correction) -> _Field:
    target = TargetMeasurementSet(main, correction.column, correction.origin)
    source = _source_column(main, target, correction)
    _check_source(main, target, source, bool(correction.gains))
    assert target.field is not None
    originals, others = weight_columns(main, source, target.field), set[str]()
    if not correction.gains and originals.are_originals:
        correction = replace(correction, gains=gains_of_one)
    for each in data_columns(main):
        others.update(corrected_columns(main, each, target.field))
    others = {name for name in others - {correction.column} if not name.startswith("SKYFACET_")}
    return _Field(target.field, target, correction, source, originals, sorted(others))


def _swap(
    main: Table, target: TargetMeasurementSet, column: Columns, originals: WeightColumns | None
) -> tuple[dict[str, str | None], int]:
    """Return the columns that are replaced, with their kept names, and the room that it takes.

    Weights and flags are replaced if there are `originals`. Those that are read as they stand are
    the user's, and are kept.
    """
    columns = dict(column)
    if originals is None:
        return columns, target.room()
    columns[WEIGHTS] = ORIGINAL_WEIGHTS if originals.spectrum == WEIGHTS else None
    if originals.rewritten:  # those rows have new originals, and the others their old ones
        columns[ORIGINAL_WEIGHTS] = numbered(main, ORIGINAL_WEIGHTS)
    columns |= {PREVIOUS_FLAG: None, "FLAG": kept_flags(originals)}
    room = target.room(8 + 4 + 4 * bool(originals.rewritten) + 3 / 8) + 4 * main.nrows()
    return columns | {GAIN_FLAG: None, ROW_CHECKSUM: None}, room


def _sorted(
    main: Table, target: TargetMeasurementSet, scratch: Path, parts: Iterable[Predicted]
) -> RowSorter:
    slabs = RowSorter(main, scratch, target.most_channels)
    for sampling, visibilities in parts:
        target.check_numbers(sampling.rows)
        slabs.add(sampling, visibilities)
    return slabs


def _check_labels(target: TargetMeasurementSet, correction: Correction, sampling: Sampling) -> None:
    """Raise unless these rows of the set are the ingested ones, in all that selects their gains."""
    target.check(sampling)
    if correction.antennas:
        target.check_antennas(correction.antennas, sampling)


def _possible_sources(
    main: Table, target: TargetMeasurementSet, correction: Correction
) -> list[str]:
    """List the columns that may have been ingested, to judge by one chunk, likeliest first."""
    _check_labels(target, correction, correction.ingested.sampling)
    columns = [each for each in data_columns(main) if not is_temporary(each)]
    if correction.origin.column in columns:
        columns = [correction.origin.column]
    columns.sort(key=lambda each: (each != "DATA", each == correction.column))
    if found := [each for each in columns if _holds(main, target, each, correction)]:
        return found
    raise _changed_error(main, correction)


def _source_column(main: Table, target: TargetMeasurementSet, correction: Correction) -> str:
    """Find the column that was ingested, and confirm it by every sample that had any weight."""
    digests = {each: xxhash.xxh3_128() for each in _possible_sources(main, target, correction)}
    if correction.chunks is None:
        return next(iter(digests))

    def checked(chunk: Chunk) -> Predicted:
        _check_labels(target, correction, chunk.sampling)
        return chunk.sampling, np.where(chunk.weights > 0, chunk.visibilities, np.complex64(0))

    stored = map(checked, correction.chunks())
    check_swap(main, {}, target.room(0))
    with reporting_write_errors(main.name()), scratch_folder(main) as scratch:
        slabs = _sorted(main, target, scratch, stored)
        batches = (each for span in slabs.spans for each in target.batches(span, slabs.take(span)))
        for rows, setup, ours, ingested in (each for each in batches if each.ours.any()):
            assert ingested is not None
            view, ingested = select(main, rows[ours]), ingested[ours]
            for column in list(digests):
                shape = view.nrows(), *setup.cell_shape
                data = read_cells(view, [column], np.zeros(shape, np.complex64))
                digests[column].update(data.data)
                if ((_stokes(data, setup, correction.stokes) != ingested) & (ingested != 0)).any():
                    del digests[column]
            if not digests:
                raise _changed_error(main, correction)
    if len({each.digest() for each in digests.values()}) > 1:
        raise BadInputError(
            f"It is not recorded which of {' and '.join(digests)} of {main.name()} was ingested: "
            "ingest it again under a new name, and calibrate that."
        )
    return next(iter(digests))


def _changed_error(main: Table, correction: Correction) -> BadInputError:
    column, name = correction.origin.column, main.name()
    lacks = f"{column} of {name} does not hold" if column else f"No column of {name} holds"
    return BadInputError(
        f"{lacks} the visibilities that were ingested: "
        "ingest it again under a new name, and calibrate that."
    )


def _check_source(main: Table, target: TargetMeasurementSet, source: str, with_gains: bool) -> None:
    target.protect(source)
    assert target.field is not None
    if with_gains and (original := DataColumn(main, source).corrected.get(target.field)):
        raise BadInputError(
            f"{source} of {main.name()} has been corrected already, and its weights would be "
            f"scaled twice: calibrate {original} instead."
        )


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
    values = _stokes(data, setup, correction.stokes)
    return bool(((values == chunk.visibilities[order]) | (chunk.weights[order] == 0)).all())


def _stokes(data: NDArray, setup: SpectralSetup, stokes: Stokes) -> NDArray[np.complex64]:
    """Form a Stokes parameter as an ingest would if nothing were flagged."""
    values, weights = empty_samples(*data.shape[:2])
    unflagged = np.ones(data.shape, np.float32), np.zeros(data.shape, bool)
    setup.hands(stokes).reduce(data, *unflagged, np.zeros(len(data), bool), (values, weights))
    return values


class _Writer:
    """A writer of the draft columns, a batch of rows at a time.

    Weights and flags are written if there are `originals`, which are those of the fields jointly.
    """

    def __init__(
        self, main: Table, fields: Sequence[_Field], originals: WeightColumns | None, draft: Draft
    ) -> None:
        self.report = CorrectionReport(" and ".join(dict.fromkeys(each.source for each in fields)))
        self.outdated = set[str]()  # the other corrected columns whose weights or flags change
        self.unflagged = dict[int, list[str]]()  # by field, those of them that lose flags
        self.flagging = set[int]()  # the fields in which flags are added
        self._main, self._fields, self._originals, self._draft = main, fields, originals, draft
        _, target, correction, source, *_ = fields[0]
        self._column = correction.column
        kinds = dict.fromkeys((WEIGHTS, ORIGINAL_WEIGHTS), "float")
        kinds |= dict.fromkeys(("FLAG", GAIN_FLAG, PREVIOUS_FLAG), "boolean")
        for name in draft.names:
            if name == ROW_CHECKSUM:
                draft.add(name, "int", [(1, 1)])
            else:
                target.add_column(draft, name, kinds.get(name, "complex"))
        given = main.getcolkeywords(source).items()
        keywords = {key: value for key, value in given if not key.startswith(("SKYFACET_", "_"))}
        draft.table.putcolkeywords(draft.names[correction.column], keywords)

    def fill(self, span: range, predicted: Iterable[Predicted] | None) -> None:
        first, *others = (each.target for each in self._fields)
        for batch in first.batches(span, predicted, *others):
            view, setup = select(self._main, batch.rows), batch.setup
            numbers, parts = view.getcol("FIELD_ID"), []
            for field in self._fields:
                if (ours := numbers == field.number).any():
                    model = None if batch.model is None else batch.model[ours]
                    outliers = False if model is None else np.isnan(model)[..., None]
                    own = self._corrected(field, batch.rows[ours], setup, outliers)
                    if model is not None and field.correction.subtract:
                        _add(own[self._column], -np.nan_to_num(model), setup.hands("I"))
                    parts.append((ours, own))
            cells = self._merged(view, setup, parts)
            for name in self._draft.names:
                self._draft.put(name, batch.rows, cells[name])

    def _merged(
        self, view: Table, setup: SpectralSetup, parts: list[tuple[NDArray, dict[str, NDArray]]]
    ) -> dict[str, NDArray]:
        """Lay each field's new cells, given with a mask of its rows, over the present ones."""
        for ours, own in parts:
            if ours.all() and own.keys() >= self._draft.names.keys():
                return own
        cells = self._present_cells(view, setup)
        for ours, own in parts:
            for name in cells.keys() & own.keys():
                cells[name][ours] = own[name]
        return cells

    def _present_cells(self, view: Table, setup: SpectralSetup) -> dict[str, NDArray]:
        """Read what the columns hold now, which rows of other fields keep."""
        shape, columns = (view.nrows(), *setup.cell_shape), [self._column, self._fields[0].source]
        cells = {self._column: read_cells(view, columns, np.zeros(shape, np.complex64))}
        if self._originals:
            cells[WEIGHTS] = read_weights(view, WEIGHTS, shape)
            if self._originals.rewritten:
                cells[ORIGINAL_WEIGHTS] = read_weights(view, ORIGINAL_WEIGHTS, shape)
            cells[ROW_CHECKSUM] = read_cells(
                view, [ROW_CHECKSUM], np.zeros((shape[0], 1, 1), np.int32)
            )
            cells |= _present_flags(view, self._originals, shape)
        return cells

    def _corrected(
        self, field: _Field, rows: Rows, setup: SpectralSetup, outliers: NDArray[np.bool_] | bool
    ) -> dict[str, NDArray]:
        """Compute the new cells of some rows of a field, as [row, channel, correlation]."""
        view, correction, originals = select(self._main, rows), field.correction, field.originals
        data = view.getcol(field.source).astype(np.complex64, copy=False)
        if correction.gains is None:
            return {correction.column: data}
        labels, frequencies = read_labels(self._main, rows), np.array(setup.window.frequencies)
        uvw = np.nan_to_num(field.target.frame.uvw(view.getcol("UVW")))
        where = 0, setup.window.number, labels["time"], labels["antennas"]
        sampling = Sampling(uvw, frequencies, rows, *where)
        factors = correction.gains(sampling)[..., None]
        lacking = factors == 0
        factors = np.where(lacking, 1, factors)
        weights = read_weights(view, originals.spectrum, data.shape)
        cells = _present_flags(view, originals, data.shape) | {ROW_CHECKSUM: row_checksums(data)}
        if len(new := np.flatnonzero(originals.is_rewritten(rows))):
            weights[new] = select(view, new).getcol(WEIGHTS)
        if ORIGINAL_WEIGHTS in self._draft.names:
            cells[ORIGINAL_WEIGHTS] = weights.copy()
        flags = cells["FLAG"] & ~cells[GAIN_FLAG]
        added = (lacking | outliers) & ~flags
        with np.errstate(invalid="ignore", over="ignore"):  # a flagged sample need not be finite
            data *= factors
            if correction.scale_weights:
                weights /= factors.real**2 + factors.imag**2
        if correction.peeling:
            _add(data, correction.peeling(sampling), setup.hands(correction.stokes))
        counted = ~labels["excluded"]
        self.report.usable += int(np.count_nonzero(~flags[counted]))
        self.report.flagged += int(np.count_nonzero(added[counted]))
        if added[counted].any():
            self.flagging.add(field.number)
        if field.others:
            if (cells["FLAG"] & ~(flags | added))[counted].any():
                self.unflagged[field.number] = field.others
            before = read_weights(view, WEIGHTS, data.shape)
            if field.number in self.unflagged or not np.allclose(before, weights, 1e-6, 0, True):
                self.outdated.update(field.others)
        cells |= {"FLAG": flags | added, GAIN_FLAG: added}
        return cells | {correction.column: data, WEIGHTS: weights}


def _present_flags(
    view: Table, originals: WeightColumns, shape: tuple[int, ...]
) -> dict[str, NDArray]:
    """Read all the flags, and those that are certainly the last export's and nobody else's."""
    stored, own, late = (
        read_cells(view, [name] if name else [], np.zeros(shape, bool))
        for name in ("FLAG", originals.unflag, originals.late)
    )
    return {"FLAG": stored | late, GAIN_FLAG: own & ~late, PREVIOUS_FLAG: stored}


def _add(data: NDArray, values: NDArray, hands: CorrelationPair) -> None:
    """Add [row, channel] values to one Stokes parameter of [row, channel, correlation] data."""
    for hand, sign in {hands.first: 1, hands.second: hands.sign}.items():
        data[..., hand] += sign * hands.factor.conjugate() * values
