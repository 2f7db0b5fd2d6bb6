"""Which of a model's fainter sources vary, by a sample of the residuals.

Cleaning and the gains each take a part of such changes, unless the source is a direction and so
has a light curve. See journal/bugs/gains-flatten-a-variable-source.md.
"""

import numpy as np
import scipy
from numpy.typing import NDArray

from skyfacet.science.calibration.gains.chain import Floats, towards
from skyfacet.science.calibration.samples import Samples, phasors, taken
from skyfacet.science.calibration.sources.pursuit import FEWEST_SAMPLES
from skyfacet.science.calibration.sources.scattering import (
    MOST_MEASURED,
    losses_in_sample,
    typical_loss,
)
from skyfacet.science.transients.faint_flares import FEWEST_BINS
from skyfacet.science.transients.light_curves import MOST_FILLED
from skyfacet.science.transients.points import MAX_BINS, edges_of
from skyfacet.system.threads import side_by_side

_CLEAR = 10.0  # sigmas, of all a source's changes together
_LEAST_VARIANCE = 2.0  # beyond that of the noise, over which it is given
_RIDGE = 1e-3  # keeps the fit solvable where a bin cannot tell two places apart
_AT_ONCE = 2**12  # samples


def sampled_loss(residuals: Samples, places: Floats) -> float | None:
    """Return the `typical_loss` of the brightest of some places, with arguments as below."""
    edges = _time_edges(residuals, len(places))
    brightest = places[:MOST_MEASURED]
    if not len(edges):
        return None
    return typical_loss(losses_in_sample(residuals, brightest, edges), brightest)


def clear_changes(residuals: Samples, places: Floats, has_flare: bool) -> Floats:
    """Return the rms in Jy by which each place changes with time, or 0 if that is not clear.

    The places are fitted together, so that none has another's sidelobes. No change of flux shows
    in quadrature, but noise, interference and errors of phase do, so that gives each one's noise.
    A source that is only dimmed by its own phases has not changed: see `scattering`.

    Args:
        residuals: A sample that has been `averaged`.
        places: [place, (l, m)].
        has_flare: Whether the search for flares has seen one. Any brief rise is then left to it.
    """
    if len(edges := _time_edges(residuals, len(places))) <= FEWEST_BINS:
        return np.zeros(len(places))
    bins = scipy.ndimage.value_indices(edges.searchsorted(residuals["time"]))
    vectors = np.array([towards(*each) for each in places])
    fits = side_by_side(lambda own: _fluxes(taken(residuals, own[0]), vectors), bins.values())
    fluxes, weights = map(np.array, zip(*fits, strict=True))
    fluxes -= np.average(fluxes, axis=0, weights=weights)
    powers, noises = ((weights * each**2).sum(axis=0) for each in (fluxes.real, fluxes.imag))
    noises = np.maximum(noises, np.median(noises))
    is_clear = powers - noises > noises * max(_CLEAR**2 / (len(bins) - 1), _LEAST_VARIANCE)
    if has_flare:
        rises = fluxes.real - np.median(fluxes.real, axis=0)
        is_clear &= np.abs(rises).mean(axis=0) > MOST_FILLED * rises.max(axis=0)
    losses = np.nan_to_num(losses_in_sample(residuals, places[is_clear], edges)["share"][..., -1])
    is_clear[is_clear] = ~_are_dimmed(fluxes.real[:, is_clear], losses)
    return np.asarray(np.sqrt((powers - noises) * is_clear / weights.sum(axis=0)))


def _time_edges(residuals: Samples, places: int) -> Floats:
    distinct = np.unique(residuals["time"])
    count = min(len(distinct), MAX_BINS, len(residuals) // (FEWEST_SAMPLES + 2 * places))
    return edges_of(distinct, count) if count else np.zeros(0)


def _are_dimmed(fluxes: Floats, losses: Floats) -> NDArray[np.bool_]:
    """Return which [bin, place] curves have most of their changes from their phases' losses."""
    fluxes, losses = (each - each.mean(axis=0) for each in (fluxes, losses))
    falls = -(fluxes * losses).sum(axis=0).clip(max=0)
    return np.asarray(2 * falls**2 > (fluxes**2).sum(axis=0) * (losses**2).sum(axis=0))


def _fluxes(samples: Samples, vectors: Floats) -> tuple[np.ndarray, Floats]:
    """Fit points to one bin. Return their Jy, with the quadrature as imaginary, and weights."""
    normal, pulls = np.zeros((len(vectors),) * 2), np.zeros(len(vectors), complex)
    for first in range(0, len(samples), _AT_ONCE):
        some = samples[first : first + _AT_ONCE]
        waves = phasors(some["uvw"] @ vectors.T)
        weighted = waves.conj().T * some["weight"]
        normal += (weighted @ waves).real
        pulls += weighted @ some["value"]
    inverse = np.linalg.inv(normal + _RIDGE * np.diag(normal.diagonal()))
    return inverse @ pulls, 1 / inverse.diagonal()
