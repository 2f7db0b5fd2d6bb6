"""Placing a flare that outshines the sky, by what no gains can change.

For one point alone, any place is exactly a set of the antennas' phases, and errors can move a
snapshot's peak, or raise a sidelobe above it. Only its beats with the steady sky then tell where it
is. They are faint, so they show only once each antenna has the gain that fits best.
"""

from dataclasses import replace

import numpy as np
import scipy
from numpy.typing import NDArray

from skyfacet.science.calibration.gains.chain import Floats, Visibilities
from skyfacet.science.calibration.gains.directions import PointSource
from skyfacet.science.calibration.samples import Samples
from skyfacet.science.calibration.sources._native import gains_for
from skyfacet.science.calibration.sources.pursuit import Pursuit

_ITERATIONS = 40
_PLACES_TRIED = 32
PLACES_FITTED = 4
CLEARLY_BETTER = 0.5  # of the misfit at the first place
_NEARBY_SIGMAS = 4.0
_REWEIGHTINGS = 6
_INTERFERENCE = 8.0  # times the median misfit, which neither noise nor the beats reach
_FEW_GAINS = 32  # the errors of more average away in an image


def has_few_gains(samples: Samples) -> bool:
    """Return whether errors of phase may have moved the peak of these samples' image."""
    return bool(gains_of(samples).max() < _FEW_GAINS)


def placed_by_closure(
    part: Pursuit, data: Visibilities, point: PointSource, is_corrected: bool
) -> PointSource:
    """Return a flare at the place where it and the steady sky fit best, with any gains.

    Args:
        part: The samples of the flare's times, less the steady sky.
        data: [sample], their values with that sky, in Jy.
        point: The flare at the highest peak, where it stays unless another is clearly better.
        is_corrected: Whether the data have gains, which were solved with the flare at that peak.
            The steady sky is then known well enough for any significant move nearby.
    """
    steady, flux, pixel = data - part.left, part.flux_of(point), part.image.pixel
    ends, start = gains_of(part.samples), np.array([point.l, point.m]) / pixel
    flare = part.wave(point.l, point.m)
    is_clean = _is_free_of_interference(data, steady + flux * flare, part.samples["weight"], ends)
    weights = part.samples["weight"] * is_clean

    def misfit(place: np.ndarray) -> float:
        model = steady + flux * part.wave(*(place * pixel))
        return float(weights @ np.abs(data - best_gains(data, model, weights, ends) * model) ** 2)

    def fit(place: np.ndarray) -> scipy.optimize.OptimizeResult:
        options = {"initial_simplex": place + np.eye(3, 2), "xatol": 0.02, "fatol": np.inf}
        return scipy.optimize.minimize(misfit, place, method="Nelder-Mead", options=options)

    places = sorted(places_of_beats(part, data, flare, is_clean), key=misfit)
    best = min(map(fit, places[:PLACES_FITTED]), key=lambda each: each.fun, default=None)
    before = misfit(start)
    if best is None or best.fun >= CLEARLY_BETTER * before:
        best = fit(start) if is_corrected else None
    if best is None or 2 * len(data) * (before - best.fun) <= _NEARBY_SIGMAS**2 * best.fun:
        return point
    l, m = (best.x * pixel).tolist()
    return replace(point, l=l, m=m)


def places_of_beats(
    part: Pursuit, data: Visibilities, flare: Visibilities, used: NDArray[np.bool_] | bool = True
) -> list[Floats]:
    """List the places, in pixels, from which such a `flare` might beat as the `used` data do."""
    # To first order, what the gains leave is the steady sky over the flare.
    alone = best_gains(data, flare, part.samples["weight"] * used, gains_of(part.samples)) * flare
    beats = part.samples.copy()
    beats["value"] = ((data - alone) * alone.conj()).conj() * (data - part.left) * used
    peaks = Pursuit(beats, part.image, part.band, part.invert).peaks(1, 0)[:_PLACES_TRIED]
    return [np.array([each.l, each.m]) / part.image.pixel for each in peaks]


def _is_free_of_interference(
    data: Visibilities, model: Visibilities, weights: np.ndarray, ends: np.ndarray
) -> NDArray[np.bool_]:
    """Return which samples some gains can bring near a `model` with the flare at any place.

    A burst that is slight beside the flare is still far louder than its beats. Least squares
    would spread it over the other samples, so the gains are fitted again with less of its weight.
    """
    shares = np.ones(len(data))
    for _ in range(_REWEIGHTINGS):
        left = data - best_gains(data, model, weights * shares, ends) * model
        sizes = np.abs(left) * np.sqrt(weights)
        sizes /= np.median(sizes) or np.inf
        shares = 1 / (1 + (sizes / 2) ** 2)
    return np.asarray(sizes < _INTERFERENCE)


def gains_of(samples: Samples) -> np.ndarray:
    """Number the gains of each antenna at each time, and return every sample's two."""
    times, antennas = np.unique(samples["time"], return_inverse=True)[1], samples["antennas"]
    keys = antennas + times[:, None] * (antennas.max() + 1)
    return np.unique(keys, return_inverse=True)[1].reshape(-1, 2)


def best_gains(
    data: Visibilities, model: Visibilities, weights: np.ndarray, ends: np.ndarray
) -> np.ndarray:
    """Return each sample's g_p conj(g_q), by StEFCal. `ends` numbers its two gains."""
    cross, power = weights * data * model.conj(), weights * np.abs(model) ** 2
    start = np.sqrt(np.abs(cross).sum() / (power.sum() or 1))
    gains = gains_for(ends, cross, power, start, _ITERATIONS)
    return gains[ends[:, 0]] * gains[ends[:, 1]].conj()
