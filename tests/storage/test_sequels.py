from dataclasses import replace

import pytest

from skyfacet.science.cleaning import Cleaning
from skyfacet.sky import Pointing
from skyfacet.storage.records import Observation, Run, Step
from skyfacet.storage.sequels import revised
from skyfacet.storage.store import Ref

REF = Ref("key", 0, "")
OBSERVATION = Observation("sky", "id", "owner", Pointing(0, 0, 1, 1), "")
GOING = {"noise": 1.0, "peak": 1.0, "iterations": 10, "converged": 0}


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
        found = GOING | rounds[place // 2] if place % 2 else {}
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
