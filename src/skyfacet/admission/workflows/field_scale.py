"""Putting a night on the flux scale of a field's model. See journal/what-gains-state.md."""

import math

import numpy as np
import scipy

from skyfacet.admission.workflows.builder import WorkflowBuilder
from skyfacet.admission.workflows.subtracted_sources import components_near
from skyfacet.api.schemas import NewInvert, NewSolve
from skyfacet.data.directions import direction_at, direction_cosines
from skyfacet.data.sky import Beam, Direction
from skyfacet.data.warnings import RunWarning
from skyfacet.errors import BadInputError
from skyfacet.reporting.description import describe
from skyfacet.science.calibration import Span
from skyfacet.science.calibration.refinement.flux_scale import agreement_of
from skyfacet.science.calibration.sources.outside import pixels_about
from skyfacet.science.calibration.sources.patches import cosines_of
from skyfacet.science.deconvolution.restoring import beam_at
from skyfacet.science.deconvolution.sources import SOURCE, with_columns
from skyfacet.science.mosaic import Floats
from skyfacet.state.artifacts import StoredImage
from skyfacet.state.gains import FLUX_SCALE
from skyfacet.state.images import read_region
from skyfacet.state.records import Run
from skyfacet.store import read

_ANY_REACH = 0.015  # of a frequency, over which a usual spectrum changes by 1%
_FITTED_REACH = 0.25  # of the band, by which a fitted spectrum holds beyond it
_SOURCES = 32
_COMPACT = 0.75  # of its flux, which a point between pixels still has in its peak
_NOISE_OF_FLUX = 2.0  # times that of an image, for the sum of a source's components
_ERROR_OF_RESIDUAL = 0.1  # as a share of it
_SEARCH = slice(-0.5, 0.51, 0.025)  # the beams about a source at which its peak is sought
_SIGMAS = 3.0


def tied_band(builder: WorkflowBuilder, new: NewSolve, model: StoredImage) -> Span | None:
    """Return the Hz at which a solve takes the flux scale of a run's model, if not at all of them.

    A run's model knows the sky only in the band that it was fitted to.
    """
    if new.calibration.normalise or new.calibration.mode == "phase":
        return None
    if builder.context.models.find(new.model):
        return None
    selection = builder.observation.selection
    hertz = [middle for each in builder.contents() for middle, _ in selection.channels_of(each)]
    band, (low, high) = (min(hertz), max(hertz)), _reach_of(model)
    if low <= band[0] and band[1] <= high:
        return None
    if new.refinements and (shared := _nearest_part(band, model)):
        return shared
    fitted = " to ".join(f"{each / 1e6:.6g}" for each in _band_of(model))
    refine = "give --refine 4, or " * bool(_nearest_part(band, model))
    raise BadInputError(
        f"The model of run {new.model} was fitted from {fitted} MHz, so it has no flux scale for "
        f"all of these channels: {refine}leave out --no-normalise."
    )


def scale_of_night(builder: WorkflowBuilder, new: NewInvert, night: Run) -> float:
    """Return how many times as bright as a job's field the gains of one night leave its data.

    The field is the run that the job goes on from or subtracts, if that has some of its nights.
    A self-calibration keeps its data's own scale, so that is measured once, as it joins the field.
    """
    field = field_of(builder, new)
    if not field or has_gains_of(field, night):
        return recorded_scale(field, night.id) if field else 1.0
    if night.kind != "selfcal" or not (scale := _measured_scale(builder, field, night)):
        return 1.0
    text = f"Run {night.id} has fluxes {scale:.3f} times the field's, and is put on its scale."
    builder.warnings.append(RunWarning("rescaled", text))
    return scale


def heed_rescaling(builder: WorkflowBuilder, new: NewInvert) -> None:
    """Warn if a job with one table of gains takes a model for which those were rescaled."""
    field = field_of(builder, new)
    if field and new.gains and (scale := recorded_scale(field, new.gains)) != 1:
        text = (
            f"The gains of run {new.gains} give fluxes {scale:.3f} times those of run {field.id}: "
            "for its scale, solve against it with --mode amplitude --no-normalise."
        )
        builder.warnings.append(RunWarning("flux_scales_differ", text))


def field_of(builder: WorkflowBuilder, new: NewInvert) -> Run | None:
    """Return the run that a job takes its model from, if that has cleaned some of the same data."""
    id = new.continue_from or new.subtract
    if not id or builder.context.models.find(id):
        return None
    builder.stored_image(id)  # which refuses any other than a complete run of one image
    run = builder.context.runs.get(id)
    ours = {each.id for each in builder.observation.originals}
    has_some = any(each.id in ours for each in run.observation.originals)
    return run if has_some and run.step.kind == "restored" else None


def has_gains_of(field: Run, night: Run) -> bool:
    made = describe(field)
    return night.id in (field.id, made.gains, *made.nightly_gains.values())


