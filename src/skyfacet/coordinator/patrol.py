"""Reading old checkpoints again, so that progress does not go on counting one that is damaged.

A pass replaces its checkpoints as it goes. Those of a run that is paused or waits would otherwise
not be read until it resumes.
"""

import asyncio
from contextlib import suppress

from skyfacet.coordinator.passes.base import PassContext, retry_until_available
from skyfacet.coordinator.store_watch import CALL_SECONDS, SLOWEST_READ
from skyfacet.errors import DamagedError, NotFoundError
from skyfacet.operations import shards_of
from skyfacet.state.runs import Runs
from skyfacet.state.runs.commits import FencedRun, RunEndedError, StepEndedError
from skyfacet.state.upkeep.probes import is_damaged
from skyfacet.store import Ref
from skyfacet.workers.errands import ReadBack

ROUND_SECONDS = 60.0
"""The rest between two rounds. A checkpoint is read in each round after the one that first sees
it."""

BYTES_PER_SECOND = 20e6  # for each facet worker


class CheckpointPatrol:
    """The endless round of the checkpoints of the runs in the queue, which the workers read."""

    def __init__(self, runs: Runs, context: PassContext, node: str) -> None:
        self._runs, self._node, self._fence = runs, node, context.fleet.fence
        self._watch, self._errands = context.store_watch, context.errands
        self._discarding = asyncio.Lock()

    async def run(self) -> None:
        seen = set[Ref]()
        while True:
            await asyncio.sleep(ROUND_SECONDS)
            old, seen = seen, set()
            due = list[tuple[str, int, Ref]]()
            tickets = await retry_until_available(self._runs.tickets)
            for id in (id for id, ticket in tickets.items() if not ticket.only_waits):
                with suppress(NotFoundError, DamagedError):
                    run = await retry_until_available(self._runs.get, id)
                    for facet, checkpoint in sorted(run.checkpoints.items()):
                        seen.update(checkpoint.copies)
                        due += [(id, facet, each) for each in checkpoint.copies if each in old]
            await self._errands.share_out(lambda each: self._check(*each), due)

    async def _check(self, id: str, facet: int, copy: Ref) -> None:
        await asyncio.sleep(copy.size / BYTES_PER_SECOND)
        if await self._errands.run(ReadBack(copy), CALL_SECONDS + copy.size / SLOWEST_READ):
            async with self._discarding:  # so the leader reads one copy at a time
                with suppress(NotFoundError, DamagedError, RunEndedError, StepEndedError):
                    await self._discard_if_damaged(id, facet, copy)

    async def _discard_if_damaged(self, id: str, facet: int, copy: Ref) -> None:
        """Discard a copy that a worker doubts, if the leader and the other nodes agree."""
        if not await asyncio.to_thread(is_damaged, self._runs.store, copy):
            return
        run = await retry_until_available(self._runs.get, id)
        is_named = facet in run.checkpoints and copy in run.checkpoints[facet].copies
        if is_named and await self._watch.confirm_damage(copy, self._node, can_wait=True):
            plan = await retry_until_available(self._runs.plan_header, run)
            shards = await retry_until_available(shards_of, run.step, plan, self._runs.store)
            fenced = FencedRun(self._runs, run, self._fence)
            await retry_until_available(fenced.discard_copy, facet, copy, shards.summing)
