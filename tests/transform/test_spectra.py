"""Models with a spectrum, and residuals in sub-bands, against the reference."""

from dataclasses import replace
from itertools import pairwise

import numpy as np
import pytest

from skyfacet import reference
from skyfacet.data.chunks import Chunk, Tally, footprints
from skyfacet.data.spectra import TaylorTerms, band_of, even_band_edges, imaged_bands
from skyfacet.planning.request import ExtraPassWork
from skyfacet.transform import (
    FacetAccumulator,
    FacetModel,
    Layout,
    Unit,
    _native,
    cut_contributions,
    join_contributions,
)
from skyfacet.transform.sub_bands import SubBandUnit
from tests.support.methods import METHODS, forced
from tests.support.samples import BOUND, Samples, band, geometry, noise

SHUFFLED = np.random.default_rng(0).permutation(band(90, 0.6))
CASES = {
    "wide band": Samples.scattered(geometry(128, 2), 200, band(300, 0.6), reach=0.9),
    "narrow band": Samples.scattered(geometry(128, 2), 200, band(300, 0.02), reach=0.9),
    "short baselines": Samples.scattered(geometry(128, 2), 200, band(200, 0.6), reach=0.02),
    "long rays": Samples.scattered(geometry(512, 1), 30, band(1000, 0.6), reach=0.9),
    "wide field": Samples.scattered(geometry(128, 40), 500, band(8, 0.6), w_depth=30),
    "descending, off the grid": Samples.scattered(geometry(64, 5), 99, band(300, 0.5)[::-1], 1.5),
    "shuffled": Samples.scattered(geometry(64, 5), 99, SHUFFLED),
}


def spectral_model(samples: Samples, count: int, kind: str) -> tuple[np.ndarray, TaylorTerms]:
    """Every term matters as much as the first at the band's edge, however narrow the band."""
    size, frequencies = samples.image.size, samples.frequencies
    terms = TaylorTerms(float(np.mean(frequencies)), count)
    pixels = noise(count, size, size, seed=3).real.astype(float)
    if kind == "corner":
        pixels *= np.pad([[1.0]], (0, size - 1))
    return pixels / np.abs(terms.powers(frequencies)).max(axis=1)[:, None, None], terms


def true_visibilities(samples: Samples, pixels: np.ndarray, terms: TaylorTerms) -> np.ndarray:
    offsets = samples.frequencies / terms.reference - 1
    where = samples.uvw, samples.frequencies
    return sum(
        offsets**power * reference.predict(*where, term, samples.image.pixel)
        for power, term in enumerate(pixels)
    )


def degridded(layout: Layout, unit: Unit, pixels: np.ndarray):
    models = [
        [FacetModel(layout, i, term[layout.facet_region(i)], 99) for i in range(layout.facet_count)]
        for term in pixels
    ]
    return unit.predict(
        join_contributions(layout, s, [facet.extract([s])[0] for facet in models[s.image_plane]])
        for s in unit.model_subgrids
    )


def in_pieces(chunk: Chunk) -> list[Chunk]:
    """Two groups of rows, each in three blocks of channels that ignore the sub-bands."""
    rows, channels = (
        np.linspace(0, n, k).astype(int) for n, k in zip(chunk.sampling.shape, (3, 4), strict=True)
    )
    return [chunk.take(slice(*r), slice(*c)) for r in pairwise(rows) for c in pairwise(channels)]


@pytest.mark.parametrize("method", METHODS)
@pytest.mark.parametrize(("count", "kind"), [(4, "dense"), (7, "corner")])
@pytest.mark.parametrize("case", CASES)
def test_each_channel_is_predicted_at_its_own_frequency(case, count, kind, method) -> None:
    samples = CASES[case]
    pixels, terms = spectral_model(samples, count, kind)
    layout = samples.plan().layout
    with forced(method):
        unit = Unit(layout, [samples.chunk().sampling], "predict", terms=terms)
        (predicted,) = degridded(layout, unit, pixels)
    assert reference.error(predicted, true_visibilities(samples, pixels, terms)) <= BOUND


