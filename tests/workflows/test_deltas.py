"""Which passes are deltas, and when a large array reads all its data again."""

from dataclasses import replace
from unittest.mock import patch

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from skyfacet import reference
from skyfacet.data.chunks import Tally
from skyfacet.operations import Delta, Residual, ResidualAndSolve, ResidualWithShares, Solve
from skyfacet.operations.solve import Solver
from skyfacet.science.calibration import Refinement
from skyfacet.science.calibration.selfcal import FINAL_CLEANING
from skyfacet.science.calibration.thinning import EVEN_CHUNKS
from skyfacet.science.transients.faint_lines import as_figures
from skyfacet.science.weighting import Weighting
from skyfacet.state.images import read_region
from skyfacet.workflows import SelfCalibrate, deltas
from tests.support.inline import WHOLE as EVERYWHERE
from tests.support.random_skies import Case, Source
from tests.support.workflows import REF, THIN, WHOLE, WIDER, Stepped, stage

SKY = Source(20.3, -30, 30), Source(-35, 12.6, 6), Source(-20, -30, 0.5), Source(52, 55, 0.05)
CASE = Case(3, SKY, "compact", 40, 24, 16, band=(1.1e9, 1.45e9))
CALM = {"change": 0.01, "change_significance": 0.1, "thermal_noise": 1, "threshold": 1}
CALM |= {"dynamic_range": 1e4, "antennas": 1000, "rejected_fraction": 0}
SUSPECTS = as_figures([(1.0, 2.0)], "suspect") | {"highest": 1, "spread": 1}
EVEN = replace(THIN, observation=replace(THIN.observation, accepted=Tally(EVEN_CHUNKS, 1)))
AS_IF_LONG = patch("skyfacet.workflows.selfcal.settings._LONG_DENSITY", 0)
JUDGED = {"inherits_survey": True, "comparison": stage("uncalibrated", FINAL_CLEANING)}


def kinds_of(steps) -> list[type]:
    passes = (each for each in steps if not each.data.thin)
    return [type(each.operation) for each in passes if isinstance(each.operation, Residual | Solve)]


def test_a_deep_clean_goes_on_by_deltas_and_ends_with_the_exact_residual(monkeypatch):
    monkeypatch.setattr(deltas, "MIN_VISIBILITIES", 0)
    run = CASE.service.clean(**CASE.request, cleaning=FINAL_CLEANING)
    kinds, steps = kinds_of(run.history.outcomes), run.history.kept_finished_steps
    assert kinds[0] is Residual and kinds[-2:] == [Delta, Delta]
    last = next(each for each in steps[::-1] if each.kind == "image")
    assert last.operation.error_so_far > 0  # so some had a coarse kernel
    assert last.statistics["thermal_noise"] == pytest.approx(1e-3, rel=0.05)

    whole, store, image = CASE.observe()[2], CASE.service.store, CASE.request["image"]
    places = whole.sampling.uvw, whole.sampling.frequencies
    for step in (each for each in steps if isinstance(each.operation, Delta)):  # any may be last
        model = step.operation.model.image(store)
        terms = [read_region(store, model.plane(each), *EVERYWHERE) for each in model.term_planes]
        [sky] = reference.predict_spectral_blocks(
            [places], terms, model.terms.reference, image.pixel
        )
        dirty, left = (
            reference.invert(*places, each, np.ones(sky.shape), image.size, image.pixel)
            for each in (sky, whole.visibilities - sky)
        )
        found = CASE.service.pixels(step.result)
        assert reference.error(dirty + found - left, dirty) <= 1e-6


def test_one_setting_makes_every_cycle_exact(monkeypatch):
    monkeypatch.setattr(deltas, "MIN_VISIBILITIES", 0)
    cleaning = replace(FINAL_CLEANING, exact_cycles=True)
    run = CASE.service.clean(**CASE.request, cleaning=cleaning)
    assert set(kinds_of(run.history.outcomes)) == {Residual}
    assert CASE.service.workflow(**CASE.request).may_steer
    assert not CASE.service.workflow(**CASE.request, cleaning=cleaning).may_steer


