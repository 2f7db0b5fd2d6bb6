"""A run states how it rejected outliers, whichever version stored it."""

import json
from dataclasses import replace

import pytest

from skyfacet.catalog.memory import MemoryCatalog
from skyfacet.data.rejection import OutlierRule, Rejection
from skyfacet.operations import Residual, ResidualAndSolve
from skyfacet.operations.base import Input
from skyfacet.operations.solve import Solver
from skyfacet.reporting.description import describe, rejection_of
from skyfacet.state.records import Agenda, Run, Step, encode
from skyfacet.state.runs.keys import step_key
from skyfacet.state.runs.reading import RunRecords
from skyfacet.store import Ref
from skyfacet.store.memory import MemoryStore
from tests.support.plans import observe

REF = Ref("key", 0, "")
SETTINGS = {"type": "ResidualAndSolve", "outliers": 3.5, "min_uv": 20.0, "levels_hold": True}


def read_as_stored(flags: dict[str, bool], settings: dict[str, object]) -> Run:
    """Store two such steps as formats 2 to 5 did, one apart from its run, and read them."""
    catalog = MemoryCatalog()
    data = observe(MemoryCatalog(), MemoryStore())
    step = Step("image", "image", data, REF, settings, manifest=REF)
    record = json.loads(encode(Run("run", "", "solve", data, 1.0, REF, Agenda((step,), done=2))))
    [stored] = record["agenda"]["steps"]
    del stored["rejection"]
    stored |= flags
    put = {"runs/run": record, step_key("run", 0): stored}
    catalog.commit({}, {key: json.dumps(each).encode() for key, each in put.items()})
    return RunRecords(catalog).get("run")


@pytest.mark.parametrize(
    ("flags", "rule"),
    [
        ([], OutlierRule.WHOLE_PARTS),
        (["by_parts"], OutlierRule.NEIGHBOURHOODS),
        (["by_parts", "by_sizes"], OutlierRule.ROUGHNESS),
        (["by_parts", "by_sizes", "by_cut"], OutlierRule.SHARES),
    ],
)
def test_an_earlier_run_keeps_its_rule_even_once_its_record_is_written_again(flags, rule):
    run = read_as_stored(dict.fromkeys(flags, False), SETTINGS)
    expected = Rejection(3.5, min_uv=20, levels_hold=True, rule=rule)
    assert [each.rejection for each in run.agenda.steps] == [expected] * 2
    assert rejection_of(run) == expected and describe(run).outliers == 3.5
    alone = replace(run, agenda=Agenda((run.step,), done=1))
    assert rejection_of(RunRecords(MemoryCatalog()).decode(encode(alone))) == expected


def test_an_earlier_run_that_kept_every_sample_states_no_rejection():
    assert rejection_of(read_as_stored({}, SETTINGS | {"outliers": 0.0})) is None


def test_an_operation_states_all_its_settings_and_the_latest_rule():
    model, settings = Input(None, REF), {"outliers": 3.5, "min_uv": 20.0, "levels_hold": True}
    solve = ResidualAndSolve(model=model, solver=Solver(REF, 0), **settings)
    assert solve.rejection == Rejection(3.5, 20, levels_hold=True, rule=max(OutlierRule))
    assert Residual(model=model, levels_hold=True).rejection is None
