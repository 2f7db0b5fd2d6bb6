"""Where a Measurement Set's feeds looked, and how they were turned about their dishes' axes."""

import math
import re
from collections.abc import Iterable
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.contents import is_on_earth, shared_feed_angle
from skyfacet.data.directions import direction_at, uvw_axes
from skyfacet.data.sky import SAME_POINTING, Direction, Site
from skyfacet.errors import BadInputError
from skyfacet.formats.archive import Rows
from skyfacet.formats.ms.pointings import antenna_positions
from skyfacet.formats.ms.tables import Table, filled, open_subtable, read_column, segments, select

Offset = tuple[float, float]

_ONE_BEAM = 1e-4  # radians, by which the antennas' own measured offsets may differ
_TRIED_ROWS = 128
_SAME_UVW = 0.02  # of its length, which allows for axes of another epoch
_SAME_SKY = 150e3  # metres from the middle, over which the zenith moves by 1.35 degrees
_NOT_STEERED = re.compile(
    r"MWA|LWA|OVRO_MMA|LOFAR|AARTFAAC|NENUFAR|HERA|PAPER|CHIME|SKA.*LOW|AAVS|\bEDA|OSKAR", re.I
)
"""Arrays that are fixed to the ground, though their sets may call their mounts alt-azimuth."""


class Baselines(NamedTuple):
    """What the cross-correlations of a field use, apart from those that FLAG_ROW flags."""

    antennas: NDArray[np.intp]
    rows: Rows  # an even spread of them


def usable_rows(field: int, main: Table, span: range) -> tuple[NDArray[np.intp], NDArray[np.bool_]]:
    """Return the antennas of a field's unflagged cross-correlations in a span, and their mask."""
    ends = np.array([read_column(main, end, span) for end in ("ANTENNA1", "ANTENNA2")])
    used = (read_column(main, "FIELD_ID", span) == field) & (ends[0] != ends[1])
    used &= ~read_column(main, "FLAG_ROW", span)
    return np.unique(ends[:, used]).astype(np.intp), used


def used_baselines(found: Iterable[tuple[range, list[Any]]]) -> Baselines:
    """Combine each of a table's segments' `usable_rows`, which come in pieces."""
    antennas, rows = np.empty(0, np.intp), [np.empty(0, np.int64)]
    for span, pieces in found:
        own, used = map(np.concatenate, zip(*pieces, strict=True))
        antennas = np.union1d(antennas, own)
        rows.append(_spread(span.start + np.flatnonzero(used)))
    return Baselines(antennas, _spread(np.concatenate(rows)))


def _spread(rows: Rows) -> Rows:
    """Choose a few rows. An even step could meet the same baseline in every dump."""
    chosen = np.random.default_rng(0).choice(rows, min(len(rows), _TRIED_ROWS), replace=False)
    return np.sort(chosen)


def feed_angle(main: Table, telescope: str, windows: list[int], used: Baselines) -> float | None:
    """Return the `Contents.feed_angle` of these spectral windows, and of the antennas in use."""
    try:
        with open_subtable(main, "ANTENNA") as antennas, open_subtable(main, "FEED") as feeds:
            if _NOT_STEERED.search(telescope) or not (antennas.nrows() and feeds.nrows()):
                return None
            mounts = np.take(antennas.getcol("MOUNT"), used.antennas, mode="clip")
            if {str(each).strip().lower() for each in mounts} != {"alt-az"}:
                return None
            is_ours = np.isin(feeds.getcol("SPECTRAL_WINDOW_ID"), [-1, *windows])
            is_used = np.isin(feeds.getcol("ANTENNA_ID"), used.antennas)
            # Some writers leave that column at one value.
            rows = np.flatnonzero(is_ours & is_used if (is_ours & is_used).any() else is_ours)
            cells = [feeds.getcell("RECEPTOR_ANGLE", row) for row in rows.tolist()]
            angles = [float(each[0]) if len(each) else None for each in map(np.ravel, cells)]
    except (RuntimeError, ValueError):  # some writers leave a table out, or fill it wrongly
        return None
    return shared_feed_angle(angles)


def antennas_share_sky(main: Table, site: Site, used: Baselines) -> bool:
    """Return whether every antenna in use is near enough to take the site's angles."""
    placed = filter(is_on_earth, antenna_positions(main).take(used.antennas, 0, mode="clip"))
    return all(math.dist(each, site) < _SAME_SKY for each in placed)


