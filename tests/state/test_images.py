import numpy as np
import pytest

from skyfacet.data.sky import ImageGeometry, Pointing
from skyfacet.state.artifacts import StoredImage
from skyfacet.state.backends import open_store
from skyfacet.state.images import read_region, write_tile


@pytest.mark.parametrize("dtype", ["float32", "float64"])
def test_any_region_matches_the_same_slice_of_the_image(tmp_path, dtype):
    store, size, tile = open_store(tmp_path), 40, 16
    pixels = np.random.default_rng(0).normal(size=(size, size))
    pixels[:tile, tile : 2 * tile] = 0
    starts = range(0, size, tile)
    pieces = [pixels[y : y + tile, x : x + tile] for y in starts for x in starts]
    tiles = tuple(write_tile(store, "m", p, tile, dtype) if p.any() else None for p in pieces)
    image = StoredImage(ImageGeometry(size, 1e-5), Pointing(0, 0, 1e9, 1e6), tile, dtype, tiles)
    slices = [slice(None), slice(3, 5), slice(15, 33), slice(32, 99), slice(7, 7)]
    for y in slices:
        for x in slices:
            expected = pixels[y, x].astype(dtype)
            np.testing.assert_array_equal(read_region(store, image, y, x), expected, strict=True)


def test_a_tile_is_padded_with_zeros_and_never_shares_a_key(tmp_path):
    store = open_store(tmp_path)
    first, second = (write_tile(store, "m/", np.ones((1, 2)), 2, "float32") for _ in range(2))
    assert first.key != second.key
    assert np.frombuffer(store.get(first.key), "<f4").tolist() == [1, 1, 0, 0]
