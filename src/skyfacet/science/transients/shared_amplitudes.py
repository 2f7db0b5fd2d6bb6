"""The amplitude that all the antennas share, which is the sky's unless the data show otherwise.

A source that brightens asks every antenna for the same change of gain. True gains show in every
part of the sky alike, so G takes no more than the steadiest part has. What a direction has beyond
that is its light curve. See journal/bugs/gains-flatten-a-variable-source.md.
"""

from collections.abc import Sequence
from itertools import compress

import numpy as np

from skyfacet.data.linear import lstsq
from skyfacet.science.calibration.gains.chain import FAST_TERMS, Floats
from skyfacet.science.calibration.refinement.newton import (
    SIGNIFICANT_SIGMAS,
    chi_squares,
    weighted_mean,
)
from skyfacet.science.calibration.solving.shrinkage import shrink, times

_LEAST_REST = 0.01  # of a direction's power, whose points leave some thousandths of it
_LEAST_SHOWN = 0.75  # by other parts, which show over 0.85 of a drift and up to 0.7 of a change
_USUALLY_KEPT = 1 - _LEAST_SHOWN  # by the model, of a change or of a drift
_LEAST_SEEN = 0.1  # of a curve's variance, in one antenna's intervals
_SHAPES = 3  # a parabola

Vote = tuple[Floats, Floats]
"""The log amplitudes that one part of the sky asks of G, and their precisions."""


def shared_change(amplitudes: Floats, precisions: Floats) -> Floats:
    """Return how the antennas' mean log amplitude changes with time, as [interval, 1, term].

    Args:
        amplitudes: [interval, antenna, term], logarithms.
        precisions: [interval, antenna, term, term].
    """
    means = weighted_mean(amplitudes, precisions, 1) - weighted_mean(amplitudes, precisions, (0, 1))
    return means * precisions[..., 0].any(axis=(1, 2), keepdims=True)


def light_curve(amplitudes: Floats, precisions: Floats) -> Floats:
    """Return as much of a direction's `shared_change` as is significant."""
    return shrink(shared_change(amplitudes, precisions), _pooled(precisions))


def without_changes_of_sky(
    amplitudes: Floats, precisions: Floats, parts: Sequence[Vote], seen: Floats
) -> Floats:
    """Return G's log amplitudes, without what they would take of a source's changes.

    Such a change is shared by the antennas, most by those that see little else. A true drift is
    shared too, but every part of the sky has it alike. So the clearest curve is the gains' if the
    other parts show it as well. Otherwise it is a source's, and G takes nothing that follows it.

    Args:
        amplitudes: [interval, antenna, term], the logarithms that fit the data best.
        precisions: [interval, antenna, term, term].
        parts: The same two for the rest of the sky alone, and then for each direction.
        seen: [antenna], the mean power of the model on each one's baselines, in Jy^2.
    """
    own = amplitudes - shared_change(amplitudes, precisions)
    if not (parts := _without_remnant(parts)):
        return own
    curves = np.array([shared_change(*each) for each in parts])
    pooled = np.array([_pooled(its) for _, its in parts])
    clearest = chi_squares(curves, pooled).sum(axis=(1, 2)).argmax()
    curve, others = curves[clearest], np.arange(len(parts)) != clearest
    theirs, its = _steadiest(curves[others], pooled[others])

    def dot(first: Floats, second: Floats) -> float:
        return float(np.sum(first * times(its, second)))

    size = dot(curve, curve)
    is_shown = dot(theirs, curve) > max(_LEAST_SHOWN * size, SIGNIFICANT_SIGMAS * size**0.5)
    chance = _variance(own - weighted_mean(own, precisions, 0), precisions) / len(seen)
    # Each part weights the antennas differently, so their own errors are taken out for a drift.
    drifts = np.array([shared_change(wanted - own, each) for wanted, each in parts])
    if is_shown or _variance(curve, pooled[clearest]) <= chance:
        return own + _steadiest(drifts, pooled)[0]
    drift = shrink(*_steadiest(drifts[others], pooled[others]))
    change = curve - shrink(theirs, its)
    # The first models keep some of that change, which the other parts then seem to share. But a
    # true drift follows it too, by chance. Each explains its expected share of what does.
    following = change * dot(change, drift) / (dot(change, change) or 1)
    lent = _USUALLY_KEPT**2 * dot(change, change)
    by_chance = dot(drift - following, drift - following) / len(drift)
    drift -= following * lent / (lent + by_chance or 1)
    return own - _following(own, precisions, change[:, 0, 0], seen) + drift


