"""A point between pixels, cleaned in rounds whose residuals are exact, as a pass's are."""

import math
from dataclasses import replace

import numpy as np
import pytest

from skyfacet.science import minor_cycles
from skyfacet.science.beam import fit_beam
from skyfacet.science.cleaning import orders_for
from skyfacet.science.minor_cycles import Box, Scene
from skyfacet.science.restoring import find_sources, restore
from skyfacet.science.selfcal import FINAL_CLEANING

SIDE, MIDDLE, NOISE = 64, 32, 1e-4
V, U = np.meshgrid(*[np.fft.fftfreq(SIDE)] * 2, indexing="ij")
COVERAGE = (np.hypot(U, V) < 0.31) * np.exp(-(U**2 + V**2) / 0.08)
WHOLE = Box.around((slice(0, SIDE), slice(0, SIDE)), SIDE)
HALVES = [Box.around((slice(0, SIDE), slice(x, x + MIDDLE)), SIDE) for x in (0, MIDDLE)]


def dirty(y, x, model=None):
    """Of 1 Jy at this place, less the model."""
    sky = np.exp(-2j * np.pi * (V * y + U * x)) - (0 if model is None else np.fft.fft2(model))
    return (np.fft.ifft2(sky * COVERAGE).real / COVERAGE.mean()).astype(np.float32)


PSF = dirty(MIDDLE, MIDDLE)
BEAM = fit_beam(PSF, 1)


def cleaned(y, x, boxes=(WHOLE,), mask=None, cleaning=FINAL_CLEANING):
    noise = np.fft.ifft2(np.random.default_rng(1).normal(size=PSF.shape) * COVERAGE).real
    noise = (NOISE * noise / noise.std()).astype(np.float32)
    scene = Scene(WHOLE, dirty(y, x) + noise, np.zeros_like(PSF), mask, BEAM.major)
    for _ in range(6):
        orders = orders_for(cleaning, [scene.survey(cleaning.negative)], 0, 0, math.inf)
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


def test_sparse_data_are_left_to_hogbom_which_restores_such_a_point_too_faint(monkeypatch):
    monkeypatch.setattr(minor_cycles, "_SPARSE", minor_cycles.far_sidelobe(PSF) / 2)
    assert flux_error(cleaned(30.45, 31.55), 30.45, 31.55) > 0.01


def test_a_point_is_not_spread_beyond_a_mask_or_into_forbidden_negative_components():
    mask = np.zeros(PSF.shape, bool)
    mask[29:33, 30:34] = True
    assert not cleaned(30.45, 31.55, mask=mask).model[~mask].any()
    positive = replace(FINAL_CLEANING, negative=False)
    assert cleaned(30.45, 31.55, cleaning=positive).model.min() == 0
