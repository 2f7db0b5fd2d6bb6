"""Computing the corrected or residual visibilities of a Measurement Set, for an export.

    corrected = data / (g_p conj(g_q))        in every correlation

A sample is NaN if either antenna has no good gain, or if it is an outlier. The data are read from
the set itself, once they have been shown to be those that were ingested. If an H5parm was applied
at the ingest, it is applied again first.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from itertools import chain
from operator import call
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np
import xxhash
from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.data.sky import Stokes
from skyfacet.errors import BadInputError
from skyfacet.formats.archive import Rows
from skyfacet.formats.correlations import (
    CorrelationPair,
    SpectralSetup,
    corrected_stokes,
    empty_samples,
)
from skyfacet.formats.ms.background import map_ahead, thread_count
from skyfacet.formats.ms.later_cells import LaterCells, LaterReader
from skyfacet.formats.ms.model import (
    UNKNOWN_ORIGIN,
    Origin,
    Predicted,
    RowBatch,
    TargetMeasurementSet,
)
from skyfacet.formats.ms.row_sorter import Slab, slab_spans
from skyfacet.formats.ms.stokes import CellReader, read_labels
from skyfacet.formats.ms.swap import is_temporary, open_to_read
from skyfacet.formats.ms.tables import (
    BLANK,
    Table,
    data_columns,
    filled,
    read_array,
    read_cells,
    read_rows,
    select,
)
from skyfacet.formats.ms.tiles import find_tiled_columns

if TYPE_CHECKING:
    from skyfacet.formats.ms.applied import AppliedGains

_ROUNDING = 1e-6  # of a sample's correlations, since an ingest applies an H5parm in other steps

Corrections = Callable[[Sampling], NDArray[np.complexfloating]]
"""A function that gives 1 / (g_p conj(g_q)) as [row, channel], or 0 where there is no good gain."""


@dataclass(frozen=True)
class Correction:
    """What is to be written to one field of a Measurement Set.

    Attributes:
        column: The name of the new column, unless a new set is written.
        ingested: A chunk that was ingested from the set, with some weight. It shows which field
            the gains belong to.
        stokes: The Stokes parameter of that chunk.
        gains: The corrections, or None if a model is only to be subtracted.
        peeling: Gives the [row, channel] visibilities to add to that parameter, which take
            away the errors of sources that have gains of their own. If they and the `gains` have
            double precision, only the result is rounded.
        subtract: Whether predicted visibilities are subtracted, or only mark the outliers.
        origin: What the ingest recorded of the set.
        chunks: Gives all the chunks that were ingested from the set, to be compared with it.
        antennas: The names that were ingested, in the order by which `gains` numbers them.
    """

    column: str
    ingested: Chunk
    stokes: Stokes = "I"
    gains: Corrections | None = None
    peeling: Callable[[Sampling], NDArray[np.complexfloating]] | None = None
    subtract: bool = True
    origin: Origin = UNKNOWN_ORIGIN
    chunks: Callable[[], Iterable[Chunk]] | None = None
    antennas: tuple[str, ...] = ()


@dataclass
class CorrectionReport:
    """Which column was corrected, and how many of its samples have no corrected value."""

    source: str
    usable: int = 0  # samples that were not flagged before, counting each correlation
    blanked: int = 0  # those of them that are NaN, as outliers or for lack of a gain
    kept: str | None = None  # the new name of another program's column that was replaced
    flag_version: str | None = None  # the name under which the earlier flags were saved
    ingest_scaled_weights: bool = False  # so the set's own weights do not suit the corrected data


class CorrectedRows(NamedTuple):
    """Some rows of one field, whose cells have one shape."""

    rows: Rows
    data: NDArray[np.complex64]  # [row, channel, correlation]
    blanked: NDArray[np.bool_]  # [row, channel], where the data were made NaN
    weight_scales: NDArray[np.floating]  # |g_p g_q|^2, or 1 without a gain; broadcasts to `data`
    ingest_scales: NDArray[np.floating]  # the part of those that the run's own weights have
    from_sigma: bool  # whether SIGMA describes the data that were corrected, or else WEIGHT


class CorrectedBatch(NamedTuple):
    """Neighbouring rows whose cells have one shape, and each corrected field's part of them."""

    rows: Rows
    shape: tuple[int, int, int]
    parts: list[CorrectedRows]


