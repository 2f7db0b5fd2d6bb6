"""Putting back the weights and flags that the exports of earlier versions replaced.

Those exports scaled WEIGHT_SPECTRUM and added to FLAG, and kept the originals in columns of their
own. Such a set is refused until it has been restored. Where the export's checksums prove that
nothing has written its weights or flags since, the originals go back. Otherwise the user must say.

Nothing is deleted: every column that is replaced or retired stays, as SKYFACET_OLD_*.
"""

import filecmp
import shlex
import shutil
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal, NamedTuple

import numpy as np
import xxhash
from numpy.typing import NDArray

from skyfacet.errors import BadInputError
from skyfacet.formats.archive import Rows
from skyfacet.formats.ms import ownership
from skyfacet.formats.ms.description import identity
from skyfacet.formats.ms.ownership import KEPT, checksum, record_of
from skyfacet.formats.ms.pieces import cell_shapes, pieces
from skyfacet.formats.ms.swap import manager_files, open_for_swap, replacing_columns
from skyfacet.formats.ms.tables import (
    BLANK,
    UNDO,
    WEIGHTS,
    Table,
    data_columns,
    filled,
    open_part,
    read_cells,
    read_weights,
    select,
)
from skyfacet.formats.output import make_durable

Choice = Literal["original", "current"]

_ORIGINAL_WEIGHTS = KEPT + WEIGHTS
_GAIN_FLAG = "SKYFACET_GAIN_FLAG"  # the flags that the last export added, and its record
_ROW_CHECKSUM = "SKYFACET_ROW_CHECKSUM"  # of each row of the data that it corrected
_SIGNS = _ORIGINAL_WEIGHTS, KEPT + "FLAG", _GAIN_FLAG
_RETIRED = *_SIGNS, _ROW_CHECKSUM, "SKYFACET_PREVIOUS_FLAG"
_CORRECTED_FROM = "SKYFACET_CORRECTED_FROM"  # a keyword of each corrected column
_NO_SPECTRUM = ""  # no column's name, so that WEIGHT is read
_SAME_WEIGHT = 5e-7  # of a weight: the rounding of a gain that has only a phase


@dataclass(frozen=True)
class Restoration:
    """What `restore_originals` changed."""

    weights: bool  # whether the original weights were put back
    unflagged: int  # the samples that lost the export's flag, counting each correlation
    rewritten: int  # the rows that have new data, and so keep their current weights and flags
    blanked: tuple[str, ...]  # the corrected columns that now have NaN in those samples
    retired: tuple[str, ...]  # the corrected columns that had already lost flags which they need


def require_restored(main: Table) -> None:
    """Refuse a set, or a view of sets, whose weights and flags an earlier version replaced."""
    for path in main.partnames(True):
        with open_part(path) as part:
            if _needs_restoring(part):
                raise BadInputError(
                    f"An earlier version's export changed the weights and flags of {path}: "
                    f"run `skyfacet restore-ms {shlex.quote(path)}` once, to put them back."
                )


def restore_originals(
    path: str | Path, weights: Choice | None = None, flags: Choice | None = None
) -> Restoration | None:
    """Undo an earlier version's changes to a set's weights and flags, all at once or not at all.

    Args:
        path: The Measurement Set.
        weights: Whether it gets those from before the export, or keeps its current ones.
        flags: Whether it loses the flags that the export added, or keeps all its current ones.
            Each is needed only where the set does not prove that the export wrote last.

    Returns:
        What was changed, or None if the set needed no restoring.
    """
    if not {weights, flags} <= {None, "original", "current"}:
        raise BadInputError("The weights and the flags are each either original or current.")
    _undo_interrupted_removal(Path(path))
    with open_for_swap(Path(path)) as main:
        if not _needs_restoring(main):
            return None
        export = _EarlierExport(main, weights, flags)
        is_scaled, has_spectrum, unflagged, rewritten, values = False, False, 0, 0, 0
        for piece in export.restored():
            is_scaled |= piece.is_scaled
            has_spectrum |= piece.has_spectrum
            unflagged += int(np.count_nonzero(piece.unflagged))
            rewritten += piece.rewritten
            values += piece.flags.size
        export.require_no_doubt(is_scaled, bool(unflagged))
        retired = export.outdated_columns()
        blanked = [name for name in export.corrected_columns() if unflagged and name not in retired]
        _write(main, export, has_spectrum, blanked, retired, values * (5 + 8 * len(blanked)))
        return Restoration(
            weights != "current", unflagged, rewritten, tuple(blanked), tuple(retired)
        )


