"""From what a user asks for to the steps that make it."""

from collections.abc import Callable, Sequence
from dataclasses import replace

from skyfacet import __version__
from skyfacet.api.schemas import NewRun, PlanRequest
from skyfacet.planning import Duties, Plan
from skyfacet.science.weighting import NATURAL
from skyfacet.state.records import Observation, Provenance, StoredImage, encode
from skyfacet.state.steps import Draft
from skyfacet.store import Ref, checksum


def duties_of(new: PlanRequest) -> Duties:
    """What the last and heaviest step asks of the workers, beyond a plain invert."""
    return Duties(
        weighting=new.weighting != NATURAL,
        subtracting=new.subtract is not None,
        correcting=new.gains is not None,
    )


def imaging_steps(
    new: PlanRequest,
    observation: Observation,
    model: StoredImage | None,
    plan_for: Callable[[Duties], Plan],
    prefix: str = "",
    gains: Ref | None = None,
) -> list[Draft]:
    """The density and the PSF if they are wanted, and then the image, which takes their results."""
    duties = duties_of(new)
    plan = plain = plan_for(duties)
    if duties.subtracting and (new.psf or new.weighting.needs_density):
        plain = plan_for(replace(duties, subtracting=False))
    drafts = []
    draft = Draft(
        f"{prefix}image", "image", observation, plain, weighting=new.weighting, gains=gains
    )
    if new.weighting.needs_density:
        drafts.append(replace(draft, name=f"{prefix}density", kind="density"))
        draft = replace(draft, density=drafts[-1].name)
    if new.psf:
        drafts.append(replace(draft, name=f"{prefix}psf", kind="psf"))
        draft = replace(draft, psf=drafts[-1].name)
    return [*drafts, replace(draft, plan=plan, model=model)]


def provenance(new: NewRun, observation: Observation, drafts: Sequence[Draft]) -> Provenance:
    members = observation.members or [observation]
    inputs = {f"observation {each.name}": each.fingerprint for each in members}
    if model := next((draft.model for draft in drafts if draft.model), None):
        name = new.subtract if isinstance(new, PlanRequest) else new.model
        inputs[f"model {name}"] = checksum(encode([tile and tile.checksum for tile in model.tiles]))
    if gains := next((each.gains for each in drafts if isinstance(each.gains, Ref)), None):
        inputs["gains"] = gains.checksum
    return Provenance(__version__, new.model_dump(mode="json"), inputs)
