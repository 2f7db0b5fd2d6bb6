"""A tiny observation for the simulation, and the right answer to each kind of run on it."""

from dataclasses import replace
from functools import cached_property

import numpy as np

from skyfacet import reference
from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.data.contents import Contents, Window
from skyfacet.data.sky import SPEED_OF_LIGHT
from skyfacet.science.calibration.gains.gain_table import ChainTable
from tests.audit import nights
from tests.faults.data import FREQUENCIES, Shape, observe

SHAPE = Shape(pixels=64, chunks=16, rows=6, facets=(1, 4, 4, 9), subgrids=4)
ANTENNAS = 6
REFERENCE = 1.02e9
"""The reference frequency of the model with a spectrum, in Hz."""
DUMPS = nights.DUMPS[:2]
CONTENTS = Contents(
    (Window(0, tuple(FREQUENCIES.tolist()), (1e6,) * len(FREQUENCIES)),),
    (DUMPS.item(0), DUMPS.item(-1)),
    tuple(DUMPS.tolist()),
    tuple(f"a{number}" for number in range(ANTENNAS)),
)


class Observation:
    """A few point sources on a rough background, seen through gain errors and noise.

    The noise is so strong that losing or repeating any one chunk changes every answer by far more
    than the tolerance.
    """

    def __init__(self, seed: int, shape: Shape = SHAPE) -> None:
        random, size = np.random.default_rng(seed), shape.pixels
        self.image = shape.image
        self.model = random.normal(size=(size, size)).astype(np.float32) / 200
        """[y, x], in Jy."""
        self.model[*random.integers(8, size - 8, (2, 3))] = 3, 2, 1
        self._noise = observe(shape, random)
        gains = np.exp(random.normal(size=(len(DUMPS), ANTENNAS, 2)) @ [0.1, 0.4j])
        pairs = np.transpose(np.triu_indices(ANTENNAS, 1))
        self.chunks: list[Chunk] = []
        for chunk, sky in zip(self._noise, self.predicted, strict=True):
            dumps, baselines = np.divmod(chunk.sampling.rows, len(pairs))
            times, antennas = DUMPS[dumps % len(DUMPS)], pairs[baselines].astype(np.uint16)
            sampling = replace(chunk.sampling, times=times, antennas=antennas)
            errors = _errors(sampling.times, antennas, gains)
            values = self._measured(sampling, errors, sky, chunk.visibilities)
            self.chunks.append(Chunk(sampling, values.astype(np.complex64), chunk.weights))

    def _measured(
        self, sampling: Sampling, errors: np.ndarray, sky: np.ndarray, noise: np.ndarray
    ) -> np.ndarray:
        return errors * sky + noise

    @cached_property
    def predicted(self) -> list[np.ndarray]:
        """The model's visibilities, [row, channel] for each chunk."""
        samplings = ((each.sampling.uvw, each.sampling.frequencies) for each in self._noise)
        return list(reference.predict_blocks(samplings, self.model, self.image.pixel))

    @cached_property
    def terms(self) -> np.ndarray:
        """Another model, [term, y, x], whose later terms matter as much as its first."""
        return np.array([self.model, 40 * self.model.T, 1600 * self.model[::-1]])

    @cached_property
    def predicted_with_spectrum(self) -> list[np.ndarray]:
        samplings = [(each.sampling.uvw, each.sampling.frequencies) for each in self._noise]
        return reference.predict_spectral_blocks(samplings, self.terms, REFERENCE, self.image.pixel)

    def dirty_image(
        self,
        briggs: bool = False,
        model: np.ndarray | None = None,
        gains: np.ndarray | ChainTable | None = None,
        hertz: float = 0,
        band: tuple[float, float] = (0, np.inf),
    ) -> np.ndarray:
        """Return the image of the data, divided by the gains and less the model.

        Args:
            briggs: Whether to use Briggs weights, and not natural ones.
            model: [y, x], in Jy; or [term, y, x], if it has a spectrum.
            gains: [dump, antenna], and NaN where flagged. Or a chain, which the product applies.
            hertz: The reference frequency of a model with a spectrum.
            band: The least and greatest frequencies to image.
        """
        size, pixel, blocks = self.image.size, self.image.pixel, []
        for chunk in self.chunks:
            if isinstance(gains, ChainTable):
                chunk = gains.correct(chunk).with_gain_factors_applied()
            sampling, values, weights = chunk.sampling, chunk.visibilities, chunk.weights
            if isinstance(gains, np.ndarray):
                errors = _errors(sampling.times, sampling.antennas, gains)
                values, weights = values / np.nan_to_num(errors, nan=1), weights * ~np.isnan(errors)
            inside = (band[0] <= sampling.frequencies) & (sampling.frequencies <= band[1])
            blocks.append((sampling.uvw, sampling.frequencies, values, weights * inside))
        if briggs:
            blocks = reference.weighted(blocks, size, pixel, "briggs")
        if model is not None:
            blocks = reference.minus_model(blocks, model, pixel, hertz=hertz)
        return reference.invert_blocks(blocks, size, pixel)

    @cached_property
    def phases(self) -> np.ndarray:
        """[dump, antenna] gains of unit amplitude that fit the data to the model."""
        parts = []
        for chunk in self.chunks:
            samples = np.zeros(chunk.visibilities.shape, nights.SAMPLE)
            samples["value"], samples["weight"] = chunk.visibilities, chunk.weights
            samples["p"], samples["q"] = chunk.sampling.antennas.T[..., None]
            samples["dump"] = DUMPS.searchsorted(chunk.sampling.times)[:, None]
            parts.append(samples.ravel())
        axes = {"bands": [(0, 0)], "times": [(t, t) for t in DUMPS], "antennas": CONTENTS.antennas}
        solving = {"intervals": axes, "calibration": {"mode": "phase", "balanced": False}}
        return nights.gains(np.concatenate(parts), np.vstack(self.predicted).ravel(), solving)[0]


class RippledObservation(Observation):
    """The same with less noise, a bandpass for each antenna, and a source outside the image."""

    def __init__(self, seed: int) -> None:
        ripples = np.random.default_rng([seed, 1]).normal(size=(ANTENNAS, len(FREQUENCIES), 2))
        self._bandpass = np.exp(ripples @ [0.2, 0.2j])
        super().__init__(seed)

    def _measured(
        self, sampling: Sampling, errors: np.ndarray, sky: np.ndarray, noise: np.ndarray
    ) -> np.ndarray:
        l, m, (p, q) = 0.13, 0.04, sampling.antennas.T
        paths = sampling.uvw @ [l, m, np.sqrt(1 - l * l - m * m) - 1]
        outside = np.exp(2j * np.pi * np.outer(paths, FREQUENCIES / SPEED_OF_LIGHT))
        sky = sky + 3 * (FREQUENCIES / REFERENCE) ** -8 * outside
        return errors**0.3 * self._bandpass[p] * self._bandpass[q].conj() * sky + noise / 10


def _errors(times: np.ndarray, antennas: np.ndarray, gains: np.ndarray) -> np.ndarray:
    """Return g_p conj(g_q), as [row, 1]."""
    first, second = gains[DUMPS.searchsorted(times), antennas.T]
    return (first * second.conj())[:, None]
