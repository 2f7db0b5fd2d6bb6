"""Whole self-calibrations of skies that have come to harm, beside the truth and cleaning alone."""

from dataclasses import replace
from itertools import pairwise
from unittest.mock import Mock

import numpy as np
import pytest

from benchmarks.edge_points import OFFSETS, with_edge_point
from skyfacet.admission.workflows.builder import WorkflowBuilder
from skyfacet.api.schemas import NewSelfcal, Parent, RunOptions
from skyfacet.client.cycles import cycles
from skyfacet.errors import BadInputError, NotFoundError
from skyfacet.operations import Density, Psf
from skyfacet.planning import Plan
from skyfacet.science.calibration import Calibration, Flag, judge
from skyfacet.science.calibration.gains.chain import BandpassBins
from skyfacet.science.calibration.gains.gain_table import chain_dtype
from skyfacet.science.calibration.refinement import refine_bandpass, refine_fast_terms
from skyfacet.science.calibration.selfcal import FINAL_CLEANING, Cycle, Strategy, default_cycles
from skyfacet.science.calibration.solving.antenna_sums import (
    BINNED_IMAGINARY,
    BINNED_POWER,
    BINNED_REAL,
    DELAY_BINS,
    POWER,
    POWER_SQUARES,
    ROWS,
    SCATTER,
    WEIGHT,
    SlowSums,
    columns_for,
    parts_of,
)
from skyfacet.science.calibration.solving.centring import shift_in_phases
from skyfacet.science.deconvolution import Cleaning
from skyfacet.science.transients.changing_sky import ChangingSky
from skyfacet.science.weighting import Weighting
from skyfacet.simulate import Simulation
from skyfacet.state.records import Run
from skyfacet.state.runs import Runs
from skyfacet.store import read
from tests.support.inline_runs import InlineService
from tests.support.random_skies import PIXEL, Case, Source, harms
from tests.support.true_sky import TrueSky

FAINT = Source(-41, -26, 0.2), Source(30, 8, 0.137), Source(-41, -7, 0.094), Source(-2, -34, 0.064)
BRIGHT = Source(-21, 13, 2), Source(30, 8, 0.9), Source(-40, -27, 0.4), Source(-2, -34, 0.2)
STEADY = Source(10, 5, 2), Source(-35, 30, 1), Source(40, -38, 0.5), Source(-20, -30, 0.2)
STEADY += (Source(25, 44, 0.05),)
UNSEARCHED = 900, 510  # pixels from the middle, where no search reaches
FEW = {"dumps": 60, "channels": 4, "band": (1.25e9, 1.45e9), "hours": 10, "size": 256}
THINNED = {"antennas": 40, "dumps": 5, "channels": 128, "band": (1.0e9, 1.45e9)}


