"""Errors in each antenna's gain: a drift in time, a bandpass with a ripple, and a clock's delay.

The phase and the logarithm of the amplitude are smooth Gaussian processes. Each is a sum of a few
waves, so any dump or channel can be had without making the others.
"""

import math

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Sampling
from skyfacet.simulate.presets import Preset

_WAVES = 32
_CLOCK_SECONDS = 3600.0  # over which a clock's delay changes
_RIPPLE_CYCLES = 3, 8  # across the band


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
        return np.exp(self.logarithms(places))

    def logarithms(self, places: NDArray[np.float64]) -> NDArray[np.complex128]:
        angles = np.outer(self._rates, places)
        return self._heights @ np.concatenate([np.cos(angles), np.sin(angles)])


class GainErrors:
    """Simulated errors in the antennas' gains: a drift in time, a bandpass and a delay."""

    def __init__(self, preset: Preset, start: float, rng: np.random.Generator) -> None:
        count, self._start = preset.antennas, start
        hertz = preset.bandpass_scale * preset.bandwidth * preset.frequency
        self._drift = _RandomDrift(
            count, preset.gain_phase, preset.gain_amplitude, preset.gain_seconds, rng
        )
        self._bandpass = _RandomDrift(
            count, preset.bandpass_phase, preset.bandpass_amplitude, hertz, rng
        )
        self._preset = preset
        self._clocks = _RandomDrift(count, 0, preset.delay * 1e-9, _CLOCK_SECONDS, rng)
        self._feeds = _RandomDrift(count, preset.feed_phase / 2, 0, preset.gain_seconds, rng)
        self._ripples = rng.uniform(*_RIPPLE_CYCLES, count), rng.random(count)
        self.dead = rng.permutation(count)[: preset.dead]
        """The numbers of the antennas that record only noise."""

    def at(
        self, times: NDArray[np.float64], frequencies: NDArray[np.float64]
    ) -> NDArray[np.complex128]:
        """Return the simulated gains, as [time, frequency, antenna]."""
        seconds, offsets = times - self._start, frequencies - self._preset.frequency
        turns = self._clocks.logarithms(seconds).real.T[:, None] * offsets[:, None]
        drifts = self._drift.at(seconds).T[:, None] * np.exp(2j * np.pi * turns)
        return drifts * self._bandpasses(frequencies).T

    def corrupt(self, visibilities: NDArray[np.complex64], sampling: Sampling) -> None:
        """Multiply visibilities, in place, by the gains g_p conj(g_q) of each row's antennas."""
        assert sampling.times is not None and sampling.antennas is not None
        first, second = sampling.antennas.T
        if self._drift or self._clocks or self._feeds:
            times, dumps = np.unique(sampling.times, return_inverse=True)
            gains = self._drift.at(times - self._start).astype(np.complex64)
            visibilities *= (gains[first, dumps] * gains[second, dumps].conj())[:, None]
        if self._feeds:  # Stokes I is the mean of two hands, whose phases part either way
            halves = self._feeds.logarithms(times - self._start).imag
            visibilities *= np.cos(halves[first, dumps] - halves[second, dumps])[:, None]
        if self._clocks:
            delays = self._clocks.logarithms(times - self._start).real
            offsets = 2 * np.pi * (sampling.frequencies - self._preset.frequency)
            angles = np.outer(delays[first, dumps] - delays[second, dumps], offsets).astype("f4")
            visibilities *= np.cos(angles) + np.complex64(1j) * np.sin(angles)
        if self._bandpass or self._preset.ripple or self._preset.dead:
            used, places = np.unique(sampling.antennas, return_inverse=True)
            first, second = places.reshape(-1, 2).T
            gains = self._bandpasses(sampling.frequencies, used).astype(np.complex64)
            visibilities *= gains[first]
            visibilities *= gains.conj()[second]

    def _bandpasses(
        self, frequencies: NDArray[np.float64], antennas: NDArray[np.integer] | None = None
    ) -> NDArray[np.complex128]:
        """Return the factors that do not change in time, as [antenna, frequency]."""
        preset = self._preset
        antennas = np.arange(preset.antennas) if antennas is None else antennas
        cycles, starts = (each[antennas, None] for each in self._ripples)
        turns = starts + cycles * frequencies / (preset.bandwidth * preset.frequency)
        gains = 1 + preset.ripple * np.exp(2j * np.pi * turns)
        if self._bandpass:
            gains *= self._bandpass.at(frequencies)[antennas]
        return gains * ~np.isin(antennas, self.dead)[:, None]
