"""Two ways to deal rows into groups that are compact in uvw. A chunk is a group in one band."""

from collections.abc import Iterator
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from skyfacet.chunks import fold_signs, partition_rows
from skyfacet.simulate.arrays import Tracks, convex_hull

# In grid cells. Turned by 45 degrees and drifting, a patch stays within about 2,000 a side.
_PATCH = 1100
_DRIFT = 250

_INNER_ROWS = 64  # in an outline, so that its mean baseline is near the group's


class Groups(Protocol):
    def __len__(self) -> int: ...

    def rows(self, group: int) -> NDArray[np.int64]:
        """Row numbers, ascending."""

    def outlines(self) -> Iterator[tuple[NDArray[np.float64], int]]:
        """For each group, some uvw that fold into the same box as its rows, and its row count."""


class RowGroups:
    """A partition of all rows at once: the most compact, but it takes memory for every row."""

    def __init__(self, tracks: Tracks, most_rows: int) -> None:
        self._tracks = tracks
        self._groups = list(partition_rows(tracks.uvw(np.arange(tracks.rows)), most_rows))

    def __len__(self) -> int:
        return len(self._groups)

    def rows(self, group: int) -> NDArray[np.int64]:
        return self._groups[group].copy()

    def outlines(self) -> Iterator[tuple[NDArray[np.float64], int]]:
        return ((self._tracks.uvw(rows), len(rows)) for rows in self._groups)


class BaselineGroups:
    """Bundles of like baselines, each over runs of dumps. The cost does not grow with the dumps."""

    def __init__(self, tracks: Tracks, most_rows: int, cell: float) -> None:
        """`cell` is the width of a grid cell, in metres at the highest frequency."""
        self._tracks = tracks
        self._bundles: list[NDArray[np.int32]] = []
        self._run_lengths: list[int] = []
        turn = np.linalg.norm(np.diff(tracks.projections, axis=0), axis=(1, 2)).max(initial=1e-9)
        for patch in _patches(tracks, _PATCH * cell):
            ground = tracks.ground(patch)
            slow_enough = 1 + int(_DRIFT * cell / (np.hypot(*ground.T).max() * turn))
            for members in partition_rows(np.pad(ground, ((0, 0), (0, 1))), most_rows, breadth=2):
                self._bundles.append(patch[members])
                self._run_lengths.append(min(most_rows // len(members), slow_enough))
        runs = -(-tracks.dumps // np.array(self._run_lengths))
        self._starts = np.concatenate([[0], runs.cumsum()])

    def __len__(self) -> int:
        return int(self._starts[-1])

    def rows(self, group: int) -> NDArray[np.int64]:
        bundle = int(np.searchsorted(self._starts, group, side="right")) - 1
        length = self._run_lengths[bundle]
        first = (group - self._starts[bundle]) * length
        dumps = np.arange(first, min(first + length, self._tracks.dumps))
        return (dumps[:, None] * self._tracks.baselines + self._bundles[bundle]).ravel()

    def outlines(self) -> Iterator[tuple[NDArray[np.float64], int]]:
        for bundle, length in zip(self._bundles, self._run_lengths, strict=True):
            ground = _northward(self._tracks.ground(bundle))
            outline = np.concatenate(
                [convex_hull(ground), ground[:: 1 + len(ground) // _INNER_ROWS]]
            )
            for first in range(0, self._tracks.dumps, length):
                projections = self._tracks.projections[first : first + length]
                uvw = (outline @ projections).reshape(-1, 3)
                # A fold that leaves the hull in one piece is chosen for all that it holds, too:
                # more rows could only enlarge the box of the fold that tears it.
                if np.ptp(fold_signs(uvw)):
                    uvw = (ground @ projections).reshape(-1, 3)
                yield uvw, len(bundle) * len(projections)


def _patches(tracks: Tracks, side: float) -> list[NDArray[np.int32]]:
    """Baseline numbers, sorted into squares of the half plane. Slices keep the memory small."""
    baselines = np.arange(tracks.baselines, dtype=np.int32)
    squares = []
    for part in np.array_split(baselines, 32):
        east, north = np.floor(_northward(tracks.ground(part)) / side).astype(np.int32).T
        squares.append(north * 2**16 + east)
    keys = np.concatenate(squares)
    order = baselines[np.argsort(keys, kind="stable")]
    return np.split(order, np.flatnonzero(np.diff(keys[order])) + 1)


def _northward(ground: NDArray[np.float64]) -> NDArray[np.float64]:
    return np.where(ground[:, 1:] < 0, -ground, ground)
