"""The reference is only worth having if ducc0, the direct sum and the closed form all agree."""

import numpy as np
import pytest

from skyfacet import reference
from skyfacet.reference import SPEED_OF_LIGHT, error

SIZE = 48
UNEVEN = np.array([1.3e9, 1.0e9, 1.4e9, 1.05e9, 0.9e9])
EVERY_PIXEL = np.mgrid[:SIZE, :SIZE]


def noise(pixel, frequencies=UNEVEN, reach=0.6, rows=60):
    """Random samples out to `reach` / pixel, so by default some are off the grid."""
    rng = np.random.default_rng(1)
    uvw = rng.uniform(-1, 1, (rows, 3)) * reach / pixel * SPEED_OF_LIGHT / frequencies.max()
    shape = rows, len(frequencies)
    visibilities = rng.normal(size=shape) + 1j * rng.normal(size=shape)
    return uvw, frequencies, visibilities, rng.uniform(size=shape).astype(np.float32)


@pytest.mark.parametrize("degrees", [0.01, 3, 60])
def test_ducc_matches_the_direct_sum(degrees):
    pixel = np.radians(degrees) / SIZE
    data = noise(pixel)
    direct = reference.direct_invert(*data, SIZE, pixel, *EVERY_PIXEL)
    assert error(reference.invert(*data, SIZE, pixel), direct) < 1e-9

    model = np.random.default_rng(2).normal(size=(SIZE, SIZE))
    direct = reference.direct_predict(*data[:2], SIZE, pixel, *EVERY_PIXEL, model)
    assert error(reference.predict(*data[:2], model, pixel), direct) < 1e-9


def test_signs_and_axes_by_hand():
    uvw, frequencies = np.array([[3.0, 5.0, 7.0]]), np.array([SPEED_OF_LIGHT])
    l, m = 0.04, 0.06  # x = 24 - 4, y = 24 + 6
    expected = 2 * np.exp(2j * np.pi * (3 * l + 5 * m + 7 * (np.sqrt(1 - l * l - m * m) - 1)))
    values = reference.direct_predict(uvw, frequencies, SIZE, 0.01, [30], [20], [2.0])
    assert values[0, 0] == pytest.approx(expected)
    peak = reference.direct_invert(uvw, frequencies, values, np.full((1, 1), 9), SIZE, 0.01, 30, 20)
    assert peak == pytest.approx(2)


def test_flagged_and_off_grid_samples_count_for_nothing():
    pixel, frequencies = 1 / 64, np.array([SPEED_OF_LIGHT])
    uvw = np.array([[31.999, 0, 1], [32, 0, 1], [0, -32, 1], [1, 1, 1]])
    visibilities = np.array([[3], [50], [70], [np.nan]], np.complex64)
    weights = np.array([[2.0], [1], [1], [0]])
    image = reference.invert(uvw, frequencies, visibilities, weights, SIZE, pixel)
    assert image[SIZE // 2, SIZE // 2] == pytest.approx(3)
    values = reference.predict(uvw, frequencies, image, pixel)
    assert (values[:, 0] == 0).tolist() == [False, True, True, False]


def test_blocks_add_up_to_the_whole():
    pixel = 1e-3
    uvw, frequencies, visibilities, weights = data = noise(pixel)
    cuts = [(slice(row, row + 20), band) for row in (0, 20, 40) for band in (slice(2), slice(2, 5))]
    blocks = [(uvw[r], frequencies[c], visibilities[r, c], weights[r, c]) for r, c in cuts]
    image = reference.invert(*data, SIZE, pixel)
    assert error(reference.invert_blocks(iter(blocks), SIZE, pixel, batch=130), image) < 1e-9

    whole = reference.predict(uvw, frequencies, image, pixel)
    parts = reference.predict_blocks((block[:2] for block in blocks), image, pixel, batch=130)
    for cut, part in zip(cuts, parts, strict=True):
        assert error(part, whole[cut]) < 1e-9


@pytest.mark.parametrize("channels", [1, 2, 7, 2000])
def test_the_closed_form_matches_the_direct_sum(channels):
    size, pixel = 65536, 2e-6
    uvw, frequencies, _, _ = noise(pixel, np.linspace(1.4e9, 1e9, channels), reach=0.49)
    uvw[:10] *= 1e-4
    sources = [0, 8192, 40000], [0, 65535, 123], [1.0, 2.0, 0.5]
    y, x = [0, 1, 8192, 8192, 40000, 777], [0, 0, 65535, 65534, 123, 50000]
    values = reference.direct_predict(uvw, frequencies, size, pixel, *sources)
    direct = reference.direct_invert(uvw, frequencies, values, np.ones(1), size, pixel, y, x)
    closed = reference.closed_form_invert(uvw, frequencies, sources, size, pixel, y, x)
    assert error(closed, direct) < 1e-9


def test_the_closed_form_refuses_what_it_cannot_sum():
    uvw, source = noise(1e-3)[0], ([1], [1], [1.0])
    with pytest.raises(ValueError, match="evenly"):
        reference.closed_form_invert(uvw / 2, UNEVEN, source, SIZE, 1e-3, 0, 0)
    with pytest.raises(ValueError, match="on the grid"):
        reference.closed_form_invert(uvw, np.array([1e9, 1.4e9]), source, SIZE, 1e-3, 0, 0)


def test_the_error_is_the_worse_of_two_norms():
    flat, spike = np.ones(100), np.eye(100)[0]
    assert error(flat + 0.01 * spike, flat) == pytest.approx(0.01)
    assert error(spike + 0.01 * flat, spike) == pytest.approx(0.1)
    assert error(flat * np.nan, flat) == error(flat, 0 * flat) == np.inf
    with pytest.raises(ValueError, match="shape"):
        error(flat[:, None], flat)


@pytest.mark.parametrize("channels", [1, 16, 37])
def test_sums_over_even_channels_equal_the_direct_sum(channels):
    rng = np.random.default_rng(channels)
    uvw, frequencies = rng.normal(0, 600, (300, 3)), np.linspace(1.4e9, 1e9, channels)
    visibilities = rng.normal(size=(300, channels)) + 1j * rng.normal(size=(300, channels))
    block = uvw, frequencies, visibilities, rng.integers(0, 3, (300, channels))
    where = 1000, 1e-4, [0, 999, 500, 17], [999, 999, 500, 640]

    sums, weight = reference.even_channel_sums([block, block], *where)

    assert reference.error(sums / weight, reference.direct_invert(*block, *where)) < 1e-11
