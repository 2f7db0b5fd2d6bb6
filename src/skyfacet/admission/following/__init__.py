"""Runs that are submitted before their observations are sealed.

The API queues such a run with a stand-in for its plan. Whenever enough has arrived, a worker cuts
and plans the next batch. A run that cannot work in batches, or has had none by the seal, is then
planned like any other provisional run: see `planning`.
"""

import math
from contextlib import suppress
from copy import deepcopy
from dataclasses import replace

import numpy as np

from skyfacet import __version__
from skyfacet.admission.clusters import Cluster
from skyfacet.admission.context import AdmissionContext
from skyfacet.admission.inputs import InvertInputs
from skyfacet.admission.workflows.builder import ONLY_PLAIN_JOBS, WorkflowBuilder, duties_of
from skyfacet.api.schemas import NewInvert, NewSelfcal
from skyfacet.data.chunks import footprints
from skyfacet.data.warnings import RunWarning
from skyfacet.errors import BadInputError
from skyfacet.operations.base import Precision
from skyfacet.operations.cleaning_memory import for_cleaning
from skyfacet.planning import Plan, PlanOptions, WorkerResources, make_plan
from skyfacet.planning.tasks import task_plan
from skyfacet.state.chunks.sources import simulation_of, whole_source
from skyfacet.state.cluster.users import CLUSTER
from skyfacet.state.records import Observation, Provenance, Run
from skyfacet.state.runs import Submission, folder, folders_of
from skyfacet.state.space.grants import kept_bytes
from skyfacet.state.space.room import Room
from skyfacet.store import read
from skyfacet.workflows import new_submission
from skyfacet.workflows.base import RunDocuments
from skyfacet.workflows.following import Batch, Follow, joined

_BATCHES_SHARE = 0.98  # of the run's progress; the rest is for their mean
_IMAGES_OF_A_CLEAN = 5  # the dirty one, the PSF, the model, the residual and the restored one
_PLANE_PIXEL_BYTES = 12  # the least that a gridder needs: a plane's sums, and its image

_NO_ROOM = RunWarning(
    "waits_for_seal",
    "The store lacks room for batches beside the rest of the ingest, so this run waits for the "
    "seal, and then goes on by itself.",
)
_WAITS = RunWarning(
    "waits_for_seal",
    "Only a plain dirty image with natural weights is made in batches, so this run waits for the "
    "seal, and then goes on by itself.",
)


def is_early(context: AdmissionContext, new: NewInvert | NewSelfcal) -> bool:
    """Tell whether a request asks to follow an ingest that is still under way."""
    states = (context.observations.get(name).state for name in new.observations)
    return new.follow and "open" in states


def early_submission(
    builder: WorkflowBuilder, new: NewInvert | NewSelfcal, may_batch: bool
) -> Submission:
    """Return a run that waits for its first batch, or for the seal. This stores nothing."""
    documents = builder.documents
    members = [
        replace(builder.context.observations.get(name), contents=None) for name in new.observations
    ]
    observation = replace(members[0], state="open")  # even if it has just been sealed
    if members[1:]:
        observation = replace(observation, name=", ".join(new.observations), members=tuple(members))
    _keep_inputs(builder, new)
    is_plain = _is_plain(new) and not observation.made_by
    stand_in = documents.dataset(observation, task_plan(np.ones(1, np.int64), np.ones(1), 0))
    precision = Precision(new.options.accuracy, new.options.accuracy)
    stand_in = replace(stand_in, pixels=_least_images(new) * new.image.size**2, precision=precision)

    def queued(documents: RunDocuments, in_batches: bool) -> Submission:
        return new_submission(
            Follow(whole=stand_in, awaited_bytes=int(in_batches)),
            documents,
            owner=new.owner,
            kind=new.kind,
            observation=observation,
            checkpoint_seconds=new.options.checkpoint_seconds,
            provenance=Provenance(__version__, new.model_dump(mode="json")),
            priority=new.options.priority,
            provisional=True,
        )

    if is_plain and may_batch:
        submission = queued(deepcopy(documents), in_batches=True)
        if _batches_fit(builder.context, submission, members[0]):
            return submission
    submission = queued(documents, in_batches=False)
    run, warnings = submission.run, (_NO_ROOM if is_plain else _WAITS,)
    agenda = replace(run.agenda, warnings=warnings)  # so that they end with the wait
    return replace(submission, run=replace(run, agenda=agenda, warnings=warnings))


def _least_images(new: NewInvert | NewSelfcal) -> int:
    """Return how many images a run will keep, as far as that can be told without its data."""
    if isinstance(new, NewSelfcal):
        return _IMAGES_OF_A_CLEAN
    each = _IMAGES_OF_A_CLEAN if new.cleaning else 1 + new.psf
    return each * new.plane_count * max(len(new.stokes), 1)


