"""How a refinement's sums over all times travel from the gridders to the facet that fits them.

For 2,000 antennas they take 12 MB, which no one worker could take from every unit. So each facet
sums a share, and gives it to the last facet at the end of the pass. A unit sends only the sums that
it has added to, which are few if it has few of the channels or of the antennas.
"""

from itertools import pairwise

from skyfacet.science.calibration import GainSolveSetup, Refinement
from skyfacet.science.calibration.gains.chain import BandpassBins

FEW_GAINS = 2**16
"""A bandpass with no more gains is summed by the last facet, which then waits for no other."""


def shares_slow_sums(settings: Refinement, solving: GainSolveSetup) -> bool:
    """Return whether every facet sums a share."""
    gains = len(solving.intervals.antennas) * len(BandpassBins(solving.bins))
    return settings.bandpass and gains > FEW_GAINS


def shares_of(size: int, facets: int, is_shared: bool) -> list[slice]:
    """Return each facet's part of so many sums."""
    starts = (size * facet // facets * is_shared for facet in range(facets))
    return [slice(*ends) for ends in pairwise((*starts, size))]
