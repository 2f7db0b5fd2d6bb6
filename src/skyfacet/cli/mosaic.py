"""The command that joins the images of several pointings."""

from typing import Annotated

import typer

from skyfacet.cli import jobs, outputs, settings, side_files, sizing
from skyfacet.cli.runs import follow
from skyfacet.cli.service import connect_with_workers
from skyfacet.client import wording
from skyfacet.client.inputs import h5parms_of_run, protect
from skyfacet.client.options import Running
from skyfacet.data import quantities


def mosaic(
    runs: Annotated[
        list[str], typer.Argument(metavar="RUN...", help="Complete runs of invert or selfcal.")
    ],
    *,
    size: Annotated[
        int | None, typer.Option(help="Pixels along each side. Default: enough for every image.")
    ] = None,
    height: sizing.Height = None,
    scale: Annotated[
        str | None,
        typer.Option(metavar="ANGLE", help="A pixel's width. Default: the finest of the runs'."),
    ] = None,
    centre: Annotated[
        tuple[str, str] | None,
        typer.Option(metavar="RA DEC", help="Of the mosaic. Default: the mean of the runs'."),
    ] = None,
    primary_beam: Annotated[
        str,
        typer.Option(
            metavar="BEAM",
            help="meerkat, meerkat:L, meerkat:UHF, airy, airy:13.5m or none. By default each "
            "run's is chosen from its data.",
        ),
    ] = "auto",
    cube: Annotated[
        bool | None, typer.Option(help="Write the planes as one file. Default: as the first run.")
    ] = None,
    rest_frequency: Annotated[
        str | None,
        typer.Option(metavar="FREQUENCY", help="For that file. Default: the first run's."),
    ] = None,
    output: outputs.ImageOutput = None,
    detach: jobs.Detach = False,
    options: Running,
    _file: settings.File = None,
) -> None:
    """Join images or cubes at one restoring beam, weighted by their primary beams and noise.

    The weights are written beside the mosaic, as IMAGE-weight.fits.
    """
    if output:
        jobs.require_waiting(detach, "-o")
        for path in output, wording.beside(output, "weight"):
            outputs.check_image_output(path)
    protect(inputs := side_files.files_read(_file), [output])
    sizing.check(size, scale)
    with connect_with_workers() as (client, ensure_workers):
        client.status(runs[0])
        if side_files.found_beside(output):
            inputs += [path for id in runs for path in h5parms_of_run(client, client.status(id))]
        ensure_workers()
        run = client.mosaic(
            runs,
            options,
            size=size,
            height=height,
            pixel=wording.pixel(scale),
            centre=wording.direction(centre),
            primary_beam=primary_beam,
            cube=cube,
            rest_frequency=None if rest_frequency is None else quantities.frequency(rest_frequency),
        )
        if detach:
            jobs.leave(run.id)
            return
        follow(client, run.id, ensure_workers)
        if not output:
            jobs.say_how_to_export(run.id, "it", "-o MOSAIC.fits")
            return
        with side_files.replacing_earlier(output, run.id, inputs):
            outputs.write_planes(client, run.id, output, outputs.planes_beside(run))
