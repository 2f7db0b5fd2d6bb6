"""The sums from which a pass estimates its noise. `science.thermal_noise` makes and reads them."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Self

NoiseBounds = tuple[float, float]
"""The least and the most that a sample's variance times its weight can be: see `formats.noise`."""


def widest(parts: Iterable[NoiseBounds | None]) -> NoiseBounds | None:
    """Return bounds that hold for any mixture of some data, or None if a part has none."""
    given = list(parts)
    known = [each for each in given if each]
    if not known or len(known) < len(given):
        return None
    return min(least for least, _ in known), max(most for _, most in known)


@dataclass(frozen=True)
class Scatter:
    """A histogram of estimates of one variance, each of which has an importance."""

    octaves: dict[int, tuple[float, float]] = field(default_factory=dict)
    """For the estimates from 2^(key - 1) up to 2^key: the sum of their importances, and the sum of
    each times its importance."""
    importance_squares: float = 0.0

    def __add__(self, other: Self) -> "Scatter":
        octaves = dict(self.octaves)
        for octave, (importance, total) in other.octaves.items():
            before = octaves.get(octave, (0.0, 0.0))
            octaves[octave] = before[0] + importance, before[1] + total
        return Scatter(octaves, self.importance_squares + other.importance_squares)


@dataclass(frozen=True)
class NoiseSums:
    """Sums over chunks of residuals, with data weights w and imaging weights W.

    They differ greatly across the uv plane, so every chunk must be counted exactly once.
    """

    everywhere: Scatter = field(default_factory=Scatter)
    closest: Scatter = field(default_factory=Scatter)  # of samples that all but coincide in uv
    variances: float = 0.0  # sum W^2 / w
    weights: float = 0.0  # sum W
    samples: int = 0  # that are selected
    outliers: float = 0.0  # of those, each by the share that it lost
    visibilities: int = 0  # that the chunks count for in a tally
    flagged: float = 0.0  # of the `samples`, by the data or by their gains

    def __add__(self, other: Self) -> "NoiseSums":
        return NoiseSums(
            self.everywhere + other.everywhere,
            self.closest + other.closest,
            self.variances + other.variances,
            self.weights + other.weights,
            self.samples + other.samples,
            self.outliers + other.outliers,
            self.visibilities + other.visibilities,
            self.flagged + other.flagged,
        )
