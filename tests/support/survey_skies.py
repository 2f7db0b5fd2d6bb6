"""A seeded sky that seven unequal pointings see, and the errors of a mosaic of it.

Places come from astropy, visibilities from direct sums, and the best possible noise from the
visibilities' own. A pointing sees nothing beyond its image, which holds its beam's main lobe.
"""

import math
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from astropy import units
from astropy.coordinates import SkyCoord
from astropy.io import fits
from astropy.wcs import WCS
from scipy.special import j1

from skyfacet.api.schemas import NewObservation, RunOptions
from skyfacet.client import Client
from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.data.contents import Contents, Window, band_centre_and_width
from skyfacet.data.ordering import channel_blocks, group_rows
from skyfacet.data.sky import HALF_POWER, SPEED_OF_LIGHT, ImageGeometry, Pointing
from skyfacet.science.deconvolution import Cleaning

PIXEL = math.radians(25 / 3600)
CLEANING = Cleaning(niter=50_000, auto_mask=5, auto_threshold=1)
_ANTENNAS, _DUMPS, _CHANNELS, _SOURCES = 24, 24, 8, 60
_PAIRS = np.transpose(np.triu_indices(_ANTENNAS, 1))


def covariance(major: float, minor: float, angle: float) -> np.ndarray:
    """That of a Gaussian beam along (east, north)."""
    sin, cos = math.sin(angle), math.cos(angle)
    axes = np.array([[sin, cos], [cos, -sin]]) * [major, minor]
    return axes @ axes.T / (2 * HALF_POWER)


@dataclass(frozen=True)
class Field:
    centre: SkyCoord
    image: ImageGeometry
    dish: float
    uvw: np.ndarray
    noise: float  # Jy, of each part of a visibility

    def power(self, places: SkyCoord, hertz: np.ndarray) -> np.ndarray:
        radii = np.sin(self.centre.separation(places).rad)[..., None]
        x = np.pi * self.dish * hertz / SPEED_OF_LIGHT * radii + 1e-9
        return (2 * j1(x) / x) ** 2 * (x * 1.3e9 / hertz < 3.83)


