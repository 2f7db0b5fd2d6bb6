"""Putting a night on the flux scale of a field's model. See journal/what-gains-state.md."""

import math
from functools import partial

import numpy as np
import scipy

from skyfacet.admission.workflows.builder import WorkflowBuilder
from skyfacet.admission.workflows.subtracted_sources import mean_pixels
from skyfacet.api.schemas import NewInvert, NewSolve
from skyfacet.data.directions import direction_at, direction_cosines
from skyfacet.data.sky import Beam, Direction, separation
from skyfacet.data.warnings import RunWarning
from skyfacet.errors import BadInputError
from skyfacet.reporting.description import describe
from skyfacet.science.calibration import Span
from skyfacet.science.calibration.refinement.flux_scale import agreement_of
from skyfacet.science.calibration.sources.patches import cosines_of
from skyfacet.science.common_beam import common_beam, smoothed, smoothed_noise, smoothed_peak
from skyfacet.science.deconvolution.restoring import convolved_region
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
_SMOOTH_PIXELS = 4.0  # across the narrowest beam under which a point between pixels keeps its peak
_MOST_PIXELS = 200.0  # across the widest, beyond which too little of the finer image is compact
_LEAST_HEIGHT = 0.1  # of a smoothed PSF: with less, a run has no baselines as short as the other's
_REACH = 3.0  # beams about a source, which are read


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

    Both are given one beam, which encloses their own and is smooth on either's pixels. What a clean
    has left keeps that run's sidelobes and band. Its error is alike for all the sources, so it is
    allowed for beside their scatter.
    """
    runs = builder.context.runs
    ours, theirs = (runs.manifest(each, "model").image for each in (night, field))
    assert ours and theirs
    shared = _nearest_part(_band_of(ours), theirs)
    if not shared or ours.pointing.stokes != theirs.pointing.stokes:
        return None
    own_beams = [_beam_of(builder, each) for each in (night, field)]
    pixels = ours.geometry.pixel, theirs.geometry.pixel
    smooth = Beam(_SMOOTH_PIXELS * max(pixels), _SMOOTH_PIXELS * max(pixels), 0)
    if (beam := common_beam([smooth, *own_beams])).major > _MOST_PIXELS * min(pixels):
        return None
    places = _apart(_brightest_points(builder, field, theirs), beam.major)
    measured = [_peaks_at(builder, each, places, shared, beam) for each in (night, field)]
    parts = np.array([peaks for peaks, _ in measured])
    parts = parts[:, (parts.sum(axis=2) > 0).all(axis=0)]
    now, before = fluxes = parts.sum(axis=2)
    noise = _NOISE_OF_FLUX * math.hypot(*(own for _, own in measured))
    if not (found := agreement_of(now / before, noise / before)):
        return None
    uncleaned = np.average(parts[..., 1] / fluxes, axis=1, weights=before)
    doubt = _SIGMAS * found.error + _ERROR_OF_RESIDUAL * abs(uncleaned[0] - uncleaned[1])
    return found.ratio if abs(math.log(found.ratio)) > doubt else None


def _beam_of(builder: WorkflowBuilder, run: Run) -> Beam:
    restored = builder.context.runs.manifest(run).image
    assert restored and restored.beam
    return restored.beam


def _peaks_at(
    builder: WorkflowBuilder, run: Run, places: list[Direction], band: Span, beam: Beam
) -> tuple[Floats, float]:
    """Measure a run's peak near each place, as if it were restored with a wider `beam`.

    Only the sum of the model's and the residual's parts is the same however deep its clean went.
    The peak is sought since a self-calibration may have moved it.

    Returns:
        [place, 2], those parts in Jy/beam, or zeros beyond the image; and the noise of their sum.
    """
    store, runs, own_beam = builder.context.store, builder.context.runs, _beam_of(builder, run)
    products = "model", "residual", run.step.inputs.get("psf") or "psf"
    model, residual, psf = (runs.manifest(run, each).image for each in products)
    assert model and residual and psf
    image, peaks = residual.geometry, np.zeros((len(places), 2))
    height = smoothed_peak(partial(read_region, store, psf), psf.geometry, own_beam, beam)
    if height < _LEAST_HEIGHT:
        return peaks, math.inf
    steps = beam.minor / image.pixel * np.mgrid[_SEARCH, _SEARCH].reshape(2, -1)
    reach = math.ceil(_REACH * beam.major / image.pixel)
    components = partial(mean_pixels, store, model, np.linspace(*band, 9))
    for own, place in zip(peaks, places, strict=True):
        l, m, _ = direction_cosines(*place, model.pointing.direction).tolist()
        middle = np.array([m, -l]) / image.pixel + image.size / 2
        if (
            np.abs(middle - (image.size - 1) / 2).max()
            > (image.size - beam.major / image.pixel) / 2
        ):
            continue
        rows, columns = (
            slice(max(round(e) - reach, 0), min(round(e) + reach + 1, image.size)) for e in middle
        )
        left = smoothed(read_region(store, residual, rows, columns), own_beam, beam, image.pixel)
        planes = convolved_region(components, (rows, columns), beam, image), left / height
        at = steps + (middle - [rows.start, columns.start])[:, None]
        parts = np.array([scipy.ndimage.map_coordinates(e, at, order=5) for e in planes])
        own[:] = parts[:, parts.sum(axis=0).argmax()]
    return peaks, run.step.statistics["noise"] * smoothed_noise(own_beam, beam) / min(height, 1)


def _apart(places: list[Direction], least: float) -> list[Direction]:
    """Drop each place within so many radians of an earlier one, since they share one peak."""
    kept = list[Direction]()
    for place in places:
        if all(separation(place, each) > least for each in kept):
            kept.append(place)
    return kept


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
