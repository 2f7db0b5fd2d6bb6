"""Deep fields behind an ionosphere, by direct sums that share nothing with the product.

Each dump and channel is one product of matrices, V = A diag(S) A^H, for the voltages A that each
antenna gets from each point. An extended source is a cluster of points.
"""

import math
from dataclasses import dataclass, replace
from functools import cached_property
from typing import NamedTuple

import numpy as np
from scipy import ndimage

from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.data.contents import Contents, Window, band_centre_and_width
from skyfacet.data.ordering import channel_blocks, group_rows
from skyfacet.data.sky import HALF_POWER, SPEED_OF_LIGHT, ImageGeometry, Pointing
from skyfacet.science.deconvolution import Cleaning
from skyfacet.science.weighting import Weighting
from tests.support.inline_runs import Finished, InlineService
from tests.support.random_skies import tracked_uvw

NOISE = 1e-5
"""In Jy/beam, with natural weights."""

_FIELD = math.radians(2.5)
_MIDDLE = 1e9  # Hz
_DECLINATION = -0.8
_WAVES = 200
_BEAM_WIDTH = 1.0  # of the field, at half power and at the band's middle


class Quality(NamedTuple):
    """How near a restored image is to the true sky."""

    noise: float  # the rms of its empty sky, over that of an image of the noise alone
    peaks: float  # the worst relative error among the sources of over 300 times that noise
    false_sources: int  # peaks of over 6 times that noise, in the empty sky

    def __str__(self) -> str:
        return f"noise {self.noise:.2f}, peaks {self.peaks:.1%}, {self.false_sources} false"


