"""Both directions, whole, against the reference. benchmarks/accuracy.py goes further."""

import re

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from skyfacet import imaging, reference
from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry
from skyfacet.errors import BadInputError
from skyfacet.planning import PlanOptions, planner
from skyfacet.planning.faceting import SUPPORTS, WIDER_SUPPORTS
from skyfacet.transform import Unit, _native
from tests.support.geometries import examples, problems
from tests.support.samples import (
    BOUND,
    Samples,
    assert_adjoint,
    assert_within,
    band,
    corners,
    geometry,
    noise,
)

MIB = 2**20
SMALL = Samples.scattered(geometry(64, 5), 200, band(12))


@pytest.fixture(params=SUPPORTS + WIDER_SUPPORTS)
def support(request, monkeypatch):
    """Leave the planner only one width of kernel to choose."""
    monkeypatch.setattr(planner, "supports_within", lambda *_: (request.param,))
    monkeypatch.setattr(planner, "error_against_aliases", lambda *_: 0.0)


@pytest.mark.parametrize("size", [32, 34, 62, 100, 202, 256])
def test_small_sizes(size):
    assert_within(Samples.scattered(geometry(size, 5), 500, band(4)).errors())


@pytest.mark.parametrize("size", [1018, 1500, 2050])
def test_awkward_sizes(size):
    assert_within(Samples.scattered(geometry(size, 5), 100, band(2), w_depth=1).seam_errors())


def test_8192_pixels():
    assert_within(Samples.scattered(geometry(8192, 3), 12, band(2), w_depth=0.5).seam_errors())


@pytest.mark.parametrize("degrees", [0.01, 0.3, 3, 15, 30, 45, 60])
@pytest.mark.usefixtures("support")
def test_fields(degrees):
    assert_within(Samples.scattered(geometry(96, degrees), 500, band(4), w_depth=12).errors())


@pytest.mark.parametrize("facets", [1, 4, 9, 16, 25, 36, 49, 64])
def test_facets(facets):
    samples, options = (
        Samples.scattered(geometry(250, 10), 300, band(3)),
        PlanOptions(facets=facets),
    )
    assert samples.plan(options).layout.facet_count == facets
    assert_within(samples.errors(options))
    assert_within(samples.seam_errors(options))


def test_64_facets_and_1024_subgrids():
    samples = Samples.scattered(geometry(1024, 2), 5000, band(1), w_depth=0.2)
    options = PlanOptions(facets=64, subgrids=50**2)  # folding leaves half of them empty
    assert (
        len(Unit(samples.plan(options).layout, [samples.chunk().sampling], "invert").subgrids)
        >= 1024
    )
    assert_within(samples.seam_errors(options))


@pytest.mark.parametrize("pixel", [*zip(*corners(128), strict=True), (63, 64), (64, 64)])
@pytest.mark.usefixtures("support")
def test_one_source_with_many_channels(pixel):
    """The worst case: nothing averages, and the errors of a ray's steps can add up."""
    samples = Samples.scattered(geometry(128, 10), 2000, band(256, 0.08))
    pixels = np.array(pixel[:1]), np.array(pixel[1:])
    assert samples.sources_error(pixels, options=PlanOptions(facets=4)) <= BOUND


@pytest.mark.parametrize(
    ("size", "degrees", "channels", "reach", "w_depth", "options"),
    [
        (96, 10, 256, 0.03, 0.1, PlanOptions(1e-6, 16)),
        (96, 10, 100, 0.003, 0.5, PlanOptions(1e-5, 36)),
        (48, 50, 16, 0.003, 0, PlanOptions(1e-4, 4)),
        (64, 30, 16, 0.03, 0.1, PlanOptions(1e-3, 9)),
        (64, 2, 1, 0.03, 0.1, PlanOptions(1e-2, 36)),
    ],
)
@pytest.mark.usefixtures("support")
def test_a_corner_source_seen_by_short_baselines(size, degrees, channels, reach, w_depth, options):
    """The worst of a random search. Narrow subgrids leave the window no spare bins."""
    samples = Samples.scattered(geometry(size, degrees), 2000, band(channels), reach, w_depth)
    assert samples.sources_error(([0], [0]), options=options) <= options.accuracy / 2


def test_a_model_that_is_positive_everywhere():
    model = 1 + noise(64, 64).real ** 2
    wanted = reference.predict(SMALL.uvw, SMALL.frequencies, model, SMALL.image.pixel)
    assert reference.error(SMALL.predict(model), wanted) <= BOUND


