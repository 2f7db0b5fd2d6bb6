"""Shorten a vast table of chunks, by tying neighbours into sheaves that are planned as one."""

from dataclasses import dataclass
from typing import Self

import numpy as np
from numpy.typing import NDArray

from skyfacet.planning.units import Partition

MAX_SHEAVES = 2_000_000

_BLOCK = 2**18
_MAX_DOUBLINGS = 3  # a sheaf must stay far smaller than a unit
_GROWTH = 1.5  # in area, for each doubling


@dataclass(frozen=True)
class Sheaves:
    """Runs of consecutive chunks, which are mostly the same rows in neighbouring channels."""

    footprints: NDArray[np.void]
    sizes: NDArray[np.uint8]

    @classmethod
    def tie(cls, footprints: NDArray[np.void]) -> Self:
        doublings = min(_MAX_DOUBLINGS, ((len(footprints) - 1) // MAX_SHEAVES).bit_length())
        blocks = []
        for first in range(0, len(footprints), _BLOCK):
            block = footprints[first : first + _BLOCK]
            sheaves = cls(block, np.ones(len(block), np.uint8))
            for _ in range(doublings):
                sheaves = sheaves._paired()
            blocks.append(sheaves)
        return cls(
            np.concatenate([each.footprints for each in blocks]),
            np.concatenate([each.sizes for each in blocks]),
        )

    def untie(self, units: Partition) -> Partition:
        """From units of sheaves to units of chunks."""
        firsts = (self.sizes.cumsum(dtype=np.uint32) - self.sizes)[units.order]
        sizes = self.sizes[units.order]
        before = sizes.cumsum(dtype=np.uint32) - sizes
        chunks = (firsts - before).repeat(sizes)  # unsigned, so it may wrap until the next line
        chunks += np.arange(len(chunks), dtype=np.uint32)
        return Partition(chunks, np.add.reduceat(sizes, units.edges[:-1], dtype=np.int64))

    def _paired(self) -> Self:
        """Tie each sheaf at an even place to the next, where that adds little area."""
        footprints, sizes = self.footprints.copy(), self.sizes.copy()
        first, second = footprints[:-1:2], footprints[1::2]
        both = first.copy()
        both["low"] = np.minimum(first["low"], second["low"])
        both["high"] = np.maximum(first["high"], second["high"])
        both["rows"] += second["rows"]
        for name in ("channels", "track", "span"):
            both[name] = np.maximum(first[name], second[name])
        tied = np.flatnonzero(_area(both) <= _GROWTH * np.maximum(_area(first), _area(second)))
        footprints[2 * tied] = both[tied]
        sizes[2 * tied] += sizes[2 * tied + 1]
        return type(self)(np.delete(footprints, 2 * tied + 1), np.delete(sizes, 2 * tied + 1))


def _area(footprints: NDArray[np.void]) -> NDArray[np.float32]:
    sides = footprints["high"] - footprints["low"]
    return sides[:, 0] * sides[:, 1]
