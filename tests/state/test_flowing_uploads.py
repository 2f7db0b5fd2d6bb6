"""An upload that follows another reads nothing first, and is as safe as one that does."""

from collections import Counter
from contextlib import suppress
from dataclasses import replace

import pytest

from skyfacet.catalog.memory import MemoryCatalog
from skyfacet.errors import ConflictError, ForbiddenError, NotFoundError, UnavailableError
from skyfacet.state.changes import MARKS
from skyfacet.state.chunks import table as chunk_table
from skyfacet.state.chunks.views import open_source
from skyfacet.state.cluster.users import CLUSTER, User
from skyfacet.state.observations import Observations
from skyfacet.state.records import encode
from skyfacet.store.memory import MemoryStore
from tests.state.test_observations import POINTING, Watched, assert_holds, at_step
from tests.support.encoded_chunks import encoded, noise_chunk


class CountedCatalog:
    def __init__(self, catalog) -> None:
        self._catalog, self.calls = catalog, Counter[str]()

    def __getattr__(self, name: str):
        self.calls[name] += 1
        return getattr(self._catalog, name)


class Ingest:
    """An observation whose chunk 0 has been sent through `node`, and a second node."""

    def __init__(self, wrap=lambda catalog: catalog) -> None:
        self.catalog, self.store = MemoryCatalog(), MemoryStore()
        self.counted = CountedCatalog(wrap(self.catalog))
        self.node = Observations(self.counted, self.store)
        self.other = Observations(self.catalog, self.store)
        self.opened = self.other.open("obs", "ann", POINTING, "source")
        self.send(0)
        self.counted.calls.clear()

    def send(self, *indices: int, through=None, shift=0, by=CLUSTER) -> None:
        data = b"".join(encoded(noise_chunk(index + shift)) for index in indices)
        (through or self.node).accept_several("obs", indices, data, self.opened.id, by)

    def assert_is_exactly(self, count: int) -> None:
        """Check the chunks, that each is stored once, and that the meters counted as the seal."""
        metered = self.other.stored_bytes(self.opened)
        sealed = self.other.seal("obs", count)
        assert metered == sealed.chunk_bytes == self.other.stored_bytes(self.opened)
        assert_holds(open_source(self.store, sealed), count)
        stored = sum(len(data) for key, data in self.store.objects.items() if "/chunks/" in key)
        assert stored == sum(len(encoded(noise_chunk(index))) for index in range(count))
        assert list(self.catalog.scan("")) == [f"{MARKS}observations/obs", "observations/obs"]


def test_an_upload_is_one_commit_and_a_quota_reads_no_rows():
    ingest = Ingest()
    for first in (1, 4, 7):
        ingest.send(first, first + 1, first + 2)
    assert ingest.counted.calls == {"commit": 3}
    scanned = []
    ingest.counted.scan = lambda prefix: scanned.append(prefix) or ingest.catalog.scan(prefix)
    ingest.node.stored_bytes(ingest.opened)
    assert [len(ingest.catalog.scan(prefix)) for prefix in scanned] == [1]
    ingest.assert_is_exactly(10)


@pytest.mark.parametrize("again", [(1, 2), (2, 1), (2,), (2, 3), (0, 1, 2, 3)])
def test_a_repeat_in_any_grouping_is_stored_and_counted_once(again):
    ingest = Ingest()
    ingest.send(1, 2, through=ingest.other)
    ingest.send(*again)
    ingest.assert_is_exactly(max(2, *again) + 1)


def test_other_data_are_refused_and_not_kept():
    ingest = Ingest()
    with pytest.raises(ConflictError, match="other data"):
        ingest.send(0, shift=5)
    ingest.assert_is_exactly(1)


def test_another_user_is_refused():
    ingest = Ingest()
    with pytest.raises(ForbiddenError):
        ingest.send(1, by=User("bob"))
    ingest.assert_is_exactly(1)


@pytest.mark.parametrize("event", ["sealed", "abandoned", "taken"])
def test_an_observation_that_another_node_has_closed_gains_nothing(event):
    ingest = Ingest()
    ingest.other.seal("obs", 1) if event == "sealed" else ingest.other.abandon("obs")
    if event == "taken":
        ingest.other.open("obs", "bob", POINTING, "source")
    before = ingest.catalog.scan(""), dict(ingest.store.objects)
    with pytest.raises((ConflictError, ForbiddenError, NotFoundError)):
        ingest.send(1, 2, by=User("ann"))
    assert (ingest.catalog.scan(""), ingest.store.objects) == before


@pytest.mark.parametrize("step", [2, 3], ids=["request", "reply"])
def test_a_commit_that_is_lost_is_made_good_without_the_sender(step):
    def fail() -> None:
        raise UnavailableError("lost")

    ingest = Ingest(lambda catalog: Watched(catalog, "commit", at_step(step, fail)))
    ingest.send(1, 2)
    ingest.send(3)
    ingest.assert_is_exactly(4)


def test_a_commit_that_arrives_late_counts_once():
    ingest, late = Ingest(), []

    def hold_back(*change) -> None:
        late.append(change)
        raise UnavailableError("slow")

    ingest.counted.commit = hold_back
    with suppress(UnavailableError):
        ingest.send(1, 2)
    del ingest.counted.commit
    ingest.send(3)
    assert [ingest.catalog.commit(*change) is None for change in late] == [False, True]
    ingest.assert_is_exactly(4)


def test_a_repeat_for_which_there_is_no_room_stores_nothing(monkeypatch):
    ingest = Ingest()
    assert ingest.node.has_accepted("obs", [0])
    monkeypatch.delattr(MemoryStore, "put")
    ingest.send(0)


def test_a_page_whose_last_upload_did_not_look_is_stored_by_the_next_page(monkeypatch):
    monkeypatch.setattr(chunk_table, "PAGE_ROWS", 64)
    ingest = Ingest()
    for indices in (range(2, 33), range(33, 64), [1]):
        ingest.send(*indices)
    assert not ingest.other.stored_pages(ingest.opened)
    ingest.counted.calls.clear()
    ingest.send(64, 65, 66, 67)
    assert len(ingest.other.stored_pages(ingest.opened)) == 1
    assert ingest.counted.calls["commit"] == 2
    assert not ingest.catalog.scan(f"chunks/{ingest.opened.id}/{0:09d}/")
    ingest.assert_is_exactly(68)


def test_an_ingest_that_began_before_there_were_meters_is_counted_from_its_rows():
    ingest = Ingest()
    ingest.opened = replace(ingest.opened, is_metered=False)
    meters = ingest.catalog.scan(f"chunks/{ingest.opened.id}/bytes/")
    ingest.catalog.commit({}, {"observations/obs": encode(ingest.opened)}, meters)
    ingest.send(1, through=ingest.other)
    ingest.assert_is_exactly(2)
