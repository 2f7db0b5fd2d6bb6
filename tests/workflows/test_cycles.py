"""What follows each round of cleaning and each solve."""

from functools import partial

import pytest

from skyfacet.errors import ConflictError
from skyfacet.reporting.cycles import cycle_infos
from skyfacet.science.deconvolution import Cleaning
from skyfacet.workflows import Clean, SelfCalibrate
from tests.support.workflows import REF, WHOLE, Stepped, gains_in, stage


def after(*rounds: dict[str, float]) -> Stepped:
    """A run of up to three major cycles, once these rounds of minor cycles have ended."""
    state = Stepped(Clean(data=WHOLE, cleaning_plan=REF, cleaning=Cleaning(nmiter=3)))
    for number, found in enumerate(rounds, 1):
        state = state.until(f"model-{number}").end(**found)
    return state


@pytest.mark.parametrize(
    ("rounds", "to_come", "model", "residual"),
    [
        ([{}, {}], "residual-2 model-3 residual-3 image", "model-2", "residual-1"),
        ([{}, {"converged": 1}], "residual-2 image", "model-2", "residual-1"),
        ([{}, {"iterations": 0}], "image", "model-2", "residual-1"),
        ([{}, {"peak": 0.2}, {"peak": 0.5}], "image", "model-1", "residual-1"),
    ],
    ids=["going on", "converged", "nothing found", "diverged"],
)
def test_what_follows_a_round_of_minor_cycles(rounds, to_come, model, residual):
    state = after(*rounds)
    run = state.run
    assert state.to_come == to_come.split()
    assert (run.resolve_product("model"), run.resolve_product("residual")) == (model, residual)
    assert sum(step.share for step in run.all_steps) == pytest.approx(1)
    assert bool(run.warnings) == (model == "model-1")


@pytest.mark.parametrize(
    ("cleaning", "found", "advice"),
    [
        (
            Cleaning(niter=5, threshold=0.1),
            {"out_of_iterations": 1, "iterations": 0},
            ["--niter."],
        ),
        (Cleaning(niter=5), {"out_of_iterations": 1, "iterations": 0}, []),
        (Cleaning(nmiter=1, threshold=0.01), {"threshold": 0.2}, ["--nmiter."]),
        (Cleaning(nmiter=1, threshold=0.01), {"threshold": 0.01, "converged": 1}, ["--nmiter."]),
        (Cleaning(nmiter=1, threshold=0.9), {"threshold": 0.9, "converged": 1}, []),
        (Cleaning(nmiter=1, threshold=0.01), {"threshold": 0.01}, ["--nmiter."]),
        (Cleaning(nmiter=1, auto_threshold=1, auto_mask=5), {"threshold": 1.2}, []),
    ],
)
def test_a_limit_that_ends_a_clean_above_its_threshold_is_reported(cleaning, found, advice):
    state = Stepped(Clean(data=WHOLE, cleaning_plan=REF, cleaning=cleaning))
    state = state.until("model-1").end(**found)
    while not state.over:
        state = state.end()
    assert [each.split()[-1] for each in state.run.warnings] == advice


def test_a_last_major_cycle_that_diverges_is_restored_again_without_it():
    state = after({}, {"converged": 1}).end().end(peak=2.5)
    assert state.to_come == ["image"]
    assert state.run.resolve_product("model") == "model-1"
    assert sum(step.share for step in state.run.all_steps) == pytest.approx(1)
    state = state.end(peak=1.0)
    assert state.over and len(state.run.warnings) == 1


@pytest.mark.parametrize("is_last", [False, True])
def test_a_run_whose_first_major_cycle_diverges_still_has_a_model(is_last):
    state = after({"converged": 1}).end().end(peak=2.5) if is_last else after({}, {"peak": 2.5})
    state = state.end(peak=1.0)
    assert state.to_come == ["model-0", "image"]
    limit = state.workflow.cleaning.iteration_limit(WHOLE.pixels)
    assert state.run.step.operation["iterations_done"] >= limit
    state = state.end(iterations=0).end(peak=1.0)
    assert state.over and len(state.run.warnings) == 1
    products = map(state.run.resolve_product, ("model", "residual"))
    assert list(products) == ["model-0", "dirty"]


@pytest.mark.parametrize(
    ("last", "thermal", "model"),
    [
        ({"rms": 0.9, "peak": 0.9}, 0.1, "model-1"),
        ({"rms": 0.9, "peak": 0.2}, 0.1, "model-3"),
        ({"rms": 0.9, "peak": 0.9}, 0.8, "model-3"),
        ({"rms": 0.33, "peak": 0.9}, 0.1, "model-3"),
    ],
    ids=["diverged", "only outside its mask", "at the noise", "hardly"],
)
def test_a_clean_whose_residual_grows_slowly_ends_at_its_best_major_cycle(last, thermal, model):
    state = after({"threshold": 1}).end(thermal_noise=thermal).end(rms=0.3, peak=0.3)
    state = state.until("image", rms=0.5, peak=0.5).end(**last)
    while not state.over:
        state = state.end(rms=0.3, peak=0.3)
    assert state.run.resolve_product("model") == model
    assert len(state.run.warnings) == (model == "model-1")


