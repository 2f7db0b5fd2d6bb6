"""Chunks whose samples are rounded to a few bits."""

from hashlib import sha256
from itertools import product

import numpy as np
import pytest

from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.errors import BadInputError
from skyfacet.state.chunks.format import decode_chunk, encode_chunk, split_chunks, split_sections


def noise(rows: int, channels: int, columns: int) -> Chunk:
    draw = np.random.default_rng(rows)
    sampling = Sampling(draw.normal(0, 99, (rows, 3)), 1e9 + np.arange(channels), np.arange(rows))
    weights = 10 ** draw.uniform(-2, 2, (rows, columns)) * (draw.random((rows, columns)) > 0.1)
    values = draw.standard_normal((rows, 2 * channels)).view(complex) / (weights + 1e-9) ** 0.5
    values = np.where(weights > 0, values, np.nan)
    return Chunk(sampling, values.astype(np.complex64), weights.astype(np.float32))


def encoded(chunk: Chunk, bits: int, evenly: bool = False) -> bytes:
    return b"".join(encode_chunk(chunk, bits, evenly))


def as_documented(data: bytes, shape: tuple[int, int], columns: int, bits: int):
    """Decode the weights and visibilities with NumPy, by the description of the layout alone."""
    (_, weights, values), (rows, channels) = split_sections(data), shape
    codes = np.frombuffer(weights, "u1", rows * columns, 4 * rows).reshape(rows, columns)
    rest, own = weights[rows * (4 + columns) :], np.full(rows, bits)
    if data[22] == 2:
        rest, own = rest[rows:], np.frombuffer(rest, "u1", rows).astype(int)
    shares = np.where(codes < 255, ((2032 - codes.astype("u4")) << 19).view("f4"), np.float32(0))
    stream = np.unpackbits(np.frombuffer(values, "u1", offset=4 * rows), bitorder="little")
    counts, ends = np.zeros(shape, complex), np.cumsum(2 * channels * own)
    for row in np.flatnonzero(own):
        digits = stream[ends[row] - 2 * channels * own[row] : ends[row]].reshape(-1, own[row])
        counts[row] = (digits @ 2 ** np.arange(own[row]) + 1 - 2.0 ** (own[row] - 1)).view(complex)
    steps = np.frombuffer(values, "<f4", rows)[:, None] / np.where(shares, shares, np.inf) ** 0.5
    found, samples = np.frombuffer(weights, "<f4", rows)[:, None] * shares, counts * steps
    whole, start = int((own == 0).sum()), 4 * rows + -(-ends[-1] // 8) + 8
    found[own == 0] = np.frombuffer(rest, "<f4", whole * columns).reshape(-1, columns)
    samples[own == 0] = np.frombuffer(values, "<c8", whole * channels, start).reshape(-1, channels)
    return found, samples, steps, own


@pytest.mark.parametrize("bits", range(8, 17))
@pytest.mark.parametrize(
    ("shape", "evenly"),
    [
        *product([(900, 33, 33), (40, 33, 33), (7, 64, 1), (90, 4, 4)], [False, True]),
        ((90, 1, 1), True),
    ],
)
def test_each_sample_is_within_half_a_step_and_is_stored_as_documented(shape, evenly, bits):
    chunk = noise(*shape)
    found = decode_chunk(data := encoded(chunk, bits, evenly))
    weights, values, steps, own = as_documented(data, shape[:2], shape[2], bits)
    np.testing.assert_array_equal(found.weights, weights)
    np.testing.assert_allclose(found.visibilities, values, rtol=3e-7)
    np.testing.assert_allclose(found.weights, chunk.weights, rtol=1 / 32)
    np.testing.assert_array_equal(found.sampling.uvw, chunk.sampling.uvw)
    missed = found.visibilities - np.nan_to_num(chunk.visibilities)
    most = np.where(own == 20, 0.625, 0.51)  # a float counts those to an eighth
    assert (np.maximum(abs(missed.real), abs(missed.imag)) <= most[:, None] * steps).all()
    assert (steps * np.sqrt(weights) * 2.0 ** (bits - 1) < 6).all()  # in sigmas: a row's largest
    found.check()


def test_ten_bits_take_a_third_of_the_bytes_and_add_neither_bias_nor_much_noise():
    chunk = noise(800, 256, 256)
    found = decode_chunk(data := encoded(chunk, 10))
    assert len(data) < 0.31 * len(encoded(chunk, 0))
    missed = ((found.visibilities - chunk.visibilities) * chunk.weights**0.5)[chunk.weights > 0]
    assert missed.real.std() < 0.003 and abs(missed.mean()) < 2e-5


def even_noise(rows: int = 400, channels: int = 200) -> Chunk:
    chunk = noise(rows, channels, channels)
    chunk.weights[:] = 1
    chunk.visibilities[:] = np.random.default_rng(1).normal(size=(rows, 2 * channels)).view(complex)
    return chunk


@pytest.mark.parametrize("bits", [8, 10, 16])
@pytest.mark.parametrize("strength", [30, 5e3, 1e5, 1e7, 1e30])
@pytest.mark.parametrize("lit", [slice(100, 101), slice(0, None, 2), slice(0, -1), slice(3, 190)])
def test_a_faint_source_beside_any_transmitter_keeps_its_flux_and_its_noise(lit, strength, bits):
    chunk, is_quiet = even_noise(), np.ones(200, bool)
    chunk.visibilities[:] += 0.5
    chunk.visibilities[:, lit] *= strength
    is_quiet[lit] = False
    missed = (decode_chunk(encoded(chunk, bits)).visibilities - chunk.visibilities)[:, is_quiet]
    assert abs(missed.mean()) < 0.5 / missed.size**0.5  # half the noise of their mean
    assert missed.real.std() < 0.15


@pytest.mark.parametrize("strength", [1e2, 1e3, 1e4, 1e6])
@pytest.mark.parametrize("radians_a_channel", [0, 0.02, 2])
def test_a_source_that_fills_the_band_adds_little_to_the_noise(strength, radians_a_channel):
    chunk = even_noise()
    phases = np.arange(400)[:, None] + radians_a_channel * np.arange(200)
    chunk.visibilities[:] += strength * np.exp(1j * phases)
    missed = decode_chunk(encoded(chunk, 8)).visibilities - chunk.visibilities
    assert missed.real.std() < 0.05


def added_noise(sources: int, channels: int, unit: float, trouble: str = "") -> float:
    """What 10 bits add beside far sources of 5,000 sigmas. The weights are 1 in any unit."""
    chunk, dice = even_noise(channels=channels), np.random.default_rng(2)
    lit = slice(20 if trouble == "few rows" else None)
    for start, rate in dice.uniform(-np.pi, np.pi, (sources, 2, 400, 1)):
        chunk.visibilities[lit] += 5e3 * np.exp(1j * (start + rate * np.arange(channels)))[lit]
    chunk.visibilities[:, 2] += 1e5 * (trouble == "line")
    chunk.weights[:] = dice.random(chunk.weights.shape) > 0.3 * (trouble == "flags")
    chunk.visibilities[:] *= unit
    missed = decode_chunk(encoded(chunk, 10)).visibilities - chunk.visibilities
    return missed[chunk.weights > 0].real.std() / unit


@pytest.mark.parametrize("trouble", ["", "few rows", "line", "flags"])
@pytest.mark.parametrize("unit", [1e-4, 1, 1e4])
@pytest.mark.parametrize(("sources", "channels"), [(3, 32), (2, 4), (20, 16), (10, 200)])
def test_several_sources_that_fill_the_band_add_little_to_the_noise(
    sources, channels, unit, trouble
):
    assert added_noise(sources, channels, unit, trouble) < 0.15


_DROWNS = pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bugs/bits-drown-a-field-with-bright-sources.md",
)


