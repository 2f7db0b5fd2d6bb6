"""Making the restored image and a list of sources, from a model and its residual."""

import math
from collections.abc import Iterator

import numpy as np
import scipy
from numpy.typing import NDArray

from skyfacet.data.sky import HALF_POWER, Beam
from skyfacet.science.deconvolution.joined import JoinedBoxImages, mix
from skyfacet.science.deconvolution.minor_cycles import MARGIN, BoxImages, Pixels, Region
from skyfacet.science.deconvolution.sources import SOURCE
from skyfacet.science.deconvolution.spectral_index import FAINTEST_INDEX, spectral_indices
from skyfacet.science.deconvolution.subpixel import FAINTEST

FAINTEST_SOURCE = 5.0
"""The least peak and flux of a listed source, in sigmas. A peak alone may be a neighbour's wing."""

_REACH = 3  # widths of the beam, where it is 1e-11


def beam_pixels(beam: Beam, pixel: float) -> NDArray[np.float64]:
    """Sample the restoring beam on pixels of `pixel` radians, with a peak of 1 in the middle."""
    reach = min(MARGIN, math.ceil(_REACH * beam.major / pixel))
    north, west = np.mgrid[-reach : reach + 1, -reach : reach + 1] * pixel
    along = north * math.cos(beam.angle) - west * math.sin(beam.angle)
    across = north * math.sin(beam.angle) + west * math.cos(beam.angle)
    return np.exp(-HALF_POWER * ((along / beam.major) ** 2 + (across / beam.minor) ** 2))


def restore(scene: BoxImages, beam: Beam, pixel: float) -> Pixels:
    """Return a box's restored image in Jy/beam: the residual plus the model convolved with the
    beam.
    """
    return _add_convolved(scene.residual.copy(), scene.model, beam_pixels(beam, pixel))


def restore_sub_band(scene: JoinedBoxImages, band: int, beam: Beam, pixel: float) -> Pixels:
    """Return one sub-band's restored image of a box, in Jy/beam."""
    model = mix(scene.spectra.in_bands[band], scene.terms)
    return _add_convolved(scene.residuals[band].copy(), model, beam_pixels(beam, pixel))


def index_map(
    scene: JoinedBoxImages, restored: Pixels, beam: Beam, pixel: float, noise: float
) -> Pixels:
    """Return a box's spectral indices at the model's reference frequency, or NaN where too faint.

    They are fitted to the sub-bands as restored with one beam, that of the whole band.
    """
    spectra, bright = scene.spectra, restored > FAINTEST_INDEX * noise
    out = np.full(restored.shape, np.nan, np.float32)
    if len(spectra.bands) > 1 and bright.any():
        kernel = beam_pixels(beam, pixel)
        terms = [_add_convolved(np.zeros_like(each), each, kernel)[bright] for each in scene.terms]
        brightness = scene.residuals[:, bright] + spectra.in_bands @ terms
        frequencies = np.array([band.frequency for band in spectra.bands])
        reference = spectra.terms.reference
        out[bright] = spectral_indices(brightness, frequencies, spectra.shares, reference, noise)
    return out


def _add_convolved(restored: Pixels, model: Pixels, kernel: NDArray[np.float64]) -> Pixels:
    reach = len(kernel) // 2
    for patch in _regions_with_components(model, reach):
        height, width = model[patch].shape
        shape = [scipy.fft.next_fast_len(side + 2 * reach) for side in (height, width)]
        spectrum = scipy.fft.rfft2(model[patch].astype(np.float64), shape)
        spectrum *= scipy.fft.rfft2(kernel, shape)
        restored[patch] += scipy.fft.irfft2(spectrum, shape)[reach:, reach:][:height, :width]
    return restored


def _regions_with_components(model: Pixels, reach: int) -> Iterator[Region]:
    """Yield disjoint regions that hold every pixel within `reach` of a model's components.

    Most of a model is empty.
    """

    def runs(pixels: Pixels) -> list[slice]:
        labels, _ = scipy.ndimage.label(
            scipy.ndimage.maximum_filter1d(pixels.any(axis=1), 2 * reach + 1)
        )
        return [run for (run,) in scipy.ndimage.find_objects(labels)]

    for rows in runs(model):
        yield from ((rows, columns) for columns in runs(model[rows].T))


def find_sources(
    scene: BoxImages, restored: Pixels, noise: float, indices: Pixels | None = None
) -> NDArray[np.void]:
    """Find the sources in a box, by joining components within about a beam of each other.

    A source belongs to the box whose core has its peak. Its flux is that of its components, and
    what cleaning has left at that peak. Its spectral index is that of `indices` there.
    """
    islands, _ = scipy.ndimage.label(
        scipy.ndimage.maximum_filter(scene.model_above_noise_mask, int(scene.beam / 2) * 2 + 1)
    )
    inner, corner = scene.box.inner, [side.start for side in scene.box.whole]
    found = []
    for label, region in enumerate(scipy.ndimage.find_objects(islands), start=1):
        own = islands[region] == label
        places = np.argwhere(own) + [side.start for side in region]
        components, heights = scene.model[region][own].astype(np.float64), restored[region][own]
        top = np.abs(heights).argmax()
        ours = all(
            side.start <= at < side.stop for side, at in zip(inner, places[top], strict=True)
        )
        flux = components.sum() + scene.residual[tuple(places[top])]
        if ours and min(abs(heights[top]), abs(flux)) > FAINTEST_SOURCE * noise:
            weights = _centroid_weights(components * np.sign(heights[top]), noise)
            weights[top] += 1e-30
            middle = np.average(places, axis=0, weights=weights)
            variance = np.average((places - middle) ** 2, axis=0, weights=weights).mean()
            width = math.sqrt(2 * HALF_POWER * max(variance, 0))
            index = np.nan if indices is None else indices[tuple(places[top])]
            found.append((*(middle + corner), flux, heights[top], width, index))
    return np.array(found, SOURCE)


def _centroid_weights(components: NDArray[np.float64], noise: float) -> NDArray[np.float64]:
    """Return the weights with which a source's components set its position.

    Negative components are mostly noise, and count only for a bright point between pixels.
    """
    placed = components.max() > FAINTEST * noise and 4 * components.sum() > np.abs(components).sum()
    return components.copy() if placed else np.maximum(components, 0)
