"""Building the index leaves the catalog's reserve alone, and goes on once there is room."""

import asyncio

import httpx

from skyfacet.catalog.etcd_space import EtcdSpace
from skyfacet.catalog.memory import MemoryCatalog
from skyfacet.coordinator.queue_watch import QueueWatch
from skyfacet.state.index import HEAD, SUMMARIES, Index, head_in
from skyfacet.state.index.keeping import BATCH, first_difference
from skyfacet.state.runs import Runs
from skyfacet.store.memory import MemoryStore
from tests.support.plans import observe, one_pass, plan_of


class SmallCatalog(MemoryCatalog):
    most_summaries = BATCH

    def is_nearly_full(self, share_of_reserve: float) -> bool:
        return len(self.versions(SUMMARIES)) >= self.most_summaries


def test_the_index_is_built_only_while_the_catalog_has_room():
    runs, plan = Runs(catalog := SmallCatalog(), store := MemoryStore()), plan_of()
    observation = observe(catalog, store)
    for number in range(3 * BATCH):
        runs.submit(one_pass(f"run{number}", observation, plan))
    watch = QueueWatch(runs, catalog.commit({}, {"leader": b""}), lambda: 0.0)
    for _ in range(3):
        assert not asyncio.run(watch._build())
    assert len(catalog.versions(SUMMARIES)) == BATCH and not head_in(catalog.get(HEAD)).is_built
    assert len(Index(runs).view().queue()) == 3 * BATCH
    catalog.most_summaries = 10 * BATCH
    assert [asyncio.run(watch._build()) for _ in range(2)] == [False, True]
    assert first_difference(runs) is None


def test_etcd_is_measured_again_as_soon_as_much_has_been_written():
    def answer(request: httpx.Request) -> httpx.Response:
        if request.url.path == "/metrics":
            return httpx.Response(200, text="etcd_server_quota_backend_bytes 1e6\n")
        return httpx.Response(200, json={"dbSizeInUse": next(sizes)})

    sizes, url = iter([800_000, 900_000]), "http://127.0.0.1:1"
    space = EtcdSpace(httpx.Client(transport=httpx.MockTransport(answer)), [url])
    assert not space.is_nearly_full(url, 1)
    space.note_written(100_000)
    assert space.is_nearly_full(url, 1)
