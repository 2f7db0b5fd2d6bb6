"""The shift of the sky in a table of several blocks, none of which sees the whole track.

The fit needs only the slowest modes in time. So each block pools its phases into a few parts of the
track, one fit is made to all of those, and the next refinement takes that shift out.
"""

from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from skyfacet.science.calibration import Flag
from skyfacet.science.calibration.gains.chain import Floats
from skyfacet.science.calibration.refinement.sky_shift import (
    DISPLACING_PHASE,
    antenna_places,
    mean_square,
    turning_offset,
)

_POOLS = 32  # twice the modes that are fitted

Pools = list[tuple[int, Floats]]
"""Parts of the track by number, each with [sum, antenna]: the sums over its good gains of 1, their
precisions, the cosines and sines of their phases, and their places u and v."""


def pooled(solutions: NDArray[np.void], sums: Floats, block: range, intervals: int) -> Pools:
    """Pool a block's [interval, antenna] solutions, in a table of so many `intervals`."""
    phases, good = np.angle(solutions["gain"]), solutions["flag"] == Flag.GOOD
    terms = good, solutions["snr"].astype(float) ** 2, np.cos(phases), np.sin(phases)
    values, numbers = good * [*terms, *antenna_places(sums)], np.array(block) * _POOLS // intervals
    return [(each, values[:, numbers == each].sum(axis=1)) for each in np.unique(numbers).tolist()]


def pooled_offset(
    pools: Iterable[tuple[int, Floats]], first_model: bool = False
) -> tuple[float, float] | None:
    """Return the `turning_offset` of all the blocks' pools, or None if they show none."""
    totals = dict[int, Floats]()
    for number, sums in pools:
        totals[number] = totals.get(number, 0) + sums
    if not totals:
        return None
    counts, precisions, cosines, sines, *places = np.stack([totals[n] for n in sorted(totals)], 1)
    phases, patterns = np.arctan2(sines, cosines)[..., None], (places / counts.clip(1))[..., None]
    if mean_square(phases, counts > 0) <= DISPLACING_PHASE**2:
        return None
    offset = turning_offset(phases, precisions[..., None, None], patterns, first_model=first_model)
    along_u, along_v = offset.tolist()
    return (along_u, along_v) if along_u or along_v else None
