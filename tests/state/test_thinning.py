"""Thinned runs of many cycles, stepped through with whatever their steps might find."""

from dataclasses import replace
from fractions import Fraction

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from skyfacet.data.chunks import Tally
from skyfacet.data.sky import Pointing
from skyfacet.science.deconvolution import Cleaning
from skyfacet.state.finishing import has_nothing_to_gain
from skyfacet.state.records import Observation, Run, Step
from skyfacet.state.retention import room_for
from skyfacet.state.sequels import revised
from skyfacet.store import Ref
from tests.support.selfcal import STEP_FIGURES

REF = Ref("key", 0, "")
WHOLE = Observation("sky", "id", "", Pointing(0, 0, 1, 1), "", accepted=Tally(16, 16, Fraction(16)))
THIN = replace(WHOLE, id="thin", accepted=Tally(1, 1, Fraction(1)))
FOUND = STEP_FIGURES | {"noise": 4}


def begun(major_cycles: int = 8, cleaning: Cleaning | None = None) -> Run:
    """Two thinned cycles, one on all the data and the final clean. An image is one byte."""
    whole = Step("dirty", "image", WHOLE, Ref("whole", 0, ""), 16, psf="psf", result_bytes=1)
    thin = replace(whole, observation=THIN, plan=REF, share=1, psf="thin-psf", thin=True)
    cleaner = {"cleaning": cleaning or Cleaning(), "plan": REF, "share": 1}
    steps = [whole]
    for series, like in {"1": thin, "2": thin, "3": whole, "final": whole}.items():
        solving = {"solve": REF, "pooling": 1} if series != "final" else {}
        for label in (f"{series}-{number}" for number in range(1, major_cycles + 1)):
            step = replace(like, name=f"residual-{label}", series=series)
            steps.append(replace(step, name=f"model-{label}", kind="model", **cleaner))
            steps.append(replace(step, **solving))
    steps.append(replace(whole, name="image", kind="restored", **cleaner))
    total = sum(step.share for step in steps)
    steps = [replace(step, share=step.share / total) for step in steps]
    room = room_for("selfcal", steps)
    return end(Run("id", "", "selfcal", WHOLE, 1, 0, tuple(steps), stored_bytes=room))


def end(run: Run, **found: float) -> Run:
    step = replace(run.step, manifest=REF, statistics=FOUND | found)
    steps = tuple(step if each is run.step else each for each in run.steps)
    return revised(replace(run, steps=steps))


def until(run: Run, name: str, **found: float) -> Run:
    while run.step.name != name:
        run = end(run, **found)
    return run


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


@settings(max_examples=150, deadline=None)
@given(st.data())
def test_whatever_is_found_a_run_keeps_what_it_needs_and_ends_on_all_the_data(data):
    run, branched = begun(), set()
    room = run.stored_bytes
    assert room < len(run.steps) / 4
    while not run.step.manifest:
        step, residual = run.step, run.latest("image")
        needed = [each for each in (residual, run.latest("model")) if each]
        assert not any(each.expired for each in needed)
        assert step.observation == (THIN if step.thin else WHOLE)
        if step.cleaning:
            assert (step.psf, step.observation) == (residual.psf, residual.observation)
        else:
            assert (step.plan.key == "whole") != step.thin == (step.psf == "thin-psf")
        held = sum(each.result_bytes for each in (*run.sound_steps, step))
        assert held <= room or run.warnings
        progress = run.worth(0)
        found = data.draw(FINDINGS)
        found["nothing_to_gain"] &= bool(run.rounds) and not (step.thin or run.rounds[-1].thin)
        run = end(run, **found)
        assert run.worth(0) >= progress and sum(s.share for s in run.steps) == pytest.approx(1)
        going = {each.series for each in run.steps if not each.manifest}
        ended = [each for each in run.sound_steps if each.series not in {*going, "final"}]
        branched |= {*{(each.series, each.kind): each.name for each in ended}.values()}
        assert branched <= set(run.products)
    assert not run.latest("image").thin and not run.steps[-1].thin


def test_going_back_finds_the_quietest_residual_however_long_ago_it_was():
    run = until(begun(12), "model-1-3", noise=9)
    run = end(run, noise=1)
    for noise in (1.2, 1.5, 1.8, 2.1, 2.4, 2.8, 2.1, 1.5, 3.1):
        run = end(end(run), noise=noise)
    assert "model-1-1" not in run.products
    assert run.product_meant_by("residual") == "residual-1-2"
    assert "Thinning stopped in cycle 1" in run.warnings[0]
    assert (run.step.name, run.step.gains) == ("residual-1-12", "residual-1-1")
    assert not run.step.thin


def test_faint_data_are_all_read_before_any_interval_is_joined():
    run = end(end(begun()), snr=3, flagged_fraction=0.6)
    assert not any(step.thin for step in run.steps if not step.manifest and step.reads_data)
    run = end(run)
    assert (run.step.pooling, run.step.gains, run.warnings) == (1, None, ())
    assert end(end(run, snr=3)).step.pooling == 3


@pytest.mark.parametrize(
    ("thin_noises", "noise", "ends"),
    [((4.1, 4), 1, True), ((4.1, 4), 1.5, False), ((9, 4), 1, False)],
    ids=["thermal", "errors are left", "no measure of the thermal noise"],
)
def test_the_thinned_noise_says_when_all_the_data_are_finished(thin_noises, noise, ends):
    earlier, later = thin_noises
    run = end(end(until(begun(), "model-3-1", noise=earlier), noise=later, converged=1))
    assert run.step.name == "model-3-2" and not has_nothing_to_gain(run, noise, 3, 256**2)
    run = end(end(run, noise=1.1 * noise))
    assert has_nothing_to_gain(run, noise, 3, 256**2) == ends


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
    run = end(end(until(begun(), "model-3-2", noise=1, peak=20), noise=1, peak=20, converged=1))
    assert run.step.name == "model-final-1"
    assert has_nothing_to_gain(run, noise, peak, pixels) == ends
    deeper = replace(run.step, cleaning=Cleaning(auto_threshold=0.3))
    steps = tuple(deeper if step is run.step else step for step in run.steps)
    assert not has_nothing_to_gain(replace(run, steps=steps), noise, peak, pixels)


def test_no_cycle_is_skipped_before_its_own_solve_has_been_applied():
    """It may solve for more than the last did, such as amplitudes or more bands."""
    run = end(end(begun()), snr=3)  # so that all the data are read
    run = end(end(until(run, "model-1-4", noise=1), noise=1, converged=1))
    assert run.step.name == "model-2-1" and not has_nothing_to_gain(run, 1, 3, 256**2)
    run = end(end(end(end(run, noise=1, converged=1)), noise=1, converged=1))
    assert run.step.name == "model-final-1" and not has_nothing_to_gain(run, 1, 3, 256**2)


@pytest.mark.parametrize(("threshold", "ends"), [(5, True), (20, False)])
def test_a_round_that_the_peaks_of_the_noise_held_back_is_deep_enough(threshold, ends):
    run = until(begun(cleaning=Cleaning(auto_threshold=1)), "model-final-1", threshold=threshold)
    assert has_nothing_to_gain(run, 4, 26, 8192**2) == ends
