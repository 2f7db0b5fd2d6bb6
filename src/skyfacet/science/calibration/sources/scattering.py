"""The share of their peaks that sources lose to phases which the common gains cannot follow.

An ionosphere gives each source its own phases. Towards one source each antenna then sees a z of the
same size A, and the source keeps |<z>|^2 / A^2 of its peak. Means are over the antennas, at one
time. Noise and other sources scatter z alike in all directions, and so drop out of both of these:

    A^4 = 2 <|z|^2>^2 - <|z|^4>                for any phases, if each antenna sees the source well
    loss = -Re <(z - <z>)^2> / <z>^2           for Gaussian phases, however faint it is

A source's size or changes add no loss. Noise leaves each formula an error, which the scatter of
the antennas measures, and only a loss that is clear of it counts.
See journal/bugs/refraction-passes-for-a-flare.md.
"""

import math

import numpy as np
import scipy
from numpy.typing import NDArray

from skyfacet.science.calibration import Flag
from skyfacet.science.calibration.gains.chain import FAST_TERMS, Floats, towards
from skyfacet.science.calibration.gains.gain_table import logarithms_of
from skyfacet.science.calibration.samples import Samples
from skyfacet.science.calibration.solving import antenna_sums as columns
from skyfacet.science.calibration.solving.antenna_sums import parts_of
from skyfacet.science.calibration.sources._native import wave
from skyfacet.system.threads import side_by_side

LOSS = np.dtype([("share", float), ("error", float)])
"""The share of its peak that a source loses, and the standard error of that."""

Losses = NDArray[np.void]

_LARGEST_ERROR = 0.05  # of one source's loss, if that is to count
_BY_CHANCE = 1e-5  # of one median. A run tries some dozens, which have much in common
_FEWEST_TIMES = 2  # since a model takes up the shifts of one
FEWEST_SOURCES = 3  # of which most must agree, since a turning beam may spoil any one
_LEAST_SPREAD = math.radians(1 / 60)
"""Closer sources are seen through one column of air, so what seems a loss is the model's error."""
MOST_MEASURED = 16  # sources of a sample, for their typical loss


def losses_of_directions(sums: Floats, old: NDArray[np.void], inside: list[bool]) -> Losses:
    """Return what the directions in the image would lose without their gains.

    Args:
        sums: [interval, antenna, column], of a refinement.
        old: [interval, antenna], the solutions that left them.
        inside: For each direction, whether it is inside the image.

    Returns:
        [interval, direction, formula], each a `LOSS`, which is NaN where there are no data.
    """
    own = 1 + np.flatnonzero(inside)
    parts = parts_of(sums)[:, :, own]
    moments = parts[..., columns.POWER][..., :FAST_TERMS]
    powers = moments[..., 0].clip(1e-100)
    left = (parts[..., columns.REAL.start] + 1j * parts[..., columns.IMAGINARY.start]) / powers
    gains = np.exp((logarithms_of(old, len(inside))[:, :, own] * moments).sum(axis=-1) / powers)
    return _losses(gains * (1 + left), moments[..., 0] * (old["flag"] == Flag.GOOD)[..., None])


def losses_in_sample(residuals: Samples, places: Floats, edges: Floats) -> Losses:
    """Return the same for other sources of the model, as [bin of time, place, formula].

    Args:
        residuals: A sample that has been `averaged`.
        places: [place, (l, m)].
        edges: Those of the bins, in seconds.
    """
    bins = edges[1:-1].searchsorted(residuals["time"])
    shape = len(edges) - 1, int(residuals["antennas"].max()) + 1
    cells, weights = (bins[:, None] * shape[1] + residuals["antennas"]).T, residuals["weight"]
    first, second = (
        scipy.sparse.csc_array(
            (weights.copy(), each, np.arange(len(each) + 1)), (np.prod(shape), len(each))
        )
        for each in cells
    )
    powers, losses = (
        (first + second).sum(axis=1).reshape(shape),
        np.empty((shape[0], len(places), 2), LOSS),
    )
    uvw, values = np.asfortranarray(residuals["uvw"]), residuals["value"].copy()
    model = (residuals["run"]["model"] * (weights / weights.sum())).conj()

    def measure(number: int) -> None:
        turns = wave(uvw, -towards(*places[number])).astype(complex)
        flux = np.vdot(model, turns).real
        turns *= values
        at_first, at_second = (
            (each @ turns.view(float).reshape(-1, 2)).view(complex).reshape(shape)
            for each in (first, second)
        )
        left = (at_first + at_second.conj()) / powers.clip(1e-100)
        losses[:, number] = _losses(flux + left, powers)

    side_by_side(measure, range(len(places)))
    return losses


