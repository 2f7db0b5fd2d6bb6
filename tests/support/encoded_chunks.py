"""Chunks of noise, for tests that care about bytes and not about the sky."""

from dataclasses import replace

import numpy as np

from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.state.chunks.format import encode_chunk


def noise_chunk(seed: int, rows: int = 5, channels: int = 3, row_weights: bool = False) -> Chunk:
    random = np.random.default_rng(seed)
    sampling = Sampling(
        random.normal(0, 1000, (rows, 3)),
        np.linspace(1.0e9, 1.1e9, channels),
        random.permutation(rows),
        first_channel=seed,
    )
    visibilities = random.standard_normal((rows, 2 * channels), np.float32).view(np.complex64)
    weights = random.random((rows, 1 if row_weights else channels), np.float32)
    return Chunk(replace(sampling, weighted_rows=np.ones(rows, bool)), visibilities, weights)


def labelled(chunk: Chunk) -> Chunk:
    """With a window, and with times and antennas."""
    random, rows = np.random.default_rng(0), chunk.sampling.shape[0]
    times, antennas = (
        5e9 + random.integers(3, size=rows) / 7,
        random.integers(2**16, size=(rows, 2)),
    )
    return replace(
        chunk, sampling=replace(chunk.sampling, window=4, times=times, antennas=antennas)
    )


def encoded(chunk: Chunk) -> bytes:
    return b"".join(encode_chunk(chunk))
