"""What a self-calibration that branches from another takes over from it."""

from contextlib import suppress
from dataclasses import replace
from typing import Literal, NamedTuple

import numpy as np

from skyfacet.admission.workflows.builder import WorkflowBuilder
from skyfacet.api.schemas import (
    NewSelfcal,
)
from skyfacet.errors import BadInputError, ConflictError, NotFoundError
from skyfacet.operations import Copy
from skyfacet.operations.base import PIXEL_BYTES, Dataset, Input
from skyfacet.reporting.description import rejection_of
from skyfacet.science.calibration import (
    Span,
    safeguards,
)
from skyfacet.science.calibration.gains.chain import flux_of
from skyfacet.science.calibration.selfcal import FEW_OUTLIERS
from skyfacet.science.transients.faint_lines import latest_lines
from skyfacet.state.artifacts import ArtifactKind, StoredGains, StoredImage
from skyfacet.state.records import THIN_DIRTY, Run, Step
from skyfacet.workflows import Clean, SelfCalibrate, workflow_of
from skyfacet.workflows.base import COARSE
from skyfacet.workflows.calibrate import has_enough_unflagged_gains
from skyfacet.workflows.selfcal.attempt import SURVEY
from skyfacet.workflows.selfcal.comparison import has_doubted
from skyfacet.workflows.selfcal.settings import SURVEYED_SOURCES, SURVEYED_TRANSIENTS


class Legacy(NamedTuple):
    """What a branch knows of its parent's gains. See the fields of `SelfCalibrate`."""

    figures: dict[str, float]
    anchored: bool = False
    unjudged: bool = False
    model: StoredImage | None = None
    model_id: str | None = None
    solves: tuple[dict[str, float], ...] = ()
    doubted: bool = False
    noise: float = 0.0
    sources: int = 0
    lines: tuple[Span, ...] = ()


def legacy_of(builder: WorkflowBuilder, parent: Run, series: str, new: NewSelfcal) -> Legacy:
    """Find what a branch needs to judge the gains that its parent had at the end of a cycle.

    A run judges its gains as it ends. A user's model vouches for those of a branch only if that
    can still compare its image with that model.
    """
    workflow = workflow_of(builder.context.store, parent)  # or refused, if it was converted
    if not isinstance(workflow, SelfCalibrate):
        return Legacy({})
    solve, figures = _last_gains(parent, series), {}
    last: tuple[dict[str, float], ...] = ()
    if solve:
        solves = parent.accepted_steps[: parent.accepted_steps.index(solve) + 1]
        earlier = workflow.inherited_figures, *(each.statistics for each in solves)
        figures = solve.statistics if solve.reads_data else workflow.inherited_figures
        if figures and any(each.get("moved_sky") for each in earlier):
            figures = figures | {"moved_sky": 1.0}
        if figures.get("screens") and not new.strategy.screens:  # which the branch's copy lacks
            figures = figures | {"screens": 0.0}
        own = (each.statistics for each in solves if "gains" in each.makes and each.reads_data)
        last = (*workflow.inherited_solves, *own)[-2:]
    doubted = workflow.inherits_doubt or has_doubted(each.name for each in parent.steps)
    round = _last_model(parent, series)
    noise = round.statistics.get("noise", workflow.inherited_noise) if round else 0.0
    id = parent.provenance.settings.get("model") or workflow.given_model_id
    legacy = Legacy(figures, model_id=id, solves=last, doubted=doubted, noise=noise)
    dirty = (each.statistics for each in parent.accepted_steps if not each.series)
    counts = (each["outside_sources"] for each in dirty if "outside_sources" in each)
    legacy = legacy._replace(sources=int(next(counts, workflow.inherited_sources)))
    if new.strategy.outside:
        searches = (each.statistics for each in parent.steps)
        legacy = legacy._replace(lines=latest_lines(searches, workflow.inherited_lines))
    if not all(each.calibration.cautious for each in new.cycles):
        return legacy._replace(anchored=workflow.anchored or bool(workflow.model))
    model = None
    with suppress(NotFoundError, ConflictError):  # a run that has failed no longer keeps it
        model = builder.find_image(id, None) if id else None
    unjudged = bool(figures) and parent.state != "complete"
    return legacy._replace(anchored=bool(model), unjudged=unjudged, model=model)


