"""The flux scale that most of a field's sources agree on, even if the brightest one has changed."""

import math
from dataclasses import replace
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.science.calibration import Flag, Span
from skyfacet.science.calibration.gains.chain import Floats, fast_basis, fitted_spectra, spectra_of
from skyfacet.science.calibration.gains.directions import Direction
from skyfacet.science.calibration.gains.gain_table import logarithms_of
from skyfacet.science.calibration.solving import antenna_sums as columns

_FEWEST_VOTES = 3  # of two sources, either may be the one that has changed
_LEAST_ERROR = 0.005  # of a flux, so that the brightest source has only one vote
_MOST_ERROR = 0.1
_SIGMAS = 4.0
_ERROR_OF_MEDIAN = 1.25  # times that of a mean
_SIGMA_PER_DEVIATION = 1.48  # for the median size of normal errors


class Agreement(NamedTuple):
    """What the steady sources say of some data's brightness over a model's."""

    ratio: float
    error: float  # as a share of it
    changed: NDArray[np.bool_]  # [source], those that clearly disagree


def agreement_of(ratios: Floats, errors: Floats) -> Agreement | None:
    """Find the ratio that most sources have, or return None if too few are well measured.

    Args:
        ratios: [source], its flux in the data over that in the model.
        errors: [source], their standard errors.
    """
    votes = (ratios > 0) & (errors < _MOST_ERROR * ratios)
    if (count := int(votes.sum())) < _FEWEST_VOTES:
        return None
    logs, sigmas = np.log(ratios[votes]), np.hypot(errors[votes] / ratios[votes], _LEAST_ERROR)
    doubts = np.hypot(sigmas, _ERROR_OF_MEDIAN * np.median(sigmas) / count**0.5)
    distances = np.abs(logs - np.median(logs)) / doubts
    excess = max(_SIGMA_PER_DEVIATION * float(np.median(distances)), 1)
    steady, changed = distances < _SIGMAS * excess, np.zeros(len(ratios), bool)
    changed[votes], weights = ~steady, steady / sigmas**2
    ratio = float(np.exp(np.average(logs, weights=weights)))
    return Agreement(ratio, excess / float(weights.sum()) ** 0.5, changed)


def brightened(source: Direction, band: Span, left: Floats) -> Direction:
    """Return a source as it appears if every antenna's [term] log amplitudes are `left` in it."""
    hertz = np.linspace(*band, 33)
    fluxes = spectra_of(source.points, band, hertz) * np.exp(2 * left @ fast_basis(band, hertz))
    pairs = zip(source.points, fitted_spectra(fluxes).tolist(), strict=True)
    return replace(source, points=tuple(replace(e, spectrum=tuple(own)) for e, own in pairs))


def sums_of_parts(sums: Floats, old: NDArray[np.void], band: Span) -> Floats:
    """Total a block's sums for `steady_level`, over the `old` solutions that are good.

    Returns:
        [3, part] for the rest of the sky and each direction: the residual along it, its power, and
        that times the log amplitude which its own old gains have across the band.
    """
    good = old["flag"] == Flag.GOOD
    parts = columns.parts_of(sums)[good]
    parts = parts[:, : max(parts.shape[1] - 1, 1)]  # the last of several is the whole sky
    own = logarithms_of(old[good], parts.shape[1] - 1).real @ mean_basis(band)
    own[:, 0], powers = 0, parts[..., columns.POWER.start]
    return np.sum([parts[..., columns.REAL.start], powers, powers * own], axis=1)


def mean_basis(band: Span) -> Floats:
    """Return the mean of each [term] of the `fast_basis` across a band."""
    return np.asarray(fast_basis(band, np.linspace(*band)).mean(axis=1))


def steady_level(
    sums: Floats, precisions: Floats, inside: list[bool]
) -> tuple[float, NDArray[np.bool_]] | None:
    """Find the parts of a model that have changed, or return None if none has.

    Args:
        sums: From `sums_of_parts`.
        precisions: [part], of the antennas' mean log amplitude towards each.
        inside: For each direction, whether it is a part of the model.

    Returns:
        The log amplitude that the other parts ask of every antenna beyond its old G, and which
        have changed, as [part].
    """
    used = np.array([True, *inside]) & (sums[1] > 0) & (precisions > 0)
    crosses, powers, own = sums[:, used]
    ratios = (1 + crosses / powers) * np.exp(2 * own / powers)
    errors = 2 * np.abs(ratios) * np.sqrt(2 / precisions[used])  # the model is taken to be as noisy
    if not ((found := agreement_of(ratios, errors)) and found.changed.any()):
        return None
    used[used] = found.changed
    return math.log(found.ratio) / 2, used
