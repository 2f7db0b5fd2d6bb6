"""When a queued run's orphans are freed: only if the store is short of room, and between passes.

A run does so before each of its steps. One that is waiting has it done when another lacks room.
"""

import asyncio
from contextlib import suppress

from skyfacet.coordinator.fleet import WorkerLostError
from skyfacet.coordinator.passes.base import CONTROL_SECONDS, PassContext, retry_until_available
from skyfacet.coordinator.passes.room import ORPHAN_SECONDS
from skyfacet.coordinator.run_queue import RunQueue
from skyfacet.errors import DamagedError, NotFoundError, UnreadableError
from skyfacet.scheduler.messages import Worker
from skyfacet.state.runs import Runs
from skyfacet.state.runs.commits import FencedRun, RunEndedError, StepEndedError
from skyfacet.workers.facet_worker import FacetWorker

SAVE_POLL_SECONDS = 0.25


class OrphanCollector:
    """The part of the coordinator that frees what queued runs have stored in vain."""

    def __init__(self, runs: Runs, context: PassContext, queue: RunQueue) -> None:
        self._runs, self._context, self._queue = runs, context, queue
        self._fleet, self._room = context.fleet, context.room
        self._cleared = set[str]()  # runs that have had no pass since their orphans were freed

    async def free_before_pass(self, fenced: FencedRun) -> bool:
        """Free a run's orphans if less is free than is kept. It must then queue again."""
        run, endings = fenced.run, self._context.endings[fenced.run.id]
        is_owed, endings.is_owed = endings.is_owed, False
        if run.id in self._cleared:  # so that an object which cannot be deleted stops nothing
            self._cleared.remove(run.id)
        elif is_owed or (run.started and await asyncio.to_thread(self._room.is_tight)):
            hosts = self._context.hosts.get(run.id) or self._fleet.facet_workers
            await asyncio.gather(*(self._await_saves(each, run.id) for each in sorted(hosts)))
            if is_owed or await retry_until_available(self._room.is_overdrawn):
                has_freed = await retry_until_available(fenced.free_orphans, with_saves=is_owed)
                self._cleared |= {run.id} if has_freed else set()
        return run.id in self._cleared

    async def _await_saves(self, host: Worker, run: str) -> None:
        """Wait for checkpoints that outlast their pass, and would fill the next one's room."""
        with suppress(WorkerLostError):
            while await self._fleet.command(host, CONTROL_SECONDS, FacetWorker.is_saving, run):
                await asyncio.sleep(SAVE_POLL_SECONDS)

    async def run(self) -> None:
        """Whenever some run lacks room, free the orphans of all that have no pass.

        Those may be paused, or wait for something else, for any length of time.
        """
        watch, tried = self._context.store_watch, dict[str, set[str]]()
        while True:
            await watch.may_lack_room.wait()
            if watch.lacks_grant or self._room.was_tight:  # a refused writer has read the account
                await asyncio.sleep(ORPHAN_SECONDS)
                tried = {id: tried.get(id, set()) for id in self._queue.entries}
                for id, keys in tried.items():
                    if (entry := self._queue.entries.get(id)) and not entry.admitted.done():
                        await retry_until_available(self._free_if_new, id, keys)
            watch.lacks_grant = False
            watch.may_lack_room.clear()

    def _free_if_new(self, id: str, tried: set[str]) -> None:
        """Free a waiting run's orphans, unless they are only those that could not be deleted."""
        with suppress(DamagedError, NotFoundError, UnreadableError, RunEndedError, StepEndedError):
            run = self._runs.get(id)
            is_unsettled = run.must_begin_again or run.is_unchecked or run.held
            if run.started and not (run.finished or is_unsettled):
                fenced = FencedRun(self._runs, run, self._fleet.fence)
                if not tried.issuperset(keys := fenced.unnamed_keys()):
                    fenced.free_orphans(with_saves=False)
                    tried.update(keys)
