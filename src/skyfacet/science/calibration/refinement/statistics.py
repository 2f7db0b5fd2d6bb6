"""The statistics of a refinement, by which a run judges its gains."""

import math
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from skyfacet.data.linear import lstsq
from skyfacet.data.sky import SPEED_OF_LIGHT
from skyfacet.science.calibration import GainSummary, Span
from skyfacet.science.calibration.gains.chain import (
    Floats,
)
from skyfacet.science.calibration.refinement.newton import SIGNIFICANT_SIGMAS
from skyfacet.science.calibration.refinement.sky_shift import fitted_offset

_MAX_CHANGE_FOR_BANDPASS = 0.2
VARIABLE = 0.05  # rms, of a source's flux
_STEADY = 0.02  # likewise: the misfit of an early model changes by this much as the Earth turns
_VARIABLE_SIGMAS = 30.0  # of its changes: the artefacts of fainter ones are too low to be cleaned
_LEAST_WEIGHT = 1e-12  # of the delays: one channel says nothing of a shift


class RefinementStatistics(NamedTuple):
    """Statistics of a refinement, as sums that add across blocks of intervals."""

    solutions: float  # that have data
    good: float
    amplitudes: Floats  # [1 + direction, term], the real parts of the coefficients
    amplitude_changes: Floats  # [term], in those of G that were unflagged and still are
    kept: float  # the number of those
    precisions: Floats  # [1 + direction], of the mean amplitude of each part of the sky
    phase_squares: float
    own_phase_squares: float  # of the directions, beyond G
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
    recentred: float  # blocks in which delays or turning phases have shown where the sky lies
    delay_products: Floats  # see `delay_products`
    model_power: float
    scaled_power: float  # each part's, times the data's scale over it
    whole_power: float  # of the model together with any sources outside it
    whole_scaled: float
    median_levels: Floats  # of this block's residuals, which do not add: see `loudness`
    varying: float  # parts of the image whose brightness varies as that of a line or a flare does
    light_curves: Floats  # [2, 1 + direction], of their shared log amplitudes a, and of exp(2 a)
    changes_of_sky: Floats  # likewise, of a and a^2, with that which the rest of the sky asks for
    own_offsets: Floats  # [1 + direction], the `offset_equations` of the phases of those outside
    flag_digest: float = 0.0  # equal in two tables only if they take the same samples away

    @classmethod
    def total(cls, parts: Iterable["RefinementStatistics"]) -> "RefinementStatistics":
        return cls._make(map(sum, zip(*parts, strict=True)))

    @property
    def offsets(self) -> Floats:
        """The mean log amplitudes, by which a direction's model keeps its source's mean flux."""
        offsets = self.amplitudes / (self.good or 1)
        if self.good:
            logarithms, powers = self.light_curves / self.good
            offsets[:, 0] += np.log(powers) / 2 - logarithms
        return offsets

    @property
    def variable_sources(self) -> int:
        """The number of directions whose light curves are both large and clear."""
        return int(np.sum(self._clear_variances[1:] > VARIABLE**2))

    def rest_varies(self, antennas: float) -> bool:
        """Return whether the rest of the sky changes by more than so many gains share by chance."""
        chance = 4 * self.summary().amplitude_rms ** 2 / antennas
        return bool(self._clear_variances[0] > _STEADY**2 + SIGNIFICANT_SIGMAS * chance)

    @property
    def _clear_variances(self) -> Floats:
        """The variance in time of each part's log flux, or 0 if that is not clear."""
        means, squares = self.changes_of_sky / (self.good or 1)
        variances = 4 * (squares - means**2)
        return np.asarray(variances * (variances * self.precisions > _VARIABLE_SIGMAS**2))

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

    def displacement(self, column: int, band: Span, antennas: float) -> tuple[float, float]:
        """Return how far the own phases of a source outside move it, along l and m.

        An antenna's place is measured from the middle of the other `antennas`, and so too far out.
        """
        per_metre = fitted_offset(self.own_offsets[column]) * antennas / max(antennas - 1, 1)
        along_l, along_m = (per_metre * SPEED_OF_LIGHT / (math.pi * sum(band))).tolist()
        return along_l, along_m

    def possible_shifts(self, antennas: float) -> tuple[float, float]:
        """Return the least and largest `shift` that the delays allow, however the phases wrap.

        Delays that no shift explains may be clocks, and count once for each of the `antennas`.
        """
        products = self.delay_products
        pull, weight = products[:2, 2], max(products[3, 3], _LEAST_WEIGHT)
        explained = max(pull @ lstsq(products[:2, :2], pull, rcond=1e-6), 0)
        clocks = max(products[2, 2] - explained - self.good, 0) / antennas
        found, doubt = math.sqrt(explained), SIGNIFICANT_SIGMAS * math.sqrt(1 + clocks)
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