class _Field(NamedTuple):
    """A field that has passed every check, and the column that was ingested from it."""

    target: TargetMeasurementSet
    correction: Correction
    source: str
    applied: "AppliedGains | None"


class _Uncorrected(NamedTuple):
    """What the correction of some rows of one field takes from casacore and from the gains."""

    field: _Field
    rows: Rows
    setup: SpectralSetup
    data: LaterCells
    flags: LaterCells
    excluded: NDArray[np.bool_]  # [row]
    gains: NDArray[np.complexfloating]  # [row, channel]
    applied: NDArray[np.complex128] | None  # the ingest's factors, for each correlation too
    peeled: NDArray[np.complexfloating] | None
    model: NDArray[np.complex64] | None


class Corrector:
    """The corrected visibilities of some fields of a set, a batch of rows at a time.

    Attributes:
        fields: Their numbers.
        sources: The column that each was ingested from, by its number.
        target: The set, as matched to the first of them.
        source: The column that the first was ingested from.
        report: The counts of the batches so far.
    """

    def __init__(
        self,
        main: Table,
        corrections: Correction | Sequence[Correction],
        column: str | None,
        scratch: Path,
    ) -> None:
        """Check each field against all that was ingested. `column` is to be replaced, if any is."""
        self._main, self._fields = main, list[_Field]()
        for each in [corrections] if isinstance(corrections, Correction) else corrections:
            target = TargetMeasurementSet(main, column, each.origin)
            source = _source_column(main, target, each, scratch)
            target.protect(source)
            self._fields.append(_Field(target, each, source, _applied(main, target, each)))
        self.fields = np.array([each.target.field for each in self._fields])
        self.sources = {each.target.field: each.source for each in self._fields}
        self.target, _, self.source, _ = self._fields[0]
        self.report = CorrectionReport(" and ".join(dict.fromkeys(f.source for f in self._fields)))
        self._reader = LaterReader(main, [*self.sources.values(), "FLAG"])
        origins = (each.correction.origin for each in self._fields)
        self.report.ingest_scaled_weights = any(each.scaled_weights for each in origins)

    def batches(
        self, predicted: Iterable[Predicted] | None, scratch: Path
    ) -> Iterator[CorrectedBatch]:
        """Yield all of the set's rows, nearly in order. A NaN in `predicted` marks an outlier."""
        batches = self._uncorrected(predicted, scratch)
        for batch, counts in map_ahead(_corrected_batch, batches, thread_count()):
            self.report.usable += sum(usable for usable, _ in counts)
            self.report.blanked += sum(blanked for _, blanked in counts)
            yield batch

    def _uncorrected(
        self, predicted: Iterable[Predicted] | None, scratch: Path
    ) -> Iterator[tuple[RowBatch, list[_Uncorrected]]]:
        spans = slab_spans(self._main, self.target.most_channels)
        slabs = spans if predicted is None else self.target.sorted(predicted, scratch)
        others = [each.target for each in self._fields[1:]]
        for slab in slabs:
            for batch in self.target.batches(slab, *others):
                numbers, parts = read_rows(self._main, "FIELD_ID", batch.rows), []
                for field in self._fields:
                    if (ours := numbers == field.target.field).any():
                        own = _of_rows(batch.model, ours)
                        parts.append(self._read(field, batch.rows[ours], batch.setup, own))
                yield batch, parts

    def _read(
        self, field: _Field, rows: Rows, setup: SpectralSetup, model: NDArray[np.complex64] | None
    ) -> _Uncorrected:
        correction, is_used = field.correction, not field.target.leaves_out(setup)
        data, flags = (
            self._reader.cells(name, rows, setup.cell_shape, partial(read_array, column=name))
            for name in (field.source, "FLAG")
        )
        labels = read_labels(self._main, rows, correction.origin.clock_offset)
        frequencies = np.array(setup.window.frequencies)
        uvw = np.nan_to_num(field.target.frame.uvw(read_rows(self._main, "UVW", rows)))
        where = 0, setup.window.number, labels["time"], labels["antennas"]
        sampling = Sampling(uvw, frequencies, rows, *where)
        return _Uncorrected(
            *(field, rows, setup, data, flags, labels["excluded"]),
            gains=correction.gains(sampling) if correction.gains else np.ones(sampling.shape, "c8"),
            applied=field.applied.factors(rows, setup) if field.applied and is_used else None,
            peeled=correction.peeling(sampling) if correction.peeling and is_used else None,
            model=model if is_used else None,
        )


