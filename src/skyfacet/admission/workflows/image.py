"""From a request for dirty or residual images to its workflow."""

from dataclasses import replace

from skyfacet.admission.inputs import InvertInputs
from skyfacet.admission.workflows.builder import WorkflowBuilder, term_count
from skyfacet.api.schemas import (
    NewInvert,
)
from skyfacet.data.chunks import Tally
from skyfacet.errors import BadInputError
from skyfacet.operations.base import Input
from skyfacet.planning import ExtraPassWork, Plan
from skyfacet.state.artifacts import StoredImage
from skyfacet.workflows import Image
from skyfacet.workflows.image import Band


def image_workflow(
    builder: WorkflowBuilder,
    new: NewInvert,
    inputs: InvertInputs,
    duties: ExtraPassWork,
    model: StoredImage | None,
    gains: Input | None,
) -> Image:
    selections, duties = inputs.sub_bands(), replace(duties, terms=term_count(model))
    duties = builder.fine_enough(duties, model, inputs.whole, new.options)
    names = [f"{each}-image" for each in inputs.stokes] if inputs.stokes[1:] else ["image"]
    bands, plans = [], dict[str, list[Plan]]()
    for number, selection in enumerate(selections):
        portions = [inputs.data_for_stokes(each, selection) for each in inputs.stokes]
        if not all(portion.observation.accepted.chunks for portion in portions):
            prefix = f"{number:04}-" if selections[1:] else ""
            raise BadInputError(
                f"The selection leaves no data for {prefix}image: "
                "widen it, or ask for fewer images."
            )
        images = {}
        for name, portion in zip(names, portions, strict=True):
            plan = builder.planner(portion.source, new.image, duties, None)[0]
            images[name] = builder.imaged(new, portion, plan, duties)
            plans.setdefault(name, []).append(plan)
        weights = images[names[0]].unjudged
        if model and (new.psf or new.weighting.needs_density):
            weights = builder.dataset(
                portions[0],
                new.image,
                replace(duties, subtracting=False, terms=1, finer_accuracy=1.0),
            )
        bands.append(Band(images, weights))
    means = {}
    for name, stokes in zip(names, inputs.stokes, strict=True) if bands[1:] else ():
        # A mean counts what its sub-bands did, and so a chunk that straddles two of them twice.
        accepted = sum((band.images[name].observation.accepted for band in bands), Tally())
        # Its facets are no smaller than the tiles that they read, which bounds their memory.
        plan = max(plans[name], key=lambda plan: plan.layout.facet_size)
        whole = builder.imaged(new, inputs.data_for_stokes(stokes, new.selection), plan, duties)
        means[name] = replace(whole, observation=replace(whole.observation, accepted=accepted))
    if means and new.psf:
        means = {"psf": means[names[0]].unjudged} | means
    return Image(
        bands=tuple(bands),
        means=means,
        weighting=new.weighting,
        psf=new.psf,
        model=builder.refer_to(model),
        gains=gains,
    )
