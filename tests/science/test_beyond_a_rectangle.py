"""A given model may have a source beyond the user's rectangle, and within the square around it."""

import numpy as np
import pytest

from skyfacet.data.sky import ImageGeometry
from skyfacet.science.deconvolution.sources import SOURCE
from skyfacet.store import read
from tests.support.random_skies import PIXEL, Case, Source

SKY = Source(-21, 2, 0.2), Source(15, -9, 0.2), Source(-30, 44, 0.1)
IMAGE = ImageGeometry.rectangle(128, 48, PIXEL)


def test_it_is_neither_judged_to_be_invented_nor_listed():
    service, pixels = Case(1, SKY, degrees=5).service, np.zeros((128, 128), np.float32)
    for each in SKY:
        pixels[64 + each.y, 64 + each.x] = each.flux

    run = service.selfcal(image=IMAGE, model=service.upload(IMAGE, pixels))

    steps = run.history.outcomes
    assert (
        max(e.statistics["flux_invented"] for e in steps if "flux_invented" in e.statistics) < 0.01
    )
    [ref] = steps[-1].result.read(service.store).sources
    rows = np.frombuffer(read(service.store, ref), SOURCE)
    assert run.has_gains and sorted(rows["y"]) == pytest.approx([55, 66], abs=0.2)
