"""The estimate of a plane's time follows the work that the plane will do."""

from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest

from skyfacet.admission.workflows.cube_costs import FETCH_SECONDS, plane_seconds
from skyfacet.api.schemas import NewInvert
from skyfacet.data.chunks import footprints
from skyfacet.science.deconvolution import Cleaning
from tests.cubes.test_pieces import RECIPE
from tests.cubes.truth import IMAGE


@pytest.mark.parametrize(("rows", "nmiter", "reads"), [(1e4, 20, 1), (6e8, 20, 10), (6e8, 2, 6)])
def test_samples_that_do_not_fit_in_memory_are_fetched_for_every_pass(rows, nmiter, reads):
    page = footprints(np.ones((1, 3)), [np.array([1e9])])
    data = SimpleNamespace(source=SimpleNamespace(footprint_pages=lambda: [page], stands_for=rows))
    inputs = SimpleNamespace(data_for_stokes=lambda *_: data, stokes="I", selection=None)
    new = NewInvert(owner="me", observation="sky", image=IMAGE)
    recipe = replace(RECIPE, cleaning=Cleaning(niter=1000, nmiter=nmiter))

    local, remote = (plane_seconds(recipe, new, inputs, 1, each) for each in (False, True))
    assert remote - local == pytest.approx(reads * rows * 36 * FETCH_SECONDS)
