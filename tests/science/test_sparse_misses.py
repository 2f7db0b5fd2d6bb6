"""Sparse arrays whose self-calibration does no harm, but stays far from the true gains."""

import pytest

from tests.support.jets import jet
from tests.support.random_skies import Case

MEASURED = {871081: 7.8, 909241: 4.6, 909226: 3.7, 909196: 4.2, 33033: 2.3}
"""In sigmas, where the true gains give 1.0 to 1.5. This is a limit, in docs/limits.md."""


@pytest.mark.parametrize("seed", MEASURED)
def test_a_sparse_array_gets_no_further_from_the_true_gains(seed):
    case = Case.random(seed)
    assert case.errors(case.service.selfcal(**case.request)).image < 1.15 * MEASURED[seed]


def test_a_steady_jet_keeps_its_gains():
    case = jet(2, "east-west", dumps=12, degrees=15)
    run = case.service.selfcal(**case.request)
    assert run.has_gains and case.errors(run).image < 15  # as at 61a1122a
