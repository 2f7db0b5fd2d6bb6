from dataclasses import asdict, replace
from functools import partial

import numpy as np
import pytest

from skyfacet.client.ingest import Batch, Source, ingest
from skyfacet.errors import BadInputError, ConflictError
from skyfacet.formats import sorting, survey
from skyfacet.formats.ms import MeasurementSet
from tests.support.measurement_sets import all_chunks, build, edit
from tests.support.service import NEW, SIMULATION, SMALL

COUNT = SIMULATION.chunk_count


def send(service, make_chunk):
    def read(index):
        return [(index, make_chunk(index))]

    batches = [Batch(range(index, index + 1), partial(read, index)) for index in range(COUNT)]
    source = Source(COUNT, range(COUNT), lambda _: [batches])
    return ingest(service.client, {"obs": NEW}, source, 1, None)[0]


def test_an_interrupted_ingest_is_kept_and_resumed(service):
    def interrupt(index):
        if index == 2:
            raise KeyboardInterrupt
        return SIMULATION.chunk(index)

    with pytest.raises(KeyboardInterrupt):
        send(service, interrupt)
    assert service.client.received("obs") == [0, 1]
    read = []
    sealed = send(service, lambda index: read.append(index) or SIMULATION.chunk(index))
    assert read == list(range(2, COUNT))
    assert (sealed.state, sealed.accepted.visibilities) == ("sealed", SIMULATION.visibilities)


@pytest.mark.parametrize("processes", [1, 2])
def test_a_resumed_ingest_notices_an_edit_that_the_fingerprint_misses(
    service, tmp_path, monkeypatch, processes
):
    def interrupt(*_):
        raise KeyboardInterrupt

    def negate_one_row():
        with edit(path) as main:
            main.putcell("DATA", 20, -main.getcell("DATA", 20))

    monkeypatch.setattr(survey, "PROBE_SAMPLES", 1)
    monkeypatch.setattr(sorting, "BLOCK_SAMPLES", 240)
    monkeypatch.setattr(sorting, "_FEWEST_ROWS", 1)
    path = build(tmp_path / "a.ms", blemished=False)
    with pytest.raises(KeyboardInterrupt):
        service.client.ingest(path, "obs", progress=interrupt)
    negate_one_row()
    with pytest.raises(ConflictError, match="have changed"):
        service.client.ingest(path, "obs", processes=processes)
    assert service.client.observation("obs").state == "open"
    negate_one_row()
    assert service.client.ingest(path, "obs", processes=processes).state == "sealed"
    for index, chunk in enumerate(all_chunks(MeasurementSet(path))):
        assert np.array_equal(service.client.chunk("obs", index).visibilities, chunk.visibilities)


@pytest.mark.parametrize("processes", [1, 2])
def test_each_stokes_parameter_becomes_an_observation(service, tmp_path, processes):
    def interrupt(done, total):
        if done > total // 2:
            raise KeyboardInterrupt

    client, source = service.client, MeasurementSet(build(tmp_path / "a.ms"), stokes="IQV")
    with pytest.raises(KeyboardInterrupt):
        client.ingest(source, "obs", progress=interrupt)
    client.seal(client.observation("obs"), source.chunk_count)
    client.ingest(source, "obs", processes=processes)
    for name, stokes in {"obs": "I", "obs.Q": "Q", "obs.V": "V"}.items():
        assert client.observation(name).pointing.stokes == stokes
        assert client.contents(name) == source.contents
        for index, chunk in enumerate(all_chunks(source, stokes)):
            np.testing.assert_equal(asdict(client.chunk(name, index)), asdict(chunk))
    with pytest.raises(BadInputError, match="only Stokes I"):
        client.require_stokes_i("obs.Q")

    service.simulate("other.V")
    before = service.contents()
    with pytest.raises(ConflictError, match=r"other\.V"):
        client.ingest(source, "other")
    assert service.contents() == before


@pytest.mark.parametrize("flaw", ["a bad chunk", "everything flagged"])
def test_bad_input_leaves_nothing(service, flaw):
    def spoil(index):
        chunk = SIMULATION.chunk(index)
        if flaw == "everything flagged":
            return replace(chunk, weights=chunk.weights * 0)
        return replace(chunk, weights=-chunk.weights) if index == 2 else chunk

    before = service.contents()
    with pytest.raises(BadInputError):
        send(service, spoil)
    assert service.contents() == before


@pytest.mark.parametrize("streamed", [False, True])
@pytest.mark.parametrize("seed", [1, 2])
def test_a_name_is_used_once_even_for_the_same_data(service, seed, streamed):
    service.simulate(streamed=streamed)
    before = service.contents()
    with pytest.raises(ConflictError, match="new name"):
        service.client.simulate("standin", "obs", seed=seed, options=SMALL, streamed=streamed)
    assert service.contents() == before


def test_the_last_shard_seals(service):
    assert [service.simulate(shard=(i, 3)).state for i in (2, 0, 1)] == ["open", "open", "sealed"]
    assert service.client.observation("obs").accepted == service.simulate("whole").accepted


def test_several_processes_send_what_one_would(service):
    options = SMALL | {"channels": 9000}
    for name, processes in (("one", 1), ("two", 2)):
        observation = service.client.simulate("standin", name, options=options, processes=processes)
    assert observation.accepted.chunks > 32
    for index in range(observation.accepted.chunks):
        one, two = (service.client.chunk(name, index).visibilities for name in ("one", "two"))
        assert np.array_equal(one, two)
