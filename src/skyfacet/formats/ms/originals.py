"""What an export leaves in a Measurement Set, and whether it is still as the export left it.

Each export records checksums of what it wrote, in the keywords of its columns. Whatever no longer
matches has been written by another program. It is then the user's: it is read as it stands, and the
next export keeps it.
"""

import json
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator, Mapping, Set
from contextlib import suppress
from itertools import product
from typing import Any, NamedTuple

import numpy as np
import xxhash
from numpy.typing import NDArray

from skyfacet.errors import BadInputError
from skyfacet.formats.archive import Rows
from skyfacet.formats.correlations import SpectralSetup
from skyfacet.formats.ms.description import identity, read_setup
from skyfacet.formats.ms.swap import Draft, is_temporary, manager_files, numbered
from skyfacet.formats.ms.tables import (
    Table,
    data_columns,
    file_stamps,
    filled,
    open_part,
    open_subtable,
    read_column,
    segments,
    select,
)

WEIGHTS = "WEIGHT_SPECTRUM"
ORIGINAL_WEIGHTS = "SKYFACET_ORIGINAL_WEIGHT_SPECTRUM"
ORIGINAL_FLAG = "SKYFACET_ORIGINAL_FLAG"

GAIN_FLAG = "SKYFACET_GAIN_FLAG"
"""The column of the flags that were added for lack of a gain, or on outliers."""

PREVIOUS_FLAG = "SKYFACET_PREVIOUS_FLAG"
"""The column of the flags that the last export replaced."""

ROW_CHECKSUM = "SKYFACET_ROW_CHECKSUM"
"""The column that has a checksum of each row of the data that were corrected."""

_RECORD = "SKYFACET_EXPORT"
_CORRECTED_FROM = "SKYFACET_CORRECTED_FROM"  # the only keyword that earlier versions wrote
_KEPT = "SKYFACET_ORIGINAL_"
_OTHER_FIELDS = "others"
_NO_SPECTRUM = ""  # no column's name, so that WEIGHT is read
_PIECE_VALUES = 2**21
_PROBED_ROWS = 64
_ROW_LABELS = "TIME", "ANTENNA1", "ANTENNA2"
_SAME_WEIGHT = 5e-7  # of a weight: the rounding of a gain that has only a phase


class WeightColumns(NamedTuple):
    """The columns that give the weights and flags of one data column."""

    spectrum: str = WEIGHTS  # WEIGHT serves for the rows that have no value here
    unflag: str | None = None  # the samples whose FLAG does not count
    late: str | None = None  # the samples that are flagged although FLAG may not say so
    rewritten: tuple[
        int, ...
    ] = ()  # the starts and stops of the runs of rows that ignore `spectrum`

    @property
    def are_originals(self) -> bool:
        """Whether an export's weights or flags are passed over."""
        return self.spectrum != WEIGHTS or bool(self.unflag)

    def is_rewritten(self, rows: Rows) -> NDArray[np.bool_]:
        """Return a mask of the rows whose data are new, and have the standard weights."""
        first, stop = (bisect_right(self.rewritten, row) for row in (rows.min(), rows.max()))
        return (first + np.searchsorted(self.rewritten[first:stop], rows, side="right")) % 2 == 1


def weight_columns(main: Table, column: str, field: int) -> WeightColumns:
    """Choose the weights and flags for one field of a data column.

    The originals are for the column that the last export corrected, and for those that were there
    before it. Each serves only as long as no other program has written what replaced it.
    Everything else gets the standard columns.
    """
    if main.partnames() != [main.name()]:
        return _weight_columns_of_parts(main, column, field)
    if GAIN_FLAG not in main.colnames():
        _require_unscaled(main, column, field)
        return WeightColumns()
    if not (record := _record_of(main, GAIN_FLAG)):
        sources = (name for name in data_columns(main) if corrected_columns(main, name))
        if (name := next(sources, column)) != column and _is_older_data(main, column, field):
            read = _unrecorded_weight_columns(main, name)
            return WeightColumns() if read.rewritten else read
        return _unrecorded_weight_columns(main, column)
    source = record["sources"].get(str(field)) or record["sources"].get(_OTHER_FIELDS)
    late = _late_flags(main, record)
    if (
        source
        and column in source.get("outdated", ())
        and field in DataColumn(main, column).corrected
    ):
        raise BadInputError(
            f"A later export to another column of {main.name()} took back flags that {column} "
            "needs: export its gains again, or apply them to the original data with --gains."
        )
    older = None
    if source and source["column"] != column:
        older = _older_column(main, source, column, field)
        if not older:
            return WeightColumns(late=late)
    kept = (older or source or {}).get("kept", ORIGINAL_WEIGHTS)
    weights = kept in (ORIGINAL_WEIGHTS, _NO_SPECTRUM, *main.colnames()) and _own_weights(main)
    rewritten: tuple[int, ...] | None = ()
    changed = _changed_share(main, source) if source and not older else None
    if changed is not None:
        if _has_row_checksums(main, record["sources"], field):
            rewritten = _rows_unlike_their_checksums(main, column, field)
            if rewritten == ():  # only another column that shares its files has been written
                changed = None
        elif weights:
            shown = _compare_with_corrected(main, column, kept, field)
            in_doubt = shown.any_in_doubt(_corrected_data_are_intact(main, column))
            if in_doubt and (shown.old.any() or changed < 1):
                raise _rows_in_doubt_error(main, column)
            rewritten = None if in_doubt else shown.rewritten
    if rewritten is None:
        return WeightColumns(late=late)
    # Flagging a sample that is flagged already changes no checksum, so the files' times count too.
    flags = (
        record["flag_times"] == _file_times(main, "FLAG")
        and changed is None
        and record["flags"] == checksum(main, "FLAG")
    )
    unflag = GAIN_FLAG if flags else None
    if not weights:
        return WeightColumns(WEIGHTS, unflag, late)
    return WeightColumns(kept, unflag, late, rewritten)


