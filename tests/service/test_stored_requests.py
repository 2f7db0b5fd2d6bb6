"""A run that the last release accepted is still the run that its owner asked for."""

import json
from dataclasses import replace

import pytest

from skyfacet.api.schemas import NewSelfcal
from skyfacet.errors import ConflictError
from skyfacet.reporting.views import run_status
from skyfacet.state.records import Run
from skyfacet.state.runs import Runs
from skyfacet.upgrades.stored_requests import request_of, require_same_request
from tests.support.service import SIMULATION

NEW = NewSelfcal(owner="tester", observation="obs", image=SIMULATION.image)


def with_min_baselines(count: int) -> dict:
    text = NEW.model_dump_json()
    assert '"min_baselines":null' in text
    return json.loads(text.replace('"min_baselines":null', f'"min_baselines":{count}'))


@pytest.fixture
def old_run(service) -> Run:
    service.add_node()
    service.simulate(streamed=True)
    run = Runs(service.catalog, service.store).get(service.client.submit("run", NEW).id)
    provenance = replace(run.provenance, settings=with_min_baselines(4))
    return replace(run, provenance=provenance, format=4, rules="", progress=0.25)


def test_a_default_of_the_last_release_is_not_taken_for_the_users_choice(old_run):
    chosen, other = (NewSelfcal.model_validate(with_min_baselines(each)) for each in (4, 5))
    assert request_of(old_run) == NEW and request_of(replace(old_run, format=5)) == chosen
    assert require_same_request(old_run, NEW) == require_same_request(old_run, chosen) == old_run
    with pytest.raises(ConflictError):
        require_same_request(old_run, other)


def test_a_run_that_has_yet_to_begin_again_says_how_much_it_has_lost(old_run):
    status = run_status(old_run)
    assert (status.progress, status.lost_progress) == (None, 0.25)
