"""One pixel of a stored image, with and without the checksums of its tile's blocks."""

import numpy as np
import pytest

from skyfacet.errors import DamagedError
from skyfacet.state.images.pixels import block_checksums, read_pixel
from skyfacet.store import read
from skyfacet.store.memory import MemoryStore
from tests.support.images import store_image


@pytest.mark.parametrize("is_listed", [True, False])
def test_a_pixel_is_exact_or_refused(is_listed):
    store, dice = MemoryStore(), np.random.default_rng(0)
    pixels = dice.standard_normal((1500, 1500), np.float32)
    image = store_image(store, "made", 1500, 1100, lambda y, x: pixels[y, x])
    blocks = {each.checksum: block_checksums(read(store, each)) for each in image.tiles * is_listed}

    for y, x in [(0, 0), (1099, 1099), (1499, 1499), *dice.integers(1500, size=(20, 2)).tolist()]:
        assert read_pixel(store, image, y, x, blocks) == pixels[y, x]
    spoilt = pixels[:1100, :1100].copy()
    spoilt[700, 30] += 1
    store.put(image.tiles[0].key, spoilt.tobytes())
    with pytest.raises(DamagedError):
        read_pixel(store, image, 700, 30, blocks)
