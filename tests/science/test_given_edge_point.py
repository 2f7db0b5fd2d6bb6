"""A point between the last pixels counts as outside the image, unless the user's model has it."""

import numpy as np
import pytest

from skyfacet.data.sky import ImageGeometry
from tests.support.random_skies import PIXEL, Case, Source

INSIDE, AT_EDGE = (Source(-21, 2, 0.3), Source(15, -9, 0.3)), Source(-63.5, 30.4, 1.0)
IMAGE = ImageGeometry(128, PIXEL)


@pytest.mark.parametrize("is_given", [False, True])
def test_it_is_subtracted_once(is_given):
    service, pixels = Case(1, (*INSIDE, AT_EDGE), degrees=10).service, np.zeros((128, 128), "f4")
    for each in INSIDE:
        pixels[64 + each.y, 64 + each.x] = each.flux
    pixels[94, :2] = is_given * AT_EDGE.flux / 2

    run = service.selfcal(image=IMAGE, model=service.upload(IMAGE, pixels))

    steps = {each.name: each.statistics for each in run.history.outcomes}
    first, last = steps["dirty"], steps["image"]
    thermal = run.history.latest("image").statistics["thermal_noise"]
    assert first["outside_sources"] == (not is_given)
    assert is_given or (run.has_gains and last["rms"] < 1.2 * thermal)
