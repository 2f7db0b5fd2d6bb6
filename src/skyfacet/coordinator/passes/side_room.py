"""Keeping what gridders store beside their sums within the run's room and its owner's quota.

The data decide how much that is, as with the shares of outliers. So each unit is given a limit,
which the run's grant covers. One that would pass it is done again with more, once that is granted.
"""

import asyncio

from skyfacet.coordinator.passes.base import retry_until_available
from skyfacet.state.runs.commits import FencedRun, StepEndedError
from skyfacet.state.space.extending import extend_grant
from skyfacet.state.space.grants import BLOCK
from skyfacet.state.space.room import Room

_GROWTH = 2  # of the bytes for each visibility, over what a unit is known to need
_LEAST_EXTENSION = 0.25  # of what is reserved, so that few commits are needed


class SideRoom:
    """One pass's account of those bytes. Use it from the coordinator's event loop only."""

    def __init__(
        self, room: Room, fenced: FencedRun, committing: asyncio.Lock, rate: float, count: int
    ) -> None:
        """Take the bytes for each visibility, and their `count`, that the step was planned with."""
        self._room, self._fenced, self._committing = room, fenced, committing
        self._rate, self._planned = rate, rate * count
        self._by_unit: dict[int, float] = {}  # what each has stored, or may yet
        self._taken = fenced.run.step_progress * fenced.run.agenda.side_bytes  # by earlier passes
        self._asking, self._is_refused = asyncio.Lock(), False

    async def reserve(self, unit: int, visibilities: int) -> None:
        """Return once the bytes that an attempt at a unit may store have been granted.

        Raises:
            StepEndedError: There is no room for them, so the run must wait without its workers.
        """
        self.note(unit, self._rate * visibilities)
        async with self._asking:
            reserved = self._planned + self._fenced.run.agenda.side_bytes
            if not self._is_refused and (lacking := self._taken - reserved) > BLOCK:
                await self._ask_for(round(max(lacking, _LEAST_EXTENSION * reserved)))
        if self._is_refused:
            raise StepEndedError

    def limit_for(self, unit: int) -> int:
        return round(self._by_unit[unit]) + BLOCK  # which a disk would take in any case

    def note(self, unit: int, size: float) -> None:
        self._taken += size - self._by_unit.get(unit, 0)
        self._by_unit[unit] = size

    def note_outgrown(self, size: int, visibilities: int) -> None:
        """Raise every later unit's limit, since one has needed at least `size` bytes."""
        self._rate = max(self._rate, _GROWTH * size / max(visibilities, 1))

    async def _ask_for(self, more: int) -> None:
        fenced = self._fenced
        async with self._committing:
            await retry_until_available(fenced.need_side_bytes, more)
            refusal = await retry_until_available(extend_grant, fenced.runs, self._room, fenced)
        self._is_refused = bool(refusal)
