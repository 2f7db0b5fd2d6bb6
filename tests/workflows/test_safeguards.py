"""How a self-calibration decides whether to use its gains, stepped through without a cluster."""

from dataclasses import replace

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from skyfacet.science.calibration import Calibration, GainSummary
from skyfacet.science.calibration.selfcal import UNCALIBRATED
from skyfacet.science.deconvolution import Cleaning
from skyfacet.workflows import SelfCalibrate
from tests.support.workflows import REF, WHOLE, Stepped, gains_in, stage

NO_ERRORS = {"phase_significance": 1, "phase_rms": 12}
SMALL_ERRORS = {"phase_significance": 9, "phase_rms": 2}


def begun() -> Stepped:
    """The default cycles, with at most three major cycles each, once the dirty image is made."""
    deep = Cleaning(nmiter=3)
    stages = (
        stage("1", Cleaning(nmiter=1, negative=False), fused=False),
        stage("2", Cleaning(nmiter=3, negative=False, afresh=True), fused=False),
        stage("3", deep, fused=False),
    )
    comparison = stage(UNCALIBRATED, deep, fused=False)
    workflow = SelfCalibrate(
        data=WHOLE,
        cleaning_plan=REF,
        cleaning=deep,
        stages=stages,
        comparison=comparison,
    )
    return Stepped(workflow).until("model-1-1")


def has_gains(state: Stepped) -> bool:
    return "gains" in state.run.agenda.aliases


def cleaned_without_gains() -> Stepped:
    return begun().until("gains-uncalibrated", **NO_ERRORS)


def test_clear_errors_need_no_image_without_gains():
    state = begun().end().end()
    assert gains_in(state.operation) == "gains-1-1"
    assert UNCALIBRATED not in {step.series for step in state.run.all_steps}


@pytest.mark.parametrize("found", [NO_ERRORS, SMALL_ERRORS, {"flagged_fraction": 0.9}])
def test_otherwise_cleaning_starts_again_from_the_dirty_image(found):
    state = begun().end().end(**found)
    assert state.name == "model-uncalibrated-1" and not state.run.warnings
    assert (state.latest("image").name, state.latest("model")) == ("dirty", None)
    assert not any(gains_in(each.operation) for each in state.history.outcomes)


@pytest.mark.parametrize(
    ("found", "reason"),
    [(NO_ERRORS, "their own uncertainty"), ({"flagged_fraction": 1, "times": 1}, "flagged 100%")],
)
def test_the_run_ends_if_the_deep_model_gives_no_useful_gains(found, reason):
    state = cleaned_without_gains().end(**found)
    assert state.name == "image" and not has_gains(state)
    assert reason in state.run.warnings[0]


@pytest.mark.parametrize(("found", "following"), [({}, "model-2-1"), (SMALL_ERRORS, "model-3-1")])
def test_only_large_errors_have_the_model_made_afresh(found, following):
    assert cleaned_without_gains().end(**found).name == following


@pytest.mark.parametrize(
    ("rms", "flux", "kept"),
    [(0.9, 1, True), (0.99, 1, False), (1.2, 1.1, False), (0.9, 0.9, False), (0.3, 0.9, True)],
)
def test_gains_are_kept_only_if_they_improve_the_image(rms, flux, kept):
    state = cleaned_without_gains().end(**SMALL_ERRORS).until("image")
    state = state.end(rms=rms, flux_lost=1 - flux, model_flux=0.5)  # which the data hardly measure
    if not kept:
        assert state.run.resolve_product("residual") == "residual-uncalibrated-3"
        assert state.run.resolve_product("model") == "model-uncalibrated-3"
        assert {"residual-uncalibrated-3", "model-uncalibrated-3"} < set(state.run.products)
        state = state.end()
    assert state.over
    codes = [each.code for each in state.run.warnings]  # the later solves have found 30 degrees
    assert (has_gains(state), codes) == (kept, [] if kept else ["no_gains", "errors_uncorrected"])


def test_a_source_too_faint_for_the_first_cycle_is_left_to_the_deep_clean():
    state = begun().end(iterations=0, model_flux=0)
    assert state.name == "model-uncalibrated-1" and not state.run.warnings
    state = state.end(iterations=0, model_flux=0)
    assert state.name == "image" and "no source is bright enough" in state.run.warnings[0]


def test_cycles_that_end_with_no_gains_leave_the_image_of_cleaning_alone():
    flagged = {"flagged_fraction": 1, "snr": 0}
    state = cleaned_without_gains().end(**flagged).until("gains-3-2", **flagged)
    state = state.end(times=1, **flagged)
    assert state.name == "image"
    assert state.run.resolve_product("residual") == "residual-uncalibrated-3"


FINDINGS = st.fixed_dictionaries(
    {
        "noise": st.sampled_from([1, 1.3, 2.2] * 4 + [0.3, 9]),
        "rms": st.sampled_from([0.3, 0.9, 1, 2]),
        "peak": st.sampled_from([1] * 9 + [3]),
        "iterations": st.sampled_from([10] * 5 + [0]),
        "converged": st.sampled_from([0] * 5 + [1]),
        "phase_significance": st.sampled_from([3, 3, 3, 1]),
        "phase_rms": st.sampled_from([2, 30]),
        "snr": st.sampled_from([100] * 9 + [2]),
        "flagged_fraction": st.sampled_from([0] * 9 + [1]),
    }
)


@settings(max_examples=300, deadline=None)
@given(st.data())
def test_whatever_is_found_a_run_without_clear_errors_ends_no_worse_than_cleaning(data):
    state = begun()
    while not state.over:
        state = state.end(**data.draw(FINDINGS))  # which checks that progress never falls
        assert not any(each and each.expired for each in map(state.latest, ("image", "model")))
    steps = state.run.steps
    assert len({step.name for step in steps}) == len(steps)
    if has_gains(state):
        solve = next(step for step in steps if step.name == "gains-uncalibrated")
        without_gains = steps[steps.index(solve) + 1].statistics
        assert steps[-1].statistics["rms"] < without_gains["rms"]
    else:
        assert state.latest("image").series in ("", UNCALIBRATED)


@pytest.mark.parametrize(("thermal", "warns"), [(0.8, False), (0.6, True)])
def test_a_residual_far_above_the_thermal_noise_gets_a_warning(thermal, warns):
    state = begun().until("image", thermal_noise=thermal).end(deepest_negative=-7)
    assert ["1.7 times" in each and "-7 Jy" in each for each in state.run.warnings] == [
        True
    ] * warns


@pytest.mark.parametrize(
    ("step", "growth", "share", "significance", "applied"),
    [
        ("gains-2-3", 1, 0.5, 9, False),
        ("gains-2-3", 1, 0.9, 90, True),
        ("gains-3-3", 1.1, 0.5, 9, False),
        ("gains-3-3", 1.01, 0.5, 9, True),
        ("gains-3-3", 1.01, 0.05, 1.5, False),
    ],
    ids=["shallow model", "dominant errors", "growing model", "complete model", "only noise"],
)
def test_amplitudes_need_a_model_that_explains_the_data(step, growth, share, significance, applied):
    state = begun()
    while state.name != step:
        count = sum(each.kind == "model" for each in state.history.kept_finished_steps)
        state = state.end(model_flux=growth**count, noise=0.5**count)
    summary = GainSummary(9, 0, 1, 0.1, 30, 0.1, 1)
    summary = replace(summary, amplitude_share=share, amplitude_significance=significance)
    solver = state.operation.solver
    assert solver.applies_amplitudes(Calibration("amplitude", cautious=True), summary) == applied
    assert solver.applies_amplitudes(Calibration("amplitude"), summary)
