"""Flares that the errors of gain hid from the first survey, and that a cycle's residuals show.

Gains absorb the same share of a flare however faint it is: about 2 / N with N antennas.
On the brightest source they take most of it, as an amplitude that they all share. So each bin of
time is fitted with a factor on the whole model too. Every sample here has been `averaged`.
See journal/line-science.md and journal/flaring-sources.md.
"""

import math
from collections.abc import Sequence
from copy import copy
from dataclasses import replace

import numpy as np
import scipy
from numpy.typing import NDArray

from skyfacet.data.sky import ImageGeometry
from skyfacet.science.calibration.gains.chain import Floats, Visibilities
from skyfacet.science.calibration.gains.directions import PointSource, Transient
from skyfacet.science.calibration.refinement.newton import MIN_SCALE
from skyfacet.science.calibration.samples import Samples, lengths_of, rough_images, taken
from skyfacet.science.calibration.sources.pursuit import FEWEST_SAMPLES, Pursuit
from skyfacet.science.calibration.sources.scattering import (
    FEWEST_SOURCES,
    MOST_MEASURED,
    losses_in_sample,
)
from skyfacet.science.transients import points as transients
from skyfacet.science.transients import ridges

FEWEST_BINS = 8  # from which a light curve has a level and a scatter
CLEAR, LIT = 8.0, 3.0  # sigmas: of a flare's peak, and of the other bins that it has
_KEPT = CLEAR - LIT  # sigmas, that a flare which was once clear must still have as a ridge
LOUD = 3.0  # times the usual size of a residual
_NEAR = 1.5  # turns on the rms baseline, which is about three beams
_LEFT_BEHIND = 0.25  # of a shifted source: its least fall, since the model has it smeared
_MOST_FLARES = 3
_LEAST_DISTINCT = 0.01  # of a point's power: a model that differs less from it is that very point


def may_hold_a_flare(residuals: Samples, image: ImageGeometry) -> bool:
    """Return whether the image of some bin of time has a clear peak, which most do not have."""
    return bool(_peaked_bins(residuals, image, _time_edges(residuals)))


def find_flares(sky: Pursuit, known: Sequence[Transient]) -> list[Transient]:
    """Find and subtract the flares in a sample of residuals.

    The times of `known` flares are not searched, since what is left of one would pass for another.
    """
    edges, found = _time_edges(sky.samples), list[Transient]()
    middles, peaked = (edges[:-1] + edges[1:]) / 2, _peaked_bins(sky.samples, sky.image, edges)
    spans = [each.edges for each in known if each.axis == "time"]
    new = [n for n in peaked if not any(span[0] < middles[n] < span[-1] for span in spans)]
    for number in new[:_MOST_FLARES]:
        is_taken = any(e.edges[0] < middles[number] < e.edges[-1] for e in found)
        if is_taken or not (flare := _flare_in(sky, edges, number)):
            continue
        if _is_drowned(sky, flare):
            continue
        is_ridge = ridges.are_parallel(ridges.at_peak(sky, flare))
        if is_ridge and not _is_true_ridge(sky, flare, edges):
            continue
        transients.subtract(sky, flare)
        found += filter(None, [_along_ridge(sky, flare, edges) if is_ridge else flare])
    return found


def measured_again(sky: Pursuit, flare: Transient) -> Transient | None:
    """Correct the place, fluxes and length of a flare that has been subtracted from a sample.

    It returns None for a ridge that has faded as the gains and the model improved.
    """
    if not len(edges := _time_edges(sky.samples)):
        return flare
    edges, is_ridge = np.union1d(edges, flare.edges), flare.ridge is not None
    if flare.has_host and ridges.are_parallel(ridges.at_peak(sky, flare)):
        transients.subtract(sky, flare, -1)
        is_ridge = _sigmas_of(sky, flare, edges) > _KEPT and _is_true_ridge(sky, flare, edges)
        transients.subtract(sky, flare)
    if is_ridge:
        return _along_ridge(sky, flare, edges)
    return flare if flare.has_host else _corrected(sky, transients.refit(sky, flare), edges)


