"""The options that choose which samples are imaged, and the command that shows what there is."""

from typing import Annotated

import typer
from pydantic import TypeAdapter

from skyfacet.cli.runs import Json
from skyfacet.cli.service import connect
from skyfacet.client import display, wording
from skyfacet.data.contents import Contents
from skyfacet.data.planes import SpectralFrame

Names = Annotated[
    list[str],
    typer.Argument(
        metavar="NAME...",
        help="One observation, or several to combine. Files such as OBS.ms are ingested, once.",
    ),
]
ChannelsOut = Annotated[int, typer.Option(min=1, help="Image this many sub-bands, and their mean.")]
IntervalsOut = Annotated[int, typer.Option(min=1, help="Image this many intervals of time.")]
RestFrequency = Annotated[
    str | None,
    typer.Option(metavar="FREQUENCY", help="For --cube's header. Default: the middle of the band."),
]
Frame = Annotated[
    SpectralFrame | None,
    typer.Option(case_sensitive=False, help="Align the sub-bands in it. Default: the data's own."),
]
CommonBeam = Annotated[
    bool, typer.Option("--common-beam", help="Smooth every plane's image to one beam.")
]
FitOrder = Annotated[
    int | None, typer.Option(help="Take a polynomial of this order out of each pixel's spectrum.")
]
StokesOption = Annotated[
    str | None, typer.Option("--stokes", help="Such as Q or IQUV, if they were ingested.")
]
Parang = Annotated[
    bool, typer.Option("--parang", help="Turn Q and U from the feeds' frame to the sky's.")
]


def describe(name: Annotated[str, typer.Argument(metavar="NAME")], json: Json = False) -> None:
    """Show an observation's spectral windows, times and antennas."""
    with connect() as client:
        stokes, contents = client.observation(name).pointing.stokes, client.contents(name)
    if json:
        print(TypeAdapter(Contents).dump_json(contents).decode())
        return
    first, last = map(wording.date_text, contents.times)
    print(f"{name}: Stokes {stokes} of {contents.field or 'a field without a name'}")
    print(f"{len(contents.antennas)} antennas")
    print(f"{len(contents.middles or contents.dumps) or 'Very many'} dumps, from {first} to {last}")
    display.print_table(
        ["window", "channels", "first MHz", "last MHz"],
        (
            [f"{each.number}", f"{len(each.frequencies)}"]
            + [f"{each.frequencies[end] / 1e6:.6f}" for end in (0, -1)]
            for each in contents.windows
        ),
    )
