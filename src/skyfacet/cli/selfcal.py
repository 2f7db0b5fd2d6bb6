"""The command that cleans and calibrates in turn."""

from typing import Annotated, Any

import typer

from skyfacet.api.schemas import Parent
from skyfacet.cli import (
    cleaning,
    files,
    gains,
    jobs,
    outputs,
    quality,
    runs,
    selecting,
    settings,
    side_files,
    sizing,
)
from skyfacet.cli.service import connect, connect_with_workers
from skyfacet.client import cycles, wording
from skyfacet.client.inputs import h5parms_of, protect, protect_h5parms
from skyfacet.client.options import (
    FinalCleaning,
    Pointed,
    Running,
    Selecting,
    SelfcalStrategy,
    SolvingInCycles,
    Weights,
)
from skyfacet.client.refinements import regions_in
from skyfacet.science.calibration.selfcal import Cycle
from skyfacet.science.deconvolution import Cleaning

Count = Annotated[int | None, typer.Option("--cycles", help="Before the final clean. Default: 3.")]
Each = Annotated[
    list[str] | None,
    typer.Option(metavar="N:SETTINGS", help="For one cycle, such as 2:seconds=5min,nmiter=3."),
]
Origin = Annotated[
    str | None,
    typer.Option("--from", metavar="RUN[:CYCLE]", help="Go on from the end of another's cycle."),
]
Start = Annotated[
    str | None,
    typer.Option("--model", metavar="MODEL", help="Begin from this apparent sky: a file or a run."),
]


def selfcal(
    context: typer.Context,
    names: selecting.Names,
    *,
    size: sizing.Size = None,
    height: sizing.Height = None,
    scale: sizing.Scale = None,
    output: outputs.ImageOutput = None,
    to_ms: outputs.ToMs = None,
    to_column: outputs.ToColumn = None,
    write_flags: outputs.WriteFlags = False,
    copy_to: outputs.CopyTo = None,
    count: Count = None,
    cycle: Each = None,
    origin: Origin = None,
    model: Start = None,
    applied: gains.AppliedFirst = None,
    column: files.Column = None,
    field: files.Field = None,
    weights_from: files.WeightsFrom = None,
    selection: Selecting,
    weighting: Weights,
    solving: SolvingInCycles,
    strategy: SelfcalStrategy,
    regions: gains.Regions = None,
    final: FinalCleaning,
    mask: cleaning.Mask = None,
    primary_beam: cleaning.PrimaryBeam = "auto",
    aim: Pointed,
    strict: quality.Strict = False,
    compare_with: quality.CompareWith = None,
    follow: jobs.Follow = False,
    detach: jobs.Detach = False,
    options: Running,
    _file: settings.File = None,
) -> None:
    """Clean, solve for the antennas' gains and correct the data, in cycles, as one run.

    --nmiter, --auto-threshold, --auto-mask and --negative are for the final clean alone.
    Without --seconds, the gains follow changes that are as fast as the noise allows.
    """
    if output:
        jobs.require_waiting(detach, "-o")
        cleaning.check_outputs(output, calibrated=True)
    elif not compare_with:
        cleaning.require_no_beam(primary_beam, cleaning.ONLY_FILES)
    outputs.require_a_set(to_ms, to_column, write_flags, copy_to)
    if to_ms:
        jobs.require_waiting(detach, "--to-ms")
    judge = quality.Judge(strict, compare_with, primary_beam, aim)
    judge.require(not detach)
    sets = [*files.files_among(names), *(to_ms or ())]
    given = model, *(applied or ()), mask, regions, primary_beam, compare_with, _file
    inputs = side_files.files_read(*given, sets=sets)
    protect(inputs, [output, *side_files.found_beside(output)])
    sky = None if model is None else jobs.model_named(model)
    window = None if mask is None else jobs.model_named(mask, "mask")
    sizing.check(size, scale)
    parent, its_data = parent_and_its_data(origin)
    names, _ = gains.with_names(
        names,
        applied,
        lambda some, h5parm: files.observation_names(
            some, column, field, None, h5parm, its_data, selection, weights_from
        ),
        only_files=True,
    )
    with connect_with_workers() as (client, ensure_workers):
        cleaning.check_beam(client, client.find(names), primary_beam, aim)
        if to_ms:
            outputs.check_corrected_output(client, names, to_ms, to_column, write_flags, copy_to)
        h5parms = h5parms_of(client, names) if output else []
        protect_h5parms(h5parms, side_files.found_beside(output))
        done = parent.cycle if parent else 0
        chosen = cycles_asked(context, count, cycle, final, solving, done)
        if earlier := parent.run if parent else cycles.run_of(client, sky):
            image = cycles.image_of(client, earlier, size, wording.pixel(scale), height)
        else:
            image = sizing.geometry(client, names, size, scale, height=height, follow=follow)
        ensure_workers()
        run = client.selfcal(
            names,
            image,
            options,
            cycles=chosen,
            cleaning=final,
            selection=selection,
            weighting=weighting,
            mask=window,
            parent=parent,
            model=sky,
            pointing=aim,
            follow=follow,
            strategy=strategy,
            regions=regions_in(regions, client, client.find(names)[0].name, selection),
        ).id
        if detach:
            jobs.leave(run)
            return
        needed = (*cleaning.MODULES, "matplotlib.figure") if output else ()
        runs.follow(client, run, ensure_workers, needed)
        gains.say_which_regions_lack_gains(client, run)
        if output:
            with side_files.replacing_earlier(output, run, inputs + h5parms):
                cleaning.write_outputs(client, run, output, judge, primary_beam)
        else:
            jobs.say_how_to_export(run, "its images", "-o IMAGE.fits")
        if to_ms:
            outputs.write_corrected(
                client,
                run,
                to_ms,
                to_column,
                write_flags=write_flags,
                copy_to=copy_to,
                ensure_workers=ensure_workers,
            )
        judge.conclude(client, run)


def parent_and_its_data(origin: str | None) -> tuple[Parent | None, list[str]]:
    """Find the cycle that --from names, if any, and the names of its run's observations."""
    if not origin:
        return None, []
    with connect() as client:
        parent = cycles.parent_named(client, origin)
        return parent, [each.name for each in client.status(parent.run).observations]


def cycles_asked(
    context: typer.Context,
    count: int | None,
    cycle: list[str] | None,
    final: Cleaning,
    solving: dict[str, Any],
    done: int = 0,
) -> list[Cycle]:
    """Return the cycles that a command asks for, with its flags overruling its file."""
    flags, saved = settings.given_as_flags(context), (context.default_map or {}).get("cycle", [])
    texts = (cycle or []) if "cycle" in flags else []
    insisted = {name.removeprefix("solve_") for name in flags - {"min_uv"}}  # that is the image's
    return cycles.cycles(count, final, solving, texts, done, saved, insisted)
