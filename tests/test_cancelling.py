"""Results that are far smaller than their inputs, for which the kernel's error is too large."""

from dataclasses import replace

import numpy as np
import pytest

from skyfacet import imaging, reference
from skyfacet.data.amplitudes import Amplitudes
from skyfacet.data.chunks import Chunk, Sampling, footprints
from skyfacet.data.sky import ImageGeometry
from skyfacet.operations.base import Precision
from skyfacet.planning import PlanOptions
from skyfacet.planning.cancelling import Probes
from skyfacet.science.amplitudes import amplitudes_of
from skyfacet.store import Ref
from skyfacet.workflows import Image
from skyfacet.workflows.image import Band
from tests.support.cancelling import BAND, IMAGE, beside_a_source, in_the_nulls
from tests.support.samples import Samples, band, geometry, noise
from tests.support.workflows import WHOLE, Stepped


def error_beside_a_source(widths: float, **settings: object) -> float:
    """Of the image of an empty field, with filled and tapered coverage, beside a source."""
    samples, values, weights = beside_a_source(widths)
    pixels = tuple(np.indices((64, 64))[:, ::3, ::3].reshape(2, -1))
    return samples.invert_error(values, weights, pixels, **settings)


def error_of_a_smooth_model(shortest: float, **settings: object) -> float:
    """Of a Gaussian's visibilities, on baselines of at least so many turns a pixel."""
    dice, (y, x) = np.random.default_rng(1), np.indices((64, 64)).reshape(2, -1)
    lengths, angles = dice.uniform(shortest, 0.45, 300) / IMAGE.pixel, dice.uniform(0, 7, 300)
    uvw = np.stack([lengths * np.cos(angles), lengths * np.sin(angles), dice.normal(0, 5, 300)], 1)
    model = np.exp(-((y - 30) ** 2 + (x - 35) ** 2) / 50).astype("f4")
    samples = Samples(IMAGE, uvw, BAND)
    found = samples.predict(model.reshape(64, 64), **settings)
    return reference.error(found, samples.visibilities_of((y, x), model))


@pytest.mark.parametrize("widths", [0.3, 1.1])
def test_an_image_beside_a_bright_source(widths):
    assert error_beside_a_source(widths) <= 1e-6


@pytest.mark.parametrize("shortest", [0, 0.125])
def test_a_model_that_the_baselines_resolve_out(shortest):
    assert error_of_a_smooth_model(shortest) <= 1e-6


@pytest.mark.parametrize("channels", [1, 64])
def test_the_difference_of_neighbouring_pixels_on_short_baselines(channels):
    samples = Samples.scattered(geometry(128, 1), 200, band(channels), reach=0.01, w_depth=0.01)
    model, pixels = np.zeros((128, 128)), (np.full(3, 9), np.array([4, 5, 6]))
    model[pixels] = 1, -2, 1
    true = samples.visibilities_of(pixels, model[pixels])
    assert reference.error(samples.predict(model), true) <= 1e-6


def error_of_a_model(samples: Samples, model: np.ndarray) -> float:
    pixels = np.nonzero(model)
    return reference.error(samples.predict(model), samples.visibilities_of(pixels, model[pixels]))


@pytest.mark.parametrize("first", [0, 255])
def test_opposite_neighbours_in_a_corner_or_across_a_seam(first):
    samples = Samples.scattered(geometry(1024, 2), 40, band(512, 0.1), reach=0.002, w_depth=1e-4)
    model = np.zeros((1024, 1024))
    model[0, first : first + 2] = 1, -1
    assert error_of_a_model(samples, model) <= 1e-6


def test_the_finest_kernel_holds_down_to_a_hundred_thousandth_of_the_input():
    samples = Samples.scattered(geometry(96, 5), 300, band(4), reach=1e-7, w_depth=1e-6)
    model = np.zeros((96, 96))
    model[[0, 95], [0, 95]] = 1, -1
    assert 2e-5 < np.abs(samples.visibilities_of(np.nonzero(model), [1, -1])).max() < 1e-4
    assert error_of_a_model(samples, model) <= 1e-6


