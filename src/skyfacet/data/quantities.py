"""Units as people write them: `2.5asec`, `1.4GHz`, `5min`, `2klambda`, or an astropy quantity.

The usual spellings, WSClean's and CASA's included, are listed here, because importing astropy
takes longer than a small run does. Any other unit is left to astropy.
"""

import math
import re
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, TypeAlias

from skyfacet.errors import BadInputError

if TYPE_CHECKING:
    from astropy.units import Quantity

    Written: TypeAlias = str | float | Quantity
else:
    Written = str  # which is what a command is given

NUMBER = r"[-+]?(?:\d+\.?\d*|\.\d+)(?:[eE][-+]?\d+)?"
_QUANTITY = re.compile(rf"\s*({NUMBER})\s*([A-Za-z/]*)\s*")
_SIXTIETHS = re.compile(r"\s*([-+]?)(\d+)([hd:.])(\d+)[m:.](\d+\.?\d*(?:[eE][-+]?\d+)?)s?\s*")
_DEGREE = math.pi / 180


@dataclass(frozen=True, eq=False)
class Dimension:
    """A kind of physical quantity, such as an angle, with the units that it may be written in.

    Calling it parses a quantity, and returns a number of `unit`.
    """

    name: str
    examples: str
    unit: str
    spellings: Mapping[str, float]  # has "" if a bare number will do
    equivalents: tuple[str, ...] = ()  # units that are taken for `unit`

    def __call__(self, written: Written) -> float:
        value = self.read(written)
        if value is None:
            raise BadInputError(f"'{written}' is not {self.name}: write it like {self.examples}.")
        return value

    def read(self, written: Written) -> float | None:
        """Parse a quantity as a number of `unit`, or return None if it has another dimension."""
        if isinstance(written, str) or not hasattr(written, "unit"):
            match = _QUANTITY.fullmatch(str(written))
            if match and match[2] in self.spellings:
                return float(match[1]) * self.spellings[match[2]]
            if not (match and match[2]):
                return None
        from astropy.units import Quantity

        for unit in (self.unit, *self.equivalents):
            with suppress(TypeError, ValueError):
                return float(Quantity(written).to_value(unit))
        return None

    def text(self, value: float, spelling: str, digits: int = 15) -> str:
        """Format a value in the unit `spelling`.

        By default it has enough digits to keep the phase at the corner of a large image.
        """
        return f"{value / self.spellings[spelling]:.{digits}g}{spelling}"


angle = Dimension(
    "an angle with a unit",
    "2.5asec, 1amin or 0.01deg",
    "rad",
    dict.fromkeys(("mas", "masec"), _DEGREE / 3_600_000)
    | dict.fromkeys(("asec", "arcsec"), _DEGREE / 3600)
    | dict.fromkeys(("amin", "arcmin"), _DEGREE / 60)
    | {"deg": _DEGREE, "rad": 1.0},
)
frequency = Dimension(
    "a frequency with a unit", "1.4GHz", "Hz", {"Hz": 1.0, "kHz": 1e3, "MHz": 1e6, "GHz": 1e9}
)
age = Dimension(
    "an age with a unit",
    "12h, 30d or 8w",
    "s",
    {"s": 1.0, "sec": 1.0, "min": 60.0, "h": 3600.0, "d": 86400.0, "w": 7 * 86400.0},
)
duration = Dimension("a duration", "30s, 5min or 1h", "s", {**age.spellings, "": 1.0})
flux = Dimension(
    "a flux density",
    "0.1Jy, 2mJy or 50uJy",
    "Jy",
    {
        f"{prefix}Jy{per}": factor
        for prefix, factor in (("", 1.0), ("m", 1e-3), ("u", 1e-6))
        for per in ("", "/beam")
    }
    | {"": 1.0},
    ("Jy/beam",),
)
wavelengths = Dimension(
    "a uv distance",
    "100lambda or 2klambda",
    "",
    {"": 1.0, "lambda": 1.0, "klambda": 1e3, "Mlambda": 1e6},
)
length = Dimension("a uv distance", "100lambda, 2klambda, 50m or 3km", "m", {"m": 1.0, "km": 1e3})


def direction(written: Any) -> tuple[float, float]:
    """Parse a right ascension and a declination, or take astropy's SkyCoord, as J2000 radians."""
    if hasattr(written, "icrs"):
        place = written if written.frame.name == "icrs" else written.transform_to("fk5")
        if getattr(place, "equinox", None) is not None and place.equinox.jyear != 2000:
            place = written.icrs
        return float(place.ra.rad), float(place.dec.rad)
    parts = written.replace(",", " ").split() if isinstance(written, str) else list(written)
    if len(parts) == 2:
        ra, dec = sky_angle(parts[0], hours=True), sky_angle(parts[1], hours=False)
        if ra is not None and dec is not None:
            return ra, dec
    raise BadInputError(
        f"'{' '.join(map(str, parts))}' is not a direction: "
        "write it like 12h30m49.4s +12d23m28s, or 187.706deg 12.391deg."
    )


def sky_angle(written: Written, hours: bool) -> float | None:
    """Parse an angle with a unit, or in sixtieths, as radians. Return None if it is neither.

    12h30m49.4s is always in hours, and 12d23m28s and 12.23.28.0 in degrees. 12:30:49.4 is in
    hours if `hours` is set.
    """
    match = _SIXTIETHS.fullmatch(written) if isinstance(written, str) else None
    if match is None:
        return angle.read(written)
    sign, whole, mark, minutes, seconds = match.groups()
    if int(minutes) >= 60 or float(seconds) > 60:
        return None
    total = int(whole) + int(minutes) / 60 + float(seconds) / 3600
    degrees = 15 * total if mark == "h" or (hours and mark == ":") else total
    return math.radians(-degrees if sign == "-" else degrees)


def byte_size(text: str) -> int:
    from pydantic import ByteSize, TypeAdapter  # here, so that workers need not import it

    try:
        return int(TypeAdapter(ByteSize).validate_python(text))
    except ValueError:
        raise BadInputError(f"{text!r} is not a size: write it like 900MB or 4GiB.") from None
