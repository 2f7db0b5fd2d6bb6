"""One step of Newton's method for the screens of a block of intervals, from their `sums`.

Each antenna is fitted with the others held still. Its coefficients have a Gaussian prior, with one
variance for each ring of modes. Those are learnt from all the antennas, by what the two halves of
their baselines agree on, and so go to nothing where the data show no screen.

Two things are left to others. The mean of a screen over the sky's power is the common gain's. What
all the antennas share in one interval is the sky's, so that a screen takes no source's changes.
"""

import math
from collections.abc import Iterable
from typing import NamedTuple, Self

import numpy as np

from skyfacet.science.calibration.gains.chain import Floats
from skyfacet.science.calibration.screens.misfit import Misfit
from skyfacet.science.calibration.screens.modes import IS_PHASE, MODES, RINGS

_VARIES = RINGS > 0
_KINDS, _GROUPS = np.unique(np.c_[IS_PHASE, RINGS][_VARIES], axis=0, return_inverse=True)
_LEAST_EIGENVALUE = 1e-4  # of the largest: the normal matrix is not known any better
_LEAST_VARIANCE = 1e-14
_MOST_VARIANCES = np.where(_KINDS[:, 0], 0.3, 3e-3) * _KINDS[:, 1] ** (-11 / 3)
"""For each ring: those of a Kolmogorov screen of 60 degrees, and of 10% in amplitude. A freer
screen would follow the errors of bright sources, by what cleaning has scattered around them."""
_ROUNDS = 40  # of learning the prior
_LONGEST_STEP = 0.6  # rms radians over the sky's power, since a step is linear
_SMOOTHINGS = np.geomspace(1e-6, 1, 13)  # a prior's weight, over the data's on their best mode
_CLEAR_SIGMAS = 6.0
_LEAST_SIGNAL = 4.0  # chi squared for each antenna and interval
_LEAST_RMS = math.radians(0.5)  # a model's own errors have passed for a fifth of this


class ScreenStatistics(NamedTuple):
    """Sums over the antennas and intervals that had data."""

    solutions: float = 0.0
    signal: float = 0.0  # the chi squared that their whole screens explain, without the noise's
    signal_variance: float = 0.0  # that that would have, if there were no screens
    unknowns: float = 0.0  # the coefficients that the data decide, and not the prior
    change: float = 0.0  # the chi squared of the step
    phase_squares: float = 0.0  # square radians, over the sky's power
    amplitude_squares: float = 0.0

    @classmethod
    def total(cls, parts: Iterable[Self]) -> Self:
        return cls(*map(math.fsum, zip(cls(), *parts, strict=True)))

    @property
    def shows_screens(self) -> bool:
        """Whether the data have screens that are both certain and worth their cost."""
        by_chance = _CLEAR_SIGMAS * math.sqrt(self.signal_variance)
        is_large = self.phase_squares + self.amplitude_squares > _LEAST_RMS**2 * self.solutions
        return is_large and self.signal > max(by_chance, _LEAST_SIGNAL * self.solutions)

    @property
    def figures(self) -> dict[str, float]:
        count = self.solutions or 1
        return {
            "screen_signal": self.signal / count,
            "screen_unknowns": self.unknowns / count,
            "screen_change": self.change / max(self.unknowns, count),
            "screen_phase_rms": math.degrees(math.sqrt(self.phase_squares / count)),
            "screen_amplitude_rms": math.sqrt(self.amplitude_squares / count),
        }


