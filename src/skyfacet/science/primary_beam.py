"""Primary beams, and the correction of an image and its spectral indices for one.

An image shows the apparent sky: each source's spectrum S(f), times the beam's power A(f) towards
it, averaged over the band by the imaging weights. Dividing by

    sum of weight A(f) S(f) / sum of weight S(f)

gives the same average of the true sky, with the same restoring beam. S is taken to be a power law.
Where a polarised source's spectrum clearly departs from that, as by Faraday rotation, the departure
is divided by the beam in each sub-band, and its mean is added. See docs/beams.md.
"""

import re
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace

import numpy as np
import scipy
from numpy.typing import ArrayLike, NDArray

from skyfacet.data.sky import SPEED_OF_LIGHT, Direction, ImageGeometry, Pointing, separation
from skyfacet.data.spectra import (
    USUAL_INDEX,
    ImagedBand,
    IndexCurve,
    quadrature_of,
    weighted_bands,
)
from skyfacet.errors import BadInputError
from skyfacet.science.deconvolution.spectral_index import spectral_indices

Floats = NDArray[np.float64]

PrimaryBeam = Callable[[Floats, Floats, float], Floats]
"""The power in Stokes I, 1 at the centre, towards (l, m) from the pointing at a frequency in Hz.
It is NaN where it is not known."""

FAINTEST_BEAM = 0.05
"""A corrected image is blank (NaN) where the beam's mean over the band is below this."""

_INDEX_RANGE = -2.5, 1.5
_INDEX_ROUNDS = 4
_CLEAR_DEPARTURE = 6.0, 9.0  # sigmas, between which one from a power law comes to count in full
_FAINTEST_IN_BAND = 0.02  # a sub-band's beam is not known well enough to divide by less
_MOST_DOUBT = 3.0, 0.05  # sigmas, and of a pixel: it is blank if unseen sub-bands may hold more
_POINTS_AT_ONCE = 8192
_GIVEN_UP = 8.0  # the index, of either sign, at which fits stopped short up to 61a1122a
_GRID = 257  # points across the image at which the beam is evaluated
_ROTATIONS = 8
_MEERKAT_BANDS = {"UHF": (0.52e9, 1.1e9), "L": (0.85e9, 1.72e9)}
_MOSTLY = 0.85  # of a band must be a receiver's, since a few wide channels may overhang its ends
_EDGE = 1e-3  # of a pixel, by which rounding may put a point beyond a grid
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
        return (2 * scipy.special.j1(x) / x) ** 2


class MeerkatBeam:
    """katbeam's model of a MeerKAT dish, averaged over its turning on the sky."""

    def __init__(self, frequency: float, bandwidth: float = 0.0, receiver: str = "") -> None:
        """Take the middle and width of the data's band, in Hz, and L or UHF if it may be either."""
        from katbeam import JimBeam

        possible = self.receivers(frequency, bandwidth)
        if not possible:
            raise BadInputError(
                "MeerKAT's beam is known only for one of its UHF and L bands at a time: use the "
                "beam airy:13.5m, or give a FITS cube."
            )
        if receiver not in possible and (receiver or possible[1:]):
            choices = " or ".join(f"meerkat:{each}" for each in possible)
            raise BadInputError(f"Say which receiver observed this band: give the beam {choices}.")
        self.receiver = receiver or possible[0]
        self._model = JimBeam(f"MKAT-AA-{self.receiver}-JIM-2020")

    @staticmethod
    def receivers(frequency: float, bandwidth: float) -> list[str]:
        """Return the receivers that may have observed a band. They overlap from 856 to 1088 MHz."""
        width = max(abs(bandwidth), 1.0)
        low, high = frequency - width / 2, frequency + width / 2
        outside = {
            name: (max(first - low, 0) + max(high - last, 0)) / width
            for name, (first, last) in _MEERKAT_BANDS.items()
        }
        least = min(*outside.values(), 1 - _MOSTLY)
        return [name for name, share in outside.items() if share <= least]

    @staticmethod
    def suits(pointing: Pointing) -> bool:
        """Return whether an observation is MeerKAT's, in a band that katbeam describes."""
        known = any(low <= pointing.frequency <= high for low, high in _MEERKAT_BANDS.values())
        return known and "meerkat" in pointing.telescope.lower()

    def __call__(self, l: Floats, m: Floats, frequency: float) -> Floats:
        degrees = np.degrees(np.hypot(l, m))
        turned = (degrees * np.exp(2j * np.pi * k / _ROTATIONS) for k in range(_ROTATIONS))
        return np.mean([self._model.I(z.real, z.imag, frequency / 1e6) for z in turned], axis=0)