def kept_flags(originals: WeightColumns) -> str:
    """Return the name that an export gives to FLAG, which is the user's if it is read as it is."""
    return PREVIOUS_FLAG if originals.unflag else ORIGINAL_FLAG


Sources = Mapping[int, tuple[str, WeightColumns]]
"""For each field of an export, the column that is corrected, and its weights and flags."""


def joint_originals(main: Table, sources: Sources) -> WeightColumns:
    """Choose how the whole set's weights and flags are kept when these fields are exported.

    If only some rows' weights are read as they stand, all the originals are written anew.
    """
    fields = [originals for _, originals in sources.values()]
    joint = fields[0]._replace(unflag=GAIN_FLAG if any(each.unflag for each in fields) else None)
    if len({each.spectrum == WEIGHTS for each in fields}) > 1 or any(f.rewritten for f in fields):
        return joint._replace(spectrum=ORIGINAL_WEIGHTS, rewritten=(0, main.nrows()))
    return joint


def record_weights(
    main: Table,
    draft: Draft,
    sources: Sources,
    replaced: "DataColumn",
    unflagged: Mapping[int, list[str]],
    flagless: Set[int],
    raw: Set[int],
) -> None:
    """Record a draft's finished weights and flags, which were made from these `sources`.

    `unflagged` has the corrected columns of each field in which flags have been taken back.
    `flagless` are the fields that get no flags, and `raw` those that are written without gains.
    """
    draft.sync()
    originals = joint_originals(main, sources)
    own: dict[str, dict[str, Any]] = {
        str(field): {
            "column": source,
            "probes": _probes(main, source, field),
            "times": _file_times(main, source),
            "has_checksums": True,
        }
        for field, (source, _) in sources.items()
    }
    # An earlier version did not record which fields it had corrected.
    like = max(sources, key=lambda field: sources[field][1].are_originals)
    unknown: dict[str, Any] = (
        {_OTHER_FIELDS: own[str(like)] | {"probes": {}}} if GAIN_FLAG in main.colnames() else {}
    )
    if unknown and sources[like][1].rewritten:  # so that their rows go on being compared
        unknown[_OTHER_FIELDS]["times"] = None
    earlier = _record_of(main, GAIN_FLAG).get("sources", unknown)
    has_originals = ORIGINAL_WEIGHTS in main.colnames()
    moved = numbered(main, ORIGINAL_WEIGHTS) if has_originals else _NO_SPECTRUM
    are_moved = originals.spectrum == WEIGHTS or originals.rewritten
    renamed = {ORIGINAL_WEIGHTS: moved} if are_moved else {}
    for field, older in _older_columns(main, sources, replaced, renamed).items():
        before, written = earlier.get(str(field), {}), {replaced.name}
        immune = set(before.get("flagless", ())) - written  # their own exports added no flags
        outdated = {*before.get("outdated", ()), *unflagged.get(field, ())} - immune - written
        immune |= written if field in flagless else set()
        own[str(field)] |= {
            "older": older,
            "outdated": sorted(outdated),
            "flagless": sorted(immune),
        }
    if originals.spectrum != WEIGHTS:
        for field, (_, read) in sources.items():
            own[str(field)]["kept"] = ORIGINAL_WEIGHTS if originals.rewritten else read.spectrum
    elif set(earlier) - set(own) and _own_weights(main):
        # The other fields' weights are scaled, and their originals get a number.
        for source in earlier.values():
            for each in (source, *source.get("older", {}).values()):
                if each.get("kept", ORIGINAL_WEIGHTS) == ORIGINAL_WEIGHTS:
                    each["kept"] = moved
    else:
        anew = {"kept": ORIGINAL_WEIGHTS, "older": {}}
        earlier = {key: each | anew for key, each in earlier.items()}
    for field in raw & flagless:
        own[str(field)]["older"][replaced.name] = _describe_like_its_source(
            main, draft, replaced.name, field, own[str(field)]
        )
    record = {
        "sources": earlier | own,
        "has_originals": has_originals
        or originals.spectrum in main.colnames()
        or bool(originals.rewritten),
        "weights": checksum(main, WEIGHTS, draft),
        "flags": checksum(main, "FLAG", draft),
        "flag_times": _file_times(draft.table, draft.names["FLAG"]),
        "replaced_flags": {
            "column": kept_flags(originals),
            "identity": identity(main),
            "checksum": checksum(main, "FLAG"),
            "times": _file_times(main, "FLAG"),
        },
    }
    draft.table.putcolkeyword(draft.names[GAIN_FLAG], _RECORD, json.dumps(record))
    scaled = _record_of(main, WEIGHTS) | {
        str(field): _scaled_rows(main, draft, own[str(field)]["probes"], read)
        for field, (_, read) in sources.items()
    }
    draft.table.putcolkeyword(draft.names[WEIGHTS], _RECORD, json.dumps(scaled))