@pytest.mark.parametrize("unit", [1, pytest.param(1e-4, marks=_DROWNS)])
def test_a_sky_that_looks_like_noise_adds_little_to_the_noise(unit):
    assert added_noise(400, 64, unit) < 0.15


def test_smoothed_noise_and_slow_fringes_cost_few_bytes():
    plain, chunk = even_noise(), even_noise()
    values = chunk.visibilities
    values[:] = (np.roll(values, 1, 1) + 2 * values + np.roll(values, -1, 1)) / 6**0.5
    for start, rate in np.random.default_rng(3).uniform(-3, 3, (3, 2, 400, 1)):
        values += np.exp(1j * (start + 0.01 * rate * np.arange(200)))
    assert len(encoded(chunk, 10)) < 1.2 * len(encoded(plain, 10))


@pytest.mark.parametrize(
    ("rows", "channels", "flagged"), [(1500, 64, 0.3), (1500, 128, 0.5), (800, 256, 0.5)]
)
def test_noise_with_scattered_flags_takes_no_more_bits(rows, channels, flagged):
    chunk = even_noise(rows, channels)
    chunk.weights[:] = np.random.default_rng(4).random((rows, channels)) > flagged
    assert len(encoded(chunk, 10)) < 1.05 * len(encoded(chunk, 10, evenly=True))


