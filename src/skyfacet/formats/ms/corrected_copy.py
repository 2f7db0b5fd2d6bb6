"""Corrected or residual visibilities as a new Measurement Set, with weights and flags to suit them.

    DATA   = data / (g_p conj(g_q))        in every correlation
    weight = weight * |g_p g_q|^2
    flag   = flag, or either antenna has no good gain, or the sample is an outlier

A value or a weight that is not finite is written as 0, since CASA multiplies flagged ones by 0.

The new set has only the corrected fields' rows, and no other data column, since its weights would
not suit one. The original is only read.
"""

import fcntl
import secrets
import shutil
from collections.abc import Iterable, Iterator, Sequence
from contextlib import closing, contextmanager
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from skyfacet.errors import BadInputError
from skyfacet.formats.ms.aborts import explaining_aborts
from skyfacet.formats.ms.correcting import (
    CorrectedRows,
    Correction,
    CorrectionReport,
    Corrector,
    check_source,
)
from skyfacet.formats.ms.model import Predicted
from skyfacet.formats.ms.swap import PLAIN_MANAGERS, adding_columns, open_to_read, require_room
from skyfacet.formats.ms.tables import (
    WEIGHTS,
    Table,
    data_columns,
    read_array,
    read_cells,
    read_weights,
    select,
    weights_of_sigmas,
)
from skyfacet.formats.ms.turned import note_turned
from skyfacet.formats.output import (
    check_destination,
    draft_was_deleted,
    make_durable,
    reporting_write_errors,
)
from skyfacet.formats.shared_file import is_at

_KINDS = {"DATA": "complex", "FLAG": "boolean", WEIGHTS: "float", "SIGMA_SPECTRUM": "float"}
_VALUE_BYTES = 8 + 1 / 8 + 4 + 4
_ROW_BYTES = 128  # of the columns that have no channels


def check_copy(path: str | Path, new: str | Path, correction: Correction) -> None:
    """Raise, before any work is done, if a corrected copy of a set cannot be written."""
    _check_place(Path(path), Path(new))
    check_source(path, correction)