def submitted(max_reads: float | None = None, is_vast: bool = True, **more) -> Stepped:
    """A thinned cycle, one on all the data and the final clean, as a large array has them."""
    solver = Solver(REF, 0, refinement=Refinement(search=True))
    stages = stage("1", FINAL_CLEANING), stage("2", FINAL_CLEANING, thin=False)
    workflow = SelfCalibrate(
        data=WHOLE,
        cleaning_plan=REF,
        cleaning=FINAL_CLEANING,
        stages=tuple(replace(each, solver=solver) for each in stages),
        wider=WIDER,
        outliers=3.6,
        may_steer=True,
        judges_sample=is_vast,
        max_reads=max_reads,
        **{"thinned": THIN} | more,
    )
    return Stepped(workflow)


def begun(max_reads: float | None = None, is_vast: bool = True, found=(), **more) -> Stepped:
    return submitted(max_reads, is_vast, **more).until("model-2-1", **CALM | dict(found))


def ended(state: Stepped, **found: float) -> Stepped:
    while not state.over:
        floor = getattr(state.operation, "floor", None)
        is_done = bool(floor and floor.is_reached(found.get("rms", 1), 1, 256**2))
        state = state.end(**CALM | {"nothing_to_gain": is_done} | found)
    return state


def wider_passes(state: Stepped) -> list[ResidualAndSolve]:
    return [e.operation for e in state.history.outcomes if e.data == WIDER and e.kind == "image"]


@pytest.mark.parametrize("is_vast", [False, True])
def test_data_at_the_noise_are_read_once_and_the_model_that_judged_them_is_kept(is_vast):
    state = ended(begun(is_vast=is_vast))
    assert kinds_of(state.history.outcomes) == [ResidualWithShares, Delta]
    assert len(wider_passes(state)) == 2
    assert state.run.agenda.aliases["outliers-model"] == "model-2-3"
    assert not state.run.has_expired("model-2-3")
    thinned = [e.operation for e in state.history.outcomes if e.data.thin and e.series]
    assert all(each.tolerance for each in thinned if isinstance(each, Residual | Solve))


@pytest.mark.parametrize(("snr", "solves"), [(10, False), (7, True)])
def test_all_the_data_are_solved_on_if_the_variance_of_a_samples_gains_would_dim_them(snr, solves):
    kinds = kinds_of(ended(begun(8), snr=snr).history.outcomes)
    assert (ResidualAndSolve in kinds) == solves


@pytest.mark.parametrize(
    ("found", "goes_on"),
    [({"snr": 4}, True), ({"snr": 40}, False), ({"snr": 4, "flux_lost": 0.2}, False)],
)
def test_a_sample_that_is_too_noisy_to_show_errors_rejects_only_harmful_gains(found, goes_on):
    state = ended(submitted(**JUDGED), phase_rms=0, phase_significance=2, **found)
    assert ("no_gains" not in [each.code for each in state.run.warnings]) == goes_on
    assert (ResidualAndSolve in kinds_of(state.history.outcomes)) == goes_on


def test_a_sample_whose_first_cycle_finds_no_source_is_given_a_deeper_one():
    thin, whole = submitted().workflow.stages
    first = replace(thin, series="0")
    state = Stepped(replace(submitted(**JUDGED).workflow, stages=(first, thin, whole)))
    state = state.until("model-0-1", **CALM).end(**CALM, iterations=0, model_flux=0)
    assert state.name == "model-1-1" and state.end(**CALM).history.forecast[0].data.thin
    steps = ended(state).history.outcomes
    judged = next(each.operation for each in steps if each.kind == "restored")
    assert judged.inputs["rival_model"] == "model-1-1"  # the first that has sources to lose


def test_a_sample_that_shows_no_source_leaves_the_gains_to_all_the_data():
    state = submitted(**JUDGED).until("model-1-1", **CALM).end(**CALM, iterations=0, model_flux=0)
    assert "gains" in ended(state).run.agenda.aliases


