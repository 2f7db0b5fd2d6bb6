import struct
from dataclasses import asdict, replace

import numpy as np
import pytest

from skyfacet.errors import BadInputError
from skyfacet.state.chunks.format import (
    decode_chunk,
    decode_coordinates,
    split_chunks,
    split_sections,
)
from tests.support.encoded_chunks import encoded, labelled, noise_chunk


@pytest.mark.parametrize("row_weights", [False, True])
def test_a_chunk_comes_back_without_being_copied(row_weights):
    chunk = noise_chunk(1, row_weights=row_weights)
    data = encoded(chunk)
    decoded = decode_chunk(data)
    np.testing.assert_equal(asdict(decoded), asdict(chunk))
    assert np.shares_memory(decoded.visibilities, np.frombuffer(data, np.uint8))


def test_the_first_section_alone_gives_the_sampling_and_says_which_rows_have_weight():
    chunk = labelled(noise_chunk(2, rows=11))
    chunk.weights[[1, 9]], chunk.weights[2, 1:] = 0, 0
    section = split_sections(encoded(chunk))[0]
    sampling, weight_columns = decode_coordinates(section)
    weighted = ~np.isin(np.arange(11), [1, 9])
    np.testing.assert_equal(
        asdict(sampling), asdict(replace(chunk.sampling, weighted_rows=weighted))
    )
    assert weight_columns == 3
    with pytest.raises(BadInputError):
        decode_coordinates(section[:-1])


def test_the_bytes_do_not_depend_on_how_arrays_lie_in_memory():
    chunk = noise_chunk(3)
    odd = replace(chunk, visibilities=np.asfortranarray(chunk.visibilities, ">c16"))
    assert encoded(odd) == encoded(chunk)
    assert decode_chunk(memoryview(b"x" + encoded(chunk))[1:]).sampling.uvw.flags.aligned


@pytest.mark.parametrize("rows", [1, 6, 7])
def test_every_section_is_aligned_also_in_chunks_that_lie_end_to_end(rows):
    chunk = labelled(noise_chunk(6, rows))
    for part in split_chunks(encoded(chunk) * 2, 2):
        np.testing.assert_equal(asdict(decode_chunk(part)), asdict(chunk))
        assert all(len(section) % 64 == 0 for section in split_sections(part))


def test_labels_that_cannot_be_stored_are_refused():
    chunk = labelled(noise_chunk(8, rows=4))
    times, antennas = chunk.sampling.times, chunk.sampling.antennas
    for flaw in [{"times": None}, {"times": times * np.nan}, {"antennas": antennas + 2**16}]:
        with pytest.raises(BadInputError):
            encoded(replace(chunk, sampling=replace(chunk.sampling, **flaw)))


@pytest.mark.parametrize("chunk", [noise_chunk(4), labelled(noise_chunk(4))])
def test_every_wrong_length_is_refused(chunk):
    data = encoded(chunk)
    for wrong in [data + b"\0", *(data[:length] for length in range(len(data)))]:
        with pytest.raises(BadInputError):
            decode_chunk(wrong)


@pytest.mark.parametrize(
    ("header", "complaint"),
    [
        ((b"SKYCHNK2", 5, 3, 3, 0), "not a Skyfacet chunk"),
        ((b"SKYCHUNK", 0, 3, 3, 0), "from 1 to"),
        ((b"SKYCHUNK", 2**21 + 1, 2, 1, 0), "from 1 to"),
        ((b"SKYCHUNK", 5, 3, 2, 0), "one weight"),
        ((b"SKYCHUNK", 5, 3, 3, -1), "first channel"),
        ((b"SKYCHUNK", 5, 3, 3 + (2 << 32), 0), "0 or 1"),
        ((b"SKYCHUNK", 0, 0, 3 << 48, 0), "version 3"),
    ],
)
def test_a_wrong_header_is_refused(header, complaint):
    with pytest.raises(BadInputError, match=complaint):
        decode_chunk(struct.pack("<8sIIQq", *header) + encoded(noise_chunk(5))[32:])


def test_a_header_from_before_there_were_versions_is_still_the_one_that_is_written():
    """Senders pack `labelled` as a uint32, and a resumed ingest must repeat the very same bytes."""
    sampling = replace(noise_chunk(5).sampling, first_channel=7, window=2)
    sampling = replace(sampling, times=np.zeros(5), antennas=np.ones((5, 2), int))
    data = encoded(replace(noise_chunk(5), sampling=sampling))
    assert data[:32] == struct.pack("<8sIIIIii", b"SKYCHUNK", 5, 3, 3, 1, 7, 2)
    assert decode_chunk(data).sampling.antennas.all()
