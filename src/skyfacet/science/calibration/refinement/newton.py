"""One antenna's step of Newton's method, and the weighted means of such steps."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.linear import pinv
from skyfacet.science.calibration.gains.chain import (
    FAST_TERMS,
    Floats,
)
from skyfacet.science.calibration.solving import antenna_sums as columns
from skyfacet.science.calibration.solving.overlaps import directions_in_matrix, overshoot
from skyfacet.science.calibration.solving.shrinkage import times
from skyfacet.science.calibration.solving.stacks import inverted

_FEW_ANTENNAS = 13
"""On so few, any two parts of the sky overlap by chance, and shorter steps only leave more of the
gains' errors to the model. See journal/bugs/small-arrays-take-short-steps.md."""

_RIDGE = 1e-5  # keeps a fit to one or two channels solvable
RELIABLE_VARIANCE = 0.04  # of a step across the band, below which its logarithm can be taken
_COHERENT_VARIANCE = 0.2  # of the phases' steps, in square radians: more would lower the amplitudes
MIN_AMPLITUDE_RATIO = 0.2  # in one step
_LARGEST_LINEAR_STEP = 2.0  # of a log amplitude
MIN_SCALE = 0.5  # of data over model: less may only mean that the phases are far out
_FAINTEST_DATA = 1e-4  # likewise, whatever the phases: below it the sums hold only rounding
_MIN_UNEXPLAINED = 0.1  # of the scatter: a baseline also holds the error of its other antenna
_UNUSUAL_MISFIT = 2.0  # times that of all intervals: the sky of this one is not the model's
SIGNIFICANT_SIGMAS = 3.0
Complex = NDArray[np.complex128]


class Step(NamedTuple):
    """The change that one part of the sky asks of its gains, in a block of intervals."""

    linear: Complex  # [interval, antenna, term], of the gain and not of its logarithm
    precisions: Floats  # [interval, antenna, term, term], of the real and of the imaginary parts
    noise: float  # the variance of a sum `cross`, over its `power`
    noises: Floats  # [interval], likewise, which is more in one with an unusual misfit
    explained: float
    scale: float  # of the data over the model, which has been divided out
    sensitivities: Floats  # [interval, antenna], power over each one's own noise, which may be more
    signals: Floats  # likewise, the chi squared of the data's mean along the model

    @property
    def of_model(self) -> Complex:
        """The linear step with the scale in it, as a share of the model."""
        return self.linear * self.scale + (self.scale - 1) * np.eye(FAST_TERMS)[0]


def steps_of_parts(
    sums: Floats, trusted: NDArray[np.bool_], inside: Sequence[bool]
) -> tuple[list[Step], Step]:
    """Return steps that the parts of the sky can all take at once, and that of the whole sky.

    Args:
        sums: [interval, antenna, column].
        trusted: [interval, antenna], whose old gains are unflagged.
        inside: For each direction, whether it is in the image.
    """
    *steps, whole = (newton_step(e, trusted) for e in np.moveaxis(columns.parts_of(sums), 2, 0))
    if not steps:
        return [whole], whole
    held = [0, *(1 + directions_in_matrix(inside)).tolist()]
    asked = np.stack([steps[part].of_model for part in held], axis=2)
    powers = columns.parts_of(sums)[..., columns.POWER.start]
    too_much = overshoot(asked, whole.of_model, columns.overlaps_of(sums), powers[..., held])
    too_much[(powers[..., -1] > 0).sum(axis=1) <= _FEW_ANTENNAS] = 0
    for part, step in enumerate(steps):
        if part in held:
            step.linear[...] -= too_much[:, :, held.index(part)] / step.scale
        elif inside[part - 1]:  # it is taken to overlap the others as much as they do on average
            overlap = powers[..., -1] / powers[..., :-1].sum(axis=2).clip(1e-100)
            step.linear[...] /= overlap.clip(1)[..., None]
        # A flagged antenna's error is so large that it leaks from part to part.
        step.linear[~trusted] = whole.linear[~trusted]
    return steps, whole


