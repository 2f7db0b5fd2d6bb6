"""The options that weight an image."""

from typing import Annotated

import typer

from skyfacet.cli.groups import Group
from skyfacet.client import Weighting, wording

_DISTANCE = "Such as 100, 2klambda, or in metres 50m or 3km."

Weight = Annotated[str, typer.Option(help="natural, uniform or briggs:R, such as briggs:0.5.")]
Taper = Annotated[
    str | None, typer.Option(metavar="ANGLE", help="A Gaussian taper, by the width of its beam.")
]
MinUv = Annotated[str | None, typer.Option(help=f"Leave out shorter baselines. {_DISTANCE}")]
MaxUv = Annotated[str | None, typer.Option(help=f"Leave out longer baselines. {_DISTANCE}")]


def _weighting(
    weight: Weight = "natural", taper: Taper = None, min_uv: MinUv = None, max_uv: MaxUv = None
) -> Weighting:
    return wording.weighting(weight, taper, min_uv, max_uv)


Options = Annotated[Weighting, Group(_weighting)]