def _is_drowned(sky: Pursuit, flare: Transient) -> bool:
    """Return whether a flare would leave most of its loud times, as a transmitter's peak does."""
    fluxes = transients.fluxes_of(flare, sky.samples["time"])
    own, sizes = fluxes > fluxes.max() / 2, sky.sizes()
    if not own.any():
        return False
    left = np.abs(sky.left - fluxes * sky.wave(flare.l, flare.m)) * np.sqrt(sky.samples["weight"])
    least = max(LOUD * np.median(sizes), np.mean(sizes[own]) / 2)
    return bool(np.mean(left[own]) > least)


def _is_true_ridge(sky: Pursuit, flare: Transient, edges: Floats) -> bool:
    """Return whether it is a flare, with most of the power by which its bins exceed the usual."""
    fluxes = transients.fluxes_of(flare, sky.samples["time"]).astype(np.complex64)
    sky, whole = copy(sky), fluxes * sky.wave(flare.l, flare.m)
    sky.left = whole + _beside_model(sky.samples, sky.left - whole, edges)
    own, powers, sums = (_products(sky.samples, e, e, edges) for e in (fluxes, sky.left, fluxes**0))
    excess = powers - sums * np.median(powers[sums > 0] / sums[sums > 0])
    return bool(2 * own.sum() > excess[own > 0].sum()) and ridges.must_be_a_flare(sky, flare)


def _along_ridge(sky: Pursuit, flare: Transient, edges: Floats) -> Transient | None:
    """Measure a subtracted flare where its ridge crosses those of the bins beside it, if any."""
    first, last = edges.searchsorted([flare.edges[0], flare.edges[-1]])
    near, before = slice(max(first - 1, 0), last + 1), sky.left.copy()

    def explained(place: Transient) -> float:
        fluxes, precisions = _light_curve(sky, place.l, place.m, edges)
        return float(precisions[near] @ (fluxes - np.median(fluxes))[near].clip(0) ** 2)

    transients.subtract(sky, flare, -1)
    if flare.ridge is None:  # cleaning has not yet been kept from any of it
        before = sky.left.copy()
    if part := transients.part_of(sky, "time", tuple(edges[near.start : near.stop + 1])):
        flare = max(ridges.places_along(part, flare), key=explained, default=flare)
    transients.subtract(sky, flare)
    found = _corrected(sky, flare, edges)
    transients.subtract(sky, flare, -1)
    if _sigmas_of(sky, found, edges) <= _KEPT:
        return None
    transients.subtract(sky, found)
    change = float(np.abs(before - sky.left).mean())
    return ridges.with_strip(sky, replace(found, ridge=change, has_host=False))


def _sigmas_of(sky: Pursuit, flare: Transient, edges: Floats) -> float:
    """Return how clear the peak of a flare is, in a sample that still has it."""
    own = slice(*edges.searchsorted([flare.edges[0], flare.edges[-1]]))
    return float(_rises(sky, flare.l, flare.m, edges)[1][own].max())


def _corrected(sky: Pursuit, flare: Transient, edges: Floats) -> Transient:
    """Add to a subtracted flare what is left of it, in its own bins and in any lit ones beside."""
    (left, sigmas), middles = _rises(sky, flare.l, flare.m, edges), (edges[:-1] + edges[1:]) / 2
    known = (flare.edges[0] < middles) & (middles < flare.edges[-1])
    fluxes = transients.fluxes_of(flare, middles) + left
    own_edges, own_fluxes = _lit_run(edges, fluxes, known | (sigmas > LIT), int(known.argmax()))
    return replace(flare, edges=own_edges, fluxes=own_fluxes)