def newton_step(sums: Floats, trusted: NDArray[np.bool_]) -> Step:
    """Solve one part's normal equations, and judge the noise from the scatter of the baselines.

    So weights need only be relative, and sky that the model lacks counts as noise. A model that is
    too faint would make every step too long, so steps are relative to the data's own brightness.
    The misfit of the model's scale is no noise.

    An interval in which gains would leave far more misfit than in the rest, as one with a flare,
    is judged by its own noise. It then takes its gains from its neighbours.
    """
    cross = sums[..., columns.REAL] + 1j * sums[..., columns.IMAGINARY]
    power, (rows, others) = sums[..., columns.POWER.start], columns.PAIRS
    present, normal = power > 0, np.zeros((*power.shape, FAST_TERMS, FAST_TERMS))
    normal[..., rows, others] = normal[..., others, rows] = sums[..., columns.POWER]
    normal += np.diag([0, _RIDGE, _RIDGE]) * power[..., None, None]
    linear = np.zeros_like(cross)
    linear[present] = times(inverted(normal[present]), cross[present])

    used = present & trusted if (present & trusted).any() else present
    squares = sums[present, columns.POWER_SQUARES]
    shares = squares / power[present] ** 2  # 1 / the number of baselines
    excess = cross[used, 0].real.sum() / (power[used].sum() or 1)
    # Chance leaves about this share of the scale's misfit, which cannot be told from noise.
    chance = min(_MIN_UNEXPLAINED, 4 / ((1 / shares[used[present]]).sum() or 1))
    terms = np.zeros((6, *power.shape))
    terms[:, present] = (
        shares * np.abs(cross[present, 0]) ** 2,
        sums[present, columns.SCATTER],
        power[present] * (1 - shares),
        power[present],
        excess**2 * squares,
        excess**2 * squares * chance + 1e-14 * squares,  # an exact model leaves rounding
    )
    alone = _unexplained(terms)
    terms *= used
    explained = terms[0].sum()
    noise = float(_unexplained(terms.sum(axis=(1, 2))))
    own = _unexplained(terms.sum(axis=2))
    noises = np.where(np.isfinite(own) & (own > _UNUSUAL_MISFIT * noise), own, noise)
    # Without regard to phase, the data may show that the model is truly that much too bright.
    incoherent = terms[1].sum() / (squares[used[present]].sum() or 1) + 2 * excess + 1
    scale = max(1 + excess, MIN_SCALE * math.sqrt(np.clip(incoherent, _FAINTEST_DATA**2, 1)))
    linear[present] = (linear[present] + np.eye(FAST_TERMS)[0] * (1 - scale)) / scale
    precisions = normal * (scale**2 / noises)[:, None, None, None]
    sensitivities = power / np.maximum(np.where(np.isfinite(alone), alone, 0), noises[:, None])
    signals = np.abs(1 + cross[..., 0] / np.where(present, power, 1)) ** 2 * sensitivities
    return Step(
        linear, precisions, noise, noises, float(explained), float(scale), sensitivities, signals
    )


def _unexplained(terms: Floats) -> Floats:
    """Return the noise that gains would leave, which is infinite if they can fit anything."""
    explained, scatter, freedom, power, by_scale, least = terms
    least = np.maximum(_MIN_UNEXPLAINED * (scatter - by_scale), least)
    left = np.maximum(scatter - explained, least)
    judged = 2 * freedom > 1e-3 * power
    return np.divide(left, 2 * freedom, out=np.full_like(left, math.inf), where=judged)


def as_logarithm(step: Step, basis: Floats) -> Complex:
    """Turn large linear steps into changes of the logarithm, where the noise allows it."""
    change = step.linear.copy()
    large = (np.abs(change).sum(axis=-1) > 0.02) & (step.precisions[..., 0, 0] > 0)
    gram = basis @ basis.T / basis.shape[1]
    variances = (inverted(step.precisions[large]) * gram).sum(axis=(1, 2))
    ratios = 1 + change[large] @ basis
    phases = np.unwrap(np.angle(ratios))
    phases -= math.tau * np.rint(phases[:, basis.shape[1] // 2, None] / math.tau)
    exact = (np.log(np.abs(ratios).clip(MIN_AMPLITUDE_RATIO)) + 1j * phases) @ pinv(basis)
    change[large] += (exact - change[large]) / (1 + (variances / RELIABLE_VARIANCE) ** 2)[:, None]
    change[..., 0] += math.log(step.scale)
    return change


def no_more_than_asked(change: Complex) -> Complex:
    """Limit the changes of a faint direction's log amplitudes, as [interval, antenna, term].

    Its steps are too noisy for `as_logarithm`, and stay linear. If interference then makes one
    large, it must multiply the gain by 1 + step, and not by exp(step).
    """
    sizes = np.abs(change.real).sum(axis=-1, keepdims=True).clip(_LARGEST_LINEAR_STEP)
    return change.real * np.log1p(sizes).clip(_LARGEST_LINEAR_STEP) / sizes + 1j * change.imag


def for_all_antennas(change: Complex, precisions: Floats) -> Complex:
    """Correct steps that each held the other antennas still, for all being taken at once.

    A common error of amplitude is seen at both ends of a baseline, and a common phase at neither.
    """
    common, power = weighted_mean(change, precisions, 1), precisions[..., 0, 0]
    count = np.maximum((power > 0).sum(axis=1), 1)[:, None]
    phases = (change - common).imag * (1 - 1 / count)[..., None]
    excess = (chi_squares(phases, precisions) - FAST_TERMS * (power > 0)).sum(axis=1).clip(0)
    coherence = np.exp(-excess / power.sum(axis=1).clip(1e-300) / _COHERENT_VARIANCE)
    return (change - common / 2).real * coherence[:, None, None] + 1j * phases


def weighted_mean(values: NDArray, precisions: Floats, axis: int | tuple[int, ...]) -> NDArray:
    """Return the weighted mean of [interval, antenna, term] values, keeping their dimensions."""
    inverses = pinv(precisions.sum(axis, keepdims=True), hermitian=True)
    return times(inverses, times(precisions, values).sum(axis, keepdims=True))


def chi_squares(values: NDArray, precisions: Floats) -> Floats:
    return (values.conj() * times(precisions, values)).real.sum(axis=-1)
