"""Units of one sub-band, and the edges between blocks of channels that allow them."""

import numpy as np
import pytest

from skyfacet import reference
from skyfacet.data.contents import Window
from skyfacet.data.ordering import channel_blocks
from skyfacet.data.spectra import band_of, even_band_edges
from skyfacet.planning import (
    ExtraPassWork,
    PlanOptions,
    WorkerResources,
    groups,
    make_plan,
    sub_bands,
)
from skyfacet.planning.sub_bands import between_blocks
from skyfacet.science.deconvolution import Cleaning
from skyfacet.simulate import Simulation
from tests.support.inline_runs import InlineService

GIB = 2**30
EVEN = np.linspace(1.0e9, 1.4e9, 16_000)
WINDOWS = {
    "one": [EVEN],
    "descending": [EVEN[::-1]],
    "uneven": [np.sort(np.random.default_rng(0).uniform(1e9, 1.4e9, 15_000))],
    "several": [EVEN[9000:], EVEN[:3000][::-1], EVEN[3500:8000]],
}


def edges_for(windows, count, channels=None):
    channels = np.concatenate(windows) if channels is None else channels
    declared = [Window(n, tuple(each), (1.0,) * len(each)) for n, each in enumerate(windows)]
    return between_blocks(even_band_edges(channels, count), declared, channels)


@pytest.mark.parametrize("count", [2, 4, 6])
@pytest.mark.parametrize("name", WINDOWS)
def test_no_block_of_channels_lies_in_two_sub_bands(name, count):
    edges = edges_for(WINDOWS[name], count)
    blocks = [window[each] for window in WINDOWS[name] for each in channel_blocks(window)]
    reached = [set(band_of(edges, each).tolist()) for each in blocks]
    assert {len(each) for each in reached} == {1}
    assert set.union(*reached) == set(range(count))


@pytest.mark.parametrize(
    ("windows", "count", "channels"),
    [([EVEN], 32, EVEN), ([EVEN], 6, EVEN[2500:3500]), ([EVEN, EVEN + 2.5e7], 6, None)],
    ids=["more than the blocks", "within one block", "overlapping windows"],
)
def test_every_sub_band_keeps_some_channels_where_blocks_cannot_be_kept(windows, count, channels):
    edges = edges_for(windows, count, channels)
    assert len(edges) == count + 1 and (np.diff(edges) > 0).all()
    channels = np.concatenate(windows) if channels is None else channels
    assert np.bincount(band_of(edges, channels), minlength=count).min() > 0


@pytest.mark.parametrize("is_aligned", [True, False])
@pytest.mark.parametrize("by_sub_band", [True, False])
@pytest.mark.parametrize("fewest_groups", [100, groups.MIN_GROUPS])
def test_a_unit_reaches_only_the_sub_bands_that_its_plan_names(
    monkeypatch, fewest_groups, by_sub_band, is_aligned
):
    monkeypatch.setattr(groups, "MIN_GROUPS", fewest_groups)
    simulation = Simulation("karoo", 3, antennas=60, dumps=4, size=2048, w_depth=10, hours=0.1)
    edges = even_band_edges(simulation.frequencies, 6)
    if is_aligned:
        edges = edges_for([simulation.frequencies], 6)
    duties = ExtraPassWork(subtracting=True).with_spectrum(3, edges, by_sub_band)
    resources, options = WorkerResources(8, 2, 4 * GIB, 8 * GIB), PlanOptions(duties=duties)
    plan = make_plan(simulation.image, simulation.footprints(), resources, options)
    assert np.array_equal(np.sort(plan.chunks), np.arange(simulation.chunk_count))
    for unit in range(plan.unit_count):
        channels = [simulation.sampling(each).frequencies for each in plan.unit(unit)]
        assert set(band_of(edges, np.concatenate(channels))) <= set(plan.unit_sub_bands(unit))
    most = max(len(plan.unit_sub_bands(unit)) for unit in range(plan.unit_count))
    assert most == 2 - is_aligned if by_sub_band else most > 2


def test_a_vast_clean_gives_the_image_of_a_small_one(monkeypatch):
    sizes = {"antennas": 20, "channels": 160, "dumps": 8, "size": 128}
    simulation = Simulation("standin", 5, **sizes, w_depth=1, sources=3, extended=0, noise=0.01)
    chunks = map(simulation.chunk, range(simulation.chunk_count))
    service = InlineService(simulation.pointing, simulation.contents, chunks)
    request = {
        "image": simulation.image,
        "cleaning": Cleaning(niter=2000, spectral_terms=2, sub_bands=4),
    }
    small, small_plan = service.clean(**request), service.plan
    monkeypatch.setattr(sub_bands, "MIN_GROUPS", 0)
    vast = service.clean(**request)
    residual = vast.history.latest("image").operation
    blocks = (simulation.frequencies[each] for each in channel_blocks(simulation.frequencies))
    assert {len(set(band_of(residual.band_edges, each))) for each in blocks} == {1}
    assert residual.band_edges != small_plan.band_edges
    assert (service.plan.sub_bands[:, 0] == service.plan.sub_bands[:, 1]).all()
    assert reference.error(vast.image, small.image) < 1e-3
