"""Thinned runs of many cycles, stepped through with whatever their steps might find."""

from dataclasses import replace

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from skyfacet.science.deconvolution import Cleaning
from skyfacet.workflows import SelfCalibrate
from tests.support.workflows import IMAGE_BYTES, REF, THIN, WHOLE, Stepped, gains_in, stage


class Noisy(Stepped):
    """Its steps find a noise of 4 unless they are told otherwise."""

    def end(self, **found: float) -> "Noisy":
        after = super().end(**{"noise": 4} | found)
        return Noisy(after.workflow, after.finished)


def begun(major_cycles: int = 8, cleaning: Cleaning | None = None) -> Stepped:
    """Two thinned cycles, one on all the data and the final clean."""
    cleaning = replace(cleaning or Cleaning(), nmiter=major_cycles)
    stages = stage("1", cleaning), stage("2", cleaning), stage("3", cleaning, thin=False)
    workflow = SelfCalibrate(
        data=WHOLE,
        cleaning_plan=REF,
        cleaning=cleaning,
        stages=stages,
        thinned=THIN,
    )
    return Noisy(workflow).until("model-1-1")


def has_nothing_to_gain(state: Stepped, noise: float, peak: float, pixels: int) -> bool:
    floor = state.operation.floor
    return bool(floor and floor.is_reached(noise, peak, pixels))


FINDINGS = st.fixed_dictionaries(
    {
        "noise": st.sampled_from([1, 1.3, 1.7, 2.2, 2.9] * 4 + [0.3, 9]),
        "peak": st.sampled_from([1, 1, 1, 3]),
        "iterations": st.sampled_from([10] * 5 + [0]),
        "converged": st.sampled_from([0] * 9 + [1]),
        "nothing_to_gain": st.sampled_from([0] * 5 + [1]),
        "snr": st.sampled_from([100] * 30 + [2]),
        "flagged_fraction": st.sampled_from([0] * 30 + [1]),
    }
)


@settings(max_examples=60, deadline=None)
@given(st.data())
def test_whatever_is_found_a_run_keeps_what_it_needs_and_ends_on_all_the_data(data):
    state, branched = begun(), set()
    room = state.workflow.max_bytes(Stepped(state.workflow).history.forecast)
    psfs = 2 * IMAGE_BYTES  # which never expire; there is room to make them again, too
    assert room - 2 * psfs < (sum(each.stored_bytes for each in state.history.outcomes) - psfs) / 4
    while not state.over:
        step, residual, sound = (
            state.history.forecast[0],
            state.latest("image"),
            state.history.kept_finished_steps,
        )
        thin, psf = step.data.thin, step.operation.inputs.get("psf")
        assert not any(each and each.expired for each in (residual, state.latest("model")))
        assert step.data.observation == (THIN if thin else WHOLE).observation
        if step.kind in ("model", "restored"):
            made_from = residual.operation.inputs["psf"], residual.data.observation
            assert (psf, step.data.observation) == made_from
        elif step.kind != "psf":
            assert (step.data.plan.key == "whole") != thin == (psf == "thin-psf")
        assert sum(each.stored_bytes for each in (*sound, step)) <= room or state.run.warnings
        found, last = data.draw(FINDINGS), state.latest("model")
        found["nothing_to_gain"] &= bool(last) and not (thin or last.data.thin)
        state = state.end(**found)  # which checks that progress never falls, and adds up to 1
        going = {each.series for each in state.history.forecast}
        ended = [
            each
            for each in state.history.kept_finished_steps
            if each.series not in {*going, "final"}
        ]
        branched |= {*{(each.series, each.kind): each.name for each in ended}.values()}
        assert branched <= set(state.run.products)
    assert not state.latest("image").data.thin and not state.run.step.thin


def test_the_psf_of_all_the_data_stays_without_the_images_of_its_major_cycle():
    state = begun().until("residual-1-2").end(snr=3).until("model-2-2").until("image", noise=3)
    assert "psf" in state.run.products
    steps = [each.name for each in state.history.outcomes]
    assert steps[steps.index("psf") + 1] not in state.run.products


def test_going_back_finds_the_quietest_residual_however_long_ago_it_was():
    state = begun(12).until("model-1-3", noise=9)
    state = state.end(noise=1)
    for noise in (1.2, 1.5, 1.8, 2.1, 2.4, 2.8, 2.1, 1.5, 3.1):
        state = state.end().end(noise=noise)
    assert "model-1-1" not in state.run.products
    assert state.run.resolve_product("residual") == "residual-1-2"
    assert "Thinning stopped in cycle 1" in state.run.warnings[0]
    assert state.name == "psf"
    state = state.end()
    assert (state.name, gains_in(state.operation)) == ("residual-1-12", "residual-1-1")
    assert not state.run.step.thin


