"""Chunks and units as the planner sees them: boxes on the grid, with counts of what is inside."""

from dataclasses import dataclass, fields
from typing import Self

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import MAX_CHANNELS
from skyfacet.errors import BadInputError
from skyfacet.transform._native import TILE
from skyfacet.transform.layout import Lattice
from skyfacet.transform.methods import MAX_STEPS_PER_CHANNEL
from skyfacet.transform.rays import END_STEPS, OVERSAMPLING

MAX_SLABS = 2**16

Floats = NDArray[np.float64]

_BLOCK = 2**18  # footprints converted at a time, so that a vast table needs little scratch


@dataclass(frozen=True)
class Boxes:
    """Arrays whose last axis is the box. `samples` and `runs` are bounds."""

    low: NDArray[np.int32]  # [(cell of u, cell of v, slab), box], inclusive
    high: NDArray[np.int32]
    visibilities: NDArray[np.float32]
    rows: NDArray[np.float32]
    samples: NDArray[np.float32]  # channels, or as many of a ray's steps as cost the same
    runs: NDArray[np.float32]

    def __len__(self) -> int:
        return len(self.rows)

    @property
    def sides(self) -> NDArray[np.float64]:
        return self.high - self.low + 1.0

    def take(self, indices: NDArray[np.integer]) -> Self:
        return type(self)(*(getattr(self, f.name).take(indices, axis=-1) for f in fields(self)))

    def thinned(self, most: int) -> Self:
        """Evenly spaced boxes, each with the contents of those that it stands for."""
        sample = self.take(np.linspace(0, len(self) - 1, min(most, len(self))).astype(int))
        return sample.scaled(len(self) / len(sample))

    def scaled(self, factors: NDArray[np.float64] | float) -> Self:
        """The same boxes, with so many times as much in them."""
        counts = (getattr(self, f.name) * factors for f in fields(self)[2:])
        return type(self)(self.low, self.high, *counts)

    def merged(self, order: NDArray[np.integer], starts: NDArray[np.integer]) -> Self:
        """One box around each group, the groups being those of `order` from each start on."""
        reducers = [np.minimum, np.maximum] + [np.add] * 4
        return type(self)(
            *(
                reducer.reduceat(getattr(self, f.name).take(order, axis=-1), starts, axis=-1)
                for reducer, f in zip(reducers, fields(self), strict=True)
            )
        )


def chunk_boxes(lattice: Lattice, footprints: NDArray[np.void]) -> Boxes:
    count = len(footprints)
    boxes = Boxes(*np.empty((2, 3, count), np.int32), *np.empty((4, count), np.float32))
    for first in range(0, count, _BLOCK):
        block = _convert(lattice, footprints[first : first + _BLOCK])
        for f in fields(boxes):
            getattr(boxes, f.name)[..., first : first + _BLOCK] = getattr(block, f.name)
    return boxes


def _convert(lattice: Lattice, footprints: NDArray[np.void]) -> Boxes:
    ends = np.stack([footprints["low"].T, footprints["high"].T]).astype(np.float64)
    if not np.isfinite(ends).all():
        raise BadInputError("Some uvw coordinates are not finite: repair or remove those rows.")
    ends *= lattice.cells_per_wavelength[:, None]
    ends[:, 2] += 0.5
    low, high = np.floor(ends.min(axis=0) - 1e-6), np.floor(ends.max(axis=0) + 1e-6)
    edge = lattice.cells // 2 + 1
    # With an odd number of cells, the grid begins in the middle of the cell at -edge.
    on_grid = ((low[:2] < edge) & (high[:2] >= -((lattice.cells + 1) // 2))).all(axis=0)
    low, high = low * on_grid, high * on_grid
    if max(-low[2].min(), high[2].max()) > MAX_SLABS:
        raise BadInputError(
            "The baselines reach too far in w for a field this wide: "
            "image a smaller field, or check the uvw coordinates."
        )
    low[:2], high[:2] = low[:2].clip(-edge, edge), high[:2].clip(-edge, edge)

    rows, channels = footprints["rows"].astype(float), footprints["channels"].astype(float)
    blocks = np.ceil(channels / MAX_CHANNELS)
    across = footprints["track"] * lattice.cells_per_wavelength[0]  # cells, along a mean row
    longest = np.abs(ends).max(axis=0) * footprints["span"]  # a bound on any row's, along each axis
    up = longest[2]

    steps = OVERSAMPLING * (across / lattice.kernel.oversampling + up) + 2 * END_STEPS
    nodes = np.minimum(channels, steps / MAX_STEPS_PER_CHANNEL)
    nodes = nodes * on_grid
    runs = np.minimum(nodes, blocks + 3 + across / TILE + up + nodes / 16)
    counts = (rows * np.array([channels, blocks, nodes, runs])).astype(np.float32)
    return Boxes(low.astype(np.int32), high.astype(np.int32), *counts)
