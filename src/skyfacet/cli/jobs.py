"""Commands that queue runs. Whatever can be checked is checked before a submit."""

import sys
import threading
from collections.abc import Callable
from concurrent.futures import CancelledError, wait
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from skyfacet.cli import (
    cleaning,
    files,
    gains,
    outputs,
    quality,
    runs,
    selecting,
    settings,
    side_files,
    sizing,
)
from skyfacet.cli.service import connect_with_workers, service_exists
from skyfacet.client import Client, RunStatus, cycles, display, wording
from skyfacet.client.inputs import h5parms_of, h5parms_of_run, protect, protect_h5parms
from skyfacet.client.options import (
    AnyCleaning,
    Centred,
    Pointed,
    Running,
    Selecting,
    Solving,
    Weights,
)
from skyfacet.client.parallel import in_daemon_thread
from skyfacet.client.refinements import regions_in, require_passes
from skyfacet.data import quantities
from skyfacet.data.sky import one_stokes, stokes_read
from skyfacet.errors import BadInputError
from skyfacet.science.calibration import Refinement

if TYPE_CHECKING:
    from skyfacet.client.models import AnyModel
    from skyfacet.formats.fits import Role

_UNWINDING_SECONDS = 5.0
_PLANES_AT_ONCE = 8

Name = Annotated[str, typer.Argument(metavar="NAME", help="The observation.")]
NameOrFile = Annotated[
    str, typer.Argument(metavar="NAME", help="The observation, or a file to ingest, once.")
]
Sky = Annotated[
    str, typer.Option(help="MODEL.fits in Jy/pixel, a cube, a source list, or a complete run's id.")
]
Subtract = Annotated[
    str | None, typer.Option(metavar="MODEL", help="Image the data minus MODEL.fits or a run.")
]
Continue = Annotated[
    str | None, typer.Option("--continue", metavar="MODEL", help="Go on cleaning from this model.")
]
MakePsf = Annotated[
    bool, typer.Option("--make-psf", help="Make the PSF, and leave it for `export`.")
]
Detach = Annotated[bool, typer.Option("--detach", help="Print the run's id, and do not wait.")]
Follow = Annotated[
    bool, typer.Option("--follow", help="Begin while NAME is being ingested, and end after that.")
]


