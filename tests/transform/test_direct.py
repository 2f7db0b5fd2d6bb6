"""The direct sum gives the visibilities of many points that sample each source."""

import math

import numpy as np
import pytest

from skyfacet import reference
from skyfacet.data.chunks import Sampling
from skyfacet.data.directions import direction_at, direction_cosines
from skyfacet.data.listed import ListedSource
from skyfacet.data.sky import SPEED_OF_LIGHT, Pointing
from skyfacet.transform.direct import _native, add_sources, neglected_phase, sums_at

POINTING = Pointing(0.3, -1.0, 1.2e9, 4e8)
HERTZ = np.linspace(1e9, 1.4e9, 3)
UVW = np.random.default_rng(0).uniform(-1500, 1500, (60, 3))
LONGEST = np.linalg.norm(UVW, axis=1).max() * HERTZ[-1] / SPEED_OF_LIGHT


@pytest.fixture(autouse=True, params=_native.instruction_sets())
def instructions(request):
    _native.use_instruction_set(request.param)
    yield
    _native.use_instruction_set(_native.instruction_sets()[-1])


def by_quadrature(source):
    nodes, weights = np.polynomial.hermite_e.hermegauss(40)
    along, across = np.meshgrid(nodes * source.major, nodes * source.minor)
    offsets = (along + 1j * across).ravel() * np.exp(1j * source.angle) / math.sqrt(8 * math.log(2))
    centre = POINTING.direction
    if source.own_north:
        places = [direction_at(each.imag, each.real, source.direction) for each in offsets]
    else:
        l, m, _ = direction_cosines(*source.direction, centre)
        places = [direction_at(l + each.imag, m + each.real, centre) for each in offsets]
    metres = UVW @ np.transpose([direction_cosines(*each, centre) for each in places])
    fringes = np.exp(2j * np.pi * metres[:, None] * HERTZ[:, None] / SPEED_OF_LIGHT)
    return fringes @ np.outer(weights, weights).ravel() / weights.sum() ** 2


@pytest.mark.parametrize("own_north", [False, True])
@pytest.mark.parametrize("direction", [(0.3, -1.0), (0.5, -0.9), (0.1, -0.4)])
@pytest.mark.parametrize(("major", "minor"), [(0, 0), (1e-4, 0), (1.2e-4, 5e-5)])
def test_points_and_gaussians_are_right_far_from_the_centre(direction, major, minor, own_north):
    shape = major, minor, 0.4, own_north
    source = ListedSource("s", direction, (2, 0, 0, 0), 1e9, (-0.7,), True, *shape)
    assert neglected_phase(source, POINTING.direction, LONGEST) < 4e-7
    found = np.ones((len(UVW), len(HERTZ)), np.complex64)
    add_sources(
        found, Sampling(UVW, HERTZ, np.arange(len(UVW))), [source], POINTING, 0.25 / LONGEST
    )
    assert reference.error(found, 1 + 2 * (HERTZ / 1e9) ** -0.7 * by_quadrature(source)) < 2e-7


@pytest.mark.parametrize("channels", [1, 2, 67, 200])
@pytest.mark.parametrize("spacing", [np.linspace, np.geomspace])
def test_many_points_and_the_adjoint_are_right_to_double_precision(channels, spacing):
    dice, hertz = np.random.default_rng(channels), spacing(1.4e9, 1e9, channels)
    directions, indices = POINTING.direction + dice.normal(0, 0.02, (11, 2)), dice.normal(size=11)
    sources = [
        ListedSource("s", place, [2, 0, 0, 0], 1e9, [index], bool(index < 0))
        for place, index in zip(directions, indices, strict=True)
    ]
    where = Sampling(uvw := dice.normal(0, 500, (301, 3)), hertz, np.arange(301))
    places, x = direction_cosines(*directions.T, POINTING.direction), hertz[:, None] / 1e9
    fringes = np.exp(2j * np.pi * (uvw @ places)[:, None] * hertz[:, None] / SPEED_OF_LIGHT)
    true = (fringes * np.where(indices < 0, 2 * x**indices, 2 + indices * (x - 1))).sum(axis=2)
    add_sources(found := np.zeros_like(true), where, sources, POINTING, 0)
    assert reference.error(found, true) < 1e-11
    sums = np.einsum("rc,rcp->pc", true, fringes.conj()).real
    assert reference.error(sums_at(places, where, true), sums) < 1e-11


def test_a_sample_that_is_off_the_grid_stays_0():
    source, pixel = ListedSource("s", (0.5, -0.9), (1, 0, 0, 0)), 1.3 / LONGEST
    found = np.zeros((len(UVW), len(HERTZ)), np.complex64)
    add_sources(found, Sampling(UVW, HERTZ, np.arange(len(UVW))), [source], POINTING, pixel)
    is_off = (np.abs(UVW[:, None, :2] * HERTZ[:, None] / SPEED_OF_LIGHT) * pixel >= 0.5).any(axis=2)
    assert 0.2 < is_off.mean() < 0.8
    assert not found[is_off].any()
    assert np.abs(found[~is_off]) == pytest.approx(1)


def test_a_gaussian_that_is_too_wide_for_the_sum_is_known_to_be():
    source = ListedSource("s", (0.5, -0.9), (1, 0, 0, 0), major=0.01, minor=0.01)
    assert neglected_phase(source, POINTING.direction, LONGEST) > 1e-6
