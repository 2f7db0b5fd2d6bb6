"""Predicted chunks put back in row order, as the column MODEL_DATA.

Chunks are first spread over scratch files, one for each slab of rows. Each slab is then checked,
and fills its part of a draft column, which becomes MODEL_DATA only when it is whole and durable.
"""

import math
import os
import pickle
import re
import tempfile
import weakref
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO, NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Sampling, has_coordinates
from skyfacet.data.contents import Contents
from skyfacet.data.sky import SAME_TIME, Direction
from skyfacet.errors import BadInputError
from skyfacet.formats.archive import Rows
from skyfacet.formats.correlations import SpectralSetup
from skyfacet.formats.ms.description import antenna_names, identity, read_setup, uvw_frame
from skyfacet.formats.ms.ownership import kept_name, mark_as_ours, name_if_kept
from skyfacet.formats.ms.restoring import require_restored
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

SLAB_SAMPLES = 2**24
"""The most samples that are sorted at once, at 9 bytes each, or wait to be written, at 8."""

_SLAB_ROWS = 2**20
_SCRATCH_FILES = 64
_ROW_SAMPLES = 4  # a row's number and uvw take as many bytes
_PIECE_SAMPLES = 2**17
_COLUMN = "MODEL_DATA"
_STANDARD_COLUMNS = (  # which mean something else to other programs, even if a set lacks them
    "DATA FLOAT_DATA LAG_DATA VIDEO_POINT WEIGHT_SPECTRUM SIGMA_SPECTRUM IMAGING_WEIGHT "
    "CORRECTED_WEIGHT_SPECTRUM FLAG_CATEGORY ANTENNA3 FEED3 UVW2 BASELINE_REF PHASE_ID PULSAR_BIN "
    "PULSAR_GATE_ID TIME_EXTRA_PREC"
)
_COLUMN_NAME = re.compile(r"(?!SKYFACET_)[A-Za-z]\w{0,63}", re.ASCII)
_UNPOLARISED = "I", "XX", "YY", "RR", "LL"  # the correlations that such a source has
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


UNKNOWN_ORIGIN = Origin()


class _RowMetadata(NamedTuple):
    """The uvw, field and data description of some rows of a Measurement Set."""

    uvw: NDArray[np.float64]
    fields: NDArray[np.int32]
    descriptions: NDArray[np.int32]

    @classmethod
    def read(cls, main: Table, rows: Rows) -> "_RowMetadata":
        view = select(main, rows)
        return cls(*map(view.getcol, ("UVW", "FIELD_ID", "DATA_DESC_ID")))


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
            slabs = RowSorter(main, draft.scratch, target.most_channels)
            for sampling, visibilities in predicted:
                if target.field is None:
                    target.check(sampling)  # the others are checked in row order, which is quicker
                target.check_numbers(sampling.rows)
                slabs.add(sampling, visibilities)
            target.add_column(draft, column)
            for span in slabs.spans:
                target.fill(draft, span, slabs.take(span))
            mark_as_ours(main, draft, column)
    return kept


