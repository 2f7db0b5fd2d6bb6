import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from hypothesis.extra.numpy import arrays

from skyfacet.data import chunks, ordering
from tests.support.geometries import examples
from tests.support.samples import Samples, band, geometry

COORDINATES = st.floats(allow_nan=False, allow_infinity=False) | st.floats(-1e4, 1e4)
ROWS = arrays(np.float64, st.tuples(st.integers(0, 300), st.just(3)), elements=COORDINATES)
FREQUENCIES = arrays(np.float64, st.integers(1, 5000), elements=st.floats(1e6, 1e12))


def scattered(rows, seed=0):
    return np.random.default_rng(seed).normal(0, [1000, 1000, 100], (rows, 3))


@examples(200)
@given(ROWS, st.sampled_from([1, 64, 2000]))
def test_every_row_is_in_one_group_of_no_more_than_the_limit(uvw, channels):
    frequencies = np.linspace(1e9, 1.01e9, channels)
    groups = ordering.group_rows(uvw, frequencies)
    assert sorted(groups.order) == list(range(len(uvw)))
    for number, rows in enumerate(groups):
        assert 0 < len(rows) <= ordering.max_group_rows(len(uvw), frequencies)
        assert (np.diff(rows) > 0).all()
        assert (groups.labels()[rows] == number).all()


def test_rows_in_one_place_are_still_cut_into_chunks():
    frequencies = band(64)
    groups = ordering.group_rows(np.full((50_000, 3), 7.0), frequencies)
    assert np.diff(groups.edges).max() <= ordering.max_group_rows(50_000, frequencies) < 50_000


@pytest.mark.parametrize("wild", [(6e9, 1e9, 0), (1, 1, -1e300)])
def test_a_wild_row_does_not_spoil_the_groups_of_the_rest(wild):
    uvw = Samples.scattered(geometry(64, 1), 20000, band(1), w_depth=0).uvw
    usual = len(ordering.group_rows(uvw, band(256)))
    assert len(ordering.group_rows(np.vstack([uvw, wild]), band(256))) >= usual > 20


def test_the_groups_of_two_blocks_share_their_edges():
    """Any two ranges of direction are disjoint, or one cell of the grid holds the other."""
    cells = set()
    for uvw in (scattered(100_000, 1), scattered(30_000, 2)):
        keys = ordering.sort_keys(uvw)
        groups = ordering.group_rows(uvw, band(256))
        for rows in groups:
            radii, directions = ordering.cell_around(int(keys[rows].min()), int(keys[rows].max()))
            folded = uvw[rows].T * np.sign(uvw[rows, 1])
            radius, direction, _ = chunks.polar_coordinates(*folded)
            assert radii[0] <= radius.min() <= radius.max() <= radii[1]
            assert directions[0] <= direction.min() <= direction.max() <= directions[1]
            cells.add(directions)
    assert sum(high - low > 1 for low, high in cells) < 5  # the centre, and a nearly empty rim
    for low, high in cells:
        assert all(b <= low or high <= a or (a - low) * (b - high) <= 0 for a, b in cells)


def test_groups_hardly_overlap():
    uvw = Samples.scattered(geometry(64, 1), 200_000, band(1), w_depth=0).uvw
    groups = ordering.group_rows(uvw, band(256))
    extents = chunks.group_extents(uvw[groups.order], groups.edges)
    assert len(extents) > 100
    assert (extents["high"] - extents["low"])[:, :2].prod(1).sum() < np.ptp(uvw[:, :2], 0).prod()


@examples(100)
@given(FREQUENCIES)
def test_sub_bands_cover_the_channels_in_order_and_evenly(frequencies):
    blocks = [range(len(frequencies))[block] for block in ordering.channel_blocks(frequencies)]
    assert [channel for block in blocks for channel in block] == list(range(len(frequencies)))
    lengths = [len(block) for block in blocks]
    assert max(lengths) <= min(min(lengths) + 1, ordering.MAX_CHUNK_CHANNELS)
    assert 0 < ordering.max_group_rows(10**9, frequencies) * max(lengths) <= chunks.LARGEST_CHUNK


@examples(200)
@given(st.lists(st.integers(0, 3 * 10**6) | st.integers(0, 10**5)), st.integers(1, 16000))
def test_a_block_is_one_dump_or_is_bounded(rows, channels):
    blocks = ordering.dump_blocks(rows, channels)
    assert [dump for block in blocks for dump in block] == list(range(len(rows)))
    for block in blocks:
        total = sum(rows[block.start : block.stop])
        fits = total <= min(ordering.MAX_BLOCK_ROWS, ordering.MAX_BLOCK_SAMPLES // channels)
        assert len(block) == 1 or fits


def test_blocks_are_even():
    assert [len(block) for block in ordering.dump_blocks([19900] * 65, 1600)] == [13] * 5
