"""Where the antennas stand, and the tracks that the turning earth draws with their baselines."""

import math
from dataclasses import dataclass, replace
from functools import cached_property, lru_cache

import numpy as np
import scipy
from numpy.typing import NDArray

from skyfacet.data.chunks import polar_coordinates
from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry, Site
from skyfacet.simulate.presets import Preset

LATITUDE, LONGITUDE = math.radians(-30.7), math.radians(21.4)
EARTH_RADIUS = 6_373_600.0  # at the site, metres
EARTH_ROTATION = 7.292115e-5  # radians per second

CENTRE = 1 / 32
"""The radius of the uv plane's centre, as a share of the longest baseline."""

EDGE = 1 / 2
"""The radius at which the uv plane's edge begins, as a share of the longest baseline."""

_CORE_RADIUS = 0.025  # as a share of the array's
_DENSITY_ROWS = 2**17
_WEDGE_START = 0.55  # v / u, at 29 degrees: along neither an axis nor a diagonal
_SLACK = 1e-4  # for single precision, in looking up baselines


@dataclass(frozen=True)
class Tracks:
    """The uvw tracks of a flat array of antennas that follows one field.

    Rows are numbered in time order, and then by antenna.
    """

    antennas: NDArray[np.float64]  # [antenna, (east, north)], metres
    pairs: NDArray[np.int16]  # [(antenna1, antenna2), baseline]
    projections: NDArray[np.float64]  # [dump, (east, north), (u, v, w)]
    kept: NDArray[np.int32] | None = None  # [dump, row]: its baseline, unless every one is kept

    @property
    def baselines(self) -> int:
        return self.pairs.shape[1]

    @property
    def dumps(self) -> int:
        return len(self.projections)

    @property
    def rows_per_dump(self) -> int:
        return self.baselines if self.kept is None else self.kept.shape[1]

    @property
    def rows(self) -> int:
        return self.rows_per_dump * self.dumps

    def locate(self, rows: NDArray[np.int64]) -> tuple[NDArray[np.int64], NDArray[np.integer]]:
        """Return the index of each row's dump, and of its baseline."""
        dumps = rows // self.rows_per_dump
        return dumps, rows - dumps * self.baselines if self.kept is None else self.kept.take(rows)

    def ground_baseline_vectors(self, baselines: NDArray[np.integer]) -> NDArray[np.float64]:
        """Return these baselines' vectors on the ground, antenna1 to antenna2, as [baseline, (east,
        north)].
        """
        first, second = self.pairs.take(baselines, axis=1)
        return self.antennas.take(second, axis=0) - self.antennas.take(first, axis=0)

    def uvw(self, rows: NDArray[np.int64]) -> NDArray[np.float64]:
        """Compute the uvw of these rows, as [row, 3] in metres.

        No multiply and add are fused, so that all processors agree.
        """
        dumps, baselines = self.locate(rows)
        ground, projections = (
            self.ground_baseline_vectors(baselines),
            self.projections.take(dumps, axis=0),
        )
        return ground[:, :1] * projections[:, 0] + ground[:, 1:] * projections[:, 1]

    def uvw_of_dumps(self, dumps: range) -> NDArray[np.float64]:
        """Compute the uvw of all the rows of these dumps, faster than `uvw` would."""
        east, north = self._all_ground[:, None]
        if self.kept is not None:
            east, north = self._all_ground.take(self.kept[dumps.start : dumps.stop], axis=1)
        projections = self.projections[dumps.start : dumps.stop, :, :, None]
        out = np.empty((3, len(dumps), self.rows_per_dump))
        for axis in range(3):
            np.multiply(east, projections[:, 0, axis], out=out[axis])
            out[axis] += north * projections[:, 1, axis]
        return out.reshape(3, -1).T

    def baselines_near(
        self, dump: int, radii: tuple[float, float], directions: tuple[float, float]
    ) -> NDArray[np.int32]:
        """Find all the baselines, and a few more, that lie in a polar cell of the folded uv plane.

        `radii` are in metres. Both ranges are as `chunks.polar_coordinates` defines them.
        """
        order, _, ground = self._by_direction
        parts = [slice(None)]
        if directions[1] - directions[0] <= 2:
            first = self._direction_index(dump, directions[0], -_SLACK)
            stop = self._direction_index(dump, directions[1], _SLACK)
            parts = [slice(first, stop)] if first <= stop else [slice(first, None), slice(stop)]
        to_uv, found = self.projections[dump, :, :2].T.astype(np.float32), []
        for part in parts:
            radius = np.abs(to_uv @ ground[:, part]).max(axis=0)
            inside = (radii[0] * (1 - _SLACK) <= radius) & (radius <= radii[1] * (1 + _SLACK))
            found.append(order[part][inside])
        return np.concatenate(found)

    def keep_baseline_wedge(self, share: float) -> "Tracks":
        """Keep, in each dump, only this share of the baselines, all in neighbouring directions."""
        order, steps = self._by_direction[0], np.arange(math.ceil(share * self.baselines))
        firsts = (self._direction_index(dump, _WEDGE_START) for dump in range(self.dumps))
        kept = [np.sort(order.take(first + steps, mode="wrap")) for first in firsts]
        return replace(self, kept=np.array(kept))

    @cached_property
    def extent(self) -> tuple[float, float]:
        """The greatest hypot(u, v) and |w| of any row, in metres."""
        if self.kept is None:
            rim = convex_hull(self.antennas)
            uvw = convex_hull((rim[:, None] - rim).reshape(-1, 2)) @ self.projections
            return _extent(uvw)
        each = [_extent(self.uvw_of_dumps(range(dump, dump + 1))) for dump in range(self.dumps)]
        longest, deepest = np.max(each, axis=0).tolist()
        return longest, deepest

    def density_ratio(self, frequencies: NDArray[np.float64]) -> float:
        """Measure how many times as densely the centre of the uv plane is sampled as its edge."""
        count = min(self.rows, _DENSITY_ROWS)
        uvw = self.uvw(np.random.default_rng(0).choice(self.rows, count, replace=False))
        at_longest = frequencies[-1] * self.extent[0] / np.hypot(uvw[:, 0], uvw[:, 1])
        inner = np.searchsorted(frequencies, CENTRE * at_longest).mean()
        outer = len(frequencies) - np.searchsorted(frequencies, EDGE * at_longest).mean()
        return float(inner / CENTRE**2 / (outer / (1 - EDGE**2))) if outer else math.inf

    def itrf(self) -> NDArray[np.float64]:
        """Return the antennas' ITRF positions, as [antenna, (x, y, z)] in metres."""
        east, north, _ = _local_axes(np.array(LONGITUDE), LATITUDE)
        return np.array(site()) + self.antennas @ np.stack([east, north])

    @cached_property
    def _all_ground(self) -> NDArray[np.float64]:
        """Every baseline's vector on the ground, as [(east, north), baseline]."""
        first, second = self.pairs
        return np.array([along.take(second) - along.take(first) for along in self.antennas.T])

    @cached_property
    def _by_direction(self) -> tuple[NDArray[np.int32], NDArray[np.float32], NDArray[np.float32]]:
        """The baselines sorted by direction on the ground: their numbers, directions and vectors.

        A projection keeps this order, so a range of directions in uv is a range of this list.
        """
        parts = np.array_split(self._all_ground, 1 + self.baselines // 2**14, axis=1)
        directions = np.concatenate([_ground_direction(*part).astype(np.float32) for part in parts])
        words = directions.view(np.uint32).astype(np.int64) << 32 | np.arange(self.baselines)
        order = np.sort(words).astype(np.int32)  # the low halves; ties go by baseline
        return order, directions[order], self._all_ground.astype(np.float32).take(order, axis=1)

    def _direction_index(self, dump: int, direction: float, shift: float = 0) -> int:
        """Return where a direction in the uv plane falls among the baselines sorted by
        direction.
        """
        u, v = min(1, max(-1, 2 - direction)), min(1, direction, 4 - direction)
        (east_u, east_v), (north_u, north_v) = self.projections[dump, :, :2]
        on_ground = _ground_direction(u * north_v - v * north_u, v * east_u - u * east_v)
        return int(self._by_direction[1].searchsorted(np.float32((on_ground + shift) % 4)))


def _ground_direction(east: NDArray[np.float64], north: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return a baseline's direction on the ground, from 0 to 4, the same as for its opposite."""
    return polar_coordinates(east, north, north)[1] % 4


def _extent(uvw: NDArray[np.float64]) -> tuple[float, float]:
    squares = uvw[..., 0] ** 2 + uvw[..., 1] ** 2
    return math.sqrt(squares.max()), float(np.abs(uvw[..., 2]).max())


def design_array_and_image(
    preset: Preset,
    frequencies: NDArray[np.float64],
    seconds: NDArray[np.float64],
    rng: np.random.Generator,
) -> tuple[Tracks, ImageGeometry]:
    """Design an array and an image that have a preset's figures, for dumps `seconds`
    after transit.
    """
    shape = _concentrated_array(preset, frequencies, _ground_to_uvw_matrices(preset, seconds), rng)
    longest, deepest = shape.extent
    if preset.directions < 1:
        shape = replace(shape, antennas=shape.antennas.round(9)).keep_baseline_wedge(
            preset.directions
        )
        _, deepest = shape.extent

    # w depth = max|w| (1 - sqrt(1 - field^2 / 2)), and max|w| is inversely as the field.
    slope = min(0.7, preset.w_depth / (preset.reach * preset.size / 2 * deepest / longest))
    field = min(math.radians(preset.field), 2 * slope / (slope**2 + 0.5))
    image = ImageGeometry(preset.size, field / preset.size)

    metres = preset.reach / (2 * image.pixel) * SPEED_OF_LIGHT / frequencies[-1] / longest
    # Rounded, so that processors whose sines differ in the last bit agree on every position.
    antennas = np.round(shape.antennas * metres, 6 - math.ceil(math.log10(metres)))
    return replace(shape, antennas=antennas), image


def convex_hull(points: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return the corners of the convex hull of [point, 2], where any linear map has its
    extremes.
    """
    if len(points) < 4:
        return points
    return points[scipy.spatial.ConvexHull(points, qhull_options="QJ").vertices]


def _concentrated_array(
    preset: Preset,
    frequencies: NDArray[np.float64],
    projections: NDArray[np.float64],
    rng: np.random.Generator,
) -> Tracks:
    """Lay out an array of unit radius, concentrated until its uv density has the
    preset's contrast.
    """
    in_core = round(preset.core * preset.antennas)
    outside = preset.antennas - in_core
    core = _CORE_RADIUS * np.sqrt(rng.random(in_core))
    quantiles = (np.arange(outside) + rng.random(outside)) / outside
    # Golden angles fill every side of the rim; the scatter lets close pairs occur.
    turns = np.arange(preset.antennas) * (math.sqrt(5) - 1) / 2 + rng.random()
    angles = 2 * np.pi * turns + rng.normal(0, 0.3, preset.antennas)
    bearings = np.stack([np.sin(angles), preset.elongation * np.cos(angles)], axis=1)
    pairs = np.array(np.triu_indices(preset.antennas, 1), np.int16)

    low, high, ratios = 0.25, 8.0, _measured_ratios(preset, turns[0])
    for _ in range(12):
        power = math.sqrt(low * high)
        radii = np.concatenate([core, _CORE_RADIUS / 8 + quantiles**power])
        tracks = Tracks(radii[:, None] * bearings, pairs, projections)
        if power not in ratios:
            ratios[power] = tracks.density_ratio(frequencies)
        low, high = (power, high) if ratios[power] < preset.density_ratio else (low, power)
    return tracks


@lru_cache(maxsize=16)
def _measured_ratios(preset: Preset, draw: float) -> dict[float, float]:
    """Keep an array's contrasts by its concentration, since every pass designs it anew.

    `draw` is one of its random numbers, which tells the seeds apart.
    """
    return {}


def _ground_to_uvw_matrices(preset: Preset, seconds: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return the matrix from (east, north) on the ground to (u, v, w), at each time
    after transit.
    """
    ground = _local_axes(np.array(0.0), LATITUDE)[:2]
    sky = _local_axes(-EARTH_ROTATION * seconds, math.radians(preset.declination))
    # Rounded, as the antennas' positions are, so that all processors agree.
    return np.ascontiguousarray(np.einsum("gx,kxd->dgk", ground, sky).round(9))


def site() -> Site:
    """Return the middle of every simulated array."""
    x, y, z = (EARTH_RADIUS * _local_axes(np.array(LONGITUDE), LATITUDE)[2]).tolist()
    return x, y, z


def _local_axes(longitude: NDArray[np.float64], latitude: float) -> NDArray[np.float64]:
    """Return the unit vectors east, north and up in the earth's frame, as [axis, (x, y,
    z), ...].
    """
    east = np.array([-np.sin(longitude), np.cos(longitude), np.zeros_like(longitude)])
    x, y = east[1] * math.cos(latitude), -east[0] * math.cos(latitude)
    up = np.array([x, y, np.full_like(longitude, math.sin(latitude))])
    return np.array([east, np.cross(up, east, axis=0), up])
