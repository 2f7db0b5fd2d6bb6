"""Surveyed lines and flares are in the image and the catalogue, and not in the model."""

from dataclasses import replace

import numpy as np
import pytest

from skyfacet.science.deconvolution.sources import SOURCE
from skyfacet.science.weighting import Weighting
from skyfacet.store import read
from skyfacet.workflows.selfcal.surveying import HAS_STRIP, HAS_TRANSIENTS
from tests.support.random_skies import Case, Source

STEADY = Source(-41, -26, 0.2), Source(30, -8, 0.137), Source(-2, -34, 0.064)
LINE, FLARE = Source(20, 10, 0.2, channel=3), Source(-20, 30, 0.2, dump=3)


@pytest.mark.parametrize("source", [LINE, FLARE], ids=["line", "flare"])
def test_it_is_drawn_and_listed_with_the_peak_of_its_dirty_image(source):
    case = Case(1, (*STEADY, source), degrees=10, weighting=Weighting("briggs", 0))
    run, alone = case.service.selfcal(**case.request), replace(case, sources=(source,), degrees=0)
    steps = alone.service.clean(
        **case.request, cleaning=run.history.outcomes[-1].operation.cleaning
    )
    dirty = next(each.result for each in steps.history.outcomes if each.name == "dirty")
    y, x = 64 + source.y, 64 + source.x
    mean = alone.service.pixels(dirty)[y, x]
    assert run.image[y, x] == pytest.approx(mean, rel=0.03)
    assert abs(run.model[y - 3 : y + 4, x - 3 : x + 4].sum()) < 0.05 * mean  # the point's misfit
    [ref] = run.history.outcomes[-1].result.read(case.service.store).sources
    rows = np.frombuffer(read(case.service.store, ref), SOURCE)
    [listed] = rows[np.hypot(rows["y"] - y, rows["x"] - x) < 0.5]
    assert listed["flux"] == pytest.approx(mean, rel=0.03)
    assert HAS_TRANSIENTS in run.history.warnings


@pytest.mark.parametrize("interference", [0, 20])
def test_a_resolved_line_keeps_what_no_point_holds(interference):
    case = Case(2, (*STEADY, LINE._replace(width=3, flux=2)), degrees=10, interference=interference)
    trial = case.trial(run := case.service.selfcal(**case.request))
    assert HAS_TRANSIENTS in run.history.warnings
    assert not trial.harms and trial.calibrated.flux < 0.05


def test_a_flare_that_lies_anywhere_on_a_strip_is_not_drawn_as_a_point():
    case = Case(3, (*STEADY, LINE, FLARE), "east-west", degrees=10)
    run = case.service.selfcal(**case.request)
    [drawn] = run.history.outcomes[-1].result.read(case.service.store).transients
    assert drawn.source.axis == "frequency" and HAS_STRIP in run.history.warnings
    assert run.image[94, 44] > 0.25 * FLARE.flux
