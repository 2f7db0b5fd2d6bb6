"""Options as people write them."""

import math
import re

from skyfacet.errors import BadInputError

_DEGREE = math.pi / 180
_RADIANS_IN = {
    "mas": _DEGREE / 3_600_000,
    "masec": _DEGREE / 3_600_000,
    "asec": _DEGREE / 3600,
    "arcsec": _DEGREE / 3600,
    "amin": _DEGREE / 60,
    "arcmin": _DEGREE / 60,
    "deg": _DEGREE,
    "rad": 1.0,
}
"""The usual spellings, WSClean's included. Any other costs the import of astropy."""

_QUANTITY = re.compile(r"\s*([-+]?(?:\d+\.?\d*|\.\d+)(?:[eE][-+]?\d+)?)\s*(\S+)\s*")


def angle(text: str) -> float:
    """In radians."""
    match = _QUANTITY.fullmatch(text)
    if match and match[2] in _RADIANS_IN:
        return float(match[1]) * _RADIANS_IN[match[2]]
    from astropy import units

    try:
        return float(units.Quantity(text).to_value(units.rad))
    except (TypeError, ValueError):
        raise BadInputError(
            f"{text!r} is not an angle with a unit: write it like 2.5asec, 1amin or 0.01deg."
        ) from None


def flux(text: str) -> float:
    """In Jy, which is also what a bare number means."""
    number, _, prefix = text.removesuffix("/beam").removesuffix("Jy").rpartition(" ")
    number += prefix
    try:
        scale = {"m": 1e-3, "u": 1e-6}.get(number[-1:], 1)
        return float(number.rstrip("mu")) * scale
    except ValueError:
        raise BadInputError(f"{text!r} is not a flux: write it like 0.5mJy.") from None


def angle_text(radians: float) -> str:
    """With digits enough that the phase at the corner of a large image is kept."""
    return f"{radians / _RADIANS_IN['asec']:.15g}asec"


def settings(assignments: list[str]) -> dict[str, float]:
    try:
        return {name: float(value) for name, value in (each.split("=") for each in assignments)}
    except ValueError:
        raise BadInputError("Write each --set as NAME=NUMBER, such as --set dumps=8.") from None


def shard(text: str) -> tuple[int, int]:
    match = re.fullmatch(r"(\d+)/(\d+)", text)
    if not match or int(match[1]) >= int(match[2]):
        raise BadInputError("Write --shard as I/N, with I from 0 to N - 1, such as 0/4.")
    return int(match[1]), int(match[2])
