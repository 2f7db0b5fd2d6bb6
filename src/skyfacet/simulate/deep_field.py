"""A sky as a real telescope sees it: spectra, a primary beam and an ionosphere.

It shares no assumption with self-calibration. Sources lie anywhere between pixels, their spectra
are curved power laws, and the ionosphere is one continuous screen.
"""

import math

import numpy as np
import scipy
from numpy.typing import NDArray

from skyfacet.data.chunks import Sampling
from skyfacet.data.sky import HALF_POWER, SPEED_OF_LIGHT, ImageGeometry
from skyfacet.simulate import scenes
from skyfacet.simulate.arrays import EARTH_ROTATION, LATITUDE, Tracks
from skyfacet.simulate.ionosphere import PhaseScreen
from skyfacet.simulate.presets import Preset
from skyfacet.simulate.skies import SOURCE

FIELD_SOURCE = np.dtype(
    [
        *SOURCE.descr,  # the flux is the true one at the middle of the band, before any beam
        ("index", "f8"),  # flux goes as x^(index + curvature ln x), for x = frequency / middle
        ("curvature", "f8"),
    ]
)

_FAINTEST = 2.0  # times the thermal noise
_COUNTS_SLOPE = 0.9  # the number of sources above a flux S goes as S to minus this power
_BRIGHT_STEP = 0.45  # each of the bright sources has this share of the flux of the one before
_POPULATION_REACH = 1.25  # half-widths of the image, where there is a beam to dim the sources
_BEAM_AREA = 8 * math.pi  # pixels: about that of a restoring beam, for choosing brightnesses
_AIRY_WIDTH = 1.029  # the full width at half power, in wavelengths over the diameter

_TILE_CHANNELS = 64
_TILE_TERMS = 2**16  # samples x sources, which stay in the processor's cache
_ROWS_AT_ONCE = 256


