"""The density of samples as small tiles, so that a gridder reads only those under its chunks."""

from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from skyfacet.planning.memory import DENSITY_CACHE_BYTES
from skyfacet.science.weight_grid import Density, WeightGrid
from skyfacet.sky import ImageGeometry
from skyfacet.storage.records import StoredDensity
from skyfacet.storage.store import Store, read


def open_density(store: Store, image: ImageGeometry, stored: StoredDensity) -> Density:
    """Tiles are read when they are wanted, and the last few are kept."""
    grid = WeightGrid(image, stored.shards_per_axis)
    zeros = np.broadcast_to(np.float32(0), grid.tile_cells)

    @lru_cache(DENSITY_CACHE_BYTES // zeros.nbytes)
    def tile(index: int) -> NDArray[np.float32]:
        ref = stored.tiles[index]
        return np.frombuffer(read(store, ref), "<f4") if ref else zeros

    return Density(grid, stored.mean, tile)