def invert(
    names: selecting.Names,
    *,
    size: sizing.Size = None,
    height: sizing.Height = None,
    scale: sizing.Scale = None,
    column: files.Column = None,
    field: files.Field = None,
    weights_from: files.WeightsFrom = None,
    selection: Selecting,
    channels_out: selecting.ChannelsOut = 1,
    intervals_out: selecting.IntervalsOut = 1,
    cube: outputs.Cube = False,
    rest_frequency: selecting.RestFrequency = None,
    spectral_frame: selecting.Frame = None,
    common_beam: selecting.CommonBeam = False,
    fit_order: selecting.FitOrder = None,
    stokes: selecting.StokesOption = None,
    parang: selecting.Parang = False,
    weighting: Weights,
    subtract: Subtract = None,
    applied: gains.Applied = None,
    clean: AnyCleaning,
    mask: cleaning.Mask = None,
    continue_from: Continue = None,
    add_to: gains.AddTo = None,
    primary_beam: cleaning.PrimaryBeam = "auto",
    aim: Pointed,
    strict: quality.Strict = False,
    compare_with: quality.CompareWith = None,
    output: outputs.ImageOutput = None,
    psf: outputs.PsfOutput = None,
    with_psf: MakePsf = False,
    follow: Follow = False,
    detach: Detach = False,
    options: Running,
    _file: settings.File = None,
) -> None:
    """Make the dirty image of one or more observations, or with --niter the cleaned one."""
    places = {product: path for product, path in (("image", output), ("psf", psf)) if path}
    for product, path in places.items():
        require_waiting(detach, "--psf" if product == "psf" else "-o")
        outputs.check_image_output(path)
        if cube:
            outputs.check_cube_output(path, product, stokes, cleaned=bool(clean))
    hertz = None if rest_frequency is None else quantities.frequency(rest_frequency)
    written = [*places.values()]
    clash = psf and output and psf.resolve() == output.resolve()
    has_planes = channels_out * intervals_out > 1
    judge = quality.Judge(strict, compare_with, primary_beam, aim)
    judge.require(bool(clean) and not (detach or has_planes or subtract), stokes or "I")
    if not clean or has_planes or subtract:
        cleaning.require_no_beam(primary_beam, cleaning.ONLY_ONE_CLEAN)
    elif not (output or compare_with):
        cleaning.require_no_beam(primary_beam, cleaning.ONLY_FILES)
    if clean and output and not has_planes:
        cleaning.check_outputs(output)
        written += side_files.found_beside(output, gains=False)
        if psf and psf.name != cleaning.beside(output, "psf").name:
            clash = clash or side_files.is_beside(psf, output)
    elif has_planes or len(stokes or "") > 1:
        ends = side_files.CLEANED_PLANES if clean else side_files.SERIES
        written += [
            each for path in places.values() for each in side_files.found_beside(path, ends)
        ]
    if clash:
        raise BadInputError("An image and the PSF would overwrite each other: name two files.")
    given = subtract, continue_from, *(applied or ()), mask, primary_beam, compare_with, _file
    inputs = side_files.files_read(*given, sets=files.files_among(names))
    protect(inputs, written)
    sky = None if subtract is None else model_named(subtract)
    start = None if continue_from is None else model_named(continue_from)
    window = None if mask is None else model_named(mask, "mask")
    sizing.check(size, scale)
    read = stokes_read(stokes, parang)
    names, left = gains.with_names(
        names,
        applied,
        lambda some, h5parm: files.observation_names(
            some, column, field, read, h5parm, selection=selection, weights=weights_from
        ),
    )
    with connect_with_workers() as (client, ensure_workers):
        cleaning.check_beam(client, client.find(names, stokes), primary_beam, aim)
        if add_to:
            image = cycles.image_of(client, add_to, size, wording.pixel(scale), height)
        else:
            image = sizing.geometry(client, names, size, scale, stokes, height, follow)
        ensure_workers()
        with display.progress_bar("Sending the model") as update:
            status = client.invert(
                names,
                image,
                options,
                selection=selection,
                channels_out=channels_out,
                intervals_out=intervals_out,
                cube=cube,
                rest_frequency=hertz,
                spectral_frame=spectral_frame,
                common_beam=common_beam,
                fit_order=fit_order,
                stokes=stokes,
                parang=parang,
                weighting=weighting,
                psf=with_psf or bool(psf),
                subtract=sky,
                gains=left,
                add_to=add_to,
                cleaning=clean,
                mask=window,
                continue_from=start,
                pointing=aim,
                follow=follow,
                progress=update,
            )
        run = status.id
        if detach:
            leave(run)
            return
        if side_files.found_beside(output):
            inputs += h5parms_of_run(client, status)
        if follow and (has_planes or subtract) and not status.planes:  # planned after the seal
            status = runs.watch_to_the_end(client, run, ensure_workers)
        if status.planes and output:
            with side_files.replacing_earlier(output, run, inputs):
                write_while_following(client, status, places, ensure_workers)
            return
        needed = cleaning.MODULES if clean else outputs.IMAGE_MODULES
        runs.follow(client, run, ensure_workers, needed if places else ())
        if not output:
            say_how_to_export(run, "its image", "-o IMAGE.fits")
        with side_files.replacing_earlier(output, run, inputs):
            if clean and output:
                cleaning.write_outputs(client, run, places.pop("image"), judge, primary_beam)
            for product, path in places.items():
                outputs.write_image(client, run, path, product)
        if clean:
            judge.conclude(client, run)


def write_while_following(
    client: Client, status: RunStatus, places: dict[str, Path], ensure_workers: Callable[[], None]
) -> None:
    """Follow a cube's run, and meanwhile write each plane that it has finished."""
    kinds = {"image": outputs.planes_beside(status), "psf": ["psf"]}
    leaving = threading.Event()

    def stop_if_leaving(done: int, total: int) -> None:
        if leaving.is_set():
            raise CancelledError

    export = partial(client.plane_exporter(status), status.id, progress=stop_if_leaving)
    writers = [in_daemon_thread(partial(export, path), kinds[x]) for x, path in places.items()]
    try:
        runs.follow(client, status.id, ensure_workers)
        for each in writers:
            outputs.print_written(each.result())
    finally:
        leaving.set()
        wait(writers, _UNWINDING_SECONDS)  # any that takes longer is waiting for the network


