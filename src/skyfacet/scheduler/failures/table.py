"""The one record of failures. It is plain data, and reads no clock."""

import math
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field

from skyfacet.scheduler.failures.nodes import NodeHealth
from skyfacet.scheduler.failures.rows import Outcome, Part, Row, Rows, Weight, Work
from skyfacet.scheduler.failures.verdict import DOUBLINGS, TRIES, Quorum, Verdict, verdict
from skyfacet.state.records import Node

SPARED_DEATHS = 2  # of the process that cleans a facet, which has no quarantine
ECHO_SECONDS = 2.0
"""Facet workers that die within this time count as one, since one bad unit may kill many."""

LONG_TRY = 300.0
"""The seconds beyond which a run's first try alone is spared once, or its rest would be long."""


@dataclass
class _NodeRows:
    """One node's failures since it last succeeded at one kind of work."""

    open: dict[Work, Row] = field(default_factory=dict)  # yet to succeed anywhere
    confirmed: list[Row] = field(default_factory=list)  # each dated by its success elsewhere

    @property
    def is_sick(self) -> bool:
        """Whether it has had two errors, or three failures if deaths, which may be chance."""
        outcomes = [row.outcome for row in self.confirmed]
        return outcomes.count(Outcome.ERROR) >= 2 or len(outcomes) >= 3


