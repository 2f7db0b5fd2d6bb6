"""Sources outside the image, lines and flares, in the runs that find them and in their branches."""

from dataclasses import dataclass, replace

import numpy as np
import pytest

from skyfacet.api.schemas import Parent
from skyfacet.data.selection import Selection
from skyfacet.data.sky import ImageGeometry
from skyfacet.errors import BadInputError
from skyfacet.science.calibration.gains.chain import flux_of
from skyfacet.science.calibration.gains.extrapolation import with_only_sure_terms
from skyfacet.science.calibration.selfcal import CONTINUUM, Strategy, default_cycles
from skyfacet.science.calibration.sources.outside import Search, on_pixels
from skyfacet.state.runs import Runs
from skyfacet.workflows.selfcal.continuum import HAS_FAINT_LINES
from skyfacet.workflows.selfcal.surveying import HAS_TRANSIENTS
from tests.support.inline_runs import Finished
from tests.support.random_skies import NOISE, PIXEL, Case, Source

INSIDE = Source(5, 10, 1.0), Source(-12, 7, 0.6), Source(13, -14, 0.4)
APART = Source(5, 10, 1.0), Source(-40, 27, 0.6), Source(33, -34, 0.4)
OUTSIDE = Source(90, 20, 3.0)


@pytest.mark.parametrize(
    ("width", "height", "beside"), [(128, 48, Source(15, 50, 3.0)), (48, 128, Source(-45, 9, 3.0))]
)
def test_a_source_beside_a_rectangle_is_subtracted(width, height, beside):
    case = Case(1, (*INSIDE, beside), degrees=30)
    run = case.service.selfcal(image=(image := ImageGeometry.rectangle(width, height, PIXEL)))
    residual = case.service.pixels(run.history.latest("image").result)
    assert run.has_gains and residual[image.window].std() < 1.2 * NOISE


def test_a_point_on_the_last_pixel_is_listed_whole_and_one_beyond_it_is_not():
    image = ImageGeometry.rectangle(64, 32, 1e-4)
    assert on_pixels(image, 3.3e-4, -7.7e-4) == (3.3e-4, -7.7e-4)
    np.testing.assert_allclose(on_pixels(image, 32.4e-4, 15.3e-4), (32e-4, 15e-4))
    np.testing.assert_allclose(on_pixels(image, -31.4e-4, -16.3e-4), (-31e-4, -16e-4))
    assert on_pixels(image, 0, 15.6e-4) is on_pixels(image, -31.6e-4, 0) is None


def branching(monkeypatch, case: Case):
    """Self-calibrate a case, and return a function that goes on from one of its cycles."""
    parent = replace(case.service.unfinished("image", **case.request), state="complete")
    monkeypatch.setattr(Runs, "get", lambda *_: parent)

    def branch(cycle: int, count: int, bands: int = 1, **request) -> Finished:
        cycles = [
            replace(each, calibration=replace(each.calibration, bands=bands))
            for each in default_cycles(count, cycle)
        ]
        origin = Parent(run=parent.id, cycle=cycle)
        return case.service.selfcal(**case.request, parent=origin, cycles=cycles, **request)

    return branch


def directions_of(case: Case, run: Finished) -> list[str]:
    gains = run.history.latest("image").operation.gains
    return [each.name for each in case.service.gains(gains).directions]


@pytest.mark.parametrize("varying", [{"dump": 9}, {"channel": 3}])
def test_a_branch_takes_over_its_parents_line_or_flare(monkeypatch, varying):
    case = Case(3, (*INSIDE, Source(30, -25, 0.4, **varying)), degrees=20, channels=16, dumps=24)
    branch = branching(monkeypatch, case)
    for run in branch(1, 1), branch(3, 0), branch(2, 1, bands=2):
        assert HAS_TRANSIENTS in run.history.warnings
        assert run.image[39, 94] == pytest.approx(0.4, rel=0.02) and not run.model[39, 94]
        assert case.errors(run).image < 1.6


