"""The command that estimates a job without running it."""

import json as jsonlib
from contextlib import ExitStack
from dataclasses import replace
from typing import Annotated, Any

import typer

from skyfacet.api.schemas import NewInvert, NewSelfcal, PlanRequest, SelfcalPlanRequest
from skyfacet.cli import cleaning, files, jobs, outputs, quality, selecting, settings, sizing
from skyfacet.cli.gains import AddTo, Applied, Regions, with_names
from skyfacet.cli.runs import Json
from skyfacet.cli.selfcal import Count, Each, Origin, Start, cycles_asked, parent_and_its_data
from skyfacet.cli.service import connect_with_workers
from skyfacet.client import Client, cycles, display, wording
from skyfacet.client.nights import aim_of
from skyfacet.client.options import (
    OptionGroup,
    Pointed,
    Running,
    Selecting,
    SelfcalStrategy,
    SolvingInCycles,
    Weights,
    cleaning_if_asked,
)
from skyfacet.client.refinements import regions_in
from skyfacet.data import quantities
from skyfacet.data.sky import stokes_in, stokes_read
from skyfacet.errors import BadInputError
from skyfacet.science.calibration.selfcal import FINAL_CLEANING, Strategy
from skyfacet.science.deconvolution import Cleaning

_CLEANING = OptionGroup.of(Cleaning, dict, niter=None)  # whose defaults differ between the jobs


