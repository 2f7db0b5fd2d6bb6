"""Spectra that must hold where they were not measured, as in line channels at the end of a band."""

import numpy as np

from skyfacet.data.linear import lstsq
from skyfacet.science.calibration.gains.chain import Floats

_PLACES = np.linspace(-1, 1, 33)  # across the band, as `band_position` gives them
_MAX_AMPLIFICATION = 12.0  # of the mean's error: six terms have 6 at the ends of a full band
_SIGNIFICANT = 4.5  # sigmas, of all the terms that are left out together
_RIDGE = 1e-12  # so that a term which the channels cannot measure has a vast error


def with_only_sure_terms(spectrum: Floats, normal: Floats, variance: float) -> Floats:
    """Fit a spectrum again with as few terms as the data demand, if they leave gaps in the band.

    Across a gap, the noise in a polynomial's highest terms grows by hundreds of times.

    Args:
        spectrum: [term], the least-squares fit in Jy, lowest power of `band_position` first.
        normal: [term, term], the matrix of that fit.
        variance: Of a real datum of weight 1, in Jy^2.
    """
    if not normal[0, 0] > 0:
        return spectrum
    count = len(spectrum)
    powers, unit = np.vander(_PLACES, count, True), normal / normal[0, 0]
    errors = np.linalg.solve(unit + _RIDGE * np.eye(count), powers.T)
    if np.sum(powers.T * errors, axis=0).max() <= _MAX_AMPLIFICATION**2:
        return spectrum
    for kept in range(1, count):
        high = spectrum[kept:]
        lost = np.r_[-lstsq(normal[:kept, :kept], normal[:kept, kept:] @ high, 1e-12), high]
        if lost @ normal @ lost <= _SIGNIFICANT**2 * variance:
            return spectrum - lost
    return spectrum
