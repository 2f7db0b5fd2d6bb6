"""One step of Newton's method for a chain of gains, from the sums of `antenna_sums`.

Each antenna is fitted with the others held still. Their errors average out over its baselines, so
one step leaves about 1 / sqrt(antennas) of the error, and the major cycles repeat it. What the sky
can do just as well is left to the sky: its flux scale and its smooth spectrum. Every
term is then shrunk by its significance. See docs/calibration.md.
"""

import math
from collections.abc import Iterable
from dataclasses import replace
from itertools import compress
from typing import NamedTuple

import numpy as np
import scipy
from numpy.typing import NDArray

from skyfacet.data.linear import lstsq, pinv
from skyfacet.science.calibration import Flag, GainSummary, Span
from skyfacet.science.calibration import antenna_sums as columns
from skyfacet.science.calibration.antenna_sums import SlowSums, parts_of
from skyfacet.science.calibration.centring import (
    FARTHEST,
    MAX_SHIFT,
    MIN_EXPLAINED,
    shift_in_phases,
)
from skyfacet.science.calibration.chain import (
    FAST_TERMS,
    SPECTRUM_TERMS,
    BandpassBins,
    Floats,
    band_position,
    fast_basis,
)
from skyfacet.science.calibration.directions import Direction
from skyfacet.science.calibration.gain_table import chain_dtype, is_usable, logarithms_of
from skyfacet.science.calibration.shrinkage import shrink, times
from skyfacet.science.calibration.silence import find_silent
from skyfacet.science.calibration.stefcal import WEAKEST

SMOOTH_TERMS = 5
"""The terms of the polynomial in frequency that belongs to the sky, and not to the bandpass."""

_RIDGE = 1e-5  # keeps a fit to one or two channels solvable
_BAND_SAMPLES = 17
_RELIABLE_VARIANCE = 0.04  # of a step across the band, below which its logarithm can be taken
_COHERENT_VARIANCE = 0.2  # of the phases' steps, in square radians: more would lower the amplitudes
_MIN_AMPLITUDE_RATIO = 0.2  # in one step
_LARGEST_LINEAR_STEP = 2.0  # of a log amplitude
_TRIAL_DELAYS = np.linspace(-20, 20, 81)  # as the phase at the band's edge, in radians
_NEWTON_REACH = 1.5  # of those
_MANY_DELAYS = 0.03  # of the solutions
_DELAY_SIGMAS = 5.5
_DELAY_CHANCE = 10.0  # more than the choice of the best delay adds to a chi squared of noise
_LOUD = 3.0  # times the usual variance
_HINT_OF_DELAY = 4.0  # a chi squared beyond `_DELAY_CHANCE`: the misfit may then be a signal
_LARGE_DELAY = 0.5  # radians at the band's edge
_MAX_CHANGE_FOR_BANDPASS = 0.2
_MIN_REST = 0.02  # of a direction's precision: a fainter rest of the sky may be mostly artefacts
_MIN_SCALE = 0.5  # of data over model: less may only mean that the phases are far out
_FAINTEST_DATA = 1e-4  # likewise, whatever the phases: below it the sums hold only rounding
_MIN_UNEXPLAINED = 0.1  # of the scatter: a baseline also holds the error of its other antenna
_UNUSUAL_MISFIT = 2.0  # times that of all intervals: the sky of this one is not the model's
_ORDERLY = 0.5  # the coherence of phases with errors of 48 degrees
_FLARING = 1.2  # times the brightness of most intervals
_SCRAMBLED = 0.25  # of the model's power: a sky that random phases scatter leaves about all of it
_VARYING = 0.5  # rms, of a source's mean brightness: a turning beam gives a few tenths of this
_ONLY_PHASES = 1 / 3  # the most of a change that may show in amplitudes, if phases are its cause
_BINS_AROUND_LINE = 15
_WIDESPREAD = 0.7  # median over mean: 0.94 if all are in error, and near 0.5 if only a few are
_SIGNIFICANT_SIGMAS = 3.0
_SHIFT_CHI_SQUARED = 25.0
_DISPLACING_PHASE = (
    0.1  # rms radians: less moves the sky by less than delays can be trusted to show
)
_HARMLESS_SHIFT = MAX_SHIFT / 3  # a tenth of a beam's mean width, if its axes are as 9 to 1
_UNWRAPPED_PHASE = 0.7  # rms radians, of which half a turn is 4.5 times
_LEAST_WEIGHT = 1e-12  # of the delays: one channel says nothing of a shift
_WIDE_BAND = 1.1  # top over bottom: in a narrower one, the least delay would be a large shift

Complex = NDArray[np.complex128]
_BandMean = tuple[Floats, Floats]  # over the band, and its precision, as [interval, antenna]


