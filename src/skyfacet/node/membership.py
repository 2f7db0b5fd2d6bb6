"""A node's dealings with the catalog and the store: standing for election, and reporting.

Each runs in its own thread, so that a slow backend delays neither the others nor the care of the
node's processes. The threads share only frozen values, each of which has one writer.
"""

import logging
import math
import os
import threading
import time
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field, replace
from functools import partial
from statistics import median
from typing import TypeVar

import psutil

from skyfacet.catalog import ABSENT, Catalog, Entry
from skyfacet.errors import UnavailableError
from skyfacet.node.election import (
    BEAT_SECONDS,
    PROMPT_LATENESS,
    SLOW_LATENESS,
    STEP_SECONDS,
    Election,
    LeaderRecords,
    LeadershipFitness,
    LeadershipProposal,
    choose_standbys,
    should_give_way,
)
from skyfacet.node.settings import NodeSettings, redis_server
from skyfacet.state.cluster.builds import build_to_lead, own_build
from skyfacet.state.cluster.drains import DRAINS, all_drains, possible_next_leaders
from skyfacet.state.cluster.fences import WATCH_SECONDS, FenceWatch
from skyfacet.state.cluster.identity import (
    MARK_SECONDS,
    IdentifiedStore,
    OldStoreError,
    WrongStoreError,
)
from skyfacet.state.cluster.nodes import (
    LEADER,
    LEASE,
    ROSTERS,
    lease_beat,
    leave,
    live_nodes,
    report,
    withdraw,
)
from skyfacet.state.cluster.versions import FORMAT_VERSION
from skyfacet.state.records import (
    Drain,
    Leader,
    Lease,
    Node,
    Roster,
    decode,
    decode_readable_entries,
    encode,
)
from skyfacet.state.runs import Runs
from skyfacet.system.logs import identify

T = TypeVar("T")
log = logging.getLogger(__name__)

_REPORT_SECONDS = 4.0
_LOOK_SECONDS = 0.13
"""Between looks for something to report. It is out of step with the 0.1 s of a CPU quota."""

_WAKINGS = 11  # of which the median lateness is taken
_STORE_CHECK_SECONDS = 5.0
_STORE_PATIENCE = 15.0
_SLOW_CHECK_SECONDS = 1.0
_FAREWELL_SECONDS = 2.0
_MARK_ATTEMPTS = 3
_STALLED_STEPS = round(10.0 / STEP_SECONDS)
"""A supervisor has stalled once it has not tended its processes in so many steps of the election.
Counting those, and not seconds, leaves out any time for which the whole node was paused."""

_STALLED = "Its supervisor stands still: check the disk of its scratch folder."
_MAX_PROPOSALS = 4
"""The most commits of the election that may be under way at once, while the catalog is slow."""


@dataclass(frozen=True)
class LeaderTerm:
    """The leader and epoch that a node should follow, with the node's own role and roster."""

    leader: Leader
    fence: int
    leading: bool
    standby: bool = False  # it is to replicate the head's state
    roster: Roster | None = None
    takes_part: bool = True  # or the leader has another build, and this node only serves the API


@dataclass(frozen=True)
class NodeProcessStatus:
    """The state of a node's processes, as its supervisor reports it."""

    epoch: int = 0  # that its raylet has joined
    workers: int = 0
    memory_kills: int = 0
    overflowed: int = 0
    crashed: tuple[int, ...] = ()
    spent_epoch: int | None = None
    spent_fence: int | None = None
    failing: bool = False
    trouble: str = ""  # a sentence, if the node is unfit for work
    stalled: bool = False
    holds_epoch: int | None = None  # its Redis has the state of that epoch's head
    # These change all the time, so they go with reports but never cause one.
    gridder_resident: int = field(default=0, compare=False)
    facet_resident: int = field(default=0, compare=False)
    failed_starts: int = field(default=0, compare=False)


@dataclass(frozen=True)
class _Succession:
    """A leader's finding of which build should lead."""

    fence: int | None = None  # under which it was found
    build: str | None = None
    is_saved: bool = False  # the coordinator has saved all work, so the time has come


