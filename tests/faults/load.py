"""The load on a cluster under faults: two sets of users, each with its own record and judge.

The users of `tests.faults` go through the product's client, and are judged by `checker`. Those of
`tests.audit` speak plain HTTP, make every kind of run, and are judged by their own formulae. The
two share a cluster and its faults, but no data, client or reference. Both need only addresses, so
the cluster may be on other machines.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, replace
from pathlib import Path

from skyfacet.catalog import Catalog
from skyfacet.client.address import Locator
from skyfacet.store import Store
from tests.audit.calibrators import start_calibrators
from tests.audit.push_judge import PushJudge
from tests.audit.pushers import start_pushers
from tests.audit.specialists import start_specialists
from tests.audit.team import Team
from tests.audit.users import Record
from tests.faults.checker import Verdict, check
from tests.faults.data import Shape
from tests.faults.history import Blackout, Fault, History
from tests.faults.workload import Workload

AUDIT_FOLDER = "audit"


@dataclass(frozen=True)
class AuditUsers:
    imagers: int = 3
    astronomers: int = 3
    calibrators: int = 2
    pushers: int = 2
    specialists: int = 2
    aim: str = "(?!predict)"  # faults wait until a run whose id matches has saved some of its work


@dataclass(frozen=True)
class Users:
    count: int = 3  # of those who use the product's client
    shape: Shape = field(default_factory=Shape)  # of their jobs
    audit: AuditUsers | None = None


class Load:
    """Call `start`, apply faults and note them, stop applying them, and call `settle`."""

    def __init__(
        self,
        folder: Path,
        users: Users,
        seed: int,
        locate: Locator,
        store: Store,
        catalog: Catalog | None,
    ) -> None:
        """Only the audit's users need `catalog`, to see what a run has saved."""
        self._users, self._seed = users, seed
        self.history = History(folder)
        self.workload = Workload(locate, store, self.history, users.shape, users.count, seed)
        self.team: Team | None = None
        if users.audit:
            assert catalog
            address, record = locate(), Record(folder / AUDIT_FOLDER)
            self.team = Team(record, address.urls, address.token, catalog, store)
            self.team.aim = users.audit.aim

    def start(self) -> None:
        if self.team and (audit := self._users.audit):
            self.team.start(self._seed, audit.imagers)
            self.team.start_team(self._seed, audit.astronomers)
            start_calibrators(self.team, self._seed, audit.calibrators)
            start_pushers(self.team, self._seed, audit.pushers)
            start_specialists(self.team, self._seed, audit.specialists)
        self.workload.start()

    def await_saved_work(self, seconds: float) -> None:
        """Wait at most so long to see one of the audit's runs with part of its work saved."""
        if self.team:
            self.team.midway.clear()
            self.team.midway.wait(seconds)

    def awaited_runs(self) -> list[str]:
        return sorted(self.workload.awaited | (self.team.awaited if self.team else set()))

    def note_fault(self, start: float, kind: str, target: str, runs: list[str]) -> None:
        """Record a fault that has just ended. `runs` were awaited when it began."""
        self.history.add(Fault(start, time.monotonic(), kind, target, len(runs)))
        if self.team:
            self.team.record.note("fault", start=start, kind=kind, runs=runs)

    def note_blackout(self, start: float) -> None:
        """Record that every process of every node has been killed since `start`."""
        self.history.add(Blackout(start, time.monotonic()))
        if self.team:
            self.team.record.note("blackout", start=start)

    def settle(self, seconds: float) -> None:
        """Give every user so long to finish, and have them read all their results once more."""
        with ThreadPoolExecutor(1) as threads:
            audit = self.team and threads.submit(self.team.finish, seconds)
            self.workload.settle(seconds)
            if audit:
                audit.result()


def judge(folder: Path) -> Verdict:
    """Hold each record in the folder against the promises, with its own judge."""
    verdict = check(History(folder))
    if not (folder / AUDIT_FOLDER).exists():
        return verdict
    audit = PushJudge(folder / AUDIT_FOLDER)
    return replace(
        verdict,
        violations=verdict.violations | ({"audit": audit.problems} if audit.problems else {}),
        evidence=verdict.evidence | {f"audit: {k}": v for k, v in sorted(audit.evidence.items())},
        worst_errors=dict(audit.worst),
    )
