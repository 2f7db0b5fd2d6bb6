"""Faint flares on parallel baselines, whose every dump sees them as a ridge across the image.

A steady strip of sky fits such a ridge nearly as well, so cleaning would put it in the model. And
a true jet looks nearly like one. See journal/flares-on-ridges.md.
"""

from dataclasses import replace
from itertools import islice

import numpy as np
from numpy.typing import NDArray

from skyfacet.science.calibration.gains.chain import lie_in_a_line
from skyfacet.science.calibration.gains.directions import Transient
from skyfacet.science.calibration.samples import Samples
from skyfacet.science.calibration.sources.pursuit import FEWEST_SAMPLES, Pursuit
from skyfacet.science.transients.points import (
    PEAKS_TRIED,
    STEADY_SHARE,
    fluxes_of,
    part_of,
    shares_beside,
)
from skyfacet.science.transients.strips import strip_of

LEAST_LEFT = 0.25
"""The share of a ridge that a steady model leaves, on the short baselines that all dumps share."""

_BESIDE = 0.25  # of a flare's peak: the least that a fit of its place expects in the bins beside


def are_parallel(samples: Samples) -> bool:
    """Return whether some samples lie on a line of the uv plane."""
    return bool(lie_in_a_line(samples["uvw"][:, :2]))


def at_peak(sky: Pursuit, flare: Transient) -> Samples:
    """Return the samples of a flare's brightest bin."""
    fluxes = fluxes_of(flare, sky.samples["time"])
    return sky.samples.compress(fluxes == fluxes.max())


def must_be_a_flare(sky: Pursuit, flare: Transient) -> bool:
    """Return whether a ridge, not yet subtracted, can be neither errors of gain nor a steady jet.

    The first needs many more baselines than gains. For the second, the samples of other times that
    lie beside its own must lack it, wherever on the ridge a jet may be.
    """
    own, place = at_peak(sky, flare), np.array([flare.l, flare.m])
    if len(np.unique(own["antennas"], axis=0)) < FEWEST_SAMPLES:
        return False
    u, v, _ = own["uvw"][-1]
    along = np.array([-v, u]) / np.hypot(u, v)
    for step in np.linspace(-0.4, 0.4, 3) * sky.image.size * sky.image.pixel:
        l, m = place + (step - place @ along) * along
        seen = shares_beside(sky, replace(flare, l=l, m=m))
        if len(seen) < FEWEST_SAMPLES or seen.mean() + 2 * _error_of_mean(seen) > STEADY_SHARE:
            return False
    return True


def places_along(part: Pursuit, flare: Transient) -> list[Transient]:
    """Fit a flare where it is, and where its ridge crosses any in the other bins of a part."""
    peaks, brightest = part.peaks(1, 0), _weigh_by(part, flare, _BESIDE) == 1
    wave = part.wave(flare.l, flare.m).conj()
    on_it = (
        e[:2]
        for e in peaks
        if (part.wave(*e[:2]) * wave).real @ brightest > _BESIDE * brightest.sum()
    )
    starts = (flare.l, flare.m), *islice(on_it, PEAKS_TRIED)
    points = (part.fit(l, m, 2 * part.image.pixel) for l, m in starts)
    return [replace(flare, l=each.l, m=each.m) for each in points if each]


def with_strip(sky: Pursuit, flare: Transient) -> Transient:
    """Give a subtracted flare its strip. The model may hide most of an error in its place."""
    if not (part := part_of(sky, "time", flare.edges)):
        return flare
    _weigh_by(part, flare, 1e-3)
    return replace(flare, strip=strip_of(sky, part, flare, LEAST_LEFT * max(flare.fluxes)))


def _weigh_by(part: Pursuit, flare: Transient, least: float) -> NDArray[np.float32]:
    """Scale a part as if its flare were always at its peak, and return the shares that it has."""
    shares = fluxes_of(flare, part.samples["time"])
    shares /= max(shares.max(), 1e-30)
    shares = shares.clip(least)
    part.left /= shares
    part.weights *= shares**2
    return shares


def _error_of_mean(values: np.ndarray) -> float:
    return float(values.std(ddof=1) / len(values) ** 0.5)
