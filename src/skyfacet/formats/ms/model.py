"""Predicted chunks put back in row order, as the column MODEL_DATA.

Chunks are first sorted into slabs of rows: see `row_sorter`. Each slab is then checked,
and fills its part of a draft column, which becomes MODEL_DATA only when it is whole and durable.
"""

import math
import re
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from contextlib import closing, suppress
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Sampling, has_coordinates
from skyfacet.data.contents import Contents
from skyfacet.data.sky import SAME_TIME, Direction
from skyfacet.errors import BadInputError
from skyfacet.formats.archive import Rows
from skyfacet.formats.correlations import SpectralSetup
from skyfacet.formats.ms.background import map_ahead, thread_count
from skyfacet.formats.ms.description import antenna_names, identity, read_setup, uvw_frame
from skyfacet.formats.ms.ownership import OwnColumn, kept_name, name_if_kept
from skyfacet.formats.ms.restoring import require_restored
from skyfacet.formats.ms.row_sorter import Band, RowSorter, Slab, scratch_bytes
from skyfacet.formats.ms.stokes import read_labels
from skyfacet.formats.ms.swap import (
    Draft,
    check_swap,
    open_for_swap,
    open_to_read,
    replacing_columns,
)
from skyfacet.formats.ms.tables import (
    Table,
    data_columns,
    open_subtable,
    read_column,
    read_filled,
    segments,
    select,
)

_PIECE_SAMPLES = 2**17
_COLUMN = "MODEL_DATA"
_STANDARD_COLUMNS = (  # which mean something else to other programs, even if a set lacks them
    "DATA FLOAT_DATA LAG_DATA VIDEO_POINT WEIGHT_SPECTRUM SIGMA_SPECTRUM IMAGING_WEIGHT "
    "CORRECTED_WEIGHT_SPECTRUM FLAG_CATEGORY ANTENNA3 FEED3 UVW2 BASELINE_REF PHASE_ID PULSAR_BIN "
    "PULSAR_GATE_ID TIME_EXTRA_PREC"
)
_COLUMN_NAME = re.compile(r"(?!SKYFACET_)[A-Za-z]\w{0,63}", re.ASCII)
_UNPOLARISED = "I", "XX", "YY", "RR", "LL"  # the correlations that such a source has
_METADATA = "UVW", "FIELD_ID", "DATA_DESC_ID"
_SAME_DIRECTION = 1e-11  # radians

Predicted = tuple[Sampling, NDArray[np.complex64]]


class Origin(NamedTuple):
    """What an observation records of the set that it was ingested from, where that is known."""

    centre: Direction | None = None  # the phase centre, in J2000
    column: str | None = None
    from_sigma: bool = False  # whether the weights came from SIGMA
    left_out: tuple[int, ...] = ()  # the windows that were not read
    gains: str | None = None  # the H5parm that was applied as it was read
    clock_offset: float = 0.0  # seconds that were taken from its times
    gains_digest: str | None = None  # of the H5parm
    scaled_weights: bool = False  # whether the weights followed its amplitudes
    dead_antennas: tuple[int, ...] = ()  # whose small gains were taken as flagged


UNKNOWN_ORIGIN = Origin()


class _RowMetadata(NamedTuple):
    """The uvw, field and data description of some rows of a Measurement Set."""

    uvw: NDArray[np.float64]
    fields: NDArray[np.int32]
    descriptions: NDArray[np.int32]

    @classmethod
    def read(cls, main: Table, rows: Rows) -> "_RowMetadata":
        view = select(main, rows)
        return cls(*map(view.getcol, _METADATA))

    @classmethod
    def read_span(cls, main: Table, span: range) -> "_RowMetadata":
        return cls(*(read_column(main, name, span) for name in _METADATA))


class RowBatch(NamedTuple):
    """Some rows of a Measurement Set whose cells have one shape."""

    rows: Rows
    setup: SpectralSetup
    ours: NDArray[np.bool_]  # [row], whether it was ingested, in a field that is written
    model: NDArray[np.complex64] | None  # [row, channel]


def identify(path: str | Path) -> str:
    """Return the digest by which a Measurement Set is matched to the chunks ingested from it."""
    with open_to_read(Path(path)) as main:
        return identity(main)


def field_of(path: str | Path, sampling: Sampling, origin: Origin) -> int | None:
    """Return the field of a Measurement Set that has these samples, or raise if none has."""
    with open_to_read(Path(path)) as main:
        target = TargetMeasurementSet(main, None, origin)
        target.check(sampling)
        return target.field


