"""Whether a run may join the queue, and with what plan."""

from contextlib import suppress
from dataclasses import replace
from functools import partial

from skyfacet.api.schemas import (
    NewInvert,
    NewPredict,
    NewRun,
    NewSelfcal,
    NewSolve,
    PlanRequest,
    Priority,
    RunOptions,
)
from skyfacet.data.sky import ImageGeometry
from skyfacet.errors import BadInputError, ConflictError, NotFoundError, UnavailableError
from skyfacet.planning import Duties, Options, Plan, Resources, capacity
from skyfacet.planning.cleaning import for_cleaning
from skyfacet.planning.parts import plan_with_parts
from skyfacet.science.deconvolution import Cleaning
from skyfacet.service.calibrating import cycle_solving, gains_to_apply, solving_step
from skyfacet.service.cleaning import Cleaner
from skyfacet.service.context import Context
from skyfacet.service.cubes import invert_steps
from skyfacet.service.inputs import Inputs, same_centre
from skyfacet.service.quotas import Usage, record_bytes, require_place
from skyfacet.service.selfcal import finest, selfcal_steps
from skyfacet.service.steps import duties_of, provenance
from skyfacet.service.thinning import thin_cleaner
from skyfacet.state.drains import all_drains
from skyfacet.state.nodes import all_nodes, live_nodes
from skyfacet.state.records import Node, Observation, Run, StoredImage
from skyfacet.state.retention import room_for
from skyfacet.state.sources import ChunkSource
from skyfacet.state.steps import Draft
from skyfacet.state.users import User
from skyfacet.store import Ref


def submit(context: Context, id: str, new: NewRun, caller: User) -> Run:
    """Queue the run, unless an earlier try of the same request already has."""
    new = new.model_copy(update={"owner": caller.owner(new.owner)})
    require_entitled(caller, new.options.priority)
    with suppress(NotFoundError):
        return _same_run(context.runs.get(id), new)
    require_place(context.runs.tickets().values(), context.limits.queued_runs, caller)
    observation, drafts = context.killable(partial(_drafts, context, new))
    record = record_bytes([new.model_dump(mode="json"), *(each.observation for each in drafts)])
    context.holdings.require_room(caller, Usage(room_for(new.kind, drafts), record))
    seconds, origin = new.options.checkpoint_seconds, provenance(new, observation, drafts)
    priority, warnings = new.options.priority, _unit_warnings(drafts)
    run = context.runs.submit(
        id, new.owner, new.kind, observation, drafts, seconds, origin, priority, warnings
    )
    return _same_run(run, new)


def _unit_warnings(drafts: list[Draft]) -> tuple[str, ...]:
    """A run's dirty image may serve as a model, since predict is the adjoint of invert."""
    if all(each.model is None or each.model.unit == "Jy/pixel" for each in drafts):
        return ()
    return (
        "The model is a dirty image in Jy/beam, whose pixels are taken as Jy/pixel: "
        "for the sky's visibilities, name a run that has cleaned.",
    )


def require_entitled(caller: User, priority: Priority) -> None:
    if priority == "urgent":
        caller.require_admin("make a run urgent")


def forecast(context: Context, request: PlanRequest) -> dict[str, float]:
    """The figures of the plan for one image of all that an invert reads, and its estimate here."""
    observation, chunks, _ = Inputs(context, request).whole
    image, duties = request.image, duties_of(request)
    plan, resources = _plan(context, chunks, image, request.options, duties)
    source = capacity.source_of(observation.streamed, context.store.remote)
    figures = plan.summary()
    return figures | capacity.estimate(figures, resources.facet_workers, resources.gridders, source)


def _drafts(context: Context, new: NewRun) -> tuple[Observation, list[Draft]]:
    """All that the run reads, and its steps."""
    if isinstance(new, NewPredict | NewSolve):
        observation = context.observations.get(new.observation)
        model = _model(context, new.model, observation)
        image, options = model.geometry, new.options
        if isinstance(new, NewPredict):
            plan, _ = _plan(context, context.source(observation), image, options, None)
            return observation, [Draft("predict", "predict", observation, plan, model)]
        request = PlanRequest(observation=new.observation, image=image, selection=new.selection)
        portion = Inputs(context, request).whole
        planner = partial(_plan, context, portion.source, image, options)
        step = solving_step(context, new, portion, model, lambda duties: planner(duties)[0])
        return portion.observation, [step]

    def plan_for(source: ChunkSource, duties: Duties) -> Plan:
        return _plan(context, source, new.image, new.options, duties)[0]

    inputs = Inputs(context, new)
    observation = inputs.whole.observation
    if isinstance(new, NewSelfcal):
        return observation, _selfcal_drafts(context, new, inputs)
    sky = _model(context, new.subtract, observation) if new.subtract else None
    if sky:
        new.image.require_pixels_of(sky.geometry)
    gains = gains_to_apply(context, new.gains, observation)
    if new.cleaning:
        cleaner = _cleaner(context, new, inputs, duties_of(new), [new.cleaning], sky, gains)
        cycles = cleaner.major_cycles(new.cleaning)
        return observation, [*cleaner.beginning(), *cycles, cleaner.restoring(new.cleaning)]
    return observation, invert_steps(new, inputs, sky, plan_for, gains)


