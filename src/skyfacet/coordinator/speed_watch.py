"""Timing each node's processor and link, so that a slow one cannot hold a pass back."""

import asyncio
import logging
from bisect import bisect_left, insort
from collections import deque
from contextlib import suppress
from itertools import count, islice

from skyfacet.coordinator import link_watch
from skyfacet.coordinator.clock import PauseAwareClock
from skyfacet.coordinator.fleet import Spawn, WorkerFleet, WorkerLostError
from skyfacet.coordinator.liveness import LivenessWatch
from skyfacet.scheduler.links import LONGEST_LULL, Probe
from skyfacet.scheduler.messages import Worker
from skyfacet.scheduler.silence import CEILING
from skyfacet.workers.facet_worker import FacetWorker

log = logging.getLogger(__name__)

PROBE_SECONDS = 3.0
PROBES_PER_SECOND = 50  # of the whole cluster, at most
DOUBT_SECONDS = 0.7  # between probes, so that one hiccup cannot spoil them all

LINK_SECONDS = 1.0
LINK_PEERS = 3
"""The number of other nodes that time one node's link, since each pair keeps a connection."""


class SpeedWatch:
    """The part of the coordinator that times each node, through its facet worker."""

    def __init__(
        self, fleet: WorkerFleet, liveness: LivenessWatch, clock: PauseAwareClock, spawn: Spawn
    ) -> None:
        self.busy = False
        """Whether any pass is under way. Links are timed only then."""
        self._fleet, self._liveness, self._clock, self._spawn = fleet, liveness, clock, spawn
        self._ring: list[Worker] = []  # the facet workers in order, for timing links

    def watch(self, host: Worker) -> None:
        """Time a facet worker's node from now on, until the worker is lost."""
        insort(self._ring, host)
        self._spawn(self._keep_probing(host))
        self._spawn(self._keep_timing_link(host))

    def forget(self, host: Worker) -> None:
        self._ring.remove(host)

    async def _keep_probing(self, worker: Worker) -> None:
        fleet, node = self._fleet, worker.node
        with suppress(WorkerLostError):
            for turn in count():
                period = max(PROBE_SECONDS, len(fleet.facet_workers) / PROBES_PER_SECOND)
                soon = turn == 0 or fleet.speeds.needs_retiming(node, self._clock.now())
                await asyncio.sleep(DOUBT_SECONDS if soon else period)
                seconds = await fleet.command(worker, CEILING, FacetWorker.time_test_calculation)
                if worker in fleet.members:
                    was_sound = fleet.speeds.slowness(node, now := self._clock.now()) == 1
                    fleet.speeds.record_probe(node, seconds, now)
                    if was_sound and (times := fleet.speeds.slowness(node, now)) > 1:
                        log.warning("Node %s is %.1f times as slow as the others", node, times)

    async def _keep_timing_link(self, host: Worker) -> None:
        """Time the link of a facet worker's node, and retire the node's workers if it turns slow.

        That frees the pass of everything there at once. Their replacements are left idle.
        """
        node, lull = host.node, 1
        for turn in count():
            await self._liveness.rest(host, lull * LINK_SECONDS * self._liveness.attention.crowding)
            if host not in self._fleet.facet_workers:
                return
            is_slow, nodes = node in self._fleet.links.slow, len(self._fleet.facet_workers)
            is_watched = self.busy and self._fleet.links.may_raise_alarm(nodes, self._clock.now())
            is_crowded, peers = False, self._link_peers(host, turn) if is_slow or is_watched else []
            with suppress(WorkerLostError):
                if is_slow and peers:
                    [seconds] = await link_watch.time_exchanges(self._fleet.command, peers[0], host)
                    self._fleet.links.clear_if_recovered(node, seconds, self._clock.now())
                elif len(peers) >= 2:
                    is_crowded = await self._judge_link(host, peers)
            lull = min(2 * lull, LONGEST_LULL) if is_crowded else 1

    async def _judge_link(self, host: Worker, peers: list[Worker]) -> bool:
        """Probe a link, and examine it if need be. Return whether it and the others are slow."""
        fleet, node = self._fleet, host.node
        if (probe := await link_watch.probe(fleet.command, host, peers)) is not Probe.SLOW:
            return probe is Probe.CROWDED
        found = await link_watch.examine(fleet.command, [host, *fleet.gridders_on(node)], peers)
        nodes, now = len(fleet.facet_workers), self._clock.now()
        if host in fleet.members and fleet.links.judge(node, found, nodes, now):
            for worker in (host, *fleet.gridders_on(node)):
                fleet.retire(worker, "its node's link is slow")
        return not (found.is_cleared or found.shows_slow_link)

    def _link_peers(self, host: Worker, turn: int) -> list[Worker]:
        """Return the facet workers that time this one's link, with another first at each turn.

        They are the next by name on other machines, since two nodes of one machine have no link.
        """
        ring, addresses = self._ring, self._fleet.addresses
        place = bisect_left(ring, host)
        others = (
            each
            for each in ring[place + 1 :] + ring[:place]
            if addresses[each.node] != addresses[host.node]
            and each.node not in self._fleet.links.slow
        )
        peers = deque(islice(others, LINK_PEERS))
        peers.rotate(turn)
        return list(peers)
