"""From a request for a prediction to its workflow."""

from dataclasses import dataclass, replace
from typing import Self

from skyfacet.admission.cancelling import kernel_for
from skyfacet.admission.inputs import ImageData
from skyfacet.admission.workflows.builder import WorkflowBuilder, term_count
from skyfacet.admission.workflows.given_gains import gains_for
from skyfacet.admission.workflows.uploaded_gains import with_uploaded_gains
from skyfacet.api.schemas import (
    NewPredict,
)
from skyfacet.data.listed import cost_in_points
from skyfacet.data.selection import Selection
from skyfacet.data.sky import ImageGeometry, same_centre
from skyfacet.data.warnings import RunWarning
from skyfacet.operations.invert import CorrectingMemory
from skyfacet.planning import ExtraPassWork
from skyfacet.planning.request import LargestChunk, OperationMemory
from skyfacet.science.calibration.gains.gain_table import BLOCK_ROWS
from skyfacet.state.artifacts import StoredGains, StoredImage
from skyfacet.state.chunks.views import View
from skyfacet.workflows import Prediction

_WITH_SCREENS = RunWarning(
    "screens_approximate",
    "The gains have screens, whose effect may differ from a direct sum by 2% of itself.",
)


@dataclass(frozen=True)
class _PointsMemory(OperationMemory):
    """The memory for the points of a chain's directions, of which a given model may have many."""

    points: int

    @classmethod
    def of(cls, gains: StoredGains) -> Self:
        return cls(sum(len(each.points) for each in gains.chain.directions) if gains.chain else 0)

    def gridder_bytes(self, image: ImageGeometry, chunk: LargestChunk) -> int:
        return 16 * self.points * (min(chunk.rows, BLOCK_ROWS) + 4 * chunk.channels)


def data_and_model(builder: WorkflowBuilder, new: NewPredict) -> tuple[ImageData, StoredImage]:
    observation = builder.context.observations.get(new.observation)
    source = builder.context.source(observation)
    whole = ImageData(observation, source)
    asked = new.centre
    if new.as_subtracted:
        builder.subtracted = new.model
        given = builder.stored_image(new.model)
        centres = given.pointing.direction, observation.pointing.direction
        asked = None if same_centre(*centres, given.geometry) else centres[0]
    if centre := builder.centre_for(new.model, observation, asked):
        view = View.choose([observation], [source], Selection(centre=centre))
        whole = ImageData(view.observation, view, view.picks)
    builder.observation = replace(whole.observation, selection=new.needed or Selection())
    model = builder.find_model(new.model, flagged=True)
    builder.observation = whole.observation
    return whole, model


def predict_workflow(builder: WorkflowBuilder, new: NewPredict) -> Prediction:
    whole, model = data_and_model(builder, new)
    kernel = kernel_for(builder.context.store, model, whole, new.options.accuracy)
    duties = ExtraPassWork(subtracting=True, imaging=False, terms=term_count(model))
    duties = replace(duties, finer_accuracy=kernel.planned, summed=cost_in_points(model.listed))
    gains = None
    if upload := builder.uploaded_gains(new.gains):
        gains, duties = with_uploaded_gains(builder, upload, duties, new.model, None)
    elif found := gains_for(builder, new, model):
        gains = builder.documents.gains(found)
        duties = duties.needing(
            CorrectingMemory(), builder.chain_size(found), _PointsMemory.of(found)
        )
        builder.warnings += [_WITH_SCREENS] * bool(found.chain and found.chain.has_screens)
    is_plain = not (model.terms or model.listed or gains) and kernel.planned == new.options.accuracy
    plan = builder.planner(whole.source, model.geometry, None if is_plain else duties, None)[0]
    return Prediction(
        data=builder.imaged(new, whole, plan, duties),
        model=builder.documents.image("model", model),
        accuracy=new.options.accuracy,
        error=kernel.error,
        brightest_chunk=kernel.brightest_chunk,
        gains=gains,
    )
