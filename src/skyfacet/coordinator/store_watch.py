"""Asking another node whether the store has failed, or only one node's use of it."""

import asyncio
import logging
import math
from collections.abc import Collection
from contextlib import suppress
from contextvars import ContextVar
from itertools import count

from skyfacet.coordinator.clock import PauseAwareClock
from skyfacet.coordinator.fleet import Spawn, WorkerFleet, WorkerLostError
from skyfacet.scheduler.failures.rows import Outcome, Part, Row, Rows, Weight, Work
from skyfacet.scheduler.failures.table import FailureTable
from skyfacet.scheduler.failures.verdict import Verdict, verdict
from skyfacet.scheduler.messages import Worker
from skyfacet.state.upkeep.probes import is_damaged, probe_store
from skyfacet.store import Ref, Store
from skyfacet.workers.actor import WorkerActor

log = logging.getLogger(__name__)

PROBE_SECONDS = 5.0
FAILED_PROBES = 4
"""A node that keeps failing its probes is set aside once others have passed so many more than they
have failed. They take turns, so a rule of so many in a row would let a second sick node shield it.
"""

RELAPSE_SECONDS = 3600.0
"""A probe is as large as the write that failed, only if the node has passed one within this time.
Otherwise every node would write a large one after each outage."""

CALL_SECONDS = 600.0
SLOWEST_READ = 1e6  # bytes/s

STORE_WATCH = ContextVar["StoreWatch | None"]("store_watch", default=None)
"""The watch of the coordinator whose task this is."""


class StoreWatch:
    """The coordinator's second opinions on what one node says of the store."""

    def __init__(
        self,
        store: Store,
        node: str,
        fleet: WorkerFleet,
        table: FailureTable,
        clock: PauseAwareClock,
        spawn: Spawn,
    ) -> None:
        self._store, self._own_node, self._fleet, self._table = store, node, fleet, table
        self._now, self._spawn = clock.now, spawn
        self._examined: dict[str, int] = {}  # with the largest write that each has failed
        self._cleared: dict[str, float] = {}  # when each node last passed its examination
        self._turns = count()
        self.may_lack_room = asyncio.Event()  # set when a write or a grant has been refused
        self.lacks_grant = False  # which was not kept, so no account shows that it is lacking

    def suspect_own_node(self, unwritten_bytes: int = 0) -> None:
        self.suspect(self._own_node, unwritten_bytes)

    def suspect(self, node: str, unwritten_bytes: int = 0) -> None:
        """Probe the store from this node until that works, and set it aside while only it fails."""
        if unwritten_bytes:
            self.may_lack_room.set()
        if node not in self._examined:
            self._spawn(self._examine(node))
        self._examined[node] = max(self._examined.get(node, 0), unwritten_bytes)

    async def _examine(self, node: str) -> None:
        failures, sick = 0, self._table.nodes.cannot_use_store
        turns = count(next(self._turns))  # its own, so that it meets every peer
        with suppress(WorkerLostError):  # its next failure begins another examination
            await asyncio.sleep(PROBE_SECONDS)  # most failures pass by themselves
            relapsed = self._now() < self._cleared.get(node, -math.inf) + RELAPSE_SECONDS
            while error := await self._probe(node, size := relapsed * self._examined[node]):
                passed = False
                with suppress(WorkerLostError):
                    peer = self._peer({node, *sick}, next(turns))
                    passed = peer is not None and not await self._probe(peer.node, size)
                failures = failures + 1 if passed else max(failures - 1, 0)
                if failures >= FAILED_PROBES and node not in sick:
                    sick[node] = f"It cannot use the store, though others can. {error}"
                    log.warning("Setting %s aside: %s", node, sick[node])
                await asyncio.sleep(PROBE_SECONDS)
            self._cleared[node] = self._now()
        sick.pop(node, None)
        del self._examined[node]

    async def _probe(self, node: str, size: int) -> str:
        if node == self._own_node:  # which may have no workers
            return await asyncio.to_thread(probe_store, self._store, node, size)
        workers = (*self._fleet.facet_workers, *self._fleet.gridders)
        if (worker := min((each for each in workers if each.node == node), default=None)) is None:
            raise WorkerLostError
        seconds = CALL_SECONDS + 2 * size / SLOWEST_READ
        return await self._fleet.command(worker, seconds, WorkerActor.probe_store, node, size)

    def _peer(self, unwanted: Collection[str], turn: int) -> Worker | None:
        """Return a facet worker on any other node, and another at the next turn."""
        peers = sorted(each for each in self._fleet.facet_workers if each.node not in unwanted)
        return peers[turn % len(peers)] if peers else None

    async def confirm_damage(self, ref: Ref, node: str, can_wait: bool = False) -> bool | None:
        """Return whether other nodes too find an object damaged, or None if too few can tell.

        A caller that `can_wait` needs a second node even if all others have long been away.
        """
        read, reason = Work("", Part.READ), f"It misreads {ref.key}."
        rows = Rows([Row(read, node, Outcome.ERROR, self._now())])
        while verdict(rows, quorum := self._table.quorum(self._now())) is not Verdict.FAULTY:
            agreeing = rows.agreeing_nodes
            peer = self._peer(quorum.able - quorum.wanted(agreeing) | agreeing, next(self._turns))
            if peer is None:
                return None
            seconds = CALL_SECONDS + ref.size / SLOWEST_READ
            try:
                found = await self._fleet.command(peer, seconds, WorkerActor.is_damaged, ref)
            except WorkerLostError:
                return None
            if found is False:
                now = self._now()
                self._table.report(Row(read, node, Outcome.ERROR, now, reason, Weight.NONE))
                self._table.report(Row(read, peer.node, Outcome.SUCCESS, now))
            if not found:
                return found
            rows = Rows([*rows, Row(read, peer.node, Outcome.ERROR, self._now())])
        others = (each for each in self._table.nodes.reports.values() if each.name != node)
        if len(rows) == 1 and can_wait and any(each.cores for each in others):
            return None
        if len(rows) == 1 and node != self._own_node:  # the only other is a leader with no cores
            return await asyncio.to_thread(is_damaged, self._store, ref)
        return True
