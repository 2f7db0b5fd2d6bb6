"""Tiles in fewer bytes, and the middle of a PSF, as all their readers see them."""

from dataclasses import replace
from functools import partial
from itertools import count

import numpy as np
import pytest

from skyfacet.data.sky import ImageGeometry, Pointing
from skyfacet.state.artifacts import StoredImage
from skyfacet.state.backends import open_store
from skyfacet.state.images import (
    middles,
    packing_suffix,
    pixel_checksum,
    read_region,
    read_tile,
    write_packed_tile,
    write_tile,
)
from skyfacet.state.images.packed import step_for
from skyfacet.state.images.pixels import read_pixel
from skyfacet.state.images.pyramids import Pyramids, coarsest_level
from skyfacet.store import checksum

SIZE, TILE = 600, 310
POINTING = Pointing(0.0, 0.0, 1e9, 1e6)


@pytest.fixture
def store(tmp_path):
    return open_store(str(tmp_path / "store"))


def sky(noise: float, size: int = SIZE) -> np.ndarray:
    """Return points of all heights and both signs, with one in each corner."""
    dice = np.random.default_rng()
    pixels = dice.normal(0, noise, (size, size)) if noise else np.zeros((size, size))
    pixels[*dice.integers(size, size=(2, 500))] = dice.normal(size=500) * np.logspace(-9, 30, 500)
    pixels[:: size - 1, :: size - 1] = 1e4
    return pixels.astype(np.float32)


def stored(pixels: np.ndarray, write, tile: int = TILE) -> StoredImage:
    starts = range(0, len(pixels), tile)
    tiles = tuple(write(pixels[y : y + tile, x : x + tile]) for y in starts for x in starts)
    return StoredImage(ImageGeometry(len(pixels), 1e-5), POINTING, tile, "float32", tiles)


def packed(store, pixels: np.ndarray, step: float = 0.0) -> StoredImage:
    return stored(pixels, lambda part: write_packed_tile(store, "t", part, TILE, step).ref)


def whole(store, image: StoredImage) -> np.ndarray:
    return read_region(store, image, slice(None), slice(None))


def test_a_model_takes_a_few_bytes_and_keeps_every_bit(store):
    (pixels := sky(0))[3, 4:7] = -0.0, np.nan, 1e-44
    image = packed(store, pixels)
    assert whole(store, image).tobytes() == pixels.tobytes()
    assert sum(each.size for each in image.tiles) < 5000


@pytest.mark.parametrize(("step", "share"), [(2**-4, 0.27), (2**-10, 0.52)])
def test_noise_is_rounded_by_half_a_step_at_most(store, step, share):
    image = packed(store, pixels := sky(1), step)
    assert np.abs(whole(store, image) - pixels).max() <= step / 2
    assert max(each.size for each in image.tiles) < share * image.tile_bytes


@pytest.mark.parametrize("step", [0.0, 2**-20])
def test_a_tile_stays_bare_if_packing_would_save_little(store, step):
    image = packed(store, pixels := sky(1), step)
    assert not any(map(packing_suffix, image.tiles))
    assert (whole(store, image) == pixels).all()


def test_a_step_is_a_power_of_two_within_both_limits():
    assert step_for(sky(3), error=1.0, share_of_noise=1 / 16) == 1 / 8
    assert step_for(sky(3), error=0.01, share_of_noise=1 / 16) == 1 / 64
    assert step_for(sky(0), error=1.0, share_of_noise=1 / 16) == 0


@pytest.mark.parametrize(("noise", "step"), [(0, 0.0), (1, 2**-4), (1, 2**-10)])
def test_every_reader_finds_what_a_bare_tile_would_hold(store, noise, step):
    pixels = whole(store, image := packed(store, sky(noise), step))
    bare = stored(pixels, lambda part: write_tile(store, "t", part, TILE, "float32"))
    assert all(map(packing_suffix, image.tiles))
    for ours, theirs in zip(image.tiles, bare.tiles, strict=True):
        served = read_tile(store, ours, TILE, "float32").pixels.data
        assert pixel_checksum(ours) == checksum(served) == theirs.checksum
    for y, x in np.sort(np.random.default_rng().integers(SIZE + 1, size=(30, 2, 2))).tolist():
        region = slice(*y), slice(*x)
        assert np.array_equal(read_region(store, image, *region), pixels[region])
    for y, x in (0, 0), (SIZE - 1, SIZE - 1), (TILE, 17):
        assert read_pixel(store, image, y, x, {}) == pixels[y, x]
    views = Pyramids(store)
    for level in range(coarsest_level(SIZE) + 1):
        for keep, place in ("peaks", 0), ("troughs", (SIZE - 1) // 256 >> level):
            ours, theirs = (views.tile(e, level, place, place, keep, 600) for e in (image, bare))
            assert np.array_equal(ours, theirs, equal_nan=True)


def test_the_middle_is_read_without_its_tiles_and_from_them_if_it_is_spoilt(store):
    size, tile = 2400, 1216
    pixels = sky(1, size)
    write, places = partial(middles.write_tile_and_middle, store, "t"), count()
    image = stored(pixels, lambda part: write(part, next(places), tile, size).ref, tile)
    first, second, third, _ = (f"{each.key}.middle" for each in image.tiles)
    unreadable = replace(image, tiles=tuple(replace(each, size=1) for each in image.tiles))
    assert (middles.read_middle(store, unreadable, 1536) == pixels[432:-432, 432:-432]).all()
    spoilt = bytearray(store.get(first))
    spoilt[-1] ^= 1
    store.put(first, spoilt)
    store.put(second, store.get(second)[:100])
    store.delete(third)
    for side in 1024, 1536, 2000:
        edge = (size - side) // 2
        assert (middles.read_middle(store, image, side) == pixels[edge:-edge, edge:-edge]).all()
