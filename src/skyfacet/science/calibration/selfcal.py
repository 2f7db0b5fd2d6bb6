"""The cycles of self-calibration, and their default settings. See docs/selfcal.md."""

import math
from dataclasses import dataclass, replace

from skyfacet.errors import BadInputError
from skyfacet.science.calibration import Calibration
from skyfacet.science.deconvolution import Cleaning

MAX_CYCLES = 6
MAX_SOLVES = 80
"""The most gain solves in one run, whose record lists every step."""

FINAL = "final"
"""The name of the last clean's series of steps, which keeps its gains. A cycle's is its number."""

UNCALIBRATED = "uncalibrated"
"""The series that cleans without gains, for comparison, and then solves against that model."""

WANTED_SNR = 5.0
"""The wanted signal to noise of a gain. Below it many are flagged, and the rest are 10 degrees
off."""

HURRIED = 3
"""How many major cycles clean twice as deep, when a thinned last cycle is repeated on all the
data."""

MAX_CENTRED = 512
"""The most antennas for which the sky is re-centred. The errors of more hardly move it."""

FINAL_CLEANING = Cleaning(niter=1_000_000, auto_threshold=1, auto_mask=5)
"""The settings of the final clean: those of plain cleaning, so data needing no gains match it."""


@dataclass(frozen=True)
class Cycle:
    """One cycle of self-calibration: its settings for cleaning and for solving gains.

    It has up to `cleaning.nmiter` major cycles, each of which solves against its new model.
    """

    cleaning: Cleaning
    calibration: Calibration
    fused: bool = True  # the residual pass solves too, and so applies the gains of the one before
    adaptive: bool = True  # intervals are joined for as long as the signal to noise is low
    thin: bool = True  # it reads only a part of large data: see `thinning`
    centred: bool = False  # the gains put the sky where it truly lies: see `centring`

    def centres(self, antennas: int) -> bool:
        return self.centred and antennas <= MAX_CENTRED


_AMPLITUDES = Calibration("amplitude", balanced=True, cautious=True)
_FIRST = Cycle(
    replace(FINAL_CLEANING, nmiter=1, auto_threshold=3, auto_mask=7, negative=False),
    replace(_AMPLITUDES, mode="phase"),
    fused=False,
    centred=True,
)
_MIDDLE = Cycle(
    replace(_FIRST.cleaning, nmiter=12, auto_threshold=5, afresh=True), _AMPLITUDES, centred=True
)
_LAST = Cycle(replace(FINAL_CLEANING, nmiter=16), _AMPLITUDES, fused=False, centred=True)


def default_cycles(count: int | None = None, done: int = 0) -> list[Cycle]:
    """Return the default cycles of self-calibration.

    They solve for phases alone, then for amplitudes too with a fresh model, and then make a deep
    model. `done` counts the cycles that a branched run inherits from its parent.
    """
    count = max(3 - done, 1) if count is None else count
    if not 0 <= count <= MAX_CYCLES:
        raise BadInputError(f"Ask for at most {MAX_CYCLES} cycles.")
    return [
        _FIRST if number == 1 else _LAST if number == done + count else _MIDDLE
        for number in range(done + 1, done + count + 1)
    ]


def with_deeper_cleaning(cycle: Cycle) -> Cycle:
    """Return the cycle with each round cleaning as deep as two did before.

    That is safe after thinned data, because what is left lay in their noise.
    """
    cleaning = replace(cycle.cleaning, mgain=1 - (1 - cycle.cleaning.mgain) ** 2)
    return replace(cycle, cleaning=cleaning, fused=True)


def intervals_to_join(snr: float, pooling: int) -> int:
    """Return how many solution intervals to join to reach the wanted signal to noise.

    `snr` is the signal to noise that was measured with `pooling` intervals joined.
    """
    return math.ceil(pooling * (WANTED_SNR / max(snr, 1)) ** 2)
