"""Linear mosaics: where one image's pixels lie in another, and the weighted mean of pointings.

Pointing p has the apparent image I_p, the primary beam A_p and the noise s_p. The unbiased estimate
of the sky that has the least noise is (Cornwell, Holdaway and Uson 1993, A&A 271, 697)

    sky = sum of A_p I_p / s_p^2, over W        W = sum of A_p^2 / s_p^2

and its noise is 1 / sqrt(W). Each I_p is first smoothed to one restoring beam, and s_p is measured
at that beam. See docs/mosaics.md.
"""

import math
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from functools import partial

import numpy as np
import scipy
from numpy.typing import ArrayLike, NDArray

from skyfacet.data.directions import rotation_between, uvw_axes
from skyfacet.data.sky import SMALLEST_IMAGE, Beam, Direction, ImageGeometry
from skyfacet.science.common_beam import (
    smoothed_noise,
    smoothing_kernel,
    smoothing_width,
    transformed,
)
from skyfacet.science.deconvolution.minor_cycles import relative_slices
from skyfacet.science.noise_map import NoiseMap
from skyfacet.science.pixel_spectra import PixelSpectra
from skyfacet.science.primary_beam import BeamCorrection

Floats = NDArray[np.float64]
Pixels = NDArray[np.floating]
Mask = NDArray[np.bool_]
Region = tuple[slice, slice]
Reader = Callable[[slice, slice], Pixels]
"""A function that gives the region [y, x] of an image's square."""

_SPLINE_ORDER = 5  # a cubic loses too much of a peak: see journal/mosaics.md
_SPLINE_REACH = 16  # pixels, over which a quintic spline forgets an edge to 1e-6
_WIDEST_CELL_BEAM = 12  # pixels: cells of noise grow no further, which bounds a tile's margin
_OUTLINE = 33  # points along each side
_ROUNDING = 2e-7  # pixels


@dataclass(frozen=True)
class SkyGrid:
    """An image's pixels, in the orthographic projection about its centre."""

    geometry: ImageGeometry
    centre: Direction

    def places_in(self, other: "SkyGrid", y: ArrayLike, x: ArrayLike) -> Floats:
        """Return where pixels of this grid lie in another, as [(y, x), ...].

        A place beyond the other's horizon is NaN. One that only rounding keeps from a pixel's
        middle or edge is put there, so that no last digit decides which pixels are its neighbours.
        """
        own, to = self.geometry, other.geometry
        l, m = np.subtract(own.size / 2, x) * own.pixel, np.subtract(y, own.size / 2) * own.pixel
        n, turn = np.sqrt(1 - l**2 - m**2), rotation_between(self.centre, other.centre)
        east, north, towards = (a * l + b * m + c * n for a, b, c in turn)
        places = to.size / 2 + np.array([north, -east]) / to.pixel
        nearest = np.rint(2 * places) / 2
        np.copyto(places, nearest, where=np.abs(places - nearest) < _ROUNDING)
        places[:, towards <= 0] = np.nan
        return places

    def bounds_in(self, other: "SkyGrid") -> Floats:
        """Return the least and the greatest (y, x) in another grid of this one's window."""
        y, x = (np.linspace(each.start, each.stop - 1, _OUTLINE) for each in self.geometry.window)
        places = self.places_in(other, y[:, None], x)
        return np.array([places.min(axis=(1, 2)), places.max(axis=(1, 2))])

    def distortion_in(self, other: "SkyGrid") -> Floats:
        """Return the matrix that takes a step (north, east) from this centre to another grid.

        Away from that grid's centre, north is turned and the sky is foreshortened.
        """
        y, x = self.geometry.size / 2 + np.array([[1, 0, -1, 0], [0, -1, 0, 1]])
        ahead, behind = np.hsplit(self.places_in(other, y, x), 2)
        return (ahead - behind) * [[0.5], [-0.5]] * other.geometry.pixel / self.geometry.pixel

    def beam_from(self, other: "SkyGrid", beam: Beam) -> Beam:
        """Return the beam that appears as the given one in another grid."""
        return transformed(beam, np.linalg.inv(self.distortion_in(other)))