@dataclass(frozen=True)
class Field:
    """An array, a deep sky, and the screen between them."""

    seed: int
    degrees: float = 10.0
    """The rms at 1 GHz of the phase that differs both between antennas and between directions."""
    finest: float = 0.5  # the screen's shortest wavelength, in widths of the field
    pointing: float = 0.01  # each antenna's rms error, in widths of the beam
    sources: int = 150
    extended: int = 4
    dynamic_range: float = 1e5
    antennas: int = 300
    dumps: int = 8
    channels: int = 8
    bandwidth: float = 0.3
    size: int = 512
    robust: float | None = 0.0  # None is for natural weights

    @property
    def request(self) -> dict:
        weighting = Weighting() if self.robust is None else Weighting("briggs", self.robust)
        return {"image": ImageGeometry(self.size, _FIELD / self.size), "weighting": weighting}

    @cached_property
    def service(self) -> InlineService:
        pointing, contents, whole = self.observe()
        uvw, frequencies = whole.sampling.uvw, whole.sampling.frequencies
        bands = channel_blocks(frequencies)
        chunks = (whole.take(rows, band) for rows in group_rows(uvw, frequencies) for band in bands)
        return InlineService(pointing, contents, chunks)

    @cached_property
    def frequencies(self) -> np.ndarray:
        return _MIDDLE * (
            1 + self.bandwidth * ((np.arange(self.channels) + 0.5) / self.channels - 0.5)
        )

    @cached_property
    def points(self) -> tuple[np.ndarray, np.ndarray]:
        """The [point, (l, m)] places in widths of the field, and their [channel, point] Jy."""
        dice, count = np.random.default_rng([self.seed, 0]), self.sources
        faintest = 30 * (150 / max(count, 1)) ** 0.5
        sigmas = np.minimum(faintest * (1 + dice.pareto(0.8, count)), self.dynamic_range / 10)
        sigmas[:6] = (self.dynamic_range * 0.55 ** np.arange(6))[:count]
        places, indices = dice.uniform(-0.47, 0.47, (count, 2)), dice.normal(-0.7, 0.4, count)
        lattice = np.indices((9, 9)).reshape(2, -1).T - 4
        shape = np.exp(-(lattice**2).sum(axis=1) / 4.5)
        for _ in range(self.extended):
            spacing = dice.uniform(0.6, 1.5, 2) / self.size
            places = np.vstack([places, dice.uniform(-0.4, 0.4, 2) + lattice * spacing])
            sigmas = np.r_[sigmas, dice.uniform(100, 1000) * shape / shape.sum()]
            indices = np.r_[indices, np.full(len(shape), -0.8)]
        ratios = self.frequencies[:, None] / _MIDDLE
        beams = np.exp(-HALF_POWER * (places**2).sum(axis=1) / _BEAM_WIDTH**2 * (ratios**2 - 1))
        return places, NOISE * sigmas * ratios**indices * beams

    def observe(self) -> tuple[Pointing, Contents, Chunk]:
        """Simulate the observation, as one chunk whose rows are in the order of their dumps."""
        dice, frequencies = np.random.default_rng([self.seed, 1]), self.frequencies
        seconds = ((np.arange(self.dumps) + 0.5) / self.dumps - 0.5) * 4 * 3600
        ground = dice.uniform(0.03, 1, self.antennas) * np.exp(
            2j * np.pi * dice.random(self.antennas)
        )
        uvw = np.array(
            [tracked_uvw(ground, np.full(len(ground), t), _DECLINATION) for t in seconds]
        )
        uvw *= 0.11 * self.size / _FIELD * SPEED_OF_LIGHT / frequencies[-1]
        (places, fluxes), (p, q) = self.points, np.triu_indices(self.antennas, 1)
        cosines = _FIELD * places
        towards = np.column_stack([cosines, np.sqrt(1 - (cosines**2).sum(axis=1)) - 1])
        phases, tilts = self._screens(ground, places), dice.normal(size=(self.antennas, 2))
        data = np.empty((self.dumps, len(p), self.channels), np.complex64)
        for dump in range(self.dumps):
            errors = self.pointing * (tilts + dice.normal(size=tilts.shape)) / 2
            sizes = HALF_POWER / _BEAM_WIDTH * errors @ places.T
            gains = np.exp(dice.normal(size=(self.antennas, 2)) @ [0.04, 0.3j])[:, None]
            gains /= np.exp(np.log(np.abs(gains)).mean())
            paths = uvw[dump] @ towards.T / SPEED_OF_LIGHT
            for channel, x in enumerate(frequencies / _MIDDLE):
                angles = phases[dump] / x - 2 * np.pi * paths * x * _MIDDLE
                voltages = (gains * np.exp(sizes * x**2 + 1j * angles)).astype(np.complex64)
                seen = voltages * fluxes[channel].astype(np.float32)
                data[dump, :, channel] = (seen @ voltages.conj().T)[p, q]

        data, dice = data.reshape(-1, self.channels), np.random.default_rng([self.seed, 2])
        sensitivities = dice.uniform(0.6, 1.4, self.antennas)
        weights = np.tile(sensitivities[p] * sensitivities[q], self.dumps)[:, None]
        weights = weights * dice.uniform(0.7, 1.3, data.shape) * (dice.random(data.shape) > 0.05)
        weights *= dice.random((len(data), 1)) > 0.05
        deviations = NOISE * np.sqrt(weights.sum() / np.where(weights, weights, 1e-6))
        data += deviations * (dice.normal(size=(*data.shape, 2)) @ [1, 1j])

        times, widths = 5.2e9 + seconds, [self.bandwidth * _MIDDLE / self.channels] * self.channels
        window = Window(0, tuple(frequencies.tolist()), tuple(widths))
        names, ends = tuple(f"A{n}" for n in range(self.antennas)), times[[0, -1]].tolist()
        contents = Contents((window,), tuple(ends), tuple(times.tolist()), names)
        pairs, baselines = np.tile(np.c_[p, q], (self.dumps, 1)), np.vstack(uvw[:, q] - uvw[:, p])
        sampling = Sampling(
            baselines, frequencies, np.arange(len(data)), 0, 0, times.repeat(len(p)), pairs
        )
        pointing = Pointing(1.0, _DECLINATION, *band_centre_and_width(window.channels))
        return pointing, contents, Chunk(sampling, data, weights.astype(np.float32))

    def _screens(self, ground: np.ndarray, places: np.ndarray) -> np.ndarray:
        """Return [dump, antenna, point] radians at 1 GHz, of one Kolmogorov layer that drifts.

        The array is twice as wide as the field is at the layer's height.
        """
        dice = np.random.default_rng([self.seed, 3])
        lengths = np.geomspace(self.finest, 6, _WAVES)
        vectors = 2 * np.pi / lengths * np.exp(2j * np.pi * dice.random(_WAVES))
        heights = lengths ** (5 / 6) * np.exp(2j * np.pi * dice.random(_WAVES))
        wind = 1.3 * np.exp(2j * np.pi * dice.random())  # widths of the field for each dump

        def waves(at: np.ndarray) -> np.ndarray:
            return np.exp(1j * (at[..., None] * vectors.conj()).real)

        def layer(at: np.ndarray) -> np.ndarray:
            above = waves(ground + wind * np.arange(self.dumps)[:, None]) * heights
            return ((above - above.mean(axis=1, keepdims=True)) @ waves(at @ [1, 1j]).T).real

        everywhere = layer(np.indices((9, 9)).reshape(2, -1).T / 9 - 4 / 9)
        spread = math.sqrt(everywhere.var(axis=2).mean())
        return layer(places) * math.radians(self.degrees) / spread

    def quality(self, run: Finished) -> Quality:
        """Judge a restored image. Sources may have moved, as they do behind an ionosphere."""
        silent = replace(self, sources=0, extended=0).service
        dirty = silent.clean(**self.request, cleaning=Cleaning(niter=1, threshold=1e3)).image
        thermal, truth = math.sqrt(np.mean(dirty**2)), self._restored(run)
        near = ndimage.binary_dilation(truth > thermal / 2, iterations=2)
        error, highest = run.image - truth, run.image == ndimage.maximum_filter(run.image, 5)
        bright = (truth == ndimage.maximum_filter(truth, 5)) & (truth > 300 * thermal)
        bright &= self._restored(run, self.sources) < 0.01 * truth  # which leaves out the extended
        ratios = self._peaks(run.image, bright) / self._peaks(truth, bright)
        return Quality(
            math.sqrt(np.mean(error[~near] ** 2)) / thermal,
            float(np.abs(ratios - 1).max(initial=0)),
            int(np.count_nonzero(highest & ~near & (run.image > 6 * thermal))),
        )

    def _restored(self, run: Finished, first: int = 0) -> np.ndarray:
        """Draw the points from the `first` on, as a run's beam and weights would restore them."""
        (places, fluxes), pixel, beam = self.points, _FIELD / self.size, run.beam
        restored = run.history.outcomes[-1].result.image(self.service.store)
        bands = restored.sub_bands or restored.band_weights
        middle = np.average([e.frequency for e in bands], weights=[e.weight for e in bands])
        slope = (middle - _MIDDLE) / self.frequencies.var()
        means = (1 + slope * (self.frequencies - _MIDDLE)) @ fluxes / self.channels
        out, reach = np.zeros((self.size, self.size)), math.ceil(3 * beam.major / pixel)
        for (l, m), flux in zip(places[first:] * self.size, means[first:], strict=True):
            y, x = self.size / 2 + m, self.size / 2 - l
            box = np.s_[
                max(int(y) - reach, 0) : int(y) + reach, max(int(x) - reach, 0) : int(x) + reach
            ]
            rows, columns = np.indices(out[box].shape) + np.reshape(
                [e.start for e in box], (2, 1, 1)
            )
            turned = (rows - y + 1j * (x - columns)) * np.exp(-1j * beam.angle) * pixel
            out[box] += flux * np.exp(
                -HALF_POWER * ((turned.real / beam.major) ** 2 + (turned.imag / beam.minor) ** 2)
            )
        return out

    @staticmethod
    def _peaks(image: np.ndarray, places: np.ndarray) -> np.ndarray:
        """Return the heights of the peaks near some pixels, from a finer copy of each."""
        padded = np.pad(image, 6)
        patches = (padded[y : y + 13, x : x + 13] for y, x in np.argwhere(places))
        return np.array([ndimage.zoom(each, 8, order=5)[40:64, 40:64].max() for each in patches])
