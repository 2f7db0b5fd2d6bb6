"""Where the antennas stand, and the tracks that the turning earth draws with their baselines."""

import math
from dataclasses import dataclass
from functools import cached_property

import numpy as np
from numpy.typing import NDArray
from scipy.spatial import ConvexHull

from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry
from skyfacet.simulate.presets import Preset

LATITUDE, LONGITUDE = math.radians(-30.7), math.radians(21.4)
EARTH_RADIUS = 6_373_600.0  # at the site, metres
EARTH_ROTATION = 7.292115e-5  # radians per second

CENTRE = 1 / 32
"""The radius of the uv plane's centre, as a share of the longest baseline."""

EDGE = 1 / 2
"""Where its edge begins."""

_CORE_RADIUS = 0.025  # as a share of the array's
_DENSITY_ROWS = 2**17


@dataclass(frozen=True)
class Tracks:
    """A flat array following one field. Row = dump x baselines + baseline, as in time order."""

    antennas: NDArray[np.float64]  # [antenna, (east, north)], metres
    pairs: NDArray[np.int16]  # [(antenna1, antenna2), baseline]
    projections: NDArray[np.float64]  # [dump, (east, north), (u, v, w)]

    @property
    def baselines(self) -> int:
        return self.pairs.shape[1]

    @property
    def dumps(self) -> int:
        return len(self.projections)

    @property
    def rows(self) -> int:
        return self.baselines * self.dumps

    def ground(self, baselines: NDArray[np.integer]) -> NDArray[np.float64]:
        """[baseline, (east, north)], from antenna1 to antenna2."""
        first, second = self.pairs.take(baselines, axis=1)
        return self.antennas.take(second, axis=0) - self.antennas.take(first, axis=0)

    def uvw(self, rows: NDArray[np.int64]) -> NDArray[np.float64]:
        dumps, baselines = np.divmod(rows, self.baselines)
        return np.einsum("rg,rgk->rk", self.ground(baselines), self.projections.take(dumps, axis=0))

    @cached_property
    def extent(self) -> tuple[float, float]:
        """The greatest hypot(u, v) and |w| of any row, in metres."""
        rim = convex_hull(self.antennas)
        uvw = convex_hull((rim[:, None] - rim).reshape(-1, 2)) @ self.projections
        return float(np.hypot(uvw[..., 0], uvw[..., 1]).max()), float(np.abs(uvw[..., 2]).max())

    def density_ratio(self, frequencies: NDArray[np.float64]) -> float:
        """Samples per unit of uv area inside CENTRE, over the same beyond EDGE."""
        count = min(self.rows, _DENSITY_ROWS)
        uvw = self.uvw(np.random.default_rng(0).choice(self.rows, count, replace=False))
        at_longest = frequencies[-1] * self.extent[0] / np.hypot(uvw[:, 0], uvw[:, 1])
        inner = np.searchsorted(frequencies, CENTRE * at_longest).mean()
        outer = len(frequencies) - np.searchsorted(frequencies, EDGE * at_longest).mean()
        return float(inner / CENTRE**2 / (outer / (1 - EDGE**2))) if outer else math.inf

    def itrf(self) -> NDArray[np.float64]:
        """[antenna, (x, y, z)], metres from the earth's centre."""
        east, north, up = _local_axes(np.array(LONGITUDE), LATITUDE)
        return EARTH_RADIUS * up + self.antennas @ np.stack([east, north])


def design(
    preset: Preset,
    frequencies: NDArray[np.float64],
    seconds: NDArray[np.float64],
    rng: np.random.Generator,
) -> tuple[Tracks, ImageGeometry]:
    """An array and an image that have the preset's figures, for dumps `seconds` after transit."""
    shape = _concentrate(preset, frequencies, _projections(preset, seconds), rng)
    longest, deepest = shape.extent

    # w depth = max|w| (1 - sqrt(1 - field^2 / 2)), and max|w| is inversely as the field.
    slope = min(0.7, preset.w_depth / (preset.reach * preset.size / 2 * deepest / longest))
    field = min(math.radians(preset.field), 2 * slope / (slope**2 + 0.5))
    image = ImageGeometry(preset.size, field / preset.size)

    metres = preset.reach / (2 * image.pixel) * SPEED_OF_LIGHT / frequencies[-1] / longest
    # Rounded, so that processors whose sines differ in the last bit agree on every position.
    antennas = np.round(shape.antennas * metres, 6 - math.ceil(math.log10(metres)))
    return Tracks(antennas, shape.pairs, shape.projections), image


def convex_hull(points: NDArray[np.float64]) -> NDArray[np.float64]:
    """The corners of [point, 2]: a linear map takes its extremes there."""
    return points if len(points) < 4 else points[ConvexHull(points, qhull_options="QJ").vertices]


def _concentrate(
    preset: Preset,
    frequencies: NDArray[np.float64],
    projections: NDArray[np.float64],
    rng: np.random.Generator,
) -> Tracks:
    """An array of unit radius, drawn towards its centre until it has the wanted density ratio."""
    in_core = round(preset.core * preset.antennas)
    outside = preset.antennas - in_core
    core = _CORE_RADIUS * np.sqrt(rng.random(in_core))
    quantiles = (np.arange(outside) + rng.random(outside)) / outside
    # Golden angles fill every side of the rim; the scatter lets close pairs occur.
    turns = np.arange(preset.antennas) * (math.sqrt(5) - 1) / 2 + rng.random()
    angles = 2 * np.pi * turns + rng.normal(0, 0.3, preset.antennas)
    bearings = np.stack([np.sin(angles), preset.elongation * np.cos(angles)], axis=1)
    pairs = np.array(np.triu_indices(preset.antennas, 1), np.int16)

    low, high = 0.25, 8.0
    for _ in range(12):
        power = math.sqrt(low * high)
        radii = np.concatenate([core, _CORE_RADIUS / 8 + quantiles**power])
        tracks = Tracks(radii[:, None] * bearings, pairs, projections)
        too_even = tracks.density_ratio(frequencies) < preset.density_ratio
        low, high = (power, high) if too_even else (low, power)
    return tracks


def _projections(preset: Preset, seconds: NDArray[np.float64]) -> NDArray[np.float64]:
    """u, v and w are east, north and up at the place that has the field overhead."""
    ground = _local_axes(np.array(0.0), LATITUDE)[:2]
    sky = _local_axes(-EARTH_ROTATION * seconds, math.radians(preset.declination))
    return np.ascontiguousarray(np.einsum("gx,kxd->dgk", ground, sky))


def _local_axes(longitude: NDArray[np.float64], latitude: float) -> NDArray[np.float64]:
    """[(east, north, up), (x, y, z), ...] in the earth's frame."""
    east = np.array([-np.sin(longitude), np.cos(longitude), np.zeros_like(longitude)])
    x, y = east[1] * math.cos(latitude), -east[0] * math.cos(latitude)
    up = np.array([x, y, np.full_like(longitude, math.sin(latitude))])
    return np.array([east, np.cross(up, east, axis=0), up])
