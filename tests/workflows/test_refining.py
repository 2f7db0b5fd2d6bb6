"""The default cycles, which refine a chain of gains, stepped through without a cluster."""

from dataclasses import replace

import pytest
from hypothesis import Phase, given, settings
from hypothesis import strategies as st

from skyfacet.operations.base import Input
from skyfacet.operations.solve import Solver
from skyfacet.science.calibration import Refinement
from skyfacet.science.calibration.safeguards import thermal_warning
from skyfacet.science.calibration.selfcal import FINAL_CLEANING, default_cycles
from skyfacet.workflows import SelfCalibrate
from skyfacet.workflows.selfcal import SelfcalStage
from skyfacet.workflows.selfcal.solving import DAMPED_STEP
from tests.support.workflows import REF, THIN, WHOLE, Stepped, gains_in

REFINER = Solver(REF, 0, refinement=Refinement(directions=8, search=True))
REFINED = {"change": 0.1, "change_significance": 5, "directions": 0, "outside_sources": 0}
REFINED |= {"amplitude_significance": 0}


def workflow(**settings) -> SelfCalibrate:
    cycles = default_cycles()
    cycles += [replace(cycles[-1], thin=False)] * ("thinned" in settings)
    stages = [SelfcalStage(str(n), cycle, REFINER) for n, cycle in enumerate(cycles, 1)]
    stages[0] = replace(stages[0], starter=Solver(REF, 0))
    fixed = {"data": WHOLE, "cleaning_plan": REF, "cleaning": FINAL_CLEANING}
    return SelfCalibrate(**fixed, stages=tuple(stages), **settings)


def end(state: Stepped, **found: float) -> Stepped:
    solver = getattr(state.operation, "solver", None)
    refined = REFINED if solver and solver.refinement else {}
    found = {name: value for name, value in found.items() if refined or name not in REFINED}
    if getattr(state.operation, "given_model", None) and "model_misfit" not in found:
        found["model_proportion"] = 1
    return state.end(**{"threshold": 1} | refined | found)


def finished(state: Stepped, **found: float) -> Stepped:
    while not state.over:
        state = end(state, **found)
    return state


def reads(state: Stepped) -> float:
    passes = (each for each in state.history.outcomes if each.reads_visibilities)
    return sum(each.data.observation.accepted.visibilities for each in passes) / 16


@pytest.mark.parametrize(("change", "solves"), [(0.1, 2), (2.0, 5)])
def test_no_image_is_made_while_the_first_gains_are_changing_much(change, solves):
    state = finished(Stepped(workflow()), change=change)
    first = [each for each in state.history.outcomes if each.series == "1"]
    assert [each.kind for each in first] == ["model", *["solve"] * solves, "image"]
    steps = [each.operation.solver.refinement.step for each in first[2:]]
    assert steps == [1, *[DAMPED_STEP] * (solves - 1)]


@pytest.mark.parametrize(("significance", "kept"), [(30, True), (3, False)])
def test_early_amplitudes_are_kept_only_if_they_are_clearly_significant(significance, kept):
    state, flux = Stepped(workflow()), 1.0
    while not getattr(getattr(state.operation, "solver", None), "model_complete", False):
        state = end(state, peak=100, threshold=200 / flux, model_flux=(flux := 2 * flux))
    name = state.name
    state = end(state, amplitudes_applied=1, amplitude_significance=significance)
    state = end(state, model_flux=2 * flux)
    assert (gains_in(state.operation) == name) == kept
    assert state.operation.solver.amplitudes_in_use == kept == state.operation.solver.model_complete


def test_a_starting_model_gives_the_first_gains_before_anything_is_cleaned():
    model = Input(None, REF)
    outcomes = finished(Stepped(workflow(model=model))).history.outcomes
    names = ["psf", "dirty", "gains-1-0", "gains-1-0-2", "residual-1-0", "model-1-1"]
    assert [each.name for each in outcomes[:6]] == names
    assert [each.operation.model for each in outcomes[1:6]] == [None, *[model] * 4]
    assert gains_in(outcomes[4].operation) == "gains-1-0-2"


