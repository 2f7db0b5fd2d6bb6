"""Surveyed lines and flares are in the image and the catalogue, and not in the model."""

from dataclasses import replace

import numpy as np
import pytest
import scipy

from skyfacet.data.sky import Beam, ImageGeometry
from skyfacet.science.calibration.gains.directions import Strip, Transient
from skyfacet.science.calibration.samples import SAMPLE
from skyfacet.science.calibration.sources.coarse_images import coarse_image
from skyfacet.science.calibration.sources.pursuit import Pursuit
from skyfacet.science.deconvolution.sources import SOURCE
from skyfacet.science.transients.strips import strip_of, strip_pixels
from skyfacet.science.weighting import Weighting
from skyfacet.store import read
from skyfacet.workflows.selfcal.surveying import HAS_STRIP, HAS_TRANSIENTS
from tests.support.inline_runs import Finished
from tests.support.random_skies import NOISE, PIXEL, Case, Source

STEADY = Source(-41, -26, 0.2), Source(30, -8, 0.137), Source(-2, -34, 0.064)
LINE, FLARE = Source(20, 10, 0.2, channel=3), Source(-20, 30, 0.2, dump=3)


def catalogue_of(case: Case, run: Finished) -> np.ndarray:
    [ref] = run.history.outcomes[-1].result.read(case.service.store).sources
    return np.frombuffer(read(case.service.store, ref), SOURCE)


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
    rows = catalogue_of(case, run)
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
    assert {HAS_STRIP, HAS_TRANSIENTS} <= set(run.history.warnings)
    strip = run.image - case._image((*STEADY, LINE), run.beam)
    assert run.image[94, 44] > 0.25 * FLARE.flux
    assert np.ptp(np.argwhere(strip > 0.9 * strip[94, 44]), axis=0).max() > 100  # pixels long
    beside = ~scipy.ndimage.binary_dilation(strip > 0.5 * strip[94, 44], iterations=6)
    assert beside.mean() > 0.7 and strip[beside].std() < 1.5 * NOISE
    assert np.count_nonzero(catalogue_of(case, run)["flux"] > 10 * NOISE) == len(STEADY) + 1


def test_the_errors_of_a_loud_dump_beside_a_flare_do_not_place_it():
    case = Case.random(890165)
    assert HAS_STRIP in case.service.selfcal(**case.request).history.warnings


@pytest.mark.parametrize("draw", [1, 5])
def test_a_flare_among_interference_on_six_antennas_does_no_harm(draw):
    case = replace(Case.random(903520), draw=draw)
    assert not case.trial(case.service.selfcal(**case.request)).own_harms


@pytest.mark.parametrize(("turn", "length"), [(0, 128), (1e-3, 52), (0.1, 0)])
def test_a_strip_shortens_as_the_array_turns_during_its_flare(turn, length):
    samples, u = np.zeros(1000, SAMPLE), np.linspace(0.01, 0.25, 1000) / PIXEL
    samples["uvw"][:, 0], samples["uvw"][:, 1] = u, u * np.resize([turn, -turn], 1000)
    samples["value"], samples["weight"], samples["frequency"] = 0.25, 1, 1.4e9
    sky = Pursuit(samples, ImageGeometry(128, PIXEL), (1.3e9, 1.5e9), coarse_image)
    strip = strip_of(sky, sky, Transient(0, 10 * PIXEL, "time", (0, 1), (1,)), flux=1)
    # Six sigmas are 6 (0.25 / sqrt(1000)) / (2 pi turn rms(u)), unless the image is smaller.
    assert (np.ptp(strip.ends) / PIXEL if strip else 0) == pytest.approx(length, rel=0.15)


@pytest.mark.parametrize("flux", [2.0, 1000.0])
def test_a_strip_is_as_high_as_a_row_of_points_and_never_outshines_its_flare(flux):
    strip = Strip((0.6, 0.8, 0.0), (-20 * PIXEL, 30 * PIXEL), (flux,) * 32, 1 / PIXEL)
    flare = Transient(-5 * PIXEL, 9 * PIXEL, "time", (0, 1), (1,), strip)
    beam, (y, x) = Beam(6 * PIXEL, 3 * PIXEL, 0.3), np.c_[[9, 5]] + np.outer([3, 4], range(-9, 10))
    points = [Source(5 + 0.8 * k, 9 + 0.6 * k, flux / 200) for k in np.arange(-19.875, 30, 0.25)]
    row = Case(0, ())._image(points, beam)[y + 64, x + 64]
    drawn = strip_pixels(flare, -x * PIXEL, y * PIXEL, beam)
    np.testing.assert_allclose(drawn, row / max(row.max(), 1), atol=1e-3)


def test_the_strip_of_a_wide_image_curves_with_the_sky():
    flare = Transient(
        0, 0, "time", (0, 1), (1,), Strip((0.8, 0, 0.6), (-0.1, 0.1), (1e6,) * 32, 1e4)
    )
    l, m = np.linspace(-0.01, 0.01, 2001), np.array([0.08])
    delays = 0.8 * l + 0.6 * (np.sqrt(1 - l**2 - m**2) - 1)
    drawn = strip_pixels(flare, l, m, Beam(1e-4, 1e-4, 0))
    assert drawn.argmax() == np.abs(delays).argmin() > 1200


@pytest.mark.parametrize(
    ("seed", "share"),
    [(840098, 0.95), (860051, 0.1), (885127, 0.25), (860467, 0.95), (860187, 0.95), (901283, 0.95)],
    ids=[
        "flare on a strip",
        "line beside fainter peaks",
        "flare on seven antennas",
        "strip as high as its flare",
        "strip of long baselines",
        "flare beside a model that moves",
    ],
)
def test_a_bright_one_leaves_only_a_share_of_cleanings_error(seed, share):
    case = Case.random(seed)
    trial = case.trial(case.service.selfcal(**case.request))
    assert not trial.harms and trial.calibrated.image < share * trial.cleaned.image
