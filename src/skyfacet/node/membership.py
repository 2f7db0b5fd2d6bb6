"""A node's dealings with the catalog and the store: standing for election, and reporting.

Each runs in its own thread, so that a slow backend delays neither the others nor the care of the
node's processes. The threads share only frozen values, each of which has one writer.
"""

import logging
import math
import os
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field

import psutil

from skyfacet.catalog import ABSENT, Catalog
from skyfacet.errors import UnavailableError
from skyfacet.logs import identify
from skyfacet.node.election import (
    BEAT_SECONDS,
    Election,
    Health,
    Proposal,
    View,
    should_give_way,
)
from skyfacet.node.settings import NodeSettings
from skyfacet.state.drains import drain_of
from skyfacet.state.identity import IdentifiedStore, WrongStoreError
from skyfacet.state.nodes import LEADER, LEASE, lease_beat, live_nodes, report, withdraw
from skyfacet.state.records import Leader, Lease, Node, decode, encode

log = logging.getLogger(__name__)

_REPORT_SECONDS = 4.0
_STORE_CHECK_SECONDS = 5.0
_STORE_PATIENCE = 15.0
_FAREWELL_SECONDS = 2.0


@dataclass(frozen=True)
class Term:
    """The engine that a node should be part of."""

    leader: Leader
    fence: int
    leading: bool


@dataclass(frozen=True)
class Condition:
    """How the node's processes are."""

    epoch: int = 0  # that its raylet has joined
    workers: int = 0
    memory_kills: int = 0
    overflowed: int = 0
    spent_epoch: int | None = None
    spent_fence: int | None = None
    failing: bool = False
    # These change all the time, so they go with reports but never cause one.
    gridder_resident: int = field(default=0, compare=False)
    facet_resident: int = field(default=0, compare=False)


class Membership:
    """The supervisor reads `term` and writes `condition`.

    While the catalog is out of reach `term` stays as it was, so a working engine is left alone.
    There is no `term` until the node has seen that its store is the cluster's, so a node with the
    wrong store reports itself, but neither leads nor works.
    """

    def __init__(self, settings: NodeSettings, catalog: Catalog, store: IdentifiedStore) -> None:
        self.term: Term | None = None
        self.condition = Condition()
        self._settings = settings
        self._catalog = catalog
        self._store = store
        self._election = Election(settings.name, settings.engine, settings.may_lead)
        self._beat: int | None = None
        self._outdone = False
        self._reported: tuple[Condition, float] | None = None
        self._store_answered = -math.inf
        self._store_recognised = threading.Event()
        self._leaving = threading.Event()
        self._threads: list[threading.Thread] = []

    def __enter__(self) -> "Membership":
        self._threads = [
            self._repeat(self._take_part, BEAT_SECONDS, self._resign),
            self._repeat(self._report, 0.1, lambda: withdraw(self._catalog, self._settings.name)),
        ]
        self._repeat(self._check_store, _STORE_CHECK_SECONDS, lambda: None)
        return self

    def __exit__(self, *_: object) -> None:
        self._leaving.set()
        deadline = time.monotonic() + _FAREWELL_SECONDS
        for thread in self._threads:
            thread.join(max(deadline - time.monotonic(), 0))

    def _repeat(
        self, action: Callable[[], None], period: float, farewell: Callable[[], None]
    ) -> threading.Thread:
        def loop() -> None:
            while not self._leaving.is_set():
                try:
                    action()
                except Exception as error:  # a node whose thread had died would never recover
                    log.warning("%s", error, exc_info=not isinstance(error, UnavailableError))
                    self._leaving.wait(BEAT_SECONDS + min(period, BEAT_SECONDS))
                else:
                    self._leaving.wait(period)
            with suppress(UnavailableError):
                farewell()

        thread = threading.Thread(target=loop, daemon=True)
        thread.start()
        return thread

    def _take_part(self) -> None:
        if not self._store_recognised.wait(BEAT_SECONDS):
            self._beat = lease_beat(self._catalog)
            return
        try:
            view = read_view(self._catalog)
            health = self._health(self._election.leads(view))
            proposal = self._election.step(view, time.monotonic(), health)
            self._publish(view)
            if proposal is not None:
                propose(self._catalog, proposal)
                if proposal.leader is not None:
                    self._publish(read_view(self._catalog))
        except UnavailableError:
            self._election.lost_contact()
            raise

    def _health(self, leading: bool) -> Health:
        node, condition = self._settings, self.condition
        drain = drain_of(self._catalog, node.name) if node.may_lead else None
        unfit = self._outdone if leading else drain is not None or not self._reaches_store()
        relieved = drain.stand_down if drain else None
        return Health(condition.spent_epoch, condition.spent_fence, unfit, relieved)

    def _resign(self) -> None:
        if proposal := self._election.resign(read_view(self._catalog)):
            propose(self._catalog, proposal)

    def _publish(self, view: View) -> None:
        self._beat = view.lease.beat if view.lease else 0
        if view.leader is not None:
            term = Term(view.leader, view.fence, self._election.leads(view))
            if self.term is None or term.fence != self.term.fence:
                identify(epoch=term.leader.epoch)
                log.info(
                    "%s leads epoch %d, fence %d", term.leader.node, term.leader.epoch, term.fence
                )
            self.term = term

    def _report(self) -> None:
        """Report any change at once, and otherwise every few seconds."""
        condition, now = self.condition, time.monotonic()
        last, then = self._reported or (None, now)
        if self._beat is None or (condition == last and now - then < _REPORT_SECONDS):
            return
        node = self._describe(condition, self._beat)
        report(self._catalog, node)
        self._reported = (condition, now)
        if (term := self.term) and term.leading:
            live = live_nodes(self._catalog)
            self._outdone = should_give_way(node, term.leader.epoch, live, condition.failing)

    def _describe(self, condition: Condition, beat: int) -> Node:
        node, memory = self._settings, psutil.virtual_memory()
        return Node(
            name=node.name,
            host=node.host,
            pid=os.getpid(),
            cores=node.cores,
            gridder_memory=node.gridder_memory,
            facet_memory=node.facet_memory,
            url=node.url,
            seen=time.time(),
            epoch=condition.epoch,
            beat=beat,
            workers=condition.workers,
            memory_kills=condition.memory_kills,
            overflowed=condition.overflowed,
            may_lead=node.may_lead,
            reaches_store=self._reaches_store(),
            gridder_resident=condition.gridder_resident,
            facet_resident=condition.facet_resident,
            memory=memory.total,
            memory_available=memory.available,
            load=os.getloadavg()[0],
        )

    def _check_store(self) -> None:
        try:
            self._store.check()
        except WrongStoreError:
            self._store_answered = -math.inf
            raise
        self._store_answered = time.monotonic()
        self._store_recognised.set()

    def _reaches_store(self) -> bool:
        return time.monotonic() - self._store_answered < _STORE_PATIENCE


def read_view(catalog: Catalog) -> View:
    entries = catalog.scan("lea")  # both keys, in one request
    leader, lease = entries.get(LEADER), entries.get(LEASE)
    return View(
        decode(Leader, leader.value) if leader else None,
        leader.version if leader else ABSENT,
        decode(Lease, lease.value) if lease else None,
        lease.version if lease else ABSENT,
    )


def propose(catalog: Catalog, proposal: Proposal) -> None:
    put = {LEASE: encode(proposal.lease)}
    if proposal.leader is not None:
        put[LEADER] = encode(proposal.leader)
    catalog.commit({LEADER: proposal.seen.fence, LEASE: proposal.seen.lease_version}, put)
