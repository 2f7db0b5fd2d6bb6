"""A point between pixels, cleaned in rounds whose residuals are exact, as a pass's are."""

import math
from dataclasses import replace
from itertools import product

import numpy as np
import pytest

from skyfacet.science.calibration.selfcal import FINAL_CLEANING
from skyfacet.science.deconvolution import (
    Cleaning,
    MinorCycleLimits,
    ResidualStatistics,
    choose_minor_cycle_limits,
    minor_cycles,
    subpixel,
)
from skyfacet.science.deconvolution.beam import fit_beam
from skyfacet.science.deconvolution.minor_cycles import BoxImages, CleaningBox
from skyfacet.science.deconvolution.restoring import find_sources, restore, restore_core

SIDE, MIDDLE, NOISE = 64, 32, 1e-4
V, U = np.meshgrid(*[np.fft.fftfreq(SIDE)] * 2, indexing="ij")
COVERAGE = (np.hypot(U, V) < 0.31) * np.exp(-(U**2 + V**2) / 0.08)
WHOLE = CleaningBox.around((slice(0, SIDE), slice(0, SIDE)), SIDE)
HALVES = [CleaningBox.around((slice(0, SIDE), slice(x, x + MIDDLE)), SIDE) for x in (0, MIDDLE)]


def dirty(y, x, model=None):
    """Of 1 Jy at this place, less the model."""
    sky = np.exp(-2j * np.pi * (V * y + U * x)) - (0 if model is None else np.fft.fft2(model))
    return (np.fft.ifft2(sky * COVERAGE).real / COVERAGE.mean()).astype(np.float32)


PSF = dirty(MIDDLE, MIDDLE)
BEAM = fit_beam(PSF, 1)


def thermal_noise():
    noise = np.fft.ifft2(np.random.default_rng(1).normal(size=PSF.shape) * COVERAGE).real
    return (NOISE * noise / noise.std()).astype(np.float32)


def cleaned(y, x, boxes=(WHOLE,), mask=None, cleaning=FINAL_CLEANING):
    noise = thermal_noise()
    scene = BoxImages(WHOLE, dirty(y, x) + noise, np.zeros_like(PSF), mask, BEAM.major)
    for _ in range(6):
        orders = choose_minor_cycle_limits(
            cleaning, [scene.survey(cleaning.negative)], 0, cleaning.iteration_limit(0), math.inf
        )
        found = [replace(scene, box=box).clean(PSF, cleaning, orders)[0] for box in boxes]
        model = scene.model + np.hstack(found)
        scene = replace(scene, model=model, residual=dirty(y, x, model) + noise)
    return scene


def flux_error(scene, y, x):
    offset = math.hypot(y - round(y), x - round(x))
    return abs(restore(scene, BEAM, 1)[round(y), round(x)] * 16 ** (offset / BEAM.major) ** 2 - 1)


@pytest.mark.parametrize("boxes", [[WHOLE], HALVES], ids=["one box", "on a seam"])
@pytest.mark.parametrize("place", [(30.45, 31.55), (30.2, 32.3), (30, 31.5)])
def test_a_point_between_pixels_is_restored_and_listed_as_it_is(place, boxes):
    scene = cleaned(*place, boxes)
    assert flux_error(scene, *place) < 0.003
    assert scene.residual.std() < 2 * NOISE
    [source] = find_sources(scene, restore(scene, BEAM, 1), NOISE)
    assert [source["y"], source["x"], source["flux"]] == pytest.approx([*place, 1], abs=0.02)
    assert source["width"] < 1


def test_a_narrow_beam_restores_a_bright_point_without_a_cross_of_ripples():
    y, x, beam = 30.45, 31.55, replace(BEAM, major=2.3, minor=2.3)
    scene = replace(cleaned(y, x), residual=thermal_noise())
    radii = np.hypot(*(np.indices(PSF.shape) - np.array([y, x])[:, None, None]))
    error = restore(scene, beam, 1) - scene.residual - 0.5 ** (2 * radii / 2.3) ** 2
    assert np.abs(error[radii > 4]).max() < 4e-4


def test_so_it_does_if_the_point_peaks_beside_the_pixel_about_which_it_was_spread():
    y, x, beam = 30.4, 31.53, replace(BEAM, major=2.3, minor=2.3)
    cut = np.fft.ifft2((np.hypot(U, V) < 0.46) * np.exp(-(U**2 + V**2) / 0.05)).real[0]
    rates, kernels = subpixel._interpolator(np.fft.fftshift(cut), range(-7, 8))
    model = np.zeros_like(PSF)
    model[23:38, 24:39] = np.outer(*((kernels @ np.exp(rates * e)).real for e in (y - 30, x - 31)))
    assert model[30, 32] == model.max()
    scene = BoxImages(WHOLE, thermal_noise(), model, None, BEAM.major)
    radii = np.hypot(*(np.indices(PSF.shape) - np.array([y, x])[:, None, None]))
    error = restore(scene, beam, 1) - scene.residual - 0.5 ** (2 * radii / 2.3) ** 2
    assert np.abs(np.fft.fft2(error))[np.maximum(abs(U), abs(V)) > 0.4].max() < 1e-3


