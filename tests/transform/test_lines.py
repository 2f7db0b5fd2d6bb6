"""The native FFT of facets and contributions, against plain sums, in every instruction set."""

import numpy as np
import pytest

from skyfacet import reference
from skyfacet.transform import _native
from tests.support.samples import noise

FIRST, POINTS, BINS, LINES = 3, 20, 17, 11
SQUARES = np.linspace(0, 0.3, POINTS), np.linspace(0.1, 0.4, LINES)
Z = 40 * (1 - np.sqrt(1 - np.add.outer(*SQUARES))) - 7


@pytest.fixture(autouse=True, params=_native.instruction_sets())
def _instruction_set(request):
    _native.use_instruction_set(request.param)
    yield
    _native.use_instruction_set(_native.instruction_sets()[-1])


@pytest.fixture(params=[24, 210, 66, 6 * 11 * 13 * 4])
def transform_and_matrix(request):
    size, factors = request.param, noise(POINTS)
    turns = np.outer(np.arange(BINS), FIRST + np.arange(POINTS)) / size
    return _native.PrunedTransform(size, FIRST, factors), factors * np.exp(2j * np.pi * turns)


@pytest.mark.parametrize("order", "CF")
def test_to_image_and_back(transform_and_matrix, order):
    transform, matrix = transform_and_matrix
    grid, image = (noise(LINES, n, seed=n).copy(order) for n in (BINS, POINTS))
    wanted = image + grid @ matrix
    transform.to_image(grid, image, add=True)
    assert reference.error(image, wanted) < 1e-13
    transform.to_image(grid, image)
    assert reference.error(image, grid @ matrix) < 1e-13
    transform.to_grid(image, grid)
    assert reference.error(grid, image @ matrix.T.conj()) < 1e-13


def test_fold_and_unfold(transform_and_matrix):
    transform, matrix = transform_and_matrix
    screen, phases = _native.Screen(*SQUARES, 40, 7), np.exp(2j * np.pi * Z.T)
    grid, pixels = noise(LINES, BINS), noise(POINTS, LINES, seed=1).real.T
    wanted = pixels + (grid @ matrix * phases).real
    transform.fold(grid, screen, pixels)
    assert reference.error(pixels, wanted) < 1e-12
    transform.unfold(pixels, screen, grid)
    assert reference.error(grid, (pixels * phases.conj()) @ matrix.T.conj()) < 1e-12


def test_a_polynomial_of_the_screen():
    found = _native.Screen(*SQUARES, 40, 7).evaluate([2, -1, 3])
    assert reference.error(found, 2 * Z**2 - Z + 3) < 1e-13


@pytest.mark.parametrize("scale", [1e-12, 0.022, 0.023])
def test_a_narrow_screen_is_as_exact_and_takes_factors(scale):
    squares = scale * SQUARES[0], scale * np.linspace(0.1, 0.4, 45)
    total, factors = np.add.outer(*squares), (noise(POINTS).real, noise(45).real)
    wanted = total / (1 + np.sqrt(1 - total)) * np.outer(*factors)
    found = _native.Screen(*squares, 1, 0).evaluate([1, 0], *factors)
    assert reference.error(found, wanted) < 1e-15


def test_arrays_of_another_shape_are_refused():
    with pytest.raises(ValueError, match="line, point"):
        _native.PrunedTransform(24, FIRST, noise(POINTS)).to_image(noise(2, 25), noise(2, POINTS))
