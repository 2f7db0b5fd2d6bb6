"""The loops with which a sample is searched, against direct sums."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from skyfacet.data.sky import ImageGeometry
from skyfacet.errors import BadInputError
from skyfacet.science.calibration.gains.chain import towards
from skyfacet.science.calibration.samples import SAMPLE, SHORT, median_of, phasors
from skyfacet.science.calibration.sources import _native, coarse_images
from skyfacet.science.calibration.sources.coarse_images import coarse_image
from skyfacet.science.calibration.sources.patches import cosines_of
from skyfacet.science.calibration.sources.pursuit import Pursuit
from skyfacet.system.threads import helped_by


@pytest.fixture(autouse=True, params=_native.instruction_sets())
def instruction_set(request: pytest.FixtureRequest) -> Iterator[None]:
    _native.use_instruction_set(request.param)
    yield
    _native.use_instruction_set(_native.instruction_sets()[-1])


def baselines(count: int, image: ImageGeometry, depth: float) -> np.ndarray:
    return np.random.default_rng(1).uniform(-1, 1, (count, 3)) * [1, 1, depth] * SHORT / image.pixel


def point(uvw: np.ndarray, l: float, m: float) -> np.ndarray:
    return np.exp(2j * np.pi * uvw @ towards(l, m))


@pytest.mark.parametrize(
    ("size", "field", "depth"), [(32, 1e-6, 1), (64, 0.1, 0.01), (90, 0.3, 3), (64, 1.2, 1)]
)
@pytest.mark.parametrize(("small", "limit"), [(0, 1e-2), (100, 1e-4)], ids=["narrow", "wide"])
def test_an_image_is_near_a_direct_sum(size, field, depth, small, limit, monkeypatch) -> None:
    monkeypatch.setattr(coarse_images, "_SMALL", small)
    image = ImageGeometry(size, field / size)
    uvw, weights = baselines(501, image, depth), np.linspace(0, 3, 501)
    uvw[:50, 1] *= 0.01  # whose kernels cross the edge of the half plane
    places = np.transpose(cosines_of(image, *np.indices((size, size)).reshape(2, -1)))
    waves = np.exp(-2j * np.pi * np.array([towards(*each) for each in places]) @ uvw.T)
    for values in point(uvw, *places[0]), point(uvw, 0, 0), np.exp(1j * np.arange(501.0) ** 2):
        exact = (waves @ (weights * values)).real.reshape(size, size) / weights.sum()
        error = coarse_image(uvw, values.astype("c8"), weights, image) - exact
        assert np.abs(error).max() < limit * np.abs(exact).max()


def test_a_few_samples_with_a_vast_w_are_left_out_and_many_are_refused() -> None:
    image = ImageGeometry(64, 0.01)
    uvw, ones = baselines(200, image, 1), np.ones(200)
    uvw[:5, 2] = 1e9
    assert coarse_image(uvw, ones + 0j, ones, image)[32, 32] == pytest.approx(1, abs=0.01)
    uvw[:50, 2] = 1e9
    with pytest.raises(BadInputError):
        coarse_image(uvw, ones + 0j, ones, image)


def test_a_point_is_found_alike_by_any_number_of_threads() -> None:
    image, samples = ImageGeometry(128, 1e-3), np.zeros(150_001, SAMPLE)
    samples["uvw"], samples["weight"] = baselines(len(samples), image, 1), 1
    samples["frequency"] = 1e9 + 1e6 * (np.arange(len(samples)) % 7)
    samples["value"] = 2 * point(samples["uvw"], 0.0213, -0.0407)

    def search() -> tuple:
        sky = Pursuit(samples, image, (1e9, 1.01e9), coarse_image)
        peaks = sky.peaks(2, 0)
        found = sky.fit(peaks[0].l, peaks[0].m, peaks[0].pixel)
        sky.subtract(found)
        assert (found.l, found.m) == pytest.approx((0.0213, -0.0407), abs=1e-7)
        assert np.abs(sky.left).max() < 1e-3
        return peaks, found, sky.left.tobytes()

    with ThreadPoolExecutor(5) as threads, helped_by(threads):
        helped = search()
    assert helped == search()


@pytest.mark.parametrize("shape", [(), (0,), (13,), (3, 17)])
def test_phasors(shape: tuple[int, ...]) -> None:
    turns = np.random.default_rng(0).uniform(-1e5, 1e5, shape).T if shape else 0.3
    np.testing.assert_allclose(phasors(turns), np.exp(2j * np.pi * turns), atol=1e-7)


@pytest.mark.parametrize("count", [1, 2, 7, 100])
def test_median(count: int) -> None:
    values = np.random.default_rng(0).random(count)
    assert median_of(values) == np.median(values)
