"""What all passes have in common: units to hand out, and facets to keep resident.

A schedule is told what happened, through its methods, and leaves what must be done in `actions`.
What it calls a facet may be one shard of a facet: see `planning.shards`.
"""

import heapq
import math
from abc import ABC, abstractmethod
from collections import Counter, defaultdict, deque
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, replace
from itertools import count

import numpy as np
from numpy.typing import NDArray

from skyfacet.planning import Plan
from skyfacet.planning.memory import PROCESS_BYTES
from skyfacet.planning.shards import Shards
from skyfacet.scheduler.failures.rows import Outcome, Part, Row, Rows, Weight, Work
from skyfacet.scheduler.failures.table import FailureTable
from skyfacet.scheduler.failures.verdict import Quorum, Verdict, facet_due, unit_due, verdict
from skyfacet.scheduler.fair_share import RunShare
from skyfacet.scheduler.locality import UnitQueuesByNode
from skyfacet.scheduler.messages import FacetIncarnation, UnitCoreTime, Worker
from skyfacet.scheduler.model_copies import shards_to_read, spare_copies
from skyfacet.scheduler.placement import FacetMemoryDemand, Homes
from skyfacet.scheduler.racks import separate_copies
from skyfacet.scheduler.residency import FacetLocations
from skyfacet.scheduler.speeds import NodeSpeeds
from skyfacet.scheduler.stragglers import BrokenConnections, LaggingWorkerDetector
from skyfacet.scheduler.tail import MANY_GRIDDERS, LateUnits, Queued, may_repeat

OVERDUE = 3.0
"""A unit is given to a second gridder once it has taken this many times what was expected."""

EARLY_SECONDS = 2.0
"""With a remote store, a unit may be queued at most so many planned seconds sooner. That hides its
first reads, while a long unit that is queued behind another would only lengthen the tail."""

LONGEST_FACET_TRY = 30.0
"""The most seconds of a facet's try that lengthen its next rest, in which it holds its memory."""

SHUN_SECONDS = 120.0  # doubled each time
STORE_PAUSE = 1.0
REBALANCE_SECONDS = 5.0
NEARLY_STREAMED = 0.9
"""The fraction of a pass beyond which moving a facet as a precaution costs more than it saves.
What is left counts for more on a slow host."""

_STALLED = "Its calls to the store hang."


@dataclass(frozen=True)
class UnitAttempt:
    """One gridder's attempt at one work unit. In an invert, its id also names the gridding."""

    id: int
    unit: int
    gridder: Worker
    since: float
    cost: float  # with that of the attempt ahead of it on the gridder
    alone: bool  # the unit is quarantined
    adopted: bool = False  # an earlier coordinator began it


@dataclass(frozen=True)
class ReleaseAttemptOrder:
    """An order for a gridder to give up an attempt at a unit, and to free what it made."""

    attempt: UnitAttempt


@dataclass(frozen=True)
class LoadFacetOrder:
    """An order to load a facet into a worker's memory."""

    incarnation: FacetIncarnation


@dataclass(frozen=True)
class DropFacetOrder:
    """An order to free a facet from a worker's memory."""

    incarnation: FacetIncarnation
    keep_result: bool = False  # of a finished facet, for a later coordinator


@dataclass(frozen=True)
class FailRunOrder:
    """An order to fail the run, with the reason."""

    reason: str


