"""One step for the bandpass, from the sums over all times."""

import numpy as np
import scipy
from numpy.typing import NDArray

from skyfacet.data.linear import lstsq, pinv
from skyfacet.science.calibration import Span
from skyfacet.science.calibration.gains.chain import (
    BandpassBins,
    Floats,
    band_position,
    fast_basis,
)
from skyfacet.science.calibration.gains.gain_table import is_usable
from skyfacet.science.calibration.refinement.newton import (
    MIN_AMPLITUDE_RATIO,
    MIN_SCALE,
    RELIABLE_VARIANCE,
    SIGNIFICANT_SIGMAS,
    Complex,
)
from skyfacet.science.calibration.refinement.shared_bandpass import shared_bandpass
from skyfacet.science.calibration.solving.antenna_sums import SlowSums
from skyfacet.science.calibration.solving.shrinkage import shrink, times

SMOOTH_TERMS = 5
"""The terms of the polynomial in frequency that belongs to the sky, and not to the bandpass."""

_BINS_AROUND_LINE = 15
_LEFT_BY_GAINS = 1 / 3  # of the misfit that they remove: what they may leave beyond the noise
_MOST_LEFT = 1.5  # the same, if a third of the bin's rows were outliers
_MIN_KEPT = 0.4  # of the usual rows: gains would fit the few that a strong line leaves
_MAX_COMMON = 0.7  # of the gains' own scatter: their mean log amplitude, which chance gives too
_WIDESPREAD = 0.7  # median over mean: 0.94 if all are in error, and near 0.5 if only a few are


def refine_bandpass(
    sums: SlowSums,
    old: NDArray[np.complex64],
    bins: BandpassBins,
    band: Span,
    amplitudes: bool,
    normalise: bool,
    cautious: bool = False,
) -> NDArray[np.complex64]:
    """Improve the logarithm of the bandpass, [antenna, bin], by one step.

    Whatever a fast term can fit is left to it, since it takes its step from the same residuals.
    With `normalise`, the antennas' common smooth amplitude stays 1, and the sky keeps its spectrum.
    If `cautious`, a bin that holds a line takes the gains of its neighbours. So does one with no
    data at all. The amplitude that the antennas share then follows no fainter line either.
    """
    power, present = sums.power, sums.power > 0
    power_of_bins = power.sum(axis=0)
    if not (present.any() and sums.scatter[0]):
        return old
    scale = max(1 + sums.cross.real.sum() / power.sum(), MIN_SCALE)  # as in `newton_step`
    precision = power * scale**2 * 2 * sums.scatter[1] / sums.scatter[0]
    change = (
        np.divide(sums.cross + power, scale * power, out=np.ones_like(sums.cross), where=present)
        - 1
    )
    if cautious:
        steady = ~_bins_of_lines(old + change, precision) | _fitted_by_gains(sums, old, 1 + change)
        change, power, precision = change * steady, power * steady, precision * steady
    reliable = 1 / (1 + (precision * RELIABLE_VARIANCE + 1e-30) ** -2)
    exact = np.log(np.abs(1 + change).clip(MIN_AMPLITUDE_RATIO)) + 1j * np.angle(1 + change)
    change += reliable * (exact - change)
    common = (change * power).sum(axis=0) / power.sum(axis=0).clip(1e-300)
    change = (change - common / 2).real + 1j * (change - common).imag

    basis = fast_basis(band, bins.middles)
    normals = np.einsum("ab,kb,lb->akl", power, basis, basis)
    inverses = pinv(normals, rcond=1e-9, hermitian=True)
    estimate = old + change - times(inverses, (change * power) @ basis.T) @ basis

    def shrunk(values: Floats) -> Floats:
        return shrink(values.T[..., None], precision.T[..., None, None])[..., 0].T

    mean = (estimate * power).sum(axis=0) / power.sum(axis=0).clip(1e-300)
    phases = 1j * shrunk((estimate - mean).imag)
    fitted: NDArray = old.real
    if amplitudes:
        smooth = smooth_part(estimate.real, present, bins, band)
        fitted = shrunk((estimate - mean).real if cautious else estimate.real - smooth)
        if cautious:
            shared = shared_bandpass(mean.real, estimate - mean, precision, bins)
            smooth = smooth_part(np.broadcast_to(shared, power.shape), present, bins, band)
            fitted += shared - smooth
        fitted += -smooth_part(fitted, present, bins, band) if normalise else smooth
    new = bins.bridged(fitted + phases, power_of_bins > 0)
    return np.where(is_usable(new[..., None]), new, old).astype(np.complex64)


