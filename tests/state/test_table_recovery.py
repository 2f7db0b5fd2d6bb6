"""Sending chunks again restores the very bytes of a chunk table that the store has harmed."""

import re
from dataclasses import replace

import pytest

from skyfacet.catalog.memory import MemoryCatalog
from skyfacet.errors import ConflictError, DamagedError, NotFoundError
from skyfacet.state.chunks import table as chunk_table
from skyfacet.state.observations import Observations
from skyfacet.state.records import StoredPage, decode, encode
from skyfacet.store.memory import MemoryStore
from tests.faults.data import POINTING
from tests.support.encoded_chunks import encoded, noise_chunk

COUNT, BANDS = 20, 5
CONSECUTIVE = [range(7), range(7, 8), range(8, 19), range(19, 20)]
BY_SUB_BAND = [[0, 1, 5], [6, 10, 11, 15, 16], [2, 3, 4, 7, 8, 9, 12], [13, 14, 17, 18, 19]]


def chunk(index: int) -> bytes:
    made = noise_chunk(index, 3, 4)
    return encoded(replace(made, sampling=replace(made.sampling, first_channel=index % BANDS * 4)))


@pytest.fixture(autouse=True)
def small_pages(monkeypatch):
    monkeypatch.setattr(chunk_table, "PAGE_ROWS", 12)


def ingested(requests, seal: bool = True) -> tuple[MemoryStore, Observations]:
    """Return the store, and the observations as a process that has cached nothing sees them."""
    observations = Observations(catalog := MemoryCatalog(), store := MemoryStore())
    observations.open("obs", "ann", POINTING, "source")
    for indices in requests:
        observations.accept_several("obs", list(indices), b"".join(map(chunk, indices)))
    if seal:
        observations.seal("obs", COUNT)
    return store, Observations(catalog, store)


def send_what_is_asked_for(observations: Observations) -> None:
    for index in range(COUNT):
        try:
            observations.chunk_checksum("obs", index, read_it=True)
        except NotFoundError:
            observations.accept("obs", index, chunk(index))


@pytest.mark.parametrize("requests", [CONSECUTIVE, BY_SUB_BAND])
@pytest.mark.parametrize("place", [0, -1, None], ids=["start", "end", "lost"])
@pytest.mark.parametrize(("seal", "part"), [(False, "0-"), (True, "0-"), (True, "1-"), (True, "")])
@pytest.mark.parametrize("folders", ["table", "spare", "table|spare"])
def test_a_table_is_rebuilt_from_its_chunks(requests, place, seal, part, folders):
    store, observations = ingested(requests, seal)
    before = dict(store.objects)
    for key in [key for key in before if re.search(f"/({folders})/{part}", key)]:
        data = bytearray(store.objects.pop(key))
        if place is not None:
            data[place] ^= 1
            store.put(key, data)
    assert store.objects != before
    send_what_is_asked_for(observations)
    assert store.objects == before


def test_other_data_are_refused_while_the_page_is_lost():
    store, observations = ingested(CONSECUTIVE)
    store.delete(next(key for key in store.objects if "/table/0-" in key))
    with pytest.raises(ConflictError, match="other data"):
        observations.accept("obs", 3, chunk(4))


@pytest.mark.parametrize("requests", [CONSECUTIVE, [[9, 2, 17], [*{*range(COUNT)} - {9, 2, 17}]]])
@pytest.mark.parametrize("seal", [False, True])
@pytest.mark.parametrize("lost", ["/table/0-|/chunks/0/[79]-", "/table/|/chunks/"])
def test_a_page_that_is_lost_with_some_of_its_chunks_is_mended(requests, seal, lost):
    store, observations = ingested(requests, seal)
    for key in [key for key in store.objects if re.search(lost, key)]:
        store.delete(key)
    send_what_is_asked_for(observations)
    assert not list(observations.find_damage("obs", read_all=True))


def test_nothing_is_changed_if_nothing_is_left_to_say_what_the_chunks_were():
    store, observations = ingested(CONSECUTIVE)
    for key in [key for key in store.objects if re.search("/(table|spare)/0-|/chunks/0/7-", key)]:
        store.delete(key)
    before = dict(store.objects)
    with pytest.raises(DamagedError, match="ingest it again"):
        send_what_is_asked_for(observations)
    assert store.objects == before


def test_an_ingest_that_began_without_spares_is_whole_once_it_is_sealed():
    store, observations = ingested(CONSECUTIVE, seal=False)
    catalog = observations.seal.__self__._catalog
    [spare] = [key for key in store.objects if "/spare/" in key]
    store.delete(spare)
    [(key, entry)] = [each for each in catalog.scan("").items() if b"has_spare" in each[1].value]
    catalog.commit({}, {key: encode(replace(decode(StoredPage, entry.value), has_spare=False))})
    observations.seal("obs", COUNT)
    assert not list(observations.find_damage("obs", read_all=True))