@pytest.mark.parametrize("method", METHODS)
@pytest.mark.parametrize("form", ["logarithmic", "power law", "curved", "steps"])
@pytest.mark.parametrize("case", ["wide band", "descending, off the grid", "shuffled"])
def test_spectra_that_are_no_ordinary_polynomial_are_predicted_too(case, form, method) -> None:
    samples = CASES[case]
    hertz, size = samples.frequencies, samples.image.size
    low, middle, high = np.quantile(hertz, [0.3, 0.5, 0.8]) + 1
    terms = TaylorTerms(middle, 3, logarithmic=True)
    factors = [np.log(hertz / middle) ** power for power in range(3)]
    if form == "power law":
        terms = TaylorTerms(middle, 3, logarithmic=True, index=-2.5)
        factors = [each * (hertz / middle) ** -2.5 for each in factors]
    if form == "curved":
        terms = TaylorTerms(middle, 3, logarithmic=True, curvature=-0.6)
        factors = [each * np.exp(-0.6 * factors[2]) for each in factors]
    if form == "steps":
        terms = TaylorTerms(middle, 3, edges=(low - 1, low, high, high + 1))
        factors = [hertz < low, (low <= hertz) & (hertz < high), high <= hertz]
    pixels, layout = noise(3, size, size, seed=3).real.astype(float), samples.plan().layout
    with forced(method):
        unit = Unit(layout, [samples.chunk().sampling], "predict", terms=terms)
        (predicted,) = degridded(layout, unit, pixels)
    each = (reference.predict(samples.uvw, hertz, term, samples.image.pixel) for term in pixels)
    assert reference.error(predicted, sum(map(np.multiply, factors, each))) <= BOUND


@pytest.mark.parametrize("power", [1, 3, 5])
def test_terms_are_summed_at_the_steps_of_rays_that_are_long_enough(power: int) -> None:
    """The worst case: the highest term alone, in a corner, with rays either side of the limit."""
    samples = Samples.scattered(geometry(1024, 1), 300, band(400, 0.9), reach=0.98, w_depth=1)
    pixels, terms = spectral_model(samples, power + 1, "corner")
    pixels[:-1] = 0
    layout = samples.plan().layout
    with forced("rays"):
        unit = Unit(layout, [samples.chunk().sampling], "predict", terms=terms)
        (predicted,) = degridded(layout, unit, pixels)
    steps = np.abs(unit._methods.rays["steps_per_wave"]) * unit._reach
    assert steps.min() < 50 * power < np.quantile(steps, 0.8)
    assert reference.error(predicted, true_visibilities(samples, pixels, terms)) <= BOUND


@pytest.fixture(params=_native.instruction_sets())
def _instruction_set(request):
    _native.use_instruction_set(request.param)
    yield
    _native.use_instruction_set(_native.instruction_sets()[-1])


@pytest.mark.usefixtures("_instruction_set")
@pytest.mark.parametrize("method", ["rays", "lattices"])
@pytest.mark.parametrize(("count", "kind", "memory"), [(2, "dense", 2**30), (3, "corner", 2**20)])
def test_the_terms_of_long_rays_share_one_store(method, count, kind, memory) -> None:
    samples = Samples.scattered(geometry(512, 1), 400, band(400, 0.8), reach=0.98, w_depth=2)
    lengths = np.abs(samples.uvw[:, :2]).max(axis=1)
    samples = replace(samples, uvw=samples.uvw[lengths > 0.6 * lengths.max()])
    pixels, terms = spectral_model(samples, count, kind)
    layout, whole = samples.plan().layout, samples.chunk().sampling
    halves = whole.take(slice(100)), whole.take(slice(100, None))
    with forced(method):
        unit = Unit(layout, halves, "predict", memory=memory, terms=terms)
        unit._stores.view(np.float32).fill(np.nan)  # as an earlier unit may have left it
        predicted = np.vstack(list(degridded(layout, unit, pixels)))
    assert len(unit._stores) == 1 and unit.keeps_model == (memory < 2**30)
    assert reference.error(predicted, true_visibilities(samples, pixels, terms)) <= BOUND


