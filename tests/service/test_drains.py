import pytest

from skyfacet.errors import ConflictError, NotFoundError, UnavailableError
from skyfacet.planning.memory import PROCESS_BYTES
from skyfacet.service.routes import drains as routes
from skyfacet.state.cluster.drains import advance_drain, all_drains, request_drain
from skyfacet.state.cluster.nodes import report
from skyfacet.state.records import Drain, Leader, Node, encode
from skyfacet.state.runs import Runs
from skyfacet.state.runs.commits import FencedRun
from tests.support.service import SIMULATION

WORKER = Node("w", "127.0.0.1", 1, 2, 2**32, 2**32, None, seen=0.0, may_lead=False)


def lead(service, node: str) -> int:
    return service.catalog.commit({}, {"leader": encode(Leader(1, node, "engine"))})


def states(service) -> dict[str, str]:
    return {node.name: node.state for node in service.client.nodes()}


def test_a_node_is_drained_once_it_is_vacated_and_no_longer_leads(service):
    service.add_node("a"), service.add_node("b")
    fence = lead(service, "a")
    assert service.client.drain("a").warnings == []
    _, version = all_drains(service.catalog)["a"]
    assert advance_drain(service.catalog, "a", Drain(vacated=True), version, fence)
    assert states(service) == {"a": "draining", "b": "active"}
    lead(service, "b")
    assert service.client.drain("a").state == "drained"
    service.client.undrain("a")
    assert states(service) == {"a": "active", "b": "active"}
    with pytest.raises(ConflictError, match="not being drained"):
        service.client.await_drain("a")


def test_a_late_word_does_not_count_for_a_new_drain_or_from_an_old_leader(service):
    service.add_node("a"), service.add_node("b")
    fence = lead(service, "b")
    service.client.drain("a")
    _, old = all_drains(service.catalog)["a"]
    service.client.undrain("a"), service.client.drain("a")
    assert not advance_drain(service.catalog, "a", Drain(vacated=True), old, fence)
    _, new = all_drains(service.catalog)["a"]
    lead(service, "b")
    assert not advance_drain(service.catalog, "a", Drain(vacated=True), new, fence)


def test_the_only_successor_of_a_leader_that_is_being_drained_is_not_drained(service):
    service.add_node("a"), service.add_node("b"), report(service.catalog, WORKER)
    lead(service, "a")
    service.client.drain("a")
    with pytest.raises(ConflictError, match="no node may lead"):
        service.client.drain("b")


def test_the_last_node_is_drained_only_by_force(service):
    service.add_node("a")
    lead(service, "a")
    with pytest.raises(NotFoundError):
        service.client.drain("b")
    with pytest.raises(ConflictError, match="no node may lead"):
        service.client.drain("a")
    assert states(service) == {"a": "active"}
    assert service.client.drain("a", force=True).warnings == [
        "Without a, no node may lead.",
        "Without a, no node is left to work.",
    ]


def test_a_drain_is_refused_if_the_rest_cannot_hold_every_running_run(service):
    service.add_node("a")
    service.simulate()
    runs, fence = Runs(service.catalog, service.store), lead(service, "b")
    first, second = (runs.get(service.client.invert("obs", SIMULATION.image).id) for _ in "12")
    plan = runs.plan(first)
    one_run = PROCESS_BYTES + plan.overhead_bytes + plan.layout.facet_count * plan.facet_bytes
    service.add_node("b", one_run, gridder_memory=2**32)
    FencedRun(runs, first, fence).start()
    service.client.drain("a"), service.client.undrain("a")
    FencedRun(runs, second, fence).start()
    with pytest.raises(ConflictError, match=f"run {second.id} has too little memory"):
        service.client.drain("a")


@pytest.mark.parametrize("fault", ["lost plan", "damaged record", "outage"])
def test_a_run_that_cannot_be_read_does_not_stop_a_forced_drain(service, monkeypatch, fault):
    service.add_node("a"), service.add_node("b")
    service.simulate()
    runs, fence = Runs(service.catalog, service.store), lead(service, "b")
    run = runs.get(service.client.invert("obs", SIMULATION.image).id)
    FencedRun(runs, run, fence).start()

    def out_of_reach(*_):
        raise UnavailableError("The store is out of reach.")

    if fault == "lost plan":
        service.store.delete(run.step.plan.key)
    elif fault == "damaged record":
        service.catalog.commit({}, {f"runs/{run.id}": b"?"})
    else:
        monkeypatch.setattr(Runs, "plan", out_of_reach)
    with pytest.raises(ConflictError, match="cannot be read: add a node, or give --force"):
        service.client.drain("a")
    [warning] = service.client.drain("a", force=True).warnings
    assert run.id in warning and "a" in all_drains(service.catalog)


def test_of_two_drains_at_once_that_would_leave_nobody_one_is_refused(service, monkeypatch):
    service.add_node("a"), service.add_node("b")
    judge = routes._reasons_not_to_drain

    def overtaken(*arguments):
        request_drain(service.catalog, "b")
        return judge(*arguments)

    monkeypatch.setattr(routes, "_reasons_not_to_drain", overtaken)
    with pytest.raises(ConflictError, match="no node is left"):
        service.client.drain("a")
    assert states(service) == {"a": "active", "b": "draining"}
