"""The native loops of cleaning and restoring, on each instruction set, against SciPy and NumPy."""

import numpy as np
import pytest
import scipy

from skyfacet import reference
from skyfacet.science.deconvolution import Cleaning, MinorCycleLimits, _native
from skyfacet.science.deconvolution.filters import highest_near, median_near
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


def test_components_pass_through_each_sub_bands_psf():
    components, psfs = (noise(3, 30, 21, 2) @ [1, 1j]).astype("c8"), noise(5, 30, 21)
    to_bands, from_bands = noise(5, 3), noise(2, 5)
    true = np.einsum("tb,bxy,bp,pxy->txy", from_bands, psfs, to_bands, components)
    assert reference.error(_native.apply_psfs(components, psfs, to_bands, from_bands), true) < 1e-6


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
