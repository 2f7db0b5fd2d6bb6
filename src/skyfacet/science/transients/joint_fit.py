"""A few sources and the gains of every bin of time, fitted to a sample together.

Each bin's gains are eliminated from its normal equations, so a source is measured by just the part
of it that no gains could imitate. See journal/flares-on-few-antennas.md.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.science.calibration.gains.chain import Floats, band_position
from skyfacet.science.calibration.samples import Samples, phasors
from skyfacet.science.calibration.sources.pursuit import Pursuit

_GAIN_SIZES = 0.1, 0.03, 0.5, 0.15
"""Those expected of a log amplitude, its slope over the band, a phase and its slope. They decide
only what the data leave open, such as the flux scale and the place of the whole sky."""

_LEAST_SIZE, _BANDPASS_SIZE = 1e-4, 0.03
_MOST_BANDS, _FOR_BAND = 64, 32  # of the bandpass, and the samples that an antenna needs for each
_LOUD = 3.5  # medians of a bin's residuals: a larger one is weighted down, as interference may be
_DAMPINGS = 1e-9, 1e-4, 1e-2, 1.0  # of a step, which are tried in turn
_SHAPE, _TERMS = 3, 3  # a source's first parameters, and those of a steady one's spectrum

Complex = NDArray[np.complex128]


class Source(NamedTuple):
    """A steady, round Gaussian with a spectrum, or a point that has a flux in each of some bins."""

    parameters: Floats  # l and m in pixels, its variance in pixels squared, and then Jy
    bins: range | None = None
    is_pinned: bool = False  # so that no fit moves it

    @classmethod
    def at(cls, place: Floats, bins: range | None = None, flux: Floats | float = 0.0) -> "Source":
        rest = np.zeros(len(bins)) + flux if bins else flux * np.eye(_TERMS)[0]
        return cls(np.r_[place, 0, rest], bins)

    @property
    def place(self) -> Floats:
        return self.parameters[:2]

    @property
    def fluxes(self) -> Floats:
        return self.parameters[_SHAPE:]


class _Bin:
    """The samples of one bin of time."""

    def __init__(self, sky: Pursuit, number: int, own: NDArray[np.intp]) -> None:
        samples, self.number, self.own, self._pixel = sky.samples[own], number, own, sky.image.pixel
        self.values, self._uvw = samples["value"].astype(complex), samples["uvw"].copy()
        self.roots = self._given_roots = np.sqrt(samples["weight"])
        antennas, pairs = np.unique(samples["antennas"], return_inverse=True)
        self._pairs, self._antennas = pairs.reshape(-1, 2).T, len(antennas)
        across = band_position(sky.band, samples["frequency"])
        self._powers = np.vander(across, _TERMS, True).T
        u, v = math.tau * self._pixel * self._uvw[:, :2].T
        self._slopes = np.array([1j * u, 1j * v, -(u * u + v * v) / 2])
        self.bandpass = np.zeros(len(own), complex)  # its logarithm, for each sample
        self.prior = np.repeat(_GAIN_SIZES, len(antennas)) ** -2.0

    def waves(self, places: Floats) -> Complex:
        """Return the [place, sample] visibilities of points of 1 Jy."""
        squares = ((cosines := places * self._pixel) ** 2).sum(axis=1, keepdims=True)
        directions = np.hstack([cosines, -squares / (1 + np.sqrt((1 - squares).clip(0)))])
        return phasors(directions @ self._uvw.T).astype(complex)

    def sky(self, sources: Sequence[Source], derive: bool = False) -> tuple[Complex, list[Complex]]:
        """Return the sources' visibilities, and perhaps their derivatives by each parameter."""
        model, slopes = np.zeros(len(self.values), complex), []
        shapes = np.reshape([each.parameters[:_SHAPE] for each in sources], (-1, _SHAPE))
        fading = np.exp((shapes[:, 2:] * self._slopes[2].real).clip(-50, 1))
        for each, wave in zip(sources, self.waves(shapes[:, :2]) * fading, strict=True):
            basis = np.equal(each.bins, self.number)[:, None] if each.bins else self._powers
            own = each.fluxes @ basis * wave
            model += own
            slopes += [self._slopes * own, basis * wave] if derive else []
            if derive and each.bins:
                slopes[-2][0 if each.is_pinned else 2 :] = 0
        return model, slopes

    def gains(self, terms: Floats) -> Complex:
        amplitudes, phases = terms.reshape(2, 2, -1)
        first, second = ((amplitudes + 1j * phases)[:, each] for each in self._pairs)
        return np.exp(self.bandpass + ((first + second.conj()) * self._powers[:2]).sum(axis=0))

    def reduced(
        self, model: Complex, terms: Floats, variance: float, changes: Complex
    ) -> tuple[Floats, Floats]:
        """Eliminate the gains from the products of some [change, sample] of the model.

        Returns:
            Those products, with the residuals as one more change, and the step of the gains' terms
            that imitates each, as [term, change].
        """
        gains = self.gains(terms)
        seen = gains * model
        turn = self.roots * np.exp(-1j * np.angle(seen))  # which parts amplitudes from phases
        rows = np.vstack([changes * (gains * turn), (self.values - seen) * turn])
        first, second = (np.eye(self._antennas)[:, each] for each in self._pairs)
        sizes, products, steps = self._powers[:2, None] * (self.roots * np.abs(seen)), 0, []
        halves = np.split(variance * self.prior, 2), np.split(terms, 2)
        for part, sign, prior, now in zip((rows.real, rows.imag), (1, -1), *halves, strict=True):
            part, design = part.copy(), (sizes * (first + sign * second)).reshape(len(now), -1)
            shared = design @ part.T
            shared[:, -1] -= prior * now
            steps.append(np.linalg.solve(design @ design.T + np.diag(prior), shared))
            products = products + part @ part.T - shared.T @ steps[-1]
        return np.asarray(products), np.vstack(steps)

    def weigh(self, residuals: Complex) -> None:
        sizes = np.abs(residuals) * self._given_roots
        self.roots = self._given_roots / (sizes / (_LOUD * np.median(sizes) or np.inf)).clip(1)


