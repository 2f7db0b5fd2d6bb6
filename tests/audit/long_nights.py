"""Observations that self-calibration thins: a real array, and many samples for a small image."""

from functools import lru_cache
from itertools import permutations
from typing import Any

import numpy as np

from tests.audit import nights, sky

SIZE = 64
ANTENNAS, BLOCKS, GROUPS = 24, 6, 2 * len(nights.DUMPS)
FREQUENCIES = np.linspace(0.7, 1, 16 * BLOCKS) * sky.LIGHT
CONTENTS = nights.CONTENTS | {
    "windows": [{"number": 0, "frequencies": list(FREQUENCIES), "widths": [9e5] * 16 * BLOCKS}],
    "antennas": [f"a{number}" for number in range(ANTENNAS)],
}
THINNING = 3
"""These data have 26 samples for each pixel, and thinned data keep 8 or more."""


@lru_cache(4)
def night(seed: int) -> list[nights.Samples]:
    """[row, channel] for each block of channels of each group of rows."""
    random, places = np.random.default_rng(seed), _places(seed)
    gains = np.exp(random.normal(size=(len(nights.DUMPS), ANTENNAS, 2)) @ [0.1, 0.4j])
    model = nights.sources(seed, SIZE)
    halves = np.split(np.array(np.triu_indices(ANTENNAS, 1))[..., None], 2, axis=1)
    chunks = []
    for group, block in np.ndindex(GROUPS, BLOCKS):
        dump, (p, q) = group // 2, halves[group % 2]
        chunk = np.zeros((len(p), len(FREQUENCIES) // BLOCKS), nights.SAMPLE)
        chunk["chunk"], chunk["dump"], chunk["p"], chunk["q"] = len(chunks), dump, p, q
        chunk["channel"] = np.split(np.arange(len(FREQUENCIES)), BLOCKS)[block]
        chunk["frequency"] = FREQUENCIES[chunk["channel"]]
        chunk["metres"] = places[dump, p] - places[dump, q]
        chunk["weight"] = random.integers(0, 33, chunk.shape) / 8
        errors = gains[dump, p] * gains[dump, q].conj()
        noise = random.normal(size=(*chunk.shape, 2)) @ [0.02, 0.02j]
        chunk["value"] = (errors * nights.predicted(chunk, model, SIZE) + noise).astype("c8")
        chunks.append(chunk)
    return chunks


def thinned_chunks(seed: int, weight: float) -> list[int]:
    """Every third block of each group, beginning at another block for the next group.

    The documents do not say which, so it is the one that gives this sum of weights.
    """
    weights = np.array([chunk["weight"].sum() for chunk in night(seed)])
    group, block = np.divmod(np.arange(len(weights)), BLOCKS)
    ways = [
        np.flatnonzero(block % THINNING == np.take(firsts, group % THINNING)).tolist()
        for firsts in permutations(range(THINNING))
    ]
    return min(ways, key=lambda chunks: abs(weights[chunks].sum() - weight))


def centring(seed: int, info: dict[str, Any]) -> np.ndarray:
    """[band, time, antenna] factors, for the shift that a table of single dumps says it found."""
    middles = np.mean(info["solving"]["intervals"]["bands"], axis=1) / sky.LIGHT
    places = _places(seed)[..., :2]
    turns = (places - places[:, :1]) @ info["summary"]["shift"]
    return np.exp(-2j * np.pi * middles[:, None, None] * turns)


def _places(seed: int) -> np.ndarray:
    """[dump, antenna, 3] in metres, with no baseline off the grid."""
    random = np.random.default_rng([seed, 1])
    return random.uniform(-0.2, 0.2, (len(nights.DUMPS), ANTENNAS, 3)) / nights.PIXEL
