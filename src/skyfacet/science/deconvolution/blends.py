"""Groups of sources whose wings overlap, which are told apart by fitting a profile to each peak.

A profile is A exp(-((1 + c r^2)^p - 1) / (c p)), where r is an elliptical distance from its middle.
Its core is rounded, as the beam makes it. Its wings are a Gaussian's if p = 1, and those of an
exponential disc if p = 1/2. Each profile is cut off at a window around its peak, so the slopes
of the fit are sparse.
"""

import math
from collections.abc import Iterable
from itertools import zip_longest
from typing import NamedTuple

import numpy as np
import scipy
from numpy.typing import NDArray

from skyfacet.science.deconvolution import _native
from skyfacet.science.deconvolution.minor_cycles import Region

Floats = NDArray[np.float64]
_Samples = tuple[NDArray, Floats, Floats]  # pixels' places, their heights and the allowed misfits

_MAX_PEAKS = 100  # in one fit, whose time grows as their cube
_CROWD = 12  # peaks: among more, none is first guessed to reach over half way to the next
_PART, _MIDDLE = 48, 12  # the peaks in each fit of an island with more, and those that are kept
_SWEEPS = 2  # over those parts
_FAINTEST_WING = 1e-4  # of a profile's peak
_MAX_SAMPLES = 2000  # pixels that are fitted, besides those around each peak
_MAX_PIXELS = 2**21  # in all windows: only the many wide lumps of diffuse emission have more
_MAX_STEPS = 50
_SETTLED = 1e-3  # a fit ends when a step lowers its squared misfits by less than this share
_WINDOW = 12.0  # half widths from a peak, where an exponential disc has fallen to about 1e-4
_NOISE = 0.01  # of the square of the least peak: a mean squared misfit that does not matter
_MISFIT = 0.15  # of a pixel's height: the most by which the fit may miss it, besides the noise
_FLOOR = 2e-3  # of the highest peak: the same, for ripples and faint wings
_ON_PEAK, _ON_ISLAND = 0.7, 0.25  # the least shares of a profile's height and of its sum
_BETTER = 3.0  # times: a background is fitted too if it lowers the squared misfits by so much
_DIFFUSE = 3.0  # times a source's width: anything wider about it is a source of its own
_NEIGHBOURS = np.mgrid[-1:2, -1:2].reshape(2, -1)
_PARAMETERS = 8  # log |A|, y, x, two logarithms of 1 / width, a shear, log p and log c


class Member(NamedTuple):
    """One source of a group."""

    middle: Floats  # (y, x) in pixels
    window: Region
    image: Floats  # [y, x] in the window, its share of the convolved model, in Jy/beam


class _Profile(NamedTuple):
    """A profile that is being fitted."""

    shape: Floats  # its parameters
    sign: float
    window: Region

    @property
    def edges(self) -> tuple[int, int, int, int]:
        y, x = self.window
        return y.start, y.stop, x.start, x.stop

    def drawn(self) -> Floats:
        """Return its heights in its window, without their sign."""
        return _native.draw(self.shape, *self.edges)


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
    places = _sample(own, peaks, beam)
    samples = places, image[*places], allowed[*places]
    widths = np.array([_half_width(heights, each, 2 * beam) for each in peaks])
    if len(peaks) > _CROWD:  # a peak in a crowd need never fall to half
        widths = np.minimum(widths, scipy.spatial.KDTree(peaks).query(peaks, 2)[0][:, 1] / 2)
    start = [_first_guess(image, *each, least) for each in zip(peaks, widths, strict=True)]
    fits = max(len(peaks) / _MAX_PEAKS, 1)
    if sum(own[each.window].size for each in start) > _MAX_PIXELS * fits:
        return []
    if len(peaks) > _MAX_PEAKS:
        profiles = _fit_in_parts(start, samples, own, peaks)
    else:
        profiles = _fit_whole(start, samples, image, own, least)
    if not 0 < sum(own[each.window].size for each in profiles) <= _MAX_PIXELS + own.size:
        return []
    misfit, total = image.copy(), np.zeros(own.shape)
    with np.errstate(all="ignore"):
        drawn = [each.drawn() for each in profiles]
        for profile, pixels, peak in zip_longest(profiles, drawn, peaks):
            if not _is_in_place(profile, pixels, own, peak):
                return []
            misfit[profile.window] -= profile.sign * pixels
            total[profile.window] += pixels
    if not (np.abs(misfit) <= allowed)[own].all():
        return []
    mending = misfit * own / total.clip(1e-3 * least)
    members = [
        Member(shape[1:3], window, pixels * (sign + mending[window]))
        for (shape, sign, window), pixels in zip(profiles, drawn, strict=True)
    ]
    return members if len(members) == len(peaks) else _without_envelope(members)