FINDINGS = st.fixed_dictionaries(
    {
        "rms": st.sampled_from([0.1, 0.3, 1, 3, 10]),
        "noise": st.sampled_from([1] * 20 + [9]),
        "peak": st.sampled_from([1, 1, 1.9]),
        "iterations": st.sampled_from([10] * 5 + [0]),
        "model_flux": st.sampled_from([1] * 5 + [0]),
        "flagged_fraction": st.sampled_from([0] * 30 + [1]),
        "change": st.sampled_from([0.1, 2]),
        "outside_sources": st.sampled_from([0, 1, 2]),
        "thermal_noise": st.just(0.01),
    }
)


@settings(max_examples=30, deadline=None, phases=[Phase.generate])
@given(st.data())
def test_whatever_is_found_a_firm_limit_on_reads_holds_and_the_image_is_of_all_the_data(data):
    state = Stepped(workflow(thinned=THIN, max_reads=4.3))
    while not state.over:
        state = end(state, **data.draw(FINDINGS))
    assert reads(state) <= 4.3
    assert not state.run.step.thin and "psf" in state.run.products


@pytest.mark.parametrize("converged", [0, 1])
def test_a_run_at_the_noise_says_when_a_limit_on_reads_has_cut_its_cleaning_short(converged):
    state = Stepped(workflow(thinned=THIN, max_reads=4.3))
    warnings = finished(state, thermal_noise=1, converged=converged).run.warnings
    assert any("diffuse sources may lack" in each for each in warnings) == (not converged)


@pytest.mark.parametrize("limit", [4.3, None])
def test_a_noisy_run_says_when_a_limit_on_reads_has_ended_it(limit):
    state = finished(Stepped(workflow(thinned=THIN, max_reads=limit)), thermal_noise=0.1)
    assert (reads(state) <= 4.3) == bool(limit)
    assert any("--max-reads" in each for each in state.run.warnings) == bool(limit)


@pytest.mark.parametrize(
    ("image", "residual", "advice"),
    [
        ({}, {"rejected_fraction": 0.05}, "flag them"),
        ({"peak": 100}, {}, "--niter"),
        ({}, {"change_significance": 50}, "--cycles"),
        ({"noise": 1}, {}, "--directions"),
        ({}, {}, "larger --size"),
    ],
)
def test_a_run_that_misses_the_noise_says_why(image, residual, advice):
    image = {"rms": 2, "noise": 2, "peak": 9, "deepest_negative": -9} | image
    assert advice in thermal_warning(image, {"thermal_noise": 1} | residual)
    assert thermal_warning(image, {"thermal_noise": 1.9} | residual) is None


@pytest.mark.parametrize(("thermal", "stalls"), [(1, 1), (0.5, 2)])
def test_the_last_cycle_ends_above_the_noise_only_after_two_stalls(thermal, stalls):
    state = Stepped(workflow())
    while state.name != "model-3-2":
        state = end(state, rms=2 if state.name == "model-3-1" else 4)
    state = finished(state, rms=1, thermal_noise=thermal)
    rounds = [each for each in state.history.outcomes if each.name.startswith("model-3-")]
    assert len(rounds) == 2 + stalls


@pytest.mark.parametrize(
    ("variables", "later", "diverges"), [(0, 1, True), (1, 1, False), (1, 4, True)]
)
def test_a_new_light_curve_gets_one_round_to_lower_the_noise(variables, later, diverges):
    state = Stepped(workflow())
    while state.name != "residual-3-1":
        state = end(state, noise=1)
    state = end(end(state, variable_sources=variables), noise=4)
    state = finished(state, noise=later)
    assert any("diverged" in each for each in state.history.warnings) == diverges


def test_a_stall_in_its_first_round_does_not_end_the_last_cycle():
    state = Stepped(workflow())
    while state.name != "model-3-1":
        state = end(state, rms=4, thermal_noise=0.5)
    state = finished(state, rms=1, thermal_noise=0.5)
    assert sum(each.name.startswith("model-3-") for each in state.history.outcomes) == 3
