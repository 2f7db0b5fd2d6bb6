"""Three ways to deal rows into groups that are compact in uvw. A chunk is a group in one band."""

from collections.abc import Iterator
from itertools import chain
from typing import Protocol

import numpy as np
from numpy.typing import NDArray
from scipy.spatial import KDTree

from skyfacet.data.chunks import fold_signs, partition_rows
from skyfacet.simulate.arrays import Tracks, convex_hull

# In grid cells. Turned by 45 degrees and drifting, a patch stays within about 2,000 a side.
_PATCH = 1100
_DRIFT = 250

_SQUARE = 288  # grid cells
_STEP = 2.0**-16  # products of its multiples are exact
_CORNERS = 0.5 + (0.5 + 4 * _STEP) * np.array([[-1, -1], [-1, 1], [1, -1], [1, 1]])

_INNER_ROWS = 64  # in an outline, so that its mean baseline is near the group's

Outline = tuple[NDArray[np.float64], int, tuple[int, int]]
"""Some uvw that fold into a box around a group's rows, their count, and the first and last dump."""


class Groups(Protocol):
    def __len__(self) -> int: ...

    def rows(self, group: int) -> NDArray[np.int64]:
        """Row numbers, ascending."""

    def outlines(self) -> Iterator[Outline]:
        """One for each group."""


class RowGroups:
    """A partition of all rows at once: the most compact, but it takes memory for every row."""

    def __init__(self, tracks: Tracks, most_rows: int) -> None:
        self._tracks = tracks
        self._groups = list(partition_rows(tracks.uvw(np.arange(tracks.rows)), most_rows))

    def __len__(self) -> int:
        return len(self._groups)

    def rows(self, group: int) -> NDArray[np.int64]:
        return self._groups[group].copy()

    def outlines(self) -> Iterator[Outline]:
        for rows in self._groups:
            first, last = rows[[0, -1]] // self._tracks.baselines
            yield self._tracks.uvw(rows), len(rows), (first, last)


class SquareGroups:
    """The rows in each square of the folded uv plane, looked up when they are wanted.

    If dumps are far apart then so are a baseline's rows, and only a group that draws on every dump
    is both large and narrow. Positions are rounded so that all processors agree on their squares.
    """

    def __init__(self, tracks: Tracks, most_rows: int, cell: float) -> None:
        """`cell` is the width of a grid cell, in metres at the highest frequency."""
        self._tracks, self._side = tracks, _SQUARE * cell
        ground = _northward(tracks.ground(np.arange(tracks.baselines))) / self._side
        self._ground = np.rint(ground / _STEP) * _STEP
        self._tree = KDTree(self._ground, leafsize=64, balanced_tree=False, compact_nodes=False)
        self._to_uv = np.rint(tracks.projections[:, :, :2] / _STEP) * _STEP
        self._to_ground = np.linalg.inv(self._to_uv)
        self._radii = 0.71 * np.linalg.norm(self._to_ground, 2, axis=(1, 2))  # around a square
        self._reach = int(np.hypot(*ground.T).max()) + 2

        counts = np.zeros((2 * self._reach**2, 1 + tracks.dumps), np.int32)
        for dump in range(tracks.dumps):
            counts[:, 1 + dump] = np.bincount(self._squares(self._ground, dump), None, len(counts))
        self._before = counts.cumsum(axis=1, dtype=np.int32)  # [square, dump]: earlier rows
        self._starts = np.concatenate([[0], np.cumsum(-(-self._before[:, -1] // most_rows))])

    def __len__(self) -> int:
        return int(self._starts[-1])

    def rows(self, group: int) -> NDArray[np.int64]:
        square, dumps, share = self._locate(group)
        return self._rows_in(square, dumps)[share]

    def outlines(self) -> Iterator[Outline]:
        for group in range(len(self)):
            square, dumps, share = self._locate(group)
            corners = self._corners(square)
            if corners[:, 1].min() < 0:  # on the fold, so only the rows can say how they are folded
                uvw = self._tracks.uvw(self.rows(group))
            else:
                uvw = (
                    self._side * corners @ self._to_ground[dumps] @ self._tracks.projections[dumps]
                )
            yield uvw.reshape(-1, 3), share.stop - share.start, (dumps[0], dumps[-1])

    def _locate(self, group: int) -> tuple[int, NDArray[np.int64], slice]:
        """Its square, its dumps, and its share of their rows: a crowded square has many groups."""
        square = int(np.searchsorted(self._starts, group, side="right")) - 1
        part, parts = group - self._starts[square], self._starts[square + 1] - self._starts[square]
        before = self._before[square]
        first, stop = (int(before[-1]) * each // parts for each in (part, part + 1))
        dumps = np.flatnonzero(np.minimum(before[1:], stop) > np.maximum(before[:-1], first))
        return square, dumps, slice(first - before[dumps[0]], stop - before[dumps[0]])

    def _corners(self, square: int) -> NDArray[np.float64]:
        v, u = divmod(square, 2 * self._reach)
        return _CORNERS + np.array([u - self._reach, v])

    def _rows_in(self, square: int, dumps: NDArray[np.int64]) -> NDArray[np.int64]:
        middles = np.outer([1, -1], self._corners(square).mean(axis=0)) @ self._to_ground[dumps]
        near = self._tree.query_ball_point(middles, self._radii[dumps, None], return_sorted=False)
        counts = [len(one) + len(other) for one, other in near]
        baselines = np.fromiter(chain.from_iterable(near.flat), np.int64, sum(counts))
        dumps = dumps.repeat(counts)
        inside = self._squares(self._ground.take(baselines, axis=0), dumps) == square
        rows = np.sort((dumps * self._tracks.baselines + baselines)[inside])
        return rows[np.diff(rows, prepend=-1) > 0]  # near the origin, both folds find a row

    def _squares(
        self, ground: NDArray[np.float64], dumps: NDArray[np.int64] | int
    ) -> NDArray[np.int64]:
        to_uv = self._to_uv.take(dumps, axis=0)
        u, v = (ground[:, 0] * to_uv[..., 0, k] + ground[:, 1] * to_uv[..., 1, k] for k in (0, 1))
        column = np.floor(np.where(v < 0, -u, u)) + self._reach
        return (np.floor(np.abs(v)) * (2 * self._reach) + column).astype(np.int64)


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

    def outlines(self) -> Iterator[Outline]:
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
                yield uvw, len(bundle) * len(projections), (first, first + len(projections) - 1)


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
