"""Cleaning a crowded field ends at the noise, and its blends are fitted by the right slopes."""

import numpy as np
import pytest
import scipy

from skyfacet.science.deconvolution import Cleaning, _native, choose_minor_cycle_limits
from skyfacet.science.deconvolution.blends import local_peaks
from skyfacet.science.deconvolution.filters import mix
from skyfacet.science.deconvolution.joined import JoinedBoxImages
from skyfacet.science.deconvolution.minor_cycles import CleaningBox, convolve_with_psf
from tests.science.test_clark import SPECTRA

SIDE, BEAM = 384, 2.4


def test_the_threshold_does_not_follow_a_noise_that_cleaning_has_lowered():
    dice, rates = np.random.default_rng(0), np.fft.fftfreq(SIDE)
    seen = np.hypot.outer(rates, rates) < 0.3  # evenly, as with uniform weights
    psf = np.float32(np.fft.fftshift(np.fft.ifft2(seen).real) / seen.mean())
    noise = np.fft.ifft2(np.fft.fft2(dice.normal(size=seen.shape)) * seen).real
    sky = np.zeros((SIDE, SIDE), np.float32)
    sky[*dice.integers(SIDE, size=(2, 2000))] = dice.uniform(6, 30, 2000)
    dirty = np.float32(convolve_with_psf(sky, psf) + noise / noise.std())
    psfs, box = np.array([psf] * 9), CleaningBox.around((slice(0, SIDE),) * 2, SIDE)
    prepared, terms = SPECTRA.prepare(psfs, SIDE, BEAM, False), np.zeros((4, SIDE, SIDE), "f4")
    cleaning, before = Cleaning(mgain=0.9, auto_threshold=1, auto_mask=5), np.inf
    for _ in range(cleaning.nmiter):
        model = mix(SPECTRA.in_whole_band, terms)
        left = dirty - convolve_with_psf(model, psf)
        scene = JoinedBoxImages(box, left, model, None, BEAM, np.array([left] * 8), terms, SPECTRA)
        orders = choose_minor_cycle_limits(cleaning, [scene.survey(True)], 0, 10**7, before)
        if orders.last:
            break
        terms = terms + scene.clean_joined(psfs, prepared, cleaning, orders, lambda: None)[0]
        before = orders.noise
    assert orders.last and 0.7 < orders.noise < 1.1  # it used to end at 0.24
    assert model.sum() == pytest.approx(sky.sum(), rel=0.1)  # each source lacks a sigma


def test_the_normal_equations_are_those_of_the_drawn_profiles():
    shapes = np.array(
        [[1, 7.3, 8, -1, -0.8, 0.2, -0.5, 0.4], [0.5, 9, 11.6, -1.3, -1, -0.4, 0.1, 4]]
    )
    signs, windows = np.array([1.0, -1]), np.array([[0, 14, 2, 15], [4, 16, 6, 20]])
    values, allowed = np.random.default_rng(0).uniform(0.5, 2, (2, 16 * 20))

    def misfits(flat: np.ndarray) -> np.ndarray:
        image = np.zeros((16, 20))
        for shape, sign, edges in zip(flat.reshape(2, 8), signs, windows, strict=True):
            image[slice(*edges[:2]), slice(*edges[2:])] += sign * _native.draw(shape, *edges)
        return (image.ravel() - values) / allowed

    left, slopes = misfits(shapes), scipy.optimize.approx_fprime(shapes.ravel(), misfits)
    places = np.indices((16, 20)).reshape(2, -1)
    found = _native.normal_equations(shapes, signs, windows, places, values, allowed)
    assert found[0] == pytest.approx(left @ left)
    assert np.triu(found[1]) == pytest.approx(np.triu(slopes.T @ slopes), abs=0.01)
    assert found[2] == pytest.approx(left @ slopes, abs=0.05)


def test_local_peaks_are_those_of_a_maximum_filter():
    heights, own = np.random.default_rng(0).random((2, 30, 20))
    wanted = (heights == scipy.ndimage.maximum_filter(heights, 3)) & (own > 0.3) & (heights > 0.8)
    assert np.array_equal(local_peaks(heights, own > 0.3, 0.8), np.argwhere(wanted))