@pytest.mark.parametrize("width", [1, 7, 25, 26, 60, 200])
def test_a_plan_allows_for_every_sub_band_that_a_chunk_reaches(width: int) -> None:
    frequencies = band(200, 0.6)
    edges = even_band_edges(frequencies, 8)
    duties = ExtraPassWork().with_spectrum(1, edges)
    for own in np.lib.stride_tricks.sliding_window_view(frequencies, width):
        planes = duties.unit_planes(footprints(np.ones((1, 3)), [own]))
        assert len(set(band_of(edges, own))) == planes.of_chunk


@pytest.mark.parametrize("is_in_one", [False, True])
@pytest.mark.parametrize("memory", [2**30, 2**18])
@pytest.mark.parametrize("case", CASES)
def test_each_residual_is_gridded_into_its_own_sub_band(case, memory, is_in_one) -> None:
    samples = CASES[case]
    pixels, terms = spectral_model(samples, 3, "dense")
    pixels /= samples.image.size
    weights = noise(*samples.shape, seed=1).real.clip(0).astype(np.float32)
    weights[::7] = 0
    whole = replace(samples.chunk(), weights=weights)
    chunks, layout = in_pieces(whole), samples.plan().layout
    edges = even_band_edges(samples.frequencies, 4)
    if is_in_one:
        edges = 0.5 * edges[0], 0.999 * edges[0], 1.001 * edges[-1], 2 * edges[-1]

    samplings = [replace(each.sampling, weighted_rows=each.weighted_rows) for each in chunks]
    unit = SubBandUnit(layout, samplings, edges, True, memory=memory, terms=terms)
    images = unit.invert(
        replace(chunk, visibilities=chunk.visibilities - predicted)
        for chunk, predicted in zip(chunks, degridded(layout, unit.model, pixels), strict=True)
    )

    counted = replace(unit.tally, off_grid=0, gridded_weight=0, band_sums=())
    assert counted == sum((chunk.tally for chunk in chunks), Tally())
    residuals = whole.visibilities - true_visibilities(samples, pixels, terms)
    reach = np.outer(np.abs(samples.uvw[:, :2]).max(axis=1), samples.frequencies / 299_792_458)
    on_grid = weights * (reach * samples.image.pixel < 0.5)
    for number, found in enumerate(imaged_bands(edges, unit.tally.band_sums)):
        own = (found.low <= samples.frequencies) & (samples.frequencies <= found.high)
        assert found.weight == pytest.approx(on_grid[:, own].sum(dtype=float), rel=1e-12)
        if not own.any():
            assert number not in {each.image_plane for each in unit.subgrids}
            continue
        means = terms.powers(samples.frequencies[own]) @ on_grid[:, own].sum(axis=0) / found.weight
        np.testing.assert_allclose(terms.mean_powers([found])[0], means, atol=1e-6)

        image = np.empty(pixels.shape[1:])
        for index in range(layout.facet_count):
            facet = FacetAccumulator(layout, index, 99)
            for subgrid, each in zip(unit.subgrids, images, strict=True):
                if subgrid.image_plane == number:
                    facet.add([subgrid], cut_contributions(layout, subgrid, each, [index]))
            image[layout.facet_region(index)] = facet.finish(found.weight)
        block = samples.uvw, samples.frequencies[own], residuals[:, own], weights[:, own]
        true = reference.invert_blocks([block], samples.image.size, samples.image.pixel)
        assert reference.error(image, true) <= BOUND
