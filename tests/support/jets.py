"""A steady core and jet of 14 Jy, as ten antennas see them."""

import numpy as np

from tests.support.random_skies import Case, Source


def jet(seed: int, layout: str, dumps: int, degrees: float = 0) -> Case:
    along = 4 * np.exp(2j * np.pi * np.random.default_rng(seed).random())
    knots = (Source(k * along.real, k * along.imag, 1.2, 2.0 + k) for k in range(1, 11))
    sources = Source(0.3, 0.2, 2.0), *knots
    return Case(seed, sources, layout, 10, dumps, 8, (1.2e9, 1.45e9), degrees=degrees)
