"""Errors in each antenna's gain: one factor that drifts in time, times one across the band.

The phase and the logarithm of the amplitude are smooth Gaussian processes. Each is a sum of a few
waves, so any dump or channel can be had without making the others.
"""

import math

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Sampling
from skyfacet.simulate.presets import Preset

_WAVES = 32


class _RandomDrift:
    """A smooth random variation of each antenna's gain, in time or in frequency.

    Values a distance d apart are correlated by about exp(-d^2 / 2 scale^2).
    """

    def __init__(
        self,
        antennas: int,
        degrees: float,
        amplitude: float,
        scale: float,
        rng: np.random.Generator,
    ) -> None:
        self._rates = rng.standard_normal(_WAVES) / scale
        real, imaginary = rng.standard_normal((2, antennas, 2 * _WAVES)) / math.sqrt(_WAVES)
        self._heights = amplitude * real + 1j * math.radians(degrees) * imaginary
        self._still = not (degrees or amplitude)

    def __bool__(self) -> bool:
        return not self._still

    def at(self, places: NDArray[np.float64]) -> NDArray[np.complex128]:
        """Return each antenna's complex factor at these times or frequencies, as
        [antenna, place].
        """
        angles = np.outer(self._rates, places)
        return np.exp(self._heights @ np.concatenate([np.cos(angles), np.sin(angles)]))


class GainErrors:
    """Simulated errors in the antennas' gains: a drift in time, multiplied by a bandpass."""

    def __init__(self, preset: Preset, start: float, rng: np.random.Generator) -> None:
        count, self._start = preset.antennas, start
        hertz = preset.bandpass_scale * preset.bandwidth * preset.frequency
        self._drift = _RandomDrift(
            count, preset.gain_phase, preset.gain_amplitude, preset.gain_seconds, rng
        )
        self._bandpass = _RandomDrift(
            count, preset.bandpass_phase, preset.bandpass_amplitude, hertz, rng
        )

    def at(
        self, times: NDArray[np.float64], frequencies: NDArray[np.float64]
    ) -> NDArray[np.complex128]:
        """Return the simulated gains, as [time, frequency, antenna]."""
        return self._drift.at(times - self._start).T[:, None] * self._bandpass.at(frequencies).T

    def corrupt(self, visibilities: NDArray[np.complex64], sampling: Sampling) -> None:
        """Multiply visibilities, in place, by the gains g_p conj(g_q) of each row's antennas."""
        assert sampling.times is not None and sampling.antennas is not None
        first, second = sampling.antennas.T
        if self._drift:
            times, dumps = np.unique(sampling.times, return_inverse=True)
            gains = self._drift.at(times - self._start).astype(np.complex64)
            visibilities *= (gains[first, dumps] * gains[second, dumps].conj())[:, None]
        if self._bandpass:
            gains = self._bandpass.at(sampling.frequencies).astype(np.complex64)
            visibilities *= gains[first]
            visibilities *= gains.conj()[second]
