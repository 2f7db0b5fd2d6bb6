"""Telling a source from a transmitter, whose signal reaches every antenna with a phase of its own.

Such a signal has only one phase for each antenna, and not one for each baseline. So the image of
one dump of it has peaks of over ten times its rms, as if a point had flared. But a source's fringe
explains its samples about as well as free phases on the antennas do, and a transmitter's best peak
explains only a small part of that. See journal/sky-among-outliers.md.
"""

import math

import numpy as np
import scipy
from numpy.typing import NDArray

from skyfacet.science.calibration.gains.chain import Floats, Visibilities
from skyfacet.science.calibration.samples import Samples

_CLOSEST = 0.99  # a mean cosine: fitting a place to a few rows can bring them closer by itself
_ITERATIONS = 30
_AS_WELL = 0.9  # of what free phases explain: the data cannot tell such a fringe from a source
_FEWEST_DUMPS, _LASTING_SIGMAS = 4, 3.0  # of their mean, by their own scatter
_ALIKE = 0.7  # a mean cosine: gains that wander by 25 degrees change even steady phases so much
_LAGS = 4 ** np.arange(7)
LEAST_SHARE = 0.4  # likewise: one arm of a Y, or a grating lobe in passing, gives up to a third
_USUAL_COHERENCE = 0.7  # the mean cosine that errors of 35 degrees leave of a source's fringe
_FEWEST_TO_TELL = 8  # antennas: on fewer, a transmitter's best peak is as coherent as that


def evidence(cosines: Floats, counts: Floats) -> Floats:
    """Return minus the logarithm of the chance that random phases add up to so much.

    This is Chernoff's bound, n (k r - ln I0(k)), for `counts` n of independent phases whose
    `cosines` have the mean r. It holds for any k, and is highest near Banerjee's r (2-r^2)/(1-r^2).
    """
    means = cosines / counts
    r = means.clip(0, _CLOSEST)
    k = r * (2 - r**2) / (1 - r**2)
    return counts * (k * (means - 1) - np.log(scipy.special.i0e(k)))


def evidence_against_transmitter(
    samples: Samples, values: Visibilities, wave: Visibilities
) -> float:
    """Return minus the logarithm of the chance that a transmitter shows a fringe so well.

    Args:
        samples: Whose times, frequencies and antennas are used.
        values: [sample], of which only the phases count.
        wave: [sample], the fringe of a point.
    """
    phases = np.sign(values)
    turned = phases * wave.conj()
    ends = _ends_of(samples)
    links = scipy.sparse.coo_array((np.ones(len(ends)), ends.T), (ends.max() + 1,) * 2)
    snapshots = scipy.sparse.csgraph.connected_components(links, directed=False)[0]
    free = links.shape[0] - snapshots
    by_sky = float(turned.real.mean())
    by_antennas = max(_best_cosine(turned, ends), by_sky)
    beyond_chance = math.sqrt(max(by_antennas**2 - free / len(ends), 0))
    if by_sky <= LEAST_SHARE * beyond_chance * (not _is_in_all_dumps(samples, turned)):
        return 0.0
    if (share := by_sky / by_antennas) > _AS_WELL:
        return math.inf
    # The mean over n antennas' baselines is the square of the mean over the antennas, less 1 / n.
    in_all = evidence(np.array(free * math.sqrt(share)), np.array(free))
    in_all -= snapshots * math.log1p(share * free / snapshots)
    new = _new_share(samples, (phases / by_antennas).astype(np.complex64))
    least = min((len(np.unique(samples["antennas"])) - 1) / free, 1)
    return float(in_all) * (least + (1 - least) * new)


def coherence_of(samples: Samples, values: Visibilities, wave: Visibilities) -> float:
    """Return the share that a fringe explains of what free phases on the antennas would.

    For a point that is the coherence of the gains. The arguments are as above.
    """
    turned = np.sign(values) * wave.conj()
    by_sky = float(turned.real.mean())
    return by_sky / max(_best_cosine(turned, _ends_of(samples)), by_sky, 1e-30)


def is_coherent(samples: Samples, cosine: float, of_gains: float) -> bool:
    """Return whether errors of gain could leave a source's fringe only this mean cosine.

    Those are any usual errors, or ones with twice the variance of gains that have this coherence.
    """
    are_few = len(np.unique(samples["antennas"])) < _FEWEST_TO_TELL
    return are_few or bool(cosine > min(_USUAL_COHERENCE, of_gains**2))


def _ends_of(samples: Samples) -> NDArray[np.intp]:
    """Number the free phases at each sample's [sample, 2] antennas, by time and frequency."""
    cells = group_numbers(samples["time"], samples["frequency"])
    return group_numbers(cells.repeat(2), samples["antennas"].ravel()).reshape(-1, 2)


def group_numbers(*keys: np.ndarray) -> NDArray[np.intp]:
    """Number the distinct combinations of some keys."""
    numbers = np.unique(keys[-1], return_inverse=True)[1]
    for key in keys[-2::-1]:  # which is several times as fast as a stable sort by them all
        distinct, own = np.unique(key, return_inverse=True)
        numbers = np.unique(numbers * len(distinct) + own, return_inverse=True)[1]
    return numbers


def _best_cosine(phases: Visibilities, ends: NDArray[np.intp]) -> float:
    """Return the mean cosine of some phases about the best phases for their [sample, 2] `ends`."""
    matrix = scipy.sparse.csr_array((phases, ends.T), (ends.max() + 1,) * 2)
    matrix, fitted = matrix + matrix.conj().T, np.ones(matrix.shape[0], np.complex64)
    for _ in range(_ITERATIONS):
        fitted = np.sign(fitted + 2 * np.sign(matrix @ fitted))
    return float(np.vdot(fitted, matrix @ fitted).real / (2 * len(ends)))


def _is_in_all_dumps(samples: Samples, turned: Visibilities) -> bool:
    """Return whether many dumps show a fringe alike, as they do one of a line's many sources."""
    dumps = np.unique(samples["time"], return_inverse=True)[1]
    counts, sums = np.bincount(dumps), np.bincount(dumps, turned.real)
    scatter = np.linalg.norm(sums - counts * turned.real.mean())
    filled = round(counts.sum() ** 2 / (counts @ counts))  # noise adds strays to every dump
    return bool(filled >= _FEWEST_DUMPS and sums.sum() > _LASTING_SIGMAS * scatter)


def _new_share(samples: Samples, phases: Visibilities) -> float:
    """Return the share of a baseline's phases that tell something new, since they have changed.

    They follow each other along whichever of time and frequency has more values. Their size must
    make up for their noise.
    """
    axes = sorted((samples["time"], samples["frequency"]), key=lambda each: -len(np.unique(each)))
    order = np.lexsort((*axes, *samples["antennas"].T))
    phases, baselines, shares = phases[order], group_numbers(*samples["antennas"][order].T), []
    for lag in _LAGS:
        if (follows := baselines[lag:] == baselines[:-lag]).any():
            alike = (phases[lag:] * phases[:-lag].conj()).real[follows].mean()
            shares.append(float(1 - np.clip(alike / _ALIKE, 0, 1)) / lag)
    return max(shares, default=1.0)
