"""The change of the gains that all directions share, from what each part of the sky asks for."""

import math
from itertools import compress

import numpy as np

from skyfacet.science.calibration.gains.chain import (
    Floats,
)
from skyfacet.science.calibration.refinement.newton import (
    SIGNIFICANT_SIGMAS,
    Complex,
    weighted_mean,
)
from skyfacet.science.calibration.solving.shrinkage import times
from skyfacet.science.calibration.solving.stacks import inverted

_MIN_REST = 0.02  # of a direction's precision: a fainter rest of the sky may be mostly artefacts
_REMNANT = 3e-4  # likewise: what the points of a direction leave of its source
_BandMean = tuple[Floats, Floats]  # over the band, and its precision, as [interval, antenna]


def change_of_steady(
    asked: list[Complex],
    precisions: list[Floats],
    inside: list[bool],
    varying: list[bool],
    groups: list[list[int]],
) -> Complex:
    """Find the change of G from the parts of the sky that are not `varying`: see `_common_change`.

    If the whole image varies then the gains may be the cause, and every part counts. Each of the
    `groups` of directions that share their gains is one part, and one in no group is of the rest.
    """
    grouped, parts = [[1 + each for each in group] for group in groups], []
    rest = [part for part in range(len(asked)) if not any(part in each for each in grouped)]
    for group in rest, *grouped:
        own = np.array([asked[each] for each in group])
        its = np.array([precisions[each] for each in group])
        joint = weighted_mean(own, its, 0) if len(group) > 1 else own
        parts.append((joint[0], its.sum(axis=0), [True, *inside][group[0]]))
    varying = [varying[0], *(varying[1 + first] for first, *_ in groups)]
    steady = [each for each, varies in zip(parts, varying, strict=True) if not varies]
    if any(in_image for _, _, in_image in steady):  # the first of those stands for the rest
        parts = sorted(steady, key=lambda each: not each[2]) if varying[0] else steady
    asked, precisions, (_, *inside) = map(list, zip(*parts, strict=True))
    amplitudes = _common_change([each.real for each in asked], precisions, inside, (0, 1))
    return amplitudes + 1j * _common_change([each.imag for each in asked], precisions, inside, 1)


def _common_change(
    asked: list[Floats], precisions: list[Floats], inside: list[bool], free: int | tuple[int, ...]
) -> Floats:
    """Find the change of G's amplitudes or phases, from every part of the sky that agrees with it.

    A bright source measures G best, unless it has gains of its own. So each counts for as much as
    its difference from the others allows.

    Args:
        asked: [interval, antenna, term] for the rest of the sky, and then for each direction.
        precisions: Likewise.
        inside: For each direction, whether it is a part of the model.
        free: The axes over which a mean difference says nothing about the gains. That mean is
            taken from the whole model, since the directions may leave only rounding for the rest.
    """
    if len(asked) == 1:
        return asked[0]
    rest, total, means = asked[0], precisions[0].copy(), []
    pulls = times(total, rest - weighted_mean(rest, total, free))
    for own, its in zip(asked, precisions, strict=True):
        power = its[..., 0, 0]
        pull = times(its, own - weighted_mean(own, its, free))[..., 0]
        means.append((pull / power.clip(1e-300), power))
    for place, (own, its) in enumerate(zip(asked[1:], precisions[1:], strict=True), 1):
        variance = _own_variance(means[place], means[0], means[1:place] + means[place + 1 :])
        shares = 1 / (1 + variance * its[..., :1, 0])
        total += shares[..., None] * its
        pulls += shares * times(its, own - weighted_mean(own, its, free))
    present, combined = total[..., 0, 0] > 0, np.zeros_like(rest)
    combined[present] = times(inverted(total[present]), pulls[present])
    return combined + mean_of_model(asked, precisions, inside, free) * present[..., None]


def mean_of_model(
    asked: list[Floats], precisions: list[Floats], inside: list[bool], axes: int | tuple[int, ...]
) -> Floats:
    """Average the parts inside the image over some axes. The rest is as for `_common_change`."""
    model = [np.hstack([*compress(each, [True, *inside])]) for each in (asked, precisions)]
    return weighted_mean(model[0], model[1], axes)


def _own_variance(own: _BandMean, rest: _BandMean, others: list[_BandMean]) -> float:
    """Estimate the variance of a direction's own gains, from every part's means.

    The rest of the sky is often too faint to show it, but then agreeing with any other direction
    sets a limit.
    """

    def difference(other: _BandMean) -> tuple[float, float]:
        """Return the variance of a difference beyond its noise, and that of the noise."""
        weights = own[1] * other[1] / (own[1] + other[1]).clip(1e-300)
        if not weights.any():
            return 0.0, math.inf
        noise = np.count_nonzero(weights) / weights.sum()
        return np.average(np.abs(own[0] - other[0]) ** 2, weights=weights) - noise, noise

    if not others and rest[1].sum() < _REMNANT * own[1].sum():
        return 0.0  # that rest shows only the direction's own errors, many times enlarged
    pairs = [difference(each) for each in (rest, *others)]
    at_most = min(max(excess, noise / 4) for excess, noise in pairs)
    at_least = 0.0
    if rest[1].sum() > _MIN_REST * own[1].sum():
        at_least = pairs[0][0] - SIGNIFICANT_SIGMAS * pairs[0][1]
    return max(at_most, at_least) if at_most < math.inf else 0.0
