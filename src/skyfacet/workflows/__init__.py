"""Workflows: which steps a run takes. Each kind of run has a module of this package.

A workflow is pure, so every coordinator decides alike: see `base`. This module stores workflows,
and joins them to the commit protocol, which knows nothing of them.
"""

from collections.abc import Sequence
from dataclasses import replace
from typing import Any

import msgspec

from skyfacet.errors import ConflictError
from skyfacet.operations.shapes import Map, Rewrite
from skyfacet.state.cluster.rules import own_rules
from skyfacet.state.cluster.versions import FORMAT_VERSION
from skyfacet.state.records import HeldResult, QueueEntry, Run, Step, decode, encode
from skyfacet.state.runs import Submission
from skyfacet.state.runs.commits import FencedRun
from skyfacet.store import Ref, Store, read
from skyfacet.workflows.base import RunDocuments, SpareWantedError, Workflow
from skyfacet.workflows.calibrate import Calibrate
from skyfacet.workflows.clean import Clean
from skyfacet.workflows.cube import Cube
from skyfacet.workflows.cube.dynspec import DynamicSpectra
from skyfacet.workflows.following import Follow
from skyfacet.workflows.image import Image
from skyfacet.workflows.least_room import least_bytes
from skyfacet.workflows.mosaic import Mosaic
from skyfacet.workflows.predict import Prediction
from skyfacet.workflows.regroup import Regroup
from skyfacet.workflows.selfcal import SelfCalibrate

WORKFLOWS: list[type[Workflow]] = [
    Calibrate,
    Clean,
    Cube,
    DynamicSpectra,
    Follow,
    Image,
    Mosaic,
    Prediction,
    Regroup,
    SelfCalibrate,
]


def new_submission(
    workflow: Workflow, documents: RunDocuments, done: Sequence[Step] = (), **fields: Any
) -> Submission:
    """Return a run at its first step that is not `done`. `fields` are the rest of its record."""
    history = workflow.replay(done)
    document = register_workflow(workflow, documents)
    stored_bytes = workflow.max_bytes(history.forecast)
    agenda = workflow.agenda(done)
    run = Run(documents.run, workflow=document, agenda=agenda, stored_bytes=stored_bytes, **fields)
    writing = (each for each in history.forecast if isinstance(each.operation, Map | Rewrite))
    receipts = sum(documents.unit_counts[each.data.plan] for each in writing)
    run = replace(run, receipts=receipts, format=FORMAT_VERSION, rules=own_rules())
    run = replace(run, padding=workflow.padding(history.forecast, documents.layouts))
    effort = sum(each.chance * each.effort for each in history.forecast)
    ticket = QueueEntry(
        run.owner, run.priority, needs=tuple(sorted(documents.needs)), effort=effort
    )
    least = least_bytes(workflow, history.forecast, documents.layouts)
    return Submission(run, ticket, documents.contents, documents.max_facets, least)


def register_workflow(workflow: Workflow, documents: RunDocuments) -> Ref:
    return documents.add("workflow", encode([type(workflow).__name__, encode(workflow).decode()]))


def workflow_of(store: Store, run: Run) -> Workflow:
    """Read a run's workflow from the store."""
    name, settings = msgspec.json.decode(read(store, run.workflow))
    for kind in WORKFLOWS:
        if kind.__name__ == name:
            return decode(kind, settings.encode())
    raise ConflictError(
        f"Run {run.id} was made by another version of Skyfacet, so no run can go on from it: "
        "start a new one, with its model if you wish."
    )


def complete_step(fenced: FencedRun, manifest: Ref, statistics: dict[str, float]) -> list[Ref]:
    """Commit the step under way, and with it the step that the workflow wants next.

    If that choice depends on a spare plan, the result is only held, and this is called again later.
    So is that of a predict which a worker has yet to check.

    Returns:
        The objects that the run no longer names, for `FencedRun.delete`.
    """
    finished = fenced.finished_step(manifest, statistics)
    if fenced.run.is_unchecked and not fenced.run.held:
        fenced.hold(HeldResult(manifest, finished.statistics, fenced.run.workflow))
        return []
    workflow = workflow_of(fenced.store, fenced.run)
    try:
        agenda = workflow.agenda((*fenced.run.steps[:-1], finished), fenced.run.progress)
    except SpareWantedError as wanted:
        fenced.hold(HeldResult(manifest, finished.statistics, wanted.order))
        return []
    return fenced.complete(agenda)
