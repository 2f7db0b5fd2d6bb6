from dataclasses import replace
from fractions import Fraction
from itertools import pairwise

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from hypothesis.extra.numpy import arrays

from skyfacet.data import chunks
from skyfacet.data.chunks import Chunk, Tally
from skyfacet.data.sky import SPEED_OF_LIGHT
from tests.support.geometries import examples
from tests.support.samples import Samples, band, geometry

_ODD_SHAPE = geometry(64, 1), 301, band(77)

ROWS = arrays(np.float64, st.tuples(st.integers(1, 60), st.just(3)), elements=st.floats(-1e7, 1e7))
FREQUENCIES = arrays(np.float64, st.integers(1, 2000), elements=st.floats(1e6, 1e12))


@examples(200)
@given(ROWS, FREQUENCIES)
def test_a_footprint_holds_every_folded_sample(uvw, frequencies):
    (footprint,) = chunks.footprints(uvw, [frequencies])
    folded = uvw * chunks.fold_signs(uvw)[:, None]
    positions = folded * (frequencies / SPEED_OF_LIGHT)[:, None, None]
    assert (footprint["low"] <= positions).all()
    assert (positions <= footprint["high"]).all()
    assert (footprint["rows"], footprint["channels"]) == (len(uvw), len(frequencies))


@pytest.mark.parametrize("centre", [(500, 0), (-500, 0), (0, 500), (300, -400)])
def test_folding_brings_a_patch_and_its_mirror_image_together(centre):
    patch = np.random.default_rng(0).uniform(-10, 10, (100, 3)) + np.array([*centre, 0])
    uvw = np.vstack([patch, -patch])
    assert np.ptp(uvw * chunks.fold_signs(uvw)[:, None], axis=0).max() <= 20


@examples(200)
@given(ROWS, st.data())
def test_many_groups_have_the_extents_that_each_has_alone(uvw, data):
    edges = np.array(sorted({0, len(uvw)} | data.draw(st.sets(st.integers(0, len(uvw))))))
    alone = [chunks.folded_extent(uvw[start:stop]) for start, stop in pairwise(edges)]
    assert np.array_equal(chunks.group_extents(uvw, edges), np.concatenate(alone))


def test_directions_go_once_around_the_origin():
    angles = np.linspace(-3.1, np.pi, 1000)
    radius, direction, slope = chunks.polar_coordinates(np.cos(angles), np.sin(angles), angles)
    assert (np.diff(direction) > 0).all()
    np.testing.assert_allclose(direction, angles * 4 / np.pi, atol=0.1)
    np.testing.assert_allclose(slope * radius, angles)


def test_a_weight_for_a_whole_row_counts_for_each_channel():
    chunk = Samples.scattered(geometry(64, 1), 10, band(7)).chunk()
    spread = Chunk(chunk.sampling, chunk.visibilities, np.ones((10, 7), np.float32))
    assert chunk.weight_sum == spread.weight_sum == 70


@pytest.mark.parametrize("decades", [0, 1, 3, 6, 30])
def test_a_sum_of_weights_has_the_bits_that_earlier_releases_stored(decades):
    dice, chunk = np.random.default_rng(decades), Samples.scattered(*_ODD_SHAPE).chunk()
    for _ in range(20):
        weights = 10 ** dice.uniform(-decades, decades + 0.3, chunk.sampling.shape)
        weights = (weights * (dice.random(weights.shape) > 0.1)).astype(np.float32)
        assert replace(chunk, weights=weights).weight_sum == weights.sum(dtype=np.float64)


@pytest.mark.parametrize("columns", [slice(1), slice(None), slice(None, None, -1)])
@pytest.mark.parametrize("shuffled", [False, True])
def test_channel_weights_leave_out_each_row_s_highest_frequencies(columns, shuffled):
    dice, samples = np.random.default_rng(0), Samples.scattered(*_ODD_SHAPE)
    rows, channels = samples.shape
    ranks = dice.permutation(channels) if shuffled else np.arange(channels)
    chunk = replace(samples, frequencies=samples.frequencies[ranks]).chunk()
    chunk = replace(chunk, weights=dice.random(samples.shape, np.float32)[:, columns])
    counts, weights = dice.integers(channels + 1, size=rows), chunk.weights.astype(float)
    wanted = (weights * (ranks < counts[:, None])).sum(axis=0)
    np.testing.assert_allclose(chunk.channel_weights(counts), wanted, rtol=1e-13)
    np.testing.assert_allclose(chunk.channel_weights(), weights.sum(axis=0) + 0 * ranks, rtol=1e-13)


def test_tallies_lose_nothing_in_any_order():
    vast, tiny = (Tally(1, 5, Fraction(weight), 2, Fraction(weight)) for weight in (1e30, 1e-30))
    total = Fraction(1e30) + Fraction(1e-30)
    assert vast + tiny == tiny + vast == Tally(2, 10, total, 4, total)
