"""Judging where the antennas pointed, by the directions that they recorded."""

import math
import warnings
from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.contents import is_on_earth
from skyfacet.data.sky import SAME_POINTING, Direction, Site, separation
from skyfacet.formats import frames
from skyfacet.formats.archive import Aim

USED_DIRECTIONS = 64
_ERRORS = math.radians(0.1)  # of refraction and pointing, in the directions that were measured
_ONE_PLACE = 100e3  # metres, over which the Earth's turning differs by 7 m/s
_EARTH_RADIUS = 6.37e6
_NEAR_ZENITH = math.radians(10)


def aims_away_from(
    centre: Direction, times: NDArray[np.float64], aims: tuple[Aim, ...], positions: NDArray
) -> tuple[Aim, ...] | None:
    """Return some recorded directions, or none if they are the J2000 phase `centre`.

    It is None if they show nothing. `times` has one for each, in seconds since MJD 0, and
    `positions` are the antennas', as [antenna, 3] in metres from the Earth's centre.
    """
    frame = aims[0][1] if aims else "unknown"
    if frames.is_supported(frame):
        places = [frames.to_j2000(*each).direction for each in aims]
        scatter = _distance(places, places[len(places) // 2])
        is_away = _distance(places, centre) > SAME_POINTING + min(3 * scatter, _ERRORS)
        return aims if is_away else ()
    if frame.startswith("AZEL") and "SW" not in frame:
        seen, sites = [each for each, _ in aims], _sites(positions)[: 1 if "GEO" in frame else 2]
        distances = [_distance(_from_horizon(seen, times, at), centre) for at in sites]
        # pyuvdata writes the zenith even for dishes that tracked a source far from it.
        if distances and not (is_zenith(seen) and min(distances) > _NEAR_ZENITH):
            return aims if min(distances) > _ERRORS else ()
    return None


def usable_direction(east: float, north: float) -> Direction | None:
    """Return a recorded direction in its usual range, or None if it was left empty."""
    if (east or north) and math.isfinite(east) and abs(north) <= math.pi / 2 + 1e-6:
        return math.remainder(east, math.tau), min(north, math.pi / 2)
    return None


def _distance(places: list[Direction], centre: Direction) -> float:
    return float(np.median([separation(each, centre) for each in places]))


def is_zenith(places: Iterable[Direction]) -> bool:
    return all(north > math.pi / 2 - 1e-6 for _, north in places)


def site_of(positions: NDArray, within: float = _ONE_PLACE) -> Site | None:
    """Return the middle of an array, if it is on the Earth and most of it is `within` metres."""
    middle = np.median(positions, axis=0)
    if is_on_earth(middle) and np.median(np.linalg.norm(positions - middle, axis=1)) < within:
        x, y, z = np.round(middle).tolist()
        return x, y, z
    return None


def _sites(positions: NDArray) -> list[tuple[float, float]]:
    """Return the longitude and latitude of an array, if it lies in one place.

    The latitude is geodetic and then geocentric, since programs differ in which they mean by AZEL.
    """
    if not (site := site_of(positions, _EARTH_RADIUS * _ERRORS / 2)):
        return []
    x, y, z = site
    return [(math.atan2(y, x), math.atan2(z, math.hypot(x, y) * k)) for k in (1 - 6.694e-3, 1)]


def _from_horizon(
    places: list[Direction], times: NDArray[np.float64], site: tuple[float, float]
) -> list[Direction]:
    """Convert azimuths and elevations to J2000, to within about 20 arcseconds."""
    import erfa  # astropy's own conversion would fetch tables of the Earth's rotation

    azimuths, elevations = np.transpose(places)
    with warnings.catch_warnings(action="ignore"):  # of years whose leap seconds are not known
        found = erfa.atoc13(
            *("A", azimuths, math.pi / 2 - elevations, 2400000.5, times / 86400, 0, *site),
            *[0] * 7,
        )
    return list(zip(*found, strict=True))
