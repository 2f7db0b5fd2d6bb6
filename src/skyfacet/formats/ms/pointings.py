"""Where the antennas pointed, for a Measurement Set whose field says no more than its phase centre.

Some programs that shift a phase centre overwrite every direction of the field.
"""

import math
import re
import warnings
from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.sky import SAME_POINTING, Direction, separation
from skyfacet.formats import frames
from skyfacet.formats.archive import Aim
from skyfacet.formats.ms.tables import Table, filled, open_subtable, read_column, segments, select

_READ_ROWS = 2**12
_USED_ROWS = 64
_ERRORS = math.radians(0.1)  # of refraction and pointing, in the directions that were measured
_NEAR_ZENITH = math.radians(10)
_SHIFTING_TASK = re.compile(r"taskname\s*=\s*phaseshift")
_UNKNOWN: tuple[Aim, ...] = (((1.0, 1.0), "unknown"),)


def recorded_aims(main: Table, field: int, centre: Direction) -> tuple[Aim, ...]:
    """Return the directions that POINTING gives, or none if they are the J2000 phase `centre`.

    One in a frame that is not supported stands for a pointing that is elsewhere, but not known.
    """
    try:
        times, aims = _samples(main, field)
    except RuntimeError:  # the table is large, and is often deleted or cut short
        times, aims = np.empty(0), ()
    frame = aims[0][1] if aims else "unknown"
    if frames.is_supported(frame):
        places = [frames.to_j2000(*each).direction for each in aims]
        scatter = _distance(places, places[len(places) // 2])
        is_away = _distance(places, centre) > SAME_POINTING + min(3 * scatter, _ERRORS)
        return aims if is_away else ()
    if frame.startswith("AZEL") and "SW" not in frame:
        seen, sites = [each for each, _ in aims], _sites(main)[: 1 if "GEO" in frame else 2]
        distances = [_distance(_from_horizon(seen, times, at), centre) for at in sites]
        # pyuvdata writes the zenith even for dishes that tracked a source far from it.
        if distances and not (_is_zenith(seen) and min(distances) > _NEAR_ZENITH):
            return aims if min(distances) > _ERRORS else ()
    return _UNKNOWN if _was_shifted(main) else ()


def _distance(places: list[Direction], centre: Direction) -> float:
    return float(np.median([separation(each, centre) for each in places]))


def _is_zenith(places: Iterable[Direction]) -> bool:
    return all(north > math.pi / 2 - 1e-6 for _, north in places)


def _samples(main: Table, field: int) -> tuple[NDArray[np.float64], tuple[Aim, ...]]:
    """Read a spread of the directions that hold during a field's dumps, each with such a time."""
    with open_subtable(main, "POINTING") as table:
        if not table.nrows():
            return np.empty(0), ()
        rows = np.unique(np.linspace(0, table.nrows() - 1, _READ_ROWS).astype(np.int64))
        times, lengths = map(select(table, rows).getcol, ("TIME", "INTERVAL"))
        dumps, dump_length = _dumps(main, field)
        nearest = dumps[np.searchsorted((dumps[1:] + dumps[:-1]) / 2, times)]
        holds = np.abs(times - nearest) < np.maximum(lengths, dump_length) / 2
        holds |= (lengths <= 0).all() and (times == times[0]).all()  # which means at any time
        used = np.flatnonzero(holds & filled(select(table, rows), "DIRECTION"))
        frame = table.getcolkeywords("DIRECTION").get("MEASINFO", {}).get("Ref", "unknown")
        found = {}
        for place in used[:: len(used) // _USED_ROWS + 1].tolist():
            east, north = table.getcell("DIRECTION", int(rows[place])).ravel()[:2].tolist()
            if (east or north) and math.isfinite(east) and abs(north) <= math.pi / 2 + 1e-6:
                found[place] = math.remainder(east, math.tau), min(north, math.pi / 2)
        if _is_zenith(found.values()):
            # Arrays that look at the zenith leave the frame at its default.
            frame = frame if select(table, rows).getcol("TRACKING").any() else "AZEL"
    return times[list(found)], tuple((each, frame) for each in found.values())


def _dumps(main: Table, field: int) -> tuple[NDArray[np.float64], float]:
    """Return a field's distinct times, and the shortest of its intervals."""
    dumps, length = np.empty(0), math.inf
    for span in segments(main):
        own = read_column(main, "FIELD_ID", span) == field
        dumps = np.union1d(dumps, read_column(main, "TIME", span)[own])
        length = read_column(main, "INTERVAL", span)[own].min(initial=length)
    return dumps, length


def _sites(main: Table) -> list[tuple[float, float]]:
    """Return the longitude and latitude of an array, if it lies in one place.

    The latitude is geodetic and then geocentric, since programs differ in which they mean by AZEL.
    """
    if "ANTENNA" not in main.keywordnames():
        return []
    with open_subtable(main, "ANTENNA") as antennas:
        positions = antennas.getcol("POSITION") if antennas.nrows() else np.zeros((1, 3))
    x, y, z = middle = np.median(positions, axis=0)
    radius, spread = np.linalg.norm(middle), np.median(np.linalg.norm(positions - middle, axis=1))
    if not (6.3e6 < radius < 6.4e6 and spread < radius * _ERRORS / 2):
        return []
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


def _was_shifted(main: Table) -> bool:
    """Return whether the set's history says that CASA has moved its phase centre."""
    try:
        with open_subtable(main, "HISTORY") as history:
            messages = history.getcol("MESSAGE") if history.nrows() else []
    except (RuntimeError, UnicodeDecodeError):
        return False
    return any(map(_SHIFTING_TASK.match, messages))
