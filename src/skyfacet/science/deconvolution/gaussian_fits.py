"""Fitting an elliptical Gaussian to a source, with errors for noise that is correlated as the beam.

The fit is by plain least squares. With J its Jacobian and R the correlation between pixels, its
covariance is noise^2 J+ R J+^T, where J+ is the pseudo-inverse (Refregier and Brown 1998).
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.data import linear
from skyfacet.data.sky import HALF_POWER
from skyfacet.science.deconvolution import _native
from skyfacet.science.deconvolution.fourier import fast_size, pixels_of, spectrum_of

Floats = NDArray[np.float64]

_MAX_TRIALS = 40


class FittedGaussian(NamedTuple):
    """A Gaussian in pixels, or the standard errors of one."""

    y: float = math.nan
    x: float = math.nan
    volume: float = math.nan  # its peak times its two widths
    major: float = math.nan  # full widths at half maximum
    minor: float = math.nan
    angle: float = math.nan  # of the major axis, in radians from north (+y) through east (-x)


def fit_gaussian(
    pixels: NDArray[np.floating], middle: Floats, width: float, correlation: Floats, noise: float
) -> tuple[FittedGaussian, FittedGaussian]:
    """Return the Gaussian that fits some pixels best, and its errors. They are NaN if none does.

    Args:
        pixels: [y, x], of one source and the noise around it.
        middle: (y, x), a first guess at its place.
        width: One at its width.
        correlation: [y, x], of the noise between pixels, which is 1 in the middle of its odd sides.
        noise: The standard deviation of a pixel.
    """
    places = (np.indices(pixels.shape).reshape(2, -1) - middle[:, None]) / width
    height = float(np.abs(pixels).max()) or 1.0
    values = pixels.ravel().astype(float) / height
    unit = np.exp(-HALF_POWER * np.square(places).sum(axis=0).clip(max=50))
    fit = np.array([unit @ values / (unit @ unit), 0, 0, 1, 0, 1])
    slopes = np.empty((len(fit), len(values)))
    has_settled = _native.fit_gaussian(places, values, _MAX_TRIALS, fit, slopes)
    peak, y, x, a, b, c = fit
    centre, split = middle + width * np.array([y, x]), max(math.hypot(a - c, 2 * b), 1e-12)
    flattest, steepest = (a + c - split) / 2, (a + c + split) / 2
    is_inside = peak and (centre > -1).all() and (centre < pixels.shape).all()
    if not (has_settled and is_inside and flattest > (width / max(pixels.shape)) ** 2):
        return FittedGaussian(), FittedGaussian()
    major, minor = width / math.sqrt(flattest), width / math.sqrt(steepest)
    area, cos, sin = height * major * minor, (c - a) / split, -2 * b / split
    derivatives = np.zeros((6, 6))  # of what is returned, by what was fitted
    derivatives[0, 1] = derivatives[1, 2] = width
    derivatives[2, 0] = area
    derivatives[2:, 3:] = [
        -area * peak / (2 * flattest * steepest) * np.array([c, -2 * b, a]),
        -major / (4 * flattest) * np.array([1 + cos, 2 * sin, 1 - cos]),
        -minor / (4 * steepest) * np.array([1 - cos, -2 * sin, 1 + cos]),
        np.array([-sin, 2 * cos, sin]) / (2 * split),
    ]
    weights = (derivatives @ linear.pinv(slopes.T) / height).reshape(-1, *pixels.shape)
    errors = noise * _deviations(weights, correlation)
    errors[-1] = min(errors[-1], math.pi / 2)  # a round source has no angle
    found = *centre, area * peak, major, minor, -math.atan2(sin, cos) / 2 % math.pi
    return FittedGaussian(*found), FittedGaussian(*errors)


def _deviations(weights: Floats, correlation: Floats) -> Floats:
    """Return the standard deviations of sums of unit noise, given their weights as [sum, y, x]."""
    height, width = (fast_size(side + len(correlation)) for side in weights.shape[1:])
    power = np.abs(spectrum_of(correlation, (height, width)))
    units = np.abs(weights).max(axis=(1, 2), keepdims=True) + np.finfo(float).tiny
    smoothed = pixels_of(spectrum_of(weights / units, (height, width)) * power, weights.shape[1:])
    return np.sqrt(np.abs(np.einsum("syx,syx->s", weights, smoothed * units)))
