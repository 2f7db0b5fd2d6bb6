"""Placing a flare that outshines the sky, by what no gains can change.

For one point alone, any place is exactly a set of the antennas' phases, and errors can move a
snapshot's peak, or raise a sidelobe above it. Only its beats with the steady sky then tell where it
is. They are faint, so they show only once each antenna has the gain that fits best.
"""

from dataclasses import replace

import numpy as np
import scipy

from skyfacet.science.calibration.gains.chain import Floats, Visibilities
from skyfacet.science.calibration.gains.directions import PointSource
from skyfacet.science.calibration.samples import Samples
from skyfacet.science.calibration.sources.pursuit import Pursuit

_ITERATIONS = 40
_PLACES_TRIED = 32
PLACES_FITTED = 4
CLEARLY_BETTER = 0.5  # of the misfit at the first place
_NEARBY_SIGMAS = 4.0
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
    ends, weights = gains_of(part.samples), part.samples["weight"]

    def misfit(place: np.ndarray) -> float:
        model = steady + flux * part.wave(*(place * pixel))
        return float(weights @ np.abs(data - best_gains(data, model, weights, ends) * model) ** 2)

    def fit(place: np.ndarray) -> scipy.optimize.OptimizeResult:
        options = {"initial_simplex": place + np.eye(3, 2), "xatol": 0.02, "fatol": np.inf}
        return scipy.optimize.minimize(misfit, place, method="Nelder-Mead", options=options)

    places = sorted(places_of_beats(part, data, part.wave(point.l, point.m)), key=misfit)
    best = min(map(fit, places[:PLACES_FITTED]), key=lambda each: each.fun, default=None)
    start = np.array([point.l, point.m]) / pixel
    before = misfit(start)
    if best is None or best.fun >= CLEARLY_BETTER * before:
        best = fit(start) if is_corrected else None
    if best is None or 2 * len(data) * (before - best.fun) <= _NEARBY_SIGMAS**2 * best.fun:
        return point
    l, m = (best.x * pixel).tolist()
    return replace(point, l=l, m=m)


def places_of_beats(part: Pursuit, data: Visibilities, flare: Visibilities) -> list[Floats]:
    """List the places, in pixels, from which such a `flare` might beat as the `data` do."""
    # To first order, what the gains leave is the steady sky over the flare.
    alone = best_gains(data, flare, part.samples["weight"], gains_of(part.samples)) * flare
    beats = part.samples.copy()
    beats["value"] = ((data - alone) * alone.conj()).conj() * (data - part.left)
    peaks = Pursuit(beats, part.image, part.band, part.invert).peaks(1, 0)[:_PLACES_TRIED]
    return [np.array([each.l, each.m]) / part.image.pixel for each in peaks]


def gains_of(samples: Samples) -> np.ndarray:
    """Number the gains of each antenna at each time, and return every sample's two."""
    times, antennas = np.unique(samples["time"], return_inverse=True)[1], samples["antennas"]
    keys = antennas + times[:, None] * (antennas.max() + 1)
    return np.unique(keys, return_inverse=True)[1].reshape(-1, 2)


def best_gains(
    data: Visibilities, model: Visibilities, weights: np.ndarray, ends: np.ndarray
) -> np.ndarray:
    """Return each sample's g_p conj(g_q), by StEFCal. `ends` numbers its two gains."""
    own, other = ends.T.ravel(), ends[:, ::-1].T.ravel()
    cross, power = weights * data * model.conj(), np.tile(weights * np.abs(model) ** 2, 2)
    cross, gains = np.r_[cross, cross.conj()], np.ones(ends.max() + 1, complex)
    gains *= np.sqrt(np.abs(cross).sum() / (power.sum() or 1))
    for _ in range(_ITERATIONS):
        terms = cross * gains[other]
        tops = np.bincount(own, terms.real) + 1j * np.bincount(own, terms.imag)
        bottoms = np.bincount(own, power * np.abs(gains[other]) ** 2)
        gains = (gains + tops / bottoms.clip(1e-300)) / 2
    return gains[ends[:, 0]] * gains[ends[:, 1]].conj()
