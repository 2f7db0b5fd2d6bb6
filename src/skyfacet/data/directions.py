"""Moving the phase centre of visibilities, so that an image can be made in any direction."""

import math
from dataclasses import dataclass, replace
from fractions import Fraction
from functools import cached_property
from typing import Any

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.data.sky import SPEED_OF_LIGHT, Direction

_SAMPLES_IN_CACHE = 2**14
_ONE = 2**192  # in fixed point
_STEPS = 2**12  # of a turn, whose phasors are listed
_PHASORS = np.exp(2j * np.pi * np.fft.fftfreq(_STEPS))


def direction_cosines(
    right_ascension: NDArray[np.float64] | float,
    declination: NDArray[np.float64] | float,
    centre: Direction,
) -> NDArray[np.float64]:
    """Return (l, m, n - 1) of directions about a phase centre, as [3, ...]. Angles are radians.

    The formulae use differences of angles, so that small offsets keep all their digits.
    """
    east, north = np.subtract(right_ascension, centre[0]), np.subtract(declination, centre[1])
    curve = 2 * np.cos(declination) * np.sin(east / 2) ** 2
    l = np.cos(declination) * np.sin(east)
    m = np.sin(north) + curve * math.sin(centre[1])
    return np.array([l, m, -2 * np.sin(north / 2) ** 2 - curve * math.cos(centre[1])])


def direction_at(l: float, m: float, centre: Direction) -> Direction:
    """Return the right ascension and declination of the direction (l, m) about a phase centre.

    The right ascension is within half a turn of the centre's.
    """
    x, y, z = np.array([l, m, math.sqrt(max(1 - l * l - m * m, 0))]) @ uvw_axes(centre)
    east = math.remainder(math.atan2(y, x) - centre[0], math.tau)
    return centre[0] + east, math.atan2(z, math.hypot(x, y))


def rotation_between(old: Direction, new: Direction) -> NDArray[np.float64]:
    """Return the matrix that turns (l, m, n) or (u, v, w) about one centre to about another.

    Every machine gets the same bits, which neither BLAS nor libm would give. That matters, since
    shifted baselines decide which part, cell of weights and neighbourhood a row is in.
    """
    columns = uvw_axes(old).tolist()
    return np.array([[_fused_dot(a, b) for b in columns] for a in uvw_axes(new).tolist()])


def _fused_dot(left: list[float], right: list[float]) -> float:
    """Round once for each term, as the BLAS did with which most stored plans were made."""
    total = 0.0
    for a, b in zip(left, right, strict=True):
        total = float(Fraction(a) * Fraction(b) + Fraction(total))
    return total


@dataclass(frozen=True)
class PhaseShift:
    """A move of the phase centre, as DP3's phaseshift step and WSClean's chgcentre make it.

    The baselines are expressed on the axes east, north and towards the new centre, and

        V' = V exp(-2 pi i (u l + v m + w (n - 1)))

    with the old (u, v, w), and the (l, m, n) that the new centre had.
    """

    old: Direction
    new: Direction

    def uvw(self, uvw: NDArray[np.float64]) -> NDArray[np.float64]:
        """Rotate [row, 3] baselines to the new centre.

        Not by a matrix product, whose last digit may differ between machines and between rows.
        """
        out = np.empty(uvw.shape)
        for first in range(0, len(uvw), _SAMPLES_IN_CACHE):
            rows = slice(first, first + _SAMPLES_IN_CACHE)
            u, v, w = (uvw[rows, axis, None] * self._rotation[:, axis] for axis in range(3))
            out[rows] = u + v + w
        return out

    def sampling(self, sampling: Sampling) -> Sampling:
        return replace(sampling, uvw=self.uvw(sampling.uvw))

    def chunk(self, chunk: Chunk, shifted: Sampling | None = None) -> Chunk:
        """Return a chunk as it would have been observed with the new phase centre.

        `shifted` is its new `sampling`, if that is known already.
        """
        turned = self._turn(chunk.visibilities, chunk.sampling, -1)
        return replace(
            chunk, sampling=shifted or self.sampling(chunk.sampling), visibilities=turned
        )

    def undo(self, visibilities: NDArray[np.complex64], old: Sampling) -> NDArray[np.complex64]:
        """Refer [row, channel] visibilities back to the old centre, given their old coordinates."""
        return self._turn(visibilities, old, +1)

    def _turn(self, visibilities: NDArray[Any], old: Sampling, sign: int) -> NDArray[Any]:
        """Multiply by the phase of a source at the new centre, or with `sign` -1 divide by it.

        Only the product is rounded, since an image's estimate of its error allows for no more.
        """
        cosines = direction_cosines(*self.new, self.old)
        out = np.empty(old.shape, visibilities.dtype)
        step = max(1, _SAMPLES_IN_CACHE // old.shape[1])
        with np.errstate(invalid="ignore", over="ignore"):  # a flagged sample need not be finite
            for rows in (slice(first, first + step) for first in range(0, len(out), step)):
                delays = old.uvw[rows] @ cosines * (sign / SPEED_OF_LIGHT)
                factors = _phasors(delays[:, None] * old.frequencies)
                np.multiply(factors, visibilities[rows], out=out[rows], casting="same_kind")
        return out

    @cached_property
    def _rotation(self) -> NDArray[np.float64]:
        return rotation_between(self.old, self.new)


def _phasors(turns: NDArray[np.float64]) -> NDArray[np.complex128]:
    """Return exp(2 pi i turns) to 2e-14, by a table and a series, which are quicker than sines."""
    steps = turns * _STEPS
    nearest, out = np.rint(steps), np.empty(turns.shape, complex)
    rest = (steps - nearest) * (math.tau / _STEPS)
    squares = rest * rest
    out.real, out.imag = 1 - 0.5 * squares, rest * (1 - squares * (1 / 6))
    out *= _PHASORS.take(nearest.astype(np.int64) & (_STEPS - 1))
    return out


def uvw_axes(centre: Direction) -> NDArray[np.float64]:
    """Return the unit vectors east, north and towards a direction, as the rows of a matrix."""
    (sin_ra, cos_ra), (sin_dec, cos_dec) = map(_sine_and_cosine, centre)
    return np.array(
        [
            [-sin_ra, cos_ra, 0],
            [-sin_dec * cos_ra, -sin_dec * sin_ra, cos_dec],
            [cos_dec * cos_ra, cos_dec * sin_ra, sin_dec],
        ]
    )


def _sine_and_cosine(radians: float) -> tuple[float, float]:
    """Sum their Taylor series in whole numbers, so that they are correctly rounded everywhere."""
    numerator, denominator = math.fmod(radians, 2 * math.tau).as_integer_ratio()
    sums, term, power = [0] * 4, _ONE, 0  # by the power of i in exp(i radians)
    while abs(term) > 1:
        sums[power % 4] += term
        power += 1
        term = term * numerator // (denominator * power)
    return (sums[1] - sums[3]) / _ONE, (sums[0] - sums[2]) / _ONE
