"""Building the workflow of a run that regroups an observation."""

import math
from contextlib import suppress

from skyfacet.admission.context import AdmissionContext
from skyfacet.api.schemas import NewRegroup
from skyfacet.errors import ConflictError, NotFoundError
from skyfacet.planning import WorkerResources
from skyfacet.planning.memory import SLACK
from skyfacet.planning.regrouping import load_bytes_for, plan_regrouping
from skyfacet.state.chunks import objects as chunk_objects
from skyfacet.state.observations import copy_id
from skyfacet.state.records import Observation
from skyfacet.workflows import Regroup
from skyfacet.workflows.base import RunDocuments


def regrouping_workflow(
    context: AdmissionContext,
    new: NewRegroup,
    observation: Observation,
    resources: WorkerResources,
    documents: RunDocuments,
) -> Regroup:
    """Plan the regrouping of a sealed observation for these gridders. This stores nothing."""
    id = copy_id(documents.run, new.name, observation)
    source, contents = context.source(observation), None
    with suppress(NotFoundError):
        if context.observations.get(new.name).id != id:
            raise ConflictError(f"Another observation is named {new.name}: choose a new name.")
    with suppress(ConflictError):  # it was stored without them
        contents = source.contents
    visibilities = observation.accepted.visibilities
    memory = resources.gridder_memory - math.ceil(source.working_bytes / SLACK)
    load_bytes = load_bytes_for(memory, resources.gridders, visibilities)
    shuffle = None if new.shuffle else False
    plan = plan_regrouping(source.summaries(), source.sampling, contents, load_bytes, shuffle)
    buckets = plan.task_plan(plan.bucket_sizes) if plan.shuffles else None
    documents.needs.add(chunk_objects.folder(id))
    return Regroup(
        loads=documents.dataset(observation, plan.task_plan(plan.load_sizes, source.working_bytes)),
        buckets=documents.dataset(observation, buckets) if buckets else None,
        plan=documents.add("regrouping-plan", plan.encode()),
        copy_name=new.name,
        copy_id=id,
    )
