"""The leader's loops sweep after requests that never committed."""

import asyncio

from skyfacet.catalog.memory import MemoryCatalog
from skyfacet.coordinator import housekeeping
from skyfacet.state.runs import Runs
from skyfacet.state.upkeep.intents import intent_key
from skyfacet.store.memory import MemoryStore


def test_idle_intents_are_made_void(monkeypatch):
    monkeypatch.setattr(housekeeping, "IDLE_UPLOAD_SECONDS", 0.01)
    catalog, store = MemoryCatalog(), MemoryStore()
    catalog.commit({}, {intent_key("runs/a/"): b""})
    store.put("runs/a/plan", b"plan")

    async def lead():
        loops = [asyncio.create_task(x()) for x in housekeeping.cleanup_loops(Runs(catalog, store))]
        while store.objects:
            await asyncio.sleep(0.01)
        assert not any(each.done() for each in loops)

    asyncio.run(asyncio.wait_for(lead(), 60))
    assert catalog.get("deleted/runs/a/")
