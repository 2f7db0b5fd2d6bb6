"""Restoring a bright point at an image's edge. See journal/bugs/edge-point-rings-when-restored.md.

A model has pixels on only one side of such a point, so it imitates the point by ringing. That is
right only as the PSF shows it, and only within the image. The restoring beam shows the rest. So the
point is fitted to what the PSF shows, and drawn in place of its components.
"""

from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

import numpy as np
import scipy
from numpy.typing import NDArray

from skyfacet.science.deconvolution.minor_cycles import Pixels, Region, relative_slices

PSF_SIDE = 96
"""Pixels across the part of the PSF that is needed."""

_DEPTH = 3  # pixels: any further from an edge, the lopsided kernel of `subpixel` holds a point
_APART = 14  # pixels, within which a point must be the brightest
_RINGING_LENGTHS = 4, 7, 12, 17, 22  # pixels: the longest that takes in no neighbour fits best
_FITTED = 4  # pixels to either side of a peak
_WHOLE = 0.01  # of a flux: the most that may be unexplained, if a point has all of it
_CLEARLY = 1.5  # with 1, a few barely resolved sources came out worse

Floats = NDArray[np.floating]
BeamAt = Callable[[Floats, Floats], Floats]  # its height, some rows and columns from its peak


class Edges(NamedTuple):
    """Where an image ends, and its PSF."""

    seen: Region  # the whole image, counted from the first of the pixels at hand
    psf: Floats  # [y, x], square, with its peak in the middle

    def within(self, region: Region) -> "Edges":
        """Return the same for a region of the pixels at hand."""
        return self._replace(seen=relative_slices(self.seen, region))


def redraw_edge_points(
    restored: Pixels,
    residual: Pixels,
    model: Pixels,
    edges: Edges,
    beam: BeamAt,
    level: float,
    reach: int,
) -> list["EdgePoint"]:
    """Draw the points at an edge as the beam would show them, in place.

    What a point does not explain stays in the image, as a residual does. A source is left as it is
    unless that is clearly less than what redrawing changes. So one that is resolved, or a pair,
    keeps its model if that rings little.

    Args:
        restored: [y, x], the residual plus the model convolved with the beam, in Jy/beam.
        residual: [y, x], Jy/beam.
        model: [y, x], Jy/pixel.
        edges: Of the image.
        beam: The restoring beam.
        level: The least height of a point, in Jy/beam.
        reach: How many pixels to either side of its peak may change.

    Returns:
        The points that were drawn.
    """
    seen, drawn = _overlap(edges.seen, np.s_[0 : len(model), 0 : model.shape[1]]), list[EdgePoint]()
    for peak in _peaks_at_edges(restored, edges.seen, seen, level):
        window = _around(peak, reach, seen)
        patches = [_around(peak, length, seen) for length in _RINGING_LENGTHS]
        fits = [
            EdgePoint.of(residual, model, edges.psf, peak, patch, window)
            for patch in patches
            if not any(_overlaps(patch, each.patch) for each in drawn)
        ]
        if best := min(fits, key=lambda each: each.unexplained, default=None):
            change = best.change(model, beam, window)
            if _CLEARLY * best.unexplained < np.abs(change).max():
                restored[window] += change
                drawn.append(best)
    return drawn


def point_at(peak: NDArray[np.intp], points: Iterable["EdgePoint"]) -> "EdgePoint | None":
    """Return the point that peaks on a pixel, if any does."""
    return next((each for each in points if np.abs(peak - [each.y, each.x]).max() < 1), None)


def _overlaps(one: Region, other: Region) -> bool:
    return all(side.start < side.stop for side in _overlap(one, other))


