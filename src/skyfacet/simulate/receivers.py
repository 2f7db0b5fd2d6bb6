"""What the instrument does to the signal: weights, flags, interference and thermal noise.

All are functions of the seed, the row number and the channel, so they do not depend on how the
observation is cut up. Drawing random numbers would cost more than the rest of a chunk. So each row
takes its weights from one of some seeded spectra, and reads a pool of noise from its own offset.
"""

import math

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from skyfacet.simulate.arrays import Tracks
from skyfacet.simulate.presets import Preset

INTERFERENCE = 1000.0
"""Jy added to each flagged sample, so that ignoring a flag shows."""

_BURST_NOISE = 20  # unflagged interference is typically this many times a sample's noise
_POOL_BITS = 19
_SPECTRA = 256
_FLAGGED_BANDS = 2  # where weights have a period


class ReceiverEffects:
    """The simulated weights, flags and noise of an observation.

    A sample's weight is its row's factor times the value of its row's spectrum in its channel.

    Both are multiples of small powers of two, so sums of weights are exact in any order.

    Attributes:
        periods: [spectrum, channel of a period], 0 where flagged. A spectrum repeats these values
            across the band. Empty if every weight is 1.
        kept_channels: [channel], False where a channel is flagged in every row.
    """

    def __init__(
        self, preset: Preset, tracks: Tracks, bands: list[slice], rng: np.random.Generator
    ) -> None:
        self._preset, self._tracks, self._bands = preset, tracks, bands
        self._key = rng.integers(2**63, dtype=np.uint64)
        self._sensitivities = (rng.integers(4, 33, preset.antennas) / 16).astype(np.float32)
        period = min(preset.weight_period or preset.channels, preset.channels)

        # Flags take whole channels, scattered samples and whole rows, in about equal shares.
        kept = (1 - preset.flagged) ** (1 / 3)
        self.kept_channels = _kept_channels(preset, period, kept, rng)
        shape = 0 if self.unit_weights else _SPECTRA, period
        self.periods = (rng.random(shape) < kept).astype(np.float32)
        if preset.uneven_weights:
            self.periods *= rng.integers(8, 25, shape) / 16
        self._spectra = self.periods[:, np.arange(preset.channels) % period].copy(order="C")
        self._spectra *= self.kept_channels
        self._band_sums = np.transpose([self._spectra[:, band].sum(1, float) for band in bands])
        kept_samples = np.count_nonzero(self._spectra) / max(1, self._spectra.size)
        self._kept_rows = (1 - preset.flagged) / kept_samples if kept_samples else 1.0

        # Holding each value with both signs keeps the pool's mean from imaging as a source.
        half = rng.standard_normal(2**_POOL_BITS, np.float32).view(np.complex64) * preset.noise
        self._noise_pool = np.resize(np.concatenate([half, -half]), 2**_POOL_BITS + preset.channels)

    @property
    def unit_weights(self) -> bool:
        return not (self._preset.uneven_weights or self._preset.flagged)

    def row_weights(self, rows: NDArray[np.int64]) -> tuple[NDArray[np.float32], NDArray[np.int64]]:
        """Return each row's weight factor, 0 if it is flagged, and the number of its weight
        spectrum.
        """
        hashes = self._hash(rows, 0)
        factors = ((hashes >> 40) < self._kept_rows * 2**24).astype(np.float32)
        if self._preset.uneven_weights:
            first, second = self._tracks.pairs.take(self._tracks.locate(rows)[1], axis=1)
            factors *= self._sensitivities.take(first) * self._sensitivities.take(second)
        return factors, (hashes >> 32).view(np.int64) & (_SPECTRA - 1)

    def weights(self, rows: NDArray[np.int64], band: slice) -> NDArray[np.float32]:
        """Return the weights of these rows in one sub-band, as [row, channel], or [row, 1] if all
        are 1.
        """
        if self.unit_weights:
            return np.ones((len(rows), 1), np.float32)
        factors, spectra = self.row_weights(rows)
        weights = self._spectra[:, band][spectra]
        weights *= factors[:, None]
        return weights

    def weight_sums(self, rows: NDArray[np.int64], edges: NDArray[np.int64]) -> NDArray[np.float64]:
        """Sum the weights of rows[edges[g] : edges[g + 1]] in each sub-band, as [g, band]."""
        sizes = np.diff(edges)
        if self.unit_weights:
            return np.outer(sizes, [band.stop - band.start for band in self._bands]).astype(float)
        factors, spectra = self.row_weights(rows)
        places = spectra + _SPECTRA * np.arange(len(sizes)).repeat(sizes)
        totals = np.bincount(places, factors, _SPECTRA * len(sizes)).reshape(-1, _SPECTRA)
        return totals @ self._band_sums

    def corrupt(
        self,
        visibilities: NDArray[np.complex64],
        weights: NDArray[np.float32],
        rows: NDArray[np.int64],
        band: slice,
    ) -> None:
        """Add, in place, noise of variance 1 / weight and interference where flagged."""
        if self._preset.noise:
            windows = sliding_window_view(self._noise_pool[band.start :], band.stop - band.start)
            noise = windows[self._hash(rows, 2) >> (64 - _POOL_BITS)]
            if self._preset.uneven_weights:
                noise *= 1 / np.sqrt(weights + (weights == 0))
            visibilities += noise
        if self._preset.flagged:
            visibilities.real += np.float32(INTERFERENCE) * (weights == 0)
        if self._preset.interference:
            self._add_bursts(visibilities, rows, band)

    def _add_bursts(
        self, visibilities: NDArray[np.complex64], rows: NDArray[np.int64], band: slice
    ) -> None:
        """Add interference that no flag marks, in place.

        Nine tenths of it are in single channels of single dumps, on half of the baselines. The
        rest fill whole rows, as a fault in a correlator would.
        """
        share, count = self._preset.interference, self._preset.channels
        dumps, places = np.unique(self._tracks.locate(rows)[0], return_inverse=True)
        cells = self._tracks.rows + dumps[:, None] * count + np.arange(band.start, band.stop)
        by_row = self._fractions(rows, 1)
        hit = (self._fractions(cells, 1) < 1.8 * share)[places] & (by_row > 0.5)[:, None]
        hit[by_row < 0.1 * share] = True
        row, channel = np.nonzero(hit)
        samples = 2 * (rows[row] * count + band.start + channel)
        heights = _BURST_NOISE * self._preset.noise * 25 ** (self._fractions(samples, 3) - 0.5)
        visibilities[row, channel] += heights * np.exp(2j * np.pi * self._fractions(samples + 1, 3))

    def _fractions(self, numbers: NDArray[np.int64], stream: int) -> NDArray[np.float64]:
        """Return a random fraction of 1 for each number, which is always the same for it."""
        return (self._hash(numbers, stream) >> 32) / 2**32

    def _hash(self, rows: NDArray[np.int64], stream: int) -> NDArray[np.uint64]:
        """Hash each row's number with SplitMix64. Its high bits are the good ones."""
        state = (rows * 4 + stream).astype(np.uint64) * np.uint64(0x9E3779B97F4A7C15) + self._key
        state = (state ^ (state >> 30)) * np.uint64(0xBF58476D1CE4E5B9)
        return (state ^ (state >> 27)) * np.uint64(0x94D049BB133111EB)


def _kept_channels(
    preset: Preset, period: int, share: float, rng: np.random.Generator
) -> NDArray[np.bool_]:
    """Choose which channels stay unflagged, as a mask.

    Scattered channels are flagged, or if weights have a period, a few bands of whole periods.
    """
    if not preset.weight_period:
        return rng.permutation(preset.channels) < round(share * preset.channels)
    kept = np.ones(math.ceil(preset.channels / period), bool)
    for part in np.array_split(kept[: preset.channels // period], _FLAGGED_BANDS):
        length = round((1 - share) * len(part))
        part[rng.integers(len(part) - length + 1) :][:length] = False
    return kept.repeat(period)[: preset.channels]
