"""The transform on one grid, against ducc0's."""

import math
from dataclasses import replace

import numpy as np
import pytest

from skyfacet import reference
from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry
from skyfacet.errors import BadInputError
from skyfacet.transform import Workspace
from skyfacet.transform.one_grid import OneGrid, _native
from skyfacet.transform.one_grid.kernels import kernels_for

# Pixels, degrees, the greatest turns of the w term, and channels.
CASES = [(32, 0.01, 0, 1), (50, 1, 0.3, 3), (126, 2, 6, 1), (200, 5, 3, 200), (64, 12, 0.5, 40)]


@pytest.fixture(params=_native.instruction_sets())
def instruction_set(request):
    _native.use_instruction_set(request.param)
    yield
    _native.use_instruction_set(_native.instruction_sets()[-1])


def draw(size, degrees, turns, channels):
    """Return rows of all lengths, of which some leave the grid, with channels in any order."""
    image, dice = ImageGeometry(size, math.radians(degrees) / size), np.random.default_rng(size)
    band, rows = dice.permutation(np.linspace(1, 0.8, channels)) * SPEED_OF_LIGHT, 500
    reach = [0.56 / image.pixel] * 2 + [turns / image.max_abs_n_minus_one]
    uvw = (
        dice.uniform(-1, 1, (rows, 3))
        * reach
        * dice.random((rows, 1)) ** dice.choice([0, 3], 500)[:, None]
    )
    edge = np.nextafter(0.5 / image.pixel, 0)
    uvw[:5, :2] = [[0, 0], [edge, edge], [-edge, -edge], [edge, -0.0], [0.5 / image.pixel, 0]]
    values = (dice.normal(size=(rows, channels, 2)) @ [1, 1j]).astype(np.complex64)
    weights = np.float32(dice.uniform(-0.2, 2, (rows, channels if size > 50 else 1)).clip(0))
    return image, Chunk(Sampling(uvw, band, np.arange(rows)), values, weights)


def true_image(image, chunk):
    weights = np.broadcast_to(chunk.weights, chunk.sampling.shape).copy()
    block = chunk.sampling.uvw, chunk.sampling.frequencies, chunk.visibilities, weights
    return reference.invert_blocks([block], image.size, image.pixel)


def every_kind_of_grid(image, chunk):
    for alias in 1, 0:
        grid = OneGrid.fastest(image, [chunk.sampling], alias)
        yield from (replace(grid, reach=e) for e in (len(kernels_for(image, grid.taper).pieces), 1))


@pytest.mark.parametrize("case", CASES, ids=str)
def test_an_image_of_noise_is_right_and_counts_what_is_on_the_grid(instruction_set, case):
    image, chunk = draw(*case)
    uvw, band = chunk.sampling.uvw, chunk.sampling.frequencies
    on_grid = np.outer(abs(uvw[:, :2]).max(axis=1), band / SPEED_OF_LIGHT) * image.pixel < 0.5
    spoilt = replace(chunk, visibilities=np.where(chunk.weights > 0, chunk.visibilities, np.nan))
    for grid in every_kind_of_grid(image, chunk):
        parts = [spoilt.take(slice(100)), spoilt.take(slice(100, None))]
        sums, tally = grid.invert(parts, Workspace())
        assert reference.error(sums / float(tally.gridded_weight), true_image(image, chunk)) < 2e-7
        assert (tally.chunks, tally.off_grid) == (2, np.count_nonzero(~on_grid))


@pytest.mark.parametrize("case", CASES, ids=str)
@pytest.mark.parametrize("model", ["corner", "dense"])
def test_a_predict_is_right(instruction_set, case, model):
    image, chunk = draw(*case)
    pixels = np.random.default_rng(1).normal(size=(image.size, image.size)) * (model == "dense")
    pixels[0, 0], where = 1, chunk.sampling
    [true] = reference.predict_blocks([(where.uvw, where.frequencies)], pixels, image.pixel)
    for grid in every_kind_of_grid(image, chunk):
        [found] = grid.predict(pixels, [where], Workspace())
        assert reference.error(found, true) < 5e-7


@pytest.mark.parametrize("turns", [0, 3])
def test_a_source_outside_leaks_in_no_more_than_a_planned_kernel_lets_it(turns):
    image, dice = ImageGeometry(64, math.radians(2) / 64), np.random.default_rng(turns)
    reach = [0.49 / image.pixel] * 2 + [turns / image.max_abs_n_minus_one]
    where = Sampling(dice.uniform(-1, 1, (20_000, 3)) * reach, np.array([SPEED_OF_LIGHT]), None)
    where = replace(where, rows=np.arange(len(where.uvw)))
    l, m = np.array([2 * 64 - 32, 31]) * image.pixel  # whose alias is in a corner
    values = np.exp(2j * np.pi * where.uvw @ [l, m, math.sqrt(1 - l * l - m * m) - 1])
    chunk = Chunk(where, np.complex64(values[:, None]), np.ones(where.shape, np.float32))
    sums, _ = OneGrid.fastest(image, [where]).invert([chunk], Workspace())
    assert abs(sums / len(values) - true_image(image, chunk)).max() < 1e-8


@pytest.mark.parametrize("case", [(64, 40, 1, 1), (64, 2, 1e4, 1)])
def test_a_wide_or_deep_field_is_left_to_the_towers(case):
    image, chunk = draw(*case)
    assert OneGrid.fastest(image, [chunk.sampling]) is None


def test_a_model_that_overflows_is_refused():
    image, chunk = draw(*CASES[0])
    with pytest.raises(BadInputError, match="overflow"):
        grid = OneGrid.fastest(image, [chunk.sampling])
        grid.predict(np.full((32, 32), 3e38), [chunk.sampling], Workspace())
