"""Self-calibration on arrays so large that errors of phase dim the sky, and leave no residual.

See journal/dimming.md.
"""

from dataclasses import replace

import numpy as np
import pytest

from skyfacet.api.verdict import finding_of
from skyfacet.science.calibration.judge import Evidence, objection
from skyfacet.science.calibration.safeguards import SourceSums, uncorrected_warning
from skyfacet.science.calibration.selfcal import Strategy
from skyfacet.science.calibration.solving.shrinkage import least_common_variance, shrink
from tests.support.inline_runs import Finished
from tests.support.random_skies import Case, Source, has_diverged
from tests.workflows.test_comparison import COMPARED, NO_SKY, begun, finished, is_cleaning_alone
from tests.workflows.test_refining import end

RIGHT = pytest.approx(1, abs=0.03)


def whole_solves(run: Finished) -> int:
    steps = run.history.outcomes
    return sum("phase_rms" in each.statistics and not each.data.thin for each in steps)


def test_the_brightness_that_sources_regain_is_measured_over_them_all():
    sky = np.array([1, 0.5, 0.2, 1e-4])
    assert SourceSums.shares([SourceSums.of(0.8 * sky, sky, 1e-3, 0)])["flux_regained"] == (
        pytest.approx(0.2)
    )
    caught = np.array([1, 0, 0, 0])  # gains have gathered one source, and lost the others
    assert not SourceSums.shares([SourceSums.of(0.8 * sky, caught, 1e-3, 0)])["flux_regained"]


@pytest.mark.parametrize(
    ("degrees", "found", "kept"),
    [
        (25, {"flux_regained": 0.17}, True),
        (55, {"flux_regained": 0.6, "flux_invented": 0.2}, True),
        (55, {"flux_regained": 0.45, "flux_invented": 0.2}, False),
        (25, {"flux_regained": 0.0}, False),  # the phases predict what did not happen
        (2, {"flux_regained": 0.17}, False),  # and here they do not predict what did
        (25, {"flux_regained": 0.17, "dynamic_range": 5}, False),  # it is under the added noise
    ],
)
def test_gains_that_leave_no_lower_residual_are_kept_for_the_brightness(degrees, found, kept):
    alone = {"rms": 1, "noise": 1, "deepest_negative": -4, "dynamic_range": 300}
    image = alone | COMPARED | {"rms": 1.3} | found
    solve = {"phase_rms": degrees, "phase_significance": 9, "change": 0, "possible_shift": 0}
    assert (objection(Evidence(image=image, solve=solve, alone=alone)) is None) == kept


@pytest.mark.parametrize(("degrees", "verdict"), [(25, "doubtful"), (1, "good")])
def test_a_run_that_rejects_large_gains_is_not_good(degrees, verdict):
    found = {"phase_rms": degrees, "flux_lost": 0.5, "thermal_noise": 1}
    state = finished("whole", {}, **found)
    assert is_cleaning_alone(state)
    assert min(finding_of(each).verdict for each in state.run.warnings) == verdict


@pytest.mark.parametrize(
    ("proportion", "degrees", "warns"), [(0.1, 1, False), (0.1, 30, True), (0.6, 1, True)]
)
def test_gains_that_follow_a_wrong_model_are_no_errors_of_the_data(proportion, degrees, warns):
    """The solve against the cleaned model finds those `degrees`, and the others find 80."""
    found = {"model_proportion": proportion, "model_misfit": 9, "rival_misfit": 1}
    state = begun("starting model", checks_misleading_model=True)
    while not state.over:
        is_alone = "uncalibrated" in state.operation.inputs.get("residual", "")
        phases = degrees if state.name == "gains-check" else 80
        state = end(state, **NO_SKY, **found, phase_rms=phases, rms=0.5 if is_alone else 1)
    assert is_cleaning_alone(state)
    assert ("errors_uncorrected" in [each.code for each in state.run.warnings]) == warns


def test_a_run_whose_wrong_model_hid_its_errors_is_not_good():
    """This one makes no other solve, as one that an earlier release began."""
    found = {"model_proportion": 0.1, "model_misfit": 9, "rival_misfit": 1}
    state = finished("starting model", {"rms": 0.5}, phase_rms=80, rms=1, **found)
    assert min(finding_of(each).verdict for each in state.run.warnings) == "doubtful"


@pytest.mark.parametrize("degrees", [0, 35])
def test_a_misled_run_measures_its_errors_against_its_own_model(degrees):
    sky = Source(-12, 9, 0.3), Source(17, -6, 0.2), Source(3, 20, 0.1)
    case = Case(3, sky, antennas=28, dumps=8, channels=4, size=64, degrees=degrees)
    pixels = np.zeros((64, 64), np.float32)
    for each in *sky, Source(-20, -15, 3.0):  # which has since faded
        pixels[32 + each.y, 32 + each.x] = each.flux
    model = case.service.upload(case.request["image"], pixels)
    run = case.service.selfcal(**case.request, model=model)
    [check] = (each for each in run.history.outcomes if each.name == "gains-check")
    assert not run.has_gains
    assert check.statistics["phase_rms"] == pytest.approx(degrees, rel=0.25, abs=1)
    assert ("errors_uncorrected" in [each.code for each in run.history.warnings]) == bool(degrees)


