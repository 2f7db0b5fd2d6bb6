"""When the workflow of `skyfacet solve` warns about its gains."""

import pytest

from skyfacet.operations.solve import Solver
from skyfacet.workflows.calibrate import Calibrate
from tests.support.workflows import REF, WHOLE, Stepped


@pytest.mark.parametrize("residual", [False, True])
@pytest.mark.parametrize(("flagged", "warns"), [(0, False), (0.5, False), (0.51, True), (1, True)])
def test_it_warns_once_more_than_half_of_the_gains_are_flagged(residual, flagged, warns):
    workflow = Calibrate(data=WHOLE, model=REF, solvers=(Solver(REF, 0),), residual=residual)
    assert not Stepped(workflow).run.warnings
    ended = Stepped(workflow).end(flagged_fraction=flagged)
    assert ended.over
    assert [f"flagged {flagged:.0%}" in each for each in ended.run.warnings] == [True] * warns
