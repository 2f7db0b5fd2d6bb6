"""Commands that bring observations into the service."""

from __future__ import annotations

import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from skyfacet.cli import files, parsing
from skyfacet.cli.runs import Json
from skyfacet.cli.service import connect
from skyfacet.client import display, wording
from skyfacet.client.options import Pointed
from skyfacet.data import quantities
from skyfacet.data.sky import stokes_name
from skyfacet.errors import BadInputError

if TYPE_CHECKING:
    from skyfacet.api.schemas import ObservationInfo
    from skyfacet.simulate import Simulation

NewName = Annotated[str, typer.Option(help="What to call the observation.")]
Processes = Annotated[
    int | None, typer.Option(min=1, help="That read and send. Default: to suit data and machine.")
]

_MODEL_TILE = 2048


def ingest(
    paths: Annotated[
        list[Path],
        typer.Argument(
            metavar="OBS.ms...",
            help="Or MSv4, or UVFITS. Several are sub-bands or stretches of one observation.",
        ),
    ],
    name: NewName,
    column: files.Column = None,
    field: files.Field = None,
    weights_from: files.WeightsFrom = None,
    aim: Pointed = None,
    spw: Annotated[
        str | None, typer.Option(help="Only these windows need be usable, such as 0,2~4.")
    ] = None,
    template: Annotated[
        bool, typer.Option("--template", help="Accept wholly flagged files, to predict into.")
    ] = False,
    stokes: Annotated[
        str, typer.Option(help="Such as IQUV. Q, U and V are stored as NAME.Q, NAME.U and NAME.V.")
    ] = "I",
    gains: Annotated[
        str | None, typer.Option(metavar="GAINS.h5", help="Correct the data by this H5parm first.")
    ] = None,
    scale_weights: Annotated[
        bool, typer.Option(help="Multiply the weights by the H5parm's |g_p g_q|^2.")
    ] = True,
    sender: Annotated[
        str,
        typer.Option(
            metavar="I/N",
            help="N machines each have their own files, and this is number I, from 0.",
        ),
    ] = "0/1",
    shard: Annotated[
        str,
        typer.Option(metavar="I/N", help="N machines all name these files; send only share I."),
    ] = "0/1",
    # Takes data that overlap, and has no gain to measure. It is off because a copy would count
    # twice. Turn it on for separate beams or windows. See journal/overlapping-data.md.
    independent: Annotated[
        bool,
        typer.Option(
            "--independent",
            help="Files that overlap in time, baseline and band were measured separately.",
        ),
    ] = False,
    # With 10 bits it stores a third of the bytes. It is off because the data are then no longer
    # the archive's own. Turn it on where the store's disks are the limit, and the site accepts
    # rounding. See journal/rounded-chunks.md.
    bits: Annotated[
        int, typer.Option(help="Round visibilities to 8 to 16 bits, to store fewer bytes.")
    ] = 0,
    processes: Processes = None,
) -> None:
    """Send Measurement Sets to the service. If this is interrupted, run it again to resume."""
    own, share = parsing.shard(sender, "--sender"), parsing.shard(shard)
    began = time.monotonic()
    recordings = files.open_recordings(
        paths,
        column,
        field,
        stokes,
        weights_from,
        processes=processes,
        gains=gains,
        scale_weights=scale_weights,
        pointing=aim,
        wanted=wording.selection(spw, independent=independent),
        template=template or own[1] > 1,
    )
    with connect() as client, display.progress_bar("Ingesting") as update:
        first = client.ingest(
            recordings,
            name,
            sender=own,
            shard=share,
            independent=independent,
            bits=bits,
            processes=processes,
            progress=update,
        )
        others = [client.observation(stokes_name(name, each)) for each in recordings[0].stokes[1:]]
    for observation in (first, *others):
        _print_ingest_summary(observation, time.monotonic() - began)
    files.say_how_read(recordings, column)


