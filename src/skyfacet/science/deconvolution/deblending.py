"""Sharing a model's components among the sources that its restored image shows."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import numpy as np
import scipy
from numpy.typing import NDArray

from skyfacet.data.sky import HALF_POWER
from skyfacet.science.deconvolution.blends import fit_group, local_peaks, prominent_peaks
from skyfacet.science.deconvolution.filters import highest_near
from skyfacet.science.deconvolution.minor_cycles import BoxImages, Pixels
from skyfacet.science.deconvolution.subpixel import FAINTEST

Floats = NDArray[np.float64]

FAINTEST_SOURCE = 5.0
"""The least peak and flux of a listed source, in sigmas. A peak alone may be a neighbour's wing."""

_CORE_LEVEL = 0.02  # of an island's peak: parts that are apart above this are separate sources
_OVERLAP = 3.0  # sigmas: the sources of a given model are blended if they touch above this
_ALONE = 0.02  # of a source's flux: if the rest of its island has less, that is its ripples
_RADII = 1, 1.5, 2, 3, 4  # beams, within which a source may fall to its background
_LEVELLED = 0.2  # of a source's height: the most that it may fall from its radius to twice that
_RIDGE = 0.3  # of its height: a peak whose surroundings stay so high is a part of something else
_VALLEY = 0.55  # of a peak's height: it is apart if every path to a higher one dips so low
_LEVEL_STEP = 1.2  # the ratio of the levels at which such valleys are sought
_TAPER = 3  # pixels, over which the ripples of a point between pixels cancel
_ANGLES = np.linspace(0, math.pi, 16, endpoint=False)
_CIRCLE = np.array([np.cos(_ANGLES), np.sin(_ANGLES)])[:, None] * [
    [1],
    [-1],
]  # [(y, x), side, angle]


class SourcePixels(NamedTuple):
    """The pixels of one source, without any wider emission that lies behind it."""

    places: NDArray[np.intp]  # [pixel, (y, x)]
    components: Floats  # Jy
    heights: Pixels  # in the restored image, Jy/beam
    has_background: bool = False  # whose unevenness is then among its components
    middle: Floats | None = None  # (y, x), if it has been fitted
    profile: Floats | None = None  # then that fit, [y, x] in Jy/beam, which has the beam already
    corner: NDArray[np.intp] | int = 0  # (y, x) of the profile's first pixel

    def moved(self, offset: NDArray[np.intp]) -> "SourcePixels":
        middle = None if self.middle is None else self.middle + offset
        return self._replace(
            places=self.places + offset, middle=middle, corner=self.corner + offset
        )


def separate_sources(
    scene: BoxImages, restored: Pixels, noise: float
) -> Iterator[list[SourcePixels]]:
    """Yield the sources of each island of components that are within about a beam of each other.

    An island that is the sum of its peaks' profiles is shared among them. Otherwise it may hold
    diffuse emission, which joins all that it touches, so those that stand out are taken first.

    A given model's ripples count towards its sources' fluxes, but do not join them in one island.
    Islands that lie wholly in the margin are left to the boxes that own them.
    """
    islands, _ = scipy.ndimage.label(
        highest_near(scene.model_above_noise_mask, int(scene.beam / 2))
    )
    without_ripples = islands
    if scene.goes_on:
        without_ripples, _ = scipy.ndimage.label(scene.smoothed_model_above(_OVERLAP * noise))
    for label, region in enumerate(scipy.ndimage.find_objects(islands), start=1):
        if np.abs(restored[region]).max() <= FAINTEST_SOURCE * noise:
            continue  # none of its sources could be listed
        margin = math.ceil(3 * scene.beam)
        y, x = (slice(max(side.start - margin, 0), side.stop + margin) for side in region)
        sides = zip((y, x), scene.box.inner, strict=True)
        if any(side.stop <= core.start or core.stop <= side.start for side, core in sides):
            continue
        island = _Island(islands[y, x] == label, scene.model[y, x], restored[y, x], noise)
        group = list(island.share_among_peaks(scene.beam, islands[y, x] > 0, scene.residual[y, x]))
        corner = np.array([y.start, x.start])
        sources = group or (*island.take_compact_sources(scene.beam), *island.share_among_cores())
        yield from _by_island((each.moved(corner) for each in sources), without_ripples)


def _by_island(
    sources: Iterable[SourcePixels], islands: NDArray[np.int32]
) -> Iterable[list[SourcePixels]]:
    """Group sources by the numbers that `islands` has at their peaks."""
    groups = defaultdict[int, list[SourcePixels]](list)
    for each in sources:
        groups[int(islands[*each.places[np.abs(each.heights).argmax()]])].append(each)
    return groups.values()


