"""Telling a run that kills its facet workers from one that was merely there when they died.

As in `unit_quarantine`, counting cannot do it. A run that loses a facet worker three times,
and never gets further than the first time, is put on trial: it has the cluster to itself, and after
each death it rests, holding nothing, for much longer than all its trials have lasted. Any other
death voids the trials so far, and whatever kills at random would far sooner strike in a rest.
Its facets avoid the nodes where they have died, and only deaths on enough nodes convict it.
"""

import math
import random
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from skyfacet.scheduler.blame import Witnesses
from skyfacet.scheduler.unit_quarantine import TRIALS

STRIKES = 3
ECHO_SECONDS = 2.0
"""The seconds within which several workers' deaths count as one, since one bad unit may kill
many."""

LONG_TRIAL = 300.0
"""The seconds beyond which a first trial is once not counted, to spare a sound run a long rest."""


class RunProgressAtCrash(NamedTuple):
    """How far a run had got, and how long it had been active, when one of its facet
    workers died.
    """

    reach: float  # the share of its pass that it had done, durably or not
    seconds: float  # since it was last admitted


@dataclass
class _Case:
    reach: float
    strikes: int = 0
    trials: list[float] = field(default_factory=list)  # how long each lasted
    rests_until: float = -math.inf
    was_excused: bool = False
    nodes: set[str] = field(default_factory=set)  # of all its deaths
    trial_nodes: set[str] = field(default_factory=set)


class RunQuarantine:
    """A detector of a run that crashes facet workers, which tries each suspect alone."""

    def __init__(self) -> None:
        self._cases: dict[str, _Case] = {}
        self._echoes_until = -math.inf
        self._echoing: list[_Case] = []

    def is_suspect(self, run: str, reach: float) -> bool:
        case = self._cases.get(run)
        return case is not None and case.strikes >= STRIKES and reach <= case.reach

    def is_resting(self, run: str, now: float) -> bool:
        return run in self._cases and now < self._cases[run].rests_until

    def is_guilty(self, run: str, witnesses: Witnesses | None = None) -> bool:
        case = self._cases[run]
        return len(case.trials) >= TRIALS and (witnesses or Witnesses()).agree(case.trial_nodes)

    def suspected_hosts(self, run: str) -> list[set[str]]:
        """Return sets of nodes that a run's facets should avoid, the widest first."""
        case = self._cases.get(run)
        return [case.nodes, case.trial_nodes] if case and case.strikes >= STRIKES else []

    def facet_order(self, run: str, count: int) -> Sequence[int]:
        """Return the order in which to place a run's facets.

        It differs in each trial, so that a deadly facet meets other nodes even if all are needed.
        """
        trials = len(self._cases[run].trials) if run in self._cases else 0
        return random.Random(trials).sample(range(count), count) if trials else range(count)

    def record(
        self, tenants: Mapping[str, RunProgressAtCrash], now: float, node: str = ""
    ) -> list[str]:
        """Record a facet worker's death, and return the suspects among its tenants, which must
        stop.
        """
        if now < self._echoes_until:
            for case in self._echoing:
                case.trial_nodes.add(node)
            return []
        self._echoing = []
        on_trial = len(tenants) == 1 and all(
            self.is_suspect(r, t.reach) for r, t in tenants.items()
        )
        if not on_trial:
            self.on_unrelated_worker_death()
        for run, (reach, seconds) in tenants.items():
            self._echoes_until = now + ECHO_SECONDS
            if run not in self._cases or reach > self._cases[run].reach:
                self._cases[run] = _Case(reach)
            case = self._cases[run]
            case.strikes += 1
            case.nodes.add(node)
            if on_trial and seconds > LONG_TRIAL and not (case.trials or case.was_excused):
                case.was_excused = True
            elif on_trial:
                case.trials.append(seconds)
                case.trial_nodes.add(node)
                self._echoing = [case]
                rest = (sum(latest := case.trials[-TRIALS:]) + 1) * 2 ** len(latest)
                case.rests_until = self._echoes_until + rest
        return [run for run, tenant in tenants.items() if self.is_suspect(run, tenant.reach)]

    def on_unrelated_worker_death(self) -> None:
        """Reset the evidence against suspected runs, because a worker died that none can have
        killed.
        """
        for case in self._cases.values():
            case.trials, case.trial_nodes, case.rests_until = [], set(), -math.inf

    def forget(self, run: str) -> None:
        self._cases.pop(run, None)
