"""The coordinator's side of a pass: one class for each shape of operation.

A pass is a thin shell, which carries out what its schedule decides. None knows any operation.
"""

import random
from dataclasses import replace
from functools import partial
from typing import Any

from skyfacet.coordinator.fleet import WorkerFleet
from skyfacet.coordinator.passes.base import Pass, PassContext, retry_until_available
from skyfacet.coordinator.passes.map import MapPass
from skyfacet.coordinator.passes.per_facet import PerFacetPass
from skyfacet.coordinator.passes.reduce import ReducePass
from skyfacet.coordinator.passes.rewrite import RewritePass
from skyfacet.data.listed import SentSources
from skyfacet.operations import operation_of
from skyfacet.operations.base import Job
from skyfacet.operations.shapes import Map, PerFacet, Reduce, Rewrite
from skyfacet.runtime.streams.addresses import router_of
from skyfacet.scheduler.predict import PredictSchedule
from skyfacet.state.runs import Runs
from skyfacet.state.runs.commits import FencedRun

MOST_RELAYS = 64
"""Their names go with every unit."""


def _relays(fleet: WorkerFleet, job: str) -> tuple[str, ...]:
    """Choose the facet workers that spread a job's inputs, alike for each of its coordinators."""
    names = sorted(each.name for each in fleet.facet_workers - fleet.sluggish)
    return tuple(random.Random(job).sample(names, min(len(names), MOST_RELAYS)))


async def new_pass(context: PassContext, runs: Runs, fenced: FencedRun, id: str) -> Pass[Any, Any]:
    """Return the pass for the step that a run is at, resumed from whatever has been committed.

    `id` is that of its job, which is new unless the pass is to be adopted.
    """
    run, store, operation = fenced.run, runs.store, operation_of(fenced.run.step)
    plan = await retry_until_available(runs.plan, run)
    packs = any(router_of(each.name) for each in context.fleet.facet_workers)
    job = Job(
        id=id,
        run=run.id,
        observation=run.step.observation,
        layout=plan.layout,
        slots=plan.slots,
        unit_count=plan.unit_count,
        credit_bytes=plan.credit_bytes,
        facet_credit_bytes=plan.facet_credit_bytes,
        operation=operation,
        caches_tiles=run.step.caches_tiles,
        owner=run.owner,
        sample_bytes=plan.sample_bytes,
        by_plane=plan.shards_per_facet > 1,
        term_copies=plan.term_copies,
        packs=packs,
        relays=_relays(context.fleet, id) if packs and store.remote else (),
        slow_machines=context.fleet.slow_machines,
    )
    if isinstance(operation, PerFacet):
        materials = await retry_until_available(operation.prepare, job, store)
        return PerFacetPass(context, fenced, job, plan, materials)
    source = operation.model if isinstance(operation, Map | Reduce) else None
    model = await retry_until_available(source.image, store) if source else None
    if model:
        only_listed = bool(model.listed) and not (model.terms or any(model.tiles))
        listed = SentSources(model.listed) if model.listed else ()
        job = replace(job, terms=model.terms, listed=listed, only_listed=only_listed)
    if isinstance(operation, Map | Rewrite):
        now, check = context.clock.now(), None
        if isinstance(operation, Map):
            check = partial(operation.may_be_read, job)
        schedule = await retry_until_available(
            lambda: PredictSchedule(plan, runs.receipts(run), now, store.remote, job.shards, check)
        )
        if model:
            return MapPass(context, fenced, job, schedule, runs, model)
        return RewritePass(context, fenced, job, schedule, runs)
    assert isinstance(operation, Reduce)
    awaited = await retry_until_available(operation.awaited_by, job, store)
    reduce, observation = ReducePass(context, fenced, job, plan, model, awaited), job.observation
    if store.remote and not (observation.streamed or observation.is_batch):
        await reduce.follow(context.locality.holders(observation.id, observation.accepted.chunks))
    return reduce
