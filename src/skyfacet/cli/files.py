"""Jobs that are given files in place of an observation's name, and ingest them only once."""

from __future__ import annotations

import re
import secrets
import sys
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import wraps
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from skyfacet.api import CLUSTER_USER
from skyfacet.cli.service import connect, expect_transfers
from skyfacet.client import Client, display
from skyfacet.data.merging import groups_for
from skyfacet.data.selection import EVERYTHING, Selection
from skyfacet.data.sky import stokes_name, stokes_sibling_names
from skyfacet.errors import (
    AlreadyIngestedError,
    BadInputError,
    ConflictError,
    DamagedError,
    NotFoundError,
)

if TYPE_CHECKING:
    from skyfacet.api.schemas import ObservationInfo, RunStatus
    from skyfacet.formats.sorting import ChunkedFile

Column = Annotated[
    str | None, typer.Option(help="The file's column that holds the visibilities. Default: DATA.")
]
Field = Annotated[str | None, typer.Option(help="The file's field, by number or name, if several.")]
WeightsFrom = Annotated[
    str | None,
    typer.Option(help="WEIGHT, the default, or SIGMA, which describes DATA after CASA's applycal."),
]

_FILE_SUFFIXES = (".ms", ".mms", ".uvfits", ".zarr")


class _Reused:
    """The observations that this command has taken for its files without comparing their chunks."""

    def __init__(self) -> None:
        self.clear()

    def clear(self) -> None:
        self.files: dict[str, Sequence[ChunkedFile]] = {}
        self.ids: dict[str, list[str]] = {}  # one for each Stokes parameter
        self.beyond_mending = set[str]()
        self.has_run = False

    def named_in(self, complaint: str) -> list[str]:
        """List those whose objects a complaint names, by keys that have their ids in them."""
        return [name for name in self.files if any(id in complaint for id in self.ids[name])]


_REUSED = _Reused()


def open_recordings(
    paths: Sequence[Path],
    column: str | None,
    field: str | None,
    stokes: str,
    weights: str | None,
    **choices: Any,
) -> list[ChunkedFile]:
    """Check the files for an ingest, and decide their chunks. For `choices`, see `open_files`."""
    from skyfacet.client.ingest import open_files, suitable_processes
    from skyfacet.client.parallel import allow_forking

    allow_forking()
    files = open_files(
        paths, column or "DATA", field, stokes, weights=weights or "WEIGHT", **choices
    )
    expect_transfers(suitable_processes(sum(each.visibilities for each in files)))
    return files


def say_how_read(files: Sequence[ChunkedFile], column: str | None) -> None:
    """Say what may surprise. Other imagers would have taken the corrected data unasked."""
    for sentence in dict.fromkeys(remark for each in files for remark in each.remarks):
        _remark(sentence)
    if column is None and any(each.has_corrected_data for each in files):
        _remark("Took DATA. There is also CORRECTED_DATA: to take that, give it to --column.")


def _remark(sentence: str) -> None:
    print(sentence, file=sys.stderr)  # so that a detached run's id stays alone on standard output


def observation_names(
    arguments: Sequence[str],
    column: str | None,
    field: str | None,
    stokes: str | None = None,
    gains: str | None = None,
    preferred: Sequence[str] = (),
    selection: Selection = EVERYTHING,
    weights: str | None = None,
    template: bool = False,
) -> list[str]:
    """Return the observations that a job's arguments name, first ingesting any that are files.

    The files make one observation, unless the `selection` would then mean other windows or dumps.
    A file that exists wins over an observation of that name, which anybody may have chosen.
    `gains` is an H5parm, which is applied as the files are ingested.
    An observation that is `preferred` stands for the files if it has exactly their samples.
    """
    paths = files_among(arguments)
    if absent := [each for each in paths if not Path(each).exists()]:
        with connect() as client:
            paths = [x for x in paths if x not in absent or not _means_a_namesake(client, x)]
    if gains and len(paths) < len(arguments):
        raise BadInputError(
            "An H5parm is applied as data are ingested: name the Measurement Set itself, "
            "or give --gains to `ingest`."
        )
    if not paths:
        if column or field or weights:
            raise BadInputError(
                "--weights-from, --column and --field are for files: give them to `ingest`."
            )
        return list(arguments)
    files = open_recordings(
        list(map(Path, paths)),
        column,
        field,
        stokes or "I",
        weights,
        gains=gains,
        wanted=selection,
        template=template,
    )
    with connect() as client:  # only now, since the command's own service may still be starting
        for each in paths:
            if namesake := _namesake(client, each):
                _remark(f"Taking the file {each}, and not {namesake}.")
    groups = groups_for(selection, [each.description for each in files])
    names = [_ingest_once([files[place] for place in group], preferred) for group in groups]
    say_how_read(files, column)
    return [*names, *(each for each in arguments if each not in paths)]


def files_among(arguments: Sequence[str]) -> list[str]:
    """Return those of a job's arguments that may be files, and not observations' names."""
    return [each for each in arguments if _looks_like_a_file(each)]


def _looks_like_a_file(argument: str) -> bool:
    path = Path(argument)
    if "/" in argument or path.suffix.lower() in _FILE_SUFFIXES:
        return True
    if not path.exists():
        return False
    from skyfacet.formats.recordings import holds_visibilities

    return holds_visibilities(path)


def _means_a_namesake(client: Client, absent_file: str) -> bool:
    if namesake := _namesake(client, absent_file):
        _remark(f"There is no file {absent_file} here, so taking {namesake}.")
    return bool(namesake)


