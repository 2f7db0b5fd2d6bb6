"""The phases that only move the sky, which the gains should leave to the model."""

import math

import numpy as np
from numpy.typing import ArrayLike, NDArray

from skyfacet.data.linear import lstsq
from skyfacet.science.calibration import Span
from skyfacet.science.calibration.gains.chain import (
    Floats,
)
from skyfacet.science.calibration.refinement.newton import weighted_mean
from skyfacet.science.calibration.refinement.turning import likeliest_shift
from skyfacet.science.calibration.solving import antenna_sums as columns
from skyfacet.science.calibration.solving.centring import (
    FARTHEST,
    MAX_SHIFT,
    MIN_EXPLAINED,
)
from skyfacet.science.calibration.solving.shrinkage import times

_SHIFT_CHI_SQUARED = 25.0
_TURNING_SIGMAS = 2.45  # which chance passes once in 20 times
_SHARPER = 2.0  # in sigmas: delays that a model had misled were up to 1.3 times as sharp as phases
_LINE_WIDTH = 0.1  # of an array's length
_HEAVIEST_INTERVAL = 3.0  # times the median one
DISPLACING_PHASE = 0.1  # rms radians: less moves the sky by less than delays can be trusted to show
_HARMLESS_SHIFT = MAX_SHIFT / 3  # a tenth of a beam's mean width, if its axes are as 9 to 1
_UNWRAPPED_PHASE = 0.7  # rms radians, of which half a turn is 4.5 times


def antenna_places(sums: Floats) -> Floats:
    """Return the antennas' places in metres, as [(u, v), interval, antenna]."""
    return np.moveaxis(sums[..., columns.PLACE] / sums[..., columns.PLACED, None].clip(1), -1, 0)


def shift_patterns(sums: Floats, band: Span) -> Floats:
    """Return the phases, [(l, m), interval, antenna, term], that would move the sky."""
    low, high = band
    return antenna_places(sums)[..., None] * [1, (high - low) / (high + low), 0]


def phases_of_offset(offset: ArrayLike, precisions: Floats, patterns: Floats) -> Floats:
    """Return the phases of a shift of so many radians for each unit of the two patterns."""
    phases = np.tensordot(np.asarray(offset), patterns, 1)
    return phases - weighted_mean(phases, precisions, 1)


def fitted_patterns(values: Floats, precisions: Floats, patterns: Floats) -> Floats:
    """Return the mixture of some patterns that fits the values best."""
    offset = fitted_offset(offset_equations(values, precisions, patterns))
    return phases_of_offset(offset, precisions, patterns)


def offset_equations(values: Floats, precisions: Floats, patterns: Floats) -> Floats:
    """Return that fit's normal equations, as [pattern, pattern + 1]. They add across blocks."""
    patterns = np.array([each - weighted_mean(each, precisions, 1) for each in patterns])
    pulls = times(precisions, patterns).reshape(len(patterns), -1)
    return np.c_[pulls @ patterns.reshape(pulls.shape).T, pulls @ values.ravel()]


def fitted_offset(equations: Floats) -> Floats:
    """Solve `offset_equations`, for the radians of phase in each unit of each pattern."""
    return lstsq(equations[:, :-1], equations[:, -1], rcond=1e-6)


def hidden_shift(phases: Floats, precisions: Floats, patterns: Floats) -> Floats:
    """Return the part of the phases that only follows a model which is out of place.

    It shows as delays in proportion to the antennas' places. It is believed only if it explains
    most of the delays, since real clocks would otherwise move the sky. No interval may rule the
    fit, since the delays of one with a flare show only that the flare is out of place.
    """
    weights = precisions[..., 1, 1].sum(axis=1)
    most = _HEAVIEST_INTERVAL * np.median(weights[weights > 0]) if weights.any() else 1
    precisions = precisions * (most / weights.clip(most))[:, None, None, None]
    patterns = np.array([each - weighted_mean(each, precisions, 1) for each in patterns])
    roots = np.sqrt(precisions[..., 1, 1]).ravel()
    design, delays = patterns[..., 1].reshape(2, -1) * roots, phases[..., 1].ravel() * roots
    shift = lstsq(design.T, delays, rcond=1e-6)
    explained = np.sum((shift @ design) ** 2)
    excess = max(delays @ delays - np.count_nonzero(roots), explained)  # beyond their noise
    is_real = explained > max(MIN_EXPLAINED * excess, _SHIFT_CHI_SQUARED)
    hidden = np.tensordot(shift * is_real, patterns, 1)
    return hidden * (np.std(hidden[..., 0]) < FARTHEST)


def turning_shift(
    phases: Floats,
    precisions: Floats,
    patterns: Floats,
    centred: bool = False,
    first_model: bool = False,
) -> Floats:
    """Return the part of the phases that turns with the Earth, by `turning_offset`."""
    offset = turning_offset(phases, precisions, patterns, centred, first_model)
    return phases_of_offset(offset, precisions, patterns)


