import tracemalloc

import numpy as np
import pytest
import scipy

from skyfacet.data.sky import Beam, ImageGeometry
from skyfacet.operations.cleaning_memory import _BOX_PIXEL_BYTES
from skyfacet.science.deconvolution import blends, restoring
from skyfacet.science.deconvolution.minor_cycles import BoxImages, CleaningBox
from skyfacet.science.deconvolution.restoring import add_far_wings, find_sources, restore

SIDE, WIDTH, NOISE = 64, 5.0, 1e-4


def test_noise_that_was_cleaned_beside_a_bright_source_is_no_source():
    model = np.zeros((SIDE, SIDE), np.float32)
    model[30, 30], model[30, 37], model[10, 50] = 1, NOISE, 10 * NOISE
    box = CleaningBox.around((slice(0, SIDE), slice(0, SIDE)), SIDE)
    scene = BoxImages(box, np.zeros_like(model), model, None, WIDTH)
    restored = restore(scene, Beam(WIDTH, WIDTH, 0), 1.0)
    assert restored[30, 37] > 10 * NOISE
    assert sorted(find_sources(scene, restored, NOISE)["flux"]) == pytest.approx([10 * NOISE, 1])


WIDE = 192
Y, X = np.indices((WIDE, WIDE))
AREA = np.pi / (4 * np.log(2)) * WIDTH**2


def gaussian(y, x, width, flux):
    shape = 0.5 ** ((2 * np.hypot(Y - y, X - x) / width) ** 2)
    return flux * shape / shape.sum()


def listed(model):
    """List the sources of a model whose unit is the noise."""
    noise = np.random.default_rng(0).normal(size=model.shape)
    noise = scipy.ndimage.gaussian_filter(noise, WIDTH / 3.3)
    box = CleaningBox.around((slice(0, WIDE),) * 2, WIDE)
    scene = BoxImages(box, np.float32(noise / noise.std()), np.float32(model), None, WIDTH)
    return find_sources(scene, restore(scene, Beam(WIDTH, WIDTH, 0), 1.0), 1.0)


@pytest.mark.parametrize("sign", [1, -1])
@pytest.mark.parametrize("peak", [5, 20])
@pytest.mark.parametrize("of_points", [False, True])
def test_sources_behind_a_halo_are_listed_apart_from_it(sign, peak, of_points):
    model = gaussian(96, 96, 90, 1)
    model *= peak / AREA / model.max()
    if of_points:  # as Hogbom's CLEAN leaves it
        model *= 4 * (Y % 2) * (X % 2)
    halo = model[model * WIDTH**2 > 1].sum()
    wanted = [(96, 96, halo), (60, 60, 20), (64, 130, 45), (110, 90, 30), (130, 135, 200)]
    for y, x, flux in wanted[1:-1]:
        model[y, x] += flux
    model += gaussian(*wanted[-1][:2], WIDTH, wanted[-1][2])
    found = listed(sign * model)
    assert len(found) == len(wanted)
    for y, x, flux in wanted:
        [own] = found[np.hypot(found["y"] - y, found["x"] - x) < 0.7]
        assert own["flux"] == pytest.approx(sign * flux, rel=0.06, abs=3)


@pytest.mark.parametrize(("width", "peak"), [(10, 1000), (30, 1000), (60, 8), (60, 51)])
def test_a_smooth_source_is_not_broken_up(width, peak):
    model = gaussian(96, 96, width, 1)
    model *= peak / AREA / model.max()
    [found] = listed(model)
    assert found["flux"] == pytest.approx(model[model * WIDTH**2 > 1].sum(), rel=0.03)


@pytest.mark.parametrize("sign", [1, -1])
@pytest.mark.parametrize("gap", [12, 14, 16, 18])
def test_a_resolved_source_takes_no_flux_from_its_neighbour(sign, gap):
    model = gaussian(96, 80, WIDTH, 2000) + gaussian(96, 80 + gap, WIDTH, 600)
    found = np.sort(listed(sign * model), order="x")
    assert sign * found["flux"] == pytest.approx([2000, 600], rel=0.03)
    assert found["x"] == pytest.approx([80, 80 + gap], abs=0.2)