def beam_called(name: str) -> PrimaryBeam:
    """Return the beam that has a full name, such as `airy:13.5m` or `meerkat:L`. `none` is flat."""
    kind, _, detail = name.partition(":")
    if kind == "meerkat":
        return MeerkatBeam(sum(_MEERKAT_BANDS[detail]) / 2, receiver=detail)
    return AiryBeam(0.0 if kind == "none" else float(detail.removesuffix("m")))


@dataclass(frozen=True)
class SampledBeam:
    """A beam that is given on a grid, at one or more frequencies. It is unknown beyond the grid.

    A plane serves for other frequencies by being shrunk in proportion, as a beam is.
    """

    powers: Floats  # [frequency, m, l]
    frequencies: Floats  # Hz, ascending
    ls: Floats  # radians east of the pointing, in either order
    ms: Floats  # radians north of it
    reference: Direction | None = None  # where l = m = 0 lies on the sky, if the grid says
    turn: Floats | None = (
        None  # from the pointing's `sky_axes` to those, if `ls` and `ms` are there
    )

    def __call__(self, l: Floats, m: Floats, frequency: float) -> Floats:
        place = np.interp(frequency, self.frequencies, np.arange(len(self.frequencies)))
        total, shares = np.zeros((2, *np.broadcast_shapes(l.shape, m.shape)))
        for plane in {int(np.floor(place)), int(np.ceil(place))}:
            scale = frequency / self.frequencies[plane]
            at = scipy.interpolate.RegularGridInterpolator(
                (self.ms, self.ls), self.powers[plane], "linear", False
            )
            east, north = l * scale, m * scale
            if self.turn is not None:
                towards = np.sqrt(np.maximum(1 - east**2 - north**2, 0))
                east, north, _ = (a * east + b * north + c * towards for a, b, c in self.turn)
            power = at((_onto(self.ms, north), _onto(self.ls, east)))
            share = (1 - abs(place - plane)) * np.isfinite(power)  # the other plane may reach
            total, shares = total + share * np.nan_to_num(power), shares + share
        return np.divide(total, shares, out=np.full_like(total, np.nan), where=shares > 0)

    def about(self, pointing: Direction, centres: Sequence[Direction]) -> "SampledBeam":
        """Return the beam as one that is asked for offsets from the pointing.

        It already is, unless it is an imager's picture of a field that is centred elsewhere. Its
        peak is then nearer to where its coordinates put the pointing than to its reference pixel.
        A picture around one of the `centres`, of the data or the image, need not hold the pointing.
        """
        planes = [each for each in self.powers if (each > 0).any()]  # a flagged channel's is blank
        if not self.reference or not planes:
            return self
        row, column = np.unravel_index(np.nanargmax(planes[-1]), planes[-1].shape)
        peak = complex(self.ls[column], self.ms[row])
        step = max(abs(each[1] - each[0]) for each in (self.ls, self.ms))
        turn = sky_axes(*self.reference) @ sky_axes(*pointing).T
        l, m, n = turn[:, 2]
        is_field = min(separation(self.reference, each) for each in centres) <= step
        if (n > 0 and abs(peak - complex(l, m)) < abs(peak)) or (
            is_field and abs(peak) > 1.5 * step
        ):
            return replace(self, turn=turn)
        return self