class RefinementStatistics(NamedTuple):
    """Statistics of a refinement, as sums that add across blocks of intervals."""

    solutions: float  # that have data
    good: float
    amplitudes: Floats  # [1 + direction, term], the real parts of the coefficients
    amplitude_changes: Floats  # [term], in those of G that were unflagged and still are
    kept: float  # the number of those
    precisions: Floats  # [1 + direction], of the mean amplitude of each part of the sky
    phase_squares: float
    amplitude_squares: float
    phase_chi_squares: float
    amplitude_chi_squares: float
    snrs: float
    snrs_per_jansky: float
    change_squares: float  # of the logarithm of G across the band
    change_chi_squares: float  # of all the fast terms' changes
    scatter: float
    explained: float
    power_squares: float
    log_powers: float
    rows: float
    shift_squares: float  # of the phases by which the gains move the sky
    recentred: float  # blocks in which the delays have shown where the sky lies
    delayed: float  # good solutions with a large delay
    delay_products: Floats  # see `_delay_products`
    model_power: float
    scaled_power: float  # each part's, times the data's scale over it
    whole_power: float  # of the model together with any sources outside it
    whole_scaled: float
    varying: float  # parts of the image whose brightness varies as that of a line or a flare does

    @classmethod
    def total(cls, parts: Iterable["RefinementStatistics"]) -> "RefinementStatistics":
        return cls._make(map(sum, zip(*parts, strict=True)))

    @property
    def offsets(self) -> Floats:
        return self.amplitudes / (self.good or 1)

    @property
    def scale(self) -> float:
        """The brightness of the corrected data, over that of the model."""
        return self.scaled_power / self.model_power if self.model_power else 1.0

    @property
    def brightness(self) -> float:
        """Like `scale`, for the whole sky. It holds even if the directions are on another scale."""
        return self.whole_scaled / self.whole_power if self.whole_power else 1.0

    @property
    def typical_power(self) -> float:
        return math.exp(self.log_powers / self.rows) if self.rows else 0.0

    @property
    def change(self) -> float:
        """The rms change of the logarithm of G, across the band."""
        return math.sqrt(self.change_squares / (self.good or 1))

    @property
    def shift(self) -> float:
        """How far the gains move the sky, as the rms phase that it gives a baseline, in radians."""
        return math.sqrt(2 * self.shift_squares / (self.good or 1))

    def possible_shifts(self, antennas: float) -> tuple[float, float]:
        """Return the least and largest `shift` that the delays allow, however the phases wrap.

        Delays that no shift explains may be clocks, and count once for each of the `antennas`.
        """
        products = self.delay_products
        pull, weight = products[:2, 2], max(products[3, 3], _LEAST_WEIGHT)
        explained = max(pull @ lstsq(products[:2, :2], pull, rcond=1e-6), 0)
        clocks = max(products[2, 2] - explained - self.good, 0) / antennas
        found, doubt = math.sqrt(explained), _SIGNIFICANT_SIGMAS * math.sqrt(1 + clocks)
        return max(found - doubt, 0) * math.sqrt(2 / weight), (found + doubt) * math.sqrt(
            2 / weight
        )

    @property
    def spoils_bandpass(self) -> bool:
        """Whether the fast terms were so far out that the bandpass's step cannot be trusted."""
        return self.change > _MAX_CHANGE_FOR_BANDPASS

    def summary(self) -> GainSummary:
        good, mean, power = self.good or 1, float(self.offsets[0, 0]), self.power_squares or 1
        return GainSummary(
            solutions=int(self.solutions),
            flagged=int(self.solutions - self.good),
            misfit_before=self.scatter / power,
            misfit_after=max(self.scatter - 2 * self.explained, 0) / power,
            phase_rms=math.degrees(math.sqrt(self.phase_squares / good)),
            amplitude_rms=math.sqrt(max(self.amplitude_squares / good - mean**2, 0)),
            mean_amplitude=math.exp(mean),
            snr=self.snrs / good,
            phase_significance=self.phase_chi_squares / good,
            amplitude_significance=self.amplitude_chi_squares / good,
        )


class _Step(NamedTuple):
    """The change that one part of the sky asks of its gains, in a block of intervals."""

    linear: Complex  # [interval, antenna, term], of the gain and not of its logarithm
    precisions: Floats  # [interval, antenna, term, term], of the real and of the imaginary parts
    noise: float  # the variance of a sum `cross`, over its `power`
    noises: Floats  # [interval], likewise, which is more in one with an unusual misfit
    explained: float
    scale: float  # of the data over the model, which has been divided out
    sensitivities: Floats  # [interval, antenna], power over each one's own noise, which may be more
    signals: Floats  # likewise, the chi squared of the data's mean along the model
    own_noises: Floats  # likewise, or infinite if there are too few baselines to tell