class Membership:
    """A node's threads for electing a leader and for reporting itself to the catalog.

    The supervisor reads `term`, and must keep calling `note_condition`. While it does not, the node
    neither renews nor claims the lease, and reports that it has stalled.

    While the catalog is out of reach `term` stays as it was, so a working engine is left alone.
    There is no `term` until the node has seen that its store is the cluster's, so a node with the
    wrong store reports itself, but neither leads nor works.
    """

    def __init__(
        self, settings: NodeSettings, catalog: Catalog, store: IdentifiedStore, pid: int = 0
    ) -> None:
        """`pid` is the process from which the node's others descend, if it is not this one."""
        self.term: LeaderTerm | None = None
        self._condition = NodeProcessStatus()
        self._steps = self._tended_at_step = 0
        self.store_went_back = False
        """Whether an old copy has taken the store's place, which workers cannot see."""
        self._settings, self._pid = settings, pid
        self._catalog = catalog
        self._store = store
        self._redis = settings.redis if settings.ports.redis and redis_server() else None
        self._build = own_build()
        self._election = Election(
            settings.name, settings.engine, settings.may_lead, self._redis, self._build
        )
        self._succession = _Succession()
        self._proposals: list[threading.Thread] = []
        self._standbys: tuple[int, tuple[str, ...]] = (0, ())  # with the epoch that they are for
        self._beat: int | None = None
        self._outdone = False
        self._overslept = [0.0] * _WAKINGS  # seconds
        self._prompt_heir_among = 0  # the number of nodes, if it leads and a standby is prompt
        self._reported: tuple[NodeProcessStatus, float] | None = None
        self._store_answered = self._store_was_slow = -math.inf
        self._marked_place: str | None = None
        self._store_recognised = threading.Event()
        self._leaving = threading.Event()
        self._threads: list[threading.Thread] = []

    def __enter__(self) -> "Membership":
        depart = leave if self._settings.cores else withdraw
        self._threads = [
            self._repeat(self._take_part_in_election, STEP_SECONDS, self._resign),
            self._repeat(
                self.report, _LOOK_SECONDS, lambda: depart(self._catalog, self._settings.name)
            ),
        ]
        self._repeat(self._check_store, _STORE_CHECK_SECONDS, lambda: None)
        self._repeat(self._mark_store_if_leading, MARK_SECONDS, lambda: None)
        self._repeat(FenceWatch(self._catalog).look, WATCH_SECONDS, lambda: None)
        if self._store.place:  # in case the leader has a copy, and so makes no marks
            self._repeat(self._store.mark_if_nobody_has, 1.5 * MARK_SECONDS, lambda: None)
        return self

    def __exit__(self, *_: object) -> None:
        self._leaving.set()
        deadline = time.monotonic() + _FAREWELL_SECONDS
        for thread in self._threads:
            thread.join(max(deadline - time.monotonic(), 0))

    @property
    def condition(self) -> NodeProcessStatus:
        if self._steps - self._tended_at_step < _STALLED_STEPS:
            return self._condition
        return replace(self._condition, trouble=_STALLED, stalled=True)

    def note_condition(self, condition: NodeProcessStatus) -> None:
        self._condition, self._tended_at_step = condition, self._steps

    def _repeat(
        self, action: Callable[[], None], period: float, farewell: Callable[[], None]
    ) -> threading.Thread:
        def loop() -> None:
            while not self._leaving.is_set():
                due = time.monotonic() + period
                try:
                    action()
                except Exception as error:  # a node whose thread had died would never recover
                    log.warning("%s", error, exc_info=not isinstance(error, UnavailableError))
                    self._leaving.wait(min(max(period, STEP_SECONDS), 2 * BEAT_SECONDS))
                else:
                    due = max(due, time.monotonic())
                    self._leaving.wait(due - time.monotonic())
                    self._overslept = [*self._overslept[1:], time.monotonic() - due]
            with suppress(UnavailableError):
                farewell()

        thread = threading.Thread(target=loop, daemon=True)
        thread.start()
        return thread

    def _take_part_in_election(self) -> None:
        self._steps += 1
        if not self._store_recognised.wait(BEAT_SECONDS):
            self._beat = lease_beat(self._catalog)
            return
        try:
            view, drain = self._read_leader_and_node_records()
            if self.condition.stalled:
                return
            proposal = self._election.step(view, time.monotonic(), self._health(view, drain))
            if proposal is not None:
                self._propose(proposal)
                if proposal.leader is not None:
                    self._read_leader_and_node_records()
        except UnavailableError:
            self._election.on_catalog_failure()
            raise

    def _read_leader_and_node_records(self) -> tuple[LeaderRecords, Drain | None]:
        """Read the leader, the lease and this node's records in one request, and update `term`."""
        name = self._settings.name
        entries = self._catalog.get_many([LEADER, LEASE, DRAINS + name, ROSTERS + name])
        view = _view_of(entries)
        self._publish(view, _record(entries, ROSTERS + name, Roster))
        return view, _record(entries, DRAINS + name, Drain)

    def _propose(self, proposal: LeadershipProposal) -> None:
        """Commit an election's proposal in a thread, so that a dead etcd member cannot cost the
        lease.

        The next look finds a live member, and the lease is renewed through that one.
        """

        def commit() -> None:
            try:
                propose(self._catalog, proposal)
            except UnavailableError as error:
                log.warning("%s", error)

        self._proposals = [each for each in self._proposals if each.is_alive()]
        if len(self._proposals) < _MAX_PROPOSALS:
            self._proposals.append(threading.Thread(target=commit, daemon=True))
            self._proposals[-1].start()
            self._proposals[-1].join(STEP_SECONDS)

    def _health(self, view: LeaderRecords, drain: Drain | None) -> LeadershipFitness:
        condition, leading = self.condition, self._election.leads(view)
        epoch, standbys = self._standbys
        succession = found if (found := self._succession).fence == view.fence else _Succession()
        is_unable = drain is not None or bool(condition.trouble) or not self._reaches_store()
        drained_fence = drain.stand_down if drain else None
        return LeadershipFitness(
            spent_epoch=condition.spent_epoch,
            spent_fence=condition.spent_fence,
            unfit=self._outdone if leading else is_unable,
            slow_among=self._prompt_heir_among * self._is_slow(),
            relieved_fence=view.fence if succession.is_saved else drained_fence,
            holds_epoch=condition.holds_epoch,
            standbys=standbys if view.leader and view.leader.epoch == epoch else (),
            next_build=succession.build,
            defers=not leading and self._defers_to_another_build(view),
        )

    def _defers_to_another_build(self, view: LeaderRecords) -> bool:
        """The nodes are listed only if the lead may be free, since hundreds would do so."""
        lease = view.lease
        if not (lease and lease.build not in ("", self._build) and self._election.may_open(view)):
            return False
        heirs = possible_next_leaders(live_nodes(self._catalog), all_drains(self._catalog))
        return any(each.build == lease.build and each.name != self._settings.name for each in heirs)

    def _resign(self) -> None:
        if proposal := self._election.resign(read_view(self._catalog)):
            propose(self._catalog, proposal)

    def _publish(self, view: LeaderRecords, roster: Roster | None) -> None:
        self._beat = view.lease.beat if view.lease else self._beat or 0
        if view.leader is not None:
            standby = view.lease is not None and self._settings.name in view.lease.standbys
            leads, takes_part = self._election.leads(view), view.leader.build == self._build
            term = LeaderTerm(view.leader, view.fence, leads, standby, roster, takes_part)
            if self.term is None or term.fence != self.term.fence:
                identify(epoch=term.leader.epoch)
                log.info(
                    "%s leads epoch %d, fence %d", term.leader.node, term.leader.epoch, term.fence
                )
                if not takes_part:
                    log.info("The leader lacks build %s, so no workers run here", self._build)
            self.term = term

    def report(self) -> None:
        """Write this node's record to the catalog: at once after any change, or else every few
        seconds.
        """
        condition, now = self.condition, time.monotonic()
        last, then = self._reported or (None, now)
        leading = self.term is not None and self.term.leading
        is_urgent = (leading and not self._standbys[1]) or self._is_slow()
        period = BEAT_SECONDS if is_urgent else _REPORT_SECONDS
        if self._beat is None or (condition == last and now - then < period):
            return
        node = self._describe(condition, self._beat)
        report(self._catalog, node)
        self._reported = (condition, now)
        if (term := self.term) and term.leading:
            standing = Runs(self._catalog, self._store).standing()
            sick = standing.set_aside
            everyone = live_nodes(self._catalog)
            live = [each for each in everyone if each.name not in sick]
            drained = all_drains(self._catalog)
            has_heir = any(
                each.may_lead and each.name not in {node.name, *drained} for each in live
            )
            is_asked = has_heir and standing.gives_way == term.fence
            build = build_to_lead(everyone, drained, self._build)
            is_saved = standing.gives_way == term.fence and build != self._build
            self._succession = _Succession(term.fence, build, is_saved)
            failing = condition.failing or node.name in sick or is_asked
            self._outdone = should_give_way(node, term.leader.epoch, live, failing)
            # A state on which no coordinator has run yet may be why none can, so it is not copied.
            proven = condition.holds_epoch == term.leader.epoch
            able = [each for each in live if each.name not in drained] if proven else []
            chosen = choose_standbys(self._standbys[1], able, term.leader)
            self._standbys = term.leader.epoch, chosen
            heirs = (each for each in able if each.name in chosen and each.standby)
            self._prompt_heir_among = len(live) * any(e.lateness < PROMPT_LATENESS for e in heirs)

    def _is_slow(self) -> bool:
        return median(self._overslept) >= SLOW_LATENESS

    def _describe(self, condition: NodeProcessStatus, beat: int) -> Node:
        node, memory, term = self._settings, psutil.virtual_memory(), self.term
        return Node(
            name=node.name,
            host=node.host,
            rack=node.rack,
            build=self._build,
            format=FORMAT_VERSION,
            pid=self._pid or os.getpid(),
            cores=node.cores,
            gridder_memory=node.gridder_memory,
            facet_memory=node.facet_memory,
            url=node.url,
            router=node.router,
            seen=time.time(),
            epoch=condition.epoch,
            beat=beat,
            workers=condition.workers,
            memory_kills=condition.memory_kills,
            overflowed=condition.overflowed,
            crashed=condition.crashed,
            trouble=condition.trouble,
            stalled=condition.stalled,
            may_lead=node.may_lead,
            standby=condition.holds_epoch == condition.epoch and not (term and term.leading),
            has_redis=self._redis is not None,
            reaches_store=self._reaches_store(),
            store_is_slow=time.monotonic() < self._store_was_slow + 2 * _STORE_PATIENCE,
            gridder_resident=condition.gridder_resident,
            facet_resident=condition.facet_resident,
            failed_starts=condition.failed_starts,
            lateness=round(median(self._overslept), 4),
            memory=memory.total,
            memory_available=memory.available,
            load=os.getloadavg()[0],
        )

    def _check_store(self) -> None:
        with suppress(UnavailableError):  # a full store must still be served
            self._mark_new_place()
        began = time.monotonic()
        try:
            self._store.check()
        except WrongStoreError as error:
            if isinstance(error, OldStoreError) and self._store_recognised.is_set():
                self.store_went_back = True
            self._store_answered = -math.inf
            raise
        finally:
            if time.monotonic() > began + _SLOW_CHECK_SECONDS:
                self._store_was_slow = time.monotonic()
        self._store_answered = time.monotonic()
        self._store_recognised.set()

    def _mark_new_place(self) -> None:
        """Leave a lasting mark as the node starts, and whenever its folder is mounted anew."""
        place = self._store.place() if self._store.place else ""
        if place != self._marked_place and any(
            self._store.mark_start() for _ in range(_MARK_ATTEMPTS)
        ):
            self._marked_place = place

    def _mark_store_if_leading(self) -> None:
        if (term := self.term) and term.leading:
            with suppress(UnavailableError):
                self._store.mark()

    def _reaches_store(self) -> bool:
        return time.monotonic() - self._store_answered < _STORE_PATIENCE


def read_view(catalog: Catalog) -> LeaderRecords:
    return _view_of(catalog.get_many([LEADER, LEASE]))


def _view_of(entries: Mapping[str, Entry]) -> LeaderRecords:
    leader, lease = entries.get(LEADER), entries.get(LEASE)
    return LeaderRecords(
        _record(entries, LEADER, Leader),
        leader.version if leader else ABSENT,
        _record(entries, LEASE, Lease),
        lease.version if lease else ABSENT,
    )


def _record(entries: Mapping[str, Entry], key: str, kind: type[T]) -> T | None:
    """Return the record under this key, or None if it is absent or cannot be read."""
    return decode_readable_entries(
        {key: entries[key]} if key in entries else {}, partial(decode, kind)
    ).get(key)


def propose(catalog: Catalog, proposal: LeadershipProposal) -> None:
    put = {LEASE: encode(proposal.lease)}
    if proposal.leader is not None:
        put[LEADER] = encode(proposal.leader)
    catalog.commit({LEADER: proposal.seen.fence, LEASE: proposal.seen.lease_version}, put)
