"""Checking and planning a submitted run, before it joins the queue."""

import threading
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import partial
from typing import Any

from skyfacet import __version__
from skyfacet.admission.clusters import Cluster, as_recorded, minding_restarts, present_cluster
from skyfacet.admission.context import AdmissionContext
from skyfacet.admission.following import (
    early_submission,
    is_early,
    require_room_for_image,
    with_next_batch,
)
from skyfacet.admission.following.cubes import foreseen_scratch
from skyfacet.admission.inputs import InvertInputs
from skyfacet.admission.sampling import SampledContext, on_a_sample_if_vast
from skyfacet.admission.workflows import build_workflow
from skyfacet.admission.workflows.builder import WorkflowBuilder, duties_of
from skyfacet.admission.workflows.clean import NO_ROOM_FOR_SPECTRA
from skyfacet.admission.workflows.cube_costs import cube_figures
from skyfacet.admission.workflows.mosaic import mosaic_workflow
from skyfacet.admission.workflows.regrouping import regrouping_workflow
from skyfacet.admission.workflows.selfcal import NO_ROOM_FOR_SCREENS, NO_ROOM_TO_START
from skyfacet.api.schemas import (
    BusyError,
    NewInvert,
    NewMosaic,
    NewRegroup,
    NewRun,
    NewSelfcal,
    PlanRequest,
    Priority,
    RunOptions,
    SelfcalPlanRequest,
)
from skyfacet.catalog import Change
from skyfacet.data.sky import ImageGeometry
from skyfacet.data.warnings import RunWarning
from skyfacet.errors import BadInputError, NotFoundError
from skyfacet.planning import ExtraPassWork, Plan, PlanOptions, WorkerResources, capacity
from skyfacet.planning.parts import (
    LastTable,
    plan_with_parts,
    regrouping_would_help,
)
from skyfacet.planning.planner import too_little_memory_error
from skyfacet.planning.request import TooLittleMemoryError
from skyfacet.state.chunks.sources import ChunkSource
from skyfacet.state.cluster.users import CLUSTER, User
from skyfacet.state.observations import copy_bytes
from skyfacet.state.records import Observation, Provenance, Run, Step
from skyfacet.state.runs import Submission
from skyfacet.state.space.charges import receipt_bytes, record_bytes, steps_bytes
from skyfacet.state.space.grants import granted_bytes, kept_bytes
from skyfacet.state.space.quotas import Usage
from skyfacet.system.machine import affordable_cores, memory_caps
from skyfacet.upgrades.stored_requests import require_same_request
from skyfacet.workflows import SelfCalibrate, new_submission
from skyfacet.workflows.base import Workflow
from skyfacet.workflows.following import Follow
from skyfacet.workflows.selfcal.settings import LIKELY_DELTAS
from skyfacet.workflows.selfcal.storage import needed_room

QUEUE_RETRY_SECONDS = 5.0

_MANY_PARTS = 1000
_MAX_REPLANS = 4

_CUT_CHUNKS = RunWarning(
    "slow",
    "Some chunks span so much of the uv plane that each pass reads them many times: "
    "`skyfacet regroup` makes a copy of the observation that is quicker to image.",
)
_GIB = 2**30


def submit(context: AdmissionContext, id: str, new: NewRun, caller: User) -> Run:
    """Queue the run, unless an earlier try of the same request already has."""
    new = new.model_copy(update={"owner": caller.owner(new.owner)})
    require_priority_allowed(caller, new.options.priority)
    with suppress(NotFoundError):
        return require_same_request(context.runs.get(id), new)
    _require_queue_space(context, id, caller)
    submission = context.run_in_child_process(partial(quick_submission, context, id, new))
    if caller.max_runs is None and caller.max_bytes is None:
        return _enqueue(context, submission, new, caller)
    with context.submitting.setdefault(caller.name, threading.Lock()):
        _require_queue_space(context, id, caller)
        return _enqueue(context, submission, new, caller)


