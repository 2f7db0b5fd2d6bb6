"""The sources of simulated skies: a pattern that is hard to image, or a picture to show."""

import numpy as np
from numpy.typing import ArrayLike, NDArray

from skyfacet.simulate.presets import Preset
from skyfacet.simulate.skies import SOURCE

Sources = NDArray[np.void]

_NARROWEST = 1.5  # pixels: a narrower Gaussian would be aliased in the model


def make_sources(preset: Preset, rng: np.random.Generator) -> Sources:
    scene = _showpiece_sky if preset.sky == "showpiece" else _test_pattern
    size, count = preset.size, preset.extended
    major = _NARROWEST + rng.uniform(0, min(size / 100, 8), count)
    y, x = rng.uniform(0.3 * size, 0.7 * size, (2, count))
    minor = np.maximum(_NARROWEST, major * rng.uniform(0.3, 1, count))
    gaussians = _sources(y, x, rng.uniform(1, 3, count), major, minor, rng.uniform(0, np.pi, count))
    return np.concatenate([scene(size, preset.sources, rng), gaussians])


def radio_galaxy(size: int, rng: np.random.Generator) -> Sources:
    """Make a radio galaxy a quarter of the image long, near its centre. The core comes first."""
    centre = complex(*rng.uniform(0.47, 0.53, 2))
    return _place_shape(_radio_galaxy(rng), centre, np.exp(2j * np.pi * rng.random()) / 8, size)


def _test_pattern(size: int, count: int, rng: np.random.Generator) -> Sources:
    """Make point sources where imaging errors are worst: on corners, and on the seams of facets."""
    last, eighth, half = size - 1, size // 8, size // 2
    y, x = rng.integers(0, size, (2, count + 8))
    y[:7] = 0, last, 2 * eighth, 0, last, half - 1, 7 * eighth
    x[:7] = 0, last, half - 1, last, 0, 6 * eighth, 3 * eighth - 1
    return _sources(y[:count], x[:count], rng.integers(32, 129, count) / 128)


def _showpiece_sky(size: int, count: int, rng: np.random.Generator) -> Sources:
    """Make a sky of a radio galaxy, a supernova shell and a spiral, over a field of
    point sources.
    """
    y, x = rng.integers(0, size, (2, count))
    field = _sources(y, x, np.minimum(1, 0.07 * (1 + rng.pareto(1.2, count))))
    parts = [
        _place_shape(_radio_galaxy(rng), 0.5 + 0.52j, 0.4 * np.exp(0.55j), size),
        _place_shape(_shell(rng), 0.24 + 0.77j, 0.13, size),
        _place_shape(_spiral_galaxy(rng), 0.74 + 0.23j, 0.19 * np.exp(0.35j), size),
    ]
    return np.concatenate([field, *parts])


# A shape is [blob, (position, major axis, axial ratio, peak brightness)], about one unit in
# radius, with positions and axes as complex numbers x + iy.
Shape = NDArray[np.complex128]


def _radio_galaxy(rng: np.random.Generator) -> Shape:
    parts = [_gaussian_components(0, 0.004, 1, 3.0)]
    for side, brightness in ((1, 0.4), (-1, 0.22)):
        along = np.linspace(0.05, 0.86, 20)
        jet = side * (along + 0.045j * along * np.sin(8 * along))
        knots = brightness * rng.uniform(0.4, 1, len(jet))
        parts.append(_gaussian_components(jet, 0.6 * np.gradient(jet), 0.12 + 0.15 * along, knots))
        parts.append(_gaussian_components(jet[-1] + side * 0.04, 0.016j, 0.7, 0.9))

        # Plasma flows back from the hot spot in widening, fading wisps.
        back = np.linspace(0.03, 0.5, 30)
        flare = 2 * (np.arange(len(back)) * 0.618 % 1) - 1 + rng.normal(0, 0.1, len(back))
        wisps = side * (0.92 - back + 0.24j * flare * np.sqrt(back) + 0.1j * back**2)
        heading = np.exp(-0.12j * flare / np.sqrt(back) + 0.25j * rng.normal(size=len(back)))
        parts.append(
            _gaussian_components(wisps, (0.04 + 0.07 * back) * heading, 0.4, 0.17 - 0.24 * back)
        )
    return np.concatenate(parts)


def _shell(rng: np.random.Generator) -> Shape:
    angles = np.linspace(0, 2 * np.pi, 36, endpoint=False)
    rim = np.exp(1j * angles) * (1 + 0.04 * np.sin(3 * angles) + rng.normal(0, 0.012, len(angles)))
    inner = rim[::2] * rng.uniform(0.72, 0.92, len(rim) // 2)
    limbs = 0.2 + 0.13 * np.cos(2 * angles + 1)
    filaments = _gaussian_components(inner, 0.2j * inner, 0.35, 0.07)
    return np.concatenate(
        [
            _gaussian_components(rim, 0.11j * rim, 0.22, limbs),
            filaments,
            _gaussian_components(0, 0.01, 1, 1),
        ]
    )


def _spiral_galaxy(rng: np.random.Generator) -> Shape:
    parts = [_gaussian_components(0, [0.05, 0.3], 0.7, [0.45, 0.04])]
    winding = np.linspace(0, 2.7 * np.pi, 30) ** 0.8 * 1.53
    for side in (1, -1):
        arm = side * 0.13 * np.exp((0.24 + 1j) * winding)
        arm = arm.real + 0.68j * arm.imag  # seen at a tilt
        steps = 0.6 * np.gradient(arm)
        parts.append(
            _gaussian_components(arm, steps, 0.028 / np.abs(steps), 0.17 - 0.012 * winding)
        )
        clusters = rng.choice(arm[8:], 8) + rng.normal(0, 0.02, 8)
        parts.append(_gaussian_components(clusters, 0.01, 1, rng.uniform(0.2, 0.6, 8)))
    return np.concatenate(parts)


def _gaussian_components(
    position: ArrayLike, axis: ArrayLike, ratio: ArrayLike, peak: ArrayLike
) -> Shape:
    return np.column_stack(np.broadcast_arrays(position, axis, ratio, peak)).astype(np.complex128)


def _place_shape(shape: Shape, centre: complex, scale: complex, size: int) -> Sources:
    """Rotate and scale a shape, and put it at `centre`.

    Both are fractions of the image's width.
    """
    position, axis, ratio, peak = shape.T
    position, axis = (centre + scale * position) * size, scale * axis * size
    major, minor = np.maximum(_NARROWEST, [np.abs(axis), np.abs(axis) * ratio.real])
    flux = peak.real * major * minor / _NARROWEST**2
    return _sources(position.imag, position.real, flux, major, minor, np.angle(axis))


def _sources(*fields: NDArray[np.generic]) -> Sources:
    """Build `SOURCE` records from arrays of their first fields. The others are 0."""
    sources = np.zeros(len(fields[0]), SOURCE)
    for name, values in zip(SOURCE.names or (), fields, strict=False):
        sources[name] = values
    return sources
