"""Detecting that a residual image has reached the noise, so that cleaning can stop a
pass sooner.
"""

import math
from dataclasses import dataclass

_NEAR = 1.1  # times the lowest noise that can be had
_NOISE_PEAK_SLACK = 1.0  # sigmas, above the highest that is expected among so many pixels
_FALLING = 0.7  # a round that finds sky leaves less than this of the peak
_HARMLESS = 3.0  # times the highest peak of the noise: one that will not fall may stay up to here
_GAINING = 0.97  # a round that leaves less than this of the noise is worth another


def chance_peak(noise: float, pixels: int) -> float:
    """Return the highest peak that noise may have among so many pixels."""
    return noise * (math.sqrt(2 * math.log(pixels)) + _NOISE_PEAK_SLACK)


@dataclass(frozen=True)
class NoiseFloor:
    """Evidence from earlier rounds of cleaning about the lowest noise that can be reached.

    All figures are in Jy/beam.
    """

    noise_before: float  # of the residual that the last round began with
    peak_before: float
    went_deep: bool  # that round cleaned down to its final threshold, or nearly
    thermal_noise: float  # 0 if it is not known
    allowed_peak: float = 0.0  # a residual with a lower one has reached it, whatever its noise

    def is_reached(self, noise: float, peak: float, pixels: int) -> bool:
        """Return whether a residual has the lowest noise, and no peak that cleaning could remove.

        Args:
            noise: The residual's noise.
            peak: Its largest absolute value.
            pixels: The number of pixels in the whole image.
        """
        if peak < self.allowed_peak:
            return True
        before = self.noise_before
        settled = self.went_deep and _GAINING * before <= noise <= _NEAR * before
        is_thermal = noise <= _NEAR * self.thermal_noise
        if not (settled or is_thermal):
            return False
        by_chance = chance_peak(noise, pixels)
        if not is_thermal and 0 < self.peak_before < _FALLING * peak:
            return peak <= by_chance  # new gains have bared it, and no round has tried it yet
        return peak <= by_chance or _FALLING * self.peak_before < peak <= _HARMLESS * by_chance


UNKNOWN_FLOOR = NoiseFloor(0.0, 0.0, went_deep=False, thermal_noise=0.0)