def open_bug(page: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{page}.md")


def beside_cleaning(case: Case):
    """Return a self-calibration, and the run that only cleans with the same settings."""
    run = case.service.selfcal(**case.request)
    cleaning = run.history.outcomes[-1].operation.cleaning
    return run, case.service.clean(**case.request, cleaning=cleaning)


@pytest.mark.parametrize(
    "case",
    [
        Case(1, (*FAINT, Source(72, 20, 5)), antennas=30),
        Case(2, (*FAINT, Source(65, 20, 5)), "Y", antennas=30, degrees=15),
        Case(3, (*FAINT, Source(300, 170, 5)), **THINNED),
        Case(4, (*FAINT, Source(20, 10, 0.5, channel=9)), channels=32, degrees=20),
        Case(5, (*FAINT, Source(20, 10, 0.5, dump=9)), dumps=24),
        Case.random(3051),
        *map(Case.random, [1052, 1006, 4031, 6036, 6045, 8187, 8432, 9015, 9026, 10037]),
        *map(Case.random, [9114, 10021, 10076, 12089, 21256, 11090, 33057]),
        *map(Case.random, [10102, 33103, 33069, 50295, 40069]),
        *map(Case.random, [41299, 21457, 21143, 40083, 61476]),
        *map(Case.random, [200001, 41251]),
    ],
    ids=[
        "beyond the edge",
        "on the edge",
        "far and thinned",
        "line with errors",
        "flare",
        "five antennas",
        "flare with errors",
        "edge with a long beam",
        "far shift of middling phases",
        "slight errors and doubtful delays",
        "grating lobes beyond the edge",
        "flare that outshines the sky",
        "flare that leaves a misfit",
        "flare that slight amplitudes do not excuse",
        "edge that the first gains follow",
        "interference and a source on the edge",
        "line and flare",
        "lower residual only by more rounds",
        "edge that no model can hold",
        "gains that wander after a far source",
        "wandering gains and a residual that has not halved",
        "errors that grow clear by fitting a flare",
        "clear errors that could be a shift to the edge",
        "diffuse emission and few dumps",
        "diffuse emission that a sample's model lacks",
        "flare that passes for clear errors",
        "line that inflates the thermal noise",
        "flare that false delays would scatter",
        "line that the bandpass absorbs",
        "flare that amplitudes absorb",
        "far source that inflates the thermal noise",
        "flare that its own direction would absorb",
        "line that its own direction would absorb",
        "edge that the search splits into several sources",
        "gains that wander after a far source that no search finds",
    ],
)
def test_it_is_no_worse_than_cleaning_alone(case):
    run, cleaned = beside_cleaning(case)
    assert not harms(case.errors(run), case.errors(cleaned))


@pytest.mark.parametrize(
    "seed", [730062, 730113], ids=["delays move the sky", "interference brightens a source"]
)
def test_what_true_gains_take_from_a_pixel_is_not_counted_as_lost(seed):
    case = Case.random(seed)
    assert case.errors(case.service.selfcal(**case.request)).image < 1.2  # or 11 and 22 without


@pytest.mark.parametrize(
    ("seed", "most"),
    [(800184, 1.2), (700039, 1.4), (700205, 15), (810174, 6), (840263, 2), (840215, 2)],
    ids=[
        "as deep as its rival",
        "ghosts of steady errors",
        "taper and diffuse",
        "taper and few",
        "large steady phases",
        "at the noise before its rival",
    ],
)
def test_good_gains_are_not_given_up(seed, most):
    case = Case.random(seed)
    run = case.service.selfcal(**case.request)
    assert run.has_gains and case.errors(run).image < most


def test_the_ghosts_of_large_steady_errors_are_not_counted_as_lost_sources():
    case = Case.random(820145)
    run = case.service.selfcal(**case.request)
    assert run.has_gains and run.history.outcomes[-1].statistics["flux_lost"] < 0.1


def test_the_dump_of_a_flare_that_outshines_the_sky_keeps_its_gains():
    case = Case.random(820061)
    assert not case.trial(case.service.selfcal(**case.request)).harms


def test_the_channels_into_which_a_model_spreads_a_bright_line_are_not_rejected():
    case = Case.random(840084)
    run = case.service.selfcal(**case.request)
    assert run.history.latest("image").statistics.get("rejected_fraction", 0) < 0.03
    assert not case.trial(run).harms


def test_slight_gains_do_no_harm_beside_a_line_and_a_far_brighter_source_on_the_edge():
    case = Case.random(840229)
    assert not case.trial(case.service.selfcal(**case.request)).own_harms


def test_the_delays_of_a_misplaced_flare_do_not_move_the_sky():
    case = Case.random(820140)
    assert case.errors(case.service.selfcal(**case.request)).position < 0.1


def test_true_gains_are_kept_though_they_brighten_the_artefacts_of_a_flare():
    case = Case.random(50251)
    trial = case.trial(case.service.selfcal(**case.request))
    assert not harms(trial.calibrated, trial.ideal)
    assert trial.calibrated.flux < trial.cleaned.flux - 0.1 and "position" not in trial.harms


@pytest.mark.parametrize(("seed", "when"), [(31, {"channel": 3}), (34, {"dump": 3})])
def test_far_louder_interference_does_not_hide_a_source_among_the_outliers(seed, when):
    case = Case(seed, (*BRIGHT, Source(20, -20, 0.1, **when)), antennas=14, interference=200)
    run, cleaned = beside_cleaning(case)
    assert run.image[44, 84] == pytest.approx(0.1, rel=0.1)
    assert case.errors(run).image < 0.5 * case.errors(cleaned).image


@pytest.mark.parametrize("seed", [880045, 880078, 880136])
def test_interference_that_peaks_near_the_phase_centre_is_not_taken_for_sky(seed):
    case = Case.random(seed)
    run, cleaned = beside_cleaning(case)
    assert run.history.latest("image").operation.outliers
    assert case.errors(run).image < 0.5 * case.errors(cleaned).image


@pytest.mark.parametrize(
    "case",
    [Case.random(897285), replace(Case.random(895042), interference=27), Case.random(897074)],
    ids=["one-sided by chance", "above its ring", "beside a true line"],
)
def test_interference_does_not_double_the_error(case):
    both = case, replace(case, interference=0)
    loud, quiet = (each.errors(each.service.selfcal(**each.request)).image for each in both)
    assert loud < 2 * quiet


def test_rejected_interference_does_not_vouch_for_gains_that_absorb_a_line():
    steady = Case.random(910295)
    line = Source(31.3, 48.4, 0.91, width=6.0, channel=2)
    case = replace(steady, sources=(*steady.sources, line), interference=245)
    run = case.service.selfcal(**case.request)
    assert not run.has_gains and case.errors(run).image < 2  # with those gains it is 20


def test_cleaning_spreads_a_flare_that_its_dump_sees_as_a_ridge():
    """The stated limit: no gains have a part in it, and the dirty image has the whole flux."""
    case = Case(1, (Source(10, 20, 0.2, dump=3),), "east-west", antennas=40, dumps=8)
    run = case.service.clean(**case.request, cleaning=FINAL_CLEANING)
    dirty = next(each.result for each in run.history.outcomes if each.name == "dirty")
    assert case.service.pixels(dirty)[84, 74] == pytest.approx(0.2, rel=0.03)
    assert run.image[84, 74] < 0.8 * 0.2


@pytest.mark.parametrize(
    "seed",
    [898087, 903991],
)
def test_it_does_no_harm_that_the_true_gains_do_not(seed):
    case = Case.random(seed)
    assert not case.trial(case.service.selfcal(**case.request)).own_harms


def test_gains_beside_a_bright_line_do_the_steady_sky_no_harm():
    case = Case.random(800213)
    trial = case.trial(case.service.selfcal(**case.request))
    assert trial.calibrated.image < 1.5 and not trial.harms


def test_a_line_that_is_left_out_as_outliers_gets_the_bandpass_of_its_neighbours():
    case = Case.random(20066)
    run = case.service.selfcal(**case.request)
    assert run.has_gains and case.errors(run).image < 10  # it is 9 if the data have no errors


def test_the_dimming_by_clear_errors_excuses_no_far_higher_residual():
    case = replace(Case.random(161437), degrees=30.0)
    assert not harms(*map(case.errors, beside_cleaning(case)))


def test_clear_gains_are_kept_though_a_far_source_rules_the_residual():
    case = replace(Case.random(83016), degrees=40.0)
    run, cleaned = beside_cleaning(case)
    assert case.errors(run).flux < 0.1 < case.errors(cleaned).flux


@pytest.mark.parametrize("seed", [3051, 10037])
def test_beside_a_source_on_the_edge_it_is_no_worse_than_a_plain_clean(seed):
    case, plain = Case.random(seed), Cleaning(auto_mask=5, auto_threshold=1)
    cleaned = case.service.clean(**case.request, cleaning=plain)
    assert not harms(case.errors(case.service.selfcal(**case.request)), case.errors(cleaned))


@pytest.mark.parametrize("shape", [{"channels": 32}, THINNED], ids=["whole", "thinned"])
def test_a_run_without_gains_has_its_line_and_none_of_its_artefacts(shape):
    case = Case(6, (*FAINT, Source(20, 10, 0.2, channel=9)), **shape)
    run = case.service.selfcal(**case.request)
    assert not run.has_gains and not run.history.latest("image").operation.outliers
    assert case.errors(run).image < 1.15
    assert run.image[64 + 10, 64 + 20] == pytest.approx(0.2, rel=0.05)


@pytest.mark.parametrize(
    "case",
    [
        Case(10, BRIGHT, antennas=40, degrees=75),
        Case(11, BRIGHT, "Y", antennas=24, degrees=75),
        Case(12, BRIGHT, "east-west", antennas=14, dumps=40, degrees=60),
    ],
    ids=lambda case: case.layout,
)
def test_large_errors_of_phase_are_corrected_without_a_model(case):
    run = case.service.selfcal(**case.request)
    errors = case.errors(run)
    assert run.has_gains and errors.flux < 0.03 and errors.position < 0.1


def give_model(monkeypatch, case: Case, sources: tuple[Source, ...]) -> None:
    """Let the case's service find a model of these sources."""
    sky = replace(case, sources=sources, degrees=0)
    true = sky.service.clean(**sky.request, cleaning=FINAL_CLEANING).history.latest("model")
    model = true.result.image(sky.service.store)
    for tile in filter(None, model.tiles):
        case.service.store.put(tile.key, read(sky.service.store, tile))
    monkeypatch.setattr(WorkflowBuilder, "find_image", lambda *_: model)


def from_model(monkeypatch, case: Case, sources: tuple[Source, ...]):
    """Self-calibrate from a model of these sources."""
    give_model(monkeypatch, case, sources)
    return case.service.selfcal(**case.request, model="model")


@pytest.mark.parametrize(
    ("flux", "degrees", "known"),
    [(40, 0, 4), (15, 0, 1), (40, 150, 4)],
    ids=["whole model", "one point", "random phases"],
)
def test_a_starting_model_does_not_draw_a_far_source_into_the_image(
    monkeypatch, flux, degrees, known
):
    case = Case(13, (*BRIGHT, Source(*UNSEARCHED, flux)), antennas=24, degrees=degrees)
    cleaned = case.service.clean(**case.request, cleaning=FINAL_CLEANING)
    run = from_model(monkeypatch, case, BRIGHT[:known])
    assert not run.has_gains
    assert degrees or not harms(case.errors(run), case.errors(cleaned))  # or it shows only noise


@pytest.mark.parametrize(("flux", "known"), [(40, 4), (15, 1)])
def test_nor_does_it_draw_one_that_the_survey_reaches(monkeypatch, flux, known):
    case = Case(13, (*BRIGHT, Source(300, 170, flux)), antennas=24)
    assert case.errors(from_model(monkeypatch, case, BRIGHT[:known])).image < 1.3


@pytest.mark.parametrize(("scale", "known"), [(0.1, 4), (10, 4), (1, 1), (10, 1)])
def test_a_starting_model_corrects_random_phases_where_no_delays_vouch_for_them(
    monkeypatch, scale, known
):
    case = Case(14, BRIGHT, antennas=24, degrees=150, channels=4, band=(1.4499e9, 1.45e9))
    given = tuple(each._replace(flux=scale * each.flux) for each in BRIGHT[:known])
    run = from_model(monkeypatch, case, given)
    assert run.has_gains and case.errors(run).flux < 0.03


def test_a_starting_model_that_is_far_too_bright_does_no_harm(monkeypatch):
    case = Case(14, BRIGHT, antennas=24, degrees=30)
    run = from_model(monkeypatch, case, tuple(e._replace(flux=1000 * e.flux) for e in BRIGHT))
    assert run.has_gains and not run.history.warnings
    assert case.errors(run).image < 1.2 and case.errors(run).flux < 0.005


def test_gains_do_not_make_up_for_a_point_just_beyond_the_last_pixel():
    case = Case.random(861029)
    assert case.errors(case.service.selfcal(**case.request)).image < 1.2  # or 1.66


@pytest.mark.parametrize(("seed", "degrees"), [(904000, 0), (904050, 1)], ids=["edge", "corner"])
def test_gains_do_not_make_up_for_a_point_between_the_last_two_pixels(seed, degrees):
    case = with_edge_point(seed, OFFSETS, degrees)
    assert case.errors(case.service.selfcal(**case.request)).image < 1.5  # or 6.7 and 10.6


def test_a_starting_model_keeps_its_point_between_the_last_two_pixels(monkeypatch):
    case = Case(904500, (*FAINT, Source(62.6, 20, 3)), antennas=24, degrees=4)
    run = from_model(monkeypatch, case, (*FAINT, Source(63, 20, 1.8), Source(62, 20, 1.2)))
    assert run.has_gains and case.errors(run).image < 1.5  # or 3.4, if it is subtracted twice


def error_of_cleaning(case: Case) -> float:
    cleaning = case.service.workflow(**case.request).cleaning
    return case.errors(case.service.clean(**case.request, cleaning=cleaning)).image


@pytest.mark.parametrize(
    ("seed", "offsets"), [(904050, [-1.5] * 10), (904217, [-20.5] * 6)], ids=["corner", "inside"]
)
def test_a_very_bright_point_between_pixels_is_cleaned_on_few_antennas(seed, offsets):
    assert error_of_cleaning(with_edge_point(seed, offsets, degrees=0)) < 3


def test_a_baseline_shorter_than_a_wide_field_does_not_make_the_major_cycles_swing():
    case = with_edge_point(904217, [-20.5] * 3, degrees=0)
    sources = tuple(each._replace(x=5 * each.x, y=5 * each.y) for each in case.sources)
    assert error_of_cleaning(replace(case, size=640, sources=sources)) < 1.2  # or 11


def test_a_very_bright_point_three_pixels_from_the_edge_is_restored_without_rings():
    assert error_of_cleaning(with_edge_point(904213, [-3.3] * 3, degrees=0)) < 3


def test_a_very_bright_point_beside_the_last_pixel_is_cleaned_to_the_noise():
    assert error_of_cleaning(with_edge_point(904200, [-1.5] * 3, degrees=0)) < 1.5


def branch_of(monkeypatch, case: Case, parent: Run, count: int, cycle: int = 2):
    """Go on from one cycle of a run, with so many cycles more."""
    monkeypatch.setattr(Runs, "get", lambda *_: parent)
    origin = Parent(run=parent.id, cycle=cycle)
    return case.service.selfcal(**case.request, parent=origin, cycles=default_cycles(count, cycle))


def test_a_branch_gives_up_gains_that_had_not_settled_in_its_parent(monkeypatch):
    """The search no longer takes aliases for sources, so the parent is given such figures."""
    case, wandering = Case(3, BRIGHT, degrees=20), {"change": 0.4, "outside_sources": 4}
    parent = case.service.unfinished("model-final-1", **case.request)
    steps = [
        replace(each, statistics=each.statistics | wandering) if "gains" in each.makes else each
        for each in parent.steps
    ]
    parent = replace(parent, agenda=replace(parent.agenda, steps=tuple(steps)))
    run = branch_of(monkeypatch, case, parent, count=0, cycle=3)
    [verdict] = (each for each in run.history.warnings if "left the data as they are" in each)
    assert not run.has_gains and "did not settle" in verdict


def test_a_branch_that_gives_up_its_gains_still_subtracts_the_surveyed_sources(monkeypatch):
    case = Case(13, (*FAINT, Source(300, 170, 1)), degrees=4)
    parent = case.service.unfinished("image", **case.request)
    monkeypatch.setattr(judge, "objection", lambda _: "it was told to")
    run = branch_of(monkeypatch, case, parent, count=1, cycle=3)
    assert not run.has_gains and case.errors(run).image < 2.5  # or 5.8, with that source


@pytest.mark.parametrize(("degrees", "doubted"), [(2, True), (20, False)])
def test_a_branch_knows_that_its_parent_found_no_clear_errors_at_first(
    monkeypatch, degrees, doubted
):
    case = Case(3, BRIGHT, degrees=degrees)
    parent = case.service.unfinished("model-final-1", **case.request)
    monkeypatch.setattr(judge, "objection", objection := Mock(return_value="it was asked"))
    assert not branch_of(monkeypatch, case, parent, count=0, cycle=3).has_gains
    assert objection.call_args.args[0].doubted == doubted


@pytest.mark.parametrize("seed", [12089, 20175, 30147])
def test_a_branch_beside_aliases_is_no_worse_than_cleaning_alone(monkeypatch, seed):
    case = Case.random(seed)
    parent = case.service.unfinished("model-final-1", **case.request)
    assert not case.trial(branch_of(monkeypatch, case, parent, count=0, cycle=3)).harms


@pytest.mark.parametrize("count", [0, 1])
@pytest.mark.parametrize("model", ["stored", "deleted"])
@pytest.mark.parametrize("place", [(300, 170), UNSEARCHED])
def test_a_branch_does_not_trust_gains_that_drew_a_far_source(monkeypatch, model, count, place):
    case = Case(13, (*BRIGHT, Source(*place, 40)), antennas=24)
    with monkeypatch.context() as for_parent:
        give_model(monkeypatch if model == "stored" else for_parent, case, BRIGHT)
        parent = case.service.unfinished("model-3-1", **case.request, model="model")
    if model == "deleted":
        monkeypatch.setattr(WorkflowBuilder, "find_image", Mock(side_effect=NotFoundError("")))
    run = branch_of(monkeypatch, case, parent, count)
    cleaned = case.service.clean(**case.request, cleaning=FINAL_CLEANING)
    assert not harms(case.errors(run), case.errors(cleaned))
    assert not run.has_gains if place == UNSEARCHED else case.errors(run).image < 1.3


@pytest.mark.parametrize("count", [0, 1])
@pytest.mark.parametrize("model", [None, "model"])
def test_a_branch_keeps_the_good_gains_of_a_run_that_has_not_ended(monkeypatch, model, count):
    narrow = {"degrees": 150, "channels": 4, "band": (1.4499e9, 1.45e9)}
    case = Case(14, BRIGHT, antennas=24, **narrow if model else {"degrees": 30})
    give_model(monkeypatch, case, BRIGHT)
    parent = case.service.unfinished("model-3-1", **case.request, model=model)
    run = branch_of(monkeypatch, case, parent, count)
    assert run.has_gains and case.errors(run).flux < 0.03


def test_a_false_peak_of_a_starting_model_does_not_vouch_for_a_far_source(monkeypatch):
    sky = Case.random(7013)
    points = [s for s in sky.sources if abs(s.x) < 55 > abs(s.y) and s[3:] == (0, None, None)]
    case = replace(sky, sources=(*points, Source(321.6, 138.7, 3.95)), degrees=20, interference=0)
    cleaned = case.service.clean(**case.request, cleaning=FINAL_CLEANING)
    run = from_model(monkeypatch, case, (points[0],))
    assert case.errors(run).flux < case.errors(cleaned).flux + 0.05


def test_a_starting_model_that_is_far_too_bright_still_gives_an_image_at_the_noise(monkeypatch):
    case = Case(3, BRIGHT, degrees=20)
    run = from_model(monkeypatch, case, tuple(s._replace(flux=100 * s.flux) for s in BRIGHT))
    assert case.errors(run).image < 1.2


def test_a_flare_whose_every_sample_is_an_outlier_stays_in_the_calibrated_image():
    case = Case(15, (*FAINT, Source(20, 10, 0.15, dump=9)), antennas=12, dumps=80, degrees=20)
    run = case.service.selfcal(**case.request)
    assert run.has_gains and run.image[74, 84] == pytest.approx(0.15, rel=0.1)


@pytest.mark.parametrize("state", ["running", "complete"])
def test_a_branch_with_no_cycles_keeps_a_flare(monkeypatch, state):
    case = Case(15, (*FAINT, Source(20, 10, 0.15, dump=9)), antennas=12, dumps=80, degrees=20)
    parent = replace(case.service.unfinished("image", **case.request), state=state)
    run = branch_of(monkeypatch, case, parent, count=0, cycle=3)
    assert run.has_gains and run.image[74, 84] > 0.1


@pytest.mark.parametrize("has_looked", [False, True])
def test_a_branch_trusts_only_a_parent_that_looked_for_sky_among_outliers(monkeypatch, has_looked):
    case = Case(3, BRIGHT, degrees=20, interference=30)
    parent = replace(case.service.unfinished("image", **case.request), state="complete")
    agenda = replace(parent.agenda, discarded=() if has_looked else ("outliers",))
    monkeypatch.setattr(Runs, "get", lambda *_: replace(parent, agenda=agenda))
    origin = Parent(run=parent.id, cycle=1)
    assert case.service.workflow(**case.request, parent=origin, cycles=[]).screened == has_looked


def test_a_branch_is_planned_for_the_terms_of_its_parents_model(monkeypatch):
    def facet_bytes(terms: int) -> int:
        cycles = [Cycle(Cleaning(niter=20, nmiter=1, spectral_terms=terms), Calibration("phase"))]
        parent = case.service.unfinished("image", **case.request, cycles=cycles)
        monkeypatch.setattr(Runs, "get", lambda *_: parent)
        request = {"parent": Parent(run=parent.id, cycle=1), "cleaning": Cleaning(spectral_terms=1)}
        new = NewSelfcal(owner="tester", observation="sky", **case.request | request, cycles=[])
        workflow, documents = case.service._build(new)
        return Plan.decode(documents.contents[workflow.data.plan]).facet_bytes

    case = Case(3, BRIGHT, channels=8, band=THINNED["band"], degrees=20)
    assert facet_bytes(3) > facet_bytes(1)


class Glitched(Case):
    """In one dump the phases jump, and all the amplitudes rise by a fifth."""

    def _gains(self, dice: np.random.Generator) -> np.ndarray:
        gains, jumps = super()._gains(dice), np.random.default_rng(21).normal(size=self.antennas)
        gains[5] *= 1.2 * np.exp(1j * np.radians(70) * (jumps - jumps.mean()))
        return gains


def test_a_glitch_that_brightens_its_dump_is_not_taken_for_a_flare():
    case = Glitched(21, BRIGHT, antennas=24, degrees=15)
    run = case.service.selfcal(**case.request)
    assert not run.history.warnings and case.errors(run).image < 3


class Stormy(Case):
    """Towards the second source, the phases are 75 degrees out for 8 dumps, and then calm down."""

    def _visibilities(self, source, uvw, frequencies, dumps) -> np.ndarray:
        phases = np.random.default_rng([self.seed, 7]).normal(size=(self.dumps, self.antennas))
        phases *= np.radians(75) * (source == self.sources[1])
        phases[8:] *= 0.1
        first, second = np.triu_indices(self.antennas, 1)
        turns = np.exp(1j * (phases[:, first] - phases[:, second])).reshape(-1, 1)
        return super()._visibilities(source, uvw, frequencies, dumps) * turns


def test_a_source_that_its_own_phases_dim_for_a_while_is_not_taken_for_a_flare():
    case = Stormy(1, STEADY, dumps=12, degrees=15)
    run = case.service.selfcal(**case.request)
    assert run.has_gains and case.errors(run).flux < 0.05  # cleaning alone has 0.22


class Scalloped(Case):
    """In every eighth channel, each antenna has a steady phase of its own, of about 20 degrees."""

    AMPLITUDE = 0.0  # the rms of its log amplitude there

    def _visibilities(self, source, uvw, frequencies, dumps) -> np.ndarray:
        own = np.random.default_rng([self.seed, 7]).normal(size=(self.antennas, 1))
        louder = np.random.default_rng([self.seed, 8]).normal(size=own.shape) * self.AMPLITUDE
        errors = (louder + 1j * np.radians(20) * own) * (np.arange(self.channels) % 8 == 0)
        first, second = np.triu_indices(self.antennas, 1)
        turns = np.tile(np.exp(errors[first] + errors[second].conj()), (self.dumps, 1))
        return super()._visibilities(source, uvw, frequencies, dumps) * turns


def test_the_antennas_own_phases_in_a_few_channels_are_not_taken_for_lines():
    case = Scalloped(1, STEADY, dumps=12, channels=32)
    run = case.service.selfcal(**case.request)
    assert run.has_gains and case.errors(run).image < 1.3  # cleaning alone has 2.1


class Notched(Scalloped):
    AMPLITUDE = 0.3


def test_nor_are_their_own_amplitudes():
    case = Notched(2, STEADY, dumps=12, channels=32)
    run = case.service.selfcal(**case.request)
    assert run.has_gains and case.errors(run).image < 1.3


class Deaf(Case):
    """One antenna receives only noise."""

    def _gains(self, dice: np.random.Generator) -> np.ndarray:
        return super()._gains(dice) * (np.arange(self.antennas) != 3)


def test_the_psf_is_made_again_without_the_samples_that_gains_flag():
    case = Deaf(23, BRIGHT, antennas=12, degrees=20)
    history = case.service.selfcal(**case.request).history
    first, last = history.outcomes[0], history.latest("psf")
    assert last.statistics["gridded_weight"] < 0.9 * first.statistics["gridded_weight"]


@pytest.mark.parametrize(
    ("scheme", "shape", "strategy"),
    [("uniform", {"antennas": 12}, Strategy()), ("briggs", THINNED, Strategy(max_reads=6.3))],
    ids=["whole", "firm limit"],
)
def test_the_final_weights_count_no_sample_that_gains_flag(scheme, shape, strategy):
    case = Deaf(23, BRIGHT, degrees=20, weighting=Weighting(scheme), **shape)
    service = case.service
    run = service.selfcal(**case.request, strategy=strategy)
    restore, residual = run.history.outcomes[-1].operation, run.history.latest("image").operation
    assert run.has_gains and run.reads <= (strategy.max_reads or np.inf)
    found = [service.pixels(each) for each in (restore.psf, restore.residual)]
    service.plan = Plan.decode(read(service.store, run.history.latest("psf").data.plan))
    weights = {"weighting": case.weighting, "gains": residual.gains}
    density = service.run(Density(**weights))
    psf = service.run(Psf(**weights, density=density, band_edges=residual.band_edges))
    wanted = [
        service.pixels(each) for each in (psf, service.run(replace(residual, density=density)))
    ]
    for ours, theirs in zip(found, wanted, strict=True):
        assert np.abs(ours - theirs).max() < 1e-6 * np.abs(theirs).max()


@pytest.mark.parametrize("count", [0, 1])
def test_a_branch_does_not_end_with_the_density_that_it_has_copied(monkeypatch, count):
    case = Deaf(23, BRIGHT, antennas=12, degrees=20, weighting=Weighting("uniform"))
    parent = case.service.unfinished("image", **case.request)
    history = branch_of(monkeypatch, case, parent, count).history
    residual, density = history.latest("image").operation, history.latest("density")
    assert residual.density == history.latest("psf").operation.density == density.result
    assert residual.gains and density.operation.gains == residual.gains


def test_a_faint_source_beyond_a_bright_one_on_the_edge_is_subtracted():
    case = Case(22, (*FAINT, Source(61, 20, 2), Source(69, 21, 0.3)), antennas=24, degrees=15)
    assert case.errors(case.service.selfcal(**case.request)).image < 2


def test_interference_is_still_rejected_from_calibrated_data():
    case = Case(7, FAINT, interference=100)
    run, cleaned = beside_cleaning(case)
    assert case.errors(run).image < 1.3 and case.errors(cleaned).image > 5


@pytest.mark.parametrize(
    "weighting",
    [Weighting(max_uv=0.08 / PIXEL), Weighting(taper=12 * PIXEL), Weighting(max_uvw_metres=350)],
    ids=["wavelengths", "taper", "metres"],
)
def test_solves_use_only_the_baselines_that_the_image_does(weighting):
    sky = tuple(each._replace(width=3) for each in BRIGHT)
    case = Case(8, sky, antennas=30, degrees=20, weighting=weighting)
    run = case.service.selfcal(**case.request)
    assert run.has_gains and case.errors(run).flux < 0.03


def test_sidelobes_are_not_taken_for_diffuse_emission():
    case = Case(2, BRIGHT, "east-west", **FEW)
    run = case.service.selfcal(**case.request)
    assert run.model.sum() == pytest.approx(3.5, rel=0.01) and case.errors(run).image < 1.05


def test_slow_errors_on_few_antennas_leave_no_halo_in_the_model():
    case = Case(6, BRIGHT, antennas=8, degrees=4, amplitude=0.04, steady=0.9, **FEW)
    assert case.service.selfcal(**case.request).model.sum() == pytest.approx(3.5, rel=0.05)


def of_diffuse_sky(seed: int, max_reads: float | None, **array):
    """Return a thinned self-calibration of a simulated sky, and the aims that it misses."""
    options = {"size": 512, "sources": 60, "dynamic_range": 20_000}
    simulation = Simulation("dishes", seed, channels=2048, **array, **options)
    chunks, briggs = map(simulation.chunk, range(simulation.chunk_count)), Weighting("briggs", 0)
    service = InlineService(simulation.pointing, simulation.contents, chunks)
    run = service.selfcal(
        image=simulation.image, weighting=briggs, strategy=Strategy(max_reads=max_reads)
    )
    return run, TrueSky(simulation, briggs).judge(run.image, run.beam).misses


@pytest.mark.parametrize("max_reads", [None, 4.7], ids=["default", "firm limit"])
def test_a_thinned_run_with_few_dumps_keeps_its_diffuse_flux(max_reads):
    run, misses = of_diffuse_sky(405, max_reads, antennas=40, dumps=8)
    assert "diffuse_flux" not in misses
    if max_reads:  # the thinned passes have left room for three of all the data
        assert max_reads - 1 < run.reads <= max_reads
        assert sum(e.reads_visibilities and not e.data.thin for e in run.history.outcomes) == 3


@pytest.mark.parametrize("seed", [417, 930])
def test_a_small_array_keeps_its_diffuse_flux_under_a_tight_limit_on_reads(seed):
    run, misses = of_diffuse_sky(seed, 4.7, antennas=32, dumps=12)
    assert not misses and 3.9 < run.reads <= 4.7


def test_a_tight_limit_on_reads_leaves_rounds_for_gains_that_must_be_compared():
    run, misses = of_diffuse_sky(952, 4.7, antennas=32, dumps=12, gain_phase=5)
    assert run.history.has("uncalibrated-image") and not misses and run.reads <= 4.7


def least_reads_of(case: Case) -> float:
    with pytest.raises(BadInputError, match="give --max-reads") as refusal:
        case.service.workflow(**case.request, strategy=Strategy(max_reads=3))
    return float(str(refusal.value).partition("--max-reads ")[2].split()[0])


def test_a_comparison_keeps_within_the_least_limit_on_reads():
    case = Case(904501, BRIGHT, **THINNED, degrees=5)
    run = case.service.selfcal(**case.request, strategy=Strategy(max_reads=least_reads_of(case)))
    assert run.reads <= least_reads_of(case) < 6.5
    assert run.has_gains and case.errors(run).image < 1.2


def test_a_comparison_beside_a_line_keeps_within_the_limit_on_reads():
    case = Case.random(906263)
    run = case.service.selfcal(**case.request, strategy=Strategy(max_reads=least_reads_of(case)))
    assert run.reads <= least_reads_of(case) < 6.5


def test_a_limit_on_reads_is_refused_for_data_that_cannot_be_thinned():
    case = Case(1, BRIGHT, antennas=6)
    with pytest.raises(BadInputError, match="leave out --max-reads"):
        case.service.workflow(**case.request, strategy=Strategy(max_reads=100))


@pytest.mark.parametrize(("most", "least"), [(7, 5), (5, 5.7)], ids=["a seventh", "a fifth"])
def test_slight_errors_meet_every_aim_with_a_large_sample(monkeypatch, most, least):
    monkeypatch.setattr("skyfacet.admission.workflows.selfcal.MAX_THINNING", most)
    assert not of_diffuse_sky(904102, least, antennas=32, dumps=12, gain_phase=5)[1]


def test_a_search_for_flares_ends_its_cycle_and_does_not_cost_a_whole_read():
    run, misses = of_diffuse_sky(904100, 4.7, antennas=32, dumps=12)
    assert not misses and 3.9 < run.reads <= 4.7


@pytest.mark.parametrize(("max_reads", "whole"), [(None, True), (7, True), (6.3, False)])
def test_only_an_image_of_all_the_data_is_called_the_dirty_image(max_reads, whole):
    case = Case(3, BRIGHT, **THINNED, degrees=20)
    run = case.service.selfcal(**case.request, strategy=Strategy(max_reads=max_reads))
    thin = {each.name: each.data.thin for each in run.history.outcomes if "dirty" in each.name}
    assert thin == {"thin-dirty": True} | ({"dirty": False} if whole else {})
    assert run.reads <= (max_reads or np.inf)


@pytest.mark.parametrize(("max_reads", "copied"), [(7, True), (6.3, False)])
def test_a_branch_copies_only_a_psf_that_was_made_without_gains(monkeypatch, max_reads, copied):
    case, strategy = Case(3, BRIGHT, **THINNED, degrees=20), Strategy(max_reads=max_reads)
    parent = case.service.unfinished("image", **case.request, strategy=strategy)
    monkeypatch.setattr(Runs, "get", lambda *_: parent)
    branch = case.service.workflow(**case.request, parent=Parent(run=parent.id, cycle=1))
    assert ("psf" in branch.copies) == copied


@pytest.mark.parametrize(
    ("settings", "copied"),
    [
        ({}, {"psf", "dirty", "thin-dirty"}),
        ({"strategy": Strategy(max_reads=7.5, outliers=0)}, {"psf"}),
        ({"thinning": 3}, {"psf", "dirty"}),
        ({"options": RunOptions(accuracy=1e-7)}, set()),
    ],
)
def test_a_branch_copies_only_images_that_it_would_make_alike(monkeypatch, settings, copied):
    case = Case(3, BRIGHT, **THINNED | {"channels": 256}, degrees=20)
    request = case.request | {"strategy": Strategy(max_reads=7.5)}
    parent = case.service.unfinished("image", **request)
    monkeypatch.setattr(Runs, "get", lambda *_: parent)
    request |= settings
    if most := request.pop("thinning", None):
        monkeypatch.setattr("skyfacet.admission.workflows.selfcal.MAX_THINNING", most)
    branch = case.service.workflow(**request, parent=Parent(run=parent.id, cycle=1))
    assert branch.thinned
    assert branch.copies.keys() - {"model-1", "gains-1"} == copied


def test_a_model_from_the_sample_is_averaged_over_the_band_as_the_image_is(monkeypatch):
    monkeypatch.setattr("skyfacet.admission.workflows.selfcal.least_reads", lambda _: 0)
    case = Case(3, BRIGHT, **THINNED, degrees=20, weighting=Weighting("uniform"))
    run = case.service.selfcal(**case.request, strategy=Strategy(max_reads=3))
    residual = case.service.pixels(run.history.latest("image").result)
    area = np.pi * run.beam.major * run.beam.minor / np.log(16) / PIXEL**2
    assert run.model.sum() == pytest.approx((run.image - residual).sum() / area, rel=1e-5)
    assert not run.history.latest("model").statistics["iterations"]


def test_by_default_not_even_a_large_observation_has_a_limit_on_reads(monkeypatch):
    case = Case(3, BRIGHT, antennas=5, dumps=24, channels=2048, band=THINNED["band"])
    small = case.service.workflow(**case.request)
    monkeypatch.setattr("skyfacet.admission.workflows.selfcal.SMALL_OBSERVATION", 1000)
    large = case.service.workflow(**case.request)
    assert small.thinned and (small.max_reads, large.max_reads) == (None, None)
    assert (small.judges_sample, large.judges_sample) == (False, True)


@pytest.mark.parametrize("radians", [0.1, 1, 4])
def test_a_shift_of_the_sky_is_found_in_phases_that_have_wrapped(radians):
    dice = np.random.default_rng(1)
    places = dice.normal(size=(2, 12, 20))
    places -= places.mean(axis=2, keepdims=True)
    shift = radians * (0.6 * places[0] - 0.8 * places[1])
    phases = np.angle(np.exp(1j * (shift + 0.03 * dice.normal(size=shift.shape))))
    found = shift_in_phases(phases, 300 * places, np.ones(shift.shape, bool))
    assert found == pytest.approx(shift.ravel(), abs=0.05)


def test_each_cycle_cleans_as_it_is_asked_to():
    case = Case(9, FAINT, degrees=30)
    final = replace(FINAL_CLEANING, multiscale=False)
    chosen = cycles(3, final, {}, ["2:multiscale=true", "3:multiscale=none"])
    steps = case.service.selfcal(**case.request, cycles=chosen, cleaning=final).history.outcomes
    used = {
        each.series: each.operation.cleaning.multiscale for each in steps if each.kind == "model"
    }
    assert used == {"1": False, "2": True, "3": True, "final": False}


@pytest.mark.parametrize(
    ("texts", "afresh", "negative"),
    [([], True, False), (["2:afresh=false"], False, True), (["2:negative=true"], False, True)],
)
def test_a_wide_field_has_a_fresh_model_unless_the_cycle_says_otherwise(texts, afresh, negative):
    case = Case(9, FAINT)
    image = replace(case.request["image"], pixel=0.36 / case.size)
    workflow = case.service.workflow(image=image, cycles=cycles(3, FINAL_CLEANING, {}, texts))
    cleaning = workflow.stages[1].cycle.cleaning
    assert (cleaning.afresh, cleaning.negative) == (afresh, negative)


def test_interference_cannot_give_a_faint_direction_a_wild_gain():
    """Outliers that were rejected used to hide such gains, of exp(25)."""
    sums = np.zeros((8, 20, columns_for(1)))
    parts, noise = parts_of(sums), np.random.default_rng(1).normal(size=(8, 20, 3, 6))
    for part, power in enumerate([1e4, 0.05, 1e4]):
        parts[..., part, POWER] = power * np.array([1, 0, 0, 1, 0, 1])
        parts[..., part, :6] = noise[..., part, :] * power**0.5
        parts[..., part, SCATTER], parts[..., part, POWER_SQUARES] = 2 * power, power**2 / 19
    parts[3, 5, 1, 0] = 40 * 0.05
    sums[..., ROWS] = 19
    old = np.zeros((8, 20), chain_dtype(1))
    old["gain"] = 1
    new, _ = refine_fast_terms(sums, old, (1e9, 1.4e9), [False], True, False)
    assert 2 < np.exp(new["directions"][..., 0].real).max() < 50


def test_no_delay_is_fitted_to_the_misfit_of_an_interval_that_is_mostly_outliers():
    sums, power = np.zeros((24, 20, columns_for(0))), 100.0
    variances = power * np.where(np.arange(24) == 3, 50, 1)[:, None]
    part = parts_of(sums)[..., 0, :]
    part[..., POWER], sums[..., BINNED_POWER] = power * np.array([1, 0, 0, 1, 0, 1]), power
    part[..., SCATTER], part[..., POWER_SQUARES], sums[..., ROWS] = 2 * variances, power**2 / 19, 19
    sums[..., WEIGHT], sums[3, :, ROWS] = 19, 4
    noise = np.random.default_rng(1).normal(size=(2, 24, 20, DELAY_BINS))
    sums[..., BINNED_REAL], sums[..., BINNED_IMAGINARY] = noise * np.sqrt(
        variances[..., None] / DELAY_BINS
    )
    sums[..., BINNED_REAL] += power / DELAY_BINS
    old = np.zeros((24, 20), chain_dtype(0))
    old["gain"] = 1
    new, _ = refine_fast_terms(sums, old, (1e9, 1.4e9), [], True, False)
    assert np.abs(new["slopes"]).max() < 0.1


def refined_beside(brightness: list[float], part: int) -> tuple[np.ndarray, float]:
    """Refine perfect gains, where one of two parts of the sky has this brightness in each interval.

    Returns:
        The new solutions, and how many parts were found to vary.
    """
    sums, power = np.zeros((len(brightness), 20, columns_for(1))), 1e4
    parts = parts_of(sums)
    parts[..., :2, :6] = np.random.default_rng(1).normal(size=(*sums.shape[:2], 2, 6)) * power**0.5
    parts[..., part, 0] += power * (np.array(brightness)[:, None] - 1)
    parts[..., :2, POWER] = power * np.array([1, 0, 0, 1, 0, 1])
    parts[..., 2, :] = parts[..., 0, :] + parts[..., 1, :]
    parts[..., SCATTER] = 2 * parts[..., POWER.start] + parts[..., 0] ** 2 / 19
    parts[..., POWER_SQUARES], sums[..., ROWS] = parts[..., POWER.start] ** 2 / 19, 19
    old = np.zeros(sums.shape[:2], chain_dtype(1))
    old["gain"] = 1
    new, statistics = refine_fast_terms(
        sums, old, (1e9, 1.4e9), [True], True, False, sky=ChangingSky
    )
    return new, statistics.varying


@pytest.mark.parametrize("part", [0, 1], ids=["among the rest", "in a direction"])
def test_no_gains_follow_a_flare(part):
    new, varying = refined_beside([0, 0, 0, 8, 0, 0, 0, 0], part)
    assert varying == 1
    assert np.abs(new["gain"] - 1).max() < 0.02 > np.abs(new["directions"]).max()


def test_a_direction_still_follows_a_beam_that_turns():
    brightness = 1 + 0.3 * np.sin(np.arange(8) * np.pi / 4)
    new, varying = refined_beside(brightness.tolist(), part=1)
    amplitudes = np.abs(new["gain"]) * np.exp(new["directions"][..., 0, 0].real)
    assert not varying and (amplitudes**2).mean(axis=1) == pytest.approx(brightness, abs=0.05)


def bandpass_for(errors: np.ndarray, misfit: float = 0.0) -> np.ndarray:
    """Take a cautious step towards the bandpass whose [antenna, bin] ratios less 1 are these.

    `misfit` is the mean square of the same ratio less 1 on single baselines, in bin 9.
    """
    edges = np.linspace(1e9, 1.4e9, errors.shape[1] + 1).tolist()
    sums, bins = SlowSums(*errors.shape, 0), BandpassBins((tuple(pairwise(edges)),))
    sums.power[:], sums.cross[:], sums.scatter[:] = 1e6, 1e6 * errors, (2, 1)
    sums.misfits[:] = [[660], [1320]]
    sums.misfits[1, 9] += misfit * 1e6 * len(errors) / 2
    old = np.zeros(errors.shape, np.complex64)
    return refine_bandpass(sums, old, bins, (1e9, 1.4e9), True, True, cautious=True)


@pytest.mark.parametrize(
    ("line", "misfit"), [(0.2, 0.04), (0.2, 1), (0.5j * (-1) ** np.arange(12), 1)]
)
def test_the_bandpass_does_not_follow_a_line(line, misfit):
    """The first and last have the least misfit with which a line could give such ratios."""
    errors = np.zeros((12, 32), complex)
    errors[:, 9] = line
    assert np.abs(bandpass_for(errors, misfit)).max() < 0.005


def test_the_bandpass_still_follows_a_notch_of_one_antenna():
    errors = np.zeros((12, 32), complex)
    errors[:, 9], errors[3, 9] = -0.3 / 11, -0.3  # its baselines share it with the others
    assert bandpass_for(errors)[3, 9].real < -0.25


@pytest.mark.parametrize("amplitude", [0.05, 0.3])
def test_the_bandpass_follows_the_antennas_own_errors_in_one_bin(amplitude):
    own = np.random.default_rng(1).normal(size=(12, 2)) @ [amplitude, 0.4j]
    own -= own.mean()
    errors = np.zeros((12, 32), complex)
    errors[:, 9] = np.exp(own) * np.exp(own).mean().conj() - 1
    misfit = np.mean(np.abs(np.exp(np.add.outer(own, own.conj())) - 1)[np.triu_indices(12, 1)] ** 2)
    assert bandpass_for(errors, misfit)[:, 9].imag == pytest.approx(own.imag, abs=0.15)


def test_the_bandpass_still_follows_a_ripple_that_all_antennas_share():
    ripple = 0.05 * np.sin(np.arange(64) * np.pi / 4)
    found = bandpass_for(np.tile(2 * ripple + 0j, (12, 1)))
    assert found.real.mean(axis=0)[8:-8] == pytest.approx(ripple[8:-8], abs=0.01)


def test_a_gain_that_would_overflow_is_flagged():
    sums = np.zeros((8, 20, columns_for(0)))
    part = parts_of(sums)[..., 0, :]
    part[..., POWER], part[..., 0] = 1e-12 * np.array([1, 0, 0, 1, 0, 1]), -1e-8
    part[..., SCATTER], part[..., POWER_SQUARES], sums[..., ROWS] = 1e-12, 1e-24 / 19, 19
    old = np.zeros((8, 20), chain_dtype(0))
    old["gain"] = 1
    new, statistics = refine_fast_terms(sums, old, (1e9, 1.4e9), [], True, False)
    assert (new["gain"] == 1).all() and (new["flag"] == Flag.NOT_CONVERGED).all()
    assert statistics.good == 0


def test_eight_antennas_in_a_line_leave_a_bounded_shift_of_the_sky():
    """A limit, in docs/limits.md. It is 10.2, and the true gains give 1.4."""
    case = Case.random(820145)
    assert case.errors(case.service.selfcal(**case.request)).image < 11.5


@open_bug("four-baselines-get-no-gains")
def test_four_baselines_get_gains():
    case = Case.random(870022)
    assert case.errors(case.service.selfcal(**case.request)).image < 21  # the true gains give 13.9


def test_a_run_without_gains_gives_the_image_of_cleaning_alone_by_the_same_plan(monkeypatch):
    """Other plans round otherwise, and cleaning alone then has from 1.59 to 1.69 sigmas here."""
    case = Case.random(871089)
    run = case.service.selfcal(**case.request)
    plan = case.service.plan
    monkeypatch.setattr("tests.support.inline_runs.plan_with_parts", lambda *_: plan)
    cleaning = run.history.outcomes[-1].operation.cleaning
    assert not run.has_gains
    cleaned = case.service.clean(**case.request, cleaning=cleaning)
    assert np.abs(run.image - cleaned.image).max() < 1e-6


def test_seven_antennas_in_a_line_come_to_no_harm():
    case = Case.random(871081)
    assert not case.trial(case.service.selfcal(**case.request)).own_harms


def test_a_flare_on_seven_antennas_spoils_no_flux():
    case = Case.random(885127)
    assert not case.trial(case.service.selfcal(**case.request)).own_harms
