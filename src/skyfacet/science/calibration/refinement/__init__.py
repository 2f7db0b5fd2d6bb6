"""One step of Newton's method for a chain of gains, from the sums of `antenna_sums`.

Each antenna is fitted with the others held still. Their errors average out over its baselines, so
one step leaves about 1 / sqrt(antennas) of the error, and the major cycles repeat it. What the sky
can do just as well is left to the sky: its flux scale and its smooth spectrum. Every
term is then shrunk by its significance. See docs/calibration.md.
"""

from skyfacet.science.calibration.refinement.bandpass import refine_bandpass
from skyfacet.science.calibration.refinement.fast_terms import refine_fast_terms
from skyfacet.science.calibration.refinement.flags import flag_digest
from skyfacet.science.calibration.refinement.spectra import following_gains, refine_spectrum
from skyfacet.science.calibration.refinement.statistics import RefinementStatistics

__all__ = [
    "RefinementStatistics",
    "flag_digest",
    "following_gains",
    "refine_bandpass",
    "refine_fast_terms",
    "refine_spectrum",
]