def plan(
    context: typer.Context,
    names: selecting.Names,
    *,
    size: sizing.Size = None,
    height: sizing.Height = None,
    scale: sizing.Scale = None,
    column: files.Column = None,
    field: files.Field = None,
    weights_from: files.WeightsFrom = None,
    selection: Selecting,
    stokes: selecting.StokesOption = None,
    parang: selecting.Parang = False,
    weighting: Weights,
    subtract: jobs.Subtract = None,
    residual: Annotated[bool, typer.Option("--residual", help="As with --subtract.")] = False,
    applied: Applied = None,
    channels_out: selecting.ChannelsOut = 1,
    intervals_out: selecting.IntervalsOut = 1,
    cube: outputs.Cube = False,
    rest_frequency: selecting.RestFrequency = None,
    spectral_frame: selecting.Frame = None,
    common_beam: selecting.CommonBeam = False,
    fit_order: selecting.FitOrder = None,
    clean: Annotated[dict[str, Any], _CLEANING],
    mask: cleaning.Mask = None,
    continue_from: jobs.Continue = None,
    add_to: AddTo = None,
    aim: Pointed,
    psf: outputs.PsfOutput = None,
    with_psf: jobs.MakePsf = False,
    selfcal: Annotated[bool, typer.Option("--selfcal", help="A whole self-calibration.")] = False,
    count: Count = None,
    cycle: Each = None,
    origin: Origin = None,
    model: Start = None,
    regions: Regions = None,
    solving: SolvingInCycles,
    strategy: SelfcalStrategy,
    nodes: Annotated[
        int | None,
        typer.Option(min=1, max=10_000, help="With --selfcal: on so many nodes."),
    ] = None,
    cores_per_node: Annotated[int, typer.Option(min=1, max=1024, help="With --nodes.")] = 8,
    gib_per_node: Annotated[float, typer.Option(min=1, max=1e5, help="With --nodes.")] = 128,
    terabytes: Annotated[
        float | None,
        typer.Option(min=1e-6, max=1e4, help="With --selfcal: of a longer observation like it."),
    ] = None,
    options: Running,
    _output: outputs.ImageOutput = None,
    _strict: quality.Strict = False,
    _compare_with: quality.CompareWith = None,
    _detach: jobs.Detach = False,
    _follow: jobs.Follow = False,
    _write_flags: outputs.WriteFlags = False,
    to_ms: outputs.ToMs = None,
    to_column: outputs.ToColumn = None,
    copy_to: outputs.CopyTo = None,
    primary_beam: cleaning.PrimaryBeam = "auto",
    _file: settings.File = None,
    json: Json = False,
) -> None:
    """Show how a run would be laid out and what it would need, without running it.

    It takes every option of `invert`, or with --selfcal those of `selfcal` and their defaults, and
    writes no output. A chunk counts whole if the selection takes any of it.
    """
    if (nodes or terabytes) and not selfcal:
        raise BadInputError("Give --selfcal too, or leave out --nodes and --terabytes.")
    calibrates = count is not None or cycle or strategy != Strategy() or origin or model or regions
    if calibrates and not selfcal:
        raise BadInputError("Give --selfcal too, or leave out the options of self-calibration.")
    planes: dict[str, Any] = {"cube": cube, "spectral_frame": spectral_frame}
    planes |= {
        "common_beam": common_beam,
        "rest_frequency": quantities.frequency.read(rest_frequency),
    }
    has_planes = channels_out * intervals_out > 1 or fit_order is not None or any(planes.values())
    if selfcal and (has_planes or stokes or add_to or subtract or continue_from):
        raise BadInputError(
            "A self-calibration makes one image, with its own model and gains: leave out --stokes, "
            "--add-to, --subtract, --continue and the options of cubes."
        )
    if residual and has_planes:
        raise BadInputError("A cube's plan needs the real model: give --subtract, not --residual.")
    named = {"mask": mask, "subtract": subtract, "continue_from": continue_from, "model": model}
    models = {
        role: jobs.model_named(text, "mask" if role == "mask" else "model")
        for role, text in named.items()
        if text is not None
    }
    sizing.check(size, scale)
    parent, its_data = parent_and_its_data(origin)
    read = stokes_read(stokes, parang)
    names, gains = with_names(
        names,
        applied,
        lambda some, h5parm: files.observation_names(
            some, column, field, read, h5parm, its_data, selection, weights_from
        ),
        only_files=selfcal,
    )
    with connect_with_workers() as (client, ensure_workers), ExitStack() as uploads:
        nightly = dict[str, str]()
        if add_to or isinstance(gains, list):
            (names, nightly), gains = client.nights(names, gains, add_to, stokes), None
            models |= {"continue_from": add_to} if add_to else {}
            aim = aim or aim_of(client, add_to)
        found = client.find(names, stokes)
        chunks, members = sum(each.accepted.chunks for each in found), [each.name for each in found]
        if (
            earlier := parent.run
            if parent
            else add_to or cycles.run_of(client, models.get("model"))
        ):
            image = cycles.image_of(client, earlier, size, wording.pixel(scale), height)
        else:
            image = sizing.geometry(client, names, size, scale, stokes, height)
        ensure_workers()
        upload = uploads.enter_context(
            client.model_uploader(
                members,
                options,
                None,
                image,
                selection,
                weighting,
                may_sum=not (selfcal or continue_from),
                keep=False,
            )
        )
        asked: dict[str, Any] = {
            "owner": client.owner,
            "observation": members[0],
            "combined": members[1:],
            "image": image,
            "selection": selection,
            "stokes": [] if stokes is None else list(stokes_in(stokes)),
            "parang": parang,
            "weighting": weighting,
            "gains": uploads.enter_context(
                client.gains_uploader(members, gains, selection, keep=False)
            ),
            "nightly_gains": nightly,
            "pointing": aim,
            "options": options,
        }
        asked |= {role: upload(each, role == "subtract") for role, each in models.items()}
        if selfcal:
            final, done = (
                replace(FINAL_CLEANING, **_stated(context, clean)),
                parent.cycle if parent else 0,
            )
            run = NewSelfcal(
                cycles=cycles_asked(context, count, cycle, final, solving, done),
                cleaning=final,
                strategy=strategy,
                parent=parent,
                regions=list(regions_in(regions, client, members[0], selection)),
                **asked,
            )
            request = SelfcalPlanRequest(
                run=run,
                nodes=nodes,
                cores_per_node=cores_per_node,
                gib_per_node=gib_per_node,
                terabytes=terabytes,
            )
            summary = client.estimate_selfcal(request, chunks)
        else:
            invert = NewInvert(
                channels_out=channels_out,
                intervals_out=intervals_out,
                fit_order=fit_order,
                cleaning=cleaning_if_asked(**clean),
                psf=with_psf or bool(psf),
                **planes,
                **asked,
            )
            summary = _figures_of(client, invert, chunks, residual)
    if json:
        print(jsonlib.dumps(summary, indent=2))
    else:
        display.print_figures(summary)


def _figures_of(client: Client, new: NewInvert, chunks: int, residual: bool) -> dict[str, float]:
    """Estimate one pass of an image, and the whole run if it has more to do than that."""
    figures = {}
    if new.plane_count == 1:
        fields = {name: getattr(new, name) for name in PlanRequest.model_fields}
        fields |= {"subtract": "any"} if residual or new.cleaning else {}
        figures = client.estimate(PlanRequest(**fields), chunks)
    if new.plane_count > 1 or new.cleaning or new.subtract or new.psf:
        figures |= client.estimate_cube(new, chunks)
    return figures


def _stated(context: typer.Context, clean: dict[str, Any]) -> dict[str, Any]:
    """Return those settings of cleaning that a flag or a file has given."""
    return {
        each.name: clean[each.name]
        for name, each in _CLEANING.options.items()
        if (source := context.get_parameter_source(name)) and source.name != "DEFAULT"
    }
