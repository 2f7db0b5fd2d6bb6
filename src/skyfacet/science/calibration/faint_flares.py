"""Flares that the errors of gain hid from the first survey, and that a cycle's residuals show.

Gains absorb the same share of a flare however faint it is: about 2 / N with N antennas.
On the brightest source they take most of it, as an amplitude that they all share. So each bin of
time is fitted with a factor on the whole model too. Every sample here has been `averaged`.
See journal/line-science.md and journal/flaring-sources.md.
"""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np
import scipy
from numpy.typing import NDArray

from skyfacet.data.sky import ImageGeometry
from skyfacet.science.calibration import transients
from skyfacet.science.calibration.chain import Floats, Visibilities
from skyfacet.science.calibration.directions import PointSource, Transient
from skyfacet.science.calibration.pursuit import FEWEST_SAMPLES, Pursuit
from skyfacet.science.calibration.refinement.newton import MIN_SCALE
from skyfacet.science.calibration.samples import Samples

FEWEST_BINS = 8  # from which a light curve has a level and a scatter
CLEAR, LIT = 8.0, 3.0  # sigmas: of a flare's peak, and of the other bins that it has
_MOST_CELLS = 512  # along a snapshot's side
_MOST_FLARES = 3
_LEAST_DISTINCT = 0.01  # of a point's power: a model that differs less from it is that very point


def may_hold_a_flare(residuals: Samples, image: ImageGeometry) -> bool:
    """Return whether the image of some bin of time has a clear peak, which most do not have."""
    return bool(_peaked_bins(residuals, image, _time_edges(residuals)))


def find_flares(sky: Pursuit, known: Sequence[Transient]) -> list[Transient]:
    """Find and subtract the flares in a sample of residuals.

    The times of `known` flares are not searched, since what is left of one would pass for another.
    """
    edges, found = _time_edges(sky.samples), []
    middles, peaked = (edges[:-1] + edges[1:]) / 2, _peaked_bins(sky.samples, sky.image, edges)
    spans = [each.edges for each in known if each.axis == "time"]
    new = [n for n in peaked if not any(span[0] < middles[n] < span[-1] for span in spans)]
    for number in new[:_MOST_FLARES]:
        if flare := _flare_in(sky, edges, number):
            transients.subtract(sky, flare)
            found.append(flare)
    return found


def measured_again(sky: Pursuit, flare: Transient) -> Transient:
    """Correct the place, fluxes and length of a flare that has been subtracted from a sample."""
    if not len(edges := _time_edges(sky.samples)):
        return flare
    flare, edges = transients.refit(sky, flare), np.union1d(edges, flare.edges)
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

    Each sample goes to its nearest cell, and w is left out, which in a snapshot only moves a peak.
    """
    if not len(edges):
        return []
    side = min(2 * image.size, _MOST_CELLS)
    cells = np.rint(samples["uvw"][:, :2] * (2 * image.size * image.pixel)).astype(np.int64)
    bins = np.where(np.abs(cells).max(axis=1) < side // 2, edges.searchsorted(samples["time"]), 0)
    terms = samples["weight"] * _beside_model(samples, samples["value"], edges)
    contrasts = np.zeros(len(edges) - 1)
    for number, own in scipy.ndimage.value_indices(bins, ignore_value=0).items():
        grid = np.zeros((side, side), complex)
        np.add.at(grid, tuple(cells[own].T), terms[own])
        pixels = scipy.fft.fft2(grid).real
        contrasts[number - 1] = np.abs(pixels).max() / (pixels.std() or np.inf)
    count = np.count_nonzero(contrasts > CLEAR)
    return np.argsort(-contrasts)[: count * (2 * count < len(contrasts))].tolist()


def _flare_in(sky: Pursuit, edges: Floats, number: int) -> Transient | None:
    """Measure what has risen in a bin at all times, and return the run in which it is a flare."""
    part = transients.part_of(sky, "time", tuple(edges[number : number + 2]))
    if not (part and (point := _risen_point(part, edges[number : number + 2]))):
        return None
    fluxes, sigmas = _rises(sky, point.l, point.m, edges)
    if sigmas[number] <= CLEAR:
        return None
    return Transient(point.l, point.m, "time", *_lit_run(edges, fluxes, sigmas > LIT, number))


def _rises(sky: Pursuit, l: float, m: float, edges: Floats) -> tuple[Floats, Floats]:
    """Return how far each bin is above the usual flux of a place, in Jy and in sigmas."""
    fluxes, precisions = _light_curve(sky, l, m, edges)
    if not (present := precisions > 0).any():
        return precisions, precisions
    fluxes[present] -= np.median(fluxes[present])  # negative if the model has a flare's mean
    rises = fluxes * np.sqrt(precisions)
    return fluxes, rises / (1.4826 * np.median(np.abs(rises[present])) or np.inf)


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


def _lone_point(part: Pursuit) -> PointSource | None:
    """Fit the highest peak, if it is compact and has no rival."""
    if not (peaks := part.peaks(1, 0)):
        return None
    peak, *others = peaks
    if any(e.height > transients.AS_HIGH * peak.height for e in others):
        return None
    point = part.fit(peak.l, peak.m, peak.pixel)
    return point if point and part.is_compact(point) else None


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
