"""From a request for gains to its workflow."""

from dataclasses import replace

from skyfacet.admission.inputs import InvertInputs
from skyfacet.admission.workflows.builder import WorkflowBuilder, needs_pixels_error, term_count
from skyfacet.api.schemas import (
    NewSolve,
    PlanRequest,
)
from skyfacet.errors import BadInputError
from skyfacet.operations.invert import CorrectingMemory
from skyfacet.operations.refine.memory import ChainSize, RefiningMemory
from skyfacet.operations.solve import SolvingMemory
from skyfacet.planning import ExtraPassWork
from skyfacet.workflows import Calibrate


def solve_workflow(builder: WorkflowBuilder, new: NewSolve) -> Calibrate:
    observation = builder.context.observations.get(new.observation)
    centre = builder.centre_for(new.model, observation, new.selection.centre)
    pointing, selection = observation.pointing.at(centre), replace(new.selection, centre=centre)
    builder.observation = replace(observation, pointing=pointing, selection=selection)
    model = builder.find_model(new.model)
    request = PlanRequest(observation=new.observation, image=model.geometry, selection=selection)
    whole = InvertInputs(builder.context, request).whole
    builder.observation = whole.observation
    if new.refinements and new.calibration.bands > 1:
        raise BadInputError("A chain of gains has a bandpass, and no bands: solve in one band.")
    if model.listed and any(each.needs_pixels for each in new.refinements):
        raise needs_pixels_error(new.model)
    if new.gains and not (new.residual or new.refinements):
        raise BadInputError("A solve applies earlier gains only to its residual: ask for that too.")
    solving = builder.solve_setup(new.calibration)
    found = builder.find_gains(new.gains, model.geometry if new.refinements else None)
    if model.listed and new.refinements and found and found.chain and found.chain.has_screens:
        raise needs_pixels_error(new.model)
    gains = builder.documents.gains(found) if found else None
    duties = ExtraPassWork(subtracting=True, imaging=new.residual, terms=term_count(model))
    known, correcting = builder.chain_size(found), CorrectingMemory() if gains else None
    duties = duties.needing(SolvingMemory(solving.intervals), correcting, known)
    solver, refiners = builder.solver(solving), []
    if new.refinements:
        size = ChainSize.of(solving.intervals, new.refinements, known)
        duties = replace(duties, refining=True)
        refining = RefiningMemory(size, counts_baselines=bool(new.calibration.min_baselines))
        duties = duties.needing(CorrectingMemory(), size, refining)
        refiners = [
            replace(solver, refinement=each, table_bytes=size.table_bytes)
            for each in new.refinements
        ]
    duties = builder.fine_enough(duties, model, whole, new.options)
    if new.residual:
        duties = replace(duties, antialiasing=True)
        plan = builder.planner(whole.source, model.geometry, duties, None)[0]
        data = builder.imaged(new, whole, plan, duties)
    else:
        data = builder.dataset(whole, model.geometry, duties)
    return Calibrate(
        data=data,
        model=builder.documents.image("model", model),
        solvers=tuple(refiners if gains and refiners else [solver, *refiners]),
        outliers=new.outliers,
        min_uv=new.calibration.min_uv,
        residual=new.residual,
        gains=gains,
        measures_scale=bool(gains and refiners),
    )
