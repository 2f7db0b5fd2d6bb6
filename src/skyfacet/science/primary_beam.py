"""Primary beams, and the correction of an image and its spectral indices for one.

An image shows the apparent sky: each source's spectrum S(f), times the beam's power A(f) towards
it, averaged over the band by the imaging weights. Dividing by

    sum of weight A(f) S(f) / sum of weight S(f)

gives the same average of the true sky, with the same restoring beam. See docs/selfcal.md.
"""

import re
from collections.abc import Callable, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray
from scipy.interpolate import RectBivariateSpline, RegularGridInterpolator
from scipy.special import j1

from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry, Pointing
from skyfacet.errors import BadInputError
from skyfacet.science.deconvolution.spectral_index import spectral_indices

Floats = NDArray[np.float64]

PrimaryBeam = Callable[[Floats, Floats, float], Floats]
"""The power in Stokes I, 1 at the centre, towards (l, m) from the pointing at a frequency in Hz."""

FAINTEST_BEAM = 0.05
"""A corrected image is blank (NaN) where the beam's mean over the band is below this."""

USUAL_INDEX = -0.7
"""The spectral index that is assumed for a pixel which is too faint to have one measured."""

_INDEX_RANGE = -2.5, 1.5
_GRID = 257  # points across the image at which the beam is evaluated
_ROTATIONS = 8
_MEERKAT_MODELS = {"MKAT-AA-UHF-JIM-2020": (0.52e9, 1.1e9), "MKAT-AA-L-JIM-2020": (0.85e9, 1.72e9)}
_SMALLEST_DISH = 2  # wavelengths
_STATION_ARRAYS = re.compile("mwa|lofar|lwa|aartfaac|nenufar|paper|eda2|aavs|ska.*low|21cma", re.I)


def has_stations(pointing: Pointing, diameter: float) -> bool:
    """Return whether the telescope is an array of dipoles, by its name or its diameter in metres.

    Its beam is nothing like a dish's, and the diameter in its files is often only a placeholder.
    """
    too_small = diameter * pointing.frequency < _SMALLEST_DISH * SPEED_OF_LIGHT
    return too_small or bool(_STATION_ARRAYS.search(pointing.telescope))


@dataclass(frozen=True)
class AiryBeam:
    """The beam of an evenly lit round aperture, whose diameter is in metres."""

    diameter: float

    def __call__(self, l: Floats, m: Floats, frequency: float) -> Floats:
        x = np.pi * self.diameter * frequency / SPEED_OF_LIGHT * np.hypot(l, m) + 1e-9
        return (2 * j1(x) / x) ** 2


class MeerkatBeam:
    """katbeam's model of a MeerKAT dish, averaged over its turning on the sky."""

    def __init__(self, frequency: float) -> None:
        """Choose the receiver whose band has its middle nearest to `frequency`, in Hz."""
        from katbeam import JimBeam

        name = min(_MEERKAT_MODELS, key=lambda n: abs(np.mean(_MEERKAT_MODELS[n]) - frequency))
        low, high = _MEERKAT_MODELS[name]
        if not low <= frequency <= high:
            raise BadInputError(
                "MeerKAT's beam is known only for its UHF and L bands: use the beam airy:13.5m, "
                "or give a FITS cube."
            )
        self._name, self._model = name, JimBeam(name)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, MeerkatBeam) and self._name == other._name

    def __hash__(self) -> int:
        return hash(self._name)

    @staticmethod
    def suits(pointing: Pointing) -> bool:
        """Return whether an observation is MeerKAT's, in a band that katbeam describes."""
        known = any(low <= pointing.frequency <= high for low, high in _MEERKAT_MODELS.values())
        return known and "meerkat" in pointing.telescope.lower()

    def __call__(self, l: Floats, m: Floats, frequency: float) -> Floats:
        degrees = np.degrees(np.hypot(l, m))
        turned = (degrees * np.exp(2j * np.pi * k / _ROTATIONS) for k in range(_ROTATIONS))
        return np.mean([self._model.I(z.real, z.imag, frequency / 1e6) for z in turned], axis=0)


