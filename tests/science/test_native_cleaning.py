"""The native loops of cleaning and restoring, on each instruction set, against SciPy and NumPy."""

import numpy as np
import pytest
import scipy

from skyfacet import reference
from skyfacet.science.deconvolution import Cleaning, MinorCycleLimits, _native
from skyfacet.science.deconvolution.filters import gaussian_smoothed, highest_near, median_near, mix
from skyfacet.science.deconvolution.fourier import pixels_of, spectrum_of
from skyfacet.science.deconvolution.hogbom import hogbom


@pytest.fixture(autouse=True, params=_native.instruction_sets())
def instructions(request):
    _native.use_instruction_set(request.param)
    yield
    _native.use_instruction_set(_native.instruction_sets()[-1])
    assert np.longdouble(1) / 4 == 0.25, "a loop has left the x87 unit unusable"


def noise(*shape: int) -> np.ndarray:
    return np.random.default_rng(shape).standard_normal(shape, np.float32)


@pytest.mark.parametrize(
    ("shape", "grid"),
    [((1, 1), (8, 8)), ((64, 64), (64, 64)), ((37, 101), (90, 135)), ((300, 33), (320, 34))],
)
def test_the_transforms_are_those_of_the_transposed_image(shape, grid):
    pixels = noise(2, shape[0], shape[1] + 5)[..., 5:]
    pixels[0, :, 32:64] = 0  # an empty block is skipped
    true = scipy.fft.rfft2(pixels.swapaxes(1, 2).astype(float), grid[::-1])
    assert reference.error(spectrum_of(pixels, grid), true) < 1e-6
    given = noise(*true.shape, 2) @ [1, 1j]
    whole = scipy.fft.irfft2(given, grid[::-1]).swapaxes(1, 2)
    found = pixels_of(given, shape, 3)
    assert np.abs(found - 3 * whole[:, : shape[0], : shape[1]]).max() < 1e-6 * 3 * whole.max()


@pytest.mark.parametrize(("planes", "terms"), [(3, 2), (1, 1), (3, 3), (8, 8)])
@pytest.mark.parametrize("finer", [0, 7])
def test_components_are_subtracted_through_each_sub_bands_psf(planes, terms, finer):
    components, psfs = (noise(planes, 30, 21, 2) @ [1, 1j]).astype("c8"), noise(5, 30, 21)
    to_bands, from_bands = noise(5, planes), noise(terms, 5)
    dirty = np.einsum("tb,bxy,bp,pxy->txy", from_bands, psfs, to_bands, components)
    residual = (noise(terms, 30 + 2 * finer, 21 + finer, 2) @ [1j, 1]).astype("c8")
    held, true = (slice(None), np.r_[:15, -15:0], slice(21)), residual.astype(complex)
    before = true[held]
    true[held] -= dirty
    sums = _native.subtract_dirty(residual, components, psfs, to_bands, from_bands, 0.5)
    assert reference.error(residual, true) < 1e-6
    if planes == terms:
        weighted = 0.25 * components * np.r_[1, [2] * 20]
        for found, image in zip(sums, (before, dirty), strict=True):
            assert (
                abs(found - np.vdot(weighted, image).real) < 1e-6 * np.abs(weighted * image).sum()
            )


@pytest.mark.parametrize(("side", "share"), [(3, 1), (12, 1), (40, 1), (40, 0.7)])
def test_listed_components_are_convolved_round_the_grid(side, share):
    kernels, dice = noise(2, 3, side, side), np.random.default_rng(side)
    model = noise(3, side, side) * (dice.random((side, side)) < 0.3)
    places, targets = np.nonzero(model[0]), np.nonzero(dice.random((side, side)) < share)
    true = scipy.fft.ifft2((np.fft.fft2(kernels) * np.fft.fft2(model.astype(float))).sum(axis=1))
    found = _native.convolve_listed(kernels, places, model[:, *places], targets)
    assert reference.error(found, true.real[:, *targets]) < 2e-6


