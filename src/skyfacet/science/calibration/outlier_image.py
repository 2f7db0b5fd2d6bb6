"""Telling a source from the peaks of interference, in an image of the outliers.

A broadband burst adds up over its channels near the phase centre, and is smeared further out. So
that image's noise depends on the radius. See journal/bugs/interference-passes-for-sky.md.
"""

import numpy as np

from skyfacet.science.deconvolution.finishing import chance_peak
from skyfacet.science.deconvolution.minor_cycles import Pixels, Region, robust_deviation

_MIDDLE = 24  # pixels: the radius of the first ring. Each further one doubles the area within it.
_ONE_SIDED = 1.5
"""Interference has peaks of both signs. One that is this many times the highest of the other sign
is clear, even if its own sidelobes have raised the noise of its ring."""


def highest_clear_peak(pixels: Pixels, region: Region, size: int) -> float:
    """Return the height of the highest peak that chance does not explain at its radius, or 0.

    Args:
        pixels: [y, x], one region of the image.
        region: Where they lie in it.
        size: The whole image's side, in pixels.
    """
    y, x = ((np.arange(side.start, side.stop) - size // 2) / _MIDDLE for side in region)
    rings = np.empty(pixels.shape, np.uint8)
    for row, height in zip(rings, y, strict=True):
        row[:] = np.ceil(np.log2(np.maximum(x**2 + height**2, 1)))
    one_sided, highest = _ONE_SIDED * float(min(pixels.max(), -pixels.min())), 0.0
    for ring in range(rings.min(), rings.max() + 1):
        own = pixels[rings == ring]
        peak = float(np.abs(own).max())
        if peak > min(one_sided, chance_peak(robust_deviation(own), size**2)):
            highest = max(highest, peak)
    return highest
