"""How an array's baselines shrink across a wide field. See journal/bugs/wide-field-gaussians.md.

At (l, m), a baseline has the fringes of (u - w l / n, v - w m / n). Towards the horizon many are
far shorter than at the centre, where the PSF is made. They see emission that the PSF says they
resolve out, so a wide component is many times as bright there as minor cycles expect.
"""

import math
from dataclasses import dataclass
from functools import cached_property

import numpy as np
import scipy
from numpy.typing import NDArray

from skyfacet.data.sky import HALF_POWER, ImageGeometry
from skyfacet.science.deconvolution.minor_cycles import MARGIN, Pixels, Region

Floats = NDArray[np.float64]

WIDE_FIELD = 0.1
"""Radians. A narrower field is taken to have the centre's baselines everywhere."""

SAFE = 1.5
"""A Gaussian is used only where it is less than this many times as bright as expected. At 2 it
would leave as much as it took away."""

TOO_MUCH_FOR_RADLER = 4.0
"""radler's components are narrower. They have diverged once a Gaussian is this much too bright."""

_PLACES = 25  # along each side of a region, at which the baselines' lengths are worked out
_WIDTHS = np.append(0, np.geomspace(0.5, MARGIN, 40))  # pixels, of the Gaussians in a table
_SHORTEST, _LEAST_STEP = 0.1, 0.2  # shares of a baseline's length, and of a component
_LEAST_N = 0.01  # which stands for any place beyond the horizon


def gaussian_responses(spectrum: Pixels) -> Floats:
    """Tabulate the peak of a PSF that is smoothed twice by Gaussians, given its real `rfft2`."""
    rates = np.fft.fftfreq(len(spectrum))
    along = np.exp(-2 * (math.pi * np.outer(_WIDTHS, rates)) ** 2 / HALF_POWER).astype(np.float32)
    columns = along @ spectrum.clip(0) * along[:, : spectrum.shape[1]]
    return (2 * columns.sum(axis=1, dtype=np.float64) - columns[:, 0]) / len(spectrum) ** 2


@dataclass(frozen=True)
class Foreshortening:
    """A sample of the baselines, [baseline, 3] in any unit, as a region of an image sees them."""

    uvw: Floats
    image: ImageGeometry
    region: Region

    def brightening(self, width: float, responses: Floats) -> Floats:
        """Return how many times as bright a Gaussian is across the region as at the image's centre.

        A baseline that has shrunk by half sees it as it saw one of half the width.

        Args:
            width: Its full width at half maximum, in pixels.
            responses: The central PSF's `gaussian_responses`.

        Returns:
            [y, x], on an even grid from the region's first pixel to its last.
        """
        there = np.interp(width * self._lengths, _WIDTHS, responses).mean(axis=-1)
        return there / np.interp(width, _WIDTHS, responses)

    def safe_places(
        self, width: float, responses: Floats, pixels: tuple[NDArray[np.intp], ...]
    ) -> NDArray[np.bool_]:
        """Return where a Gaussian may be used, among these rows and columns of the region."""
        nearest = (
            np.rint(each * (_PLACES - 1) / (side.stop - side.start)).astype(np.intp)
            for each, side in zip(pixels, self.region, strict=True)
        )
        return (self.brightening(width, responses) < SAFE)[np.ix_(*nearest)]

    def steps(self) -> Pixels:
        """Return the share of a round's components that the model takes, at the region's pixels.

        Baselines that have shrunk crowd the uv plane, so they see a group of components as
        brighter than the PSF says. With whole steps, major cycles would overshoot ever further.
        """
        crowding = np.mean(self._lengths.clip(_SHORTEST) ** -2, axis=-1)
        steps = (SAFE / crowding).clip(_LEAST_STEP, 1).astype(np.float32)
        sides = [(side.stop - side.start) / _PLACES for side in self.region]
        return np.asarray(scipy.ndimage.zoom(steps, sides, order=1, mode="nearest"))

    @cached_property
    def _lengths(self) -> Floats:
        """Each baseline's length over that at the image's centre, as [y, x, baseline]."""
        image, (u, v, w) = self.image, self.uvw.T
        y, x = (np.linspace(s.start, s.stop - 1, _PLACES) - image.size / 2 for s in self.region)
        cosines = (1j * y[:, None] - x) * image.pixel  # l + i m
        n = np.sqrt(np.maximum(1 - np.abs(cosines) ** 2, _LEAST_N**2))
        return np.abs(1 - np.multiply.outer(cosines / n, w / (u + 1j * v)))