def _selfcal_drafts(context: Context, new: NewSelfcal, inputs: Inputs) -> list[Draft]:
    observation = inputs.whole.observation
    solvings = [cycle_solving(context, observation, each) for each in new.cycles]
    centring = any(each.centred for each in solvings)
    duties = replace(duties_of(new), correcting=True, solving=finest(solvings), centring=centring)
    cleanings = [new.cleaning, *(each.cleaning for each in new.cycles)]
    parent = context.runs.get(new.parent.run) if new.parent else None
    cleaner = _cleaner(context, new, inputs, duties, cleanings)
    facets = cleaner.residual.plan.layout.facet_count
    same_tiles = new.options.model_copy(update={"facets": facets})

    def plan_for(source: ChunkSource) -> Plan:
        return _plan(context, source, new.image, same_tiles, replace(duties, subtracting=True))[0]

    thin = thin_cleaner(new, inputs, solvings, cleaner, plan_for)
    return selfcal_steps(new, cleaner, thin, solvings, parent)


def _cleaner(
    context: Context,
    new: NewInvert | NewSelfcal,
    inputs: Inputs,
    duties: Duties,
    cleanings: list[Cleaning],
    sky: StoredImage | None = None,
    gains: Ref | None = None,
) -> Cleaner:
    """One plan serves every pass, so that all the run's residuals have the same tiles."""
    observation, source, _ = inputs.whole
    mask = _model(context, new.mask, observation) if new.mask else None
    if mask:
        new.image.require_pixels_of(mask.geometry)
    duties = replace(duties, subtracting=True, keeping=True)
    plan, resources = _plan(context, source, new.image, new.options, duties)
    tiles = (tile.size for image in (sky, mask) if image for tile in image.tiles if tile)
    multiscale = any(each.multiscale for each in cleanings)
    on_facets = for_cleaning(plan, resources, multiscale, max(tiles, default=0))
    imaging = invert_steps(
        new.model_copy(update={"psf": True}), inputs, sky, lambda *_: plan, gains
    )
    return Cleaner(imaging, replace(imaging[-1], cleaned=True), mask, on_facets)


def _plan(
    context: Context,
    source: ChunkSource,
    image: ImageGeometry,
    wishes: RunOptions,
    duties: Duties | None,
) -> tuple[Plan, Resources]:
    """Plan for the nodes that are here, or failing that, for those that may come back.

    Who is here changes by the second, which is no ground for a final refusal. A predict has
    no `duties`. It fills flagged rows too, and so does an invert that subtracts.
    """
    weights_only = partial(source.chunk, visibilities=False)
    chunk = weights_only if duties and not duties.subtracting else None
    footprints = source.footprints()
    drained = all_drains(context.catalog)
    live = [n for n in live_nodes(context.catalog) if n.can_work and n.name not in drained]
    known = [node for node in all_nodes(context.catalog) if node.cores]
    if not known:
        raise UnavailableError("No node with cores has joined the cluster yet: start one.")
    options = Options(wishes.accuracy, wishes.facets, wishes.subgrids, duties or Duties())

    def plan_for(nodes: list[Node]) -> tuple[Plan, Resources]:
        resources = _resources(nodes)
        plan = plan_with_parts(image, footprints, resources, options, source.sampling, chunk)
        return plan, resources

    if 0 < len(live) < len(known):
        with suppress(BadInputError):
            return plan_for(live)
    return plan_for(known)


def _resources(nodes: list[Node]) -> Resources:
    """Any work may go to any node, so the smallest caps hold for all."""
    return Resources(
        gridders=sum(node.cores for node in nodes),
        facet_workers=len(nodes),
        gridder_memory=min(node.gridder_memory for node in nodes),
        facet_memory=min(node.facet_memory for node in nodes),
    )


def _model(context: Context, id: str, observation: Observation) -> StoredImage:
    model = context.models.find(id)
    if model is None:
        with suppress(NotFoundError):
            run = context.runs.complete(id)
            cleans = any(step.cleaning for step in run.steps)
            model = context.runs.manifest(run, "model" if cleans else "image").image
    if model is None:
        raise NotFoundError(f"There is no model {id}: name a FITS file or a complete invert run.")
    if model.pointing.stokes != (stokes := observation.pointing.stokes):
        raise BadInputError(
            f"The model is of Stokes {model.pointing.stokes}: give one of {stokes}."
        )
    if not same_centre(model.pointing, observation.pointing, model.geometry.pixel):
        raise BadInputError(
            f"The model is not centred on the phase centre of {observation.name}: use one that is."
        )
    return model


def _same_run(run: Run, new: NewRun) -> Run:
    if run.provenance.settings != new.model_dump(mode="json"):
        raise ConflictError(f"There is already another run {run.id}: choose a new id.")
    return run