def require_room_for_image(new: NewInvert | NewSelfcal, cluster: Cluster) -> None:
    """Raise unless the workers could make the image of even one sample.

    A run that may have its planes made by single gridders need only fit either way.
    """
    may_be_cube = isinstance(new, NewInvert) and bool(
        new.plane_count > 1 or new.subtract or new.cube
    )
    largest = max(each.gridder_memory for each in cluster)
    if may_be_cube and _PLANE_PIXEL_BYTES * new.image.size**2 < largest:
        return None
    duties = replace(duties_of(new), subtracting=bool(new.cleaning), keeping=bool(new.cleaning))
    options = PlanOptions(new.options.accuracy, new.options.facets, new.options.subgrids, duties)
    one_sample = footprints(np.zeros((1, 3)), [np.ones(1)])

    def require_room(workers: WorkerResources) -> None:
        plan = make_plan(new.image, one_sample, workers, options)
        if new.cleaning:
            for_cleaning(plan, workers, multiscale=bool(new.cleaning.multiscale), largest_tile=0)

    for workers in cluster[:-1]:
        with suppress(BadInputError):
            return require_room(workers)
    return require_room(cluster[-1])


def _is_plain(new: NewInvert | NewSelfcal) -> bool:
    """Tell whether a request is for nothing but one naturally weighted image of all the data."""
    kept = {name: getattr(new, name) for name in ("owner", "observation", "image", "options")}
    return new.model_dump() == NewInvert(**kept, pointing=new.pointing, follow=True).model_dump()


def _batches_fit(
    context: AdmissionContext, submission: Submission, observation: Observation
) -> bool:
    """Tell whether the store has room for a run's batches, and for the chunks still to come."""
    run, room = submission.run, Room(context.runs)  # a process that plans may have an old account
    size = submission.document_bytes + kept_bytes(run)
    if math.isinf(left := room.left(size, context.users.find(run.owner) or CLUSTER, run.id)):
        return True
    arrived = sum(map(len, context.observations.received_ranges(observation.name)))
    each = context.observations.accepted_bytes(observation) / max(arrived, 1)
    to_come = each * max(_announced_chunks(context, observation) - arrived, 0)
    return left >= to_come


def _keep_inputs(builder: WorkflowBuilder, new: NewInvert | NewSelfcal) -> None:
    """Raise unless the run's models and gains exist, and keep them from being deleted."""
    if isinstance(new, NewSelfcal) and new.parent:
        raise BadInputError("A branch needs its parent's data, which are sealed: name those.")
    first = new.model if isinstance(new, NewSelfcal) else new.continue_from
    for id in filter(None, (first, new.subtract, new.mask)):
        builder.documents.needs |= folders_of(*filter(None, builder.stored_image(id).tiles))
        builder.documents.needs |= {folder(id), f"models/{id}/"}  # it may have no tiles
    for id in filter(None, (new.gains, *new.nightly_gains.values())):
        if builder.uploaded_gains(id):
            raise BadInputError(ONLY_PLAIN_JOBS)
        builder.documents.needs.add(folder(builder.context.runs.complete(id).id))


def with_next_batch(builder: WorkflowBuilder, run: Run, new: NewInvert, flow: Follow) -> Follow:
    """Add a batch of all that has arrived since the last, and if that is all, the whole too."""
    context, duties, accuracy = builder.context, duties_of(new), new.options.accuracy
    # This is read first. If it is sealed, the batch is sure to have every chunk that is left.
    observation = context.observations.get(run.observation.name, run.observation.id)
    batch, taken = context.observations.cut_batch(observation, flow.taken, folder(run.id))
    if batch.accepted.chunks:
        plan = builder.planner(whole_source(context.store, batch), new.image, duties, None)[0]
        # It reports its error, but only the mean is held to the run's accuracy.
        precision = Precision(wanted=1.0, kernel=min(accuracy, duties.finer_accuracy))
        data = replace(builder.documents.dataset(batch, plan), precision=precision)
        left = _BATCHES_SHARE - sum(each.share for each in flow.batches)
        announced = _announced_chunks(context, observation)
        share = _BATCHES_SHARE * batch.accepted.chunks / announced if announced else 0.0
        latest = Batch(data, plan.layout.facet_size, max(min(share, left), 0.0))
        due = taken.chunk_bytes + 1
        flow = replace(flow, batches=(*flow.batches, latest), taken=taken, awaited_bytes=due)
    so_far = joined(flow.batches)
    if observation.state == "open":
        builder.observation = replace(run.observation, accepted=so_far.observation.accepted)
        return flow
    inputs = InvertInputs(context, new)
    builder.observation = inputs.whole.observation
    builder.warnings += inputs.warnings
    encoded = builder.documents.contents.get(so_far.plan) or bytes(read(context.store, so_far.plan))
    return replace(flow, whole=builder.imaged(new, inputs.whole, Plan.decode(encoded), duties))


def _announced_chunks(context: AdmissionContext, observation: Observation) -> int:
    """Return how many chunks an ingest will have, or 0 if it has not said."""
    if observation.senders:
        declared = context.observations.deliveries(observation)
        return declared.chunks if len(declared.each) == observation.senders else 0
    return simulation_of(observation.recipe).chunk_count if observation.recipe else 0
