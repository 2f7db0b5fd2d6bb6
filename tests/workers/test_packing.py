"""Contributions that travel in few bits: the rounding, and what it adds to a pass's error."""

import pickle
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest

from skyfacet import reference
from skyfacet.operations.contributions import Pack, as_doubles
from skyfacet.planning import PlanOptions
from skyfacet.planning.request import ExtraPassWork
from skyfacet.science.weighting._native import PATCH
from skyfacet.science.weighting.density import DensityPatches
from skyfacet.transform import (
    FacetAccumulator,
    FacetModel,
    Layout,
    Unit,
    cut_contributions,
    join_contributions,
)
from skyfacet.transform.coarse import COARSE_KERNELS
from skyfacet.workers.packing import _native, packer, share_sent
from tests.support.samples import Samples, band, geometry, inverted, noise


def job_of(layout: Layout, packs: bool = True) -> SimpleNamespace:
    return SimpleNamespace(layout=layout, packs=packs)


def through(values: np.ndarray, fineness: float) -> tuple[np.ndarray, int]:
    packed, back = _native.pack(values, fineness), np.full_like(values, 7)
    _native.unpack(packed, back)
    return back, packed.nbytes


@pytest.mark.parametrize("count", [1, 31, 32, 33, 5000])
@pytest.mark.parametrize("scale", [1e-140, 1, 1e140])
def test_no_value_moves_by_over_half_a_step_in_any_width(count, scale):
    rng = np.random.default_rng(count)
    values = scale * rng.normal(size=count) * np.geomspace(1, 1e-18, count)
    rms, largest = np.sqrt(np.mean(values**2)), np.abs(values).max()
    for bits in range(60):
        back, size = through(values, 2.0**-bits)
        assert np.abs(back - values).max() <= 0.5 * rms * 2.0**-bits + 3e-16 * largest
        assert size <= 24 + count * (bits + 5) / 8


def test_empty_stretches_take_next_to_nothing():
    values = np.r_[np.zeros(32_000), np.ones(32)]
    assert through(values, 2.0**-40)[1] < 1300 and not through(0 * values, 1e-9)[0].any()


@pytest.mark.parametrize("bad", [np.nan, np.inf, -np.inf, 1e200])
def test_a_value_that_is_not_finite_is_never_hidden(bad):
    assert np.isnan(through(np.r_[np.zeros(40), bad, np.ones(40)], 1e-9)[0]).all()


def test_bytes_that_are_cut_short_are_refused():
    packed = _native.pack(values := np.arange(100.0), 1e-6)
    for size in range(len(packed)):
        with pytest.raises(ValueError, match="too few"):
            _native.unpack(packed[:size], values)


def predicted(layout: Layout, samples: Samples, model: np.ndarray, pack: Pack) -> np.ndarray:
    regions = enumerate(map(layout.facet_region, range(layout.facet_count)))
    facets = [FacetModel(layout, index, model[region], 99) for index, region in regions]
    unit = Unit(layout, [samples.chunk().sampling], "predict")

    def image(subgrid):
        sent = pack(range(len(facets)), np.array([each.extract([subgrid])[0] for each in facets]))
        assert sent.nbytes <= share * len(facets) * layout.contribution_bytes(subgrid)
        return join_contributions(layout, subgrid, [sent[each] for each in range(len(facets))])

    share = share_sent(job_of(layout, pack is not as_doubles))
    [found] = unit.predict(map(image, unit.model_subgrids))
    return found


def imaged(layout: Layout, samples: Samples, pack: Pack) -> np.ndarray:
    (unit, images), out = inverted(layout, [samples.chunk()]), np.empty((layout.image.size,) * 2)
    for index in range(layout.facet_count):
        cuts = (
            cut_contributions(layout, *e, [index]) for e in zip(unit.subgrids, images, strict=True)
        )
        facet = FacetAccumulator(layout, index, 99)
        facet.add(unit.subgrids, [pack([index], each)[0] for each in cuts])
        out[layout.facet_region(index)] = facet.finish(1.0, float)
    return out


@pytest.mark.parametrize("tolerance", [0, *COARSE_KERNELS])
@pytest.mark.parametrize(("degrees", "depth", "facets"), [(3, 3, 64), (30, 10, 64)])
def test_packing_adds_little_to_a_kernels_error(degrees, depth, facets, tolerance):
    samples = Samples.scattered(geometry(384, degrees), 600, band(1), reach=0.85, w_depth=depth)
    layout = samples.plan(PlanOptions(facets=facets)).layout.coarsened(tolerance)
    pack, allowed = packer(job_of(layout)), 0.2 * tolerance or 1e-8
    assert pack is not as_doubles
    assert (
        reference.error(imaged(layout, samples, pack), imaged(layout, samples, as_doubles))
        < allowed
    )
    for y, x in (0, 1), (383, 382), (2 * layout.facet_size, 3 * layout.facet_size - 1):
        model = np.zeros((384, 384))
        model[y, x] = 1
        both = (predicted(layout, samples, model, each) for each in (pack, as_doubles))
        assert reference.error(*both) < allowed + 9e-8  # which is their last digit


@pytest.mark.parametrize("facets", [9, 16, 36])
def test_exact_sums_are_packed_even_where_a_model_is_not(facets):
    samples = Samples.scattered(geometry(384, 3), 600, band(1), reach=0.85, w_depth=3)
    layout = replace(samples.plan(PlanOptions(facets=facets)).layout, window_bins=19)
    pack = packer(job_of(layout), of_sums=True)
    assert pack is not as_doubles and packer(job_of(layout)) is as_doubles
    both = (imaged(layout, samples, each) for each in (pack, as_doubles))
    assert reference.error(*both) < 1e-8


def test_a_few_large_values_cost_the_others_no_bits():
    values = np.random.default_rng(0).normal(size=1000) * np.repeat([1, 1e-9], 500)
    back, size = through(values, 2.0**-60)
    assert np.abs(back - values)[512:].max() < 2.0**-60 and size < 0.75 * values.nbytes


def test_doubles_are_sent_on_one_machine_and_for_a_result_that_cancels():
    samples = Samples.scattered(geometry(384, 3), 100, band(1))
    usual = samples.plan(PlanOptions(facets=64)).layout
    fine = samples.plan(PlanOptions(facets=64, duties=ExtraPassWork(finer_accuracy=1e-8))).layout
    for job in job_of(usual, packs=False), job_of(fine), job_of(replace(usual, fine=True)):
        assert packer(job) is packer(job, of_sums=True) is as_doubles and share_sent(job) == 1


@pytest.mark.parametrize("filled", [0, 0.05, 0.9])
def test_a_density_travels_without_its_empty_cells_and_adds_up_the_same(filled):
    rng, here, there = np.random.default_rng(1), *np.ones((2, 4, 8 * PATCH**2))
    sums = np.abs(noise(5, PATCH**2)) * (rng.random((5, PATCH**2)) < filled)
    patches = DensityPatches(np.array([1, 2, 9, 17, 31]), sums)
    patches.add_to(here)
    pickle.loads(sent := pickle.dumps(patches)).add_to(there)
    assert np.array_equal(here, there) and here.sum() == pytest.approx(here.size + sums.sum())
    assert len(sent) < 1000 + sums.nbytes * (filled + 0.12)
