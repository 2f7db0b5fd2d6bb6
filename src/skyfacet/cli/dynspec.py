"""The command that makes dynamic spectra."""

from pathlib import Path
from typing import Annotated

import msgspec
import typer

from skyfacet.cli import jobs, settings, side_files
from skyfacet.cli.runs import follow
from skyfacet.cli.service import connect_with_workers
from skyfacet.client import display
from skyfacet.client.inputs import protect
from skyfacet.client.options import Running, Selecting
from skyfacet.data import quantities
from skyfacet.data.sky import Direction
from skyfacet.errors import BadInputError


def dynspec(
    name: jobs.Name,
    *,
    at: Annotated[tuple[str, str] | None, typer.Option(metavar="RA DEC", help="One place.")] = None,
    sources: Annotated[
        str | None,
        typer.Option(metavar="FILE", help="A source list, or a file with RA DEC on each line."),
    ] = None,
    selection: Selecting,
    subtract: Annotated[
        str | None, typer.Option(metavar="MODEL", help="Take away MODEL.fits or a run first.")
    ] = None,
    applied: Annotated[
        str | None, typer.Option("--gains", metavar="RUN", help="Correct by this run's gains.")
    ] = None,
    output: Annotated[
        Path | None, typer.Option("--output", "-o", help="Write SPECTRA.fits.")
    ] = None,
    detach: jobs.Detach = False,
    options: Running,
    _file: settings.File = None,
) -> None:
    """Find the brightness in every dump and channel, at up to 1,000 places."""
    from skyfacet.client.planes import require_fits
    from skyfacet.formats.output import check_destination

    if bool(at) == bool(sources):
        raise BadInputError("Say where: give either --at RA DEC or --sources FILE.")
    places = [quantities.direction(at)] if at else _places_in(sources or "")
    if output:
        jobs.require_waiting(detach, "-o")
        require_fits(output)
        check_destination(output, replace=True)
        protect(side_files.files_read(subtract, sources), [output])
    sky = None if subtract is None else jobs.model_named(subtract)
    with connect_with_workers() as (client, ensure_workers):
        client.observation(name)
        ensure_workers()
        with display.progress_bar("Sending the model") as update:
            run = client.dynspec(
                name,
                places,
                options,
                selection=selection,
                subtract=sky,
                gains=applied,
                progress=update,
            ).id
        if detach:
            jobs.leave(run)
            return
        follow(client, run, ensure_workers)
        if output:
            client.export_dynamic_spectra(run, output)
            print(f"Wrote {output}.")
        else:
            jobs.say_how_to_export(run, "its spectra", "-o SPECTRA.fits")


def _places_in(sources: str) -> list[Direction]:
    """Read a file of places. In its stead `skyfacet settings` gives them as JSON, in radians."""
    from skyfacet.formats.dynspec import read_places

    if not sources.startswith("[["):
        return read_places(Path(sources))
    try:
        return msgspec.json.decode(sources, type=list[Direction])
    except msgspec.DecodeError as error:
        raise BadInputError(f"Give --sources a file ({error}).") from None
