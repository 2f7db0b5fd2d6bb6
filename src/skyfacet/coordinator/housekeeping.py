"""Deleting stored objects that no record refers to.

The leader does it, though any process safely could.
"""

import asyncio
import logging
from collections.abc import Callable, Coroutine, Iterator
from functools import partial
from typing import Any

from skyfacet.coordinator.passes.base import retry_until_available
from skyfacet.errors import NotFoundError, UnavailableError
from skyfacet.state.images.models import Models
from skyfacet.state.runs import Runs
from skyfacet.state.upkeep.deletion import SWEEP_SECONDS, Deletion
from skyfacet.state.upkeep.intents import collect_idle_intents
from skyfacet.state.upkeep.late_writes import LateWrites
from skyfacet.state.upkeep.probes import collect_probes
from skyfacet.store import Store

log = logging.getLogger(__name__)

SWEEPS_AT_ONCE = 4
"""A sweep mostly waits for the store and the catalog, and one at a time falls behind."""

IDLE_UPLOAD_SECONDS = 3600.0
"""An upload of a model that sends no tile for so long, or up to twice that, is given up. So is a
request that has stored objects and committed nothing. Safety does not depend on this time."""

OLD_PROBE_SECONDS = 3600.0
"""A probe of the store that is there for so long, or up to twice that, has been left behind."""


def cleanup_loops(runs: Runs) -> list[Callable[[], Coroutine[Any, Any, None]]]:
    """Return the endless clean-up loops, which are separate so that a vast deletion delays no
    other.
    """
    deletion = Deletion(runs.catalog, runs.store)
    late_writes = LateWrites(runs.catalog, deletion)
    return [
        partial(_sweep, runs.unswept, deletion.sweep_run),
        partial(_sweep, deletion.list_deleted_folders, deletion.empty),
        partial(_sweep, late_writes.find, late_writes.clear),
        partial(_collect_idle, Models(runs.catalog, runs.store).collect_idle),
        partial(_collect_idle, partial(collect_idle_intents, runs.catalog, runs.store)),
        partial(_collect_probes, runs.store),
    ]


async def _sweep(find: Callable[[], list[str]], clear: Callable[[str], None]) -> None:
    """Repeatedly find things to delete and clear them, so that one which fails holds up
    no other.
    """

    async def clear_in_turn(things: Iterator[str]) -> None:
        for each in things:
            try:
                await asyncio.to_thread(clear, each)
            except NotFoundError:
                pass  # a run that has been deleted since, and is in the trash
            except UnavailableError as error:
                log.warning("%s will be swept later: %s", each, error)
            except Exception:
                log.exception("%s was not swept", each)

    while True:
        found = await retry_until_available(find)
        await asyncio.sleep(SWEEP_SECONDS)
        await asyncio.gather(*map(clear_in_turn, [iter(found)] * min(len(found), SWEEPS_AT_ONCE)))


async def _collect_idle(collect: Callable[[dict[str, int]], dict[str, int]]) -> None:
    seen: dict[str, int] = {}
    while True:
        seen = await retry_until_available(collect, seen)
        await asyncio.sleep(IDLE_UPLOAD_SECONDS)


async def _collect_probes(store: Store) -> None:
    seen = set[str]()
    while True:
        await asyncio.sleep(OLD_PROBE_SECONDS)
        seen = await retry_until_available(collect_probes, store, seen)