@pytest.mark.parametrize(
    "fluxes", [(20, 20), (40, 12), (-20, -20), (20, -20), (15, 30, 20)], ids=str
)
@pytest.mark.parametrize("gap", [9, 10])
def test_faint_points_with_a_valley_between_them_are_listed_apart(fluxes, gap):
    model, columns = np.zeros((WIDE, WIDE)), 80 + gap * np.arange(len(fluxes))
    model[96, 80 : columns[-1] : 3] = 0.1  # noise that was cleaned, and makes one island of them
    model[96, columns] = fluxes
    found = np.sort(listed(model), order="x")
    assert found["x"] == pytest.approx(columns, abs=0.5)
    assert found["flux"] == pytest.approx(fluxes, abs=3)
    assert (found["island_sources"] == len(fluxes)).all()


def test_two_bright_sources_whose_wings_overlap_are_two_rows():
    found = np.sort(listed(gaussian(96, 80, 8, 20000) + gaussian(96, 104, 8, 1500)), order="x")
    assert found["flux"] == pytest.approx([20000, 1500], rel=0.01)


def disc(y, x, width, flux):
    shape = 0.5 ** (3 * np.hypot(Y - y, 1.3 * (X - x)) / width)
    return flux * shape / shape.sum()


def test_an_exponential_disc_is_one_row():
    assert listed(disc(96, 96, 8, 10000))["flux"] == pytest.approx([10000], rel=0.02)


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize(("shape", "halo"), [(gaussian, 0), (disc, 0), (gaussian, 3000)])
def test_each_source_of_a_tight_group_has_its_own_flux(seed, shape, halo):
    random = np.random.default_rng(seed)
    places = 96 + 8.5 * np.array([(-1, -1), (-1, 1), (1, -1), (1, 1)]) + random.normal(size=(4, 2))
    widths, fluxes = random.uniform(3, 9, 4), 10 ** random.uniform(3, 4, 4)
    found = listed(sum(map(shape, *places.T, widths, fluxes)) + gaussian(90, 105, 60, halo))
    assert len(found) == 4 + bool(halo)
    for (y, x), flux in zip(places, fluxes, strict=True):
        [own] = found[np.hypot(found["y"] - y, found["x"] - x) < 0.5]
        assert own["flux"] == pytest.approx(flux, rel=0.05)


NOT_FITTED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/catalogue-merges-sources.md"
)


def shapeless_blend():
    """The first source has a tail, which reaches beneath the second."""
    tailed = gaussian(96, 80, 6, 10000) + sum(gaussian(96, x, 6, 800) for x in range(84, 112, 4))
    return tailed + gaussian(96, 102, 6, 3000)


@NOT_FITTED
def test_overlapping_sources_of_no_regular_shape_have_their_own_fluxes():
    found = np.sort(listed(shapeless_blend()), order="x")
    assert found["flux"] == pytest.approx([15600, 3000], rel=0.1)


def test_a_blend_is_marked_and_has_its_islands_flux():
    found = np.sort(listed(shapeless_blend() + gaussian(30, 160, 6, 500)), order="x")
    assert (found["island_sources"][:-1] > 1).all() and found["island_sources"][-1] == 1
    assert found["island_flux"][:-1] == pytest.approx(18600, rel=0.002)
    assert found["island_flux"][-1] == found["flux"][-1]


@pytest.mark.parametrize("seed", range(2))
def test_each_source_of_a_crowded_island_has_its_own_flux(seed):
    random = np.random.default_rng(seed)
    places = 50 + 17 * np.indices((6, 6)).reshape(2, -1).T + random.normal(size=(36, 2))
    widths, fluxes = random.uniform(3, 9, 36), 10 ** random.uniform(3, 4, 36)
    found = listed(sum(map(gaussian, *places.T, widths, fluxes)))
    assert list(found["island_sources"]) == [36] * 36
    for (y, x), flux in zip(places, fluxes, strict=True):
        [own] = found[np.hypot(found["y"] - y, found["x"] - x) < 0.5]
        assert own["flux"] == pytest.approx(flux, rel=0.03)


