"""The settings of imaging weights. `weight_grid` and `factors` have the mathematics."""

import math
from dataclasses import dataclass
from typing import Literal

from skyfacet.errors import BadInputError

MAX_ROBUST = 10.0


@dataclass(frozen=True)
class Weighting:
    """The settings of imaging weights, each of which means what it does in WSClean."""

    scheme: Literal["natural", "uniform", "briggs"] = "natural"
    robust: float = 0.0  # Briggs's R: about -2 is uniform, and 2 natural
    taper: float | None = None  # the full width at half maximum of its beam, radians
    min_uv: float | None = None  # of hypot(u, v), wavelengths
    max_uv: float | None = None
    min_uvw_metres: float | None = None  # of the whole baseline, w included
    max_uvw_metres: float | None = None

    def __post_init__(self) -> None:
        if not abs(self.robust) <= MAX_ROBUST:
            raise BadInputError(
                f"Give a robustness from -{MAX_ROBUST:g} to {MAX_ROBUST:g}, as in briggs:0.5."
            )
        if self.taper is not None and not 0 < self.taper < math.pi:
            raise BadInputError("The taper must be a positive angle, such as 30asec.")
        for least, most in (self.uv_range, self.uvw_range):
            if not 0 <= least < most:
                raise BadInputError("Give a least uv distance of 0 or more, below the greatest.")

    @property
    def needs_density(self) -> bool:
        return self.scheme != "natural"

    @property
    def needs_grid(self) -> bool:
        """Whether a sample's imaging weight depends on which cell of the uv plane it is in."""
        return self.needs_density or bool(self.taper) or self.uv_range != (0, math.inf)

    @property
    def uv_range(self) -> tuple[float, float]:
        return _range_or_unbounded(self.min_uv, self.max_uv)

    @property
    def uvw_range(self) -> tuple[float, float]:
        return _range_or_unbounded(self.min_uvw_metres, self.max_uvw_metres)


def _range_or_unbounded(least: float | None, most: float | None) -> tuple[float, float]:
    return least or 0.0, math.inf if most is None else most


NATURAL = Weighting()
"""Natural weighting, which uses the data's own weights unchanged."""