def _bins_of_lines(asked: Complex, precisions: Floats) -> NDArray[np.bool_]:
    """Return the bins in which most antennas ask for far more than they do in the bins around.

    A line does that, even if most of it was left out as outliers. A fault of a few antennas reaches
    the others too, but is then far larger in those few.

    Args:
        asked: [antenna, bin], the logarithm of the bandpass that would fit the data best.
        precisions: [antenna, bin], of its real and of its imaginary part.
    """
    present = precisions > 0
    used, lines = present.any(axis=0), np.zeros(present.shape[1], bool)
    sizes = np.where(present, np.abs(asked), np.nan)[:, used]
    medians = np.nanmedian(sizes, axis=0)
    usual = scipy.ndimage.median_filter(medians, _BINS_AROUND_LINE, mode="reflect")
    sigmas = sizes / np.sqrt(usual**2 + 2 / precisions[:, used].clip(1e-300))
    lines[used] = np.nanmedian(sigmas, axis=0) > SIGNIFICANT_SIGMAS
    lines[used] &= medians > _WIDESPREAD * np.nanmean(sizes, axis=0)
    return lines


def _fitted_by_gains(
    sums: SlowSums, old: NDArray[np.complex64], ratios: Complex
) -> NDArray[np.bool_]:
    """Return the bins that the antennas' own gains would leave as quiet as the bins around.

    Gains can fit at most half of a line that lies apart from the model's brightest source. They fit
    all of one that lies on it, but by an amplitude that is common to the antennas.

    Args:
        sums: Those of the pass.
        old: [antenna, bin], the logarithm of the bandpass.
        ratios: Likewise, of the corrected data to the model: g_p times the mean of conj(g_q).
    """
    rows, misfits = sums.misfits
    power, counts = sums.power.sum(axis=0), rows.clip(1e-9)

    def mean(values: NDArray) -> NDArray:
        return (values * sums.power).sum(axis=0) / power.clip(1e-300)

    def usual(values: Floats) -> Floats:
        around, used = np.zeros_like(values), rows > 0
        around[used] = scipy.ndimage.median_filter(values[used], _BINS_AROUND_LINE, mode="reflect")
        return around

    coherence = np.abs(mean(ratios)).clip(1e-6)
    explained = power / 2 * ((mean(np.abs(ratios) ** 2) / coherence) ** 2 - 2 * coherence + 1)
    left = (misfits - explained) / counts
    raised = mean(np.exp(-2 * old.real)) ** 2  # the variance of the noise, by correcting
    noise = raised * usual(left / raised.clip(1e-300))
    earlier = mean(np.abs(old - mean(old)) ** 2)
    explained += power * (earlier - usual(earlier)).clip(0)  # by the passes before
    # The largest errors were left out as outliers, so these gains are only a part of the true ones.
    kept = counts / np.median(rows[rows > 0])
    share = (_LEFT_BY_GAINS / kept**4).clip(_LEFT_BY_GAINS, _MOST_LEFT)
    allowed = share * explained / counts + noise / np.sqrt(counts)
    gains = old + np.log(np.abs(ratios).clip(1e-6) / np.sqrt(coherence)) + 1j * np.angle(ratios)
    common, own = mean(gains).real ** 2, mean(np.abs(gains - mean(gains)) ** 2)
    return (np.abs(left - noise) < allowed) & (common < _MAX_COMMON**2 * own) & (kept > _MIN_KEPT)


def smooth_part(
    amplitudes: Floats, present: NDArray[np.bool_], bins: BandpassBins, band: Span
) -> Floats:
    """Fit a polynomial in frequency to the mean of the antennas' log amplitudes."""
    powers = np.vander(band_position(band, bins.middles), SMOOTH_TERMS)
    counts, totals = present.sum(axis=0), (amplitudes * present).sum(axis=0)
    return powers @ lstsq(powers.T * counts @ powers, totals @ powers, rcond=1e-9)
