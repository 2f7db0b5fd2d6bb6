"""Flares that the errors of gain hid from the first survey, and that a cycle's residuals show.

Gains absorb the same share of a flare however faint it is: about 2 / N with N antennas.
See journal/line-science.md.
"""

from collections.abc import Callable, Sequence
from dataclasses import replace

import numpy as np
import scipy

from skyfacet.data.sky import ImageGeometry
from skyfacet.science.calibration import transients
from skyfacet.science.calibration.chain import Floats
from skyfacet.science.calibration.directions import Transient
from skyfacet.science.calibration.pursuit import FEWEST_SAMPLES, Pursuit
from skyfacet.science.calibration.samples import Samples

FEWEST_BINS = 8  # from which a light curve has a level and a scatter
CLEAR, LIT = 8.0, 3.0  # sigmas: of a flare's peak, and of the other bins that it has
_MOST_CELLS = 512  # along a snapshot's side
_MOST_FLARES = 3

Place = tuple[float, float]  # (l, m)
ModelFlux = Callable[[float, float], float]


def may_hold_a_flare(residuals: Samples, image: ImageGeometry) -> bool:
    """Return whether the image of some bin of time has a clear peak, which most do not have."""
    return bool(_peaked_bins(residuals, image, _time_edges(residuals)))


def find_flares(
    sky: Pursuit, model_flux: ModelFlux, sources: Sequence[Place], known: Sequence[Transient]
) -> list[Transient]:
    """Find and subtract the flares in a sample of residuals.

    `model_flux` gives the Jy that the subtracted model has about a place, and `sources` are its
    brightest, if they have been chosen yet. The times of `known` flares are not searched,
    since what is left of one would pass for another.
    """
    edges, found = _time_edges(sky.samples), []
    middles, peaked = (edges[:-1] + edges[1:]) / 2, _peaked_bins(sky.samples, sky.image, edges)
    spans = [each.edges for each in known if each.axis == "time"]
    new = [n for n in peaked if not any(span[0] < middles[n] < span[-1] for span in spans)]
    for number in new[:_MOST_FLARES]:
        if flare := _flare_in(sky, edges, number, model_flux, sources):
            transients.subtract(sky, flare)
            found.append(flare)
    return found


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
    terms, contrasts = samples["weight"] * samples["value"], np.zeros(len(edges) - 1)
    for number, own in scipy.ndimage.value_indices(bins, ignore_value=0).items():
        grid = np.zeros((side, side), complex)
        np.add.at(grid, tuple(cells[own].T), terms[own])
        pixels = scipy.fft.fft2(grid).real
        contrasts[number - 1] = pixels.max() / (pixels.std() or np.inf)
    count = np.count_nonzero(contrasts > CLEAR)
    return np.argsort(-contrasts)[: count * (2 * count < len(contrasts))].tolist()


def _flare_in(
    sky: Pursuit, edges: Floats, number: int, model_flux: ModelFlux, sources: Sequence[Place]
) -> Transient | None:
    """Measure a bin's highest peak at all times, and return the run in which it is a flare."""
    part = transients.part_of(sky, "time", tuple(edges[number : number + 2]))
    if not (part and (peaks := part.peaks(1, 0))):
        return None
    peak, *others = peaks
    if any(e.height > transients.AS_HIGH * peak.height for e in others):
        return None
    if not ((point := part.fit(peak.l, peak.m, peak.pixel)) and part.is_compact(point)):
        return None
    whole = transients.measured(sky, Transient(point.l, point.m, "time", tuple(edges.tolist()), ()))
    level = float(np.median(whole.fluxes))  # which is negative if the model has the flare's mean
    fluxes = np.array(whole.fluxes) - level
    sigma = 1.4826 * float(np.median(np.abs(fluxes)))
    steady = model_flux(point.l, point.m) + level
    steady *= _rise_by_gains(part, steady, {each: model_flux(*each) for each in sources})
    if fluxes[number] <= max(CLEAR * sigma, transients.ABOVE_STEADY * steady):
        return None
    runs = scipy.ndimage.label(fluxes > LIT * sigma)[0]
    [lit] = scipy.ndimage.find_objects(runs)[runs[number] - 1]
    own = whole.edges[lit.start : lit.stop + 1]
    return replace(whole, edges=own, fluxes=tuple(fluxes[lit].tolist()))


def _rise_by_gains(part: Pursuit, steady: float, fluxes: dict[Place, float]) -> float:
    """Return the share by which gains may have brightened a source of `steady` Jy in some bin.

    The other sources, with these `fluxes`, show it. But the brightest rules the gains, so it is no
    witness, and any rise of its own may be theirs.
    """
    ranked = sorted((flux, place) for place, flux in fluxes.items() if flux > 0)
    if len(ranked) < 2 or steady > transients.AS_HIGH * ranked[-1][0]:
        return 1.0
    rises = [np.average(part.seen_at(*at), weights=part.weights) / flux for flux, at in ranked[:-1]]
    return max(float(np.median(rises)), 0.0)
