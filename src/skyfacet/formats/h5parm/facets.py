"""The directions of an H5parm that Skyfacet writes, and the facets that share an image among them.

WSClean demands as many facets as directions, each of them some pixels wide inside its image. It
gives a facet the gains of the direction whose coordinates differ least from those of its point.
"""

import math
import re
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from skyfacet.data.directions import direction_at
from skyfacet.data.sky import SPEED_OF_LIGHT, Direction, ImageGeometry
from skyfacet.formats.h5parm.layout import CENTRE, SCREEN, Floats
from skyfacet.science.calibration.gains.directions import unused_name
from skyfacet.science.calibration.gains.gain_table import ChainTable, GainTable

_CLEAR = 10  # pixels from a source to a place of the field's gains. Their border is halfway
_NARROWEST = 8  # pixels across a facet, below which WSClean's gridder fails
_COVERED = 8  # times the image's width, since another program's image may be larger
_HORIZON = 0.707  # the most that l and m can both be
_USUAL_HALF = 48  # pixels from the middle to the edge, at least, of an image that is assumed
_USUAL_PIXEL = 1e-5  # radians, if neither the baselines nor the sources give a scale
_SQUARE = np.array([(-1.0, -1), (1, -1), (1, 1), (-1, 1)])
_DS9_SYNTAX = re.compile(r"[{};]")


class Target(NamedTuple):
    """One direction of an H5parm."""

    name: str
    coordinates: Direction  # J2000 radians, as the file has them
    place: Floats | None  # (l, m), unless it is to have no part of the image


class Facets:
    """Where the gains of a table are written for: the whole field, its sources and its screens.

    Args:
        table: The gains.
        centre: The phase centre that their directions refer to.
        image: That of their run. Without one, an image that holds their sources is assumed.

    Attributes:
        targets: The H5parm's directions, in order.
        screens: [place, (l, m)], where the last of them sample any screens.
    """

    def __init__(
        self, table: GainTable, centre: Direction, image: ImageGeometry | None = None
    ) -> None:
        self._centre = centre
        inside = [each for each in table.directions if each.inside]
        points = [(each.l, each.m) for source in inside for each in source.points]
        self._sources = np.reshape([*((each.l, each.m) for each in inside), *points], (-1, 2))
        if image := table.screens.screen.field if table.screens else image:
            self._pixel, self._half = image.pixel, np.array(image.sides[::-1]) * image.pixel / 2
        else:
            farthest = 1.2 * np.abs(self._sources).max(initial=0)
            self._pixel = _pixel_for(table) or max(farthest / _USUAL_HALF, _USUAL_PIXEL)
            self._half = np.full(2, min(max(farthest, _USUAL_HALF * self._pixel), _HORIZON))
        self.screens = self._clear(table.screens.places) if table.screens else np.zeros((0, 2))

        others = dict[str, tuple[Floats, bool]]()
        for each in table.directions:
            name = _as_plain_text(each.name)
            name = unused_name(name, others) if name in others else name
            others[name] = np.array([each.l, each.m]), each.inside or bool(table.screens)
        for place in self.screens:
            others[unused_name(SCREEN, others)] = place, True
        own = unused_name(CENTRE, others) if CENTRE in others else CENTRE
        if len(self.screens):  # which include the common gains, so those go where no pixel is
            first = Target(own, _as_written((centre[0] + math.pi, -centre[1])), None)
        else:
            first = self._target(own, self._place_of_the_field(), True)
        self.targets = [first, *(self._target(name, *each) for name, each in others.items())]

    def polygons(self) -> list[tuple[Target, list[Direction]]]:
        """Cover the image once, with as many polygons as targets. Return their owners and corners.

        A pixel belongs to the nearest target that has room for a facet. For each of the other
        targets, the largest facet is cut in two.
        """
        placed = [each for each in self.targets if each.place is not None]
        owners = [*{each.coordinates: each for each in placed[::-1]}.values()][::-1]
        while True:
            cells = self._cells(np.array([each.place for each in owners]))
            widths = [self._sides(each).min() for each in cells]
            if len(owners) == 1 or min(widths) >= _NARROWEST * self._pixel:
                break
            del owners[np.argmin(widths)]
        while len(cells) < len(self.targets):
            largest = int(np.argmax([self._sides(each).prod() for each in cells]))
            cell, across = cells[largest], np.eye(2)[self._sides(cells[largest]).argmax()]
            seen = self._in_image(cell)
            middle = (seen.min(axis=0) + seen.max(axis=0)) / 2
            cells[largest : largest + 1] = (_cut(cell, middle, e) for e in (across, -across))
            owners.insert(largest, owners[largest])
        outlines = _with_shared_corners(cells, self._pixel / 64)
        return [
            (owner, [direction_at(l, m, self._centre) for l, m in outline.tolist()])
            for owner, outline in zip(owners, outlines, strict=True)
        ]

    def _target(self, name: str, place: Floats, may_have_facet: bool) -> Target:
        coordinates = _as_written(direction_at(place[0], place[1], self._centre))
        return Target(name, coordinates, place if may_have_facet else None)

    def _clear(self, places: Floats) -> Floats:
        """Keep those places whose facets would take no part of a source that has its own gains."""
        apart = [np.hypot(*(self._sources - each).T).min(initial=np.inf) for each in places]
        return places[np.array(apart) >= min(_CLEAR * self._pixel, max(apart))]

    def _place_of_the_field(self) -> Floats:
        """Return the phase centre, or if a source is there, a clear place near it."""
        steps = np.indices((17, 17)).reshape(2, -1).T - 8
        near = steps * np.minimum(_CLEAR * self._pixel, self._half / 8)
        clear = self._clear(np.vstack([near, steps * self._half / 9]))
        return np.asarray(clear[np.hypot(*clear.T).argmin()])

    def _cells(self, places: Floats) -> list[Floats]:
        """Return the [corner, (l, m)] polygon of the points that are nearest to each place."""
        cells = [_SQUARE * min(_COVERED * self._half.max(), _HORIZON)] * len(places)
        for number, own in enumerate(places):
            for other in np.delete(places, number, axis=0):
                cells[number] = _cut(cells[number], (own + other) / 2, other - own)
        return cells

    def _in_image(self, corners: Floats) -> Floats:
        for outwards in (*np.eye(2), *-np.eye(2)):
            corners = _cut(corners, outwards * self._half, outwards)
        return corners

    def _sides(self, corners: Floats) -> Floats:
        """Return the width and the height of the part of a polygon that is in the image."""
        seen = self._in_image(corners)
        return np.asarray(np.ptp(seen, axis=0)) if len(seen) else np.zeros(2)