def refine_fast_terms(
    sums: Floats,
    old: NDArray[np.void],
    band: Span,
    inside: list[bool],
    amplitudes: bool,
    model_moves: bool,
    share: float = 1.0,
    holds_sky: bool = False,
    model_is_final: bool = False,
    cautious: bool = False,
) -> tuple[NDArray[np.void], RefinementStatistics]:
    """Improve the fast terms in one block of intervals.

    Args:
        sums: [interval, antenna, column], of the residuals that the old gains leave.
        old: [interval, antenna], the old solutions.
        band: The lowest and highest frequency, in Hz.
        inside: For each direction, whether it is inside the image.
        amplitudes: Whether amplitudes may change. Those of sources outside the image always may.
        share: How much of the change is made.
        model_moves: Whether the same residuals will be cleaned. A shift of the sky is then left to
            the model, since if both took it the result would swing to and fro.
        holds_sky: Whether the sky is to stay where the uncalibrated data put it, unless the delays
            show that to be wrong. The block must then hold all the intervals.
        model_is_final: Whether no cleaning will follow, so that a misfit is the antenna's own.
        cautious: Whether the sky may have a line or a flare. A part of the image that does then has
            no gains of its own, and no say in the common ones.

    Returns:
        The new solutions, as [interval, antenna], and their statistics.
    """
    logarithms = np.moveaxis(logarithms_of(old, len(inside)), 2, 0).astype(complex)
    parts, trusted = np.moveaxis(parts_of(sums), 2, 0), old["flag"] == Flag.GOOD
    steps = [_newton_step(each, trusted) for each in parts]
    whole = steps.pop() if inside else steps[0]
    for step in steps:  # a flagged antenna's error is so large that it leaks from part to part
        step.linear[~trusted] = whole.linear[~trusted]
    # While the model is being made, the sky that it lacks looks like a delayed signal too.
    doubted = ~trusted & (old["flag"] != Flag.WEAK) & model_is_final
    jumps, delays, strong, delayed = _large_delays(sums, whole, doubted)
    loud = doubted & _are_loud(whole.own_noises, trusted) & (delayed < _HINT_OF_DELAY)
    whole = whole._replace(signals=np.maximum(whole.signals, delayed))
    flags = _flags(whole, logarithms[0, ..., 0].real, old["flag"], loud)
    flags[strong] = Flag.GOOD  # its delay only made it look weak
    drowned = _drowned_by_outliers(sums, flags)
    drowned |= _following_a_flare(parts[-1], logarithms[0, ..., 0], flags == Flag.GOOD)
    flags[drowned] = Flag.GOOD
    good = (flags == Flag.GOOD) & ~drowned  # the others take the gains of their neighbours
    precisions = [step.precisions * good[..., None, None] for step in steps]
    basis = fast_basis(band, np.linspace(*band, _BAND_SAMPLES))
    shifts = _shift_patterns(sums, band)
    changes: list[NDArray] = []
    for step, own, in_image in zip(steps, precisions, [True, *inside], strict=True):
        change = _as_logarithm(step, basis)
        change[jumps] = delays
        change = _for_all_antennas(change, own)
        if in_image and model_moves:
            change -= 1j * _fitted_patterns(change.imag, own, shifts)
        changes.append(change if amplitudes or not in_image else 1j * change.imag)

    before = _referred_to_mean_phase(logarithms[0], good & trusted)
    offered = [change + own for change, own in zip(changes[1:], logarithms[1:], strict=True)]
    asked, combined = [changes[0], *offered], np.sum(precisions, axis=0)
    varying = [
        cautious and in_image and _varies(step, own, _only_decorrelates(part, good))
        for step, own, part, in_image in zip(
            steps, precisions, parts[: len(steps)], [True, *inside], strict=True
        )
    ]
    estimate = _centred(before + _change_of_steady(asked, precisions, inside, varying), combined)
    new = [_shrunk(estimate, combined, None if amplitudes else before)]
    for own, precision, in_image, was, varies in zip(
        offered, precisions[1:], inside, logarithms[1:], varying[1:], strict=True
    ):
        own = _centred(own + before - new[0], precision)
        own = _shrunk(own, precision, None if amplitudes or not in_image else was)
        new.append(was + _no_more_than_asked(own * (not varies) - was))
    hidden = np.zeros(estimate.shape)
    if model_moves and band[1] > _WIDE_BAND * band[0]:
        hidden = _hidden_shift(estimate.imag, combined, shifts)
        hidden *= _mean_square(new[0].imag, good) > _DISPLACING_PHASE**2
    new[0] = new[0] - 1j * hidden
    held_back = (1 - share) * trusted[..., None] * (np.array([before, *logarithms[1:]]) - new)
    fitted = np.where(good[..., None], new + held_back, np.where(drowned[..., None], new, 0))
    if holds_sky and not hidden.any():
        fitted[0] -= 1j * _pulled_shift(fitted[0].imag, combined, shifts, good)
    wild = ~is_usable(fitted).all(axis=0)
    fitted[:, wild], flags[wild], good[wild], drowned[wild] = 0, Flag.NOT_CONVERGED, False, False

    solutions = np.zeros(old.shape, chain_dtype(len(inside)))
    solutions["gain"], solutions["slopes"] = np.exp(fitted[0, ..., 0]), fitted[0, ..., 1:]
    solutions["snr"], solutions["flag"] = np.sqrt(combined[..., 0, 0]), flags
    if inside:
        solutions["directions"] = np.moveaxis(fitted[1:], 0, 2)
    fitted[:, drowned] = 0
    moved = [
        _centred(now - was, own, static_amplitude=False)
        for now, was, own in zip(fitted, [before, *logarithms[1:]], precisions, strict=True)
    ]
    about_mean = _centred(estimate, combined, static_amplitude=False)[..., 0]
    moving = shift_in_phases(fitted[0, ..., 0].imag, shifts[..., 0], good)
    powers = parts[: len(steps), good, columns.POWER.start].sum(axis=1) * [True, *inside]
    whole_power = float(parts[-1, ..., columns.POWER.start].sum())
    return solutions, RefinementStatistics(
        solutions=float(((flags != Flag.NO_DATA) & ~drowned).sum()),
        good=float(good.sum()),
        amplitudes=fitted.real.sum(axis=(1, 2)),
        amplitude_changes=(fitted[0] - before)[good & trusted].real.sum(axis=0),
        kept=float((good & trusted).sum()),
        precisions=np.array([each[..., 0, 0].sum() / 2 for each in precisions]),
        phase_squares=float((fitted[0, ..., 0].imag ** 2).sum()),
        amplitude_squares=float((fitted[0, ..., 0].real ** 2).sum()),
        phase_chi_squares=float((about_mean.imag**2 * combined[..., 0, 0]).sum()),
        amplitude_chi_squares=float((about_mean.real**2 * combined[..., 0, 0]).sum()),
        snrs=float(solutions["snr"].sum(dtype=float)),
        snrs_per_jansky=float(np.sqrt(sums[good, columns.WEIGHT] / steps[0].noise).sum()),
        change_squares=float((np.abs(moved[0][good] @ basis) ** 2).mean(axis=-1).sum()),
        change_chi_squares=float(sum(map(np.sum, map(_chi_squares, moved, precisions)))),
        scatter=float(parts[0, ..., columns.SCATTER].sum()),
        explained=steps[0].explained,
        power_squares=float(parts[0, ..., columns.POWER_SQUARES].sum()),
        log_powers=float(sums[..., columns.LOG_POWER].sum()),
        rows=float(sums[..., columns.ROWS].sum()),
        shift_squares=float(moving @ moving),
        recentred=float(hidden.any()),
        delayed=float((np.abs(fitted[0, ..., 1].imag) > _LARGE_DELAY).sum()),
        delay_products=_delay_products(estimate.imag, combined, shifts),
        model_power=float(powers.sum()),
        scaled_power=float(powers @ [step.scale for step in steps]),
        whole_power=whole_power,
        whole_scaled=whole_power * whole.scale,
        varying=float(sum(varying)),
    )