def old_name(column: str) -> str:
    """Return the name under which restoring keeps a column."""
    return "SKYFACET_OLD_" + column.removeprefix("SKYFACET_")


def _needs_restoring(main: Table) -> bool:
    """A copy that left out the export's columns is known by a keyword of its scaled weights."""
    return not set(_SIGNS).isdisjoint(main.colnames()) or any(record_of(main, WEIGHTS).values())


class _Piece(NamedTuple):
    """Some rows as they will be. Arrays are [row, channel, correlation]."""

    rows: Rows
    weights: NDArray[np.float32]
    flags: NDArray[np.bool_]
    unflagged: NDArray[np.bool_]
    is_scaled: bool  # whether their current weights are others
    has_spectrum: bool  # or else WEIGHT says all
    rewritten: int  # how many of them have new data


class _EarlierExport:
    """What an earlier version left in a set. The first to export recorded no checksums."""

    def __init__(self, main: Table, weights: Choice | None, flags: Choice | None) -> None:
        self._main, self._weights, self._flags = main, weights, flags
        self._record = record_of(main, _GAIN_FLAG)
        self._sources: dict[str, Any] = self._record.get("sources", {"others": {}})
        self._late_flags = self._find_late_flags()
        self._was_recalibrated = False  # is found as the rows are read

    def restored(self) -> Iterator[_Piece]:
        for _, near, shape in pieces(self._main):
            fields = select(self._main, near).getcol("FIELD_ID")
            own = [self._piece(near[fields == f], f, shape[1:]) for f in np.unique(fields).tolist()]
            *arrays, changes, spectra, counts = zip(*own, strict=True)
            order = np.concatenate(arrays[0]).argsort()
            rows, weights, flags, unflagged = (np.concatenate(each)[order] for each in arrays)
            yield _Piece(rows, weights, flags, unflagged, any(changes), any(spectra), sum(counts))

    def _piece(self, rows: Rows, field: int, cell: tuple[int, int]) -> _Piece:
        view, shape = select(self._main, rows), (len(rows), *cell)
        source = self._sources.get(str(field), self._sources.get("others"))
        has_old_data = self._has_old_data(view, field, shape)
        current, spectrum = read_weights(view, WEIGHTS, shape), _original_spectrum(source or {})
        goes_back = has_old_data & (source is not None and self._weights != "current")
        weights = np.where(goes_back[:, None, None], read_weights(view, spectrum, shape), current)
        flags, added, late = (
            read_cells(view, names, np.zeros(shape, bool))
            for names in (["FLAG"], [_GAIN_FLAG], self._late_flags)
        )
        unflagged = flags & added & ~late & has_old_data[:, None, None] & (self._flags != "current")
        return _Piece(
            rows,
            weights,
            (flags | late) & ~unflagged,
            unflagged,
            not np.allclose(current, weights, _SAME_WEIGHT, 0, equal_nan=True),
            bool(np.where(goes_back, filled(view, spectrum), filled(view, WEIGHTS)).any()),
            int(np.count_nonzero(~has_old_data)),
        )

    def _has_old_data(self, view: Table, field: int, shape: tuple[int, ...]) -> NDArray[np.bool_]:
        """Return False for the rows that are known to have new DATA, such as the corrected ones.

        If the export corrected another column, new values there do not show what suits DATA.
        """
        source = self._sources.get(str(field), {})
        is_known = "has_checksums" in source and _ROW_CHECKSUM in view.colnames()
        if not is_known or self._weights == "original":  # which says that no data are corrected
            return np.ones(shape[0], bool)
        data = read_cells(view, [source["column"]], np.zeros(shape, np.complex64))
        sums = np.fromiter(map(xxhash.xxh32_intdigest, data), np.uint32, len(data))
        is_old = sums.view(np.int32) == view.getcol(_ROW_CHECKSUM).ravel()
        if source["column"] == "DATA":
            return is_old
        self._was_recalibrated |= not is_old.all()
        return np.ones_like(is_old)

    def require_no_doubt(self, is_scaled: bool, has_added_flags: bool) -> None:
        """Raise if restoring might undo another program's work, and the user has not chosen."""
        main, record, options = self._main, self._record, []
        wanted = {_original_spectrum(each) for each in self._sources.values()} - {_NO_SPECTRUM}
        had_none = _GAIN_FLAG in main.colnames() and not record.get("has_originals")
        if self._weights != "current" and not (had_none or wanted <= set(main.colnames())):
            raise BadInputError(
                f"{main.name()} has lost its original weights: restore the set that it was copied "
                "from, or add `--weights current` if its weights suit the data that you image."
            )
        are_rows_known = _ROW_CHECKSUM in main.colnames() and all(
            "has_checksums" in each and key != "others" for key, each in self._sources.items()
        )
        are_rows_known &= not self._was_recalibrated
        if (is_scaled and not self._weights) and not (
            are_rows_known and record["weights"] == checksum(main, WEIGHTS)
        ):
            options.append("weights")
        # Flagging a sample that is flagged already changes no value, so the files' times count too.
        if (has_added_flags and not self._flags) and not (
            are_rows_known
            and record["flag_times"] == [f.stat().st_mtime_ns for f in manager_files(main, "FLAG")]
            and record["flags"] == checksum(main, "FLAG")
        ):
            options.append("flags")
        if options:
            undo, keep = (
                " ".join(f"--{each} {choice}" for each in options)
                for choice in ("original", "current")
            )
            raise BadInputError(
                f"Another program may have written the {' and '.join(options)} of {main.name()} "
                f"since the export: add `{undo}` to undo the export's changes all the same, "
                f"or `{keep}` to keep them as they stand."
            )

    def corrected_columns(self) -> list[str]:
        """List the columns that the export left uncorrected wherever it flagged."""
        names = (name for name in data_columns(self._main) if not name.startswith("SKYFACET_"))
        names = (name for name in names if name != "DATA")  # which is never written
        return [name for name in names if _CORRECTED_FROM in self._main.getcolkeywords(name)]

    def outdated_columns(self) -> list[str]:
        """List the corrected columns whose flags an export to another column took back."""
        named = {name for each in self._sources.values() for name in each.get("outdated", ())}
        present = named.intersection(self.corrected_columns())
        return sorted(name for name in present if not ownership.kept_name(self._main, name))

    def _find_late_flags(self) -> list[str]:
        """Name the column that was FLAG, if a program that stayed open has saved flags there."""
        main, old = self._main, self._record.get("replaced_flags", {})
        if old.get("column") not in main.colnames() or old.get("identity") != identity(main):
            return []
        return [] if old["checksum"] == checksum(main, old["column"]) else [old["column"]]


