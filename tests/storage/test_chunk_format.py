import struct
from dataclasses import asdict, replace

import numpy as np
import pytest

from skyfacet.errors import BadInputError
from skyfacet.storage.chunk_format import decode_chunk, decode_sampling, head_size, split_chunks
from tests.support.encoded_chunks import encoded, labelled, noise_chunk


@pytest.mark.parametrize("row_weights", [False, True])
def test_a_chunk_comes_back_without_being_copied(row_weights):
    chunk = noise_chunk(1, row_weights=row_weights)
    data = encoded(chunk)
    decoded = decode_chunk(data)
    np.testing.assert_equal(asdict(decoded), asdict(chunk))
    assert np.shares_memory(decoded.visibilities, np.frombuffer(data, np.uint8))


def test_the_head_alone_gives_the_sampling():
    chunk = noise_chunk(2)
    head = encoded(chunk)[: head_size(*chunk.sampling.shape)]
    np.testing.assert_equal(asdict(decode_sampling(head)), asdict(chunk.sampling))
    with pytest.raises(BadInputError):
        decode_sampling(head[:-1])


def test_the_bytes_do_not_depend_on_how_arrays_lie_in_memory():
    chunk = noise_chunk(3)
    odd = replace(chunk, visibilities=np.asfortranarray(chunk.visibilities, ">c16"))
    assert encoded(odd) == encoded(chunk)
    assert decode_chunk(memoryview(b"x" + encoded(chunk))[1:]).sampling.uvw.flags.aligned


@pytest.mark.parametrize("rows", [1, 6, 7])
def test_times_and_antennas_take_six_bytes_a_row_and_none_of_the_head(rows):
    plain = noise_chunk(6, rows)
    chunk = labelled(plain)
    data, dumps = encoded(chunk), len(set(chunk.sampling.times))
    assert len(data) - len(encoded(plain)) == 8 * dumps + 6 * rows + 2 * (rows % 2)
    for part in split_chunks(data * 2, 2):
        np.testing.assert_equal(asdict(decode_chunk(part)), asdict(chunk))
    head = decode_sampling(data[: head_size(rows, 3)])
    np.testing.assert_equal(asdict(head), asdict(replace(plain.sampling, window=4)))


def test_a_chunk_of_the_first_edition_is_read_and_written_as_it_was():
    chunk = noise_chunk(7)
    sampling = chunk.sampling
    arrays = sampling.uvw, sampling.frequencies, sampling.rows, chunk.visibilities, chunk.weights
    old = struct.pack("<8sIIQq", b"SKYCHNK1", 5, 3, 3, 7) + b"".join(
        map(np.ndarray.tobytes, arrays)
    )
    np.testing.assert_equal(asdict(decode_chunk(old)), asdict(chunk))
    assert encoded(chunk) == old


def test_labels_that_cannot_be_stored_or_read_are_refused():
    chunk = labelled(noise_chunk(8, rows=4))
    times, antennas = chunk.sampling.times, chunk.sampling.antennas
    for flaw in [{"times": None}, {"times": times * np.nan}, {"antennas": antennas + 2**16}]:
        with pytest.raises(BadInputError):
            encoded(replace(chunk, sampling=replace(chunk.sampling, **flaw)))
    for data in [encoded(chunk)[:-2] + b"\x09\0", b"SKYCHNK1" + encoded(chunk)[8:]]:
        with pytest.raises(BadInputError, match="times"):
            decode_chunk(data)


@pytest.mark.parametrize("chunk", [noise_chunk(4), labelled(noise_chunk(4))])
def test_every_wrong_length_is_refused(chunk):
    data = encoded(chunk)
    for wrong in [data + b"\0", *(data[:length] for length in range(len(data)))]:
        with pytest.raises(BadInputError):
            decode_chunk(wrong)


@pytest.mark.parametrize(
    ("header", "complaint"),
    [
        ((b"SKYCHNK3", 5, 3, 3, 0), "not a Skyfacet chunk"),
        ((b"SKYCHNK1", 0, 3, 3, 0), "from 1 to"),
        ((b"SKYCHNK1", 2**21 + 1, 2, 1, 0), "from 1 to"),
        ((b"SKYCHNK1", 5, 3, 2, 0), "one weight"),
        ((b"SKYCHNK1", 5, 3, 3, -1), "first channel"),
    ],
)
def test_a_wrong_header_is_refused(header, complaint):
    with pytest.raises(BadInputError, match=complaint):
        decode_chunk(struct.pack("<8sIIQq", *header) + encoded(noise_chunk(5))[32:])