class RowSorter:
    """Scratch files through which predicted chunks are sorted back into ranges of whole rows.

    The files have no names, since others may be able to write to their folder. Each serves some
    neighbouring ranges, and its room is freed once the last of them has been taken.
    """

    def __init__(self, main: Table, folder: Path, channels: int) -> None:
        self.spans = segments(main, min(_SLAB_ROWS, max(1, SLAB_SAMPLES // channels)))
        self._starts = np.array([span.start for span in self.spans])
        self._folder = folder
        self._waiting: defaultdict[int, list[Predicted]] = defaultdict(list)  # by first row
        self._samples = 0
        self._rows_per_file = -(-main.nrows() // _SCRATCH_FILES)
        self._files: dict[int, BinaryIO] = {}
        self._stored: defaultdict[int, list[int]] = defaultdict(list)  # offsets, by first row
        weakref.finalize(self, _close_all, self._files)

    def add(self, sampling: Sampling, visibilities: NDArray[np.complex64]) -> None:
        starts = self._starts[np.searchsorted(self._starts, sampling.rows, side="right") - 1]
        for start in set(starts.tolist()):
            inside = starts == start
            frequencies = sampling.frequencies.copy()  # a view would keep the whole chunk alive
            part = Sampling(
                sampling.uvw[inside], frequencies, sampling.rows[inside], sampling.first_channel
            )
            self._waiting[start].append((part, visibilities[inside]))
        self._samples += visibilities.size + _ROW_SAMPLES * len(starts)
        if self._samples > SLAB_SAMPLES:
            self._flush_to_scratch()

    def take(self, span: range) -> Iterator[Predicted]:
        number = span.start // self._rows_per_file
        for offset in self._stored.pop(span.start, ()):
            self._files[number].seek(offset)
            yield from pickle.load(self._files[number])
        for spent in self._files.keys() - {start // self._rows_per_file for start in self._stored}:
            self._files.pop(spent).close()
        yield from self._waiting.pop(span.start, ())

    def _flush_to_scratch(self) -> None:
        for start, parts in self._waiting.items():
            number = start // self._rows_per_file
            if number not in self._files:
                self._files[number] = tempfile.TemporaryFile(dir=self._folder)  # noqa: SIM115
            file = self._files[number]
            self._stored[start].append(file.seek(0, os.SEEK_END))
            pickle.dump(parts, file, pickle.HIGHEST_PROTOCOL)
            file.flush()
        self._waiting.clear()
        self._samples = 0


def _has_virtual_model(main: Table, field: int | None) -> bool:
    """Tell whether CASA has recorded a model for a field, as setjy does without a column."""
    keywords = set(main.keywordnames())
    with suppress(RuntimeError), open_subtable(main, "SOURCE") as sources:  # if there is one
        keywords.update(sources.keywordnames())
    return f"definedmodel_field_{field}" in keywords


def _close_all(files: dict[int, BinaryIO]) -> None:
    for file in files.values():
        with suppress(OSError):  # what a full disk did not take is no longer wanted
            file.close()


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
        self._check_rows_match(sampling, _RowMetadata.read(self._main, sampling.rows))
        # The snapshots of a drift scan agree in all of the above.
        if sampling.times is not None:
            times = select(self._main, sampling.rows).getcol("TIME") - self._origin.clock_offset
            if (np.abs(times - sampling.times) > SAME_TIME).any():
                raise self._mismatch_error("has other times than")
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

    def _check_rows_match(self, sampling: Sampling, places: _RowMetadata) -> None:
        if self.field is None:
            self.field = int(places.fields[0])
            self.frame = uvw_frame(self._main, self.field)
        uvw = self.frame.uvw(places.uvw)
        if (places.fields != self.field).any() or not np.array_equal(uvw, sampling.uvw):
            raise self._mismatch_error("has other rows or uvw coordinates than")
        channels = slice(sampling.first_channel, sampling.first_channel + sampling.shape[1])
        for key in set(places.descriptions.tolist()):
            if not np.array_equal(self._frequencies[key][channels], sampling.frequencies):
                raise self._mismatch_error("has other frequencies than")

    def leaves_out(self, setup: SpectralSetup) -> bool:
        return setup.window.number in self._origin.left_out

    def setup_of(self, row: int) -> SpectralSetup:
        return self._setups[self._main.getcell("DATA_DESC_ID", row)]

    def room(self, value_bytes: float = 8) -> int:
        """Return the bytes of disk that sorting takes, with so many for each correlation."""
        sizes = [(rows, *self._setups[key].cell_shape) for key, rows in self._counts.items()]
        values = sum(map(math.prod, sizes))
        sorted_samples = sum(rows * (channels + _ROW_SAMPLES) for rows, channels, _ in sizes)
        return math.ceil(value_bytes * values) + 8 * sorted_samples * (
            sorted_samples > SLAB_SAMPLES
        )

    def add_column(self, draft: Draft, name: str, kind: str = "complex") -> None:
        """Add an empty column, with a value of casacore's type `kind` for each correlation."""
        if self.field is None:
            raise self._mismatch_error("has more samples than were predicted for")
        draft.add(name, kind, {setup.cell_shape for setup in self._setups.values()})

    def fill(self, draft: Draft, span: range, parts: Iterable[Predicted]) -> None:
        assert self._column
        for rows, setup, ours, model in self.batches(span, parts):
            cells = np.zeros((len(rows), *setup.cell_shape), np.complex64)
            if self._column == _COLUMN:
                cells[~ours] = np.isin(setup.correlations, _UNPOLARISED)
            if ours.any() and model is not None:
                for hand in setup.hands("I")[:2]:
                    cells[ours, :, hand] = model[ours]
            if len(others := np.flatnonzero(~ours)):
                for places, kept in read_filled(select(self._main, rows[others]), self._column):
                    cells[others[places]] = kept
            draft.put(self._column, rows, cells)

    def batches(
        self, span: range, parts: Iterable[Predicted] | None, *others: "TargetMeasurementSet"
    ) -> Iterator[RowBatch]:
        """Yield a range of rows in batches, with the predictions for them if `parts` are given.

        Raises unless those match the rows, and cover all of them that were ingested from the field,
        or from those of the `others`, which are the same set.
        """
        targets = {each.field: each for each in others}
        places = _RowMetadata.read(self._main, np.arange(span.start, span.stop))
        values = np.zeros((len(span), self.most_channels), np.complex64)
        given = np.zeros(values.shape, bool)
        for sampling, visibilities in parts or ():
            rows, first = sampling.rows - span.start, sampling.first_channel
            own = _RowMetadata._make(column[rows] for column in places)
            targets.get(int(own.fields[0]), self)._check_rows_match(sampling, own)
            where = rows, slice(first, first + sampling.shape[1])
            values[where], given[where] = visibilities, True
        for setup, rows in self._same_shape_batches(places.descriptions):
            channels, model = setup.cell_shape[0], None
            fields = [each.field for each in (self, *others) if not each.leaves_out(setup)]
            ours = np.isin(places.fields[rows], np.array(fields))
            if parts is not None:
                located = has_coordinates(places.uvw[rows], setup.window.frequencies)
                if not given[rows[ours & located], :channels].all():
                    raise self._mismatch_error("has more samples than were predicted for")
                model = values[rows, :channels]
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