def write_corrected_copy(
    path: str | Path,
    new: str | Path,
    corrections: Correction | Sequence[Correction],
    predicted: Iterable[Predicted] | None = None,
    scale_weights: bool = True,
) -> CorrectionReport:
    """Write corrected visibilities as a new Measurement Set, which appears only when it is whole.

    Args:
        path: The set that was ingested.
        new: Where the new one goes. Nothing may be there.
        corrections: One for each field.
        predicted: What is subtracted from those fields, with NaN for each outlier.
        scale_weights: Whether the weights follow the gains' amplitudes. Otherwise they are those
            that were ingested.
    """
    new = Path(new)
    _check_place(Path(path), new)
    with open_to_read(Path(path)) as main, reporting_write_errors(new), _beside(new) as folder:
        corrector = Corrector(main, corrections, None, scratch := folder.parent)
        rows = np.flatnonzero(np.isin(main.getcol("FIELD_ID"), corrector.fields))
        whole = corrector.target.room(_VALUE_BYTES) + _ROW_BYTES * main.nrows()
        require_room(new.parent, whole * len(rows) // main.nrows())
        kinds = {k: v for k, v in _KINDS.items() if k != "SIGMA_SPECTRUM" or k in main.colnames()}
        _copy_other_columns(select(main, rows), folder, new)
        with adding_columns(folder) as draft:
            _forget_parts(draft.table)
            for name, kind in kinds.items():
                corrector.target.add_column(draft, name, kind)
                draft.copy_keywords(name, main, corrector.source if name == "DATA" else name)
            note_turned(main, draft, "DATA", corrector.sources, corrector.source, keeps=False)
            for batch in corrector.batches(predicted, scratch):
                for part in batch.parts:
                    places = np.searchsorted(rows, part.rows)
                    for name, values in _cells(main, part, scale_weights).items():
                        if name in kinds:
                            draft.put(name, places, values)
                        elif name in main.colnames():
                            select(draft.table, places).putcol(name, values)
        check_destination(new, replace=False)
        folder.rename(new)
        make_durable([new.parent])
    return corrector.report


def _check_place(path: Path, new: Path) -> None:
    check_destination(new, replace=False)
    if path.resolve() in new.resolve().parents:
        raise BadInputError(f"{new} would lie inside {path}: choose another folder.")


@contextmanager
def _beside(new: Path) -> Iterator[Path]:
    """Yield the place of a new set's draft, in a folder beside it.

    The folder's name is fixed, so that a killed export's draft is found and deleted. The draft's is
    not, since a user may delete the folder under a stopped export, and begin another.
    """
    scratch = new.absolute().with_name(f"{new.name}.skyfacet.partial")
    scratch.mkdir(exist_ok=True)
    with (scratch / "lock").open("a") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise BadInputError(f"Another export is writing {new}: choose another name.") from None
        draft = scratch / f"draft-{secrets.token_hex(4)}"
        try:
            for left in scratch.glob("draft*"):
                shutil.rmtree(left, ignore_errors=True)
            yield draft
        except Exception:
            if not is_at(lock.fileno(), scratch / "lock"):
                raise draft_was_deleted(new) from None
            raise
        finally:
            shutil.rmtree(draft, ignore_errors=True)  # while the lock can be found
            if is_at(lock.fileno(), scratch / "lock"):
                shutil.rmtree(scratch, ignore_errors=True)


def _copy_other_columns(view: Table, folder: Path, new: Path) -> None:
    """Copy the subtables, and the columns that do not depend on the calibration.

    Even a deep copy keeps a virtual column virtual, so that it reads and writes the original. If
    there is one, the copy is given plain storage.
    """
    left_out = {*_KINDS, *data_columns(view)}
    names = [n for n in view.colnames() if n not in left_out and not n.startswith("SKYFACET_")]
    escaped = ("\\" + "\\".join(name) for name in names)  # or TaQL would read A-B as a difference
    try:
        with (
            explaining_aborts(folder.parent),
            closing(view.query(columns=",".join(escaped))) as chosen,
        ):
            is_plain = all(each["TYPE"] in PLAIN_MANAGERS for each in chosen.getdminfo().values())
            stored = {"TYPE": "StandardStMan", "NAME": "Copied", "SPEC": {}, "COLUMNS": names}
            wanted = {} if is_plain else {"*1": stored}  # casacore crashes if it names only some
            chosen.copy(str(folder), deep=True, valuecopy=True, dminfo=wanted).close()
    except RuntimeError as error:
        detail = " ".join(str(error).split()).rstrip(".")
        raise BadInputError(f"Cannot write {new} ({detail}): check the disk.") from error


def _forget_parts(copy: Table) -> None:
    """Remove the notes by which CASA would seek a copy's parts, and `msconcat` its original."""
    if (info := copy.info())["subType"] == "CONCATENATED":
        copy.putinfo(info | {"subType": "", "readme": ""})
    for name in "", *copy.colnames():  # the first stands for the table itself
        for keyword in copy.colkeywordnames(name):
            if "_ForwardColumn" in keyword:
                copy.removecolkeyword(name, keyword)


def _cells(main: Table, part: CorrectedRows, scale_weights: bool) -> dict[str, NDArray]:
    """Compute the new cells of some rows. SIGMA describes DATA, and so follows the weights."""
    view, shape = select(main, part.rows), part.data.shape
    scales = part.weight_scales if scale_weights else part.ingest_scales
    usable = ~part.blanked[..., None]
    counts, sums = usable.sum(axis=1), (scales * usable).sum(axis=1)
    mean = np.divide(sums, counts, np.ones(sums.shape), where=counts > 0)
    column = "SIGMA" if part.from_sigma else "WEIGHT"
    spectrum = read_weights(view, f"{column}_SPECTRUM", shape, column)
    plain = read_cells(view, [column], np.zeros(shape[::2], np.float32))
    if part.from_sigma:
        spectrum, plain = weights_of_sigmas(spectrum), weights_of_sigmas(plain)
    with np.errstate(all="ignore"):  # a flagged sample's weight may be anything
        spectrum, plain = (each.astype(np.float32) for each in (spectrum * scales, plain * mean))
        spectrum, plain = (np.where(np.isfinite(each), each, 0) for each in (spectrum, plain))
        sigmas = [np.where(each > 0, each**-0.5, 0) for each in (spectrum, plain)]
    is_number = np.isfinite(part.data)
    return {
        "DATA": np.where(is_number, part.data, 0),
        "FLAG": read_array(view, "FLAG") | ~is_number,
        WEIGHTS: spectrum,
        "WEIGHT": plain,
        "SIGMA_SPECTRUM": sigmas[0],
        "SIGMA": sigmas[1],
    }
