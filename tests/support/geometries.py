"""Hypothesis strategies for images, samplings and options.

The examples are the same in every run. To hunt with new ones, set SKYFACET_HUNT to their number.
"""

import os

import numpy as np
from hypothesis import HealthCheck, assume, settings
from hypothesis import strategies as st

from skyfacet.errors import BadInputError
from skyfacet.planning import PlanOptions
from tests.support.samples import Samples, band, geometry


def examples(count: int) -> settings:
    hunt = int(os.environ.get("SKYFACET_HUNT", 0))
    return settings(
        max_examples=hunt or count,
        derandomize=not hunt,
        deadline=None,
        database=None,
        suppress_health_check=list(HealthCheck),
    )


def powers_of_ten(least: float, most: float) -> st.SearchStrategy[float]:
    exponents = st.floats(np.log10(least), np.log10(most))
    return exponents.map(lambda exponent: min(max(10**exponent, least), most))


@st.composite
def samples(draw: st.DrawFn, largest: int = 200) -> Samples:
    image = geometry(2 * draw(st.integers(16, largest // 2)), draw(powers_of_ten(0.01, 60)))
    seed = draw(st.integers(0, 2**32))
    channels = draw(st.sampled_from([1, 2, 7, 8, 33, 100, 256, 300]))
    frequencies = band(channels, draw(powers_of_ten(1e-4, 0.8)))
    if draw(st.booleans()):  # unordered and uneven, with repeats
        frequencies = np.random.default_rng(seed).choice(frequencies, channels)
    found = Samples.scattered(
        image,
        draw(st.sampled_from([3, 15, 16, 60, 200])),
        frequencies,
        reach=draw(st.sampled_from([1e-3, 0.05, 0.5, 1.0, 1.3])),
        w_depth=draw(st.sampled_from([0, 0.1, 2, 15])),
        seed=seed,
    )
    found.uvw[0] /= 2  # so that something is on the grid
    return found


@st.composite
def problems(draw: st.DrawFn, largest: int = 200) -> tuple[Samples, PlanOptions]:
    """With options that the planner accepts."""
    found = draw(samples(largest))
    options = PlanOptions(
        draw(st.just(1e-6) | powers_of_ten(3e-7, 1e-2)),
        draw(st.sampled_from([None, 1, 4, 9, 16, 25])),
        draw(st.sampled_from([None, 1, 4, 25, 64])),
    )
    try:
        found.plan(options)
    except BadInputError:
        assume(options.facets is None)
        raise
    return found, options
