"""From a user's request to its workflow, with a module for each kind."""

from dataclasses import replace

from skyfacet.admission.inputs import InvertInputs
from skyfacet.admission.workflows.builder import WorkflowBuilder, duties_of
from skyfacet.admission.workflows.clean import clean_workflow
from skyfacet.admission.workflows.cube import cube_workflow
from skyfacet.admission.workflows.dynspec import dynspec_workflow
from skyfacet.admission.workflows.field_scale import heed_rescaling
from skyfacet.admission.workflows.given_gains import gains_for
from skyfacet.admission.workflows.image import image_workflow
from skyfacet.admission.workflows.nightly_gains import rejection_of_nights, with_nightly_gains
from skyfacet.admission.workflows.predict import predict_workflow
from skyfacet.admission.workflows.selfcal import selfcal_workflow
from skyfacet.admission.workflows.solve import solve_workflow
from skyfacet.admission.workflows.uploaded_gains import with_uploaded_gains
from skyfacet.api.schemas import (
    NewDynspec,
    NewInvert,
    NewPredict,
    NewSelfcal,
    NewSolve,
)
from skyfacet.operations.base import Input
from skyfacet.operations.refine.memory import SearchingMemory
from skyfacet.workflows.base import Workflow


def build_workflow(
    builder: WorkflowBuilder, new: NewDynspec | NewInvert | NewPredict | NewSolve | NewSelfcal
) -> Workflow:
    builder.subtracted = getattr(new, "subtract", None)
    if isinstance(new, NewPredict):
        return predict_workflow(builder, new)
    if isinstance(new, NewDynspec):
        return dynspec_workflow(builder, new)
    if isinstance(new, NewSolve):
        return solve_workflow(builder, new)
    inputs = InvertInputs(builder.context, new)
    builder.observation = inputs.whole.observation
    builder.warnings += inputs.warnings
    if isinstance(new, NewSelfcal):
        return selfcal_workflow(builder, new, inputs)
    named = new.subtract or new.continue_from
    gains: Input | None
    if new.nightly_gains:
        gains, duties = with_nightly_gains(builder, new, duties_of(new))
    elif upload := builder.uploaded_gains(new.gains):
        gains, duties = with_uploaded_gains(builder, upload, duties_of(new), named, new.image)
    else:
        found = gains_for(builder, new)
        gains = builder.documents.gains(found) if found else None
        duties = duties_of(new).needing(builder.chain_size(found))
        heed_rescaling(builder, new)
    if cube := cube_workflow(builder, new, inputs, duties, gains):
        return cube
    model = builder.find_model(named, new) if named else None
    if new.cleaning:
        rejecting = rejection_of_nights(builder, new)
        duties = duties.needing(SearchingMemory() if rejecting.tests_outliers else None)
        clean = clean_workflow(builder, new, inputs, duties, [new.cleaning], model, gains)[0]
        return replace(clean, **rejecting._asdict())
    return image_workflow(builder, new, inputs, duties, model, gains)