class _Island:
    """An island's pixels, and copies of the images around it, from which sources are taken."""

    def __init__(
        self, own: NDArray[np.bool_], model: Pixels, restored: Pixels, noise: float
    ) -> None:
        self._own, self._noise = own, noise
        self._model, self._restored = model.astype(np.float64), restored.copy()
        self._flux = self._model.sum(where=own)

    def share_among_peaks(
        self, beam: float, islands: NDArray[np.bool_], residual: Pixels
    ) -> Iterator[SourcePixels]:
        """Yield a source for each peak, if their profiles explain the whole island."""
        least, own, area = FAINTEST_SOURCE * self._noise, self._own, math.pi / HALF_POWER * beam**2
        if not least:
            return
        restored = self._restored.astype(np.float64)
        peaks = prominent_peaks(np.abs(restored), own, least, math.ceil(2 * beam))
        if len(peaks) < (1 if self._is_large(beam) else 2):
            return
        if len(peaks) > 1 and np.abs(restored[own]).max() < FAINTEST * self._noise:
            return  # the shape of so faint a model is too noisy to share its flux by
        sigma = beam / math.sqrt(2 * HALF_POWER)  # as though the beam were round
        others = area * scipy.ndimage.gaussian_filter(self._model * (islands & ~own), sigma)
        members = fit_group(restored - residual - others, np.abs(others), own, peaks, beam, least)
        if len(members) < 2:
            yield from self.share_among_cores() if members else ()
            return
        fluxes = np.array([each.image.sum() for each in members]) / area
        fluxes += (self._flux - fluxes.sum()) * fluxes**2 / np.square(fluxes).sum()
        total = np.zeros(own.shape)
        for each in members:
            total[each.window] += np.abs(each.image)
        per_height = residual / np.maximum(total, self._noise)
        for (middle, window, image), flux in zip(members, fluxes, strict=True):
            mine, corner = own[window], np.array([side.start for side in window])
            heights = (image + np.abs(image) * per_height[window])[mine].astype(np.float32)
            components = image[mine] * (flux / image[mine].sum())
            fit = middle, image * (flux * area / image.sum()), corner
            yield SourcePixels(np.argwhere(mine) + corner, components, heights, True, *fit)

    def _is_large(self, beam: float) -> bool:
        """Return whether it could hold diffuse emission as well as a compact source."""
        return bool(self._own.sum() >= math.pi * (2 * beam) ** 2)

    def take_compact_sources(self, beam: float) -> Iterator[SourcePixels]:
        """Yield each peak that falls to a level background, and leave that in its place."""
        if not self._is_large(beam):
            return
        heights = np.abs(self._restored)
        peaks = local_peaks(heights, self._own, FAINTEST_SOURCE * self._noise)
        for peak in peaks[np.argsort(-heights[*peaks.T], kind="stable")]:
            radii = (each * beam for each in _RADII)
            radius = next((each for each in radii if self._stands_out(peak, each)), None)
            if radius and (source := self._take(peak, radius, beam, peaks)):
                yield source

    def _stands_out(self, peak: NDArray[np.intp], radius: float) -> bool:
        top = self._restored[*peak]
        near, far = (np.sign(top) * _ring(self._restored, peak, radius * k) for k in (1, 2))
        background = _median(far)
        height = abs(top) - background
        return bool(
            abs(top) - _median(near) > FAINTEST_SOURCE * self._noise
            and _median(near) - background < _LEVELLED * height + self._noise
            and near.max() - background < _RIDGE * height + self._noise
        )

    def _valleys(
        self, peak: NDArray[np.intp], radius: float, others: NDArray[np.intp]
    ) -> Iterator[Floats]:
        """Yield the offset to the valley before each compact neighbour in a source's reach."""
        image = self._restored
        background = _median(_ring(image, peak, 2 * radius))
        least = FAINTEST_SOURCE * self._noise
        for other in others:
            way = np.linspace(peak, other, 2 * np.abs(other - peak).max() + 1)
            heights = abs(scipy.ndimage.map_coordinates(image, way.T, float, order=1) - background)
            within = heights[np.hypot(*(way - peak).T) <= 2 * radius + _TAPER / 2]
            floor = within.argmin()
            prominence = abs(image[*other] - _median(_ring(image, other, radius)))
            if (
                within[-1] - within[floor] > least
                and heights[-1] - within[floor] > _CORE_LEVEL * heights[0]
                and prominence > least + abs(background)  # so it is no lump of that
            ):
                yield way[floor] - peak

    def _take(
        self, peak: NDArray[np.intp], radius: float, beam: float, peaks: NDArray[np.intp]
    ) -> SourcePixels | None:
        """Take a source from the island, unless it is all that there is of that.

        A resolved source ends at the valley between it and any of the other `peaks`.
        """
        reach = math.ceil(3 * radius + 2 * beam)
        corner = np.maximum(peak - reach, 0)
        y, x = map(slice, corner, peak + reach + 1)
        model, restored, middle = self._model[y, x], self._restored[y, x], peak - corner
        offsets = np.indices(model.shape) - middle[:, None, None]
        distances = np.hypot(*offsets)
        shares = (0.5 + (2 * radius - distances) / _TAPER).clip(0, 1) * self._own[y, x]
        # The ripples of a point between pixels cancel only if all of them are taken.
        others = peaks[np.hypot(*(peaks - peak).T) < reach] if radius > beam else peaks[:0]
        for valley in self._valleys(peak, radius, others):
            shares[valley[0] * offsets[0] + valley[1] * offsets[1] > np.square(valley).sum()] = 0
        own, smooth = shares > 0, scipy.ndimage.gaussian_filter(model, beam / 2)
        components = (shares * (model - _background(smooth, middle, radius, distances)))[own]
        heights = (shares * (restored - _background(restored, middle, radius, distances)))[own]
        flux, rest = components.sum(), abs(self._flux - components.sum())
        if min(flux * np.sign(restored[*middle]), rest) < self._noise or rest < _ALONE * abs(flux):
            return None
        model[own] -= components
        restored[own] -= heights
        self._flux -= flux
        return SourcePixels(np.argwhere(own) + corner, components, heights.astype(np.float32), True)

    def share_among_cores(self) -> Iterator[SourcePixels]:
        """Yield what is left as one source, or as one for each bright core or separate peak.

        The kernels of bright points between pixels are wide, and may touch.
        """
        heights = np.abs(self._restored) * self._own
        level = max(_CORE_LEVEL * heights.max(), FAINTEST * self._noise)
        # Noise breaks the rim of a smooth core into pieces.
        is_firm = heights > level + FAINTEST_SOURCE * self._noise
        parts: Iterable[NDArray[np.bool_]] = [self._own]
        if is_firm.any():
            cores, _ = scipy.ndimage.label(heights > level)
            if len(firm := np.unique(cores[is_firm])) > 1:
                between = ~np.isin(cores, firm)
                nearest = cores[*scipy.ndimage.distance_transform_edt(between, None, False, True)]
                parts = (self._own & (nearest == core) for core in firm)
        for own in parts:
            yield from self._split_at_valleys(own)

    def _split_at_valleys(self, own: NDArray[np.bool_]) -> Iterator[SourcePixels]:
        """Yield these pixels as one source, or as one for each peak that a valley sets apart."""
        places = np.argwhere(own)
        corner = places.min(axis=0)
        window = tuple(map(slice, corner, places.max(axis=0) + 1))
        least = FAINTEST_SOURCE * self._noise
        faintest = max(least, _CORE_LEVEL * np.abs(self._restored[own]).max())
        peaks = local_peaks(heights := np.abs(self._restored), own, faintest) - corner
        basins = _basins(heights[window], peaks, least) if least and len(peaks) > 1 else None
        if basins is None:
            yield SourcePixels(places, self._model[own], self._restored[own])
            return
        for number, box in enumerate(scipy.ndimage.find_objects(basins), 1):
            y, x = (slice(max(side.start - _TAPER, 0), side.stop + _TAPER) for side in box)
            is_basin = (basins[y, x] == number).astype(float)
            shares = scipy.ndimage.gaussian_filter(is_basin, 1, radius=_TAPER) * own[window][y, x]
            mine = shares > 0
            model, restored = (
                (shares * e[window][y, x])[mine] for e in (self._model, self._restored)
            )
            source = SourcePixels(np.argwhere(mine), model, restored.astype(np.float32))
            yield source.moved(corner + np.array([y.start, x.start]))