def may_share_rows(path: str | Path, contents: Contents, clock_offset: float) -> bool:
    """Return whether a Measurement Set has both a channel and a time of an observation."""
    channels = np.hstack([each.frequencies for each in contents.windows])
    with open_to_read(Path(path)) as main:
        for span in segments(main):
            times = read_column(main, "TIME", span) - clock_offset
            during = (contents.times[0] <= times) & (times <= contents.times[1])
            during &= np.isin(times, contents.dumps or times)
            for key in np.unique(read_column(main, "DATA_DESC_ID", span)[during]).tolist():
                if np.isin(read_setup(main, key).window.frequencies, channels).any():
                    return True
    return False


def check_model_target(
    path: str | Path,
    samplings: Iterable[Sampling] = (),
    column: str = _COLUMN,
    origin: Origin = UNKNOWN_ORIGIN,
) -> None:
    """Raise, before a predict starts, if a Measurement Set is unwritable or lacks these samples."""
    with open_for_swap(Path(path)) as main:
        target = TargetMeasurementSet(main, column, origin)
        for sampling in samplings:
            target.check(sampling)
        check_swap(main, {column: name_if_kept(main, column)}, target.room())


def write_model_column(
    path: str | Path,
    predicted: Iterable[Predicted],
    column: str = _COLUMN,
    origin: Origin = UNKNOWN_ORIGIN,
) -> str | None:
    """Write predicted chunks, given in any order, to a Measurement Set's MODEL_DATA column.

    Both parallel hands get the prediction and cross hands 0. Rows that were not ingested keep
    what they had, which without a MODEL_DATA is CASA's point of 1 Jy.
    If this fails or is interrupted, an earlier MODEL_DATA stays as it was.

    Returns:
        The name under which the earlier column is kept, if another program wrote it and it is not
        MODEL_DATA.
    """
    with open_for_swap(Path(path)) as main:
        target = TargetMeasurementSet(main, column, origin)
        kept = kept_name(main, column)
        with replacing_columns(main, {column: kept}, target.room()) as draft:
            slabs = target.sorted(predicted, draft.scratch)
            target.add_column(draft, column)
            own = OwnColumn(main, draft, column)
            for slab in slabs:
                target.fill(own, slab)
            own.mark_as_ours()
    return kept


def _has_virtual_model(main: Table, field: int | None) -> bool:
    """Tell whether CASA has recorded a model for a field, as setjy does without a column."""
    keywords = set(main.keywordnames())
    with suppress(RuntimeError), open_subtable(main, "SOURCE") as sources:  # if there is one
        keywords.update(sources.keywordnames())
    return f"definedmodel_field_{field}" in keywords