def test_faint_data_are_all_read_before_any_interval_is_joined():
    state = begun().end().end(snr=3, flagged_fraction=0.6)
    assert not any(each.data.thin for each in state.history.forecast if each.kind == "image")
    state = state.end().end()  # a round of cleaning, and the PSF of all the data
    solve = state.operation
    assert (solve.solver.pooling, gains_in(solve), state.run.warnings) == (1, None, ())
    assert state.end(snr=3).end().operation.solver.pooling == 3


@pytest.mark.parametrize(("noise", "ends"), [(1, True), (1.5, False)])
def test_the_thermal_noise_says_when_all_the_data_are_finished(noise, ends):
    state = begun().until("model-3-2", thermal_noise=1)
    assert not has_nothing_to_gain(state, noise, 3, 256**2)
    state = state.end(noise=2 * noise).end()
    assert has_nothing_to_gain(state, noise, 3, 256**2) == ends


@pytest.mark.parametrize(
    ("noise", "peak", "pixels", "ends"),
    [
        (1, 5, 256**2, True),
        (1, 7, 256**2, False),
        (1, 7, 65536**2, True),
        (1, 15, 256**2, True),
        (1, 40, 256**2, False),
        (0.92, 5, 256**2, False),
        (1.3, 5, 256**2, False),
    ],
    ids=["noise", "source", "many pixels", "low peak stays", "high peak", "gaining", "noisier"],
)
def test_the_final_clean_repeats_no_cycle_that_has_converged(noise, peak, pixels, ends):
    state = begun().until("model-3-2", noise=1, peak=20).end(noise=1, peak=20, converged=1).end()
    assert state.name == "model-final-1"
    assert has_nothing_to_gain(state, noise, peak, pixels) == ends
    deeper = replace(state.workflow, cleaning=Cleaning(auto_threshold=0.3))
    assert not has_nothing_to_gain(Stepped(deeper, state.finished), noise, peak, pixels)


def test_a_peak_that_new_gains_have_bared_is_cleaned_although_the_noise_stands_still():
    state = begun().until("model-3-2", noise=1, peak=5).end(noise=1, peak=5, converged=1).end()
    assert has_nothing_to_gain(state, 1, 6.5, 256**2)
    assert not has_nothing_to_gain(state, 1, 8, 256**2)


def test_no_cycle_is_skipped_before_its_own_solve_has_been_applied():
    """It may solve for more than the last did, such as amplitudes or more bands."""
    state = begun().end().end(snr=3)  # so that all the data are read
    state = state.until("model-1-4", noise=1).end(noise=1, converged=1).end()
    assert state.name == "model-2-1" and not has_nothing_to_gain(state, 1, 3, 256**2)
    state = state.end(noise=1, converged=1).end().end(noise=1, converged=1).end()
    assert state.name == "model-final-1" and not has_nothing_to_gain(state, 1, 3, 256**2)


@pytest.mark.parametrize(("threshold", "ends"), [(5, True), (20, False)])
def test_a_round_that_the_peaks_of_the_noise_held_back_is_deep_enough(threshold, ends):
    state = begun(cleaning=Cleaning(auto_threshold=1)).until("model-final-1", threshold=threshold)
    assert has_nothing_to_gain(state, 4, 26, 8192**2) == ends


def ending_after_three_reads() -> Stepped:
    state = begun()
    for series in "123":
        state = state.until(f"model-{series}-2", noise=4).end(noise=3).end()
        state = state.end(noise=2 - int(series) / 10, converged=1).end()
    assert state.name == "model-final-1"
    return state


def test_a_thinned_run_keeps_no_major_cycle_that_it_cannot_need():
    residuals = [each for each in ending_after_three_reads().run.products if "residual-" in each]
    assert residuals == ["residual-1-3", "residual-2-3", "residual-3-2", "residual-3-3"]


def test_progress_makes_up_for_reads_that_were_not_needed():
    state = ending_after_three_reads()
    assert 0.7 < state.run.overall_progress(0) < 0.9
    state = state.end(nothing_to_gain=1, noise=1)
    assert state.name == "image" and 0.99 < state.run.overall_progress(0) < 1