def test_errors_of_amplitude_are_not_said_to_lower_the_fluxes_by_nothing():
    solve = {"phase_rms": 1, "amplitude_rms": 0.07, "amplitudes_applied": 1, "snr": 100}
    solve |= {"phase_significance": 50, "amplitude_significance": 50}
    assert "fluxes may be wrong" in uncorrected_warning(solve, is_applied=False)


@pytest.mark.parametrize(("degrees", "snr", "warns"), [(40, 1, True), (40, 9, False)])
def test_nor_is_one_whose_sources_are_too_faint_to_measure_them(degrees, snr, warns):
    state = finished("whole", {"rms": 9}, phase_rms=degrees, snr=snr, possible_shift=0)
    assert [each.code for each in state.run.warnings] == ["errors_uncorrected"] * warns


@pytest.mark.parametrize(("antennas", "found"), [(30, False), (520, True)])
def test_a_large_array_believes_phases_that_are_smaller_than_their_noise(antennas, found):
    dice, shape = np.random.default_rng(1), (2, 520, 1)
    true = 0.7 * dice.normal(size=shape[1:])
    estimates, precisions = true + dice.normal(size=shape), np.ones((*shape, 1))
    least = least_common_variance(antennas)
    assert shrink(estimates, precisions, least).any() == found
    assert not shrink(estimates - true, precisions, least).any()


@pytest.mark.parametrize(("brightest", "diverged"), [(50, False), (20, True), (10, True)])
def test_noise_may_rise_as_far_as_the_gains_have_brightened_the_sky(brightest, diverged):
    large = {"phase_rms": 70, "possible_shift": 0}
    state = begun("thinned")
    while state.name != "model-2-1":
        state = end(state, **large, dynamic_range=10)
    state = end(state, noise=5, dynamic_range=brightest / 5)
    assert any("diverged" in each for each in state.run.warnings) == diverged


def test_a_faint_sky_keeps_the_gains_that_give_back_its_fluxes():
    case = Case.on_large_array(159, 520, 80, 94)
    run = case.service.selfcal(**case.request)
    assert run.has_gains and case.flux_scale(run) == RIGHT  # and 0.12 without them


def test_gains_of_70_degrees_do_not_pass_for_divergence():
    case = Case.on_large_array(117, 300, 70, 262, 40)
    run = case.service.selfcal(**case.request)
    assert run.has_gains and not has_diverged(run) and case.flux_scale(run) == RIGHT


def test_under_a_limit_on_reads_the_gains_of_a_faint_sky_come_from_all_the_data():
    case = Case.on_large_array(3, 520, 25, 130)
    run = case.service.selfcal(**case.request, strategy=Strategy(max_reads=8))
    assert whole_solves(run) and run.reads <= 8 and case.flux_scale(run) == RIGHT


def test_a_given_model_finds_unknown_phases_on_over_512_antennas():
    case = Case.on_large_array(1, 520, 300, 200)
    sky = tuple(Source(round(each.x), round(each.y), each.flux) for each in case.sources)
    case, pixels = replace(case, sources=sky), np.zeros((128, 128), np.float32)
    for each in sky:
        pixels[64 + each.y, 64 + each.x] = each.flux
    model = case.service.upload(case.request["image"], pixels)
    run = case.service.selfcal(**case.request, model=model)
    errors = case.errors(run)
    assert errors.image < 1.5 and errors.position < 0.05 and case.flux_scale(run) == RIGHT


def test_a_run_that_has_no_room_for_the_sums_of_every_baseline_starts_from_ones(monkeypatch):
    case = replace(Case.on_large_array(1, 520, 0, 200), dumps=1)
    model = case.service.upload(case.request["image"], np.eye(128, dtype=np.float32))
    assert case.service.workflow(**case.request, model=model).stages[0].starter
    assert not case.service.workflow(**case.request).stages[0].starter
    monkeypatch.setattr("skyfacet.operations.solve.interval_bytes", lambda *_: 2**40)
    workflow = case.service.workflow(**case.request, model=model)
    assert workflow.stages[0].solver.refinement.screens and not workflow.stages[0].starter


def test_the_gains_of_four_channels_do_not_jump_to_aliases_of_their_delays():
    case = Case.large(87031)
    run = case.service.selfcal(**case.request, strategy=Strategy(max_reads=case.max_reads))
    assert case.flux_scale(run) == pytest.approx(1, abs=0.08)  # and 0.05 if they do
