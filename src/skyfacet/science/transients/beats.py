"""Telling a flare from a transmitter in one dump, by its beats with the steady sky.

Alone, a flare with wrong gains is exactly a transmitter: each has one phase for each antenna. But
a flare passes through the same gains as the steady sky, and a transmitter has its own. So the dump
is fitted with the steady sky and a Gaussian, first with one set of gains for both, and then with a
set for each. No error of the gains changes either misfit. See journal/sky-among-outliers.md.
"""

import math
from enum import Enum, auto

import numpy as np
import scipy
from numpy.typing import NDArray

from skyfacet.data import linear
from skyfacet.science.calibration.gains.chain import Floats, Visibilities
from skyfacet.science.calibration.samples import Samples, lengths_of
from skyfacet.science.calibration.sources.pursuit import Pursuit
from skyfacet.science.transients import closure
from skyfacet.science.transients.transmitters import group_numbers

_MOST_SAMPLES = 2**12
_LOUD = 3.5  # medians
_TURNS = 10  # in which each of two sets of gains is fitted beside the other
_OWN_GAINS = 0.2  # of the fainter signal's power, as 19 degrees give: flares had under 0.05
_UNEXPLAINED = 0.2  # of what the best gains leave of the steady sky alone
_BY_CHANCE = 0.01


class Origin(Enum):
    """What a loud signal is."""

    SKY = auto()
    TRANSMITTER = auto()
    EITHER = auto()  # a flare fits, but the steady sky is too faint to show its gains
    UNKNOWN = auto()  # no flare fits, or there are too few baselines to try


def origin_of(
    part: Pursuit, steady: Visibilities, peak: tuple[float, float]
) -> tuple[Origin, tuple[float, float]]:
    """Judge the loudest dump of some samples.

    Args:
        part: The samples, less the steady sky.
        steady: [sample], that sky in Jy.
        peak: The (l, m) at which their image has the signal.

    Returns:
        The verdict, and that peak unless the beats clearly put a flare elsewhere.
    """
    dump = _Dump(part, steady)
    if dump.spare <= 0:
        return Origin.UNKNOWN, peak
    flare, place = dump.best_flare(peak)
    shared = dump.gains(dump.data, dump.steady + flare)
    misfit, quiet = dump.power(dump.data - shared * (dump.steady + flare)), shared * dump.steady
    for _ in range(_TURNS):
        loud = dump.gains(dump.data - quiet, flare) * flare
        quiet = dump.gains(dump.data - loud, dump.steady) * dump.steady
    rest = dump.data - loud - quiet
    gained, by_chance = misfit - dump.power(rest), dump.gained_by_chance(rest)
    without = dump.power(dump.data - dump.gains(dump.data, dump.steady) * dump.steady)
    limit = _OWN_GAINS * min(dump.power(dump.steady), without)
    # Beside a fainter sky, the second set of gains can grow until it fits the noise.
    is_clear = by_chance < limit or by_chance < min(gained / 2, limit / _OWN_GAINS)
    if is_clear and gained > limit:
        return Origin.TRANSMITTER, peak
    if misfit >= _UNEXPLAINED * without:
        return Origin.UNKNOWN, peak
    return (Origin.SKY, place) if by_chance < limit else (Origin.EITHER, peak)


def are_usual_in_row(samples: Samples, sizes: Floats) -> NDArray[np.bool_]:
    """Return which samples are not far above their baseline's others, as interference may be."""
    rows = group_numbers(*samples["antennas"].T)
    medians = np.array(scipy.ndimage.median(sizes, rows, np.arange(rows.max() + 1)))
    return np.asarray(sizes <= _LOUD * medians[rows])


class _Dump:
    """The loudest dump of some samples. `spare` is the number of its rows beyond two for a gain."""

    def __init__(self, part: Pursuit, steady: Visibilities) -> None:
        dumps = np.unique(part.samples["time"], return_inverse=True)[1]
        own = np.flatnonzero(dumps == np.bincount(dumps, part.sizes()).argmax())
        own = own[are_usual_in_row(part.samples[own], part.sizes()[own])]
        own = own[:: math.ceil(len(own) / _MOST_SAMPLES)]
        samples = part.samples[own]
        samples["value"] = part.left[own]
        self.part = Pursuit(samples, part.image, part.band, part.invert)
        self.steady, self.data = steady[own], steady[own] + part.left[own].astype(complex)
        self._weights, self._ends = samples["weight"], closure.gains_of(samples)
        self._rows = group_numbers(*self._ends.T)
        self._antennas = int(self._ends.max()) + 1
        self.spare = int(self._rows.max()) + 1 - 2 * self._antennas

    def gains(self, data: Visibilities, model: Visibilities) -> Visibilities:
        return closure.best_gains(data, model, self._weights, self._ends)

    def power(self, values: Visibilities) -> float:
        return float(self._weights @ np.abs(values) ** 2)

    def gained_by_chance(self, rest: Visibilities) -> float:
        """Return the most power that a set of gains is likely to take from errors like these.

        A row's channels may share an error of the model, so they are added up first.
        """
        pulls = self._weights * rest * np.sign(self.steady).conj()
        powers = sum(np.bincount(self._rows, each) ** 2 for each in (pulls.real, pulls.imag))
        variance = np.sum(powers / np.bincount(self._rows, self._weights)) / self.spare
        ratio = scipy.special.fdtri(2 * self._antennas, 2 * self.spare, 1 - _BY_CHANCE)
        return float(ratio * self._antennas * variance)

    def best_flare(self, peak: tuple[float, float]) -> tuple[Visibilities, tuple[float, float]]:
        """Fit a Gaussian that shares the steady sky's gains, and say at which (l, m) it began."""
        part, roots, sizes = self.part, np.sqrt(self._weights), np.abs(self.part.left).clip(1e-30)
        u, v = part.samples["uvw"][:, :2].T / lengths_of(part.samples).max()
        terms, scales = np.column_stack([np.ones_like(u), u * u, u * v, v * v]), roots * sizes
        rough = np.exp(terms @ linear.lstsq(terms * scales[:, None], scales * np.log(sizes), 1e-3))

        def flare(place: Floats, step: Floats) -> Visibilities:
            """The `step` moves the place, and changes the four terms of the logarithm of size."""
            wave = part.wave(*place + step[:2] * part.image.pixel)
            return np.asarray(rough * np.exp(terms @ step[2:]) * wave)

        def left(step: Floats, place: Floats) -> Floats:
            model = self.steady + flare(place, step)
            rest = self.data - self.gains(self.data, model) * model
            return np.asarray(roots * rest / scales.mean()).view(float)

        def fit(place: Floats) -> tuple[float, Visibilities, Floats]:
            def slopes(step: Floats, _: Floats) -> Floats:
                return np.asarray(scipy.optimize.approx_fprime(step, left, 1e-3, place))

            found = scipy.optimize.least_squares(
                left, still, slopes, (-8, 8), ftol=0.01, max_nfev=10, args=(place,)
            )
            return found.cost, flare(place, found.x), place

        still, start = np.zeros(6), np.array(peak)
        pixels = closure.places_of_beats(part, self.data, flare(start, still))
        places = [each * part.image.pixel for each in pixels]
        places.sort(key=lambda each: float(np.sum(left(still, each) ** 2)))
        fits = [fit(each) for each in (start, *places[: closure.PLACES_FITTED])]
        cost, best, (l, m) = min(fits, key=lambda each: each[0])
        return best, (float(l), float(m)) if cost < closure.CLEARLY_BETTER * fits[0][0] else peak