def _enqueue(context: AdmissionContext, submission: Submission, new: NewRun, caller: User) -> Run:
    run, id = submission.run, submission.run.id
    records = record_bytes(run) + steps_bytes(run, len(run.agenda.forecast))
    if not (isinstance(new, NewRegroup) and _has_reserved(context, new, id)):
        usage = Usage(run.stored_bytes, records, receipt_bytes(run))
        context.holdings.require_quota(caller, usage)
    submission, keep_room = _with_room(context, submission, caller)
    context.require_may_commit()  # planning may have taken long
    if isinstance(new, NewRegroup):
        queued = _submit_regrouping(context, new, submission, caller, keep_room)
        return require_same_request(queued, new)
    return require_same_request(context.runs.submit(submission, keep_room), new)


def _require_queue_space(context: AdmissionContext, id: str, user: User) -> None:
    """Raise `BusyError` if the user has queued too many runs, or the queue is full.

    A user with nothing queued is let into a full queue, or a few could shut out the rest.
    """
    view = context.index.view(of_queue=True)
    own, everyones = (view.total(owner)["in_queue"] for owner in (user.name, ""))
    has_too_many = user.max_runs is not None and own >= user.max_runs
    is_full = everyones >= context.limits.queued_runs and (own or user is CLUSTER)
    if (has_too_many or is_full) and context.runs.tickets_of([id]):
        return  # another try of this request has just queued it
    if has_too_many:
        sentence = f"You may queue {user.max_runs} runs at once: submit this one later."
        raise BusyError(sentence, QUEUE_RETRY_SECONDS)
    if is_full:
        raise BusyError("The queue is full: submit the run again later.", QUEUE_RETRY_SECONDS)


def _with_room(
    context: AdmissionContext, submission: Submission, caller: User
) -> tuple[Submission, Callable[[], Change]]:
    """Return a run with its grant of room, and the check to make before each try to commit it.

    A run's size is an upper estimate, so an admin may try with the least that it can need.
    The coordinator grants it more as it goes.
    """
    run, documents = submission.run, submission.document_bytes
    whole = documents + kept_bytes(run)
    if caller.admin and context.room.left(whole, caller, run.id) < 0:
        run = replace(run, room_bytes=min(submission.least_bytes, run.stored_bytes))
    wanted, sizes = replace(run, stored_bytes=granted_bytes(run)), iter([documents])

    def keep_room() -> Change:  # after the first try, the documents have been stored
        return context.room.grant(wanted, caller, granted_bytes(run), next(sizes, 0))[1]

    return replace(submission, run=run), keep_room


def _has_reserved(context: AdmissionContext, new: NewRegroup, run: str) -> bool:
    """Tell whether an earlier try of this request has been given its room."""
    with suppress(NotFoundError):
        copy = context.observations.versioned(new.name)[0]
        return (copy.made_by, copy.owner, copy.state) == (run, new.owner, "open")
    return False


def _submit_regrouping(
    context: AdmissionContext,
    new: NewRegroup,
    submission: Submission,
    caller: User,
    keep_room: Callable[[], Change],
) -> Run:
    """Reserve the regrouped copy's name and quota, in the commit that queues its run."""
    run, observations = submission.run, context.observations
    observations.require_own_stokes_siblings(new.name, new.owner)
    usage = Usage(copy_bytes(run.observation), record_bytes(run.observation))
    if not _has_reserved(context, new, run.id):
        context.holdings.require_quota(caller, usage)

    def reservation() -> Change:
        room = keep_room()
        expect, put, delete = observations.reservation(new.name, new.owner, run.observation, run.id)
        return expect | room[0], put | room[1], delete

    return context.runs.submit(submission, reservation)


def quick_submission(context: AdmissionContext, id: str, new: NewRun) -> Submission:
    """Check a request, and plan its run, or only a sample of its chunks if they are many.

    No run is refused or pared down for want of a node that is restarting.
    """
    with minding_restarts(context.catalog) as require_whole:
        made = _for_present_cluster(context, id, new)
    if is_pared_down(made.run):
        require_whole()
    return made


