"""Operations: the things that one step of a run can do. Each is a module of this package.

`shapes` describes the shapes of operation, which are all that the coordinator and the workers
know. To add an operation, write its module and list its class below: see CONTRIBUTING.md.
"""

from typing import Any

import msgspec

from skyfacet.errors import UnreadableError
from skyfacet.operations.average import Average
from skyfacet.operations.base import Operation
from skyfacet.operations.batches import InvertBatch, JoinBatches
from skyfacet.operations.contrast import Contrast
from skyfacet.operations.copy import Copy
from skyfacet.operations.delta import Delta, ResidualWithShares
from skyfacet.operations.density import Density
from skyfacet.operations.extend import Extend
from skyfacet.operations.invert import Invert, Psf
from skyfacet.operations.minor_cycle import MinorCycle
from skyfacet.operations.outliers import MeasureOutliers
from skyfacet.operations.predict import Predict
from skyfacet.operations.regroup import Gather, Scatter, SortLoads
from skyfacet.operations.residual import Residual
from skyfacet.operations.restore import Restore
from skyfacet.operations.scatter_planes import ScatterPlanes
from skyfacet.operations.shapes import Map, Reduce
from skyfacet.operations.sky_survey import AddSources, InvertAndSurvey, SkySurvey
from skyfacet.operations.solve import ResidualAndSolve, Solve
from skyfacet.planning import Plan
from skyfacet.planning.shards import Shards
from skyfacet.state.records import Step
from skyfacet.store import Store

OPERATIONS: list[type[Operation]] = [
    AddSources,
    Average,
    Contrast,
    Copy,
    Delta,
    Density,
    Extend,
    Gather,
    Invert,
    InvertAndSurvey,
    InvertBatch,
    JoinBatches,
    MeasureOutliers,
    MinorCycle,
    Predict,
    Psf,
    Residual,
    ResidualAndSolve,
    ResidualWithShares,
    Restore,
    Scatter,
    ScatterPlanes,
    SkySurvey,
    Solve,
    SortLoads,
]


def describe(operation: Operation) -> dict[str, Any]:
    """Return an operation as plain values, which is how a step's record holds it."""
    settings = msgspec.json.decode(msgspec.json.encode(operation))
    return {"type": type(operation).__name__, **settings}


def operation_of(step: Step) -> Operation:
    """Return the operation that a step's record describes."""
    for kind in OPERATIONS:
        if kind.__name__ == step.operation["type"]:
            return msgspec.convert(step.operation, kind)
    raise UnreadableError(f"The step {step.name} needs another version of Skyfacet: use that one.")


def shards_of(step: Step, plan: Plan, store: Store) -> Shards:
    """Return the shards that a step will have, before it has a job."""
    if plan.shards_per_facet == 1:
        return Shards(plan.layout.facet_count)
    operation = operation_of(step)
    model = operation.model if isinstance(operation, Map | Reduce) else None
    terms = model.image(store).terms if model else None
    return operation.shards(plan.layout.facet_count, terms, plan.term_copies)
