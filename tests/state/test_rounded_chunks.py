"""Chunks whose samples are rounded to a few bits."""

import numpy as np
import pytest

from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.errors import BadInputError
from skyfacet.state.chunks.format import decode_chunk, encode_chunk, split_sections


def noise(rows: int, channels: int, columns: int) -> Chunk:
    draw = np.random.default_rng(rows)
    sampling = Sampling(draw.normal(0, 99, (rows, 3)), 1e9 + np.arange(channels), np.arange(rows))
    weights = 10 ** draw.uniform(-2, 2, (rows, columns)) * (draw.random((rows, columns)) > 0.1)
    values = draw.standard_normal((rows, 2 * channels)).view(complex) / (weights + 1e-9) ** 0.5
    values = np.where(weights > 0, values, np.nan)
    return Chunk(sampling, values.astype(np.complex64), weights.astype(np.float32))


def encoded(chunk: Chunk, bits: int) -> bytes:
    return b"".join(encode_chunk(chunk, bits))


def as_documented(data: bytes, shape: tuple[int, int], columns: int, bits: int):
    """Decode the weights and visibilities with NumPy, by the description of the layout alone."""
    (_, weights, values), rows = split_sections(data), shape[0]
    codes = np.frombuffer(weights, "u1", rows * columns, 4 * rows).reshape(rows, columns)
    shares = np.where(codes < 255, ((2032 - codes.astype("u4")) << 19).view("f4"), np.float32(0))
    stream = np.unpackbits(np.frombuffer(values, "u1", offset=4 * rows), bitorder="little")
    numbers = stream[: 2 * rows * shape[1] * bits].reshape(-1, bits) @ 2 ** np.arange(bits)
    counts = (numbers - (2.0 ** (bits - 1) - 1)).view(complex).reshape(shape)
    steps = np.frombuffer(values, "<f4", rows)[:, None] / np.where(shares, shares, np.inf) ** 0.5
    return np.frombuffer(weights, "<f4", rows)[:, None] * shares, counts * steps, steps


@pytest.mark.parametrize("bits", range(8, 17))
@pytest.mark.parametrize("shape", [(40, 33, 33), (7, 64, 1), (90, 1, 1)])
def test_each_sample_is_within_half_a_step_and_is_stored_as_documented(shape, bits):
    chunk = noise(*shape)
    found = decode_chunk(data := encoded(chunk, bits))
    weights, values, steps = as_documented(data, shape[:2], shape[2], bits)
    np.testing.assert_array_equal(found.weights, weights)
    np.testing.assert_allclose(found.visibilities, values, rtol=3e-7)
    np.testing.assert_allclose(found.weights, chunk.weights, rtol=1 / 32)
    np.testing.assert_array_equal(found.sampling.uvw, chunk.sampling.uvw)
    missed = found.visibilities - np.nan_to_num(chunk.visibilities)
    assert (np.maximum(abs(missed.real), abs(missed.imag)) <= 0.51 * steps).all()
    assert (steps * np.sqrt(weights) * 2.0 ** (bits - 1) < 6).all()  # in sigmas: a row's largest
    found.check()


def test_ten_bits_take_a_third_of_the_bytes_and_add_neither_bias_nor_much_noise():
    chunk = noise(800, 256, 256)
    found = decode_chunk(data := encoded(chunk, 10))
    assert len(data) < 0.31 * len(encoded(chunk, 0))
    missed = ((found.visibilities - chunk.visibilities) * chunk.weights**0.5)[chunk.weights > 0]
    assert missed.real.std() < 0.003 and abs(missed.mean()) < 2e-5


def test_a_weight_far_below_its_rows_largest_is_flagged_and_never_raised():
    chunk = noise(1, 4, 4)
    chunk.weights[:], chunk.visibilities[:] = (1, 2e-5, 1e-5, 1e-30), (1, 100, 300, 1e15)
    found = decode_chunk(encoded(chunk, 10))
    np.testing.assert_allclose(found.weights, [[1, 2e-5, 0, 0]], rtol=1 / 32)
    np.testing.assert_allclose(found.visibilities, [[1, 100, 0, 0]], rtol=0.003)


@pytest.mark.parametrize("value", [0, 1e-44, 1e-36, 1e38])
def test_extreme_values_stay_finite(value):
    chunk = noise(3, 8, 8)
    chunk.weights[:], chunk.visibilities[:] = 1, value
    found = decode_chunk(encoded(chunk, 16)).visibilities
    np.testing.assert_allclose(found, chunk.visibilities, rtol=1e-4, atol=1e-38)


def test_rounding_hides_no_bad_sample():
    chunk = noise(3, 8, 8)
    chunk.weights[1, 1], chunk.visibilities[1, 1] = 1, np.nan
    with pytest.raises(BadInputError, match="not finite"):
        encoded(chunk, 10)


@pytest.mark.parametrize(("bits", "version"), [(10, 0), (0, 1), (7, 1), (17, 1)])
def test_bits_and_version_must_agree(bits, version):
    data = bytearray(encoded(noise(3, 8, 8), 10))
    data[21], data[22] = bits, version
    with pytest.raises(BadInputError, match="bits"):
        decode_chunk(data)
