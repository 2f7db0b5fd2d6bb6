"""The exact sums of weights by which every chunk is proved to count once."""

from fractions import Fraction

import numpy as np
import pytest

from skyfacet.data.chunks import exact_sum

RANDOM = np.random.default_rng(7)


@pytest.mark.parametrize(
    "values",
    [
        [],
        [0.0, 5e-324, 2.5e-308, 1.7e308, 1.7e308, -0.1],
        np.full(5000, np.nextafter(1.0, 0)),
        RANDOM.random(3000) * 2.0 ** RANDOM.integers(-200, 200, 3000),
    ],
)
def test_it_is_the_sum_of_the_fractions(values):
    assert exact_sum(np.array(values, float)) == sum(map(Fraction, values))
