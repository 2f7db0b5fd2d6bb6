"""Looks in the store as soon as the API has claimed that something is durable.

It records what it finds and judges nothing. While the store is out of reach it records nothing.
"""

import time
from collections import defaultdict
from contextlib import suppress
from functools import lru_cache

import numpy as np

from skyfacet.api.schemas import ObservationInfo, RunStatus
from skyfacet.catalog import Catalog
from skyfacet.errors import DamagedError, NotFoundError, UnavailableError
from skyfacet.planning import Plan
from skyfacet.state.artifacts import ChunkIndex
from skyfacet.state.chunks.objects import StoredChunk, locate
from skyfacet.state.predictions.packing import unpack
from skyfacet.state.records import VISIBILITY_BYTES, decode
from skyfacet.state.runs import Runs, folder
from skyfacet.state.runs.checkpoints import read_checkpoint
from skyfacet.store import Ref, Store, checksum, read
from tests.faults.history import History, Objects, Planned, SavedWork

ROUNDING = 1e-9
LOOKS = 5


class Witness:
    def __init__(self, catalog: Catalog, store: Store, history: History) -> None:
        self._runs, self._store, self._history = Runs(catalog, store), store, history
        self._plan = lru_cache(64)(self._read_plan)
        self._ledger_share = lru_cache(4096)(self._read_ledger_share)
        self._values_held = lru_cache(4096)(self._count_values)

    def chunk_accepted(
        self, observation: ObservationInfo, index: int, request: dict[int, bytes]
    ) -> None:
        """`request` is all the chunks that were sent with this one, which share its object."""
        start, checksums = time.monotonic(), []
        stored = StoredChunk.at(observation.id, locate(request)[list(request).index(index)])
        with suppress(UnavailableError):
            with suppress(NotFoundError):
                data = self._store.get(stored.key, len(request[index]), stored.offset)
                checksums.append(checksum(data))
            path = f"/observations/{observation.name}/chunks/{index}"
            self._history.add(Objects(start, time.monotonic(), path, checksums))

    def image_complete(self, run: str) -> None:
        start = time.monotonic()
        with suppress(UnavailableError):
            self._note(start, f"/runs/{run}", self._keys(run, "tiles"))

    def progress_reported(self, run: RunStatus) -> None:
        """Saved work only grows, so what is here now must be at least what was reported before.

        A checkpoint may be replaced while we look, so a shortfall counts only if none was.
        """
        start = time.monotonic()
        name, measure = _EVIDENCE[run.kind]
        with suppress(UnavailableError):
            for _ in range(LOOKS):
                keys = self._keys(run.id, name)
                saved = measure(self, run.id, keys)
                if saved + ROUNDING >= run.progress or keys == self._keys(run.id, name):
                    end = time.monotonic()
                    return self._history.add(SavedWork(start, end, run.id, run.progress, saved))
        return None

    def _checkpointed_share(self, run: str, keys: list[str]) -> float:
        best = np.zeros(self._plan(run).layout.facet_count)
        for key in keys:
            with suppress(NotFoundError, DamagedError):
                facet = _number(key)
                best[facet] = max(best[facet], self._ledger_share(run, key))
        return float(best.mean())

    def _predicted_share(self, run: str, keys: list[str]) -> float:
        """A unit's index is named by its first chunk. What it names must hold all of its values."""
        plan, held = self._plan(run), defaultdict[int, int](int)
        for key in keys:
            with suppress(NotFoundError, DamagedError):
                held[_number(key)] = max(held[_number(key)], self._values_held(key))
        whole = [held[int(plan.unit(unit)[0])] >= size for unit, size in enumerate(plan.sizes)]
        return float(plan.costs[whole].sum() / plan.costs.sum())

    def _count_values(self, key: str) -> int:
        """Read every chunk that this index names, and check its checksum."""
        index, count = decode(ChunkIndex, self._store.get(key)), 0
        objects = [memoryview(read(self._store, ref)) for ref in index.refs]
        for place in index.ranges:
            data = objects[place.object][place.start : place.start + place.size]
            if checksum(data) == place.checksum:
                count += unpack(data).size if place.packed else len(data) // VISIBILITY_BYTES
        return count

    def _read_ledger_share(self, run: str, key: str) -> float:
        data, costs = self._store.get(key), self._plan(run).costs
        ledger, _ = read_checkpoint(self._store, Ref(key, len(data), checksum(data)))
        return float(costs[ledger.units].sum() / costs.sum())

    def _read_plan(self, run: str) -> Plan:
        """A run may store several plans, so only the catalog knows its own."""
        plan, now = self._runs.plan(self._runs.get(run)), time.monotonic()
        self._history.add(Planned(now, now, run, plan.layout.plane_count, plan.slots))
        return plan

    def _keys(self, run: str, name: str) -> list[str]:
        return sorted(self._store.keys(f"{folder(run)}{name}/"))

    def _note(self, start: float, path: str, keys: list[str]) -> None:
        checksums = []
        for key in keys:
            with suppress(NotFoundError):
                checksums.append(checksum(self._store.get(key)))
        self._history.add(Objects(start, time.monotonic(), path, checksums))


_EVIDENCE = {
    "invert": ("checkpoints", Witness._checkpointed_share),
    "predict": ("indices", Witness._predicted_share),
}


def _number(key: str) -> int:
    """The facet that an object belongs to, or the first chunk of its unit."""
    return int(key.rpartition("/")[2].partition("-")[0])