def test_a_branch_keeps_only_the_directions_that_its_settings_ask_for(monkeypatch):
    case = Case(2, (*APART, OUTSIDE), degrees=30)
    branch = branching(monkeypatch, case)
    kept = directions_of(case, branch(2, 0))
    assert len(kept) > 2 and "outside-1" in kept
    fewer = branch(2, 1, strategy=Strategy(directions=1))
    assert len(names := directions_of(case, fewer)) == 2 and "outside-1" in names
    assert case.errors(fewer).image < 1.5

    whole = branch(2, 0, strategy=Strategy(directions=0, outside=False))
    assert directions_of(case, whole) == [] and case.errors(whole).image > 10

    with pytest.raises(BadInputError, match="which plain solves cannot"):
        branch(2, 1, bands=2)
    case.service.workflow(
        **case.request,
        parent=Parent(run="run", cycle=2),
        cycles=[replace(default_cycles()[-1], refined=False)],
        strategy=Strategy(outside=False),
    )


def test_no_cycle_finds_sources_that_a_later_plain_solve_would_drop():
    case, cycles = Case(2, INSIDE), default_cycles(4)
    cycles[2] = replace(cycles[2], refined=False)
    stages = case.service.workflow(**case.request, cycles=cycles).stages
    refinements = [each.solver.refinement for each in stages]
    assert [each and each.search for each in refinements] == [False, False, None, True]


@dataclass(frozen=True)
class Steep(Case):
    """A case whose source outside has a spectral index, as a primary beam gives it."""

    index: float = 0.0

    def _visibilities(self, source, uvw, frequencies, dumps):
        flat = super()._visibilities(source, uvw, frequencies, dumps)
        return flat * (frequencies / frequencies.mean()) ** (self.index * (source.x > 64))


@pytest.mark.parametrize(
    ("degrees", "index", "lines"), [(30, 0, "0:20~31"), (30, -8, "0:0~13"), (0, -3, "0:20~31")]
)
def test_a_source_outside_keeps_its_spectrum_in_line_channels_at_an_end(degrees, index, lines):
    band = 1.4e9, 1.42e9
    case = Steep(4, (*APART, OUTSIDE), degrees=degrees, channels=32, band=band, index=index)
    run = case.service.selfcal(**case.request, selection=Selection(line_channels=lines))
    frequencies = np.linspace(*band, 32)
    for step in run.history.outcomes:
        if step.name == "survey-sources" or step is run.history.latest("image"):
            table = case.service.gains(getattr(step.operation, "gains", None) or step.result)
            [source] = (each for each in table.directions if not each.inside)
            shares = flux_of(source, band, frequencies) / frequencies**index
            assert np.ptp(shares) < 0.03 * shares.mean()


def test_a_spectrum_keeps_every_term_that_is_measured_or_that_spans_its_band():
    true = np.array([3, -1, 0.5, 0.2, 1e-5, -1e-5])
    whole, part = (np.vander(np.linspace(-1, end, 40), 6, True) for end in (1, 0.2))
    assert (with_only_sure_terms(true, whole.T @ whole, 1.0) == true).all()
    fitted = with_only_sure_terms(true, part.T @ part, 1e-6)
    np.testing.assert_allclose(fitted, true, atol=1e-4)
    assert not fitted[4:].any()


def test_a_branch_with_no_cycles_fits_its_continuum_without_faint_lines(monkeypatch):
    line = Source(30, -25, 0.006, channel=9)
    case = Case(3, (*INSIDE, line), degrees=20, channels=32, band=(1.4e9, 1.42e9))
    run = branching(monkeypatch, case)(3, 0)
    assert HAS_FAINT_LINES in run.history.warnings
    [continuum] = (each for each in run.history.kept_finished_steps if each.series == CONTINUUM)
    assert abs(case.service.pixels(continuum.result)[37:42, 92:97].sum()) < 0.3 * line.flux


def test_a_source_outside_is_restored_where_its_gains_put_it(monkeypatch):
    """A search has misplaced it, as one does beside the part of it that the model has taken."""
    usual = Search.sources

    def moved(each):
        return replace(each, l=each.l + 0.3 * PIXEL, m=each.m - 0.2 * PIXEL)

    def misplaced(search):
        return [replace(moved(e), points=tuple(map(moved, e.points))) for e in usual(search)]

    monkeypatch.setattr(Search, "sources", misplaced)
    sky = Source(64.5, 10, 1), Source(-20, 30, 0.8), Source(10, -40, 0.5)
    case = Case(0, sky, "compact", 24, 8, 4)
    run = case.service.selfcal(**case.request)
    assert np.abs(run.image - case._image(sky, run.beam)).max() < 0.007  # Jy/beam, or 7 sigmas
