"""Having a worker make the plans that a run lacks, and committing them.

Planning may take minutes and gigabytes, which the coordinator's own process cannot spare. The
run's record says what it lacks, so the next coordinator asks again if this one is lost.
"""

import asyncio
import logging
from collections.abc import Callable

from skyfacet.coordinator.passes.base import (
    PATIENCE,
    PassContext,
    retry_until_available,
    say_waiting,
)
from skyfacet.coordinator.run_queue import RETRY_SECONDS
from skyfacet.scheduler.messages import describe_error
from skyfacet.state.records import Run
from skyfacet.state.runs import Refusal, Submission
from skyfacet.state.runs.commits import FencedRun
from skyfacet.store import Ref
from skyfacet.system.killable import ChildCrashedError, ChildDiedError
from skyfacet.workers.errands import PLAN_SECONDS, MakePlans
from skyfacet.workflows import complete_step

log = logging.getLogger(__name__)

POLL_SECONDS = 0.25
NODES_TRIED = 3  # before a rest, if planning raises an error on each
REST_FOR_EACH_SECOND = 2  # of a try that came to nothing
SAME_ERRORS = 3  # tries in a row, each on those nodes, after which an error is the run's own

_OF_A_NODE = OSError, MemoryError, ImportError, RuntimeError, ChildDiedError


def _refusal_of(run: Run) -> str:
    if run.lacks_objects:
        return "The service was restored from a backup, and the run cannot begin again. "
    is_outdated = run.must_begin_again and not run.drops_batches
    return "Skyfacet was upgraded, and this version refuses the run. " * is_outdated


class RunPlanner:
    """The part of the coordinator that sees to runs which cannot go on without a plan."""

    def __init__(self, context: PassContext, may_go_on: Callable[[str], bool]) -> None:
        """`may_go_on` says whether a run is not paused, and the cluster has gridders."""
        self._errands, self._now, self.may_go_on = context.errands, context.clock.now, may_go_on
        self._errors: dict[str, tuple[str, int]] = {}  # by run: the latest, and how often it came

    async def advance(self, fenced: FencedRun) -> None:
        """Take a run that `lacks_plan` one commit further, or else rest before its next try."""
        run = fenced.run
        if run.held and not (run.held.order or run.must_begin_again):
            return await self._end_held_step(fenced)
        cause = "the service was restored" if run.lacks_objects else "Skyfacet was upgraded"
        cause = "its ingest needs the room of its batches" if run.drops_batches else cause
        wanted = f"its new plan, since {cause}" if run.must_begin_again else "its plan"
        wanted = "a plan with a finer kernel" if run.held else wanted
        await say_waiting(fenced, "plan", wanted)
        await self._await_turn(fenced)
        began = self._now()
        try:
            made = await self._errands.run(MakePlans(run), PLAN_SECONDS + PATIENCE, NODES_TRIED)
        except Exception as error:  # which may be those nodes' alone
            log.warning("Run %s was not planned: %r", run.id, error, extra={"run": run.id})
            made = self._refusal_for(run.id, error)
        else:
            self._errors.pop(run.id, None)
        rest = max(RETRY_SECONDS, REST_FOR_EACH_SECOND * (self._now() - began))
        await self._await_turn(fenced)
        match made:
            case Submission() if run.awaits_ingest and made.run.has_batches:
                await retry_until_available(fenced.take_batch, made)
            case Submission():
                await retry_until_available(fenced.begin_again, made)
            case Ref():
                await retry_until_available(fenced.name_spare, made)
            case Refusal(sentence, may_pass=True):
                await say_waiting(fenced, "plan", f"{wanted}. {sentence}".removesuffix("."))
                await asyncio.sleep(rest)
            case Refusal(sentence):
                await retry_until_available(fenced.fail, _refusal_of(run) + sentence)
        return None

    def _refusal_for(self, id: str, error: Exception) -> Refusal:
        """Let a run outlast sick nodes and outside kills, but not a recurring error or crash."""
        sentence, (before, count) = describe_error(error), self._errors.pop(id, ("", 0))
        count = 1 + count * (sentence == before)
        is_own = isinstance(error, ChildCrashedError) or not isinstance(error, _OF_A_NODE)
        if count >= SAME_ERRORS and is_own:
            return Refusal(f"The run cannot be planned. {sentence}", may_pass=False)
        self._errors[id] = sentence, count
        return Refusal(sentence, may_pass=True)

    async def _end_held_step(self, fenced: FencedRun) -> None:
        if not await retry_until_available(fenced.start):
            await say_waiting(fenced, "turn", "its turn")
            await asyncio.sleep(POLL_SECONDS)
            await self._await_turn(fenced)
        elif held := fenced.run.held:
            spent = await retry_until_available(
                complete_step, fenced, held.manifest, held.statistics
            )
            await retry_until_available(fenced.delete, spent)

    async def _await_turn(self, fenced: FencedRun) -> None:
        """Even a paused run drops its batches, since its ingest is waiting for their room."""
        while not (self.may_go_on(fenced.run.id) or fenced.run.drops_batches):
            await asyncio.sleep(POLL_SECONDS)
            await retry_until_available(fenced.require_batches_kept)