def has_screened(parent: Run, threshold: float) -> bool:
    """Return whether a run has ended with these outliers rejected, having found no sky in them.

    Only its steps can show that it looked, or that they were too few to hold any.
    """
    last = [step for step in parent.accepted_steps if step.kind == "image"][-1]
    are_few = last.statistics.get("rejected_fraction", 0) <= FEW_OUTLIERS
    has_looked = are_few or any(step.kind == "outliers" for step in parent.accepted_steps)
    has_sky = last.operation.get("spared") or last.operation.get("survey")
    rejection = rejection_of(parent)
    rejects_all = rejection is not None and rejection.threshold == threshold and not has_sky
    return has_looked and parent.state == "complete" and rejects_all


def needed_finer(builder: WorkflowBuilder, parent: Run) -> bool:
    workflow = workflow_of(builder.context.store, parent)
    assert isinstance(workflow, SelfCalibrate)
    return workflow.inherits_finer or any(
        COARSE + name in parent.agenda.expired for name in ("dirty", THIN_DIRTY)
    )


def inherited_model(
    builder: WorkflowBuilder, parent: Run | None, series: str
) -> StoredImage | None:
    step = _last_model(parent, series) if parent else None
    return (
        Input(None, step.manifest).image(builder.context.store) if step and step.manifest else None
    )


def inherited_gains(builder: WorkflowBuilder, parent: Run, series: str) -> StoredGains | None:
    step = _last_gains(parent, series)
    manifest = step.manifest if step else None
    return Input(None, manifest).read(builder.context.store).gains if manifest else None


def _unwanted_directions(gains: StoredGains | None, new: NewSelfcal) -> tuple[str, ...]:
    """Name the directions of a parent's gains that a branch's own settings leave out."""
    if not (gains and gains.chain):
        return ()
    band, named = gains.solving.intervals.bands[0], {each.name for each in new.regions}
    others = [each for each in gains.chain.directions if each.name not in named]
    chosen = [each for each in others if each.is_automatic and not each.is_variable]
    chosen.sort(key=lambda each: -flux_of(each, band, np.array(band)).mean())
    outside = [each for each in others if not (each.inside or new.strategy.outside)]
    variable = [each for each in others if each.is_variable and not new.strategy.directions]
    return tuple(each.name for each in (*chosen[new.strategy.directions :], *outside, *variable))


def require_plain_solves_suit(parent: Run, gains: StoredGains | None, new: NewSelfcal) -> None:
    """Raise if a branch that makes plain solves would take over sources, which those would drop."""
    chain = gains.chain.without(_unwanted_directions(gains, new)) if gains and gains.chain else None
    is_subtracting = chain and not all(each.inside for each in chain.directions)
    if is_subtracting or (new.strategy.outside and _surveyed_sources(parent)):
        raise BadInputError(
            f"Run {parent.id} subtracts sources outside its image, which plain solves cannot: "
            "leave out --bands and refined=false, or give --no-outside to leave them in the data."
        )


