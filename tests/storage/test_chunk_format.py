import struct
from dataclasses import asdict, replace

import numpy as np
import pytest

from skyfacet.errors import BadInputError
from skyfacet.storage.chunk_format import decode_chunk, decode_sampling, head_size
from tests.support.encoded_chunks import encoded, noise_chunk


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


def test_every_wrong_length_is_refused():
    data = encoded(noise_chunk(4))
    for wrong in [data + b"\0", *(data[:length] for length in range(len(data)))]:
        with pytest.raises(BadInputError):
            decode_chunk(wrong)


@pytest.mark.parametrize(
    ("header", "complaint"),
    [
        ((b"SKYCHNK2", 5, 3, 3, 0), "not a Skyfacet chunk"),
        ((b"SKYCHNK1", 0, 3, 3, 0), "from 1 to"),
        ((b"SKYCHNK1", 2**21 + 1, 2, 1, 0), "from 1 to"),
        ((b"SKYCHNK1", 5, 3, 2, 0), "one weight"),
        ((b"SKYCHNK1", 5, 3, 3, -1), "first channel"),
    ],
)
def test_a_wrong_header_is_refused(header, complaint):
    with pytest.raises(BadInputError, match=complaint):
        decode_chunk(struct.pack("<8sIIQq", *header) + encoded(noise_chunk(5))[32:])
