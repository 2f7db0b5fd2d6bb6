"""Carrying a model's spectrum beyond the channels that it was fitted to.

A narrow band supports only a few terms, and no polynomial of few terms follows a power law far.
So each component is given what such a fit leaves out of its power law. That changes nothing that
the fit has measured. See journal/bugs/model-swings-in-a-window-of-lines.md.
"""

import math
from collections.abc import Collection, Sequence
from dataclasses import replace

import numpy as np
import scipy
from numpy.typing import NDArray

from skyfacet.data.spectra import (
    MAX_TERMS,
    USUAL_INDEX,
    ImagedBand,
    TaylorTerms,
    fit_terms,
    frequencies_across,
    weight_shares,
)

_SMOOTHING = 2.0  # pixels: the sigma of about a beam, within which components share an index
MARGIN = round(4 * _SMOOTHING)
"""The pixels about a component that have a say in its index."""

_MORE_TERMS = 3
_INDICES = -3.0, 2.0  # beyond which a slope is likelier to be noise
_SPREAD = 0.5  # of sources' indices, about the usual one
_RIPPLES = 1e-3  # the say of unsmoothed pixels, which decide where a drawn point's ripples cancel
_BEYOND = 0.02  # of the frequency: the gap to a line from which the missing terms matter


def span_with_lines(
    channels: Collection[float], lines: Collection[float]
) -> tuple[float, float] | None:
    """Return the Hz where a model must hold, or None if no line lies well beyond its channels."""
    if not channels:
        return None
    low, high = min([*channels, *lines]), max([*channels, *lines])
    return (low, high) if max(min(channels) / low, high / max(channels)) >= 1 + _BEYOND else None


def extended(
    terms: NDArray[np.floating],
    form: TaylorTerms,
    bands: Sequence[ImagedBand],
    span: tuple[float, float],
    count: int,
    noise: float,
) -> NDArray[np.float32]:
    """Return a [term, y, x] model with `extended_count` terms, about the same reference.

    Cleaning has fitted `count` terms to the `bands`, whose mean has this `noise` in Jy/beam. The
    result is to hold across the `span`.
    """
    wider = TaylorTerms(form.reference, extended_count(form.count))
    out = np.zeros((wider.count, *terms.shape[1:]), np.float32)
    out[: form.count] = terms
    held = np.asarray(terms.any(axis=0))
    bands = [each for each in bands if each.weight]
    if len(bands) < 2 or not held.any():
        return out
    middle = float(weight_shares(bands) @ [each.frequency for each in bands])
    line, fitted = TaylorTerms(middle, 2), replace(form, count=min(count, len(bands)))
    mean, slope = np.tensordot(_fit(form.mean_powers(bands), bands, line), terms, 1)

    indices, across = np.linspace(*_INDICES, 101), frequencies_across(*span)
    nodes = (each.quadrature() for each in bands)
    laws = np.array([shares @ np.power.outer(own / middle, indices) for own, shares in nodes])
    lacking = fit_terms(np.power.outer(across / middle, indices), across, wider)
    lacking[: fitted.count] -= _fit(laws, bands, fitted)
    means, slopes = _fit(laws, bands, line)
    reach = math.sqrt(weight_shares(bands) @ line.mean_powers(bands)[:, 1] ** 2)
    ratios = _shared_ratio(slope, mean, held, noise / reach)
    for plane, shares in zip(out, lacking / means, strict=True):
        plane[held] += mean[held] * np.interp(ratios, slopes / means, shares)
    return out


def _fit(
    means: NDArray[np.float64], bands: Sequence[ImagedBand], form: TaylorTerms
) -> NDArray[np.float64]:
    """Fit [band, spectrum] values by the bands' weights, as cleaning does: [term, spectrum]."""
    roots = np.sqrt(weight_shares(bands))[:, None]
    return np.linalg.pinv(roots * form.mean_powers(bands)) @ (roots * means)


def extended_count(terms: int) -> int:
    return min(terms + _MORE_TERMS, MAX_TERMS)


def _shared_ratio(
    slope: NDArray[np.float64], mean: NDArray[np.float64], held: NDArray[np.bool_], noise: float
) -> NDArray[np.float64]:
    """Return the slope over the mean about the `held` pixels. One pixel's own is mostly noise.

    It tends to the usual index for a source that is faint beside the slope's `noise`, in Jy/beam.
    """

    def smooth(pixels: NDArray[np.float64]) -> NDArray[np.float64]:
        return np.asarray(scipy.ndimage.gaussian_filter(pixels, _SMOOTHING, mode="constant")[held])

    level = smooth(mean)
    doubt = (noise / (2 * math.pi * _SMOOTHING**2) / _SPREAD) ** 2 + np.finfo(float).tiny
    power = level**2 + _RIPPLES * smooth(mean**2) + doubt
    return (level * smooth(slope) + _RIPPLES * smooth(mean * slope) + doubt * USUAL_INDEX) / power
