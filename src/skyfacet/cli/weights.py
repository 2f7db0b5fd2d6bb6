"""The options that weight an image."""

from typing import Annotated

import typer

_DISTANCE = "Such as 100, 2klambda, or in metres 50m or 3km."

Weight = Annotated[str, typer.Option(help="natural, uniform or briggs:R, such as briggs:0.5.")]
Taper = Annotated[
    str | None, typer.Option(metavar="ANGLE", help="A Gaussian taper, by the width of its beam.")
]
MinUv = Annotated[str | None, typer.Option(help=f"Leave out shorter baselines. {_DISTANCE}")]
MaxUv = Annotated[str | None, typer.Option(help=f"Leave out longer baselines. {_DISTANCE}")]