def geometry_gives_uvw(main: Table, centre: Direction, used: Baselines) -> bool:
    """Return whether the antennas' positions and the times bear out the UVW of some rows.

    Nothing else in an image depends on them, and some converters mirror the positions.
    """
    from erfa import ufunc

    some, places = select(main, used.rows), antenna_positions(main)
    first, second, times, uvw = map(some.getcol, ("ANTENNA1", "ANTENNA2", "TIME", "UVW"))
    with np.errstate(all="ignore"):  # a flagged row may hold anything
        date, lengths = (2400000.5, times / 86400), np.linalg.norm(uvw, axis=1)
        baselines = places.take(second, 0, mode="clip") - places.take(first, 0, mode="clip")
        true = ufunc.trxp(ufunc.c2t00b(*date, *date, 0, 0), baselines) @ uvw_axes(centre).T
        misses = (np.linalg.norm(uvw - sign * true, axis=1) for sign in (1, -1))
        return any(2 * sum(each < _SAME_UVW * lengths) > sum(lengths > 0) for each in misses)


def beam_offset(main: Table, field: int, is_phased: bool) -> Offset | None:
    """Return the BEAM_OFFSET in radians of the feeds that observed a field, if they have one.

    A squint between a feed's two receptors is averaged out. Antennas may differ from each other,
    unless the offset `is_phased` to.
    """
    try:
        with open_subtable(main, "FEED") as table:
            rows = np.flatnonzero(filled(table, "BEAM_OFFSET")).tolist() if table.nrows() else []
            cells = (np.asarray(table.getcell("BEAM_OFFSET", row), float) for row in rows)
            offsets = np.array([each.reshape(-1, 2).mean(axis=0) for each in cells])
            offsets[~np.isfinite(offsets)] = 0
            if not (np.abs(offsets) > SAME_POINTING).any():
                return None
            groups = np.zeros(len(rows)) if is_phased else table.getcol("ANTENNA_ID")[rows]
            feeds, times, lengths = (table.getcol(n)[rows] for n in ("FEED_ID", "TIME", "INTERVAL"))
    except (RuntimeError, ValueError):  # some writers leave the table out, or fill it wrongly
        return None
    used = np.zeros(len(rows), bool)
    for feed, dumps in _dumps_by_feed(main, field).items():
        own = feeds == feed
        holds = dumps.searchsorted(times - lengths / 2) < dumps.searchsorted(times + lengths / 2)
        used |= own & holds if (own & holds).any() else own
    if not used.any():
        return None
    alike = (offsets[used & (groups == each)] for each in np.unique(groups[used]))
    if any(np.ptp(each, axis=0).max() > _ONE_BEAM for each in alike):
        raise BadInputError(
            f"Field {field} of {main.name()} was observed by feeds with different offsets: "
            "split it into one set for each beam."
        )
    x, y = np.median(offsets[used], axis=0).tolist()
    return (x, y) if math.hypot(x, y) > SAME_POINTING else None


def askap_centre(main: Table, footprint: Direction, offset: Offset) -> Direction:
    """Return the phase centre of one of ASKAP's beams, whose FIELD gives only the footprint's.

    The offset is north along the meridian, and then west along a great circle, as FixMS takes it.
    """
    with open_subtable(main, "ANTENNA") as antennas:
        mounts = antennas.getcol("MOUNT") if antennas.nrows() else []
    if any(each.lower() not in ("", "equatorial") for each in mounts):
        raise BadInputError(
            f"The feeds of {main.name()} are offset, and turn on the sky with their mounts: "
            "put the beam's own phase centre in FIELD, and set BEAM_OFFSET to 0."
        )
    return direction_at(-math.sin(offset[0]), 0.0, (footprint[0], footprint[1] + offset[1]))


def _dumps_by_feed(main: Table, field: int) -> dict[int, np.ndarray]:
    dumps: dict[int, np.ndarray] = {}
    for span in segments(main):
        own = read_column(main, "FIELD_ID", span) == field
        feeds, times = (read_column(main, name, span)[own] for name in ("FEED1", "TIME"))
        for feed in np.unique(feeds).tolist():
            dumps[feed] = np.union1d(dumps.get(feed, ()), times[feeds == feed])
    return dumps
