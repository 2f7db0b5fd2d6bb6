"""The invert pass: get every unit into every facet, at least once. Ledgers make that exactly once.

The table of which facet has which unit is only a copy, used to decide what to grid and offer.
A facet's own ledger is the truth, and replaces the copy whenever the facet is loaded.

A unit that some facet turns out to lack is offered again from its gridder's log. Only if that
fails is it gridded again.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass
from itertools import compress
from typing import Any

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Tally
from skyfacet.planning import Plan
from skyfacet.planning.shards import Shards
from skyfacet.scheduler.messages import (
    DeliveryReport,
    FacetIncarnation,
    UnitGriddedReport,
    Worker,
)
from skyfacet.scheduler.offers import Deliveries, OfferedUnit, Offers, Parcel, Takers
from skyfacet.scheduler.residency import FacetsByHost
from skyfacet.scheduler.schedule import DropFacetOrder, ReleaseAttemptOrder, Schedule, UnitAttempt
from skyfacet.scheduler.speeds import FAR_SLOWER
from skyfacet.state.records import Checkpoint
from skyfacet.store import Ref

REST = 2.0
"""After a checkpoint, its worker begins no other for this many times as long as that one took.
A facet takes no units while it is folded, so a short interval could otherwise stop the stream."""

MIN_REPLAY_SECONDS = 5.0
"""However few units are gridded again, it takes about so long."""

QUICKEST_SAVE_SECONDS = 1.0
"""No checkpoint that matters takes less on a sound host."""

FEW_SAVES = 4
"""So many checkpoints may always be under way, and on a large cluster as many as `REST` allows on
average. If a slow store were asked for all at once, it would finish none for a long time."""

UNSAVED_HOST_SECONDS = 7500.0
"""A facet is saved once replaying its units would take the pass this long, divided by the number of
hosts, since faults come that much more often. That is 15 s among 500: see journal/uptime.md."""

SAVES_APART = 30.0
"""That rule leaves at least so many times a checkpoint's duration before the facet's next,
or saving large facets would cost more than their loss."""

ONE_FAULT_SECONDS = 10.0
"""Workers that are lost within this long of each other count as one fault."""

FEW_HOSTS = 32
"""A unit for up to so many hosts is offered at once. Others wait for the next tick, in a parcel,
which is sooner than so many hosts are called anyway."""

_NONE = -1  # in place of an attempt's number


@dataclass(frozen=True)
class SendOffersOrder:
    """An order to send a facet worker its new offers of work, until its `backlog` is empty."""

    host: Worker


@dataclass(frozen=True)
class SaveCheckpointOrder:
    """An order to save a facet's checkpoint."""

    incarnation: FacetIncarnation


@dataclass(frozen=True)
class FinishFacetOrder:
    """An order to write a facet's final result, now that it has all that it needs."""

    incarnation: FacetIncarnation


@dataclass(frozen=True)
class SaveFinishedOrder:
    """An order to save checkpoints of finished facets, since the pass stops before its end."""

    facets: tuple[int, ...]


@dataclass(frozen=True)
class TrimLogOrder:
    """An order for a gridder to drop a unit from its log, since every facet has it durably."""

    attempt: UnitAttempt


@dataclass
class _Gridding:
    attempt: UnitAttempt
    result: UnitGriddedReport
    replayed: bool = False  # it is in the gridder's log, and takes no room in its outbox


