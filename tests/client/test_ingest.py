import sys
from contextlib import ExitStack, suppress
from dataclasses import replace
from functools import partial
from subprocess import PIPE, Popen

import numpy as np
import pytest

from skyfacet.client.ingest import ingest
from skyfacet.client.ingest.sources import Batch, Source
from skyfacet.data import ordering
from skyfacet.errors import BadInputError, ConflictError
from skyfacet.formats import survey
from skyfacet.formats.ms import MeasurementSet
from skyfacet.state.observations import Observations
from tests.support.encoded_chunks import encoded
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
    monkeypatch.setattr(ordering, "MAX_BLOCK_SAMPLES", 240)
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
def test_a_changed_file_adds_no_chunk_that_another_sender_could_seal(
    service, tmp_path, monkeypatch, processes
):
    monkeypatch.setattr(survey, "PROBE_SAMPLES", 1)
    monkeypatch.setattr(ordering, "MAX_BLOCK_SAMPLES", 240)
    client, path = service.client, build(tmp_path / "a.ms", blemished=False)
    before = client.ingest_progress(opened := client.ingest(path, "obs", shard=(1, 2))).received
    with edit(path) as main:
        for row in 20, main.nrows() - 20:  # which the fingerprint misses
            main.putcell("DATA", row, -main.getcell("DATA", row))
    with pytest.raises(ConflictError, match="have changed"):
        client.ingest(path, "obs", processes=processes)
    assert client.ingest_progress(opened).received == before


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
            assert encoded(client.chunk(name, index)) == encoded(chunk)
    with pytest.raises(BadInputError, match="only Stokes I"):
        client.require_stokes_i("obs.Q")

    service.simulate("other.V")
    before = service.contents()
    with pytest.raises(ConflictError, match=r"other\.V"):
        client.ingest(source, "other")
    assert service.contents() == before


@pytest.mark.parametrize("flaw", ["a bad chunk", "a locked file", "everything flagged"])
def test_bad_input_keeps_what_was_acknowledged_and_says_how_to_go_on(service, flaw):
    def spoil(index):
        chunk = SIMULATION.chunk(index)
        if flaw == "everything flagged":
            return replace(chunk, weights=chunk.weights * 0)
        if flaw == "a locked file" and index == 2:
            raise BadInputError("Another program is writing to the file: try again.")
        return replace(chunk, weights=-chunk.weights) if index == 2 else chunk

    with pytest.raises(BadInputError, match="skyfacet abandon obs"):
        send(service, spoil)
    if flaw == "everything flagged":
        assert service.client.received("obs") == list(range(COUNT))
    else:
        assert service.client.received("obs") == [0, 1]
        assert send(service, SIMULATION.chunk).state == "sealed"


def test_bad_input_before_any_acknowledgement_leaves_nothing(service):
    def spoil(index):
        return replace(chunk := SIMULATION.chunk(index), weights=-chunk.weights)

    before = service.contents()
    with pytest.raises(BadInputError):
        send(service, spoil)
    assert service.contents() == before


def test_bad_input_in_one_sender_keeps_what_another_has_just_sent(service):
    def fail_after_another_sender(index):
        service.put_chunk("obs", 3)
        raise BadInputError("The file is bad: mend it.")

    with pytest.raises(BadInputError):
        send(service, fail_after_another_sender)
    assert service.client.received("obs") == [3]


LOCK = """
import sys
from casacore.tables import table
main = table(sys.argv[1], readonly=False, ack=False)
main.lock()
print(flush=True)
sys.stdin.read()
"""


def test_a_program_that_locks_the_set_during_an_ingest_costs_nothing(
    service, tmp_path, monkeypatch
):
    monkeypatch.setattr(ordering, "MAX_BLOCK_SAMPLES", 240)
    path, acknowledged = build(tmp_path / "a.ms", blemished=False), []
    with ExitStack() as other_program:

        def lock_the_set(*_):
            if not acknowledged:
                acknowledged.extend(service.client.received("obs"))
                command = [sys.executable, "-c", LOCK, str(path)]
                locker = other_program.enter_context(Popen(command, stdin=PIPE, stdout=PIPE))
                assert locker.stdout.readline()

        with pytest.raises(BadInputError, match="to resume"):
            service.client.ingest(path, "obs", progress=lock_the_set)
    assert acknowledged and set(acknowledged) <= set(service.client.received("obs"))
    assert service.client.ingest(path, "obs").state == "sealed"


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


@pytest.mark.parametrize("state", ["open", "sealed"])
@pytest.mark.parametrize("fault", ["lost", "spoilt"])
def test_ingesting_again_mends_what_the_store_has_harmed(service, tmp_path, state, fault):
    def interrupt(*_):
        raise KeyboardInterrupt

    def problems() -> list[str]:
        return list(Observations(service.catalog, service.store).find_damage("obs", True))

    path = build(tmp_path / "a.ms")
    with suppress(KeyboardInterrupt):
        service.client.ingest(path, "obs", progress=interrupt if state == "open" else None)
    assert service.client.observation("obs").state == state
    for key in [key for key in service.store.keys("observations/") if "/table/" not in key]:
        service.store.delete(key) if fault == "lost" else service.store.put(key, b"spoilt")
    assert len(problems()) >= 2
    assert service.client.ingest(path, "obs").state == "sealed"
    assert problems() == []
    with pytest.raises(ConflictError, match="already used"):
        service.client.ingest(path, "obs")


@pytest.mark.parametrize("harmed", ["/table/0-", "/table/"])
def test_ingesting_again_mends_a_lost_page_of_the_chunk_table(service, tmp_path, harmed):
    service.client.ingest(path := build(tmp_path / "a.ms"), "obs")
    keys = [key for key in service.store.keys("observations/") if harmed in key]
    before = [bytes(service.store.get(key)) for key in keys]
    for key in keys:
        service.store.delete(key)
    service.client.ingest(path, "obs")
    assert before and [service.store.get(key) for key in keys] == before