def _newton_step(sums: Floats, trusted: NDArray[np.bool_]) -> _Step:
    """Solve one part's normal equations, and judge the noise from the scatter of the baselines.

    So weights need only be relative, and sky that the model lacks counts as noise. A model that is
    too faint would make every step too long, so steps are relative to the data's own brightness.
    The misfit of the model's scale is no noise.

    An interval in which gains would leave far more misfit than in the rest, as one with a flare,
    is judged by its own noise. It then takes its gains from its neighbours.
    """
    cross = sums[..., columns.REAL] + 1j * sums[..., columns.IMAGINARY]
    power, (rows, others) = sums[..., columns.POWER.start], columns.PAIRS
    present, normal = power > 0, np.zeros((*power.shape, FAST_TERMS, FAST_TERMS))
    normal[..., rows, others] = normal[..., others, rows] = sums[..., columns.POWER]
    normal += np.diag([0, _RIDGE, _RIDGE]) * power[..., None, None]
    linear = np.zeros_like(cross)
    linear[present] = times(np.linalg.inv(normal[present]), cross[present])

    used = present & trusted if (present & trusted).any() else present
    squares = sums[present, columns.POWER_SQUARES]
    shares = squares / power[present] ** 2  # 1 / the number of baselines
    excess = cross[used, 0].real.sum() / (power[used].sum() or 1)
    # Chance leaves about this share of the scale's misfit, which cannot be told from noise.
    chance = min(_MIN_UNEXPLAINED, 4 / ((1 / shares[used[present]]).sum() or 1))
    terms = np.zeros((6, *power.shape))
    terms[:, present] = (
        shares * np.abs(cross[present, 0]) ** 2,
        sums[present, columns.SCATTER],
        power[present] * (1 - shares),
        power[present],
        excess**2 * squares,
        excess**2 * squares * chance + 1e-14 * squares,  # an exact model leaves rounding
    )
    alone = _unexplained(terms)
    terms *= used
    explained = terms[0].sum()
    noise = float(_unexplained(terms.sum(axis=(1, 2))))
    own = _unexplained(terms.sum(axis=2))
    noises = np.where(np.isfinite(own) & (own > _UNUSUAL_MISFIT * noise), own, noise)
    # Without regard to phase, the data may show that the model is truly that much too bright.
    incoherent = terms[1].sum() / (squares[used[present]].sum() or 1) + 2 * excess + 1
    scale = max(1 + excess, _MIN_SCALE * math.sqrt(np.clip(incoherent, _FAINTEST_DATA**2, 1)))
    linear[present] = (linear[present] + np.eye(FAST_TERMS)[0] * (1 - scale)) / scale
    precisions = normal * (scale**2 / noises)[:, None, None, None]
    sensitivities = power / np.maximum(np.where(np.isfinite(alone), alone, 0), noises[:, None])
    signals = np.abs(1 + cross[..., 0] / np.where(present, power, 1)) ** 2 * sensitivities
    return _Step(
        linear,
        precisions,
        noise,
        noises,
        float(explained),
        float(scale),
        sensitivities,
        signals,
        alone,
    )


def _unexplained(terms: Floats) -> Floats:
    """Return the noise that gains would leave, which is infinite if they can fit anything."""
    explained, scatter, freedom, power, by_scale, least = terms
    least = np.maximum(_MIN_UNEXPLAINED * (scatter - by_scale), least)
    left = np.maximum(scatter - explained, least)
    judged = 2 * freedom > 1e-3 * power
    return np.divide(left, 2 * freedom, out=np.full_like(left, math.inf), where=judged)


