"""Which solutions a refinement flags, and which of their earlier flags it takes back."""

import math
import zlib

import numpy as np
from numpy.typing import NDArray

from skyfacet.science.calibration import Flag
from skyfacet.science.calibration.gains.chain import (
    FAST_TERMS,
    Floats,
)
from skyfacet.science.calibration.refinement.newton import SIGNIFICANT_SIGMAS, Step, chi_squares
from skyfacet.science.calibration.refinement.silence import find_silent
from skyfacet.science.calibration.solving.shrinkage import times
from skyfacet.science.calibration.solving.stefcal import WEAKEST


def new_flags(
    step: Step, log_amplitudes: Floats, earlier: NDArray[np.uint8], levels: Floats
) -> NDArray[np.uint8]:
    """Flag the antennas that have no data, and those that are dead or nearly so.

    Power is measured without regard to phase. An antenna that is too faint to judge in one interval
    is judged by all of them together. Silent solutions, however many, do not set the standard, and
    they keep their `earlier` flags. The `levels` are the measured sizes of the weighted residuals.
    """
    expected = step.precisions[..., 0, 0] * np.exp(-2 * log_amplitudes)
    present, flagged = expected > 0, (earlier != Flag.GOOD) & (earlier != Flag.NO_DATA)
    flags = np.where(present, Flag.GOOD, Flag.NO_DATA).astype(np.uint8)
    if not present.any():
        return np.where(flagged, earlier, flags)
    sensitivities = step.sensitivities * np.exp(-2 * log_amplitudes)
    quiet = np.quantile(levels[levels > 0], 0.25) if levels.any() else 1.0
    doubted = flagged & (earlier != Flag.WEAK)
    silent = find_silent(step.signals, sensitivities, doubted, (levels / quiet) ** 2)
    freedom, unity = 2 * FAST_TERMS, np.eye(FAST_TERMS)[0]
    found = chi_squares(step.linear + unity, step.precisions) - freedom
    doubt, standard = SIGNIFICANT_SIGMAS * math.sqrt(2 * freedom), present & ~silent
    if not standard.any() or np.median(found[standard]) < 2 * doubt:
        standard = present  # since chance may have chosen those
    typical = np.median(found[standard] / expected[standard])
    if typical > 0:  # or else most antennas are lost in the noise, and none is clearly weaker
        excess = (found - WEAKEST**2 * typical * expected) * present
        count, noise = present.sum(axis=0), _share_of_noise(step, present)
        always = excess.sum(axis=0) + freedom * count * (1 - noise) < -doubt * noise * count**0.5
        flags[present & ((excess < -doubt) | (always & (excess < 2 * doubt)))] = Flag.WEAK
    return np.where(flagged & silent, earlier, flags)


def _share_of_noise(step: Step, present: NDArray[np.bool_]) -> Floats:
    """Return how much of the solve's noise each antenna has, by its scatter across the band.

    A solve counts its model's misfit as noise too. Taking all of that from the power of an antenna
    with little weight would leave less than none.
    """
    pulls = times(step.precisions, step.linear)[..., 0]
    of_means = np.abs(pulls) ** 2 / step.precisions[..., 0, 0].clip(1e-300)
    scatter = (chi_squares(step.linear, step.precisions) - of_means).sum(axis=0)
    return (scatter / (2 * (FAST_TERMS - 1) * present.sum(axis=0).clip(1))).clip(0, 1)


def flag_digest(spans: Floats, flags: NDArray[np.uint8]) -> int:
    """Return a checksum of the samples that some gains take away, which adds across blocks.

    Args:
        spans: [interval, (start, end)], in seconds.
        flags: [interval, antenna].
    """
    pairs = zip(spans, flags == Flag.GOOD, strict=True)
    return sum(zlib.crc32(span.tobytes() + good.tobytes()) for span, good in pairs)