def middle_of(directions: Iterable[Direction]) -> Direction:
    x, y, z = np.sum([uvw_axes(each)[2] for each in directions], axis=0)
    return math.atan2(y, x) % math.tau, math.atan2(z, math.hypot(x, y))


def enclosing(grids: Sequence[SkyGrid], centre: Direction, pixel: float) -> ImageGeometry:
    """Return the smallest rectangle about `centre` that holds all these images."""
    trial = SkyGrid(ImageGeometry(SMALLEST_IMAGE, pixel), centre)
    offsets = np.array([each.bounds_in(trial) for each in grids]) - (SMALLEST_IMAGE - 1) / 2
    reaches = np.abs(offsets).max(axis=(0, 1))
    height, width = (max(2 * math.ceil(each), SMALLEST_IMAGE) for each in reaches)
    return ImageGeometry.rectangle(width, height, pixel)


@dataclass(frozen=True)
class PointingImages:
    """One pointing's images in Jy/beam, of which only the parts that a tile needs are read."""

    grid: SkyGrid
    image: Reader
    beam: Beam
    residual: Reader  # in which the noise is measured
    residual_beam: Beam
    indices: Reader | None  # the apparent spectral indices, or NaN
    correction: Callable[[], BeamCorrection]
    residual_gains: tuple[float, float] = (1.0, 1.0)
    """The factors of the smoothed residual that keep the height of a point with the PSF's shape:
    that which the image has already, and that for the mosaic's beam."""
    least_noise: float = 0.0  # at the residual's beam: see `noise_map.least_noise`
    spectra: PixelSpectra | None = None  # if they may be no power laws


class MosaicTile:
    """The sums over pointings for one region of a mosaic."""

    def __init__(self, grid: SkyGrid, region: Region) -> None:
        self._grid, self._pixels = grid, np.ogrid[region]
        self._sums, self._weights = np.zeros((2, *(each.stop - each.start for each in region)))

    def add(self, pointing: PointingImages, beam: Beam) -> None:
        """Add one pointing, at the mosaic's restoring `beam`."""
        geometry = pointing.grid.geometry
        beam = pointing.grid.beam_from(self._grid, beam)
        places = self._grid.places_in(pointing.grid, *self._pixels)
        # Smoothing dims the edge, for want of the sky beyond it.
        edge = round(smoothing_width(pointing.beam, beam) / geometry.pixel) - 1e-3
        first, last = np.transpose([(s.start + edge, s.stop - 1 - edge) for s in geometry.window])
        covered = ((places >= first[:, None, None]) & (places <= last[:, None, None])).all(axis=0)
        if not covered.any():
            return
        places = np.array([each[covered] for each in places])
        rows, columns = (slice(int(each.min()), int(each.max()) + 1) for each in places)
        region = _grown((rows, columns), _SPLINE_REACH, geometry)
        places -= [[region[0].start], [region[1].start]]

        sample = partial(
            scipy.ndimage.map_coordinates, coordinates=places, mode="mirror", output=float
        )
        power = sample(_usual_power(pointing, region), order=1)
        had, wanted = pointing.residual_gains
        noise = wanted * sample(_noise(pointing, region, beam), order=0)
        pixels, blank = _smoothed_image(pointing, region, beam)
        usable = (power > 0) & (noise > 0)
        if blank.any():
            usable &= sample(blank, order=1) == 0
        covered[covered] = usable
        power, noise = power[usable], noise[usable]
        if wanted != had:
            beams = pointing.residual_beam, beam
            pixels += (wanted - had) * _smoothed_region(pointing.residual, region, geometry, *beams)
        apparent = sample(pixels, coordinates=places[:, usable], order=_SPLINE_ORDER)
        self._sums[covered] += power * apparent / noise**2
        self._weights[covered] += (power / noise) ** 2

    def result(self) -> tuple[Floats, Floats]:
        """Return the sky in Jy/beam, which is NaN where nothing saw it, and its weight W."""
        return self._sums / np.where(self._weights > 0, self._weights, np.nan), self._weights