def simulate(
    preset: Annotated[str, typer.Argument(help="A name from docs/simulator.md, such as demo.")],
    name: NewName,
    seed: Annotated[int, typer.Option(min=0)] = 0,
    settings: Annotated[
        list[str] | None,
        typer.Option("--set", metavar="NAME=NUMBER", help="Change the preset, as in dumps=8."),
    ] = None,
    ms: Annotated[
        Path | None, typer.Option(help="Write a Measurement Set, and ingest that.")
    ] = None,
    model: Annotated[Path | None, typer.Option(help="Write the true sky as FITS.")] = None,
    # Takes no room in the store. It is off except for `karoo`, because every pass then pays to
    # generate its chunks, which for `karoo` come at 105 million visibilities a second on a core.
    # Turn it on for a simulation that is too large to store. See journal/simulator-speed.md.
    streamed: Annotated[
        bool | None,
        typer.Option(
            "--streamed/--stored", help="Generate chunks as runs want them. Default for karoo."
        ),
    ] = None,
    shard: Annotated[
        str | None, typer.Option(metavar="I/N", help="Send only this share; I counts from 0.")
    ] = None,
    processes: Processes = None,
) -> None:
    """Simulate an observation, and send it to the service."""
    from skyfacet.client.ingest import require_unused
    from skyfacet.formats.output import check_destination
    from skyfacet.simulate import Simulation

    options = parsing.settings(settings or [])
    share = parsing.shard(shard or "0/1")
    if sum(map(bool, (streamed, ms, shard))) > 1:
        raise BadInputError("Give only one of --streamed, --ms and --shard.")
    if model:
        check_destination(model, replace=True)
    simulation = Simulation(preset, seed, **options)
    if streamed is None:
        streamed = simulation.preset.streams and not (ms or shard)
    began = time.monotonic()
    with connect() as client, display.progress_bar("Simulating") as update:
        if ms:
            from skyfacet.formats.ms import write_simulation

            require_unused(client, name)
            write_simulation(simulation, ms)
            observation = client.ingest(ms, name, processes=processes, progress=update)
        else:
            observation = client.simulate(
                preset,
                name,
                seed=seed,
                options=options,
                streamed=streamed,
                shard=share,
                processes=processes,
                progress=update,
            )
    _print_ingest_summary(observation, time.monotonic() - began)
    if model:
        _write_true_sky(simulation, model)
    display.print_figures(simulation.describe())
    scale = quantities.angle.text(simulation.image.pixel, "asec")
    print(f"To image it: skyfacet invert {name} --size {simulation.image.size} --scale {scale}")


def observations(json: Json = False) -> None:
    """List the observations. An open one is an ingest that has not finished."""
    with connect() as client:
        found = client.observations()
    if json:
        display.print_json(found)
        return
    display.print_table(
        ["name", "owner", "state", "visibilities"],
        ([each.name, each.owner, each.state, _count_with_bits(each)] for each in found),
    )


def _count_with_bits(observation: ObservationInfo) -> str:
    bits = observation.pointing.bits
    return f"{observation.accepted.visibilities:,}" + f" of {bits} bits" * bool(bits)


def abandon(name: Annotated[str, typer.Argument(metavar="NAME")]) -> None:
    """Discard an unfinished ingest, and free its name."""
    with connect() as client:
        client.abandon(name)
    print(f"The ingest of {name} is abandoned.")


def _write_true_sky(simulation: Simulation, path: Path) -> None:
    from skyfacet.formats.fits import write_image
    from skyfacet.formats.output import MODEL

    size = simulation.image.size
    spans = [slice(start, min(start + _MODEL_TILE, size)) for start in range(0, size, _MODEL_TILE)]
    pieces = ((y.start, x.start, simulation.model(y, x)) for y in spans for x in spans)
    write_image(path, simulation.image, simulation.pointing, pieces, label=MODEL)


def _print_ingest_summary(observation: ObservationInfo, seconds: float) -> None:
    accepted = observation.accepted
    text = (
        f"{observation.name}: {accepted.visibilities:,} visibilities in {accepted.chunks:,} chunks"
    )
    text += f", rounded to {bits} bits" if (bits := observation.pointing.bits) else ""
    if observation.state == "open":
        print(f"This share of {observation.name} is in; the last sender to finish will seal it.")
    elif observation.streamed:
        print(f"{text}, to be generated as they stream.")
    else:
        print(f"{text}, accepted in {seconds:.1f} s.")
