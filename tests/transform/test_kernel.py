import numpy as np
import pytest

from skyfacet import reference
from skyfacet.planning import PlanOptions
from skyfacet.transform.kernel import Kernel
from tests.support.samples import Samples, band, geometry


def test_more_oversampling_or_more_taps_err_less():
    errors = np.array(
        [[Kernel(taps, value).worst_relative_error for value in (1.5, 1.75, 2)] for taps in (8, 10)]
    )
    assert (np.diff(errors, axis=0) < 0).all()
    assert (np.diff(errors, axis=1) < 0).all()


@pytest.mark.parametrize("accuracy", [1e-2, 1e-4, 1e-5])
def test_the_stated_error_is_what_gridding_gives(accuracy):
    """Three axes, at the corner, where each is at its worst."""
    samples, options = Samples.scattered(geometry(64, 5), 5000, band(1)), PlanOptions(accuracy, 4)
    layout = samples.plan(options).layout
    model = np.zeros((64, 64))
    model[0, 0] = 1
    wanted = samples.visibilities_of(([0], [0]), [1.0])
    error = reference.error(samples.predict(model, options=options), wanted)
    assert layout.kernel.worst_relative_error / 10 < error <= accuracy / 2
