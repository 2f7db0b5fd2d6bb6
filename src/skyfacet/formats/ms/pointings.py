"""Where the antennas pointed, for a Measurement Set whose field says no more than its phase centre.

Some programs that shift a phase centre overwrite every direction of the field.
"""

import math
from contextlib import suppress

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.sky import Direction
from skyfacet.formats.archive import Aim
from skyfacet.formats.ms.history import casa_tasks
from skyfacet.formats.ms.tables import Table, filled, open_subtable, read_column, segments, select
from skyfacet.formats.pointings import USED_DIRECTIONS, aims_away_from, is_zenith, usable_direction

_READ_ROWS = 2**12
UNKNOWN_AIMS: tuple[Aim, ...] = (((1.0, 1.0), "unknown"),)


def recorded_aims(main: Table, field: int, centre: Direction) -> tuple[Aim, ...]:
    """Return the directions that POINTING gives, or none if they are the J2000 phase `centre`.

    One in a frame that is not supported stands for a pointing that is elsewhere, but not known.
    """
    try:
        times, aims = _samples(main, field)
    except RuntimeError:  # the table is large, and is often deleted or cut short
        times, aims = np.empty(0), ()
    found = aims_away_from(centre, times, aims, antenna_positions(main)) if aims else None
    if found is None:
        was_shifted = any(each["taskname"] == "phaseshift" for each in casa_tasks(main))
        return UNKNOWN_AIMS if was_shifted else ()
    return found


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
        for place in used[:: len(used) // USED_DIRECTIONS + 1].tolist():
            east, north = table.getcell("DIRECTION", int(rows[place])).ravel()[:2].tolist()
            if direction := usable_direction(east, north):
                found[place] = direction
        if is_zenith(found.values()):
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


def antenna_positions(main: Table) -> NDArray[np.float64]:
    """Return [antenna, 3] in metres, or just the Earth's centre if they cannot be read."""
    with suppress(RuntimeError, ValueError), open_subtable(main, "ANTENNA") as antennas:
        if count := antennas.nrows():
            return np.asarray(antennas.getcol("POSITION"), float).reshape(count, 3)
    return np.zeros((1, 3))