def test_only_the_rows_that_need_more_bytes_get_them_and_chunks_are_still_told_apart():
    usual, loud = even_noise(), even_noise()
    loud.visibilities[5, 7], loud.visibilities[9, 7], loud.weights[11, 3] = 1e4, 1e12, 1e9
    first, second = encoded(usual, 10), encoded(loud, 10)
    assert len(first) < len(second) < 1.02 * len(first)
    assert split_chunks(second + first + second) == [second, first, second]
    weights, values, *_ = as_documented(second, (400, 200), 200, 10)
    np.testing.assert_array_equal(weights, loud.weights)
    np.testing.assert_allclose(values, loud.visibilities, atol=0.05, rtol=0)
    np.testing.assert_allclose(decode_chunk(second).visibilities, values, rtol=3e-7)


@pytest.mark.parametrize("wild", [1e3, 1e5, 1e30, 1e-30])
def test_one_wild_weight_flags_nothing_and_raises_no_other(wild):
    chunk = even_noise(20, 64)
    chunk.weights[3, 5] = wild
    found = decode_chunk(encoded(chunk, 10))
    np.testing.assert_allclose(found.weights, chunk.weights, rtol=1 / 32)
    np.testing.assert_allclose(found.visibilities, chunk.visibilities, atol=0.1)


@pytest.mark.parametrize("channels", [1, 2])
def test_rows_too_short_to_show_their_noise_are_not_rounded(channels):
    assert encoded(chunk := even_noise(90, channels), 10) == encoded(chunk, 0)


def test_even_rounding_still_gives_the_bytes_that_format_6_stored_and_the_same_values():
    rows, channels = np.ogrid[:9, :20]
    sampling = Sampling(np.ones((9, 3)), 1e9 + np.arange(20), np.arange(9))
    values = (rows * 37 + channels * 11) % 23 - 11j + 9000 * (channels == 4)
    weights = (1 + rows * channels % 7) * np.where(channels == 9, 1e-7, 1)
    chunk = Chunk(sampling, values.astype("c8"), weights.astype("f4"))
    found = decode_chunk(data := encoded(chunk, 10, evenly=True))
    assert sha256(data + found.visibilities.tobytes() + found.weights.tobytes()).hexdigest() == (
        "db698792fe3cfe0cd60308c8964337a9710d14a39862c8383c67b3b2edf9c669"
    )


@pytest.mark.parametrize("own", [1, 9, 21, 255])
def test_a_rows_bits_must_be_possible(own):
    data = bytearray(encoded(even_noise(3, 64), 10))
    split_sections(data)[1][3 * (4 + 64)] = own
    with pytest.raises(BadInputError, match="bits"):
        decode_chunk(data)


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


@pytest.mark.parametrize(("bits", "version"), [(10, 0), (0, 1), (7, 1), (17, 1), (0, 2), (17, 2)])
def test_bits_and_version_must_agree(bits, version):
    data = bytearray(encoded(noise(3, 8, 8), 10))
    data[21], data[22] = bits, version
    with pytest.raises(BadInputError, match="bits"):
        decode_chunk(data)