class SurveySky:
    """The pointings differ in noise by 3 times, in beam by 1.4, and in dish, pixel and size."""

    def __init__(self, seed: int, declination: float = -55, bandwidth: float = 0.1) -> None:
        self.name, self._dice = f"survey{seed}", (dice := np.random.default_rng(seed))
        self.hertz = 1.3e9 * (1 + bandwidth * np.linspace(-0.5, 0.5, _CHANNELS))
        centre, self.fields = SkyCoord(0.3, declination, unit="deg", frame="fk5"), list[Field]()
        for number, noise in enumerate(dice.permutation(np.geomspace(0.02, 0.06, 7))):
            place = centre.directional_offset_by(
                number * 60 * units.deg, 0.8 * (number > 0) * units.deg
            )
            spread = covariance(1, dice.uniform(0.7, 1), dice.uniform(0, np.pi))
            uv = dice.multivariate_normal([0, 0], spread, _DUMPS * len(_PAIRS)) * dice.uniform(
                350, 480
            )
            uvw = np.column_stack([uv, dice.normal(0, 20, len(uv))])
            image = ImageGeometry(int(dice.choice([360, 400])), PIXEL * dice.uniform(1, 1.1))
            self.fields.append(Field(place, image, dice.choice([13.5, 15]), uvw, noise))
        turns = np.arange(_SOURCES) + dice.uniform(
            0.3, 0.7, _SOURCES
        )  # a sunflower: none is blended
        angles = 2.39996 * np.arange(_SOURCES) + dice.uniform(0, 6)
        radii = 1.55 * np.sqrt(turns / _SOURCES)
        self.places = centre.directional_offset_by(angles * units.rad, radii * units.deg)
        indices = dice.normal(-0.7, 0.4, (_SOURCES, 1))
        self.spectra = dice.uniform(0.5, 1, (_SOURCES, 1)) * (self.hertz / 1.3e9) ** indices

    def ingest(self, client: Client) -> list[str]:
        names = [f"{self.name}-{number}" for number in range(len(self.fields))]
        times, band = 5.2e9 + 60.0 * np.arange(_DUMPS), self.hertz
        window = Window(0, tuple(band.tolist()), tuple(np.gradient(band).tolist()))
        described = (window,), (times[0], times[-1]), tuple(times.tolist())
        labels = times.repeat(len(_PAIRS)), np.tile(_PAIRS, (_DUMPS, 1))
        for name, field in zip(names, self.fields, strict=True):
            uvw, apart = field.uvw, field.centre.separation(self.places).rad
            angle = field.centre.position_angle(self.places).rad
            cosines = (
                np.sin(apart) * np.sin(angle),
                np.sin(apart) * np.cos(angle),
                np.cos(apart) - 1,
            )
            fringes = np.exp(2j * np.pi * (uvw @ cosines)[..., None] * band / SPEED_OF_LIGHT)
            data = (fringes * self.spectra * field.power(self.places, band)).sum(axis=1)
            data += self._dice.normal(0, field.noise, (*data.shape, 2)) @ [1, 1j]
            sampling = Sampling(uvw, band, np.arange(len(uvw)), 0, 0, *labels)
            whole = Chunk(sampling, data.astype(np.complex64), np.ones((len(uvw), 1), np.float32))
            centre = float(field.centre.ra.rad), float(field.centre.dec.rad)
            new = NewObservation(
                owner=client.owner,
                pointing=Pointing(*centre, *band_centre_and_width(window.channels)),
                fingerprint=name,
                contents=Contents(*described, tuple(map(str, range(_ANTENNAS))), dish=field.dish),
            )
            observation = client.open(name, new)
            chunks = [whole.take(r, b) for r in group_rows(uvw, band) for b in channel_blocks(band)]
            for index, chunk in enumerate(chunks):
                client.put_chunks(observation, {index: chunk})
            client.seal(observation, len(chunks))
        return names

    def image(self, client: Client, **request: object) -> list[str]:
        """Image every pointing, and return the complete runs."""
        request, options = {"cleaning": CLEANING} | request, RunOptions(accuracy=1e-4, facets=4)
        runs = [
            client.invert(f"{self.name}-{number}", field.image, options, **request).id
            for number, field in enumerate(self.fields)
        ]
        return [client.wait(each).id for each in runs]

    def errors(
        self, image: Path, weights: Path, beams: list, channels: slice = slice(None)
    ) -> dict[str, float]:
        """Judge a mosaic's files, given the restoring beam of each pointing. All are shares."""
        pixels, header = fits.getdata(image, header=True)
        pixels, wcs, hertz = pixels[0, 0], WCS(header, fix=False).celestial, self.hertz[channels]
        major, minor, angle = np.radians([header[each] for each in ("BMAJ", "BMIN", "BPA")])
        y, x = np.indices(pixels.shape)
        sky, best, usual = wcs.pixel_to_world(x, y), 0, hertz**-0.7
        for field, own in zip(self.fields, beams, strict=True):
            above = wcs.pixel_to_world(*np.add(wcs.world_to_pixel(field.centre), [0, 1]))
            extra = covariance(major, minor, angle + field.centre.position_angle(above).rad)
            extra -= covariance(own.major, own.minor, own.angle)
            uv = field.uvw[:, None, :2] * hertz[:, None] / SPEED_OF_LIGHT
            taper = np.exp(-2 * np.pi**2 * np.einsum("...i,ij,...j", uv, extra, uv))
            noise = (
                field.noise
                * np.linalg.norm(taper)
                / taper.size
                * major
                * minor
                / (own.major * own.minor)
            )
            power = field.power(sky, hertz) @ usual / usual.sum()
            best = best + (power / noise) ** 2

        form = np.linalg.inv(covariance(major, minor, angle)) * math.radians(header["CDELT2"]) ** 2
        seen = np.sort(
            [each.power(self.places, hertz).mean(axis=1) for each in self.fields], axis=0
        )
        fluxes, found, empty = self.spectra[:, channels].mean(axis=1), [], np.isfinite(pixels)
        for column, row in zip(*wcs.world_to_pixel(self.places), strict=True):
            offsets = np.dstack([column - x, y - row])
            shape = np.exp(-np.einsum("...i,ij,...j", offsets, form, offsets) / 2)
            core, near = shape > 0.3, shape > 1e-3
            with np.errstate(invalid="ignore"):  # for a source beyond the mosaic
                peak = pixels[core] @ shape[core] / (shape[core] @ shape[core])
                found.append([peak, pixels[near].sum() / shape[near].sum()])
            empty &= shape < 1e-6
        wrong = np.abs(found / fluxes[:, None] - 1).max(axis=1)
        rim, overlaps = (seen[-1] > 0.12) & (seen[-1] < 0.4), seen[-2] > 0.2
        assert rim.sum() > 3 and overlaps.sum() > 10
        stated = fits.getdata(weights)[0, 0]
        return {
            "overlaps": wrong[overlaps].max(),
            "rim": wrong[rim].max(),
            "noise": np.sqrt(np.mean((pixels**2 * best)[empty])) - 1,
            "stated noise": np.sqrt(np.mean((pixels**2 * stated)[empty])) - 1,
        }