def _original_spectrum(source: dict[str, Any]) -> str:
    """Name the column with a field's weights for DATA, which need not be what was corrected."""
    return str(source.get("older", {}).get("DATA", source).get("kept", _ORIGINAL_WEIGHTS))


def _write(
    main: Table,
    export: _EarlierExport,
    has_spectrum: bool,
    blanked: list[str],
    retired: list[str],
    room: int,
) -> None:
    retired = [*retired, *(name for name in main.colnames() if name.startswith(_RETIRED))]
    columns: dict[str, str | None] = {name: old_name(name) for name in (*retired, WEIGHTS, "FLAG")}
    columns |= {name: old_name(name) for name in blanked}
    kinds = {"FLAG": "boolean"} | dict.fromkeys(blanked, "complex")
    kinds |= {WEIGHTS: "float"} if has_spectrum else {}
    shapes = cell_shapes(main)
    with replacing_columns(main, columns, room) as draft:
        for name, kind in kinds.items():
            draft.add(name, kind, shapes)
            draft.copy_keywords(name, main, name)
        own = {name: ownership.OwnColumn(main, draft, name) for name in blanked}
        for rows, weights, flags, unflagged, *_ in export.restored():
            draft.put("FLAG", rows, flags)
            if has_spectrum:
                draft.put(WEIGHTS, rows, weights)
            for name in blanked:
                data = read_cells(select(main, rows), [name], np.zeros(flags.shape, np.complex64))
                own[name].put(rows, np.where(unflagged, BLANK, data))
        for name in blanked:
            if not ownership.kept_name(main, name):
                own[name].mark_as_ours()


def _undo_interrupted_removal(path: Path) -> None:
    """Put back the files that the first versions were deleting when an export was killed."""
    with suppress(FileNotFoundError, NotADirectoryError):
        if filecmp.cmp(path / UNDO / "table.dat", path / "table.dat", shallow=False):
            for saved in (path / UNDO).glob("table.f*"):
                if not (path / saved.name).exists():
                    (path / saved.name).hardlink_to(saved)
            make_durable([path])
    shutil.rmtree(path / UNDO, ignore_errors=True)
