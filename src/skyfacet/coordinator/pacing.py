"""Taking bursts of work a little at a time, so that heartbeats never queue behind them.

An event loop runs all that is ready before it looks at a timer or a new reply. A first round of
units for 16,000 gridders would so hold it for many seconds. The supervisor would then take the
coordinator for hung, and the coordinator would take its own delay for its workers' silence.
"""

import asyncio
from collections import OrderedDict, deque
from collections.abc import Callable, Hashable
from contextvars import ContextVar

CHORES_PER_TURN = 32
"""A chore may only wake a task that does the real work, so their number is limited too."""

SECONDS_PER_TURN = 0.02
_INSTANT = 1e-6

RUN = ContextVar("RUN", default="")
"""The id of the run that the present task works for, if any."""


class Pacer:
    """A queue of short chores, of which only a few are done in each turn of the event loop.

    Chores wait in lanes, which take turns. So a small run's few calls do not wait for a large
    one's thousands.
    """

    def __init__(self) -> None:
        self._lanes = OrderedDict[Hashable, deque[Callable[[], object]]]()
        self._has_chores = asyncio.Event()

    def add(self, lane: Hashable, chore: Callable[[], object]) -> None:
        """Have `chore` called soon, after the others of its lane."""
        self._lanes.setdefault(lane, deque()).append(chore)
        self._has_chores.set()

    async def turn(self, lane: Hashable) -> None:
        """Return when a chore that is added now would be done."""
        has_come = asyncio.Event()
        self.add(lane, has_come.set)
        await has_come.wait()

    async def run(self) -> None:
        """Do the chores, until one raises."""
        now = asyncio.get_running_loop().time
        while await self._has_chores.wait():
            left, until = CHORES_PER_TURN, now() + SECONDS_PER_TURN
            while self._lanes and left and now() < until:
                lane, chores = self._lanes.popitem(last=False)
                chore, left = chores.popleft(), left - 1
                if chores:
                    self._lanes[lane] = chores
                chore()
            if now() >= until:
                await asyncio.sleep(_INSTANT)  # so that overdue timers' tasks run first
            elif self._lanes:
                await asyncio.sleep(0)
            else:
                self._has_chores.clear()