def level_of_block(parts: Sequence[Vote]) -> Floats:
    """Return the gains' own [term] mean log amplitude in one of many blocks of intervals.

    That is the median of what the parts clearly ask. Fewer than three are joined by 0, which is the
    mean of all blocks. Of two middle values it is the lesser. The `parts` are as above.
    """
    votes = []
    for own, its in _without_remnant(parts):
        mean = weighted_mean(own, its, (0, 1))
        sigmas = np.sqrt(chi_squares(mean, _pooled(its).sum(axis=0, keepdims=True)))
        votes.append(mean[0, 0] * (sigmas[0, 0] > SIGNIFICANT_SIGMAS))
    votes += [np.zeros(FAST_TERMS)] * (len(votes) < 3)
    low, high = np.sort(votes, axis=0)[[(len(votes) - 1) // 2, len(votes) // 2]]
    return np.clip(0, low, high)


def _steadiest(curves: Floats, precisions: Floats) -> tuple[Floats, Floats]:
    """Average the steadiest of some [part, interval, 1, term] curves with those that are like it.

    Returns:
        That mean, and its precision. Both are 0 if there is no curve.
    """
    if not len(curves):
        return curves.sum(axis=0), precisions.sum(axis=0)
    precisions = _alike_in_time(precisions)
    pairs, powers = list(zip(curves, precisions, strict=True)), precisions[..., 0, 0]
    sizes = np.array([_variance(*each) for each in pairs])  # with the noise, so no faint part wins
    best, noises = sizes.argmin(), np.count_nonzero(powers, axis=(1, 2)) / powers.sum(axis=(1, 2))
    misses = np.array([_variance(own - curves[best], its) for own, its in pairs])
    # The model keeps a little of a drift, and not as much in every part.
    misses -= FAST_TERMS * (noises + noises[best]) + _USUALLY_KEPT**2 * sizes[best]
    shares = noises / (noises + misses.clip(0))
    mean = np.average(curves, axis=0, weights=shares / noises)
    return mean, np.tensordot(shares, precisions, 1)


def _alike_in_time(precisions: Floats) -> Floats:
    """Give the parts' [part, interval, 1, term, term] precisions the same course in time.

    Each gets the size that its noise has over that course. A part that holds a flare and little
    else would otherwise be judged in that one interval, where it cannot but be steady.
    """
    powers = precisions[..., :1, :1]
    course = np.mean(powers / powers.sum(axis=1, keepdims=True), axis=0)
    ratios = np.divide(course, powers, out=np.zeros_like(powers), where=powers > 0)
    counts = np.count_nonzero(powers, axis=1, keepdims=True)
    return precisions * ratios * counts / ratios.sum(axis=1, keepdims=True)


def _following(amplitudes: Floats, precisions: Floats, curve: Floats, seen: Floats) -> Floats:
    """Return what follows an [interval] curve, by a smooth function of the power that is `seen`.

    The antennas' true errors do so a little by chance, and that much is left (James and Stein).
    """
    used, follows = seen > 0, np.zeros_like(amplitudes[0])
    weights = precisions[:, used, 0, 0].clip(1e-300)
    swings = curve[:, None] - curve @ weights / weights.sum(axis=0)
    slopes = np.einsum("ta,taf->af", weights * swings, amplitudes[:, used])
    # An antenna that was flagged for most of the change would otherwise have any slope.
    least = _LEAST_SEEN * weights.sum(axis=0) * curve.var()
    slopes /= np.maximum((weights * swings**2).sum(axis=0), least).clip(1e-300)[:, None]
    shapes = np.vander(np.log(seen[used] / np.median(seen[used])), _SHAPES)
    fit = shapes @ lstsq(shapes, slopes, rcond=1e-6)
    chance = _SHAPES * np.mean((slopes - fit) ** 2, axis=0)
    follows[used] = fit * (1 - chance / (fit**2).sum(axis=0).clip(1e-300)).clip(0)
    return curve[:, None, None] * follows


def _variance(values: Floats, precisions: Floats) -> float:
    """Return the mean square over the band of [interval, antenna, term] values."""
    return float(chi_squares(values, precisions).sum() / precisions[..., 0, 0].sum())


def _without_remnant(parts: Sequence[Vote]) -> list[Vote]:
    """Keep the parts with data, but not a rest so faint that it may be a remnant of a direction."""
    rest, *others = (its[..., 0, 0].sum() for _, its in parts)
    return list(compress(parts, [rest > _LEAST_REST * max(others), *others]))


def _pooled(precisions: Floats) -> Floats:
    """A shared amplitude shows at both ends of a baseline, which is in two antennas' sums."""
    return 2 * precisions.sum(axis=1, keepdims=True)