def refine_screens(
    sums: Floats, normal: Floats, old: Floats, share: float, misfit: Misfit
) -> tuple[Floats, ScreenStatistics]:
    """Improve the screens in one block of intervals.

    Args:
        sums: [interval, antenna, half, column], of the residuals that the old screens leave.
        normal: [column, column], as in `ScreenTerms`.
        old: [interval, antenna, mode], the old coefficients.
        share: How much of the change is made.
        misfit: Keeps them within what the taps can apply.

    Returns:
        The new coefficients, which are the old where an antenna lacks data, and their statistics.
    """
    used = sums[..., -1].min(axis=2) > 0
    if used.sum() < 2 or not normal[:-1, :-1].any():
        return old, ScreenStatistics()
    powers = sums[..., -1] * used[..., None]
    hessian, means = _beyond_the_mean(normal[:-1, :-1] / normal[-1, -1])
    gradients = sums[..., :-1] / np.where(used[..., None], powers, 1)[..., None]
    gradients = gradients[..., _VARIES] - gradients[..., ~_VARIES] @ means
    weights = powers.sum(axis=2)
    # For each half, the normal matrix times the coefficients that it asks for.
    asked = _about_antennas(gradients + (old[..., _VARIES] @ hessian)[:, :, None], weights)[used]
    powers, count = powers[used], int(used.sum())

    values, vectors = np.linalg.eigh(hessian)
    known = values > _LEAST_EIGENVALUE * values[-1]
    first, second = np.moveaxis(asked @ (vectors[:, known] / values[known] ** 0.5), 1, 0)
    joint = powers.prod(axis=1) / powers.sum(axis=1)  # the power of the halves' difference
    noise = max(np.mean(joint * ((first - second) ** 2).mean(axis=1)), 1e-300)
    signal = (4 * joint / noise) @ (first * second).sum(axis=1)

    precision = np.median(weights[used]) / noise
    agreed = (asked[:, 0].T * joint) @ asked[:, 1] / joint.sum()
    roots = np.sqrt(_learn_prior(hessian * precision, (agreed + agreed.T) / 2 * precision**2))
    values, vectors = np.linalg.eigh(roots[:, None] * hessian * roots)
    values, basis = values.clip(0), roots[:, None] * vectors
    whole = (asked * powers[..., None]).sum(axis=1) / powers.sum(axis=1, keepdims=True)
    divisors = values + noise / powers.sum(axis=1, keepdims=True)
    step = (whole @ basis / divisors) @ basis.T - old[used][:, _VARIES]

    squares = _squares(step, hessian)
    steps = np.zeros((*used.shape, 1, _VARIES.sum()))
    steps[used, 0] = step * (share / np.maximum(np.sqrt(squares) / _LONGEST_STEP, 1))[:, None]
    to_modes = np.zeros((_VARIES.sum(), MODES))  # which keeps the mean over the sky's power
    to_modes[:, _VARIES], to_modes[:, ~_VARIES] = np.eye(len(to_modes)), -means.T
    steps, smoothings = _about_antennas(steps, weights), _smoothings(hessian) @ to_modes
    for own, before, change in zip(used, old, steps[:, :, 0], strict=True):
        after = misfit.bounded(before[own] + change[own] @ to_modes, smoothings)
        change[own] = (after - before[own])[:, _VARIES]
    step, new = _about_antennas(steps, weights)[used, 0], old.copy()
    new[used] += step @ to_modes
    found = new[used][:, _VARIES]
    return new, ScreenStatistics(
        solutions=count,
        signal=float(signal),
        signal_variance=4.0 * count * float(known.sum()),
        unknowns=float((values / divisors).sum()),
        change=float(_squares(step, hessian) @ powers.sum(axis=1) / noise) / share**2,
        phase_squares=float(_squares(found * IS_PHASE[_VARIES], hessian).sum()),
        amplitude_squares=float(_squares(found * ~IS_PHASE[_VARIES], hessian).sum()),
    )


def _beyond_the_mean(normal: Floats) -> tuple[Floats, Floats]:
    """Take the two constant modes out of the others.

    Returns:
        The normal matrix of what is left, and each mode's means, as [constant mode, other mode].
    """
    across = normal[~_VARIES][:, _VARIES]
    means = np.linalg.solve(normal[~_VARIES][:, ~_VARIES], across)
    return normal[_VARIES][:, _VARIES] - across.T @ means, means


def _smoothings(hessian: Floats) -> Floats:
    """Return [strength, mode, varying mode] matrices that smooth a screen as firmer priors would.

    They first take what the sky cannot see, and at last everything.
    """
    roots = np.sqrt(_MOST_VARIANCES[_GROUPS])
    values, vectors = np.linalg.eigh(roots[:, None] * hessian * roots)
    values = values.clip(0)
    kept = values / (values + values[-1] * _SMOOTHINGS[:, None])
    out = np.zeros((len(kept) + 1, MODES, len(roots)))
    out[:-1, _VARIES] = (vectors / roots[:, None] * kept[:, None]) @ (vectors.T * roots)
    return out


def _about_antennas(values: Floats, weights: Floats) -> Floats:
    """Take each interval's weighted mean out of [interval, antenna, ...] values."""
    shares = weights / weights.sum(axis=1, keepdims=True).clip(1e-300)
    return values - np.einsum("ia,ia...->i...", shares, values)[:, None]


def _squares(coefficients: Floats, hessian: Floats) -> Floats:
    return ((coefficients @ hessian) * coefficients).sum(axis=1).clip(0)


def _learn_prior(precisions: Floats, moments: Floats) -> Floats:
    """Return the variance of each mode that makes the data likeliest, by MacKay's iteration.

    Args:
        precisions: [mode, mode], of a typical antenna's coefficients c.
        moments: [mode, mode], the mean outer product of `precisions` times the true c.
    """
    variances, unit = _MOST_VARIANCES / 10, np.eye(len(precisions))
    for _ in range(_ROUNDS):
        roots = np.sqrt(variances[_GROUPS])
        inverse = np.linalg.inv(unit + roots[:, None] * precisions * roots)
        posterior = roots[:, None] * inverse * roots
        squares = np.bincount(_GROUPS, ((posterior @ (moments + precisions)) * posterior).sum(1))
        decided = np.bincount(_GROUPS, 1 - inverse.diagonal()).clip(1e-12)
        variances = (squares / decided).clip(_LEAST_VARIANCE, _MOST_VARIANCES)
    return variances[_GROUPS]