def turning_offset(
    phases: Floats,
    precisions: Floats,
    patterns: Floats,
    centred: bool = False,
    first_model: bool = False,
) -> Floats:
    """Return how much of each pattern the phases' turning shows, or zeros if it is in doubt.

    It only follows a model which steady errors have displaced. A shift that is large by the plain
    fit too is left for `safeguards` to see, since the gains are then of another source.

    Args:
        phases: [interval, antenna, term], in radians, of the whole track.
        precisions: [interval, antenna, term, term], which are 0 where a gain is not used.
        patterns: See `shift_patterns`.
        centred: Whether an earlier solve has moved the sky. Its place is then only a rougher
            estimate, so a shift that matters need not be significant, but only the likelier.
        first_model: Whether the phases were solved against the first round's model. What that
            lacks tilts them, and along a line of antennas no later solve can undo such a tilt.
    """
    if first_model and _lie_in_a_line(patterns[..., 0] * (precisions[..., 0, 0] > 0)):
        return np.zeros(2)
    offset, sigmas = _fit_of_turning(phases, precisions, patterns)
    shift = phases_of_offset(offset, precisions, patterns)
    plain, used = fitted_patterns(phases, precisions, patterns), precisions[..., 0, 0] > 0
    size, plain_size = (math.sqrt(2 * mean_square(each, used)) for each in (shift, plain))
    is_near = min(size, plain_size) < MAX_SHIFT and size < FARTHEST
    if centred and size > _HARMLESS_SHIFT and sigmas <= _TURNING_SIGMAS:
        here, there = (_sigmas_of_delays(e, precisions, patterns) for e in (phases, phases - shift))
        return offset * (is_near and math.hypot(sigmas, here) > there)
    is_near |= centred and size < FARTHEST  # the earlier move may itself have made it large
    return offset * (is_near and sigmas > _TURNING_SIGMAS)


def turning_refutes(hidden: Floats, phases: Floats, precisions: Floats, patterns: Floats) -> bool:
    """Return whether the phases' turning rules out the `hidden_shift` that their delays show.

    Delays are wrong where the model's spectra can absorb them, as with few antennas in a line.
    Phases are wrong by chance, so they do not overrule delays that place the sky far more sharply.
    """
    offset, sigmas = _fit_of_turning(phases - hidden, precisions, patterns)
    left = phases - hidden - phases_of_offset(offset, precisions, patterns)
    return sigmas > max(_TURNING_SIGMAS, _sigmas_of_delays(left, precisions, patterns) / _SHARPER)


def _lie_in_a_line(places: Floats) -> bool:
    """Return whether [(u, v), interval, antenna] places, about their middle, do so at each time."""
    narrow, wide = np.linalg.eigvalsh(np.einsum("ita,jta->tij", places, places)).sum(axis=0)
    return bool(narrow < _LINE_WIDTH**2 * wide)


def _sigmas_of_delays(phases: Floats, precisions: Floats, patterns: Floats) -> float:
    """Return how many sigmas the shift that the delays show is from none."""
    return likeliest_shift(phases[..., 1], precisions[..., 1, 1], patterns[..., 1])[1]


def _fit_of_turning(phases: Floats, precisions: Floats, patterns: Floats) -> tuple[Floats, float]:
    """Return the `likeliest_shift` of some phases, or none if they vary too much to unwrap."""
    own = precisions[..., 0, 0]
    used = own > 0
    phasors = np.exp(1j * np.where(used, phases[..., 0], 0))
    weights = own / (1 + own * mean_square(phases, used))  # the errors add to the noise
    steady = np.angle((weights * phasors).sum(axis=0))
    varying = np.angle(phasors * np.exp(-1j * steady))
    if not (weights * varying**2).sum() < _UNWRAPPED_PHASE**2 * weights.sum():
        return np.zeros(2), 0.0
    patterns = np.array([each - weighted_mean(each, precisions, 1) for each in patterns])
    return likeliest_shift(steady + varying, weights, patterns[..., 0])


def pulled_shift(
    phases: Floats, precisions: Floats, patterns: Floats, used: NDArray[np.bool_]
) -> Floats:
    """Return the part of the phases that moves the sky, if an incomplete model has pulled them so.

    Later models would follow it. A large shift is left for `safeguards` to see, since the gains are
    then of another source. So is a harmless one among large errors, which make such by chance.
    """
    shift = fitted_patterns(phases, precisions, patterns) * used[..., None]
    size, errors = math.sqrt(2 * mean_square(shift, used)), math.sqrt(mean_square(phases, used))
    least = _HARMLESS_SHIFT * (errors > DISPLACING_PHASE)
    return shift * (least < size < MAX_SHIFT and errors < _UNWRAPPED_PHASE)


def mean_square(phases: Floats, used: NDArray[np.bool_]) -> float:
    """Return that of [interval, antenna, term] phases in the middle of the band."""
    return float((phases[used, 0] ** 2).sum() / (used.sum() or 1))


def delay_products(phases: Floats, precisions: Floats, patterns: Floats) -> Floats:
    """Return the sums for fitting a shift of the sky to the delays alone.

    They are the weighted products of four columns: the delays of a shift in l, those of one in m,
    those that were found, and the delay that goes with a radian of a shift's phase.
    """
    patterns = np.array([each - weighted_mean(each, precisions, 1) for each in patterns])
    per_radian = np.abs(patterns[..., 1]).sum() / (np.abs(patterns[..., 0]).sum() or 1)
    shared = precisions[..., 0, 1] ** 2 / precisions[..., 0, 0].clip(1e-300)  # with the phase
    weights = (precisions[..., 1, 1] - shared).clip(0).ravel()
    delays = np.reshape([*patterns[..., 1], phases[..., 1]], (3, -1))
    values = np.vstack([delays, np.full(weights.shape, per_radian)])
    return (values * weights) @ values.T