def _describe_like_its_source(
    main: Table, draft: Draft, column: str, field: int, source: dict[str, Any]
) -> dict[str, Any]:
    """Describe a draft's uncorrected column, which needs the same weights as an older one."""
    name = draft.names[column]
    return {
        "column": column,
        "probes": {row: _probe(draft.table, name, int(row)) for row in source["probes"]},
        "times": _file_times(draft.table, name),
        "checksum": checksum(main, column, draft, field),
        "kept": source.get("kept", ORIGINAL_WEIGHTS),
    }


def _scaled_rows(
    main: Table, draft: Draft, probes: dict[str, str], originals: WeightColumns
) -> list[tuple[list[float], str, str]]:
    """Describe the probed rows whose weights a draft scales: their labels, data and weights."""
    found, name = [], draft.names[WEIGHTS]
    for row, data in ((int(row), data) for row, data in probes.items()):
        now, rows = draft.table.getcell(name, row)[None], np.array([row])
        spectrum = WEIGHTS if originals.is_rewritten(rows)[0] else originals.spectrum
        kept = read_weights(select(main, rows), spectrum, now.shape)
        if not np.allclose(now, kept, rtol=_SAME_WEIGHT, atol=0, equal_nan=True):
            labels = [main.getcell(each, row) for each in _ROW_LABELS]
            found.append((labels, data, _probe(draft.table, name, row)))
    return found


def _require_unscaled(main: Table, column: str, field: int) -> None:
    """Refuse a set that has lost Skyfacet's columns, if uncorrected data have scaled weights."""
    if not (scaled := _record_of(main, WEIGHTS).get(str(field))):
        return
    labels, pairs = np.transpose([each[0] for each in scaled]), [each[1:] for each in scaled]
    for span in segments(main):
        own = [read_column(main, name, span) for name in _ROW_LABELS]
        for row in (np.flatnonzero(np.isin(_joined(*own), _joined(*labels))) + span.start).tolist():
            if [_probe(main, column, row), _probe(main, WEIGHTS, row)] in pairs:
                raise BadInputError(
                    f"{main.name()} has weights that an export scaled to suit corrected data, and "
                    f"has lost the originals that suit {column}: name the corrected column with "
                    f"--column, use the set that it was copied from, or write {WEIGHTS} anew."
                )


def _joined(times: NDArray, first: NDArray, second: NDArray) -> NDArray[np.complex128]:
    return times + 1j * (first * 2.0**20 + second)


def _older_columns(
    main: Table, sources: Sources, replaced: "DataColumn", renamed: Mapping[str, str]
) -> dict[int, dict[str, Any]]:
    """Describe each field's other data columns whose weights the export keeps, by their new names.

    Args:
        main: The set, as it is before the export.
        sources: What is exported.
        replaced: The column that is written.
        renamed: The new names of any columns of weights that were kept earlier.
    """
    names: dict[str, str | None] = {name: name for name in data_columns(main)}
    names |= {"MODEL_DATA": None, replaced.name: replaced.kept_as}
    if replaced.kept_as in names:
        names[replaced.kept_as] = numbered(main, replaced.kept_as)
    found = {field: dict[str, Any]() for field in sources}
    for (field, (source, its)), (name, new) in product(sources.items(), names.items()):
        if name == source or not new or is_temporary(name):
            continue
        with suppress(BadInputError, RuntimeError):  # what cannot be read needs no weights
            read = weight_columns(main, name, field)
            is_dropped = read.spectrum == WEIGHTS != its.spectrum or (
                its.unflag and not read.unflag
            )
            if not (is_dropped or read.rewritten):
                found[field][new] = {
                    "column": new,
                    "probes": _probes(main, name, field),
                    "times": _file_times(main, name),
                    "checksum": checksum(main, name, field=field),
                    "kept": {WEIGHTS: ORIGINAL_WEIGHTS, **renamed}.get(
                        read.spectrum, read.spectrum
                    ),
                }
    return found