def test_the_wider_sample_has_a_psf_of_its_own_and_its_gains_correct_the_read():
    steps = {each.name: each for each in ended(begun()).history.outcomes}
    assert steps[steps["model-2-2"].operation.inputs["psf"]].data == WIDER
    assert steps["residual-2-3"].operation.inputs["gains"] == "residual-2-2"


@pytest.mark.parametrize("sign", [{"change_significance": 30}, {"rms": 1.5}])
def test_the_wider_sample_is_solved_on_until_it_is_at_its_noise_and_the_gains_are_still(sign):
    state = ended(
        begun().until("residual-2-2", **CALM | {"rms": 3}).end(**CALM | sign).end(**CALM | sign)
    )
    assert len(wider_passes(state)) == 3
    assert kinds_of(state.history.outcomes) == [ResidualWithShares, Delta]


@pytest.mark.parametrize(
    ("found", "passes"), [({}, 1), ({"rms": 1.2}, 2), ({"varying_sources": 1}, 2)]
)
def test_after_an_even_sample_one_wider_pass_is_enough_if_it_finds_only_noise(found, passes):
    state = begun(thinned=EVEN).until("residual-2-1", **CALM)
    refinement = state.operation.solver.refinement
    assert refinement.search and refinement.step == 1
    state = ended(state.end(**CALM | found).end(**CALM | found))
    assert len(wider_passes(state)) == passes
    assert kinds_of(state.history.outcomes) == [ResidualWithShares, Delta]


@pytest.mark.parametrize(("change", "is_left"), [(0.1, True), (30, False)])
def test_a_first_sample_at_its_noise_is_left_to_the_next_cycle_if_the_gains_are_still(
    change, is_left
):
    state = submitted().until("residual-1-1", **CALM | {"rms": 5})
    state = state.end(**CALM | {"change_significance": change})
    floor = state.operation.floor
    assert bool(floor) == is_left
    if floor:
        assert floor.is_reached(1.05, 12, 256**2) and not floor.is_reached(1.2, 12, 256**2)
        names = [each.name for each in ended(state).history.outcomes]
        assert "residual-1-2" not in names and "residual-2-1" in names


@pytest.mark.parametrize(("significance", "data"), [(20, WIDER), (8, WHOLE)])
def test_errors_that_the_first_sample_cannot_prove_are_sought_on_the_wider(significance, data):
    state = submitted(is_vast=False, **JUDGED).until("gains-1-1", **CALM)
    state = state.end(**CALM | {"phase_significance": 5})
    assert state.history.forecast[0].data == WIDER
    state = state.end(**CALM | {"phase_significance": significance})
    first = next(each for each in ended(state).history.outcomes if each.name.startswith("residual"))
    assert first.data == data and (first.series == "1") == (data == WIDER)


@AS_IF_LONG
@pytest.mark.parametrize("flagged", [0, 0.1])
def test_without_their_dirty_image_all_the_data_need_only_the_density_of_the_last_gains(flagged):
    state = submitted(weighting=Weighting("uniform"))
    steps = ended(state, flagged_fraction=flagged).history.outcomes
    named = {each.name: each for each in steps}
    assert [each.data for each in steps if each.kind == "density"] == [THIN, WIDER, WHOLE]
    for each in (e for e in steps if "density" in e.operation.inputs):
        density = named[each.operation.inputs["density"]]
        assert density.data == each.data
        assert density.operation.gains == (
            each.operation.gains if flagged and each.data == WHOLE else None
        )
    assert sum(each.stored_bytes for each in steps) <= state.workflow.max_bytes(
        state.history.forecast
    )


def test_a_round_that_stops_short_of_the_noise_is_followed_by_another():
    state = begun().until("model-2-4", **CALM).end(**CALM | {"threshold": 2})
    assert kinds_of(ended(state).history.outcomes) == [ResidualWithShares, Delta, Delta]


