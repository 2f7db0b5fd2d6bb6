"""Carrying a model's spectrum beyond the channels that it was fitted to.

A narrow band supports only a few terms, and no polynomial of few terms follows a power law far.
So each component is given what such a fit leaves out of its power law. That changes nothing that
the fit has measured. See journal/bugs/model-swings-in-a-window-of-lines.md.
"""

from collections.abc import Collection
from dataclasses import dataclass
from typing import Self

import numpy as np
import scipy
from numpy.typing import NDArray

from skyfacet.data.spectra import MAX_TERMS, TaylorTerms, fit_terms, frequencies_across

_SMOOTHING = 2.0  # pixels: the sigma of about a beam, within which components share an index
MARGIN = round(4 * _SMOOTHING)
"""The pixels about a component that have a say in its index."""

_MORE_TERMS = 3
_INDICES = -3.0, 2.0  # beyond which a slope is likelier to be noise
_RIPPLES = 1e-3  # the say of unsmoothed pixels, which decide where a drawn point's ripples cancel
_BEYOND = 0.02  # of the frequency: the gap to a line from which the missing terms matter
_SAMPLES = 64


@dataclass(frozen=True)
class Extension:
    """The frequencies in Hz at which a model is fitted, and the wider span where it must hold."""

    fitted: tuple[float, ...]  # an even sample of those channels
    span: tuple[float, float]

    @classmethod
    def to_lines(cls, channels: Collection[float], lines: Collection[float]) -> Self | None:
        """Return the extension from some channels, or None if no line lies well beyond them."""
        low, high = min([*channels, *lines]), max([*channels, *lines])
        if not channels or max(min(channels) / low, high / max(channels)) < 1 + _BEYOND:
            return None
        count = min(len(channels), _SAMPLES)
        places = (2 * np.arange(count) + 1) * len(channels) // (2 * count)
        return cls(tuple(np.sort(list(channels))[places].tolist()), (low, high))

    def of(self, terms: NDArray[np.floating], form: TaylorTerms) -> NDArray[np.float32]:
        """Return a [term, y, x] model with `extended_count` terms, about the same reference."""
        wider = TaylorTerms(form.reference, extended_count(form.count))
        out = np.zeros((wider.count, *terms.shape[1:]), np.float32)
        out[: form.count] = terms
        if not (held := np.asarray(terms.any(axis=0))).any():
            return out
        fitted, across = np.array(self.fitted), frequencies_across(*self.span)
        middle = float(fitted.mean())
        to_line = fit_terms(form.powers(fitted).T, fitted, TaylorTerms(middle, 2))
        mean, slope = np.tensordot(to_line, terms, 1)

        indices = np.linspace(*_INDICES, 101)
        laws, further = (np.power.outer(each / middle, indices) for each in (fitted, across))
        lacking = fit_terms(further, across, wider)
        lacking[: form.count] -= fit_terms(laws, fitted, form)
        means, slopes = fit_terms(laws, fitted, TaylorTerms(middle, 2))
        ratios = _shared_ratio(slope, mean, held)
        for plane, shares in zip(out, lacking / means, strict=True):
            plane[held] += mean[held] * np.interp(ratios, slopes / means, shares)
        return out


def extended_count(terms: int) -> int:
    return min(terms + _MORE_TERMS, MAX_TERMS)


def _shared_ratio(
    slope: NDArray[np.float64], mean: NDArray[np.float64], held: NDArray[np.bool_]
) -> NDArray[np.float64]:
    """Return the slope over the mean about the `held` pixels. One pixel's own is mostly noise."""

    def smooth(pixels: NDArray[np.float64]) -> NDArray[np.float64]:
        return np.asarray(scipy.ndimage.gaussian_filter(pixels, _SMOOTHING, mode="constant")[held])

    level = smooth(mean)
    power = level**2 + _RIPPLES * smooth(mean**2) + np.finfo(float).tiny
    return (level * smooth(slope) + _RIPPLES * smooth(mean * slope)) / power