def _fit_whole(
    start: list[_Profile], samples: _Samples, image: Floats, own: NDArray[np.bool_], least: float
) -> list[_Profile]:
    """Fit all of an island's profiles at once, with a last one for a background if that helps."""
    profiles, cost = _fit(start, *samples)
    if not cost > _NOISE * np.square(least / samples[2]).sum():
        return profiles
    # Diffuse emission need have no peak of its own, and must not pass for the others' wings.
    middle, radius = np.argwhere(own).mean(axis=0), math.sqrt(own.sum() / math.pi)
    shape = _gaussian(np.median(np.abs(image[own])) + least / 5, middle, radius / 2)
    wide = _Profile(shape, np.sign(np.median(image[own])), _around(middle, own.size, own.shape))
    with_background, its_cost = _fit([*start, wide], *samples)
    return with_background if its_cost < cost / _BETTER else profiles


def _fit_in_parts(
    start: list[_Profile], samples: _Samples, own: NDArray[np.bool_], peaks: NDArray[np.intp]
) -> list[_Profile]:
    """Fit a crowded island's profiles in overlapping parts, and keep those in the middle of each.

    Each part is fitted to what the other profiles leave. Those are only guesses in the first sweep.
    Gives nothing as soon as one leaves its peak, as those of artefacts and diffuse emission do.
    """
    tree, (places, values, allowed) = scipy.spatial.KDTree(peaks), samples
    nearest, profiles, total = tree.query(places.T)[1], list(start), np.zeros(own.shape)

    def add(numbers: Iterable[int], factor: int) -> None:
        for each in map(profiles.__getitem__, numbers):
            total[each.window] += factor * each.sign * each.drawn()

    add(range(len(peaks)), 1)
    for _ in range(_SWEEPS):
        done = set[int]()
        for first in (each for each in range(len(peaks)) if each not in done):
            part = tree.query(peaks[first], _PART)[1]
            add(part, -1)
            is_near, guesses = np.isin(nearest, part), [profiles[each] for each in part]
            near = places[:, is_near]
            fitted, _ = _fit(guesses, near, values[is_near] - total[*near], allowed[is_near])
            for number, profile in zip(part[:_MIDDLE], fitted, strict=False):
                if not _is_in_place(profile, profile.drawn(), own, peaks[number]):
                    return []
                profiles[number] = profile
                done.add(number)
            add(part, 1)
    return list(map(_trimmed, profiles))


def _trimmed(profile: _Profile) -> _Profile:
    """Shrink a fitted profile's window to where it has any light, which saves memory."""
    pixels = profile.drawn()
    [lit] = scipy.ndimage.find_objects(np.int8(pixels > _FAINTEST_WING * pixels.max()))
    y, x = (
        slice(whole.start + part.start, whole.start + part.stop)
        for whole, part in zip(profile.window, lit, strict=True)
    )
    return profile._replace(window=(y, x))


def _first_guess(image: Floats, peak: NDArray[np.intp], width: float, least: float) -> _Profile:
    shape = _gaussian(max(abs(image[*peak]), least), peak, width)
    return _Profile(shape, np.sign(image[*peak]), _around(peak, _WINDOW * width, image.shape))


def _around(middle: NDArray, reach: float, shape: tuple[int, ...]) -> Region:
    """Return the square within `reach` pixels of a place, as far as an image of this shape goes."""
    y, x = (
        slice(max(math.floor(at - reach), 0), min(math.ceil(at + reach) + 1, side))
        for at, side in zip(middle, shape, strict=True)
    )
    return y, x