def _older_column(
    main: Table, source: dict[str, Any], column: str, field: int
) -> dict[str, Any] | None:
    """Find the record of a column that was there before an export, if it has not changed since."""
    if "older" not in source:  # an earlier version recorded none
        return source if _is_older_data(main, column, field) else None
    older = source["older"].get(column)
    if older and (_changed_share(main, older) is None or _has_values(main, column, field, older)):
        return dict(older)
    # An export of other fields records nothing of this one, but moves its values or copies them.
    written = _record_of(main, column).get("written", [field])
    if column.startswith(_KEPT) or field not in written:
        known = source, *source["older"].values()
        return next((each for each in known if _has_values(main, column, field, each)), None)
    return None


def _has_values(main: Table, column: str, field: int, known: dict[str, Any]) -> bool:
    """Return whether a field has the values that were recorded of this column, or of another."""
    if _changed_share(main, known | {"column": column}):
        return False
    if "checksum" in known:
        return bool(known["checksum"] == checksum(main, column, field=field))
    has_rows = "has_checksums" in known and ROW_CHECKSUM in main.colnames()
    return has_rows and _rows_unlike_their_checksums(main, column, field) == ()


def _is_older_data(main: Table, column: str, field: int) -> bool:
    """Return whether this is DATA, was not corrected, and by its files predates the export."""
    if column != "DATA" or corrected_columns(main, column, field):
        return False
    exported = max(_file_times(main, GAIN_FLAG), default=0)
    if max(_file_times(main, column), default=exported + 1) > exported:
        return False
    ours = (name for name in data_columns(main) if _CORRECTED_FROM in main.getcolkeywords(name))
    is_corrected = _probes(main, column, field) in (_probes(main, name, field) for name in ours)
    return not is_corrected and _has_kept_its_times(main, exported)


class DataColumn:
    """A data column that is to be read or replaced, and what Skyfacet knows of its contents.

    Attributes:
        corrected: For each field that holds Skyfacet's corrected data, the column they came from.
        kept_as: The name under which it is kept if replaced, since another program wrote it.
    """

    def __init__(self, main: Table, name: str) -> None:
        record = _record_of(main, name)
        is_ours = bool(record) and record["checksum"] == checksum(main, name)
        self.name, self._main = name, main
        self.corrected = {int(k): v for k, v in record["corrected"].items()} if is_ours else {}
        self.kept_as = None if is_ours else kept_name(main, name)
        self._written = record.get("written", self.corrected) if is_ours else ()

    def record(self, draft: Draft, fields: Mapping[int, str | None]) -> None:
        """Mark the finished draft of this column as Skyfacet's own.

        Args:
            draft: The table that has it.
            fields: Those that are new in it, each with the column that was corrected, if one was.
        """
        temporary = draft.names[self.name]
        sources = {**self.corrected, **fields}
        corrected = {key: source for key, source in sources.items() if source}
        if corrected or self.name != "MODEL_DATA":
            record = {
                "checksum": checksum(self._main, self.name, draft),
                "corrected": corrected,
                "written": sorted({*self._written, *fields}),
            }
            draft.table.putcolkeyword(temporary, _RECORD, json.dumps(record))
        if corrected_from := next(filter(None, fields.values()), None):
            draft.table.putcolkeyword(temporary, _CORRECTED_FROM, corrected_from)


def kept_name(main: Table, column: str) -> str | None:
    """Return the name under which another program's data column is kept, if it needs keeping."""
    disposable = column == "MODEL_DATA" or column not in main.colnames()
    return None if disposable else _KEPT + column


def checksum(main: Table, column: str, draft: Draft | None = None, field: int | None = None) -> str:
    """Hash an array column or its draft, and which rows have values, in one field or in all."""
    table, column = (draft.table, draft.names[column]) if draft else (main, column)
    digests: defaultdict[tuple[int, str], Any] = defaultdict(xxhash.xxh3_128)
    for key, rows, _ in _pieces(main, field):
        if len(rows := rows[filled(select(table, rows), column)]):
            digests[key, "rows"].update(rows.astype("<i8"))
            digests[key, "values"].update(select(table, rows).getcol(column).tobytes())
    parts = b"".join(digests[key].digest() for key in sorted(digests))
    return xxhash.xxh3_128_hexdigest(parts, seed=table.nrows())


