from dataclasses import replace

import numpy as np
import pytest

from skyfacet.api.schemas import MAX_CHUNKS_AT_ONCE
from skyfacet.errors import BadInputError, ConflictError, NotFoundError
from skyfacet.state.chunks.format import encode_chunk, split_sections
from tests.support.encoded_chunks import encoded, noise_chunk
from tests.support.service import NEW, SIMULATION

COUNT = SIMULATION.chunk_count


def test_every_step_of_an_ingest_can_be_repeated(service):
    client = service.client
    observation = client.open("obs", NEW)
    assert client.open("obs", NEW) == observation
    for index in [*reversed(range(1, COUNT)), 1]:
        assert service.put_chunk("obs", index).status_code == 204
    assert client.received("obs") == list(range(1, COUNT))
    with pytest.raises(ConflictError, match="chunk 0"):
        client.seal(observation, COUNT)
    service.put_chunk("obs", 0)
    sealed = client.seal(observation, COUNT)
    assert client.seal(observation, COUNT) == sealed
    assert sealed.accepted.visibilities == SIMULATION.visibilities
    assert sealed.accepted.exact_weight_sum == str(SIMULATION.tally().weight_sum)
    assert np.array_equal(client.chunk("obs", 1).visibilities, SIMULATION.chunk(1).visibilities)
    with pytest.raises(NotFoundError):
        client.chunk("obs", COUNT)
    with pytest.raises(ConflictError):
        client.abandon("obs")


def test_a_chunk_reads_back_byte_for_byte(service):
    """A sender may mark a flagged row as one that may have weight, which our encoder never does."""
    chunk = noise_chunk(0)
    flagged = b"".join(
        encode_chunk(replace(chunk, weights=chunk.weights * (chunk.sampling.rows > 0)[:, None]))
    )
    body = b"".join([split_sections(encoded(chunk))[0], *split_sections(flagged)[1:]])
    observation = service.client.open("obs", NEW)
    assert service.put_chunk("obs", 0, body).status_code == 204
    service.client.seal(observation, 1)
    assert service.http.get("/observations/obs/chunks/0").content == body != flagged


def test_bad_chunks_change_nothing(service):
    service.client.open("obs", NEW)
    service.put_chunk("obs", 0)
    before = service.contents()
    chunk = SIMULATION.chunk(1)
    whole = b"".join(encode_chunk(chunk))
    spoilt = b"".join(encode_chunk(replace(chunk, visibilities=chunk.visibilities * np.nan)))
    assert service.put_chunk("obs", 1, digest="0" * 32).json()["error"] == "garbled"
    assert service.put_chunk("obs", 1, whole[:-8]).json()["error"] == "bad_input"
    assert service.put_chunk("obs", 1, spoilt).json()["error"] == "bad_input"
    assert service.put_chunk("obs", -1, whole).json()["error"] == "bad_input"
    assert service.put_chunk("obs", 0, whole).json()["error"] == "conflict"
    assert service.put_chunk("other", 1).json()["error"] == "not_found"
    assert service.contents() == before


def test_chunks_may_travel_together_and_overlap_earlier_requests(service):
    client, observation = service.client, service.client.open("obs", NEW)
    chunks = {index: noise_chunk(index, rows=1 + index % 3) for index in range(MAX_CHUNKS_AT_ONCE)}
    before = service.contents()
    spoilt = replace(chunks[1], weights=-chunks[1].weights)
    for bad in (chunks | {1: spoilt}, chunks | {99: chunks[0]}):
        with pytest.raises(BadInputError):
            client.put_chunks(observation, bad)
    assert service.contents() == before
    client.put_chunk(observation, 3, chunks[3])
    client.put_chunks(observation, chunks)
    with pytest.raises(ConflictError, match="other data"):
        client.put_chunks(observation, chunks | {5: chunks[6]})
    client.seal(observation, len(chunks))
    for index, chunk in chunks.items():
        assert np.array_equal(client.chunk("obs", index).visibilities, chunk.visibilities)


def test_a_late_chunk_cannot_stray_into_a_later_use_of_the_name(service):
    first = service.client.open("obs", NEW)
    service.client.abandon("obs")
    service.client.open("obs", NEW)
    with pytest.raises(ConflictError):
        service.client.put_chunk(first, 0, SIMULATION.chunk(0))
    assert service.client.received("obs") == []


@pytest.mark.parametrize("name", ["", "..", "../x", "a b", "a?b", ".hidden", "x" * 200])
def test_a_name_is_not_a_path(service, name):
    with pytest.raises(BadInputError):
        service.client.open(name, NEW)
    assert service.client.observations() == []


def test_abandoning_takes_one_commit_however_large_the_ingest(service, monkeypatch):
    service.simulate(shard=(0, 2))
    deleted = []
    monkeypatch.setattr(service.store, "delete", deleted.append)
    service.client.abandon("obs")
    assert (service.client.observations(), deleted) == ([], [])


def test_a_repeated_abandonment_succeeds_and_spares_a_new_ingest_of_the_name(service, monkeypatch):
    service.simulate(shard=(0, 2))
    request = service.client._request

    def lose_the_first_answer(method, *arguments, **keywords):
        if method == "DELETE":
            request(method, *arguments, **keywords)
            request(method, *arguments, **keywords)
            service.client.open("obs", NEW)
        return request(method, *arguments, **keywords)

    monkeypatch.setattr(service.client, "_request", lose_the_first_answer)
    service.client.abandon("obs")
    assert service.client.observation("obs").state == "open"