def _are_loud(noises: Floats, trusted: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """Return which of some [interval, antenna] noises are far above the median trusted one."""
    judged = np.isfinite(noises)
    usual = np.median(noises[judged & trusted]) if (judged & trusted).any() else math.inf
    return judged & (noises > _LOUD * usual)


def _flags(
    step: _Step, log_amplitudes: Floats, earlier: NDArray[np.uint8], loud: NDArray[np.bool_]
) -> NDArray[np.uint8]:
    """Flag the antennas that have no data, and those that are dead or nearly so.

    Power is measured without regard to phase. An antenna that is too faint to judge in one interval
    is judged by all of them together. Silent solutions, however many, do not set the standard, and
    they keep their `earlier` flags.
    """
    expected = step.precisions[..., 0, 0] * np.exp(-2 * log_amplitudes)
    present, flagged = expected > 0, (earlier != Flag.GOOD) & (earlier != Flag.NO_DATA)
    flags = np.where(present, Flag.GOOD, Flag.NO_DATA).astype(np.uint8)
    if not present.any():
        return np.where(flagged, earlier, flags)
    sensitivities = step.sensitivities * np.exp(-2 * log_amplitudes)
    silent = find_silent(step.signals, sensitivities, flagged & (earlier != Flag.WEAK), loud)
    freedom, unity = 2 * FAST_TERMS, np.eye(FAST_TERMS)[0]
    found = _chi_squares(step.linear + unity, step.precisions) - freedom
    doubt, standard = _SIGNIFICANT_SIGMAS * math.sqrt(2 * freedom), present & ~silent
    if not standard.any() or np.median(found[standard]) < 2 * doubt:
        standard = present  # since chance may have chosen those
    typical = np.median(found[standard] / expected[standard])
    if typical > 0:  # or else most antennas are lost in the noise, and none is clearly weaker
        excess = (found - WEAKEST**2 * typical * expected) * present
        always = excess.sum(axis=0) < -doubt * np.sqrt(present.sum(axis=0))
        flags[present & ((excess < -doubt) | (always & (excess < 2 * doubt)))] = Flag.WEAK
    return np.where(flagged & silent, earlier, flags)


def _drowned_by_outliers(sums: Floats, flags: NDArray[np.uint8]) -> NDArray[np.bool_]:
    """Return the solutions that have no data only because most of their interval is outliers.

    That may be a flare, which a flag would take out of every image, even that of the outliers.
    """
    lost = (flags == Flag.NO_DATA) & (sums[..., columns.WEIGHT] > 0)
    return lost & _is_mostly_outliers(sums) & (flags == Flag.GOOD).any(axis=0)


def _is_mostly_outliers(sums: Floats) -> NDArray[np.bool_]:
    """Return, as [interval, 1], which have kept under half the usual rows for their weight."""
    rows, weights = sums[..., columns.ROWS].sum(axis=1), sums[..., columns.WEIGHT].sum(axis=1)
    return np.asarray(2 * rows * weights.sum() < weights * rows.sum())[:, None]


def _following_a_flare(sums: Floats, old: Complex, good: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """Return the solutions whose phases have moved a flare onto the model's brightest source.

    They look random, unlike those of most intervals, and they make the data brighter than in most.
    So may a true glitch, but its phases restore the steady sky, which these leave as a misfit.

    Args:
        sums: [interval, antenna, column], for the whole sky.
        old: [interval, antenna], the logarithms of the gains that left them.
        good: [interval, antenna].
    """
    counts, present = good.sum(axis=1).clip(1), good.any(axis=1)
    if not present.any():
        return good
    totals = (sums * good[..., None]).sum(axis=1)
    excess = totals[:, columns.REAL.start] / totals[:, columns.POWER.start].clip(1e-300)
    scales = (1 + excess) * np.exp(2 * (old.real * good).sum(axis=1) / counts)
    misfits = totals[:, columns.SCATTER] / totals[:, columns.POWER_SQUARES].clip(1e-300) - excess**2
    coherences = np.abs((np.exp(1j * old.imag) * good).sum(axis=1) / counts) ** 2
    scale, coherence, misfit = np.median(
        np.array([scales, coherences, misfits])[:, present], axis=1
    )
    is_random = (2 * coherences < coherence) & (coherence > _ORDERLY)
    is_flare = (scales > _FLARING * scale) & (misfits > misfit + _SCRAMBLED)
    return good & (is_random & is_flare)[:, None]


def _as_logarithm(step: _Step, basis: Floats) -> Complex:
    """Turn large linear steps into changes of the logarithm, where the noise allows it."""
    change = step.linear.copy()
    large = (np.abs(change).sum(axis=-1) > 0.02) & (step.precisions[..., 0, 0] > 0)
    gram = basis @ basis.T / basis.shape[1]
    variances = (np.linalg.inv(step.precisions[large]) * gram).sum(axis=(1, 2))
    ratios = 1 + change[large] @ basis
    phases = np.unwrap(np.angle(ratios))
    phases -= math.tau * np.rint(phases[:, basis.shape[1] // 2, None] / math.tau)
    exact = (np.log(np.abs(ratios).clip(_MIN_AMPLITUDE_RATIO)) + 1j * phases) @ pinv(basis)
    change[large] += (exact - change[large]) / (1 + (variances / _RELIABLE_VARIANCE) ** 2)[:, None]
    change[..., 0] += math.log(step.scale)
    return change


def _no_more_than_asked(change: Complex) -> Complex:
    """Limit the changes of a faint direction's log amplitudes, as [interval, antenna, term].

    Its steps are too noisy for `_as_logarithm`, and stay linear. If interference then makes one
    large, it must multiply the gain by 1 + step, and not by exp(step).
    """
    sizes = np.abs(change.real).sum(axis=-1, keepdims=True).clip(_LARGEST_LINEAR_STEP)
    return change.real * np.log1p(sizes).clip(_LARGEST_LINEAR_STEP) / sizes + 1j * change.imag


def _large_delays(
    sums: Floats, whole: _Step, doubted: NDArray[np.bool_]
) -> tuple[NDArray, Complex, NDArray, Floats]:
    """Find the delays that wrap across the band, where Newton's method would go astray.

    An interval that is mostly outliers is judged by its own noise. Its other rows hold the same
    flare, which some delay would always seem to fit, and would then scatter.

    Returns:
        An [interval, antenna] mask of them, their steps as [delay, term], a mask of those whose
        antennas are clearly alive, and each `doubted` solution's chi squared for a delayed signal.
    """
    binned = sums[..., columns.BINNED_REAL] + 1j * sums[..., columns.BINNED_IMAGINARY]
    middles = (np.arange(columns.DELAY_BINS) + 0.5) * 2 / columns.DELAY_BINS - 1
    turned = binned @ np.exp(-1j * np.outer(middles, _TRIAL_DELAYS))
    best = np.abs(turned).argmax(axis=-1)
    peaks = np.take_along_axis(turned, best[..., None], axis=-1)[..., 0]
    nearby = np.abs(turned[..., np.abs(_TRIAL_DELAYS) <= _NEWTON_REACH]).max(axis=-1)
    power = sums[..., columns.BINNED_POWER]
    variances = np.where(_is_mostly_outliers(sums), whole.noises[:, None], whole.noise)
    noise = np.sqrt(variances * power.clip(1e-300))
    clear = np.abs(peaks) > _DELAY_SIGMAS * noise
    jumps = clear & (np.abs(peaks) - nearby > noise)
    strong = jumps & (np.abs(peaks) > WEAKEST * whole.scale * power)
    signals = _chi_squares_of_peaks(peaks, binned) * doubted
    is_clear = np.abs(peaks) * np.sqrt(whole.sensitivities) > _DELAY_SIGMAS * power
    strong &= is_clear | (signals > _DELAY_SIGMAS**2)
    if jumps.mean() > _MANY_DELAYS:  # they spoil their partners' amplitudes and curves too
        jumps = np.abs(peaks) > _SIGNIFICANT_SIGMAS * noise
    phases = np.column_stack([np.angle(peaks[jumps]), _TRIAL_DELAYS[best[jumps]], 0 * power[jumps]])
    steps = 1j * phases + np.eye(FAST_TERMS)[0] * math.log(whole.scale)
    return jumps, steps, strong, signals - _DELAY_CHANCE


def _chi_squares_of_peaks(peaks: Complex, binned: Complex) -> Floats:
    """Judge the peaks of a search for delays by the scatter that they leave among the bins.

    An antenna's own noise cannot judge them, since a delayed signal is a misfit and counts as that.
    The result is the chi squared that noise of any size would pass as seldom, at one delay.
    """
    count = np.count_nonzero(binned, axis=-1)
    shares = np.abs(peaks) ** 2 / (count * (np.abs(binned) ** 2).sum(axis=-1)).clip(1e-300)
    return -2 * (count - 2).clip(0) * np.log((1 - shares).clip(1e-6))


def _for_all_antennas(change: Complex, precisions: Floats) -> Complex:
    """Correct steps that each held the other antennas still, for all being taken at once.

    A common error of amplitude is seen at both ends of a baseline, and a common phase at neither.
    """
    common, power = _mean(change, precisions, 1), precisions[..., 0, 0]
    count = np.maximum((power > 0).sum(axis=1), 1)[:, None]
    phases = (change - common).imag * (1 - 1 / count)[..., None]
    excess = (_chi_squares(phases, precisions) - FAST_TERMS * (power > 0)).sum(axis=1).clip(0)
    coherence = np.exp(-excess / power.sum(axis=1).clip(1e-300) / _COHERENT_VARIANCE)
    return (change - common / 2).real * coherence[:, None, None] + 1j * phases


def _shift_patterns(sums: Floats, band: Span) -> Floats:
    """Return the phases, [(l, m), interval, antenna, term], that would move the sky."""
    places = sums[..., columns.PLACE] / sums[..., columns.ROWS, None].clip(1)
    low, high = band
    return np.moveaxis(places, -1, 0)[..., None] * [1, (high - low) / (high + low), 0]


def _fitted_patterns(values: Floats, precisions: Floats, patterns: Floats) -> Floats:
    """Return the mixture of some patterns that fits the values best."""
    patterns = np.array([each - _mean(each, precisions, 1) for each in patterns])
    pulls = times(precisions, patterns).reshape(len(patterns), -1)
    normal = pulls @ patterns.reshape(pulls.shape).T
    return np.tensordot(lstsq(normal, pulls @ values.ravel(), rcond=1e-6), patterns, 1)


def _hidden_shift(phases: Floats, precisions: Floats, patterns: Floats) -> Floats:
    """Return the part of the phases that only follows a model which is out of place.

    It shows as delays in proportion to the antennas' places. It is believed only if it explains
    most of the delays, since real clocks would otherwise move the sky.
    """
    patterns = np.array([each - _mean(each, precisions, 1) for each in patterns])
    roots = np.sqrt(precisions[..., 1, 1]).ravel()
    design, delays = patterns[..., 1].reshape(2, -1) * roots, phases[..., 1].ravel() * roots
    shift = lstsq(design.T, delays, rcond=1e-6)
    explained = np.sum((shift @ design) ** 2)
    excess = max(delays @ delays - np.count_nonzero(roots), explained)  # beyond their noise
    is_real = explained > max(MIN_EXPLAINED * excess, _SHIFT_CHI_SQUARED)
    hidden = np.tensordot(shift * is_real, patterns, 1)
    return hidden * (np.std(hidden[..., 0]) < FARTHEST)


def _pulled_shift(
    phases: Floats, precisions: Floats, patterns: Floats, used: NDArray[np.bool_]
) -> Floats:
    """Return the part of the phases that moves the sky, if an incomplete model has pulled them so.

    Later models would follow it. A large shift is left for `safeguards` to see, since the gains are
    then of another source. So is a harmless one among large errors, which make such by chance.
    """
    shift = _fitted_patterns(phases, precisions, patterns) * used[..., None]
    size, errors = math.sqrt(2 * _mean_square(shift, used)), math.sqrt(_mean_square(phases, used))
    least = _HARMLESS_SHIFT * (errors > _DISPLACING_PHASE)
    return shift * (least < size < MAX_SHIFT and errors < _UNWRAPPED_PHASE)


def _mean_square(phases: Floats, used: NDArray[np.bool_]) -> float:
    """Return that of [interval, antenna, term] phases in the middle of the band."""
    return float((phases[used, 0] ** 2).sum() / (used.sum() or 1))


def _delay_products(phases: Floats, precisions: Floats, patterns: Floats) -> Floats:
    """Return the sums for fitting a shift of the sky to the delays alone.

    They are the weighted products of four columns: the delays of a shift in l, those of one in m,
    those that were found, and the delay that goes with a radian of a shift's phase.
    """
    patterns = np.array([each - _mean(each, precisions, 1) for each in patterns])
    per_radian = np.abs(patterns[..., 1]).sum() / (np.abs(patterns[..., 0]).sum() or 1)
    shared = precisions[..., 0, 1] ** 2 / precisions[..., 0, 0].clip(1e-300)  # with the phase
    weights = (precisions[..., 1, 1] - shared).clip(0).ravel()
    delays = np.reshape([*patterns[..., 1], phases[..., 1]], (3, -1))
    values = np.vstack([delays, np.full(weights.shape, per_radian)])
    return (values * weights) @ values.T


def _only_decorrelates(sums: Floats, good: NDArray[np.bool_]) -> bool:
    """Return whether a part of the sky keeps its power on each baseline while it seems to fade.

    Errors of phase do that, if their size changes with time. A flare's power goes with its
    brightness, and noise or other sources only make the power change more.
    """
    totals = (sums * good[..., None]).sum(axis=1)
    totals = totals[totals[:, columns.POWER_SQUARES] > 0]
    if not len(totals):
        return False
    brightness = 1 + totals[:, columns.REAL.start] / totals[:, columns.POWER.start]
    powers = totals[:, columns.SCATTER] / totals[:, columns.POWER_SQUARES] + 2 * brightness - 1
    return bool(powers.std() < _ONLY_PHASES * (brightness**2).std())


def _varies(step: _Step, precisions: Floats, decorrelates: bool) -> bool:
    """Return whether all the antennas see a part of the sky come and go, in time or frequency.

    Errors differ between antennas, so that is the sky's own doing. Where such a source is absent
    its phases are random, and gains that followed them would take it out of the image.
    If it only `decorrelates`, its changes with time do not count.
    """
    common = _mean(step.linear.real, precisions, 1)
    pooled = precisions.sum(axis=1, keepdims=True) / 2  # each baseline is in two antennas' sums
    if decorrelates:
        common[..., 0] = _mean(common, pooled, 0)[..., 0]
    freedom = FAST_TERMS * np.count_nonzero(pooled[..., 0, 0])
    chance = freedom + _SIGNIFICANT_SIGMAS * math.sqrt(2 * freedom)
    return bool(_chi_squares(common, pooled).sum() - chance > _VARYING**2 * pooled[..., 0, 0].sum())


def _change_of_steady(
    asked: list[Complex], precisions: list[Floats], inside: list[bool], varying: list[bool]
) -> Complex:
    """Find the change of G from the parts of the sky that are not `varying`: see `_common_change`.

    If the whole image varies then the gains may be the cause, and every part counts.
    """
    parts = [*zip(asked, precisions, [True, *inside], strict=True)]
    steady = [each for each, varies in zip(parts, varying, strict=True) if not varies]
    if any(in_image for _, _, in_image in steady):  # the first of those stands for the rest
        parts = sorted(steady, key=lambda each: not each[2]) if varying[0] else steady
    asked, precisions, (_, *inside) = map(list, zip(*parts, strict=True))
    amplitudes = _common_change([each.real for each in asked], precisions, inside, (0, 1))
    return amplitudes + 1j * _common_change([each.imag for each in asked], precisions, inside, 1)


def _common_change(
    asked: list[Floats], precisions: list[Floats], inside: list[bool], free: int | tuple[int, ...]
) -> Floats:
    """Find the change of G's amplitudes or phases, from every part of the sky that agrees with it.

    A bright source measures G best, unless it has gains of its own. So each counts for as much as
    its difference from the others allows.

    Args:
        asked: [interval, antenna, term] for the rest of the sky, and then for each direction.
        precisions: Likewise.
        inside: For each direction, whether it is a part of the model.
        free: The axes over which a mean difference says nothing about the gains. That mean is
            taken from the whole model, since the directions may leave only rounding for the rest.
    """
    if len(asked) == 1:
        return asked[0]
    rest, total, means = asked[0], precisions[0].copy(), []
    pulls = times(total, rest - _mean(rest, total, free))
    for own, its in zip(asked, precisions, strict=True):
        power = its[..., 0, 0]
        means.append((times(its, own - _mean(own, its, free))[..., 0] / power.clip(1e-300), power))
    for place, (own, its) in enumerate(zip(asked[1:], precisions[1:], strict=True), 1):
        variance = _own_variance(means[place], means[0], means[1:place] + means[place + 1 :])
        shares = 1 / (1 + variance * its[..., :1, 0])
        total += shares[..., None] * its
        pulls += shares * times(its, own - _mean(own, its, free))
    present, combined = total[..., 0, 0] > 0, np.zeros_like(rest)
    combined[present] = times(np.linalg.inv(total[present]), pulls[present])
    model = [np.hstack([*compress(each, [True, *inside])]) for each in (asked, precisions)]
    return combined + _mean(model[0], model[1], free) * present[..., None]


def _own_variance(own: _BandMean, rest: _BandMean, others: list[_BandMean]) -> float:
    """Estimate the variance of a direction's own gains, from every part's means.

    The rest of the sky is often too faint to show it, but then agreeing with any other direction
    sets a limit.
    """

    def difference(other: _BandMean) -> tuple[float, float]:
        """Return the variance of a difference beyond its noise, and that of the noise."""
        weights = own[1] * other[1] / (own[1] + other[1]).clip(1e-300)
        if not weights.any():
            return 0.0, math.inf
        noise = np.count_nonzero(weights) / weights.sum()
        return np.average(np.abs(own[0] - other[0]) ** 2, weights=weights) - noise, noise

    pairs = [difference(each) for each in (rest, *others)]
    at_most = min(max(excess, noise / 4) for excess, noise in pairs)
    at_least = 0.0
    if rest[1].sum() > _MIN_REST * own[1].sum():
        at_least = pairs[0][0] - _SIGNIFICANT_SIGMAS * pairs[0][1]
    return max(at_most, at_least) if at_most < math.inf else 0.0


def _referred_to_mean_phase(logarithms: Complex, used: NDArray[np.bool_]) -> Complex:
    """Turn each interval's phases so that their mean is 0, and wrap them about that."""
    phasors = np.exp(1j * logarithms[..., 0].imag)
    out = logarithms.copy()
    out[..., 0].imag = np.angle(phasors / np.exp(1j * np.angle((phasors * used).sum(1)))[:, None])
    return out


def _centred(values: Complex, precisions: Floats, static_amplitude: bool = True) -> Complex:
    """Take out each interval's mean phase, and the mean amplitude of all unless it is wanted."""
    values = values - 1j * _mean(values.imag, precisions, 1)
    return values if static_amplitude else values - _mean(values.real, precisions, (0, 1))


def _shrunk(values: Complex, precisions: Floats, amplitudes_of: Complex | None) -> Complex:
    """Shrink phases towards 0, and amplitudes towards their mean unless others are to be kept."""
    phases = 1j * shrink(values.imag, precisions)
    if amplitudes_of is not None:
        return amplitudes_of.real + phases
    mean = _mean(values.real, precisions, (0, 1))
    return mean + shrink(values.real - mean, precisions) + phases


def _mean(values: NDArray, precisions: Floats, axis: int | tuple[int, ...]) -> NDArray:
    """Return the weighted mean of [interval, antenna, term] values, keeping their dimensions."""
    inverses = pinv(precisions.sum(axis, keepdims=True), hermitian=True)
    return times(inverses, times(precisions, values).sum(axis, keepdims=True))


def _chi_squares(values: NDArray, precisions: Floats) -> Floats:
    return (values.conj() * times(precisions, values)).real.sum(axis=-1)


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
    If `cautious`, a bin that holds a line takes the gains of its neighbours.
    """
    power, present = sums.power, sums.power > 0
    if not (present.any() and sums.scatter[0]):
        return old
    scale = max(1 + sums.cross.real.sum() / power.sum(), _MIN_SCALE)  # as in `_newton_step`
    precision = power * scale**2 * 2 * sums.scatter[1] / sums.scatter[0]
    change = (
        np.divide(sums.cross + power, scale * power, out=np.ones_like(sums.cross), where=present)
        - 1
    )
    if cautious:
        steady = ~_bins_of_lines(old + change, precision) | _only_turned(old, 1 + change, present)
        change, power, precision = change * steady, power * steady, precision * steady
    reliable = 1 / (1 + (precision * _RELIABLE_VARIANCE + 1e-30) ** -2)
    exact = np.log(np.abs(1 + change).clip(_MIN_AMPLITUDE_RATIO)) + 1j * np.angle(1 + change)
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
        smooth = _smooth_part(estimate.real, present, bins, band)
        fitted = shrunk(estimate.real - smooth)
        fitted += -_smooth_part(fitted, present, bins, band) if normalise else smooth
    new = fitted + phases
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
    lines[used] = np.nanmedian(sigmas, axis=0) > _SIGNIFICANT_SIGMAS
    lines[used] &= medians > _WIDESPREAD * np.nanmean(sizes, axis=0)
    return lines


def _only_turned(
    old: NDArray[np.complex64], ratios: Complex, present: NDArray[np.bool_]
) -> NDArray[np.bool_]:
    """Return the bins in which the antennas ask for phases, and for hardly any amplitudes.

    Those are their own errors, since a line that turned the phases would change the amplitudes too.

    Args:
        old: [antenna, bin], the logarithm of the bandpass.
        ratios: Likewise, of the corrected data to the model. The partners' phases dim each of them.
        present: Likewise, which have data.
    """
    turns = np.angle(ratios)
    coherence = np.abs((np.exp(1j * turns) * present).sum(axis=0)) / present.sum(axis=0).clip(1)
    amplitudes = old.real + np.log(np.abs(ratios).clip(1e-300) / coherence.clip(1e-6))
    sizes = np.linalg.norm(np.array([amplitudes, old.imag + turns]) * present, axis=1)
    return np.asarray(sizes[0] < _ONLY_PHASES * sizes[1])


def _smooth_part(
    amplitudes: Floats, present: NDArray[np.bool_], bins: BandpassBins, band: Span
) -> Floats:
    """Fit a polynomial in frequency to the mean of the antennas' log amplitudes."""
    powers = np.vander(band_position(band, bins.middles), SMOOTH_TERMS)
    counts, totals = present.sum(axis=0), (amplitudes * present).sum(axis=0)
    return powers @ lstsq(powers.T * counts @ powers, totals @ powers, rcond=1e-9)


def following_gains(
    source: Direction, band: Span, fast: Floats, bins: BandpassBins, bandpass: Floats
) -> Direction:
    """Return a source outside the image as it appears once all the antennas' gains have changed.

    Args:
        source: As the old gains corrected it.
        band: The lowest and highest frequency, in Hz.
        fast: [term], the common change in the logarithm of the amplitude of G.
        bins: Those of the bandpass.
        bandpass: [bin], likewise, and 0 where it has no data.
    """
    change, [point] = fast @ fast_basis(band, bins.middles), source.points
    change += _smooth_part(bandpass[None], bandpass[None] != 0, bins, band)
    powers = np.vander(band_position(band, bins.middles), len(point.spectrum), True)
    spectrum = np.array(point.spectrum) * math.exp(-2 * change.mean())
    spectrum += lstsq(powers, powers @ spectrum * np.expm1(2 * (change.mean() - change)), 1e-7)
    return replace(source, points=(replace(point, spectrum=tuple(spectrum.tolist())),))


def refine_spectrum(direction: Direction, sums: Floats) -> Direction:
    """Improve the spectrum of a source outside the image, from its row of `SlowSums.spectra`."""
    if direction.inside:
        return direction
    powers = np.arange(SPECTRUM_TERMS)
    normal = sums[SPECTRUM_TERMS:][powers[:, None] + powers]
    change = lstsq(normal, sums[:SPECTRUM_TERMS], rcond=1e-7)
    [point] = direction.points
    spectrum = tuple((point.spectrum + change).tolist())
    return replace(direction, points=(replace(point, spectrum=spectrum),))