@pytest.mark.parametrize("step", [13, 10])
def test_an_island_with_too_many_peaks_for_one_fit_is_fitted_in_parts(step):
    places = 30 + step * np.indices((11, 11)).reshape(2, -1).T
    found = listed(sum(gaussian(y, x, 4, 3000) for y, x in places))
    assert list(found["island_sources"]) == [121] * 121
    assert found["flux"] == pytest.approx(3000, rel=0.01)


def test_so_is_one_with_too_many_pixels_for_one_fit(monkeypatch):
    for name, value in {"_MAX_PEAKS": 10, "_PART": 25, "_MIDDLE": 9, "_MAX_PIXELS": 2**17}.items():
        monkeypatch.setattr(blends, name, value)
    places = 50 + 13 * np.indices((6, 6)).reshape(2, -1).T
    found = listed(sum(gaussian(y, x, 6, 3000) for y, x in places))
    assert list(found["flux"]) == pytest.approx([3000] * 36, rel=0.01)


@pytest.mark.parametrize(("side", "error"), [(6, 0.1), (8, 0.1), (11, 0.2)])
def test_a_lattice_of_discs_whose_wings_make_a_plateau_is_fitted(side, error):
    places = 30 + 10 * np.indices((side, side)).reshape(2, -1).T
    found = listed(sum(disc(y, x, 6, 3000) for y, x in places))
    assert list(found["flux"]) == pytest.approx([3000] * side**2, rel=error)


@pytest.mark.parametrize("count", [12, 13])
def test_each_source_of_a_large_group_has_its_own_flux(count):
    fluxes = np.resize([8000, 2000], count)
    places = 30 + 11 * np.arange(count)
    model = sum(gaussian(96, x, 6, flux) for x, flux in zip(places, fluxes, strict=True))
    assert np.sort(listed(model), order="x")["flux"] == pytest.approx(fluxes, rel=0.05)


@pytest.mark.parametrize("products", [0, np.inf], ids=["by FFTs", "directly"])
@pytest.mark.parametrize("angle", [0, 0.5, np.pi / 2, -1.2])
def test_a_long_beam_brings_the_light_of_the_whole_model_into_a_box(angle, products, monkeypatch):
    monkeypatch.setattr(restoring, "_PRODUCTS_PER_WING", products)
    image, beam, region = ImageGeometry(900, 1e-5), Beam(2e-3, 4e-5, angle), np.s_[100:700, 300:900]
    places, model = np.random.default_rng(0).integers(0, 900, (12, 2)), np.zeros((900, 900), "f4")
    model[*places.T], restored, true = 1, *np.zeros((2, 600, 600), np.float32)
    scene = BoxImages(CleaningBox(region, region), restored, model[region], None, 28)
    add_far_wings(found := restore(scene, beam, 1e-5), region, model.__getitem__, beam, image)
    for y, x in places:
        restoring.add_point(true, region, (1e-5 * (450 - x), 1e-5 * (y - 450), 1), beam, image)
    np.testing.assert_allclose(found, true, atol=3e-7)


@pytest.mark.parametrize("products", [0, np.inf], ids=["by FFTs", "directly"])
@pytest.mark.parametrize("side", [640, 1024])
def test_a_wide_beams_wings_are_added_in_the_memory_that_is_planned_for_a_box(
    side, products, monkeypatch
):
    monkeypatch.setattr(restoring, "_PRODUCTS_PER_WING", products)
    image, beam = ImageGeometry(2048, 1e-5), Beam(5e-3, 5e-3, 0.0)
    model = np.zeros((2048, 2048), np.float32)
    model[700, 1100] = 1
    tracemalloc.start()
    try:
        restored = np.zeros((side, side), np.float32)
        add_far_wings(restored, (slice(0, side),) * 2, model.__getitem__, beam, image)
        peak = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert peak < _BOX_PIXEL_BYTES[False] * side**2
    y, x = np.indices(restored.shape)
    expected = 0.5 ** ((np.hypot(y - 700, x - 1100) / 250) ** 2)
    np.testing.assert_allclose(restored, expected, atol=1e-7)