def _namesake(client: Client, file: str) -> str | None:
    """Describe the observation that has the same name as a file, if there is one."""
    if "/" in file or (found := _observation(client, file)) is None:
        return None
    return f"the observation {file}, which belongs to {found.owner}"


def _observation(client: Client, name: str) -> ObservationInfo | None:
    with suppress(NotFoundError, BadInputError):
        return client.observation(name)
    return None


def _has_the_samples(client: Client, name: str, files: Sequence[ChunkedFile]) -> bool:
    """Compare every chunk of the files with a sealed observation's, by repeating its ingest."""
    try:
        with display.progress_bar("Comparing") as update:
            client.ingest(files, name, progress=update)  # which returns if it has mended any
    except ConflictError as error:
        return isinstance(error, AlreadyIngestedError)
    return True


def _has_the_same_weights(
    client: Client, observation: ObservationInfo, name: str, files: Sequence[ChunkedFile]
) -> bool:
    """Tell WEIGHT from SIGMA, for which earlier versions gave a file's ingests the one `name`."""
    try:
        read = client.ingest_progress(observation).deliveries
    except DamagedError:  # which comparing them mends, if they are the same
        with suppress(DamagedError):
            return _has_the_samples(client, name, files)
        return False
    from_sigma = files[0].description.files[0].from_sigma
    return all(file.from_sigma == from_sigma for each in read for file in each.files)


def _has_the_description(
    client: Client, observation: ObservationInfo, files: Sequence[ChunkedFile]
) -> bool:
    """Return whether the files still say all that was stored of them, if that is known yet."""
    with suppress(DamagedError, NotFoundError):  # it is then mended, or ingested again
        if observation.state == "sealed":
            whole = files[0].description
            for each in files[1:]:
                whole, _ = whole.merged(each.description, is_accepted=True)
            return whole.is_stored_as(observation.pointing, client.contents(observation.name))
    return True


def _reuse(client: Client, name: str, files: Sequence[ChunkedFile]) -> str:
    _remark(f"Using the observation {name}, which was ingested earlier.")
    siblings = (_observation(client, stokes_name(name, each)) for each in files[0].stokes)
    _REUSED.files[name], _REUSED.ids[name] = files, [each.id for each in siblings if each]
    return name


def mending(command: Callable[..., None]) -> Callable[..., None]:
    """Return a command that mends and begins again, if it finds a file's observation harmed."""

    @wraps(command)
    def run(**arguments: object) -> None:
        _REUSED.clear()
        try:
            return command(**arguments)
        except DamagedError as error:
            if _REUSED.has_run or not (names := _REUSED.named_in(str(error))):
                raise
        with connect() as client:
            for name in names:
                try:
                    _mend(client, name)
                except DamagedError:
                    _REUSED.beyond_mending.add(name)
        return command(**arguments)

    return run


def mend_inputs(client: Client, run: RunStatus) -> None:
    """Send files again if a run has found their observation lost or damaged in the store."""
    _REUSED.has_run = True
    for name in _REUSED.named_in(" ".join([run.error or "", *run.warnings])):
        _mend(client, name)


def _mend(client: Client, name: str) -> None:
    with suppress(AlreadyIngestedError):
        client.ingest(_REUSED.files.pop(name), name)
        _remark(f"Sent again what the store had lost of the observation {name}.")


def _ingest_once(files: Sequence[ChunkedFile], preferred: Sequence[str]) -> str:
    """Ingest the files unless they were ingested as they are now, and return their name.

    The name ends in a digest of the files' versions, so edited files are never taken for old ones.
    Files whose version cannot be known are ingested every time.
    Anybody can take a name, so one that holds another owner's data, or other data, is passed over.
    """
    from skyfacet.client.ingest.sources import fingerprint_of, version_of
    from skyfacet.store import checksum

    stem = re.sub(r"[^\w-]+", "_", files[0].path.stem, flags=re.ASCII).lstrip("-")[:60] or "data"
    with connect() as client:
        user = client.users.me().name
        ours = client.owner if user == CLUSTER_USER else user, fingerprint_of(files)
        digest = checksum(user.encode(), (version_of(files) or secrets.token_hex()).encode())

        def is_ours(one: ObservationInfo, name: str) -> bool:
            is_named_so = (one.owner, one.fingerprint) == ours
            return is_named_so and _has_the_same_weights(client, one, name, files)

        for name in preferred:
            own = _observation(client, name)
            if not own or not is_ours(own, name) or own.state != "sealed":
                continue
            if name == f"{stem}-{digest[:10]}" or _has_the_samples(client, name, files):
                return _reuse(client, name, files)
        refusals = dict[str, ConflictError]()
        while True:
            name = f"{stem}-{digest[:10]}"
            found = {each: _observation(client, each) for each in stokes_sibling_names(name)}
            is_taken = any(one and not is_ours(one, name) for one in found.values())
            first = next(filter(None, found.values()), None)
            is_taken = is_taken or bool(first and not _has_the_description(client, first, files))
            if is_taken or name in _REUSED.beyond_mending:
                digest = checksum(digest.encode())
                continue
            wanted = [found[stokes_name(name, each)] for each in files[0].stokes]
            if all(each and each.state == "sealed" for each in wanted):
                return _reuse(client, name, files)
            if name in refusals:
                raise refusals[name]
            try:
                with display.progress_bar("Ingesting") as update:
                    accepted = client.ingest(files, name, progress=update).accepted
            except ConflictError as error:  # another command may have come first: look again
                refusals[name] = error
                continue
            _remark(f"Ingested {accepted.visibilities:,} visibilities as the observation {name}.")
            return name
