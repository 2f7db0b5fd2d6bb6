"""What the making of a residual asks of the gains, whatever kind they are."""

from typing import Any, ClassVar

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.science.calibration.residuals.loudness import Expected
from skyfacet.science.calibration.residuals.sweep import RowGains
from skyfacet.science.calibration.screens.lookahead import Lookahead


class Correction:
    """A correction of stored data, as `Subtraction` applies it. This one changes nothing.

    Gains act on a whole chunk before it is swept, or on each block of rows within the sweep.
    """

    ACTS_IN_SWEEP: ClassVar[bool] = False

    def expect(self, ahead: Lookahead) -> None:
        """Take note of the chunks of the unit under way, which may only save time."""

    def before_sweep(self, chunk: Chunk) -> Chunk:
        """Apply all that the sweep does not. The chunk keeps its tally and its precision."""
        return chunk

    def with_screens(
        self, model: NDArray[Any], sampling: Sampling, ahead: Lookahead | None = None
    ) -> NDArray[Any]:
        """Return a [row, channel] model plus what any screens add to it, without changing it."""
        return model

    def of_rows(self, sampling: Sampling) -> RowGains | None:
        """Return what the sweep is to apply to one block of rows, if it `ACTS_IN_SWEEP`."""
        return None

    def exact_residuals(self, block: Chunk, model: NDArray[Any]) -> NDArray[Any]:
        """Return the [row, channel] residuals that a sweep makes of a block, but as doubles."""
        return np.ascontiguousarray(np.where(block.weights > 0, block.visibilities, model) - model)

    def expected(self, sampling: Sampling) -> Expected | None:
        """Return how large the residuals of data like these rows were, if that is known."""
        return None

    def median_amplitude(self, time: float, frequency: float) -> np.float32:
        """Return that of the antennas' gains, or else 1, at seconds since MJD 0 and Hz."""
        return np.float32(1)
