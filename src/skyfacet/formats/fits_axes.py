"""Where a FITS header puts its axes, by papers I and II of the FITS WCS standard.

Astropy's WCS would say the same, and the tests hold us to that, but importing it takes longer
than a small run does. Models are never reprojected, so the linear part is all that is needed.
"""

import re
from dataclasses import dataclass
from typing import Self

import numpy as np
from astropy import units
from astropy.io.fits import Header
from numpy.typing import NDArray

_MATRIX_KEY = re.compile(r"(PC|CD)(?:0*(\d)_0*(\d)|00(\d)00(\d))")  # the zeros are obsolete
_SLANT_KEY = re.compile(r"PV2_\d+|PROJP\d")
_LINEAR_FREQUENCY = {"FREQ": "", "FREQ-LSR": "LSRK", "FREQ-HEL": "BARYCENT", "FREQ-OBS": "TOPOCENT"}
"""The names of such an axis, with the frame that AIPS means by each."""

_VELREF = "", "LSRK", "BARYCENT", "TOPOCENT", "LSRD", "GEOCENTR", "SOURCE", "GALACTOC"


@dataclass(frozen=True)
class Axes:
    """The linear coordinates of a FITS image: world = values + matrix @ (pixel - pixels).

    The first two axes are in degrees.
    """

    types: list[str]
    pixels: NDArray[np.float64]  # counted from 1
    values: NDArray[np.float64]
    matrix: NDArray[np.float64]
    slanted: bool
    north_up: bool
    centre: tuple[float, float] | None
    """Radians. At a pole, it has the right ascension that makes the image's up its north, and
    is None if programs would disagree about that."""
    spectral_frame: str  # as SPECSYS names it, or "" if none is stated

    @classmethod
    def read(cls, header: Header) -> Self:
        """Read the axes from a FITS header, raising `TypeError` or `ValueError` for a
        bad keyword.
        """
        numbers = range(1, max(header["NAXIS"], header.get("WCSAXES", 0), _last_axis(header)) + 1)

        def each(name: str, default: float) -> NDArray[np.float64]:
            return np.array([header.get(f"{name}{n}", default) for n in numbers], float)

        degrees = np.ones(len(numbers))
        degrees[:2] = [_in_degrees(header.get(f"CUNIT{n}")) for n in (1, 2)]
        values = each("CRVAL", 0) * degrees
        given = header.get("PV1_3", header.get("LONPOLE"))
        pole, side = 180 if given is None else given, np.sign(values[1]) * (abs(values[1]) == 90)
        ra, dec = np.radians([np.fmod(values[0] + side * (180 - pole), 360), values[1]]).tolist()
        moved = header.get("PV1_1", 0) != 0 or header.get("PV1_2", 90) != 90
        types = [str(header.get(f"CTYPE{n}", "")) for n in numbers]
        return cls(
            types=types,
            pixels=each("CRPIX", 0),
            values=values,
            matrix=_pixel_to_world_matrix(header, each("CDELT", 1)) * degrees[:, None],
            slanted=moved or any(header[key] for key in header if _SLANT_KEY.fullmatch(key)),
            north_up=bool(pole % 360 == 180 or side),
            # There the standard's default is 0, and many imagers mean 180.
            centre=None if given is None and side > 0 else (ra, dec),
            spectral_frame=_spectral_frame(header, types),
        )

    @property
    def frequency_axis(self) -> int | None:
        """The place among the axes of the one that is linear in frequency, if there is one."""
        return next(
            (place for place, kind in enumerate(self.types) if kind in _LINEAR_FREQUENCY), None
        )

    @property
    def first_pixel(self) -> NDArray[np.float64]:
        """The world coordinates of the image's first pixel, along the axes that are linear."""
        return self.values + self.matrix @ (1 - self.pixels)


def _spectral_frame(header: Header, types: list[str]) -> str:
    """Return what SPECSYS says, or else what AIPS's VELREF does, or else the name of the axis."""
    code = int(header.get("VELREF") or 0) % 256  # the rest says whether velocities are radio ones
    stated = str(header.get("SPECSYS") or "").strip().upper(), *_VELREF[code : code + 1]
    return next(filter(None, (*stated, *map(_LINEAR_FREQUENCY.get, types))), "")


def _last_axis(header: Header) -> int:
    """Return the highest axis that a FITS header describes, which the array itself may lack."""
    return max((int(key[5:]) for key in header if re.fullmatch(r"CTYPE\d", key)), default=0)


def _in_degrees(unit: str | None) -> float:
    name = (unit or "deg").lower()
    return 1.0 if name.startswith("deg") else float(units.Unit(name).to(units.deg))


def _pixel_to_world_matrix(header: Header, steps: NDArray[np.float64]) -> NDArray[np.float64]:
    """Build the matrix from pixels to world coordinates that a FITS header gives.

    It comes from PC and CDELT if there is any PC, or else from CD, or else from CROTA2 and CDELT.
    """
    given: dict[str, dict[tuple[int, ...], float]] = {"PC": {}, "CD": {}}
    for match in filter(None, map(_MATRIX_KEY.fullmatch, header)):
        place = tuple(int(digit) - 1 for digit in match.groups()[1:] if digit)
        if max(place) < len(steps):
            given[match[1]][place] = header[match[0]]
    matrix = np.eye(len(steps))
    for place, value in (given["PC"] or given["CD"]).items():
        matrix[place] = value
    if given["PC"]:
        return matrix * steps[:, None]
    if given["CD"]:
        return matrix
    turn = np.radians(header.get("CROTA2", 0))
    matrix[:2, :2] = [[np.cos(turn), -np.sin(turn)], [np.sin(turn), np.cos(turn)]]
    return matrix * steps