def is_pared_down(run: Run) -> bool:
    """Return whether a run has given up its spectra, screens or starter, for lack of memory."""
    lacks = NO_ROOM_FOR_SPECTRA, NO_ROOM_FOR_SCREENS, NO_ROOM_TO_START
    return any(each in run.warnings for each in lacks)


def _for_present_cluster(context: AdmissionContext, id: str, new: NewRun) -> Submission:
    def build(context: AdmissionContext) -> Submission:
        made = build_submission(context, id, new)
        return context.provisional(made) if isinstance(context, SampledContext) else made

    if not (isinstance(new, NewInvert | NewSelfcal) and is_early(context, new)):
        return on_a_sample_if_vast(context, new, build)
    cluster = present_cluster(context.catalog)
    made = following_submission(context, id, new, cluster)
    require_room_for_image(new, cluster)
    return made


def following_submission(
    context: AdmissionContext,
    id: str,
    new: NewInvert | NewSelfcal,
    cluster: Cluster,
    may_batch: bool = True,
) -> Submission:
    """Return a run that waits for an ingest, and is then planned for this cluster."""
    made = early_submission(_builder_for(context, id, new, cluster), new, may_batch)
    scratch = foreseen_scratch(context, made.run, new, cluster)
    run = replace(made.run, accepted_by=as_recorded(cluster), foreseen_scratch=scratch)
    return replace(made, run=run)


def check_fit(context: AdmissionContext, request: PlanRequest, memory: bool = True) -> None:
    """Raise if a pass would be refused, as quickly as a submission does.

    Without `memory`, a lack of that is left to the run itself, which alone knows what will do.
    """
    with minding_restarts(context.catalog), suppress(*[TooLittleMemoryError] * (not memory)):
        on_a_sample_if_vast(context, request, partial(forecast, request=request))


def _builder_for(
    context: AdmissionContext, id: str, new: NewRun, cluster: Cluster, is_accepted: bool = False
) -> WorkflowBuilder:
    plan_for = partial(plan_pass, cluster, new.options, is_accepted=is_accepted)

    def planner(*arguments: Any) -> tuple[Plan, WorkerResources]:
        plan, resources = plan_for(*arguments)
        parts, cut = len(plan.parts), int(plan.parts["leading"].sum())
        is_slow = parts > _MANY_PARTS and regrouping_would_help(parts, cut)
        if is_slow and _CUT_CHUNKS not in builder.warnings:
            builder.warnings.append(_CUT_CHUNKS)
        return plan, resources

    builder = WorkflowBuilder(context, id, planner)
    return builder


def build_submission(
    context: AdmissionContext,
    id: str,
    new: NewRun,
    cluster: Cluster = (),
    may_flatten: bool = True,
    is_accepted: bool = False,
) -> Submission:
    """Check a request and plan its run, for this cluster or the present one. This stores nothing.

    All of a run's plans are for one set of workers. A clean's model is made flat only if no set has
    room for its spectrum, and then only if it `may_flatten`. So it is with screens.
    """
    cluster, refusals = cluster or present_cluster(context.catalog), {}
    *better, last = cluster
    tries = [*((each, False) for each in better), (last, may_flatten)]
    if may_flatten and getattr(new, "cleaning", None):
        tries += [(each, True) for each in better]
    pared_down = None
    for workers, flattens in tries:
        if pared_down and flattens and workers != last:
            break
        builder = _builder_for(context, id, new, (workers,), is_accepted)
        builder.may_flatten = flattens
        try:
            made = _submission(builder, new, *_workflow_for(builder, new, workers))
        except BadInputError as refusal:
            refusals[workers] = refusal
        else:
            made = replace(made, run=replace(made.run, accepted_by=as_recorded(cluster)))
            if not is_pared_down(made.run):
                return made
            pared_down = pared_down or made
    if pared_down:
        return pared_down
    if isinstance(error := refusals[last], TooLittleMemoryError):
        raise _refusal_of_whole_run(context, new, error, last)
    raise error


