"""Following the queue by the marks of what has changed, and keeping the index up to date."""

import asyncio
from collections import Counter
from collections.abc import Callable, Collection, Mapping
from typing import get_args

from skyfacet.coordinator.passes.base import retry_until_available
from skyfacet.scheduler.placement import is_small
from skyfacet.state.changes import changed_records
from skyfacet.state.index.keeping import BATCH, IndexKeeper
from skyfacet.state.records import Priority, QueueEntry
from skyfacet.state.runs import Runs

SHORT_QUEUE = 64
"""The coordinator attends to every run in a queue of up to this length."""

NEXT_RUNS = 2
"""In a longer one, each owner has so many large and so many small runs ready to be admitted."""

WHOLE_READ_SECONDS = 60.0
"""The whole queue is read this often all the same, so that no run waits for a mark that is lost."""

INDEX_SECONDS = 0.5
"""A record is indexed once it has not changed for this long."""

_PRIORITIES = {name: -rank for rank, name in enumerate(get_args(Priority))}


class QueueWatch:
    """The coordinator's copy of the queue."""

    def __init__(self, runs: Runs, fence: int, now: Callable[[], float]) -> None:
        self.tickets: dict[str, QueueEntry] = {}
        """Those of all the unfinished runs, by id."""
        self._runs, self._now = runs, now
        self._keeper = IndexKeeper(runs, {"leader": fence})
        self._marks: dict[str, int] = {}  # whose changes `tickets` has
        self._read_whole: float | None = None

    async def refresh(self) -> bool:
        """Read what has changed, and return whether any ticket has."""
        before, now = self.tickets, self._now()
        is_due = self._read_whole is None or now > self._read_whole + WHOLE_READ_SECONDS
        self._marks, self.tickets = await retry_until_available(self._read, is_due)
        self._read_whole = now if is_due else self._read_whole
        return self.tickets is not before

    def _read(self, whole: bool) -> tuple[dict[str, int], dict[str, QueueEntry]]:
        marks, tickets = changed_records(self._runs.catalog), self.tickets
        if whole:
            return marks, self._runs.tickets()
        news = sorted(key for key, _ in marks.items() - self._marks.items())
        ids = [key.removeprefix("runs/") for key in news if key.startswith("runs/")]
        found = self._runs.tickets_of(ids)
        if any(found.get(id) != tickets.get(id) for id in ids):
            tickets = tickets | dict(sorted(found.items(), key=lambda each: each[1].accepted))
            for id in set(ids) - found.keys():
                tickets.pop(id, None)
        return marks, tickets

    async def keep_index(self) -> None:
        """Build the index if there is none, and then take in each change that has been seen."""
        seen, is_built = dict[str, int](), False
        while True:
            await asyncio.sleep(INDEX_SECONDS)
            is_built = is_built or await self._build()
            earlier, seen = seen, self._marks
            if quiet := sorted(seen.items() & earlier.items()):
                is_built &= await self._take_in(dict(quiet))

    async def _build(self) -> bool:
        records = await retry_until_available(self._keeper.records_to_build_from)
        if records is None:
            return True
        is_done = True
        for first in range(0, max(len(records), 1), BATCH):
            if not await retry_until_available(self._keeper.has_room_to_build):
                return False
            is_done &= await self._take_in(dict.fromkeys(records[first : first + BATCH]))
        if is_done:
            await retry_until_available(self._keeper.end_building)
        return False

    async def _take_in(self, marks: Mapping[str, int | None]) -> bool:
        items, is_done = list(marks.items()), True
        for first in range(0, len(items), BATCH):
            batch = dict(items[first : first + BATCH])
            is_done &= await retry_until_available(self._keeper.take_in, batch)
        return is_done


def runs_to_attend(
    tickets: Mapping[str, QueueEntry], in_hand: Collection[str], gridders: int
) -> dict[str, QueueEntry]:
    """Choose the runs for which the coordinator keeps a task, so that a long queue costs no more.

    The others only wait behind their owner's earlier runs, or are paused and have never started.

    Args:
        tickets: The whole queue, by id.
        in_hand: Runs that keep their tasks, and hold up no other: those that have been admitted,
            and those that wait for something other than a place.
        gridders: How many the cluster has.
    """
    if len(tickets) <= SHORT_QUEUE:
        return dict(tickets)
    chosen = {id for id, each in tickets.items() if id in in_hand or not each.only_waits}
    others = [(id, each) for id, each in tickets.items() if not (each.paused or id in chosen)]
    ready = Counter[tuple[str, bool]]()
    for id, each in sorted(others, key=lambda x: (_PRIORITIES[x[1].priority], x[1].accepted)):
        kind = each.owner, each.effort is not None and is_small(each.effort, gridders)
        if ready[kind] < NEXT_RUNS:
            ready[kind] += 1
            chosen.add(id)
    return {id: each for id, each in tickets.items() if id in chosen}