class EdgePoint(NamedTuple):
    """A point that stands for a patch of the model."""

    patch: Region
    flux: float  # Jy
    y: float
    x: float
    rest: Floats  # [y, x] in a window, Jy/beam: the patch less the point, as the PSF shows them
    unexplained: float  # Jy/beam, the highest residual there if the point replaced the patch

    @classmethod
    def of(
        cls,
        residual: Pixels,
        model: Pixels,
        psf: Floats,
        peak: tuple[int, int],
        patch: Region,
        window: Region,
    ) -> "EdgePoint":
        lags, near = np.arange(len(psf)) - len(psf) // 2, _around(peak, _FITTED, window)

        def shifted(rows: Floats, columns: Floats) -> Floats:
            return np.sinc(rows[:, None] - lags) @ psf @ np.sinc(lags[:, None] - columns)

        def point(fit: Floats, region: Region) -> Floats:
            rows, columns = (np.r_[side] - at for side, at in zip(region, peak, strict=True))
            return np.asarray(fit[0] * shifted(rows - fit[1], columns - fit[2]))

        dirty = _convolved(model, patch, window, shifted)
        wanted = dirty[relative_slices(near, window)] + residual[near]
        unit = np.abs(wanted).max() or 1.0
        fit = scipy.optimize.leastsq(
            lambda fit: (point(fit, near) - wanted / unit).ravel(),
            [1.0, 0, 0],
            xtol=1e-10,
            ftol=1e-12,
            full_output=True,  # or else it would warn of what is no point
        )[0] * [unit, 1, 1]
        rest = dirty - point(fit, window)
        unexplained = float(np.abs(rest + residual[window]).max())
        return cls(patch, fit[0], peak[0] + fit[1], peak[1] + fit[2], rest, unexplained)

    @property
    def is_whole(self) -> bool:
        """Whether it explains so much that its flux is truer than the sum of its components."""
        return self.unexplained < _WHOLE * self.flux

    def change(self, model: Pixels, beam: BeamAt, window: Region) -> Floats:
        """Return what a window of the restored image gains if the point replaces the patch."""
        rows, columns = np.ogrid[window]
        drawn = _convolved(model, self.patch, window, lambda y, x: beam(y[:, None], x))
        return self.flux * beam(rows - self.y, columns - self.x) + self.rest - drawn


def _convolved(model: Pixels, patch: Region, window: Region, kernel: BeamAt) -> Floats:
    """Return a patch's light in a window. `kernel` gives a grid of heights, from its two axes."""
    rows, columns = (
        np.arange(to.start - of.stop + 1.0, to.stop - of.start)
        for to, of in zip(window, patch, strict=True)
    )
    views = np.lib.stride_tricks.sliding_window_view(kernel(rows, columns), model[patch].shape)
    return np.asarray(np.einsum("yxij,ij->yx", views, model[patch][::-1, ::-1].astype(float)))


def _peaks_at_edges(
    restored: Pixels, image: Region, seen: Region, level: float
) -> Iterator[tuple[int, int]]:
    """Yield the peaks above `level` near the image's edges, brightest first."""
    places = set[tuple[int, int]]()
    for axis, side in enumerate(image):
        for start in side.start, side.stop - _DEPTH:
            y, x = (slice(start, start + _DEPTH) if k == axis else image[k] for k in (0, 1))
            if _overlaps((y, x), seen):
                y, x = _overlap((y, x), seen)
                bright = np.argwhere(restored[y, x] > level) + np.array([y.start, x.start])
                places.update(map(tuple, bright.tolist()))
    peaks = [at for at in places if restored[at] == restored[_around(at, _APART, seen)].max()]
    yield from sorted(peaks, key=lambda at: (-restored[at], at))


def _around(peak: tuple[int, int], reach: int, bounds: Region) -> Region:
    y, x = (slice(at - reach, at + reach + 1) for at in peak)
    return _overlap((y, x), bounds)


def _overlap(one: Region, other: Region) -> Region:
    y, x = (
        slice(max(a.start, b.start), min(a.stop, b.stop)) for a, b in zip(one, other, strict=True)
    )
    return y, x
