"""Groups of sources whose wings overlap, which are told apart by fitting a profile to each peak.

A profile is A exp(-((1 + c r^2)^p - 1) / (c p)), where r is an elliptical distance from its middle.
Its core is rounded, as the beam makes it. Its wings are a Gaussian's if p = 1, and those of an
exponential disc if p = 1/2.
"""

import math
from itertools import islice
from typing import NamedTuple

import numpy as np
import scipy
from numpy.typing import NDArray

Floats = NDArray[np.float64]

MAX_PEAKS = 12
"""The most in a group that is fitted."""

_MAX_SAMPLES = 2000  # pixels that are fitted, besides those around each peak
_MAX_STEPS = 50
_NOISE = 0.01  # of the square of the least peak: a mean squared misfit that does not matter
_MISFIT = 0.15  # of a pixel's height: the most by which the fit may miss it, besides the noise
_FLOOR = 2e-3  # of the highest peak: the same, for ripples and faint wings
_ON_PEAK, _ON_ISLAND = 0.7, 0.25  # the least shares of a profile's height and of its sum
_BETTER = 3.0  # times: a background is fitted too if it lowers the squared misfits by so much
_DIFFUSE = 3.0  # times a source's width: anything wider about it is a source of its own
_PARAMETERS = 8  # log |A|, y, x, two logarithms of 1 / width, a shear, log p and log c


class Member(NamedTuple):
    """One source of a group."""

    middle: Floats  # (y, x) in pixels
    image: Floats  # [y, x], its share of the convolved model, in Jy/beam


def fit_group(
    image: Floats,
    doubt: Floats,
    own: NDArray[np.bool_],
    peaks: NDArray[np.intp],
    beam: float,
    least: float,
) -> list[Member]:
    """Share an island among its peaks. Gives nothing if their profiles do not explain it.

    Args:
        image: [y, x], the island's model convolved with the beam, in Jy/beam.
        doubt: [y, x], by how much that may be wrong.
        own: [y, x], the island's pixels.
        peaks: [peak, (y, x)].
        beam: Its full width at half maximum, in pixels.
        least: The height of the faintest source, in Jy/beam.
    """
    heights = np.abs(image) * own
    allowed = least + _MISFIT * heights + _FLOOR * heights.max() + doubt
    places, signs = _sample(own, peaks, beam), np.sign(image[*peaks.T])
    samples = places, image[*places], allowed[*places]
    start = [
        _gaussian(max(heights[*each], least), each, _half_width(heights, each)) for each in peaks
    ]
    shapes, cost = _fit(start, signs, *samples)
    if cost > _NOISE * np.square(least / samples[2]).sum():
        # Diffuse emission need have no peak of its own, and must not pass for the others' wings.
        middle, radius = np.argwhere(own).mean(axis=0), math.sqrt(own.sum() / math.pi)
        wide = _gaussian(np.median(heights[own]) + least / 5, middle, radius / 2)
        more = np.append(signs, np.sign(np.median(image[own])))
        if (other := _fit([*start, wide], more, *samples))[1] < cost / _BETTER:
            shapes, signs = other[0], more
    with np.errstate(all="ignore"):
        profiles = np.array([_profile(each, np.indices(own.shape)) for each in shapes])
        misfit = (image - np.tensordot(signs, profiles, 1)) * own
        inside = ((shapes[:, 1:3] + 0.5 >= 0) & (shapes[:, 1:3] + 0.5 <= own.shape)).all()
        if not (
            inside and _are_in_place(profiles, own, peaks) and (np.abs(misfit) <= allowed).all()
        ):
            return []
    profiles *= signs[:, None, None] + misfit / profiles.sum(axis=0).clip(1e-3 * least)
    members = list(map(Member, shapes[:, 1:3], profiles))
    return members if len(members) == len(peaks) else _without_envelope(members)


def _are_in_place(profiles: Floats, own: NDArray[np.bool_], peaks: NDArray[np.intp]) -> bool:
    """Return whether [profile, y, x] lie on the island, and have not left their peaks."""
    tops, inside = profiles.max(axis=(1, 2)), profiles[:, own]
    at_peaks = profiles[np.arange(len(peaks)), *peaks.T]
    return bool(
        (at_peaks > _ON_PEAK * tops[: len(peaks)]).all()
        and (inside.max(axis=1) == tops).all()
        and (inside.sum(axis=1) > _ON_ISLAND * profiles.sum(axis=(1, 2))).all()
    )


