"""Relating the planes of a model to the channels of a run's data, which may be in another frame."""

from dataclasses import replace

from skyfacet.admission.context import AdmissionContext
from skyfacet.admission.inputs.extents import extent_of
from skyfacet.admission.inputs.nights import Night, alignment_of, is_coarse, nights_of, steps_of
from skyfacet.data.doppler import KNOWN_FRAMES
from skyfacet.data.selection import EVERYTHING, Selection
from skyfacet.data.sky import TOPOCENTRIC
from skyfacet.data.spectra import ModelPlanes
from skyfacet.errors import BadInputError, ConflictError
from skyfacet.state.artifacts import StoredImage
from skyfacet.state.records import Observation


def suited_to_data(
    context: AdmissionContext, whole: Observation, model: StoredImage
) -> StoredImage:
    """Return a model with what predicts it in the frame of the data, or raise if it cannot be.

    The selected channels must not reach far beyond any planes that it was read from.
    """
    if not (model.terms and (planes := model.terms.planes)):
        return model
    nights, alignment = _nights_to_shift(context, whole, planes), None
    if nights:
        windows = _windows(nights, whole.selection)
        least = min((step for *_, step in windows), default=1)
        alignment = replace(alignment_of(nights, whole, planes.frame, least), windows=windows)
    (low, high), factors = planes.span, [each.middle for each in nights] or [1.0]
    ends = (end * factor for end in selected_ends(context, whole) for factor in factors)
    if any(abs(each - (low + high) / 2) > 1.5 * (high - low) for each in ends):
        raise BadInputError(
            f"The model's planes span {low / 1e6:.6g} to {high / 1e6:.6g} MHz, too little of "
            "the data's band for its spectra to hold: give one plane, or planes that cover it."
        )
    return replace(model, terms=replace(model.terms, planes=replace(planes, alignment=alignment)))


def _windows(nights: list[Night], selection: Selection) -> tuple[tuple[float, float, float], ...]:
    """List the ends and the spacing of each window that has selected channels, widest first."""
    found = {
        (min(own.frequencies), max(own.frequencies), min(filter(None, steps_of(own)), default=1))
        for contents in {each.name: each.contents for each in nights}.values()
        for own in contents.windows
        if any(selection.wanted(own.number, 0, own.frequencies))
    }
    return tuple(sorted(found, key=lambda each: (-each[2], each)))


def _nights_to_shift(
    context: AdmissionContext, whole: Observation, planes: ModelPlanes
) -> list[Night]:
    """Describe the data in the planes' frame, unless they are to be taken as they are."""
    frame, theirs = planes.frame, {each.pointing.spectral_frame for each in whole.originals}
    if not frame or theirs == {frame}:
        return []
    why = (
        "No data can be shifted to that frame: give a model in LSRK or BARYCENT, or remove its "
        "SPECSYS if its frequencies are those of the data."
    )
    if frame in KNOWN_FRAMES and frame != TOPOCENTRIC:  # which would be that of another time
        try:
            return nights_of(context, whole, EVERYTHING, frame)  # chunks have unselected rows too
        except (BadInputError, ConflictError) as error:
            why = str(error)
    if is_coarse(planes.step, planes.span[1], [frame, *theirs]):
        return []
    raise BadInputError(f"The model's frequencies are in {frame}, and the data's are not. {why}")


def selected_ends(context: AdmissionContext, whole: Observation) -> list[float]:
    """List the lowest and the highest selected frequency of each observation, in Hz."""
    ends = list[float]()
    for each in whole.originals:
        if each.contents or each.streamed:
            channels = whole.selection.channels_of(context.source(each).contents)
            ends += [min(channels)[0], max(channels)[0]] if channels else []
        else:
            ends += extent_of(context, each, band=True).band or ()
    return ends
