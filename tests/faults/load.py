"""The load on a cluster under faults: two sets of users, each with its own record and judge.

The users of `tests.faults` go through the product's client, and are judged by `checker`. Those of
`tests.audit` speak plain HTTP, make every kind of run, and are judged by their own formulae. The
two share a cluster and its faults, but no data, client or reference. Both need only addresses, so
the cluster may be on other machines.
"""

import os
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass, field, replace
from multiprocessing import get_context
from pathlib import Path
from urllib.parse import urlsplit

from skyfacet.client.address import Locator
from skyfacet.state.backends import open_catalog, open_store
from tests.audit.calibrators import start_calibrators
from tests.audit.continuers import start_continuers
from tests.audit.cubers import start_cubers
from tests.audit.followers import start_followers
from tests.audit.mosaic_judge import MosaicJudge
from tests.audit.mosaickers import start_mosaickers
from tests.audit.operators import start_operators
from tests.audit.polarimetrists import start_polarimetrists
from tests.audit.pushers import start_pushers
from tests.audit.specialists import start_specialists
from tests.audit.surveyors import start_surveyors
from tests.audit.team import Team
from tests.audit.users import Record
from tests.faults.checker import Verdict, check
from tests.faults.data import Shape
from tests.faults.history import Blackout, Fault, History
from tests.faults.timetable import BLACKOUTS, read_logs
from tests.faults.witness import Witness
from tests.faults.workload import Workload

AUDIT_FOLDER = "audit"
MOST_JUDGES = 8


@dataclass(frozen=True)
class AuditUsers:
    imagers: int = 3
    astronomers: int = 3
    calibrators: int = 2
    pushers: int = 2
    specialists: int = 2
    operators: bool = True  # one who exports corrected data, and one who scrubs
    aim: str = "(?!predict)"  # faults wait until a run whose id matches has saved some of its work
    cubers: int = 0
    followers: int = 0
    mosaickers: int = 0
    polarimetrists: int = 0
    continuers: int = 0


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
        store_url: str,
        catalog_url: str,
    ) -> None:
        """The catalog is needed only to see what a run has saved."""
        self._store = store = open_store(store_url, create=False)
        self._backends = f"--catalog={catalog_url}", f"--store={store_url}"
        self._folder, self._users, self._seed = folder, users, seed
        self._hosts = {urlsplit(url).hostname for url in locate().urls}
        self._spans: dict[str, list[float]] = {}
        self.history = History(folder)
        witness = Witness(catalog := open_catalog(catalog_url), store, self.history)
        self.workload = Workload(locate, witness, self.history, users.shape, users.count, seed)
        self.team: Team | None = None
        if users.audit:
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
            start_surveyors(self.team, self._seed, audit.specialists // 2)
            start_cubers(self.team, self._seed, audit.cubers)
            start_mosaickers(self.team, self._seed, audit.mosaickers)
            start_followers(self.team, self._seed, audit.followers)
            start_polarimetrists(self.team, self._seed, audit.polarimetrists)
            start_continuers(self.team, self._seed, audit.continuers)
            if audit.operators:
                start_operators(self.team, self._seed, self._store, self._backends)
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
            self.team.record.note("fault", start=start, kind=kind, target=target, runs=runs)

    def note_blackout(self, start: float) -> None:
        """Record that every process of every node has been killed since `start`."""
        self.history.add(Blackout(start, time.monotonic()))
        if self.team:
            self.team.record.note("blackout", start=start)

    def note_logged_faults(self, path: Path) -> None:
        """Add what the machines of a `timetable` logged. This may follow `settle`."""
        history, boot = History(self._folder), time.time() - time.monotonic()
        for parts in read_logs(path):
            start, end = parts[0].start - boot, max(part.end for part in parts) - boot
            kind, machines = parts[0].kind, [part.machine for part in parts]
            runs = [run for run, span in self._spans.items() if span[0] <= start <= span[1]]
            history.add(Fault(start, end, kind, ", ".join(machines), len(runs)))
            if self.team:
                self.team.record.note("fault", start=start, end=end, kind=kind, runs=runs)
            if kind in BLACKOUTS and self._hosts <= set(machines):
                history.add(Blackout(start, end))
                if self.team:
                    self.team.record.note("blackout", start=start, end=end)

    def wait(self, seconds: float) -> None:
        """Note meanwhile when each run was awaited, for `note_logged_faults`."""
        deadline = time.monotonic() + seconds
        while (now := time.monotonic()) < deadline:
            for run in self.awaited_runs():
                self._spans.setdefault(run, [now, now])[1] = now
            time.sleep(0.2)

    def settle(self, seconds: float) -> None:
        """Give every user so long to finish, and have them read all their results once more."""
        with ThreadPoolExecutor(1) as threads:
            audit = self.team and threads.submit(self.team.finish, seconds)
            self.workload.settle(seconds)
            if audit:
                audit.result()


def _check_history(folder: Path) -> Verdict:
    return check(History(folder))


def judge(folder: Path) -> Verdict:
    """Hold each record in the folder against the promises, with its own judge."""
    if not (folder / AUDIT_FOLDER).exists():
        return check(History(folder))
    processes = min(len(os.sched_getaffinity(0)), MOST_JUDGES)
    with ProcessPoolExecutor(1, get_context("spawn")) as checker:
        checking = checker.submit(_check_history, folder)
        audit = MosaicJudge(folder / AUDIT_FOLDER, processes)
        verdict = checking.result()
    return replace(
        verdict,
        violations=verdict.violations | ({"audit": audit.problems} if audit.problems else {}),
        evidence=verdict.evidence | {f"audit: {k}": v for k, v in sorted(audit.evidence.items())},
        worst_errors=dict(audit.worst),
    )
