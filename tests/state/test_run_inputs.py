"""Every guard on deletion knows every model and run that a request names."""

from dataclasses import replace
from typing import get_args

import pytest

from skyfacet.api.schemas import NewInvert, NewRun
from skyfacet.api.schemas.bodies import Identifier
from skyfacet.client import Cleaning
from skyfacet.client.models import Model, upload_model
from skyfacet.data.run_inputs import INPUT_FIELDS, named_inputs
from skyfacet.errors import ConflictError
from skyfacet.state.records import encode
from skyfacet.state.runs import Runs
from tests.support.commands import Shell
from tests.support.service import SIMULATION, TOKEN, running_service

IDS_PATTERN = repr(next(each.pattern for each in Identifier.__metadata__[0].metadata))


def names_an_id(kind) -> bool:
    inner = [each.rebuild_annotation() for each in getattr(kind, "model_fields", {}).values()]
    is_id = getattr(kind, "__metadata__", None) and str(kind).count(IDS_PATTERN)
    return bool(is_id) or any(map(names_an_id, [*inner, *get_args(kind)]))


def test_the_list_has_every_field_of_any_request_that_holds_an_id():
    fields = (each for kind in get_args(NewRun) for each in kind.model_fields.items())
    found = {name for name, field in fields if names_an_id(field.rebuild_annotation())}
    assert found == set(INPUT_FIELDS)


def test_ids_are_found_alone_in_lists_and_in_a_parent():
    request = {"mask": "m", "model": None, "runs": ["a", "b"], "parent": {"run": "p", "cycle": 1}}
    assert named_inputs(request | {"observation": "obs"}) == {"m", "a", "b", "p"}
    assert named_inputs({"nightly_gains": {"run": "g", "other": "h"}}) == {"g", "h"}


@pytest.fixture
def continuing(tmp_path):
    """A service, and a model from which its queued run goes on cleaning."""
    with running_service(tmp_path) as service:
        service.add_node()
        service.simulate()
        sky = Model(SIMULATION.image, SIMULATION.model)
        model = upload_model(service.client, sky, SIMULATION.pointing, None)
        wishes = {"cleaning": Cleaning(niter=1), "continue_from": model}
        new = NewInvert(owner="tester", observation="obs", image=SIMULATION.image, **wishes)
        service.client.submit("run", new)
        yield service, model


def test_a_model_is_as_recent_as_the_run_that_went_on_from_it(continuing, tmp_path):
    service, model = continuing
    service.client.cancel("run")
    runs = Runs(service.catalog, service.store)
    service.catalog.commit({}, {"runs/run": encode(replace(runs.get("run"), finished=1e10))})
    shell = Shell(tmp_path, tmp_path, SKYFACET_URL=service.url, SKYFACET_TOKEN=TOKEN)
    old = f"delete --older-than 0s --owner {service.client.models()[0].owner}"
    assert shell.run(old) == ""
    service.client.delete_run("run")
    assert shell.run(old).strip() == f"Deleted model {model}."


def test_a_queued_run_keeps_what_it_names_although_its_plan_reads_none_of_it(continuing):
    """So it is with a list of sources, or a run that was accepted by a sample."""
    service, model = continuing
    ticket = Runs(service.catalog, service.store).tickets()["run"]
    service.catalog.commit({}, {"queue/run": encode(replace(ticket, needs=()))})
    with pytest.raises(ConflictError, match="Run run needs the model"):
        service.client.delete_model(model)
