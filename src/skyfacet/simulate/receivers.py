"""What the instrument does to the signal: weights, flags, interference and thermal noise.

All are functions of the seed, the row number and the channel, so they do not depend on how the
observation is cut up. Drawing random numbers would cost more than the rest of a chunk, so each row
reads a seeded pool from an offset of its own.
"""

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

from skyfacet.simulate.arrays import Tracks
from skyfacet.simulate.presets import Preset

INTERFERENCE = 1000.0
"""Jy added to each flagged sample, so that ignoring a flag shows."""

_POOL_BITS = 19


class Receivers:
    def __init__(self, preset: Preset, tracks: Tracks, rng: np.random.Generator) -> None:
        self._preset, self._tracks = preset, tracks
        self._key = rng.integers(2**63, dtype=np.uint64)
        # Sixteenths, so that sums of weights are exact in any order.
        self._sensitivities = (rng.integers(4, 33, preset.antennas) / 16).astype(np.float32)
        self._bandpass = (rng.integers(8, 25, preset.channels) / 16).astype(np.float32)

        # Flags take whole rows, whole channels and scattered samples, in equal shares.
        self._kept = (1 - preset.flagged) ** (1 / 3)
        self._kept_channels = rng.permutation(preset.channels) < round(self._kept * preset.channels)
        length = 2**_POOL_BITS + preset.channels
        self._kept_pool = rng.random(length, np.float32) < self._kept

        # Holding each value with both signs keeps the pool's mean from imaging as a source.
        half = rng.standard_normal(2**_POOL_BITS, np.float32).view(np.complex64) * preset.noise
        self._noise_pool = np.resize(np.concatenate([half, -half]), length)

    @property
    def unit_weights(self) -> bool:
        return not (self._preset.uneven_weights or self._preset.flagged)

    def weights(self, rows: NDArray[np.int64], band: slice) -> NDArray[np.float32]:
        """[row, channel], or [row, 1] if all are 1."""
        weights = np.ones((len(rows), 1), np.float32)
        if self._preset.uneven_weights:
            pairs = self._tracks.pairs[:, rows % self._tracks.baselines]
            weights = np.outer(self._sensitivities[pairs].prod(axis=0), self._bandpass[band])
        if self._preset.flagged:
            kept = self._read(self._kept_pool, self._offsets(rows, 0), band)
            kept &= self._kept_channels[band]
            kept[self._offsets(rows, 1) >= self._kept * 2**_POOL_BITS] = False
            weights = weights * kept
        return weights

    def corrupt(
        self,
        visibilities: NDArray[np.complex64],
        weights: NDArray[np.float32],
        rows: NDArray[np.int64],
        band: slice,
    ) -> None:
        """Add, in place, noise of variance 1 / weight and interference where flagged."""
        if self._preset.noise:
            noise = self._read(self._noise_pool, self._offsets(rows, 2), band)
            if self._preset.uneven_weights:
                noise *= 1 / np.sqrt(weights + (weights == 0))
            visibilities += noise
        if self._preset.flagged:
            visibilities.real += np.float32(INTERFERENCE) * (weights == 0)

    def _offsets(self, rows: NDArray[np.int64], stream: int) -> NDArray[np.uint64]:
        """A hash of each row's number (SplitMix64's), as a place in a pool."""
        state = (rows * 4 + stream).astype(np.uint64) * np.uint64(0x9E3779B97F4A7C15) + self._key
        state = (state ^ (state >> 30)) * np.uint64(0xBF58476D1CE4E5B9)
        state = (state ^ (state >> 27)) * np.uint64(0x94D049BB133111EB)
        return state >> (64 - _POOL_BITS)

    @staticmethod
    def _read(pool: NDArray, offsets: NDArray[np.uint64], band: slice) -> NDArray:
        return sliding_window_view(pool[band.start :], band.stop - band.start)[offsets]
