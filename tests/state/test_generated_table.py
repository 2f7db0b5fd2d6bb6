"""The table of a generated observation is made once, within a bound on its memory."""

import numpy as np
import pytest

from skyfacet.data import ordering
from skyfacet.data.selection import Selection
from skyfacet.simulate import Simulation
from skyfacet.state.chunks import sources, views
from skyfacet.state.chunks.table_sample import TableSample
from skyfacet.state.records import Observation

DUMPS = 6


@pytest.fixture
def simulation(monkeypatch) -> Simulation:
    monkeypatch.setattr(ordering, "MAX_BLOCK_ROWS", 1)
    return Simulation("karoo", 3, antennas=60, dumps=DUMPS, channels=512, size=256)


@pytest.mark.parametrize("kept", [DUMPS, 2, 0])
def test_a_page_is_sorted_again_only_if_there_was_no_room_for_it(simulation, kept, monkeypatch):
    pages, footprints = list(simulation.summaries()), simulation.footprints()
    sizes, sorts, sort = sorted(each.nbytes for each in pages), [], ordering.group_rows
    assert sum(sizes[:3]) > 2 * sizes[-1]
    monkeypatch.setattr(sources, "KEPT_TABLE_BYTES", kept * sizes[-1])
    monkeypatch.setattr(ordering, "group_rows", lambda *given: sorts.append(1) or sort(*given))
    source = sources._GeneratedChunkSource(simulation)
    assert np.array_equal(np.concatenate(list(source.summaries())), np.concatenate(pages))
    assert np.array_equal(source.footprints(), footprints)
    assert len(sorts) == 2 * DUMPS - kept


def test_no_reader_can_change_a_page_that_is_kept(simulation):
    with pytest.raises(ValueError, match="read-only"):
        sources._GeneratedChunkSource(simulation).page(0)[1]["weight_sum"] = 0


def test_a_sample_of_it_opens_the_chunks_that_it_describes(simulation):
    sample = TableSample(sources._GeneratedChunkSource(simulation), stands_for=2, count=40)
    for index, summary in enumerate(sample.page(0)[1]):
        assert sample.chunk(index).weight_sum == summary["weight_sum"]


@pytest.mark.parametrize(("most", "reads"), [(10**6, 2), (0, 3)])
def test_a_thinned_view_is_planned_without_reading_the_table_again(
    simulation, most, reads, monkeypatch
):
    monkeypatch.setattr(views, "_KEPT_SUMMARIES", most)
    source, passes = sources._GeneratedChunkSource(simulation), []
    whole, summaries = source.footprints(), source.summaries
    monkeypatch.setattr(source, "summaries", lambda: passes.append(1) or summaries())
    own = Observation("a", "a", "ann", simulation.pointing, "a", accepted=simulation.tally())
    thin = views.View.choose([own], [source], Selection()).thinned([(0, np.inf)], 3)
    chosen = [thin.locate(each)[1] for each in range(thin.observation.accepted.chunks)]
    assert np.array_equal(thin.footprints(), whole[chosen]) and len(chosen) < len(whole) / 2
    assert len(passes) == reads
