"""A packed chunk is smaller and within its tolerance, and whatever would not be is left plain."""

import numpy as np
import pytest

from skyfacet import reference
from skyfacet.data.chunks import Sampling
from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry
from skyfacet.state.predictions import _native, packing

IMAGE = ImageGeometry(4096, 2e-5)
CORNER = [0], [0], [1.0]


def predicted(channels: int, sky: tuple, rows: int = 600) -> tuple[np.ndarray, float]:
    """Rows that turn by about a tenth of a cycle a channel at most, and their bandwidth."""
    frequencies = 1e9 + 1e5 * np.arange(channels)
    uvw = np.random.default_rng(channels).uniform(-1.2, 1.2, (rows, 3)) * SPEED_OF_LIGHT / 1e5
    values = reference.direct_predict(uvw, frequencies, IMAGE.size, IMAGE.pixel, *sky)
    sampling = Sampling(uvw, frequencies, np.arange(rows), 0)
    return values.astype(np.complex64), packing.bandwidth(IMAGE, sampling)


@pytest.mark.parametrize("channels", [63, 128, 129, 641])
@pytest.mark.parametrize("dense", [False, True])
def test_a_model_s_visibilities_lose_most_of_their_bytes_within_the_tolerance(
    channels: int, dense: bool
) -> None:
    rng = np.random.default_rng(0)
    sky = (*rng.integers(IMAGE.size, size=(2, 20)), rng.standard_normal(20)) if dense else CORNER
    values, cycles = predicted(channels, sky)
    packed = packing.pack(values, cycles, 1e-6)
    assert packed is not None and len(packed) < 0.4 * values.nbytes and len(packed) % 8 == 0
    assert reference.error(packing.unpack(packed.data), values) <= packing.ERROR_SHARE * 1e-6


def test_the_faint_end_of_a_steep_spectrum_keeps_its_own_accuracy() -> None:
    values, cycles = predicted(128, CORNER)
    values *= np.geomspace(1, 0.01, 128, dtype=np.float32)
    packed = packing.pack(values, cycles, 1e-6 * packing.faintest_share(values))
    found = values if packed is None else packing.unpack(packed.data)
    assert reference.error(found[:, -1], values[:, -1]) <= 1e-6


def has_basis(values: np.ndarray, cycles: float, accuracy: float = 1e-6) -> bool:
    """Pack a chunk, check it against its tolerance, and tell whether a basis was used."""
    packed = packing.pack(values, cycles, accuracy)
    assert packed is not None and len(packed) <= packing.MAX_SHARE * values.nbytes
    error = reference.error(packing.unpack(packed.data).astype(complex), values.astype(complex))
    assert error <= packing.ERROR_SHARE * accuracy
    return bool(packed[:16].view("<u4")[3])


@pytest.mark.parametrize("spoilt", [0, 1e-3, 1e6])
def test_one_sample_that_does_not_fit_rules_the_basis_out(spoilt: float) -> None:
    values, cycles = predicted(200, CORNER)
    values[-1, -1] = spoilt and values[-1, -1] + spoilt
    assert not has_basis(values, cycles)


@pytest.mark.parametrize("spoilt", [np.nan, np.inf, 3.4e38])
def test_a_sample_that_is_or_could_become_infinite_leaves_the_chunk_plain(spoilt: float) -> None:
    values, cycles = predicted(200, CORNER)
    values[-1, -1] = spoilt
    assert packing.pack(values, cycles, 1e-6) is None


@pytest.mark.parametrize("scale", [1e-30, 1e25])
def test_values_whose_squares_leave_single_precision_are_judged_like_others(scale: float) -> None:
    values, cycles = predicted(200, CORNER)
    values *= np.float32(scale)
    assert has_basis(values, cycles)
    values[5, 5] *= np.float32(1.001)
    assert not has_basis(values, cycles)


def test_values_whose_coefficients_would_lose_digits_are_only_rounded() -> None:
    values, cycles = predicted(200, CORNER)
    assert not has_basis(values * np.float32(1e-41), cycles)