class _Bandpass:
    """Each antenna's steady log gain in some bins of channels, less its mean and its slope."""

    def __init__(self, samples: Samples) -> None:
        antennas, pairs = np.unique(samples["antennas"], return_inverse=True)
        distinct, channels = np.unique(samples["frequency"], return_inverse=True)
        count = min(len(distinct), _MOST_BANDS, len(samples) // (_FOR_BAND * len(antennas)) + 1)
        self._bands, self._pairs = channels * count // len(distinct), pairs.reshape(-1, 2).T
        self._terms = np.zeros((2, count, len(antennas)))
        self._smooth = np.linalg.qr(np.vander(np.arange(count), 2))[0]

    def refined(self, powers: Floats, pulls: Complex) -> Complex:
        """Take a step, by each sample's model times itself and its residual. Return their gains."""
        first, second = ((self._bands, each) for each in self._pairs)
        parts, identity = [], np.eye(self._terms.shape[2])
        shared = np.zeros((*self._terms.shape[1:], len(identity)))
        np.add.at(shared, (self._bands, *self._pairs), powers)
        shared += shared.transpose(0, 2, 1)
        own = identity * (shared.sum(axis=2, keepdims=True) + _BANDPASS_SIZE**-2)
        for terms, part, sign in zip(self._terms, (pulls.real, pulls.imag), (1, -1), strict=True):
            sums = -terms / _BANDPASS_SIZE**2
            np.add.at(sums, first, part)
            np.add.at(sums, second, sign * part)
            terms += np.linalg.solve(own + sign * shared, sums[..., None])[..., 0].clip(-0.3, 0.3)
            terms -= self._smooth @ (self._smooth.T @ terms)
            parts.append(terms[first] + sign * terms[second])
        return np.asarray(parts[0] + 1j * parts[1])


class JointFit:
    """Some sources and gains, and what they leave of a sample. No bin may be empty.

    Attributes:
        sky: Its `left` is kept as the corrected residuals.
        misfits: [bin], the mean square of the weighted residuals' parts.
        variance: Their median, which stands for the noise.
    """

    def __init__(self, sky: Pursuit, edges: Floats, sources: Sequence[Source] = ()) -> None:
        numbers = edges[1:-1].searchsorted(sky.samples["time"])
        self.sky, self.edges, self.sources = sky, edges, list(sources)
        self._bins = [_Bin(sky, n, np.flatnonzero(numbers == n)) for n in range(len(edges) - 1)]
        self._terms = [np.zeros(len(each.prior)) for each in self._bins]
        self._bandpass = _Bandpass(sky.samples)
        powers = sky.samples["weight"] * np.abs(sky.samples["value"]) ** 2
        self._rounding = 1e-9 * float(powers.mean()) + 1e-100
        self._measure()

    def products(self, places: Floats) -> Floats:
        """Return those of points of 1 Jy and then the residuals, in chi squared, for each bin."""
        bins = zip(self._bins, self._models, self._terms, strict=True)
        found = [
            e.reduced(model, terms, self.variance, e.waves(places)) for e, model, terms in bins
        ]
        return np.array([products for products, _ in found]) / self.variance

    def improve(self, steps: int, enough: float) -> None:
        """Take Gauss-Newton steps, until one removes less than a share of the misfit."""
        for _ in range(steps):
            gained = self._step()
            self._refine_bandpass()
            self._measure()
            if gained < enough:
                break

    def learn_gain_sizes(self) -> None:
        """Expect each kind of term to be as large as it has come out, in a fit that is complete.

        Phases that have no slopes then place the sky, since a shift would give them some.
        """
        sizes = np.sqrt(np.mean(np.hstack([e.reshape(4, -1) for e in self._terms]) ** 2, axis=1))
        for each in self._bins:
            each.prior = np.repeat(sizes.clip(_LEAST_SIZE), len(each.prior) // 4) ** -2.0

    def cost(self) -> float:
        """Return the chi squared, times the `variance`."""
        return self._cost(self.sources, self._terms)

    def errors(self) -> list[Source]:
        """Return the sigma of each parameter of each source."""
        normal, _, scales, _ = self._equations()
        inverse = np.linalg.inv(normal + _DAMPINGS[0] * np.eye(len(normal)))
        return self._as_sources(np.sqrt(self.variance * np.abs(inverse.diagonal())) / scales)

    def _step(self) -> float:
        normal, pulls, scales, imitations = self._equations()
        before = self._cost(self.sources, self._terms)
        now = np.concatenate([each.parameters for each in self.sources])
        for damping in _DAMPINGS:
            step = np.linalg.solve(normal + damping * np.eye(len(normal)), pulls) / scales
            changes = (each @ np.r_[-step, 1] for each in imitations)
            changes = (each / max(np.abs(each).max(), 1 + damping) for each in changes)
            sources, terms = self._as_sources(now + step), list(map(np.add, self._terms, changes))
            if (after := self._cost(sources, terms)) < before:
                self.sources, self._terms = sources, terms
                return 1 - after / before
        return 0.0

    def _refine_bandpass(self) -> None:
        """Take a step of its own for the bandpass, which hardly couples to the rest."""
        powers, pulls = np.zeros(len(self.sky.left)), np.zeros(len(self.sky.left), complex)
        for each, terms in zip(self._bins, self._terms, strict=True):
            seen = each.roots * each.gains(terms) * each.sky(self.sources)[0]
            powers[each.own] = np.abs(seen) ** 2 / self.variance
            pulls[each.own] = (each.roots * each.values - seen) * seen.conj() / self.variance
        logarithms = self._bandpass.refined(powers, pulls)
        for each in self._bins:
            each.bandpass = logarithms[each.own]

    def _equations(self) -> tuple[Floats, Floats, Floats, list[Floats]]:
        """Return the sources' scaled normal equations, those scales, and how the gains follow."""
        total, imitations = np.zeros((1, 1)), []
        for each, terms in zip(self._bins, self._terms, strict=True):
            model, slopes = each.sky(self.sources, derive=True)
            products, steps = each.reduced(model, terms, self.variance, np.vstack(slopes))
            total = total + products
            imitations.append(steps)
        scales = np.sqrt(np.abs(total.diagonal()[:-1])).clip(1e-100)
        return (
            total[:-1, :-1] / np.outer(scales, scales),
            total[-1, :-1] / scales,
            scales,
            imitations,
        )

    def _as_sources(self, flat: Floats) -> list[Source]:
        parts = np.split(flat, np.cumsum([len(each.parameters) for each in self.sources])[:-1])
        return [e._replace(parameters=part) for part, e in zip(parts, self.sources, strict=True)]

    def _cost(self, sources: Sequence[Source], terms: Sequence[Floats]) -> float:
        total = 0.0
        for each, own in zip(self._bins, terms, strict=True):
            left = each.roots * (each.values - each.gains(own) * each.sky(sources)[0])
            total += np.vdot(left, left).real + self.variance * each.prior @ own**2
        return total

    def _measure(self) -> None:
        self._models = [each.sky(self.sources)[0] for each in self._bins]
        self.misfits = np.zeros(len(self._bins))
        for each, model, terms in zip(self._bins, self._models, self._terms, strict=True):
            gains = each.gains(terms)
            each.weigh(left := each.values - gains * model)
            self.sky.left[each.own] = left / gains
            self.misfits[each.number] = np.mean(np.abs(each.roots * left) ** 2) / 2
        self.variance = max(float(np.median(self.misfits)), self._rounding)