def test_sparse_data_are_left_to_hogbom_which_restores_such_a_point_too_faint(monkeypatch):
    monkeypatch.setattr(minor_cycles, "_SPARSE", minor_cycles.far_sidelobe(PSF) / 2)
    assert flux_error(cleaned(30.45, 31.55), 30.45, 31.55) > 0.01


def test_a_point_is_not_spread_beyond_a_mask_or_into_forbidden_negative_components():
    mask = np.zeros(PSF.shape, bool)
    mask[29:33, 30:34] = True
    assert not cleaned(30.45, 31.55, mask=mask).model[~mask].any()
    positive = replace(FINAL_CLEANING, negative=False)
    assert cleaned(30.45, 31.55, cleaning=positive).model.min() == 0


@pytest.mark.parametrize("niter", range(60, 180, 15))
def test_refits_in_boxes_below_the_threshold_do_not_overspend_the_iterations(niter):
    points = [(15.4, 14.4, 1), (47.3, 48.4, 0.7), (14.3, 47.6, 0.5), (46.4, 15.3, 0.5)]
    sky = sum(flux * dirty(y, x) for y, x, flux in points) + thermal_noise()
    sides = slice(0, MIDDLE), slice(MIDDLE, SIDE)
    boxes = [CleaningBox.around(core, SIDE) for core in product(sides, sides)]
    cleaning, spent = replace(FINAL_CLEANING, niter=niter, gain=0.1), 0
    scene = BoxImages(WHOLE, sky, np.zeros_like(PSF), None, BEAM.major)
    for _ in range(8):
        scenes, model = [replace(scene, box=box) for box in boxes], scene.model.copy()
        orders = choose_minor_cycle_limits(
            cleaning, [each.survey(True) for each in scenes], 0, niter - spent, math.inf
        )
        for each in scenes:
            found, iterations, _ = each.clean(PSF, cleaning, orders)
            model[each.box.core] += found
            spent += iterations
        assert spent <= niter
        scene = replace(scene, model=model, residual=sky + dirty(0, 0, model) - dirty(0, 0))


def test_a_box_that_was_not_given_iterations_spends_none_on_a_neighbours_mask():
    """A bright pixel just across the seam opens the automatic mask in this box too."""
    residual = thermal_noise()
    residual[[30, 32], [MIDDLE - 1, MIDDLE + 1]] = 20 * NOISE, 9 * NOISE
    scenes = [BoxImages(box, residual, np.zeros_like(PSF), None, BEAM.major) for box in HALVES]
    cleaning = Cleaning(niter=400, mgain=0.95, auto_mask=10, negative=False)
    orders = choose_minor_cycle_limits(
        cleaning, [each.survey(True) for each in scenes], 0, cleaning.iteration_limit(0), math.inf
    )
    assert orders.iterations == 400
    assert scenes[1].clean(PSF, cleaning, orders)[1] == 0


def test_a_refit_that_raises_the_residual_earns_its_box_no_more_iterations(monkeypatch):
    model, change = np.zeros_like(PSF), np.zeros_like(PSF)
    model[10, 10], change[10, 10] = 1, 0.5
    monkeypatch.setattr(BoxImages, "_subpixel_correction", lambda *_: change)
    scene = BoxImages(WHOLE, thermal_noise(), model, None, BEAM.major)
    orders = MinorCycleLimits(NOISE, 1, 0.01, 5 * NOISE, iterations=50, last=False, refits=True)
    assert scene.clean(PSF, FINAL_CLEANING, orders)[1] == 1


def test_iterations_that_are_already_overspent_give_no_negative_orders():
    surveys = [ResidualStatistics(NOISE, 1, 1, 1)] * 2
    assert choose_minor_cycle_limits(Cleaning(niter=10), surveys, 0, -2, math.inf).iterations == 0


@pytest.mark.parametrize("width", [2.3, 30])
def test_a_core_is_restored_alike_without_most_of_its_margin(width):
    point, beam = cleaned(30.45, 31.55).model[23:38, 24:39], replace(BEAM, major=width, minor=width)
    model = np.zeros((400, 400), np.float32)
    for place in range(3, 380, 11):  # at every distance from the core's edges
        model[place : place + 15, 5 * place % 380 :][:, :15] += point
    box = CleaningBox.around((slice(130, 270),) * 2, 400)
    scene = BoxImages(box, np.resize(thermal_noise(), model.shape), model, None, width)
    assert np.abs(restore_core(scene, beam, 1) - restore(scene, beam, 1)[box.inner]).max() < 1e-6
