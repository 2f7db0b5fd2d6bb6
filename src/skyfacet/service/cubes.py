"""The steps of an invert that makes several images: of sub-bands, of Stokes parameters, or both.

Products have WSClean's names, such as 0000-image, Q-image, 0001-psf and MFS-V-image. As there,
each sub-band is weighted by itself, and its first parameter gives the density and the PSF for all.
"""

from collections.abc import Callable, Iterator
from dataclasses import replace
from functools import partial

from skyfacet.api.schemas import PlanRequest
from skyfacet.data.chunks import Tally
from skyfacet.data.selection import Selection
from skyfacet.errors import BadInputError
from skyfacet.planning import Duties, Plan
from skyfacet.service.inputs import Inputs, Portion
from skyfacet.service.steps import duties_of, imaging_steps
from skyfacet.state.records import StoredImage
from skyfacet.state.sources import ChunkSource
from skyfacet.state.steps import Draft
from skyfacet.store import Ref

Planner = Callable[[ChunkSource, Duties], Plan]


def invert_steps(
    new: PlanRequest,
    inputs: Inputs,
    model: StoredImage | None,
    plan_for: Planner,
    gains: Ref | None,
) -> list[Draft]:
    """Each sub-band's in turn, and then the means over the band, which read no visibilities."""
    selections = inputs.sub_bands()
    steps = partial(_band_steps, new, inputs, model, plan_for, gains)
    if len(selections) == 1:
        return list(steps(selections[0], ""))
    bands = [list(steps(each, f"{number:04}-")) for number, each in enumerate(selections)]
    wholes = {stokes: inputs.portion(stokes, new.selection) for stokes in inputs.stokes}
    means = [
        _mean_step(alike, wholes[alike[0].observation.pointing.stokes])
        for alike in zip(*bands, strict=True)
        if alike[0].kind != "density"
    ]
    return [*(replace(draft, may_be_empty=True) for band in bands for draft in band), *means]


def _band_steps(
    new: PlanRequest,
    inputs: Inputs,
    model: StoredImage | None,
    plan_for: Planner,
    gains: Ref | None,
    selection: Selection,
    prefix: str,
) -> Iterator[Draft]:
    first, *others = portions = [inputs.portion(each, selection) for each in inputs.stokes]
    if not all(portion.observation.accepted.chunks for portion in portions):
        raise BadInputError(
            f"The selection leaves no data for {prefix}image: widen it, or ask for fewer images."
        )
    planner = partial(plan_for, first.source)
    drafts = imaging_steps(new, first.observation, model, planner, prefix, gains)
    *shared, image = (replace(draft, picks=first.picks) for draft in drafts)
    yield from shared
    yield replace(image, name=f"{prefix}{inputs.stokes[0]}-image") if others else image
    for observation, source, picks in others:
        name, plan = (
            f"{prefix}{observation.pointing.stokes}-image",
            plan_for(source, duties_of(new)),
        )
        yield replace(image, name=name, observation=observation, picks=picks, plan=plan)


def _mean_step(drafts: tuple[Draft, ...], whole: Portion) -> Draft:
    """It counts what its sub-bands did, and so a chunk that straddles two of them twice."""
    first = drafts[0]
    accepted = sum((draft.observation.accepted for draft in drafts), Tally())
    # Its facets are then no smaller than the tiles that they read, which bounds their memory.
    plan = max((draft.plan for draft in drafts), key=lambda plan: plan.layout.facet_size)
    return Draft(
        _over_the_band(first.name),
        first.kind,
        replace(whole.observation, accepted=accepted),
        plan,
        psf=first.psf and _over_the_band(first.psf),
        averages=tuple(draft.name for draft in drafts),
        picks=whole.picks,
    )


def _over_the_band(name: str) -> str:
    return f"MFS-{name.partition('-')[2]}"
