"""How a self-calibration decides whether to use its gains, stepped through without a cluster."""

from dataclasses import replace

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from skyfacet.data.chunks import Tally
from skyfacet.data.sky import Pointing
from skyfacet.science.calibration import Calibration, GainSummary
from skyfacet.science.calibration.selfcal import FINAL, UNCALIBRATED
from skyfacet.science.deconvolution import Cleaning
from skyfacet.state.records import Observation, Run, Step
from skyfacet.state.sequels import applies_amplitudes, revised
from skyfacet.store import Ref
from tests.support.selfcal import STEP_FIGURES

REF = Ref("key", 0, "")
OBSERVATION = Observation("sky", "id", "owner", Pointing(0, 0, 1, 1), "", accepted=Tally(1, 1))
NO_ERRORS = {"phase_significance": 1, "phase_rms": 12}
SMALL_ERRORS = {"phase_significance": 9, "phase_rms": 2}


def begun() -> Run:
    """The default cycles, with at most three major cycles each, once the dirty image is made."""
    image = Step("dirty", "image", OBSERVATION, REF)
    steps = [image]
    for series in ("1", UNCALIBRATED, "2", "3", FINAL):
        own = replace(image, series=series)
        solve = replace(own, kind="solve", solve=REF, pooling=1)
        cleaning = Cleaning(afresh=series == "2", negative=series not in ("1", "2"))
        for label in [f"{series}-{number}" for number in (1, 2, 3)][: 1 if series == "1" else 3]:
            steps.append(replace(own, name=f"model-{label}", kind="model", cleaning=cleaning))
            steps += [replace(solve, name=f"gains-{label}")] if series.isdigit() else []
            steps.append(replace(own, name=f"residual-{label}"))
        steps += [replace(solve, name=f"gains-{series}")] if series == UNCALIBRATED else []
    steps.append(replace(image, name="image", kind="restored", cleaning=Cleaning()))
    steps = [replace(step, share=1 / len(steps)) for step in steps]
    return end(Run("id", "owner", "selfcal", OBSERVATION, 1, 0, tuple(steps)))


def end(run: Run, **found: float) -> Run:
    step = replace(run.step, manifest=REF, statistics=STEP_FIGURES | found)
    run = revised(replace(run, steps=tuple(step if s is run.step else s for s in run.steps)))
    assert sum(each.share for each in run.steps) == pytest.approx(1)
    return run


def until(run: Run, name: str, **found: float) -> Run:
    while run.step.name != name:
        assert not run.step.manifest, f"The run has ended without a step {name}."
        run = end(run, **found)
    return run


def cleaned_without_gains() -> Run:
    return until(begun(), "gains-uncalibrated", **NO_ERRORS)


def test_clear_errors_need_no_image_without_gains():
    run = end(end(begun()))
    assert run.step.gains == "gains-1-1"
    assert UNCALIBRATED not in {step.series for step in run.steps}


@pytest.mark.parametrize("found", [NO_ERRORS, SMALL_ERRORS, {"flagged_fraction": 0.9}])
def test_otherwise_cleaning_starts_again_from_the_dirty_image(found):
    run = end(end(begun()), **found)
    assert run.step.name == "model-uncalibrated-1" and not run.warnings
    assert (run.latest("image").name, run.latest("model")) == ("dirty", None)
    assert not any(step.gains for step in run.steps)


@pytest.mark.parametrize(
    ("found", "reason"),
    [(NO_ERRORS, "their own uncertainty"), ({"flagged_fraction": 1, "times": 1}, "flagged 100%")],
)
def test_the_run_ends_if_the_deep_model_gives_no_useful_gains(found, reason):
    run = end(cleaned_without_gains(), **found)
    assert run.step.name == "image" and run.chief_gains is None
    assert reason in run.warnings[0]


@pytest.mark.parametrize(("found", "following"), [({}, "model-2-1"), (SMALL_ERRORS, "model-3-1")])
def test_only_large_errors_have_the_model_made_afresh(found, following):
    assert end(cleaned_without_gains(), **found).step.name == following


@pytest.mark.parametrize(
    ("rms", "flux", "kept"),
    [(0.9, 1, True), (0.99, 1, False), (1.2, 1.1, False), (0.9, 0.9, False), (0.3, 0.9, True)],
)
def test_gains_are_kept_only_if_they_improve_the_image(rms, flux, kept):
    run = until(end(cleaned_without_gains(), **SMALL_ERRORS), "image")
    run = end(run, rms=rms, model_flux=flux)
    if not kept:
        assert run.product_meant_by("residual") == "residual-uncalibrated-3"
        assert run.product_meant_by("model") == "model-uncalibrated-3"
        assert {"residual-uncalibrated-3", "model-uncalibrated-3"} < set(run.products)
        run = end(run)
    assert run.steps_done == len(run.steps)
    assert (run.chief_gains is not None, len(run.warnings)) == (kept, 0 if kept else 1)


def test_a_source_too_faint_for_the_first_cycle_is_left_to_the_deep_clean():
    run = end(begun(), iterations=0, model_flux=0)
    assert run.step.name == "model-uncalibrated-1" and not run.warnings
    run = end(run, iterations=0, model_flux=0)
    assert run.step.name == "image" and "no source is bright enough" in run.warnings[0]


def test_cycles_that_end_with_no_gains_leave_the_image_of_cleaning_alone():
    flagged = {"flagged_fraction": 1, "snr": 0}
    run = until(end(cleaned_without_gains(), **flagged), "gains-3-2", **flagged)
    run = end(run, times=1, **flagged)
    assert run.step.name == "image"
    assert run.product_meant_by("residual") == "residual-uncalibrated-3"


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
    run = begun()
    while not run.step.manifest:
        progress = run.worth(0)
        run = end(run, **data.draw(FINDINGS))
        assert run.worth(0) >= progress
        assert not any(each and each.expired for each in map(run.latest, ("image", "model")))
    assert len({step.name for step in run.steps}) == len(run.steps)
    if run.chief_gains:
        solve = next(step for step in run.steps if step.name == "gains-uncalibrated")
        without_gains = run.steps[run.steps.index(solve) + 1].statistics
        assert run.step.statistics["rms"] < without_gains["rms"]
    else:
        assert run.latest("image").series in ("", UNCALIBRATED)


@pytest.mark.parametrize(("thermal", "warns"), [(0.7, False), (0.6, True)])
def test_a_residual_far_above_the_thermal_noise_gets_a_warning(thermal, warns):
    run = end(until(begun(), "image", thermal_noise=thermal), deepest_negative=-7)
    assert ["1.7 times" in each and "-7 Jy" in each for each in run.warnings] == [True] * warns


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
    run = begun()
    while run.step.name != step:
        count = len(run.rounds)
        run = end(run, model_flux=growth**count, noise=0.5**count)
    summary = GainSummary(9, 0, 1, 0.1, 30, 0.1, 1)
    summary = replace(summary, amplitude_share=share, amplitude_significance=significance)
    assert applies_amplitudes(run, Calibration("amplitude", cautious=True), summary) == applied
    assert applies_amplitudes(run, Calibration("amplitude"), summary)
