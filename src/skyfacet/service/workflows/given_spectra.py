"""Which spectra of a starting model hold in far lines, and which are only a narrow band's fit.

See journal/bugs/model-swings-in-a-window-of-lines.md.
"""

from contextlib import suppress
from dataclasses import replace

from skyfacet.data.spectra import weighted_bands
from skyfacet.errors import BadInputError, ConflictError, NotFoundError
from skyfacet.science.power_laws import span_with_lines
from skyfacet.service.model_planes import suited_to_data
from skyfacet.service.workflows.builder import WorkflowBuilder, term_count
from skyfacet.state.artifacts import StoredImage
from skyfacet.workflows import Clean, SelfCalibrate, workflow_of


def trace_spectra(
    builder: WorkflowBuilder, id: str | None, span: tuple[float, float]
) -> tuple[StoredImage | None, int]:
    """Go back from the model `id`, through the runs that fitted it to less than this span in Hz.

    Returns:
        The model that they began with, and the most terms that any of them fitted. There is no
        such model if it is flat, has been deleted, or does not suit these data.
    """
    context, terms = builder.context, 1
    with suppress(NotFoundError, ConflictError, BadInputError):
        while id and term_count(model := builder.stored_image(id)) > 1:
            run = None if context.models.find(id) else context.runs.get(id)
            if not (run and isinstance(clean := workflow_of(context.store, run), Clean)):
                model = suited_to_data(context, builder.observation, model)
                return replace(model, drawing=None), terms
            image = context.runs.manifest(run, "image").image
            bands = weighted_bands(image.sub_bands if image else (), model.pointing)
            if not (clean.span_with_lines or span_with_lines([bands[0].low, bands[-1].high], span)):
                return model, terms
            terms = max(terms, clean.cleaning.terms_for(clean.band_edges))
            id = clean.given_model_id if isinstance(clean, SelfCalibrate) else None
            id = next(
                filter(None, map(run.provenance.settings.get, ("continue_from", "model"))), id
            )
    return None, terms
