"""The image's size and scale: as they are given, or as the data suggest."""

import sys
from collections.abc import Sequence
from typing import Annotated

import typer

from skyfacet.cli.selecting import Names
from skyfacet.cli.service import connect
from skyfacet.client import Client, wording
from skyfacet.data.sky import ImageGeometry

Size = Annotated[
    int | None, typer.Option(help="Pixels along each side of the image. Default: suggested.")
]
Height = Annotated[
    int | None, typer.Option(help="Pixels from south to north, if not the same as --size.")
]
Scale = Annotated[
    str | None,
    typer.Option(metavar="ANGLE", help="A pixel's width, such as 2.5asec. Default: suggested."),
]


def suggest(names: Names, size: Size = None, scale: Scale = None) -> None:
    """Show the size and scale that suit the data, and why. Give one to have the other fit it."""
    with connect() as client:
        print(client.suggest(names, size, wording.pixel(scale)))


def geometry(
    client: Client,
    names: str | Sequence[str],
    size: int | None,
    scale: str | None,
    stokes: str | None = None,
    height: int | None = None,
) -> ImageGeometry:
    suggestion = client.suggest(names, size, wording.pixel(scale), stokes, height)
    if suggestion.reasons:
        print(*suggestion.reasons, f"Using {suggestion.options}.", sep="\n", file=sys.stderr)
    return suggestion.image
