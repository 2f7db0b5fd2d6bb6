"""Bright sources at an image's edge, restored with a beam of about two pixels."""

import math
from dataclasses import replace

import numpy as np
import pytest

from skyfacet.data.sky import HALF_POWER
from skyfacet.science.calibration.selfcal import FINAL_CLEANING
from skyfacet.science.deconvolution import choose_minor_cycle_limits
from skyfacet.science.deconvolution.beam import fit_beam
from skyfacet.science.deconvolution.edge_points import Edges
from skyfacet.science.deconvolution.minor_cycles import BoxImages, CleaningBox
from skyfacet.science.deconvolution.restoring import (
    beam_at,
    find_sources,
    restore,
    restore_core,
    restore_with_edge_points,
)
from skyfacet.science.weighting import Weighting
from tests.support.random_skies import PIXEL, Case, Source

SIDE, NOISE = 64, 3e-4
V, U = np.meshgrid(*[np.fft.fftfreq(2 * SIDE)] * 2, indexing="ij")  # so that nothing wraps round
COVERAGE = (np.hypot(U, V) < 0.43) / (1 + np.exp(30 * (np.hypot(1.1 * U, V) - 0.32)))
WHOLE = CleaningBox.around((slice(0, SIDE),) * 2, SIDE)


def point(y, x, width=0.0):
    return np.exp(-2j * np.pi * (V * y + U * x) - (np.pi * width) ** 2 / HALF_POWER * (U**2 + V**2))


def dirty(sky):
    return np.float32(np.fft.ifft2(sky * COVERAGE).real[:SIDE, :SIDE] / COVERAGE.mean())


PSF = dirty(point(SIDE // 2, SIDE // 2))
BEAM, EDGES = fit_beam(PSF, 1), Edges(WHOLE.core, PSF)


def cleaned(sky):
    noise = dirty(np.fft.fft2(np.random.default_rng(1).normal(size=U.shape)))
    noise *= NOISE / noise.std()
    scene = BoxImages(WHOLE, dirty(sky) + noise, np.zeros_like(PSF), None, BEAM.major)
    for _ in range(8):
        most = FINAL_CLEANING.iteration_limit(0)
        orders = choose_minor_cycle_limits(FINAL_CLEANING, [scene.survey(True)], 0, most, math.inf)
        model = scene.model + scene.clean(PSF, FINAL_CLEANING, orders)[0]
        residual = dirty(sky - np.fft.fft2(model, U.shape)) + noise
        scene = replace(scene, model=model, residual=residual)
    return scene


def shown(y, x):
    rows, columns = np.indices(PSF.shape)
    return beam_at(BEAM, rows - y, columns - x)


@pytest.mark.parametrize(
    "place", [(0, -0.2), (63.15, -0.15), (30.3, 63.2), (-0.1, 20.5), (62.6, 40), (30, 1.5)], ids=str
)
def test_a_point_at_an_edge_is_restored_as_the_beam_shows_it(place):
    scene = cleaned(point(*place))
    assert np.abs(restore(scene, BEAM, 1) - shown(*place)).max() > 30 * NOISE
    restored, points = restore_with_edge_points(scene, BEAM, 1, EDGES)
    assert np.abs(restored - shown(*place)).max() < 6 * NOISE
    [row] = find_sources(scene, restored, NOISE, edge_points=points)
    assert [row["y"], row["x"], row["flux"]] == pytest.approx([*place, 1], abs=0.003)


def test_a_neighbour_keeps_its_own_components():
    restored = restore(cleaned(point(30, -0.15) + 0.3 * point(40, 3)), BEAM, 1, EDGES)
    assert np.abs(restored - shown(30, -0.15) - 0.3 * shown(40, 3)).max() < 15 * NOISE


@pytest.mark.parametrize(
    "sky",
    [point(30, 0.8, 1.3), point(30, 1, 5), point(30, 0.1) + 0.4 * point(32, 1), point(30.4, 20.5)],
    ids=["resolved", "wide", "a pair", "a point inside"],
)
def test_any_other_source_is_restored_from_its_model(sky):
    scene = cleaned(sky)
    assert (restore(scene, BEAM, 1, EDGES) == restore(scene, BEAM, 1)).all()


@pytest.mark.parametrize("seam", [300, 312, 335])
def test_boxes_agree_on_a_point_at_a_rectangles_edge(seam):
    scene, size = cleaned(point(30.3, -0.2)), 700
    residual, model = np.resize(scene.residual[:, 32:], (size, size)), np.zeros((size, size), "f4")
    residual[280:344, 300:364], model[280:344, 300:364] = scene.residual, scene.model
    edges, cores = Edges(np.s_[0:size, 300:400], PSF), []
    for rows in slice(0, seam), slice(seam, size):
        box = CleaningBox.around((rows, slice(290, 400)), size)
        own = BoxImages(box, residual[box.whole], model[box.whole], None, BEAM.major)
        cores.append(restore_core(own, BEAM, 1, edges))
        assert np.abs(cores[-1] - restore(own, BEAM, 1, edges)[box.inner]).max() < 1e-6
    assert np.abs(np.vstack(cores)[280:344, 10:74] - restore(scene, BEAM, 1, EDGES)).max() < 1e-6


def test_a_clean_restores_a_point_just_beyond_its_corner_without_ringing():
    source = Source(-64.2, 63.1, 5.0)
    case = Case(1, (source,), antennas=40, weighting=Weighting("uniform"))
    run = case.service.clean(**case.request, cleaning=replace(FINAL_CLEANING, spectral_terms=1))
    rows, columns = (np.indices(run.image.shape) - 64) * PIXEL
    true = source.flux * beam_at(run.beam, rows - source.y * PIXEL, columns - source.x * PIXEL)
    noise = run.history.latest("image").statistics["thermal_noise"]
    assert np.abs(run.image - true).max() < 8 * noise


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/edge-point-rings-when-restored.md"
)
def test_a_close_pair_beyond_an_edge_is_restored_as_the_beam_shows_it():
    restored = restore(cleaned(point(30, -0.25) + 0.4 * point(32, -0.2)), BEAM, 1, EDGES)
    assert np.abs(restored - shown(30, -0.25) - 0.4 * shown(32, -0.2)).max() < 50 * NOISE