def _pixel_for(table: GainTable) -> float | None:
    """Return a third of the finest fringe in radians, if the baselines are known."""
    if not (isinstance(table, ChainTable) and table.levels and table.levels.metres):
        return None
    return SPEED_OF_LIGHT / table.band[1] / max(*table.levels.metres, 1.0) / 3


def _as_plain_text(name: str) -> str:
    """Replace the characters that would end a name, or its line, in a file of regions."""
    return _DS9_SYNTAX.sub("_", "".join(each if each.isprintable() else "_" for each in name))


def _as_written(direction: Direction) -> Direction:
    return float(np.float32(direction[0] % math.tau)), float(np.float32(direction[1]))


def _cut(corners: Floats, through: Floats, outwards: Floats) -> Floats:
    """Keep the part of a convex [corner, 2] polygon that is not beyond a line."""
    excess, kept = (corners - through) @ outwards, []
    if (excess <= 0).all():
        return corners
    for here, there in zip(range(-1, len(corners) - 1), range(len(corners)), strict=True):
        if excess[here] <= 0:
            kept.append(corners[here])
        if np.sign(excess[here]) * np.sign(excess[there]) < 0:
            share = excess[here] / (excess[here] - excess[there])
            kept.append(corners[here] + share * (corners[there] - corners[here]))
    return np.reshape(kept, (-1, 2))


def _with_shared_corners(polygons: Sequence[Floats], tolerance: float) -> list[Floats]:
    """Give neighbours the very same corners along their borders.

    A reader rounds corners to pixels. It would otherwise leave gaps, and count some pixels twice.
    """
    every = np.vstack(polygons)
    firsts = [np.argmax(np.hypot(*(every - each).T) < tolerance) for each in every]
    corners, outlines = every[np.unique(firsts)], []
    for polygon in polygons:
        outline = list[int]()
        for start, end in zip(polygon, np.roll(polygon, -1, axis=0), strict=True):
            side = end - start
            along = ((corners - start) @ side / (side @ side or 1)).clip(0, 1)
            on = np.flatnonzero(np.hypot(*(start + along[:, None] * side - corners).T) < tolerance)
            outline += on[along[on].argsort()].tolist()
        outlines.append(corners[list(dict.fromkeys(outline))])
    return outlines