def test_so_is_one_that_leaves_a_smooth_residual_above_the_noise():
    state = begun().until("model-2-5", **CALM).end(**CALM | {"nothing_to_gain": 1, "rms": 1.08})
    assert state.name == "model-2-6" and state.operation.floor is None
    assert kinds_of(ended(state).history.outcomes) == [ResidualWithShares, Delta, Delta]


def test_a_variable_that_only_the_first_sample_shows_costs_no_read():
    kinds = kinds_of(ended(begun(found={"variable_sources": 1})).history.outcomes)
    assert kinds == [ResidualWithShares, Delta]


def test_a_run_that_gives_up_its_gains_tests_suspected_lines_on_all_the_data():
    state = begun(is_vast=False, **JUDGED)
    while not state.over:
        found = CALM | SUSPECTS | {"flux_lost": 0.9, "nothing_to_gain": state.name == "model-2-5"}
        is_solve = "gains" in state.operation.makes
        state = state.end(**{k: v for k, v in found.items() if is_solve or k != "change"})
    tests = [each.data for each in state.history.outcomes if "suspects" in each.name]
    assert tests == [WIDER, WHOLE] and "gains" not in state.run.agenda.aliases


def test_suspected_lines_are_tested_before_the_only_restoring():
    state = ended(begun(**JUDGED), **SUSPECTS)
    *_, imaged, contrast, restored = state.history.outcomes
    assert (imaged.name, contrast.name) == ("residual-suspects", "contrast")
    assert [each for each in state.history.outcomes if each.name.endswith("image")][1:] == [
        restored
    ]


def test_a_wider_sample_that_will_not_settle_leaves_the_reads_to_solve_on_all_the_data():
    state = ended(begun(max_reads=4), change_significance=30)
    assert kinds_of(state.history.outcomes)[:2] == [ResidualAndSolve] * 2


@pytest.mark.parametrize(("rms", "first"), [(6, ResidualWithShares), (30, ResidualAndSolve)])
def test_what_the_first_sample_missed_is_no_divergence_but_may_need_all_the_data(rms, first):
    state = begun().until("model-2-2", **CALM)
    state = ended(state.end(**CALM | {"peak": 200, "noise": 5, "rms": rms}))
    assert kinds_of(state.history.outcomes)[0] is first
    left_out = {"psf-2", "residual-2-1", "model-2-2"} if first is ResidualAndSolve else set()
    assert not state.run.warnings and set(state.run.agenda.discarded) == left_out
    assert {each.series for each in state.history.outcomes} <= {"", "1", "2", "final"}


@pytest.mark.parametrize("max_reads", [None, 7])
def test_the_model_of_a_sample_with_holes_is_made_again_unless_reads_are_limited(max_reads):
    state = begun(max_reads).until("model-2-2", **CALM).end(**CALM | {"rms": 30})
    steps = ended(state.end(**CALM).end(**CALM).end(**CALM | {"threshold": 9})).history.outcomes
    passes = [e.operation for e in steps if e.data == WHOLE and e.kind == "image"]
    first_solve = next(n for n, each in enumerate(passes) if isinstance(each, ResidualAndSolve))
    assert passes[0].inputs["gains"].startswith("residual-1")
    assert (passes[0].model is None, first_solve) == ((False, 0) if max_reads else (True, 2))


def test_data_that_are_noisier_than_their_sample_are_solved_on_before_any_deep_clean():
    state = begun().until("model-2-4", **CALM).end(**CALM | {"rms": 1.5})
    assert kinds_of(ended(state).history.outcomes)[:2] == [ResidualWithShares, ResidualAndSolve]


def test_a_residual_that_stays_above_the_noise_is_solved_on_in_every_read():
    kinds = kinds_of(ended(begun(), rms=1.5, threshold=2).history.outcomes)
    assert kinds[:5] == [ResidualWithShares, Delta, Delta, ResidualAndSolve, ResidualAndSolve]


