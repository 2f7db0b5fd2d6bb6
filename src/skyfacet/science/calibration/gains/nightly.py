"""Correcting each of several observations by its own table of gains. See docs/deep-fields.md."""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from functools import lru_cache
from itertools import product

from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.data.rejection import Rejection
from skyfacet.errors import SkyfacetError
from skyfacet.science.calibration import Span
from skyfacet.science.calibration.gains.correction import Correction
from skyfacet.science.calibration.gains.directions import Spared
from skyfacet.science.calibration.gains.gain_table import GainTable


@dataclass(frozen=True)
class Night:
    """The times and frequencies of one observation, by which its chunks are told from others'."""

    times: Span  # seconds since MJD 0
    windows: tuple[Span, ...]  # Hz
    table: int | None  # the number of its gains, or None if it is taken as it is
    scale: float = 1.0  # its brightness over the field's, once those have corrected it
    outliers: float | None = None
    """The threshold of its own run, which is 0 if that kept every sample. Format 6 has none."""
    min_uv: float = 0.0  # as for `Rejection`
    spared: tuple[Spared, ...] = ()  # where that run found its outliers to be sky

    def own(self, rejection: Rejection | None) -> Rejection | None:
        """Return how a pass that rejects outliers does so in this night."""
        if not rejection or self.outliers is None:
            return rejection
        if not self.outliers:
            return replace(rejection, min_uv=math.inf)  # so every sample is short enough to stay
        return replace(rejection, threshold=self.outliers, min_uv=self.min_uv)

    def holds(self, sampling: Sampling) -> bool:
        assert sampling.times is not None
        hertz, (first, last) = sampling.frequencies[0], self.times
        return first <= sampling.times[0] <= last and any(a <= hertz <= b for a, b in self.windows)

    def overlaps(self, other: "Night") -> bool:
        pairs = product(self.windows, other.windows)
        return _meet(self.times, other.times) and any(_meet(*each) for each in pairs)


class NightlyGains(Correction):
    """Several tables, of which `Subtraction` takes the one for each chunk.

    Args:
        nights: No two of them with different tables may overlap.
        open_table: Opens the table with some number.
        kept: How many stay open, each with its cache.
    """

    def __init__(
        self, nights: Sequence[Night], open_table: Callable[[int], GainTable], kept: int
    ) -> None:
        self._nights, self._open = nights, lru_cache(kept)(open_table)

    def for_chunk(self, sampling: Sampling) -> tuple[Night, GainTable | None]:
        night = next((each for each in self._nights if each.holds(sampling)), None)
        if night is None:
            raise SkyfacetError("A chunk lies outside the times and channels of its observation.")
        return night, None if night.table is None else self._open(night.table)

    def flag(self, chunk: Chunk) -> Chunk:
        """Return a chunk with the weights that its own table would give it."""
        _, table = self.for_chunk(chunk.sampling)
        return table.flag(chunk) if table else chunk


def _meet(one: Span, other: Span) -> bool:
    return one[0] <= other[1] and other[0] <= one[1]
