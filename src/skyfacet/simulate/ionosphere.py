"""The phases that an ionosphere gives each antenna, towards each source."""

import math

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Sampling
from skyfacet.data.sky import ImageGeometry
from skyfacet.simulate.arrays import Tracks
from skyfacet.simulate.presets import Preset

_SCREEN_HEIGHT = 300e3  # metres
_SCREEN_WAVES = 48
_LONGEST_WAVE = 400e3  # metres
_SCREEN_SPEED = 25.0  # metres a second


class PhaseScreen:
    """A thin layer of ionosphere, as travelling waves with Kolmogorov's spectrum."""

    def __init__(
        self,
        preset: Preset,
        image: ImageGeometry,
        tracks: Tracks,
        directions: NDArray[np.float64],
        rng: np.random.Generator,
    ) -> None:
        lengths = np.geomspace(1e3 * preset.ionosphere_scale, _LONGEST_WAVE, _SCREEN_WAVES)
        headings = np.exp(2j * np.pi * rng.random(_SCREEN_WAVES))
        vectors = 2 * np.pi / lengths * np.stack([headings.real, headings.imag])
        heights = lengths ** (5 / 6) * np.exp(2j * np.pi * rng.random(_SCREEN_WAVES))
        self._rates = 2 * np.pi / lengths * _SCREEN_SPEED * rng.standard_normal(_SCREEN_WAVES)
        self._antennas = np.exp(1j * tracks.antennas @ vectors)

        # Scale it by the phases that no single gain for each antenna can remove.
        spread = np.var(self._antennas, axis=0)
        quarter = _SCREEN_HEIGHT * image.size * image.pixel / 4
        change = np.abs(np.exp(1j * quarter * vectors) - 1) ** 2
        rms = math.sqrt((np.abs(heights) ** 2 * spread * change).mean(axis=0).sum() / 2)
        pierced = np.exp(1j * _SCREEN_HEIGHT * directions @ vectors)
        self._sources = (pierced * heights * preset.ionosphere / 360 / rms).T
        self._present = bool(preset.ionosphere)

    def turns(self, sampling: Sampling, transit: float) -> NDArray[np.float64]:
        """Return each row's phase towards each source at the middle of the band, in turns."""
        if not self._present:
            return np.zeros((len(sampling.uvw), self._sources.shape[1]))
        assert sampling.times is not None and sampling.antennas is not None
        times, dumps = np.unique(sampling.times, return_inverse=True)
        first, second = self._antennas[sampling.antennas.T]
        waves = (first - second) * np.exp(1j * np.outer(times - transit, self._rates))[dumps]
        return waves.real @ self._sources.real - waves.imag @ self._sources.imag
