"""Where rays are dense, they are merged into a lattice of fewer rays before they are gridded.

At step j and one pixel, a ray's phase is linear in its two slopes, `across` and `up`. So a ray can
be replaced by 8 x 8 rays at evenly spaced slopes, its nearest nodes of the lattice, with weights
that are the same at every step. A filter over the nodes then undoes the taper of those weights.

Merging a step costs a quarter of what gridding it does, and a lattice takes the same memory
however many rows stream into it.
"""

from collections.abc import Iterator
from functools import cache
from typing import Any

import numpy as np
from numpy.typing import NDArray

from skyfacet.transform import _native
from skyfacet.transform._native import BLOCK, GROUP, LATTICE_REACH
from skyfacet.transform.kernel import Kernel
from skyfacet.transform.layout import Layout
from skyfacet.transform.rays import BLOCK_DOUBLES, RAY

MIN_OVERSAMPLING = 2.2

MARGIN_NODES = 2 * LATTICE_REACH + GROUP
"""The nodes that one ray reaches along each slope, through the kernel and the filter."""

# Seconds. Only their ratios matter here.
GRIDDED_STEP = 12e-9
MERGED_STEP = 3.5e-9
LATTICE_POINT = 18e-9

_SLOPES = ("across", "up")


class RayLattice:
    """A grid of rays at evenly spaced slopes, into which many rows' rays are merged before
    gridding.

    Attributes:
        size: Doubles that its values take in the unit's store.
        saving: The estimated seconds by which it beats gridding those rays one by one.
    """

    def __init__(self, layout: Layout, members: NDArray[np.void]) -> None:
        self._kernel = _kernel(layout)
        self._density = int(members["density"][0])
        first, stop = int(members["first"].min()), int(members["stop"].max())
        self._blocks = range(first // BLOCK, (stop - 1) // BLOCK + 1)
        self._spacing = _cells_per_node(layout) / max(-first, stop)
        slopes = np.array([members[name] for name in _SLOPES])
        # The first ray lies halfway between two nodes, so rounding cannot push it off the lattice.
        self._origin = slopes.min(axis=1) - (MARGIN_NODES / 2 - 0.5) * self._spacing
        positions = (slopes - self._origin[:, None]) / self._spacing[:, None]
        across, up = positions.astype(np.intp) - (MARGIN_NODES // 2 - 1)
        self._shape = int(up.max()) + MARGIN_NODES, int(across.max()) + MARGIN_NODES
        self._firsts = self._over_nodes(np.minimum, stop, up, across, members["first"])
        self._stops = self._over_nodes(np.maximum, first, up, across, members["stop"])

        self.size = BLOCK_DOUBLES * len(self._blocks) * self._firsts.size
        self.saving = estimated_saving(
            int((members["stop"] - members["first"]).sum()), self.size / 2
        )

    def rays(self, offset: int) -> NDArray[np.void]:
        """Return the lattice's own rays, one for each node in use, given where its values are
        stored.
        """
        nodes = np.flatnonzero(self._firsts < self._stops)
        rays = np.zeros(len(nodes), RAY)
        up, across = np.divmod(nodes, self._shape[1])
        rays["across"] = self._origin[0] + across * self._spacing[0]
        rays["up"] = self._origin[1] + up * self._spacing[1]
        rays["first"], rays["stop"] = self._firsts.flat[nodes], self._stops.flat[nodes]
        rays["density"], rays["stride"] = self._density, BLOCK_DOUBLES * self._firsts.size
        blocks_in = rays["first"] // BLOCK - self._blocks.start
        rays["offset"] = offset + nodes * BLOCK_DOUBLES + blocks_in * rays["stride"]
        return rays

    def zero_values(self, store: NDArray[np.float64], offset: int) -> _native.LatticeValues:
        """Zero the lattice's values at `offset` in the unit's buffer, and return a native view of
        them.
        """
        values = store[offset : offset + self.size].reshape(-1, *self._shape, BLOCK_DOUBLES)
        values.fill(0)
        origin, spacing = tuple(self._origin), tuple(self._spacing)
        terms, taps = _terms_and_filter(self._kernel)
        return _native.LatticeValues(terms, taps, origin, spacing, self._blocks.start, values)

    def _over_nodes(
        self,
        reducer: np.ufunc,
        empty: int,
        up: NDArray[np.intp],
        across: NDArray[np.intp],
        steps: NDArray[np.int32],
    ) -> NDArray[np.int32]:
        """Find for each node of the lattice the extreme of `steps` among the rays that are merged
        into it.
        """
        out = np.full(self._shape, empty, np.int32)
        reducer.at(out.reshape(-1), up * self._shape[1] + across, np.ascontiguousarray(steps))
        for view in (out, out.T):
            covered = 1
            while shift := min(covered, MARGIN_NODES - covered):
                view[shift:] = reducer(view[shift:], view[:-shift])
                covered += shift
        return out


def choose_lattices(
    layout: Layout, rays: NDArray[np.void], swapped: NDArray[np.bool_], max_size: float
) -> list[tuple[RayLattice, NDArray[np.intp]]]:
    """Find the lattices that save time, and that take at most `max_size` doubles together.

    Args:
        layout: The grid that the rays cross.
        rays: [ray] of `RAY`.
        swapped: [ray], whether each runs along v.
        max_size: The room for them in the unit's store.

    Returns:
        Each lattice, with the indices of its members in ascending order.
    """
    kinds = 4 * rays["density"] + 2 * swapped + (rays["steps_per_wave"] < 0)
    candidates = []
    for kind in np.flatnonzero(np.bincount(kinds)):
        own = np.flatnonzero(kinds == kind)
        alike = rays.take(own)
        for members in _dense_shells(layout, alike):
            candidates.append((RayLattice(layout, alike.take(members)), own[members]))
    chosen = []
    for lattice, members in sorted(candidates, key=lambda each: -each[0].saving / each[0].size):
        if lattice.size <= max_size:
            chosen.append((lattice, members))
            max_size -= lattice.size
    return chosen


def _dense_shells(layout: Layout, rays: NDArray[np.void]) -> Iterator[NDArray[np.intp]]:
    """Yield the rays in each range of radius where they are dense enough to merge into a lattice.

    A lattice is as fine as its outermost step needs, so inner rays may be better off with one of
    their own. The best division is found by dynamic programming over half octaves of radius.
    """
    steps = rays["stop"] - rays["first"]
    if estimated_saving(int(steps.sum()), MARGIN_NODES**2 * int(steps.min())) <= 0:
        return
    shells = (2 * np.log2(np.maximum(-rays["first"], rays["stop"]))).astype(np.uint8)
    order = np.argsort(shells, kind="stable")
    starts = np.flatnonzero(np.diff(shells[order], prepend=0))
    values = np.array([rays[name][order] for name in (*_SLOPES, "first", "stop")], float)
    lows, highs = (each.reduceat(values, starts, axis=1) for each in (np.minimum, np.maximum))
    sums = np.add.reduceat(steps[order], starts, dtype=np.int64)
    edges = np.r_[starts, len(rays)]

    best: list[tuple[float, list[slice]]] = [(0.0, [])]  # for the first so many shells
    for last in range(len(starts)):
        inwards = slice(last, None, -1)
        low = np.minimum.accumulate(lows[:, inwards], axis=1)
        high = np.maximum.accumulate(highs[:, inwards], axis=1)
        nodes = (high - low)[:2] * np.maximum(-low[2], high[3]) / _cells_per_node(layout)[:, None]
        points = (nodes + MARGIN_NODES).prod(axis=0) * (high[3] - low[2] + BLOCK)
        totals = estimated_saving(sums[inwards].cumsum(), points) + [each[0] for each in best[::-1]]
        first = last - int(totals.argmax())
        with_lattice = totals.max(), [*best[first][1], slice(edges[first], edges[last + 1])]
        best.append(with_lattice if with_lattice[0] > best[last][0] else best[last])
    yield from (np.sort(order[members]) for members in best[-1][1])


def estimated_saving(steps: Any, points: Any) -> Any:
    """Estimate the seconds saved by merging rays of `steps` steps into a lattice of `points`
    points.
    """
    return steps * (GRIDDED_STEP - MERGED_STEP) - points * LATTICE_POINT


def _kernel(layout: Layout) -> Kernel:
    return Kernel(GROUP, max(MIN_OVERSAMPLING, layout.w_oversampling))


def _cells_per_node(layout: Layout) -> NDArray[np.float64]:
    """Return the spacing of a lattice's rays at their outermost step, in cells of v and
    slabs of w.
    """
    sigmas = np.array([layout.kernel.oversampling, layout.w_oversampling])
    return np.minimum(sigmas / _kernel(layout).oversampling, 1)


@cache
def _terms_and_filter(kernel: Kernel) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    rates = np.cos(np.linspace(0, np.pi / 2, 200)) / (2 * kernel.oversampling)
    return kernel.polynomial_coefficients, kernel.fit_filter(
        LATTICE_REACH, rates, np.ones(len(rates))
    )