def _is_in_place(
    profile: _Profile, pixels: Floats, own: NDArray[np.bool_], peak: NDArray[np.intp] | None
) -> bool:
    """Return whether a profile, drawn as `pixels`, lies on the island and has not left its peak."""
    middle, inside = profile.shape[1:3] + 0.5, pixels[own[profile.window]]
    corner = [side.start for side in profile.window]
    return bool(
        ((middle >= 0) & (middle <= own.shape)).all()
        and (peak is None or pixels[*(peak - corner)] > _ON_PEAK * pixels.max())
        and inside.max() == pixels.max()
        and inside.sum() > _ON_ISLAND * pixels.sum()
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
    extra.image[pair[0].window] += pair[0].image
    peaked[place] = extra._replace(middle=middle)
    return peaked


def _fit(
    start: list[_Profile], places: NDArray[np.intp], values: Floats, allowed: Floats
) -> tuple[list[_Profile], float]:
    """Return the best profiles, and the sum of the squares of misfit / `allowed`.

    It is Levenberg and Marquardt's method. SciPy's cannot use the sparseness of the slopes.
    """
    if len(values) < 2 * _PARAMETERS * len(start):
        return start, math.inf
    signs, windows = (
        np.array(each) for each in zip(*((p.sign, p.edges) for p in start), strict=True)
    )
    given = signs, windows, places, values, allowed
    shapes, damping = np.array([each.shape for each in start]), 1.0
    cost, curvature, gradient = _native.normal_equations(shapes, *given)
    for _ in range(_MAX_STEPS):
        damped = curvature.copy()
        damped.flat[:: shapes.size + 1] += damping
        step = scipy.linalg.lapack.dposv(damped.T, gradient, lower=True, overwrite_a=True)[1]
        trial = shapes - step.reshape(shapes.shape)
        found = _native.normal_equations(trial, *given)
        gained = 1 - found[0] / (cost or math.nan)
        damping *= 0.2 if gained > 0 else 10
        if gained > 0:
            shapes, (cost, curvature, gradient) = trial, found
        if abs(gained) < _SETTLED:
            break
    return [each._replace(shape=shape) for each, shape in zip(start, shapes, strict=True)], cost


def local_peaks(
    heights: NDArray[np.floating], own: NDArray[np.bool_], least: float
) -> NDArray[np.intp]:
    """Return [peak, (y, x)] for an island's pixels above `least` that have no higher neighbour."""
    places = np.argwhere(own & (heights > least))
    y, x = (
        np.minimum(np.maximum(each[:, None] + steps, 0), side - 1)
        for each, steps, side in zip(places.T, _NEIGHBOURS, heights.shape, strict=True)
    )
    return places[heights[*places.T] == heights[y, x].max(axis=1)]


def prominent_peaks(
    heights: Floats, own: NDArray[np.bool_], least: float, reach: int
) -> NDArray[np.intp]:
    """Return [peak, (y, x)] for those from which every path to a higher one dips by `least`.

    `reach` is that of a first, quick look.
    """

    def is_highest(peak: NDArray[np.intp], reach: int) -> bool:
        corner = np.maximum(peak - reach, 0)
        near = heights[*map(slice, corner, peak + reach + 1)]
        hills, _ = scipy.ndimage.label(near > heights[*peak] - least, np.ones((3, 3)))
        hill = hills == hills[*(peak - corner)]
        first = np.argmax(near * hill)  # of any that are as high
        if first != np.ravel_multi_index(tuple(peak - corner), near.shape):
            return False
        is_whole = near.shape == heights.shape or hill.sum() == hill[1:-1, 1:-1].sum()
        return is_whole or is_highest(peak, 4 * reach)

    tops = local_peaks(heights, own, least)
    if len(tops) < 2:
        return tops
    return np.array([each for each in tops if is_highest(each, reach)])


def _sample(own: NDArray[np.bool_], peaks: NDArray[np.intp], beam: float) -> NDArray[np.intp]:
    """Choose the pixels to fit, as [(y, x), pixel]: a lattice, and all that are near a peak."""
    stride, chosen = math.ceil(math.sqrt(own.sum() / _MAX_SAMPLES)), np.zeros_like(own)
    chosen[::stride, ::stride] = True
    for peak in peaks:
        chosen[*map(slice, np.maximum(peak - math.ceil(beam), 0), peak + math.ceil(beam) + 1)] = (
            True
        )
    return np.array(np.nonzero(chosen & own))


def _half_width(heights: Floats, peak: NDArray[np.intp], reach: float) -> float:
    """Return the least distance at which a peak has fallen to half. `reach` is a first guess."""
    window = _around(peak, reach, heights.shape)
    low = np.argwhere(heights[window] < heights[*peak] / 2) + np.array([s.start for s in window])
    width = float(np.hypot(*(low - peak).T).min(initial=len(heights)))
    return width if width <= reach else _half_width(heights, peak, 4 * reach)


def _gaussian(height: float, middle: NDArray, half_width: float) -> Floats:
    """Return the parameters of a round Gaussian."""
    scale = math.log(math.sqrt(math.log(2)) / half_width)
    return np.array([math.log(height), *middle, scale, scale, 0, 0, 0])
