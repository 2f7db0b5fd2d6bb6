"""The image's size and scale: as they are given, or as the data suggest."""

import sys
from collections.abc import Sequence
from typing import Annotated

import typer

from skyfacet.cli import files
from skyfacet.cli.selecting import Names
from skyfacet.cli.service import connect
from skyfacet.client import Client, wording
from skyfacet.data.sky import SMALLEST_IMAGE, SMALLEST_PIXEL, ImageGeometry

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


def suggest(
    names: Names,
    size: Size = None,
    scale: Scale = None,
    column: files.Column = None,
    field: files.Field = None,
) -> None:
    """Show the size and scale that suit the data, and why. Give one to have the other fit it."""
    names = files.observation_names(names, column, field)
    with connect() as client:
        print(client.suggest(names, size, wording.pixel(scale)))


def check(size: int | None, scale: str | None) -> None:
    """Refuse a size or a scale that no data could make good, before any file is ingested."""
    pixel = wording.pixel(scale)
    ImageGeometry(
        SMALLEST_IMAGE if size is None else size, SMALLEST_PIXEL if pixel is None else pixel
    )


def geometry(
    client: Client,
    names: str | Sequence[str],
    size: int | None,
    scale: str | None,
    stokes: str | None = None,
    height: int | None = None,
    follow: bool = False,
) -> ImageGeometry:
    suggestion = client.suggest(names, size, wording.pixel(scale), stokes, height, follow)
    if suggestion.reasons:
        print(*suggestion.reasons, f"Using {suggestion.options}.", sep="\n", file=sys.stderr)
    return suggestion.image
