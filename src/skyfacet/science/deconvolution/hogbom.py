"""Minor cycles that subtract the whole PSF from each pixel above the threshold (Hogbom 1974).

They are exact however high the sidelobes are, and are WSClean's own. An iteration's time grows
with the number of those pixels, so crowded boxes are left to `clark`.
"""

from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from skyfacet.science.deconvolution import Cleaning, MinorCycleLimits, _native

_DIVERGED = 4.0  # times the first peak
_UPDATES_AT_ONCE = 10**8  # of pixels, in about a tenth of a second


def hogbom(
    residual: NDArray[np.float32],
    allowed: NDArray[np.bool_] | None,
    psf: NDArray[np.float32],
    cleaning: Cleaning,
    orders: MinorCycleLimits,
    check: Callable[[], None],
) -> tuple[NDArray[np.float32], int]:
    """Return the components, as [y, x] in Jy/pixel, and the number of iterations.

    Args:
        residual: [y, x], in Jy/beam.
        allowed: [y, x], where components may be, unless they may be anywhere.
        psf: [y, x], a square with its peak in the middle. It is taken as 0 beyond that.
        cleaning: The user's settings.
        orders: This round's limits.
        check: Is called often, and may raise.
    """
    is_listed = (np.abs(residual) if cleaning.negative else residual) >= orders.threshold
    listed = np.flatnonzero(is_listed if allowed is None else is_listed & allowed)
    places = np.array(np.divmod(listed, residual.shape[1]), np.int32)
    values, fluxes = residual[*places], np.zeros(len(listed), np.float32)
    levels = orders.threshold, _DIVERGED * float(np.abs(values).max(initial=0))
    rules, done = (*levels, cleaning.gain, cleaning.negative), 0
    while wanted := min(orders.iterations - done, _UPDATES_AT_ONCE // (len(listed) + 100) + 1):
        check()
        done += (taken := _native.clean_listed(values, places, psf, *rules, wanted, fluxes))
        if taken < wanted:
            break
    found = np.zeros(residual.shape, np.float32)
    found[*places] = fluxes
    return found, done
