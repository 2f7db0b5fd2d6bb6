"""What a restored image shows of its own faults, measured box by box. See docs/quality.md."""

import math
from collections.abc import Iterable
from typing import NamedTuple, Self

import numpy as np
import scipy
from numpy.typing import NDArray

NEGATIVE_SIGMAS = 6.0
"""Noise alone makes about two troughs this deep in an image of 65,536 pixels squared."""

_RING_BEAMS, _RING_SHARE = 6.0, 0.003
"""A trough so near a peak, and no deeper than this share of it, is in that source's ring. A point
that an ionosphere moves has such rings, while its flux and the rest of the image are right."""

_BRIGHT_SIGMAS = 20.0  # a fainter source's total flux is uncertain by over a tenth
_FEWEST_BRIGHT = 3
_MOST_KEPT = 64  # sources of one box

_Places = tuple[NDArray[np.intp], NDArray[np.intp]]  # y and x


class ImageChecks(NamedTuple):
    """The counts of one part of an image."""

    negative_peaks: int
    in_rings: int  # of those
    sources: int
    peaks_over_totals: list[float]  # of its brightest sources that stand alone

    @classmethod
    def of(
        cls,
        pixels: NDArray[np.float32],
        own: tuple[slice, slice],
        sources: NDArray[np.void],
        noise: float,
        beam_area: float,
    ) -> Self:
        """Measure one box.

        Args:
            pixels: Its restored image with any margin, [y, x] in Jy/beam.
            own: The part of those that belongs to the box.
            sources: Those that it lists, as rows of `SOURCE`.
            noise: The whole image's, in Jy/beam.
            beam_area: The product of the beam's two widths, in pixels.
        """
        is_bright = (np.abs(sources["peak"]) > _BRIGHT_SIGMAS * noise) & (sources["minor"] > 0)
        bright = sources[is_bright & (sources["island_sources"] == 1)]
        bright = bright[np.argsort(-np.abs(bright["peak"]))[:_MOST_KEPT]]
        ratios = beam_area / (bright["major"] * bright["minor"])
        troughs = _troughs(pixels, own, -NEGATIVE_SIGMAS * noise)
        in_rings = _count_in_rings(pixels, troughs, math.ceil(_RING_BEAMS * beam_area**0.5))
        return cls(len(troughs[0]), in_rings, len(sources), ratios.tolist())

    @classmethod
    def total(cls, parts: Iterable["ImageChecks"]) -> Self:
        negative, in_rings, sources, ratios = zip(*parts, strict=True)
        every = [each for some in ratios for each in some]
        return cls(sum(negative), sum(in_rings), sum(sources), every)

    @property
    def statistics(self) -> dict[str, float]:
        found = {"negative_peaks": float(self.negative_peaks), "sources": float(self.sources)}
        if self.in_rings:
            found["negative_peaks_in_rings"] = float(self.in_rings)
        if len(self.peaks_over_totals) >= _FEWEST_BRIGHT:
            found["peak_over_total"] = float(np.median(self.peaks_over_totals))
        return found


def _troughs(pixels: NDArray[np.float32], own: tuple[slice, slice], level: float) -> _Places:
    """Find the pixels in a part that are below a level, and no higher than any neighbour."""
    part = pixels[own]
    if not part.size or part.min() >= level:
        return np.zeros(0, np.intp), np.zeros(0, np.intp)
    y, x = (at + side.start for at, side in zip(np.nonzero(part < level), own, strict=True))
    for up, right in np.ndindex(3, 3):
        near = (y + up - 1).clip(0, len(pixels) - 1), (x + right - 1).clip(0, pixels.shape[1] - 1)
        is_lowest = pixels[y, x] <= pixels[near]
        y, x = y[is_lowest], x[is_lowest]
    return y, x


def _count_in_rings(pixels: NDArray[np.float32], troughs: _Places, reach: int) -> int:
    """Count the troughs that are shallow beside a peak within so many pixels."""
    if not len(troughs[0]):
        return 0
    peaks = scipy.ndimage.maximum_filter(pixels, 2 * reach + 1)[troughs]
    return int(np.count_nonzero(-pixels[troughs] < _RING_SHARE * peaks))