@pytest.mark.parametrize("channels", [1, 1000])
def test_ten_million_samples_in_a_few_cells(channels):
    """They add up coherently, which is where sums in single precision fail."""
    few = Samples.scattered(geometry(64, 2), 10**4 // channels, band(channels), 0.03, 0.1)
    many = Samples(few.image, np.tile(few.uvw, (1000, 1)), few.frequencies)
    pixels = np.array([0, 30]), np.array([0, 40])
    visibilities = few.visibilities_of(pixels, [1.0, 1.0]).astype(np.complex64)
    repeated = np.tile(visibilities, (1000, 1))
    wanted = reference.invert(few.uvw, few.frequencies, visibilities, 1, 64, few.image.pixel)
    assert reference.error(many.invert(repeated), wanted) <= BOUND

    model = np.zeros((64, 64))
    model[pixels] = 1
    assert reference.error(many.predict(model), repeated) <= BOUND


@pytest.mark.parametrize("size", [32, 100, 256])
@pytest.mark.parametrize("facets", [1, 16])
@pytest.mark.usefixtures("support")
def test_samples_at_the_very_edge_of_the_grid(size, facets):
    edge = 2.0**11  # exact, with pixels of 2**-12 radians and a wavelength of a metre
    places = [0, edge * (1 - 1e-9), np.nextafter(edge, 0), edge, np.nextafter(edge, np.inf), 1e15]
    u, v, w = np.meshgrid(*[np.union1d(places, np.negative(places))] * 2, [0, 300])
    uvw = np.stack([u, v, w], axis=-1).reshape(-1, 3)
    samples = Samples(ImageGeometry(size, 2.0**-12), uvw, np.array([SPEED_OF_LIGHT]))
    assert_within(samples.errors(PlanOptions(facets=facets)))
    predicted = samples.predict(noise(size, size).real)[:, 0]
    np.testing.assert_array_equal(predicted == 0, np.abs(uvw[:, :2]).max(axis=1) >= edge)


@pytest.mark.parametrize(("size", "facets"), [(36, 9), (40, 4), (60, 9), (84, 9), (56, 4)])
@pytest.mark.parametrize("side", [(1, 0), (-1, 0), (0, 1), (1, 1), (-1, 1)])
@pytest.mark.usefixtures("support")
def test_a_chunk_wholly_in_the_last_half_cell(size, facets, side):
    """With an odd number of cells, the grid ends in the middle of one."""
    edge = 2.0**11
    uvw = np.array([[*side, 0.1]]) * edge * np.array([[1 - 1e-4], [1 - 2e-4]])
    samples = Samples(ImageGeometry(size, 2.0**-12), uvw, np.array([SPEED_OF_LIGHT]))
    options = PlanOptions(facets=facets)
    assert samples.invert_error(options=options) <= BOUND
    assert samples.sources_error((np.array([0]), np.array([0])), options=options) <= BOUND


@pytest.mark.parametrize("flux", [np.float32(1e36), np.float64(1e300)])
def test_a_model_whose_visibilities_overflow_is_refused(flux):
    samples = Samples.scattered(geometry(64, 1), 50, band(2), reach=0.01, w_depth=0)
    with pytest.raises(BadInputError, match="overflow"):
        samples.predict(np.full((64, 64), flux))


def test_rows_that_leave_the_grid_within_the_band():
    samples = Samples.scattered(geometry(64, 5), 300, band(300), reach=1.5)
    assert_within(samples.errors())
    assert samples.invert_error(weights=np.abs(noise(*samples.shape)).astype(np.float32)) <= BOUND


@pytest.mark.parametrize(
    "wild", [(1e9, 1e9, 0), (1e9, -1e3, 1e9), (0, 6e6, -6e6), (1e30, -1e30, 1e30)]
)
def test_a_row_far_off_the_grid_is_left_out(wild):
    samples = Samples(SMALL.image, np.vstack([SMALL.uvw, wild]), SMALL.frequencies)
    out = samples.invert(np.ones(samples.shape))
    assert reference.error(out, SMALL.invert(np.ones(SMALL.shape))) <= BOUND
    model = noise(SMALL.image.size, SMALL.image.size).real
    predicted = samples.predict(model)
    assert reference.error(predicted[:-1], SMALL.predict(model)) <= BOUND
    assert not predicted[-1].any()


@pytest.mark.filterwarnings("ignore:overflow")
def test_whole_chunks_of_rubbish_coordinates_are_left_out():
    samples = Samples.scattered(geometry(1100, 1), 50, band(2))
    uvw = np.vstack([samples.uvw, 1e300 * noise(40_000, 3).real])
    out = Samples(samples.image, uvw, samples.frequencies).invert(np.ones((len(uvw), 2)))
    assert reference.error(out, samples.invert(np.ones(samples.shape))) <= BOUND


def test_a_flagged_row_on_the_grid_may_have_any_w_in_an_invert():
    samples = Samples(SMALL.image, np.vstack([SMALL.uvw, [1, 1, 1e9]]), SMALL.frequencies)
    weights = np.vstack([np.ones((len(SMALL.uvw), 1)), 0])
    out = samples.invert(np.ones(samples.shape), weights)
    assert reference.error(out, SMALL.invert(np.ones(SMALL.shape))) <= BOUND


@pytest.mark.parametrize("channels", [1, 2, 7, 8, 9, 255, 256, 257, 1600, 16000])
def test_channel_counts(channels):
    assert_within(Samples.scattered(geometry(64, 5), 20, band(channels)).errors())


@pytest.mark.parametrize(
    "frequencies",
    [
        pytest.param(band(300)[::-1], id="descending"),
        pytest.param(np.geomspace(5e7, 2e9, 300), id="geometric"),
        pytest.param(np.random.default_rng(0).uniform(1e9, 1.1e9, 300), id="unordered"),
        pytest.param(np.repeat(band(30, 0.05), 4), id="duplicated"),
        pytest.param(np.full(40, 1e9), id="all the same"),
        pytest.param(np.r_[band(50, 1e-3) / 2, band(50, 1e-3)], id="two clumps"),
        pytest.param(band(100, 1e-13), id="a few roundings apart"),
    ],
)
def test_spacings_of_channels(frequencies):
    samples = Samples.scattered(geometry(64, 5), 100, frequencies)
    assert_within(samples.errors())
    assert samples.invert_error(weights=np.abs(noise(*samples.shape)).astype(np.float32)) <= BOUND


@pytest.mark.parametrize(
    "kept", [(0, 0, 0), (1, 0, 0), (0, 1, 0), (0, 0, 1), (1, 1, 0), (1, 1e-30, 1)], ids=str
)
def test_degenerate_arrays(kept):
    samples = Samples.scattered(geometry(64, 5), 50, band(40))
    assert_within(Samples(samples.image, samples.uvw * kept, samples.frequencies).errors())


def test_one_sample():
    assert_within(Samples.scattered(geometry(32, 5), 1, band(1)).errors())


def test_a_tower_of_many_planes():
    assert_within(Samples.scattered(geometry(32, 20), 300, band(20), w_depth=400).errors())


@pytest.mark.parametrize("channels", [3, 100])
@pytest.mark.parametrize("by_row", [False, True])
def test_flagged_samples_may_hold_anything(channels, by_row):
    samples = Samples.scattered(geometry(64, 5), 200, band(channels, 0.05))
    weights = noise(200, 1 if by_row else channels, seed=1).real.clip(0).astype(np.float32)
    rubbish = np.resize([np.nan, np.inf, complex(1, -np.inf), 3e38], samples.shape)
    visibilities = np.where(weights > 0, noise(*samples.shape), rubbish)
    assert samples.invert_error(visibilities, weights) <= BOUND


@pytest.mark.parametrize("flux", [1e-30, 1e30])
@pytest.mark.parametrize("weight", [1e-30, 3e38])
def test_extreme_magnitudes(flux, weight):
    weights = np.full((200, 1), weight, np.float32)
    assert SMALL.invert_error(noise(*SMALL.shape) * flux, weights) <= BOUND


@pytest.mark.parametrize("channels", [1, 5, 40])
def test_arrays_may_have_any_order_in_memory_and_are_not_written(channels):
    samples = Samples.scattered(geometry(64, 5), 50, band(channels))
    visibilities = noise(*samples.shape).astype(np.complex64)
    weights = np.abs(visibilities)
    wanted = samples.invert(visibilities, weights)
    for rearrange in (np.asfortranarray, lambda a: np.flip(np.flip(a).copy())):
        arrays = [rearrange(a) for a in (samples.uvw, samples.frequencies, visibilities, weights)]
        for array in arrays:
            array.flags.writeable = False
        assert reference.error(imaging.invert(*arrays, samples.image), wanted) < 1e-7


def test_an_empty_model_predicts_zeros():
    assert not SMALL.predict(np.zeros((64, 64))).any()


def test_samples_that_are_all_off_the_grid():
    samples = Samples(SMALL.image, np.abs(SMALL.uvw) + 1e4, SMALL.frequencies)
    assert not samples.predict(np.ones((64, 64))).any()
    with pytest.raises(BadInputError, match="finer pixel scale"):
        samples.invert(np.ones(samples.shape))


@pytest.mark.parametrize("name", _native.instruction_sets())
@pytest.mark.parametrize(
    ("reach", "rows", "channels"),
    [(1.0, 1000, 3), (0.2, 1000, 61), (0.2, 12_000, 2)],
    ids=["sparse", "along rays", "crowded in every slab"],
)
@pytest.mark.usefixtures("support")
def test_instruction_sets(name, reach, rows, channels):
    samples = Samples.scattered(geometry(70, 20), rows, band(channels), reach, w_depth=8)
    _native.use_instruction_set(name)
    try:
        assert_within(samples.errors())
    finally:
        _native.use_instruction_set(_native.instruction_sets()[-1])


@examples(40)
@given(problems(), st.integers(1100, 8000))
def test_any_geometry_meets_its_accuracy_with_a_margin(problem, mebibytes):
    samples, options = problem
    assert_within(samples.errors(options, memory=mebibytes * MIB), options.accuracy / 2)


@examples(20)
@given(problems())
def test_predict_is_the_adjoint_of_invert(problem):
    """To the rounding of the results, however coarse the accuracy."""
    samples, options = problem
    model = noise(samples.image.size, samples.image.size).real
    visibilities = noise(*samples.shape, seed=1).astype(np.complex64)
    predicted = samples.predict(model, options=options, bounded=False).astype(np.complex128)
    image = samples.invert(visibilities, options=options, bounded=False).astype(float)
    image *= np.count_nonzero(predicted)
    scale = np.linalg.norm(predicted * visibilities) + np.linalg.norm(image * model)
    assert_adjoint(np.vdot(predicted, visibilities).real, np.vdot(model, image), scale, 2e-7)


def _spoilt(array, value):
    array = np.array(array)
    array.flat[3] = value
    return array


@pytest.mark.parametrize(
    ("changes", "advice"),
    [
        ({"uvw": _spoilt(SMALL.uvw, np.nan)}, "repair or remove"),
        ({"uvw": _spoilt(SMALL.uvw, np.inf)}, "repair or remove"),
        ({"uvw": SMALL.uvw * [1, 1, 1e9]}, "smaller field"),
        ({"uvw": SMALL.uvw[:, :2]}, r"\[row, 3\]"),
        ({"uvw": np.empty((0, 3))}, "at least one row"),
        ({"frequencies": _spoilt(SMALL.frequencies, 0)}, "positive"),
        ({"frequencies": _spoilt(SMALL.frequencies, np.nan)}, "finite"),
        ({"frequencies": 1e9}, r"\[row, channel\]"),
        ({"visibilities": np.ones((12, 200))}, r"\[row, channel\]"),
        ({"visibilities": _spoilt(np.ones(SMALL.shape), np.nan)}, "weight 0"),
        ({"weights": _spoilt(np.ones(SMALL.shape), -1)}, "not negative"),
        ({"weights": np.ones(200)}, r"\[row, 1\]"),
        ({"weights": np.zeros(SMALL.shape)}, "No sample with weight"),
        ({"options": PlanOptions(accuracy=float("nan"))}, "ask for"),
    ],
)
def test_bad_input_is_told_what_to_do(changes, advice):
    arguments = {
        "uvw": SMALL.uvw,
        "frequencies": SMALL.frequencies,
        "visibilities": np.ones(SMALL.shape),
        "weights": None,
        "image": SMALL.image,
    }
    with pytest.raises(BadInputError, match=advice):
        imaging.invert(**arguments | changes)


@pytest.mark.parametrize(
    "model", [np.ones((64, 32)), np.ones(64), np.ones((33, 33)), np.full((64, 64), np.nan)]
)
def test_a_bad_model_is_refused(model):
    with pytest.raises(BadInputError):
        SMALL.predict(model)


@pytest.mark.parametrize("size", [-4, 0, 30, 31, 33, 1501])
def test_the_size_that_is_suggested_works(size):
    with pytest.raises(BadInputError) as refusal:
        ImageGeometry(size, 1e-5)
    ImageGeometry(int(re.findall(r"use (\d+)", str(refusal.value))[0]), 1e-5)
