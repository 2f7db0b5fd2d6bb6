"""The options that weight an image."""

import re
from typing import Annotated, Any

import typer

from skyfacet.cli import parsing
from skyfacet.errors import BadInputError
from skyfacet.science.weighting import Weighting

_DISTANCE = "Such as 100, 2klambda, or in metres 50m or 3km."

Weight = Annotated[str, typer.Option(help="natural, uniform or briggs:R, such as briggs:0.5.")]
Taper = Annotated[
    str | None, typer.Option(metavar="ANGLE", help="A Gaussian taper, by the width of its beam.")
]
MinUv = Annotated[str | None, typer.Option(help=f"Leave out shorter baselines. {_DISTANCE}")]
MaxUv = Annotated[str | None, typer.Option(help=f"Leave out longer baselines. {_DISTANCE}")]

_NUMBER = r"[-+]?(?:\d+\.?\d*|\.\d+)(?:[eE][-+]?\d+)?"


def weighting(weight: str, taper: str | None, min_uv: str | None, max_uv: str | None) -> Weighting:
    fields: dict[str, Any] = {"scheme": weight}
    if briggs := re.fullmatch(rf"briggs:({_NUMBER})", weight):
        fields = {"scheme": "briggs", "robust": float(briggs[1])}
    elif weight not in ("natural", "uniform"):
        raise BadInputError(
            f"There is no weighting {weight!r}: use natural, uniform or briggs:R, as in briggs:0.5."
        )
    if taper is not None:
        fields["taper"] = parsing.angle(taper)
    return Weighting(**fields, **_limit("min", min_uv), **_limit("max", max_uv))


def _limit(end: str, text: str | None) -> dict[str, Any]:
    if text is None:
        return {}
    match = re.fullmatch(rf"\s*({_NUMBER})\s*(?:(k?)(lambda|m))?\s*", text)
    if not match:
        raise BadInputError(
            f"{text!r} is not a uv distance: write it like 100lambda, 2klambda, 50m or 3km."
        )
    name = f"{end}_uvw_metres" if match[3] == "m" else f"{end}_uv"
    return {name: float(match[1]) * (1000 if match[2] else 1)}
