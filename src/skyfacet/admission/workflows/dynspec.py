"""From a request for dynamic spectra to its workflow.

A spectrum may be only a few numbers, which can all cancel by chance, and a repeat would need room
that the run was not accepted with. So they take the highest precision from the start.
"""

from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from functools import partial

from skyfacet.admission.inputs import InvertInputs
from skyfacet.admission.workflows.builder import WorkflowBuilder, duties_of
from skyfacet.admission.workflows.cube import PlannedScatter, plan_scatter, scratch_bytes, tasks_of
from skyfacet.admission.workflows.field_scale import heed_rescaling
from skyfacet.admission.workflows.given_gains import gains_for
from skyfacet.api.schemas import NewDynspec, NewInvert
from skyfacet.data.planes import PlaneAxes
from skyfacet.data.sky import ImageGeometry
from skyfacet.data.warnings import RunWarning
from skyfacet.errors import BadInputError
from skyfacet.operations.base import Precision
from skyfacet.planning import ExtraPassWork
from skyfacet.planning.faceting import FINE_KERNELS
from skyfacet.planning.memory import IO_BYTES, PROCESS_BYTES
from skyfacet.state.records import encode
from skyfacet.workflows.cube.dynspec import DynamicSpectra, Places, SumPlaces

_ANY_IMAGE = ImageGeometry(256, 1e-5)  # since the scatter is planned as a pass, and none is made
_SECONDS_PER_SUM = 2e-9  # of one sample at one place
_VALUE_BYTES = 32  # of a dump's sums, with those of one piece


def dynspec_workflow(builder: WorkflowBuilder, new: NewDynspec) -> DynamicSpectra:
    reading = NewInvert(image=_ANY_IMAGE, **{k: v for k, v in new if k not in ("kind", "places")})
    inputs = InvertInputs(builder.context, reading, by_channel=True)
    builder.observation, whole = inputs.whole.observation, inputs.whole
    builder.warnings += inputs.warnings
    found = gains_for(builder, reading, places=new.places)
    gains = builder.documents.gains(found) if found else None
    duties = duties_of(reading).needing(builder.chain_size(found))
    heed_rescaling(builder, reading)
    axes = PlaneAxes.finest(builder.contents(), new.selection)
    plan = partial(plan_scatter, builder, reading, inputs, gains=gains, doubles=True)
    scatter = _finest(builder, plan, duties) if new.subtract else plan(duties)
    count, values = len(axes.intervals), (len(new.places) + 1) * len(axes.bands)
    sums = whole.observation.accepted.visibilities * (len(new.places) + 10) / count
    memory = PROCESS_BYTES + IO_BYTES + 4 * scatter.object_bytes + _VALUE_BYTES * values
    operation, data = scatter.register(builder, replace(axes, bands=()))
    pieces = scratch_bytes(whole, doubles=scatter.doubles)
    return DynamicSpectra(
        scatter=operation,
        data=data,
        summing=SumPlaces(
            axes=builder.documents.add("axes", encode(axes)),
            plane_count=count,
            places=builder.documents.add("places", encode(Places(list(new.places)))),
            values=values,
        ),
        dumps=tasks_of(builder, whole, count, 0.02 + _SECONDS_PER_SUM * sums, memory),
        precision=Precision(new.options.accuracy, min(FINE_KERNELS), None, *builder.model_errors),
        scratch_bytes=pieces,
        header_bytes=scatter.header_bytes(replace(axes, bands=()), pieces),
    )


def _finest(
    builder: WorkflowBuilder, plan: Callable[[ExtraPassWork], PlannedScatter], duties: ExtraPassWork
) -> PlannedScatter:
    """Plan to predict the model with the finest kernel that the workers have room for."""
    finest, *others = sorted(FINE_KERNELS)
    with suppress(BadInputError):
        return plan(replace(duties, finer_accuracy=finest))
    builder.warnings.append(
        RunWarning(
            "accuracy_missed",
            "The cluster has no room for the finest kernel. If the model's own spectra at these "
            "places are far below its usual sidelobes, the error may be more than 1e-6 of them.",
        )
    )
    for kernel in others:
        with suppress(BadInputError):
            return plan(replace(duties, finer_accuracy=kernel))
    return plan(duties)