def _basins(heights: Pixels, peaks: NDArray[np.intp], least: float) -> NDArray[np.int32] | None:
    """Number each pixel by the peak that it belongs to, or give None if no two peaks are apart.

    A level is lowered in steps. A peak is apart if it is still alone when that is far below it, and
    at least by `least`.
    """
    tops, basins, count = heights[*peaks.T], np.zeros(heights.shape, np.int32), 0

    def nearest() -> NDArray[np.int32]:
        return basins[*scipy.ndimage.distance_transform_edt(basins == 0, None, False, True)]

    valleys = np.minimum(_VALLEY * tops, tops - least).clip(least / 100)
    steps = np.floor(np.log(valleys / least) / math.log(_LEVEL_STEP))
    for step in np.unique(steps)[::-1]:
        hills, _ = scipy.ndimage.label(heights > least * _LEVEL_STEP**step, np.ones((3, 3)))
        taken = np.unique(hills[basins > 0])
        if count:
            basins = np.isin(hills, taken) * (nearest() if count > 1 else np.int32(1))
        for hill in np.setdiff1d(hills[*peaks[steps >= step].T], taken):
            basins[hills == hill] = count = count + 1
    return nearest() if count > 1 else None


def _ring(image: NDArray[np.floating], middle: NDArray[np.intp], radius: float) -> Floats:
    """Return the means of opposite points on a circle, in which a slope cancels."""
    places = middle[:, None, None] + radius * _CIRCLE
    one, other = scipy.ndimage.map_coordinates(image, places, float, order=1, mode="nearest")
    return (one + other) / 2


def _median(ring: Floats) -> np.float64:
    """Return the median of a ring's even count of values, in a tenth of NumPy's time."""
    values, half = np.sort(ring), len(ring) // 2
    return (values[half - 1] + values[half]) / 2


def _background(
    image: NDArray[np.floating], middle: NDArray[np.intp], radius: float, distances: Floats
) -> Floats:
    """Estimate what lies behind a source at these distances from it, from two rings around it."""
    near, far = (_median(_ring(image, middle, radius * each)) for each in (2, 3))
    return near + (far - near) * ((distances / radius) ** 2 - 2**2) / (3**2 - 2**2)
