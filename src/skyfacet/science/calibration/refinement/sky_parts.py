"""The parts of the sky that a solve measures, and all that it asks about their own changes."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.science.calibration.gains.chain import FAST_TERMS, Floats
from skyfacet.science.calibration.refinement.newton import Complex, Step


class SkyParts(NamedTuple):
    """What one block of intervals says of the rest of the sky, and then of each direction.

    Gains and their changes are [interval, antenna, term] logarithms.
    """

    sums: Floats  # [interval, antenna, column]
    good: NDArray[np.bool_]  # [interval, antenna], the solutions that count
    inside: list[bool]  # these three are as for `refine_fast_terms`
    groups: list[list[int]]
    amplitudes: bool
    before: Complex  # G, about each interval's mean phase
    steps: list[Step]  # this and the next three have one item for each part
    precisions: list[Floats]  # [interval, antenna, term, term], which are 0 unless `good`
    measured: list[Complex]  # the change that would fit it
    asked: list[Complex]  # of G: as much of that as may be made, and the part's own old gains
    combined: Floats  # the sum of the precisions


class SteadySky:
    """A sky that never changes, so that the gains take every change.

    The solver knows of flares, lines and variable sources only through this interface. For a sky
    that has them, see `science.transients.changing_sky`.

    Attributes:
        varying: For each part, whether it comes and goes, and so has no say in any gains.
        has_curves: For each part, whether the amplitude that its antennas share is its flux.
    """

    def __init__(self, parts: SkyParts) -> None:
        self.parts = parts
        self.varying = self.has_curves = [False] * len(parts.steps)

    def asked_of_antennas(self) -> list[Complex]:
        """Return the change that each part asks of G, without what sets its own flux apart."""
        return self.parts.asked

    def common_gains(self, estimate: Complex, shrunk: Callable[[Complex], Complex]) -> Complex:
        """Return the new G, from the one that fits best and a function that takes out noise."""
        return shrunk(estimate)

    def split_curve(self, part: int, gains: Complex) -> tuple[Floats, Complex]:
        """Split a direction's own gains into an [interval, 1, term] light curve and the rest."""
        return np.zeros((len(gains), 1, FAST_TERMS)), gains

    def handed_over(self, held_back: Complex) -> Floats | float:
        """Return what the directions take at once of the G that a damped step would keep."""
        return 0.0