def test_gaussians_within_an_outline_solve_their_equations():
    outline, grid = noise(5, 7) > -0.5, (10, 14)
    y, x = (np.minimum(np.arange(side), side - np.arange(side)) for side in grid)
    kernels = np.multiply.outer([[2, 0.5], [0.5, 1]], np.exp(-np.add.outer(y**2, 2 * x**2) / 3))
    lags = [np.subtract.outer(each, each) for each in outline.nonzero()]
    values = noise(2, outline.sum()).astype(float)
    ridge = 0.1 + values**2
    matrix = kernels[:, :, *lags].transpose(0, 2, 1, 3).reshape(values.size, -1)
    true = np.linalg.solve(matrix + np.diag(ridge.ravel()), values.ravel())
    _native.solve_gaussians(spectrum_of(kernels, grid).real, outline, ridge, 100, 1e-7, values)
    assert reference.error(values.ravel(), true) < 1e-5


@pytest.mark.parametrize("width", [1, 64, 150])
def test_planes_are_mixed_in_double_precision(width):
    planes, factors = noise(3, 9, width + 2)[..., 2:], noise(2, 4, 3).astype(float) / 3
    planes[:, 4], planes[0, 5], planes[:, 6, :70] = 0, 0, 0
    for given in planes, planes[..., ::-1]:
        true = np.tensordot(factors, given.astype(float), 1)
        assert mix(factors, given) == pytest.approx(true, rel=1e-7)
    assert mix(factors[0, 0], planes).shape == (9, width)


@pytest.mark.parametrize("negative", [False, True])
def test_the_highest_peak_is_among_the_allowed_pixels(negative):
    heights, allowed = noise(3, 41, 70), noise(41, 70) > 0
    heights[0, 3, 69], allowed[3, 69] = -9, True
    squares = heights[0] ** 2 + 0.25 * (heights[1:] ** 2).sum(axis=0)
    true = squares[allowed & (negative | (heights[0] > 0))].max() ** 0.5
    assert _native.highest_peak(heights, allowed, negative, 0.25) == pytest.approx(true)


@pytest.mark.parametrize("side", [1, 9, 101])
def test_stamps_add_up_to_the_convolution(side):
    model, kernel = noise(50, 77)[:, 3:], noise(side, side).astype(float)
    model *= np.abs(model) > 2
    model[0, 0], model[-1, -1], model[20:33], model[40, 5:] = 1, 2, 0, 0.5
    image = np.ones_like(model)
    _native.add_stamps(image, model, kernel)
    true = 1 + scipy.signal.fftconvolve(model.astype(float), kernel, "same")
    assert reference.error(image, true) < 1e-7


@pytest.mark.parametrize("reach", [0, 1, 2, 5, 12])
def test_the_filters_are_scipys(reach):
    pixels, side = noise(37, 14), 2 * reach + 1
    for each in pixels, pixels > 2:
        assert (highest_near(each, reach) == scipy.ndimage.maximum_filter(each, side)).all()
    assert (median_near(pixels, reach) == scipy.ndimage.median_filter(pixels, side)).all()
    wide, sigma = noise(9, 150), 0.1 + 0.7 * reach
    assert (
        median_near(wide, min(reach, 5)) == scipy.ndimage.median_filter(wide, min(side, 11))
    ).all()
    true = scipy.ndimage.gaussian_filter(pixels.astype(float), sigma)
    assert reference.error(gaussian_smoothed(pixels, sigma), true) < 1e-6


@pytest.mark.parametrize("negative", [False, True])
def test_hogboms_components_are_those_of_a_plain_loop(negative):
    residual, allowed, psf = 3 * noise(40, 40), noise(40, 40).T > -1, noise(40, 40)[::-1] / 50
    psf[20, 20], orders = 1, MinorCycleLimits(1, 9, 4, 0, 10**4, last=True)
    found, iterations = hogbom(residual, allowed, psf, Cleaning(negative=negative), orders, bool)

    def heights():
        return np.abs(residual) if negative else residual

    is_listed, padded, true = allowed & (heights() >= 4), np.pad(psf, 20), np.zeros((40, 40))
    for _ in range(iterations):
        y, x = np.unravel_index((heights() * is_listed).argmax(), true.shape)
        assert heights()[y, x] > 4
        true[y, x] += (flux := np.float32(0.1) * residual[y, x])
        residual -= flux * padded[40 - y : 80 - y, 40 - x : 80 - x]
    assert iterations > 100 and heights()[is_listed].max() <= 4
    assert reference.error(found, true) < 1e-5
