"""The visibilities of a list of sources by a direct sum, which needs no image, and its adjoint."""

import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Sampling
from skyfacet.data.directions import direction_cosines, rotation_between
from skyfacet.data.listed import ListedSource, fluxes_of
from skyfacet.data.sky import HALF_POWER, SPEED_OF_LIGHT, Direction, Pointing, Stokes
from skyfacet.transform.direct import _native

_SAMPLES_IN_CACHE = 2**14
_SHAPES_KEPT = 4096  # of Gaussians, for which each chunk asks again
_CUBIC_PHASE = 4e-7  # radians at one sigma of a Gaussian, which the sum may leave out


def add_sources(
    visibilities: NDArray[np.complex64],
    sampling: Sampling,
    sources: Sequence[ListedSource],
    pointing: Pointing,
    pixel: float,
    check: Callable[[], None] = lambda: None,
) -> None:
    """Add flux * shape * exp(2 pi i (u l + v m + w (n - 1))) for each source, in double precision.

    Args:
        visibilities: [row, channel], in Jy, which are changed in place.
        sampling: Their coordinates.
        sources: Points and Gaussians, anywhere on the sky.
        pointing: The phase centre and the Stokes parameter.
        pixel: The model's, in radians. A sample that is off its grid has no model, and stays 0.
        check: Called between long steps. It may raise, to give the work up.
    """
    if not sources:
        return
    waves, hertz = sampling.frequencies / SPEED_OF_LIGHT, tuple(sampling.frequencies.tolist())
    hashable = sources if isinstance(sources, tuple) else tuple(sources)
    sky = _as_arrays(hashable, pointing.direction, pointing.stokes, hertz)
    step = max(1, _SAMPLES_IN_CACHE // len(waves))
    for rows in (slice(first, first + step) for first in range(0, len(visibilities), step)):
        check()
        uvw, total = sampling.uvw[rows], visibilities[rows].astype(np.complex128, "C")
        _native.add_sources(total, uvw, waves, *sky)
        on_grid = np.outer(np.abs(uvw[:, :2]).max(axis=1), waves) * pixel < 0.5
        np.copyto(visibilities[rows], total, where=on_grid)


def blanks(
    shapes: Iterable[tuple[int, int]], allocate: Callable[[tuple[int, int]], NDArray[np.complex64]]
) -> Iterator[NDArray[np.complex64]]:
    """Yield the [row, channel] zeros that blank pixels predict, for `add_sources` to add to."""
    for shape in shapes:
        (values := allocate(shape)).fill(0)
        yield values


def unit_visibilities(
    source: ListedSource, centre: Direction, uvw: NDArray[np.float64]
) -> NDArray[np.complex128]:
    """Return the visibilities of a source of 1 Jy at [sample, 3] baselines, in wavelengths."""
    values, one = np.zeros((len(uvw), 1), np.complex128), np.ones(1)
    shapes = np.empty(0) if source.is_point else _shape_of(source, centre)
    _native.add_sources(values, uvw, one, _places_of([source], centre), one, shapes)
    return values[:, 0]


def sums_at(
    places: NDArray[np.float64], sampling: Sampling, values: NDArray[np.complex128]
) -> NDArray[np.float64]:
    """Sum Re(V exp(-2 pi i (u l + v m + w (n - 1)))) over the rows, in double precision.

    Args:
        places: [3, place], each as (l, m, n - 1).
        sampling: The coordinates of the values.
        values: [row, channel].

    Returns:
        [place, channel].
    """
    return _native.at_places(values, sampling.uvw, sampling.frequencies / SPEED_OF_LIGHT, places.T)


def can_be_summed(sources: Sequence[ListedSource], centre: Direction, longest: float) -> bool:
    """Return whether the sum is right to 1e-6, on baselines of up to `longest` wavelengths."""
    wide = (each for each in sources if not each.is_point)
    return all(neglected_phase(each, centre, longest) <= _CUBIC_PHASE for each in wide)


def neglected_phase(source: ListedSource, centre: Direction, longest: float) -> float:
    """Bound the radians beyond second order at one sigma of a Gaussian, which the sum leaves out.

    `longest` is the longest baseline, in wavelengths.
    """
    sigma = max(abs(source.major), abs(source.minor)) / math.sqrt(2 * HALF_POWER)
    l, m, drop = direction_cosines(*source.direction, centre)
    radius, n = (0.0, 1.0) if source.own_north or drop <= -1 else (math.hypot(l, m), 1 + drop)
    return math.pi * longest * sigma**3 * (radius + sigma) / n**5


@lru_cache(maxsize=2)  # for small chunks of one band, this takes as long as their sums
def _as_arrays(
    sources: tuple[ListedSource, ...], centre: Direction, stokes: Stokes, hertz: tuple[float, ...]
) -> tuple[NDArray[np.float64], NDArray[np.float64], NDArray[np.float64]]:
    """Return the places, the fluxes and the Gaussians' shapes, with the Gaussians first."""
    ordered = sorted(sources, key=lambda each: each.is_point)
    shapes = np.array([_shape_of(each, centre) for each in ordered if not each.is_point])
    return _places_of(ordered, centre), fluxes_of(ordered, stokes, np.array(hertz)), shapes


def _places_of(sources: Sequence[ListedSource], centre: Direction) -> NDArray[np.float64]:
    east, north = np.transpose([each.direction for each in sources])
    return direction_cosines(east, north, centre).T.copy()


@lru_cache(maxsize=_SHAPES_KEPT)
def _shape_of(source: ListedSource, centre: Direction) -> NDArray[np.float64]:
    """Describe a Gaussian's visibilities over those of a point at its middle.

    With x in sigmas along its axes, the phase across it is k.x - x.H.x / 2 to second order, where H
    comes from the w term. The mean of exp(i phase) is then exp(-k.A^-1.k / 2) / sqrt(det A), for
    A = 1 + i H.

    Returns:
        [4, (u, v, w)], whose products with a baseline in wavelengths are k / sqrt(2) along the two
        axes of H, and H's two values there.
    """
    cos, sin = math.cos(source.angle), math.sin(source.angle)
    sigmas = np.array([source.major, source.minor]) / math.sqrt(2 * HALF_POWER)
    axes = np.array([[sin, cos], [cos, -sin]]) * sigmas  # [(l, m), (major, minor)]
    l, m, drop = direction_cosines(*source.direction, centre)
    uvw = np.eye(3)
    if source.own_north or drop <= -1:  # no image's plane reaches beyond the horizon
        uvw, l, m, drop = rotation_between(centre, source.direction).T, 0.0, 0.0, 0.0
    slope = np.array([l, m]) / (1 + drop)
    curvatures, turn = np.linalg.eigh(axes.T @ (np.eye(2) + np.outer(slope, slope)) @ axes)
    rates = (uvw[:, :2] - uvw[:, 2:] * slope) @ axes @ turn
    bends = np.outer(curvatures / (1 + drop), uvw[:, 2])
    return np.vstack([math.sqrt(2) * math.pi * rates.T, math.tau * bends])