def test_the_forecast_allows_for_a_peak_of_the_spectrum_that_no_probe_is_near():
    samples = Samples.scattered(geometry(512, 2), 300, BAND, reach=0.2, w_depth=0.01)
    sampling, (y, x) = samples.chunk().sampling, np.indices((512, 512))
    blob = np.exp(-((y - 256) ** 2 + (x - 256) ** 2) / 4000)
    pages = [footprints(samples.uvw, [BAND])]
    probes = Probes.choose(samples.image, pages, 300, lambda _: [sampling])
    choice = probes.kernel_for(probes.sums(blob * np.cos(np.pi * x / 2), 0, 0), 1e-6)
    assert choice.error.peak > 0.2 * blob.sum() / 2


@pytest.mark.parametrize(("in_nulls", "is_fine"), [(1, False), (12, True)])
def test_a_residual_takes_a_fine_kernel_for_many_probes_in_nulls_but_not_for_one(in_nulls, is_fine):
    image, model = ImageGeometry(256, 1e-5), np.zeros((256, 256))
    model[128, [28, 228]] = 1
    # Twelve short baselines stand for few samples, and the next ones for very many.
    turns = np.r_[np.arange(1, 13) / 100, np.arange(1, 49) + 0.48 * (np.arange(48) < in_nulls)]
    points, counts = np.outer(turns / 200 / image.pixel, [1, 0, 0]), np.repeat([1, 1e6], [12, 48])
    probes = Probes(image, points, np.ones(60), counts, np.arange(60), False)
    choice = probes.kernel_for(probes.sums(model, 0, 0), 1e-6, is_imaged=True)
    assert (choice.planned < 3e-7) == is_fine


def test_a_predict_that_its_forecast_misjudges_is_caught_by_its_own_result():
    assert error_of_a_model(*in_the_nulls()) <= 1e-6


def test_ordinary_images_and_predicts_are_planned_once_and_as_ever(monkeypatch):
    asked, make_plan = [], imaging.make_plan

    def spy(image, footprints, resources, options):
        asked.append(options.kernel_accuracy)
        return make_plan(image, footprints, resources, options)

    monkeypatch.setattr(imaging, "make_plan", spy)
    samples = Samples.scattered(IMAGE, 3000, band(64))
    samples.invert(noise(*samples.shape))
    samples.invert(samples.visibilities_of(([0], [0]), [1.0]))
    samples.predict(noise(64, 64).real)
    samples.predict(np.eye(64)[0] * np.eye(64)[0][:, None])
    assert asked == [1e-6] * 4


def brightest(values: np.ndarray, weights: np.ndarray, rows: int) -> float:
    samples = Samples.scattered(IMAGE, len(values), band(values.shape[1]))
    sampling = Sampling(samples.uvw, samples.frequencies, np.arange(len(values)))
    whole = Chunk(sampling, values.astype("c8"), weights.astype("f4"))
    chunks = (whole.take(slice(first, first + rows)) for first in range(0, len(values), rows))
    found = (amplitudes_of(each, IMAGE, values.size) for each in chunks)
    return sum(filter(None, found), Amplitudes()).brightest


@pytest.mark.parametrize("rows", [16, 20_000])
@pytest.mark.parametrize("channels", [1, 4, 16, 50])
def test_a_source_is_told_from_noise_of_any_kind(channels, rows):
    dice, white = np.random.default_rng(1), noise(20_000, channels + 2)
    smoothed, white = white[:, 2:] + 2 * white[:, 1:-1] + white[:, :-2], white[:, 2:]
    even, uneven = np.ones(white.shape), 10 ** dice.uniform(-2, 0, white.shape)
    for values, weights in (white, even), (smoothed, even), (white.real, even):
        assert brightest(values, weights, rows) == 0
    assert brightest(white / np.sqrt(uneven), uneven, rows) == 0

    turns = dice.random((20_000, 1)) * (1 + np.arange(channels))
    flagged = dice.random(white.shape) < 0.2
    values = np.where(flagged, np.nan, 5 * np.exp(2j * np.pi * turns) + white)
    assert brightest(values, uneven * ~flagged, rows) == pytest.approx(5, rel=0.2)


