"""Nothing is stored that cannot be read back, and a record that cannot be read stops no other."""

import math
import sys
from dataclasses import replace

import pytest

from skyfacet.errors import BadInputError, DamagedError, ForbiddenError
from skyfacet.state.artifacts import Manifest
from skyfacet.state.cluster.drains import all_drains
from skyfacet.state.cluster.nodes import all_nodes
from skyfacet.state.images.models import Models
from skyfacet.state.records import LivePassProgress, QueueEntry, QueueState, encode
from skyfacet.state.runs import Runs
from skyfacet.state.runs.commits import FencedRun
from skyfacet.workflows import complete_step
from tests.support.plans import new_epoch, observe, one_pass, plan_of
from tests.support.service import running_service


@pytest.fixture
def service(tmp_path):
    with running_service(tmp_path) as running:
        yield running


@pytest.fixture
def runs(service):
    return Runs(service.catalog, service.store)


def submit(runs, id, owner="tester"):
    observation = observe(runs.catalog, runs.store)
    return runs.submit(one_pass(id, observation, plan_of(), owner=owner))


def end_step(runs, statistics):
    fenced = FencedRun(runs, submit(runs, "run"), new_epoch(runs.catalog))
    accepted = fenced.run.observation.accepted
    complete_step(fenced, fenced.write_manifest(Manifest(accepted, (accepted,))), statistics)


@pytest.mark.parametrize(
    "record",
    [
        QueueEntry(priority="never"),
        QueueState({"ann": math.inf}),
        LivePassProgress(math.nan, 0.0, 0, "", 0.0),
        QueueEntry(owner="\ud800"),
    ],
    ids=["a wrong word", "infinity", "not a number", "half a character"],
)
def test_a_record_that_could_not_be_read_back_is_not_encoded(record):
    with pytest.raises(BadInputError):
        encode(record)


def test_an_infinite_statistic_is_stored_as_the_largest_number(service, runs):
    end_step(runs, {"high": math.inf, "low": -math.inf})
    found = service.client.status("run").statistics
    assert found == {"high": sys.float_info.max, "low": -sys.float_info.max}


def test_a_statistic_that_is_not_a_number_is_never_committed(runs):
    with pytest.raises(BadInputError, match="noise"):
        end_step(runs, {"noise": math.nan})
    assert runs.cancel("run").state == "cancelled"


@pytest.mark.parametrize("junk", [b"not JSON", b'{"name": null, "use": 1, "owner": 1}'])
def test_an_unreadable_record_hides_no_other(service, runs, junk):
    submit(runs, "sound")
    service.add_node()
    service.user("ann").close()
    kinds = "runs", "queue", "live", "nodes", "users", "observations", "models", "claims"
    keys = [*(f"{kind}/bad" for kind in kinds), "standing", "live/sound"]
    service.catalog.commit({}, dict.fromkeys(keys, junk) | {"drains/bad": b"not JSON"})

    assert [run.id for run in runs.all()] == ["sound"]
    for listed in (service.client.runs(), service.client.runs(recent=True)):
        assert [run.id for run in listed] == ["sound"]
    assert runs.waiting() == ["sound", "bad"]
    assert [node.name for node in all_nodes(service.catalog)] == ["node0"]
    assert all_drains(service.catalog) == Models(service.catalog, service.store).all() == {}
    for path in ("runs", "runs/sound", "nodes", "users", "observations", "models", "metrics"):
        assert service.http.get(f"/{path}").status_code == 200, path


def test_the_owner_can_cancel_and_delete_a_run_whose_record_is_unreadable(service, runs):
    run = submit(runs, "bad", owner="ann")
    record = encode(replace(run, statistics={"threshold": 1.5})).replace(b":1.5}", b":null}")
    service.catalog.commit({}, {"runs/bad": record})
    with service.user("ann") as ann, service.user("bob") as bob:
        with pytest.raises(DamagedError, match="cancel"):
            ann.status("bad")
        with pytest.raises(ForbiddenError):
            bob.cancel("bad")
        assert ann.cancel("bad").state == ann.status("bad").state == "cancelled"
        assert runs.waiting() == runs.unswept() == []  # its results stay until it is deleted
        ann.delete_run("bad")
