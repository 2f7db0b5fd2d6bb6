"""From a request for gains to its workflow."""

import math
from dataclasses import replace

from skyfacet.admission.inputs import InvertInputs
from skyfacet.admission.workflows.builder import WorkflowBuilder, needs_pixels_error, term_count
from skyfacet.admission.workflows.field_scale import tied_band
from skyfacet.admission.workflows.given_gains import gains_for
from skyfacet.admission.workflows.subtracted_sources import sources_beside_model
from skyfacet.api.schemas import (
    NewSolve,
    PlanRequest,
)
from skyfacet.data.directions import direction_at
from skyfacet.data.listed import ListedSource
from skyfacet.data.sky import STOKES
from skyfacet.errors import BadInputError
from skyfacet.operations.invert import CorrectingMemory
from skyfacet.operations.refine.memory import ChainSize, RefiningMemory, SearchingMemory
from skyfacet.operations.solve import SolvingMemory
from skyfacet.planning import ExtraPassWork
from skyfacet.science.calibration import Span
from skyfacet.science.calibration.gains.directions import Direction
from skyfacet.state.artifacts import StoredImage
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
    solving = replace(solving, tied_band=tied_band(builder, new, model))
    found = gains_for(builder, new, model)
    solving = solving.going_on_from(found.solving) if found and found.chain else solving
    band = solving.intervals.bands[0][0], solving.intervals.bands[-1][1]
    outside = () if found and found.chain else sources_beside_model(builder, new.model, band)
    if model.listed and new.refinements and found and found.chain and found.chain.has_screens:
        raise needs_pixels_error(new.model)
    gains = builder.documents.gains(found) if found else None
    duties = ExtraPassWork(subtracting=True, imaging=new.residual, terms=term_count(model))
    known, correcting = builder.chain_size(found), CorrectingMemory() if gains else None
    duties = duties.needing(SolvingMemory(solving.intervals), correcting, known)
    solver, refiners = builder.solver(solving), []
    if new.refinements:
        size = ChainSize.of(solving.intervals, new.refinements, known, solving.bin_count)
        size = replace(size, directions=size.directions + len(outside))
        duties = replace(duties, refining=True)
        refining = RefiningMemory(size, counts_baselines=bool(new.calibration.min_baselines))
        duties = duties.needing(CorrectingMemory(), size, refining)
        refiners = [
            replace(solver, refinement=each, table_bytes=size.table_bytes, ties="early")
            for each in new.refinements
        ]
        refiners[0] = replace(refiners[0], outside=outside)
        refiners[-1] = replace(refiners[-1], ties="last")
    sky = model  # of a plain solve, whose residual is of the model alone
    if outside and (refiners or not new.residual):
        sky = replace(model, listed=(*model.listed, *(_listed(e, model, band) for e in outside)))
    tests_outliers = bool(new.outliers and refiners and not new.residual)
    duties = duties.needing(SearchingMemory() if tests_outliers else None)
    duties = builder.fine_enough(duties, sky, whole, new.options)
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
        whole_sky=None if sky is model else builder.documents.image("model", sky),
        tests_outliers=tests_outliers,
    )


def _listed(source: Direction, model: StoredImage, band: Span) -> ListedSource:
    """List a source beside a model, whose spectrum is in this band, for a direct sum."""
    [point], (low, high), data = source.points, band, model.pointing
    per_ratio = (high + low) / ((high - low) or math.inf)
    flux, *terms = (each * per_ratio**power for power, each in enumerate(point.spectrum))
    return ListedSource(
        source.name,
        direction_at(point.l, point.m, data.direction),
        tuple(flux * (each == data.stokes) for each in STOKES),
        reference=(low + high) / 2,
        terms=tuple(terms),
        logarithmic=False,
        terms_of=data.stokes,
    )