CLAIM = {"converged": 1, "threshold": 0.1}


@pytest.mark.parametrize(
    "kind", [Clean, partial(SelfCalibrate, stages=())], ids=["invert", "selfcal"]
)
def test_a_clean_goes_on_until_the_true_residual_is_near_its_threshold(kind):
    state = Stepped(kind(data=WHOLE, cleaning_plan=REF, cleaning=Cleaning(threshold=0.1)))
    while not state.name.endswith("-3"):
        state = state.end(**CLAIM, peak=0.3)
    assert [state.operation.floor.is_reached(0.01, e, 100) for e in (0.12, 0.13)] == [True, False]
    state = state.end(nothing_to_gain=1, iterations=0, peak=0.11).end(peak=0.11)
    assert state.over and state.name == "image" and not state.run.warnings


def test_it_says_so_if_the_major_cycles_run_out_first():
    state = Stepped(
        Clean(data=WHOLE, cleaning_plan=REF, cleaning=Cleaning(nmiter=2, threshold=0.1))
    )
    state = state.until("image", **CLAIM)
    assert not state.end(peak=0.12).run.warnings
    assert [each.split()[-1] for each in state.end(peak=0.13).run.warnings] == ["--nmiter."]


def test_a_run_that_other_code_began_is_not_continued():
    with pytest.raises(ConflictError, match="Another version"):
        selfcal().workflow.agenda(after({}).finished)


def test_a_run_with_more_steps_than_this_code_would_take_is_not_continued():
    state = after({})
    while not state.over:
        state = state.end(converged=1)
    with pytest.raises(ConflictError, match="Another version"):
        state.workflow.agenda((*state.finished, state.finished[-1]))


def selfcal(first: Cleaning | None = None) -> Stepped:
    """Two fused cycles of two major cycles each, and the final clean, after the first model."""
    two = Cleaning(nmiter=2)
    stages = stage("1", first or two), stage("2", two)
    workflow = SelfCalibrate(data=WHOLE, cleaning_plan=REF, cleaning=two, stages=stages)
    return Stepped(workflow).until("residual-1-1")


def test_rising_noise_goes_back_to_the_quietest_residual_and_the_gains_that_made_it():
    state = selfcal()
    for noise in (0.5, 0.1, 0.25):
        state = state.end().end(noise=noise)
    assert not state.run.warnings and gains_in(state.operation) == "residual-2-1"
    state = selfcal()
    for noise in (0.5, 0.1, 0.35):
        state = state.end().end(noise=noise)
    run = state.run
    assert "diverged" in run.warnings[0] and state.name == "model-final-1"
    assert run.resolve_product("model") == "model-1-2"
    assert run.resolve_product("residual") == "residual-1-2"
    last_residual = state.history.outcomes[-2].operation
    assert gains_in(last_residual) == run.resolve_product("gains") == "residual-1-1"


@pytest.mark.parametrize(
    ("found", "gains", "pooling"),
    [
        ({}, "residual-1-1", 1),
        ({"snr": 4, "flagged_fraction": 0.3}, "residual-1-1", 2),
        ({"snr": 2, "flagged_fraction": 0.8}, None, 7),
        ({"snr": 6, "phase_significance": 1.1}, None, 1),
    ],
    ids=["strong", "weak", "mostly flagged", "only noise"],
)
def test_what_a_solve_leaves_to_the_next(found, gains, pooling):
    state = selfcal().end(**found).end()
    solve = state.operation
    assert (gains_in(solve), solve.solver.pooling, state.run.warnings) == (gains, pooling, ())


def test_a_flagged_solve_stops_the_cycles_once_its_intervals_cannot_grow():
    state = selfcal().end(snr=2, flagged_fraction=0.8, times=1)
    assert "flagged 80%" in state.run.warnings[0] and state.name == "model-final-1"


@pytest.mark.parametrize(
    ("afresh", "noises", "peaks", "ends"),
    [
        (False, (1, 0.97, 0.95), (9, 3, 1), True),
        (False, (1, 1.3, 0.95), (1, 1, 1), False),
        (True, (1, 1.3, 0.95), (1, 1, 1), True),
        (True, (1, 1, 1), (9, 3, 1), False),
    ],
)
def test_a_cycle_ends_when_it_stalls(afresh, noises, peaks, ends):
    state = Stepped(selfcal(Cleaning(nmiter=4, afresh=afresh)).workflow).until("model-1-1")
    for noise, peak in zip(noises, peaks, strict=True):
        state = state.end(noise=noise, peak=peak).end()
    assert (state.run.step.series == "2") == ends


def test_a_psf_that_is_made_again_after_a_diverged_restore_belongs_to_a_cycle():
    """A step of no series would be listed as a second dirty image."""
    state = selfcal().until("residual-2-2", gridded_weight=0.9).end(gridded_weight=0.899)
    state = state.until("model-final-1").end(converged=1)
    state = state.until("image", gridded_weight=0.8).end(peak=1e3).until("image").end(peak=1.0)
    assert [step.name[:4] for step in state.finished[-3:]] == ["dive", "psf-", "imag"]
    assert [cycle.name for cycle in cycle_infos(state.run)] == ["dirty", "1", "2", "final"]
