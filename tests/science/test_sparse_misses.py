"""Sparse arrays whose self-calibration does no harm, but stays far from the true gains."""

import pytest

from tests.support.jets import jet
from tests.support.random_skies import NEAR_IDEAL, Case

WITH_TRUE_GAINS = {871081: 1.19, 909241: 1.01, 909226: 1.47, 909196: 1.14, 33033: 1.13}
"""In sigmas. That of 33033 is without its flare, which no plain clean can model."""


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/good-gains-thrown-away.md"
)
@pytest.mark.parametrize("seed", WITH_TRUE_GAINS)
def test_a_sparse_array_comes_near_the_true_gains(seed):
    case = Case.random(seed)
    error = case.errors(case.service.selfcal(**case.request)).image
    assert error <= NEAR_IDEAL * WITH_TRUE_GAINS[seed]


def test_a_steady_jet_keeps_its_gains():
    case = jet(2, "east-west", dumps=12, degrees=15)
    run = case.service.selfcal(**case.request)
    assert run.has_gains and case.errors(run).image < 15  # as at 61a1122a
