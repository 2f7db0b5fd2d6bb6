"""From a request that cleans to its workflow."""

from dataclasses import replace
from itertools import chain, compress

from skyfacet.admission.inputs import InvertInputs
from skyfacet.admission.workflows.builder import WorkflowBuilder, term_count
from skyfacet.admission.workflows.given_spectra import trace_spectra
from skyfacet.api.schemas import (
    NewInvert,
    NewSelfcal,
)
from skyfacet.data.spectra import TaylorTerms
from skyfacet.data.warnings import RunWarning
from skyfacet.errors import BadInputError
from skyfacet.operations.base import Input
from skyfacet.operations.cleaning_memory import for_cleaning
from skyfacet.planning import ExtraPassWork, Plan
from skyfacet.planning.sub_bands import between_blocks, is_vast
from skyfacet.science.calibration.thinning import MIN_VISIBILITIES_PER_PIXEL
from skyfacet.science.deconvolution import Cleaning, choose_band_edges
from skyfacet.science.power_laws import span_with_lines
from skyfacet.state.artifacts import StoredImage
from skyfacet.workflows import Clean, deltas

NO_ROOM_FOR_SPECTRA = RunWarning(
    "flat_spectrum",
    "The model has a flat spectrum, since the cluster lacks the memory for sub-bands. Bright "
    "sources may be ringed: give the workers more memory, or try --spectral-terms 2.",
)


def clean_workflow(
    builder: WorkflowBuilder,
    new: NewInvert | NewSelfcal,
    inputs: InvertInputs,
    duties: ExtraPassWork,
    cleanings: list[Cleaning],
    model: StoredImage | None = None,
    gains: Input | None = None,
    extended: bool = False,
    inherited: StoredImage | None = None,
    first_id: str | None = None,
) -> tuple[Clean, Plan, ExtraPassWork]:
    """Build the cleaning workflow that ends with the first of `cleanings`.

    With it come its passes' plan, and all the work which that has room for. With
    `extended`, that includes multiscale cleaning if there are sub-bands. `inherited` is the
    model that a branch goes on from, and `first_id` names any that its parent began with.
    """
    source = inputs.whole.source
    mask = builder.find_image(new.mask, new.image) if new.mask else None
    duties = replace(duties, subtracting=True, keeping=True)
    duties = builder.fine_enough(duties, inherited or model, inputs.whole, new.options)
    vast = is_vast(builder.longer * inputs.whole.chunks, new.image)
    edges, span = _spectral_plan(builder, cleanings, vast)
    id = (new.model if isinstance(new, NewSelfcal) else new.continue_from) or first_id
    given_spectra, earlier_terms = trace_spectra(builder, id, span) if span else (None, 1)
    images = filter(None, (model, inherited, mask, given_spectra))
    tiles = [image.tile_bytes for image in images if any(image.tiles)]
    given_terms = max(term_count(model), term_count(inherited))

    def plans_for(edges: tuple[float, ...]) -> tuple[ExtraPassWork, Plan, Plan]:
        terms = max(given_terms, *(each.terms_for(edges) for each in cleanings))
        work = duties.with_spectrum(terms, edges, by_sub_band=vast)
        multiscale = any(each.multiscale for each in cleanings) or (extended and bool(edges))
        plan, resources = builder.planner(source, new.image, work, None)
        planes, largest = (work.sub_bands, terms), max(tiles, default=0)
        return work, plan, for_cleaning(plan, resources, multiscale, largest, planes)

    try:
        duties, plan, on_facets = plans_for(edges)
    except BadInputError:
        is_asked = any(each.spectral_terms or each.sub_bands for each in cleanings)
        if is_asked or not (edges and builder.may_flatten):
            raise
        duties, plan, on_facets = plans_for(edges := ())
        builder.warnings.append(NO_ROOM_FOR_SPECTRA)
    workflow = Clean(
        data=builder.imaged(new, inputs.whole, plan, duties),
        cleaning_plan=builder.documents.add("plan", on_facets.encode()),
        cleaning=cleanings[0],
        weighting=new.weighting,
        mask=builder.refer_to(mask, "mask"),
        model=builder.refer_to(model),
        gains=gains,
        band_edges=edges,
        span_with_lines=span,
        given_spectra=builder.refer_to(given_spectra),
        earlier_terms=earlier_terms,
        given_terms=given_terms,
        may_steer=_gains_by_steering(builder, inputs, plan, cleanings),
    )
    if model and workflow.may_steer and isinstance(new, NewInvert) and new.continue_from:
        workflow = replace(workflow, starts_deltas=_is_like_a_rounds(model, new))
    return workflow, plan, duties


def _is_like_a_rounds(model: StoredImage, new: NewInvert) -> bool:
    """Return whether a model's planes can be taken from those of a round's, term by term."""
    usual = model.terms and TaylorTerms(model.terms.reference, model.terms.count)
    return model.geometry == new.image and model.terms == usual


def _gains_by_steering(
    builder: WorkflowBuilder, inputs: InvertInputs, plan: Plan, cleanings: list[Cleaning]
) -> bool:
    """Return whether a pass costs more for its samples than for its pixels, and may be a delta.

    A fine kernel is for images that cancel below the rounding of a stored residual. A delta
    knows nothing of the gains of regions.
    """
    visibilities = builder.longer * inputs.whole.observation.accepted.visibilities
    fewest = max(deltas.MIN_VISIBILITIES, MIN_VISIBILITIES_PER_PIXEL * plan.layout.image.size**2)
    is_exact = plan.layout.fine or any(each.exact_cycles for each in cleanings)
    return visibilities >= fewest and not (is_exact or plan.layout.directions)


def _spectral_plan(
    builder: WorkflowBuilder, cleanings: list[Cleaning], vast: bool
) -> tuple[tuple[float, ...], tuple[float, float] | None]:
    """Choose the sub-bands that minor cycles join: none, unless the channels are listed.

    With them comes the span with any lines beyond them. Only Stokes I follows power laws.
    """
    selection, contents = builder.observation.selection, list(filter(None, builder.contents()))
    channels = [middle for each in contents for middle, _ in selection.channels_of(each)]
    windows = [window for each in contents for window in each.windows]
    own = (
        compress(e.frequencies, selection.continuum(e.number, 0, e.frequencies)) for e in windows
    )
    fitted = set(chain(*own))
    lines = set(channels) - fitted
    edges = choose_band_edges(cleanings, fitted, lines)
    extends = edges and builder.observation.pointing.stokes == "I"
    span = span_with_lines(fitted, lines) if extends else None
    return between_blocks(edges, windows, channels) if edges and vast else edges, span
