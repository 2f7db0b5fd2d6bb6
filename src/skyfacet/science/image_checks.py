"""What a restored image shows of its own faults, measured box by box. See docs/quality.md."""

from collections.abc import Iterable
from typing import NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

NEGATIVE_SIGMAS = 6.0
"""Noise alone makes about two troughs this deep in an image of 65,536 pixels squared."""

_BRIGHT_SIGMAS = 20.0  # a fainter source's total flux is uncertain by over a tenth
_FEWEST_BRIGHT = 3
_MOST_KEPT = 64  # sources of one box


class ImageChecks(NamedTuple):
    """The counts of one part of an image."""

    negative_peaks: int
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
        return cls(_troughs(pixels, own, -NEGATIVE_SIGMAS * noise), len(sources), ratios.tolist())

    @classmethod
    def total(cls, parts: Iterable["ImageChecks"]) -> Self:
        negative, sources, ratios = zip(*parts, strict=True)
        return cls(sum(negative), sum(sources), [each for some in ratios for each in some])

    @property
    def statistics(self) -> dict[str, float]:
        found = {"negative_peaks": float(self.negative_peaks), "sources": float(self.sources)}
        if len(self.peaks_over_totals) >= _FEWEST_BRIGHT:
            found["peak_over_total"] = float(np.median(self.peaks_over_totals))
        return found


def _troughs(pixels: NDArray[np.float32], own: tuple[slice, slice], level: float) -> int:
    """Count the pixels in a part that are below a level, and no higher than any neighbour."""
    part = pixels[own]
    if not part.size or part.min() >= level:
        return 0
    y, x = (at + side.start for at, side in zip(np.nonzero(part < level), own, strict=True))
    for up, right in np.ndindex(3, 3):
        near = (y + up - 1).clip(0, len(pixels) - 1), (x + right - 1).clip(0, pixels.shape[1] - 1)
        is_lowest = pixels[y, x] <= pixels[near]
        y, x = y[is_lowest], x[is_lowest]
    return len(y)
