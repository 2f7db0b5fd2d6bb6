"""The share of their peaks that sources lose to phases which the common gains cannot follow.

An ionosphere gives each source its own phases. Towards one source each antenna then sees a z of the
same size A, and the source keeps |<z>|^2 / A^2 of its peak. Means are over the antennas, at one
time. Noise and other sources scatter z alike in all directions, and so drop out of both of these:

    A^4 = 2 <|z|^2>^2 - <|z|^4>                for any phases, if each antenna sees the source well
    loss = -Re <(z - <z>)^2> / <z>^2           for Gaussian phases, however faint it is

A source's size or changes add no loss. See journal/bugs/refraction-passes-for-a-flare.md.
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

_LARGEST_ERROR = 0.05  # of one source's loss, if that is to count
_CLEAR = 3.0  # sigmas: a large loss also scatters widely
_FEWEST_TIMES = 8  # that have a usual scatter, apart from a spell
FEWEST_SOURCES = 3  # of which most must agree, since a turning beam may spoil any one
_LEAST_SPREAD = math.radians(1 / 60)
"""Closer sources are seen through one column of air, so what seems a loss is the model's error."""
MOST_MEASURED = 16  # sources of a sample, for their typical loss


def losses_of_directions(sums: Floats, old: NDArray[np.void], inside: list[bool]) -> Floats:
    """Return what the directions in the image would lose without their gains.

    Args:
        sums: [interval, antenna, column], of a refinement.
        old: [interval, antenna], the solutions that left them.
        inside: For each direction, whether it is inside the image.

    Returns:
        [interval, direction, formula], the shares of their peaks, or NaN where there are no data.
    """
    own = 1 + np.flatnonzero(inside)
    parts = parts_of(sums)[:, :, own]
    moments = parts[..., columns.POWER][..., :FAST_TERMS]
    powers = moments[..., 0].clip(1e-100)
    left = (parts[..., columns.REAL.start] + 1j * parts[..., columns.IMAGINARY.start]) / powers
    gains = np.exp((logarithms_of(old, len(inside))[:, :, own] * moments).sum(axis=-1) / powers)
    return _losses(gains * (1 + left), moments[..., 0] * (old["flag"] == Flag.GOOD)[..., None])


def losses_in_sample(residuals: Samples, places: Floats, edges: Floats) -> Floats:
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
        np.empty((shape[0], len(places), 2)),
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


def typical_loss(losses: Floats, places: Floats) -> float | None:
    """Return the median source's mean loss, or None if too few are well measured.

    Either formula comes out too low where it does not hold, so the larger counts.

    Args:
        losses: [time, source, formula].
        places: [source, (l, m)]. Those that are measured must not all be close together.
    """
    medians = []
    for by_formula in losses.T:
        curves = [own[~np.isnan(own)] for own in by_formula]
        measured = [number for number, each in enumerate(curves) if _is_measured(each)]
        if len(measured) >= FEWEST_SOURCES and np.ptp(places[measured], 0).max() > _LEAST_SPREAD:
            medians.append(float(np.median([curves[number].mean() for number in measured])))
    return max(medians, default=None)


def _is_measured(losses: Floats) -> bool:
    """Return whether the mean of a source's [time] losses has a small error, or is clear.

    A spell of bad dumps is no error of measurement, so the scatter is that of most of the times.
    """
    if len(losses) < 2:
        return False
    usual = 1.4826 * np.median(np.abs(losses - np.median(losses)))
    error = min(usual if len(losses) >= _FEWEST_TIMES else math.inf, losses.std(ddof=1))
    error /= math.sqrt(len(losses))
    return bool(error < max(_LARGEST_ERROR, losses.mean() / _CLEAR))


@np.errstate(divide="ignore", invalid="ignore")
def _losses(seen: NDArray[np.complex128], weights: Floats) -> Floats:
    """Apply both formulae to [time, antenna, ...] values of z, as [time, ..., formula]."""

    def mean(values: NDArray) -> NDArray:
        return (weights * values).sum(axis=1) / weights.sum(axis=1)

    ratios = seen / mean(seen)[:, None]
    squares = np.abs(ratios) ** 2
    by_sizes = 1 - (2 * mean(squares) ** 2 - mean(squares**2)).clip(0) ** -0.5
    return np.stack([by_sizes, -mean((ratios - 1) ** 2).real], axis=-1).clip(-1, 1)