def _usual_power(pointing: PointingImages, region: Region) -> Pixels:
    """Return the primary beam for a source of the usual spectrum, or NaN where it is too faint."""
    unknown = np.full([each.stop - each.start for each in region], np.nan, np.float32)
    return pointing.correction().of_region(region[0].start, region[1].start, unknown)[0]


def _smoothed_image(pointing: PointingImages, region: Region, beam: Beam) -> tuple[Pixels, Mask]:
    """Return a region of `_behind_usual_beam` at a restoring beam, and which pixels are blank."""
    geometry = pointing.grid.geometry
    kernel = smoothing_kernel(pointing.beam, beam, geometry.pixel)
    wider = _grown(region, len(kernel) // 2, geometry)
    pixels, blank = _behind_usual_beam(pointing, *wider)
    inner = relative_slices(region, wider)
    return _convolved(pixels, kernel)[inner], blank[inner]


def _behind_usual_beam(pointing: PointingImages, y: slice, x: slice) -> tuple[Pixels, Mask]:
    """Read the image, with each source of a known spectrum scaled as if the usual beam had seen it.

    One smooth beam then serves for every pixel, and fluxes are those of the `pb` product. It also
    returns which pixels that product leaves blank on account of their spectra.
    """
    pixels = pointing.image(y, x)
    blank = np.zeros(pixels.shape, bool)
    if pointing.indices is None:
        return pixels, blank
    correction, usual = pointing.correction(), _usual_power(pointing, (y, x))
    own, true = correction.of_region(y.start, x.start, pointing.indices(y, x), pixels)
    ratios, (had, wanted) = np.nan_to_num(usual / own, nan=1.0), pointing.residual_gains
    pixels = pixels * ratios
    if wanted != had:  # what the mosaic adds of the residual has the same spectra
        pixels += (wanted - had) * (ratios - 1) * pointing.residual(y, x)
    if pointing.spectra:
        gain = wanted / had  # the spectra keep the noise by which they are judged
        lacked = correction.departures(y.start, x.start, true, pointing.spectra(y, x, 1 / gain))
        pixels, blank = pixels + np.nan_to_num(gain * usual * lacked), np.isnan(lacked)
    return pixels, blank


def _noise(pointing: PointingImages, region: Region, beam: Beam) -> Pixels:
    geometry = pointing.grid.geometry
    width = min(math.sqrt(beam.major * beam.minor) / geometry.pixel, _WIDEST_CELL_BEAM)
    least = pointing.least_noise * smoothed_noise(pointing.residual_beam, beam)
    noise = NoiseMap(geometry.window, region, geometry.size, width, least)
    y, x = noise.extent
    pixels = _smoothed_region(pointing.residual, (y, x), geometry, pointing.residual_beam, beam)
    is_comparable = pointing.residual_beam == pointing.beam  # unless a cube has been smoothed
    restored = np.abs(pointing.image(y, x) - pointing.residual(y, x)) if is_comparable else None
    noise.measure(y.start, x.start, pixels, restored)
    return noise.of_region(*region)


def _smoothed_region(
    read: Reader, region: Region, geometry: ImageGeometry, own: Beam, wanted: Beam
) -> Pixels:
    kernel = smoothing_kernel(own, wanted, geometry.pixel)
    wider = _grown(region, len(kernel) // 2, geometry)
    return _convolved(read(*wider), kernel)[relative_slices(region, wider)]


def _convolved(pixels: Pixels, kernel: Floats) -> Floats:
    """Convolve in double precision. In single, a bright source's rounding would change the noise
    that is measured beside it, and so the weights, and differently on each kind of processor.
    """
    reach = len(kernel) // 2
    sides = [scipy.fft.next_fast_len(side + 2 * reach, real=True) for side in pixels.shape]
    spectrum = scipy.fft.rfft2(kernel, sides)
    spectrum *= scipy.fft.rfft2(pixels.astype(float), sides)
    return scipy.fft.irfft2(spectrum, sides, overwrite_x=True)[reach:, reach:]


def _grown(region: Region, margin: int, geometry: ImageGeometry) -> Region:
    y, x = (
        slice(max(own.start - margin, window.start), min(own.stop + margin, window.stop))
        for own, window in zip(region, geometry.window, strict=True)
    )
    return y, x
