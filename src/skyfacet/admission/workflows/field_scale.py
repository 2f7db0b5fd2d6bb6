"""Putting a night on the flux scale of a field's model. See journal/what-gains-state.md."""

import math
from functools import partial
from itertools import takewhile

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
_WIDER = 2.0  # times the first beam, for the second
_BIAS_OF_SHAPE = 3.0  # of a ratio of peaks, over its change from the first beam to the second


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

    Both are given one beam, which encloses their own and is smooth on either's pixels. That matches
    their longest baselines. A wider beam then shows what only the shortest of one have seen.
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
    return _common_factor(*map(np.array, zip(*measured, strict=True)))


def _common_factor(parts: Floats, noises: Floats) -> float | None:
    """Return the factor by which two runs' peaks differ, if that is beyond all its errors.

    A change of scale is the same under any beam. A ratio that changes with the beam comes from
    structure that the runs see differently, so such a source loses its vote. Errors that are alike
    for all the sources do not show in their scatter, and are allowed for beside it: what is left
    of that change, and the sidelobes and band that each run's residual keeps.

    Args:
        parts: [run, beam, source, 2], see `_peaks_at`.
        noises: [run, beam], of their sums.
    """
    parts = parts[:, :, (parts.sum(axis=3) > 0).all(axis=(0, 1))]
    now, before = fluxes = parts.sum(axis=3)
    noise, wide_noise = _NOISE_OF_FLUX * np.hypot(*noises)[:, None] / before
    ratios, wide_ratios = now / before
    changes = np.log(wide_ratios / ratios)
    unlike = np.maximum(np.abs(changes) - wide_noise / wide_ratios, 0)
    errors = np.hypot(noise, _BIAS_OF_SHAPE * unlike * ratios)
    if not (found := agreement_of(ratios, errors)):
        return None
    change = np.average(changes, weights=~found.changed / errors**2)
    uncleaned = np.average(parts[:, 0, :, 1] / fluxes[:, 0], axis=1, weights=before[0])
    alike = _BIAS_OF_SHAPE * abs(change) + _ERROR_OF_RESIDUAL * abs(uncleaned[0] - uncleaned[1])
    return found.ratio if abs(math.log(found.ratio)) > _SIGMAS * found.error + alike else None


def _beam_of(builder: WorkflowBuilder, run: Run) -> Beam:
    restored = builder.context.runs.manifest(run).image
    assert restored and restored.beam
    return restored.beam


def _peaks_at(
    builder: WorkflowBuilder, run: Run, places: list[Direction], band: Span, beam: Beam
) -> tuple[Floats, Floats]:
    """Measure a run's peak near each place, as if restored with `beam` and with a wider one.

    Only the sum of the model's and the residual's parts is the same however deep its clean went.
    The peak is sought since a self-calibration may have moved it. A run that has no baselines
    for the wider beam sees only points, so it has the same peaks under both.

    Returns:
        [beam, place, 2], those parts in Jy/beam, or zeros beyond the image; and [beam], the noise
        of their sum.
    """
    store, runs, own_beam = builder.context.store, builder.context.runs, _beam_of(builder, run)
    products = "model", "residual", run.step.inputs.get("psf") or "psf"
    model, residual, psf = (runs.manifest(run, each).image for each in products)
    assert model and residual and psf
    image, peaks = residual.geometry, np.zeros((2, len(places), 2))
    height_of = partial(smoothed_peak, partial(read_region, store, psf), psf.geometry, own_beam)
    wide = Beam(_WIDER * beam.major, _WIDER * beam.minor, beam.angle)
    beams = [(each, height_of(each)) for each in (beam, wide)]
    if not (beams := [*takewhile(lambda each: each[1] >= _LEAST_HEIGHT, beams)]):
        return peaks, np.full(2, math.inf)
    steps = beam.minor / image.pixel * np.mgrid[_SEARCH, _SEARCH].reshape(2, -1)
    reach = math.ceil(_REACH * beam.major / image.pixel)
    components = partial(mean_pixels, store, model, np.linspace(*band, 9))
    for own, place in zip(peaks.swapaxes(0, 1), places, strict=True):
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
        left = read_region(store, residual, rows, columns)
        at = steps + (middle - [rows.start, columns.start])[:, None]
        for index, (each, height) in enumerate(beams):
            cleaned = convolved_region(components, (rows, columns), each, image)
            planes = cleaned, smoothed(left, own_beam, each, image.pixel) / height
            parts = np.array([scipy.ndimage.map_coordinates(e, at, order=5) for e in planes])
            best = parts.sum(axis=0).argmax()
            own[index:], at = parts[:, best], at[:, [best]]
    gains = [smoothed_noise(own_beam, each) / min(height, 1) for each, height in beams]
    return peaks, run.step.statistics["noise"] * np.array([gains[0], gains[-1]])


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
