"""The command that estimates a job without running it."""

import json as jsonlib
from dataclasses import replace
from typing import Annotated, Any

import typer

from skyfacet.api.schemas import NewInvert, NewSelfcal, PlanRequest, SelfcalPlanRequest
from skyfacet.cli import outputs, selecting, settings, sizing
from skyfacet.cli.runs import Json
from skyfacet.cli.selfcal import Count, Each, cycles_asked
from skyfacet.cli.service import connect_with_workers
from skyfacet.client import display
from skyfacet.client.options import (
    OptionGroup,
    Running,
    Selecting,
    SelfcalStrategy,
    SolvingInCycles,
    Weights,
    cleaning_if_asked,
)
from skyfacet.data.sky import stokes_in
from skyfacet.errors import BadInputError
from skyfacet.science.calibration.selfcal import FINAL_CLEANING, Strategy
from skyfacet.science.deconvolution import Cleaning

_CLEANING = OptionGroup.of(Cleaning, dict, niter=None)  # whose defaults differ between the jobs


def plan(
    context: typer.Context,
    names: Annotated[
        list[str], typer.Argument(metavar="NAME...", help="One observation, or several to combine.")
    ],
    *,
    size: sizing.Size = None,
    height: sizing.Height = None,
    scale: sizing.Scale = None,
    selection: Selecting,
    stokes: selecting.StokesOption = None,
    weighting: Weights,
    residual: Annotated[bool, typer.Option("--residual", help="As with --subtract.")] = False,
    gains: Annotated[str | None, typer.Option(metavar="RUN", help="Correct by its gains.")] = None,
    channels_out: selecting.ChannelsOut = 1,
    intervals_out: selecting.IntervalsOut = 1,
    cube: outputs.Cube = False,
    spectral_frame: selecting.Frame = None,
    common_beam: selecting.CommonBeam = False,
    fit_order: selecting.FitOrder = None,
    clean: Annotated[dict[str, Any], _CLEANING],
    selfcal: Annotated[bool, typer.Option("--selfcal", help="A whole self-calibration.")] = False,
    count: Count = None,
    cycle: Each = None,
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
    _file: settings.File = None,
    json: Json = False,
) -> None:
    """Show how a run would be laid out and what it would need, without running it.

    It takes the options of `invert`, or with --selfcal those of `selfcal` and their defaults, but
    no files, models or outputs. A chunk counts whole if the selection takes any of it.
    """
    if (nodes or terabytes) and not selfcal:
        raise BadInputError("Give --selfcal too, or leave out --nodes and --terabytes.")
    if (count is not None or cycle or strategy != Strategy()) and not selfcal:
        raise BadInputError("Give --selfcal too, or leave out the options of self-calibration.")
    if selfcal and (stokes or gains):
        raise BadInputError(
            "A self-calibration takes neither --stokes nor --gains: leave them out."
        )
    has_planes = channels_out * intervals_out > 1
    cleaning = None if selfcal else cleaning_if_asked(**clean)
    needs_planes = cube or cleaning or spectral_frame or common_beam or fit_order is not None
    if (selfcal or residual) if has_planes else needs_planes:
        raise BadInputError(
            "Plan a cube with --channels-out or --intervals-out, and no --selfcal or --residual."
        )
    with connect_with_workers() as (client, ensure_workers):
        found = client.find(names, stokes)
        chunks = sum(each.accepted.chunks for each in found)
        asked: dict[str, Any] = {
            "observation": found[0].name,
            "combined": [each.name for each in found[1:]],
            "image": sizing.geometry(client, names, size, scale, stokes, height),
            "selection": selection,
            "stokes": [] if stokes is None else list(stokes_in(stokes)),
            "weighting": weighting,
            "gains": gains,
            "options": options,
        }
        ensure_workers()
        if selfcal:
            final = replace(FINAL_CLEANING, **_stated(context, clean))
            cycles = cycles_asked(context, count, cycle, final, solving)
            run = NewSelfcal(
                owner=client.owner, cycles=cycles, cleaning=final, strategy=strategy, **asked
            )
            request = SelfcalPlanRequest(
                run=run,
                nodes=nodes,
                cores_per_node=cores_per_node,
                gib_per_node=gib_per_node,
                terabytes=terabytes,
            )
            summary = client.estimate_selfcal(request, chunks)
        elif has_planes:
            planes = NewInvert(
                owner=client.owner,
                channels_out=channels_out,
                intervals_out=intervals_out,
                cube=cube,
                spectral_frame=spectral_frame,
                common_beam=common_beam,
                fit_order=fit_order,
                cleaning=cleaning,
                **asked,
            )
            summary = client.estimate_cube(planes, chunks)
        else:
            invert = PlanRequest(subtract="any" if residual else None, **asked)
            summary = client.estimate(invert, chunks)
    if json:
        print(jsonlib.dumps(summary, indent=2))
    else:
        display.print_figures(summary)


def _stated(context: typer.Context, clean: dict[str, Any]) -> dict[str, Any]:
    """Return those settings of cleaning that a flag or a file has given."""
    return {
        each.name: clean[each.name]
        for name, each in _CLEANING.options.items()
        if (source := context.get_parameter_source(name)) and source.name != "DEFAULT"
    }