def row_checksums(data: NDArray) -> NDArray[np.int32]:
    """Hash each row of [row, channel, correlation] data, to give cells of one value."""
    rows = np.ascontiguousarray(data, np.complex64)
    sums = np.fromiter(map(xxhash.xxh32_intdigest, rows), np.uint32, len(rows))
    return sums.view(np.int32)[:, None, None]


def read_cells(view: Table, columns: list[str], out: NDArray) -> NDArray:
    """Fill each row of `out` from the first of these columns that has a value there."""
    missing = np.ones(len(out), bool)
    for column in columns:
        if len(rows := np.flatnonzero(missing & filled(view, column))):
            out[rows] = (view if len(rows) == len(out) else select(view, rows)).getcol(column)
            missing[rows] = False
    return out


def read_weights(view: Table, spectrum: str, shape: tuple[int, ...]) -> NDArray[np.float32]:
    """Read a weight for each sample: from `spectrum` in the rows that have one, or else WEIGHT."""
    weights = np.zeros(shape, np.float32)
    if len(plain := np.flatnonzero(~filled(view, spectrum) & filled(view, "WEIGHT"))):
        weights[plain] = select(view, plain).getcol("WEIGHT")[:, None]
    return read_cells(view, [spectrum], weights)


def _weight_columns_of_parts(main: Table, column: str, field: int) -> WeightColumns:
    """Choose for a selection or a joined set, by judging the tables that hold its rows."""
    found, as_they_stand = [], []
    for path in (paths := main.partnames()):
        with open_part(path) as part:
            name = column if len(paths) > 1 else _name_in(part, main, column, field)
            own = WeightColumns()
            if name and _has_field(part, field):
                found.append(own := weight_columns(part, name, field))
            as_they_stand.append(_mask(own.rewritten, part.nrows()) | (own.spectrum == WEIGHTS))
    spectra, late = {each.spectrum for each in found} - {WEIGHTS}, {each.late for each in found}
    is_hidden = len(paths) > 1 and GAIN_FLAG not in main.colnames()
    if len(spectra) > 1 or len(late) > 1 or (is_hidden and set(found) - {WeightColumns()}):
        raise BadInputError(
            f"The parts of {main.name()} have been exported to, and their original weights and "
            "flags cannot be read through it: name the parts themselves."
        )
    unflag = GAIN_FLAG if found and all(each.unflag for each in found) else None
    rewritten: tuple[int, ...] = ()
    if spectra and WEIGHTS in main.colnames() and any(map(np.any, as_they_stand)):
        rewritten = _runs(np.concatenate(as_they_stand)[main.rownumbers()])
    return WeightColumns(next(iter(spectra), WEIGHTS), unflag, next(iter(late), None), rewritten)


def _name_in(stored: Table, reference: Table, column: str, field: int) -> str | None:
    """Find which column of a table a reference shows, since it can give that any name."""
    if not (probes := _probes(reference, column, field)):
        return column if column in stored.colnames() else None
    rows = select(reference, np.array(list(map(int, probes)))).rownumbers()
    for name in sorted(data_columns(stored), key=lambda each: each != column):
        if [_probe(stored, name, row) for row in rows] == list(probes.values()):
            return name
    return None


def _has_field(table: Table, field: int) -> bool:
    spans = segments(table) if table.nrows() else []
    return any(field in read_column(table, "FIELD_ID", span) for span in spans)


def _record_of(main: Table, column: str) -> dict[str, Any]:
    if column in main.colnames():
        with suppress(KeyError, TypeError, ValueError):
            return dict(json.loads(main.getcolkeywords(column)[_RECORD]))
    return {}


def _own_weights(main: Table) -> bool:
    """Return whether the weights are still those that the last export recorded."""
    record = _record_of(main, GAIN_FLAG)
    if record.get("has_originals") != (ORIGINAL_WEIGHTS in main.colnames()):
        return False
    if record["weights"] == checksum(main, WEIGHTS):
        return True
    if _has_the_same_rows(main, record):
        return False
    # A checksum of the whole column says nothing of a copy of some rows, or in another order.
    fields = np.unique(main.getcol("FIELD_ID")).tolist()
    if all(_weights_follow_the_data(main, record["sources"], field) for field in fields):
        return True
    if _weights_factor_by_antenna(main):
        raise _in_doubt_error(
            f"{main.name()} has rows of a set whose weights an export scaled, and no corrected "
            "data that show whether they have changed since",
            "the data are",
        )
    return False


def _has_the_same_rows(main: Table, record: dict[str, Any]) -> bool:
    if known := record.get("replaced_flags", {}).get("identity"):
        return bool(known == identity(main))
    sources = [each for each in record["sources"].values() if each["column"] in main.colnames()]
    return not any(_changed_share(main, each) for each in sources)


