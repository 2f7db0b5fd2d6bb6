"""Skies of points and Gaussians, and their visibilities."""

import math
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
from numpy.typing import ArrayLike, NDArray

from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry

SOURCE = np.dtype(
    [
        ("y", "f8"),  # in pixels; a point lies on a whole pixel
        ("x", "f8"),
        ("flux", "f8"),  # Jy, the same at every frequency
        ("major", "f8"),  # standard deviations in pixels; both 0 for a point
        ("minor", "f8"),
        ("angle", "f8"),  # of the major axis, in radians from +x towards +y
    ]
)

_GAUSSIAN_REACH = 6  # standard deviations that the model draws
_RESOLVED_OUT = 100.0  # an envelope's exponent stops here, short of slow subnormal numbers
_BATCH = 4096  # rows x sources whose powers stay in the cache together
_BATCHES_IN_SLAB = 4  # likewise for their progressions


@dataclass(frozen=True)
class Sky:
    """A simulated sky of point sources and Gaussians."""

    image: ImageGeometry
    sources: NDArray[np.void]  # of SOURCE

    @property
    def points(self) -> tuple[NDArray[np.int64], NDArray[np.int64], NDArray[np.float64]]:
        """The point sources' (y, x, fluxes), as the reference takes them."""
        points = self.sources[self.sources["major"] == 0]
        return points["y"].astype(np.int64), points["x"].astype(np.int64), points["flux"]

    @property
    def directions(self) -> NDArray[np.float64]:
        """Each source's (l, m, n - 1), as [3, source]."""
        half, pixel = self.image.size / 2, self.image.pixel
        l, m = (half - self.sources["x"]) * pixel, (self.sources["y"] - half) * pixel
        return np.stack([l, m, -(l**2 + m**2) / (1 + np.sqrt(1 - l**2 - m**2))])

    def model(self, y: slice, x: slice) -> NDArray[np.float32]:
        """Draw the region [y, x] of the sky, in Jy/pixel."""
        ys, xs = np.arange(self.image.size)[y], np.arange(self.image.size)[x]
        pixels = np.zeros((len(ys), len(xs)), np.float32)
        for y0, x0, flux, major, minor, angle in self.sources.tolist():
            near_y = np.flatnonzero(np.abs(ys - y0) <= _GAUSSIAN_REACH * major)
            near_x = np.flatnonzero(np.abs(xs - x0) <= _GAUSSIAN_REACH * major)
            if major:
                offsets = (xs[near_x] - x0 + 1j * (ys[near_y, None] - y0)) * np.exp(-1j * angle)
                shape = np.exp(-((offsets.real / major) ** 2 + (offsets.imag / minor) ** 2) / 2)
                flux = flux * shape / (2 * np.pi * major * minor)
            pixels[np.ix_(near_y, near_x)] += flux
        return pixels

    def visibilities(
        self,
        uvw: NDArray[np.float64],
        frequencies: NDArray[np.float64],
        dispersions: NDArray[np.float64] | None = None,
    ) -> NDArray[np.complex64]:
        """Compute the sky's visibilities, as [row, channel], in a narrow block of evenly spaced
        channels.

        Along a row, a source's term is first x ratio^channel. Writing channel = a B + b, that is
        (first x ratio^(a B)) x ratio^b, so the sum over sources is a small matrix product,
        [a, source] @ [source, b]. It is formed in complex128 and rounded once.

        Any [row, source] `dispersions`, in turns times Hz, add a phase that goes as 1 / f. That is
        continued along its tangent at the block's middle, which errs by 0.2% at the ends of 8%.
        """
        count = len(frequencies)
        fine = 2 ** round(math.log2(count) / 2)
        coarse = math.ceil(count / fine)
        batch = 1 + _BATCH // max(len(self.sources), 8)
        out = np.empty((len(uvw), count), np.complex64)
        # Reused, because fresh arrays of this size cost more in page faults than in arithmetic.
        by_a, by_b = (np.empty((n, batch, len(self.sources)), complex) for n in (coarse, fine))
        sums = np.empty((batch, coarse, fine), complex)
        for slab in _slices(len(uvw), batch * _BATCHES_IN_SLAB):
            first, ratio = self._first_terms_and_ratios(uvw[slab], frequencies)
            if dispersions is not None:
                middle = frequencies.mean()
                step = (frequencies[-1] - frequencies[0]) / max(1, count - 1)
                first *= _phasors(dispersions[slab] * ((2 - frequencies[0] / middle) / middle))
                ratio *= _phasors(dispersions[slab] * (-step / middle**2))
            for rows in _slices(len(first), batch):
                n = rows.stop - rows.start
                leap = _fill_powers(by_b[:, :n], 1, ratio[rows])
                _fill_powers(by_a[:, :n], first[rows], leap)
                np.matmul(by_a[:, :n].transpose(1, 0, 2), by_b[:, :n].transpose(1, 2, 0), sums[:n])
                out[slab][rows] = sums[:n].reshape(n, -1)[:, :count]
        return out

    def _first_terms_and_ratios(
        self, uvw: NDArray[np.float64], frequencies: NDArray[np.float64]
    ) -> tuple[NDArray[np.complex128], NDArray[np.complex128]]:
        """Return each [row, source] visibility in the first channel, and its ratio between
        channels.
        """
        sources, directions, pixel = self.sources, self.directions, self.image.pixel
        per_metre = frequencies / SPEED_OF_LIGHT
        start, middle = per_metre[0], per_metre.mean()
        step = (per_metre[-1] - start) / max(1, len(per_metre) - 1)
        l, m, delays = *directions[:2], uvw @ directions
        n = np.sqrt(1 - l**2 - m**2)
        first, ratio = _phasors(delays * start) * sources["flux"], _phasors(delays * step)
        if not sources["major"].any():
            return first, ratio

        # A Gaussian is flat on the sphere's tangent plane, and its envelope exp(-q f^2) is
        # continued along its tangent at the block's middle, which keeps the progression geometric.
        exponent = np.zeros(delays.shape)
        for width, turn in (("major", 0), ("minor", np.pi / 2)):
            dl, dm = -np.cos(sources["angle"] + turn), np.sin(sources["angle"] + turn)
            axis = np.stack([dl, dm, -(l * dl + m * dm) / n]) * sources[width] * pixel
            exponent += 2 * (uvw @ (np.pi * middle * axis)) ** 2
        exponent = np.minimum(exponent, _RESOLVED_OUT)
        first *= np.exp(exponent * (1 - 2 * start / middle))
        ratio *= np.exp(exponent * (-2 * step / middle))
        return first, ratio


def _phasors(turns: NDArray[np.float64]) -> NDArray[np.complex128]:
    """Compute exp(2 pi i turns) by the half-angle tangent, which NumPy vectorises,
    unlike the sine.
    """
    tangent = np.tan(np.pi * (turns - np.rint(turns)))
    scale = 2 / (1 + tangent**2)
    out = np.empty(turns.shape, np.complex128)
    out.real, out.imag = scale - 1, scale * tangent
    return out


def _fill_powers(
    out: NDArray[np.complex128], first: ArrayLike, ratio: NDArray[np.complex128]
) -> NDArray[np.complex128]:
    """Set out[k] = first x ratio^k, by doubling. Returns ratio^len(out) for a power of two."""
    out[0], done = first, 1
    while done < len(out):
        np.multiply(out[: min(done, len(out) - done)], ratio, out=out[done : 2 * done])
        done, ratio = 2 * done, ratio * ratio
    return ratio


def _slices(length: int, step: int) -> Iterator[slice]:
    return (slice(start, min(start + step, length)) for start in range(0, length, step))
