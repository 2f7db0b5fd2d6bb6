"""How near a restored image comes to the true sky of a realistic simulation.

Nothing here looks at a residual or a model, so it judges any imager's FITS file alike.
"""

import math
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
from astropy.io import fits
from scipy.ndimage import maximum_filter

from skyfacet import reference
from skyfacet.data.sky import HALF_POWER, Beam
from skyfacet.science.weighting import NATURAL, Weighting
from skyfacet.simulate import Simulation

BRIGHT = 200.0
FAINT = 10.0, 50.0
"""The fluxes of bright and faint point sources, in sigmas of the thermal noise."""

FLUX_ALLOWANCE = 0.03
_REACH = 6  # standard deviations to which a source is drawn


@dataclass(frozen=True)
class Verdict:
    """The figures of one image. The first two allow for the sky's shift, and for 3% on sources."""

    error: float  # the rms of the restored image less the truth, over the thermal noise
    artefact: float  # the worst pixel of that difference, in sigmas
    bright_flux: float  # the worst relative error among bright points
    faint_flux: float  # the relative error of the faint points' sum
    diffuse_flux: float  # the relative error of the sum of diffuse patches and large galaxies
    position: float  # the worst among bright points, in beams

    @property
    def misses(self) -> list[str]:
        limits = {"error": 1.2, "artefact": 50, "bright_flux": FLUX_ALLOWANCE, "position": 0.25}
        limits |= {"faint_flux": 0.1, "diffuse_flux": 0.1}
        missed = [name for name, limit in limits.items() if not abs(getattr(self, name)) <= limit]
        return missed + ["too little noise"] * (self.error < 0.95)

    def __str__(self) -> str:
        return (
            f"error {self.error:.2f} times the noise, worst artefact {self.artefact:.0f} sigma, "
            f"bright fluxes {self.bright_flux:+.1%}, faint {self.faint_flux:+.1%}, "
            f"diffuse {self.diffuse_flux:+.1%}, positions {self.position:.2f} beams: "
            + (f"MISSES {', '.join(self.misses)}" if self.misses else "meets every aim")
        )


