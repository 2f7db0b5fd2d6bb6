"""Forming a Stokes parameter from correlations, flags and weights, as WSClean does it."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.contents import Window
from skyfacet.data.sky import Stokes
from skyfacet.errors import BadInputError

Samples = tuple[NDArray[np.complex64], NDArray[np.float32]]
"""Visibilities and weights, as [row, channel]. Both are 0 wherever a sample is unusable."""

_SUMS: dict[Stokes, list[tuple[str, str, int, complex]]] = {
    "I": [("XX", "YY", 1, 1), ("RR", "LL", 1, 1)],
    "Q": [("XX", "YY", -1, 1), ("RL", "LR", 1, 1)],
    "U": [("XY", "YX", 1, 1), ("RL", "LR", -1, -1j)],
    "V": [("XY", "YX", -1, -1j), ("RR", "LL", -1, 1)],
}
"""The pair of correlations that forms each Stokes parameter, for linear and for circular feeds."""


class CorrelationPair(NamedTuple):
    """The two correlations that form a Stokes parameter, as factor * (first + sign * second) / 2.

    The result takes the lesser of their weights.
    """

    first: int
    second: int
    sign: int
    factor: complex

    def reduce(
        self,
        data: NDArray[np.complex64],
        weights: NDArray[np.float32],
        flags: NDArray[np.bool_],
        excluded: NDArray[np.bool_],
        out: Samples,
    ) -> None:
        """Compute the Stokes parameter's visibilities and weights, into `out`.

        `data`, `weights` and `flags` are [row, channel, correlation], where the weights may have
        one channel. `excluded` is [row].
        """
        first, second, (stokes, weight) = self.first, self.second, out
        parts = stokes.view(np.float32)
        with np.errstate(invalid="ignore", over="ignore"):
            (np.add if self.sign > 0 else np.subtract)(data[..., first], data[..., second], stokes)
            parts *= 0.5
            if self.factor != 1:
                stokes *= self.factor
        if not weights.max() < np.inf:
            weights = np.where(np.isfinite(weights), weights, 0)
        weight[:] = np.minimum(weights[..., first], weights[..., second])
        unusable = weight <= 0
        unusable[excluded] = True
        if flags.any():
            unusable |= flags[..., first] | flags[..., second]
        if not np.isfinite(parts).all():
            unusable |= ~np.isfinite(stokes)
        stokes[unusable] = weight[unusable] = 0


@dataclass(frozen=True)
class SpectralSetup:
    """A spectral window and its correlations, as a Measurement Set's data description has them."""

    window: Window
    correlations: tuple[str, ...]

    @property
    def cell_shape(self) -> tuple[int, int]:
        return len(self.window.frequencies), len(self.correlations)

    def hands(self, stokes: Stokes) -> CorrelationPair:
        names = self.correlations
        for first, second, sign, factor in [*_SUMS[stokes], (stokes, stokes, 1, 1)]:
            if first in names and second in names:
                return CorrelationPair(names.index(first), names.index(second), sign, factor)
        pairs = ", ".join(f"{first} and {second}" for first, second, *_ in _SUMS[stokes])
        raise BadInputError(
            f"The correlations {' '.join(names)} lack the two hands of Stokes {stokes}: "
            f"give data with {pairs}, or {stokes} itself."
        )


def empty_samples(rows: int, channels: int) -> Samples:
    return np.empty((rows, channels), np.complex64), np.empty((rows, channels), np.float32)