@dataclass(frozen=True)
class SampledBeam:
    """A beam that is given on a grid, at one or more frequencies. It is 0 beyond the grid.

    A plane serves for other frequencies by being shrunk in proportion, as a beam is.
    """

    powers: Floats  # [frequency, m, l]
    frequencies: Floats  # Hz, ascending
    ls: Floats  # radians east of the pointing, in either order
    ms: Floats  # radians north of it

    def __call__(self, l: Floats, m: Floats, frequency: float) -> Floats:
        place = np.interp(frequency, self.frequencies, np.arange(len(self.frequencies)))
        total = np.zeros(np.broadcast_shapes(l.shape, m.shape))
        for plane in {int(np.floor(place)), int(np.ceil(place))}:
            grid, scale = (self.ms, self.ls), frequency / self.frequencies[plane]
            at = RegularGridInterpolator(grid, self.powers[plane], "linear", False, 0.0)
            total += (1 - abs(place - plane)) * at((m * scale, l * scale))
        return total


class BeamCorrection:
    """The correction of one image for a primary beam."""

    def __init__(
        self,
        beam: PrimaryBeam,
        image: ImageGeometry,
        centre: Sequence[float],
        pointing: Sequence[float],
        frequencies: Floats,
        shares: Floats,
        reference: float,
    ) -> None:
        """
        Args:
            beam: The antennas' beam.
            image: The pixels.
            centre: The image's right ascension and declination, in radians.
            pointing: Those at which the antennas point.
            frequencies: [band], the mean of each of the image's sub-bands, in Hz.
            shares: [band], their shares of the imaging weights.
            reference: The frequency in Hz at which spectral indices are given.
        """
        self._frequencies, self._shares, self._reference = frequencies, shares, reference
        places = np.linspace(0, image.size - 1, min(_GRID, image.size))
        offsets = (places - image.size / 2) * image.pixel
        l, m = np.meshgrid(-offsets, offsets)
        turn = _sky_axes(*pointing) @ _sky_axes(*centre).T
        l, m, _ = np.tensordot(turn, [l, m, np.sqrt(1 - l**2 - m**2)], 1)
        powers = np.array([beam(l, m, each) for each in frequencies])
        weights = self._band_weights(np.array([USUAL_INDEX]))[:, 0]
        self._bands = [RectBivariateSpline(places, places, each) for each in powers]
        self._usual = RectBivariateSpline(places, places, np.tensordot(weights, powers, 1))

    def of_region(
        self, y: int, x: int, indices: NDArray[np.floating]
    ) -> tuple[NDArray[np.float32], NDArray[np.float32]]:
        """Return the beam that a region of the image is to be divided by, and its true indices.

        Args:
            y, x: The region's first pixel.
            indices: [y, x], its apparent spectral indices, or NaN where there are none.
        """
        height, width = indices.shape
        power = self._usual(y + np.arange(height), x + np.arange(width)).astype(np.float32)
        power[power < FAINTEST_BEAM] = np.nan
        true, known = np.full_like(power, np.nan), np.nonzero(np.isfinite(indices + power))
        power[known], true[known] = self.of_points(y + known[0], x + known[1], indices[known])
        return power, true

    def of_points(
        self, y: NDArray[np.number], x: NDArray[np.number], indices: NDArray[np.floating]
    ) -> tuple[Floats, Floats]:
        """Return the same as `of_region`, for single places. All arrays are [point]."""
        powers = np.array([band.ev(y, x) for band in self._bands]).clip(1e-6)
        true = np.full(len(y), np.nan)
        if len(powers) > 1 and len(y):
            # The beam's share of an index is what the same fit finds for a usual source behind it.
            ratios = self._frequencies[:, None] / self._reference
            arguments = self._frequencies, self._shares, self._reference, 0.0
            true = (
                indices - spectral_indices(powers * ratios**USUAL_INDEX, *arguments) + USUAL_INDEX
            )
        assumed = np.nan_to_num(true, nan=USUAL_INDEX).clip(*_INDEX_RANGE)
        power = (self._band_weights(assumed) * powers).sum(axis=0)
        blank = np.where(self._usual.ev(y, x) < FAINTEST_BEAM, np.nan, 1)
        return power * blank, true * blank

    def _band_weights(self, indices: Floats) -> Floats:
        """Return each sub-band's share of the flux of sources with these indices, [band, point]."""
        weights = self._shares[:, None] * (self._frequencies[:, None] / self._reference) ** indices
        return weights / weights.sum(axis=0)


def _sky_axes(right_ascension: float, declination: float) -> Floats:
    """Return the unit vectors east, north and towards a direction, as [axis, (x, y, z)]."""
    east = np.array([-np.sin(right_ascension), np.cos(right_ascension), 0])
    towards = np.cos(declination) * np.array([east[1], -east[0], 0]) + [0, 0, np.sin(declination)]
    return np.array([east, np.cross(towards, east), towards])
