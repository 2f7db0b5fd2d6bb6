"""Reading old checkpoints again, so that progress does not go on counting one that is damaged.

A pass replaces its checkpoints as it goes. Those of a run that is paused or waits would otherwise
not be read until it resumes.
"""

import asyncio
from contextlib import suppress

from skyfacet.coordinator.passes.base import retry_until_available
from skyfacet.coordinator.store_watch import StoreWatch
from skyfacet.errors import DamagedError, NotFoundError
from skyfacet.state.commits import FencedRun, RunEndedError, StepEndedError
from skyfacet.state.probes import is_damaged
from skyfacet.state.runs import Runs
from skyfacet.store import Ref

ROUND_SECONDS = 60.0
"""The rest between two rounds. A checkpoint is read in each round after the one that first sees
it."""

BYTES_PER_SECOND = 20e6


class CheckpointPatrol:
    """The leader's endless round of the checkpoints of the runs in the queue."""

    def __init__(self, runs: Runs, watch: StoreWatch, node: str, fence: int) -> None:
        self._runs, self._watch, self._node, self._fence = runs, watch, node, fence

    async def run(self) -> None:
        seen = set[Ref]()
        while True:
            await asyncio.sleep(ROUND_SECONDS)
            old, seen = seen, set()
            for id in await retry_until_available(self._runs.waiting):
                with suppress(NotFoundError, DamagedError, RunEndedError, StepEndedError):
                    run = await retry_until_available(self._runs.get, id)
                    for facet, checkpoint in sorted(run.checkpoints.items()):
                        seen.update(checkpoint.copies)
                        for copy in (each for each in checkpoint.copies if each in old):
                            await self._check(id, facet, copy)

    async def _check(self, id: str, facet: int, copy: Ref) -> None:
        """Read one copy, and discard it if a second reading and the other nodes agree."""
        await asyncio.sleep(copy.size / BYTES_PER_SECOND)
        for _ in range(2):
            if not await asyncio.to_thread(is_damaged, self._runs.store, copy):
                return
        run = await retry_until_available(self._runs.get, id)
        is_named = facet in run.checkpoints and copy in run.checkpoints[facet].copies
        if is_named and await self._watch.confirm_damage(copy, self._node, can_wait=True):
            count = (await retry_until_available(self._runs.plan, run)).layout.facet_count
            fenced = FencedRun(self._runs, run, self._fence)
            await retry_until_available(fenced.discard_copy, facet, copy, count)