def stepped(finer: bool) -> Stepped:
    data = replace(WHOLE, precision=Precision(1e-6, 1e-6))
    fine = replace(WHOLE, plan=Ref("finer", 0, ""), precision=Precision(1e-6, 2e-10))
    data = replace(data, finer=fine if finer else None)
    return Stepped(Image(bands=(Band({"image": data}, data),)))


@pytest.mark.parametrize("reported", [0, 0.4])
def test_a_dropped_image_adds_nothing_to_the_progress_that_was_reported(reported):
    begun = stepped(finer=True)
    step = replace(begun.run.step, manifest=Ref("first", 0, ""), statistics={"accuracy": 1e-5})
    dropped, again = begun.workflow.agenda([step], reported).steps
    assert (dropped.share, again.share, again.plan.key) == (reported, 1 - reported, "finer")


def test_a_run_warns_if_it_had_no_room_for_a_finer_kernel():
    done = stepped(finer=False).end(accuracy=3e-5)
    assert done.over and "3e-05" in done.run.warnings[0]


def test_a_step_that_an_earlier_version_finished_is_not_repeated():
    done = stepped(finer=True).end()
    assert done.over and not done.run.warnings


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Double precision is not enough.")
@pytest.mark.filterwarnings("ignore:The result all but cancels")
def test_a_model_of_which_the_baselines_see_a_billionth():
    samples = Samples.scattered(IMAGE, 300, BAND, w_depth=0.01)
    samples = replace(samples, uvw=samples.uvw[np.hypot(*samples.uvw.T[:2]) * IMAGE.pixel > 0.27])
    y, x = np.indices((64, 64)).reshape(2, -1)
    model = np.exp(-((y - 31.6) ** 2 + (x - 32.3) ** 2) / 32)
    found = samples.predict(model.reshape(64, 64))
    assert reference.error(found, samples.visibilities_of((y, x), model)) <= 1e-6


def error_beside_a_source_in_noise(**settings: object) -> float:
    """Of a source of 1 Jy where a coarse kernel aliases most, with 3.5 Jy of noise in a sample."""
    samples = Samples.scattered(IMAGE, 120_000, band(16), w_depth=0.01)
    waves = np.outer(samples.uvw[:, 0], samples.frequencies / BAND)
    values = np.exp(2j * np.pi * waves * 1.05 * IMAGE.size * IMAGE.pixel)
    return samples.invert_error(values + 2.5 * noise(*samples.shape), **settings)


def test_a_source_that_noise_hides_does_not_alias_into_the_image():
    assert error_beside_a_source_in_noise() <= 1e-6


def test_nor_does_it_if_the_first_pass_has_only_the_coarse_kernel():
    assert error_beside_a_source_in_noise(options=PlanOptions(supports=(10, 9))) <= 1e-6


@pytest.mark.parametrize("size", [256, 270])
def test_a_models_sums_are_those_of_each_block_by_itself(size):
    dice = np.random.default_rng(size)
    pixels = dice.standard_normal((size, size), np.float32)
    pixels[:60], pixels[:, :50] = np.abs(pixels[:60]), 0
    pixels[180:] *= dice.random((size - 180, size)) < 0.1
    points = np.c_[dice.normal(size=(5, 2)) * 1e4, np.zeros(5)]
    probes = Probes(ImageGeometry(size, 1e-5), points, *np.ones((3, 5)), False)
    sums, edges = probes.sums(pixels, 0, 0), np.arange(33) * size // 32
    offsets = (np.arange(size) - size / 2)[:, None] * 1e-5
    up, across = (np.exp(2j * np.pi * offsets * each) for each in (points[:, 1], -points[:, 0]))
    for i, j in np.ndindex(32, 32):
        y, x = slice(*edges[i : i + 2]), slice(*edges[j : j + 2])
        block = pixels[y, x].astype(float)
        cancels = block.min() < 0 < block.max() and np.count_nonzero(block) > 8
        peak = np.abs(np.fft.fft2(block)).max() if cancels else np.abs(block).sum()
        assert sums.peaks[0, i, j] == pytest.approx(peak, rel=1e-5)
        expected = np.einsum("yx,yp,xp->p", block, up[y], across[x])
        np.testing.assert_allclose(sums.blocks[i, j], expected, atol=1e-4)
    np.testing.assert_allclose(sums.rms, np.linalg.norm(pixels), rtol=1e-5)
