"""Phase centres and baselines in B1950 coordinates, converted to J2000, and frequencies' frames."""

import math
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.directions import direction_cosines
from skyfacet.data.sky import HIGHEST_DECLINATION, TOPOCENTRIC, UNSTATED_FRAME, Direction
from skyfacet.errors import BadInputError

_EPOCHS = {"B1950": "B1950", "FK4": "B1950", "B1950_VLA": "B1979.9"}
"""The date at which each of these frames' positions hold, since the frame itself slowly turns."""

_MODERN = "J2000", "FK5", "ICRS"
_STEP = 1e-3  # radians

_SPECTRAL_FRAMES = {  # FITS's name, and then casacore's code and xradio's name
    "LSRK": (1, "LSRK"),
    "LSRD": (2, "LSRD"),
    "BARYCENT": (3, "BARY"),
    "GEOCENTR": (4, "GCRS"),
    "GALACTOC": (6, "GALACTO"),
    "LOCALGRP": (7, "LGROUP"),
    "CMBDIPOL": (8, "CMB"),
    "HELIOCEN": (),
    "SOURCE": (),
    UNSTATED_FRAME: (0, 64, "REST", "UNDEFINED"),  # 0 is also what a writer leaves who sets none
}


class J2000(NamedTuple):
    """A phase centre in J2000, and how far the north of its original frame is from J2000's."""

    direction: Direction
    north: float = 0.0  # radians, from J2000's north through its east

    def uvw(self, uvw: NDArray[np.float64]) -> NDArray[np.float64]:
        """Turn [row, 3] baselines about the w axis, from the original frame's axes to J2000's."""
        if not self.north:
            return uvw
        (u, v, w), cos, sin = uvw.T, math.cos(self.north), math.sin(self.north)
        return np.column_stack([u * cos + v * sin, v * cos - u * sin, w])


def uvw_axes(direction: Direction, frame: str, stated: str) -> J2000:
    """Return what turns UVW to the axes of J2000.

    They are in the frame of their phase centre, unless they have `stated` that it is J2000 already.
    """
    converted = to_j2000(direction, frame)
    return J2000(converted.direction) if stated.upper() in _MODERN else converted


def spectral_frame(stated: int | str) -> str:
    """Return the name in FITS of the frame that a file of any format gives its frequencies."""
    key = stated.strip().upper() if isinstance(stated, str) else stated
    known = (name for name, others in _SPECTRAL_FRAMES.items() if key in (name, *others))
    return next(known, TOPOCENTRIC)


def is_supported(frame: str) -> bool:
    return frame.upper() in (*_MODERN, *_EPOCHS)


def is_on_the_sky(direction: Direction) -> bool:
    return math.isfinite(direction[0]) and abs(direction[1]) <= HIGHEST_DECLINATION


def require_on_the_sky(centre: Direction, file: object) -> None:
    if not is_on_the_sky(centre):
        fault = "beyond a pole" if all(map(math.isfinite, centre)) else "not a usable number"
        raise BadInputError(f"The phase centre of {file} is {fault}: repair it.")


@lru_cache(maxsize=64)
def to_j2000(direction: Direction, frame: str) -> J2000:
    """Convert a phase centre from B1950. One in any other frame is returned as it is."""
    if (epoch := _EPOCHS.get(frame.upper())) is None:
        return J2000(direction)
    from astropy import units
    from astropy.coordinates import FK4, FK5, SkyCoord  # which is slow to import

    north = math.copysign(min(abs(direction[1]), math.pi / 2), direction[1])
    centre = SkyCoord(direction[0], north, unit="rad", frame=FK4(equinox="B1950", obstime=epoch))
    places = centre.directional_offset_by(0 * units.rad, [0, _STEP, -_STEP] * units.rad)
    moved = places.transform_to(FK5(equinox="J2000"))
    new = float(moved.ra.rad[0]), float(moved.dec.rad[0])
    l, m, _ = direction_cosines(moved.ra.rad, moved.dec.rad, new)
    # Rounded, so that machines whose sines differ in the last digit still agree on every uvw.
    return J2000(new, round(math.atan2(l[1] - l[2], m[1] - m[2]), 9))
