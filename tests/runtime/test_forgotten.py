"""A worker whose class Ray has deleted is replaced, and nobody is blamed."""

import time
from concurrent.futures import Future

import pytest

from skyfacet.runtime import ForgottenError
from skyfacet.runtime.ray import RayRuntime
from skyfacet.workers.actor import WorkerActor
from tests.simulation.runtime.world import this_thread
from tests.simulation.scenarios import Desk, play


def test_a_lookup_that_finds_no_class_is_a_failure_of_transport(monkeypatch):
    def get_actor(*_):
        raise AssertionError("Expected str or bytes, got <class 'NoneType'>")

    monkeypatch.setattr("ray.get_actor", get_actor)
    runtime = RayRuntime("", "")
    with pytest.raises(ForgottenError):
        runtime.adopt("worker")
    assert isinstance(runtime.send("worker", WorkerActor.ping).exception(), ForgottenError)


def peers_cannot_look_up_a_worker(desk: Desk, role: str, kind: str) -> None:
    cluster, send = desk.cluster, desk.cluster.runtime.send
    victim = next(each for each in cluster.processes() if f"/{role}/" in each.name)

    def forgetful(name, *args, **kwargs):
        if name != victim.name or this_thread().process in cluster.fences:
            return send(name, *args, **kwargs)
        (outcome := Future()).set_exception(ForgottenError())
        return outcome

    cluster.runtime.send = forgetful
    desk.completed(desk.submit(kind, "run"))
    time.sleep(20)
    assert not victim.alive and not desk.set_aside


@pytest.mark.parametrize(("role", "kind"), [("Gridder", "invert"), ("FacetWorker", "predict")])
def test_a_worker_that_its_peers_cannot_look_up_is_replaced(role, kind):
    play(peers_cannot_look_up_a_worker, 3, role, kind)
