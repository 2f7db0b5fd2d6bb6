"""When a large array looks for screens, and the one schedule that it keeps once it has them."""

from dataclasses import replace

import pytest

from skyfacet.operations import Delta, ResidualAndSolve, ResidualWithShares
from skyfacet.science.calibration import Refinement
from tests.support.workflows import THIN, WIDER, Stepped
from tests.workflows.test_deltas import CALM, JUDGED, ended, kinds_of, submitted

NOISY = CALM | {"rms": 9, "peak": 1000}
SCREENS = {"screens": 1, "screen_signal": 500, "rest_snr": 100}


def looking(**settings) -> Stepped:
    """Return a run whose first solve with a residual is under way."""
    workflow = submitted(**settings).workflow
    refinement = Refinement(directions=8, search=True, screens=True)
    stages = (replace(e, solver=replace(e.solver, refinement=refinement)) for e in workflow.stages)
    return Stepped(replace(workflow, stages=tuple(stages))).until("residual-1-1", **NOISY)


def next_solve(state: Stepped, rms: float, **solved: float) -> tuple[Stepped, bool]:
    """End a pass and its round, and tell whether the next pass tries screens on that model."""
    state = state.end(**NOISY | solved)
    lists, state = state.operation.lists_for, state.end(**NOISY | {"rms": rms})
    refinement = state.operation.solver.refinement
    assert bool(lists) == refinement.screens_follow_model == refinement.screens
    return state, refinement.screens


@pytest.mark.parametrize(
    ("found", "looks"),
    [
        ({"peaks_lost": 0.02, "rest_snr": 30}, True),
        ({"peaks_lost": 0.02, "rest_snr": 6}, False),
        ({"peaks_lost": 0.7, "rest_snr": 30, "change": 0.6}, False),
        ({"peaks_lost": 5e-4, "rest_snr": 300}, False),
        ({"new_directions": 8, "rest_snr": 100}, True),
        ({"new_directions": 8, "outside_sources": 2, "rest_snr": 100}, False),
        ({"new_directions": 8, "rest_snr": 20}, False),
    ],
)
def test_screens_are_tried_by_the_first_solve_that_could_show_them(found, looks):
    assert next_solve(looking(), 5, **found)[1] == looks


def test_they_are_not_tried_unprompted_if_high_sidelobes_keep_the_rounds_shallow():
    state = looking().end(**NOISY).end(**NOISY | {"rms": 5, "threshold": 300})
    assert not next_solve(state, 3, new_directions=8, rest_snr=100)[1]


@pytest.mark.parametrize(("snr", "looks"), [(33, False), (60, True)])
def test_a_trial_that_found_none_is_repeated_only_if_it_would_now_see_far_better(snr, looks):
    state, _ = next_solve(looking(), 5, peaks_lost=0.02, rest_snr=30)
    state = state.end(**NOISY, rest_snr=30, screens=0, screen_signal=1).end(**NOISY | {"rms": 3})
    assert next_solve(state, 2, rest_snr=snr)[1] == looks


def behind_screens(is_vast: bool) -> Stepped:
    state, _ = next_solve(looking(is_vast=is_vast, **JUDGED), 5, peaks_lost=0.02, rest_snr=100)
    for change, rms in (30, 4), (5, 3), (0.4, 1.8):
        state = state.end(**NOISY | SCREENS, screen_change=change).end(**NOISY | {"rms": rms})
    return ended(state, **SCREENS, screen_change=0.3)


@pytest.mark.parametrize("is_vast", [False, True])
def test_data_of_any_size_are_read_once_behind_screens_and_the_model_is_kept(is_vast):
    steps = behind_screens(is_vast).history.outcomes
    assert kinds_of(steps) == [ResidualWithShares, Delta]
    residuals = [each for each in steps if each.kind == "image" and each.series]
    assert all(each.operation.model for each in residuals)
    assert [each.data for each in residuals if each.data.thin] == [THIN] * 5 + [WIDER] * 2


def test_only_a_pass_over_a_sample_applies_them_to_another_sky_than_their_own():
    state, _ = next_solve(looking(), 5, peaks_lost=0.02, rest_snr=100)
    state = ended(state, **SCREENS, screen_change=0.3, snr=3)  # so it solves on all the data too
    passes = [each for each in state.history.outcomes if type(each.operation) is ResidualAndSolve]
    found = {(e.data.thin, e.operation.solver.refinement.screens_follow_model) for e in passes[2:]}
    assert found == {(True, True), (False, False)}