class InvertSchedule(Schedule):
    """The state machine of an invert: which units to grid, and which facets to save or finish."""

    def __init__(
        self,
        plan: Plan,
        checkpointed: Collection[int],
        checkpoint_seconds: float,
        now: float,
        shards: Shards | None = None,
        awaited: Mapping[int, Sequence[int]] | None = None,
    ) -> None:
        """`awaited` are the shards whose results each facet needs before it can finish."""
        super().__init__(plan, now, shards)
        facet_count, summing = self.shards.count, self.shards.summing
        self.awaited = awaited or {}
        self.tiles: dict[int, tuple[Any, Tally]] = dict.fromkeys(
            range(summing, facet_count), (None, Tally())
        )
        """What each finished facet has written. A term of the model has nothing to write."""
        self.backlog: Counter[Worker] = Counter()
        """Offers that each facet worker has not answered yet."""
        # Until a checkpoint has been read, we grid nothing on its account.
        self._reach = self.shards.reach(plan)
        self._has = np.repeat(~self._reach, self.shards.facets, axis=1)
        self._units_due = np.repeat(self._reach.sum(axis=0), self.shards.facets)
        self._durable = self._has.copy()  # as far as we know
        self._has[:, list(checkpointed)] = True
        self._lacking = facet_count - self._has.sum(axis=1)  # [unit]: how many facets lack it
        self._units_in = np.zeros(facet_count, int)
        self._shares = plan.costs / plan.costs.sum()
        self._shares_in = np.zeros(facet_count)
        self._gridded_before = np.zeros(plan.unit_count, bool)
        self._griddings: dict[int, _Gridding] = {}  # by unit
        self._offered_attempt = np.full(plan.unit_count, _NONE)  # of each one's gridding
        self._awaited = np.zeros(self._has.shape, bool)  # the facets that have been offered that
        self._awaited_count = np.zeros(plan.unit_count, int)  # the sum of each row of that
        self._pulled = np.zeros((2, plan.unit_count))  # its bytes and subgrids, for each shard
        self._open_parcels: dict[int, tuple[FacetsByHost, list[OfferedUnit]]] = {}
        """The offers that no host has yet, by the id of the object that names their takers."""
        self._logged: dict[int, tuple[UnitAttempt, UnitGriddedReport]] = {}  # by unit
        self._adopted: set[FacetIncarnation] = set()
        self._unsent: defaultdict[Worker, Offers] = defaultdict(Offers)
        self._interval = checkpoint_seconds
        stagger = np.linspace(0.5, 1, facet_count)
        self._save_due: list[float] = (now + checkpoint_seconds * stagger).tolist()
        self._faults, self._last_fault = 0, -math.inf
        self._save_seconds = 0.5 + plan.facet_bytes / 1e8  # a guess, until one has been timed
        self._latest_save = [0.0] * self._reach.shape[1]  # its seconds, by layer
        self._share_reaching: list[float] = (self._shares @ self._reach).tolist()  # likewise
        self._early = [1 - facet * 0.618034 % 1 / 2 for facet in range(facet_count)]  # at first
        self._saved_at = [now] * facet_count
        self._units_saved = np.zeros(facet_count, int)
        self._saving: dict[FacetIncarnation, float] = {}  # since when
        self.lacks_room_to_save = False
        """Whether the store had no room for the last checkpoint that fell due."""
        self._written: set[FacetIncarnation] = set()  # those of them that only await a commit
        self._is_saving_finished = False
        self._resting: dict[Worker, float] = {}  # until when
        self._leaving: dict[FacetIncarnation, float] = {}  # with the time when we stop waiting
        self._moved: set[int] = set()  # away by our choice, and not by a fault
        self._may_stay: set[FacetIncarnation] = set()  # of those leaving, if they cannot be saved
        self._stayed: set[int] = set()  # and have had no checkpoint since
        self._last_tick = now
        self._enqueue(np.flatnonzero(self._lacking).tolist())

    @property
    def unit_bytes(self) -> int:
        return self.plan.unit_image_bytes

    @property
    def fraction_processed(self) -> float:
        """The fraction of the pass that has reached every facet.

        Other units may have to be gridded again.
        """
        return float(self._shares[self._lacking == 0].sum())

    @property
    def fraction_added_by_facet(self) -> list[float]:
        away = self.facets.away
        shares = enumerate(self._shares_in[: self.shards.facets].tolist())
        return [0.0 if facet in away else share for facet, share in shares]

    def processed_units_mask(self, units: NDArray[np.intp]) -> NDArray[np.bool_]:
        return self._lacking[units] == 0

    @property
    def done(self) -> bool:
        return len(self.tiles) == self.shards.count

    @property
    def can_suspend_without_loss(self) -> bool:
        """Whether all work is saved, so that the pass could be suspended at no cost."""
        return self._is_at_rest() and not any(map(self._is_unsaved, self.tiles))

    def _withholds_units(self, now: float) -> bool:
        if self.lacks_room_to_save:  # only its end can free its memory, even if it should stop
            return now < self.paused_until
        return super()._withholds_units(now)

    def _is_at_rest(self) -> bool:
        """Tell whether nothing is under way, and all sums are saved.

        A facet that has all that it needs is not saved, but is about to be finished.
        """
        serving = self.facets.current.keys() - self.facets.away - self.tiles.keys()
        busy = self._saving or any(self._is_unsaved(f) or self._is_ready(f) for f in serving)
        return self._is_drained() and not (busy or self._is_saving_finished or self.done)

    def _is_drained(self) -> bool:
        if self.running:
            return False
        awaited = np.flatnonzero(self._awaited[list(self._griddings)].any(axis=0))
        return self.facets.homeless.issuperset(awaited.tolist())

    def _needs_computing(self, unit: int) -> bool:
        return self._lacking[unit] > 0 and unit not in self._griddings

    def _enqueue(self, units: Iterable[int]) -> None:
        for unit in units:
            if unit in self._logged and self._is_open(unit):
                self._offer(self._new_gridding(*self._logged[unit], replayed=True))
            else:
                super()._enqueue([unit])

    # Going on from an earlier coordinator

    def adopt(self, incarnation: FacetIncarnation) -> None:
        """Take over a facet that an earlier coordinator left in a worker's memory.

        As with a checkpoint, nothing is gridded on its account until its ledger is read.
        """
        super().adopt(incarnation)
        self._adopted.add(incarnation)
        self._lacking -= ~self._has[:, incarnation.facet]
        self._has[:, incarnation.facet] = True

    def adopt_logged_unit(
        self, id: int, unit: int, gridder: Worker, result: UnitGriddedReport
    ) -> None:
        """Note that a gridder has an earlier coordinator's attempt at this unit in its log."""
        self._logged[unit] = UnitAttempt(id, unit, gridder, 0.0, 0.0, False, adopted=True), result
        self._enqueue([unit])

    # From a gridder's outbox into the facets

    def on_unit_gridded(self, attempt: UnitAttempt, result: UnitGriddedReport, now: float) -> None:
        if not self._record_success(attempt, result.spent, now):
            self.actions.append(ReleaseAttemptOrder(attempt))
            return
        self.counts["units_replayed"] += bool(self._gridded_before[attempt.unit])
        self.counts["visibilities"] += result.visibilities
        self._gridded_before[attempt.unit] = True
        self._hold(attempt.gridder, result.image_bytes)
        if result.logged:
            self._logged[attempt.unit] = attempt, result
        self._offer(self._new_gridding(attempt, result))

    def _new_gridding(
        self, attempt: UnitAttempt, result: UnitGriddedReport, replayed: bool = False
    ) -> _Gridding:
        unit, layers = attempt.unit, max(int(self._reach[attempt.unit].sum()), 1)
        self._offered_attempt[unit], self._awaited[unit] = attempt.id, False
        self._awaited_count[unit] = 0
        self._pulled[:, unit] = result.contribution_bytes // layers, result.subgrids / layers
        self._griddings[unit] = _Gridding(attempt, result, replayed)
        return self._griddings[unit]

    def take_offers(self, host: Worker) -> Offers:
        return self._unsent.pop(host, None) or Offers()

    def on_offers_answered(self, host: Worker, deliveries: Deliveries, now: float) -> None:
        for takers, offers in deliveries.taken.by_takers():
            self._on_answered(host, offers, takers, takers)
        for delivery in deliveries.flawed:
            self.on_offer_delivered(host, delivery, now)

    def on_offer_delivered(self, host: Worker, delivery: DeliveryReport, now: float) -> None:
        offer = delivery.offer
        for incarnation, reason in delivery.broken.items():
            self.on_facet_error(incarnation, reason, now)
        gridding = self._griddings.get(offer.unit)
        is_wanted = gridding and gridding.attempt.id == offer.gridding
        if delivery.unreachable and is_wanted and any(map(self.facets.is_current, offer.facets)):
            self.cuts.report(offer.gridder, host, now)
        numbers = np.array([[offer.gridding], [offer.unit], [offer.contribution_bytes]])
        self._on_answered(host, numbers, offer.facets, delivery.applied)

    def _on_answered(
        self,
        host: Worker,
        offers: NDArray[np.int64],
        takers: Takers,
        applied: Sequence[FacetIncarnation],
    ) -> None:
        """Note that some units were offered to these `takers`, and `applied` to some of them.

        `offers` are as in `AnsweredOffers`.
        """
        attempts, units, sizes = offers
        self.backlog[host] -= len(units)
        self._note(set(units.tolist()), list(filter(self.facets.is_serving, applied)))
        answered = [each.facet for each in takers if self.facets.is_current(each)]
        wanted = units[self._offered_attempt[units] == attempts]
        self._stop_awaiting(wanted, answered)
        for unit in dict.fromkeys(wanted[self._awaited_count[wanted] == 0].tolist()):
            self._free_unit_if_added(self._griddings[unit])
        self.pace.note_answers(host, len(units))
        self.pace.record(host, size=len(applied) * int(sizes.sum()))
        size, subgrids = self._pulled[:, wanted].sum(axis=1).tolist()
        self.counts["exchanged_bytes"] += round(size * len(applied))
        self.counts["contributions"] += round(subgrids * len(applied))

    def _offer(self, gridding: _Gridding, only: int | None = None) -> None:
        """Offer a unit to the serving facets that lack it, or to `only` one of them."""
        attempt, size = gridding.attempt, gridding.result.contribution_bytes
        offered = OfferedUnit(attempt.id, attempt.unit, attempt.gridder, size, gridding.replayed)
        if only is None:
            lacking = np.flatnonzero(~self._has[attempt.unit]).tolist()
        else:
            lacking = [] if self._has[attempt.unit, only] else [only]
        takers = frozenset(lacking) - self.facets.away
        self._awaited[attempt.unit, np.fromiter(takers, int, len(takers))] = True
        self._awaited_count[attempt.unit] = np.count_nonzero(self._awaited[attempt.unit])
        hosts = self.facets.hosts_of(takers)  # the same object, until a facet moves
        self._open_parcels.setdefault(id(hosts), (hosts, []))[1].append(offered)
        if not self.running:
            self._send_parcels()
        elif len(hosts) <= FEW_HOSTS:
            self._send_parcel(*self._open_parcels.pop(id(hosts)))
        self._free_unit_if_added(gridding)

    def _send_parcels(self) -> None:
        parcels, self._open_parcels = self._open_parcels, {}
        for hosts, units in parcels.values():
            self._send_parcel(hosts, units)

    def _send_parcel(self, hosts: FacetsByHost, units: list[OfferedUnit]) -> None:
        parcel = Parcel(units)
        for host, own in hosts.items():
            self._unsent[host].parcels[own].append(parcel)
            if not self.backlog[host]:
                self.actions.append(SendOffersOrder(host))
            self.backlog[host] += len(units)

    def _note(self, units: Collection[int], takers: list[FacetIncarnation]) -> None:
        """Enter in the table that each of these facets has each of these units."""
        rows, facets = np.fromiter(units, int), np.array([each.facet for each in takers], int)
        new = ~self._has[rows[:, None], facets]
        self._has[rows[:, None], facets] = True
        gained = new.sum(axis=0)
        self._lacking[rows] -= new.sum(axis=1)
        self._units_in[facets] += gained
        self._shares_in[facets] += self._shares[rows] @ new
        for incarnation in compress(takers, gained.tolist()):
            self._finish_if_ready(incarnation)

    def _free_unit_if_added(self, gridding: _Gridding) -> None:
        """Let the gridder free a unit's result, if every facet has added it.

        A facet that is away may turn out to lack any unit that can reach it. Until it is back, such
        a unit is freed only if it can be offered from the log. That keeps the others supplied.
        """
        attempt, in_outbox = gridding.attempt, not gridding.replayed
        if self._awaited_count[attempt.unit]:
            return
        if not self._reaches_absent_facet(attempt.unit):
            self._forget(gridding)
        elif in_outbox and gridding.result.logged and self._most_facets_serve():
            gridding.replayed = True
            self._hold(attempt.gridder, -gridding.result.image_bytes)
        else:
            return
        if in_outbox:
            self.actions.append(ReleaseAttemptOrder(attempt))

    def _await_nothing_of(self, facet: int) -> tuple[NDArray[np.int64], NDArray[np.bool_]]:
        """Forget a facet's offers. Return the gridded units, and which now await no facet."""
        units = np.fromiter(self._griddings, int, len(self._griddings))
        self._stop_awaiting(units, [facet])
        return units, self._awaited_count[units] == 0

    def _stop_awaiting(self, units: NDArray[np.int64], facets: list[int]) -> None:
        pairs = units[:, None], np.array(facets, int)
        self._awaited_count[units] -= self._awaited[pairs].sum(axis=1)  # once for a repeated unit
        self._awaited[pairs] = False

    def _reaches_absent_facet(self, unit: int) -> bool:
        layers = {facet // self.shards.facets for facet in self.facets.away}
        return any(self._reach[unit, layer] for layer in layers)

    def _most_facets_serve(self) -> bool:
        return 2 * len(self.facets.away) <= self.shards.count

    def _forget(self, gridding: _Gridding) -> None:
        unit = gridding.attempt.unit
        del self._griddings[unit]
        self._offered_attempt[unit] = _NONE
        if self._lacking[unit]:  # it could not be pulled, so a second try would only cost time
            self._logged.pop(unit, None)
        else:
            self.counts["units_from_logs"] += gridding.replayed
        if not gridding.replayed:
            self._hold(gridding.attempt.gridder, -gridding.result.image_bytes)
        self._enqueue([unit])

    def _note_durable(self, facet: int, units: NDArray[np.bool_]) -> None:
        self._durable[:, facet] |= units
        logged = np.fromiter(self._logged, int)
        for unit in logged[self._durable[logged].all(axis=1)].tolist():
            if unit not in self._griddings:
                self.actions.append(TrimLogOrder(self._logged.pop(unit)[0]))

    # The life of a facet

    def on_facet_loaded(self, incarnation: FacetIncarnation, ledger: NDArray[np.bool_]) -> None:
        if not self.facets.is_current(incarnation):
            return
        facet = incarnation.facet
        self.facets.away.remove(facet)
        reach = self._reach_of(facet)
        ledger, has = ledger & reach, ledger | ~reach
        self.counts["facets_restored"] += bool(ledger.any()) and facet not in self._moved
        self._moved.discard(facet)
        forgotten = np.flatnonzero(self._has[:, facet] & ~has)
        self._lacking += self._has[:, facet].astype(int) - has
        self._has[:, facet] = has
        self._units_in[facet] = int(ledger.sum())
        self._shares_in[facet] = float(self._shares[ledger].sum())
        if incarnation in self._adopted:  # what it holds may be in no checkpoint
            self._units_saved[facet] = 0
        elif facet not in self.tiles:
            self._units_saved[facet] = self._units_in[facet]
        units, is_answered = self._await_nothing_of(facet)
        for unit in units[is_answered | ~has[units]].tolist():
            self._offer(self._griddings[unit], only=facet)
        self._enqueue(forgotten.tolist())
        self._finish_if_ready(incarnation)

    def checkpoint_to_commit(
        self, incarnation: FacetIncarnation, copies: tuple[Ref, ...], ledger: NDArray[np.bool_]
    ) -> Checkpoint | None:
        """Return the checkpoint to commit for what a facet has saved, or None if that copy is
        obsolete.
        """
        if not self.facets.is_current(incarnation):
            return None
        self._units_saved[incarnation.facet] = int(ledger.sum())
        self._stayed.discard(incarnation.facet)
        self._note_durable(incarnation.facet, ledger)
        done = self._shares[ledger].sum() / self._shares[self._reach_of(incarnation.facet)].sum()
        return Checkpoint(copies, int(ledger.sum()), float(done))

    def _reach_of(self, facet: int) -> NDArray[np.bool_]:
        return self._reach[:, facet // self.shards.facets]

    @property
    def saves_under_way(self) -> int:
        """The number of checkpoints that have yet to take their room in the store."""
        return len(self._saving) - len(self._written)

    def on_checkpoint_written(self, incarnation: FacetIncarnation) -> None:
        """Note that a checkpoint only awaits its commit, which a spent budget may delay."""
        self._written.add(incarnation)

    def on_checkpoint_save_ended(self, incarnation: FacetIncarnation, now: float) -> None:
        """Note that the saving of a facet's checkpoint has ended, whether or not it was
        committed.
        """
        seconds, was_written = now - self._saving.pop(incarnation), incarnation in self._written
        self._written.discard(incarnation)
        self.counts["saving_seconds"] += round(seconds)
        self._save_seconds = (self._save_seconds + seconds) / 2
        self._resting[incarnation.host] = now + REST * seconds
        facet = incarnation.facet
        self._saved_at[facet], self._save_due[facet] = now, now + self._interval
        self._early[facet], self._latest_save[facet // self.shards.facets] = 1.0, seconds
        if incarnation in self._may_stay and not was_written:
            self._stop_waiting(incarnation)
        elif incarnation in self._leaving:
            self._leave(incarnation, now)

    def on_facet_finished(self, incarnation: FacetIncarnation, tile: object, tally: Tally) -> None:
        """Note that a facet's final tile is durable, so that its worker may now die at no cost."""
        if self.facets.is_serving(incarnation):
            is_new = incarnation.facet not in self.tiles
            self.tiles[incarnation.facet] = tile, tally
            self._durable[:, incarnation.facet] = True
            self._retire(incarnation)
            units, is_answered = self._await_nothing_of(incarnation.facet)
            for unit in units[is_answered].tolist():
                self._free_unit_if_added(self._griddings[unit])
            for facet, others in self.awaited.items():
                waiting = self.facets.current.get(facet)
                if (
                    is_new
                    and incarnation.facet in others
                    and waiting
                    and self.facets.is_serving(waiting)
                ):
                    self._finish_if_ready(waiting)

    def on_finished_facets_saved(self, facets: Iterable[int]) -> None:
        """Note that a `SaveFinishedOrder` has ended, and that these facets need no other."""
        self._is_saving_finished = False
        for facet in facets:
            self._units_saved[facet] = self.plan.unit_count

    def _retire(self, incarnation: FacetIncarnation) -> None:
        self.facets.finish(incarnation.facet)
        self.actions.append(DropFacetOrder(incarnation, keep_result=True))

    def _finish_if_ready(self, incarnation: FacetIncarnation) -> None:
        if self._is_ready(incarnation.facet) and incarnation.facet not in self.tiles:
            self.actions.append(FinishFacetOrder(incarnation))

    def _is_ready(self, facet: int) -> bool:
        """Tell whether a facet has all its units, and every result that it awaits."""
        is_whole = self._units_in[facet] == self._units_due[facet]
        return bool(is_whole) and all(each in self.tiles for each in self.awaited.get(facet, ()))

    def _is_unsaved(self, facet: int) -> bool:
        return bool(self._units_in[facet] > self._units_saved[facet])

    def move_facets_off_workers(self, incarnations: Iterable[FacetIncarnation], now: float) -> None:
        """Move facets off their workers, once they have a fresh checkpoint.

        The wait for that is no longer than it would take to replay their units instead. A far
        slower host is not even asked, if the gridders' logs make that the quicker way.
        """
        for incarnation in incarnations:
            if self._is_ready(facet := incarnation.facet):
                continue
            self.counts["facets_moved"] += 1
            self._moved.add(facet)
            self.facets.away.add(facet)
            slowness = self.speeds.slowness(incarnation.host.node, now)
            is_starved = slowness >= FAR_SLOWER
            seconds = (self._regridding_seconds if is_starved else self._replay_seconds)(facet, now)
            if is_starved and seconds < slowness * QUICKEST_SAVE_SECONDS:
                self.evict_facet(incarnation)
            else:
                self._leaving[incarnation] = now + seconds
                self._leave(incarnation, now)

    def move_as_precaution(self, incarnations: list[FacetIncarnation], now: float) -> None:
        super().move_as_precaution(incarnations, now)
        soon = now + MIN_REPLAY_SECONDS
        self._may_stay |= {each for each in incarnations if self._leaving.get(each, now) > soon}

    def takes_precautions(self, slowness: float = 1.0) -> bool:
        return not self._stayed and super().takes_precautions(slowness)

    def _replay_seconds(self, facet: int, now: float) -> float:
        """Estimate how long it would take to make a facet's unsaved work again.

        A facet that has fallen behind has only a part of what was gridded since it was saved.
        """
        age, saved = now - self._saved_at[facet], self._units_saved[facet]
        share = float((self._units_in[facet] - saved) / max(self._units_in.max() - saved, 1))
        return min(age, max(MIN_REPLAY_SECONDS, share * age))

    def _regridding_seconds(self, facet: int, now: float) -> float:
        """Estimate the same for only those units that no gridder still has."""
        since_saved = (self._gridded_before | self._has[:, facet]) & ~self._durable[:, facet]
        gone = self._has[:, facet] & since_saved
        gone[[*self._logged, *self._griddings]] = False
        share = self._shares[gone].sum() / (self._shares[since_saved].sum() or 1)
        return float(share) * (now - self._saved_at[facet])

    def _leave(self, incarnation: FacetIncarnation, now: float) -> None:
        if not (self.facets.is_current(incarnation) and self._is_unsaved(incarnation.facet)):
            self._stop_waiting(incarnation)
        elif incarnation not in self._saving:
            self._save(incarnation, now)

    def _stop_waiting(self, incarnation: FacetIncarnation) -> None:
        """Evict a facet that is leaving, or let it serve again if that saves its work."""
        del self._leaving[incarnation]
        facet, may_stay = incarnation.facet, incarnation in self._may_stay
        self._may_stay.discard(incarnation)
        if not (may_stay and self.facets.is_current(incarnation) and self._is_unsaved(facet)):
            self.evict_facet(incarnation)
            return
        self.counts["facets_moved"] -= 1
        self._moved.discard(facet)
        self._stayed.add(facet)
        self.facets.away.discard(facet)
        for gridding in list(self._griddings.values()):
            if not self._awaited[gridding.attempt.unit, facet]:
                self._offer(gridding, only=facet)

    def _save(self, incarnation: FacetIncarnation, now: float) -> None:
        self._saving[incarnation] = now
        self.actions.append(SaveCheckpointOrder(incarnation))

    def tick(self, now: float) -> None:
        elapsed, self._last_tick = now - self._last_tick, now
        self._send_parcels()
        for host, waiting in (+self.backlog).items():
            self.pace.record(host, elapsed, waiting=waiting)
        if not self.facets.away:
            self.pace.starve(elapsed * len(self.blocked))
        for incarnation in [each for each, until in self._leaving.items() if now > until]:
            is_store_sound = self.paused_until < self._saved_at[incarnation.facet]
            if is_store_sound and self.speeds.slowness(incarnation.host.node, now) >= FAR_SLOWER:
                self._may_stay.discard(incarnation)  # it would take as long again to finish there
            self._stop_waiting(incarnation)
        if self.winding_down and self._is_drained():
            self._resting.clear()
            self._save_due = [min(due, now) for due in self._save_due]
            if self._is_at_rest() and (unsaved := sorted(filter(self._is_unsaved, self.tiles))):
                self._is_saving_finished = True
                self.actions.append(SaveFinishedOrder(tuple(unsaved)))
        self._resting = {host: until for host, until in self._resting.items() if now < until}
        # Others may be waiting for this run's memory, so its facets must share their commits.
        busy = self._saving.keys() - self._written if self.winding_down else self._saving
        occupied = {incarnation.host for incarnation in busy} | self._resting.keys()
        most = max(FEW_SAVES, len(self.facets.hosts) / (1 + REST))
        unsaved = np.flatnonzero(self._units_in > self._units_saved).tolist()
        serving = (self.facets.current.keys() & unsaved) - self.facets.away
        for due, facet in sorted((self._due(each), each) for each in serving):
            if now < due or (len(self._saving) >= most and not self.winding_down):
                break
            incarnation = self.facets.current[facet]
            wanted = not self._is_ready(facet) and incarnation not in self._saving
            if wanted and incarnation.host not in occupied:
                occupied.add(incarnation.host)
                self._save(incarnation, now)

    def _due(self, facet: int) -> float:
        """Return when a facet should next be saved, which is sooner if faults are likely.

        Young's formula gives the interval that makes saving and redoing cost the least together.
        A single fault says little about the next, so it is not counted.
        """
        due = min(self._save_due[facet], self._saved_at[facet] + self._longest_unsaved(facet))
        if self._faults < 2:
            return due
        between_faults = (self._last_tick - self.began) / (self._faults - 1)
        best = math.sqrt(2 * self._save_seconds * between_faults)
        return min(due, self._saved_at[facet] + best)

    def _longest_unsaved(self, facet: int) -> float:
        """Return the seconds between checkpoints that keep a facet's loss cheap for the pass."""
        layer = facet // self.shards.facets
        exposure = self._share_reaching[layer] * len(self.facets.hosts)
        wanted = self._early[facet] * UNSAVED_HOST_SECONDS / exposure if exposure else math.inf
        return max(wanted, SAVES_APART * self._latest_save[layer])

    def worker_lost(self, worker: Worker, now: float, stalled: bool = False) -> None:
        if now >= self._last_fault + ONE_FAULT_SECONDS:
            self._faults, self._last_fault = self._faults + 1, now
        self._moved -= {incarnation.facet for incarnation in self.facets.on(worker)}
        self._logged = {u: each for u, each in self._logged.items() if each[0].gridder != worker}
        for gridding in list(self._griddings.values()):
            if gridding.attempt.gridder == worker:
                self._forget(gridding)
        self._send_parcels()  # so that none is left for this worker
        self._unsent.pop(worker, None)
        del self.backlog[worker]
        super().worker_lost(worker, now, stalled)