def _without_envelope(members: list[Member]) -> list[Member]:
    """Join the last member to another if it only mends that one's shape."""
    *peaked, extra = members
    place = int(np.argmin([math.dist(each.middle, extra.middle) for each in peaked]))
    pair = peaked[place], extra
    sums = [np.abs(each.image).sum() for each in pair]
    narrow, wide = sorted(
        math.sqrt(s / np.abs(m.image).max()) for s, m in zip(sums, pair, strict=True)
    )
    if wide > _DIFFUSE * narrow or math.dist(pair[0].middle, extra.middle) > wide / 2:
        return members
    middle = np.average([each.middle for each in pair], axis=0, weights=sums)
    peaked[place] = Member(middle, pair[0].image + extra.image)
    return peaked


def _fit(
    start: list[Floats], signs: Floats, places: NDArray[np.intp], values: Floats, allowed: Floats
) -> tuple[Floats, float]:
    """Return the best [profile, parameter], and the sum of the squares of misfit / `allowed`."""

    def misfits(flat: Floats) -> Floats:
        shapes = flat.reshape(-1, _PARAMETERS)
        found = (signs @ [_profile(each, places) for each in shapes] - values) / allowed
        return np.nan_to_num(found, nan=1e9).clip(-1e9, 1e9)

    def slopes(flat: Floats) -> Floats:
        shapes = zip(signs, flat.reshape(-1, _PARAMETERS), strict=True)
        found = np.vstack([sign * _slopes(each, places) for sign, each in shapes]) / allowed
        return np.nan_to_num(found.T, posinf=0, neginf=0)

    if len(values) < 2 * _PARAMETERS * len(start):
        return np.array(start), math.inf
    with np.errstate(all="ignore"):
        found = scipy.optimize.least_squares(
            misfits, np.ravel(start), slopes, method="lm", x_scale=1, ftol=1e-3, max_nfev=_MAX_STEPS
        )
    return found.x.reshape(-1, _PARAMETERS), 2 * found.cost


def prominent_peaks(
    heights: Floats, own: NDArray[np.bool_], least: float, reach: int
) -> NDArray[np.intp]:
    """Return [peak, (y, x)] for those from which every path to a higher one dips by `least`.

    It stops after `MAX_PEAKS` and one more. `reach` is that of a first, quick look.
    """

    def is_highest(peak: NDArray[np.intp], reach: int) -> bool:
        corner = np.maximum(peak - reach, 0)
        near = heights[*map(slice, corner, peak + reach + 1)]
        hills, _ = scipy.ndimage.label(near > heights[*peak] - least, np.ones((3, 3)))
        first = np.argmax(near * (hills == hills[*(peak - corner)]))  # of any that are as high
        return bool(first == np.ravel_multi_index(tuple(peak - corner), near.shape))

    tops = np.argwhere(
        (heights == scipy.ndimage.maximum_filter(heights, 3)) & own & (heights > least)
    )
    if len(tops) < 2:
        return tops
    peaks = (
        each for each in tops if is_highest(each, reach) and is_highest(each, max(heights.shape))
    )
    return np.array(list(islice(peaks, MAX_PEAKS + 1)))


def _sample(own: NDArray[np.bool_], peaks: NDArray[np.intp], beam: float) -> NDArray[np.intp]:
    """Choose the pixels to fit, as [(y, x), pixel]: a lattice, and all that are near a peak."""
    stride, chosen = math.ceil(math.sqrt(own.sum() / _MAX_SAMPLES)), np.zeros_like(own)
    chosen[::stride, ::stride] = True
    for peak in peaks:
        chosen[*map(slice, np.maximum(peak - math.ceil(beam), 0), peak + math.ceil(beam) + 1)] = (
            True
        )
    return np.array(np.nonzero(chosen & own))


def _half_width(heights: Floats, peak: NDArray[np.intp]) -> float:
    """Return the least distance at which a peak has fallen to half."""
    low = np.argwhere(heights < heights[*peak] / 2)
    return float(np.hypot(*(low - peak).T).min(initial=len(heights)))


def _gaussian(height: float, middle: NDArray, half_width: float) -> Floats:
    """Return the parameters of a round Gaussian."""
    scale = math.log(math.sqrt(math.log(2)) / half_width)
    return np.array([math.log(height), *middle, scale, scale, 0, 0, 0])


def _profile(shape: Floats, places: NDArray[np.intp]) -> Floats:
    """Return the heights at [(y, x), ...] of the profile with these parameters."""
    height, y, x, y_scale, x_scale, shear = shape[:6]
    power, core = np.exp(shape[6:].clip(-3, 3))
    first = np.exp(y_scale) * (places[0] - y)
    second = np.exp(x_scale) * (places[1] - x) + shear * first
    return np.exp(height - ((1 + core * (first**2 + second**2)) ** power - 1) / (core * power))


def _slopes(shape: Floats, places: NDArray[np.intp]) -> Floats:
    """Return a profile's derivatives by its parameters, as [parameter, pixel]."""
    steps = 1e-6 * np.eye(_PARAMETERS)
    return (
        np.array([_profile(shape + each, places) for each in steps]) - _profile(shape, places)
    ) / 1e-6
