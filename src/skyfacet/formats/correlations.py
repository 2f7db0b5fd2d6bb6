"""Forming a Stokes parameter from correlations, flags and weights, as WSClean does it."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.contents import Window
from skyfacet.data.sky import TOPOCENTRIC
from skyfacet.errors import BadInputError
from skyfacet.formats import _native

Samples = tuple[NDArray[np.complex64], NDArray[np.float32]]
"""Visibilities and weights, as [row, channel]. Both are 0 wherever a sample is unusable."""

_SUMS: dict[str, list[tuple[str, str, int, complex]]] = {
    "I": [("XX", "YY", 1, 1), ("RR", "LL", 1, 1)],
    "Q": [("XX", "YY", -1, 1), ("RL", "LR", 1, 1)],
    "U": [("XY", "YX", 1, 1), ("RL", "LR", -1, -1j)],
    "V": [("XY", "YX", -1, -1j), ("RR", "LL", -1, 1)],
}
"""The pair of correlations that forms each Stokes parameter, for linear and for circular feeds."""


class CorrelationPair(NamedTuple):
    """The two correlations that form a Stokes parameter, as factor * (first + sign * second) / 2.

    The factor is 1 or -i. The result takes the lesser of their weights. It is unusable where either
    is flagged, or has a value or a weight that is not finite.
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
        with np.errstate(over="ignore"):  # what single precision cannot hold is unusable
            cells = np.asarray(data, np.complex64), np.asarray(weights, np.float32), flags, excluded
        _native.form_stokes(*cells, self.first, self.second, self.sign, self.factor != 1, *out)


@dataclass(frozen=True)
class SpectralSetup:
    """A spectral window and its correlations, as a Measurement Set's data description has them."""

    window: Window
    correlations: tuple[str, ...]
    frame: str = TOPOCENTRIC  # of the frequencies, as FITS names it

    @property
    def cell_shape(self) -> tuple[int, int]:
        return len(self.window.frequencies), len(self.correlations)

    def hands(self, stokes: str) -> CorrelationPair:
        """Find the correlations of a Stokes parameter. One such as XY is a pair with itself."""
        names = self.correlations
        for first, second, sign, factor in [*_SUMS.get(stokes, ()), (stokes, stokes, 1, 1)]:
            if first in names and second in names:
                return CorrelationPair(names.index(first), names.index(second), sign, factor)
        pairs = ", ".join(f"{first} and {second}" for first, second, *_ in _SUMS[stokes])
        raise BadInputError(
            f"The correlations {' '.join(names)} lack the two hands of Stokes {stokes}: give data "
            f"with {pairs}, or {stokes} itself, or give `ingest` an --spw "
            f"without {self.window.number}."
        )


def corrected_stokes(own: NDArray, partner: NDArray, a: NDArray, b: NDArray) -> NDArray:
    """Return a Stokes parameter once its two correlations have been multiplied by `a` and `b`.

    Its `partner` is the same pair of correlations with the other sign.
    """
    return np.asarray((own * (a + b) + partner * (a - b)) / 2)


def empty_samples(rows: int, channels: int) -> Samples:
    return np.empty((rows, channels), np.complex64), np.empty((rows, channels), np.float32)