def _of_rows(values: NDArray | None, chosen: NDArray[np.bool_]) -> NDArray | None:
    return values if values is None or chosen.all() else values[chosen]


def _corrected_batch(
    given: tuple[RowBatch, list[_Uncorrected]],
) -> tuple[CorrectedBatch, list[tuple[int, int]]]:
    """Correct a batch, and count each part's usable samples and those of them that are blanked."""
    batch, counts, parts = given[0], [], list(map(_corrected, given[1]))
    for own, part in zip(given[1], parts, strict=True):
        usable = ~own.flags() & ~own.excluded[:, None, None]
        counts.append((int(np.count_nonzero(usable)), int(np.count_nonzero(usable[part.blanked]))))
    return CorrectedBatch(batch.rows, (len(batch.rows), *batch.setup.cell_shape), parts), counts


def _corrected(given: _Uncorrected) -> CorrectedRows:
    field, setup, correction = given.field, given.setup, given.field.correction
    data: NDArray = given.data().astype(np.complex64, copy=False)
    factors: NDArray = given.gains[..., None]
    weighted: NDArray = np.ones_like(factors)
    if given.applied is not None:
        factors = factors * given.applied
        weighted = given.applied if correction.origin.scaled_weights else weighted
    blanked = (factors == 0).any(axis=-1) | field.target.leaves_out(setup)
    factors, weighted = (np.where(blanked[..., None], 1, each) for each in (factors, weighted))
    if given.peeled is not None and given.peeled.dtype == np.complex128:
        data = _as_ingested(data, given.applied, setup.hands(correction.stokes))
        with np.errstate(invalid="ignore", over="ignore"):  # flagged samples may be anything
            data *= given.gains[..., None]
    elif correction.gains or field.applied:
        with np.errstate(invalid="ignore", over="ignore"):  # flagged samples may be anything
            data *= factors
    if given.peeled is not None:
        _add(data, given.peeled, setup.hands(correction.stokes))
    if given.model is not None:
        blanked |= np.isnan(given.model)
        if correction.subtract:
            _add(data, -np.nan_to_num(given.model), setup.hands("I"))
    with np.errstate(over="ignore"):
        data = data.astype(np.complex64, copy=False)
    data[blanked] = BLANK
    scales, ingest_scales = (1 / (e.real**2 + e.imag**2) for e in (factors, weighted))
    from_sigma = correction.origin.from_sigma
    return CorrectedRows(given.rows, data, blanked, scales, ingest_scales, from_sigma)


def _as_ingested(
    data: NDArray[np.complex64], applied: NDArray | None, hands: CorrelationPair
) -> NDArray[np.complex128]:
    """Widen some cells and apply any H5parm, so that they give just the stored Stokes parameter.

    An ingest rounded that to single precision. The run has imaged what that rounding added, which
    is not small beside what remains once a bright source is subtracted.
    """
    wide, stored = data.astype(complex), _reduced(data, hands)
    with np.errstate(invalid="ignore", over="ignore"):  # flagged samples may be anything
        if applied is not None:
            wide *= applied
            partner = _reduced(data, hands._replace(sign=-hands.sign))
            stored[:] = corrected_stokes(stored, partner, *(applied[..., e] for e in hands[:2]))
        exact = (wide[..., hands.first] + hands.sign * wide[..., hands.second]) * hands.factor / 2
        added = stored - exact
        _add(wide, np.where(np.isfinite(added), added, 0), hands)
    return wide


def _applied(
    main: Table, target: TargetMeasurementSet, correction: Correction
) -> "AppliedGains | None":
    if not correction.origin.gains:
        return None
    from skyfacet.formats.ms.applied import AppliedGains  # HDF5 is slow to load

    return AppliedGains(main, target, correction.origin)


def check_source(path: str | Path, correction: Correction) -> None:
    """Raise unless a set holds the samples that were ingested, to judge by one chunk."""
    with open_to_read(Path(path)) as main:
        possible_sources(main, TargetMeasurementSet(main, None, correction.origin), correction)


def possible_sources(
    main: Table, target: TargetMeasurementSet, correction: Correction
) -> list[str]:
    """List the columns that may have been ingested, to judge by one chunk, likeliest first."""
    target.check(correction.ingested.sampling)
    if correction.antennas:
        target.check_antennas(correction.antennas, correction.ingested.sampling)
    columns = [each for each in data_columns(main) if not is_temporary(each)]
    if correction.origin.column in columns:
        columns = [correction.origin.column]
    columns.sort(key=lambda each: (each != "DATA", each == correction.column))
    if found := [each for each in columns if _holds(main, target, each, correction)]:
        return found
    raise _changed_error(main, correction)