def _onto(axis: Floats, values: Floats) -> Floats:
    """Move onto the ends of an axis the values that only rounding has put beyond them."""
    near = np.clip(values, axis.min(), axis.max())
    return np.where(np.abs(near - values) < _EDGE * abs(axis[1] - axis[0]), near, values)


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
        bands: Sequence[int] | None = None,
        noise: float = 0.0,
        curve: IndexCurve = "beam",
    ) -> None:
        """
        Args:
            beam: The antennas' beam.
            image: The pixels.
            centre: The image's right ascension and declination, in radians.
            pointing: Those at which the antennas point.
            frequencies: [point], in Hz, which stand for the image's band.
            shares: [point], their shares of the imaging weights.
            reference: The frequency in Hz at which spectral indices are given.
            bands: [point], the sub-band that each stands for. By default each is one by itself.
            noise: That with which the image's spectral indices were fitted, in Jy/beam.
            curve: Likewise.
        """
        self._noise, self._curve = noise, curve
        self._frequencies, self._shares, self._reference = frequencies, shares, reference
        numbers = np.arange(len(shares)) if bands is None else np.asarray(bands)
        self._in_bands = (np.unique(numbers)[:, None] == numbers) * shares  # [band, point]
        places = np.linspace(0, image.size - 1, min(_GRID, image.size))
        offsets = (places - image.size / 2) * image.pixel
        l, m = np.meshgrid(-offsets, offsets)
        turn = sky_axes(*pointing) @ sky_axes(*centre).T
        l, m, _ = np.tensordot(turn, [l, m, np.sqrt(1 - l**2 - m**2)], 1)
        powers = np.array([beam(l, m, each) for each in frequencies])
        unknown = ~np.isfinite(powers).all(axis=0)
        self._unknown, self._step = unknown.astype(np.float32), places[1]
        if unknown.any():  # a spline needs values everywhere, but what it makes of these is blank
            nearest = scipy.ndimage.distance_transform_edt(
                unknown, return_distances=False, return_indices=True
            )
            powers = np.zeros_like(powers) if unknown.all() else powers[:, *nearest]
        weights = self._band_weights(np.array([USUAL_INDEX]))[:, 0]
        self._bands = [
            scipy.interpolate.RectBivariateSpline(places, places, each) for each in powers
        ]
        self._usual = scipy.interpolate.RectBivariateSpline(
            places, places, np.tensordot(weights, powers, 1)
        )

    @classmethod
    def of_image(
        cls,
        beam: PrimaryBeam,
        image: ImageGeometry,
        where: Pointing,
        aim: Direction,
        bands: Sequence[ImagedBand],
        by_sub_band: bool,
        noise: float,
        curve: IndexCurve,
    ) -> "BeamCorrection":
        """Return the correction of a stored image, whose weights are spread over these `bands`.

        They are its sub-bands if `by_sub_band`, and else the pieces of its only one.
        """
        bands = weighted_bands(bands, where)
        counts = [len(band.quadrature()[0]) for band in bands]
        return cls(
            beam,
            image,
            where.direction,
            aim,
            *quadrature_of(bands),
            where.frequency,
            np.repeat(range(len(bands)), counts).tolist() if by_sub_band else [0] * sum(counts),
            noise,
            curve,
        )

    def of_region(
        self, y: int, x: int, indices: NDArray[np.floating], pixels: ArrayLike = np.inf
    ) -> tuple[NDArray[np.float32], NDArray[np.float32]]:
        """Return the beam that a region of the image is to be divided by, and its true indices.

        Args:
            y, x: The region's first pixel.
            indices: [y, x], its apparent spectral indices, or NaN where there are none.
            pixels: [y, x], its apparent brightness in Jy/beam.
        """
        height, width = indices.shape
        power = self._usual(y + np.arange(height), x + np.arange(width)).astype(np.float32)
        power[power < FAINTEST_BEAM] = np.nan
        if self._unknown.any():
            power[self._is_unknown(*np.mgrid[y : y + height, x : x + width])] = np.nan
        true, known = np.full_like(power, np.nan), np.nonzero(np.isfinite(indices + power))
        seen = indices[known], np.broadcast_to(pixels, indices.shape)[known]
        power[known], true[known] = self.of_points(y + known[0], x + known[1], *seen)
        return power, true

    def of_points(
        self,
        y: NDArray[np.number],
        x: NDArray[np.number],
        indices: NDArray[np.floating],
        pixels: ArrayLike = np.inf,
    ) -> tuple[Floats, Floats]:
        """Return the same as `of_region`, for single places. All arrays are [point]."""
        powers = self._powers(y, x)
        true = np.full(len(y), np.nan)
        if len(self._in_bands) > 1 and len(y):
            known = np.isfinite(indices) & (np.abs(indices) != _GIVEN_UP)
            faintness = self._noise / np.broadcast_to(pixels, known.shape)[known]
            true[known] = self._true_indices(powers[:, known], indices[known], faintness)
        power = (self._band_weights(true) * powers).sum(axis=0)
        blank = np.where((self._usual.ev(y, x) < FAINTEST_BEAM) | self._is_unknown(y, x), np.nan, 1)
        return power * blank, true * blank

    def departures(
        self, y: int, x: int, indices: NDArray[np.floating], spectra: NDArray[np.floating]
    ) -> NDArray[np.float32]:
        """Return what a region still lacks in Jy/beam, once it has been divided by `of_region`.

        That is 0 where a power law describes a pixel. It is NaN where none does, and the beam has
        hidden too much of the band.

        Args:
            y, x: The region's first pixel.
            indices: [y, x], the true ones that `of_region` gives.
            spectra: [sub-band, y, x], its apparent brightness, all with one restoring beam.
        """
        shares, out = np.float32(self._in_bands.sum(axis=1)), np.zeros(indices.shape, np.float32)
        squares = np.einsum("b,byx,byx->yx", shares, spectra, spectra)
        bright = np.flatnonzero(squares > self._mean_square(_CLEAR_DEPARTURE[0]))
        for start in range(0, len(bright), _POINTS_AT_ONCE):
            rows, columns = np.unravel_index(bright[start : start + _POINTS_AT_ONCE], out.shape)
            own = (each[..., rows, columns].astype(float) for each in (indices, spectra))
            out[rows, columns] = self._departures(self._powers(y + rows, x + columns), *own)
        return out

    def _departures(self, powers: Floats, indices: Floats, spectra: Floats) -> Floats:
        """Do the same behind [frequency, point] powers, for spectra as [sub-band, point]."""
        shares, hertz = self._in_bands.sum(axis=1), self._frequencies[:, None]
        means = self._in_bands / shares[:, None]
        law = (means > 0) @ (self._band_weights(indices) * powers) / shares[:, None]
        beams, power = means @ powers, shares @ law
        fluxes = shares @ spectra / power
        apparent = spectra - fluxes * law
        true = apparent / beams.clip(_FAINTEST_IN_BAND)
        seen_at = means @ (powers * hertz) / beams  # the beam favours one end of each sub-band
        slopes = np.gradient(true, axis=0) / np.gradient(seen_at, axis=0)
        lacked = shares @ (true + slopes * (means @ hertz - seen_at))
        squares = shares @ apparent**2
        clarity = np.interp(squares, [*map(self._mean_square, _CLEAR_DEPARTURE)], [0, 1])
        unseen = shares @ (1 - beams / _FAINTEST_IN_BAND).clip(0)
        doubt = clarity * unseen * np.abs(true).max(axis=0)
        sigmas, share = _MOST_DOUBT
        allowed = np.maximum(sigmas * self._noise / power, share * np.abs(fluxes + lacked))
        return np.where(doubt > allowed, np.nan, clarity * lacked)

    def _mean_square(self, sigmas: float) -> float:
        """Return that of a spectrum which stands so far above the sub-bands' noise."""
        return (len(self._in_bands) + sigmas**2) * self._noise**2

    def _powers(self, y: NDArray[np.number], x: NDArray[np.number]) -> Floats:
        return np.array([band.ev(y, x) for band in self._bands]).clip(1e-6)

    def _true_indices(
        self, powers: Floats, seen: NDArray[np.floating], faintness: Floats
    ) -> Floats:
        """Find the power laws for which, behind [frequency, point] powers, the fit gives `seen`.

        Each is tried with its pixel's noise over its brightness, since the fit follows less of a
        faint source's curvature.
        """
        shares, true = self._in_bands.sum(axis=1), np.full(len(seen), USUAL_INDEX)
        means = self._in_bands / shares[:, None]
        for _ in range(_INDEX_ROUNDS):
            tried = true.clip(*_INDEX_RANGE)
            apparent = means @ (powers * (self._frequencies[:, None] / self._reference) ** tried)
            noise = faintness * (shares @ apparent)
            arguments = means @ self._frequencies, shares, self._reference, noise, self._curve
            true = tried + seen - spectral_indices(apparent, *arguments)
        return true

    def _is_unknown(self, y: NDArray[np.number], x: NDArray[np.number]) -> NDArray[np.bool_]:
        """Return whether each place is next to a point at which the beam is not known."""
        places = y / self._step, x / self._step
        return scipy.ndimage.map_coordinates(self._unknown, places, order=1, mode="nearest") > 0

    def _band_weights(self, indices: Floats) -> Floats:
        """Return each frequency's share of the flux of sources, as [frequency, source]."""
        indices = np.nan_to_num(indices, nan=USUAL_INDEX).clip(*_INDEX_RANGE)
        weights = self._shares[:, None] * (self._frequencies[:, None] / self._reference) ** indices
        return weights / weights.sum(axis=0)


def sky_axes(right_ascension: float, declination: float) -> Floats:
    """Return the unit vectors east, north and towards a direction, as [axis, (x, y, z)]."""
    east = np.array([-np.sin(right_ascension), np.cos(right_ascension), 0])
    towards = np.cos(declination) * np.array([east[1], -east[0], 0]) + [0, 0, np.sin(declination)]
    return np.array([east, np.cross(towards, east), towards])
