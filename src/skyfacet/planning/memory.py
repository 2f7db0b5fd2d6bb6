"""Bounds on the memory of each process, in bytes."""

import math

import numpy as np

from skyfacet.planning import costs
from skyfacet.planning.boxes import Boxes
from skyfacet.planning.costs import Floats
from skyfacet.transform._native import SUPPORT, TILE
from skyfacet.transform.layout import PADDED_QUANTA, Layout, fast_size

MIB = 2**20

PROCESS_BYTES = 220 * MIB
"""An idle worker, with its libraries and caches."""

IO_BYTES = 128 * MIB
"""What a gridder may hold in chunks that are being read or written."""

SLACK = 0.92
"""The share of a cap that a plan may use."""

_SAMPLE = 16
_ROW = 48 * 2 + 24  # a track, in a vector that may be growing, and its bookkeeping
_RUN = 40  # keys, runs, and their copies while sorting
_FOLD_SCRATCH = 32 * MIB


def image_bytes(layout: Layout, units: Boxes) -> Floats:
    """All the subgrid images of each unit."""
    found = costs.towers(layout, units)
    each = 16 * layout.covered_quanta**2 * fast_size(found.orders).prod(axis=0)
    return np.minimum(found.count, np.ceil(units.runs)) * each


def track_bytes(units: Boxes) -> Floats:
    return (units.samples * _SAMPLE + units.rows * _ROW + units.runs * _RUN).astype(float)


def tower_bytes(layout: Layout) -> int:
    """The scratch of the largest tower: its live layers, and its image and screens."""
    (u, v), orders = _largest_tower(layout)
    x, y = orders * layout.covered_quanta
    return int(16 * ((layout.storey_slabs + SUPPORT - 1) * u * v + x * v + 5 * x * y))


def credit_bytes(layout: Layout, unit_image_bytes: int) -> int:
    """Contributions in flight at a worker: room for a whole subgrid's, or for a unit's to a facet."""
    _, orders = _largest_tower(layout)
    of_subgrid = 16 * PADDED_QUANTA**2 * int(orders.prod()) * layout.facet_count
    of_unit = unit_image_bytes * (PADDED_QUANTA / layout.covered_quanta) ** 2
    return max(16 * MIB, of_subgrid, math.ceil(of_unit))


def spectrum_bytes(layout: Layout) -> int:
    return 16 * math.prod(layout.spectrum_shape)


def pixel_bytes(layout: Layout) -> int:
    """A facet's pixels, and the copy of them that is being saved or loaded."""
    return 2 * 8 * layout.facet_size**2


def overhead_bytes(credit: int) -> int:
    """A message in flight exists in the sender's or receiver's array and in transport buffers."""
    return 3 * credit + _FOLD_SCRATCH


def _largest_tower(layout: Layout) -> tuple[Floats, np.ndarray]:
    low, high = (np.array(end[:2]) // TILE for end in (layout.low, layout.high))
    tiles = np.minimum(high - low + 1, layout.subgrid_tiles)
    orders = [layout.band(0, TILE * count, layout.plane_slabs / 2).order for count in tiles]
    return TILE * tiles + SUPPORT - 1.0, np.array(orders)
