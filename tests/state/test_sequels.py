from dataclasses import replace

import pytest

from skyfacet.data.sky import Pointing
from skyfacet.science.deconvolution import Cleaning
from skyfacet.state.records import Observation, Run, Step
from skyfacet.state.sequels import revised
from skyfacet.store import Ref
from tests.support.selfcal import STEP_FIGURES

REF = Ref("key", 0, "")
OBSERVATION = Observation("sky", "id", "owner", Pointing(0, 0, 1, 1), "")


def after(*rounds: dict[str, float]) -> Run:
    """A run of up to three major cycles, once these rounds of minor cycles have ended."""
    kinds = {"dirty": "image"}
    for number in (1, 2, 3):
        kinds |= {f"model-{number}": "model", f"residual-{number}": "image"}
    steps = [
        Step(name, kind, OBSERVATION, REF, 1 / 8, cleaning=Cleaning(), series="s" * ("-" in name))
        for name, kind in (kinds | {"image": "restored"}).items()
    ]
    for place in range(2 * len(rounds)):
        found = STEP_FIGURES | rounds[place // 2] if place % 2 else {}
        steps[place] = replace(steps[place], manifest=REF, statistics=found)
    return revised(Run("id", "owner", "invert", OBSERVATION, 1, 0, tuple(steps)))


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
    run = after(*rounds)
    assert [step.name for step in run.steps if not step.manifest] == to_come.split()
    assert (run.product_meant_by("model"), run.product_meant_by("residual")) == (model, residual)
    assert sum(step.share for step in run.steps) == pytest.approx(1)
    assert bool(run.warnings) == (model == "model-1")


def test_a_last_major_cycle_that_diverges_is_restored_again_without_it():
    run = after({}, {"converged": 1})
    run = end(end(run), peak=2.5)
    assert (run.step.name, run.step.manifest) == ("image", None)
    assert run.product_meant_by("model") == "model-1"
    assert sum(step.share for step in run.steps) == pytest.approx(1)
    run = end(run, peak=1.0)
    assert run.steps_done == len(run.steps) and len(run.warnings) == 1


def end(run: Run, **found: float) -> Run:
    step = replace(run.step, manifest=REF, statistics=STEP_FIGURES | found)
    steps = tuple(step if each is run.step else each for each in run.steps)
    return revised(replace(run, steps=steps))


def selfcal() -> Run:
    """Two fused cycles of two major cycles each, and the final clean, after the first model."""
    steps = [Step("dirty", "image", OBSERVATION, REF, manifest=REF)]
    for series in ("1", "2", "final"):
        solving = {"solve": REF, "pooling": 1} if series != "final" else {}
        for label in (f"{series}-1", f"{series}-2"):
            step = Step(f"residual-{label}", "image", OBSERVATION, REF, series=series)
            steps.append(replace(step, name=f"model-{label}", kind="model", cleaning=Cleaning()))
            steps.append(replace(step, **solving))
    steps.append(Step("image", "restored", OBSERVATION, REF, cleaning=Cleaning()))
    return end(Run("id", "owner", "selfcal", OBSERVATION, 1, 0, tuple(steps)))


def test_rising_noise_goes_back_to_the_quietest_residual_and_the_gains_that_made_it():
    run = selfcal()
    for noise in (0.5, 0.1, 0.25):
        run = end(end(run), noise=noise)
    assert not run.warnings and run.step.gains == "residual-2-1"
    run = selfcal()
    for noise in (0.5, 0.1, 0.35):
        run = end(end(run), noise=noise)
    assert "diverged" in run.warnings[0] and run.step.name == "model-final-1"
    assert run.product_meant_by("model") == "model-1-2"
    assert run.product_meant_by("residual") == "residual-1-2"
    assert run.steps[-2].gains == run.chief_gains == "residual-1-1"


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
    run = end(end(selfcal(), **found))
    assert (run.step.gains, run.step.pooling, run.warnings) == (gains, pooling, ())


def test_a_flagged_solve_stops_the_cycles_once_its_intervals_cannot_grow():
    run = end(selfcal(), snr=2, flagged_fraction=0.8, times=1)
    assert "flagged 80%" in run.warnings[0] and run.step.name == "model-final-1"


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
    run = selfcal()
    alike = {"series": "1", "cleaning": Cleaning(afresh=afresh)}
    first = replace(run.steps[1], statistics=STEP_FIGURES | {"noise": noises[0], "peak": peaks[0]})
    steps = [replace(each, **alike) for each in (first, *run.steps[2:9])]
    run = replace(run, steps=(run.steps[0], *steps, *run.steps[9:]))
    for noise, peak in zip(noises[1:], peaks[1:], strict=True):
        run = end(end(run), noise=noise, peak=peak)
    assert (end(run).step.series == "final") == ends