def _workflow_for(
    builder: WorkflowBuilder, new: NewRun, workers: WorkerResources
) -> tuple[Workflow, Observation]:
    if isinstance(new, NewMosaic):
        return mosaic_workflow(builder, new, workers)
    if not isinstance(new, NewRegroup):
        return build_workflow(builder, new), builder.observation
    context = builder.context
    observation = context.observations.get(new.observation)
    return regrouping_workflow(context, new, observation, workers, builder.documents), observation


def batch_submission(
    context: AdmissionContext, run: Run, new: NewInvert, flow: Follow, cluster: Cluster
) -> Submission:
    """Cut and plan the next batch of a run that follows an ingest."""
    builder = _builder_for(context, run.id, new, cluster, is_accepted=True)
    flow = with_next_batch(builder, run, new, flow)
    return _submission(builder, new, flow, builder.observation, run.steps[:-1])


def _submission(
    builder: WorkflowBuilder,
    new: NewRun,
    workflow: Workflow,
    observation: Observation,
    done: Sequence[Step] = (),
) -> Submission:
    context, members = builder.context, observation.originals
    inputs = {f"observation {each.name}": context.observations.origin(each) for each in members}
    return new_submission(
        workflow,
        builder.documents,
        done,
        owner=new.owner,
        kind=new.kind,
        observation=observation,
        dishes={each.id: _dish(context, each) for each in members},
        checkpoint_seconds=new.options.checkpoint_seconds,
        provenance=Provenance(
            __version__, new.model_dump(mode="json"), inputs | builder.fingerprints
        ),
        priority=new.options.priority,
        warnings=tuple(builder.warnings),
    )


def _dish(context: AdmissionContext, observation: Observation) -> float:
    """Return the diameter of an observation's dishes in metres, or 0 if it is not known."""
    is_described = observation.contents or observation.streamed
    return context.source(observation).contents.dish if is_described else 0.0


def _refusal_of_whole_run(
    context: AdmissionContext, new: NewRun, first: TooLittleMemoryError, given: WorkerResources
) -> BadInputError:
    """Return a refusal that asks for enough memory for all of a run's plans, and not for one."""
    if first.enough is None or isinstance(new, NewRegroup | NewMosaic):
        return first
    enough, images = first.enough, []

    def planner(
        source: ChunkSource, image: ImageGeometry, duties: ExtraPassWork | None, facets: int | None
    ) -> tuple[Plan, WorkerResources]:
        images.append((image, duties or ExtraPassWork()))
        return plan_pass((enough,), new.options, source, image, duties, facets)

    for _ in range(_MAX_REPLANS):
        try:
            build_workflow(WorkflowBuilder(context, "plan", planner), new)
            break
        except TooLittleMemoryError as refusal:
            if refusal.enough is None:
                return first
            enough = refusal.enough
    if enough == first.enough:
        return first
    image, duties = images[-1]
    return too_little_memory_error(image, given, enough, duties)


def require_priority_allowed(caller: User, priority: Priority) -> None:
    if priority == "urgent":
        caller.require_admin("make a run urgent")


def forecast(context: AdmissionContext, request: PlanRequest) -> dict[str, float]:
    """Plan an invert without running it, and return the plan's figures and an estimate
    of its time.
    """
    # A predict is checked by this plan too. Its template may be wholly flagged, or overlap itself.
    request = request.model_copy(update={"selection": replace(request.selection, independent=True)})
    observation, chunks, _ = InvertInputs(context, request, bool(request.selection)).whole
    image, duties = request.image, duties_of(request)
    plan, resources = plan_pass(
        present_cluster(context.catalog), request.options, chunks, image, duties
    )
    source = capacity.source_of(observation.streamed, context.store.remote)
    figures = plan.summary()
    each = observation.chunk_bytes / max(observation.accepted.visibilities, 1)
    cluster = resources.facet_workers, resources.gridders
    return figures | capacity.estimate(figures, *cluster, source, each or capacity.VISIBILITY_BYTES)