@dataclass
class FailureTable:
    """Each failure, filed under its work and under its node until a success clears either."""

    nodes: NodeHealth = field(default_factory=NodeHealth)
    by_work: dict[Part, dict[Work, Rows]] = field(default_factory=lambda: {p: {} for p in Part})
    _by_node: dict[tuple[str, Part], dict[str, _NodeRows]] = field(default_factory=dict)
    _last_crash: float = -math.inf  # of a facet worker that served some run

    def rows(self, work: Work) -> Rows:
        return self.by_work[work.part].get(work, Rows())

    def quorum(
        self, now: float, work: Work | None = None, gridder_bytes: int = 0, facet_bytes: int = 0
    ) -> Quorum:
        """Return the nodes with the memory for some work. Doubt those that fail other such work."""
        by_node = self._by_node.get(work.kind, {}) if work else {}
        failing = (node for node, each in by_node.items() if each.open.keys() - {work})
        able = self.nodes.able(now, gridder_bytes, facet_bytes)
        return Quorum(able, frozenset((*self.nodes.set_aside, *failing)))

    def report(self, row: Row) -> Rows:
        """Add a row, and return its work's failures since that last succeeded."""
        by_node = self._by_node.setdefault(row.work.kind, {})
        if row.outcome is Outcome.SUCCESS:
            self.clear(row.work)
            by_node.pop(row.node, None)
            for other in by_node.values():
                self._confirm_against_node(other, row)
        else:
            by_node.setdefault(row.node, _NodeRows()).open[row.work] = row
            if row.weight is not Weight.NONE:
                self._add(row)
        return self.rows(row.work)

    def _add(self, row: Row) -> None:
        rows, next_try = self.rows(row.work), row.when
        if row.outcome is Outcome.DEATH:
            deaths = sum(each.outcome is Outcome.DEATH for each in rows)
            latest = [each.seconds for each in [*rows.counted, row][-TRIES:]]
            if row.work.part is Part.FACET and deaths < SPARED_DEATHS:
                row = row._replace(weight=Weight.SPARED)
            elif row.weight is Weight.COUNTED and row.work.part is Part.WORKERS:
                next_try = row.when + ECHO_SECONDS + (sum(latest) + 1) * 2 ** len(latest)
            elif row.weight is Weight.COUNTED:
                next_try = row.when + (row.seconds + 1) * 2 ** len(latest)
        repeats = rows.without(Weight.SHARED).repeats
        if repeats >= DOUBLINGS and rows[-1].weight is row.weight is Weight.EXCUSED:
            rows = Rows(rows[:-1])  # it says nothing more, and an outage must not fill the table
        self.by_work[row.work.part][row.work] = Rows((*rows, row._replace(next_try=next_try)))

    def _confirm_against_node(self, node: _NodeRows, success: Row) -> None:
        """Failures from before the last confirmation add nothing: one mishap can cause many."""
        failure = node.open.pop(success.work, None)
        if failure and all(failure.when > each.when for each in node.confirmed):
            node.confirmed = [*node.confirmed[-2:], failure._replace(when=success.when)]
            if node.is_sick:
                reason = f"Work fails on it that succeeds on others. {failure.reason}"
                self.nodes.hold(failure.node, reason, success.when)

    def report_crash(
        self,
        node: str,
        now: float,
        runs: Mapping[str, tuple[float, float]],
        heard: float = math.inf,
    ) -> list[str]:
        """Add the rows for a facet worker's death, and return the runs that it quarantines.

        `runs` has those that the worker served: the share of its pass that each had done, durably
        or not, and the seconds since it was admitted. A worker that was last `heard` before the
        previous death may have died with it, as in a lost rack, and so adds none.
        """
        if now < self._last_crash + ECHO_SECONDS or heard < self._last_crash:
            for *_, last in self.by_work[Part.WORKERS].values():
                was_counted = last.weight not in (Weight.SHARED, Weight.SPARED)
                if was_counted and last.when >= self._last_crash:
                    self._add(last._replace(node=node, weight=Weight.NODE_ONLY))
            return []
        weight = Weight.SHARED
        for run, (progress, seconds) in runs.items():
            work, self._last_crash = Work(run, Part.WORKERS), now
            if verdict(self.rows(work), progress=progress) is Verdict.CLEAR:
                self.clear(work)
            rows = self.rows(work)
            if len(runs) == 1 and verdict(rows) >= Verdict.QUARANTINED:
                is_first = not rows.having(Weight.SPARED, Weight.COUNTED)
                weight = Weight.SPARED if is_first and seconds > LONG_TRY else Weight.COUNTED
            furthest = rows[-1].progress if rows else progress
            self._add(Row(work, node, Outcome.DEATH, now, "", weight, seconds, furthest))
        if weight is Weight.SHARED:
            self.excuse_deaths(Part.WORKERS)
        return [run for run in runs if self.is_quarantined(Work(run, Part.WORKERS))]

    def report_overflow(self, node: str, now: float, runs: Mapping[str, float]) -> None:
        """Add the rows for a facet worker that passed its cap, given its runs' saved progress."""
        for run, progress in runs.items():
            work, weight = Work(run, Part.MEMORY), Weight.SHARED
            if not self.is_quarantined(work, progress):  # it begins anew, but avoids the same nodes
                kept = self.rows(work).having(Weight.COUNTED, Weight.NODE_ONLY)
                by_node = {row.node: row._replace(weight=Weight.NODE_ONLY) for row in kept}
                self.by_work[Part.MEMORY][work] = Rows(by_node.values())
            if len(runs) == 1:
                weight = Weight.COUNTED if self.rows(work).having(Weight.SPARED) else Weight.SPARED
            self._add(Row(work, node, Outcome.ERROR, now, weight=weight, progress=progress))

    def report_nodes(self, nodes: Collection[Node], working: Collection[str], now: float) -> None:
        """Note the nodes' reports, and which have usable workers. A restart clears a node."""
        for restarted in self.nodes.update(nodes, working, now):
            for by_node in self._by_node.values():
                by_node.pop(restarted, None)

    def is_quarantined(self, work: Work, progress: float = 0.0) -> bool:
        return verdict(self.rows(work), progress=progress) >= Verdict.QUARANTINED

    def rest_left(self, run: str, now: float) -> float:
        """Return the seconds that a run must yet wait, to show whether workers die without it."""
        tries = self.rows(Work(run, Part.WORKERS)).counted
        return max(0.0, tries[-1].next_try - now) if tries else 0.0

    def excuse_deaths(self, *parts: Part) -> None:
        """Stop counting the deaths of all such work, since something else kills processes."""
        for part in parts:
            for work, rows in self.by_work[part].items():
                deaths = [row for row in rows.counted if row.outcome is Outcome.DEATH]
                self.by_work[part][work] = Rows(
                    row._replace(weight=Weight.EXCUSED) if row in deaths else row
                    for row in rows.without(Weight.NODE_ONLY)
                )

    def clear(self, work: Work) -> None:
        """Hold nothing against some work. Its failures may yet count against their nodes."""
        self.by_work[work.part].pop(work, None)

    def clear_run(self, run: str, *parts: Part) -> None:
        for work in [work for part in parts for work in self.by_work[part] if work.run == run]:
            self.clear(work)

    def end_step(self, run: str) -> None:
        """Drop a step's failures, which nothing can confirm now. Keep the leaders', for a retry."""
        self.clear_run(run, Part.UNIT, Part.FACET, Part.WORKERS, Part.MEMORY)
        for by_node in self._by_node.values():
            for node in by_node.values():
                node.open = {work: row for work, row in node.open.items() if work.run != run}
