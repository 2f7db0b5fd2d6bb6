"""Finding the effects of screens for many of a unit's chunks at once, before those are read."""

from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING

import numpy as np

from skyfacet.data.chunks import Sampling
from skyfacet.science.calibration.gains.directions import Screen

if TYPE_CHECKING:  # which only a table with screens needs to load
    from skyfacet.science.calibration.screens.taps import Effects


class Lookahead:
    """The samplings of a unit's chunks, in their order, and the effects that are ready for some."""

    def __init__(self, samplings: Sequence[Sampling]) -> None:
        self.samplings, self._first = samplings, 0
        self._screen: Screen | None = None
        self._ready: Effects | None = None

    def find(
        self, sampling: Sampling, screen: Screen, make: Callable[[Sequence[Sampling]], "Effects"]
    ) -> tuple["Effects", int]:
        """Return effects that include a sampling's, and its place among them.

        Args:
            sampling: Any, though only those that are expected save time.
            screen: Whose effects they are.
            make: Finds them for the first of some samplings, and for as many more as it can hold.
        """
        later = range(self._first, len(self.samplings))
        place = next((i for i in later if _are_alike(self.samplings[i], sampling)), None)
        if place is None:
            return make([sampling]), 0
        if not self._ready or screen is not self._screen or place >= self._first + len(self._ready):
            self._ready = None  # first, for its memory
            self._ready, self._screen, self._first = make(self.samplings[place:]), screen, place
        return self._ready, place - self._first


def _are_alike(one: Sampling, other: Sampling) -> bool:
    names = "rows", "frequencies", "uvw", "times", "antennas"
    return one is other or (
        one.shape == other.shape
        and all(np.array_equal(getattr(one, each), getattr(other, each)) for each in names)
    )
