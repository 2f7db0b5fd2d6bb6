"""The Gaussian that best fits the main lobe of a PSF."""

import math

import numpy as np
from numpy.typing import NDArray
from scipy import ndimage, optimize

from skyfacet.data.sky import HALF_POWER, Beam
from skyfacet.science.deconvolution.filters import highest_near

CUT_OUT = 1024
"""The most pixels along the side of the part of a PSF that the beam is fitted to."""

WIDTHS = 4
"""How far the fit reaches from the peak, in widths of the main lobe. A Gaussian is 5e-20 there."""

_NARROWEST = 0.1  # pixels: any narrower Gaussian has the same samples


def fit_beam(psf: NDArray[np.floating], pixel: float, only_peak: bool = False) -> Beam:
    """Fit a Gaussian beam by least squares to a square PSF [y, x], with `pixel` in radians.

    The peak is held at 1 on the middle pixel. With `only_peak`, the Gaussian follows only that
    pixel's neighbours, and so responds as the PSF does to a source that is barely resolved.

    The Gaussian is exp(-4 ln 2 ((a / major)^2 + (b / minor)^2)), for a along the major axis.
    """
    middle = len(psf) // 2
    islands, _ = ndimage.label(psf >= psf[middle, middle] / 2)
    island = islands == islands[middle, middle]
    lobe = np.argwhere(island) - middle
    peaks = np.count_nonzero(island & (psf == highest_near(psf, 1)))
    if only_peak or peaks > 1 or np.abs(lobe).max() >= middle - 1:
        # With few baselines, sidelobes or a pedestal stay above half power, and hide the lobe's
        # edge. The curvature of the peak above the pedestal still shows the resolution.
        pedestal = float(np.clip(np.median(psf), 0, 0.999))
        box = slice(middle - 1, middle + 2)
        wanted = (psf[box, box].astype(np.float64) - pedestal) / (1 - pedestal)
    else:
        reach = min(middle, WIDTHS * (2 * int(np.abs(lobe).max()) + 1))
        box = slice(middle - reach, middle + reach)
        wanted = psf[box, box].astype(np.float64)
    north, west = np.mgrid[box, box] - middle

    def misfit(guess: NDArray[np.float64]) -> NDArray[np.float64]:
        """Return the Gaussian minus the PSF at each pixel.

        `guess` is a triangular root of the quadratic form, which therefore stays positive.
        """
        form = (guess[0] * north - guess[1] * west) ** 2 + (guess[2] * west) ** 2
        return (np.exp(-HALF_POWER * form) - wanted).ravel()

    start = math.sqrt(math.pi / 4 / len(lobe))  # from the lobe's area
    a, b, c = optimize.least_squares(misfit, [start, 0, start], xtol=1e-12, ftol=1e-12).x
    _, rates, axes = np.linalg.svd([[a, b], [0, c]])  # along (north, east); the slowest is last
    minor, major = 1 / rates.clip(1 / len(psf), 1 / _NARROWEST) * pixel
    angle = math.remainder(math.atan2(axes[1, 1], axes[1, 0]), math.pi)
    return Beam(float(major), float(minor), angle)
