from fractions import Fraction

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
@given(ROWS, st.integers(1, 70))
def test_every_row_is_in_one_group_of_no_more_than_the_limit(uvw, most):
    groups = list(chunks.partition_rows(uvw, most))
    assert sorted(np.concatenate(groups)) == list(range(len(uvw)))
    assert all(0 < len(group) <= most for group in groups)


@pytest.mark.parametrize("wild", [(6e9, 1e9, 0), (1, 1, -1e300)])
def test_a_wild_row_does_not_spoil_the_groups_of_the_rest(wild):
    uvw = Samples.scattered(geometry(64, 1), 2000, band(1), w_depth=0).uvw
    usual = len(list(chunks.partition_rows(uvw, 1000)))
    assert len(list(chunks.partition_rows(np.vstack([uvw, wild]), 1000))) > 0.7 * usual


def test_groups_of_rows_hardly_overlap():
    uvw = Samples.scattered(geometry(64, 1), 20000, band(1), w_depth=0).uvw
    areas = [
        np.ptp(chunks.folded_extent(uvw[rows])[0][:, :2], axis=0).prod()
        for rows in chunks.partition_rows(uvw, 100)
    ]
    assert sum(areas) < 0.6 * np.ptp(uvw[:, :2], axis=0).prod()


@examples(100)
@given(FREQUENCIES)
def test_blocks_cover_the_channels_in_order_and_evenly(frequencies):
    blocks = [range(len(frequencies))[block] for block in chunks.channel_blocks(frequencies)]
    assert [channel for block in blocks for channel in block] == list(range(len(frequencies)))
    lengths = [len(block) for block in blocks]
    assert max(lengths) <= min(min(lengths) + 1, chunks.MAX_CHANNELS)


@examples(100)
@given(st.integers(1, chunks.MAX_CHANNELS), st.integers(1, 10**14))
def test_a_chunk_is_never_too_large(channels, visibilities):
    assert 0 < chunks.rows_per_chunk(channels, visibilities) * channels <= chunks.LARGEST_CHUNK


def test_a_weight_for_a_whole_row_counts_for_each_channel():
    chunk = Samples.scattered(geometry(64, 1), 10, band(7)).chunk()
    spread = Chunk(chunk.sampling, chunk.visibilities, np.ones((10, 7), np.float32))
    assert chunk.weight_sum == spread.weight_sum == 70


def test_tallies_lose_nothing_in_any_order():
    vast, tiny = (Tally(1, 5, Fraction(weight), 2, Fraction(weight)) for weight in (1e30, 1e-30))
    total = Fraction(1e30) + Fraction(1e-30)
    assert vast + tiny == tiny + vast == Tally(2, 10, total, 4, total)
