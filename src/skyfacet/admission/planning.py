"""Making the plans that a queued run lacks. This runs in a child process of a facet worker.

A run lacks its plans if it was accepted by a sample of its chunks or by an earlier version, or if a
restore has left it without its objects. It is then planned afresh from its own request, so no
workflow need know another version's rules. Or it may lack a spare plan, or that of an ingest's next
batch. This only stores objects, and the coordinator commits.
"""

import os
from contextlib import suppress
from dataclasses import replace
from functools import partial

from pydantic import ValidationError

from skyfacet.admission.clusters import Cluster, accepting_cluster, present_cluster
from skyfacet.admission.context import AdmissionContext, AdmissionLimits
from skyfacet.admission.spares import SpareOrder
from skyfacet.admission.submission import (
    batch_submission,
    build_submission,
    following_submission,
    is_pared_down,
    plan_pass,
)
from skyfacet.admission.workflows.clean import NO_ROOM_FOR_SPECTRA
from skyfacet.api.schemas import NewInvert, NewPredict, NewRun, NewSelfcal, RunOptions
from skyfacet.data.warnings import RunWarning
from skyfacet.errors import (
    BadInputError,
    ConflictError,
    DamagedError,
    ForbiddenError,
    MissingObjectError,
    SkyfacetError,
    SuspectObjectError,
    UnavailableError,
)
from skyfacet.planning.parts import TooManyPartsError
from skyfacet.planning.planner import GridderMemoryError
from skyfacet.planning.request import TooLittleMemoryError
from skyfacet.state.backends import NODE_CATALOG, NODE_STORE, open_catalog
from skyfacet.state.chunks.views import open_source
from skyfacet.state.cluster.identity import open_cluster_store
from skyfacet.state.cluster.users import CLUSTER
from skyfacet.state.cluster.versions import FormatFencedCatalog
from skyfacet.state.records import Run, decode
from skyfacet.state.runs import Refusal, Submission, abandonment
from skyfacet.state.space.charges import receipt_bytes
from skyfacet.state.space.quotas import Usage
from skyfacet.store import Ref, read, write
from skyfacet.upgrades.earlier_predicts import is_sound
from skyfacet.upgrades.stored_requests import request_of
from skyfacet.workflows import register_workflow, workflow_of
from skyfacet.workflows.base import RunDocuments
from skyfacet.workflows.following import Follow


def plan_on_this_node(run: Run) -> Submission | Ref | Refusal:
    """Do `make_plans` with the node's own catalog and store. `workers.errands` calls this."""
    return make_plans(_context_of_node(), run)


def _context_of_node() -> AdmissionContext:
    catalog = open_catalog(os.environ[NODE_CATALOG])
    store = open_cluster_store(os.environ[NODE_STORE], catalog)
    return AdmissionContext(FormatFencedCatalog(catalog), store, AdmissionLimits())


def make_plans(context: AdmissionContext, run: Run) -> Submission | Ref | Refusal:
    """Make and store what a run lacks.

    Returns:
        The run as it should begin; or its workflow, now with the spare plan that it waits for; or
        why there is neither.

    Raises:
        UnavailableError: The store or the catalog did not answer, so another node may try at once.
    """
    if run.held and run.held.order and not (run.must_begin_again or run.is_unchecked):
        return _with_spare(context, run, run.held.order)
    try:
        new = request_of(run)
    except ValidationError:
        return Refusal("Submit it again with the options that this version has.", may_pass=False)
    is_to_check = run.held and not run.must_begin_again
    if is_to_check and isinstance(new, NewPredict) and is_sound(context, run, new):
        return run.workflow
    follows = run.observation.state == "open"
    try:
        submission = (_follow if follows else _build)(context, run, new)
    except ForbiddenError as no_room:
        return Refusal(str(no_room), may_pass=True)
    except SkyfacetError as error:
        if isinstance(error, UnavailableError) and not isinstance(error, SuspectObjectError):
            raise
        for each in run.observation.originals if follows else ():
            if context.observations.is_gone(each):
                return Refusal(abandonment(each), may_pass=False)
        is_gone = run.lacks_objects and isinstance(error, MissingObjectError)  # its input too
        return Refusal(str(error), not is_gone and _may_pass(context, run, new, error))
    _store(context, submission.documents)
    return replace(submission, documents={})