def test_a_residual_that_is_still_falling_gets_another_delta_and_no_other_read():
    state = (
        begun().until("model-2-6", **CALM | {"rms": 2, "threshold": 2}).end(**CALM | {"rms": 1.08})
    )
    assert kinds_of(ended(state).history.outcomes) == [ResidualWithShares, Delta, Delta, Delta]


@pytest.mark.parametrize(("rms", "goes_on"), [(5, True), (1.15, True), (1.25, False)])
def test_diffuse_flux_that_is_laid_bare_or_is_still_falling_gets_another_round(rms, goes_on):
    state = begun().until("model-2-4", **CALM).until("model-2-5", **CALM | {"rms": 1.25})
    state = state.end(**CALM | {"rms": rms}).end(**CALM)
    assert (state.operation.floor is None) == goes_on


def test_a_peak_is_not_taken_to_be_stuck_while_the_rms_is_falling():
    state = begun().until("model-2-2", **CALM).end(**CALM | {"rms": 30})
    for name, rms in ("model-2-3", 3), ("model-2-4", 1.4):
        state = state.until(name, **CALM).end(**CALM | {"rms": rms, "peak": 14})
    floor = state.end(**CALM).operation.floor
    assert floor.is_reached(1, 4, 256**2) and not floor.is_reached(1, 12, 256**2)


def test_only_the_first_sample_moves_the_sky():
    solves = [e for e in ended(begun(), rms=1.5).history.outcomes if "gains" in e.operation.makes]
    assert {each.data for each in solves} == {THIN, WIDER, WHOLE}
    assert all(e.operation.solver.refinement.is_late == (e.data != THIN) for e in solves)


def test_a_source_that_varies_needs_a_solve_in_every_read():
    kinds = kinds_of(ended(begun(), variable_sources=1).history.outcomes)
    assert kinds[0] is ResidualAndSolve and set(kinds) <= {ResidualAndSolve, Residual}


FINDINGS = st.fixed_dictionaries(
    {
        "rms": st.sampled_from([1, 1, 1.5, 3]),
        "peak": st.sampled_from([1] * 9 + [3]),
        "iterations": st.sampled_from([10] * 5 + [0]),
        "converged": st.sampled_from([0] * 9 + [1]),
        "change_significance": st.sampled_from([0.1, 3, 30]),
        "flagged_fraction": st.sampled_from([0] * 15 + [0.1] * 5 + [1]),
        "variable_sources": st.sampled_from([0] * 20 + [1]),
    }
)


@AS_IF_LONG
@settings(max_examples=40, deadline=None)
@given(st.data(), st.sampled_from([None, 4, 4.5, 7]), st.sampled_from([THIN, EVEN]))
def test_whatever_is_found_a_delta_has_its_inputs_and_a_limit_is_kept(data, max_reads, thinned):
    state = begun(max_reads, bool(max_reads), thinned=thinned, weighting=Weighting("uniform"))
    while not state.over:
        images = (step for role, step in state.operation.inputs.items() if role != "gains")
        assert not any(map(state.run.has_expired, images))  # gains never expire
        state = state.end(**CALM | data.draw(FINDINGS))
    reads = (each.data for each in state.history.outcomes if each.reads_visibilities)
    assert sum(map(state.workflow.share, reads)) <= (max_reads or np.inf)
    assert not state.latest("image").data.thin


@pytest.mark.parametrize("max_reads", [4, 5])
def test_a_run_that_gives_up_its_sample_keeps_its_limit_and_tells_that_it_has_no_rival(max_reads):
    state = submitted(max_reads, **JUDGED).until("gains-1-1", **CALM)
    state = ended(state.end(**CALM | {"flagged_fraction": 1}), rms=3, converged=0, flux_lost=0.9)
    reads = (each.data for each in state.history.outcomes if each.reads_visibilities)
    assert sum(map(state.workflow.share, reads)) <= max_reads
    assert any("unproven" in each for each in state.run.warnings)
    assert state.name == "image" and "gains" in state.run.agenda.aliases
