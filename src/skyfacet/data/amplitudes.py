"""The sums by which a pass bounds its own error. `science.amplitudes` makes them."""

import math
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import NamedTuple, Self

_SIGNIFICANT = 6.0  # standard deviations
_EXCLUDED = 3.0  # the same, above the scores that were found


class ImageError(NamedTuple):
    """Estimates of the largest error in an image, and of its rms, in Jy/beam."""

    steady: float = 0.0  # from sources, which is the same in every sub-band
    random: float = 0.0  # which averages down over sub-bands
    rms: float = 0.0  # of that part

    @classmethod
    def of(cls, statistics: Mapping[str, float]) -> Self:
        """Read it from a step's statistics, which lack it if the image is empty."""
        return cls(*(statistics.get(f"{name}_error", 0.0) for name in cls._fields))

    @property
    def statistics(self) -> dict[str, float]:
        return {f"{name}_error": value for name, value in self._asdict().items()}

    def relative_to(self, peak: float, rms: float) -> float:
        """Return the relative error, up to 1, given the image's largest absolute value and rms.

        Some of the error lies all over the image, even if the sky is in one corner of it.
        """
        pairs = (self.steady + self.random, peak), (self.rms, rms)
        return max(error and error / max(size, error) for error, size in pairs)


@dataclass(frozen=True)
class PredictedSums:
    """How large some predicted visibilities are. More of them can only raise both figures."""

    peak: float = 0.0  # Jy: one of the largest amplitudes
    power: float = 0.0  # sum |V|^2

    def __add__(self, other: Self) -> "PredictedSums":
        return PredictedSums(max(self.peak, other.peak), self.power + other.power)


@dataclass(frozen=True)
class PredictionError:
    """Estimates of the errors of a model's visibilities, in Jy, whatever their values are."""

    peak: float = 0.0
    rms: float = 0.0

    def times(self, factor: float) -> "PredictionError":
        return PredictionError(factor * self.peak, factor * self.rms)

    def relative_to(self, sums: PredictedSums, samples: float) -> float:
        """Return the relative error, up to 1, of so many samples, some of which have these sums."""
        if not samples:
            return 0.0
        pairs = (self.peak, sums.peak), (self.rms, math.sqrt(sums.power / samples))
        return max(error and error / max(size, error) for error, size in pairs)


@dataclass(frozen=True)
class Evidence:
    """Sums over groups of samples, each with a size and a score.

    A score is 0 on average for noise, and 1 for a lone source. It grows as the fourth power of
    the source's share of the amplitude.
    """

    sizes: float = 0.0
    scores: float = 0.0  # each times its size
    squares: float = 0.0  # of those

    def __add__(self, other: Self) -> "Evidence":
        return Evidence(
            self.sizes + other.sizes, self.scores + other.scores, self.squares + other.squares
        )

    @property
    def share(self) -> float:
        """The share of the amplitude that is surely a source's."""
        if self.scores <= _SIGNIFICANT * math.sqrt(self.squares):
            return 0.0
        return float(min(self.scores / self.sizes, 1) ** 0.25)

    @property
    def largest_share(self) -> float:
        """The share of the amplitude that a source could have, and still score no higher."""
        if not self.sizes:
            return 1.0
        highest = max(self.scores, 0) + _EXCLUDED * math.sqrt(self.squares)
        return float(min(highest / self.sizes, 1) ** 0.25)


@dataclass(frozen=True)
class Amplitudes:
    """Estimates of sums over on-grid samples with imaging weights W. They add up over chunks."""

    weight: float = 0.0  # sum W
    power: float = 0.0  # sum |W V|^2
    source: float = 0.0  # sum W times the source's amplitude, in chunks that show one by themselves
    rest: float = 0.0  # sum W |V| in the other chunks, whose evidence is pooled
    fringes: Evidence = field(
        default_factory=Evidence
    )  # or of neighbouring rows, if they are short
    pairs: Evidence = field(default_factory=Evidence)
    repeated: float = 0.0  # what `power` gains if each run of equal values counts as one sample

    def __add__(self, other: Self) -> "Amplitudes":
        return Amplitudes(
            self.weight + other.weight,
            self.power + other.power,
            self.source + other.source,
            self.rest + other.rest,
            self.fringes + other.fringes,
            self.pairs + other.pairs,
            self.repeated + other.repeated,
        )

    @property
    def brightest(self) -> float:
        """About the peak, in Jy/beam, of an image that was centred on the brightest source."""
        pooled = self.rest * max(self.fringes.share, self.pairs.share)
        return (self.source + pooled) / (self.weight or 1)

    @property
    def hidden(self) -> float:
        """A bound on that peak, in Jy/beam, for a source that the samples' noise hides."""
        share = max(self.fringes.largest_share, self.pairs.largest_share)
        return self.rest * share / (self.weight or 1)

    @property
    def run_length(self) -> float:
        """About how many neighbouring channels have one value, and so are rounded alike."""
        return 1 + self.repeated / (self.power or 1)

    def scatter(self, gridded_weight: float) -> float:
        """Return the rms, in Jy/beam, of the image of the same samples with random phases."""
        return math.sqrt(self.power / (self.weight or 1) / gridded_weight / 2)
