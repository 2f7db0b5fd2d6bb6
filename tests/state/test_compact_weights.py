"""Flags are stored as bits, and nothing that a sender or a reader sees is changed by it."""

from dataclasses import asdict, replace

import numpy as np
import pytest

from skyfacet.catalog.memory import MemoryCatalog
from skyfacet.errors import BadInputError, DamagedError, UnavailableError
from skyfacet.state import compact_weights
from skyfacet.state.chunk_format import as_sent, as_stored, split_sections
from skyfacet.state.observations import Observations, accepting
from skyfacet.state.sources import whole_source
from skyfacet.store import checksum
from skyfacet.store.memory import MemoryStore
from tests.state.test_observations import POINTING
from tests.support.encoded_chunks import encoded, noise_chunk


def flagged_chunk(seed: int, rows: int = 40, channels: int = 67):
    rng, chunk = np.random.default_rng(seed), noise_chunk(seed, rows=rows, channels=channels)
    weights = rng.random((rows, 1), np.float32) * (rng.random((rows, channels)) > 0.1)
    weights[1::8] = rng.random(channels)
    weights[2::16, 0], weights[3::16], weights[4::16, 1:] = -0.0, 0, 1e-42
    sampling = replace(chunk.sampling, weighted_rows=weights.max(axis=1) > 0)
    return replace(chunk, sampling=sampling, weights=weights)


class Ingest:
    def __init__(self) -> None:
        self.store, self.chunks = MemoryStore(), [flagged_chunk(0), noise_chunk(1)]
        self.observations = Observations(MemoryCatalog(), self.store)
        self.id = self.observations.open("obs", "ann", POINTING, "source").id

    def send(self, *indices: int) -> None:
        data = b"".join(encoded(self.chunks[index]) for index in indices)
        self.observations.accept_several("obs", indices, data, self.id)

    def keys(self, part: str) -> list[str]:
        return [key for key in self.store.objects if part in key]

    def seal(self):
        return whole_source(self.store, self.observations.seal("obs", len(self.chunks)))

    def assert_reads_back(self) -> None:
        source = self.seal()
        for index, chunk in enumerate(self.chunks):
            np.testing.assert_equal(asdict(source.chunk(index)), asdict(chunk))
            assert b"".join(source.encoded(index)) == encoded(chunk)
            assert self.observations.chunk_checksum("obs", index) == checksum(encoded(chunk))
        assert not list(self.observations.find_damage("obs", read_all=True))


@pytest.mark.parametrize("rows", [1, 7, 40, 1100])
@pytest.mark.parametrize("channels", [1, 2, 8, 67])
def test_every_byte_comes_back(rows, channels):
    sent = encoded(flagged_chunk(rows, rows, channels))
    stored = b"".join(as_stored(split_sections(sent)))
    assert b"".join(as_sent(split_sections(stored))) == sent
    assert len(stored) < len(sent) or rows < 40 or channels < 67


def test_padding_that_is_not_zero_comes_back():
    coordinates, weights, visibilities = split_sections(encoded(flagged_chunk(0)))
    sent = coordinates, bytes(weights[:-1]) + b"x", visibilities
    assert as_sent(as_stored(sent)) == sent


def test_the_form_is_fixed():
    weights = np.array([[2] * 15 + [0], [0] * 16, [1] * 15 + [3], [4] * 16], np.float32)
    levels, uneven = np.array([2, 0, 3, 4], "<f4").tobytes(), np.array(2, "<u4").tobytes()
    expected = levels + uneven + weights[2].tobytes() + bytes.fromhex("ff7f ffff 0080 ffff")
    assert compact_weights.compact(weights) == (expected, 1)


def test_a_flag_costs_a_bit():
    ingest = Ingest()
    ingest.chunks[0] = chunk = flagged_chunk(0, 100, 1000)
    chunk.weights[:], chunk.weights[5, 5] = 1, 0
    chunk.sampling.weighted_rows[:] = True
    ingest.send(0, 1)
    [key] = ingest.keys("/chunks/")
    assert len(ingest.store.objects[key]) < 8.3 * chunk.weights.size
    ingest.assert_reads_back()
    assert ingest.seal().open(0).max_bytes() >= 12 * chunk.weights.size


@pytest.mark.parametrize("is_earlier", [False, True])
def test_a_repeat_harms_neither_form_and_mends_both(monkeypatch, is_earlier):
    ingest = Ingest()
    with monkeypatch.context() as earlier_version:
        if is_earlier:
            earlier_version.setattr(accepting, "as_stored", lambda sent: sent)
        ingest.send(0, 1)
    before = dict(ingest.store.objects)
    ingest.send(0, 1)
    assert ingest.store.objects == before
    [key], source = ingest.keys("/chunks/"), ingest.seal()
    data = bytearray(before[key])
    data[len(split_sections(encoded(ingest.chunks[0]))[0]) + 5] ^= 1
    ingest.store.put(key, data)
    with pytest.raises(DamagedError):
        source.chunk(0, visibilities=False)
    assert list(ingest.observations.find_damage("obs", read_all=True))
    ingest.send(0)
    ingest.assert_reads_back()


def test_a_lost_table_is_rebuilt_from_compact_chunks():
    ingest = Ingest()
    ingest.send(0, 1)
    ingest.seal()
    for key in ingest.keys("/table/") + ingest.keys("/spare/"):
        ingest.store.delete(key)
    ingest.send(0)
    ingest.assert_reads_back()


def test_weights_that_were_spoilt_on_the_way_are_not_acknowledged(monkeypatch):
    ingest, compact = Ingest(), compact_weights.compact
    monkeypatch.setattr(compact_weights, "compact", lambda weights: compact(2 * weights))
    with pytest.raises(UnavailableError):
        ingest.send(0)
    assert ingest.observations.received("obs") == ingest.keys("") == []


def test_the_stored_form_cannot_be_sent():
    stored = b"".join(as_stored(split_sections(encoded(flagged_chunk(0)))))
    with pytest.raises(BadInputError, match="encode_chunk"):
        Ingest().observations.accept("obs", 0, stored)