def _weights_follow_the_data(main: Table, sources: dict[str, Any], field: int) -> bool:
    """Return whether each row of a field has its original weights, or as the export scaled them."""
    source = sources.get(str(field)) or sources.get(_OTHER_FIELDS)
    column = (source or next(iter(sources.values())))["column"]
    shown = _compare_with_corrected(
        main, column, (source or {}).get("kept", ORIGINAL_WEIGHTS), field
    )
    if not shown.any_in_doubt(False):
        return True
    if not _has_row_checksums(main, sources, field):
        return False
    # Rows that have new data are read with their weights as they stand, whoever wrote those.
    new = _rows_unlike_their_checksums(main, column, field)
    return new is None or not shown.any_in_doubt(all(_mask(new, main.nrows())[shown.copied]))


def _has_row_checksums(main: Table, sources: dict[str, Any], field: int) -> bool:
    return "has_checksums" in sources.get(str(field), {}) and ROW_CHECKSUM in main.colnames()


def _file_times(table: Table, column: str) -> list[int]:
    return [file.stat().st_mtime_ns for file in manager_files(table, column)]


def _pieces(
    table: Table, field: int | None = None
) -> Iterator[tuple[int, Rows, tuple[int, int, int]]]:
    """Yield a field's rows, or all, in pieces that fit in memory, with description and shape."""
    shapes: dict[int, tuple[int, int]] = {}
    for span in segments(table):
        descriptions = read_column(table, "DATA_DESC_ID", span)
        for key in set(descriptions.tolist()) - set(shapes):
            shapes[key] = read_setup(table, key).cell_shape
        step = int(np.clip(_PIECE_VALUES // max(a * b for a, b in shapes.values()), 1, 4096))
        for start in range(0, len(span), step):
            near = descriptions[start : start + step]
            for key in np.unique(near).tolist():
                rows = np.flatnonzero(near == key) + span.start + start
                if field is not None:
                    rows = rows[select(table, rows).getcol("FIELD_ID") == field]
                if len(rows):
                    yield key, rows, (len(rows), *shapes[key])


def _probes(main: Table, column: str, field: int) -> dict[str, str]:
    """Hash a few of a field's rows, passing over empty ones, which a correction would not alter."""
    rows: list[int] = []
    for span in segments(main):
        own = np.flatnonzero(read_column(main, "FIELD_ID", span) == field) + span.start
        rows += own[:: len(own) // _PROBED_ROWS + 1].tolist()
    probes = {str(row): _probe(main, column, row) for row in rows[:: len(rows) // _PROBED_ROWS + 1]}
    return {row: digest for row, digest in probes.items() if digest}


def _probe(main: Table, column: str, row: int) -> str:
    if row >= main.nrows() or not main.iscelldefined(column, row):
        return ""
    cell = main.getcell(column, row)
    return xxhash.xxh3_64_hexdigest(cell.tobytes()) if np.nan_to_num(cell).any() else ""


def _changed_share(main: Table, source: dict[str, Any]) -> float | None:
    """Return the share of a column's probed rows that are new, or None if it is untouched."""
    column, probes = source["column"], source["probes"]
    changed = sum(_probe(main, column, int(row)) != digest for row, digest in probes.items())
    is_untouched = not changed and source["times"] == _file_times(main, column)
    return None if is_untouched else changed / max(1, len(probes))


def _rows_unlike_their_checksums(main: Table, column: str, field: int) -> tuple[int, ...] | None:
    """Find the rows that have new data, as when corrected data have been copied into them.

    Returns:
        The starts and stops of their runs, or None if the whole field is new.
    """
    is_new, any_is_old = np.zeros(main.nrows(), bool), False
    for _, rows, shape in _pieces(main, field):
        view = select(main, rows)
        data = read_cells(view, [column], np.zeros(shape, np.complex64))
        is_new[rows] = new = (row_checksums(data) != view.getcol(ROW_CHECKSUM)).ravel()
        any_is_old = any_is_old or not new.all()
    return _runs(is_new) if any_is_old else None


def _runs(mask: NDArray[np.bool_]) -> tuple[int, ...]:
    return tuple(np.flatnonzero(np.diff(mask, prepend=False, append=False)).tolist())


def _mask(runs: tuple[int, ...], rows: int) -> NDArray[np.bool_]:
    return np.repeat(np.arange(len(runs) + 1) % 2 == 1, np.diff([0, *runs, rows]))


def _late_flags(main: Table, record: dict[str, Any]) -> str | None:
    """Find the column that was FLAG, if a program that stayed open has since saved flags there."""
    old = record.get("replaced_flags")
    if not old or old["column"] not in main.colnames() or old.get("identity") != identity(main):
        return None
    name = str(old["column"])
    is_same = old["times"] == _file_times(main, name) or old["checksum"] == checksum(main, name)
    return None if is_same else name


def _unrecorded_weight_columns(main: Table, column: str) -> WeightColumns:
    """Choose for a set that an earlier version exported to, by whether its columns still agree."""
    corrected = corrected_columns(main, column)
    ours, flags = (max(_file_times(main, name), default=0) for name in (GAIN_FLAG, "FLAG"))
    newer = {
        name
        for name in {column, WEIGHTS, *corrected}.intersection(main.colnames())
        if max(_file_times(main, name), default=ours + 1) > ours
    }
    has_times = _has_kept_its_times(main, ours)
    new_data = column in newer or not has_times
    if column in corrected or not (corrected or _may_be_the_source(main, column, new_data)):
        return WeightColumns()
    shown = _compare_with_corrected(main, column, ORIGINAL_WEIGHTS)
    # Equal columns do not show which was copied to the other. It is the one that alone is newer.
    is_reset = not newer.isdisjoint(corrected)
    if shown.any_in_doubt(has_times and column in newer and not is_reset):
        # The corrected data have gone, or had a model subtracted from every correlation.
        # Later weights may merely have been copied last, so only the second case believes them.
        is_peeled = corrected and not (is_reset or shown.copied.any())
        if (is_peeled and WEIGHTS in newer and not new_data) or not _weights_factor_by_antenna(
            main
        ):
            return WeightColumns()
        if new_data or WEIGHTS in newer or (shown.copied.any() and not is_reset):
            raise _rows_in_doubt_error(main, column)
    elif shown.rewritten is None:
        return WeightColumns()
    elif shown.rewritten:
        return WeightColumns(ORIGINAL_WEIGHTS, rewritten=shown.rewritten)
    intact = 0 < flags <= ours and ORIGINAL_FLAG in main.colnames()
    intact = intact and (shown.any_differs or not new_data)
    for _, rows, shape in _pieces(main) if intact else ():
        view = select(main, rows)
        now, kept, added = (
            read_cells(view, [name], np.zeros(shape, bool))
            for name in ("FLAG", ORIGINAL_FLAG, GAIN_FLAG)
        )
        intact = intact and np.array_equal(now, kept | added)
    return WeightColumns(ORIGINAL_WEIGHTS, GAIN_FLAG if intact else None)


def _has_kept_its_times(main: Table, exported: int) -> bool:
    """Return False if the set is plainly a copy, since subtables that nobody edits are newer."""
    times = [0]
    for name in ("DATA_DESCRIPTION", "POLARIZATION", "SPECTRAL_WINDOW"):
        with open_subtable(main, name) as subtable:
            times += [time for _, time in file_stamps(subtable)]
    return max(times) <= exported


def _may_be_the_source(main: Table, column: str, is_new: bool) -> bool:
    """Return whether the corrected data have been removed, and may have come from this column."""
    any_is_left = any(_CORRECTED_FROM in main.getcolkeywords(each) for each in data_columns(main))
    return not any_is_left and (column == "DATA" or not is_new)


def corrected_columns(main: Table, source: str, field: int | None = None) -> list[str]:
    """List the columns to which an export wrote this one's corrected data, of a field or any."""
    found = []
    for name in data_columns(main):
        fields = _record_of(main, name).get("corrected", {})
        sources = [main.getcolkeywords(name).get(_CORRECTED_FROM), *fields.values()]
        if source in (sources if field is None or not fields else [fields.get(str(field))]):
            found.append(name)
    return found


def _corrected_data_are_intact(main: Table, source: str) -> bool:
    """Return whether their checksums show that nobody has written a column's corrected data."""
    names = (name for name in corrected_columns(main, source) if not name.startswith(_KEPT))
    return all(DataColumn(main, name).kept_as is None for name in names)


class _RowEvidence(NamedTuple):
    """What the corrected data show of the rows whose weights differ from their originals."""

    old: NDArray[np.bool_]  # the rows whose weights are scaled as their data were
    copied: NDArray[np.bool_]  # those whose data equal the corrected data
    unexplained: NDArray[np.bool_]  # those of neither kind
    any_differs: bool  # from the corrected data, among all the rows

    @property
    def rewritten(self) -> tuple[int, ...] | None:
        """The runs of rows that hold the corrected data, or None if all do."""
        return _runs(self.copied) if self.old.any() or not self.copied.any() else None

    def any_in_doubt(self, copies_are_corrected: bool) -> bool:
        """Return whether a row may be uncorrected or not, as may a copy that went either way."""
        return bool(self.unexplained.any() or (self.copied.any() and not copies_are_corrected))


def _compare_with_corrected(
    main: Table, source: str, originals: str, field: int | None = None
) -> _RowEvidence:
    """Judge the rows of a field, or of all, where an earlier version left no checksums of them."""
    is_scaled, is_old, is_copied = np.zeros((3, main.nrows()), bool)
    corrected, any_differs = corrected_columns(main, source), False
    for key, rows, shape in _pieces(main, field):
        view = select(main, rows)
        now, kept = (read_weights(view, name, shape) for name in (WEIGHTS, originals))
        before = read_cells(view, [source], np.zeros(shape, np.complex128))
        matters = ~np.isclose(now, kept, rtol=_SAME_WEIGHT, atol=0, equal_nan=True)
        matters &= (np.isfinite(before) & (before != 0)).any(axis=-1, keepdims=True)
        differs = matters.any(axis=(1, 2))
        for name in corrected:
            after = read_cells(view, [name], np.zeros(shape, np.complex128))
            copied = ((before == after) | (np.isnan(before) & np.isnan(after))).all(axis=(1, 2))
            followed = _follow_gains(read_setup(main, key), now, kept, before, after) | ~matters
            is_old[rows] |= differs & followed.all(axis=(1, 2)) & ~copied
            is_copied[rows] |= differs & copied
            any_differs = any_differs or not copied.all()
        is_scaled[rows] = differs
    return _RowEvidence(is_old, is_copied & ~is_old, is_scaled & ~(is_old | is_copied), any_differs)


def _follow_gains(
    setup: SpectralSetup, now: NDArray, kept: NDArray, before: NDArray, after: NDArray
) -> NDArray[np.bool_]:
    """Return which weights are their originals, scaled as the data were."""
    with np.errstate(all="ignore"):
        # Any correlation may show the gain, since a model is subtracted from only some.
        squares = np.abs(before / after)[..., None, :] ** 2
        scaled = np.isclose(now[..., None], kept[..., None] * squares, rtol=1e-5, atol=0)
        followed = scaled.any(axis=-1)
        if not followed.all():
            hands = list(setup.hands("I")[:2])
            followed |= _difference_shows(
                np.sqrt(now / kept), before[..., hands], after[..., hands]
            )
    return followed


def _rows_in_doubt_error(main: Table, column: str) -> BadInputError:
    return _in_doubt_error(
        f"An earlier version scaled the weights of {main.name()}, and did not record enough to "
        f"tell which rows of {column} have changed since",
        f"{column} is",
    )


def _in_doubt_error(reason: str, subject: str) -> BadInputError:
    return BadInputError(
        f"{reason}: put the original weights back in {WEIGHTS} wherever {subject} still "
        f"uncorrected, and remove the column {GAIN_FLAG}."
    )


def _weights_factor_by_antenna(main: Table) -> bool:
    """Return whether the weights are their originals times a factor for each of two antennas.

    Each dump is tested in the channel that has most samples.
    """
    for _, rows, shape in _pieces(main):
        view = select(main, rows)
        now, kept = (read_weights(view, name, shape) for name in (WEIGHTS, ORIGINAL_WEIGHTS))
        flags = read_cells(view, ["FLAG"], np.zeros(shape, bool))
        with np.errstate(all="ignore"):
            usable, logs = ~flags & (kept > 0) & np.isfinite(kept), np.log(now / kept.astype(float))
        appended = not filled(view, ORIGINAL_FLAG).all() or now[kept == 0].any()
        if appended or not np.isfinite(logs[usable]).all():
            return False
        antennas = np.stack([view.getcol("ANTENNA1"), view.getcol("ANTENNA2")], axis=1)
        times = view.getcol("TIME")
        for dump in (np.flatnonzero(times == time) for time in np.unique(times)):
            channel = usable[dump, :, 0].sum(axis=0).argmax()
            if len(own := dump[usable[dump, channel, 0]]):
                design = (antennas[own, :, None] == np.unique(antennas[own])).sum(axis=1)
                factors = np.linalg.lstsq(design, logs[own, channel, 0])[0]
                if np.abs(design @ factors - logs[own, channel, 0]).max() > 1e-5:
                    return False
    return True


def _difference_shows(gains: NDArray, before: NDArray, after: NDArray) -> NDArray[np.bool_]:
    """Test the amplitudes of gains by the difference of two hands, which a model does not alter."""
    old, new = (np.abs(np.diff(each)) for each in (before, after))
    rounding = 1e-6 * (np.abs(before) + np.abs(after) * gains[..., :1]).sum(axis=-1, keepdims=True)
    # Among many samples, a few have equal hands by chance. If many do, they prove nothing.
    telling = old > rounding
    by_chance = np.count_nonzero(~telling & (rounding > 0)) < 0.01 * np.count_nonzero(telling)
    return (telling | by_chance) & (gains > 0) & (np.abs(new * gains - old) <= rounding)