def forecast_cube(context: AdmissionContext, new: NewInvert) -> dict[str, float]:
    """Plan a run of many planes without running it, and estimate its size and time."""
    cluster = present_cluster(context.catalog)
    builder = WorkflowBuilder(context, "plan", partial(plan_pass, cluster, new.options))
    workflow = build_workflow(builder, new)
    figures = cube_figures(workflow, builder.documents, cluster[-1], context.store.remote)
    return {"planes": new.plane_count} | figures


def forecast_selfcal(context: AdmissionContext, request: SelfcalPlanRequest) -> dict[str, float]:
    """Plan a self-calibration without running it, and estimate its memory, reads and time."""
    new, nodes = request.run, request.nodes
    if nodes:
        memory = int(request.gib_per_node * _GIB)
        cores = affordable_cores(memory, request.cores_per_node)
        resources = WorkerResources(nodes * cores, nodes, *memory_caps(memory, cores))
    else:
        resources = present_cluster(context.catalog)[-1]

    planner = partial(plan_pass, (resources,), new.options)
    stored = (
        capacity.VISIBILITY_BYTES
        * InvertInputs(context, new).whole.observation.accepted.visibilities
    )
    longer = request.terabytes * 1e12 / stored if request.terabytes else 1.0
    builder = WorkflowBuilder(context, "plan", planner, longer)
    workflow = build_workflow(builder, new)
    assert isinstance(workflow, SelfCalibrate)
    plan, cleaning = (
        Plan.decode(builder.documents.contents[ref])
        for ref in (workflow.data.plan, workflow.cleaning_plan)
    )
    figures = plan.summary()
    figures["facet_worker_bytes"] = max(plan.facet_worker_bytes, cleaning.facet_worker_bytes)
    source = capacity.source_of(
        builder.observation.streamed and longer == 1, context.store.remote or longer > 1
    )
    cluster = resources.facet_workers, resources.gridders, source
    weights = 1 + new.weighting.needs_density
    estimate = capacity.estimate_selfcal(
        figures,
        plan.fold_seconds,
        plan.likely_pass_seconds,
        longer,
        workflow.likely_reads,
        weights,
        LIKELY_DELTAS * workflow.reads_once,
        *cluster,
    )
    steps = workflow.replay(()).forecast
    room = {"room_in_store_bytes": needed_room(steps), "quota_bytes": workflow.max_bytes(steps)}
    return {"sub_bands": max(len(workflow.band_edges) - 1, 1)} | estimate | room


def plan_pass(
    cluster: Cluster,
    wishes: RunOptions,
    source: ChunkSource,
    image: ImageGeometry,
    duties: ExtraPassWork | None,
    facets: int | None = None,
    is_spare: bool = False,
    last: LastTable | None = None,
    is_accepted: bool = False,
) -> tuple[Plan, WorkerResources]:
    """Plan a pass for the first of a cluster's sets of workers that it fits.

    A predict neither images nor solves, and may have no `duties` at all. It alone fills flagged
    rows.
    """
    weights_only = partial(source.chunk, visibilities=False)
    chunk = weights_only if duties and (duties.imaging or duties.needs) else None
    options = PlanOptions(
        wishes.accuracy, facets or wishes.facets, wishes.subgrids, duties or ExtraPassWork()
    )
    options = replace(options, source_bytes=source.working_bytes, held_bytes=source.held_bytes)
    options = replace(options, is_spare=is_spare, stands_for=source.stands_for)
    options = replace(options, is_accepted=is_accepted, may_refold=is_accepted)

    def plan_for(resources: WorkerResources) -> tuple[Plan, WorkerResources]:
        pages, readers = source.footprint_pages(), (source.sampling, chunk, source.footprint_pages)
        return plan_with_parts(image, pages, resources, options, *readers, last), resources

    for resources in cluster[:-1]:
        with suppress(BadInputError):
            return plan_for(resources)
    return plan_for(cluster[-1])