def typical_loss(losses: Losses, places: Floats) -> float | None:
    """Return the median source's mean loss, or 0 if chance could have given that.

    It is None if too few sources are measured well enough to tell. Either formula comes out too
    low where it does not hold, so the larger counts.

    Args:
        losses: [time, source, formula].
        places: [source, (l, m)]. Those that are measured must not all be close together.
    """
    counts = np.isfinite(losses["share"]).sum(axis=0)
    enough = counts.min(axis=1) >= _FEWEST_TIMES
    if enough.sum() < FEWEST_SOURCES:
        return None
    losses, places, counts = losses[:, enough], places[enough], counts[enough]
    shares, variances = np.nan_to_num(losses["share"]), losses["error"].clip(1e-50) ** 2
    usual = np.nanmedian(variances, axis=0) * counts
    plain = np.stack([shares.sum(axis=0), np.nansum(variances, axis=0) ** 0.5, usual**0.5]) / counts
    weights = np.nan_to_num(1 / variances[..., -1])
    totals = weights.sum(axis=0)
    weighted = np.stack([(weights * shares[..., -1]).sum(axis=0) / totals, totals**-0.5])
    found = (_clear_median(each, weighted, places) for each in np.moveaxis(plain, -1, 0))
    return max((each for each in found if each is not None), default=None)


def _clear_median(plain: Floats, weighted: Floats, places: Floats) -> float | None:
    """Return the median of as many of the best measured sources as show a loss clearly.

    They are chosen by their usual errors alone. A choice by their losses would pick chance's, and
    one by their whole errors would drop those that a spell of bad dumps has cost the most.

    Args:
        plain: [(mean, error, error without any spell), source], over the times, by one formula.
        weighted: The first two, by the second formula, with times weighted by their errors. Bad
            dumps hardly count in these, so they show more surely that there is a loss at all.
        places: [source, (l, m)].
    """
    order, good = np.argsort(plain[2], kind="stable"), int(sum(plain[2] < _LARGEST_ERROR))
    found = None
    for count in range(max(good, FEWEST_SOURCES), FEWEST_SOURCES - 1, -1):
        own, is_good = order[:count], count <= good
        if np.ptp(places[own], 0).max() <= _LEAST_SPREAD:
            break
        if _is_clear(*plain[:2, own]) or (is_good and _is_clear(*weighted[:, own])):
            return max(float(np.median(plain[0, own])), 0.0)
        found = 0.0 if is_good else None
    return found


def _is_clear(means: Floats, errors: Floats) -> bool:
    """Return whether chance would hardly ever put most of the sources so many errors above 0."""
    others = len(means) // 2
    chance = scipy.special.ndtr(-np.sort(means / errors)[-1 - others])
    return bool(scipy.special.bdtrc(others, len(means), chance) < _BY_CHANCE)


@np.errstate(divide="ignore", invalid="ignore")
def _losses(seen: NDArray[np.complex128], weights: Floats) -> Losses:
    """Apply both formulae to [time, antenna, ...] values of z, as [time, ..., formula]."""
    shares = weights / weights.sum(axis=1, keepdims=True)

    def mean(values: NDArray) -> NDArray:
        return (shares * values).sum(axis=1, keepdims=True)

    ratios = seen / mean(seen)
    squares, offsets = np.abs(ratios) ** 2, ratios - 1
    by_sizes = 1 - (2 * mean(squares) ** 2 - mean(squares**2)).clip(0) ** -0.5
    # What each antenna adds to a formula, to first order about no loss. Their scatter is its error.
    of_sizes = 2 * mean(squares) * squares - squares**2 / 2 - 2 * ratios.real
    pulls = np.stack([of_sizes - mean(of_sizes), np.abs(offsets) ** 2 / math.sqrt(2)], axis=-1)
    errors = np.sqrt(((shares[..., None] * pulls) ** 2).sum(axis=1))
    found = np.empty(errors.shape, LOSS)
    found["share"] = np.stack([by_sizes, -mean(offsets**2).real], axis=-1)[:, 0].clip(-1, 1)
    found["error"] = errors.clip(max=1)
    return found
