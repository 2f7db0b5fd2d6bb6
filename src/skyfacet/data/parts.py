"""Parts of a chunk that is too wide or too long for one unit.

A part is a range of channels, in those rows of a range whose uvw lie in a box. Membership takes
only comparisons of numbers that are stored, or that every machine derives to the same bits, so the
planner and every gridder agree on it. The parts of a chunk never overlap, and together they hold
all of it: see `planning.parts`.
"""

from dataclasses import dataclass, replace
from typing import NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk, Sampling, Tally

PART = np.dtype(
    [
        ("chunk", "<u4"),
        ("leading", "?"),
        ("rows", "<u4", 2),
        ("channels", "<u4", 2),
        ("low", "<f8", 3),
        ("high", "<f8", 3),
    ]
)
"""The fields of a `ChunkPart`, for a table of many."""

_ROWS_AT_ONCE = 2**16
_ROUNDING = 2.0**-48  # of a shifted baseline, as a share of its largest coordinate


class HeldBytes(NamedTuple):
    """The memory of a whole chunk, which a gridder holds while it cuts parts out of it."""

    row: int = 45  # as a chunk is stored
    sample: int = 12


@dataclass(frozen=True)
class ChunkPart:
    """A piece of an oversized chunk: a range of channels, in the rows within a box in uvw."""

    chunk: int
    leading: bool  # true of one part of each chunk, which counts the chunk and its weight
    rows: tuple[int, int]  # start and stop, within the chunk
    channels: tuple[int, int]
    low: tuple[float, ...]  # inclusive bounds on `mirror_to_positive_v(uvw)`, in metres
    high: tuple[float, ...]

    @classmethod
    def from_row(cls, row: np.void) -> Self:
        """Build a part of a chunk from one `PART` record."""
        rows, channels, low, high = (
            tuple(row[name].tolist()) for name in ("rows", "channels", "low", "high")
        )
        return cls(int(row["chunk"]), bool(row["leading"]), rows, channels, low, high)

    def select(self, whole: Sampling) -> tuple[NDArray[np.int64], slice]:
        """Find the part's rows and channels within its chunk.

        Some row lies on each side of the box. If none does, the plan is of format 5 or before,
        whose shifted baselines had the last digits of the planner's own processor.
        """
        rows, is_tight = self._rows_within(whole.uvw, 0.0)
        if not is_tight:
            rows, _ = self._rows_within(whole.uvw, _ROUNDING)
        return rows, slice(*self.channels)

    def _rows_within(
        self, uvw: NDArray[np.float64], slack: float
    ) -> tuple[NDArray[np.int64], bool]:
        """Find the rows in the box, give or take a share of each, and whether they touch it."""
        (start, stop), found, touched = self.rows, [], np.zeros((2, 3), bool)
        sides = np.array([self.low, self.high])
        for first in range(start, stop, _ROWS_AT_ONCE):
            points = mirror_to_positive_v(uvw[first : min(first + _ROWS_AT_ONCE, stop)])
            margin = slack and slack * np.abs(points).max(axis=1, keepdims=True)
            inside = ((sides[0] - margin <= points) & (points <= sides[1] + margin)).all(axis=1)
            found.append(first + np.flatnonzero(inside))
            touched |= (points[inside, None] == sides).any(axis=0)
        return np.concatenate(found), bool(touched.all())

    def sampling(self, whole: Sampling) -> Sampling:
        return whole.take(*self.select(whole))

    def cut(self, whole: Chunk, compared: bool = True) -> Chunk:
        """Copy the part out of its chunk, with the `levels` that it needs if it is `compared`.

        The tallies of a chunk's parts add up to exactly the chunk's. Each counts the visibilities
        that it really has, so a manifest would show a sample that is in two parts or in none.
        """
        rows, channels = self.select(whole.sampling)
        part = whole.take(rows, channels)
        tally = Tally(visibilities=part.visibilities.size)
        if self.leading:
            # A chunk of a view may count as more visibilities than are left in it.
            tally += replace(
                whole.tally, visibilities=whole.tally.visibilities - whole.visibilities.size
            )
        # Without any, comparing it is an error. Its own levels would depend on the plan.
        levels = whole.levels[rows] if compared else np.empty(0, np.float32)
        return replace(part, whole=tally, levels_in_whole=levels)


ChunkOrPart = int | ChunkPart
"""What a unit is made of: a whole chunk, by its index, or a part of one."""


def chunk_index(member: ChunkOrPart) -> int:
    return member.chunk if isinstance(member, ChunkPart) else member


def counts_as_chunk(member: ChunkOrPart) -> bool:
    """Return whether this is a whole chunk, or the one part that is counted for its chunk."""
    return not isinstance(member, ChunkPart) or member.leading


def mirror_to_positive_v(uvw: NDArray[np.float64]) -> NDArray[np.float64]:
    """Mirror into v >= 0 the rows of uvw [row, 3] whose v is negative.

    A row and its negative say the same.
    """
    return np.where(uvw[:, 1:2] < 0, -uvw, uvw)