@pytest.mark.parametrize("width", range(49))
def test_numbers_of_every_width_come_back_exactly(width: int) -> None:
    rng, largest = np.random.default_rng(width), 2.0 ** (width - 1) * bool(width)
    values = np.r_[-largest, np.floor(rng.uniform(-0.99, 0.99, 140) * largest)].astype(np.float32)
    widths, words, found = np.empty(3, np.uint8), np.empty(150, np.uint64), np.empty_like(values)
    count = _native.encode_bits(values, 1.0, widths, words)
    assert widths[0] == width and count == widths.sum()
    _native.decode_bits(widths, words[:count], 1.0, found)
    assert (found == values).all()
    assert not count or _native.encode_bits(values, 1.0, widths, words[: count - 1]) == -1
    assert not count or _native.encode_bits(values, 2.0 ** (width - 49), widths, words) == -1
    with pytest.raises(ValueError, match="add up"):
        _native.decode_bits(widths, words[: count + 1], 1.0, found)


@pytest.mark.parametrize("name", _native.instruction_sets())
@pytest.mark.parametrize(("rows", "channels"), [(203, 63), (130, 128), (77, 259), (5, 3001)])
def test_the_stored_bytes_follow_the_format(name: str, rows: int, channels: int) -> None:
    values, cycles = predicted(channels, CORNER, rows)
    _native.use_instruction_set(name)
    try:
        packed = packing.pack(values, cycles, 1e-6)
        assert packed is not None
        unpacked = packing.unpack(packed.data)
    finally:
        _native.use_instruction_set(_native.instruction_sets()[-1])
    *shape, length, terms = packed[:16].view("<u4").tolist()
    basis = packed[24:].view("<f4")[: length * terms].reshape(length, terms).astype(float)
    starts = [min(start, channels - length) for start in range(0, channels, length)]
    count, rest = 2 * len(starts) * terms * rows, packed[24 + 8 * -(-length * terms // 2) :]
    widths = rest[: -(-count // 64)].astype(int)
    bits = np.unpackbits(rest[8 * -(-len(widths) // 8) :], bitorder="little")
    blocks = zip(np.split(bits, 64 * widths.cumsum()[:-1]), widths, strict=True)
    codes = np.concatenate([own.reshape(64, n) @ 2 ** np.arange(n) for own, n in blocks])[:count]
    numbers = np.where(codes % 2, -(codes + 1), codes) / 2 * packed[16:24].view("<f8")
    coefficients = numbers.view(complex).reshape(-1, terms, rows)
    by_hand = np.empty(shape, complex)
    for start, own in zip(starts, coefficients, strict=True):
        by_hand[:, start : start + length] = (basis @ own).T
    assert reference.error(by_hand, values) <= 4e-7
    assert reference.error(unpacked, by_hand) <= 1e-7


@pytest.mark.parametrize("channel", [0, 30, 31, 32, 62])
@pytest.mark.parametrize("row", [0, 15, 202])
def test_every_part_of_a_chunk_is_compared(row: int, channel: int) -> None:
    values, cycles = predicted(63, CORNER, 203)
    assert has_basis(values, cycles)
    values[row, channel] += 1e-2j
    assert not has_basis(values, cycles)


def test_a_wrong_bandwidth_rules_the_basis_out_and_a_finer_accuracy_all_packing() -> None:
    values, cycles = predicted(200, CORNER)
    assert not has_basis(values, cycles / 2)
    assert packing.pack(values, cycles, 1e-8) is None


@pytest.mark.parametrize(("rows", "channels"), [(600, 1), (600, 4), (1, 200)])
def test_a_chunk_with_nothing_to_gain_from_a_basis_is_only_rounded(
    rows: int, channels: int
) -> None:
    assert not has_basis(*predicted(channels, CORNER, rows))


@pytest.mark.parametrize("rows", [0, 1])
def test_a_chunk_that_is_smaller_than_a_header_is_left_plain(rows: int) -> None:
    assert packing.pack(np.ones((rows, 2), np.complex64), 0.1, 1e-6) is None


def test_an_empty_model_unpacks_to_zeros() -> None:
    packed = packing.pack(np.zeros((600, 200), np.complex64), 0.1, 1e-6)
    assert packed is not None and not packing.unpack(packed.data).any()
