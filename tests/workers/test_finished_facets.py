"""A facet whose tile is written is not made again for a new coordinator."""

from dataclasses import replace

import pytest

from skyfacet import runtime
from skyfacet.operations import Invert
from skyfacet.operations.base import Job
from skyfacet.scheduler.messages import FacetIncarnation, WorkAbandonedError, Worker
from skyfacet.state.backends import open_catalog, open_store
from skyfacet.workers.facet_worker import FacetWorker
from tests.support.plans import observe, plan_of

FACET = FacetIncarnation(0, 0, Worker("worker", "node", 0))


def test_a_finished_facet_is_adopted_with_its_tile_and_without_its_memory(monkeypatch, tmp_path):
    monkeypatch.setattr(runtime, "_current", runtime.PendingCalls())
    store, operation = open_store(str(tmp_path / "store")), replace(Invert(), may_be_empty=True)
    observation = observe(open_catalog(f"sqlite:///{tmp_path}/catalog"), store)
    job = Job("run/1", "run", observation, plan_of().layout, 1, 8, 0, 0, operation)
    worker = FacetWorker(store, 0)
    worker.restore(job, FACET, None)
    result = worker.finish(job.id, FACET)
    written = list(store.keys("runs/"))
    worker.drop(job.id, FACET, keep_result=True)

    _, [holding] = worker.introduce(2, [])
    assert holding.facets == (FACET,)
    assert worker.restore(job, FACET, None).all()
    assert worker.finish(job.id, FACET) == result
    assert list(store.keys("runs/")) == written != []
    with pytest.raises(WorkAbandonedError):
        worker.save(job.id, FACET)

    worker.drop(job.id, FACET)
    assert worker.introduce(3, [])[1][0].facets == ()
