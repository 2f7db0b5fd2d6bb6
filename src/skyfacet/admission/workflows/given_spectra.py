"""Which spectra of a starting model hold in far lines, and which are only a narrow band's fit.

See journal/bugs/model-swings-in-a-window-of-lines.md.
"""

from dataclasses import replace

from skyfacet.admission.inputs.model_planes import suited_to_data
from skyfacet.admission.workflows.builder import WorkflowBuilder, term_count
from skyfacet.data.spectra import weighted_bands
from skyfacet.errors import BadInputError, ConflictError, NotFoundError
from skyfacet.science.power_laws import span_with_lines
from skyfacet.state.artifacts import StoredImage
from skyfacet.workflows import Clean, SelfCalibrate, workflow_of


def trace_spectra(
    builder: WorkflowBuilder, id: str | None, span: tuple[float, float]
) -> tuple[StoredImage | None, int]:
    """Go back from the model `id`, through the runs that fitted it to less than this span in Hz.

    Returns:
        The model that they began with, and the most terms that any of them fitted. There is no
        such model if it is flat, or does not suit these data.

    Raises:
        BadInputError: one of them has been deleted, and may have had spectra that hold.
    """
    context, terms, began_flat = builder.context, 1, False
    try:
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
            began_flat = bool(clean.span_with_lines and not clean.given_spectra)
            id = clean.given_model_id if isinstance(clean, SelfCalibrate) else None
            id = next(
                filter(None, map(run.provenance.settings.get, ("continue_from", "model"))), id
            )
    except NotFoundError:
        if not began_flat:
            raise BadInputError(
                f"The model goes back to {id}, which has been deleted, so its spectra in the line "
                "channels are unknown: clean from the start, or from your own model."
            ) from None
    except (ConflictError, BadInputError):
        pass
    return None, terms
