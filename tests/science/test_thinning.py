import numpy as np
import pytest

from skyfacet.science.calibration.thinning import choose_thinned_chunks
from tests.support.inline_runs import InlineService
from tests.support.random_skies import Case, Source

GROUPS = 50


@pytest.mark.parametrize(
    ("bands", "antennas", "most", "factor"),
    [
        ([(0, 23)], 27, 64, 24),
        ([(0, 23)], 27, 6, 6),
        ([(0, 23), (0, 11), (12, 23)], 40, 64, 12),
        ([(0, 3), (4, 23), (90, 99)], 40, 64, 4),
        ([(0, 0.4), (0.5, 0.9), (1, 23)], 27, 64, 1),
    ],
)
def test_every_group_stays_in_every_band_and_every_block_is_sampled(bands, antennas, most, factor):
    blocks = np.arange(24.0)[::-1]
    kept = choose_thinned_chunks(np.tile(blocks, GROUPS), bands, antennas, most).reshape(GROUPS, -1)
    assert kept.sum() == kept.size / factor
    assert kept.any(axis=0).all()
    for low, high in bands:
        inside = (low <= blocks) & (blocks <= high)
        assert kept[:, inside].any(axis=1).all() == inside.any()


def test_a_large_array_leaves_out_some_groups_but_samples_every_block():
    kept = choose_thinned_chunks(np.tile(np.arange(8.0), 640), [(0, 7)], 2000, 64).reshape(640, -1)
    assert kept.sum(axis=0).tolist() == [10] * 8 and kept.sum(axis=1).max() == 1


@pytest.mark.parametrize(("groups", "factor"), [(1, 2), (4, 8), (64, 32)])
def test_no_dump_is_left_out_however_few_groups_it_has(groups, factor):
    dumps = np.arange(32.0).repeat(2 * groups)
    blocks = np.resize([0.0, 1.0], len(dumps))
    kept = choose_thinned_chunks(blocks, [(0, 1)], 512, 64, np.c_[dumps, dumps])
    assert set(dumps[kept]) == set(dumps) and kept.mean() == 1 / factor


def test_a_large_array_that_has_one_chunk_for_each_dump_is_not_thinned():
    case = Case(3, (Source(10, 5, 2),), antennas=96, dumps=12)
    pointing, contents, whole = case.observe()
    by_dump = InlineService(pointing, contents, map(whole.take, np.split(whole.sampling.rows, 12)))
    assert case.service.workflow(**case.request).thinned
    assert not by_dump.workflow(**case.request).thinned
