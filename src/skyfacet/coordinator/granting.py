"""Granting a run more of the store's room, before a step that would outgrow what it has.

An admin's run may have been accepted with less than it might need. A run that is planned late, or
that has to repeat a step more finely, may need more than was known when it was accepted.
"""

import asyncio
from collections.abc import Callable

from skyfacet.coordinator.passes.base import PassContext, retry_until_available, say_waiting
from skyfacet.state.runs import Runs
from skyfacet.state.runs.commits import FencedRun, RunEndedError
from skyfacet.state.space.extending import extend_grant
from skyfacet.state.space.room import Room

POLL_SECONDS = 5.0
PATIENCE = 600.0
"""A run fails once it has lacked room for so long, while no other's work might free any."""


async def await_room(
    runs: Runs, context: PassContext, fenced: FencedRun, may_wait: Callable[[], bool]
) -> None:
    """Return once the run has been granted room for its present step. It holds no memory meanwhile.

    Raises:
        RunEndedError: No room came, so the run has failed.
    """
    began = context.clock.now()
    while refusal := await retry_until_available(extend_grant, runs, context.room, fenced):
        context.store_watch.lacks_grant = True
        context.store_watch.may_lack_room.set()
        await retry_until_available(fenced.require_batches_kept)
        if may_wait():
            began = context.clock.now()
        if context.clock.now() > began + PATIENCE:
            kept = " What the run had finished can still be read." * bool(fenced.run.products)
            await retry_until_available(fenced.fail, refusal + kept)
            raise RunEndedError
        wanted = f"room, without which it will fail. {refusal}".removesuffix(".")
        await say_waiting(fenced, "room", wanted)
        await asyncio.sleep(POLL_SECONDS)


def grant_scratch(runs: Runs, room: Room, fenced: FencedRun, ingested: float) -> None:
    """Give a following cube the room for the scratch of so many bytes, if that is spare."""
    if foreseen := runs.get(fenced.run.id).foreseen_scratch:  # or its ingest has taken that back
        extend_grant(runs, room, fenced, foreseen[0] + round(foreseen[1] * ingested))