def _source_column(
    main: Table, target: TargetMeasurementSet, correction: Correction, scratch: Path
) -> str:
    """Find the column that was ingested, and confirm it by every sample that had any weight."""
    digests = {each: xxhash.xxh3_128() for each in possible_sources(main, target, correction)}
    if correction.chunks is None:
        return next(iter(digests))

    def weighted(chunk: Chunk) -> Predicted:
        return chunk.sampling, np.where(chunk.weights > 0, chunk.visibilities, np.complex64(0))

    slabs = target.sorted(map(weighted, correction.chunks()), scratch)
    applied, reader = _applied(main, target, correction), LaterReader(main, digests)

    def comparisons(slab: Slab) -> Iterator[Callable[[], tuple[str, NDArray, bool]]]:
        batches = [each for each in target.batches(slab) if each.ours.any()]
        target.check_labels(slab, with_antennas=bool(correction.antennas))
        for rows, setup, ours, ingested in batches:
            factors = applied.factors(rows[ours], setup) if applied else None
            for column in list(digests):
                blank = np.zeros((np.count_nonzero(ours), *setup.cell_shape), np.complex64)
                read = partial(read_cells, columns=[column], out=blank)
                cells = reader.cells(column, rows[ours], setup.cell_shape, read)
                yield partial(compare, column, cells, factors, setup, _of_rows(ingested, ours))

    def compare(
        column: str, cells: LaterCells, factors: Any, setup: SpectralSetup, ingested: Any
    ) -> tuple[str, NDArray, bool]:
        agrees = _gives(data := cells(), factors, setup, correction.stokes, ingested)
        return column, data, bool((agrees | (ingested == 0)).all())

    every = chain.from_iterable(map(comparisons, slabs))
    for column, data, agrees in map_ahead(call, every, thread_count()):
        if not agrees:
            digests.pop(column, None)
        elif column in digests and len(digests) > 1:
            digests[column].update(data.data)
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
    gains = correction.origin.gains
    return BadInputError(
        f"{lacks} the visibilities that were ingested{f', by way of {gains}' * bool(gains)}: "
        "ingest it again under a new name, and calibrate that."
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
    tiles = find_tiled_columns(main, [column]).items()
    alike = {name: own for name, own in tiles if own.cell_shape == setup.cell_shape}
    cells = CellReader(main, rows, setup, channels, alike)
    data = cells.read(column, slice(0, len(rows)), np.complex64)
    applied = _applied(main, target, correction)
    factors = applied.factors(rows, setup, channels) if applied else None
    agrees = _gives(data, factors, setup, correction.stokes, chunk.visibilities[order])
    return bool((agrees | (chunk.weights[order] == 0)).all())


def _gives(
    data: NDArray, factors: NDArray | None, setup: SpectralSetup, stokes: Stokes, ingested: NDArray
) -> NDArray[np.bool_]:
    """Return where cells give the ingested values, after an H5parm's `factors` if there are any."""
    if factors is None:
        return np.asarray(_reduced(data, setup.hands(stokes)) == ingested)
    hands = list(setup.hands(stokes)[:2])
    with np.errstate(invalid="ignore", over="ignore"):  # flagged samples may be anything
        size = np.abs(data[..., hands]).sum(axis=-1) * np.abs(factors[..., hands]).max(axis=-1)
        return np.abs(_reduced(data * factors, setup.hands(stokes)) - ingested) <= _ROUNDING * size


def _reduced(data: NDArray, hands: CorrelationPair) -> NDArray[np.complex64]:
    """Form a Stokes parameter as an ingest would if nothing were flagged."""
    values, weights = empty_samples(*data.shape[:2])
    unflagged = np.ones(data.shape, np.float32), np.zeros(data.shape, bool)
    hands.reduce(data, *unflagged, np.zeros(len(data), bool), (values, weights))
    return values


def _add(data: NDArray, values: NDArray, hands: CorrelationPair) -> None:
    """Add [row, channel] values to one Stokes parameter of [row, channel, correlation] data."""
    for hand, sign in {hands.first: 1, hands.second: hands.sign}.items():
        data[..., hand] += sign * hands.factor.conjugate() * values