class TargetMeasurementSet:
    """The Measurement Set that a column of visibilities is written to.

    The samples' rows say which field is meant. With no column, the set is only to be copied.
    """

    def __init__(self, main: Table, column: str | None, origin: Origin) -> None:
        require_restored(main)
        reserved = {*_STANDARD_COLUMNS.split(), *set(main.colnames()) - set(data_columns(main))}
        if column is not None and (column in reserved or not _COLUMN_NAME.fullmatch(column)):
            raise BadInputError(
                f"Visibilities are never written to {column[:64]!r}: "
                "name a column such as CORRECTED_DATA or RESIDUAL_DATA."
            )
        self._main, self._rows, self._column = main, main.nrows(), column
        self._origin = origin
        self._counts = Counter[int]()
        for span in segments(main):
            keys, rows = np.unique(read_column(main, "DATA_DESC_ID", span), return_counts=True)
            self._counts.update(dict(zip(keys.tolist(), rows.tolist(), strict=True)))
        self._setups = {key: read_setup(main, key) for key in self._counts}
        self._frequencies = {key: np.array(s.window.frequencies) for key, s in self._setups.items()}
        self.field: int | None = None
        self.most_channels = max(setup.cell_shape[0] for setup in self._setups.values())

    def check(self, sampling: Sampling) -> None:
        self.check_numbers(sampling.rows)
        places = _RowMetadata.read(self._main, sampling.rows)
        self._check_rows_match(sampling.uvw, places)
        band = Band(sampling.first_channel, sampling.frequencies)
        for key in set(places.descriptions.tolist()):
            self._check_band(band, key)
        # The snapshots of a drift scan agree in all of the above.
        if sampling.times is not None:
            self._check_times(select(self._main, sampling.rows).getcol("TIME"), sampling.times)
        if centre := self._origin.centre:
            offsets = np.subtract(centre, self.frame.direction)
            if any(abs(math.remainder(each, math.tau)) > _SAME_DIRECTION for each in offsets):
                raise self._mismatch_error("has another phase centre than")
        self.protect(self._origin.column)
        if self._column == _COLUMN and _has_virtual_model(self._main, self.field):
            raise BadInputError(
                f"{self._main.name()} has a virtual model, which CASA would use in place of "
                f"MODEL_DATA: remove it with delmod(otf=True, field='{self.field}'), or give "
                "--to-column."
            )

    def check_antennas(self, names: Sequence[str], sampling: Sampling) -> None:
        """Raise unless antennas have the numbers that they had in `names` and in these rows.

        A converter may have renamed them all, or have dropped idle ones from the end of the list.
        """
        assert sampling.antennas is not None
        own = antenna_names(self._main)
        changed = {one for one, other in zip(own, names, strict=False) if one != other}
        if (
            not changed.isdisjoint(names)
            or (changed and len(own) != len(names))
            or not np.array_equal(
                read_labels(self._main, sampling.rows)["antennas"], sampling.antennas
            )
        ):
            raise self._mismatch_error("numbers its antennas otherwise than")

    def check_labels(self, slab: Slab, with_antennas: bool) -> None:
        """Raise unless a slab's rows have the times, and perhaps the antennas, that were given."""
        labels = read_labels(self._main, np.arange(slab.span.start, slab.span.stop))
        own = labels[slab.stretches["row"] - slab.span.start]
        self._check_times(own["time"], slab.stretches["time"])
        if with_antennas and not np.array_equal(own["antennas"], slab.stretches["antennas"]):
            raise self._mismatch_error("numbers its antennas otherwise than")

    def _check_times(self, stored: NDArray[np.float64], given: NDArray[np.float64]) -> None:
        if (np.abs(stored - self._origin.clock_offset - given) > SAME_TIME).any():
            raise self._mismatch_error("has other times than")

    def protect(self, ingested: str | None) -> None:
        """Raise if the column that was ingested is the one that is to be replaced."""
        if ingested and ingested == self._column:
            raise BadInputError(
                f"{ingested} of {self._main.name()} is the column that was ingested, and would be "
                "lost: name another with --to-column."
            )

    def check_numbers(self, rows: Rows) -> None:
        if rows.min() < 0 or rows.max() >= self._rows:
            raise self._mismatch_error("has fewer rows than")

    def _check_rows_match(self, given: NDArray[np.float64], places: _RowMetadata) -> None:
        if self.field is None:
            self.field = int(places.fields[0])
            self.frame = uvw_frame(self._main, self.field)
        uvw = self.frame.uvw(places.uvw)
        if (places.fields != self.field).any() or not np.array_equal(uvw, given):
            raise self._mismatch_error("has other rows or uvw coordinates than")

    def _check_band(self, band: Band, description: int) -> None:
        own = self._frequencies[description][band.first_channel :][: len(band.frequencies)]
        if not np.array_equal(own, band.frequencies):
            raise self._mismatch_error("has other frequencies than")

    def _check_slab(
        self, slab: Slab, places: _RowMetadata, others: Sequence["TargetMeasurementSet"]
    ) -> None:
        """Raise unless all that was given for a slab has the coordinates of the set's own rows."""
        rows, unmatched = (
            slab.stretches["row"] - slab.span.start,
            np.ones(len(slab.stretches), bool),
        )
        for target in *others, self:
            own = unmatched & ((places.fields[rows] == target.field) | (target is self))
            if own.any():
                theirs = _RowMetadata._make(column[rows[own]] for column in places)
                target._check_rows_match(slab.stretches["uvw"][own], theirs)
            unmatched &= ~own
        pairs = (
            places.descriptions[rows].astype(np.int64) * len(slab.bands) + slab.stretches["band"]
        )
        for pair in np.unique(pairs).tolist():
            description, band = divmod(pair, len(slab.bands))
            self._check_band(slab.bands[band], description)

    def sorted(self, chunks: Iterable[Predicted], scratch: Path) -> Iterator[Slab]:
        """Take all these chunks, and return the set's slabs, which `batches` then checks."""
        with closing(RowSorter(self._main, scratch, self.most_channels)) as sorter:
            for sampling, visibilities in chunks:
                if self.field is None:
                    self.check(sampling)
                self.check_numbers(sampling.rows)
                if sampling.first_channel + sampling.shape[1] > self.most_channels:
                    raise self._mismatch_error("has other frequencies than")
                sorter.add(sampling, visibilities)
            return sorter.slabs()

    def leaves_out(self, setup: SpectralSetup) -> bool:
        return setup.window.number in self._origin.left_out

    def setup_of(self, row: int) -> SpectralSetup:
        return self._setups[self._main.getcell("DATA_DESC_ID", row)]

    def room(self, value_bytes: float = 8) -> int:
        """Return the bytes of disk that sorting takes, with so many for each correlation."""
        sizes = [(rows, *self._setups[key].cell_shape) for key, rows in self._counts.items()]
        values = sum(map(math.prod, sizes))
        samples = sum(rows * channels for rows, channels, _ in sizes)
        return math.ceil(value_bytes * values) + scratch_bytes(self._rows, samples)

    def add_column(self, draft: Draft, name: str, kind: str = "complex") -> None:
        """Add an empty column, with a value of casacore's type `kind` for each correlation."""
        if self.field is None:
            raise self._mismatch_error("has more samples than were predicted for")
        draft.add(name, kind, {setup.cell_shape for setup in self._setups.values()})

    def fill(self, column: OwnColumn, slab: Slab) -> None:
        """Write a slab's rows. Those that were not ingested keep what they had."""
        assert self._column
        for (rows, _, ours, _), cells in map_ahead(self._cells, self.batches(slab), thread_count()):
            if len(others := np.flatnonzero(~ours)):
                for places, kept in read_filled(select(self._main, rows[others]), self._column):
                    cells[others[places]] = kept
            column.put(rows, cells)

    def _cells(self, batch: RowBatch) -> tuple[RowBatch, NDArray[np.complex64]]:
        rows, setup, ours, model = batch
        cells = np.zeros((len(rows), *setup.cell_shape), np.complex64)
        for hand in setup.hands("I")[:2] if ours.any() else ():
            cells[:, :, hand] = model
        cells[~ours] = np.isin(setup.correlations, _UNPOLARISED) & (self._column == _COLUMN)
        return batch, cells

    def batches(self, slab: Slab | range, *others: "TargetMeasurementSet") -> Iterator[RowBatch]:
        """Yield a slab's rows in batches with their samples, or a range of rows with none.

        Raises unless those match the rows, and cover all of them that were ingested from the field,
        or from those of the `others`, which are the same set.
        """
        span = slab.span if isinstance(slab, Slab) else slab
        places = _RowMetadata.read_span(self._main, span)
        if isinstance(slab, Slab):
            self._check_slab(slab, places, others)
        for setup, rows in self._same_shape_batches(places.descriptions):
            channels, model = setup.cell_shape[0], None
            fields = [each.field for each in (self, *others) if not each.leaves_out(setup)]
            ours = np.isin(places.fields[rows], np.array(fields))
            if isinstance(slab, Slab):
                short = places.uvw[rows[ours & (slab.covered[rows] < channels)]]
                if len(short) and has_coordinates(short, setup.window.frequencies).any():
                    raise self._mismatch_error("has more samples than were predicted for")
                is_run = rows[-1] - rows[0] + 1 == len(rows)  # which needs no copy
                model = slab.values[slice(rows[0], rows[-1] + 1) if is_run else rows, :channels]
            yield RowBatch(rows + span.start, setup, ours, model)

    def _same_shape_batches(
        self, descriptions: NDArray[np.int32]
    ) -> Iterator[tuple[SpectralSetup, Rows]]:
        """Yield batches of rows that have one shape, nearly in the file's order.

        Casacore is slow to shape cells out of order.
        """
        step = min(4096, math.ceil(_PIECE_SAMPLES / self.most_channels))
        for start in range(0, len(descriptions), step):
            near = descriptions[start : start + step]
            for key in np.unique(near).tolist():
                yield self._setups[key], np.flatnonzero(near == key) + start

    def _mismatch_error(self, difference: str) -> BadInputError:
        return BadInputError(
            f"{self._main.name()} {difference} the observation: "
            "give the Measurement Set that it was ingested from."
        )
