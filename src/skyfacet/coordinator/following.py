"""Waiting for the ingest that a run follows. Meanwhile the run holds no worker and no memory."""

import asyncio
import time
from collections.abc import Callable

from skyfacet.coordinator.granting import grant_scratch
from skyfacet.coordinator.passes.base import retry_until_available, say_waiting
from skyfacet.errors import ConflictError, NotFoundError
from skyfacet.state.observations import Observations
from skyfacet.state.records import Observation
from skyfacet.state.runs import Runs, abandonment
from skyfacet.state.runs.commits import FencedRun, RunEndedError
from skyfacet.state.space.room import Room

GROWTH = 1 / 16
"""A batch is due once the data, or the run's age, have grown by this share. So an ingest of any
length has a few hundred at most, and little is left at the seal. See journal/following.md."""

SHORTEST_POLL, LONGEST_POLL = 0.1, 2.0  # seconds
DELAY = 0.03
"""Between those limits, the most by which polling lengthens a wait, as a share of it."""


async def await_ingest(runs: Runs, room: Room, fenced: FencedRun, now: Callable[[], float]) -> None:
    """Return once the run's next batch is due, or its observations are sealed.

    Raises:
        RunEndedError: The ingest was abandoned, so the run has failed.
        StepEndedError: The run has been told to drop its batches.
    """
    observations, began = Observations(runs.catalog, runs.store), now()
    awaited = fenced.run.agenda.awaited_bytes
    patient_until = began + GROWTH * (time.time() - fenced.run.submitted)
    provided_for = -1.0  # bytes of chunks

    def keep_room_for_scratch() -> None:
        nonlocal provided_for
        if fenced.run.foreseen_scratch:
            ingested = sum(map(observations.accepted_bytes, fenced.run.observation.originals))
            if ingested > provided_for:
                grant_scratch(runs, room, fenced, ingested * (1 + GROWTH))
                provided_for = ingested * (1 + GROWTH)

    def is_due(followed: Observation) -> bool:
        found = observations.get(followed.name, followed.id)
        if found.state == "sealed":
            return True
        fenced.require_batches_kept()
        keep_room_for_scratch()
        growth = GROWTH if now() < patient_until else 0.0
        return bool(awaited and observations.accepted_bytes(found) >= awaited * (1 + growth))

    for each in fenced.run.observation.originals:
        try:
            if await retry_until_available(is_due, each):
                continue
            wanted = f"more of {each.name}, or its seal" if awaited else f"the seal of {each.name}"
            await say_waiting(fenced, "ingest", wanted)
            while not await retry_until_available(is_due, each):
                await asyncio.sleep(min(max(DELAY * (now() - began), SHORTEST_POLL), LONGEST_POLL))
        except (NotFoundError, ConflictError):
            await retry_until_available(fenced.fail, abandonment(each))
            raise RunEndedError from None
