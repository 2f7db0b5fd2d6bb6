import tracemalloc
from itertools import product

import numpy as np
import pytest

from skyfacet.errors import DamagedError, NotFoundError
from skyfacet.state.images.pyramids import SIDE, NotReadyError, Pyramids, coarsest_level
from skyfacet.store.directory import DirectoryStore
from tests.support.images import store_image

LONG_ENOUGH = 600.0


@pytest.fixture
def store(tmp_path):
    return DirectoryStore(tmp_path)


def noise(store, size, tile, dtype="float32"):
    pixels = np.random.default_rng(size).standard_normal((size, size), np.float32)
    return pixels, store_image(store, "run", size, tile, lambda y, x: pixels[y, x], dtype=dtype)


def whole_level(pyramids, image, level, keep="peaks"):
    places = range(-(-image.geometry.size // (SIDE << level)))
    return np.block(
        [[pyramids.tile(image, level, y, x, keep, LONG_ENOUGH) for x in places] for y in places]
    )


def expected_level(pixels, level, keep="peaks"):
    extreme = np.maximum if keep == "peaks" else np.minimum
    starts = np.arange(0, len(pixels), 2**level)
    cells = extreme.reduceat(extreme.reduceat(pixels, starts, 0), starts, 1)
    return np.pad(cells, (0, -len(cells) % SIDE), constant_values=np.nan)


def spoil(store, key):
    store.put(key, bytes(byte ^ 1 for byte in store.get(key)[:8]), store.get(key)[8:])


@pytest.mark.parametrize("keep", ["peaks", "troughs"])
@pytest.mark.parametrize(
    ("size", "tile", "dtype"),
    [(32, 32, "float32"), (1024, 512, "float32"), (2150, 777, "float32"), (1030, 1400, "float64")],
)
def test_each_cell_is_the_extreme_of_its_pixels(store, size, tile, dtype, keep):
    pixels, image = noise(store, size, tile, dtype)
    pyramids = Pyramids(store)
    for level in reversed(range(coarsest_level(size) + 1)):
        found = whole_level(pyramids, image, level, keep)
        np.testing.assert_array_equal(found, expected_level(pixels, level, keep))
    assert whole_level(pyramids, image, coarsest_level(size)).shape == (SIDE, SIDE)


def test_a_missing_tile_is_zeros(store):
    pixels = np.random.default_rng(0).standard_normal((600, 600), np.float32)
    pixels[350:] = 0
    image = store_image(store, "run", 600, 350, lambda y, x: None if y.start else pixels[y, x])
    for level in range(3):
        found = whole_level(Pyramids(store), image, level)
        np.testing.assert_array_equal(found, expected_level(pixels, level))


@pytest.mark.parametrize(("level", "row", "column"), [(3, 0, 0), (0, 3, 0), (2, 0, 1)])
def test_there_is_nothing_beyond_the_image(store, level, row, column):
    with pytest.raises(NotFoundError):
        Pyramids(store).tile(noise(store, 600, 300)[1], level, row, column, "peaks", LONG_ENOUGH)


def test_nothing_is_made_without_time_and_nothing_is_made_twice(store):
    pixels, image = noise(store, 600, 300)
    with pytest.raises(NotReadyError):
        Pyramids(store).tile(image, 2, 0, 0, "peaks", 0.0)
    whole_level(Pyramids(store), image, 2)
    for ref in image.tiles:
        store.delete(ref.key)
    found = Pyramids(store).tile(image, 2, 0, 0, "peaks", 0.0)
    np.testing.assert_array_equal(found, expected_level(pixels, 2))


def test_what_the_store_loses_or_damages_is_made_again(store):
    pixels, image = noise(store, 600, 300)
    whole_level(Pyramids(store), image, 2)
    made = set(store.keys("runs/")) - {ref.key for ref in image.tiles}
    assert len(made) == 8
    for key, harm in product(made, [spoil, DirectoryStore.delete]):
        harm(store, key)
        found = whole_level(Pyramids(store), image, 2)
        np.testing.assert_array_equal(found, expected_level(pixels, 2))


@pytest.mark.parametrize("made_first", [False, True])
def test_a_damaged_image_is_never_shown(store, made_first):
    _, image = noise(store, 600, 300)
    if made_first:
        whole_level(Pyramids(store), image, 2)
    spoil(store, image.tiles[0].key)
    with pytest.raises(DamagedError):
        Pyramids(store).tile(image, 0, 0, 0, "peaks", LONG_ENOUGH)


def test_a_stored_tile_is_never_held_whole(store):
    _, image = noise(store, 4096, 4096)
    tracemalloc.start()
    try:
        Pyramids(store).tile(image, 4, 0, 0, "troughs", LONG_ENOUGH)
        peak = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert peak < image.tiles[0].size / 3