def _time_edges(samples: Samples) -> Floats:
    distinct = np.unique(samples["time"])
    count = min(len(distinct), transients.MAX_BINS, len(samples) // FEWEST_SAMPLES)
    return transients.edges_of(distinct, count) if count >= FEWEST_BINS else np.zeros(0)


def _peaked_bins(samples: Samples, image: ImageGeometry, edges: Floats) -> list[int]:
    """List the bins whose images have a clear peak, the clearest first, unless most have one.

    Parallel baselines show a ridge, which rules its image's rms. So it is held against the other
    bins' peaks, which are themselves some `LIT` sigmas high.
    """
    if not len(edges):
        return []
    bins, values = (
        edges.searchsorted(samples["time"]) - 1,
        _beside_model(samples, samples["value"], edges),
    )
    heights, contrasts, parallel = np.zeros((3, len(edges) - 1))

    def measure(number: int, pixels: NDArray[np.float32], own: NDArray[np.intp]) -> None:
        heights[number] = peak = np.abs(pixels).max()
        contrasts[number] = peak / (np.sqrt(np.mean(pixels**2)) or np.inf)
        parallel[number] = ridges.are_parallel(taken(samples, own))

    rough_images(samples, values, image, bins, measure)
    contrasts *= 2 * np.count_nonzero(contrasts > CLEAR) < len(contrasts)
    if parallel.any():
        rises = heights - np.median(heights[heights > 0])
        contrasts = np.where(parallel, LIT + rises / _spread(rises[heights > 0]), contrasts)
    return np.argsort(-contrasts)[: np.count_nonzero(contrasts > CLEAR)].tolist()


def _spread(values: Floats) -> float:
    return 1.4826 * float(np.median(np.abs(values))) or np.inf


def _flare_in(sky: Pursuit, edges: Floats, number: int) -> Transient | None:
    """Measure what has risen in a bin at all times, and return the run in which it is a flare."""
    part = transients.part_of(sky, "time", tuple(edges[number : number + 2]))
    if not (part and (point := _risen_point(copy(part), edges[number : number + 2]))):
        return None
    if _has_only_moved(copy(part), point) or _is_scattered(part, point, edges):
        return None
    fluxes, sigmas = _rises(sky, point.l, point.m, edges)
    if sigmas[number] <= CLEAR or fluxes[number] < _scattered_light(sky, edges)[number]:
        return None
    return Transient(
        float(point.l), float(point.m), "time", *_lit_run(edges, fluxes, sigmas > LIT, number)
    )


def _rises(sky: Pursuit, l: float, m: float, edges: Floats) -> tuple[Floats, Floats]:
    """Return how far each bin is above the usual flux of a place, in Jy and in sigmas."""
    fluxes, precisions = _light_curve(sky, l, m, edges)
    if not (present := precisions > 0).any():
        return precisions, precisions
    fluxes[present] -= np.median(fluxes[present])  # negative if the model has a flare's mean
    rises = fluxes * np.sqrt(precisions)
    return fluxes, rises / _spread(rises[present])


def _lit_run(
    edges: Floats, fluxes: Floats, are_lit: NDArray[np.bool_], number: int
) -> tuple[tuple[float, ...], tuple[float, ...]]:
    """Return the edges and fluxes of the run of lit bins that has this one."""
    runs = scipy.ndimage.label(are_lit)[0]
    [lit] = scipy.ndimage.find_objects(runs)[runs[number] - 1]
    return tuple(edges[lit.start : lit.stop + 1].tolist()), tuple(fluxes[lit].tolist())


def _risen_point(part: Pursuit, edges: Floats) -> PointSource | None:
    """Return the point whose change best explains one bin, unless that is a fall.

    Gains that have followed the brightest source leave its change as the opposite one of the rest.
    """
    left = _beside_model(part.samples, part.left, edges)
    part.left = -left
    places = [PointSource(each.l, each.m, ()) for each in part.peaks(1, 0)[:1]]
    places = [part.fit(each.l, each.m, part.image.pixel) or each for each in places]
    for values in part.samples["run"]["model"], left:
        part.left = values
        places += filter(None, [_lone_point(part)])
    curves = (_light_curve(part, each.l, each.m, edges) for each in places)
    rises = [flux * precision**0.5 for [flux], [precision] in curves]
    return places[np.argmax(rises)] if max(rises, key=abs, default=0) > 0 else None


def _has_only_moved(part: Pursuit, point: PointSource) -> bool:
    """Return whether a rise leaves a fall beside it, as a source that has been shifted does.

    Errors of phase only move light. No factor on the model is fitted here, since that would hide
    the falls if all the sources have moved.
    """
    flux = float(np.average(part.seen_at(point.l, point.m), weights=part.weights))
    part.left = flux * part.wave(point.l, point.m) - part.left
    reach = _NEAR / math.sqrt(np.average(lengths_of(part.samples) ** 2, weights=part.weights))
    falls = part.peaks(1, CLEAR / 2)  # which noise hardly ever makes so near
    near = (e for e in falls if math.dist((e.l, e.m), (point.l, point.m)) < reach)
    return any(each.height > _LEFT_BEHIND * flux > 0 for each in near)


def _is_scattered(part: Pursuit, point: PointSource, edges: Floats) -> bool:
    """Return whether several sources have each lost over half as much light as a point has gained.

    A bad spell of the ionosphere throws their light far from them. One source may truly have
    faded, and gains may have dimmed all of them alike, so neither of those counts.
    """
    flux = float(np.average(part.seen_at(point.l, point.m), weights=part.weights))
    part.left = _beside_model(part.samples, flux * part.wave(point.l, point.m) - part.left, edges)
    return sum(2 * each.height > flux > 0 for each in part.peaks(1, 2 * LIT)) > 1


def _scattered_light(sky: Pursuit, edges: Floats) -> Floats:
    """Return the Jy that phases clearly take from the model in each bin, beyond the usual.

    A factor on the model would turn that into a rise of the source that is dimmed least.
    """
    model = copy(sky)
    model.left = sky.samples["run"]["model"]
    if len(peaks := model.peaks(1, CLEAR)[:MOST_MEASURED]) < FEWEST_SOURCES:
        return np.zeros(len(edges) - 1)
    losses = losses_in_sample(sky.samples, np.array([(each.l, each.m) for each in peaks]), edges)
    typical = np.median(np.nan_to_num(losses["share"]), axis=1).max(axis=1)
    excess = typical - np.median(typical)
    return np.asarray(excess * (excess > CLEAR * _spread(excess)) * sum(e.height for e in peaks))


def _lone_point(part: Pursuit) -> PointSource | None:
    """Fit the highest peak, if it is compact and has no rival."""
    if not (peaks := part.peaks(1, 0)):
        return None
    peak, *others = peaks
    if not ((point := part.fit(peak.l, peak.m, peak.pixel)) and part.is_compact(point)):
        return None
    if ridges.are_parallel(part.samples):  # the rest of its own ridge is none
        others = part.without_sidelobes(others, point)
    return None if any(e.height > transients.AS_HIGH * peak.height for e in others) else point


def _light_curve(sky: Pursuit, l: float, m: float, edges: Floats) -> tuple[Floats, Floats]:
    """Return the Jy that each bin has left at a place, beside any factor, and their weights."""
    samples, whole = sky.samples, sky.wave(l, m)
    wave, model = _beside_model(samples, whole, edges), samples["run"]["model"]
    precisions = _products(samples, wave, wave, edges)
    least = _LEAST_DISTINCT * _products(samples, whole, whole, edges) + 1e-300
    fluxes = _products(samples, sky.left, wave, edges) / np.maximum(precisions, least)
    common = _products(samples, sky.left, model, edges)
    common -= fluxes * _products(samples, whole, model, edges)
    scales = 1 + common / _products(samples, model, model, edges).clip(1e-300)
    return fluxes / scales.clip(MIN_SCALE), precisions


def _beside_model(samples: Samples, values: Visibilities, edges: Floats) -> Visibilities:
    """Return some values less the multiple of the model that fits them in each bin."""
    model = samples["run"]["model"]
    seen, power = (_products(samples, each, model, edges) for each in (values, model))
    shares = (seen / power.clip(1e-300)).astype(np.float32)
    return values - shares[edges[1:-1].searchsorted(samples["time"])] * model


def _products(samples: Samples, one: Visibilities, other: Visibilities, edges: Floats) -> Floats:
    bins = edges[1:-1].searchsorted(samples["time"])
    terms = samples["weight"] * (one * other.conj()).real
    return np.bincount(bins, terms, len(edges) - 1).astype(float)
