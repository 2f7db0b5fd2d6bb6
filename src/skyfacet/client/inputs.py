"""Keeping outputs off the files that they are made from."""

import glob
from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path

from skyfacet.api.schemas import RunStatus
from skyfacet.client.api import Api
from skyfacet.errors import BadInputError, ConflictError, DamagedError, NotFoundError


def protect(inputs: Sequence[Path], written: Iterable[Path | None]) -> None:
    """Refuse, before the run, to write over a file that the command reads."""
    for path in filter(None, written):
        if found := input_holding(path, inputs):
            raise BadInputError(
                f"Writing {path} would destroy {found}, which this command reads: "
                "give the output another name."
            )


def protect_h5parms(h5parms: Sequence[Path], written: Iterable[Path | None]) -> None:
    """Refuse to write over an H5parm with which a run's data were ingested."""
    for path in filter(None, written):
        if found := input_holding(path, h5parms):
            raise BadInputError(
                f"Writing {path} would destroy {found}, with which these data were ingested, and "
                "which an export of them reads again: give the output another name."
            )


def h5parms_of(api: Api, names: Iterable[str]) -> list[Path]:
    """List the H5parms with which these observations were ingested, if they are still in place."""
    given = set[str | None]()
    for name in names:
        with suppress(ConflictError, DamagedError, NotFoundError):  # it cannot be exported
            found = api.observation(name)
            if found.state == "open":
                senders = api.ingest_progress(found).deliveries
                given |= {file.gains for each in senders for file in each.files}
            else:
                given |= {file.gains for file in api.source_files(name)}
    return [path for text in given if text and (path := file_named(text))]


def h5parms_of_run(api: Api, run: RunStatus) -> list[Path]:
    return h5parms_of(api.pinned(run.observations), (each.name for each in run.observations))


def is_h5parm(gains: str | Path | None) -> bool:
    """Tell a file of gains from the id of a run or an upload, which has no dot."""
    return isinstance(gains, Path) or "." in (gains or "")


def file_named(text: str) -> Path | None:
    """Return the file that an option names, perhaps with choices after a colon, if it exists."""
    for each in filter(None, (text, text.rpartition(":")[0])):
        with suppress(OSError):
            if Path(each).exists():
                return Path(each)
    return None


def input_holding(path: Path, inputs: Sequence[Path]) -> Path | None:
    """Return the input that an existing file is, under any name, or lies within."""
    places = [path, *path.resolve().parents] if path.exists() else []
    there = filter(Path.exists, inputs)
    return next((each for each in there if any(map(each.samefile, places))), None)


def sub_band_files(name: str) -> list[str]:
    """List the files of a pattern such as 'sky-*-model.fits', or of WSClean's `-name` prefix.

    WSClean's mean over the band, whose name has MFS, is left out.
    """
    pattern = name if glob.has_magic(name) else f"{name}-[0-9][0-9][0-9][0-9]-model.fits"
    files = sorted(each for each in glob.glob(pattern) if "-MFS-" not in Path(each).name)  # noqa: PTH207
    for number in range(_series_length(files)) if files and pattern != name else ():
        if not Path(missing := f"{name}-{number:04}-model.fits").exists():
            raise BadInputError(f"{missing} is missing: restore it, or name the rest by a pattern.")
    return files


def _series_length(files: Sequence[str]) -> int:
    """Count the sub-bands that an imager wrote, by what the first file says if it does."""
    from skyfacet.formats.fits import FitsModel

    try:
        series = FitsModel(files[0], sub_band=True).series
    except BadInputError:  # which is reported when the model is read
        series = None
    return max(len(files), series.sub_bands if series else 0)
