"""Corrected or residual visibilities as one new column of the user's own Measurement Set.

A set has one FLAG and one WEIGHT_SPECTRUM for all its data columns, so changing them to suit one
column would spoil the others. They are left alone, and a sample with no corrected value is NaN.
Flags are added for such samples only on request, and are never taken back.
"""

from collections.abc import Iterable, Sequence
from dataclasses import replace
from pathlib import Path

import numpy as np

from skyfacet.formats.ms.correcting import (
    CorrectedBatch,
    Correction,
    CorrectionReport,
    Corrector,
    possible_sources,
)
from skyfacet.formats.ms.flag_versions import check_flag_versions, save_flag_version
from skyfacet.formats.ms.model import Predicted, TargetMeasurementSet
from skyfacet.formats.ms.ownership import OwnColumn, kept_name, name_if_kept
from skyfacet.formats.ms.swap import (
    Columns,
    Draft,
    check_swap,
    open_for_swap,
    replacing_columns,
    scratch_folder,
)
from skyfacet.formats.ms.tables import Table, read_array, read_cells, select
from skyfacet.formats.ms.turned import note_turned
from skyfacet.formats.output import reporting_write_errors


def check_correction(path: str | Path, correction: Correction, write_flags: bool = False) -> None:
    """Raise, before any work is done, if this cannot be written to the Measurement Set."""
    with open_for_swap(Path(path), can_copy=True) as main:
        kept = name_if_kept(main, correction.column)
        check_swap(main, *_checked_swap(main, correction, kept, write_flags))


def check_every_sample(path: str | Path, corrections: Sequence[Correction]) -> None:
    """Raise unless a set that has passed `check_correction` still has all that was ingested."""
    with (
        open_for_swap(Path(path), can_copy=True) as main,
        reporting_write_errors(path),
        scratch_folder(main) as scratch,
    ):
        Corrector(main, corrections, corrections[0].column, scratch)


def write_corrected_column(
    path: str | Path,
    corrections: Correction | Sequence[Correction],
    predicted: Iterable[Predicted] | None = None,
    write_flags: bool = False,
) -> CorrectionReport:
    """Write corrected visibilities to a Measurement Set. If this fails, it stays as it was.

    Rows of other fields keep what the column had, or else get a copy of their data.

    Args:
        path: The set that was ingested.
        corrections: One for each field, all for the same column.
        predicted: What is subtracted from those fields, with NaN for each outlier.
        write_flags: Whether to save a version of the flags, and flag the samples that become NaN.
    """
    first = corrections if isinstance(corrections, Correction) else corrections[0]
    column, version = first.column, None
    with open_for_swap(Path(path), can_copy=True) as main:
        kept = kept_name(main, column)
        with replacing_columns(main, *_checked_swap(main, first, kept, write_flags)) as draft:
            corrector = Corrector(main, corrections, column, draft.scratch)
            corrector.target.add_column(draft, column)
            draft.copy_keywords(column, main, corrector.source)
            if write_flags:
                corrector.target.add_column(draft, "FLAG", "boolean")
                draft.copy_keywords("FLAG", main, "FLAG")
            own = OwnColumn(main, draft, column)
            for batch in corrector.batches(predicted, draft.scratch):
                _put(main, draft, own, batch, [column, corrector.source])
            own.mark_as_ours()
            others = column if column in main.colnames() else corrector.source
            note_turned(main, draft, column, corrector.sources, others, keeps=bool(kept))
            if write_flags:
                version = save_flag_version(main, f"Before Skyfacet added flags for {column}")
    return replace(corrector.report, kept=kept, flag_version=version)


def _checked_swap(
    main: Table, correction: Correction, kept: str | None, write_flags: bool
) -> tuple[Columns, int]:
    """Check the set by one chunk. Return the columns to replace, and the room that it takes."""
    target = TargetMeasurementSet(main, correction.column, correction.origin)
    target.protect(possible_sources(main, target, correction)[0])
    if not write_flags:
        return {correction.column: kept}, target.room()
    check_flag_versions(main)
    return {correction.column: kept, "FLAG": None}, target.room(8 + 2 / 8)


def _put(
    main: Table, draft: Draft, column: OwnColumn, batch: CorrectedBatch, sources: list[str]
) -> None:
    """Write a batch. Other fields' rows are copied from the first of `sources` that has them."""
    if batch.parts and len(batch.parts[0].rows) == len(batch.rows):
        data, blanked = batch.parts[0].data, batch.parts[0].blanked
    else:
        data, blanked = np.zeros(batch.shape, np.complex64), np.zeros(batch.shape[:2], bool)
        if sum(len(part.rows) for part in batch.parts) < len(batch.rows):
            read_cells(select(main, batch.rows), sources, data)
        for part in batch.parts:
            places = np.searchsorted(batch.rows, part.rows)
            data[places], blanked[places] = part.data, part.blanked
    column.put(batch.rows, data)
    if "FLAG" in draft.names:
        flags = read_array(select(main, batch.rows), "FLAG")
        draft.put("FLAG", batch.rows, flags | blanked[..., None])