class DeepField:
    """Sources with spectra, seen through each antenna's beam and through an ionosphere.

    Attributes:
        sources: `FIELD_SOURCE` records, of which some lie outside the image.
    """

    def __init__(
        self,
        preset: Preset,
        image: ImageGeometry,
        tracks: Tracks,
        frequencies: NDArray[np.float64],
        transit: float,
        rng: np.random.Generator,
    ) -> None:
        self._preset, self._image, self._transit = preset, image, transit
        source_rng, screen_rng, pointing_rng = rng.spawn(3)
        thermal = (preset.noise or 1.0) / math.sqrt(tracks.rows * len(frequencies))
        self.sources, by_apparent_flux = self._draw_sources(thermal, source_rng)
        seen = self.spectra(frequencies[:: 1 + len(frequencies) // 64]).mean(axis=0)
        self.sources["flux"] *= np.where(by_apparent_flux, self.sources["flux"] / seen, 1)
        self._screen = PhaseScreen(preset, image, tracks, self._directions[:2].T, screen_rng)
        self._pointing = pointing_rng.standard_normal((3, preset.antennas, 2))

    def spectra(self, frequencies: NDArray[np.float64], beam: bool = True) -> NDArray[np.float64]:
        """Return each source's flux in Jy, as [frequency, source], dimmed by the mean beam."""
        sources, logs = self.sources, np.log(frequencies / self._preset.frequency)[:, None]
        fluxes = sources["flux"] * np.exp(logs * (sources["index"] + logs * sources["curvature"]))
        if not (beam and self._preset.dish):
            return fluxes
        radii = np.hypot(*self._directions[:2])
        x = np.pi * self._preset.dish / SPEED_OF_LIGHT * np.outer(frequencies, radii) + 1e-9
        return fluxes * (2 * scipy.special.j1(x) / x) ** 2

    def at_pixel_centres(self, frequencies: NDArray[np.float64]) -> NDArray[np.void]:
        """Return `SOURCE` records of the band's mean apparent sky, with points on whole pixels."""
        flat = np.zeros(len(self.sources), SOURCE)
        for name in SOURCE.names or ():
            flat[name] = self.sources[name]
        flat["flux"] = self.spectra(frequencies[:: 1 + len(frequencies) // 256]).mean(axis=0)
        for axis in "yx":
            flat[axis] = np.where(flat["major"], flat[axis], np.rint(flat[axis]))
        corners = np.minimum(flat["y"], flat["x"]), np.maximum(flat["y"], flat["x"])
        return flat[(corners[0] >= 0) & (corners[1] < self._image.size)]

    def visibilities(self, sampling: Sampling) -> NDArray[np.complex64]:
        """Sum all the sources directly, for a narrow block of channels, as [row, channel].

        A term is S(f) exp(-q f^2) exp(2 pi i (delay f + dispersion / f)). Its phase at the middle
        of the block is found in double precision, and the rest in single.
        """
        frequencies = sampling.frequencies
        middle, out = frequencies.mean(), np.zeros(sampling.shape, np.complex64)
        if not len(self.sources):
            return out
        ratios = frequencies / middle
        basis = 2 * np.pi * np.column_stack([np.ones_like(ratios), ratios - 1, 1 / ratios - 1])
        basis, squares = basis.astype(np.float32), (ratios**2).astype(np.float32)
        spectra = self.spectra(frequencies).astype(np.float32)[:, :, None]
        for first in range(0, len(out), _ROWS_AT_ONCE):
            rows = slice(first, first + _ROWS_AT_ONCE)
            part = sampling.take(rows)
            delays = part.uvw @ self._directions * (middle / SPEED_OF_LIGHT)
            dispersions = self._screen.turns(part, self._transit) * self._preset.frequency / middle
            turns = delays + dispersions
            phases = np.stack([turns - np.rint(turns), delays, dispersions], dtype=np.float32)
            _sum_terms(out[rows], basis, phases, squares, self._exponents(part, middle), spectra)
        return out

    @property
    def _directions(self) -> NDArray[np.float64]:
        """Each source's (l, m, n - 1), as [3, source]."""
        half, pixel = self._image.size / 2, self._image.pixel
        l, m = (half - self.sources["x"]) * pixel, (self.sources["y"] - half) * pixel
        return np.stack([l, m, np.sqrt(1 - l**2 - m**2) - 1])

    def _exponents(self, sampling: Sampling, frequency: float) -> NDArray[np.float32]:
        """Return the logarithm of what dims the last few sources at this frequency, as [row, few].

        A Gaussian's envelope, a beam's ellipticity and a pointing error all go as exp(-q f^2).
        """
        preset, sources, directions = self._preset, self.sources, self._directions
        varies = preset.dish and (preset.beam_ellipticity or preset.pointing_error)
        first = 0 if varies else len(sources) - np.count_nonzero(sources["major"])
        sources, (l, m, n) = sources[first:], directions[:, first:]
        exponents = np.zeros((len(sampling.uvw), len(sources)))
        for width, turn in (("major", 0), ("minor", np.pi / 2)):
            dl, dm = -np.cos(sources["angle"] + turn), np.sin(sources["angle"] + turn)
            axis = np.stack([dl, dm, -(l * dl + m * dm) / (1 + n)]) * sources[width]
            turns = sampling.uvw @ (axis * self._image.pixel * frequency / SPEED_OF_LIGHT)
            exponents -= 2 * (np.pi * turns) ** 2
        if varies:
            beam = _AIRY_WIDTH * SPEED_OF_LIGHT / frequency / preset.dish
            exponents += self._beam_changes(sampling, (l + 1j * m) / beam, frequency)
        return np.maximum(exponents, -40).astype(np.float32)

    def _beam_changes(
        self, sampling: Sampling, offsets: NDArray[np.complex128], frequency: float
    ) -> NDArray[np.float64]:
        """Return the logarithm of each row's beam over the mean beam, as [row, source].

        The beam is taken as a Gaussian for this. `offsets` are l + im in widths of the beam.
        """
        assert sampling.times is not None and sampling.antennas is not None
        preset, hours = self._preset, EARTH_ROTATION * (sampling.times - self._transit)
        sine, cosine = (f(math.radians(preset.declination)) for f in (math.sin, math.cos))
        parallactic = np.arctan2(np.sin(hours), math.tan(LATITUDE) * cosine - sine * np.cos(hours))
        squeeze = np.outer(np.exp(2j * parallactic), offsets**2).real * preset.beam_ellipticity
        heights, rates, starts = self._pointing[:, sampling.antennas]
        errors = (heights * np.sin(20 * rates * hours[:, None, None] + 9 * starts)).sum(axis=1)
        errors = errors @ [1, 1j] * preset.pointing_error * frequency / preset.frequency
        return HALF_POWER * (np.outer(errors.conj(), offsets).real - squeeze)

    def _draw_sources(
        self, thermal: float, rng: np.random.Generator
    ) -> tuple[NDArray[np.void], NDArray[np.bool_]]:
        """Draw the sources, points first, and mark those whose flux is meant after the beam."""
        preset, half = self._preset, self._image.size / 2
        brightest = preset.dynamic_range * thermal
        reach = _POPULATION_REACH if preset.dish else 0.97

        def scattered(count: int, reach: float) -> NDArray[np.complex128]:
            return (half * rng.uniform(-reach, reach, 2 * count)).view(np.complex128)

        def population(count: int, faintest: float) -> NDArray[np.float64]:
            fluxes = faintest * thermal * (1 + rng.pareto(_COUNTS_SLOPE, count))
            return np.minimum(fluxes, max(brightest / 30, min(brightest, 30 * thermal)))

        points = _records(scattered(preset.sources, reach), population(preset.sources, _FAINTEST))

        # Every other bright source lies about the beam's half-power circle.
        width = _AIRY_WIDTH * SPEED_OF_LIGHT / preset.frequency / (preset.dish or 1e-9)
        half_power, order = min(width / 2 / self._image.pixel, 0.7 * half), np.arange(preset.bright)
        radii = np.where(order % 2, 1.0, 0.5) * rng.uniform(0.7, 1.2, preset.bright) * half_power
        places = radii * np.exp(2j * np.pi * rng.random(preset.bright))
        fluxes = brightest * _BRIGHT_STEP**order * (0.05 if preset.sky == "radio galaxy" else 1)
        bright = _records(places, fluxes)

        bearings = np.exp(2j * np.pi * rng.random(preset.outside))
        edges = half / np.maximum(np.abs(bearings.real), np.abs(bearings.imag))
        radii = rng.uniform(1.05 * edges, 2 * half)
        fluxes = 0.05 * brightest * _BRIGHT_STEP ** np.arange(preset.outside)
        outside = _records(radii * bearings, fluxes)

        count = preset.extended
        extended = _records(
            scattered(count, 0.9), population(count, 10 * _FAINTEST), rng.uniform(0.5, 3, count)
        )
        widths = rng.uniform(6, 16, preset.diffuse)
        peaks = rng.uniform(8, 30, preset.diffuse) * thermal
        fluxes = peaks * 2 * np.pi * widths**2 / _BEAM_AREA
        diffuse = _records(scattered(preset.diffuse, 0.45), fluxes, widths)

        groups = [points, bright, outside, extended, diffuse]
        for group in groups:
            group["y"] += half
            group["x"] += half
            group["minor"] = group["major"] * rng.uniform(0.5, 1, len(group))
            group["angle"] = rng.uniform(0, np.pi, len(group))
            group["index"] = rng.normal(-0.7, 0.35, len(group))
        if preset.sky == "radio galaxy":
            groups.append(_radio_galaxy(self._image.size, brightest, rng))
        sources = np.concatenate(groups)
        sources["curvature"] = rng.normal(-0.1, 0.15, len(sources))
        sources["index"] *= preset.spectra
        sources["curvature"] *= preset.spectra
        marks = [np.full(len(g), g is not points and g is not extended) for g in groups]
        return sources, np.concatenate(marks)


def _sum_terms(
    out: NDArray[np.complex64],
    basis: NDArray[np.float32],
    phases: NDArray[np.float32],
    squares: NDArray[np.float32],
    exponents: NDArray[np.float32],
    spectra: NDArray[np.float32],
) -> None:
    """Set out[r, c] to the sum over s of spectra[c, s] exp(squares[c] exponents[r, s] + i angle).

    The angle is basis[c] . phases[:, r, s]. `exponents` are those of the last few sources.
    """
    count, few = phases.shape[2], exponents.shape[1]
    step = max(1, _TILE_TERMS // (count * min(len(basis), _TILE_CHANNELS)))
    for start in range(0, len(basis), _TILE_CHANNELS):
        channels = slice(start, start + _TILE_CHANNELS)
        for first in range(0, len(out), step):
            rows = slice(first, first + step)
            angles = basis[channels] @ phases[:, rows].reshape(3, -1)
            angles = angles.reshape(len(angles), -1, count)
            envelopes = np.exp(squares[channels, None, None] * exponents[rows])
            for part, function in ((out.real, np.cos), (out.imag, np.sin)):
                terms = function(angles)
                terms[:, :, count - few :] *= envelopes
                part[rows, channels] = (terms @ spectra[channels])[:, :, 0].T


def _records(
    offsets: NDArray[np.complex128], fluxes: NDArray[np.float64], widths: object = 0.0
) -> NDArray[np.void]:
    """Build `FIELD_SOURCE` records at offsets x + iy from the centre, in pixels."""
    records = np.zeros(len(offsets), FIELD_SOURCE)
    records["y"], records["x"], records["flux"] = offsets.imag, offsets.real, fluxes
    records["major"] = widths
    return records


def _radio_galaxy(size: int, brightest: float, rng: np.random.Generator) -> NDArray[np.void]:
    """Draw a galaxy whose lobes, which hold most of the field's flux, steepen towards the core."""
    shape = scenes.radio_galaxy(size, rng)
    records = np.zeros(len(shape), FIELD_SOURCE)
    for name in SOURCE.names or ():
        records[name] = shape[name]
    records["flux"] *= brightest / 3
    distances = np.hypot(shape["y"] - shape["y"][0], shape["x"] - shape["x"][0])
    records["index"] = np.where(distances, -1.3 + 0.7 * distances / distances.max(), 0.0)
    return records