def recorded_scale(field: Run, gains: str) -> float:
    return float(field.provenance.inputs.get(FLUX_SCALE + gains, 1))


def _measured_scale(builder: WorkflowBuilder, field: Run, night: Run) -> float | None:
    """Compare two runs' fluxes at the field's brightest sources. None is no clear difference.

    What a clean has left has that run's own beam and band. Its error is alike for all the sources,
    so it is allowed for beside their scatter.
    """
    runs = builder.context.runs
    ours, theirs = (runs.manifest(each, "model").image for each in (night, field))
    assert ours and theirs
    shared = _nearest_part(_band_of(ours), theirs)
    if not shared or ours.pointing.stokes != theirs.pointing.stokes:
        return None
    places, restored = _brightest_points(builder, field, theirs), runs.manifest(field).image
    if not (restored and (beam := restored.beam)):
        return None
    parts = np.array([_peaks_at(builder, each, places, shared, beam) for each in (night, field)])
    parts = parts[:, (parts.sum(axis=2) > 0).all(axis=0)]
    now, before = fluxes = parts.sum(axis=2)
    noise = _NOISE_OF_FLUX * math.hypot(*(e.step.statistics["noise"] for e in (night, field)))
    if not (found := agreement_of(now / before, noise / before)):
        return None
    uncleaned = np.average(parts[..., 1] / fluxes, axis=1, weights=before)
    doubt = _SIGMAS * found.error + _ERROR_OF_RESIDUAL * abs(uncleaned[0] - uncleaned[1])
    return found.ratio if abs(math.log(found.ratio)) > doubt else None


def _peaks_at(
    builder: WorkflowBuilder, run: Run, places: list[Direction], band: Span, beam: Beam
) -> Floats:
    """Return [place, 2]: the model's and the residual's parts of a run's restored peak near each.

    Only their sum is the same however deep its clean went. Runs are restored with one `beam`, and
    the peak is sought since a self-calibration may have moved it.
    """
    context, peaks = builder.context, np.zeros((len(places), 2))
    model, residual = (context.runs.manifest(run, each).image for each in ("model", "residual"))
    assert model and residual
    centre, hertz = model.pointing.direction, np.linspace(*band, 9)
    steps = beam.minor * np.mgrid[_SEARCH, _SEARCH].reshape(2, -1)
    for own, place in zip(peaks, places, strict=True):
        l, m, _ = direction_cosines(*place, centre).tolist()
        north, west = steps + np.array([[m], [-l]])
        parts = np.zeros((2, len(north)))
        for component, flux in components_near(builder, model, l, m, hertz):
            own_l, own_m, _ = direction_cosines(*component, centre)
            parts[0] += flux * beam_at(beam, north - own_m, west + own_l)
        rows, columns = pixels_about(image := residual.geometry, l, m)
        if (pixels := read_region(context.store, residual, rows, columns)).size:
            y, x = np.array([north, west]) / image.pixel + image.size / 2
            parts[1] = scipy.ndimage.map_coordinates(pixels, [y - rows.start, x - columns.start])
        own[:] = parts[:, parts.sum(axis=0).argmax()]
    return peaks


def _brightest_points(builder: WorkflowBuilder, run: Run, model: StoredImage) -> list[Direction]:
    """Only a compact source has the same flux in the models of nights whose baselines differ."""
    manifest, rows = builder.context.runs.manifest(run), np.empty(0, SOURCE)
    for ref in manifest.sources:
        stored = read(builder.context.store, ref), manifest.source_columns
        own = np.frombuffer(with_columns(*stored, len(SOURCE.descr)), SOURCE)
        are_points = own["peak"] > _COMPACT * np.fmax(own["flux"], own["fit_flux"])
        rows = np.concatenate([rows, own[are_points]])
        rows = rows[np.argsort(-rows["peak"], kind="stable")[:_SOURCES]]
    places = zip(*cosines_of(model.geometry, rows["y"], rows["x"]), strict=True)
    return [direction_at(l, m, model.pointing.direction) for l, m in places]


def _band_of(model: StoredImage) -> Span:
    middle, half = model.pointing.frequency, abs(model.pointing.bandwidth) / 2
    return middle - half, middle + half


def _reach_of(model: StoredImage) -> Span:
    """Return the frequencies at which the model of a run holds."""
    low, high = _band_of(model)
    beyond = _FITTED_REACH * (high - low) * (len(model.term_planes) > 1)
    return low - max(beyond, _ANY_REACH * low), high + max(beyond, _ANY_REACH * high)


def _nearest_part(band: Span, model: StoredImage) -> Span | None:
    """Return what a band shares with a model's, or else its nearer end if the model holds there."""
    (low, high), (first, last) = _reach_of(model), np.clip(_band_of(model), *band).tolist()
    return (first, last) if low <= first and last <= high else None