def steps_copied_from_parent(
    builder: WorkflowBuilder,
    new: NewSelfcal,
    parent: Run,
    series: str,
    clean: Clean,
    thinned: Dataset | None,
) -> dict[str, tuple[Copy, Dataset]]:
    """Return the steps that copy a parent run's results, up to the end of one cycle, into a
    branch.

    A density, PSF or dirty image is copied only if the branch would make the same. The model
    and gains hold whatever its settings are, but for the directions that those leave out.
    """
    if parent.kind != "selfcal":
        raise BadInputError(f"Run {parent.id} has no cycles: branch from a selfcal run.")
    sound, data = parent.accepted_steps, clean.data
    own = [step for step in sound if step.series == series]
    if not own or any(each.series == series for each in parent.all_steps[parent.steps_done :]):
        raise ConflictError(
            f"Run {parent.id} has not finished a cycle {series}: `skyfacet status` lists those."
        )
    before = NewSelfcal.model_validate(parent.provenance.settings)
    ours, theirs = (
        [member.id for member in each.originals] for each in (data.observation, parent.observation)
    )
    if (theirs, before.image, before.selection) != (ours, new.image, new.selection):
        raise BadInputError(
            f"A branch needs the observations, selection, size and scale of run {parent.id}: "
            f"`skyfacet settings {parent.id}` shows them."
        )

    def copy(
        step: Step, artifact: ArtifactKind | Literal["surveyed"], kind: str
    ) -> tuple[Copy, Dataset]:
        """Build the step that copies one artifact of the parent run, with the original's
        counts.
        """
        assert step.manifest
        original = builder.documents.result(step.manifest)
        size = 0 if artifact in ("gains", "surveyed") else PIXEL_BYTES * data.pixels
        observation = replace(data.observation, accepted=step.observation.accepted)
        operation = Copy(original=original, artifact=artifact, original_kind=kind, size=size)
        if artifact == "gains":
            stored = original.read(builder.context.store).gains
            unwanted = _unwanted_directions(stored, new)
            operation = replace(operation, without=unwanted, keeps_screens=new.strategy.screens)
        return operation, replace(data, observation=observation, thin=step.thin)

    if (model := _last_model(parent, series)) is None:
        raise ConflictError(
            f"Run {parent.id} went back, and kept no model of cycle {series}: choose another."
        )
    copies = {f"model-{series}": copy(model, "image", "model")}
    if gains := _last_gains(parent, series):
        copies[f"gains-{series}"] = copy(gains, "gains", "solve")
    if new.strategy.outside and (sources := _surveyed_sources(parent)):
        copies[SURVEYED_SOURCES] = copy(sources, "gains", "survey")
    earlier = workflow_of(builder.context.store, parent)
    assert isinstance(earlier, SelfCalibrate)
    if new.strategy.outside and (found := _last_transients(parent, series, earlier.follows_flares)):
        copies[SURVEYED_TRANSIENTS] = copy(found, "surveyed", "survey")
    same = {"density": before.weighting == new.weighting}
    same["density"] &= not (earlier.weighs_samples and new.weighting.needs_density)
    same["psf"] = (
        same["density"]
        and earlier.band_edges == clean.band_edges
        and before.options.accuracy <= new.options.accuracy
    )
    same["dirty"] = same["psf"] and earlier.outliers == new.strategy.outliers
    samples = {each and each.observation.id for each in (earlier.thinned, thinned)}
    same[THIN_DIRTY] = same["dirty"] and len(samples) == 1
    for step in sound:
        if step.name == "psf" and ("gains" in step.inputs or not step.reads_data):
            continue  # it lacks the samples that gains flagged, as an older run's copy may
        if same.get(step.name):
            copies[step.name] = copy(step, step.makes[0], step.kind)
    return copies


def _surveyed_sources(run: Run) -> Step | None:
    """Return the step that subtracts a run's surveyed sources, unless they proved to be false."""
    steps = {each.name: each for each in run.accepted_steps}
    sources, again = steps.get(SURVEYED_SOURCES), steps.get(SURVEY)
    were_false = again and "uncorrected" in again.inputs and not again.statistics["outside_sources"]
    return sources if sources and not (sources.series or were_false) else None


def _last_transients(run: Run, series: str, follows_flares: bool) -> Step | None:
    """Return the step whose lines and flares a run was subtracting at the end of a cycle."""
    steps = _back_from(run, series)
    for step in steps:
        if follows_flares and step.series and "transients" in step.statistics:
            return step if step.statistics["transients"] else None
        if step.kind == "image":
            return next((each for each in steps if each.name == step.inputs.get("survey")), None)
    return None


def _back_from(run: Run, series: str) -> list[Step]:
    """Return the steps that a run had accepted by the end of one of its cycles, the last first."""
    sound = run.accepted_steps
    end = max((place for place, step in enumerate(sound, 1) if step.series == series), default=0)
    return list(reversed(sound[:end]))


def _last_model(run: Run, series: str) -> Step | None:
    return next((step for step in _back_from(run, series) if step.kind == "model"), None)


def _last_gains(run: Run, series: str) -> Step | None:
    """Return the step whose gains a run was using at the end of one of its cycles, if any."""
    for step in _back_from(run, series):
        if "gains" in step.makes and has_enough_unflagged_gains(step.statistics):
            applied = not step.reads_data or safeguards.worth_applying(step.statistics)
            return step if applied else None
    return None