def _follow(context: AdmissionContext, run: Run, new: NewRun) -> Submission:
    """Plan the next batch of a run that was submitted early, or all of it if it has had none.

    One that must begin again before the seal goes back to waiting, as when it was submitted.
    """
    assert isinstance(new, NewInvert | NewSelfcal)
    found = [context.observations.get(each.name, each.id) for each in run.observation.originals]
    is_open = any(each.state == "open" for each in found)
    if run.must_begin_again:
        if is_open:
            cluster, may_batch = accepting_cluster(run), not run.drops_batches
            return following_submission(context, run.id, new, cluster, may_batch)
    elif is_open or run.has_batches:
        flow = workflow_of(context.store, run)
        assert isinstance(flow, Follow) and isinstance(new, NewInvert)
        return batch_submission(context, run, new, flow, _any_cluster(context, run))
    submission = _build(context, run, new)
    more = submission.run.stored_bytes - run.stored_bytes  # negative if its estimate was too large
    owner = context.users.find(run.owner) or CLUSTER
    context.holdings.require_quota(owner, Usage(more, receipts=receipt_bytes(submission.run)))
    return submission


def _build(context: AdmissionContext, run: Run, new: NewRun) -> Submission:
    """Plan a run for the cluster that accepted it, or failing that, for the present one.

    A node may have been restarting then, so being pared down counts as a failure too.
    """
    accepted = accepting_cluster(run)
    try:
        made = _build_for(context, run, new, accepted)
    except (TooLittleMemoryError, TooManyPartsError):
        if not accepted or (present := present_cluster(context.catalog)) == accepted:
            raise
        made = _build_for(context, run, new, present)
    if run.provisional:
        if is_pared_down(made.run) and (present := present_cluster(context.catalog)) != accepted:
            with suppress(BadInputError):
                made = build_submission(context, run.id, new, present, may_flatten=False)
        made.require_room_to_grow(context.catalog)
    return made


def _build_for(context: AdmissionContext, run: Run, new: NewRun, cluster: Cluster) -> Submission:
    """An accepted run is not refused for being slow, as with many parts or much refolding.

    One that has been planned before keeps its model's spectrum.
    """
    may_flatten = run.provisional or NO_ROOM_FOR_SPECTRA in run.warnings
    build = partial(build_submission, context, run.id, new, cluster, may_flatten)
    try:
        return build()
    except (TooLittleMemoryError, TooManyPartsError) as refusal:
        if not run.provisional or isinstance(refusal, GridderMemoryError):
            raise
        try:
            slow = build(is_accepted=True)
        except TooLittleMemoryError:
            raise refusal from None
        warnings = *slow.run.warnings, RunWarning("slow", str(refusal))
        return replace(slow, run=replace(slow.run, warnings=warnings))


def _any_cluster(context: AdmissionContext, run: Run) -> Cluster:
    """Return the workers for a pass whose result is the same on any: the present ones first."""
    return tuple(dict.fromkeys((*present_cluster(context.catalog), *accepting_cluster(run))))


def _may_pass(context: AdmissionContext, run: Run, new: NewRun, error: SkyfacetError) -> bool:
    """Tell whether a refusal is for want of a node, of an object, or of a parent's cycle.

    No absent node would help a run that does not fit the cluster which accepted it. But format 4
    did not record that, and a run that begins again has fitted once.
    """
    if isinstance(error, ConflictError) and isinstance(new, NewSelfcal) and new.parent:
        return bool(context.runs.tickets_of([new.parent.run]))
    if isinstance(error, TooLittleMemoryError | TooManyPartsError):
        return not run.accepted_by or (run.must_begin_again and not run.provisional)
    return isinstance(error, SuspectObjectError | DamagedError)


def _with_spare(context: AdmissionContext, run: Run, ref: Ref) -> Ref:
    order, documents = decode(SpareOrder, read(context.store, ref)), RunDocuments(run.id)
    wishes = RunOptions.model_validate(run.provenance.settings["options"])
    source = open_source(context.store, order.observation, doubles=True)
    planner = partial(plan_pass, _any_cluster(context, run), wishes, source)
    quick, slow = partial(planner, is_spare=True, last={}), partial(planner, is_accepted=True)
    assert run.held
    excess = run.held.statistics.get("accuracy", 0.0) / wishes.accuracy
    finer = order.fulfil(quick, documents, excess, slow)
    workflow = workflow_of(context.store, run).with_spare(ref, finer)
    revised = register_workflow(workflow, documents)
    _store(context, documents.contents)
    return revised


def _store(context: AdmissionContext, documents: dict[Ref, bytes]) -> None:
    for ref, document in documents.items():
        write(context.store, ref.key, document)