class Schedule(ABC):
    """The base of the state machines that hand out a pass's units and keep its facets in memory."""

    def __init__(self, plan: Plan, now: float, shards: Shards | None = None) -> None:
        self.plan, self.shards = plan, shards or Shards(plan.layout.facet_count)
        self.actions: deque[object] = deque()
        self.facets = FacetLocations(self.shards.count)
        self.failures, self._name = FailureTable(), Work("", Part.UNIT)  # until `report_to`
        self.quarantined: int | None = None
        """The unit that is being tried alone, while the rest of the pass waits."""
        self.cuts = BrokenConnections()
        self.speeds = NodeSpeeds()
        """Which nodes are slow. A coordinator puts the cluster's record in its place."""
        self.pace = LaggingWorkerDetector(
            4 + plan.facet_bytes / 1e8, now
        )  # a window outlasts a fold or a save
        self.running: dict[int, UnitAttempt] = {}
        self.held: Counter[Worker] = Counter()
        """Bytes of each gridder's outbox that are filled or promised."""
        self.blocked: set[Worker] = set()
        """The gridders that have no unit to work on, and results that facets have yet to take."""
        self.lost_hosts: set[Worker] = set()
        """Facet workers that died with some of our facets."""
        self.counts: Counter[str] = Counter()
        self.spent = vars(UnitCoreTime())
        """The seconds that all successful attempts have spent computing and waiting."""
        self.first_begun: float | None = None
        self.last_succeeded: float | None = None
        self.last_served = self.began = now
        self.paused_until = -math.inf
        self._given_way = 0  # to so many calls
        self.cost, self.longest_unit = float(plan.costs.sum()), float(plan.costs.max())
        self.portion = RunShare()
        self.crowded = False
        """Whether the gridders are all at work, and some of them for other runs."""
        self.cleaning_cores = 0
        """How many cores of the facet workers this pass's minor cycles keep busy."""
        self.winding_down = False
        """Whether the pass is stopping: it begins no more units, and makes all its work durable."""
        self.remote_store = False
        """Whether a unit must first wait for the network, so that it pays to hand it out early."""
        self._ids = count()
        # The plan numbers units plane by plane, which matters only if some are not resident.
        any_order = plan.slots >= plan.layout.plane_count
        self._turns = self._unit_sort_keys().tolist() if any_order else range(plan.unit_count)
        self._pending: list[tuple[float, int]] = []  # a heap, so that a replay goes first
        self._is_pending: set[int] = set()
        self._pending_cost = self._cost_on_cores = 0.0
        self._by_home: UnitQueuesByNode | None = None
        self._by_gridder: defaultdict[Worker, list[UnitAttempt]] = defaultdict(list)
        self._off_cores: dict[int, UnitAttempt] = {}  # running, but only to write their results
        self._writing: Counter[Worker] = Counter()  # those, by gridder
        self._by_unit: dict[int, list[UnitAttempt]] = {}  # only those whose result we still want
        self._cost_done = self._seconds_taken = 0.0
        self._late, self._overdue, self._stranded = LateUnits(), list[int](), list[int]()
        self._shunned: dict[Worker, float] = {}
        self._times_shunned: Counter[Worker] = Counter()
        self.rebalance_due = now + REBALANCE_SECONDS
        self._exchanged: set[str] = set()  # nodes that have given up a failing facet for another
        self._unit_quorum = -math.inf, Quorum()  # and as of when

    def report_to(self, failures: FailureTable, run: str, step: str, operation: str) -> None:
        """Use the cluster's table of failures, in which this pass's work starts afresh."""
        self.failures, self._name = failures, Work(run, Part.UNIT, step, operation)
        failures.clear_run(run, Part.UNIT, Part.FACET)

    @property
    def unit_bytes(self) -> int:
        """The bytes that must be reserved on a gridder for one unit's result."""
        return 0

    @property
    @abstractmethod
    def fraction_processed(self) -> float:
        """The fraction of the pass that is done, whether or not it has been saved."""

    @property
    @abstractmethod
    def done(self) -> bool:
        """Whether the pass is complete, with every result durable."""

    @property
    @abstractmethod
    def can_suspend_without_loss(self) -> bool:
        """Whether the pass could be suspended now, and lose nothing."""

    @property
    def has_unsavable_work(self) -> bool:
        """Whether it has work that it cannot save without going on for a while."""
        return bool(self.cleaning_cores)

    @property
    def fraction_added_by_facet(self) -> list[float]:
        """The fraction of the pass that each facet has added, or an empty list if facets add
        nothing.
        """
        return []

    @abstractmethod
    def processed_units_mask(self, units: NDArray[np.intp]) -> NDArray[np.bool_]:
        """Return a mask of which of these work units are done, whether or not they have
        been saved.
        """

    @abstractmethod
    def _needs_computing(self, unit: int) -> bool:
        """Return whether the unit still has to be computed, ignoring any attempt that
        is under way.
        """

    @abstractmethod
    def move_facets_off_workers(self, incarnations: Iterable[FacetIncarnation], now: float) -> None:
        """Take these facets off workers that are alive, to be placed again."""

    def move_as_precaution(self, incarnations: list[FacetIncarnation], now: float) -> None:
        """The same for facets that could stay, so that the move is worth no lost work."""
        self.move_facets_off_workers(incarnations, now)

    def takes_precautions(self, slowness: float = 1.0) -> bool:
        """Return whether it would pay to move a facet that could stay, from a host so slow."""
        return (1 - self.fraction_processed) * slowness > 1 - NEARLY_STREAMED

    # Going on from an earlier coordinator

    def start_numbering_from(self, first: int) -> None:
        """Give new attempts and incarnations numbers that no earlier coordinator has used."""
        self._ids = count(first)
        self.facets.start_numbering_from(first)

    def adopt(self, incarnation: FacetIncarnation) -> None:
        """Take over a facet that an earlier coordinator left in a worker's memory.

        Loading it only reads its ledger.
        """
        self.facets.adopt(incarnation)
        self.counts["facets_adopted"] += 1
        self.actions.append(LoadFacetOrder(incarnation))

    # Handing out units

    def set_preferred_nodes(self, homes: dict[int, str]) -> None:
        """From now on, give each of these units to the named node unless that would cost time."""
        self._by_home = UnitQueuesByNode(homes, self._turns, isinstance(self._turns, range))
        for unit in self._is_pending:
            self._by_home.add(unit)

    def _unit_sort_keys(self) -> NDArray[np.float64]:
        """Return a sort key for each unit: the costliest goes first, so that the pass ends evenly.

        That is the costliest, to keep the tail short.
        """
        return -self.plan.costs

    @property
    def has_units_left(self) -> bool:
        """Whether the pass has work units that have not been handed out."""
        return any(map(self._is_open, self._is_pending))

    def attempts_on(self, gridder: Worker) -> list[UnitAttempt]:
        """Return this pass's attempts that are running on a gridder, or are queued for its core."""
        return self._by_gridder.get(gridder, [])

    @property
    def active_attempt_count(self) -> int:
        """The number of attempts that are running on a gridder's core, or are queued for one."""
        return len(self.running) - len(self._off_cores)

    def has_unit_to_give(self, now: float) -> bool:
        """Tell whether `next_unit` might give any gridder one, so that it is worth asking each."""
        if self._withholds_units(now):
            return False
        has_one = self.quarantined is not None or self._has_pending_unit()
        has_one = has_one or self._last_without_rival(self._stranded) is not None
        return has_one or self._unit_to_repeat(now) is not None

    def _withholds_units(self, now: float) -> bool:
        return self.winding_down or now < self.paused_until or self._given_way > 0

    def _has_pending_unit(self) -> bool:
        while self._pending and not self._is_open(self._pending[0][1]):
            self._dequeue(heapq.heappop(self._pending)[1])
        return bool(self._pending)

    def next_unit(self, gridder: Worker, idle: bool, gridders: int, now: float) -> int | None:
        """Choose the work unit that this gridder should be given next, if any.

        `gridders` is how many share the last units of the pass.
        """
        if self._withholds_units(now) or self.cuts.excluded_gridders(gridder, now):
            return None
        if self.held[gridder] + self.unit_bytes > self.plan.outbox_bytes:
            return None
        if (alone := self.quarantined) is not None:
            if self._needs_computing(alone):
                due = alone not in self._by_unit and self._may_try(alone, gridder.node, now)
                return alone if due else None
            self.failures.clear(self._work(Part.UNIT, alone))
            self.quarantined = None
        slowness = self.speeds.slowness(gridder.node, now)
        stranded = self._last_without_rival(self._stranded)
        if stranded is not None and slowness == 1 and (idle or self._has_pending_unit()):
            return stranded
        if not self._has_pending_unit():
            # One that still writes may be the very gridder that is overdue.
            is_free = idle and not self._writing[gridder] and slowness == 1
            return self._unit_to_repeat(now, self._late.is_slow(gridder.node)) if is_free else None
        _, unit = self._pending[0]
        if slowness > 1 and self._is_better_left(unit, gridder, gridders, now):
            return None
        if self._by_home:
            crowd = gridders or len(self._by_gridder)
            pace = self._seconds_taken / self._cost_done if self._cost_done else OVERDUE
            patience = 1 + pace * self.cost / self.plan.unit_count
            chosen = self._by_home.choose(unit, gridder.node, crowd, self._is_open, now, patience)
            if chosen is None:
                return None
            unit = chosen
        # A unit queues behind another only if both will end before the rest of the pass does.
        # Otherwise it waits for whichever gridder is free first, which keeps the tail short.
        # With a remote store the rest includes the units under way, which lets more units queue.
        under_way = min(self._cost_on_cores, EARLY_SECONDS * gridders)
        rest = self._pending_cost + self.remote_store * under_way
        in_time = self._seconds_until_finished(unit, gridder) * gridders <= rest
        return unit if idle or in_time or not gridders else None

    def _is_better_left(self, unit: int, slow: Worker, gridders: int, now: float) -> bool:
        """Return whether a slow gridder would end this unit last, and quick ones are at work."""
        seconds = self.speeds.slowness(slow.node, now) * self._seconds_until_finished(unit, slow)
        return self._outlasts_pass(unit, seconds, gridders) and any(
            self.speeds.slowness(each.gridder.node, now) == 1 for each in self.running.values()
        )

    def _outlasts_pass(self, unit: int, seconds: float, gridders: int) -> bool:
        """Return whether so many planned seconds outlast both the pass and the unit elsewhere."""
        rest = (self._pending_cost + self._cost_on_cores / 2) / gridders if gridders else math.inf
        return seconds > max(rest, float(self.plan.costs[unit]))

    def find_stranded_units(self, gridders: int, now: float) -> None:
        """Put those units first in line that slow nodes have begun, and would end last.

        The costliest units go first, so to repeat them only at the end would make a long tail.
        """
        slow, late = self.speeds.slow(now), list[UnitAttempt]()
        pace = self._seconds_taken / self._cost_done if self._cost_done else math.inf
        for each in self.running.values() if slow else ():
            if (slowness := slow.get(each.gridder.node)) and not each.alone:
                left = slowness * each.cost - (now - each.since) / max(pace, 1e-9)
                if self._outlasts_pass(each.unit, left, gridders):
                    late.append(each)
        self._stranded = sorted((each.unit for each in late), key=self.plan.costs.__getitem__)

    def _may_try(self, unit: int, node: str, now: float) -> bool:
        work = self._work(Part.UNIT, unit)
        if now > self._unit_quorum[0] + 0.1:  # every gridder asks
            self._unit_quorum = now, self.quorum(work, now)
        return now >= unit_due(self.failures.rows(work), node, self._unit_quorum[1])

    @property
    def has_failed_alone(self) -> bool:
        """Whether a unit has failed in quarantine, so that even nodes set aside may try it."""
        unit = self.quarantined
        return unit is not None and bool(self.failures.rows(self._work(Part.UNIT, unit)).counted)

    def _seconds_until_finished(self, unit: int, gridder: Worker) -> float:
        """Return the estimated seconds until a gridder would finish this unit, after its present
        ones.
        """
        units = [unit, *(attempt.unit for attempt in self.attempts_on(gridder))]
        return float(self.plan.costs[units].sum())

    def begin(self, unit: int, gridder: Worker, now: float, id: int | None = None) -> UnitAttempt:
        """Record a new attempt at a unit, or with `id` one that an earlier coordinator began."""
        cost, alone = self._seconds_until_finished(unit, gridder), unit == self.quarantined
        adopted = id is not None
        attempt = UnitAttempt(
            next(self._ids) if id is None else id, unit, gridder, now, cost, alone, adopted
        )
        self.counts["units_speculated"] += unit in self._by_unit and not adopted
        self._dequeue(unit)
        if self._by_home:
            self._by_home.begun(gridder.node, now)
        self.running[attempt.id] = attempt
        self._by_gridder[gridder].append(attempt)
        self._cost_on_cores += self.plan.costs[unit]
        self._by_unit.setdefault(unit, []).append(attempt)
        self._hold(gridder, self.unit_bytes)
        self.first_begun = self.first_begun or now
        self.last_served = now
        return attempt

    def on_attempt_computed(self, attempt: UnitAttempt) -> None:
        """Note that an attempt has only its writing left, so that its gridder can take another
        unit.

        A unit that is being tried alone keeps its gridder.
        """
        if attempt.id in self.running and not attempt.alone:
            self._leave_core(attempt)
            self._off_cores[attempt.id] = attempt
            self._writing[attempt.gridder] += 1

    def on_attempt_abandoned(self, attempt: UnitAttempt) -> None:
        """Put a unit back in the queue, after an attempt ended through no fault of the unit's."""
        if self._end(attempt):
            self._enqueue([attempt.unit])

    def on_facet_worker_unreachable(self, attempt: UnitAttempt, host: Worker, now: float) -> None:
        """Put a unit back in the queue, because its gridder could not reach this facet worker."""
        self.on_facet_worker_missed(attempt, host, now)
        self.on_attempt_abandoned(attempt)

    def on_facet_worker_missed(self, attempt: UnitAttempt, host: Worker, now: float) -> None:
        """Note that an attempt's gridder could not reach this facet worker."""
        if attempt.id in self.running and self.facets.on(host):
            self.cuts.report(attempt.gridder, host, now)

    def pause(self, now: float) -> None:
        """Stop handing out units for a while, because the store is unavailable."""
        self.paused_until = now + STORE_PAUSE

    @contextmanager
    def giving_way(self) -> Iterator[None]:
        """Hand out no units within this block, so that some other traffic has the links."""
        self._given_way += 1
        try:
            yield
        finally:
            self._given_way -= 1

    def failed(
        self, attempt: UnitAttempt, reason: str, now: float, died: bool = False, counts: bool = True
    ) -> None:
        """Record a failure. Unless it `counts`, it only sends the unit to another node."""
        if attempt.id not in self.running:
            return
        self.on_attempt_abandoned(attempt)
        unit, node = attempt.unit, attempt.gridder.node
        work, outcome = self._work(Part.UNIT, unit), Outcome.DEATH if died else Outcome.ERROR
        row = Row(work, node, outcome, now, reason, Weight.SHARED, now - attempt.since)
        state = verdict(Rows((*self.failures.rows(work), row)))
        if attempt.alone and unit == self.quarantined:
            row = row._replace(weight=Weight.COUNTED if counts else Weight.EXCUSED)
        elif self.quarantined is None and state is Verdict.QUARANTINED:
            self.quarantined, row = unit, row._replace(weight=Weight.SPARED)
        self._report_failure(row)

    def on_gridder_crashed(self, attempt: UnitAttempt, when: float) -> None:
        """Blame a unit for its gridder's loss, if it was alone there and has yet to succeed."""
        if attempt.alone and attempt.unit == self.quarantined:
            work, node = self._work(Part.UNIT, attempt.unit), attempt.gridder.node
            reason, seconds = "Its gridder dies, perhaps for lack of memory.", when - attempt.since
            self._report_failure(Row(work, node, Outcome.DEATH, when, reason, seconds=seconds))

    def _work(self, part: Part, number: int) -> Work:
        return self._name._replace(part=part, number=number)

    def _report_failure(self, row: Row) -> None:
        """Add a unit's or a facet's failure to the table, and fail the run if that is faulty."""
        rows, work = self.failures.report(row), row.work
        counts = rows[-1].weight is Weight.COUNTED
        if counts and verdict(rows, self.quorum(work, row.when)) is Verdict.FAULTY:
            reason = f"{work.part.title()} {work.number} fails every time. {rows.reason}"
            self.actions.append(FailRunOrder(reason))

    def quorum(self, work: Work, now: float) -> Quorum:
        """Return the nodes that could confirm a failure of some of this pass's work."""
        if work.part is Part.UNIT:
            return self.failures.quorum(now, work, gridder_bytes=self.plan.gridder_bytes)
        size = PROCESS_BYTES + self.plan.overhead_bytes + self.plan.facet_bytes
        return self.failures.quorum(now, work, facet_bytes=size)

    def _record_success(self, attempt: UnitAttempt, spent: UnitCoreTime, now: float) -> bool:
        """Record a successful attempt, and return whether its result is the one that counts.

        If so, other attempts at the same unit are called off.
        """
        if not self._end(attempt):
            return False
        if attempt.unit == self.quarantined:
            self.quarantined = None
        work = self._work(Part.UNIT, attempt.unit)
        self.failures.report(Row(work, attempt.gridder.node, Outcome.SUCCESS, now))
        if not attempt.adopted:  # or most of its time was spent before this pass began
            self._cost_done += attempt.cost
            self._seconds_taken += now - attempt.since
            self._late.record(attempt.gridder, self._queued(attempt), now)
            for name, seconds in vars(spent).items():
                self.spent[name] += seconds
        if not self._needs_computing(attempt.unit):
            return False
        self.counts["units_adopted"] += attempt.adopted
        self.last_succeeded = now
        self.actions.extend(map(ReleaseAttemptOrder, self._by_unit.pop(attempt.unit, ())))
        return True

    def _end(self, attempt: UnitAttempt) -> bool:
        if self.running.pop(attempt.id, None) is None:
            return False
        if self._off_cores.pop(attempt.id, None):
            self._writing[attempt.gridder] -= 1
        else:
            self._leave_core(attempt)
        self._hold(attempt.gridder, -self.unit_bytes)
        if rivals := [each for each in self._by_unit.pop(attempt.unit, ()) if each != attempt]:
            self._by_unit[attempt.unit] = rivals
        return True

    def _hold(self, gridder: Worker, size: int) -> None:
        """Change what a gridder's outbox holds, after any change to its attempts."""
        self.held[gridder] += size
        is_blocked = self.held[gridder] > 0 and not self.attempts_on(gridder)
        (self.blocked.add if is_blocked else self.blocked.discard)(gridder)

    def _leave_core(self, attempt: UnitAttempt) -> None:
        self._by_gridder[attempt.gridder].remove(attempt)
        self._cost_on_cores -= self.plan.costs[attempt.unit]

    def _is_open(self, unit: int) -> bool:
        return unit not in self._by_unit and self._needs_computing(unit)

    def _enqueue(self, units: Iterable[int]) -> None:
        for unit in units:
            if unit not in self._is_pending and self._is_open(unit):
                self._is_pending.add(unit)
                self._pending_cost += self.plan.costs[unit]
                heapq.heappush(self._pending, (self._turns[unit], unit))
                if self._by_home:
                    self._by_home.add(unit)

    def _dequeue(self, unit: int) -> None:
        """The unit may stay in the heaps, from which it is dropped when it comes to the top."""
        if unit in self._is_pending:
            self._is_pending.remove(unit)
            self._pending_cost -= self.plan.costs[unit]
            if self._by_home:
                self._by_home.remove(unit)

    def _unit_to_repeat(self, now: float, only_overdue: bool = False) -> int | None:
        """Return a unit whose only attempt is overdue, or would end after that of an idle gridder.

        Among many gridders, the attempts are looked over only now and then.
        """
        if (gridders := len(self._by_gridder)) <= MANY_GRIDDERS:
            return next(self._overdue_units(now), None)
        repeats = len(self.running) - len(self._by_unit)
        is_tail = may_repeat(gridders, self.active_attempt_count, repeats)
        if now >= self._late.due:
            self._overdue = list(self._overdue_units(now))[::-1]
            queues = ((at, map(self._queued, own)) for at, own in self._by_gridder.items() if own)
            self._late.review(queues if is_tail else (), now)
        for units in self._overdue, self._late.units if is_tail and not only_overdue else []:
            if (unit := self._last_without_rival(units)) is not None:
                return unit
        return None

    def _last_without_rival(self, units: list[int]) -> int | None:
        while units and len(self._by_unit.get(units[-1], ())) != 1:
            units.pop()
        return units[-1] if units else None

    def _overdue_units(self, now: float) -> Iterator[int]:
        """Yield the units of the oldest attempts that have no rival, while those are overdue."""
        for attempt in self.running.values() if self._cost_done else ():
            if self._by_unit.get(attempt.unit) == [attempt]:
                expected = attempt.cost * self._seconds_taken / self._cost_done
                if now - attempt.since <= 1 + OVERDUE * expected:
                    return
                yield attempt.unit

    def _queued(self, attempt: UnitAttempt) -> Queued:
        return Queued(attempt.unit, float(self.plan.costs[attempt.unit]), attempt.since)

    # Keeping facets resident

    @property
    def lacks_model(self) -> bool:
        """Whether every copy of some part of the model is away, if the pass has a model."""
        return bool(self.facets.away) and not self._model_shards(0)

    def model_hosts(self, unit: int) -> Mapping[Worker, Sequence[FacetIncarnation]]:
        """Return the shards from which a unit may read the model, by their hosts."""
        return self.facets.hosts_of(self._model_shards(unit))

    def _model_shards(self, unit: int) -> frozenset[int]:
        absent = self.facets.left_out | self.facets.away
        return shards_to_read(self.shards, unit % self.shards.copies, absent)

    def demand(self, now: float, leaving: Collection[FacetIncarnation] = ()) -> FacetMemoryDemand:
        """Return the run's need for facet memory, as it is now or once the facets `leaving` have
        left.
        """
        held = self.facets.counts() - Counter(incarnation.host for incarnation in leaving)
        homeless = self.facets.homeless | {incarnation.facet for incarnation in leaving}
        shunned = {host for host, until in self._shunned.items() if now < until}
        plan, shards, current = self.plan, self.shards, self.facets.current
        demand = FacetMemoryDemand(
            plan.facet_bytes, plan.overhead_bytes, sorted(homeless), held, shunned
        )
        if not (homeless and shards.terms):
            return demand
        terms = {e: current[e].host for e in current.keys() - homeless if e in shards.serving}
        copies = (e for lost in homeless if lost in shards.serving for e in shards.copies_of(lost))
        racks = {terms[each].rack for each in copies if each in terms}
        spare = spare_copies(shards, homeless, self.facets.left_out)
        return replace(demand, model_hosts=set(terms.values()), copy_racks=racks, spare=spare)

    def place(self, homes: Homes) -> None:
        """Load facets in their new homes, and do without the spare copies that have none."""
        hosts = {facet: host for host, facets in homes.items() for facet in facets}
        staying = {facet: each.host for facet, each in self.facets.current.items()}
        separate_copies(self.shards, hosts, staying)
        for facet in sorted(self._failing_facets().keys() & hosts.keys()):
            self._exchange_if_failed_there(facet, hosts)
        for facet, host in hosts.items():
            self.actions.append(LoadFacetOrder(self.facets.place(facet, host)))
        self.facets.leave_out(spare_copies(self.shards, self.facets.homeless, self.facets.left_out))

    def _exchange_if_failed_there(self, facet: int, hosts: dict[int, Worker]) -> None:
        """Let a facet change places with another, if the only room for it is where it has failed.

        Otherwise no second node could confirm its failure. A node does this once until some facet
        succeeds on it, or a sick node would take every facet in turn, and waste its work.
        """
        failing = self._failing_facets()
        host, failed = hosts[facet], failing[facet].tried_nodes
        if host.node not in failed or host.node in self._exchanged:
            return
        everywhere = hosts | {other: each.host for other, each in self.facets.current.items()}
        for other, place in everywhere.items():
            if place.node not in failed and other not in failing:
                if other not in hosts:
                    self.evict_facet(self.facets.current[other])
                hosts[facet], hosts[other] = place, host
                self._exchanged.add(host.node)
                return

    def shun(self, host: Worker, now: float) -> None:
        """Keep this pass's facets off a worker for a while, which is longer each time."""
        self._shunned[host] = now + SHUN_SECONDS * 2 ** self._times_shunned[host]
        self._times_shunned[host] += 1
        self.cuts.forget(host)

    def evict_facet(self, incarnation: FacetIncarnation) -> None:
        """Free a facet from its worker's memory.

        It is placed again, and loaded from what is durable.
        """
        if self.facets.is_current(incarnation):
            self.facets.lose(incarnation.facet)
            self.actions.append(DropFacetOrder(incarnation))

    # Facets that fail

    def on_facet_error(
        self,
        incarnation: FacetIncarnation,
        reason: str,
        now: float,
        died_after: float | None = None,
        counts: bool = True,
    ) -> None:
        """Discard a facet whose worker raised an exception, and fail the run if that keeps
        happening, on enough nodes.

        Args:
            incarnation: Of the facet.
            reason: A sentence for the user.
            now: The time.
            died_after: The seconds that it had worked, if a process that worked on it has died.
            counts: False if the node or the store is known to be at fault.
        """
        if not self.facets.is_current(incarnation):
            return
        self.evict_facet(incarnation)
        work, node = self._work(Part.FACET, incarnation.facet), incarnation.host.node
        outcome = Outcome.ERROR if died_after is None else Outcome.DEATH
        weight = Weight.COUNTED if counts else Weight.EXCUSED
        seconds = min(died_after or 0.0, LONGEST_FACET_TRY)
        self._report_failure(Row(work, node, outcome, now, reason, weight, seconds))

    def on_facet_succeeded(self, incarnation: FacetIncarnation, now: float) -> None:
        """Note that a facet has saved or finished its work, so its failures were not its own."""
        work, node = self._work(Part.FACET, incarnation.facet), incarnation.host.node
        self._exchanged.discard(node)
        self.failures.report(Row(work, node, Outcome.SUCCESS, now))

    def _failing_facets(self) -> dict[int, Rows]:
        facets = self.failures.by_work[Part.FACET]
        return {work.number: rows for work, rows in facets.items() if work.run == self._name.run}

    def facet_rest(self, incarnation: FacetIncarnation, now: float) -> float:
        """Return the seconds to wait before loading a facet, which are 0 unless it has failed."""
        rows = self.failures.rows(self._work(Part.FACET, incarnation.facet))
        return max(0.0, facet_due(rows, incarnation.host.node) - now) if rows else 0.0

    def nodes_to_avoid(self) -> list[set[str]]:
        """Return sets of nodes that facets should avoid, from the widest to the most necessary.

        The last is for the facet that has failed on most nodes, which needs to try others.
        """
        failing, homeless = self._failing_facets(), self.facets.homeless
        if not failing:
            return []
        first = max(failing, key=lambda f: (f in homeless, len(failing[f].agreeing_nodes)))
        everywhere = {row.node for rows in failing.values() for row in rows}
        return [everywhere, failing[first].tried_nodes, failing[first].agreeing_nodes]

    def worker_lost(self, worker: Worker, now: float, stalled: bool = False) -> None:
        """Take back a worker's work, and send it elsewhere. This alone blames only its node.

        `stalled` says that it was held up by the store.
        """
        for attempt in list(self.attempts_on(worker)):
            reason = _STALLED if stalled else "Its gridder dies, or stops answering."
            self.failed(attempt, reason, now, died=True, counts=False)
        for attempt in [each for each in self._off_cores.values() if each.gridder == worker]:
            self.on_attempt_abandoned(attempt)
        for incarnation in self.facets.on(worker):
            self.lost_hosts.add(worker)
            if stalled:
                self.on_facet_error(incarnation, _STALLED, now, died_after=0.0, counts=False)
                continue
            work, reason = self._work(Part.FACET, incarnation.facet), "Its facet worker dies."
            self.failures.report(Row(work, worker.node, Outcome.DEATH, now, reason, Weight.NONE))
            self.evict_facet(incarnation)
        self.cuts.forget(worker)
        self.pace.restart(now)  # waiting for the lost worker made others look slow
        self._by_gridder.pop(worker, None)
        del self.held[worker], self._writing[worker]
        self.blocked.discard(worker)
