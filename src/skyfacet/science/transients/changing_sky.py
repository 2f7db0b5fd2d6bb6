"""What the solver of the fast terms must leave to a sky with flares, lines or variable sources."""

import math
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from skyfacet.science.calibration.gains.chain import (
    FAST_TERMS,
    Floats,
)
from skyfacet.science.calibration.refinement.common_gains import mean_of_model
from skyfacet.science.calibration.refinement.newton import (
    SIGNIFICANT_SIGMAS,
    Complex,
    Step,
    chi_squares,
    weighted_mean,
)
from skyfacet.science.calibration.refinement.sky_parts import SkyParts, SteadySky
from skyfacet.science.calibration.solving import antenna_sums as columns
from skyfacet.science.transients.shared_amplitudes import (
    Vote,
    level_of_block,
    light_curve,
    shared_change,
    without_changes_of_sky,
)

_VARYING = 0.5  # rms, of a source's mean brightness: a turning beam gives a few tenths of this
_FADED = 0.25  # of that brightness
_ONLY_PHASES = 1 / 3  # the most of a change that may show in amplitudes, if phases are its cause


class ChangingSky(SteadySky):
    """A sky in which each direction inside the image has a light curve, and any part may flare.

    Args:
        parts: Those of one block of intervals.
        has_neighbours: Whether there are other blocks, over which the amplitudes are normalised.
    """

    def __init__(self, parts: SkyParts, has_neighbours: bool = False) -> None:
        super().__init__(parts)
        self._has_neighbours, self.has_curves = has_neighbours, [False, *parts.inside]
        sums = np.moveaxis(columns.parts_of(parts.sums), 2, 0)
        self._decorrelating = [_only_decorrelates(each, parts.good) for each in sums]
        self.varying = [
            in_image and _sky_varies(parts.steps[n], parts.precisions[n], self._decorrelating[n])
            for n, in_image in enumerate([True, *parts.inside])
        ]

    def asked_of_antennas(self) -> list[Complex]:
        """Give every part the whole model's mean amplitude in each interval.

        A light curve then does not pass for gains of its source's own. That would leave G to
        fainter parts, whose sums hold that source's sidelobes.
        """
        asked, precisions = self.parts.asked, self.parts.precisions
        if not any(self.has_curves):
            return asked
        whole = mean_of_model([each.real for each in asked], precisions, self.parts.inside, 1)
        pairs = zip(asked, precisions, strict=True)
        return [own - weighted_mean(own.real, its, 1) + whole for own, its in pairs]

    def common_gains(self, estimate: Complex, shrunk: Callable[[Complex], Complex]) -> Complex:
        """Leave the directions their light curves, and keep a true drift."""
        parts = self.parts
        if not (any(self.has_curves) and parts.amplitudes):
            return shrunk(estimate)
        powers = columns.parts_of(parts.sums)[..., -1, columns.POWER.start]
        seen = powers.sum(axis=0, where=parts.good)
        seen /= parts.sums[..., columns.WEIGHT].sum(axis=0, where=parts.good).clip(1e-300)
        votes = self._votes()
        amplitudes = without_changes_of_sky(estimate.real, parts.combined, votes, seen)
        new = shrunk(amplitudes + 1j * estimate.imag)
        if self._has_neighbours:
            new += level_of_block(votes) - weighted_mean(new.real, parts.combined, (0, 1))
        return new

    def split_curve(self, part: int, gains: Complex) -> tuple[Floats, Complex]:
        """Take all that the antennas share from the gains, and keep as much as is significant."""
        if not self.has_curves[part]:
            return super().split_curve(part, gains)
        parts, precisions = self.parts, self.parts.precisions[part]
        # It need not wait for the antennas' amplitudes, unless phases are what dims the source.
        is_early = not (parts.amplitudes or self._decorrelating[part])
        curve = light_curve(gains.real + parts.measured[part].real * is_early, precisions)
        if self.varying[part]:  # the logarithm of a source that goes out would fall without end
            curve *= _never_fades(parts.steps[part], precisions)
        return curve, gains - shared_change(gains.real, precisions)

    def handed_over(self, held_back: Complex) -> Floats | float:
        """G hands a light curve over at once, which changes no direction's total."""
        if not any(self.has_curves):
            return 0.0
        if self._has_neighbours:
            return weighted_mean(held_back.real, self.parts.combined, 1)
        return shared_change(held_back.real, self.parts.combined)

    def _votes(self) -> list[Vote]:
        """A direction that shares a brighter one's gains has no vote, as it may be an artefact."""
        parts = self.parts
        neighbours = [1 + each for _, *others in parts.groups for each in others]
        return [
            ((parts.before + parts.asked[part]).real, parts.precisions[part])
            for part, in_image in enumerate([True, *parts.inside])
            if in_image and part not in neighbours
        ]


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


def _never_fades(step: Step, precisions: Floats) -> bool:
    """Return whether a part of the sky keeps a good share of its brightness in every interval."""
    return bool((1 + weighted_mean(step.linear.real, precisions, 1)[..., 0] > _FADED).all())


def _sky_varies(step: Step, precisions: Floats, decorrelates: bool) -> bool:
    """Return whether all the antennas see a part of the sky come and go, in time or frequency.

    Errors differ between antennas, so that is the sky's own doing. Where such a source is absent
    its phases are random, and gains that followed them would take it out of the image.
    If it only `decorrelates`, its changes with time do not count.
    """
    common = weighted_mean(step.linear.real, precisions, 1)
    pooled = precisions.sum(axis=1, keepdims=True) / 2  # each baseline is in two antennas' sums
    if decorrelates:
        common[..., 0] = weighted_mean(common, pooled, 0)[..., 0]
    freedom = FAST_TERMS * np.count_nonzero(pooled[..., 0, 0])
    chance = freedom + SIGNIFICANT_SIGMAS * math.sqrt(2 * freedom)
    return bool(chi_squares(common, pooled).sum() - chance > _VARYING**2 * pooled[..., 0, 0].sum())
