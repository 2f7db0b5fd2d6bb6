"""Giving a model's visibilities the errors that a table of gains corrects."""

from collections.abc import Callable, Sequence
from copy import copy

import numpy as np

from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.data.sky import ImageGeometry
from skyfacet.science.calibration.gains.chain import Visibilities
from skyfacet.science.calibration.gains.gain_table import GainTable
from skyfacet.science.calibration.residuals.subtraction import Subtraction


class Corruption:
    """The inverse of a table's correction, V = g_p conj(g_q) (M + what directions and screens add).

    A sample that has no good gain, or is off the grid, is left as it is.

    Args:
        table: The gains.
        image: The model's pixels.
    """

    def __init__(self, table: GainTable, image: ImageGeometry) -> None:
        common = copy(table)
        common.directions, common.screens = (), None
        self._whole, self._common = Subtraction(image, table), Subtraction(image, common)
        self._adds_sky = bool(table.directions or table.screens)

    def for_unit(self, samplings: Sequence[Sampling]) -> Callable[[Visibilities], None]:
        """Return a function that changes the [row, channel] values of these chunks, in turn."""
        whole, waiting = self._whole.before(samplings), iter(samplings)

        def corrupt(values: Visibilities) -> None:
            sampling = next(waiting)
            inverses = _corrected(self._common, sampling, 1)
            is_known = self._common.weights_on_grid(inverses) > 0
            if self._adds_sky:
                added = _corrected(whole, sampling, 0).visibilities
                np.subtract(values, added, out=values, where=is_known)
            np.divide(values, inverses.visibilities, out=values, where=is_known)

        return corrupt


def _corrected(subtraction: Subtraction, sampling: Sampling, value: int) -> Chunk:
    values = np.full(sampling.shape, value, np.complex64)
    chunk = Chunk(sampling, values, np.ones((len(values), 1), np.float32))
    return subtraction.residuals(chunk, None).chunk.with_gain_factors_applied()
