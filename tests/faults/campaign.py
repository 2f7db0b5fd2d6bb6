"""A campaign: a cluster, a load, and faults dealt from a seeded deck."""

import logging
import random
import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from fnmatch import fnmatch
from itertools import count, cycle
from pathlib import Path

from tests.faults.aiming import Targets
from tests.faults.checker import Verdict
from tests.faults.clusters import Cluster, NetworkCluster, Setup, make_cluster
from tests.faults.faults import DRAIN, FAULTS, UPGRADE, FaultKind, MissedError, Scene
from tests.faults.history import History, Trouble
from tests.faults.hoarder import Hoarder
from tests.faults.load import Load, Users, judge

log = logging.getLogger(__name__)

LONGEST_EXTENSION = 1200.0
"""The seconds for which a campaign goes on after its deck, while some feature has met no fault."""


@dataclass(frozen=True)
class Campaign:
    """The seed fixes the jobs and the order of the faults, but not how processes interleave."""

    seed: int
    setup: Setup
    users: Users
    faults: int
    kinds: Sequence[str] = ("*",)  # patterns of names in `FAULTS`
    overlap: int = 2  # faults at once; with the audit's users, nodes are drained as well
    rest: float = 8.0  # mean seconds between one fault's end and its successor
    settle: float = 300.0
    strand: str = ""  # "leader" or "worker": cut that node from Ceph for good
    features: Sequence[str] = ()  # more faults are aimed at runs with these, until each has met one

    def deck(self) -> list[str]:
        """No kind comes twice until all have come once."""
        dealer = random.Random(self.seed)
        names = [
            name
            for name, kind in FAULTS.items()
            if self.setup.kind in kind.clusters and any(fnmatch(name, p) for p in self.kinds)
        ]
        if self.setup.tight:  # the store's disk is then the hoarder's to resize
            names = [name for name in names if name != "fill-store"]
        rounds = range(-(-self.faults // len(names)))
        return [name for _ in rounds for name in dealer.sample(names, len(names))][: self.faults]

    def run(self, folder: Path) -> Verdict:
        with make_cluster(folder / "cluster", self.setup) as cluster:
            access = cluster.locate, cluster.direct_store_url, cluster.catalog_url
            load = Load(folder, self.users, self.seed, *access)
            targets = Targets(self.features)
            if load.team and self.features:
                load.team.record.readers.append(targets.note)
            load.start()
            try:
                with self._stranding(cluster, load):
                    with self._hoarding(cluster, load):
                        self._apply_faults(cluster, load, targets)
                        log.info("The faults have stopped")
                        cluster.start_nodes()
                    load.settle(self.settle)
            finally:
                load.history.close()
            if survivors := cluster.shut_down():
                now = time.monotonic()
                History(folder).add(Trouble(now, now, "operator", f"Left behind: {survivors}"))
        return judge(folder)

    def _apply_faults(self, cluster: Cluster, load: Load, targets: Targets) -> None:
        locks = {thing: threading.Lock() for kind in FAULTS.values() for thing in kind.holds}

        def apply(number: int, name: str, kind: FaultKind, at_once: bool = False) -> None:
            scene = Scene(cluster, load, random.Random(f"{self.seed}/{number}"))
            time.sleep(0 if at_once else scene.random.uniform(0, 2 * self.rest))
            with load.workload.reporting(name), ExitStack() as held:
                for thing in sorted(kind.holds):
                    held.enter_context(locks[thing])
                if not at_once:
                    with suppress(MissedError):
                        scene.find(load.awaited_runs)
                    load.await_saved_work(self.rest)
                start, runs = time.monotonic(), load.awaited_runs()
                log.info("%d %s begins", number, name)
                try:
                    target = kind.strike(scene)
                except MissedError:
                    log.info("%d %s found nothing to strike", number, name)
                else:
                    log.info("%d %s has ended: %s", number, name, target)
                    load.note_fault(start, name, target, runs)

        def drain_nodes() -> None:
            number = len(deck)
            while load.team and not dealt.wait(2 * self.rest):
                apply(number := number + 1, *routine)

        def aim() -> None:
            """These come besides the deck's. The loss of the coordinator touches every run."""
            names = cycle(["kill-coordinator"] if "kill-coordinator" in deck else deck)
            numbers = count(-1, -1)
            while targets.unmet and not dealt.wait(0.05):
                if targets.is_one_running():
                    apply(next(numbers), name := next(names), FAULTS[name], at_once=True)

        def go_on(deadline: float) -> None:
            """Deal the deck again. Merely waiting would put off the time by which runs must end."""
            while deck and targets.unmet and time.monotonic() < deadline:
                name = deck[(number := next(further)) % len(deck)]
                apply(number, name, FAULTS[name])

        routine = ("upgrade-nodes", UPGRADE) if self.setup.upgrades else ("drain-node", DRAIN)
        deck, dealt = self.deck(), threading.Event()
        further = count(1000 * len(deck))
        with ThreadPoolExecutor(2) as others, ThreadPoolExecutor(self.overlap) as lanes:
            drains, aimed = others.submit(drain_nodes), others.submit(aim)
            try:
                list(lanes.map(apply, range(len(deck)), deck, map(FAULTS.__getitem__, deck)))
                list(lanes.map(go_on, [time.monotonic() + LONGEST_EXTENSION] * self.overlap))
            finally:
                dealt.set()
            drains.result(), aimed.result()

    @contextmanager
    def _hoarding(self, cluster: Cluster, load: Load) -> Iterator[None]:
        if not self.setup.tight:
            yield
            return
        assert isinstance(cluster, NetworkCluster) and load.team
        hoarder = Hoarder(cluster, load.team)
        hoarder.start()
        yield
        hoarder.finish(self.settle)

    @contextmanager
    def _stranding(self, cluster: Cluster, load: Load) -> Iterator[None]:
        if not self.strand:
            yield
            return
        assert isinstance(cluster, NetworkCluster)
        load.await_saved_work(60)
        leader = cluster.leader()
        name = next(n for n in cluster.names if (n == leader) == (self.strand == "leader"))
        host = cluster.nodes[name].host
        with cluster.network.parted([host], [each.host for each in cluster.ceph]):
            if load.team:
                load.team.urls = [url for url in load.team.urls if f"/{host.address}:" not in url]
            load.note_fault(time.monotonic(), f"strand-{self.strand}", name, load.awaited_runs())
            yield