def predict(
    name: NameOrFile,
    model: Sky,
    *,
    stokes: Annotated[
        str | None, typer.Option(help="The one to predict. A list that has Q, U or V needs it.")
    ] = None,
    applied: Annotated[
        str | None,
        typer.Option(
            "--gains", metavar="RUN", help="Give them the errors of this run, or GAINS.h5."
        ),
    ] = None,
    centre: Centred,
    column: files.Column = None,
    field: files.Field = None,
    to_ms: outputs.ToMs = None,
    to_column: outputs.ToColumn = None,
    detach: Detach = False,
    options: Running,
    _file: settings.File = None,
) -> None:
    """Predict the visibilities that a model image would give in an observation."""
    from skyfacet.client.models import SourceList  # which loads NumPy

    outputs.require_a_set(to_ms, to_column)
    if to_ms:
        require_waiting(detach, "--to-ms")
    gains.for_ingest(applied, [name])  # which refuses a bad file before any work
    sky = model_named(model)
    if stokes is not None:
        stokes = one_stokes(stokes)
    elif isinstance(sky, SourceList) and Path(name).exists() and files.files_among([name]):
        sky.require_unpolarised()  # before the file is ingested
    [name] = files.observation_names([name], column, field, stokes, template=True)
    with connect_with_workers() as (client, ensure_workers):
        name = client.find(name, stokes)[0].name
        if to_ms:
            outputs.check_ms_output(client, name, to_ms, to_column)
        ensure_workers()
        with display.progress_bar("Sending the model") as update:
            run = client.predict(
                name, sky, options, update, stokes=stokes, centre=centre, gains=applied
            ).id
        if detach:
            leave(run)
            return
        runs.follow(client, run, ensure_workers)
        if to_ms:
            outputs.write_ms(client, run, to_ms, to_column)
        else:
            say_how_to_export(run, "MODEL_DATA", "--to-ms OBS.ms")


def solve(
    name: NameOrFile,
    model: Sky,
    *,
    column: files.Column = None,
    field: files.Field = None,
    weights_from: files.WeightsFrom = None,
    selection: Selecting,
    calibration: Solving,
    passes: gains.Passes = 0,
    directions: gains.Directions = 0,
    regions: gains.Regions = None,
    search: gains.Search = False,
    outliers: gains.Outliers = 0.0,
    table: Annotated[
        Path | None, typer.Option("--output", "-o", help="Write the gains: GAINS.zarr or GAINS.h5.")
    ] = None,
    plot: gains.Plot = None,
    detach: Detach = False,
    options: Running,
    _file: settings.File = None,
) -> None:
    """Find the antennas' gains, taking a model for the true sky."""
    if table or plot:
        require_waiting(detach, "the gains")
    require_passes(passes, bool(directions or regions or search))
    gains.check_outputs(table, plot)
    inputs = side_files.files_read(model, regions, _file, sets=files.files_among([name]))
    protect(inputs, gains.files_of(table, plot, bool(directions or regions or search)))
    sky = model_named(model)
    [name] = files.observation_names(
        [name], column, field, selection=selection, weights=weights_from
    )
    with connect_with_workers() as (client, ensure_workers):
        client.observation(name)
        if table and table.exists():
            protect_h5parms(h5parms_of(client, [name]), [table])
        circles = regions_in(regions, client, name, selection)
        refinements = [Refinement(directions=directions, regions=circles, search=search)] * passes
        ensure_workers()
        with display.progress_bar("Sending the model") as update:
            run = client.solve(
                name,
                sky,
                calibration,
                options,
                selection=selection,
                refinements=refinements,
                outliers=outliers,
                progress=update,
            ).id
        if detach:
            leave(run)
            return
        runs.follow(client, run, ensure_workers)
        gains.report(client, run)
        gains.write_outputs(client, run, table, plot)
        if not table:
            say_how_to_export(run, "its gains", "--gains GAINS.h5")


def regroup(
    observation: Name,
    *,
    name: Annotated[str, typer.Option(help="What to call the copy, which is a new observation.")],
    shuffle: Annotated[
        bool, typer.Option(help="Sort up to a terabyte together, by way of a temporary copy.")
    ] = True,
    detach: Detach = False,
    _file: settings.File = None,
) -> None:
    """Copy an observation that an archive has pushed into chunks that are quick to image."""
    with connect_with_workers() as (client, ensure_workers):
        client.observation(observation)
        ensure_workers()
        run = client.regroup(observation, name, shuffle).id
        if detach:
            leave(run)
            return
        runs.follow(client, run, ensure_workers)


def model_named(text: str, role: "Role" = "model") -> "AnyModel":
    from skyfacet.client import models  # which loads NumPy

    return models.model_named(text, role)


def require_waiting(detach: bool, option: str) -> None:
    if detach:
        raise BadInputError(
            f"A detached run cannot write {option}: leave it out, and give it to `skyfacet export`."
        )


def say_how_to_export(run: str, result: str, option: str) -> None:
    print(f"To write {result}: skyfacet export {run} {option}", file=sys.stderr)


def leave(run: str) -> None:
    print(run, flush=True)
    if not service_exists():
        display.aside("No cluster is up: the run goes on with `skyfacet wait` or `skyfacet up`.")
