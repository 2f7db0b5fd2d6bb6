"""Keeping a pass within its run's room, although some of its work is done more than once.

No room is kept for that. What a lost try has stored may stay only while the store has room to
spare for it. Otherwise the pass ends, since orphans can be freed only between passes.
"""

import asyncio
from collections.abc import Callable, Hashable, Iterable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

from skyfacet.errors import DamagedError, UnavailableError
from skyfacet.state.runs.commits import FencedRun, StepEndedError
from skyfacet.state.space.room import Room

ORPHAN_SECONDS = 15.0
"""An object that nothing has named for so long is not of a write that is about to be reported."""

POLL_SECONDS = 1.0

MAX_ENDINGS = 5
"""How often in a row a step's passes end before a repeat, with no work saved in between. A new pass
forgets the failures, so with no limit, work that always fails might never fail its run."""


@dataclass
class Endings:
    """The passes of one run that have ended so that its orphans could be freed."""

    progress: float = 0.0  # that the run had saved at the last
    count: int = 0  # at that progress
    is_owed: bool = False  # the orphans have yet to be freed


class PassRoom:
    """One pass's check of its room. Use it from the coordinator's event loop only.

    Args:
        held_bytes: Gives the part of the grant that the pass has filled, but not committed.
        not_held: Gives a function, for a thread, that drops the keys which the pass has a use for.
    """

    def __init__(
        self,
        room: Room,
        fenced: FencedRun,
        endings: Endings,
        held_bytes: Callable[[], float],
        not_held: Callable[[], Callable[[set[str]], set[str]]],
    ) -> None:
        self._room, self._fenced, self._endings = room, fenced, endings
        self._held_bytes, self._not_held = held_bytes, not_held
        self._begun, self._checking = set[Hashable](), asyncio.Lock()
        self.has_repeated = False

    def note_lost(self, works: Iterable[Hashable]) -> None:
        """Note work that an earlier coordinator may have tried, and which was not adopted."""
        self._begun.update(works)

    async def before_try(self, work: Hashable) -> None:
        """Call this before each try at some work that stores objects."""
        if work in self._begun:
            await self.before_repeat()
        self._begun.add(work)

    async def before_repeat(self) -> None:
        self.has_repeated = True
        if self._endings.progress != (progress := self._fenced.run.progress):
            self._endings.progress, self._endings.count = progress, 0
        if self._endings.count < MAX_ENDINGS:
            await self.require()

    async def fits(self, more: float = 0, least: int = 0) -> bool:
        """Tell whether the run can end, and store so much `more`, in no room of another run's."""
        left = partial(self._room.left_at_end, self._fenced.run, least=least)
        if await asyncio.to_thread(left, 0) >= more:  # which saves counting what is held
            return True
        return await asyncio.to_thread(left, self._held_bytes()) >= more

    async def require(self, refused: int = 0) -> None:
        """Raise `StepEndedError` if the run lacks room, and has orphans that hold some.

        It needs at least the bytes of any write that was `refused`, whatever its grant says.
        """
        is_checked = self._checking.locked()
        async with self._checking:
            with suppress(UnavailableError, DamagedError):
                if not is_checked and await self._has_orphans_in_its_room(refused):
                    self._endings.count += 1
                    self._endings.is_owed = True
        if self._endings.is_owed:
            raise StepEndedError

    async def _has_orphans_in_its_room(self, refused: int) -> bool:
        if await self.fits(least=refused) or not (unnamed := await self._unnamed()):
            return False
        for _ in range(round(ORPHAN_SECONDS / POLL_SECONDS)):
            await asyncio.sleep(POLL_SECONDS)
            if await self.fits(least=refused):
                return False
        return bool(unnamed & await self._unnamed())

    async def _unnamed(self) -> set[str]:
        not_held = self._not_held()  # first, since what is held may be committed meanwhile
        return await asyncio.to_thread(lambda: not_held(set(self._fenced.unnamed_keys())))
