"""A self-calibration's final weights count only what its gains keep, stepped through in memory."""

import random

import pytest

from skyfacet.reporting.cycles import cycle_infos
from skyfacet.science.weighting import Weighting
from skyfacet.workflows.candidate import gains_of
from tests.support.workflows import Stepped
from tests.workflows.test_comparison import FINDINGS, begun, each_kind, finished
from tests.workflows.test_refining import end, reads

UNIFORM = {"weighting": Weighting("uniform")}


def counts_what_is_kept(state: Stepped) -> bool:
    """Return whether the last residual's density was made with that residual's gains."""
    steps, residual = {each.name: each for each in state.history.outcomes}, state.latest("image")
    return steps[residual.operation.inputs["density"]].operation.gains == gains_of(residual)


def names(state: Stepped) -> list[str]:
    return [each.name for each in state.history.outcomes]


@each_kind
@pytest.mark.parametrize("found", [{}, {"converged": 1}, {"iterations": 0}])
def test_the_last_residual_has_the_density_of_its_own_gains(kind, found):
    state = finished(begun(kind, **UNIFORM), {}, flagged_fraction=0.1, flux_regained=0.2, **found)
    assert gains_of(state.latest("image")) and counts_what_is_kept(state)
    assert kind != "firm limit" or reads(state) <= 4.3


def test_samples_are_missed_though_no_solve_has_counted_their_flags():
    state = begun("whole", **UNIFORM)
    while not state.over:
        state = end(state, gridded_weight=0.9 if "gains" in state.operation.inputs else 1)
    assert gains_of(state.latest("image")) and counts_what_is_kept(state)


@each_kind
def test_gains_without_flags_add_no_step(kind):
    weighted, natural = (names(finished(begun(kind, **each), {})) for each in (UNIFORM, {}))
    assert weighted == ["density", *natural]


@each_kind
def test_whatever_is_found_a_residual_is_cleaned_with_a_psf_of_its_own_density(kind):
    findings = FINDINGS | {"flagged_fraction": [0.1] * 20 + [1]}
    for seed in range(12):
        state, dice = begun(kind, **UNIFORM), random.Random(seed)
        reserved = state.workflow.max_bytes(state.history.forecast)
        while not state.over:
            held = state.history.outcomes[: len(state.finished) + 1]
            assert sum(each.stored_bytes for each in held) <= reserved, seed
            steps, inputs = {each.name: each for each in held}, state.operation.inputs
            images = {inputs.get(role) for role in ("psf", "residual", "model")}
            assert not any(each.expired for each in held if each.name in images), seed
            if "residual" in inputs:
                psf, residual = (steps[inputs[role]].operation for role in ("psf", "residual"))
                assert psf.density == residual.density, seed
            state = end(state, **{name: dice.choice(each) for name, each in findings.items()})
        cycles = [cycle.name for cycle in cycle_infos(state.run)]
        assert len(set(cycles)) == len(cycles), seed
        assert counts_what_is_kept(state), seed


def test_under_a_limit_no_image_is_needed_to_show_that_a_solve_left_an_antenna_out():
    state = finished(begun("firm limit", **UNIFORM), {}, unsolved_fraction=0.1)
    assert counts_what_is_kept(state) and reads(state) <= 4.3