class TrueSky:
    """The apparent sky that a perfect image with this weighting would show, and its noise.

    Attributes:
        fluxes: [source], in Jy: the mean over the band by the imaging weights.
        thermal: the noise in Jy/beam, without any dead antennas.
    """

    def __init__(self, simulation: Simulation, weighting: Weighting, every: int = 1) -> None:
        """`every` uses only one chunk in so many, which is right for natural weights alone."""
        assert simulation.field
        self.sources, self.geometry = simulation.field.sources, simulation.image
        size, pixel = self.geometry.size, self.geometry.pixel
        chosen = np.random.default_rng(0).permutation(simulation.chunk_count)[::every]
        chunks = [simulation.observe(simulation.sampling(i), visibilities=False) for i in chosen]
        blocks = [
            (c.sampling.uvw, c.sampling.frequencies, c.visibilities, c.weights) for c in chunks
        ]
        weighted = ((*block[:3], np.broadcast_to(block[3], block[2].shape)) for block in blocks)
        if weighting != NATURAL:
            weighted = reference.weighted(blocks, size, pixel, **vars(weighting))
        sums, variance, weights_by_band = 0.0, 0.0, dict[bytes, np.ndarray]()
        for chunk, (_, frequencies, _, weights) in zip(chunks, weighted, strict=True):
            alive = ~np.isin(chunk.sampling.antennas, simulation.dead_antennas).any(axis=1)
            weights, own = weights[alive].astype(float), chunk.weights[alive]
            sums += weights.sum()
            variance += (weights**2 / np.where(own > 0, own, 1)).sum()
            key = frequencies.tobytes()
            weights_by_band[key] = weights_by_band.get(key, 0) + weights.sum(axis=0)
        self.fluxes = sum(
            weights @ simulation.field.spectra(np.frombuffer(key)) / sums
            for key, weights in weights_by_band.items()
        )
        self.thermal = simulation.preset.noise * math.sqrt(variance / every) / sums

    def judge_file(self, path: Path) -> Verdict:
        with fits.open(path) as (hdu, *_):
            beam = Beam(*np.radians([hdu.header[key] for key in ("BMAJ", "BMIN", "BPA")]))
            return self.judge(hdu.data.squeeze().astype(np.float32), beam)

    def judge(self, restored: np.ndarray, beam: Beam, refracted: bool = False) -> Verdict:
        """If `refracted`, each bright point may have a shift of its own, which `position` counts.

        No self-calibration can tell an ionosphere's mean refraction from the sky.
        """
        sigmas, margin = self.fluxes / self.thermal, 2 * beam.major / self.geometry.pixel
        places = np.column_stack([self.sources["y"], self.sources["x"]])
        inside = ((margin <= places) & (places < self.geometry.size - margin)).all(axis=1)
        points = inside & (self.sources["major"] == 0)
        bright = np.flatnonzero(points & (sigmas > BRIGHT))
        faint = np.flatnonzero(points & (FAINT[0] < sigmas) & (sigmas < FAINT[1]))
        widest = 4.0  # pixels: of the small resolved sources
        diffuse = np.flatnonzero(inside & (self.sources["major"] > widest))

        shift, truth = np.zeros(2), self.image(beam)
        for _ in range(3 if len(bright) else 0):
            found = self._fit_points(restored - truth, bright, beam, shift)
            shift += np.average(found[:, 1:], axis=0, weights=sigmas[bright] ** 2).clip(-1, 1)
            truth = self.image(beam, shift)
        shift = np.tile(shift, (len(self.sources), 1))
        seen = ((places >= 0) & (places < self.geometry.size)).all(axis=1)
        moving = np.flatnonzero(seen & (self.sources["major"] == 0) & (sigmas > BRIGHT))
        for _ in range(4 * refracted):
            shift[moving] += self._fit_points(restored - truth, moving, beam, shift)[:, 1:]
            truth = self.image(beam, shift)
        difference = restored - truth
        found = self._fit_points(difference, bright, beam, shift)
        faint_errors = self._fit_points(difference, faint, beam, shift)[:, 0]
        patches = self.image(beam, shift, diffuse)
        aperture = patches > 2 * self.thermal

        allowance = FLUX_ALLOWANCE * maximum_filter(truth, 2 * math.ceil(margin / 2) + 1)
        excess = np.maximum(np.abs(difference) - allowance, 0) / self.thermal
        # The allowance would hide noise too, so the rms leaves out pixels where it is that large.
        noisy = np.where(allowance < self.thermal, np.abs(difference) / self.thermal, excess)
        counted = (allowance < self.thermal) | (excess > 1)
        offsets = np.hypot(*(found[:, 1:] + shift[bright]).T) * self.geometry.pixel
        return Verdict(
            error=math.sqrt(np.mean(noisy[counted] ** 2, dtype=np.float64)),
            artefact=float(excess.max()),
            bright_flux=float(max(found[:, 0], key=abs, default=0)),
            faint_flux=float(faint_errors @ sigmas[faint] / max(sigmas[faint].sum(), 1)),
            diffuse_flux=float(difference[aperture].sum() / (truth[aperture].sum() or 1)),
            position=float(offsets.max(initial=0) / math.sqrt(beam.major * beam.minor)),
        )

    def image(
        self, beam: Beam, shift: np.ndarray | float = 0.0, chosen: object = None
    ) -> np.ndarray:
        """Draw the chosen sources, or all, as this beam would restore them, in Jy/beam."""
        pixels = np.zeros((self.geometry.size,) * 2, np.float32)
        for source in range(len(self.sources)) if chosen is None else chosen:
            region, shape, _ = self._draw(source, beam, shift)
            pixels[region] += shape
        return pixels

    def _fit_points(
        self, difference: np.ndarray, chosen: np.ndarray, beam: Beam, shift: np.ndarray
    ) -> np.ndarray:
        """Find each point's relative error of flux and its offset, as [point, (flux, y, x)]."""
        found = np.zeros((len(chosen), 3))
        for row, source in zip(found, chosen, strict=True):
            region, shape, slopes = self._draw(source, beam, shift)
            columns = np.stack([shape, *(shape * slopes)]).reshape(3, -1).T
            row[:] = np.linalg.lstsq(columns, difference[region].ravel())[0]
        return found

    def _draw(
        self, source: int, beam: Beam, shift: np.ndarray | float
    ) -> tuple[tuple[slice, slice], np.ndarray, np.ndarray]:
        """Return a source's region, its pixels, and their logarithms' slopes with its place."""
        record, scale = self.sources[source], self.geometry.pixel * math.sqrt(2 * HALF_POWER)
        beam = replace(beam, major=beam.major / scale, minor=beam.minor / scale)
        of_beam = _covariance(beam.major, beam.minor, beam.angle + np.pi / 2)
        both = of_beam + _covariance(record["major"], record["minor"], record["angle"])
        shift = np.broadcast_to(shift, (len(self.sources), 2))[source]
        centre, reach = np.array([record["y"], record["x"]]) + shift, _REACH * np.diag(both) ** 0.5
        low, high = np.clip([centre - reach, centre + reach + 1], 0, self.geometry.size).astype(int)
        region = slice(low[0], high[0]), slice(low[1], high[1])
        offsets = np.mgrid[region] - centre[:, None, None]
        slopes = np.tensordot(np.linalg.inv(both), offsets, 1)
        peak = self.fluxes[source] * math.sqrt(np.linalg.det(of_beam) / np.linalg.det(both))
        return region, peak * np.exp(-(offsets * slopes).sum(axis=0) / 2), slopes


class FlatSky(TrueSky):
    """The same for a sky with flat spectra and no beam, whose `thermal` noise has been measured."""

    def __init__(self, simulation: Simulation, thermal: float) -> None:
        self.sources, self.geometry = simulation.sky.sources, simulation.image
        self.fluxes, self.thermal = self.sources["flux"], thermal


def _covariance(major: float, minor: float, angle: float) -> np.ndarray:
    """Return a Gaussian's covariance over (y, x). Its major axis is `angle` from +x towards +y."""
    axes = np.array([[math.sin(angle), math.cos(angle)], [math.cos(angle), -math.sin(angle)]])
    return axes.T @ np.diag([major**2, minor**2]) @ axes
